//! What a load costs both nodes together, by the kernel's counts.

use std::fs;
use std::time::Duration;

use anyhow::{Context, Result};
use twinvol_rig::{Node, Pair};

use crate::device::Sent;
use crate::load::Record;
use crate::report::Measure::{self, Lower};
use crate::report::{CORES, CPU, Sheet};

const FLUSHES: Measure = Lower("flushes");
pub(crate) const IDLE_CPU: Measure = Lower("idle node, % of a core");
pub(crate) const IDLE_THREADS: Measure = Lower("idle node, threads");

/// Of a node's threads that are still there.
#[derive(Default)]
struct Threads {
    count: u32,
    sleeps: u64,
    /// Exact, where a process's own is in ticks.
    cpu: Duration,
    /// The event loop's part of that.
    loop_cpu: Duration,
}

impl Threads {
    fn of(node: &Node) -> Result<Threads> {
        let (pid, mut all) = (node.pid().context("the node has ended")?, Threads::default());
        for task in fs::read_dir(format!("/proc/{pid}/task"))?.flatten() {
            let after = |file: &str, label: &str| {
                let text = fs::read_to_string(task.path().join(file)).ok()?;
                text.split_once(label)?.1.split_whitespace().next()?.parse::<u64>().ok()
            };
            all.count += 1;
            all.sleeps += after("status", "\nvoluntary_ctxt_switches:").unwrap_or(0);
            let cpu = Duration::from_nanos(after("schedstat", "").unwrap_or(0));
            all.cpu += cpu;
            if task.file_name() == *pid.to_string() {
                all.loop_cpu = cpu;
            }
        }
        Ok(all)
    }
}

/// All but the cores are for each write. The disk's figures include whatever else uses it.
pub(super) fn of(
    pair: &Pair,
    load: impl FnOnce() -> Result<Record>,
) -> Result<(Record, Vec<(Measure, f64)>)> {
    let read = || -> Result<_> {
        let cpu: Duration = pair.nodes().iter().map(|node| node.usage().cpu).sum();
        let (a, b) = (Threads::of(&pair.a)?, Threads::of(&pair.b)?);
        let mut counts = vec![
            (CPU, cpu.as_secs_f64() * 1e6),
            (Lower("a's loop us"), a.loop_cpu.as_secs_f64() * 1e6),
            (Lower("b's loop us"), b.loop_cpu.as_secs_f64() * 1e6),
            (Lower("sleeps"), (a.sleeps + b.sleeps) as f64),
        ];
        if let Ok(Sent { writes, bytes, flushes }) = Sent::to_disk_of(&pair.a.settings.dir) {
            counts.extend([
                (FLUSHES, flushes as f64),
                (Lower("disk writes"), writes as f64),
                (Lower("KiB"), bytes as f64 / 1024.0),
            ]);
        }
        Ok(counts)
    };
    let (before, record, after) = (read()?, load()?, read()?);
    let each =
        |((measure, after), (_, before))| (measure, (after - before) / record.count() as f64);
    let mut costs: Vec<(Measure, f64)> = after.into_iter().zip(before).map(each).collect();
    costs.insert(0, (CORES, costs[0].1 * record.per_second() / 1e6));
    Ok((record, costs))
}

pub(super) fn idle(pair: &Pair, time: Duration, sheet: &mut Sheet) -> Result<()> {
    std::thread::sleep(time);
    let before = Threads::of(&pair.a)?;
    std::thread::sleep(time);
    let after = Threads::of(&pair.a)?;
    sheet.key(IDLE_CPU, 100.0 * after.cpu.saturating_sub(before.cpu).div_duration_f64(time));
    sheet.key(IDLE_THREADS, after.count.into());
    Ok(())
}
