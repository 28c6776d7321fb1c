//! What a process costs in memory and CPU, from /proc.

use std::fs;
use std::time::Duration;

use nix::unistd::{SysconfVar, sysconf};

use crate::Process;

#[derive(Clone, Copy, Debug)]
pub struct Usage {
    pub rss_bytes: u64,
    pub peak_rss_bytes: u64,
    /// User and system time, of all threads, since the daemon started.
    pub cpu: Duration,
}

impl Process {
    /// `None` once it has ended.
    pub fn usage(&self) -> Option<Usage> {
        usage_of(self.id())
    }
}

pub(crate) fn usage_of(pid: u32) -> Option<Usage> {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    let bytes = |key: &str| {
        let kib = status.lines().find_map(|line| line.strip_prefix(key))?.strip_suffix("kB")?;
        Some(kib.trim().parse::<u64>().ok()? << 10)
    };
    // utime and stime are fields 14 and 15 of proc(5); the name, field 2, may contain spaces.
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    let times = stat.rsplit_once(") ")?.1.split(' ').skip(11).take(2);
    let ticks = times.map(|ticks| ticks.parse::<u64>().ok()).sum::<Option<u64>>()?;
    let ticks_per_second = u32::try_from(sysconf(SysconfVar::CLK_TCK).ok()??).ok()?;
    Some(Usage {
        rss_bytes: bytes("VmRSS:")?,
        peak_rss_bytes: bytes("VmHWM:")?,
        cpu: Duration::from_secs(ticks) / ticks_per_second,
    })
}
