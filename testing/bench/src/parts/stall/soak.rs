//! A sound pair must never split, however hard it or its machines work.

use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use rustix::thread::{CpuSet, sched_getaffinity};
use twinvol_rig::{Pair, Process, Side, tied_command};

use super::diary::Diary;
use super::site::{Layout, Site};
use super::{WAIT, name};
use crate::load::{Spec, now};
use crate::parts::{Through, seconds};
use crate::report::Measure::{self, Higher, Lower};
use crate::report::{RATE, Report, Sheet};
use crate::setup::{DEPOT_RATE, Subject};

pub(crate) const FALSE_SPLITS: Measure = Lower("false splits");
pub(crate) const SECONDS: Measure = Higher("seconds");
pub(crate) const FULL_SECONDS: f64 = 600.0;
const SPINNERS_PER_CORE: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub(crate) enum Case {
    Saturated,
    /// Saturated too
    TwoPaths,
    /// One resync after another. The cuts that cause them are not counted
    Resyncs,
    /// Four spinning programs on each of that node's cores
    BusyWriter,
    BusyPeer,
}

#[derive(clap::Args, Clone, Debug)]
pub(crate) struct Args {
    /// All, unless some are named
    #[arg(value_enum)]
    pub cases: Vec<Case>,
    /// For each case
    #[arg(long, default_value = "600", value_parser = seconds)]
    pub seconds: Duration,
    #[arg(long, value_enum, default_value = "a")]
    pub through: Through,
}

pub(crate) fn run(args: &Args, subject: &Subject, report: &mut Report) -> Result<()> {
    let sheet = &mut report.sheet(&subject.name, "soak");
    let cases = if args.cases.is_empty() { Case::value_variants() } else { &args.cases };
    cases.iter().try_for_each(|case| soak(*case, args, subject, sheet).with_context(|| name(case)))
}

fn soak(case: Case, args: &Args, subject: &Subject, sheet: &mut Sheet) -> Result<()> {
    let layout = Layout { has_two_paths: case == Case::TwoPaths, ..Layout::default() };
    let (site, writer) = (Site::start(subject, layout)?, args.through.side());
    let spec = match case {
        Case::Saturated | Case::TwoPaths => Spec::saturating(),
        _ => Spec::per_second(DEPOT_RATE),
    };
    let spinners = match case {
        Case::BusyWriter => crowd(&site.pair, writer)?,
        Case::BusyPeer => crowd(&site.pair, writer.other())?,
        _ => Vec::new(),
    };
    let (load, until, mut splits) = (site.load(writer, &spec)?, now() + args.seconds, 0);
    while now() < until {
        if case == Case::Resyncs {
            site.pair.separate();
            sleep(Duration::from_secs(4));
        }
        let diary = Diary::keep(&site.pair)?;
        match case {
            Case::Resyncs => site.pair.link().heal(),
            _ => sleep(args.seconds),
        }
        ensure!(!site.settle(), "one writer made the pair diverge");
        splits += diary.close().splits(writer).inspect(|line| eprintln!("{line}")).count();
    }
    let (record, row) = (load.finish()?, name(&case));
    drop(spinners);
    site.check(&Side::BOTH, &record)?;
    sheet.put(&row, SECONDS, args.seconds.as_secs_f64());
    sheet.put(&row, RATE, record.per_second());
    sheet.put(&row, WAIT, record.overall().max / 1e3);
    sheet.put(&row, FALSE_SPLITS, splits as f64);
    Ok(())
}

/// Gives that node two cores of its own, as if it had its own machine, and crowds them.
fn crowd(pair: &Pair, side: Side) -> Result<Vec<Process>> {
    let allowed = sched_getaffinity(None)?;
    let cores = (0..CpuSet::MAX_CPU).filter(|core| allowed.is_set(*core));
    let cores = Vec::from_iter(cores.map(|core| core.to_string()));
    ensure!(cores.len() > 2, "this needs at least three cores");
    let (crowded, others) = cores.split_at(2);
    for (side, cores) in [(side, crowded), (side.other(), others)] {
        let pid = pair.node(side).pid().context("a node has ended")?.to_string();
        twinvol_rig::run(tied_command("taskset").args(["-apc", &cores.join(","), &pid])).ok();
    }
    let spin = |core: &String| {
        let mut command = tied_command("taskset");
        command.args(["-c", core, "sh", "-c", "while :; do :; done"]);
        Process::spawn(command)
    };
    Ok(crowded.iter().cycle().take(SPINNERS_PER_CORE * crowded.len()).map(spin).collect())
}
