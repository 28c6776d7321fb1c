//! Small things that many messages need.

use std::time::Duration;

use crate::api::LinkLoss;

/// The first half of a BLAKE3 hash.
pub(crate) type Hash = [u8; 16];

pub(crate) fn hash(data: &[u8]) -> Hash {
    *blake3::hash(data).as_bytes().first_chunk().expect("a hash has 32 bytes")
}

pub(crate) fn micros(time: Duration) -> u64 {
    u64::try_from(time.as_micros()).unwrap_or(u64::MAX)
}

/// For the checks that a message must pass before it is acted on.
pub(crate) fn require(valid: bool) -> Result<(), LinkLoss> {
    if valid { Ok(()) } else { Err(LinkLoss::BadMessage) }
}
