//! How a loss ends, and how both nodes come to say the same of it.
//!
//! - Each node tells the other of its open losses, so both show and log each, whoever found it.
//! - An `accept` gives up exactly the losses that its node shows. The peer hears which those were.
//! - What is given up may come back with a disk, and be lost anew. So each such write has a count
//!   of those turns, and the higher count wins. No old memo can then hide the second loss.

use std::collections::BTreeMap;

use twinvol_history::Tip;

use crate::keeper::{Keeper, Report};
use crate::loss::{
    LossId, LossNews, MAX_ACCEPTED, MAX_LOSSES, MAX_WRITE_OFFS, NotedLoss, WriteOff,
};
use crate::memo::Memo;

impl dyn Keeper {
    fn set_turns(&mut self, id: LossId, turns: u32) {
        assert!(turns >= self.memo().turns(id), "the higher count of turns wins");
        let (memo_number, list) = (self.next_memo_number(), &mut self.memo_mut().write_offs);
        list.retain(|it| it.id != id);
        list.push(WriteOff { id, turns, memo_number });
        list.drain(..list.len().saturating_sub(MAX_WRITE_OFFS));
        self.save_memo();
    }

    /// These are given up from now on, or else have come back.
    pub(crate) fn set_written_off(&mut self, ids: Vec<LossId>, is_given_up: bool) {
        for id in ids {
            if self.memo().is_written_off(id) != is_given_up {
                self.set_turns(id, self.memo().turns(id).saturating_add(1));
            }
        }
    }

    /// An operator accepts every loss so far. That gives up nothing which this node's volume has.
    /// Returns those losses.
    pub fn accept_losses(&mut self) -> Vec<NotedLoss> {
        if !self.keeping().disk_is_out {
            self.find_writes_in(&self.tip().clone());
        }
        let losses = std::mem::take(&mut self.memo_mut().losses);
        self.keeping_mut().loss_revision += 1;
        losses.iter().for_each(|it| self.accept_loss(it.clone()));
        losses
    }

    fn accept_loss(&mut self, accepted: NotedLoss) {
        self.set_written_off(accepted.ids().collect(), true);
        let list = &mut self.memo_mut().accepted;
        list.push(accepted);
        list.drain(..list.len().saturating_sub(MAX_ACCEPTED));
        self.save_memo();
    }

    fn follow_peers_accept(&mut self, accepted: NotedLoss) {
        self.accept_loss(accepted.clone());
        self.report(Report::AcceptedOnPeer(accepted));
    }

    /// A disk has come back with all that these losses were of, accepted or not. Returns them.
    pub(crate) fn withdraw_losses(
        &mut self,
        is_found: impl Fn(&Self, &NotedLoss) -> bool,
    ) -> Vec<NotedLoss> {
        let all = self.memo().losses.iter().chain(&self.memo().accepted);
        let found = Vec::from_iter(all.filter(|it| is_found(self, it)).cloned());
        for it in &found {
            self.memo_mut().losses.retain(|other| other != it);
            self.memo_mut().accepted.retain(|other| other != it);
            self.set_written_off(it.ids().collect(), false);
            self.report(Report::Found(it.clone()));
            self.save_memo();
        }
        found
    }

    /// Ends the losses whose writes `are_back`. One that has more to it stays open, but names those no
    /// longer, or an `accept` would give them up too. Returns all that has been found.
    pub fn find_lost_writes(&mut self, are_back: impl Fn(&Self, &Tip) -> bool) -> Vec<NotedLoss> {
        let mut found =
            self.withdraw_losses(|keeper, it| it.other.is_none() && are_back(keeper, &it.writes));
        for index in 0..self.memo().losses.len() {
            let old = self.memo().losses[index].clone();
            let (back, gone): (Vec<_>, Vec<_>) =
                old.writes.write_numbers().partition(|&it| are_back(self, &Tip::from_iter([it])));
            if back.is_empty() {
                continue;
            }
            let rest = NotedLoss { writes: gone.into_iter().collect(), ..old.clone() };
            let unsaved = self.keeping_mut().losses.iter_mut().filter(|it| **it == old);
            unsaved.for_each(|it| *it = rest.clone());
            self.memo_mut().losses[index] = rest;
            self.set_written_off(back.iter().copied().map(LossId::of_write).collect(), false);
            found.push(NotedLoss { writes: back.into_iter().collect(), ..old });
            self.save_memo();
        }
        found
    }

    /// A working disk has these writes whole. So they are not lost, and are missed anew if they go again.
    pub fn find_writes_in(&mut self, held: &Tip) {
        let all = self.history().unfolded(held);
        let counts =
            BTreeMap::from_iter(all.write_numbers().map(|it| (it.generation.random, it.count)));
        let is_held = |id: &LossId| {
            let (random, count) = id.numbers();
            counts.get(&random).is_some_and(|&it| count <= it)
        };
        self.set_written_off(self.memo().written_off().filter(is_held).collect(), false);
        for it in self.find_lost_writes(|keeper, writes| keeper.history().contains(held, writes)) {
            self.watch_since(it.loss.since_unix_seconds);
            self.hear_peers_watermark(
                &it.writes,
                it.loss.blocks.unwrap_or(self.disk().volume_blocks),
            );
        }
    }

    /// It changes whenever this node has something new to tell.
    pub fn loss_revision(&self) -> u64 {
        self.keeping().loss_revision
    }

    pub fn loss_news(&self) -> LossNews {
        let Memo { losses, accepted, write_offs, .. } = self.memo();
        LossNews {
            open: losses.clone(),
            accepted: accepted.clone(),
            write_offs: write_offs.clone(),
        }
    }

    pub fn memo_number(&self) -> u64 {
        self.memo().number
    }

    /// A memo's number is the time of its saving, by its own machine's clock.
    pub fn has_met_peer_since(&self, its_unix_millis: u64) -> bool {
        self.memo().peers_number >= its_unix_millis
    }

    /// From a hello. Its open losses wait for the session, since this meeting may end them.
    pub fn hear_of_losses_at_meeting(&mut self, news: LossNews, peers_memo_number: u64) {
        self.keeping_mut().has_level_number = false;
        // A write-off that is older than the last meeting, and was not told then, comes from a
        // backup. It cannot give up what that meeting showed to be there, nor a later loss of that.
        let last_met = std::mem::replace(&mut self.memo_mut().peers_number, peers_memo_number);
        for WriteOff { id, turns, memo_number } in news.write_offs.iter().copied() {
            let lost = self.memo().losses.iter().flat_map(|it| it.writes.write_numbers());
            let is_watched = self
                .memo()
                .peers_watermark
                .write_numbers()
                .chain(lost)
                .any(|it| LossId::of_write(it) == id);
            let is_news = turns % 2 == 1 && turns > self.memo().turns(id);
            if is_watched && is_news && memo_number <= last_met {
                self.set_turns(id, turns + 1);
            }
        }
        self.hear_of_losses(LossNews { open: Vec::new(), ..news });
    }

    pub fn hear_of_losses(&mut self, LossNews { open, mut accepted, write_offs }: LossNews) {
        let revision = self.keeping().loss_revision;
        accepted.retain(|it| {
            let is_known = self.memo().accepted.iter().any(|known| known.ids().eq(it.ids()));
            !is_known && !it.ids().all(|id| self.is_accounted_for(id))
        });
        for WriteOff { id, turns, .. } in write_offs {
            if turns > self.memo().turns(id) {
                self.set_turns(id, turns);
            }
        }
        for loss in std::mem::take(&mut self.memo_mut().losses) {
            match self.is_given_up(&loss) {
                true => self.follow_peers_accept(loss),
                false => self.memo_mut().losses.push(loss),
            }
        }
        // These were found and accepted while this node was away, and belong in its log too.
        accepted.retain(|it| self.is_given_up(it));
        for loss in accepted {
            self.report(Report::LostEarlier(loss.clone()));
            if self.lacks(&loss) || self.keeping().disk_is_out {
                self.follow_peers_accept(loss);
            } else {
                // The peer is about to find these writes on this disk.
                self.report(Report::AcceptedOnPeer(loss.clone()));
                self.report(Report::Found(loss));
            }
        }
        for it in open {
            // Both nodes have found these writes gone, and only the peer knows that it was down.
            if let Some(machine) = it.other.filter(|&id| !self.is_accounted_for(id))
                && !(it.writes.is_empty() || it.is_only_possible())
            {
                self.add_machine_to_loss(&it.loss.node, machine, |own| own.writes == it.writes);
            }
            // A full list would take the same report again at each meeting, but must not hide a certain loss.
            let is_worse = !it.is_only_possible() && !self.memo().has_loss();
            if self.memo().losses.len() < MAX_LOSSES || is_worse {
                self.record(it.writes, it.other, it.loss);
            }
        }
        // None of this is news to the peer.
        self.keeping_mut().loss_revision = revision;
    }

    /// The history may have shown since that some of its writes stand for the others.
    fn is_given_up(&self, loss: &NotedLoss) -> bool {
        let writes = self.bounded(&loss.writes);
        writes
            .write_numbers()
            .map(LossId::of_write)
            .chain(loss.other)
            .all(|id| self.memo().is_written_off(id))
    }

    fn lacks(&self, loss: &NotedLoss) -> bool {
        loss.other.is_some() || !self.nowhere(&loss.writes, &[]).is_empty()
    }
}
