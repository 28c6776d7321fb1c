//! The part of a node's durable state that moves with every write: which writes each version has,
//! and what its marks are counted from.
//!
//! Each claim here is about this disk alone, so it stays true whatever happens to the peer's:
//! - A write of the volume that `base` lacks has its blocks in `Changed`, or is in `tail` or `doubt`.
//! - The same goes for `told` and `Unsent`.
//! - The replica is the version that its tip names, except for its `Missing` blocks.
//!
//! It is one note in the store: the whole state, followed by the [`Step`]s since.

use std::cell::LazyCell;
use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;

use serde::{Deserialize, Serialize};
use twinvol_history::{GenerationId, History, Tip, WriteNumber};
use twinvol_store::{BlockSet, VersionId};

use crate::api::CopyId;

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Progress {
    /// The volume's writes.
    pub(crate) tip: Tip,
    /// Writes that both volumes were known to have.
    pub(crate) base: Tip,
    /// After a promotion, `base` is a copy that the peer's volume may never have been.
    pub(crate) base_before_promotion: Option<Tip>,
    /// Writes that the peer was known to have, or to know that it is missing.
    pub(crate) told: Tip,
    /// Mirrored writes that the peer has not confirmed yet, oldest first.
    pub(crate) tail: VecDeque<Mirrored>,
    /// The tails of earlier sessions, until it is known what became of them.
    pub(crate) doubt: Vec<Doubt>,
    pub(crate) replica: Option<Replica>,
    /// The last write of each generation that is being written in. Steps name them by position.
    pub(crate) open: Vec<WriteNumber>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Mirrored {
    pub(crate) write_number: WriteNumber,
    pub(crate) blocks: Range<u32>,
    /// It goes into the peer's volume, not only its replica.
    pub(crate) common: bool,
}

/// A mirrored write that was in flight when its session ended.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Doubt {
    pub(crate) write_number: WriteNumber,
    pub(crate) blocks: Range<u32>,
    pub(crate) common: bool,
    pub(crate) finding: Finding,
}

/// What the first meeting after it showed. It is kept, since the peer may fetch the write later.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Finding {
    None,
    /// The peer had it nowhere. A crash and a rollback leave the same bytes, so if it is ever
    /// replaced, its blocks go into a doubt copy.
    InFlight,
    /// They are in one, or the peer has made it again.
    Kept,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Replica {
    pub(crate) version: VersionId,
    pub(crate) tip: Tip,
    /// The version from which its changed blocks count.
    pub(crate) base: Tip,
    /// The peer's, as it last told us.
    pub(crate) doubt: Vec<Doubt>,
    /// Its missing blocks were chosen without marks. Most are right already, so the resync compares
    /// hashes before it sends any.
    pub(crate) by_hash: bool,
    /// Its name, should it be listed as a copy.
    pub(crate) id: CopyId,
    pub(crate) created_unix_seconds: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Step {
    /// The next write of an open generation, made alone.
    Alone(u8),
    /// One that goes into the volume, and waits for the peer.
    Mirrored { open: u8, blocks: Range<u32>, common: bool },
    /// One of the peer's that goes into the replica.
    Replicated(u8),
    /// One that goes into the volume and the replica.
    Through { open: u8, blocks: Range<u32> },
    /// The peer has so many more of the tail.
    Confirmed(usize),
}

pub(crate) fn blocks_of<'a>(doubt: impl IntoIterator<Item = &'a Doubt>) -> BlockSet {
    let mut blocks = BlockSet::new();
    doubt.into_iter().for_each(|write| blocks.insert_range(write.blocks.clone()));
    blocks
}

/// The oldest generation with a write of `ours` that `theirs` lacks, other than those `excused`.
pub(crate) fn first_beyond<'a>(
    history: &History,
    ours: &Tip,
    theirs: &Tip,
    excused: impl Iterator<Item = &'a Doubt>,
) -> Option<GenerationId> {
    let key = |WriteNumber { generation, count }| (generation, count);
    // Each turn of a divergence asks this, and thousands of writes may be excused.
    let most = excused.size_hint().1.map_or(u64::MAX, |it| it as u64);
    let excused = LazyCell::new(|| BTreeSet::from_iter(excused.map(|it| key(it.write_number))));
    let runs = history.beyond(ours, theirs);
    let unexcused = runs.filter(|(id, counts)| {
        // What came before a forgotten generation is unknown, so its writes stand for that too.
        let hides_parents = history.get(*id).is_none() && *counts.start() == 1;
        hides_parents
            || counts.end() - counts.start() >= most
            || !counts.clone().all(|count| excused.contains(&(*id, count)))
    });
    unexcused.last().map(|(id, _)| id)
}

impl Mirrored {
    fn in_doubt(&self) -> Doubt {
        let Mirrored { write_number, blocks, common } = self.clone();
        Doubt { write_number, blocks, common, finding: Finding::None }
    }
}

impl Progress {
    pub(crate) fn from_bytes(bytes: &[u8]) -> Option<Progress> {
        if bytes.is_empty() {
            return Some(Progress::default());
        }
        let (mut progress, mut rest) = postcard::take_from_bytes::<Progress>(bytes).ok()?;
        while !rest.is_empty() {
            let step;
            (step, rest) = postcard::take_from_bytes(rest).ok()?;
            progress.step(&step)?;
        }
        Some(progress)
    }

    pub(crate) fn is_sound(&self, volume_blocks: u32) -> bool {
        let replica = self.replica.iter();
        let doubt = self.doubt.iter().chain(replica.clone().flat_map(|replica| &replica.doubt));
        let mut blocks = doubt.map(|it| &it.blocks).chain(self.tail.iter().map(|it| &it.blocks));
        [&self.tip, &self.base, &self.told]
            .into_iter()
            .chain(replica.flat_map(|it| [&it.tip, &it.base]))
            .chain(&self.base_before_promotion)
            .all(Tip::is_sound)
            && blocks.all(|blocks| blocks.end <= volume_blocks)
    }

    /// `None` if the step does not fit the state.
    pub(crate) fn step(&mut self, step: &Step) -> Option<()> {
        match *step {
            Step::Alone(open) => {
                let write_number = self.next_in(open)?;
                self.tip.add(write_number);
            }
            Step::Mirrored { open, ref blocks, common } => {
                let write_number = self.next_in(open)?;
                self.tip.add(write_number);
                self.tail.push_back(Mirrored { write_number, blocks: blocks.clone(), common });
            }
            Step::Replicated(open) => {
                let write_number = self.next_in(open)?;
                self.replica.as_mut()?.tip.add(write_number);
            }
            Step::Through { open, ref blocks } => {
                self.step(&Step::Mirrored { open, blocks: blocks.clone(), common: true })?;
                self.replica.as_mut()?.tip.add(self.tail.back()?.write_number);
            }
            Step::Confirmed(writes) => {
                for _ in 0..writes {
                    let Mirrored { write_number, common, .. } = self.tail.pop_front()?;
                    self.told.add(write_number);
                    if common {
                        self.base.add(write_number);
                    }
                }
            }
        }
        Some(())
    }

    fn next_in(&mut self, open: u8) -> Option<WriteNumber> {
        let last = self.open.get_mut(usize::from(open))?;
        last.count = last.count.checked_add(1)?;
        Some(*last)
    }

    pub(crate) fn position_of(&self, generation: GenerationId) -> Option<u8> {
        self.open.iter().position(|open| open.generation == generation)?.try_into().ok()
    }

    /// After a cut or a start. No generation goes on, and the tail is in doubt.
    pub(crate) fn interrupt(&mut self) {
        self.open.clear();
        self.doubt_tail();
    }

    pub(crate) fn doubt_tail(&mut self) {
        self.doubt.extend(self.tail.drain(..).map(|it| it.in_doubt()));
    }

    /// What would be in doubt after a cut now.
    pub(crate) fn unconfirmed(&self) -> Vec<Doubt> {
        self.doubt.iter().cloned().chain(self.tail.iter().map(Mirrored::in_doubt)).collect()
    }

    /// Both volumes have `common`, and all else that this one has is in the tail.
    pub(crate) fn rebase(&mut self, common: Tip) {
        (self.base, self.told) = (common.clone(), common);
        self.base_before_promotion = None;
        self.doubt.clear();
        self.tail.iter_mut().for_each(|write| write.common = true);
    }

    pub(super) fn shorten(&mut self, history: &History) {
        let replica = self.replica.iter_mut().map(|replica| &mut replica.tip);
        for tip in [&mut self.tip, &mut self.base, &mut self.told].into_iter().chain(replica) {
            *tip = history.shortened(tip);
        }
    }
}
