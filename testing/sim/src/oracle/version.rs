//! What clients know of one version of the volume, and so what a read of it may return.

use super::writes::{Pieces, Write, Writes};
use crate::content::WriteId;

#[derive(Clone, Debug, Default)]
pub(super) struct Version {
    /// Acknowledged pieces. Each is there, or under a write that was made on top of it.
    pub(super) has: Pieces,
    /// All that can have reached it.
    pub(super) may_have: Pieces,
    /// What a read has shown not to be on top.
    pub(super) ruled_out: Pieces,
}

impl Version {
    /// Why `cell` cannot read as `value`, if it cannot.
    pub(super) fn objection(&self, cell: usize, value: WriteId, writes: &Writes) -> Option<String> {
        let (mut reached, mut lost) = (false, None);
        for (new, piece) in writes.behind(cell, value).filter(|(_, p)| self.may_have.contains(*p)) {
            reached = true;
            match self.lost_under(new, cell, writes) {
                None if !self.ruled_out.contains(piece) => return None,
                None => {}
                Some(old) => lost = Some(old),
            }
        }
        Some(match lost {
            Some(old) => format!("w{value} in cell {cell}, in place of the acknowledged w{old}"),
            None if reached => format!("w{value} in cell {cell}, though a read saw it replaced"),
            None => format!("w{value} in cell {cell}, which cannot have reached it"),
        })
    }

    /// The writes that may be on top in `cell`, each with its piece.
    pub(super) fn tops(
        &self,
        cell: usize,
        writes: &Writes,
    ) -> impl Iterator<Item = (WriteId, usize)> {
        writes.to(cell).filter(move |&(new, piece)| {
            self.may_have.contains(piece)
                && !self.ruled_out.contains(piece)
                && self.lost_under(new, cell, writes).is_none()
        })
    }

    /// An acknowledged write that would be lost if `new` were on top in `cell`.
    fn lost_under(&self, new: WriteId, cell: usize, writes: &Writes) -> Option<WriteId> {
        let owed = writes.to(cell).filter(|&(_, piece)| self.has.contains(piece));
        owed.map(|(old, _)| old).find(|&old| !writes.may_cover(new, old, cell))
    }

    /// A read saw `value`, so no other write that `was_over` before it began can come back.
    pub(super) fn pin(
        &mut self,
        cell: usize,
        value: WriteId,
        writes: &Writes,
        was_over: impl Fn(&Write) -> bool,
    ) {
        let others = writes.to(cell).filter(|&(id, piece)| {
            let shows = if writes[id].zeros.is_some() { value == 0 } else { value == id };
            !shows && self.may_have.contains(piece) && was_over(&writes[id])
        });
        self.ruled_out.extend(others.map(|(_, piece)| piece));
    }

    /// Forgets what reads have ruled out in `cell`, if they saw a write that is not acknowledged.
    pub(super) fn unpin_unacknowledged(&mut self, cell: usize, writes: &Writes) {
        if !self.tops(cell, writes).any(|(_, piece)| self.has.contains(piece)) {
            self.ruled_out.remove(&writes.to(cell).map(|(_, piece)| piece).collect());
        }
    }

    /// Whatever `other` may read as, this may too, unless it `has` something newer.
    pub(super) fn admit(&mut self, other: &Version) {
        self.receive(other);
        self.ruled_out.remove(&other.may_have.without(&other.ruled_out));
    }

    /// The same, but only for what could not have reached it before.
    pub(super) fn receive(&mut self, other: &Version) {
        self.ruled_out.add(&other.ruled_out.without(&self.may_have));
        self.may_have.add(&other.may_have);
    }

    /// It may be this version or the other.
    pub(super) fn or(&mut self, other: &Version) {
        self.has.keep(&other.has);
        self.may_have.add(&other.may_have);
        self.ruled_out.keep(&other.ruled_out);
    }
}
