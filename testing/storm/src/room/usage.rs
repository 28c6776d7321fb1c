//! What a node is using.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::time::Duration;

use nix::time::ClockId;
use nix::unistd::Pid;
use twinvol_rig::Node;

use crate::meter::field;
use crate::outcome::{Cost, Size};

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
