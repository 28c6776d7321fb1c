//! Moving millions of entries between maps, a leaf at a time.
//!
//! Taking them one by one costs a search and a shift each, which for a large map is seconds.

use std::ops::Range;

use super::leaf::{Keyed, LEAF_BLOCKS, Leaf, MAX_SPARSE, entry_of, key_of, keyed, pack, unpack};
use super::{BlockMap, key_in_leaf};
use crate::BlockSet;
use crate::block_set::Ascending;

impl Leaf {
    /// Gives each key of `changes`, which are sorted, its entry there, and leaves there what the
    /// key had. `merged` is scratch space.
    fn exchange(&mut self, changes: &mut [Keyed], merged: &mut Vec<Keyed>) {
        let list = match self {
            Leaf::Sparse(list) => list,
            Leaf::Dense(table) => {
                for change in changes {
                    let key = key_of(change);
                    let old = std::mem::replace(&mut table[key], pack(entry_of(*change)));
                    *change = keyed(key, unpack(old));
                }
                return;
            }
        };
        merged.clear();
        let mut rest = list.iter().copied().peekable();
        for change in changes {
            let key = key_of(change);
            while let Some(earlier) = rest.next_if(|held| key_of(held) < key) {
                merged.push(earlier);
            }
            if entry_of(*change).is_some() {
                merged.push(*change);
            }
            *change = rest.next_if(|held| key_of(held) == key).unwrap_or(keyed(key, None));
        }
        merged.extend(rest);
        if merged.len() > MAX_SPARSE {
            *self = Leaf::dense(merged);
        } else {
            list.clear();
            list.reserve_exact(merged.len());
            list.extend_from_slice(merged);
        }
    }

    fn trim(&mut self) {
        if let Leaf::Sparse(list) = self
            && list.len() * 2 < list.capacity()
        {
            *list = list.clone();
        }
    }
}

impl BlockMap {
    /// The blocks of `range` that have an entry.
    pub(crate) fn blocks(&self, range: Range<u32>) -> BlockSet {
        let mut blocks = Ascending::default();
        self.visit(range, |block, _| blocks.push(block));
        blocks.finish()
    }

    /// The two maps trade what they have for `blocks`, be it nothing. Returns the blocks for which
    /// this one had nothing. It is quick only if neither is being scanned.
    pub(crate) fn exchange(&mut self, other: &mut BlockMap, blocks: &BlockSet) -> BlockSet {
        let mut had_nothing = Ascending::default();
        if self.is_scanning() || other.is_scanning() {
            for block in blocks.iter() {
                let old = self.set(block, other.get(block));
                other.set(block, old);
                if old.is_none() {
                    had_nothing.push(block);
                }
            }
            return had_nothing.finish();
        }
        let (mut changes, mut merged) = (Vec::new(), Vec::new());
        blocks.for_each_chunk(|chunk| {
            for blocks in chunk.chunk_by(|a, b| a / LEAF_BLOCKS == b / LEAF_BLOCKS) {
                let index = blocks[0] / LEAF_BLOCKS;
                let (ours, theirs) = (self.leaf_mut(index), other.leaf_mut(index));
                let keys = blocks.iter().map(|&block| key_in_leaf(block));
                changes.clear();
                match theirs {
                    // The usual case, in which there is nothing to merge.
                    Leaf::Sparse(list) if list.iter().map(key_of).eq(keys.clone()) => {
                        changes.append(list);
                    }
                    _ => {
                        changes.extend(keys.map(|key| keyed(key, None)));
                        theirs.exchange(&mut changes, &mut merged);
                    }
                }
                ours.exchange(&mut changes, &mut merged);
                let empty =
                    blocks.iter().zip(&changes).filter(|(_, old)| entry_of(**old).is_none());
                empty.for_each(|(&block, _)| had_nothing.push(block));
                match theirs {
                    Leaf::Sparse(list) if list.is_empty() && changes.len() <= MAX_SPARSE => {
                        changes.retain(|old| entry_of(*old).is_some());
                        list.reserve_exact(changes.len());
                        list.extend_from_slice(&changes);
                    }
                    _ => theirs.exchange(&mut changes, &mut merged),
                }
                ours.trim();
                theirs.trim();
            }
        });
        had_nothing.finish()
    }

    /// Moves the entries of `blocks` to a map of their own.
    pub(crate) fn split_off(&mut self, blocks: &BlockSet) -> BlockMap {
        let mut taken = BlockMap::default();
        self.exchange(&mut taken, blocks);
        taken
    }

    /// Moves every entry to a new map. A scan that is under way stays here, and must not need them.
    pub(crate) fn take_all(&mut self) -> BlockMap {
        BlockMap { groups: std::mem::take(&mut self.groups), scan: None }
    }
}
