//! A *session* is the time of mirroring: from an adoption by both nodes until the link is lost.
//!
//! The first node numbers every write, and both apply them in that order. The second node forwards
//! its clients' writes and hears their place while the first one syncs. So a write through either
//! node costs one round trip and one sync.
//!
//! Meanwhile the session runs the resync. The pair is *level* once neither node lacks a block.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use twinvol_store::{Block, BlockSet, Mark, Record, Room, Set, Ticket};

use crate::copies::Replicas;
use crate::integrity::reader::{Reader, SessionJob};
use crate::integrity::verify::Verifier;
use crate::local::Local;
use crate::requests::{Change, Writes};
use crate::resync::{HeadStart, Receiver, Sender};
use crate::seat::Seat;
use crate::wire::{
    Adopted, CopiesMessage, Message, ResyncMessage, Target, VerifyMessage, WriteMessage, require,
};
use crate::{Act, CopyId, Lane, LinkLoss, Notice};

/// What the peer sends among its writes, and must take effect at just that place.
enum InOrder {
    Write { token: Option<u64>, change: Change },
    Check(Range<u32>),
    Survey { copy: CopyId, from_chunk: u32 },
}

pub(crate) struct Session {
    pub(crate) seat: Seat,
    /// The peer's disk has every write up to this number.
    pub(crate) peer_durable: u64,
    /// The last write in each commit that is not durable yet.
    syncing: VecDeque<(Ticket, u64)>,
    /// Received, and waiting for room in the store.
    inbox: VecDeque<InOrder>,
    sender: Sender,
    receiver: Receiver,
    head_start: HeadStart,
    replicas: Replicas,
    pub(crate) verifier: Verifier,
    /// The commit after which this node lacks nothing.
    complete_at: Option<Ticket>,
    /// That commit is durable, and the peer has been told.
    is_complete: bool,
    peer_lacks: u64,
    /// What the two nodes lacked as the session began, as far as they knew.
    planned_blocks: u64,
    was_level: bool,
}

impl Session {
    /// `owed` is what the peer is missing, and `in_flight` the part of it to send first.
    pub(crate) fn new(
        local: &mut Local,
        seat: Seat,
        owed: BlockSet,
        in_flight: BlockSet,
        peer: Adopted,
    ) -> Session {
        local.resync_limit = local.resync_limit.into_iter().chain(peer.resync_limit).min();
        local.mirrored_in = local.ledger.history.base().map(|base| base.id);
        local.notice(Notice::Mirroring);
        let lacks = local.lacking_blocks();
        Session {
            seat,
            peer_durable: 0,
            syncing: VecDeque::new(),
            inbox: VecDeque::new(),
            sender: Sender::new(local, owed, in_flight, peer.by_hash),
            receiver: Receiver::default(),
            head_start: HeadStart::default(),
            replicas: Replicas::new(local),
            verifier: Verifier::default(),
            complete_at: (lacks == 0).then(Ticket::default),
            is_complete: false,
            peer_lacks: peer.lacking_blocks,
            planned_blocks: lacks.saturating_add(peer.lacking_blocks),
            was_level: false,
        }
    }

    /// What this node lacks, as the peer and operators are told: never zero until that is durable.
    pub(crate) fn lacks(&self, local: &Local) -> u64 {
        local.lacking_blocks().max(u64::from(!self.is_complete))
    }

    pub(crate) fn remaining(&self, local: &Local) -> u64 {
        self.lacks(local).saturating_add(self.peer_lacks)
    }

    /// For the operator's progress bar. It changes once for each copy that is surveyed.
    pub(crate) fn resync_total(&self, local: &Local) -> u64 {
        self.replicas.corrected(self.planned_blocks).max(self.remaining(local))
    }

    pub(crate) fn is_level(&self) -> bool {
        self.is_complete && self.peer_lacks == 0
    }

    /// Asks the peer to send the missing ones of these blocks out of turn.
    pub(crate) fn hurry(&self, local: &mut Local, target: Target, blocks: Range<u32>) {
        if let Some(view) = local.view_of(target) {
            let blocks = local.set(Set::Missing(view)).within(blocks);
            local.send(Lane::Control, ResyncMessage::Hurry { target, blocks });
        }
    }

    /// See [`HeadStart`]. `asked` says whether any request is waiting.
    pub(crate) fn holds_clients(&mut self, local: &mut Local, asked: impl Fn() -> bool) -> bool {
        self.head_start.holds(local, &self.receiver.unavailable, asked)
    }

    /// Whether one of these blocks is missing here, and unreadable on the peer.
    pub(crate) fn cannot_supply(&self, local: &Local, blocks: Range<u32>) -> bool {
        self.receiver.unavailable.within(blocks).iter().any(|block| local.missing().contains(block))
    }

    pub(crate) fn unobtainable_blocks(&self, local: &Local) -> u64 {
        self.receiver.unavailable.intersection(local.missing()).len()
    }

    /// Pacing and the machine's budget both steer by the latency of mirrored writes.
    pub(crate) fn write_took(&mut self, local: &mut Local, latency: Duration) {
        let is_level = self.is_level();
        self.sender.write_took(local, latency, is_level);
        local.share.writes += 1;
        local.share.write_time += latency;
    }

    pub(crate) fn is_busy(&self, now: Duration) -> bool {
        self.sender.pacer.clients_are_writing(now)
    }

    /// Applies the next write in the order, and returns its number.
    pub(crate) fn apply(&mut self, local: &mut Local, change: &Change) -> u64 {
        local.store.log(Record::NextWrite);
        change.apply(&mut local.store, Mark::Mirrored);
        self.sender.overwritten(change.blocks());
        let (ticket, number) = (local.store.ticket(), local.contents().last_write());
        self.syncing.pop_back_if(|(last, _)| *last == ticket);
        self.syncing.push_back((ticket, number));
        number
    }

    pub(crate) fn receive(
        &mut self,
        local: &mut Local,
        reader: &mut Reader,
        writes: &mut Writes,
        message: Message,
    ) -> Result<(), LinkLoss> {
        match message {
            Message::Lacking(lacks) => self.peer_lacks = lacks,
            Message::Write(message) => self.receive_write(local, writes, message)?,
            Message::Resync(message) => match message {
                ResyncMessage::Batch(batch) => {
                    self.sender.pacer.batch_received(local.now);
                    self.receiver.receive(local, *batch)?;
                }
                ResyncMessage::Hashes { batch, hashes } => {
                    Receiver::compare(local, reader, batch, hashes)?
                }
                ResyncMessage::Want { batch, blocks } => {
                    self.sender.wanted(local, batch, &blocks)?
                }
                ResyncMessage::Received { batch, held_back } => {
                    self.sender.received(batch, held_back)?
                }
                ResyncMessage::Ping => local.send(Lane::Control, ResyncMessage::Pong),
                ResyncMessage::Pong => {
                    let is_level = self.is_level();
                    self.sender.echoed(local, is_level)?
                }
                ResyncMessage::Hurry { target, blocks } => {
                    self.sender.hurry(local, reader, target, blocks)?
                }
            },
            Message::Copies(CopiesMessage::Survey { copy, from_chunk }) => {
                self.inbox.push_back(InOrder::Survey { copy, from_chunk });
            }
            Message::Copies(CopiesMessage::Surveyed { copy, survey }) => {
                self.replicas.surveyed(local, copy, survey)?
            }
            Message::Copies(CopiesMessage::Claim { copy, blocks, last }) => {
                self.replicas.claimed(copy, blocks.len(), last);
                self.sender.claim(local, copy, &blocks, last)?
            }
            Message::Verify(VerifyMessage::Check(blocks)) => {
                require(self.seat == Seat::Second && blocks.start < blocks.end)?;
                self.inbox.push_back(InOrder::Check(blocks));
            }
            Message::Verify(message) => self.verifier.receive(local, self.seat, message)?,
            // Sent before the peer knew that the meeting was over.
            Message::Meeting(_) | Message::Working(_) => {}
            Message::Copies(_)
            | Message::Repair(_)
            | Message::Peek(_)
            | Message::LimitResync(_) => {
                return Err(LinkLoss::BadMessage);
            }
        }
        Ok(())
    }

    fn receive_write(
        &mut self,
        local: &mut Local,
        writes: &mut Writes,
        message: WriteMessage,
    ) -> Result<(), LinkLoss> {
        match (message, self.seat) {
            (WriteMessage::Durable(number), _) => self.peer_durable = self.peer_durable.max(number),
            (WriteMessage::Forward { token, span }, Seat::First) => {
                writes.push_forwarded(local, token, span)?
            }
            (WriteMessage::Next { token, change }, Seat::Second) => {
                let change = change.or_else(|| writes.forwarded_change(token?));
                let change = change.filter(|change| change.is_valid(local.volume_blocks));
                self.inbox.push_back(InOrder::Write {
                    token,
                    change: change.ok_or(LinkLoss::BadMessage)?,
                });
            }
            (WriteMessage::Rejected { token }, Seat::Second) => writes.rejected(local, token),
            _ => return Err(LinkLoss::BadMessage),
        }
        Ok(())
    }

    pub(crate) fn read_finished(
        &mut self,
        local: &mut Local,
        job: SessionJob,
        blocks: Vec<Block>,
        repaired: u64,
    ) {
        match job {
            SessionJob::Batch(batch) => self.sender.batch_read(local, batch, blocks),
            SessionJob::Compare { batch, hashes } => {
                Receiver::compared(local, batch, &hashes, &blocks)
            }
            SessionJob::Verify(start) => {
                self.verifier.read(local, self.seat, start, &blocks, repaired)
            }
        }
    }

    /// Takes in what the peer has sent, and tells it what has become durable.
    pub(crate) fn take_in(
        &mut self,
        local: &mut Local,
        reader: &mut Reader,
        writes: &mut Writes,
    ) -> Result<(), LinkLoss> {
        let durable = local.store.durable();
        let synced =
            std::iter::from_fn(|| self.syncing.pop_front_if(|(ticket, _)| *ticket <= durable));
        if let Some((_, number)) = synced.last() {
            local.send(Lane::Control, WriteMessage::Durable(number));
        }
        while let Some(next) = self.inbox.front() {
            if let InOrder::Write { change, .. } = next {
                match local.room(change.data_blocks(), true) {
                    Room::Yes => {}
                    Room::Later => break,
                    Room::No => return Err(LinkLoss::DiskFull),
                }
            }
            match self.inbox.pop_front().expect("it was just seen") {
                InOrder::Write { token, change } => {
                    let number = self.apply(local, &change);
                    writes.followed(local, token, change.blocks(), number);
                }
                InOrder::Check(blocks) => Verifier::check(local, reader, blocks),
                InOrder::Survey { copy, from_chunk } => {
                    self.replicas.survey(local, copy, from_chunk)
                }
            }
        }
        let confirmed = self.peer_durable.min(local.contents().last_write());
        if confirmed > local.contents().confirmed() {
            local.store.log(Record::Confirm(confirmed));
        }
        self.receiver.poll(local)
    }

    /// The work that no client is waiting for.
    pub(crate) fn background(&mut self, local: &mut Local, reader: &mut Reader) {
        self.verifier.poll(local, reader, self.is_busy(local.now));
        // Even once level: a survey or a claim can still be on its way, and leaves work behind.
        self.sender.poll(local, reader);
        self.replicas.poll(local);
        if self.was_level {
            return;
        }
        local.drop_whole_image_if_level();
        if !self.is_complete && local.lacking_blocks() == 0 {
            self.is_complete =
                *self.complete_at.get_or_insert(local.store.ticket()) <= local.store.durable();
            if self.is_complete {
                local.send(Lane::Control, Message::Lacking(0));
            }
        }
        if self.is_level() {
            self.was_level = true;
            self.sender.finish();
            self.replicas.finish();
            local.notice(Notice::Level);
            local.audit(Act::Level { moved_blocks: self.planned_blocks });
        }
    }

    pub(crate) fn deadline(&self, local: &Local) -> Option<Duration> {
        let at_once = (self.replicas.can_go_on() || self.receiver.can_go_on()).then_some(local.now);
        at_once.into_iter().chain(self.sender.deadline(local)).min()
    }

    /// The link is lost. Whatever the peer has not confirmed by now is in doubt.
    pub(crate) fn end(self, local: &mut Local) {
        let confirmed = self.peer_durable.min(local.contents().last_write());
        local.store.log(Record::Confirm(confirmed));
        self.replicas.end(local);
        self.verifier.end(local);
        local.separate();
    }
}
