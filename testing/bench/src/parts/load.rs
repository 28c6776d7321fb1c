//! The load generator alone, for nodes on other machines, where someone else makes the faults.

use std::ops::Range;
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use twinvol_rig::nbd::Uri;

use super::{Traffic, phase, seconds};
use crate::load::{Endpoint, Latency, Pattern, Record, Spec, check, now};
use crate::plot;
use crate::report::Measure::{Higher, Lower};
use crate::report::{RATE, Report};
use crate::setup::DEPOT_RATE;
use crate::trace::Traces;

#[derive(clap::Args, Clone, Debug)]
pub(crate) struct Args {
    /// Each gets a load of its own
    #[arg(required = true)]
    uris: Vec<Uri>,
    #[arg(long, default_value = "10", value_parser = seconds)]
    seconds: Duration,
    /// Writes a second to each URI, open loop
    #[arg(long, default_value_t = DEPOT_RATE)]
    rate: u32,
    /// Closed loop instead, with this many writes in flight on each connection
    #[arg(long, conflicts_with = "rate")]
    depth: Option<usize>,
    #[arg(long, default_value_t = 4)]
    connections: usize,
    #[arg(long, value_enum, default_value = "uniform")]
    traffic: Traffic,
    /// Write only this many scattered blocks, to bound the disk space
    #[arg(long, conflicts_with = "traffic")]
    working_set: Option<u64>,
    /// Afterwards, read back from here all that the first URI acknowledged. May be repeated
    #[arg(long)]
    check: Vec<Uri>,
    /// Plot the first URI's latency over time into this SVG file
    #[arg(long)]
    plot: Option<PathBuf>,
    /// Report the first URI by phase. This file is read afterwards, and has a line for each: its Unix time, and its name
    #[arg(long, value_name = "FILE")]
    phases: Option<PathBuf>,
    /// The `$TWINVOL_TRACE` of the first URI's node, which is on this machine, and its name
    #[arg(long, value_name = "DIR/NODE", requires = "phases")]
    traced: Option<PathBuf>,
}

pub(crate) fn run(args: &Args, report: &mut Report) -> Result<()> {
    let mut spec = match args.depth {
        Some(depth) => Spec::in_flight(args.connections, depth).pattern(args.traffic.pattern()?),
        None => args.traffic.per_second(args.rate)?.connections(args.connections),
    };
    if let Some(blocks) = args.working_set {
        spec = spec.pattern(Pattern::WorkingSet(0..blocks));
    }
    if !args.check.is_empty() {
        spec = spec.remembered();
    }

    let start = |uri: &Uri| spec.start(&Endpoint::at(uri.clone()));
    let loads = args.uris.iter().map(start).collect::<Result<Vec<_>>>()?;
    twinvol_rig::within(args.seconds, || loads.iter().all(|load| load.has_ended()));
    let (records, outcomes): (Vec<_>, Vec<_>) =
        loads.into_iter().map(|load| load.finish_regardless()).unzip();

    let sheet = &mut report.sheet("", "load");
    println!("uri unix_time writes p50_us p99_us p99.9_us max_us");
    for (uri, record) in args.uris.iter().zip(&records) {
        log_each_second(uri, record)?;
        sheet.put(&uri.to_string(), RATE, record.per_second());
        sheet.latency(&uri.to_string(), record.overall());
        sheet.put(&uri.to_string(), Lower("sent late p99 us"), record.lateness().p99);
        for (kind, timings) in record.apart() {
            let row = format!("{uri}, {kind}");
            sheet.put(&row, RATE, timings.per_second());
            sheet.latency(&row, timings.overall());
        }
    }
    if let Some(file) = &args.phases {
        let text = std::fs::read_to_string(file)?;
        let phases = windows(&text, records[0].span().end)?;
        phases.iter().for_each(|(row, window)| phase(row, window.clone(), &records[0], sheet));
        if let Some(path) = &args.traced {
            let node =
                path.file_name().and_then(|it| it.to_str()).context("--traced names no node")?;
            Traces::read(&path.with_file_name(""), [node, ""])?.report(&phases, &records[0], sheet);
        }
    }
    if let Some(file) = &args.plot {
        std::fs::write(file, plot::latency_over_time("Write latency", &records[0], &[]))?;
    }
    outcomes.into_iter().collect::<Result<()>>()?;
    for uri in &args.check {
        let checked = check(&uri.to_string(), &Endpoint::at(uri.clone()), records[0].contents())?;
        sheet.put(&uri.to_string(), Higher("blocks read back and right"), checked as f64);
    }
    Ok(())
}

/// The Unix time at which the loads' clock began.
fn clock_zero() -> Result<Duration> {
    Ok(SystemTime::UNIX_EPOCH.elapsed()? - now())
}

fn windows(text: &str, end: Duration) -> Result<Vec<(&str, Range<Duration>)>> {
    let mut windows: Vec<(_, Range<_>)> = Vec::new();
    for line in text.lines() {
        let (time, name) = line.split_once(' ').context("a phase needs a time and a name")?;
        let start = seconds(time)?.saturating_sub(clock_zero()?).min(end);
        windows.last_mut().into_iter().for_each(|it| it.1.end = start.max(it.1.start));
        windows.push((name, start..end));
    }
    Ok(windows)
}

/// A write belongs to the second in which it was due, so this can only be known afterwards.
fn log_each_second(uri: &Uri, record: &Record) -> Result<()> {
    let clock_zero = clock_zero()?;
    let (span, second) = (record.span(), Duration::from_secs(1));
    for start in (0..).map(|index| span.start + second * index).take_while(|at| *at < span.end) {
        let Latency { count, p50, p99, p999, max } = record.latency(start..start + second);
        if count > 0 {
            let unix_time = (clock_zero + start).as_secs_f64();
            println!("{uri} {unix_time:.1} {count} {p50} {p99} {p999} {max}");
        }
    }
    Ok(())
}
