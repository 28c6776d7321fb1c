//! What each block of a pair's working set may hold. A *place* is an index into that set.

use serde::{Deserialize, Serialize};
use twinvol_load::{BLOCK_BYTES, Ledger, Mismatch, Tag};
use twinvol_rig::Side;

use crate::plan::{Role, VOLUME_BYTES};

/// Scatters the places over the whole volume. An odd factor never maps two to one block, and keeps
/// even ones even.
pub(super) fn block_at(place: usize) -> u64 {
    place as u64 * 0x2790_9e37 % (VOLUME_BYTES / BLOCK_BYTES as u64)
}

/// What one room's writes allow each block to hold.
#[derive(Serialize, Deserialize)]
pub(super) struct Expected {
    /// Whether the even and the odd blocks are this room's. Two writers stay on their own blocks
    /// until the pair has diverged, so that the order of their writes is never in question.
    owns: [bool; 2],
    pub ledger: Ledger,
}

impl Expected {
    pub(super) fn new(role: &Role, side: Side) -> Expected {
        let owns = |parity| role.writes[side.index()] && (!role.both_write() || parity == side);
        Expected { owns: Side::BOTH.map(owns), ledger: Ledger::default() }
    }

    /// Fails unless this room's writes allow the block to hold `found`.
    pub(super) fn check(&self, block: u64, found: Tag) -> Result<(), Mismatch> {
        let is_ours = self.owns[usize::from(block % 2 == 1)]
            || self.ledger.last_acknowledged(block) != Tag::ZEROS;
        if is_ours || found == Tag::GARBAGE { self.ledger.check(block, found) } else { Ok(()) }
    }
}

#[cfg(test)]
mod tests {
    use twinvol_load::{Job, Kind};

    use super::*;

    #[test]
    fn the_other_rooms_block_may_hold_any_write_until_this_room_writes_it() {
        let mut expected = Expected { owns: [true, false], ledger: Ledger::default() };
        let allowed = |expected: &Expected, place| {
            Vec::from_iter((0..5).filter(|&tag| expected.check(block_at(place), Tag(tag)).is_ok()))
        };
        assert_eq!(allowed(&expected, 2), [0]);
        assert_eq!(allowed(&expected, 1).len(), 5);
        assert!(expected.check(block_at(1), Tag::GARBAGE).is_err());
        expected.ledger.note_sent(&Job::of_blocks(Kind::Write(Tag(4)), block_at(1), 1));
        expected.ledger = expected.ledger.landed();
        assert_eq!(allowed(&expected, 1), [4]);
    }
}
