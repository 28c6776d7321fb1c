//! What a node, and the machine under it, are using.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::time::Duration;

use anyhow::{Context, Result};
use nix::time::ClockId;
use nix::unistd::Pid;
use twinvol_rig::Node;

use crate::outcome::{Cost, MachineUse, Size};

#[derive(Clone, Copy)]
pub(super) struct Reading {
    pid: u32,
    at: f64,
    /// From the process's own clock: ticks are too coarse for an idle node.
    cpu: Duration,
    pub rss_bytes: u64,
    own_bytes: u64,
    threads: u64,
}

fn field(text: &str, key: &str) -> Option<u64> {
    text.lines().find_map(|line| line.strip_prefix(key))?.split_whitespace().next()?.parse().ok()
}

impl Reading {
    pub(super) fn of(node: &Node, at: f64) -> Option<Reading> {
        let pid = node.pid()?;
        // Just after it is spawned, it may still share our memory, and would report that.
        if fs::read_link(format!("/proc/{pid}/exe")).ok()? == std::env::current_exe().ok()? {
            return None;
        }
        let status = fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
        let cpu = ClockId::pid_cpu_clock_id(Pid::from_raw(pid.cast_signed())).ok()?.now().ok()?;
        let (rss_kib, threads) = (field(&status, "VmRSS:")?, field(&status, "Threads:")?);
        let own_bytes = field(&status, "RssAnon:")? << 10;
        Some(Reading { pid, at, cpu: cpu.into(), rss_bytes: rss_kib << 10, own_bytes, threads })
    }

    pub(super) fn cpu_seconds_since(&self, earlier: Option<Reading>) -> f64 {
        let earlier = earlier.filter(|earlier| earlier.pid == self.pid);
        self.cpu.saturating_sub(earlier.map_or(Duration::ZERO, |it| it.cpu)).as_secs_f64()
    }

    pub(super) fn cost_since(&self, earlier: Reading) -> Cost {
        let cores = self.cpu_seconds_since(Some(earlier)) / (self.at - earlier.at);
        Cost { cores, rss_bytes: self.rss_bytes, own_bytes: self.own_bytes, threads: self.threads }
    }
}

pub(super) fn size(node: &Node, at: f64) -> Option<Size> {
    let generations = node.try_status()?["remembered_generations"].as_u64()?;
    let mut size = Size { at, generations, metadata_bytes: 0, disk_bytes: 0 };
    for file in fs::read_dir(node.settings.dir.join("data")).ok()?.flatten() {
        let bytes = file.metadata().ok()?.blocks() * 512;
        size.disk_bytes += bytes;
        let holds_data = ["blocks", "log"].iter().any(|&name| file.file_name() == name);
        size.metadata_bytes += if holds_data { 0 } else { bytes };
    }
    Some(size)
}

/// One line of /proc/meminfo.
pub(crate) fn memory_bytes(key: &str) -> Result<u64> {
    Ok(field(&fs::read_to_string("/proc/meminfo")?, key).context("an odd /proc/meminfo")? << 10)
}

/// The machine's ticks so far.
#[derive(Default)]
pub(super) struct Machine {
    all: u64,
    idle: u64,
}

impl Machine {
    /// Since the last call.
    pub(super) fn read(&mut self) -> Option<MachineUse> {
        let stat = fs::read_to_string("/proc/stat").ok()?;
        // user, nice, system, idle, iowait, irq, softirq, steal
        let ticks =
            Vec::from_iter(stat.split_whitespace().skip(1).take(8).flat_map(str::parse::<u64>));
        let now = Machine { all: ticks.iter().sum(), idle: ticks.get(3)? + ticks.get(4)? };
        let (all, idle) = (now.all.saturating_sub(self.all), now.idle.saturating_sub(self.idle));
        *self = now;
        let used = memory_bytes("MemTotal:").ok()? - memory_bytes("MemAvailable:").ok()?;
        let cpu_percent = 100 * all.saturating_sub(idle) / all.max(1);
        Some(MachineUse { cpu_percent, memory_mib: used >> 20 })
    }
}
