//! Memory, restarts, meetings and dumps with a map larger than the disk could hold data for.
//!
//! This is the one part that knows the store's format, so it measures only a twinvol that reads
//! the same. The synthetic blocks hold zeros: a resync moves them like any data, so on its
//! target they take real space.

use std::thread;
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::ValueEnum;
use twinvol_rig::{Node, PATIENCE};
use twinvol_store::disk::{File, Op};
use twinvol_store::synthetic::Shape;

use super::full::FULL_SPLIT_BLOCKS;
use super::{phase, seconds};
use crate::load::{Endpoint, Spec, now};
use crate::report::Measure::Lower;
use crate::report::{Report, Sheet};
use crate::setup::{DEPOT_RATE, Depot, FOREWARNING, Subject, VOLUME_BYTES, bytes_of, mib};
use crate::store_files::StoreFiles;

/// Both checkpoint files of a very large store.
const DISK_BYTES_PER_BLOCK: u64 = 22;
/// How long the load runs before the meeting, or before the dump.
const LEAD_IN: Duration = Duration::from_secs(10);
const JOURNAL_BYTES_PER_WRITE: u64 = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub(crate) enum Case {
    /// One node alone, with its journal nearly at its longest: a restart, then a dump under load
    #[value(alias = "snapshot")]
    Dump,
    /// Both have the map, and one has changed all of it: a meeting and a resync under load
    Resync,
    /// What a flap with a few writes costs: on empty stores, and then with the map on both
    Flaps,
    /// Each side has changed all of its map: `diff`, again and again, under load
    Diff,
}

#[derive(clap::Args, Clone, Debug)]
pub(crate) struct Args {
    /// Mapped blocks. The whole volume is 1073741824
    #[arg(long, default_value_t = FULL_SPLIT_BLOCKS)]
    blocks: u64,
    /// The longest that each case's load may run. Each second takes 60 MB of disk on each node, and what a resync moves
    #[arg(long, default_value = "40", value_parser = seconds)]
    seconds: Duration,
    #[arg(long, value_enum, value_delimiter = ',', default_value = "dump,resync")]
    cases: Vec<Case>,
}

pub(crate) fn run(args: &Args, subject: &Subject, report: &mut Report) -> Result<()> {
    let writes = args.seconds.as_secs() * u64::from(DEPOT_RATE);
    let shape = Shape {
        blocks: args.blocks.try_into()?,
        changed: true,
        journal_room_bytes: LEAD_IN.as_secs() * u64::from(DEPOT_RATE) * JOURNAL_BYTES_PER_WRITE,
    };
    for case in &args.cases {
        let bytes = args.blocks * DISK_BYTES_PER_BLOCK + bytes_of(writes);
        let average = if *case == Case::Dump { bytes / 2 } else { bytes };
        let depot = subject.depot(VOLUME_BYTES, average)?;
        depot.pair.separate();
        depot.pair.nodes().into_iter().for_each(Node::stop);
        match case {
            Case::Dump => {
                dump(args, shape, &depot.pair.a, &mut report.sheet(&subject.name, "large, alone"))?
            }
            Case::Diff => diff(shape, &depot, &mut report.sheet(&subject.name, "large, diff"))?,
            Case::Flaps => flaps(shape, &depot, &mut report.sheet(&subject.name, "large, flaps"))?,
            Case::Resync => {
                resync(args, shape, &depot, &mut report.sheet(&subject.name, "large, resync"))?
            }
        }
    }
    Ok(())
}

fn dump(args: &Args, shape: Shape, node: &Node, sheet: &mut Sheet) -> Result<()> {
    // No split lasts for long enough to change the whole volume.
    let changed = bytes_of(args.blocks) < VOLUME_BYTES;
    StoreFiles::of(node)?.fill(Shape { changed, ..shape })?;
    let endpoint = Endpoint::volume_of(node);
    // Under a hypervisor, the first start may also pay for memory that the host has yet to supply.
    for row in ["first start", "after a crash"] {
        let ended_at = now();
        node.kill();
        node.spawn();
        node.wait_until("recovery", 10 * PATIENCE, |_| true);
        sheet.put(row, Lower("to status, s"), (now() - ended_at).as_secs_f64());
        endpoint.connect()?.read(0, 4096)?;
        sheet.put(row, Lower("to first read, s"), (now() - ended_at).as_secs_f64());
        memory(row, node, sheet);
    }

    let files = StoreFiles::of(node)?;
    // The synthetic dump is the store's second, so the next overwrites the first file.
    let head = || files.try_run(Op::Read { file: File::CheckpointA, offset: 0, bytes: 4096 }).ok();
    let old_head = head();
    let load = Spec::per_second(DEPOT_RATE).start(&endpoint)?;
    let loaded_at = now();
    ensure!(twinvol_rig::within(args.seconds, || head() != old_head), "no dump began");
    let began_at = now() - FOREWARNING;
    let limit = args.seconds.saturating_sub(began_at - loaded_at);
    let is_made = twinvol_rig::within(limit, || {
        thread::sleep(FOREWARNING);
        node.count("checkpoints_total") > 0
    });
    let ended_at = now() + FOREWARNING;
    thread::sleep(Duration::from_secs(3));
    let record = load.finish()?;
    phase("before the dump", loaded_at..began_at, &record, sheet);
    phase("during", began_at..ended_at, &record, sheet);
    phase("after", ended_at..now(), &record, sheet);
    memory("after", node, sheet);
    sheet.key(Lower("checkpoint files, MiB"), mib(files.checkpoint_bytes()?));
    ensure!(is_made, "the dump needs more --seconds");
    Ok(())
}

fn resync(args: &Args, shape: Shape, depot: &Depot, sheet: &mut Sheet) -> Result<()> {
    let (source, target) = (&depot.pair.a, &depot.pair.b);
    StoreFiles::of(source)?.fill(shape)?;
    StoreFiles::of(target)?.fill(Shape { changed: false, ..shape })?;
    depot.pair.start();
    // A starting node looks for its peer before it answers.
    Endpoint::volume_of(source).connect()?.read(0, 4096)?;
    let load = Spec::per_second(DEPOT_RATE).start(&Endpoint::volume_of(source))?;
    let loaded_at = now();
    thread::sleep(LEAD_IN / 2);
    memory("apart", source, sheet);
    let healed_at = now();
    depot.pair.link().heal();
    source.wait_until("the nodes meet", PATIENCE, |status| status["state"] != "separated");
    let met_at = now() + FOREWARNING;
    twinvol_rig::within(args.seconds.saturating_sub(met_at - loaded_at), || {
        thread::sleep(Duration::from_secs(1));
        source.state() == "connected"
    });
    let record = load.finish()?;
    phase("apart", loaded_at..healed_at, &record, sheet);
    phase("meeting", healed_at..met_at, &record, sheet);
    phase("resync", met_at..now(), &record, sheet);
    memory("source", source, sheet);
    memory("target", target, sheet);
    sheet.key(Lower("blocks still missing at the end"), target.count("missing_blocks") as f64);
    Ok(())
}

fn diff(shape: Shape, depot: &Depot, sheet: &mut Sheet) -> Result<()> {
    const RUNS: usize = 20;
    let pair = &depot.pair;
    // Another count scatters the blocks differently.
    StoreFiles::of(&pair.a)?.fill(shape)?;
    StoreFiles::of(&pair.b)?.fill(Shape { blocks: shape.blocks - shape.blocks / 100, ..shape })?;
    pair.start();
    let mut table = [0; 512];
    for (record, first) in table[446..510].chunks_mut(16).zip([2048u32, 1 << 30, 2 << 30, 3 << 30])
    {
        record[4] = 0x83;
        record[8..].copy_from_slice([first, (1 << 30) - 2048].map(u32::to_le_bytes).as_flattened());
    }
    table[510..].copy_from_slice(&[0x55, 0xaa]);
    for node in pair.nodes() {
        Endpoint::volume_of(node).connect()?.write(0, &table)?;
    }
    pair.link().heal();
    depot.reach("diverged", None);

    let load = Spec::per_second(DEPOT_RATE).start(&Endpoint::volume_of(&pair.a))?;
    thread::sleep(LEAD_IN / 5);
    let loaded_at = now();
    thread::sleep(LEAD_IN / 2);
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
fn flaps(shape: Shape, depot: &Depot, sheet: &mut Sheet) -> Result<()> {
    const FLAPS: u32 = 20;
    const WRITES: u64 = 128;
    const STRIDE: u64 = VOLUME_BYTES / WRITES;
    let pair = &depot.pair;
    pair.link().heal();
    pair.nodes().iter().for_each(|node| node.configure("scrub_per_second = '0'"));
    for row in ["empty", "large"] {
        if row == "large" {
            // A store can be filled only if it holds nothing.
            let mut client = Endpoint::volume_of(&pair.a).connect()?;
            (0..WRITES).try_for_each(|n| client.trim(n * STRIDE, 4096))?;
            pair.nodes().into_iter().for_each(Node::stop);
            for node in pair.nodes() {
                StoreFiles::of(node)?.fill(Shape { changed: false, ..shape })?;
            }
        }
        pair.start();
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
                client.write(n * STRIDE, &[1; 4096])?;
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
    sheet.put(row, Lower("peak RSS, MiB"), mib(usage.peak_rss_bytes));
}
