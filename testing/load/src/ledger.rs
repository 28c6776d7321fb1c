//! The record of writes: what each block may hold, given what its writer was told.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Exchange, Job, Outcome, Tag, now};

/// An acknowledged write.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Written {
    pub tag: Tag,
    /// The times mean nothing to another process.
    #[serde(skip)]
    pub sent: Duration,
    #[serde(skip)]
    pub answered: Duration,
}

/// For writes of whole blocks, of which each block has one in flight at most.
/// The maps are trees, because a hash table would pause a load whenever it grew.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Ledger {
    /// The last one of each block. All other blocks began as zeros.
    acknowledged: BTreeMap<u64, Written>,
    /// Sent since then, oldest first. They may or may not have taken effect.
    unanswered: BTreeMap<u64, Vec<Tag>>,
}

impl Ledger {
    /// Only needed for a job whose end may never be [noted](Self::note).
    pub fn note_sent(&mut self, job: &Job) {
        for (block, tag) in job.written() {
            let unanswered = self.unanswered.entry(block).or_default();
            if !unanswered.contains(&tag) {
                unanswered.push(tag);
            }
        }
    }

    pub fn note<Note>(&mut self, exchange: &Exchange<Note>) {
        if exchange.outcome != Outcome::Acknowledged {
            return self.note_sent(&exchange.job);
        }
        for (block, tag) in exchange.job.written() {
            let written = Written { tag, sent: exchange.sent, answered: exchange.ended };
            self.acknowledged.insert(block, written);
            self.unanswered.remove(&block);
        }
    }

    pub fn acknowledged(&self) -> &BTreeMap<u64, Written> {
        &self.acknowledged
    }

    pub fn last_acknowledged(&self, block: u64) -> Tag {
        self.acknowledged.get(&block).map_or(Tag::ZEROS, |written| written.tag)
    }

    /// All that have been written to, in order.
    pub fn blocks(&self) -> Vec<u64> {
        let mut all =
            Vec::from_iter(self.acknowledged.keys().chain(self.unanswered.keys()).copied());
        all.sort_unstable();
        all.dedup();
        all
    }

    /// Fails unless the block may hold `found`.
    pub fn check(&self, block: u64, found: Tag) -> Result<(), Mismatch> {
        match self.unanswered.get(&block) {
            Some(unanswered) if unanswered.contains(&found) => Ok(()),
            _ => Mismatch::compare(block, found, self.last_acknowledged(block)),
        }
    }

    /// As if every write that was sent had been acknowledged.
    pub fn landed(mut self) -> Ledger {
        for (block, tags) in std::mem::take(&mut self.unanswered) {
            let newest = Written { tag: tags[tags.len() - 1], sent: now(), answered: now() };
            self.acknowledged.insert(block, newest);
        }
        self
    }

    pub fn only(mut self, is_kept: impl Fn(&u64) -> bool) -> Ledger {
        self.acknowledged.retain(|block, _| is_kept(block));
        self.unanswered.retain(|block, _| is_kept(block));
        self
    }

    /// Where both know a block, only `later` is believed.
    pub fn overlay(&mut self, later: Ledger) {
        for block in later.blocks() {
            self.acknowledged.remove(&block);
            self.unanswered.remove(&block);
        }
        self.acknowledged.extend(later.acknowledged);
        self.unanswered.extend(later.unanswered);
    }
}

#[derive(Debug)]
pub struct Mismatch {
    block: u64,
    found: Tag,
    wanted: Tag,
}

impl Mismatch {
    pub fn compare(block: u64, found: Tag, wanted: Tag) -> Result<(), Mismatch> {
        if found == wanted { Ok(()) } else { Err(Mismatch { block, found, wanted }) }
    }
}

impl fmt::Display for Mismatch {
    fn fmt(&self, to: &mut fmt::Formatter) -> fmt::Result {
        let Mismatch { block, found, wanted } = self;
        write!(to, "WRONG DATA in block {block}: it holds {found}, not {wanted}")
    }
}

impl std::error::Error for Mismatch {}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Kind;

    fn write(ledger: &mut Ledger, tag: u32, outcome: Outcome) {
        let (job, (sent, ended)) =
            (Job::of_blocks(Kind::Write(Tag(tag)), 3, 2), Default::default());
        ledger.note(&Exchange { job, note: (), sent, ended, outcome, sectors: Vec::new() });
    }

    fn allowed(ledger: &Ledger, block: u64) -> Vec<u32> {
        assert!(ledger.check(block, Tag::GARBAGE).is_err());
        (0..6).filter(|&tag| ledger.check(block, Tag(tag)).is_ok()).collect()
    }

    #[test]
    fn only_the_last_acknowledged_write_or_a_later_unanswered_one_is_allowed() {
        let mut ledger = Ledger::default();
        write(&mut ledger, 1, Outcome::Lost);
        assert_eq!(allowed(&ledger, 4), [0, 1]);
        write(&mut ledger, 2, Outcome::Acknowledged);
        write(&mut ledger, 3, Outcome::Refused(5));
        write(&mut ledger, 4, Outcome::TimedOut);
        assert_eq!(allowed(&ledger, 4), [2, 3, 4]);
        assert_eq!(allowed(&ledger.clone().landed(), 4), [4]);
        write(&mut ledger, 5, Outcome::Acknowledged);
        assert_eq!([2, 3, 4, 5].map(|block| allowed(&ledger, block)), [[0], [5], [5], [0]]);
    }

    #[test]
    fn a_later_ledger_replaces_all_that_was_known_of_its_blocks() {
        let (mut ledger, mut later) = <(Ledger, Ledger)>::default();
        write(&mut ledger, 1, Outcome::Acknowledged);
        write(&mut ledger, 2, Outcome::Lost);
        write(&mut later, 3, Outcome::Acknowledged);
        ledger.overlay(later.only(|block| *block == 4));
        assert_eq!(allowed(&ledger, 3), [1, 2]);
        assert_eq!(allowed(&ledger, 4), [3]);
    }
}
