//! Hashes that are too many for memory meet in a sorter. These keep most of the needless ones out of it.

use std::hash::{DefaultHasher, Hash, Hasher};

pub(crate) const HASH_DIGITS: usize = 16;
pub(crate) const REPEATS: usize = 33;
const SIEVE_BYTES: usize = 16 << 20;
const RECENT_HASHES: usize = 1 << 18;

pub(crate) fn hash(what: impl Hash) -> u64 {
    let mut hasher = DefaultHasher::new();
    what.hash(&mut hasher);
    hasher.finish()
}

fn slot(hash: u64, slots: usize) -> usize {
    usize::try_from(hash % slots as u64).expect("it is below a usize")
}

/// A set of a fixed size, which may also have hashes that were never added.
#[derive(Default)]
pub(crate) struct Sieve(Vec<u8>);

impl Sieve {
    pub(crate) fn add(&mut self, hash: u64) {
        self.0.resize(SIEVE_BYTES, 0);
        self.0[slot(hash / 8, SIEVE_BYTES)] |= 1 << (hash % 8);
    }

    pub(crate) fn may_have(&self, hash: u64) -> bool {
        self.0.get(slot(hash / 8, SIEVE_BYTES)).is_some_and(|it| it & (1 << (hash % 8)) != 0)
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

/// Spares the sorter most repeats of a common hash. The first `REPEATS` always reach it.
pub(crate) struct Recent(Vec<(u64, usize)>);

impl Recent {
    pub(crate) fn new() -> Recent {
        Recent(vec![(0, 0); RECENT_HASHES])
    }

    pub(crate) fn admits(&mut self, hash: u64) -> bool {
        let seen = &mut self.0[slot(hash, RECENT_HASHES)];
        *seen = (hash, if seen.0 == hash { seen.1 + 1 } else { 0 });
        seen.1 < REPEATS
    }
}
