//! Reading snapshots and their dirty bitmaps. A backup program does that, and no client of the volume.

use std::ops::Range;

use twinvol_mirror::{Command, CopyId, Event, Export, Request, RequestId, SnapshotInfo};

use super::World;
use crate::{CELLS, Side};

impl World {
    /// Its data, or else its changes since each of these.
    pub fn start_snapshot_read(
        &mut self,
        side: Side,
        snapshot: CopyId,
        since: Vec<CopyId>,
        cells: Range<usize>,
    ) -> RequestId {
        let (id, export) = (self.new_id(), Export::Copy(snapshot));
        if !self.shows(side, &cells) || self.is_stopping(side) {
            return id;
        }
        self.trace(format_args!("{side} request {id}: {snapshot} since {since:?} in {cells:?}"));
        let (offset, length) = self.layout().span(&cells);
        self.oracle.read_snapshot(side, id, snapshot, since.clone(), cells);
        let request = match since.is_empty() {
            true => Request::Read { export, offset, length },
            false => Request::Changes { export, since, with_extents: id % 2 == 0, offset, length },
        };
        let sent_after = self.clock(side, self.now);
        self.deliver(side, Event::Request { id, client: u64::MAX, sent_after, request });
        id
    }

    /// Those that it has not given up.
    pub fn snapshots(&self, side: Side) -> Vec<SnapshotInfo> {
        self.node(side)
            .into_iter()
            .flat_map(|it| it.snapshots())
            .filter(|it| !it.given_up)
            .collect()
    }

    pub(super) fn snapshots_before(&self, side: Side, id: CopyId) -> Vec<CopyId> {
        let older = self.snapshots(side).into_iter().take_while(|it| it.id != id);
        older.filter(|it| it.complete).map(|it| it.id).collect()
    }

    /// On a level pair.
    pub(crate) fn read_back_snapshots(&mut self) {
        let [ours, theirs] = Side::BOTH.map(|side| {
            let all = self.node(side).expect("it is connected").snapshots();
            Vec::from_iter(all.into_iter().map(|it| (it.id, it.name)))
        });
        assert_eq!(ours, theirs, "the nodes list different snapshots");
        let blocks = self.layout().blocks.len();
        let step = if blocks > 64 { 64 * CELLS } else { CELLS };
        for side in Side::BOTH {
            for SnapshotInfo { id, complete, .. } in self.snapshots(side) {
                assert!(complete, "{side} is connected, but has yet to fetch snapshot {id}");
                for start in (0..blocks * CELLS).step_by(step) {
                    let cells = self.layout().contiguous(start..start + step);
                    let reads = [Vec::new(), self.snapshots_before(side, id)]
                        .map(|since| self.start_snapshot_read(side, id, since, cells.clone()));
                    reads.into_iter().for_each(|read| _ = self.wait_for(read));
                }
            }
        }
        self.oracle.check_dirty_bitmaps();
    }

    pub(crate) fn release_snapshots(&mut self) {
        for snapshot in self.node(Side::A).expect("it is connected").snapshots() {
            let side = Side::any(&mut self.rng);
            self.command(side, Command::Release(snapshot.id)).expect("a snapshot can be released");
        }
    }
}
