//! The work that a switch or a drop leaves for later: *folding* the volume's layer into the home,
//! and *sweeping* the slots of dropped versions. Both go a slice at a time, and neither is logged.

use super::Contents;
use crate::older::Entry;
use crate::older::block_map::BlockMap;

/// About 100 us of work.
const SLICE_BLOCKS: usize = 256;

/// Takes a slice out of `map`. Returns the block to go on from, unless that was the last.
fn take_slice(map: &mut BlockMap, mut from: u32) -> (Vec<(u32, Entry)>, Option<u32>) {
    let mut entries = Vec::new();
    while entries.len() < SLICE_BLOCKS {
        let Some(next) = map.pop_leaf(from, &mut entries) else { return (entries, None) };
        from = next;
    }
    (entries, Some(from))
}

impl Contents {
    pub(crate) fn is_in_a_dump(&self) -> bool {
        self.home.is_scanning()
    }

    /// Folding waits for a scan of the home, which would have to remember every entry that it moved.
    pub(crate) fn can_tidy(&self) -> bool {
        !self.discarded.is_empty() || (self.unfolded.is_some() && !self.is_in_a_dump())
    }

    /// Does one slice.
    pub(crate) fn tidy(&mut self) {
        if let Some((mut map, from)) = self.discarded.pop() {
            let (entries, next) = take_slice(&mut map, from);
            entries.into_iter().for_each(|(block, entry)| self.free_if_unused(block, Some(entry)));
            self.discarded.extend(next.map(|next| (map, next)));
        } else if let Some(from) = self.unfolded.filter(|_| self.can_tidy()) {
            let layer = self.layers.get_mut(&self.scalars.volume).expect("the volume has a layer");
            let entries;
            (entries, self.unfolded) = take_slice(layer, from);
            for (block, own) in entries {
                self.replace_at_home(block, own.unless_blank());
            }
            if self.unfolded.is_none() {
                // Even empty leaves take memory.
                self.layers.insert(self.scalars.volume, BlockMap::default());
            }
        }
    }

    /// While records are replayed nothing is freed: the free slots are worked out at the end.
    pub(crate) fn forget_freed(&mut self) {
        self.discarded.clear();
        self.freed.clear();
        self.replaced = 0;
    }

    /// The node may have folded further than its log shows, and used the slots that this freed. Once
    /// all is folded, every entry is one that some version can read, and so was never freed.
    pub(crate) fn finish_recovery(&mut self) {
        self.forget_freed();
        while self.can_tidy() {
            self.tidy();
            self.freed.clear();
        }
    }
}
