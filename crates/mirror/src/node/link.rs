//! The peer's side of a node: messages in, heartbeats out, and what a lost link sets off.

use std::time::Duration;

use super::{Node, Phase};
use crate::meeting::Meeting;
use crate::wire::{CopiesMessage, Message};
use crate::{Effect, Lane, LinkId, LinkLoss, Notice, Whose};

const HEARTBEATS_PER_TIMEOUT: u32 = 7;
/// A peer that closed the link may be back at once. It gets this many heartbeats' time before our
/// first lone write, which might otherwise make a divergence out of a hiccup.
const GRACE_HEARTBEATS: u32 = 2;

impl Node {
    pub(super) fn link_up(&mut self, link: LinkId) {
        self.local.link = Some(link);
        self.phase = Phase::Meeting(Box::new(Meeting::new(&self.local)));
        (self.last_heard, self.next_heartbeat) =
            (self.local.now, self.local.now + self.heartbeat());
    }

    /// Repairs, peeks and releases work during a meeting too, since a diverged pair stays in one.
    /// All else belongs to one phase.
    pub(super) fn receive(&mut self, message: Message) -> Result<(), LinkLoss> {
        let (local, has_peer) = (&mut self.local, self.phase.has_peer());
        match (message, &mut self.phase) {
            (Message::Repair(message), _) if has_peer => self.reader.receive(local, message)?,
            (Message::Peek(message), _) if has_peer => {
                self.peeks.receive(local, &mut self.reader, message)?
            }
            (Message::LimitResync(limit), _) => local.resync_limit = limit,
            (Message::Copies(CopiesMessage::Release(id, asker)), _) if has_peer => {
                self.releases.asked_by_peer(local, id, asker)
            }
            (Message::Copies(CopiesMessage::Released(id)), _) if has_peer => {
                self.releases.confirmed(local, id)
            }
            (Message::Copies(CopiesMessage::Listings(listings)), Phase::Meeting(_)) if has_peer => {
                local.learn_copies(listings)?;
            }
            (Message::Working(work), Phase::Meeting(meeting)) => meeting.peer_worked(work),
            (Message::Meeting(message), Phase::Meeting(meeting)) => {
                meeting.receive(local, message)?;
                // The very next message may belong to the session.
                self.start_mirroring();
            }
            (message, Phase::Mirroring(session)) => {
                session.receive(local, &mut self.reader, &mut self.writes, message)?
            }
            (_, Phase::Alone | Phase::Meeting(_)) => return Err(LinkLoss::BadMessage),
        }
        Ok(())
    }

    pub(super) fn serve_peer(&mut self) -> Result<(), LinkLoss> {
        self.releases.poll(&mut self.local);
        if let Phase::Meeting(meeting) = &mut self.phase {
            self.writes.complete(&mut self.local, None);
            meeting.poll(&mut self.local)?;
            self.start_mirroring();
        }
        match self.phase.session() {
            Some(session) => session.take_in(&mut self.local, &mut self.reader, &mut self.writes),
            None => Ok(()),
        }
    }

    fn start_mirroring(&mut self) {
        if let Phase::Meeting(meeting) = &mut self.phase
            && let Some(session) = meeting.finish(&mut self.local)
        {
            self.phase = Phase::Mirroring(Box::new(session));
        }
    }

    pub(super) fn heartbeat(&self) -> Duration {
        self.local.config.link_timeout / HEARTBEATS_PER_TIMEOUT
    }

    pub(super) fn send_heartbeat_if_due(&mut self) {
        if self.local.now < self.next_heartbeat {
            return;
        }
        self.next_heartbeat = self.local.now + self.heartbeat();
        let message = match &self.phase {
            Phase::Alone => return,
            Phase::Meeting(meeting) => Message::Working(meeting.work_done()),
            Phase::Mirroring(session) => Message::Lacking(session.lacks(&self.local)),
        };
        self.local.send(Lane::Control, message);
    }

    /// Every way of losing the link ends here. Does nothing if there is none.
    pub(super) fn lose_link(&mut self, cause: LinkLoss) {
        let Some(link) = self.local.link.take() else { return };
        self.local.effects.push(Effect::DropLink(link));
        let (mut was_mirroring, mut writes_in_flight) = (false, 0);
        let had_peer = self.phase.has_peer();
        match std::mem::replace(&mut self.phase, Phase::Alone) {
            Phase::Alone => {}
            Phase::Meeting(meeting) => meeting.end(&mut self.local),
            Phase::Mirroring(mut session) => {
                // What both disks are known to have needs no second try.
                self.writes.complete(&mut self.local, Some(&mut session));
                session.end(&mut self.local);
                (was_mirroring, writes_in_flight) = (true, self.writes.interrupt());
                self.reads.restart();
                self.local.counters.separations_total += 1;
            }
        }
        self.reader.link_lost(&mut self.local);
        self.releases.link_lost(&mut self.local);
        self.peeks.give_up(&mut self.local, Whose::Peers);
        self.local.notice(Notice::LinkLost { cause, was_mirroring, writes_in_flight });
        if had_peer {
            self.local.audit_cut(cause, was_mirroring);
        }

        let now = self.local.now;
        self.local.too_full_to_mirror |= cause == LinkLoss::DiskFull;
        match cause {
            // A node that has written alone cannot be overwritten, so it has nothing to wait for.
            LinkLoss::Paused if !self.local.has_written_alone() => self.look_for_peer(),
            // A peer that keeps connecting and failing must not hold a write for ever.
            LinkLoss::Closed | LinkLoss::DiskFull | LinkLoss::BadMessage
                if self.writes.oldest_queued().is_none_or(|since| {
                    was_mirroring || now < since + self.local.config.peer_search
                }) =>
            {
                self.grace_until = now + GRACE_HEARTBEATS * self.heartbeat();
            }
            _ => {}
        }
        self.looking_until.take_if(|until| now >= *until);
    }
}
