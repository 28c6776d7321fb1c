//! Memory, restarts and meetings of a [forged] full volume.

use std::thread;
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::ValueEnum;
use twinvol_rig::{Node, PATIENCE};

use super::{phase, seconds};
use crate::forged::{self, Past, Split};
use crate::lived_in;
use crate::load::{Endpoint, Spec, check, now};
use crate::report::Measure::{self, Lower};
use crate::report::{Report, Sheet};
use crate::setup::{DEPOT_RATE, Depot, FOREWARNING, Subject, VOLUME_BYTES, bytes_of, mib};

pub(crate) const RECOVERY: Measure = Lower("to status, s");
pub(crate) const PEAK_RSS: Measure = Lower("peak RSS, MiB");
pub(crate) const CRASHED: &str = "after a crash";
pub(crate) const MET: [&str; 2] = ["afterwards", "afterwards, on b"];

/// How long the load runs before the meeting.
const LEAD_IN: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub(crate) enum Case {
    /// Node a is killed under load while the link is cut, and starts again
    Crash,
    /// A meeting under load, and what follows from it
    Meeting,
    /// What a flap with a few writes costs: on empty stores, and then on full, level ones
    Flaps,
    /// Both sides have written: `diff`, again and again, under load
    Diff,
}

#[derive(clap::Args, Clone, Debug)]
pub(crate) struct Args {
    /// The volume's size
    #[arg(long, default_value_t = VOLUME_BYTES >> 30)]
    gib: u64,
    #[command(flatten)]
    past: Past,
    /// The longest that a load may run. Each second takes 200 MB of disk on each node
    #[arg(long, default_value = "20", value_parser = seconds)]
    seconds: Duration,
    /// `crash` and `meeting` share a pair
    #[arg(long, value_enum, value_delimiter = ',', default_value = "crash,meeting")]
    cases: Vec<Case>,
}

impl Args {
    pub(crate) fn diverged_with_a_copy(self) -> Args {
        Args { past: Past { copies: 1, ..Past::of(Split::Fetched) }, ..self }
    }
}

pub(crate) fn run(args: &Args, subject: &Subject, report: &mut Report) -> Result<()> {
    let size_bytes = args.gib << 30;
    let data_bytes = 3 * bytes_of(args.seconds.as_secs() * u64::from(DEPOT_RATE));
    let make = if subject.volume.lap_share > 0.0 { lived_in::depot } else { forged::depot };
    let forged =
        |split| make(subject, size_bytes, data_bytes, &Past { split, ..args.past.clone() });
    let has = |case| args.cases.contains(&case);
    if has(Case::Crash) || has(Case::Meeting) {
        let (depot, sheet) = (forged(args.past.split)?, &mut report.sheet(&subject.name, "large"));
        memory("first start", &depot.pair.a, sheet);
        if has(Case::Crash) {
            crash(args, &depot.pair.a, sheet)?;
        }
        if has(Case::Meeting) {
            meeting(args, &depot, sheet)?;
        }
        sheet.key(super::lived_in::BEYOND_SIZE, depot.percent_beyond_size());
    }
    if has(Case::Diff) {
        diff(size_bytes, &forged(Split::Both)?, &mut report.sheet(&subject.name, "large, diff"))?;
    }
    if has(Case::Flaps) {
        let depot = subject.depot(size_bytes, forged::metadata_bytes(size_bytes))?;
        flaps(size_bytes, &depot, &mut report.sheet(&subject.name, "large, flaps"))?;
    }
    Ok(())
}

fn crash(args: &Args, node: &Node, sheet: &mut Sheet) -> Result<()> {
    let (endpoint, row) = (Endpoint::volume_of(node), CRASHED);
    let record = Spec::per_second(DEPOT_RATE).remembered().run_for(&endpoint, args.seconds)?;
    memory("alone", node, sheet);
    node.kill();
    let ended_at = now();
    node.spawn();
    node.wait_until("recovery", 10 * PATIENCE, |_| true);
    sheet.put(row, RECOVERY, (now() - ended_at).as_secs_f64());
    endpoint.connect()?.read(0, 4096)?;
    sheet.put(row, Lower("to first read, s"), (now() - ended_at).as_secs_f64());
    memory(row, node, sheet);
    sheet.latency("alone", record.overall());
    check(row, &endpoint, record.contents()).map(drop)
}

fn meeting(args: &Args, depot: &Depot, sheet: &mut Sheet) -> Result<()> {
    let (source, target) = (&depot.pair.a, &depot.pair.b);
    let load = Spec::per_second(DEPOT_RATE).start(&Endpoint::volume_of(source))?;
    let loaded_at = now();
    thread::sleep(LEAD_IN);
    memory("apart", source, sheet);
    let healed_at = now();
    depot.pair.link().heal();
    source.wait_until("the nodes meet", PATIENCE, |status| status["state"] != "separated");
    let met_at = now() + FOREWARNING;
    twinvol_rig::within(args.seconds, || {
        thread::sleep(Duration::from_secs(1));
        source.state() == "connected"
    });
    let record = load.finish()?;
    phase("apart", loaded_at..healed_at, &record, sheet);
    phase("meeting", healed_at..met_at, &record, sheet);
    phase("afterwards", met_at..now(), &record, sheet);
    memory(MET[0], source, sheet);
    memory(MET[1], target, sheet);
    sheet.key(Lower("blocks still missing at the end"), target.count("missing_blocks") as f64);
    Ok(())
}

fn diff(size_bytes: u64, depot: &Depot, sheet: &mut Sheet) -> Result<()> {
    const RUNS: usize = 20;
    let (pair, mut table) = (&depot.pair, [0; 512]);
    let quarter = u32::try_from((size_bytes / 512 / 4).min(1 << 30))?;
    for (record, index) in table[446..510].chunks_mut(16).zip(0..) {
        let extent = [(index * quarter).max(2048), quarter - 2048];
        record[4] = 0x83;
        record[8..].copy_from_slice(extent.map(u32::to_le_bytes).as_flattened());
    }
    table[510..].copy_from_slice(&[0x55, 0xaa]);
    for node in pair.nodes() {
        Endpoint::volume_of(node).connect()?.write(0, &table)?;
    }
    pair.link().heal();
    depot.reach("diverged", None);

    let load = Spec::per_second(DEPOT_RATE).start(&Endpoint::volume_of(&pair.a))?;
    thread::sleep(LEAD_IN / 2);
    let loaded_at = now();
    thread::sleep(LEAD_IN);
    memory("before", &pair.a, sheet);
    let (began_at, mut times) = (now(), Vec::new());
    for _ in 0..RUNS {
        let asked_at = now();
        let diff = pair.a.run("diff", &["--json"]).json();
        times.push((now() - asked_at).as_secs_f64());
        ensure!(diff["tables"][0]["partitions"][3]["overlap_blocks"].as_u64() > Some(0));
    }
    let record = load.finish()?;
    phase("before", loaded_at..began_at, &record, sheet);
    phase("during", began_at..now(), &record, sheet);
    memory("during", &pair.a, sheet);
    times.sort_by(f64::total_cmp);
    sheet.key(Lower("diff --json, median s"), times[RUNS / 2]);
    sheet.key(Lower("diff --json, slowest s"), times[RUNS - 1]);
    Ok(())
}

/// The scrub reads as much whether or not the link flaps, so it is turned off.
fn flaps(size_bytes: u64, depot: &Depot, sheet: &mut Sheet) -> Result<()> {
    const FLAPS: u32 = 20;
    const WRITES: u64 = 128;
    let (pair, stride) = (&depot.pair, size_bytes / WRITES);
    pair.nodes().into_iter().for_each(Node::stop);
    pair.nodes().iter().for_each(|node| node.configure("scrub_per_second = '0'"));
    pair.start();
    for row in ["empty", "full"] {
        if row == "full" {
            forged::forge(depot, |side, store| Past::of(Split::Level).forgery(side, store))?;
        }
        depot.reach("connected", None);
        let mut client = Endpoint::volume_of(&pair.a).connect()?;
        let totals = || {
            let sum = |of: &dyn Fn(&Node) -> f64| pair.nodes().into_iter().map(of).sum::<f64>();
            [
                ("CPU, ms", sum(&|node| node.usage().cpu.as_secs_f64() * 1000.0)),
                (
                    "KiB written",
                    sum(&|node| node.count("disk_written_bytes_total") as f64 / 1024.0),
                ),
                ("syncs", sum(&|node| node.count("disk_syncs_total") as f64)),
            ]
        };
        let before = totals();
        for _ in 0..FLAPS {
            pair.link().cut();
            // The first write waits until the cut is noticed.
            for n in 0..WRITES {
                client.write(n * stride, &[1; 4096])?;
            }
            pair.link().heal();
            // Answering `status` is work too, so it is asked only once it should all be over.
            thread::sleep(Duration::from_millis(500));
            depot.reach("connected", None);
        }
        for ((name, after), (_, before)) in totals().into_iter().zip(before) {
            sheet.put(row, Lower(name), (after - before) / f64::from(FLAPS));
        }
    }
    Ok(())
}

fn memory(row: &str, node: &Node, sheet: &mut Sheet) {
    let usage = node.usage();
    sheet.put(row, Lower("RSS, MiB"), mib(usage.rss_bytes));
    sheet.put(row, PEAK_RSS, mib(usage.peak_rss_bytes));
}
