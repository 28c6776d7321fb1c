//! A limit on the callers of one kind.

use std::sync::atomic::{AtomicUsize, Ordering};

pub(super) struct Places {
    free: AtomicUsize,
}

/// It is free again when this is dropped.
pub(super) struct Place(&'static Places);

impl Places {
    pub(super) const fn new(count: usize) -> Places {
        Places { free: AtomicUsize::new(count) }
    }

    pub(super) fn take(&'static self) -> Option<Place> {
        let taken =
            self.free.fetch_update(Ordering::Relaxed, Ordering::Relaxed, |it| it.checked_sub(1));
        taken.ok().map(|_| Place(self))
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.0.free.fetch_add(1, Ordering::Relaxed);
    }
}
