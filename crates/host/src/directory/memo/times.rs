//! A save's sequence gives its time, which is held against the times of files.

use std::fs;
use std::time::{Duration, UNIX_EPOCH};

use crate::disk::changed_at;

/// A sequence is so many for each microsecond. Others are only counted on, and give no time.
pub(super) const TICKS: u64 = 1 << 10;
/// Earlier versions counted from 0, and none came this far.
const FIRST_TIME: u64 = 1 << 56;
/// How long a save may take to reach the file system.
pub(super) const SLACK: Duration = Duration::from_secs(1);

pub(super) fn written_at(file: &fs::Metadata) -> Option<Duration> {
    file.modified().ok()?.duration_since(UNIX_EPOCH).ok()
}

pub(super) fn time_of(sequence: u64) -> Duration {
    Duration::from_micros(sequence / TICKS)
}

/// Whether `time` is too late for the save with that sequence.
pub(super) fn is_after(time: Duration, sequence: u64) -> bool {
    let is_time = sequence >= FIRST_TIME && sequence.is_multiple_of(TICKS);
    is_time && time > time_of(sequence) + SLACK
}

/// When the file was last changed in any way, if that was after the save with that sequence.
pub(super) fn touched(file: &fs::Metadata, sequence: u64) -> Option<Duration> {
    Some(changed_at(file)).filter(|&at| is_after(at, sequence))
}
