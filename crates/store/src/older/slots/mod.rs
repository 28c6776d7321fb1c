//! Which slots an older store uses.

mod census;
pub(super) mod check;

use std::ops::Range;

use roaring::RoaringBitmap;

use self::census::Census;
use super::contents::Contents;
use crate::BlockSet;
use crate::block_set::Ascending;
use crate::entry::narrow;

pub(super) struct Slots {
    /// From the first slot to the last that is in use.
    written: Range<u32>,
    /// Those of them that are not.
    free: RoaringBitmap,
}

impl Slots {
    /// Whatever `contents` does not refer to is free. Returns `None` if a slot cannot be one, or
    /// holds two different things: freeing it for one would then overwrite the other.
    pub(super) fn of(contents: &Contents, file: Range<u32>) -> Option<Slots> {
        let threads = (narrow(file.len()) >> 25).clamp(1, 4);
        // A slot may lie beyond a file that was cut short. [`Self::end`] then shows that.
        let (mut free, last) = Census::of(contents, threads).finish(file.start..u32::MAX)?;
        let written = file.start..last.map_or(file.start, |last| last + 1);
        free.remove_range(..written.start);
        free.remove_range(written.end..);
        Some(Slots { written, free })
    }

    /// Runs of slots that are in use, spread over the file, and ending with the last.
    fn sample(&self, runs: usize, length: usize) -> impl Iterator<Item = u32> + '_ {
        const MAX_SKIPPED: usize = 4096;
        let stride = self.written.len().div_ceil(runs).max(1);
        self.written.clone().rev().step_by(stride).flat_map(move |from| {
            let below = (self.written.start..=from).rev().take(stride.min(MAX_SKIPPED));
            below.filter(|&slot| !self.free.contains(slot)).take(length)
        })
    }

    pub(super) fn end(&self) -> u32 {
        self.written.end
    }

    pub(super) fn used_from(&self, first: u32) -> impl Iterator<Item = u32> + '_ {
        (first..self.end()).filter(|&slot| !self.free.contains(slot))
    }

    /// `file` covers all that are in use.
    pub(super) fn unused_in(&self, file: Range<u32>) -> BlockSet {
        let mut among = Ascending::default();
        self.free.iter().for_each(|slot| among.push(slot));
        let mut unused = among.finish();
        unused.insert_range(file.start..self.written.start);
        unused.insert_range(self.end()..file.end);
        unused
    }
}
