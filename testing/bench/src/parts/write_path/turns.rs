//! Loads that take turns with the floor and with fio on the bare disk, so that each figure has a yardstick of its own minute.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, ensure};
use twinvol_rig::nbd::Client;
use twinvol_rig::{Node, Side, tied_command, within};

use super::{Args, Case, cost};
use crate::floor;
use crate::lived_in;
use crate::load::{Endpoint, Pattern, Record, Spec, check};
use crate::report::Measure::{self, Higher, Lower};
use crate::report::{P50, P99, RATE, Report};
use crate::setup::{Subject, VOLUME_BYTES, bytes_of, scratch};
use crate::yardsticks::{fio, fio_each, prewrite};

pub(crate) const LEADER: &str = "one, leader";
pub(crate) const FOLLOWER: &str = "one, follower";
pub(crate) const SEPARATED: &str = "one, separated";
pub(crate) const EVEN: &str = "even";
const QUIET: &str = "50/s";
pub(crate) const SERVICE: &str = "one, service";
pub(crate) const EVEN_SERVICE: &str = "even, service";
const SATURATED: &str = "4x32";
const SATURATED_APART: &str = "4x32, b in memory";
pub(crate) const SUSTAINED: &str = "sustained";
pub(crate) const SUSTAINED_APART: &str = "sustained, b in memory";
const LARGE: &str = "1 MiB";
pub(crate) const LARGE_APART: &str = "1 MiB, b in memory";

pub(crate) const P50_IN_FLOORS: Measure = Lower("p50 in floors");
pub(crate) const P99_IN_FLOORS: Measure = Lower("p99 in floors");
pub(crate) const OF_FLOOR: Measure = Higher("of the floor's");
pub(crate) const OF_DISK: Measure = Higher("of fio's");

const BARE_FILE_BYTES: u64 = 256 << 20;
/// Of each turn with one write in flight.
const BURST: Duration = Duration::from_millis(250);
/// The floor has no background work, so a longer turn would show nothing more.
const MOST_ON_FLOOR: Duration = Duration::from_secs(3);
/// What a closed loop may write in all its turns, or over and over.
const MOST_BYTES: u64 = 2 << 30;
const CHECKED_BLOCKS: usize = 20_000;

pub(super) fn run(args: &Args, subject: &Subject, report: &mut Report) -> Result<()> {
    let (lone, apart) = (Spec::in_flight(1, 1), subject.with_b_in(&args.memory));
    let full = Spec::saturating().at_most(2 * MOST_BYTES / 4096 / u64::from(args.turns));
    let sustained = Spec::saturating().cycling(2 * MOST_BYTES / 4096);
    let large = Spec::in_flight(1, 8).request_bytes(1 << 20);
    let large = large.pattern(Pattern::WorkingSet(0..MOST_BYTES >> 20));
    let usual = &if subject.volume.fresh { subject.clone() } else { subject.with_a_disk_each() };
    let service = usual.as_service();
    let loads = [
        (Case::One, LEADER, &lone, usual),
        (Case::One, FOLLOWER, &lone, usual),
        (Case::One, SEPARATED, &lone, usual),
        (Case::Even, EVEN, &Spec::per_second(args.rate), usual),
        (Case::Quiet, QUIET, &Spec::per_second(50).connections(1), usual),
        (Case::Service, SERVICE, &lone, &service),
        (Case::Service, EVEN_SERVICE, &Spec::per_second(args.rate), &service),
        (Case::Saturated, SATURATED, &full, subject),
        (Case::Saturated, SATURATED_APART, &full, &apart),
        (Case::Sustained, SUSTAINED, &sustained, subject),
        (Case::Sustained, SUSTAINED_APART, &sustained, &apart),
        (Case::Large, LARGE, &large, subject),
        (Case::Large, LARGE_APART, &large, &apart),
    ];
    let mut loads = loads.into_iter().filter(|it| args.cases.contains(&it.0)).peekable();
    if loads.peek().is_none() {
        return Ok(());
    }
    let dir = scratch(&subject.dirs[0], 2 * BARE_FILE_BYTES)?;
    let files = Side::BOTH.map(|side| dir.path().join(side.name()));
    files.iter().for_each(|file| prewrite(file, BARE_FILE_BYTES));
    loads.try_for_each(|(case, row, spec, subject)| {
        Turns { args, case, row, subject, files: &files }.run(spec, report)
    })
}

/// One load, on one pair.
struct Turns<'a> {
    args: &'a Args,
    case: Case,
    row: &'a str,
    subject: &'a Subject,
    /// For fio.
    files: &'a [PathBuf; 2],
}

impl Turns<'_> {
    fn is_closed_loop(&self) -> bool {
        matches!(self.case, Case::Saturated | Case::Sustained | Case::Large)
    }

    /// How many, and how long each is.
    fn turns(&self) -> (u32, Duration) {
        match (self.case, self.row) {
            (Case::Sustained, _) => (1, self.args.sustained_seconds),
            (Case::One, _) | (_, SERVICE) => (self.args.turns, BURST),
            _ => (self.args.turns, self.args.turn_seconds),
        }
    }

    fn run(&self, spec: &Spec, report: &mut Report) -> Result<()> {
        let (row, subject, (turns, time)) = (self.row, self.subject, self.turns());
        let depot = match self.is_closed_loop() {
            true => subject.depot(VOLUME_BYTES, 2 * MOST_BYTES)?,
            false => {
                let writes = (time * turns * self.args.rate).as_secs();
                lived_in::level(subject, VOLUME_BYTES, BARE_FILE_BYTES + bytes_of(writes))?
            }
        };
        let floor = floor::Disks::new(&subject.dirs)?;
        let (pair, spec) = (&depot.pair, depot.fit(spec.clone()).remembered());
        let side = if row == FOLLOWER { Side::B } else { Side::A };
        let reader = pair.node(if row == SEPARATED { side } else { side.other() });
        if row == SEPARATED {
            pair.separate();
        }
        let _keeps_its_priority = subject.company.as_service.then(|| raise_priority(&pair.a));
        let turn = |_| {
            // First, since the pair may go on sweeping after its turn.
            let time_on_floor = time.min(MOST_ON_FLOOR);
            let least = floor.run(&spec, time_on_floor, row == SEPARATED)?;
            let load = || spec.run_for(&Endpoint::volume_of(pair.node(side)), time);
            let (record, costs) = cost::of(pair, load)?;
            let copies = if subject.dirs[0] == subject.dirs[1] { 2 } else { 1 };
            let figures = match self.is_closed_loop() {
                true => rate(&record, &least, &spec, &self.files[..copies])?,
                false => latency(&record, &least, &self.files[0])?,
            };
            check(row, &Endpoint::volume_of(reader), record.sample(CHECKED_BLOCKS))?;
            Ok((figures, costs))
        };
        let (figures, costs): (Vec<_>, Vec<_>) = (0..turns).map(turn).collect::<Result<_>>()?;
        let splits = pair.node(side).count("separations_total");
        ensure!(row == SEPARATED || splits == 0, "{row}: the pair split under the load");
        let table = if self.is_closed_loop() { "saturated" } else { "in turns" };
        for (table, turns) in [(table, figures), ("each write", costs)] {
            let mut sheet = report.sheet(&subject.name, table);
            medians(&turns).for_each(|(measure, value)| sheet.put(row, measure, value));
        }
        Ok(())
    }
}

/// A service has it while this client is there, if the system allows.
fn raise_priority(node: &Node) -> Client {
    let (client, pid) = (node.client(), node.pid().unwrap_or_default().to_string());
    let has_it =
        || twinvol_rig::run(tied_command("chrt").args(["-p", &pid])).stdout.contains("_RR");
    if !within(Duration::from_secs(3), has_it) {
        eprintln!("WARNING: the service was not given real-time priority");
    }
    // Its pool of memory is filled meanwhile.
    std::thread::sleep(2 * BURST);
    client
}

fn latency(record: &Record, floor: &Record, file: &Path) -> Result<Vec<(Measure, f64)>> {
    let (ours, floor, (_, bare)) = (record.overall(), floor.overall(), fio(file, 1, BURST)?);
    Ok(vec![
        (P50, ours.p50),
        (P99, ours.p99),
        (Lower("floor's p50"), floor.p50),
        (Lower("floor's p99"), floor.p99),
        (P50_IN_FLOORS, ours.p50 / floor.p50),
        (P99_IN_FLOORS, ours.p99 / floor.p99),
        (Lower("bare disk us"), bare.p50),
    ])
}

/// fio has a job for each copy that is on the disk.
fn rate(
    record: &Record,
    floor: &Record,
    spec: &Spec,
    files: &[PathBuf],
) -> Result<Vec<(Measure, f64)>> {
    let bare = fio_each(files, spec.bytes_each(), spec.most_in_flight(), BURST)?.0;
    let (ours, floor) = (record.per_second(), floor.per_second());
    Ok(vec![
        (RATE, ours),
        (Higher("floor's"), floor),
        (OF_FLOOR, ours / floor),
        (Higher("fio's"), bare),
        (OF_DISK, ours / bare),
    ])
}

/// Every turn has the same measures, in the same order.
pub(super) fn medians(turns: &[Vec<(Measure, f64)>]) -> impl Iterator<Item = (Measure, f64)> {
    turns[0].iter().enumerate().map(|(index, (measure, _))| {
        let mut values: Vec<f64> = turns.iter().map(|turn| turn[index].1).collect();
        values.sort_by(f64::total_cmp);
        (*measure, values[values.len() / 2])
    })
}
