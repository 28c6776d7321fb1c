//! Looking at what a disk would be worth by itself, after a power loss, without having one.

use std::collections::BTreeSet;

use twinvol_mirror::{CopyId, Export, Offline};
use twinvol_store::BLOCK_BYTES;

use super::Oracle;
use super::copies::Listed;
use super::writes::{NEVER, Pieces};
use crate::Side;
use crate::content::{self, CELLS, WriteId};
use crate::disk::SimDisk;

/// The write behind each cell of each block, where the block is readable.
pub(super) type Contents = Vec<Option<[WriteId; CELLS]>>;

/// A memo knows of every acknowledged write, but not of one in flight that has only been read.
const ROLLBACK: &str = "a rollback by one write";

impl Oracle {
    /// `side` has just opened `disk`. That settles what became of the writes that were in flight.
    pub(crate) fn recovered(&mut self, side: Side, disk: &mut SimDisk) {
        let contents = self.audit(side, disk);
        let volume = &mut self.nodes[side].disk.volume;
        for (block, values) in contents.iter().enumerate() {
            for (cell, &value) in (block * CELLS..).zip(values.iter().flatten()) {
                volume.pin(cell, value, &self.writes, |write| write.over[side] != NEVER);
            }
        }
    }

    /// Checks that `disk`, what is left of `side`'s, holds all that clients have been told.
    /// Returns its volume, if it has one.
    pub(crate) fn audit(&self, side: Side, disk: &mut SimDisk) -> Contents {
        let watched = &self.nodes[side];
        if !watched.emptying.is_empty() {
            return Vec::new();
        }
        let offline = match Offline::open(disk) {
            Ok(offline) => offline,
            Err(_) if disk.may_be_beyond_parity() => return Vec::new(),
            Err(error) => panic!("after a power loss on {side}: {error}"),
        };
        let copies = offline.copies();
        let mut versions = vec![self.audit_volume(side, &offline, disk, "a power loss", &[])];
        for copy in &copies {
            let contents = self.export(side, &offline, disk, Export::Copy(copy.id));
            let known = self.expected(copy.id).filter(|_| !copy.replica);
            for (block, values) in contents.iter().enumerate() {
                for (cell, &value) in (block * CELLS..).zip(values.iter().flatten()) {
                    let objection = known.and_then(|k| k.objection(cell, value, &self.writes));
                    objection.inspect(|it| panic!("copy {} on {side}'s disk has {it}", copy.id));
                }
            }
            if let Some(id) = copy.base.id() {
                let base = self.export(side, &offline, disk, Export::Copy(id));
                self.check_base(side, (copy, id), [&base, &contents, &versions[0]]);
            }
            versions.push(contents);
        }
        for copy in offline.doubt_copies() {
            let id = copy.id.parse().expect("a copy's name");
            versions.push(self.export(side, &offline, disk, Export::Copy(id)));
        }
        self.check_nothing_is_lost(side, &versions);
        if watched.disk.empty { Vec::new() } else { versions.swap_remove(0) }
    }

    /// A node would serve that disk, which went back to before the last reply and has since been started.
    pub(crate) fn audit_rollback(&self, side: Side, disk: &mut SimDisk, damaged: &[u32]) {
        disk.lose_all_unsynced();
        let offline = Offline::open(disk).expect("it has just been started");
        self.audit_volume(side, &offline, disk, ROLLBACK, damaged);
    }

    fn audit_volume(
        &self,
        side: Side,
        offline: &Offline,
        disk: &mut SimDisk,
        fault: &str,
        damaged: &[u32],
    ) -> Contents {
        let mut volume = self.recovered_volume(side, &offline.copies(), &offline.doubt_copies());
        if fault == ROLLBACK {
            (0..self.layout.cells()).for_each(|it| volume.unpin_unacknowledged(it, &self.writes));
        }
        let (contents, is_hole) = self.export_with_holes(side, offline, disk, Export::Volume);
        for (block, values) in contents.iter().enumerate().filter(|_| !self.nodes[side].disk.empty)
        {
            let Some(values) = values else {
                let excused = self.damage_in(block, &volume).next().is_some();
                let excused = excused || damaged.contains(&self.layout.blocks[block]);
                assert!(excused, "{fault} on {side} leaves block {block} unreadable");
                continue;
            };
            for (cell, &value) in (block * CELLS..).zip(values) {
                if let Some(objection) = volume.objection(cell, value, &self.writes) {
                    panic!("{fault} on {side} leaves {objection}");
                }
            }
            if is_hole[block] {
                self.check_hole(side, &volume, block);
            }
        }
        contents
    }

    /// An operator is about to release `id`. If that is not known cell by cell, the `disks` show
    /// what goes with it.
    pub(crate) fn releasing(&mut self, id: CopyId, mut disks: [SimDisk; 2]) {
        for side in Side::BOTH {
            if self.nodes[side].listed.get(&id) == Some(&Listed::Replica) {
                let held = self.read_whole(side, &mut disks[side], id, true);
                self.nodes[side].in_released_replica = held.map(|it| (id, self.pieces_in(&[it])));
            }
        }
        if self.is_released(id) || self.copies.get(&id).is_none_or(|it| it.loser.is_some()) {
            return;
        }
        let mut read = |side: Side| self.read_whole(side, &mut disks[side], id, false);
        let held = read(Side::A).zip(read(Side::B)).map(|both| self.pieces_in(&[both.0, both.1]));
        self.copies.entry(id).and_modify(|copy| copy.released = held);
    }

    fn read_whole(
        &self,
        side: Side,
        disk: &mut SimDisk,
        id: CopyId,
        is_replica: bool,
    ) -> Option<Contents> {
        let offline = Offline::open(disk).ok()?;
        offline
            .copies()
            .iter()
            .find(|it| it.id == id && it.complete && it.replica == is_replica)?;
        Some(self.export(side, &offline, disk, Export::Copy(id)))
    }

    /// Those that any of these holds, or has written over.
    fn pieces_in(&self, versions: &[Contents]) -> Pieces {
        let is_held = |&piece: &usize| {
            let (old, cell) = self.writes.locate(piece);
            versions.iter().any(|contents| match contents[cell / CELLS] {
                Some(values) => (self.writes.behind(cell, values[cell % CELLS]))
                    .any(|(new, _)| self.writes.may_cover(new, old, cell)),
                None => true,
            })
        };
        self.writes.every_piece().filter(is_held).collect()
    }

    fn check_nothing_is_lost(&self, side: Side, versions: &[Contents]) {
        let mut owed = self.nodes[side].disk.somewhere.clone();
        let (seen, reported) = self.seen_and_not_lost(side);
        owed.add(&seen);
        for (&id, copy) in
            self.copies.iter().filter(|(id, it)| self.is_released(**id) && !it.is_doubt)
        {
            match (&copy.released, self.expected(id)) {
                (Some(held), _) => owed.remove(held),
                (None, Some(version)) => owed.remove(&version.may_have),
                (None, None) => owed.remove(&(0..copy.listed_until).collect()),
            }
        }
        owed.remove(&self.may_be_set_aside(|id| self.is_released(id)));
        let tops_of = |cell: usize| {
            let block = cell / CELLS;
            let damaged = self.damage.iter().filter(|damage| damage.block == block);
            let damaged = damaged.filter(|_| versions.iter().any(|v| v[block].is_none()));
            let found = versions.iter().filter_map(|v| v[block]).chain(damaged.map(|d| d.values));
            Vec::from_iter(found.flat_map(|values| self.writes.behind(cell, values[cell % CELLS])))
        };
        // A long run has thousands of writes to each cell, so the search is made once for all.
        let mut tops = vec![None; self.layout.cells()];
        let mut lost = BTreeSet::new();
        for piece in owed.iter() {
            let (old, cell) = self.writes.locate(piece);
            let tops = tops[cell].get_or_insert_with(|| tops_of(cell));
            if tops.iter().any(|&(new, _)| self.writes.may_cover(new, old, cell)) {
                continue;
            }
            assert!(
                reported > 0 && !self.nodes[side].disk.somewhere.contains(piece),
                "no version on {side}'s disk has the acknowledged w{old} in cell {cell}: {:?}",
                Vec::from_iter(
                    versions.iter().map(|version| version[cell / CELLS].map(|it| it[cell % CELLS]))
                )
            );
            let (at, since) =
                (self.writes[old].acknowledged_at, self.nodes[side].lost_since_seconds);
            assert!(
                at >= since,
                "{side} gives a loss as since second {since}, but w{old} is of {at}"
            );
            lost.insert(cell / CELLS);
        }
        let lost = lost.len() as u64;
        assert!(lost <= reported, "{side} gives a loss of {lost} blocks as at most {reported}");
    }

    pub(crate) fn export(
        &self,
        side: Side,
        offline: &Offline,
        disk: &mut SimDisk,
        export: Export,
    ) -> Contents {
        self.export_with_holes(side, offline, disk, export).0
    }

    /// Also tells, for each block, whether it is a hole.
    fn export_with_holes(
        &self,
        side: Side,
        offline: &Offline,
        disk: &mut SimDisk,
        export: Export,
    ) -> (Contents, Vec<bool>) {
        let mut is_hole = vec![true; self.layout.blocks.len()];
        let blank = |&block: &u32| (!offline.lacks(export, block)).then_some([0; CELLS]);
        let mut contents = Vec::from_iter(self.layout.blocks.iter().map(blank));
        let mut note = |offset: u64, data: Option<&[u8]>| {
            let block = u32::try_from(offset / BLOCK_BYTES as u64).expect("a block's number");
            let Some(index) = self.layout.index_of(block) else {
                assert!(data.is_none(), "{export:?} on {side} has data that nobody wrote");
                return Ok(());
            };
            is_hole[index] = false;
            contents[index] = data.map(|data| {
                let values = content::decode_block(index, data);
                values
                    .unwrap_or_else(|| panic!("{export:?} on {side} has garbage in block {block}"))
            });
            Ok(())
        };
        if offline.unreadable_blocks(export).is_some() {
            offline.read_all(disk, export, &mut note).expect("it is there");
        }
        (contents, is_hole)
    }
}
