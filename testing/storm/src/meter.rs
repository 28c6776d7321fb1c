//! Where a machine's time goes, by its kernel's counters.

use std::fs;
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use nix::sys::stat::{major, minor};
use nix::time::ClockId;
use serde::{Deserialize, Serialize};

use crate::clock::{Clock, floor};

/// Most resyncs last under a second.
const STEP_SECONDS: f64 = 0.25;
const SECTOR_BYTES: u64 = 512;

#[derive(Clone, Copy)]
pub(crate) enum Counter {
    /// These six are in ticks, and add up to all the cores' time.
    User,
    Kernel,
    Interrupts,
    Stolen,
    AwaitingDisk,
    Idle,
    Micros,
    /// In which some thread was ready to run, and had no core.
    CoreWantedMicros,
    /// Of the storm's own process: the clients, the probes and the disks that lose their power.
    OwnMicros,
    DiskBusyMillis,
    DiskWrites,
    DiskBytesWritten,
    /// Both ways, on the busiest interface.
    NetworkBytes,
}

const COUNTERS: usize = Counter::NetworkBytes as usize + 1;

/// What the counters gained in some time.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Use {
    counts: [u64; COUNTERS],
    /// The most.
    pub memory_mib: u64,
}

impl Use {
    pub(crate) fn sum<'a>(parts: impl IntoIterator<Item = &'a Use>) -> Use {
        parts.into_iter().fold(Use::default(), |sum, part| Use {
            counts: std::array::from_fn(|at| sum.counts[at] + part.counts[at]),
            memory_mib: sum.memory_mib.max(part.memory_mib),
        })
    }

    /// Of all the cores' time.
    pub(crate) fn share(&self, of: Counter) -> f64 {
        self.counts[of as usize] as f64
            / self.counts[..=Counter::Idle as usize].iter().sum::<u64>() as f64
    }

    /// With the time that the host withheld.
    pub(crate) fn busy_percent(&self) -> f64 {
        100.0 * (1.0 - self.share(Counter::Idle) - self.share(Counter::AwaitingDisk))
    }

    pub(crate) fn per_second(&self, of: Counter) -> f64 {
        1e6 * self.counts[of as usize] as f64 / self.counts[Counter::Micros as usize] as f64
    }
}

/// A machine's use in each step since the clock's zero. Empty in all its rooms but one.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Record(Vec<Use>);

impl Record {
    /// Of the steps that reach into `span`.
    pub(crate) fn during(&self, span: &Range<f64>) -> Use {
        let [first, last] = [span.start, span.end].map(|time| floor(time / STEP_SECONDS));
        Use::sum(self.0.iter().take(last.saturating_add(1)).skip(first))
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

pub(crate) struct Meter {
    /// A file system in memory has no such file.
    disk_counters: PathBuf,
}

fn numbers(text: &str) -> Vec<u64> {
    text.split_whitespace().flat_map(str::parse).collect()
}

/// The first number on the line that begins with `key`.
pub(crate) fn field(text: &str, key: &str) -> Option<u64> {
    text.lines().find_map(|line| line.strip_prefix(key))?.split_whitespace().next()?.parse().ok()
}

/// One line of /proc/meminfo.
pub(crate) fn memory_bytes(key: &str) -> Result<u64> {
    Ok(field(&fs::read_to_string("/proc/meminfo")?, key).context("an odd /proc/meminfo")? << 10)
}

impl Meter {
    /// Its disk is the one that has `dir`.
    pub(crate) fn new(dir: &Path) -> Result<Meter> {
        let device = fs::metadata(dir)?.dev();
        let disk_counters = format!("/sys/dev/block/{}:{}/stat", major(device), minor(device));
        Ok(Meter { disk_counters: disk_counters.into() })
    }

    pub(crate) fn follow(&self, clock: Clock, end: f64) -> Record {
        clock.sleep_until(0.0);
        let mut before = self.read(clock);
        let step = |number: usize| {
            clock.sleep_until(number as f64 * STEP_SECONDS);
            let now = self.read(clock);
            let counts = std::array::from_fn(|at| now[at].saturating_sub(before[at]));
            before = now;
            let [total, free] =
                ["MemTotal:", "MemAvailable:"].map(|it| memory_bytes(it).unwrap_or(0));
            Use { counts, memory_mib: total.saturating_sub(free) >> 20 }
        };
        Record((1..=floor(end / STEP_SECONDS)).map(step).collect())
    }

    /// In the order of [`Counter`]. What this kernel does not count stays zero.
    fn read(&self, clock: Clock) -> [u64; COUNTERS] {
        let text = |path: &Path| fs::read_to_string(path).unwrap_or_default();
        let first_line =
            |path: &str| text(path.as_ref()).lines().next().unwrap_or("").replace('=', " ");
        let at = |numbers: &[u64], at: usize| numbers.get(at).copied().unwrap_or(0);
        let cores = numbers(&first_line("/proc/stat"));
        let [user, nice, system, idle, iowait, irq, softirq, steal] =
            std::array::from_fn(|index| at(&cores, index));
        let disk = numbers(&text(&self.disk_counters));
        let interfaces = text("/proc/thread-self/net/dev".as_ref());
        let interfaces = interfaces.lines().filter_map(|line| line.split_once(':'));
        let traffic = interfaces.filter(|(name, _)| name.trim() != "lo").map(|it| numbers(it.1));
        let own = ClockId::CLOCK_PROCESS_CPUTIME_ID.now().map_or(Duration::ZERO, Duration::from);
        [
            user + nice,
            system,
            irq + softirq,
            steal,
            iowait,
            idle,
            floor(clock.now() * 1e6) as u64,
            numbers(&first_line("/proc/pressure/cpu")).pop().unwrap_or(0),
            floor(own.as_secs_f64() * 1e6) as u64,
            at(&disk, 9),
            at(&disk, 4),
            at(&disk, 6) * SECTOR_BYTES,
            traffic.map(|it| at(&it, 0) + at(&it, 8)).max().unwrap_or(0),
        ]
    }
}
