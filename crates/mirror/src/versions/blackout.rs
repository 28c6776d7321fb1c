//! A machine that was down may have been rolled back to the moment of a sale, and that sale then passes for
//! a write in flight. So from a meeting before which either node was down, until the pair is level, each copy
//! of writes in flight is marked: it *may hold sales*.

use bytes::Bytes;
use twinvol_store::Record;

use super::catalogue::Listing;
use super::state::Versions;
use crate::notes::BLACKOUT;

/// The salt of such a copy. Every release passes a salt on.
const AFTER_BLACKOUT: u32 = 2;

impl Listing {
    pub(super) fn is_after_blackout(&self) -> bool {
        self.doubt && self.salt == AFTER_BLACKOUT
    }
}

impl Versions {
    /// At a meeting.
    pub(crate) fn hear_of_downtime(&mut self, was_either_down: bool) {
        // After an `accept`, a node no longer counts as down, but its writes are as doubtful as before.
        let is_from_start = |generation| self.found_in_doubt.count_of(generation) > 0;
        if was_either_down
            || self.doubt().iter().any(|it| is_from_start(it.write_number.generation))
        {
            self.set_blackout(true);
        }
    }

    pub(super) fn salt_for_writes_in_flight(&self) -> u32 {
        if self.follows_blackout() { AFTER_BLACKOUT } else { 0 }
    }

    fn follows_blackout(&self) -> bool {
        !self.contents().note(BLACKOUT).is_empty()
    }

    pub(super) fn set_blackout(&mut self, is_on: bool) {
        if self.follows_blackout() != is_on && !self.memo().disk_is_out() {
            let bytes = if is_on { Bytes::from_static(&[1]) } else { Bytes::new() };
            self.log.append(Record::Note { key: BLACKOUT, bytes });
        }
    }
}
