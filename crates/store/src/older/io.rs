//! Outstanding disk operations, whom each is for, and trying again those that found no room.
//!
//! Space in the `blocks` file is reserved, yet a full file system may still refuse to write or sync
//! it: a copy of the file has holes, and some file systems never overwrite in place. Nothing that
//! goes there can be given up, so it is held and tried again, and its owner only sees a slow disk.
//!
//! A refused sync may have dropped any write that it was to cover, and a second sync would not say
//! so. So no sync is issued until every write since the last good one has been *made again*.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use crate::disk::{DiskError, File, Op, OpId, Outcome};
use crate::{ReadId, Ticket};

const RETRY_AFTER: Duration = Duration::from_millis(250);

pub(crate) enum Purpose {
    CommitWrite(Ticket),
    /// Covers every commit up to this one.
    CommitSync(Ticket),
    Journal,
    Dump,
    Growth,
    Refill,
    Punch,
    Warm(Range<u32>),
    /// The read's blocks with these indexes.
    Read {
        id: ReadId,
        indexes: Range<usize>,
    },
    Repair(ReadId),
    /// A write that a refused sync may have dropped.
    Rewrite,
}

impl Purpose {
    /// Whether a write must be on the disk after the next good sync. No two such writes overlap
    /// before that sync, so they can be made again in any order. Zeros and repairs could overlap a
    /// later write; losing one costs nothing, or leaves a block as damaged as it was.
    fn is_relied_on(&self) -> bool {
        matches!(self, Purpose::CommitWrite(_) | Purpose::Journal | Purpose::Rewrite)
    }

    fn describe_write(&self) -> &'static str {
        match self {
            Purpose::Journal => "a write of a superblock",
            Purpose::Warm(_) => "a write of zeros to fresh slots",
            Purpose::Repair(_) => "a repair of a block",
            _ => "a write of a commit",
        }
    }
}

/// What is remembered of an outstanding operation on the `blocks` file.
enum Kept {
    Write(Op),
    /// It covers this many of the writes that have ever been in `unsynced`.
    Sync {
        covers: usize,
    },
}

#[derive(Default)]
pub(crate) struct Io {
    issued: u64,
    outstanding: BTreeMap<OpId, (Purpose, Option<Kept>)>,
    pub(crate) ready: Vec<(OpId, Op)>,
    /// Completed writes that are relied on, and that no good sync has covered.
    unsynced: Vec<Op>,
    /// How many have left it.
    forgotten: usize,
    refusal: Option<Refusal>,
    pub(crate) syncs: u64,
    pub(crate) written_bytes: u64,
}

/// It lasts until everything that it held has been done.
#[derive(Default)]
struct Refusal {
    /// The first operation that was refused.
    what: &'static str,
    retry_at: Duration,
    writes: Vec<(Purpose, Op)>,
    /// They wait for the writes.
    syncs: Vec<Purpose>,
    /// A sync was refused, and `unsynced` has yet to be made again.
    must_rewrite: bool,
}

impl Io {
    pub(crate) fn submit(&mut self, purpose: Purpose, op: Op) {
        match (&mut self.refusal, op) {
            (Some(refusal), Op::Sync { file: File::Blocks }) => refusal.syncs.push(purpose),
            (_, op) => self.issue(purpose, op),
        }
    }

    fn issue(&mut self, purpose: Purpose, op: Op) {
        match &op {
            Op::Sync { .. } => self.syncs += 1,
            Op::Write { parts, .. } | Op::WriteDurably { parts, .. } => {
                self.written_bytes += parts.iter().map(|part| part.len() as u64).sum::<u64>();
            }
            Op::Read { .. } | Op::Reserve { .. } | Op::Refill { .. } | Op::Punch { .. } => {}
        }
        let kept = match op {
            Op::Write { file: File::Blocks, .. } => Some(Kept::Write(op.clone())),
            Op::Sync { file: File::Blocks } => {
                Some(Kept::Sync { covers: self.forgotten + self.unsynced.len() })
            }
            _ => None,
        };
        self.issued += 1;
        self.outstanding.insert(OpId(self.issued), (purpose, kept));
        self.ready.push((OpId(self.issued), op));
    }

    /// The `blocks` file is being written or synced.
    fn is_busy(&self) -> bool {
        self.outstanding.values().any(|(_, kept)| kept.is_some())
    }

    /// Submits the next of some steps that run strictly in turn. False if there is none.
    pub(crate) fn step(&mut self, purpose: Purpose, steps: &mut VecDeque<Op>) -> bool {
        steps.pop_front().map(|op| self.submit(purpose, op)).is_some()
    }

    /// Says whom the outcome is for, or `None` if the operation will be tried again.
    pub(crate) fn complete(
        &mut self,
        now: Duration,
        id: OpId,
        outcome: &Outcome,
    ) -> Option<Purpose> {
        let (purpose, kept) =
            self.outstanding.remove(&id).expect("the driver completes each operation once");
        let found_no_room = matches!(outcome, Err(DiskError::NoSpace));
        // A sync that ran beside a refused one proves nothing either.
        let is_void = outcome.is_ok() && self.refusal.as_ref().is_some_and(|r| r.must_rewrite);
        match kept {
            Some(Kept::Sync { .. }) if found_no_room || is_void => {
                let refusal = self.refuse(now, "a sync");
                refusal.must_rewrite = true;
                refusal.syncs.push(purpose);
                return None;
            }
            Some(Kept::Write(write)) if found_no_room => {
                self.refuse(now, purpose.describe_write()).writes.push((purpose, write));
                return None;
            }
            Some(Kept::Sync { covers }) if outcome.is_ok() => {
                self.unsynced.drain(..covers.saturating_sub(self.forgotten));
                self.forgotten = self.forgotten.max(covers);
            }
            Some(Kept::Write(write)) if purpose.is_relied_on() => self.unsynced.push(write),
            _ => {}
        }
        Some(purpose)
    }

    fn refuse(&mut self, now: Duration, what: &'static str) -> &mut Refusal {
        let refusal = self.refusal.get_or_insert_with(|| Refusal { what, ..Refusal::default() });
        refusal.retry_at = now + RETRY_AFTER;
        refusal
    }

    /// Takes a refusal one step on: the writes, then the syncs, then its end. Each step waits for
    /// all that is under way, so that `unsynced` is whole.
    pub(crate) fn poll(&mut self, now: Duration) {
        let is_due = self.deadline().is_some_and(|due| now >= due);
        let Some(refusal) = self.refusal.as_mut().filter(|_| is_due) else { return };
        let mut ops = std::mem::take(&mut refusal.writes);
        if std::mem::take(&mut refusal.must_rewrite) {
            self.forgotten += self.unsynced.len();
            ops.extend(self.unsynced.drain(..).map(|write| (Purpose::Rewrite, write)));
        }
        if ops.is_empty() {
            let sync = |purpose| (purpose, Op::Sync { file: File::Blocks });
            ops.extend(refusal.syncs.drain(..).map(sync));
        }
        if ops.is_empty() {
            self.refusal = None;
        }
        ops.into_iter().for_each(|(purpose, op)| self.issue(purpose, op));
    }

    pub(crate) fn deadline(&self) -> Option<Duration> {
        let refusal = self.refusal.as_ref()?;
        (!self.is_busy()).then_some(refusal.retry_at)
    }

    /// The operation that found no room, for as long as anything is held on that account.
    pub(crate) fn refused(&self) -> Option<&'static str> {
        self.refusal.as_ref().map(|refusal| refusal.what)
    }

    pub(crate) fn is_idle(&self) -> bool {
        self.outstanding.is_empty() && self.refusal.is_none()
    }
}
