//! How near a durable write comes to the disk's limit, and what it costs in CPU and in wear.

use std::time::Duration;

use anyhow::{Result, ensure};
use clap::ValueEnum;
use twinvol_rig::Side;

use super::{Through, Traffic, cycle, seconds};
use crate::load::{COMMITS, Endpoint, Spec, check};
use crate::report::Measure::{self, Lower};
use crate::report::{CORES, P50, P99, Report, Sheet};
use crate::setup::{DEPOT_RATE, Meter, Subject, VOLUME_BYTES, bytes_of, scratch};
use crate::yardsticks::{fio, fio_paced, prewrite};

const BARE_FILE_BYTES: u64 = 256 << 20;
/// Of each turn with one write in flight.
const BURST: Duration = Duration::from_millis(250);
/// Of each turn at a fixed rate.
const PACED_BURST: Duration = Duration::from_secs(1);
const QUIET_RATE: u32 = 1000;
const SECONDS_A_DAY: f64 = 86_400.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub(crate) enum Case {
    /// A database's traffic: connected, separated and in a resync
    Database,
    /// One write in flight: connected, through the follower and separated
    One,
    /// Even traffic at the rate
    Even,
    /// The bytes a day that reach the memo's disk. Needs loop devices
    Memo,
}

#[derive(clap::Args, Clone, Debug)]
pub(crate) struct Args {
    #[arg(long, value_enum, value_delimiter = ',', default_values_t = Case::value_variants().to_vec())]
    cases: Vec<Case>,
    /// Writes a second
    #[arg(long, default_value_t = DEPOT_RATE, value_parser = clap::value_parser!(u32).range(1..))]
    rate: u32,
    /// Turns that each load takes with the bare disk
    #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u32).range(1..))]
    turns: u32,
    /// Seconds for which the database is connected, and separated; half that for the other phases
    #[arg(long, default_value = "8", value_parser = seconds)]
    seconds: Duration,
}

pub(crate) fn run(args: &Args, subject: &Subject, report: &mut Report) -> Result<()> {
    // First, so that the cycle's long tables come before the short ones.
    if args.cases.contains(&Case::Database) {
        database(args, subject, report)?;
    }
    if args.cases.contains(&Case::One) || args.cases.contains(&Case::Even) {
        beside_the_disk(args, subject, &mut report.sheet(&subject.name, "in turns"))?;
    }
    if args.cases.contains(&Case::Memo) {
        memo(args, subject, &mut report.sheet(&subject.name, "memo's disk"))?;
    }
    Ok(())
}

fn database(args: &Args, subject: &Subject, report: &mut Report) -> Result<()> {
    let short_cycle = cycle::Args {
        rate: args.rate,
        through: Through::A,
        traffic: Traffic::Database,
        phase: args.seconds / 2,
        split: args.seconds,
        idle_blocks: 0,
        short: true,
    };
    cycle::run(&short_cycle, subject, report)?;
    for phase in [cycle::CONNECTED, cycle::SEPARATED, cycle::RESYNC, cycle::LEVEL] {
        let commits = &cycle::row_apart(phase, COMMITS);
        let columns = [
            (phase, P50, P50),
            (phase, P99, P99),
            (commits, P50, Lower("commit p50")),
            (commits, P99, Lower("commit p99")),
            (phase, CORES, CORES),
        ];
        for (row, measure, column) in columns {
            if let Some(value) = report.latest(&subject.name, &short_cycle.table(), row, measure) {
                report.sheet(&subject.name, "database").put(phase, column, value);
            }
        }
    }
    Ok(())
}

fn beside_the_disk(args: &Args, subject: &Subject, sheet: &mut Sheet) -> Result<()> {
    let lone = || Spec::in_flight(1, 1);
    let even = format!("even {}/s", args.rate);
    let loads = [
        (Case::One, "one, leader", lone(), Side::A, false),
        (Case::One, "one, follower", lone(), Side::B, false),
        (Case::One, "one, separated", lone(), Side::A, true),
        (Case::Even, &even, Spec::per_second(args.rate), Side::A, false),
    ];
    let dir = scratch(&subject.dirs[0], BARE_FILE_BYTES)?;
    let file = dir.path().join("bare");
    prewrite(&file, BARE_FILE_BYTES);
    let writes = u64::from(args.rate) * (PACED_BURST * args.turns).as_secs();

    for (case, row, spec, side, is_separated) in loads {
        if !args.cases.contains(&case) {
            continue;
        }
        let depot = subject.depot(VOLUME_BYTES, bytes_of(writes))?;
        let (pair, spec) = (&depot.pair, spec.remembered());
        if is_separated {
            pair.separate();
        }
        let reader = pair.node(if is_separated { side } else { side.other() });
        let turn = |_| {
            let (_, bare) = fio(&file, 1, BURST)?;
            let before = Meter::read(pair, side);
            let burst = if case == Case::Even { PACED_BURST } else { BURST };
            let record = spec.run_for(&Endpoint::volume_of(pair.node(side)), burst)?;
            let cpu = Meter::read(pair, side).cpu.saturating_sub(before.cpu);
            let (ours, span) = (record.overall(), record.span());
            let mut figures = vec![
                (P50, ours.p50),
                (P99, ours.p99),
                (Lower("B us"), bare.p50),
                (Lower("p50/B"), ours.p50 / bare.p50),
                (Lower("p99/B99"), ours.p99 / bare.p99),
                (CORES, cpu.div_duration_f64(span.end - span.start)),
            ];
            if case == Case::Even {
                let (_, paced) = fio_paced(&file, args.rate, burst)?;
                figures.push((Lower("p99/paced"), ours.p99 / paced.p99));
            }
            check(row, &Endpoint::volume_of(reader), record.contents())?;
            Ok(figures)
        };
        let turns: Vec<_> = (0..args.turns).map(turn).collect::<Result<_>>()?;
        let splits = pair.node(side).count("separations_total");
        ensure!(is_separated || splits == 0, "{row}: the pair split under the load");
        medians(&turns).for_each(|(measure, value)| sheet.put(row, measure, value));
    }
    Ok(())
}

/// Every turn has the same measures, in the same order.
fn medians(turns: &[Vec<(Measure, f64)>]) -> impl Iterator<Item = (Measure, f64)> {
    turns[0].iter().enumerate().map(|(index, (measure, _))| {
        let mut values: Vec<f64> = turns.iter().map(|turn| turn[index].1).collect();
        values.sort_by(f64::total_cmp);
        (*measure, values[values.len() / 2])
    })
}

fn memo(args: &Args, subject: &Subject, sheet: &mut Sheet) -> Result<()> {
    let writes = u64::from(args.rate) * args.seconds.as_secs();
    let depot = subject.depot_with_memo_disks(VOLUME_BYTES, bytes_of(writes))?;
    let written =
        || depot.memo_disks.iter().map(|it| it.written_bytes()).collect::<Result<Vec<_>>>();
    for rate in [QUIET_RATE, args.rate] {
        let (row, spec) = (format!("{rate}/s"), Spec::per_second(rate).remembered());
        let before = written()?;
        let record = spec.run_for(&Endpoint::volume_of(&depot.pair.a), args.seconds / 2)?;
        let bytes = written()?.into_iter().zip(before).map(|(after, before)| after - before);
        for (bytes, name) in bytes.zip(["leader, GB/day", "follower, GB/day"]) {
            let each_write = bytes as f64 / record.count() as f64;
            sheet.put(&row, Lower(name), each_write * f64::from(rate) * SECONDS_A_DAY / 1e9);
        }
        sheet.put(&row, P50, record.overall().p50);
        check(&row, &Endpoint::volume_of(&depot.pair.b), record.contents())?;
    }
    Ok(())
}
