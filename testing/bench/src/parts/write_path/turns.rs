//! Loads that take turns with fio on the bare disk, so that each figure has a yardstick of its own minute.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, ensure};
use twinvol_rig::nbd::Client;
use twinvol_rig::{Node, Side, tied_command, within};

use super::{Args, Case, cost};
use crate::load::{Endpoint, Pattern, Record, Spec, check};
use crate::report::Measure::{self, Higher, Lower};
use crate::report::{P50, P99, RATE, Report};
use crate::setup::{Subject, VOLUME_BYTES, scratch};
use crate::yardsticks::{fio, fio_each, fio_paced, prewrite};

pub(crate) const LEADER: &str = "one, leader";
pub(crate) const FOLLOWER: &str = "one, follower";
pub(crate) const SEPARATED: &str = "one, separated";
pub(crate) const EVEN: &str = "even";
const QUIET: &str = "50/s";
const SERVICE: &str = "one, service";
const EVEN_SERVICE: &str = "even, service";
const SATURATED: &str = "4x32";
pub(crate) const SATURATED_APART: &str = "4x32, b in memory";
const LARGE: &str = "1 MiB";
pub(crate) const LARGE_APART: &str = "1 MiB, b in memory";

pub(crate) const IN_B: Measure = Lower("p50/B");
pub(crate) const IN_B99: Measure = Lower("p99/B99");
pub(crate) const OF_DISK: Measure = Higher("of fio's");

const BARE_FILE_BYTES: u64 = 256 << 20;
/// Of each turn with one write in flight.
const BURST: Duration = Duration::from_millis(250);
const LONG_BURST: Duration = Duration::from_secs(1);
/// What a closed loop may write in all its turns, or over and over.
const MOST_BYTES: u64 = 2 << 30;
const CHECKED_BLOCKS: usize = 20_000;

pub(super) fn run(args: &Args, subject: &Subject, report: &mut Report) -> Result<()> {
    let (lone, apart) = (Spec::in_flight(1, 1), subject.with_b_in(&args.memory));
    let full = Spec::saturating().at_most(2 * MOST_BYTES / 4096 / u64::from(args.turns));
    let large = Spec::in_flight(1, 8).request_bytes(1 << 20);
    let large = large.pattern(Pattern::WorkingSet(0..MOST_BYTES >> 20));
    let service = subject.as_service();
    let loads = [
        (Case::One, LEADER, &lone, subject),
        (Case::One, FOLLOWER, &lone, subject),
        (Case::One, SEPARATED, &lone, subject),
        (Case::Even, EVEN, &Spec::per_second(args.rate), subject),
        (Case::Quiet, QUIET, &Spec::per_second(50).connections(1), subject),
        (Case::Service, SERVICE, &lone, &service),
        (Case::Service, EVEN_SERVICE, &Spec::per_second(args.rate), &service),
        (Case::Saturated, SATURATED, &full, subject),
        (Case::Saturated, SATURATED_APART, &full, &apart),
        (Case::Large, LARGE, &large, subject),
        (Case::Large, LARGE_APART, &large, &apart),
    ];
    let loads = Vec::from_iter(loads.into_iter().filter(|it| args.cases.contains(&it.0)));
    if loads.is_empty() {
        return Ok(());
    }
    let dir = scratch(&subject.dirs[0], 2 * BARE_FILE_BYTES)?;
    let files = Side::BOTH.map(|side| dir.path().join(side.name()));
    files.iter().for_each(|file| prewrite(file, BARE_FILE_BYTES));

    for (case, row, spec, subject) in loads {
        let is_closed_loop = matches!(case, Case::Saturated | Case::Large);
        let needed = if is_closed_loop { 2 * MOST_BYTES } else { BARE_FILE_BYTES };
        let depot = subject.depot(VOLUME_BYTES, needed)?;
        let (pair, spec) = (&depot.pair, spec.clone().remembered());
        let side = if row == FOLLOWER { Side::B } else { Side::A };
        let reader = pair.node(if row == SEPARATED { side } else { side.other() });
        if row == SEPARATED {
            pair.separate();
        }
        let _keeps_its_priority = subject.company.as_service.then(|| raise_priority(&pair.a));
        let copies = if subject.dirs[0] == subject.dirs[1] { 2 } else { 1 };
        let turn = |_| {
            let burst = if case == Case::One || row == SERVICE { BURST } else { LONG_BURST };
            let load = || spec.run_for(&Endpoint::volume_of(pair.node(side)), burst);
            let (record, costs) = cost::of(pair, load)?;
            let figures = match row {
                _ if is_closed_loop => rate(&record, &spec, &files[..copies])?,
                EVEN | EVEN_SERVICE => latency(&record, &files[0], Some(args.rate))?,
                _ => latency(&record, &files[0], None)?,
            };
            check(row, &Endpoint::volume_of(reader), record.sample(CHECKED_BLOCKS))?;
            Ok((figures, costs))
        };
        let (figures, costs): (Vec<_>, Vec<_>) =
            (0..args.turns).map(turn).collect::<Result<_>>()?;
        let splits = pair.node(side).count("separations_total");
        ensure!(row == SEPARATED || splits == 0, "{row}: the pair split under the load");
        let table = if is_closed_loop { "saturated" } else { "in turns" };
        for (table, turns) in [(table, figures), ("each write", costs)] {
            let mut sheet = report.sheet(&subject.name, table);
            medians(&turns).for_each(|(measure, value)| sheet.put(row, measure, value));
        }
    }
    Ok(())
}

/// A service has it while this client is there, if the system allows.
fn raise_priority(node: &Node) -> Client {
    let (client, pid) = (node.client(), node.pid().unwrap_or_default().to_string());
    let has_it =
        || twinvol_rig::run(tied_command("chrt").args(["-p", &pid])).stdout.contains("_RR");
    if !within(3 * LONG_BURST, has_it) {
        eprintln!("WARNING: the service was not given real-time priority");
    }
    // Its pool of memory is filled meanwhile.
    std::thread::sleep(2 * BURST);
    client
}

fn latency(record: &Record, file: &Path, rate: Option<u32>) -> Result<Vec<(Measure, f64)>> {
    let (ours, (_, bare)) = (record.overall(), fio(file, 1, BURST)?);
    let mut figures = vec![
        (P50, ours.p50),
        (P99, ours.p99),
        (Lower("B us"), bare.p50),
        (IN_B, ours.p50 / bare.p50),
        (IN_B99, ours.p99 / bare.p99),
    ];
    if let Some(rate) = rate {
        let (_, paced) = fio_paced(file, rate, 2 * BURST)?;
        figures.push((Lower("p99/paced"), ours.p99 / paced.p99));
    }
    Ok(figures)
}

/// fio has a job for each copy that is on the disk.
fn rate(record: &Record, spec: &Spec, files: &[PathBuf]) -> Result<Vec<(Measure, f64)>> {
    let bare = fio_each(files, spec.bytes_each(), spec.most_in_flight(), BURST)?.0;
    let ours = record.per_second();
    Ok(vec![(RATE, ours), (Higher("fio's"), bare), (OF_DISK, ours / bare)])
}

/// Every turn has the same measures, in the same order.
pub(super) fn medians(turns: &[Vec<(Measure, f64)>]) -> impl Iterator<Item = (Measure, f64)> {
    turns[0].iter().enumerate().map(|(index, (measure, _))| {
        let mut values: Vec<f64> = turns.iter().map(|turn| turn[index].1).collect();
        values.sort_by(f64::total_cmp);
        (*measure, values[values.len() / 2])
    })
}
