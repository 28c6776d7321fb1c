//! What the sweep sees of the rest of the store.

use std::time::Duration;

use crate::contents::Contents;
use crate::contents::directory::Segment;
use crate::deposits::Deposits;
use crate::io::Io;
use crate::log::commit::{Commits, Cut};
use crate::map::cache::Cache;
use crate::reads::Reads;
use crate::repairs::Repairs;
use crate::rules::Rule;
use crate::space::Space;
use crate::tuning::Paging;

pub(crate) struct Parts<'a> {
    pub(crate) now: Duration,
    pub(crate) paging: &'a Paging,
    pub(crate) contents: &'a Contents,
    pub(crate) commits: &'a Commits,
    pub(crate) reads: &'a Reads,
    pub(crate) repairs: &'a Repairs,
    pub(crate) cache: &'a Cache,
    pub(crate) space: &'a mut Space,
    pub(crate) deposits: &'a mut Deposits,
    pub(crate) io: &'a mut Io,
}

impl Parts<'_> {
    pub(super) fn cut(&self) -> &Cut {
        let durable = self.commits.unvouched.back();
        durable
            .filter(|_| Rule::SweepOnlyWhatIsVouchedFor.is_broken())
            .unwrap_or(&self.commits.vouched)
    }

    pub(super) fn is_untidy(&self, segment: &Segment) -> bool {
        segment.has_vacancies
            || (!segment.own_items.is_empty() && segment.age.drops < self.cut().versions.drops)
            || (self.contents.recent.counts.runs > 0
                && self.contents.recent.has_runs_before(self.cut().at, segment.blocks.clone()))
    }
}
