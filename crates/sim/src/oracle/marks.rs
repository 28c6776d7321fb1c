//! The bitmaps must cover whatever differs, and not much more.

use twinvol_mirror::Node;
use twinvol_store::{Place, Set, View};

use super::Oracle;
use super::lineage::{Blocks, ELSEWHERE, has};
use super::sight::blocks_in;
use crate::Side;
use crate::content::WriteId;

impl Oracle {
    fn marked(&self, node: &Node, sets: &[Set]) -> Blocks {
        let contents = node.inspect().contents();
        let marked =
            sets.iter().fold(0, |all, &set| all | blocks_in(contents.set(set), &self.layout));
        assert!(
            marked & ELSEWHERE == 0 || self.zeroed_elsewhere,
            "a block that nobody wrote is marked"
        );
        marked
    }

    pub(super) fn check_lone_marks(&self, side: Side, node: &Node) {
        let marked = self.marked(node, &[Set::Changed, Set::SealedChanged]);
        let unmarked = self.nodes[side].disk.now.written_alone & !marked;
        assert!(unmarked == 0, "{side} acknowledged blocks {unmarked:#b} alone, but has no mark");
    }

    pub(crate) fn check_marks(&self, nodes: [&Node; 2]) {
        use Set::{Changed, Doubt, Forgone, Missing, SealedChanged, SealedDoubt, SealedForgone};
        if self.replaced.is_some() {
            return;
        }
        let sets = [
            Changed,
            Doubt,
            Forgone,
            Missing(View::Volume),
            SealedChanged,
            SealedDoubt,
            SealedForgone,
        ];
        let marked = self.marked(nodes[0], &sets) | self.marked(nodes[1], &sets);
        let contents = nodes.map(|node| node.inspect().contents());
        for (index, &block) in self.layout.blocks.iter().enumerate() {
            let [a, b] = contents.map(|contents| match contents.place(View::Volume, block) {
                Place::Slot(entry) => Some(entry.checksum),
                Place::Zero | Place::Missing | Place::Lost => None,
            });
            let in_flight =
                || contents.iter().flat_map(|c| c.unconfirmed()).any(|r| r.contains(&block));
            assert!(a == b || has(marked, index) || in_flight(), "block {block} differs, unmarked");
        }
    }

    /// A write may stay in doubt until later ones have carried its confirmation to both disks. So
    /// it is forgotten after three more, each begun after the one before it was acknowledged.
    pub(super) fn age_writes(&mut self, acknowledged: WriteId) {
        if self.nodes.iter().all(|node| node.sight.connected)
            && self.in_one_session()
            && self.writes[acknowledged].began > self.aged_at
        {
            let open = self.nodes.iter().flat_map(|node| node.requests.values());
            let strays = self.strays.iter().map(|&stray| self.writes[stray].blocks);
            let open = open.filter(|r| r.write.is_some()).map(|r| r.blocks).chain(strays);
            self.recent.rotate_left(1);
            self.recent[3] = open.fold(0, |all, blocks| all | blocks);
            self.aged_at = self.tick;
        }
    }

    pub(super) fn check_resync_size(&mut self, planned_blocks: u64) {
        if self.replaced.is_some() {
            self.recent = [Blocks::MAX; 4];
        }
        let written = self.recent.iter().fold(0, |all, blocks| all | blocks).count_ones();
        assert!(
            planned_blocks <= written.into() || self.zeroed_elsewhere,
            "{planned_blocks} blocks to copy for {written} written"
        );
    }
}
