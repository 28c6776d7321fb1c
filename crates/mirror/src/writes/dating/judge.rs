//! Whether a write's client still waits for it, where it could land on a newer write.
//!
//! `late` and `unseen` know when that is so. The write is then parked until its client has been
//! seen, or until the follower that forwarded it has answered.

use std::ops::Range;
use std::time::Duration;

use twinvol_store::Set;

use super::Question;
use super::clocks::Clocks;
use super::late::Judgement;
use super::unseen::Rivals;
use crate::api::{ClientId, Lane, LinkLoss, RequestError};
use crate::change::overlap;
use crate::durability::FeedPlace;
use crate::origin::Origin;
use crate::out::{Out, Work};
use crate::versions::Versions;
use crate::wire::{ClientMessage, micros};
use crate::writes::state::Writes;
use crate::writes::write::{Write, longest_trim};

/// What may wait for a write, besides other writes.
#[derive(Clone, Copy)]
pub(crate) struct Waiters<'a> {
    /// Whether a read of those blocks waits, other than that client's.
    pub(crate) others_read: &'a dyn Fn(&Range<u32>, Option<ClientId>) -> bool,
    pub(crate) is_deciding: bool,
    pub(crate) is_stopping: bool,
}

/// What is about to be done with a write.
#[derive(Clone, Copy)]
pub(in crate::writes) struct Attempt {
    pub(in crate::writes) forwards: bool,
    /// It changes nothing, and so cannot land on a newer write.
    pub(in crate::writes) has_taken_effect: bool,
    /// Otherwise it is about to fail anyway.
    pub(in crate::writes) has_room: bool,
}

impl Writes {
    /// Gives the write back, cut to its first piece, unless it has been refused or parked.
    pub(in crate::writes) fn vet(
        &mut self,
        versions: &Versions,
        out: &mut Out,
        mut write: Box<Write>,
        attempt: Attempt,
    ) -> Option<Box<Write>> {
        let judgement = self.judge(&mut write, attempt.forwards);
        // What has been tried is tried again as it was.
        if write.origin.client().is_some() && !write.is_again {
            write.pieces.split(&mut write.span, longest_trim(versions));
        }
        let unseen = &self.dating.unseen;
        match judgement {
            _ if attempt.has_taken_effect || !attempt.has_room => return Some(write),
            Judgement::Apply => return Some(write),
            Judgement::Refuse => self.finish(out, write, Err(RequestError::Overtaken)),
            Judgement::Ask => {
                let token = write.origin.token().expect("it was forwarded");
                let age = out.now.saturating_sub(unseen.all_begun_by(out.now, &write.vetting));
                out.send(Lane::Writes, ClientMessage::Ask { token, age_micros: micros(age) });
                self.park(write);
            }
            Judgement::Wait => {
                write.vetting.wait(unseen.latest(out.now));
                self.reserve_if_contested(&write);
                self.park(write);
            }
        }
        None
    }

    fn judge(&self, write: &mut Write, forwards: bool) -> Judgement {
        (write.vetting.waits_since, write.vetting.is_left_to_leader) = (None, false);
        match (write.origin, write.unjudged.take()) {
            (Origin::Client(caller), _) => {
                let left = write.pieces.blocks_left(&write.span);
                match self.dating.late.judge_own(caller.sent_after, write.span.blocks()) {
                    Judgement::Apply => {
                        match self.dating.unseen.rivals(caller, &left, &mut write.vetting) {
                            Rivals::None => Judgement::Apply,
                            // A wait here would not stop the leader's writes, so the next would wait too.
                            Rivals::Leaders if forwards => {
                                write.vetting.is_left_to_leader = true;
                                write.pieces.cuts_data = false;
                                Judgement::Apply
                            }
                            Rivals::Leaders | Rivals::Any => {
                                // The first question may come of nothing but an idle client.
                                write.pieces.cuts_data &= write.vetting.contests == 0;
                                write.vetting.waits_from = self.dating.seen;
                                Judgement::Wait
                            }
                        }
                    }
                    judgement => judgement,
                }
            }
            (_, Some(mut forwarded)) => {
                let blocks = write.span.blocks();
                forwarded.is_late &=
                    write.date.is_none_or(|date| self.dating.unseen.may_be_newer(date, &blocks));
                self.dating.late.judge_forwarded(forwarded, blocks)
            }
            (_, None) => Judgement::Apply,
        }
    }

    /// A new link has brought its first message.
    pub(crate) fn first_heard(&mut self, now: Duration) {
        (self.dating.clocks, self.dating.next_date) = (Clocks::new(now), None);
    }

    pub(crate) fn greeted(&mut self, peer_linked_at: Option<Duration>) {
        self.dating.clocks.theirs = peer_linked_at.unwrap_or_default();
    }

    /// See [`ClientMessage::Dated`].
    pub(crate) fn date_next(&mut self, token: u64, date: Duration) {
        self.dating.next_date = Some((token, date));
    }

    /// The process has started, or an operator has put another volume in this one's place.
    pub(crate) fn date_volume(&mut self, now: Duration) {
        self.dating.unseen.date_volume(now);
    }

    /// This node has stood still until `now`, in a session whose leader may have written alone meanwhile.
    pub(crate) fn make_late(&mut self, now: Duration) {
        self.dating.late.stood_still(now);
    }

    /// Some queued write is from before that time, and the leader would not be told that it is late.
    pub(crate) fn would_pass_for_timely(&self, time: Duration) -> bool {
        let mut dates = self.queue.iter().filter_map(|it| it.caller()).map(|it| it.sent_after);
        dates.any(|sent_after| sent_after < time && !self.dating.late.is_late(sent_after))
    }

    /// This node has led a level pair up to that place, and follows from there on.
    pub(crate) fn follow_from(&mut self, place: Option<FeedPlace>) {
        self.dating.seen = place;
    }

    /// The other way round. `has_only_followed`: since the meeting.
    pub(crate) fn lead(&mut self, has_only_followed: bool) {
        self.dating.seen = None;
        if has_only_followed {
            self.dating.late.contest_nothing();
        }
    }

    /// On a follower: the leader writes alone no more.
    pub(crate) fn has_seen_feed(&self) -> bool {
        self.dating.seen.is_some()
    }

    /// The process has not run for so long that its clients may have turned to the peer.
    pub(crate) fn woke(&mut self, now: Duration, stood_for: Duration) {
        self.dating.late.woke(now, stood_for);
    }

    pub(in crate::writes) fn expire_late(&mut self, now: Duration) {
        let Writes { dating, queue, parked, forwarded, applied, .. } = self;
        dating.late.expire(now, |time| {
            let unapplied = queue.iter().chain(parked.values()).chain(forwarded.values());
            let writes = unapplied.chain(applied.iter().filter_map(|it| it.write.as_ref()));
            writes.filter_map(|it| it.caller()).any(|it| it.sent_after < time)
        });
    }

    /// The volume is about to become the replica, or a merge with it.
    pub(crate) fn switching(&mut self, versions: &Versions, now: Duration) {
        let replica = versions.replica().expect("it is whole");
        self.dating.late.switching(now, versions.set(Set::Changed(replica)));
        self.dating.unseen.lost_track(now);
    }

    /// See [`crate::Event::ClientSeen`]. The writes that waited for that are judged again.
    pub(crate) fn client_seen(&mut self, client: ClientId, at: Duration) {
        self.dating.unseen.set(client, Some(at));
        let waited = self.parked.extract_if(.., |_, it| {
            let waits = it.caller().filter(|it| it.client == client).zip(it.vetting.waits_since);
            waits.is_some_and(|(caller, since)| !self.dating.unseen.may_have_gone_by(caller, since))
        });
        Vec::from_iter(waited).into_iter().rev().for_each(|(_, write)| self.requeue(write));
    }

    /// See [`crate::Event::ClientParting`].
    pub(crate) fn client_parts(&mut self, client: ClientId) {
        self.dating.unseen.parts(client);
    }

    /// See [`crate::Event::ClientCannotBeAsked`]. One that the leader has asked about goes first.
    pub(crate) fn fail_one_unseen(&mut self, out: &mut Out, client: ClientId) {
        let asked = self.put_off_for(client).next().map(|question| question.token);
        let waits = |_: &u64, it: &mut Box<Write>| {
            it.origin.client() == Some(client) && it.vetting.waits_since.is_some()
        };
        if let Some(write) = asked.and_then(|token| self.forwarded.get_mut(&token)) {
            write.is_abandoned = true;
            return;
        }
        let parked = self.parked.extract_if(.., waits).next();
        if let Some((_, write)) = parked {
            self.finish(out, write, Err(RequestError::Abandoned));
        }
    }

    /// The leader's questions that cannot be answered until this client is seen.
    fn put_off_for(&self, client: ClientId) -> impl Iterator<Item = &Question> {
        self.dating.to_answer.iter().filter(move |it| {
            let write = self.forwarded.get(&it.token).filter(|write| !write.is_abandoned);
            let caller = write.and_then(|it| it.caller()).filter(|caller| caller.client == client);
            caller.is_some_and(|caller| self.dating.unseen.may_have_gone_by(caller, it.about))
        })
    }

    /// See [`crate::Node::driver_holds_back`].
    pub(crate) fn driver_holds_back(&mut self, sent_after: Duration) {
        self.dating.unseen.hold_back(sent_after);
    }

    pub(crate) fn asks_what_is_held_back(&self) -> bool {
        self.dating.unseen.is_due_for_review()
    }

    pub(crate) fn link_read(&mut self, now: Duration, by: Duration) {
        self.dating.unseen.link_read(now, by);
        let Writes { dating, queue, parked, forwarded, applied, .. } = self;
        let unapplied = queue.iter().chain(parked.values()).chain(forwarded.values());
        let writes = unapplied.chain(applied.iter().filter_map(|it| it.write.as_ref()));
        dating.unseen.keep_for(writes.filter_map(|it| Some(it.caller()?.sent_after)));
        self.dating.clocks.link_read(by);
        let new = self.queue.iter_mut().rev().take_while(|it| it.vetting.arrived_by.is_none());
        new.for_each(|write| write.vetting.arrived_by = Some(by));
    }

    /// Each with since when it waits for its client, and whether anything waits behind it.
    pub(crate) fn waits_to_see(
        &self,
        client: ClientId,
        waiters: Waiters,
    ) -> impl Iterator<Item = (Duration, bool)> {
        let is_its = move |it: &Write| it.origin.client() == Some(client);
        // A client can be asked only a few times between two replies, and the leader may need those for a
        // write that it has. That one's reply will ask for the rest, unless a decision waits for them.
        let can_wait = move |it: &Write| {
            !(it.is_again || it.pieces.has_begun()) && self.forwarded.values().any(|it| is_its(it))
        };
        let parked = self.parked.values().filter(move |it| is_its(it) && !can_wait(it));
        parked
            .filter_map(move |it| Some((it.vetting.waits_since?, self.holds_up(it, waiters))))
            .chain(self.put_off_for(client).map(|it| (it.heard, true)))
    }

    /// Whatever can wait for a parked write must be named here, or a dead client holds it up for long.
    fn holds_up(&self, write: &Write, waiters: Waiters) -> bool {
        let (blocks, caller) = (write.span.blocks(), write.caller());
        let is_interrupted =
            self.interrupted.iter().any(|(id, _)| caller.is_some_and(|it| it.id == *id));
        waiters.is_stopping
            || self.queue.front().is_some_and(|next| {
                overlap(&next.span.blocks(), &blocks) || self.reserver_against(next).is_some()
            })
            || (is_interrupted && (waiters.others_read)(&blocks, write.origin.client()))
            || (waiters.is_deciding && (is_interrupted || write.pieces.has_begun()))
    }

    /// On a follower: the feed has brought a write of the leader's own clients.
    pub(crate) fn leader_wrote(&mut self, now: Duration, blocks: Range<u32>) {
        self.dating.late.peer_wrote(blocks.clone());
        self.dating.unseen.leader_wrote(now, blocks);
    }

    /// On a follower: the leader asks whether this write is still awaited.
    pub(crate) fn asked(&mut self, token: u64, age: Duration) {
        self.dating.asked.push((token, age));
    }

    /// On a follower that has `seen` so many writes of the feed. The driver looks at the clients
    /// before it reads the link, so only the next turn knows who was still there after this one's news.
    pub(crate) fn end_turn(&mut self, out: &mut Out, seen: Option<FeedPlace>) {
        // The leader has written alone until the feed began, and no longer asks because of that.
        if self.dating.seen.is_none() && seen.is_some() {
            self.dating.unseen.lost_track(out.now);
        }
        self.dating.seen = seen;
        for question in std::mem::take(&mut self.dating.to_answer) {
            let Question { token, heard, about, is_put_off } = question;
            if let Some(write) =
                self.forwarded.get_mut(&token).filter(|it| it.tries.write_numbers().is_empty())
                && let Some(caller) = write.caller()
            {
                write.is_overtaken =
                    self.dating.late.was_overtaken_in_pause(caller.sent_after, write.span.blocks());
            }
            let awaited =
                self.forwarded.get(&token).filter(|it| !it.is_abandoned && !it.is_overtaken);
            let caller = awaited.and_then(|it| it.caller());
            if caller.is_some_and(|caller| self.dating.unseen.may_have_gone_by(caller, about)) {
                if let Some(write) = self.forwarded.get_mut(&token).filter(|_| !is_put_off) {
                    write.pieces.cuts_data &= write.vetting.contests == 0;
                    write.vetting.contests += 1;
                }
                self.dating.to_answer.push(Question { is_put_off: true, ..question });
                continue;
            }
            let is_awaited = awaited.is_some();
            let put_off = if is_put_off { out.now.saturating_sub(heard) } else { Duration::ZERO };
            self.for_clients = self.for_clients.max(put_off);
            let put_off_micros = micros(put_off);
            out.send(Lane::Writes, ClientMessage::Awaited { token, is_awaited, put_off_micros });
        }
        self.answer_calls(out);
        out.resume_if(!self.dating.asked.is_empty(), Work::Writes);
        let heard = self.dating.unseen.latest(out.now);
        self.dating.to_answer.extend(self.dating.asked.drain(..).map(|(token, age)| Question {
            token,
            heard,
            about: heard.saturating_sub(age),
            is_put_off: false,
        }));
    }

    pub(crate) fn answered(
        &mut self,
        out: &mut Out,
        token: u64,
        is_awaited: bool,
        put_off: Duration,
    ) -> Result<(), LinkLoss> {
        self.for_clients = self.for_clients.max(put_off);
        let found =
            self.parked.extract_if(.., |_, write| write.origin.token() == Some(token)).next();
        let (_, write) = found.ok_or(LinkLoss::BadMessage)?;
        if is_awaited {
            self.requeue(write);
        } else {
            self.finish(out, write, Err(RequestError::Abandoned));
        }
        Ok(())
    }
}
