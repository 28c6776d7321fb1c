//! When [the twins' places](super::placement) are checked, and the locks that a move takes.

use std::ops::Range;
use std::sync::{Mutex, PoisonError, RwLock, RwLockReadGuard};
use std::time::{Duration, Instant};

use twinvol_store::disk::File;

use super::job::Job;

pub(super) const ALL: Range<u64> = 0..u64::MAX;
/// Blocks also move unasked: by a defragmentation, or when a snapshot has shared them.
const REVIEW_EVERY: Duration = Duration::from_secs(60 * 60);

/// These bytes of a file may be moved, if they lie near the other copy of what they hold.
#[derive(Clone)]
pub(super) struct Check {
    pub(super) file: File,
    pub(super) bytes: Range<u64>,
}

#[derive(Default)]
pub(super) struct Placement {
    /// Each operation on a twin shares its lock, and a move has it alone.
    twins: [RwLock<()>; File::TWINS.len()],
    reviewed: Mutex<Option<Instant>>,
}

impl Placement {
    pub(super) fn lock_of(&self, file: File) -> Option<&RwLock<()>> {
        Some(&self.twins[File::TWINS.iter().position(|&it| it == file)?])
    }

    /// No block of these files is moved meanwhile.
    pub(super) fn hold(&self, uses: impl Fn(File) -> bool) -> Vec<RwLockReadGuard<'_, ()>> {
        let locks = File::TWINS.into_iter().zip(&self.twins).filter(|it| uses(it.0));
        locks.map(|it| it.1.read().unwrap_or_else(PoisonError::into_inner)).collect()
    }

    /// What is due once that job has worked.
    pub(super) fn checks_after(&self, job: &Job) -> Vec<Check> {
        let twin = job.file.twin().unwrap_or(job.file);
        let has_twin = File::TWINS.contains(&twin);
        let check = |file, bytes| vec![Check { file, bytes }];
        match (job.file, job.reserved()) {
            (File::Log, Some((bytes, true))) => check(File::Log, bytes),
            (File::Log, Some(_)) => check(File::LogTwin, ALL),
            (_, Some((bytes, _))) if has_twin => check(twin, bytes),
            // A checkpoint also grows by being written.
            (File::CheckpointATwin | File::CheckpointBTwin, None) if job.is_sync() => {
                if self.begins_review() { everything() } else { check(twin, ALL) }
            }
            _ => Vec::new(),
        }
    }

    pub(super) fn begins_review(&self) -> bool {
        let mut last = self.reviewed.lock().unwrap_or_else(PoisonError::into_inner);
        let is_due = last.is_none_or(|it| it.elapsed() >= REVIEW_EVERY);
        if is_due {
            *last = Some(Instant::now());
        }
        is_due
    }
}

pub(super) fn everything() -> Vec<Check> {
    File::TWINS.map(|file| Check { file, bytes: ALL }).into()
}
