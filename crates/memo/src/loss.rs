//! A loss, its name, and what one node tells the other of it.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use twinvol_history::{CopyId, GenerationId, History, Tip, WriteNumber};

/// Later ones are added to the last.
pub(crate) const MAX_LOSSES: usize = 16;
pub(crate) const MAX_WRITE_OFFS: usize = 128;
pub(crate) const MAX_ACCEPTED: usize = 8;

/// Acknowledged writes that are in no whole version on either disk any more.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Loss {
    /// The node whose disk had them.
    pub node: String,
    /// At most this many. `None` if no bound can be shown.
    pub blocks: Option<u64>,
    /// None of them was acknowledged before this time. `None` if they may be of any age.
    pub since_unix_seconds: Option<u64>,
    /// When the loss was found.
    pub seen_unix_seconds: u64,
}

/// Names a write, a copy, a disk or a machine, alike on both nodes. Memos keep only the two numbers, so
/// it does not say which.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LossId(u64, u64);

impl LossId {
    /// Of a loss that stands for several.
    pub(crate) const SEVERAL: LossId = LossId(0, 0);
    /// Flags of the second number. No count of writes has them.
    const REPORT: u64 = 1 << 63;
    const POSSIBLE: u64 = 1 << 62;

    pub(crate) fn of_write(write: WriteNumber) -> LossId {
        LossId(write.generation.random, write.count)
    }

    /// Two backups can make different partial copies under one name, and neither stands for the other.
    pub(crate) fn of_copy(id: CopyId, salt: u32) -> LossId {
        LossId(u64::from(salt) << 32 | u64::from(id.0), 0)
    }

    /// Of whatever went with the machine before one that is new, or has restored files. The `sign`
    /// of that is a number which no other has.
    pub fn of_machine(sign: u64) -> LossId {
        LossId(sign, 0)
    }

    /// Of a machine that has gone back, and has forgotten this write.
    pub(crate) fn of_forgotten(machine: u64, write: WriteNumber) -> LossId {
        LossId(machine ^ write.generation.random, write.count)
    }

    /// A machine's name is written off once it has been judged, with or without an operator. So each
    /// report has an id of its own.
    pub(crate) fn of_report(machine: LossId, random: u32) -> LossId {
        LossId(machine.folded(), Self::REPORT | u64::from(random))
    }

    /// The same report, if nothing is known to be missing.
    pub(crate) fn only_possible(self) -> LossId {
        LossId(self.0, self.1 | Self::POSSIBLE)
    }

    /// Whether it names that machine, or a report of it.
    pub(crate) fn is_about(self, machine: LossId) -> bool {
        self == machine || (self.1 & Self::REPORT != 0 && self.0 == machine.folded())
    }

    fn folded(self) -> u64 {
        self.0 ^ self.1.rotate_left(32)
    }

    /// The write of that generation which it names, if any.
    pub(crate) fn write_in(self, generation: GenerationId) -> Option<WriteNumber> {
        (self.0 == generation.random).then_some(WriteNumber { generation, count: self.1 })
    }

    /// For the link.
    pub fn numbers(self) -> (u64, u64) {
        (self.0, self.1)
    }

    pub fn from_numbers((first, second): (u64, u64)) -> LossId {
        LossId(first, second)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NotedLoss {
    pub writes: Tip,
    /// A copy or a disk whose writes no tip can name.
    pub other: Option<LossId>,
    pub loss: Loss,
}
impl NotedLoss {
    /// A machine has gone that may have sold, but nothing is known to be missing.
    pub fn is_only_possible(&self) -> bool {
        self.other.is_some_and(|id| id.1 & LossId::POSSIBLE != 0)
    }

    pub(crate) fn ids(&self) -> impl Iterator<Item = LossId> {
        self.writes.write_numbers().map(LossId::of_write).chain(self.other)
    }
}
/// Something that an operator has given up, by `accept` or `release`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct WriteOff {
    pub id: LossId,
    /// How often it has been given up, or has come back. It is given up while this is odd.
    pub turns: u32,
    /// No memo of this node with a lower number has that count.
    pub memo_number: u64,
}

/// What one node tells the other.
pub struct LossNews {
    pub open: Vec<NotedLoss>,
    pub accepted: Vec<NotedLoss>,
    pub write_offs: Vec<WriteOff>,
}

impl LossNews {
    pub fn is_sound(&self) -> bool {
        self.open.len() <= MAX_LOSSES
            && self.accepted.len() <= MAX_ACCEPTED
            && self.write_offs.len() <= MAX_WRITE_OFFS
            && self.write_offs.iter().all(|it| it.turns < 1 << 31)
    }
}

/// The last write of each known generation that has been given up. It stands for those before it.
pub(crate) fn given_up_writes(write_offs: &[WriteOff], history: &History) -> Tip {
    let given_up = write_offs.iter().filter(|it| it.turns % 2 == 1);
    let mut ids = Vec::from_iter(given_up.map(|it| it.id.numbers()));
    ids.sort_unstable();
    let last = BTreeMap::from_iter(ids);
    let write = |generation: GenerationId| {
        Some(WriteNumber { generation, count: *last.get(&generation.random)? })
    };
    history.generations().filter_map(|it| write(it.id)).collect()
}
