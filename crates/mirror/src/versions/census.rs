//! How many blocks of the volume hold data.
//!
//! Memory has only a bound, which counts the blocks of all versions, and so grows as a replica of a thin volume arrives.
//! If that bound is all that holds a fetch up, a walk through the map finds the true number.

use std::time::Duration;

use twinvol_store::{BlockSet, VersionId};

use super::room::WORTH_ANOTHER_LOOK;
use super::state::Versions;
use super::tally::PART_OF_THE_TIME;

pub(super) struct Census {
    volume: VersionId,
    began: Duration,
    left: BlockSet,
    found: u64,
    /// Since it began. Each of these may have been empty when it was counted.
    pub(super) written: u64,
    /// When the next may begin.
    next: Duration,
}

impl Versions {
    /// As [`Self::most_data_in_volume`], or less if it has been counted.
    pub(super) fn counted_data_in_volume(&self) -> u64 {
        let census = self.space.census.as_ref();
        let census = census.filter(|it| it.volume == self.volume() && it.left.is_empty());
        census.map_or(u64::MAX, |it| it.found + it.written).min(self.most_data_in_volume())
    }

    /// Unless one is under way, or the last still holds.
    pub(super) fn begin_census(&mut self) {
        let (volume, now) = (self.volume(), self.now);
        let is_old = |it: &Census| it.left.is_empty() && it.written > 0 && now >= it.next;
        if self.space.census.as_ref().is_none_or(|it| it.volume != volume || is_old(it)) {
            let left = BlockSet::from(0..self.volume_blocks);
            self.space.census =
                Some(Census { volume, began: now, left, found: 0, written: 0, next: now });
        }
    }

    pub(super) fn go_on_with_census(&mut self) {
        let Some(mut census) = self.space.census.take_if(|it| !it.left.is_empty()) else { return };
        if let Some(slice) = self.take_data(&mut census.left) {
            census.found += slice.found.len();
            let pause = (self.now - census.began) * PART_OF_THE_TIME;
            census.next = self.now + pause.max(WORTH_ANOTHER_LOOK);
        }
        self.space.census = Some(census);
    }
}
