//! The marks that a leader has yet to send, before its feed can start.

use std::ops::Range;

use twinvol_history::Tip;
use twinvol_store::{BlockSet, Room, Set};

use crate::api::Lane;
use crate::meeting::Met;
use crate::out::{Out, Work};
use crate::verdict::{Basis, Verdict, basis};
use crate::versions::Versions;
use crate::wire::Ordered;

/// Slices on their way. A bound keeps heartbeats from queueing behind them.
const MAX_UNACKNOWLEDGED: u32 = 8;
/// Lone writes add marks while the others cross. After this many rounds the rest go all at once.
const MAX_ROUNDS: u32 = 3;

pub(super) struct Marks {
    missing: BlockSet,
    changed: BlockSet,
    changed_is_missing: bool,
    /// Of the lone writes since this round began.
    fresh: BlockSet,
    /// Where marks prove nothing: the block from which those with data have yet to be listed.
    unlisted: Option<u32>,
    /// Blocks with data count as changed: for the peer alone, or on this disk too.
    all_changed: bool,
    is_diverged: bool,
    unacknowledged: u32,
    rounds: u32,
    peers_tip: Tip,
    /// Only if the marks show what the peer lacks.
    pub(super) tally: Option<Tally>,
    untallied: BlockSet,
    /// The tally is made from the map, and is no estimate.
    is_exact: bool,
    /// The peer keeps the changed blocks that it has, and whether it has been told so.
    pub(super) are_kept: bool,
    has_begun: bool,
}

#[derive(Clone, Copy)]
pub(super) struct Tally {
    /// At most so many of the marked blocks hold data.
    pub(super) data_blocks: u64,
    pub(super) holes: u64,
}

impl Marks {
    pub(super) fn new(versions: &Versions, met: &Met) -> Marks {
        let basis = basis(&met.ours, &met.theirs);
        let peers_replica = met.peers_replica.as_ref().filter(|_| met.theirs.has_replica);
        let in_flight = versions.doubt_beyond(peers_replica.unwrap_or(&met.peers_tip));
        let marks_hold = met.ours.changed_covers_volume && met.theirs.changed_covers_volume;
        let go_on = |old| versions.marks_go_on(old, versions.base(), &met.peer);
        let are_kept = marks_hold
            && basis == Basis::Unsent
            && versions.changed().len() > versions.config().slice_blocks
            && met.base_of_peers_replica().is_some_and(go_on);
        let changed = match are_kept {
            true => in_flight.intersection(versions.changed()).union(versions.set(Set::Unsent)),
            false => versions.changed().clone(),
        };
        let is_exact =
            marks_hold && versions.must_count_changed() && !met.has_ample_room(&met.theirs);
        let known_holes = versions.holes_handed_over.filter(|_| are_kept);
        let untallied = if known_holes.is_some() { &changed } else { versions.changed() }.clone();
        let tally = marks_hold.then(|| {
            let tallied = versions.changed().len().saturating_sub(untallied.len());
            let holes = known_holes.unwrap_or(0).min(tallied);
            let in_flight = versions.most_data_among(versions.volume(), &in_flight);
            Tally { data_blocks: in_flight + tallied - holes, holes }
        });
        let changed_is_missing = are_kept || basis != Basis::Unsent;
        let all_changed = !met.ours.changed_covers_volume;
        Marks {
            missing: match changed_is_missing {
                true => in_flight,
                false => versions.set(Set::Unsent).clone().union(&in_flight),
            },
            changed,
            changed_is_missing,
            fresh: BlockSet::new(),
            unlisted: (basis == Basis::AllData || all_changed).then_some(0),
            all_changed,
            is_diverged: matches!(met.verdict, Verdict::Diverged(_)),
            unacknowledged: 0,
            rounds: 0,
            peers_tip: met.peers_tip.clone(),
            tally,
            untallied,
            is_exact,
            are_kept,
            has_begun: false,
        }
    }

    /// They take more than one slice, or wait for the map.
    pub(super) fn are_many(&self, versions: &Versions) -> bool {
        self.is_exact
            || self.unlisted.is_some()
            || versions.changed().len() > versions.config().slice_blocks
    }

    fn is_empty(&self) -> bool {
        [&self.missing, &self.changed, &self.untallied].iter().all(|it| it.is_empty())
            && self.unlisted.is_none()
    }

    /// The writes that both volumes have.
    pub(super) fn common(&self, versions: &Versions) -> Tip {
        versions.history().common(versions.tip(), &self.peers_tip)
    }

    /// The version from which the changed blocks count.
    pub(super) fn base(&self, versions: &Versions) -> Tip {
        if self.all_changed { Tip::default() } else { versions.base().clone() }
    }

    pub(super) fn wrote_alone(&mut self, blocks: Range<u32>) {
        self.fresh.insert_range(blocks);
    }

    pub(super) fn acknowledged(&mut self) {
        self.unacknowledged = self.unacknowledged.saturating_sub(1);
    }

    /// Sends a slice. True if that was the last, after which nothing may be written alone.
    pub(super) fn send_next(&mut self, versions: &mut Versions, out: &mut Out) -> bool {
        let slice_blocks = versions.config().slice_blocks;
        if let Some(tally) = self.tally.as_mut().filter(|_| self.is_exact)
            && !self.untallied.is_empty()
        {
            if let Some([data_blocks, holes]) = versions.take_and_count(&mut self.untallied) {
                tally.data_blocks += data_blocks;
                tally.holes += holes;
                out.resume(Work::Marks);
            }
            return false;
        }
        if self.is_empty() && self.unacknowledged == 0 {
            let is_last = self.fresh.len() <= slice_blocks || self.rounds == MAX_ROUNDS;
            self.next_round();
            if is_last {
                self.send(versions, out, u64::MAX);
                return true;
            }
        }
        if !self.is_empty() && self.unacknowledged < MAX_UNACKNOWLEDGED && self.list(versions) {
            self.send(versions, out, slice_blocks);
            out.resume(Work::Marks);
        }
        false
    }

    fn next_round(&mut self) {
        (self.rounds, self.changed) = (self.rounds + 1, std::mem::take(&mut self.fresh));
        self.untallied = self.changed.clone();
        if !self.changed_is_missing {
            self.missing = self.changed.clone();
        }
    }

    /// Lists a slice of the blocks with data. False if that has to wait for the map, or for room in the log.
    fn list(&mut self, versions: &mut Versions) -> bool {
        let Some(from) = self.unlisted else { return true };
        let is_kept = self.all_changed && self.is_diverged;
        // A disk that cannot even log will soon say so, and end the link.
        if is_kept && versions.room(0) != Room::Yes {
            return false;
        }
        let Some((blocks, next)) = versions.blocks_with_data(versions.volume(), from) else {
            return false;
        };
        self.unlisted = next;
        if self.all_changed { &mut self.changed } else { &mut self.missing }.union_with(&blocks);
        if is_kept {
            versions.count_as_changed(blocks);
        }
        true
    }

    fn send(&mut self, versions: &Versions, out: &mut Out, most_blocks: u64) {
        let [missing, changed, untallied] =
            [&mut self.missing, &mut self.changed, &mut self.untallied]
                .map(|left| left.take_front(most_blocks));
        if let Some(Tally { data_blocks, holes }) = &mut self.tally {
            let with_data = versions.most_data_among(versions.volume(), &untallied);
            *data_blocks += with_data;
            *holes += untallied.len().saturating_sub(with_data);
        }
        if !std::mem::replace(&mut self.has_begun, true) && self.are_kept {
            out.send(Lane::Writes, Ordered::KeepMarks);
        }
        let changed_is_missing = self.changed_is_missing;
        out.send(Lane::Writes, Ordered::Marks { missing, changed, changed_is_missing });
        self.unacknowledged += 1;
    }
}
