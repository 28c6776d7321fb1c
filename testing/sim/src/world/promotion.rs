//! The oracle knows a replica, or a copy that nobody asked for, only by what it may hold. So it would
//! let the promotion of one show almost anything, and this compares the two directly.

use std::time::Duration;

use twinvol_mirror::{Command, CopyId, Export, Node};

use super::World;
use crate::{CELLS, Side, WriteId};

impl World {
    /// Cuts the link, so that nothing else changes the copy or the volume, and promotes the copy.
    /// Each block of the volume must then read as the copy's did, even after a power loss.
    pub fn promote_and_compare(
        &mut self,
        side: Side,
        copy: CopyId,
        force: bool,
        power_cycle: bool,
    ) {
        self.cut_link();
        let is_idle = self.run_until(Duration::from_secs(3), |world| {
            world.node(side).is_none_or(Node::wants_link) && world.oracle.unanswered(side).is_none()
        });
        if !is_idle {
            return;
        }
        let before = self.read_blocks(side, Export::Copy(copy));
        let command = self.start_command(side, Command::Promote { copy, force });
        self.run_until(Duration::from_secs(1), |world| world.oracle.unanswered(side).is_none());
        if !matches!(self.take_answer(command), Some(Ok(_))) {
            return;
        }
        if power_cycle {
            self.lose_power(side);
            self.start(side);
        }
        let after = self.read_blocks(side, Export::Volume);
        for (block, pair) in before.into_iter().zip(after).enumerate() {
            // The oracle has ruled on each read that failed.
            if let (Some(before), Some(after)) = pair {
                self.coverage.count("promoted", "block compared");
                assert!(
                    before == after,
                    "{side}'s volume differs from the promoted copy in block {block}: {after:?}, not {before:?}"
                );
            }
        }
    }

    /// Each by itself, so that an unreadable block does not hide its neighbours.
    fn read_blocks(&mut self, side: Side, export: Export) -> Vec<Option<Vec<WriteId>>> {
        let blocks = 0..self.layout().blocks.len();
        let reads = blocks.map(|it| self.start_read(side, export, it * CELLS..(it + 1) * CELLS));
        let reads = Vec::from_iter(reads);
        self.run_until(Duration::from_secs(3), |world| world.oracle.unanswered(side).is_none());
        reads.into_iter().map(|read| self.take_outcome(read)?.ok()).collect()
    }
}
