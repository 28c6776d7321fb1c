//! How near a durable write comes to the disk's limit, and what it costs in CPU and in wear.

pub(crate) mod cost;
pub(crate) mod pgbench;
mod slow_memo;
pub(crate) mod turns;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use clap::ValueEnum;

use super::{Through, Traffic, cycle, seconds};
use crate::load::{COMMITS, Endpoint, Pattern, Spec, check};
use crate::report::Measure::{self, Higher, Lower};
use crate::report::{CORES, P50, P99, RATE, Report, Sheet};
use crate::setup::{DEPOT_RATE, Subject, VOLUME_BYTES, bytes_of};

pub(crate) const PHASES: [&str; 4] =
    [cycle::CONNECTED, cycle::SEPARATED, cycle::RESYNC, cycle::LEVEL];
pub(crate) const TWICE: &str = "twice, b in memory";
pub(crate) const FOUR_TIMES: &str = "four times, b in memory";
pub(crate) const CROWDED: &str = "beside 2 x 32 MiB";
pub(crate) const COMMIT_P99: Measure = Lower("commit p99");
const COMMIT_P50: Measure = Lower("commit p50");

const QUIET_RATE: u32 = 1000;
const SECONDS_A_DAY: f64 = 86_400.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub(crate) enum Case {
    /// A database's traffic: connected, separated and in a resync
    Database,
    /// The same at twice the rate, connected, with b's store in memory
    Twice,
    /// And at four times the rate
    FourTimes,
    /// One write in flight: connected, through the follower and separated
    One,
    /// Even traffic at the rate
    Even,
    /// 50 writes a second, for what each costs
    Quiet,
    /// One write in flight and even traffic, through a service with real-time priority
    Service,
    /// 4 connections with 32 writes in flight on each: on one disk, and with b's store in memory
    Saturated,
    /// The same in one long turn, so that the sweep is in it
    Sustained,
    /// The same with eight writes of 1 MiB
    Large,
    /// One 4 KiB write in flight beside two of 32 MiB
    Crowded,
    /// PostgreSQL on ext4, beside nbdkit. Needs FUSE and loop devices
    Pgbench,
    /// An idle node's CPU and threads
    Idle,
    /// The bytes a day that reach the memo's disk. Needs loop devices
    Memo,
    /// Memos on disks whose flush takes 2 and 8 ms. Needs FUSE and loop devices
    SlowMemo,
}

#[derive(clap::Args, Clone, Debug)]
pub(crate) struct Args {
    #[arg(long, value_enum, value_delimiter = ',', default_values_t = Case::value_variants().to_vec())]
    cases: Vec<Case>,
    /// Writes a second
    #[arg(long, default_value_t = DEPOT_RATE, value_parser = clap::value_parser!(u32).range(1..))]
    rate: u32,
    /// Turns that each load takes with the floor and the bare disk
    #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u32).range(1..))]
    turns: u32,
    /// Seconds for which the database is connected, and separated; half that for the other phases
    #[arg(long, default_value = "16", value_parser = seconds)]
    seconds: Duration,
    /// Seconds in each turn of a load at a rate, or a saturating one
    #[arg(long, default_value = "1", value_parser = seconds)]
    turn_seconds: Duration,
    /// Seconds of the sustained load
    #[arg(long, default_value = "60", value_parser = seconds)]
    sustained_seconds: Duration,
    /// A directory in memory
    #[arg(long, default_value = "/dev/shm")]
    memory: PathBuf,
}

pub(crate) fn run(args: &Args, subject: &Subject, report: &mut Report) -> Result<()> {
    // First, so that the cycle's long tables come before the short ones.
    if args.cases.contains(&Case::Database) {
        database(args, subject, report)?;
    }
    for (case, row, times) in [(Case::Twice, TWICE, 2), (Case::FourTimes, FOUR_TIMES, 4)] {
        if args.cases.contains(&case) {
            overload(row, times, args, &subject.with_b_in(&args.memory), report)?;
        }
    }
    turns::run(args, subject, report)?;
    if args.cases.contains(&Case::Crowded) {
        crowded(args, subject, &mut report.sheet(&subject.name, "crowded"))?;
    }
    if args.cases.contains(&Case::Pgbench) {
        pgbench::run(args, subject, &mut report.sheet(&subject.name, "pgbench"))?;
    }
    if args.cases.contains(&Case::Idle) {
        let depot = subject.depot(VOLUME_BYTES, 0)?;
        cost::idle(&depot.pair, args.seconds / 2, &mut report.sheet(&subject.name, "idle"))?;
    }
    if args.cases.contains(&Case::Memo) {
        memo(args, subject, &mut report.sheet(&subject.name, "memo's disk"))?;
    }
    if args.cases.contains(&Case::SlowMemo) {
        let sheet = &mut report.sheet(&subject.name, "slow memo");
        slow_memo::run(args.rate, args.seconds / 4, subject, sheet)?;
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
    for phase in PHASES {
        let commits = &cycle::row_apart(phase, COMMITS);
        let columns = [
            (phase, P50, P50),
            (phase, P99, P99),
            (commits, P50, COMMIT_P50),
            (commits, P99, COMMIT_P99),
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

fn overload(
    row: &str,
    times: u32,
    args: &Args,
    subject: &Subject,
    report: &mut Report,
) -> Result<()> {
    let depot = subject.depot(VOLUME_BYTES, 3 << 30)?;
    let (pair, spec) = (&depot.pair, Spec::database(times * args.rate).remembered());
    let (record, costs) =
        cost::of(pair, || spec.run_for(&Endpoint::volume_of(&pair.a), args.seconds))?;
    let (pages, commits) = (record.overall(), record.commits.overall());
    let figures =
        [(P50, pages.p50), (P99, pages.p99), (COMMIT_P50, commits.p50), (COMMIT_P99, commits.p99)];
    for (table, figures) in [("database", &figures[..]), ("each write", &costs)] {
        let mut sheet = report.sheet(&subject.name, table);
        figures.iter().for_each(|&(measure, value)| sheet.put(row, measure, value));
    }
    check(row, &Endpoint::volume_of(&pair.b), record.contents()).map(drop)
}

fn crowded(args: &Args, subject: &Subject, sheet: &mut Sheet) -> Result<()> {
    const LARGEST_MIB: u64 = 32;
    const PLACES: u64 = 16;
    let depot = subject.depot(VOLUME_BYTES, (2 * PLACES * LARGEST_MIB) << 20)?;
    let [writer, reader] = depot.pair.nodes().map(Endpoint::volume_of);
    let crowd = Spec::in_flight(2, 1).request_bytes((LARGEST_MIB << 20).try_into()?);
    let crowd = crowd.pattern(Pattern::WorkingSet(0..PLACES)).remembered().start(&writer)?;
    let small = Spec::in_flight(1, 1).remembered().run_for(&writer, args.seconds / 4)?;
    let crowd = crowd.finish()?;
    sheet.put(CROWDED, RATE, small.per_second());
    sheet.put(CROWDED, P99, small.overall().p99);
    sheet.put(CROWDED, Higher("their MiB/s"), crowd.per_second() * LARGEST_MIB as f64);
    for (own, other) in [(&small, &crowd), (&crowd, &small)] {
        check(CROWDED, &reader, own.contents().filter(|it| !other.has_written(it.0)))?;
    }
    Ok(())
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
