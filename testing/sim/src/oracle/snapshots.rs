//! That a snapshot is one instant wherever and whenever it is read, that its dirty bitmaps lack no
//! change, and that it leaves a disk only by a release or for room.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use twinvol_mirror::{
    Answer, Command, CopyId, Extent, LinkId, Refusal, Reply, RequestError, RequestId, SnapshotInfo,
    State,
};

use super::version::Version;
use super::writes::Tick;
use super::{Oracle, Sight};
use crate::content::{self, WriteId};
use crate::{Outcome, Side};

#[derive(Default)]
pub(super) struct Snapshots {
    asked_names: BTreeSet<String>,
    taken: BTreeMap<CopyId, Taken>,
    nodes: [Watched; 2],
    /// Two snapshots, and a cell in which a dirty bitmap has called them equal.
    unchanged: BTreeSet<(CopyId, CopyId, usize)>,
}

struct Taken {
    made: Tick,
    version: Version,
    /// What its node served when it first listed it.
    served: Version,
    /// What each cell has been read as, on either node.
    cells: BTreeMap<usize, WriteId>,
}

#[derive(Default)]
struct Watched {
    listed: Vec<SnapshotInfo>,
    link: Option<LinkId>,
    /// What the peer's disk owed when that link began.
    peers: OwedSnapshots,
    reads: BTreeMap<RequestId, SnapshotRead>,
}

/// What a disk must have, and what it must never list again.
#[derive(Clone, Default)]
pub(super) struct OwedSnapshots {
    whole: BTreeSet<CopyId>,
    released: BTreeSet<CopyId>,
}

struct SnapshotRead {
    snapshot: CopyId,
    /// Empty if it wants the data.
    since: Vec<CopyId>,
    cells: Range<usize>,
    began: Tick,
    were_whole: bool,
}

impl Snapshots {
    pub(super) fn version(&self, id: CopyId) -> Option<&Version> {
        self.taken.get(&id).map(|it| &it.version)
    }

    pub(super) fn known(&self) -> impl Iterator<Item = (Tick, CopyId)> {
        self.taken.iter().map(|(&id, it)| (it.made, id))
    }

    pub(super) fn unanswered(&self, side: Side) -> impl Iterator<Item = &RequestId> {
        self.nodes[side].reads.keys()
    }

    pub(super) fn stopped(&mut self, side: Side) {
        self.nodes[side] = Watched::default();
    }

    pub(super) fn asked(&mut self, name: &str) {
        self.asked_names.insert(name.into());
    }

    fn listed(&self, side: Side, id: CopyId) -> Option<&SnapshotInfo> {
        self.nodes[side].listed.iter().find(|it| it.id == id)
    }

    fn is_whole(&self, side: Side, id: CopyId) -> bool {
        self.listed(side, id).is_some_and(|it| it.complete)
    }
}

impl Oracle {
    pub(crate) fn is_snapshot(&self, id: CopyId) -> bool {
        self.snapshots.taken.contains_key(&id)
    }

    pub(super) fn check_snapshots(&mut self, side: Side, sight: &Sight) {
        let listed = sight.node.snapshots();
        for it in &listed {
            let name = it.name.split('~').next().expect("there is a first part");
            assert!(self.snapshots.asked_names.contains(name), "{side} invents snapshot {it:?}");
            let namesakes = listed.iter().filter(|other| other.name == it.name).count();
            assert_eq!(namesakes, 1, "{side} has two snapshots of one name");
            if !self.is_snapshot(it.id) {
                let (made, version) = (self.tick, self.unknown().version);
                let (served, cells) = (self.served(side), BTreeMap::new());
                self.snapshots.taken.insert(it.id, Taken { made, version, served, cells });
            }
            let was_held = self.snapshots.listed(side, it.id).is_some_and(|it| !it.given_up);
            let was_full = self.nodes[side].full.since(self.snapshots.taken[&it.id].made);
            lesser!(
                !(it.given_up && was_held) || was_full || self.fetch_is_at_reserve(side, sight),
                "{side} gives up a snapshot with room"
            );
        }
        let watched = &mut self.snapshots.nodes[side];
        watched.listed = listed;
        if std::mem::replace(&mut watched.link, sight.link) != sight.link {
            watched.peers = self.nodes[side.peer()].disk.snapshots.clone();
        }
        if sight.node.state() == State::Connected {
            // The peer may have given some up since.
            let OwedSnapshots { whole, released } = std::mem::take(&mut watched.peers);
            let whole = &whole & &self.nodes[side.peer()].disk.snapshots.whole;
            self.nodes[side].disk.snapshots.whole.extend(whole);
            self.nodes[side].disk.snapshots.released.extend(released);
        }
        self.check_owed_snapshots(side);
    }

    /// A fetch in a divergence stops at the reserve, so it runs out of room on a disk that refuses nothing.
    fn fetch_is_at_reserve(&self, side: Side, sight: &Sight) -> bool {
        sight.is_at_reserve
            && sight.node.state() == State::Diverged
            && self.has_something_to_fetch(side, sight)
    }

    /// Blocks that it misses, or a write that the peer has under way.
    fn has_something_to_fetch(&self, side: Side, sight: &Sight) -> bool {
        // Those of a snapshot that it has just given up are missed no longer.
        let listed = &self.snapshots.nodes[side].listed;
        listed.iter().any(|it| !it.complete && !it.given_up)
            || sight.node.status().missing_blocks > 0
            || self.nodes[side.peer()].requests.values().any(|it| it.write.is_some())
    }

    fn check_owed_snapshots(&mut self, side: Side) {
        let mut owed = std::mem::take(&mut self.nodes[side].disk.snapshots);
        let is_emptying = self.nodes[side].commands.values().any(|it| matches!(it, Command::Empty));
        let was_full = |id| self.nodes[side].full.since(self.snapshots.taken[&id].made);
        owed.whole.retain(|&id| {
            let is_whole = self.snapshots.is_whole(side, id);
            let is_given_up =
                self.snapshots.listed(side, id).map_or(was_full(id), |it| it.given_up);
            let may_go = is_emptying || is_given_up || self.is_released(id);
            assert!(is_whole || may_go, "{side} lacks snapshot {id}");
            is_whole && !is_emptying
        });
        for &id in &owed.released {
            let is_back = self.snapshots.listed(side, id).is_some();
            assert!(!is_back, "{side} lists the released snapshot {id}");
        }
        self.nodes[side].disk.snapshots = owed;
    }

    /// `volume` is what `side` served when it was asked.
    pub(super) fn snapshot_answered(
        &mut self,
        side: Side,
        command: &Command,
        volume: Option<Version>,
        result: &Result<Answer, Refusal>,
    ) {
        match (command, result) {
            (&Command::Release(id), Ok(_)) if self.is_snapshot(id) => {
                self.nodes[side].disk.snapshots.released.insert(id);
            }
            (_, &Ok(Answer::Taken(id))) if self.is_snapshot(id) => {
                let mut version = volume.expect("it was asked for");
                version.or(&self.served(side));
                // A promotion can put another volume between those two.
                if self.bases.has_promoted {
                    version.or(&self.snapshots.taken[&id].served);
                }
                let taken = self.snapshots.taken.get_mut(&id).expect("it was just seen");
                taken.version = version;
                let (cells, has_same_peer) = (taken.cells.clone(), self.replaced_at < taken.made);
                cells.into_iter().for_each(|(cell, it)| self.saw_in_snapshot(side, id, cell, it));
                let listed = self.snapshots.listed(side, id);
                let is_on_both = listed.is_some_and(|it| it.complete && !it.on_one_disk);
                self.nodes[side].disk.snapshots.whole.insert(id);
                if is_on_both && has_same_peer {
                    self.nodes[side.peer()].disk.snapshots.whole.insert(id);
                }
            }
            _ => {}
        }
    }

    pub(crate) fn read_snapshot(
        &mut self,
        side: Side,
        id: RequestId,
        snapshot: CopyId,
        since: Vec<CopyId>,
        cells: Range<usize>,
    ) {
        let were_whole =
            since.iter().chain([&snapshot]).all(|&it| self.snapshots.is_whole(side, it));
        let read = SnapshotRead { snapshot, since, cells, began: self.tick(), were_whole };
        self.snapshots.nodes[side].reads.insert(id, read);
    }

    pub(crate) fn is_snapshot_read(&self, side: Side, id: RequestId) -> bool {
        self.snapshots.nodes[side].reads.contains_key(&id)
    }

    /// For a dirty bitmap, the outcome is 1 for each cell that has changed since the last of the older ones.
    pub(crate) fn snapshot_reply(
        &mut self,
        side: Side,
        id: RequestId,
        result: Result<Reply, RequestError>,
    ) -> Outcome {
        let read = self.snapshots.nodes[side].reads.remove(&id).expect("the caller saw it");
        match result.inspect_err(|&error| self.check_snapshot_error(side, &read, error))? {
            Reply::Data(parts) => {
                let values = content::decode(read.cells.clone(), &parts.concat());
                let values = values.unwrap_or_else(|| panic!("{side} invents a snapshot's bytes"));
                for (cell, &value) in read.cells.zip(&values) {
                    self.saw_in_snapshot(side, read.snapshot, cell, value);
                }
                Ok(values)
            }
            Reply::Changes { changes, .. } if changes.len() == read.since.len() => {
                let each = read.since.iter().zip(changes);
                let mut dirty = Vec::from_iter(
                    each.map(|(&older, it)| self.saw_bitmap(side, &read, older, &it)),
                );
                Ok(dirty.pop().unwrap_or_default())
            }
            other => panic!("{side} answers a read of a snapshot with {other:?}"),
        }
    }

    fn check_snapshot_error(&self, side: Side, read: &SnapshotRead, error: RequestError) {
        let mut all = read.since.iter().chain([&read.snapshot]);
        let are_whole = read.were_whole && all.all(|&it| self.snapshots.is_whole(side, it));
        let mut blocks = content::blocks_of(&read.cells).map(|it| self.layout.blocks[it]);
        let watched = &self.nodes[side];
        let is_excused = watched.stopping
            || watched.is_troubled_since(read.began)
            || blocks.any(|block| self.may_be_damaged(block));
        lesser!(!are_whole || is_excused, "{side} fails a read of a whole snapshot: {error:?}");
    }

    fn saw_bitmap(
        &mut self,
        side: Side,
        read: &SnapshotRead,
        older: CopyId,
        extents: &[Extent],
    ) -> Vec<WriteId> {
        let (mut start, length) = self.layout.span(&read.cells);
        let described: u64 = extents.iter().map(|it| u64::from(it.length)).sum();
        assert!((1..=length.into()).contains(&described), "{side}'s dirty bitmap does not fit");
        let mut dirty = Vec::new();
        for extent in extents {
            let bytes = start..start + u64::from(extent.length);
            let cells =
                read.cells.clone().filter(|&it| bytes.contains(&self.layout.bytes(it).start));
            for cell in Vec::from_iter(cells) {
                dirty.push(extent.changed.into());
                if !extent.changed {
                    self.snapshots.unchanged.insert((read.snapshot, older, cell));
                } else if extent.zero {
                    self.saw_in_snapshot(side, read.snapshot, cell, 0);
                }
            }
            start = bytes.end;
        }
        dirty
    }

    fn saw_in_snapshot(&mut self, side: Side, id: CopyId, cell: usize, value: WriteId) {
        let taken = self.snapshots.taken.get_mut(&id).expect("it was listed");
        let first = *taken.cells.entry(cell).or_insert(value);
        assert!(
            first == value,
            "snapshot {id} on {side} has w{value} in cell {cell}, and had w{first}"
        );
        if let Some(objection) = taken.version.objection(cell, value, &self.writes) {
            panic!("snapshot {id} on {side} has {objection}");
        }
    }

    /// Once the snapshots have been read.
    pub(crate) fn check_dirty_bitmaps(&self) {
        for &(newer, older, cell) in &self.snapshots.unchanged {
            let [new, old] = [newer, older].map(|id| self.snapshots.taken[&id].cells.get(&cell));
            let differ = new.zip(old).is_some_and(|(new, old)| new != old);
            assert!(!differ, "a dirty bitmap of {newer} since {older} lacks cell {cell}");
        }
    }
}
