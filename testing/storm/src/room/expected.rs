//! What each block of a pair's working set may hold. A *place* is an index into that set.

use std::collections::HashMap;

use serde::{Deserialize, Serialize};
use twinvol_drill::content::{Content, SECTORS_PER_BLOCK, Value};
use twinvol_rig::Side;

use crate::plan::{Role, VOLUME_BYTES};

pub(super) const BLOCK_BYTES: u32 = 4096;

/// Scatters the places over the whole volume. An odd factor never maps two to one block.
pub(super) fn offset(place: usize) -> u64 {
    (place as u64 * 0x2790_9e37 * u64::from(BLOCK_BYTES)) % VOLUME_BYTES
}

fn first_sector(place: usize) -> u32 {
    u32::try_from(place).expect("a working set is under 2 TiB") * SECTORS_PER_BLOCK
}

pub(super) fn make(content: Content, place: usize, tag: Value) -> Vec<u8> {
    content.make(tag, first_sector(place), SECTORS_PER_BLOCK)
}

/// A torn block is garbage.
pub(super) fn identify(content: Content, place: usize, data: &[u8]) -> Value {
    let sectors = content.identify(first_sector(place), data);
    if sectors.iter().all(|value| *value == sectors[0]) { sectors[0] } else { Value::GARBAGE }
}

/// What one room's writes allow each place to hold.
#[derive(Serialize, Deserialize)]
pub(super) struct Expected {
    /// Whether the even and the odd places are this room's. Two writers stay on their own places
    /// until the pair has diverged, so that the order of their writes is never in question.
    owns: [bool; 2],
    acknowledged: Vec<Value>,
    /// Since the last acknowledged one. They may or may not have taken effect.
    unanswered: HashMap<usize, Vec<Value>>,
}

impl Expected {
    pub(super) fn new(role: &Role, side: Side) -> Expected {
        let owns = |parity| role.writes[side.index()] && (!role.both_write() || parity == side);
        Expected {
            owns: Side::BOTH.map(owns),
            acknowledged: vec![Value::ZERO; role.blocks],
            unanswered: HashMap::new(),
        }
    }

    pub(super) fn acknowledge(&mut self, place: usize, tag: Value) {
        self.acknowledged[place] = tag;
        self.unanswered.remove(&place);
    }

    pub(super) fn leave_open(&mut self, place: usize, tag: Value) {
        self.unanswered.entry(place).or_default().push(tag);
    }

    /// Fails unless this room's writes allow the place to hold `found`.
    pub(super) fn check(&self, place: usize, found: Value) -> Result<(), String> {
        let wanted = self.acknowledged[place];
        let is_anothers = wanted == Value::ZERO && !self.owns[place % 2];
        let allowed = found == wanted
            || self.unanswered.get(&place).is_some_and(|open| open.contains(&found))
            || (is_anothers && found != Value::GARBAGE);
        if allowed { Ok(()) } else { Err(mismatch(place, found, wanted)) }
    }
}

pub(super) fn mismatch(place: usize, found: Value, wanted: Value) -> String {
    let name = |value| match value {
        Value::ZERO => "zeros".to_owned(),
        Value::GARBAGE => "garbage".to_owned(),
        Value(tag) => format!("write {tag}"),
    };
    format!("byte {} holds {}, not {}", offset(place), name(found), name(wanted))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_last_acknowledged_write_or_a_later_unanswered_one_is_allowed() {
        let (acknowledged, unanswered) = (vec![Value::ZERO; 4], HashMap::new());
        let mut expected = Expected { owns: [true, false], acknowledged, unanswered };
        let allowed = |expected: &Expected, place| {
            Vec::from_iter((0..5).filter(|&tag| expected.check(place, Value(tag)).is_ok()))
        };
        assert_eq!(allowed(&expected, 0), [0]);
        expected.acknowledge(0, Value(1));
        expected.leave_open(0, Value(2));
        assert_eq!(allowed(&expected, 0), [1, 2]);
        expected.acknowledge(0, Value(3));
        assert_eq!(allowed(&expected, 0), [3]);

        assert_eq!(allowed(&expected, 1).len(), 5);
        assert!(expected.check(1, Value::GARBAGE).is_err());
        expected.acknowledge(1, Value(4));
        assert_eq!(allowed(&expected, 1), [4]);
    }
}
