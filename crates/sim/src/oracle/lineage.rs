//! The clients' writes, and what a volume that has seen some of them may hold.

use std::ops::Range;

use crate::Side;
use crate::content::{CELLS, WriteId, blocks_of};

/// Orders everything that the oracle is told.
pub(super) type Tick = u64;
pub(super) const NEVER: Tick = Tick::MAX;

/// A set of the layout's blocks, by index.
pub(super) type Blocks = u128;

/// Stands for all the blocks outside the layout, which hold nothing but can be zeroed.
pub(super) const ELSEWHERE: Blocks = 1 << (Blocks::BITS - 1);

pub(super) fn mask(cells: &Range<usize>) -> Blocks {
    blocks_of(cells).fold(0, |mask, block| mask | 1 << block)
}

pub(super) fn has(blocks: Blocks, block: usize) -> bool {
    blocks >> block & 1 == 1
}

pub(super) struct Write {
    pub(super) side: Side,
    pub(super) cells: Range<usize>,
    pub(super) blocks: Blocks,
    pub(super) zero: bool,
    pub(super) began: Tick,
    /// When it could no longer take effect on each node. A write that failed, or whose node died,
    /// may still be on its way to the peer.
    pub(super) over: [Tick; 2],
}

pub(super) struct Writes(pub(super) Vec<Write>);

impl Writes {
    pub(super) fn new() -> Writes {
        let blank =
            Write { side: Side::A, cells: 0..0, blocks: 0, zero: true, began: 0, over: [0; 2] };
        Writes(vec![blank])
    }

    pub(super) fn next_id(&self) -> WriteId {
        WriteId::try_from(self.0.len()).expect("runs are short")
    }

    /// Whether a read of `write` yields `value`.
    pub(super) fn shows(&self, write: WriteId, value: WriteId) -> bool {
        if value == 0 { self[write].zero } else { write == value }
    }
}

impl std::ops::Index<WriteId> for Writes {
    type Output = Write;

    fn index(&self, id: WriteId) -> &Write {
        &self.0[id as usize]
    }
}

impl std::ops::IndexMut<WriteId> for Writes {
    fn index_mut(&mut self, id: WriteId) -> &mut Write {
        &mut self.0[id as usize]
    }
}

#[derive(Clone, Debug, Default)]
pub(super) struct WriteSet(Vec<u64>);

impl WriteSet {
    pub(super) fn insert(&mut self, id: WriteId) {
        let word = id as usize / 64;
        self.0.resize(self.0.len().max(word + 1), 0);
        self.0[word] |= 1 << (id % 64);
    }

    pub(super) fn contains(&self, id: WriteId) -> bool {
        self.0.get(id as usize / 64).is_some_and(|word| word >> (id % 64) & 1 == 1)
    }

    pub(super) fn add(&mut self, other: &WriteSet) {
        self.0.resize(self.0.len().max(other.0.len()), 0);
        self.0.iter_mut().zip(&other.0).for_each(|(ours, theirs)| *ours |= theirs);
    }

    pub(super) fn subtract(&mut self, other: &WriteSet) {
        self.0.iter_mut().zip(&other.0).for_each(|(ours, theirs)| *ours &= !theirs);
    }

    pub(super) fn is_empty(&self) -> bool {
        self.0.iter().all(|&word| word == 0)
    }

    /// The blocks touched by the writes that are here, are not in `other`, and count.
    pub(super) fn blocks_beyond(
        &self,
        other: &WriteSet,
        writes: &Writes,
        counts: impl Fn(WriteId) -> bool,
    ) -> Blocks {
        let mut blocks = 0;
        for (first, (index, &word)) in (0..).step_by(64).zip(self.0.iter().enumerate()) {
            let mut rest = word & !other.0.get(index).unwrap_or(&0);
            while rest != 0 {
                let write = first + rest.trailing_zeros();
                blocks |= if counts(write) { writes[write].blocks } else { 0 };
                rest &= rest - 1;
            }
        }
        blocks
    }
}

/// Acknowledged writes that have given way in some of their blocks, so are not at stake there.
#[derive(Clone, Debug, Default)]
pub(super) struct Superseded(Vec<(Blocks, WriteSet)>);

impl Superseded {
    pub(super) fn insert(&mut self, blocks: Blocks, writes: &WriteSet) {
        if blocks != 0 && !self.0.iter().any(|(those, by)| *those == blocks && by.0 == writes.0) {
            self.0.push((blocks, writes.clone()));
        }
    }

    pub(super) fn add(&mut self, other: &Superseded) {
        other.0.iter().for_each(|(blocks, writes)| self.insert(*blocks, writes));
    }

    pub(super) fn contains(&self, cell: usize, write: WriteId) -> bool {
        self.0.iter().any(|(blocks, writes)| has(*blocks, cell / CELLS) && writes.contains(write))
    }
}

/// The writes that one cell may hold: more than one while they overlap in time, or when nobody was
/// told how one ended.
pub(super) type Candidates = Vec<WriteId>;

pub(super) fn unite(ours: &mut Candidates, theirs: &[WriteId]) {
    for write in theirs {
        if !ours.contains(write) {
            ours.push(*write);
        }
    }
}

/// One version of the volume, as clients know it.
#[derive(Clone, Debug, Default)]
pub(super) struct Lineage {
    pub(super) cells: Vec<Candidates>,
    /// The acknowledged writes that this version descends from.
    pub(super) knows: WriteSet,
    /// In a backup: the writes that were in flight when it was taken.
    pub(super) may_know: WriteSet,
    /// What forced orders have given up since both nodes were last whole. An image from before
    /// such an order still has those writes at stake.
    pub(super) given_up: Superseded,
}

impl Lineage {
    pub(super) fn filled(cells: usize, with: &[WriteId]) -> Lineage {
        Lineage { cells: vec![with.to_vec(); cells], ..Lineage::default() }
    }

    pub(super) fn offer(&mut self, id: WriteId, writes: &Writes) {
        self.cells[writes[id].cells.clone()].iter_mut().for_each(|cell| unite(cell, &[id]));
    }

    /// An acknowledged write replaces whatever was over before it began.
    pub(super) fn acknowledge(&mut self, id: WriteId, on: Side, writes: &Writes) {
        for cell in &mut self.cells[writes[id].cells.clone()] {
            cell.retain(|&other| writes[other].over[on] > writes[id].began);
        }
        self.knows.insert(id);
    }

    /// A read that began at `began` saw `value`, so nothing else that was over by then can return.
    pub(super) fn pin(&mut self, cell: usize, value: WriteId, began: Tick, on: Side, all: &Writes) {
        self.cells[cell].retain(|&write| all.shows(write, value) || all[write].over[on] > began);
    }

    pub(super) fn admits(&self, cell: usize, value: WriteId, writes: &Writes) -> bool {
        self.cells[cell].iter().any(|&write| writes.shows(write, value))
    }

    /// The blocks with a cell that `wanted` accepts.
    pub(super) fn blocks_with(&self, wanted: impl Fn(usize) -> bool) -> Blocks {
        let cells = (0..self.cells.len()).filter(|&cell| wanted(cell));
        cells.fold(0, |blocks, cell| blocks | 1 << (cell / CELLS))
    }

    pub(super) fn zeros(&self, writes: &Writes) -> Blocks {
        self.blocks_with(|cell| self.admits(cell, 0, writes))
    }

    /// The blocks that certainly read differently in `other`.
    pub(super) fn differences(&self, other: &Lineage, writes: &Writes) -> Blocks {
        let value = |write: WriteId| if writes[write].zero { 0 } else { write };
        let differs =
            |&cell: &usize| !self.cells[cell].iter().any(|&w| other.admits(cell, value(w), writes));
        (0..self.cells.len()).filter(differs).fold(0, |blocks, cell| blocks | 1 << (cell / CELLS))
    }

    /// Lets `block` also hold whatever it may hold in `other`.
    pub(super) fn admit_block(&mut self, block: usize, other: &Lineage) {
        for cell in block * CELLS..(block + 1) * CELLS {
            unite(&mut self.cells[cell], &other.cells[cell]);
        }
    }
}
