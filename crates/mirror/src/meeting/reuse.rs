//! What shows whether equal numbers stand for equal writes.

use minicbor::{Decode, Encode};
use twinvol_history::GenerationId;

use crate::api::LinkLoss;
use crate::versions::{Evidence, MAX_QUESTIONS, Question, Trail, Versions, needs_answer};
use crate::wire::{require, twins};

#[derive(Debug, Encode, Decode)]
#[cbor(map)]
pub(super) struct ReusePart {
    #[n(0)]
    pub(super) trails: Vec<twins::Trail>,
    /// Its disk has sent no write of its own lone generations from this one on.
    #[n(1)]
    pub(super) unsent_since: Option<GenerationId>,
    /// Writes that its memo names and its volume lacks, with their digests.
    #[n(2)]
    pub(super) questions: Vec<Question>,
    /// The receiver's last pulse said that its memo's disk was out.
    #[n(3)]
    pub(super) peers_memo_was_out: Option<bool>,
}

impl ReusePart {
    pub(super) fn new(versions: &mut Versions) -> ReusePart {
        ReusePart {
            trails: versions.trails_to_tell().iter().map(Into::into).collect(),
            unsent_since: versions.unsent_since(),
            questions: versions.questions(),
            peers_memo_was_out: versions.peers_memo_was_out().then_some(true),
        }
    }

    pub(super) fn trails(&self) -> Result<Vec<Trail>, LinkLoss> {
        twins::Trail::all_checked(&self.trails)
    }

    /// Its questions, if the other hello leaves some of them open.
    pub(super) fn open_questions(
        &self,
        other: &ReusePart,
    ) -> Result<Option<&[Question]>, LinkLoss> {
        require(self.questions.len() <= MAX_QUESTIONS)?;
        Ok(needs_answer(&self.questions, &other.trails()?).then_some(&self.questions))
    }
}

/// True if some do not, and it is the peer that must number its writes anew and meet again.
pub(super) fn is_disputed(versions: &mut Versions, peer: &Evidence) -> Result<bool, LinkLoss> {
    if versions.leave_reused_numbers(peer) {
        return Err(LinkLoss::MeetAgain);
    }
    let is_disputed = versions.disputes(peer);
    if !is_disputed {
        versions.hear_of_trails(peer);
    }
    Ok(is_disputed)
}
