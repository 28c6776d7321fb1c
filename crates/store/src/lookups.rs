//! Counts work, so that a test can bound that of a turn without a clock.

use std::cell::Cell;

thread_local! {
    static LOOKUPS: Cell<u64> = const { Cell::new(0) };
}

/// How many entries of any map this thread has read. Only a build with debug assertions counts them.
pub fn lookups() -> u64 {
    LOOKUPS.get()
}

pub(crate) fn count_lookup() {
    if cfg!(debug_assertions) {
        LOOKUPS.set(LOOKUPS.get() + 1);
    }
}
