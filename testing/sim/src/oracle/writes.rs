//! The clients' writes, and which of them may have been made on top of which.

use std::collections::BTreeMap;
use std::ops::{Index, IndexMut, Range};

use twinvol_mirror::LinkId;

use crate::Side;
use crate::content::{CELLS, WriteId, blocks_of};

/// Orders everything that the oracle is told.
pub(super) type Tick = u64;
pub(super) const NEVER: Tick = Tick::MAX;

/// A set of *pieces*. A piece is what one write puts in one cell.
#[derive(Clone, Debug, Default)]
pub(super) struct Pieces(Vec<u64>);

impl Pieces {
    pub(super) fn contains(&self, piece: usize) -> bool {
        self.0.get(piece / 64).is_some_and(|word| word >> (piece % 64) & 1 == 1)
    }

    pub(super) fn is_empty(&self) -> bool {
        self.0.iter().all(|&word| word == 0)
    }

    pub(super) fn add(&mut self, other: &Pieces) {
        self.0.resize(self.0.len().max(other.0.len()), 0);
        self.0.iter_mut().zip(&other.0).for_each(|(ours, theirs)| *ours |= theirs);
    }

    pub(super) fn remove(&mut self, other: &Pieces) {
        self.0.iter_mut().zip(&other.0).for_each(|(ours, theirs)| *ours &= !theirs);
    }

    pub(super) fn keep(&mut self, other: &Pieces) {
        self.0.truncate(other.0.len());
        self.0.iter_mut().zip(&other.0).for_each(|(ours, theirs)| *ours &= theirs);
    }

    pub(super) fn without(&self, other: &Pieces) -> Pieces {
        let mut rest = self.clone();
        rest.remove(other);
        rest
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = usize> {
        self.0.iter().enumerate().flat_map(|(index, &word)| {
            let rests = std::iter::successors(Some(word), |rest| Some(rest & rest.wrapping_sub(1)));
            rests
                .take_while(|&rest| rest != 0)
                .map(move |rest| index * 64 + rest.trailing_zeros() as usize)
        })
    }
}

impl Extend<usize> for Pieces {
    fn extend<I: IntoIterator<Item = usize>>(&mut self, pieces: I) {
        for piece in pieces {
            self.0.resize(self.0.len().max(piece / 64 + 1), 0);
            self.0[piece / 64] |= 1 << (piece % 64);
        }
    }
}

impl FromIterator<usize> for Pieces {
    fn from_iter<I: IntoIterator<Item = usize>>(pieces: I) -> Pieces {
        let mut set = Pieces::default();
        set.extend(pieces);
        set
    }
}

/// The ways in which a client asks for zeros.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Zeros {
    Plain,
    Discard,
    Allocated,
}

pub(super) struct Write {
    pub(super) side: Side,
    pub(super) cells: Range<usize>,
    pub(super) zeros: Option<Zeros>,
    first_piece: usize,
    pub(super) began: Tick,
    /// When its client stopped waiting for it: at the reply, or by going away.
    pub(super) awaited_until: Tick,
    /// When it could no longer take effect on each node. A write that failed, or whose node died,
    /// may still be on its way to the peer.
    pub(super) over: [Tick; 2],
    /// The last link that its node held while it was open.
    pub(super) link: Option<LinkId>,
    pub(super) acknowledged: bool,
    /// The world's time then, in whole seconds.
    pub(super) acknowledged_at: u64,
    /// It was open when its node lost a link.
    pub(super) interrupted: bool,
    /// It is a trim that is long enough to be split, and was open on a guest, so its first pieces may be made again.
    pub(super) was_in_pieces: bool,
    /// What its volume may have held when it was applied.
    pub(super) beneath: Pieces,
    /// The peer's writes that it must not replace, since it would be landing late.
    pub(super) overtaken_by: Vec<WriteId>,
    /// The same, unless its first try has landed on theirs before a cut. A read that shows one rules that out.
    pub(super) may_be_overtaken_by: Vec<WriteId>,
    /// Each link that its node has held while it was open, with that node's last turn on it.
    pub(super) turns: BTreeMap<LinkId, Tick>,
    /// The cells in which a read has shown it, each with that read's node and beginning.
    pub(super) seen: Vec<(usize, Side, Tick)>,
    /// Pieces of writes that began on top of it after that. It takes effect once, so it never covers them.
    pub(super) under: Pieces,
}

impl Write {
    pub(super) fn pieces(&self) -> Range<usize> {
        self.first_piece..self.first_piece + self.cells.len()
    }

    pub(super) fn piece(&self, cell: usize) -> usize {
        self.first_piece + cell - self.cells.start
    }

    pub(super) fn is_in_doubt(&self) -> bool {
        self.interrupted || !self.acknowledged
    }

    /// The blocks that it covers only in part, and so has to read first.
    pub(super) fn edges(&self) -> impl Iterator<Item = usize> + use<> {
        let ends = [self.cells.start, self.cells.end];
        ends.into_iter().filter(|end| end % CELLS != 0).map(|end| end / CELLS)
    }

    /// The blocks in which it may write what the volume holds already: its edges, and all of them if it
    /// may be applied again, since it must then leave what has been written over its first try.
    pub(super) fn may_keep(&self) -> impl Iterator<Item = usize> + use<> {
        let is_again = self.interrupted || self.was_in_pieces;
        self.edges().chain(blocks_of(&self.cells).filter(move |_| is_again))
    }
}

/// The zeros that a new volume holds.
pub(super) const BLANK: WriteId = 0;

pub(super) struct Writes {
    all: Vec<Write>,
    by_block: Vec<Vec<WriteId>>,
}

impl Writes {
    pub(super) fn new(blocks: usize) -> Writes {
        let mut writes = Writes { all: Vec::new(), by_block: vec![Vec::new(); blocks] };
        writes.begin(Side::A, 0..blocks * CELLS, Some(Zeros::Plain), 0);
        (writes[BLANK].over, writes[BLANK].acknowledged) = ([0; 2], true);
        writes
    }

    pub(super) fn next_id(&self) -> WriteId {
        WriteId::try_from(self.all.len()).expect("runs are short")
    }

    pub(super) fn begin(
        &mut self,
        side: Side,
        cells: Range<usize>,
        zeros: Option<Zeros>,
        began: Tick,
    ) {
        let (id, first_piece) = (self.next_id(), self.every_piece().end);
        self.by_block[blocks_of(&cells)].iter_mut().for_each(|writes| writes.push(id));
        self.all.push(Write {
            side,
            cells,
            zeros,
            first_piece,
            began,
            awaited_until: NEVER,
            over: [NEVER; 2],
            link: None,
            acknowledged: false,
            acknowledged_at: 0,
            interrupted: false,
            was_in_pieces: false,
            beneath: Pieces::default(),
            overtaken_by: Vec::new(),
            may_be_overtaken_by: Vec::new(),
            turns: BTreeMap::new(),
            seen: Vec::new(),
            under: Pieces::default(),
        });
    }

    pub(super) fn every_piece(&self) -> Range<usize> {
        0..self.all.last().map_or(0, |write| write.pieces().end)
    }

    /// Those that may have taken effect on either node after `tick`.
    pub(super) fn since(&self, tick: Tick) -> impl Iterator<Item = &Write> {
        self.all.iter().filter(move |write| write.over.iter().any(|&over| over > tick))
    }

    /// The write and the cell of a piece.
    pub(super) fn locate(&self, piece: usize) -> (WriteId, usize) {
        let index = self.all.partition_point(|write| write.first_piece <= piece) - 1;
        let cell = self.all[index].cells.start + piece - self.all[index].first_piece;
        (WriteId::try_from(index).expect("runs are short"), cell)
    }

    /// Every write to `cell`, with its piece there.
    pub(super) fn to(&self, cell: usize) -> impl Iterator<Item = (WriteId, usize)> {
        let ids = self.by_block[cell / CELLS].iter().copied();
        ids.filter(move |&id| self[id].cells.contains(&cell))
            .map(move |id| (id, self[id].piece(cell)))
    }

    pub(super) fn pieces_in(&self, block: usize) -> impl Iterator<Item = usize> {
        (block * CELLS..(block + 1) * CELLS).flat_map(|cell| self.to(cell).map(|(_, piece)| piece))
    }

    pub(super) fn has_allocated(&self, block: usize) -> bool {
        self.by_block[block].iter().any(|&id| self[id].zeros == Some(Zeros::Allocated))
    }

    /// The writes that would make `cell` read as `value`: one, unless that is zeros.
    pub(super) fn behind(
        &self,
        cell: usize,
        value: WriteId,
    ) -> impl Iterator<Item = (WriteId, usize)> {
        self.to(cell)
            .filter(move |&(id, _)| if self[id].zeros.is_some() { value == 0 } else { value == id })
    }

    /// Whether `new` is `old`, or may have been made on top of it in `cell`.
    pub(super) fn may_cover(&self, new: WriteId, old: WriteId, cell: usize) -> bool {
        let (top, bottom) = (&self[new], &self[old]);
        let is_late = top.overtaken_by.contains(&old) || bottom.began > top.awaited_until;
        let piece = bottom.piece(cell);
        new == old || (top.beneath.contains(piece) && !is_late && !top.under.contains(piece))
    }

    /// For a message.
    pub(super) fn describe(&self, pieces: &Pieces) -> String {
        let mut ids = Vec::from_iter(pieces.iter().map(|piece| self.locate(piece).0));
        ids.dedup();
        Vec::from_iter(ids.iter().take(6).map(|id| format!("w{id}"))).join(" ")
    }
}

impl Index<WriteId> for Writes {
    type Output = Write;

    fn index(&self, id: WriteId) -> &Write {
        &self.all[id as usize]
    }
}

impl IndexMut<WriteId> for Writes {
    fn index_mut(&mut self, id: WriteId) -> &mut Write {
        &mut self.all[id as usize]
    }
}
