//! Outstanding disk operations, and whom each is for.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use crate::disk::{Op, OpId};
use crate::{ReadId, Ticket};

pub(crate) enum Purpose {
    CommitWrite(Ticket),
    /// Covers every commit up to this one.
    CommitSync(Ticket),
    Journal,
    Snapshot,
    Growth,
    Warm(Range<u32>),
    /// The read's blocks with these indexes, starting at this slot.
    Read {
        id: ReadId,
        indexes: Range<usize>,
        first_slot: u32,
    },
    Repair(ReadId),
}

#[derive(Default)]
pub(crate) struct Io {
    issued: u64,
    outstanding: BTreeMap<OpId, Purpose>,
    pub(crate) ready: Vec<(OpId, Op)>,
    pub(crate) syncs: u64,
    pub(crate) written_bytes: u64,
}

impl Io {
    pub(crate) fn submit(&mut self, purpose: Purpose, op: Op) {
        match &op {
            Op::Sync { .. } => self.syncs += 1,
            Op::Write { parts, .. } => {
                self.written_bytes += parts.iter().map(|part| part.len() as u64).sum::<u64>();
            }
            Op::Read { .. } | Op::Reserve { .. } => {}
        }
        self.issued += 1;
        self.outstanding.insert(OpId(self.issued), purpose);
        self.ready.push((OpId(self.issued), op));
    }

    /// Submits the next of some steps that run strictly in turn. False if there is none.
    pub(crate) fn step(&mut self, purpose: Purpose, steps: &mut VecDeque<Op>) -> bool {
        steps.pop_front().map(|op| self.submit(purpose, op)).is_some()
    }

    pub(crate) fn complete(&mut self, id: OpId) -> Purpose {
        self.outstanding.remove(&id).expect("the driver completes each operation once")
    }

    pub(crate) fn is_idle(&self) -> bool {
        self.outstanding.is_empty()
    }
}
