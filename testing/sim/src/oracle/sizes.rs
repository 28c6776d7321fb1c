//! A volume is no larger than an operator has asked for, and no running node's ever shrinks.

use twinvol_mirror::Node;

use crate::Side;

#[derive(Default)]
pub(super) struct Sizes {
    asked: u64,
    /// Each running node has shown this much, or has been said to.
    least: [u64; 2],
}

impl Sizes {
    pub(super) fn ask(&mut self, size_bytes: u64) {
        self.asked = self.asked.max(size_bytes);
    }

    pub(super) fn confirm(&mut self, side: Side, size_bytes: u64) {
        self.least[side] = self.least[side].max(size_bytes);
    }

    pub(super) fn observe(&mut self, side: Side, node: &Node) {
        let allowed = self.least[side]..=self.asked.max(node.identity().size_bytes);
        assert!(
            allowed.contains(&node.size_bytes()),
            "{side} has a wrong size: {}",
            node.size_bytes()
        );
        self.confirm(side, node.size_bytes());
    }

    pub(super) fn stopped(&mut self, side: Side) {
        self.least[side] = 0;
    }
}
