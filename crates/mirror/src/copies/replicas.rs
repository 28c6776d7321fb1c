//! Building this node's own image of a copy that so far only the peer has.
//!
//! The node freezes its volume and then asks the peer where the copy differs from *its* volume.
//! The question travels among the writes, so the peer has by then applied every write that the
//! frozen volume holds, and any block that it does not name is right already. The others become
//! missing, and the resync brings them. A survey that a cut interrupts starts again.

use twinvol_store::{BlockSet, CHUNK_BLOCKS, ImageId, Record, Room, Set, SetOp, View};

use crate::local::Local;
use crate::wire::{CopiesMessage, Survey, require};
use crate::{CopyId, Lane, LinkLoss};

const SLICE_BLOCKS: u64 = 16 << 10;

struct Surveying {
    copy: CopyId,
    image: ImageId,
    /// The chunk to ask about next; `None` while an answer is awaited.
    next_chunk: Option<u32>,
    /// Has arrived, and waits for room in the log. `Some(None)`: the peer has lost the copy too.
    #[expect(clippy::option_option, reason = "the inner one is the message's")]
    answer: Option<Option<Survey>>,
}

pub(crate) struct Replicas {
    /// The blocks that this node was missing when the session began. There its volume says nothing
    /// of the peer's, so its answers to a survey name them all.
    missing_at_start: BlockSet,
    surveying: Option<Surveying>,
    /// Missing blocks of copies that the peer has not yet been asked to send.
    unclaimed: Vec<(CopyId, BlockSet)>,
    /// Copies that the peer has surveyed and not finished claiming, with what was guessed for each.
    awaiting_claim: Vec<(CopyId, u64)>,
    /// Until its survey, what a copy lacks is a guess. These are the guesses that surveys have
    /// replaced, and what they found instead. Both nodes see every claim, so they count alike.
    guessed_blocks: u64,
    found_blocks: u64,
}

impl Replicas {
    pub(crate) fn new(local: &Local) -> Replicas {
        let lacking = local.ledger.copies.iter().filter_map(|copy| {
            let missing = local.set(Set::Missing(View::Image(copy.image?)));
            (!missing.is_empty()).then(|| (copy.listing.id, missing.clone()))
        });
        let has_copies = !local.ledger.copies.is_empty();
        let missing_at_start = if has_copies { local.missing().clone() } else { BlockSet::new() };
        Replicas {
            missing_at_start,
            surveying: None,
            unclaimed: lacking.collect(),
            awaiting_claim: Vec::new(),
            guessed_blocks: 0,
            found_blocks: 0,
        }
    }

    /// What the resync moves in all, given what the two nodes thought they lacked at its start.
    pub(crate) fn corrected(&self, planned_blocks: u64) -> u64 {
        planned_blocks.saturating_add(self.found_blocks).saturating_sub(self.guessed_blocks)
    }

    /// The peer has asked for this many blocks of `copy`.
    pub(crate) fn claimed(&mut self, copy: CopyId, blocks: u64, last: bool) {
        if let Some(at) = self.awaiting_claim.iter().position(|&(id, _)| id == copy) {
            self.found_blocks += blocks;
            if last {
                self.guessed_blocks += self.awaiting_claim.remove(at).1;
            }
        }
    }

    pub(crate) fn can_go_on(&self) -> bool {
        !self.unclaimed.is_empty()
    }

    pub(crate) fn poll(&mut self, local: &mut Local) {
        self.take_answer(local);
        if let Some((copy, blocks)) = self.unclaimed.last_mut() {
            let (slice, last) = (blocks.take_front(SLICE_BLOCKS), blocks.is_empty());
            local.send(Lane::Bulk, CopiesMessage::Claim { copy: *copy, blocks: slice, last });
            self.unclaimed.pop_if(|_| last);
        }
        if self.surveying.is_none()
            && let Some(copy) =
                local.ledger.copies.iter().find(|copy| copy.image.is_none() && !copy.lost)
        {
            let (copy, image) = (copy.listing.id, local.store.freeze());
            // What the volume was missing is not lost to this image: the peer will send it.
            local.transfer(Set::Lost(image), Set::Missing(View::Image(image)));
            self.surveying = Some(Surveying { copy, image, next_chunk: Some(0), answer: None });
        }
        if let Some(Surveying { copy, next_chunk, .. }) = &mut self.surveying
            && local.store.room(0) == Room::Yes
            && let Some(from_chunk) = next_chunk.take()
        {
            local.send(Lane::Writes, CopiesMessage::Survey { copy: *copy, from_chunk });
        }
    }

    /// Answers one slice of the peer's survey.
    pub(crate) fn survey(&mut self, local: &mut Local, copy: CopyId, from_chunk: u32) {
        if self.awaiting_claim.iter().all(|&(id, _)| id != copy) {
            self.awaiting_claim
                .extend(local.ledger.copy(copy).map(|it| (copy, it.guessed_blocks())));
        }
        let survey = local.ledger.copy(copy).and_then(|copy| copy.image).map(|image| {
            let (mut survey, mut chunks) =
                (Survey::default(), from_chunk..local.volume_blocks.div_ceil(CHUNK_BLOCKS));
            while survey.differing.len() + survey.own.len() < SLICE_BLOCKS
                && let Some(chunk) = chunks.next()
            {
                let blocks = chunk * CHUNK_BLOCKS..(chunk + 1) * CHUNK_BLOCKS;
                let absent =
                    [Set::Missing(View::Image(image)), Set::Lost(image)].map(|set| local.set(set));
                for set in absent.into_iter().chain([&self.missing_at_start]) {
                    survey.differing.union_with(&set.within(blocks.clone()));
                }
                survey.differing.union_with(&local.contents().replaced(image, blocks.clone()));
                survey.own.union_with(&local.set(Set::Own(image)).within(blocks));
            }
            Survey { next_chunk: chunks.next(), ..survey }
        });
        local.send(Lane::Bulk, CopiesMessage::Surveyed { copy, survey });
    }

    pub(crate) fn surveyed(
        &mut self,
        local: &mut Local,
        id: CopyId,
        survey: Option<Survey>,
    ) -> Result<(), LinkLoss> {
        let awaited = self.surveying.as_mut().filter(|s| s.copy == id && s.next_chunk.is_none());
        let surveying = awaited.filter(|s| s.answer.is_none()).ok_or(LinkLoss::BadMessage)?;
        if let Some(Survey { differing, own, .. }) = &survey {
            require(local.is_in_volume(differing) && local.is_in_volume(own))?;
        }
        surveying.answer = Some(survey);
        self.take_answer(local);
        Ok(())
    }

    /// There was room when we asked, but a resync may have filled the open commit since, and no
    /// commit may outgrow the ring.
    fn take_answer(&mut self, local: &mut Local) {
        let Some(surveying) = &mut self.surveying else { return };
        let has_room = |_: &mut _| local.store.room(0) == Room::Yes;
        let Some(survey) = surveying.answer.take_if(has_room) else { return };
        let (id, image) = (surveying.copy, surveying.image);
        let missing = Set::Missing(View::Image(image));
        let lost = survey.is_none();
        if let Some(Survey { differing, own, next_chunk }) = survey {
            local.edit(missing, SetOp::Union, differing);
            local.edit(Set::Own(image), SetOp::Union, own);
            surveying.next_chunk = next_chunk;
        }
        if surveying.next_chunk.is_none() {
            self.surveying = None;
            if let Some(copy) = local.ledger.copy_mut(id) {
                self.guessed_blocks += copy.guessed_blocks();
                (copy.image, copy.lost) = ((!lost).then_some(image), lost);
            }
            if local.ledger.copy(id).is_none_or(|copy| copy.lost) {
                local.store.log(Record::Drop(image));
            }
            local.save_ledger();
            self.found_blocks += local.set(missing).len();
            self.unclaimed.push((id, local.set(missing).clone()));
        }
    }

    /// The pair is level, so there will be no more questions.
    pub(crate) fn finish(&mut self) {
        self.missing_at_start = BlockSet::new();
        self.unclaimed.clear();
    }

    pub(crate) fn end(self, local: &mut Local) {
        self.surveying
            .into_iter()
            .for_each(|surveying| local.store.log(Record::Drop(surveying.image)));
    }
}
