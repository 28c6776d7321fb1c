//! What each turn does, in order. It takes in completions and the peer's confirmations, starts and answers
//! requests, and keeps the lease and the hold, on which those depend. The steps of a write are the [`Path`]'s.
//!
//! Nothing else runs here, but for the calls of [`Node::tend`], which in a level pair with only clients
//! at work find nothing due.

use super::state::{Node, Phase};
use super::tend::{AFTER_FEED, BEFORE_FEED, BEFORE_WRITES, Chore, LAST};
use crate::api::{Lane, LinkLoss};
use crate::out::{Resumed, Work};
use crate::parts::Parts;
use crate::path::Path;
use crate::reader::{Finished, Job};
use crate::session::{Session, SessionChore};
use crate::wire::Message;

impl Node {
    pub(super) fn pump(&mut self) {
        self.parts.out.resumed = Resumed::default();
        self.tend(&[Chore::Disk]);
        self.check_link();
        self.take_in();
        self.tend(BEFORE_WRITES);
        self.check_hold();
        self.serve_clients();
        if self.check_patience() {
            self.serve_clients();
        }
        self.note_standing();
        self.send_to_peer();
        self.ping();
        self.follow_use();
        self.tend(LAST);
        self.end_turn();
    }

    fn check_link(&mut self) {
        if self.parts.out.now >= self.timers.last_heard + self.periods().silence() {
            self.lose_link(LinkLoss::Silent);
        } else if self.parts.out.is_gagged {
            self.lose_link(LinkLoss::BadMessage);
        }
    }

    /// What the disk has read, and the peer's writes and confirmations.
    fn take_in(&mut self) {
        self.report_flaws();
        self.deliver_reads();
        self.parts.versions.settle_deposits(self.parts.out.link.is_some());
        self.tend(&[Chore::Meeting]);
        self.set_mood();
        self.in_session(Session::complete_writes);
        self.tend(&[Chore::Session(SessionChore::TellOfCopies)]);
        self.try_in_session(Session::take_in);
        self.tend(&[Chore::Session(SessionChore::Fetch)]);
        self.path().confirm();
    }

    /// Hands the blocks that the disk has read to whoever asked for them.
    fn deliver_reads(&mut self) {
        let parts = &mut self.parts;
        let finished = parts.reader.take_finished(
            &mut parts.versions,
            &mut parts.out,
            self.phase.peer_has_disk(),
        );
        for Finished { job, blocks, repaired } in finished {
            match (job, &mut self.phase) {
                (Job::Client(token), _) => parts.reads.data_read(&parts.versions, token, blocks),
                (Job::Edges(token), _) => parts.writes.edges_read(token, blocks),
                (Job::Scrub, _) => self.scrub.read(parts.out.now),
                (Job::Session(link, job), Phase::Session(session)) if link == parts.out.link => {
                    session.read_finished(parts, job, blocks, repaired);
                }
                (Job::Instead(link, lost), Phase::Meeting(meeting)) if link == parts.out.link => {
                    meeting.taking_back.read(&parts.versions, *lost, blocks);
                }
                (
                    Job::Session(..)
                    | Job::Instead(..)
                    | Job::Lend(..)
                    | Job::Retry
                    | Job::Unswept
                    | Job::Damaged
                    | Job::Mend
                    | Job::ReadBack(_),
                    _,
                ) => {}
            }
        }
        let is_level_follower = self
            .phase
            .session()
            .is_some_and(|it| it.follows() && !it.serves_through_peer() && !it.is_deciding());
        parts.reads.give_up_damaged(&mut parts.out, is_level_follower);
    }

    /// A store that has just been opened may know of a file system, or of fences.
    fn check_hold(&mut self) {
        let Parts { versions, hold, .. } = &mut self.parts;
        hold.note_found_layout(versions);
        // A hold that cannot be read is no reason to stop a node that is running.
        if let Ok(Some(other)) = versions.take_other_hold() {
            hold.keep_fences_of(versions, other);
        }
    }

    /// What must be remembered of the pair once the link has gone.
    fn note_standing(&mut self) {
        if let Some(holes) = self.phase.session().and_then(Session::peers_holes) {
            self.memory.peers_holes = holes;
        }
        if !self.disk.is_out() {
            let Parts { versions, out, reader, .. } = &mut self.parts;
            reader.poll_holes(versions, out.now, self.memory.peers_holes);
        }
        self.memory.has_been_level |= self.phase.session().is_some_and(Session::volumes_are_level);
        if self.is_current() {
            self.memory.last_current_unix_seconds = Some(self.parts.versions.unix_time().as_secs());
        }
    }

    /// This turn's writes, then the pulse, and then the leases.
    fn send_to_peer(&mut self) {
        if self.phase.session().is_none() {
            if self.take_heartbeat() {
                self.parts.out.send(Lane::Control, Message::Heartbeat);
            }
            return;
        }
        let pause_limit = self.standstill_limit();
        self.in_session(|session, parts| {
            session.roll_call.own_limit = session.is_hosted().then_some(pause_limit);
            session.forward(parts);
        });
        self.tend(BEFORE_FEED);
        self.path().send();
        self.tend(AFTER_FEED);
        let heartbeat_is_due = self.take_heartbeat();
        self.in_session(|session, parts| {
            session.report(parts, heartbeat_is_due);
            if session.volumes_are_level() {
                parts.versions.memo_mut().set_peer_lacks_base(false);
            }
        });
        // A peer of an earlier release with a longer `link_timeout` beats more seldom than this node needs.
        let silent_from = self.timers.last_heard + 2 * self.periods().missed_heartbeats();
        if heartbeat_is_due && self.parts.out.now >= silent_from {
            self.parts.out.offer(Lane::Control, crate::wire::Ping);
        }
        self.patience.width.end_turn(&mut self.parts.out);
        self.renew_leases(heartbeat_is_due);
    }

    pub(super) fn in_session(&mut self, act: impl FnOnce(&mut Session, &mut Parts)) {
        if let Some(session) = self.phase.session_mut() {
            act(session, &mut self.parts);
        }
    }

    /// An error ends the link.
    pub(super) fn try_in_session(
        &mut self,
        act: impl FnOnce(&mut Session, &mut Parts) -> Result<(), LinkLoss>,
    ) {
        if let Some(Err(cause)) = self.phase.session_mut().map(|it| act(it, &mut self.parts)) {
            self.lose_link(cause);
        }
    }

    pub(super) fn path(&mut self) -> Path<'_> {
        Path::new(&mut self.parts, self.phase.session_mut().map(Session::feeds).unwrap_or_default())
    }

    /// Brings the memo up to date, for the save that follows the turn.
    fn end_turn(&mut self) {
        self.tending.end_turn();
        let blocks = self.unmirrored_in_volume();
        let Parts { versions, out, reader, writes, .. } = &mut self.parts;
        versions.memo_mut().set_peers_holes(self.memory.peers_holes);
        versions.memo_mut().count_one_disk_blocks(blocks);
        out.resume_if(versions.take_unfinished(), Work::Walk);
        reader.ask_peer(out, writes.applied(), writes.completed());
        versions.poll_memo();
    }
}
