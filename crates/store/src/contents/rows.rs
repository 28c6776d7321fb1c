//! A page's rows and the recent changes, taken together. Lookups and the sweep both see blocks this way.

use std::ops::Range;

use super::bucket::{Answer, Moment, Step};
use super::directory::Age;
use super::recent::Recent;
use crate::VersionId;
use crate::entry::Data;
use crate::page::{Holder, Item};

/// All that is known of one block.
#[derive(Clone, Copy)]
pub(crate) struct Row<'a> {
    pub(crate) block: u32,
    pub(crate) items: &'a [Item],
    /// Of its page.
    pub(crate) age: &'a Age,
    /// Empty only if no recent change concerns it.
    pub(crate) steps: &'a [Step],
}

impl Row<'_> {
    /// The version is one that sees the block.
    #[inline]
    pub(crate) fn data(&self, version: VersionId, moment: &Moment) -> Option<Data> {
        self.data_after(moment.ask(self.steps, version, self.block), moment)
    }

    /// The same for many. Each snapshot adds a version and a step, so the steps are searched only once.
    pub(crate) fn data_of_each(
        self,
        versions: impl Iterator<Item = VersionId>,
        moment: &Moment,
        out: &mut Vec<(VersionId, Option<Data>)>,
    ) {
        if self.steps.len() <= 2 {
            return out.extend(versions.map(|it| (it, self.data(it, moment))));
        }
        let steps = Vec::from_iter(self.steps.iter().filter(|it| it.concerns(self.block)));
        let ask = |version| moment.ask(steps.iter().copied(), version, self.block);
        out.extend(versions.map(|it| (it, self.data_after(ask(it), moment))));
    }

    #[inline]
    fn data_after(&self, recent: Answer, moment: &Moment) -> Option<Data> {
        match (recent, self.items) {
            (Answer::Has(data), _) => data,
            (_, []) => None,
            (_, [only]) => only.data,
            (Answer::AsInPage(version), [most, others @ ..]) => {
                let then = moment.versions.then(version, self.age.newest);
                let is_its = |it: &&Item| matches!(it.holder, Holder::Only(span) if span.has(then, self.age.volume));
                others.iter().find(is_its).unwrap_or(most).data
            }
        }
    }
}

/// The items of some blocks of one segment.
pub(crate) struct Rows {
    pub(crate) blocks: Range<u32>,
    pub(crate) age: Age,
    pub(crate) items: Vec<Item>,
}

impl Rows {
    pub(crate) fn row<'a>(&'a self, recent: &'a Recent, block: u32) -> Row<'a> {
        let items = &self.items[self.items.partition_point(|it| it.block < block)..];
        let items = &items[..items.iter().take_while(|it| it.block == block).count()];
        Row { block, items, age: &self.age, steps: &recent.bucket_of(block).steps }
    }

    /// Visits each block in which some version may have data, in order.
    pub(crate) fn walk(&self, recent: &Recent, visit: impl FnMut(Row)) {
        self.walk_with(&[], recent, visit);
    }

    /// The same, and these blocks too, which are in order.
    pub(crate) fn walk_with(&self, mut more: &[u32], recent: &Recent, mut visit: impl FnMut(Row)) {
        let mut rows = self.items.chunk_by(|a, b| a.block == b.block).peekable();
        let (mut written, age) = (Vec::new(), &self.age);
        for (bucket, part) in recent.within(self.blocks.clone()) {
            let steps = &bucket.steps[..];
            let has_runs = steps.iter().any(|it| !it.runs_in(&part).is_empty());
            written.extend(steps.iter().flat_map(|it| it.puts_in(&part)).map(|it| it.block));
            written
                .extend(more.split_off(..more.partition_point(|&it| it < part.end)).unwrap_or(&[]));
            written.sort_unstable_by(|a: &u32, b| b.cmp(a));
            written.dedup();
            loop {
                let items = rows.next_if(|it| it[0].block < part.end);
                let next = items.map_or(part.end, |it| it[0].block);
                while let Some(block) = written.pop_if(|it| *it < next) {
                    visit(Row { block, items: &[], age, steps });
                }
                let Some(items) = items else { break };
                let is_touched = written.pop_if(|it| *it == next).is_some() || has_runs;
                visit(Row { block: next, items, age, steps: if is_touched { steps } else { &[] } });
            }
        }
    }
}
