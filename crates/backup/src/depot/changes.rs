//! Which blocks differ from the base's. Its sums come from its snapshot, or else from the target.
//!
//! Both ways find the same blocks, and so give the same packs. A backup that loses its base's snapshot midway
//! therefore goes on where it was.

use std::iter::Peekable;
use std::ops::Range;
use std::sync::{Mutex, mpsc};
use std::thread::Scope;

use anyhow::Result;

use super::source::{Found, Source};
use crate::format::{self, BLOCK, Digest, SUM};
use crate::packer::Packer;
use crate::sweep::Sweep;

/// How many reads of the base's snapshot may be ahead of the comparison.
const READS_AHEAD: usize = 256;

/// The base's blocks that are not zeros, in order, each with its sum.
type Sums<'a> = Box<dyn Iterator<Item = Result<(u64, Digest)>> + 'a>;

/// The base's sums must come from the target.
#[derive(Debug, thiserror::Error)]
#[error("the last backup's snapshot does not show what has changed")]
pub(super) struct UnusableBase;

/// Stands for the blocks that a reading of changes has named, however it has divided them.
///
/// A node also names blocks that are equal, and which ones depends on its disk. So the readings of the two
/// snapshots may name different blocks, and can be compared only if they do not.
pub(super) struct Named {
    /// Of the smaller snapshot.
    end: u64,
    total: Mutex<Digest>,
}

impl Named {
    pub(super) fn below(end: u64) -> Named {
        Named { end, total: Digest(0).into() }
    }

    pub(super) fn add(&self, blocks: &Range<u64>) {
        let hash = |at: u64| {
            Digest::of_sums(&blake3::hash(&at.min(self.end).to_le_bytes()).as_bytes()[..SUM])
        };
        let mut total = self.total.lock().expect("nothing panics with it");
        *total = total.plus(hash(blocks.end)).minus(hash(blocks.start));
    }

    pub(super) fn total(&self) -> Digest {
        *self.total.lock().expect("nothing panics with it")
    }
}

pub(super) struct Comparison<'a> {
    old: Peekable<Sums<'a>>,
    /// The totals of the sums that it has passed, in the base and in the source.
    pub(super) removed: Digest,
    pub(super) added: Digest,
}

fn each<'a>(batches: impl Iterator<Item = Result<Vec<(u64, Digest)>>> + 'a) -> Comparison<'a> {
    let sums = batches.flat_map(|batch| match batch {
        Ok(sums) => Vec::from_iter(sums.into_iter().filter(|it| it.1 != Digest(0)).map(Ok)),
        Err(error) => vec![Err(error)],
    });
    let old = (Box::new(sums) as Sums).peekable();
    Comparison { old, removed: Digest(0), added: Digest(0) }
}

impl<'a> Comparison<'a> {
    /// For all of the source's data.
    pub(super) fn with_target(mut sweep: Sweep<'a>) -> Comparison<'a> {
        let mut next = move || {
            let Some(stretch) = sweep.next_stretch()? else { return Ok(None) };
            let sums = sweep.top(&stretch)?.unwrap_or_default();
            Ok(Some(stretch.zip(sums.chunks(SUM).map(Digest::of_sums)).collect()))
        };
        each(std::iter::from_fn(move || next().transpose()))
    }

    /// For the blocks at which the snapshots `old` and `new` may differ.
    pub(super) fn with_snapshot(
        scope: &'a Scope<'a, '_>,
        source: &'a impl Source,
        [old, new]: [&'a str; 2],
        named: &'a Named,
    ) -> Comparison<'a> {
        let (batches, received) = mpsc::sync_channel(READS_AHEAD);
        scope.spawn(move || {
            let outcome = source.read(old, Some(new), &mut |blocks, found| {
                named.add(&blocks);
                match found {
                    Found::Data(data) => {
                        let sums = blocks.zip(data.chunks(BLOCK));
                        let sums = sums.map(|(at, block)| (at, format::sum(at, block))).collect();
                        Ok(batches.send(Ok(sums))?)
                    }
                    Found::Zeros => Ok(()),
                    Found::Unreadable => Err(UnusableBase.into()),
                }
            });
            let _unless_nobody_compares_any_more = outcome.map_err(|it| batches.send(Err(it)));
        });
        each(received.into_iter())
    }

    /// The source has zeros from its last block up to `end`.
    pub(super) fn pass_to(&mut self, packer: &mut Packer, end: u64) -> Result<()> {
        while let Some((number, _)) = self.old_before(end)? {
            packer.zero(number..number + 1)?;
        }
        Ok(())
    }

    fn old_before(&mut self, end: u64) -> Result<Option<(u64, Digest)>> {
        let old = self.old.next_if(|it| !matches!(it, Ok((number, _)) if *number >= end));
        Ok(old.transpose()?.inspect(|it| self.removed = self.removed.plus(it.1)))
    }

    pub(super) fn put(&mut self, packer: &mut Packer, first: u64, data: &[u8]) -> Result<()> {
        for (number, block) in (first..).zip(data.chunks(BLOCK)) {
            self.pass_to(packer, number)?;
            let old = self.old_before(number + 1)?.map_or(Digest(0), |it| it.1);
            let new = format::sum(number, block);
            self.added = self.added.plus(new);
            if new != old {
                packer.put(number, block)?;
            }
        }
        Ok(())
    }
}
