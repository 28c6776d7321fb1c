//! The project's speed and memory targets, each judged on the median run.

use clap::ValueEnum;
use twinvol_rig::Side;

use crate::forged::FULL_SPLIT_BLOCKS;
use crate::parts::peak::Case;
use crate::parts::stall::soak;
use crate::parts::write_path::{self, cost, pgbench, turns};
use crate::parts::{
    aged, cycle, full, large, lived_in, meeting, peers, resync, stall, steady, switch,
};
use crate::report::{
    CPU, DISK_BYTES, Measure, P50, P99, P999, RATE, Report, Spread, markdown, number,
};

#[derive(Clone, Copy)]
enum Bound {
    AtMost(f64),
    AtLeast(f64),
}
use Bound::{AtLeast, AtMost};

struct Target {
    name: String,
    found: Option<Spread>,
    bound: Option<Bound>,
    /// Why this run, even if within the bound, does not show that the target is met.
    short_of: Option<String>,
}

impl Target {
    fn new(name: impl Into<String>, found: Option<Spread>, bound: Option<Bound>) -> Target {
        Target { name: name.into(), found, bound, short_of: None }
    }

    fn line(&self) -> Vec<String> {
        let (Some(found), Some(bound)) = (self.found, self.bound) else {
            let verdict = self.short_of.clone().unwrap_or("not measured".to_owned());
            return vec![self.name.clone(), String::new(), String::new(), verdict];
        };
        let within = |value| match bound {
            AtMost(limit) => value <= limit,
            AtLeast(limit) => value >= limit,
        };
        let verdict = match &self.short_of {
            _ if !within(found.median) => "MISSED".to_owned(),
            Some(scale) => format!("open: {scale}"),
            None if !within(found.worst) => "met, but not in the worst run".to_owned(),
            None => "met".to_owned(),
        };
        let bound = match bound {
            AtMost(limit) => format!("<= {}", number(limit)),
            AtLeast(limit) => format!(">= {}", number(limit)),
        };
        let found = format!("{} ({})", number(found.median), number(found.worst));
        vec![self.name.clone(), bound, found, verdict]
    }
}

/// `unmarked` names a build of the same code with the change marks compiled out, if one was run.
pub(crate) fn table(report: &Report, subject: &str, unmarked: Option<&str>) -> String {
    let cell = |row: &str, measure| report.find(subject, Some(row), measure);
    let key = |measure| report.find(subject, None, measure);
    let times = |factor: f64, of: Option<Spread>| of.map(|spread| factor * spread.median);
    let yardstick = |row, measure| report.find("", row, measure);
    let fixed = |measure: Measure, bound| Target::new(measure.name(), key(measure), Some(bound));
    let mut targets = Vec::new();

    // 2 ms on a disk whose own p99 is 0.2 ms, and in proportion on any other.
    let connected = cell(cycle::CONNECTED, P99);
    let bound = times(10.0, yardstick(Some(peers::DISK_ONE), P99)).map(AtMost);
    targets.push(Target::new("connected p99, us: 10 x the disk's", connected, bound));
    let others = [
        cycle::SEPARATED,
        cycle::RESYNC,
        cycle::BOTH_WRITE,
        cycle::FETCH,
        cycle::DIVERGED,
        cycle::COPY_HELD,
    ];
    for phase in others {
        let bound = times(2.0, connected).map(AtMost);
        targets.push(Target::new(
            format!("{phase} p99, us: 2 x connected"),
            cell(phase, P99),
            bound,
        ));
    }
    let phases = others.into_iter().chain([cycle::CONNECTED, cycle::LEVEL]);
    let tail = phases.filter_map(|phase| cell(phase, P999)).reduce(|a, b| P999.worse(a, b));
    targets.push(Target::new("p99.9 in the worst of those, us", tail, Some(AtMost(10_000.0))));

    for side in Side::BOTH {
        let [saturated, one, beside] =
            [Case::Saturated, Case::One, Case::Beside].map(|case| case.row(side));
        let qemu = |factor, row| times(factor, yardstick(Some(row), RATE)).map(AtLeast);
        targets.extend([
            Target::new(
                format!("{saturated}, writes/s: 5 x QEMU"),
                cell(&saturated, RATE),
                qemu(5.0, peers::QEMU_SATURATED),
            ),
            Target::new(
                format!("{saturated}, CPU s/million"),
                cell(&saturated, CPU),
                Some(AtMost(40.0)),
            ),
            Target::new(
                format!("{one}, writes/s: 2 x QEMU"),
                cell(&one, RATE),
                qemu(2.0, peers::QEMU_ONE),
            ),
            Target::new(
                format!("{beside}, p50 us: 2 x alone"),
                cell(&beside, P50),
                times(2.0, cell(&one, P50)).map(AtMost),
            ),
        ]);
    }

    let separated = Case::Separated.row(Side::A);
    let without = unmarked.and_then(|name| report.find(name, Some(&separated), RATE));
    let bound = times(0.95, without).map(AtLeast);
    targets.push(Target {
        short_of: unmarked.is_none().then(|| "not measured: needs --unmarked".to_owned()),
        ..Target::new("separated writes/s: 0.95 x without marks", cell(&separated, RATE), bound)
    });

    let stream = times(0.7, yardstick(None, peers::DISK_STREAM)).map(AtLeast);
    let minutes =
        key(steady::MINUTES).map(|minutes| minutes.worst).filter(|minutes| *minutes < 30.0);
    let real = key(full::REAL_BLOCKS).map(|blocks| blocks.worst);
    let real = real.filter(|blocks| *blocks < FULL_SPLIT_BLOCKS as f64);
    let at_full_size = |target| Target {
        short_of: real.map(|blocks| format!("only {} real blocks", number(blocks))),
        ..target
    };
    targets.extend([
        fixed(aged::SHARE_OF_FIO, AtLeast(0.7)),
        fixed(cycle::CUT_STALL, AtMost(1000.0)),
        fixed(cycle::KILL_STALL, AtMost(1000.0)),
        fixed(cycle::RECONNECT_STALL, AtMost(100.0)),
        at_full_size(fixed(full::MEETING_STALL, AtMost(100.0))),
        fixed(cycle::RESOLVE_MOVED, AtMost(0.0)),
        fixed(cycle::FALSE_SPLITS, AtMost(0.0)),
        Target {
            short_of: minutes.map(|minutes| format!("only {minutes} of 30 minutes")),
            ..fixed(steady::FALSE_SPLITS, AtMost(0.0))
        },
        fixed(cycle::RESYNC_RATIO, AtMost(1.05)),
        fixed(cycle::CRASH_EXTRA, AtMost(64.0)),
        fixed(cycle::RESUME_EXTRA, AtMost(64.0)),
        Target::new("idle resync, MiB/s: 0.7 x the disk", key(cycle::IDLE_RESYNC), stream),
        fixed(cycle::LEVEL_SHARE, AtMost(0.2)),
        fixed(cycle::IDLE_RSS, AtMost(32.0)),
        fixed(cycle::IDLE_DISK, AtMost(32.0)),
        at_full_size(fixed(full::RSS, AtMost(512.0))),
        at_full_size(fixed(full::RESTART, AtMost(5.0))),
    ]);
    targets.extend(writes(report, subject));
    targets.extend(resyncs(report, subject));
    targets.extend(full_volumes(report, subject));
    targets.extend(switches(report, subject));
    targets.extend(stalls(report, subject));
    render(subject, &targets)
}

/// Of the cases that were run.
pub(crate) fn table_for_resync(report: &Report, subject: &str) -> String {
    let mut targets = resyncs(report, subject);
    targets.retain(|target| target.found.is_some());
    render(subject, &targets)
}

/// Of the two on the loaded resync's speed, either will do.
fn resyncs(report: &Report, subject: &str) -> Vec<Target> {
    use resync::Case::{Crowded, Fill, Idle, Loaded};
    let bounds = [
        (Loaded, resync::OF_SPLIT, AtMost(0.1)),
        (Loaded, resync::OF_FIO, AtLeast(0.8)),
        (Loaded, resync::OF_CONNECTED, AtMost(2.0)),
        (Idle, resync::OF_FIO, AtLeast(0.8)),
        (Fill, resync::OF_FIO, AtLeast(0.8)),
        (Crowded, resync::OF_FIO, AtLeast(0.2)),
    ];
    let rates = bounds.map(|(case, measure, bound)| {
        let found = report.find(subject, Some(case.name()), measure);
        Target::new(format!("{}: {}", case.name(), measure.name()), found, Some(bound))
    });
    let meetings = [(18, 400.0), (500, 700.0)].into_iter().flat_map(|(millions, mib)| {
        let [reads, writes] = meeting::WAITS.map(|it| (it, 100.0));
        [(meeting::TO_FETCH, 1.0), reads, writes, (meeting::RSS, mib)].map(|(measure, most)| {
            let rows = meeting::OCCASIONS.map(|it| [1, 2].map(|n| meeting::row(millions, n, it)));
            let found =
                rows.iter().flatten().filter_map(|it| report.find(subject, Some(it), measure));
            let name = format!("worst meeting at {millions} million: {}", measure.name());
            Target::new(name, found.reduce(|a, b| measure.worse(a, b)), Some(AtMost(most)))
        })
    });
    rates.into_iter().chain(meetings).collect()
}

pub(crate) fn table_for_switch(report: &Report, subject: &str) -> String {
    render(subject, &switches(report, subject))
}

/// Only those of the cases that were run.
pub(crate) fn table_for_write_path(report: &Report, subject: &str) -> String {
    let mut targets = writes(report, subject);
    targets.retain(|target| target.found.is_some());
    render(subject, &targets)
}

fn writes(report: &Report, subject: &str) -> Vec<Target> {
    // The most that SPDK's mirror has done on one disk, over what fio did with a job for each copy.
    const SPDK: f64 = 1.3;
    let lone = [turns::LEADER, turns::FOLLOWER, turns::SEPARATED, turns::SERVICE];
    let lone = lone.map(|row| (row, turns::P50_IN_FLOORS, AtMost(1.2)));
    let in_turns = lone.into_iter().chain([
        (turns::EVEN, turns::P99_IN_FLOORS, AtMost(1.4)),
        (turns::EVEN_SERVICE, turns::P99_IN_FLOORS, AtMost(1.4)),
        (turns::SUSTAINED, turns::OF_DISK, AtLeast(2.0 * SPDK)),
        (turns::SUSTAINED_APART, turns::OF_FLOOR, AtLeast(0.7)),
        (turns::LARGE_APART, turns::OF_DISK, AtLeast(0.6)),
        (write_path::CROWDED, RATE, AtLeast(200.0)),
    ]);
    let bound = |row| AtMost(if row == cycle::RESYNC { 5000.0 } else { 3000.0 });
    let database = write_path::PHASES
        .into_iter()
        .flat_map(|row| [P99, write_path::COMMIT_P99].map(|it| (row, it, bound(row))))
        .chain([(write_path::FOUR_TIMES, P99, AtMost(10_000.0))]);
    let pgbench = pgbench::CLIENTS.map(|(row, _)| (row, pgbench::OF_NBDKIT, AtLeast(0.9)));
    let cells = in_turns.chain(database).chain(pgbench).map(|(row, measure, bound)| {
        let name = format!("{row}: {}", measure.name());
        Target::new(name, report.find(subject, Some(row), measure), Some(bound))
    });
    let keys = [(cost::IDLE_CPU, 0.1), (cost::IDLE_THREADS, 6.0)].map(|(measure, most)| {
        Target::new(measure.name(), report.find(subject, None, measure), Some(AtMost(most)))
    });
    cells.chain(keys).collect()
}

/// Of the cases that were run.
pub(crate) fn table_for_full_volumes(report: &Report, subject: &str) -> String {
    let mut targets = full_volumes(report, subject);
    targets.retain(|target| target.found.is_some());
    render(subject, &targets)
}

fn full_volumes(report: &Report, subject: &str) -> Vec<Target> {
    let [even, database] =
        [lived_in::Case::Even, lived_in::Case::Database].map(|it| it.row("lived-in"));
    let ratios = [&even, &database].into_iter().flat_map(|row| {
        [lived_in::P99_RATIO, lived_in::P999_RATIO].map(|it| (Some(&row[..]), it, AtMost(1.5)))
    });
    let others = [
        (Some(&even[..]), DISK_BYTES, AtMost(2.7 * 4096.0)),
        (Some(large::CRASHED), large::RECOVERY, AtMost(2.0)),
        (Some(large::MET[0]), large::PEAK_RSS, AtMost(400.0)),
        (Some(large::MET[1]), large::PEAK_RSS, AtMost(400.0)),
        (None, lived_in::COLD_RATIO, AtMost(2.0)),
        (None, lived_in::IDLE_BYTES, AtMost(0.0)),
        (None, aged::AGED_READS, AtLeast(0.9)),
        (None, aged::RELEASED_READS, AtLeast(0.9)),
        (None, aged::TRIM_SECONDS, AtMost(60.0)),
    ];
    let target = |(row, measure, bound): (Option<&str>, Measure, _)| {
        let name = Vec::from_iter(row.into_iter().chain([measure.name()])).join(": ");
        Target::new(name, report.find(subject, row, measure), Some(bound))
    };
    ratios.chain(others).map(target).collect()
}

fn switches(report: &Report, subject: &str) -> Vec<Target> {
    let target = |case: switch::Case, what: &str, measure, limit| {
        let cell = |measure| report.find(subject, Some(case.name()), measure);
        let blocks = cell(switch::BLOCKS).map(|blocks| blocks.worst);
        let blocks = blocks.filter(|blocks| *blocks < FULL_SPLIT_BLOCKS as f64);
        Target {
            short_of: blocks.map(|blocks| format!("only {} blocks", number(blocks))),
            ..Target::new(format!("{} {what}", case.name()), cell(measure), Some(AtMost(limit)))
        }
    };
    let holds = switch::Case::value_variants().iter();
    let holds = holds.map(|case| target(*case, "holds writes, ms", switch::HOLD, 20.0));
    holds.chain([target(switch::Case::Resolve, "moves data, MiB", switch::MOVED, 0.0)]).collect()
}

/// Of the cases that were run.
pub(crate) fn table_for_stalls(report: &Report, subject: &str) -> String {
    let mut targets = stalls(report, subject);
    targets.retain(|target| target.found.is_some());
    render(subject, &targets)
}

/// Each is the worst of either node and either timer.
fn stalls(report: &Report, subject: &str) -> Vec<Target> {
    let target = |row: &str, measure: Measure, limit| {
        let bound = if let Measure::Lower(_) = measure { AtMost(limit) } else { AtLeast(limit) };
        let found = report.find(subject, Some(row), measure);
        Target::new(format!("{row}: {}", measure.name()), found, Some(bound))
    };
    let faults = stall::Case::value_variants().iter().flat_map(|case| {
        case.bounds().into_iter().map(|(measure, limit)| target(&stall::name(case), measure, limit))
    });
    let soaks = soak::Case::value_variants().iter().map(stall::name).map(|row| {
        let seconds = report.find(subject, Some(&row), soak::SECONDS).map(|it| it.worst);
        let seconds = seconds.filter(|seconds| *seconds < soak::FULL_SECONDS);
        let short_of = seconds.map(|it| format!("only {it} of {} s", soak::FULL_SECONDS));
        Target { short_of, ..target(&row, soak::FALSE_SPLITS, 0.0) }
    });
    faults.chain(soaks).collect()
}

fn render(subject: &str, targets: &[Target]) -> String {
    let heading = [&format!("targets for {subject}"), "bound", "median (worst)", "verdict"];
    let heading = heading.map(str::to_owned).to_vec();
    markdown(&[heading].into_iter().chain(targets.iter().map(Target::line)).collect::<Vec<_>>())
}
