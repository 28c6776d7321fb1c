//! Divergence copies: keeping the two nodes' lists the same, and releasing one on both.

mod replicas;

use twinvol_store::{ImageId, Record, Set, SetOp, Ticket, View};

pub(crate) use self::replicas::Replicas;
use crate::ledger::{Copy, Listing};
use crate::local::Local;
use crate::wire::{CopiesMessage, Target, require};
use crate::{Act, Answer, Asker, CommandId, CopyId, Lane, LinkLoss, Notice, Refusal};

/// Each copy slows overwrites a little, and lengthens the ledger.
pub(crate) const MAX_COPIES: usize = 64;

impl Copy {
    /// What a node with no image of this copy is taken to lack, until it has surveyed it.
    fn guessed_blocks(&self) -> u64 {
        self.listing.changed_blocks.max(1)
    }
}

impl Local {
    pub(crate) fn list_copy(&mut self, listing: Listing, image: Option<ImageId>) {
        let Listing { id, node, changed_blocks, .. } = listing.clone();
        self.ledger.copies.push(Copy { listing, image, lost: false });
        self.ledger.copies.sort_by_key(|copy| (copy.listing.ordinal, copy.listing.id));
        self.save_ledger();
        self.audit(Act::Copy {
            copy: id.to_string(),
            writer: node.clone(),
            copy_blocks: changed_blocks,
        });
        self.notice(Notice::CopyMade { id: id.to_string(), node, changed_blocks });
    }

    pub(crate) fn drop_copy(&mut self, id: CopyId) {
        if let Some(at) = self.ledger.copies.iter().position(|copy| copy.listing.id == id) {
            if let Some(image) = self.ledger.copies.remove(at).image {
                self.store.log(Record::Drop(image));
            }
            self.save_ledger();
        }
    }

    /// At the start of a meeting: repeats the releases that the peer has not confirmed, and tells
    /// it of the copies that are left.
    pub(crate) fn announce_copies(&mut self) {
        for id in self.ledger.tombstones.clone() {
            self.send(Lane::Control, CopiesMessage::Release(id, self.ledger.outbox.releaser(id)));
        }
        let listings = self.ledger.copies.iter().map(|copy| copy.listing.clone()).collect();
        self.send(Lane::Control, CopiesMessage::Listings(listings));
    }

    pub(crate) fn learn_copies(&mut self, listings: Vec<Listing>) -> Result<(), LinkLoss> {
        for listing in listings {
            let is_released = self.ledger.tombstones.contains(&listing.id);
            match self.ledger.copy_mut(listing.id) {
                // The disk that had it may be back.
                Some(copy) if copy.lost => {
                    copy.lost = false;
                    self.save_ledger();
                }
                None if !is_released => {
                    // Forks and restored disks can take an honest pair past the limit, but not far.
                    require(self.ledger.copies.len() < 4 * MAX_COPIES && listing.node.len() < 256)?;
                    self.list_copy(listing, None);
                }
                Some(_) | None => {}
            }
        }
        Ok(())
    }

    /// Part of an adoption: each session asks once more for what the peer failed to read.
    pub(crate) fn ask_again_for_unread(&mut self) {
        let images: Vec<_> = self.ledger.copies.iter().filter_map(|copy| copy.image).collect();
        for image in images {
            let unread = Set::Unread(image);
            if !self.set(unread).is_empty() {
                self.combine(Set::Missing(View::Image(image)), SetOp::Union, unread);
                self.combine(Set::Lost(image), SetOp::Subtract, unread);
                self.clear(unread);
            }
        }
    }

    /// `None` for a copy that this node has no image of.
    pub(crate) fn view_of(&self, target: Target) -> Option<View> {
        match target {
            Target::Volume => Some(View::Volume),
            Target::Copy(id) => self.ledger.copy(id)?.image.map(View::Image),
        }
    }

    /// What the peer owes this node, in the volume and in the copies.
    pub(crate) fn lacking_blocks(&self) -> u64 {
        let lacking = |copy: &Copy| match copy.image {
            Some(image) => self.set(Set::Missing(View::Image(image))).len(),
            None if copy.lost => 0,
            None => copy.guessed_blocks(),
        };
        self.ledger.copies.iter().map(lacking).fold(self.missing().len(), u64::saturating_add)
    }

    /// The disk is full. Gives up the next thing that holds no acknowledged write of its own: a
    /// copy's *surroundings*, which are the blocks that the loser did not write, and then the last
    /// whole image if the peer is there to make up for it. Returns false if nothing is left.
    pub(crate) fn give_up_an_image(&mut self, mirroring: bool) -> bool {
        let images =
            self.ledger.copies.iter().filter_map(|copy| Some((copy.listing.id, copy.image?)));
        if let Some((id, image)) =
            images.into_iter().find(|&(_, image)| !self.contents().has_given_up_surroundings(image))
        {
            self.store.log(Record::GiveUpSurroundings(image));
            self.audit(Act::GivenUp { copy: Some(id.to_string()) });
            self.notice(Notice::SurroundingsGivenUp { id: id.to_string() });
        } else if mirroring && self.ledger.whole_image.is_some() {
            self.drop_whole_image();
            self.audit(Act::GivenUp { copy: None });
            self.notice(Notice::WholeImageGivenUp);
        } else {
            return false;
        }
        true
    }
}

/// Releases under way on the present link.
#[derive(Default)]
pub(crate) struct Releases {
    /// Ours, until the peer confirms.
    asked: Vec<(CopyId, CommandId)>,
    /// The peer's, until they are durable here.
    to_confirm: Vec<(Ticket, CopyId)>,
}

impl Releases {
    pub(crate) fn start(&mut self, local: &mut Local, command: CommandId, id: CopyId) {
        let asker = local.asker(command);
        local.ledger.tombstones.push(id);
        local.ledger.outbox.releasing(id, asker.clone());
        Releases::drop(local, id, asker.clone());
        local.send(Lane::Control, CopiesMessage::Release(id, asker));
        self.asked.push((id, command));
    }

    pub(crate) fn asked_by_peer(&mut self, local: &mut Local, id: CopyId, asker: Option<Asker>) {
        Releases::drop(local, id, asker.as_ref().map(Asker::checked));
        self.to_confirm.push((local.store.ticket(), id));
    }

    fn drop(local: &mut Local, id: CopyId, asker: Option<Asker>) {
        if let Some(Copy { listing, .. }) = local.ledger.copy(id) {
            let (writer, copy_blocks) = (listing.node.clone(), listing.changed_blocks);
            local.audit(Act::Release { asker, copy: id.to_string(), writer, copy_blocks });
            local.drop_copy(id);
            local.notice(Notice::CopyReleased { id: id.to_string() });
        }
    }

    pub(crate) fn confirmed(&mut self, local: &mut Local, id: CopyId) {
        local.ledger.tombstones.retain(|tombstone| *tombstone != id);
        local.ledger.outbox.released(id);
        local.save_ledger();
        for (_, command) in self.asked.extract_if(.., |(copy, _)| *copy == id) {
            local.answer_when_durable(command, Answer::Done);
        }
    }

    pub(crate) fn poll(&mut self, local: &mut Local) {
        let durable = local.store.durable();
        for (_, id) in self.to_confirm.extract_if(.., |(ticket, _)| *ticket <= durable) {
            local.send(Lane::Control, CopiesMessage::Released(id));
        }
    }

    pub(crate) fn link_lost(&mut self, local: &mut Local) {
        self.to_confirm.clear();
        self.asked
            .drain(..)
            .for_each(|(_, command)| local.answer(command, Err(Refusal::Interrupted)));
    }
}
