//! How long writes wait through each fault of the link, the peer and the disks, and what that costs
//! in writes on one disk. Each case has a new pair, and all that it wrote is read back.

mod diary;
mod faults;
mod site;
pub(crate) mod soak;

use std::ops::Range;
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use twinvol_rig::Side;

use self::diary::Diary;
pub(crate) use self::faults::Case;
use self::site::Site;
use super::{Through, seconds};
use crate::load::{Record, Spec, now};
use crate::plot;
use crate::report::Measure::{self, Higher, Lower};
use crate::report::{Report, Sheet};
use crate::setup::{DEPOT_RATE, Subject};

const WAIT: Measure = Lower("wait ms");
const MEETING_WAIT: Measure = Lower("meeting ms");
const QUIET_WAIT: Measure = Lower("before ms");
const FROZEN: Measure = Lower("frozen %");
const DONE: Measure = Higher("done %");
const SPLITS: Measure = Lower("splits");
const LONE_WRITES: Measure = Lower("on one disk");
const LONE_FOR: Measure = Lower("for s");
const BACK_AFTER: Measure = Lower("back s");
const DIVERGED: Measure = Lower("diverged");

/// Long enough for a node to find that it is the only writer.
const WARM_UP: Duration = Duration::from_secs(3);
const AFTERMATH: Duration = Duration::from_millis(300);
/// The time in longer waits than this counts as frozen.
const LONG_WAIT: Duration = Duration::from_millis(100);
const DONE_WINDOW: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub(crate) enum Timer {
    /// As short as twinvol can make it on this kernel
    Short,
    /// 200 ms, as before Linux 6.15. Only the link's faults are run with it
    Long,
}

#[derive(clap::Args, Clone, Debug)]
pub(crate) struct Args {
    /// All, unless some are named
    #[arg(value_enum)]
    pub cases: Vec<Case>,
    #[arg(long, value_enum, value_delimiter = ',', default_value = "a,b")]
    pub through: Vec<Through>,
    /// TCP's retransmission timer
    #[arg(long, value_enum, value_delimiter = ',', default_value = "short,long")]
    pub timer: Vec<Timer>,
    /// Writes a second, of both writers together if there are two
    #[arg(long, default_value_t = DEPOT_RATE, value_parser = clap::value_parser!(u32).range(2..))]
    pub rate: u32,
    /// How long each of the lasting faults goes on. A cut or a freeze takes two seconds
    #[arg(long, default_value = "5", value_parser = seconds)]
    pub seconds: Duration,
    /// For the rhythms and the random faults; a new one unless given
    #[arg(long)]
    pub seed: Option<u64>,
    /// Prints both logs and the long waits, timed from each fault's start
    #[arg(long)]
    pub verbose: bool,
}

impl Args {
    /// Through the node that forwards, and without the minutes that it takes to fill a history.
    pub(crate) fn brief(self) -> Args {
        let cases = Case::value_variants().iter().filter(|it| **it != Case::FullHistory);
        let (through, timer) = (vec![Through::B], vec![Timer::Short]);
        Args { cases: cases.copied().collect(), through, timer, ..self }
    }
}

impl Case {
    /// The most, or for a share the least, that each figure may be.
    pub(crate) fn bounds(self) -> Vec<(Measure, f64)> {
        use Case::*;
        let single = |wait| vec![(WAIT, wait), (MEETING_WAIT, 50.0), (BACK_AFTER, 2.0)];
        match self {
            Cut | CutOut | CutIn | Kill | FullHistory => single(50.0),
            Freeze | PeerDiskHangs => single(300.0),
            PeerDiskLimps => vec![(WAIT, 300.0)],
            OwnDiskHangs | TwoWritersCut => vec![(WAIT, 1000.0)],
            Flaps | SlowFlaps | Blips | Loss1 | Loss5 | Loss20 | Loss30 | Trickle | Narrow
            | Random => {
                vec![(WAIT, 100.0), (DONE, 95.0)]
            }
            TwoWritersBlip => vec![(WAIT, 1000.0), (DIVERGED, 0.0)],
            TwoWritersLoss => vec![],
            PathCut | PathFlaps => vec![(WAIT, 20.0), (MEETING_WAIT, 20.0), (SPLITS, 0.0)],
        }
    }
}

pub(crate) fn name(case: &impl ValueEnum) -> String {
    case.to_possible_value().expect("none is skipped").get_name().to_owned()
}

pub(crate) fn run(args: &Args, subject: &Subject, report: &mut Report) -> Result<()> {
    let seed = args.seed.unwrap_or_else(|| fastrand::u64(..1_000_000));
    eprintln!("--seed {seed}");
    let cases = if args.cases.is_empty() { Case::value_variants() } else { &args.cases };
    for &timer in &args.timer {
        for writer in args.through.iter().map(|it| it.side()) {
            let variant = format!("through {} {} timer", writer.name(), name(&timer));
            let sheet = &mut report.sheet(&subject.name, &format!("stall {variant}"));
            let (mut records, mut phases) = (Vec::new(), Vec::new());
            for &case in cases.iter().filter(|it| timer == Timer::Short || it.is_the_links()) {
                let trial = Trial { args, case, writer, timer, seed };
                let (record, fault) = trial.run(subject, sheet).with_context(|| name(&case))?;
                phases.push((String::new(), record.span().start..fault.start));
                phases.push((name(&case), fault));
                records.push(record);
            }
            let Some((_, last)) = phases.last() else { continue };
            let record = Record::merged(records);
            phases.push((String::new(), last.end..record.span().end));
            let phases = Vec::from_iter(phases.iter().map(|(name, at)| (&name[..], at.clone())));
            let title = format!("Waits of {} writes a second in each fault, {variant}", args.rate);
            let file = format!("stall-{}-{}.svg", subject.name, variant.replace(' ', "-"));
            let plot = plot::latency_over_time(&title, &record, &phases);
            std::fs::write(subject.out.join(file), plot)?;
        }
    }
    Ok(())
}

struct Trial<'a> {
    args: &'a Args,
    case: Case,
    writer: Side,
    timer: Timer,
    seed: u64,
}

impl Trial<'_> {
    /// Returns the waits, and when the fault was.
    fn run(&self, subject: &Subject, sheet: &mut Sheet) -> Result<(Record, Range<Duration>)> {
        let Trial { args, case, writer, timer, seed } = *self;
        let site = Site::start(subject, case.layout(writer, timer == Timer::Long))?;
        if case == Case::FullHistory {
            site.fill_history(writer)?;
        }
        let diary = Diary::keep(&site.pair)?;
        let writers = &[writer, writer.other()][..1 + usize::from(case.has_two_writers())];
        let spec = Spec::per_second(args.rate / u32::try_from(writers.len())?);
        let loads = writers.iter().map(|side| site.load(*side, &spec));
        let loads = loads.collect::<Result<Vec<_>>>()?;
        sleep(WARM_UP);

        let began = now();
        case.strike(&site, writer, args.seconds, &mut fastrand::Rng::with_seed(seed))?;
        let ended = now();
        sleep(AFTERMATH);
        let is_diverged = site.settle();
        sleep(AFTERMATH);
        let records = loads.into_iter().map(|it| it.finish()).collect::<Result<Vec<_>>>()?;
        let entries = diary.close();
        ensure!(case.has_two_writers() || !is_diverged, "one writer made the pair diverge");
        for (side, record) in writers.iter().zip(&records) {
            site.check(&[*side, side.other()][..2 - usize::from(is_diverged)], record)?;
        }

        let (row, lone) = (name(&case), |side| entries.lone_spells(side));
        let lone_writes = writers.iter().zip(&records).flat_map(|(side, record)| {
            lone(*side).into_iter().map(|spell| record.answered_in(spell))
        });
        let lone_writes: usize = lone_writes.sum();
        let record = Record::merged(records);
        let wait = |due| record.latency(due).max / 1e3;
        sheet.put(&row, WAIT, record.longest_wait(began..ended).as_secs_f64() * 1e3);
        sheet.put(&row, MEETING_WAIT, wait(ended..now()));
        sheet.put(&row, QUIET_WAIT, wait(began - WARM_UP / 3..began - AFTERMATH / 3));
        let frozen_for = record.time_in_waits(LONG_WAIT, began..ended);
        sheet.put(&row, FROZEN, 100.0 * frozen_for.div_duration_f64(ended - began));
        sheet.put(&row, DONE, least_done_percent(&record, began..ended));
        sheet.put(&row, SPLITS, entries.splits(writer).count() as f64);
        sheet.put(&row, LONE_WRITES, lone_writes as f64);
        if !is_diverged {
            let exposed = writers.iter().flat_map(|side| entries.exposed_spells(*side));
            let longest = exposed.map(|spell| spell.end - spell.start).max();
            sheet.put(&row, LONE_FOR, longest.unwrap_or_default().as_secs_f64());
            let back_at = writers.iter().flat_map(|side| lone(*side)).map(|spell| spell.end).max();
            let back_after = back_at.unwrap_or_default().saturating_sub(ended);
            sheet.put(&row, BACK_AFTER, back_after.as_secs_f64());
        }
        if case.has_two_writers() {
            sheet.put(&row, DIVERGED, is_diverged.into());
        }
        if args.verbose {
            eprintln!("{row}, for {:.3} s:", (ended - began).as_secs_f64());
            entries.print(began, &record);
        }
        Ok((record, began..ended))
    }
}

/// Writes answered over writes due, in the worst five seconds.
fn least_done_percent(record: &Record, fault: Range<Duration>) -> f64 {
    let length = DONE_WINDOW.min(fault.end - fault.start);
    let starts = (0..).map(|step| fault.start + step * DONE_WINDOW / 10);
    let windows = starts.map(|start| start..start + length).take_while(|it| it.end <= fault.end);
    let share =
        |it: Range<_>| record.answered_in(it.clone()) as f64 / record.latency(it).count as f64;
    100.0 * windows.map(share).fold(1.0, f64::min)
}
