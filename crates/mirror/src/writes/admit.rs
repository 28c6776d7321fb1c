//! The first stage: a write joins the queue, and stays there while it would pass another, or too
//! many are under way.

use twinvol_history::Tip;
use twinvol_store::BlockSet;

use super::pieces::Pieces;
use super::state::Writes;
use super::tries::Tries;
use super::write::Write;
use crate::api::RequestError;
use crate::change::{Span, overlap};
use crate::origin::Origin;
use crate::out::Out;
use crate::versions::{MAX_DOUBT, Versions};
use crate::wire::{Forwarded, Label};

/// How many writes that are held up another may pass. Each is looked at again for each that passes.
const MOST_PASSED: usize = 128;

impl Writes {
    pub(crate) fn push(&mut self, versions: &Versions, out: &mut Out, origin: Origin, span: Span) {
        let applied = self.applied.iter().filter_map(|it| it.write.as_ref());
        let under_way = self.queue.iter().chain(self.forwarded.values()).chain(applied);
        let pieces = self.company.pieces_for(out.now, &span, under_way.map(|it| &it.span));
        self.admit(versions, out, Write { pieces, ..Write::new(origin, span, out.now) });
    }

    /// For zeros that take up to so much room.
    pub(crate) fn push_allocation(
        &mut self,
        versions: &Versions,
        out: &mut Out,
        origin: Origin,
        span: Span,
        promised_bytes: u64,
    ) {
        let pieces = Pieces::promising(promised_bytes);
        self.admit(versions, out, Write { pieces, ..Write::new(origin, span, out.now) });
    }

    pub(crate) fn push_forwarded(
        &mut self,
        versions: &Versions,
        out: &mut Out,
        label: Label,
        tries: Tip,
        span: Span,
        forwarded: Forwarded,
    ) {
        let write = Write::new(Origin::Peer(label.number), span, out.now);
        let date = self.dating.take_date(label.number);
        let (unjudged, label, tries) = (Some(forwarded), Some(label), Tries::of(tries));
        let is_trial = forwarded.is_trial;
        self.admit(versions, out, Write { unjudged, date, label, tries, is_trial, ..write });
    }

    fn admit(&mut self, versions: &Versions, out: &mut Out, write: Write) {
        if !write.span.fits(versions.volume_blocks(), write.origin.client().is_none()) {
            write.origin.reply_to_write(out, Err(RequestError::OutOfRange));
        } else if write.span.is_empty() {
            write.origin.reply_to_write(out, Ok(Tip::default()));
        } else {
            self.company.note(out.now, &write.span.blocks());
            self.queue.push_back(Box::new(write));
        }
    }

    pub(crate) fn count_under_way(&self) -> usize {
        self.applied.len() + self.forwarded.len()
    }

    /// Half of what can be in doubt, so that one cut never makes the next session's writes wait. A lone
    /// write's trail then still has its digest when the memo names it.
    pub(super) fn has_most_in_flight(&self) -> bool {
        self.applied.len() >= MAX_DOUBT / 2
    }

    /// A cut would leave more in doubt than can be remembered, and the rest would count as written by
    /// this side, whose clients write nothing. So the follower's wait for its switch, which ends all
    /// doubt. If that takes too long it goes on alone, and leads next.
    pub(super) fn has_most_in_doubt(&self, versions: &Versions) -> bool {
        versions.doubt().len() + self.applied.len() >= MAX_DOUBT
            && versions.changed().is_empty()
            && self.queued_clients().next().is_none()
    }

    /// With its position. A client may take long to be seen, so writes to other blocks pass those
    /// that wait behind its own. None passes a write that is made again.
    pub(super) fn next_in_queue(&self) -> Option<(usize, &Write)> {
        let mut held = BlockSet::new();
        for (position, write) in self.queue.iter().enumerate().take(MOST_PASSED + 1) {
            let blocks = write.pieces.blocks_left(&write.span);
            if !held.intersects(blocks.clone()) && self.in_the_way_of(write).next().is_none() {
                return (!self.would_overtake(write)).then_some((position, &**write));
            } else if write.is_again || write.is_trial {
                break;
            }
            held.insert_range(blocks);
        }
        None
    }

    fn would_overtake(&self, write: &Write) -> bool {
        self.in_the_way_of(write).next().is_some()
            || self.would_pass_trial(write)
            || self.reserver_against(write).is_some()
    }

    pub(super) fn in_the_way_of(&self, write: &Write) -> impl Iterator<Item = &Write> {
        let blocks = write.span.blocks();
        (self.parked.values().map(Box::as_ref))
            .filter(move |it| it.keeps_its_place() && overlap(&it.span.blocks(), &blocks))
    }

    /// Writes may be waiting behind one whose client, on either node, has yet to be seen.
    pub(crate) fn is_held_up(&self) -> bool {
        self.dating.owes_answers() || self.queue.front().is_some_and(|it| self.would_overtake(it))
    }
}
