//! Makes a map that is all in memory answer "later". See [`Tuning::map_delay`](crate::Tuning::map_delay).

use std::cell::RefCell;
use std::ops::Range;
use std::time::Duration;

use crate::BlockSet;

/// Each block is loaded by itself, and all are forgotten after the first turn that missed none.
#[derive(Default)]
pub(crate) struct Cold {
    delay: Duration,
    loaded: BlockSet,
    wanted: RefCell<BlockSet>,
    loading: Option<(Duration, BlockSet)>,
    /// The owner has had no turn since a load ended.
    has_news: bool,
}

impl Cold {
    pub(crate) fn new(delay: Duration) -> Cold {
        Cold { delay, ..Cold::default() }
    }

    pub(super) fn ask(&self, blocks: Range<u32>) -> bool {
        let is_loaded =
            blocks.is_empty() || self.loaded.count(blocks.clone()) == blocks.len() as u64;
        if !is_loaded {
            self.wanted.borrow_mut().insert_range(blocks);
        }
        is_loaded
    }

    pub(crate) fn poll(&mut self, now: Duration) {
        let (arrived, wanted) = (self.loading.take_if(|it| it.0 <= now), self.wanted.get_mut());
        self.has_news = arrived.is_some();
        match arrived {
            Some((_, blocks)) => self.loaded.union_with(&blocks),
            None if wanted.is_empty() && self.loading.is_none() => self.loaded = BlockSet::new(),
            None => {}
        }
        wanted.subtract(&self.loaded);
        if self.loading.is_none() && !wanted.is_empty() {
            self.loading = Some((now + self.delay, std::mem::take(wanted)));
        }
    }

    pub(crate) fn deadline(&self) -> Option<Duration> {
        let unstarted = (!self.wanted.borrow().is_empty()).then_some(Duration::ZERO);
        self.has_news
            .then_some(Duration::ZERO)
            .or(self.loading.as_ref().map(|it| it.0))
            .or(unstarted)
    }
}
