//! The replica's last writes, of which the source has yet to say that no start of it drops them.
//!
//! They are consecutive in one generation, and none of them has been confirmed. So each is in flight. It is one
//! note in the store, a list of [`Step`]s, which move in the commit that holds the write. An earlier release
//! passes over it, and takes every write of the replica for one that the source has had.

use std::collections::VecDeque;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use twinvol_history::WriteNumber;
use twinvol_memo::Unnamed;
use twinvol_store::{Record, Store};

use crate::notes::{self, EARLY};

/// With this many bytes the note is written anew.
const MOST_BYTES: usize = 16 << 10;

#[derive(Serialize, Deserialize)]
pub(crate) enum Step {
    /// Those so far are forgotten, and the next follows this write.
    After(WriteNumber),
    Wrote(Range<u32>),
    /// The source has named so many more.
    Named(usize),
    /// Their feed has ended, so none will be confirmed. Without this, only the memo knows the last that was named.
    Ended,
}

#[derive(Default)]
pub(crate) struct Early {
    /// The write before the first.
    named: Option<WriteNumber>,
    blocks: VecDeque<Range<u32>>,
    weight: u64,
    has_ended: bool,
    /// The steps that the note lacks.
    unsaved: Vec<u8>,
}

impl Early {
    pub(crate) fn from_bytes(mut bytes: &[u8]) -> Option<Early> {
        let mut early = Early::default();
        while !bytes.is_empty() {
            let step;
            (step, bytes) = postcard::take_from_bytes(bytes).ok()?;
            early.take(step)?;
        }
        Some(early)
    }

    pub(crate) fn len(&self) -> usize {
        self.blocks.len()
    }

    /// The sum of their [weights](Self::weight).
    pub(crate) fn blocks(&self) -> u64 {
        self.weight
    }

    /// An empty write counts as one block.
    pub(crate) fn weight(blocks: &Range<u32>) -> u64 {
        blocks.len().max(1) as u64
    }

    pub(crate) fn has_ended(&self) -> bool {
        self.has_ended
    }

    /// `None` if there are none.
    pub(crate) fn unnamed(&self) -> Option<Unnamed> {
        let after = self.named.filter(|_| self.len() > 0)?;
        Some(Unnamed { after, writes: self.len() as u64 })
    }

    /// Oldest first.
    pub(crate) fn writes(&self) -> impl Iterator<Item = (WriteNumber, Range<u32>)> {
        let numbers = self.named.into_iter().flat_map(|named| {
            (1..).map(move |nth| WriteNumber { count: named.count + nth, ..named })
        });
        numbers.zip(self.blocks.iter().cloned())
    }

    pub(crate) fn push(&mut self, write: WriteNumber, blocks: Range<u32>) {
        let before = WriteNumber { count: write.count - 1, ..write };
        if self.len() == 0 {
            self.step(Step::After(before));
        }
        assert!(self.unnamed().is_none_or(|it| it.last() == before), "early writes are in a row");
        self.step(Step::Wrote(blocks));
    }

    /// Returns the last of them.
    pub(crate) fn name(&mut self, writes: usize) -> Option<WriteNumber> {
        (writes > 0).then(|| self.step(Step::Named(writes))).and(self.named)
    }

    pub(crate) fn end(&mut self) {
        if self.len() > 0 && !self.has_ended {
            self.step(Step::Ended);
        }
    }

    fn step(&mut self, step: Step) {
        notes::append(&step, &mut self.unsaved);
        self.take(step).expect("a step that is made fits");
    }

    fn take(&mut self, step: Step) -> Option<()> {
        match step {
            Step::After(write) => {
                (self.named, self.weight, self.has_ended) = (Some(write), 0, false);
                self.blocks.clear();
            }
            Step::Wrote(blocks) => {
                self.named?.count.checked_add(self.len() as u64 + 1)?;
                self.weight += Early::weight(&blocks);
                self.blocks.push_back(blocks);
            }
            Step::Named(writes) => {
                (writes <= self.len()).then_some(())?;
                self.named.as_mut()?.count += writes as u64;
                self.weight -=
                    self.blocks.drain(..writes).map(|it| Early::weight(&it)).sum::<u64>();
            }
            Step::Ended => self.has_ended = true,
        }
        Some(())
    }

    pub(super) fn flush(&mut self, store: &mut Store) {
        if self.unsaved.is_empty() {
            return;
        }
        let (mut bytes, saved) = (self.unsaved.clone(), store.contents().note(EARLY));
        self.unsaved.clear();
        if self.len() > 0 && saved.len() < MOST_BYTES {
            return store.log_lazily(Record::Append { key: EARLY, bytes: bytes.into() });
        }
        bytes.clear();
        if let Some(Unnamed { after, .. }) = self.unnamed() {
            let writes = self.blocks.iter().cloned().map(Step::Wrote);
            let steps = [Step::After(after)].into_iter().chain(writes);
            let steps = steps.chain(self.has_ended.then_some(Step::Ended));
            steps.for_each(|step| notes::append(&step, &mut bytes));
        }
        if saved != bytes {
            store.log_lazily(Record::Note { key: EARLY, bytes: bytes.into() });
        }
    }
}
