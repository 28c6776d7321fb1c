//! Which blocks are holes: a discard writes only the others, and allocated zeros are none.

use twinvol_mirror::RequestId;

use super::Oracle;
use super::requests::Pending;
use super::version::Version;
use super::writes::{Pieces, Zeros};
use crate::Side;
use crate::content::{CELLS, WriteId, blocks_of};

/// The pieces of an acknowledged discard that found no data.
#[derive(Default)]
pub(super) struct Spared {
    /// Nobody owes these.
    pub(super) maybe: Pieces,
    /// Those of them that must not count as written.
    pub(super) surely: Pieces,
}

impl Oracle {
    /// Whether `these` writes may have left `block` a hole.
    pub(super) fn may_be_hole(
        &self,
        version: &Version,
        block: usize,
        these: impl Fn(WriteId, usize) -> bool,
    ) -> bool {
        let mut may_be_freed = false;
        let may_be_zeros = (block * CELLS..(block + 1) * CELLS).all(|cell| {
            let tops = version.tops(cell, &self.writes).filter(|&(id, piece)| these(id, piece));
            let zeros = tops.filter_map(|(id, _)| self.writes[id].zeros);
            zeros.inspect(|&it| may_be_freed |= it != Zeros::Allocated).count() > 0
        });
        may_be_zeros && may_be_freed
    }

    /// `block` is a hole in `version`, which may read as zeros there.
    pub(super) fn check_hole(&self, side: Side, version: &Version, block: usize) {
        lesser!(
            !self.writes.has_allocated(block) || self.may_be_hole(version, block, |_, _| true),
            "{side} keeps no space for the allocated zeros in block {block}"
        );
    }

    /// A connected pair has its holes in common, so there is no other side whose write could stand.
    fn may_spare_holes(&self, id: WriteId) -> bool {
        let write = &self.writes[id];
        write.zeros == Some(Zeros::Discard)
            && self.nodes[write.side].not_connected.since(write.began)
    }

    /// A holder that the switch waits for has discarded holes of its old volume, and the pair has not diverged.
    pub(super) fn is_void_discard(&self, side: Side, request: &Pending, id: WriteId) -> bool {
        let watched = &self.nodes[side];
        let is_hole = |block| self.may_be_hole(&watched.disk.volume, block, |other, _| other != id);
        self.may_spare_holes(id)
            && watched.claims.through_peer
            && self.is_pinned(side, request)
            && blocks_of(&request.cells).all(is_hole)
    }

    /// No volume may ever show this discard.
    pub(super) fn spare_wholly(&mut self, id: WriteId) -> Spared {
        let all = Pieces::from_iter(self.writes[id].pieces());
        self.nodes.iter_mut().for_each(|node| node.disk.volume.may_have.remove(&all));
        Spared { maybe: all.clone(), surely: all }
    }

    /// `side` is about to acknowledge this write.
    pub(super) fn spared_by(&self, side: Side, volume: &Version, id: WriteId) -> Spared {
        let (writes, mut spared) = (&self.writes, Spared::default());
        let (write, watched) = (&writes[id], &self.nodes[side]);
        if !self.may_spare_holes(id) {
            return spared;
        }
        // Of two discards that were open together, one has found the data.
        let may_be_before = |other: WriteId, piece| {
            other != id && !(self.spared.contains(piece) && writes[other].over[side] > write.began)
        };
        // It marks a hole if it is tried again or is a guest's, or if the peer may have data there.
        let confirmed = self.nodes.iter().map(|node| node.disk.confirmed).min().unwrap_or(0);
        let is_plain = !write.interrupted
            && !watched.through_peer.since(write.began)
            && !watched.claims.sharing
            && !self.marks_may_be_void();
        let is_old_hole = |cell| {
            let is_hole =
                |other| matches!(writes[other].zeros, Some(Zeros::Plain | Zeros::Discard));
            let mut others = writes.to(cell).filter(|it| it.0 != id);
            volume.tops(cell, writes).all(|(other, _)| is_hole(other))
                && others.all(|(other, piece)| {
                    !volume.may_have.contains(piece)
                        || writes[other].over.iter().all(|&over| over <= confirmed)
                })
        };
        for block in blocks_of(&write.cells) {
            let cells = block * CELLS..(block + 1) * CELLS;
            let own = cells.clone().filter(|it| write.cells.contains(it)).map(|it| write.piece(it));
            if self.may_be_hole(volume, block, may_be_before) {
                spared.maybe.extend(own.clone());
                if is_plain && cells.clone().all(is_old_hole) {
                    spared.surely.extend(own);
                }
            }
        }
        spared
    }

    pub(super) fn note_spared(&mut self, side: Side, spared: &Spared) {
        self.spared.add(&spared.maybe);
        self.counted.remove(&spared.surely);
        self.nodes[side].disk.volume.may_have.remove(&spared.surely);
    }

    /// Where a discard may have written nothing, it stands for a read of zeros.
    pub(super) fn found_hole(&mut self, side: Side, request: &Pending, cell: usize) {
        let zeros = self.writes.behind(cell, 0).filter(|it| request.volume.may_have.contains(it.1));
        self.client_saw(request, cell, &Vec::from_iter(zeros.map(|(id, _)| id)));
        self.pin(side, request, cell, 0);
    }

    /// `side` is about to acknowledge that request.
    pub(super) fn may_have_written_nothing(&self, side: Side, request: RequestId) -> bool {
        let request = &self.nodes[side].requests[&request];
        let id = request.write.expect("it is a write");
        let volume = self.volume_until_now(side, request);
        let may_be_hole = |block| self.may_be_hole(&volume, block, |other, _| other != id);
        self.may_spare_holes(id) && blocks_of(&request.cells).all(may_be_hole)
    }
}
