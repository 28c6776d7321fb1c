//! A base is what both sides had when they parted: no write of one side alone, and every write of both.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};

use twinvol_mirror::{BaseInfo, CopyId, CopyInfo};

use super::Oracle;
use super::audit::Contents;
use super::version::Version;
use crate::Side;
use crate::content::{CELLS, WriteId};

#[derive(Default)]
pub(super) struct Bases {
    /// For each copy of a divergence's loser: what the two sides had in common.
    expected: BTreeMap<CopyId, Version>,
    /// Those of these copies whose sides came straight from a level pair.
    owed: BTreeSet<CopyId>,
    pub(super) has_promoted: bool,
    pub(super) has_merged: bool,
    had_limit: bool,
    /// Each base by its id, as far as it has been read on either disk.
    seen: RefCell<BTreeMap<CopyId, Contents>>,
}

fn cells(contents: &Contents) -> impl Iterator<Item = (usize, WriteId)> {
    let blocks = contents.iter().enumerate();
    blocks.flat_map(|(block, values)| (block * CELLS..).zip(values.iter().flatten().copied()))
}

fn value_in(contents: &Contents, cell: usize) -> Option<WriteId> {
    Some(contents[cell / CELLS]?[cell % CELLS])
}

impl Oracle {
    /// A node that measures its disk may give up a base before anything has found that disk full.
    pub(crate) fn disk_limited(&mut self) {
        self.bases.had_limit = true;
    }

    /// `side` is about to leave its volume as `copy`, for the winner's.
    pub(super) fn expect_base(&mut self, side: Side, copy: CopyId, winners: &Version) {
        if self.copies.contains_key(&copy) {
            return;
        }
        let mut common = self.nodes[side].disk.volume.clone();
        common.ruled_out = Default::default();
        common.may_have.keep(&winners.may_have);
        common.has.keep(&winners.has);
        let is_straight =
            self.replaced_at == 0 && self.accepted_at == [0; 2] && !self.bases.has_promoted;
        self.bases.expected.insert(copy, common);
        // If only the loser has switched to a merge, the two have parted at a version that neither set aside.
        let is_straight = is_straight && self.merged_at == 0 && !self.bases.has_merged;
        // So they have if one wrote through the other, beside writes in flight that the other never got.
        let is_straight =
            is_straight && !(self.since_level.write_through && self.had_writes_in_flight());
        self.bases.owed.extend(is_straight.then_some(copy));
    }

    /// One disk has the `base` with that id, for `copy`, which holds `own`. The disk's volume is `volume`.
    pub(super) fn check_base(
        &self,
        side: Side,
        (copy, id): (&CopyInfo, CopyId),
        [base, own, volume]: [&Contents; 3],
    ) {
        let name = format!("the base of copy {} on {side}'s disk", copy.id);
        let mut seen = self.bases.seen.borrow_mut();
        let seen = seen.entry(id).or_insert_with(|| base.clone());
        // A replica's other side is this disk's volume.
        let is_side = copy.replica && copy.part_of.is_none();
        let sides = [Some(own).filter(|_| !copy.partial), Some(volume).filter(|_| is_side)];
        let expected = self.bases.expected.get(&copy.id).filter(|_| !copy.replica);
        for (cell, value) in cells(base) {
            let before = value_in(seen, cell).unwrap_or(value);
            assert!(value == before, "{name} has w{value} in cell {cell}, and once had w{before}");
            let objection = expected.and_then(|it| it.objection(cell, value, &self.writes));
            objection.inspect(|it| panic!("{name} has {it}"));
            let tops = sides.map(|it| value_in(it?, cell));
            for top in tops.into_iter().flatten() {
                assert!(
                    self.may_lie_under(value, top, cell),
                    "{name} has w{value} in cell {cell}, which a side with w{top} never had"
                );
            }
            if let [Some(ours), Some(theirs)] = tops {
                assert!(
                    ours != theirs || ours == value || self.may_have_come_twice(ours),
                    "{name} has w{value} in cell {cell}, though both sides have w{ours}"
                );
            }
        }
        seen.iter_mut().zip(base).for_each(|(seen, now)| *seen = seen.or(*now));
    }

    fn may_lie_under(&self, bottom: WriteId, top: WriteId, cell: usize) -> bool {
        let mut tops = self.writes.behind(cell, top);
        tops.any(|(new, _)| {
            self.writes.behind(cell, bottom).any(|(old, _)| self.writes.may_cover(new, old, cell))
        })
    }

    /// Each side may have got it after they parted. Zeros have no name, and a write that a cut interrupts
    /// is made again.
    fn may_have_come_twice(&self, write: WriteId) -> bool {
        write == 0 || self.writes[write].interrupted
    }

    /// On a level pair, as each node lists it. Returns a word for the statistics.
    pub(crate) fn check_base_is_kept(&self, copy: CopyId, bases: [BaseInfo; 2]) -> &'static str {
        let has_had_room = !self.bases.had_limit && self.nodes.iter().all(|it| !it.full.since(0));
        let is_owed = self.bases.owed.contains(&copy) && !self.copies[&copy].may_be_orphaned;
        match bases {
            [BaseInfo::Whole(ours), BaseInfo::Whole(theirs)] if ours == theirs => "whole",
            _ if bases.contains(&BaseInfo::GivenUp) && !has_had_room => "given_up",
            [BaseInfo::Lacking(_), BaseInfo::Lacking(_)] if !(is_owed && has_had_room) => "lacking",
            [BaseInfo::NeverHad, BaseInfo::NeverHad] if !is_owed => "never_had",
            _ => panic!("a level pair has {bases:?} as the base of copy {copy}"),
        }
    }
}
