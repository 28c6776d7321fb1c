//! Giving free slots back to the file system. `blocks` may have taken the whole disk before there
//! were copies, whose entries the checkpoints then have no room for.
//!
//! A write to a hole would find no room, and hold up every commit. So the slots are recorded first,
//! as [`Set::GivenBack`], and are punched out only once that is durable. They are never used again:
//! when the disk has room, the file grows at its end.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use super::Slots;
use crate::disk::{File, Op};
use crate::older::io::{Io, Purpose};
use crate::{BLOCK_BYTES, Record, Set, SetOp, Ticket, Tuning, offset_of};

const RETRY_AFTER: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct GiveBack {
    /// What the checkpoint files together were just refused.
    pub(super) lacking_bytes: u64,
    /// What they need in all for the copies, or lack if that is more.
    pub(super) needed_bytes: u64,
    /// The runs that have yet to be punched, and the commit that records them.
    runs: VecDeque<Range<u32>>,
    pub(crate) commit: Ticket,
    is_punching: bool,
    retry_at: Duration,
}

impl GiveBack {
    pub(super) fn is_under_way(&self) -> bool {
        !self.runs.is_empty()
    }

    /// Chooses some slots, if any are called for. The caller logs the record, and sets `commit`.
    ///
    /// A hole may make no room: another program takes it, or the file system keeps it. So all that has
    /// ever been `given` is bounded by what is needed, more loosely if writes are `failing` anyway.
    pub(crate) fn begin(
        &mut self,
        slots: &mut Slots,
        given: u64,
        failing: bool,
        tuning: &Tuning,
    ) -> Option<Record> {
        let lacking = std::mem::take(&mut self.lacking_bytes);
        let most = if failing { 8 } else { 2 } * self.needed_bytes / BLOCK_BYTES as u64;
        if lacking == 0 || self.is_under_way() || given >= most + u64::from(tuning.growth_blocks) {
            return None;
        }
        let wanted = u32::try_from(lacking.div_ceil(BLOCK_BYTES as u64)).unwrap_or(u32::MAX);
        // Overwrites need some.
        let spare = slots.available().saturating_sub(tuning.growth_blocks);
        let blocks = slots.give_up(wanted.min(spare).min(tuning.growth_blocks));
        self.runs = blocks.ranges().collect();
        let record = Record::Edit { set: Set::GivenBack, op: SetOp::Union, blocks };
        self.is_under_way().then_some(record)
    }

    /// One at a time, since each holds up the file's writes for a moment.
    pub(crate) fn poll(&mut self, now: Duration, durable: Ticket, io: &mut Io) {
        let is_due = durable >= self.commit && !self.is_punching && now >= self.retry_at;
        if let Some(run) = self.runs.front().filter(|_| is_due) {
            let (offset, bytes) = (offset_of(run.start), offset_of(run.end - run.start));
            io.submit(Purpose::Punch, Op::Punch { file: File::Blocks, offset, bytes });
            self.is_punching = true;
        }
    }

    pub(super) fn punched(&mut self) {
        self.is_punching = false;
        self.runs.pop_front();
    }

    /// No more slots are given up until it works, and on some file systems it never does.
    pub(crate) fn could_not_punch(&mut self, now: Duration) {
        (self.is_punching, self.retry_at) = (false, now + RETRY_AFTER);
    }
}
