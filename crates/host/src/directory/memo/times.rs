//! A save's sequence gives its time, which is held against the times of files.

use std::fs;
use std::time::{Duration, UNIX_EPOCH};

use rustix::time::{ClockId, clock_gettime};

use crate::disk::changed_at;
use crate::units::unix_time;

/// A sequence is so many for each microsecond. Others are only counted on, and give no time.
pub(super) const TICKS: u64 = 1 << 10;
/// Earlier versions counted from 0, and none came this far.
const FIRST_TIME: u64 = 1 << 56;
/// How long a save may take to reach the file system.
pub(super) const SLACK: Duration = Duration::from_secs(1);
/// A power loss can take back so much of a file's times, with `lazytime`.
const MOST_LAG: Duration = Duration::from_secs(25 * 3600);

pub(super) fn written_at(file: &fs::Metadata) -> Option<Duration> {
    file.modified().ok()?.duration_since(UNIX_EPOCH).ok()
}

/// By the clock as it is set now.
pub(super) fn booted_at() -> Duration {
    unix_time().saturating_sub(clock_gettime(ClockId::Boottime).try_into().unwrap_or_default())
}

pub(super) fn time_of(sequence: u64) -> Duration {
    Duration::from_micros(sequence / TICKS)
}

pub(super) fn exact_time_of(sequence: u64) -> Option<Duration> {
    (sequence >= FIRST_TIME && sequence.is_multiple_of(TICKS)).then(|| time_of(sequence))
}

/// Whether `time` is too late for the save with that sequence.
pub(super) fn is_after(time: Duration, sequence: u64) -> bool {
    exact_time_of(sequence).is_some_and(|saved| time > saved + SLACK)
}

/// Whether its last change may be a write of that time. A restore is later, or its clock was behind.
pub(super) fn is_from(file: &fs::Metadata, written: Duration) -> bool {
    (written.saturating_sub(MOST_LAG)..=written + SLACK).contains(&changed_at(file))
}

/// When the file was last changed in any way, if that was not the save with that sequence.
pub(super) fn touched(file: &fs::Metadata, sequence: u64) -> Option<Duration> {
    (!is_from(file, exact_time_of(sequence)?)).then(|| changed_at(file))
}
