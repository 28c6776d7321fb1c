//! One attempt to carry out a decision. The plan is worked out and saved while writes go on, so
//! that the adoption itself is small however many blocks changed.

use twinvol_store::{BlockSet, CHUNK_BLOCKS, Room, Set, SetOp, Ticket};

use super::exchange::{Exchange, SLICE_BLOCKS};
use super::plan::{Marks, Method, Plan};
use super::verdict::Verdict;
use crate::local::Local;
use crate::seat::Seat;
use crate::wire::{Adopted, Proposal};
use crate::{CopyId, LinkLoss};

/// The most stale blocks that are planned again in one go, and so the most that may be left until
/// writes are held. Scattered blocks cost far more each than whole chunks do.
const PATCH_BLOCKS: u64 = 1024;

/// `agreement` has a diagram.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Stage {
    Saving,
    /// The second node has told the first that its plan is saved.
    Prepared,
    /// Writes are held, and those that were under way are finishing.
    Draining,
    /// The peer has been sent the last marks.
    Holding,
    Adopted,
    /// The adoption is durable, and the peer has been told.
    Announced,
}

pub(super) struct Round {
    pub(super) proposal: Proposal,
    pub(super) stage: Stage,
    pub(super) plan: Plan,
    /// The first block that the plan has not reached.
    next_block: Option<u32>,
    /// Blocks whose marks have changed since the plan passed them.
    pub(super) stale: BlockSet,
    /// The commit that the present stage waits for: the plan, the last lone write, or the adoption.
    pub(super) logged: Ticket,
    waits_for_disk: bool,
    pub(super) peer_prepared: bool,
    pub(super) peer_adopted: Option<Adopted>,
    pub(super) copy: Option<CopyId>,
}

impl Round {
    pub(super) fn new(proposal: Proposal) -> Round {
        Round {
            proposal,
            stage: Stage::Saving,
            plan: Plan::default(),
            next_block: Some(0),
            stale: BlockSet::new(),
            logged: Ticket::default(),
            waits_for_disk: false,
            peer_prepared: false,
            peer_adopted: None,
            copy: None,
        }
    }

    /// Lets the lone writes under way be acknowledged first, so that none is acknowledged in a
    /// generation that the node has already left.
    pub(super) fn drain(&mut self, local: &Local) {
        (self.stage, self.logged) = (Stage::Draining, local.store.ticket());
    }

    /// A block that needs force counts as one, since it too takes an operator.
    pub(super) fn finds_overlap(&self) -> bool {
        self.proposal.decision.method == Method::MergeIfDisjoint && !self.plan.obstacles.is_empty()
    }

    fn has_much_left(&self) -> bool {
        self.next_block.is_some() || self.stale.len() > PATCH_BLOCKS
    }

    pub(super) fn can_go_on(&self) -> bool {
        self.has_much_left() && !self.waits_for_disk
    }

    pub(super) fn is_saved(&self, local: &Local) -> bool {
        !self.has_much_left() && local.store.durable() >= self.logged
    }

    /// A full node must not adopt missing blocks: it would trade a whole volume for one that it
    /// cannot complete. Nor may a full winner: it would leave the loser incomplete at the copy's
    /// first block. One batch is enough to start with, as a batch may free what it replaces.
    pub(super) fn can_receive(&self, local: &mut Local, seat: Seat) -> Result<bool, LinkLoss> {
        let copy = if seat == self.proposal.decision.winner { self.plan.copy.len() } else { 0 };
        let missing = usize::try_from(self.plan.missing[seat].len() + copy).unwrap_or(usize::MAX);
        if missing == 0 {
            return Ok(true);
        }
        match local.room(missing.min(local.config.resync_batch_blocks), false) {
            Room::Yes => Ok(true),
            Room::Later => Ok(false),
            // The next flags say that this node is full, and then both refuse for that reason.
            Room::No if matches!(self.proposal.verdict, Verdict::Diverged(_)) => Ok(false),
            Room::No => Err(LinkLoss::DiskFull),
        }
    }

    /// Plans and saves the next slice of the volume, or else of the stale blocks. Says whether it
    /// was the former, which counts as the meeting's progress.
    pub(super) fn save_slice(&mut self, local: &mut Local, exchange: &Exchange) -> bool {
        self.waits_for_disk = local.store.room(0) != Room::Yes;
        if self.waits_for_disk {
            return false;
        }
        let Some(start) = self.next_block else {
            if self.has_much_left() {
                let window = self.stale.take_front(PATCH_BLOCKS);
                self.patch(local, exchange, &window);
            }
            return false;
        };
        let (mut marks, mut end) = ([Marks::default(), Marks::default()], start);
        while end < local.volume_blocks && marks[0].len() + marks[1].len() < SLICE_BLOCKS {
            let chunk = exchange.marks(local, |set| set.within(end..end + CHUNK_BLOCKS));
            marks.iter_mut().zip(&chunk).for_each(|(marks, chunk)| marks.add(chunk));
            end += CHUNK_BLOCKS;
        }
        self.save(local, exchange, &BlockSet::new(), &marks);
        self.stale.remove_range(start..end);
        self.next_block = (end < local.volume_blocks).then_some(end);
        self.logged = local.store.ticket();
        true
    }

    /// Writes are held, so what is stale now is all that will be.
    pub(super) fn save_the_rest(&mut self, local: &mut Local, exchange: &Exchange) {
        assert!(self.next_block.is_none());
        let window = std::mem::take(&mut self.stale);
        self.patch(local, exchange, &window);
    }

    fn patch(&mut self, local: &mut Local, exchange: &Exchange, window: &BlockSet) {
        let marks = exchange.marks(local, |set| set.intersection(window));
        self.save(local, exchange, window, &marks);
    }

    /// Plans for `marks`, in place of what the plan said about `window`, and stages our part of
    /// that.
    fn save(
        &mut self,
        local: &mut Local,
        exchange: &Exchange,
        window: &BlockSet,
        marks: &[Marks; 2],
    ) {
        let part = Plan::new(self.proposal.decision, &exchange.nodes, marks);
        self.plan.replace(window, &part);
        let mut stage = |set, blocks: &BlockSet| {
            let unstaged = local.set(set).intersection(window).without(blocks);
            local.edit(set, SetOp::Subtract, unstaged);
            local.edit(set, SetOp::Union, blocks.clone());
        };
        stage(Set::StagedMissing, &part.missing[exchange.seat]);
        if exchange.seat != self.proposal.decision.winner {
            stage(Set::StagedOwn, &part.copy);
        }
    }
}
