//! A write, from its arrival to its reply. The methods of [`Writes`] are in this order:
//!
//! 1. `push` queues it.
//! 2. `run` takes it from the queue once the store has room. While mirroring, the second node
//!    `forward`s it, and the first node queues it like one of its own.
//! 3. `start` makes whole blocks of it, which may have to wait for its `edges`.
//! 4. `apply` logs it in the store. While mirroring, that numbers it and sends it to the second
//!    node, whose session logs it too and calls `followed`.
//! 5. `complete` replies once it is durable here, and while mirroring, on the peer as well.
//!
//! A write that a cut interrupts was logged as mirrored, which does not say "this side wrote".
//! So it is never acknowledged as it stands: `interrupt` queues it to be applied again.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use twinvol_store::{Block, Mark, Room, Ticket, View};

use super::edges::Edges;
use super::{Change, Fetch, Span, overlap, reply};
use crate::integrity::reader::{Job, Reader};
use crate::local::Local;
use crate::meeting::Meeting;
use crate::seat::Seat;
use crate::session::Session;
use crate::wire::{Target, WriteMessage, require};
use crate::{Lane, LinkLoss, Reply, RequestError, RequestId};

/// Where writes go now.
pub(crate) enum Route<'a> {
    /// A meeting that is under way has to hear of each lone write.
    Alone(Option<&'a mut Meeting>),
    Mirrored(&'a mut Session),
}

#[derive(Clone, Copy)]
enum Origin {
    Client(RequestId),
    /// Forwarded by the second node under this token.
    Peer(u64),
}

struct Write {
    origin: Origin,
    span: Span,
    arrived: Duration,
    /// What was last read of the blocks that it covers in part.
    edges: Vec<Block>,
    fetch: Fetch,
}

/// Logged in the store, and waiting to become durable.
struct Applied {
    blocks: Range<u32>,
    ticket: Ticket,
    /// Its place in the pair's order, while the peer's confirmation is awaited.
    number: Option<u64>,
    at: Duration,
    /// `None` for the peer's writes.
    own: Option<Write>,
}

#[derive(Default)]
pub(crate) struct Writes {
    queue: VecDeque<Write>,
    /// Waiting for the peer to supply an edge.
    blocked: Vec<Write>,
    /// By token: waiting for the disk to read an edge.
    reading: BTreeMap<u64, Write>,
    /// By token: waiting for the first node to give it a number.
    forwarded: BTreeMap<u64, Write>,
    tokens: u64,
    /// In the order in which they were logged, which is also the order in which they complete.
    applied: VecDeque<Applied>,
    /// How many have left `applied`.
    completed: u64,
    /// Writes that a cut interrupted, until their reply. Reads of their blocks wait: they might
    /// otherwise see such a write, then an older one applied again, and then the first once more.
    interrupted: Vec<(RequestId, Range<u32>)>,
}

impl Writes {
    pub(crate) fn push(&mut self, local: &mut Local, id: RequestId, span: Span) {
        if !span.fits(local.volume_blocks) {
            reply(local, id, Err(RequestError::OutOfRange));
        } else if span.is_empty() {
            reply(local, id, Ok(Reply::Done));
        } else {
            self.enqueue(local, Origin::Client(id), span);
        }
    }

    pub(crate) fn push_forwarded(
        &mut self,
        local: &Local,
        token: u64,
        span: Span,
    ) -> Result<(), LinkLoss> {
        require(span.fits(local.volume_blocks) && !span.is_empty())?;
        self.enqueue(local, Origin::Peer(token), span);
        Ok(())
    }

    fn enqueue(&mut self, local: &Local, origin: Origin, span: Span) {
        let (arrived, edges, fetch) = (local.now, Vec::new(), Fetch::default());
        self.queue.push_back(Write { origin, span, arrived, edges, fetch });
    }

    pub(crate) fn is_idle(&self) -> bool {
        self.queue.is_empty()
            && self.blocked.is_empty()
            && self.reading.is_empty()
            && self.forwarded.is_empty()
            && self.applied.iter().all(|applied| applied.own.is_none())
    }

    pub(crate) fn has_own_queued(&self) -> bool {
        self.queue.iter().any(|write| matches!(write.origin, Origin::Client(_)))
    }

    pub(crate) fn oldest_queued(&self) -> Option<Duration> {
        self.queue.front().map(|write| write.arrived)
    }

    pub(super) fn is_interrupted(&self, blocks: &Range<u32>) -> bool {
        self.interrupted.iter().any(|(_, interrupted)| overlap(interrupted, blocks))
    }

    /// What [`Self::completed`] must reach before these blocks may be shown to a client.
    pub(super) fn needed_for(&self, blocks: &Range<u32>) -> u64 {
        let last = self.applied.iter().rposition(|applied| overlap(&applied.blocks, blocks));
        last.map_or(0, |index| self.completed + index as u64 + 1)
    }

    pub(super) fn completed(&self) -> u64 {
        self.completed
    }

    /// Starts queued writes until the store has no more room.
    pub(crate) fn run(
        &mut self,
        local: &mut Local,
        reader: &mut Reader,
        mut route: Route,
    ) -> Result<(), LinkLoss> {
        self.blocked.drain(..).rev().for_each(|write| self.queue.push_front(write));
        while let Some(next) = self.queue.front() {
            let mirrored = matches!(route, Route::Mirrored(_));
            // This write will fork, which changes marks that the peer has already been sent.
            if matches!(route, Route::Alone(Some(_))) && local.ledger.view_alone() != View::Volume {
                return Err(LinkLoss::Forked);
            }
            let room = local.room(next.span.slots_needed(), mirrored);
            match (room, next.origin) {
                (Room::Later, _) => break,
                (Room::No, Origin::Peer(_)) => return Err(LinkLoss::DiskFull),
                (Room::Yes | Room::No, _) => {}
            }
            let write = self.queue.pop_front().expect("it was just seen");
            match &mut route {
                _ if room == Room::No => {
                    self.finish(local, write.origin, Err(RequestError::NoSpace))
                }
                Route::Mirrored(session) if session.seat == Seat::Second => {
                    self.forward(local, write)
                }
                route => self.start(local, reader, route, write),
            }
        }
        Ok(())
    }

    fn forward(&mut self, local: &mut Local, write: Write) {
        local.note_newer_data_used();
        self.tokens += 1;
        local.send(
            Lane::Writes,
            WriteMessage::Forward { token: self.tokens, span: write.span.clone() },
        );
        self.forwarded.insert(self.tokens, write);
    }

    fn start(
        &mut self,
        local: &mut Local,
        reader: &mut Reader,
        route: &mut Route,
        mut write: Write,
    ) {
        let session = if let Route::Mirrored(session) = route { Some(&**session) } else { None };
        let view = if session.is_some() { View::Volume } else { local.ledger.view_alone() };
        match Edges::of(&write.span, &write.edges, local, view) {
            Edges::Known(edges) => {
                let change = write.span.expand(&edges);
                self.apply(local, route, write, change, edges.is_empty());
            }
            Edges::OnDisk(entries) => {
                self.tokens += 1;
                reader.start(local, entries, Job::Edges(self.tokens));
                self.reading.insert(self.tokens, write);
            }
            Edges::Missing(blocks) => {
                match write.fetch.wait(local, session, Target::Volume, &blocks) {
                    Ok(()) => self.blocked.push(write),
                    Err(error) => self.finish(local, write.origin, Err(error)),
                }
            }
            Edges::Damaged => self.finish(local, write.origin, Err(RequestError::Unavailable)),
        }
    }

    fn apply(
        &mut self,
        local: &mut Local,
        route: &mut Route,
        write: Write,
        change: Change,
        aligned: bool,
    ) {
        let blocks = change.blocks();
        let (token, own) = match write.origin {
            Origin::Client(_) => (None, Some(write)),
            Origin::Peer(token) => (Some(token), None),
        };
        let number = match route {
            Route::Alone(meeting) => {
                local.prepare_lone_write();
                change.apply(&mut local.store, Mark::Alone);
                local.drop_whole_image_if_level();
                meeting.iter_mut().for_each(|meeting| meeting.wrote_alone(blocks.clone()));
                None
            }
            Route::Mirrored(session) => {
                if own.is_some() {
                    local.note_newer_data_used();
                }
                let number = session.apply(local, &change);
                // The peer still has the data of whole blocks that it forwarded.
                let change = (own.is_some() || !aligned).then_some(change);
                local.send(Lane::Writes, WriteMessage::Next { token, change });
                Some(number)
            }
        };
        self.applied.push_back(Applied {
            blocks,
            ticket: local.store.ticket(),
            number,
            at: local.now,
            own,
        });
    }

    pub(crate) fn edges_read(&mut self, token: u64, blocks: Vec<Block>) {
        if let Some(mut write) = self.reading.remove(&token) {
            write.edges.retain(|old| blocks.iter().all(|new| new.number != old.number));
            write.edges.extend(blocks);
            self.queue.push_front(write);
        }
    }

    /// On the second node: the change of a forwarded write that covers whole blocks.
    pub(crate) fn forwarded_change(&self, token: u64) -> Option<Change> {
        let span = &self.forwarded.get(&token)?.span;
        span.edges().next().is_none().then(|| span.expand(&[]))
    }

    /// On the second node: the session has applied the next write in the order.
    pub(crate) fn followed(
        &mut self,
        local: &Local,
        token: Option<u64>,
        blocks: Range<u32>,
        number: u64,
    ) {
        let own = token.and_then(|token| self.forwarded.remove(&token));
        let (ticket, number) = (local.store.ticket(), Some(number));
        self.applied.push_back(Applied { blocks, ticket, number, at: local.now, own });
    }

    /// On the second node: the first could not read an edge of this write.
    pub(crate) fn rejected(&mut self, local: &mut Local, token: u64) {
        if let Some(write) = self.forwarded.remove(&token) {
            self.finish(local, write.origin, Err(RequestError::Unavailable));
        }
    }

    /// Acknowledges what has become durable.
    pub(crate) fn complete(&mut self, local: &mut Local, mut session: Option<&mut Session>) {
        let (durable, on_peer) =
            (local.store.durable(), session.as_ref().map_or(0, |s| s.peer_durable));
        let is_done = |write: &mut Applied| {
            write.ticket <= durable && write.number.is_none_or(|n| n <= on_peer)
        };
        while let Some(done) = self.applied.pop_front_if(is_done) {
            self.completed += 1;
            if let Some(session) = &mut session {
                session.write_took(local, local.now.saturating_sub(done.at));
            }
            if let Some(write) = done.own {
                local.counters.client_writes_total += 1;
                self.finish(local, write.origin, Ok(Reply::Done));
            }
        }
    }

    fn finish(&mut self, local: &mut Local, origin: Origin, result: Result<Reply, RequestError>) {
        match origin {
            Origin::Client(id) => {
                self.interrupted.retain(|(interrupted, _)| *interrupted != id);
                reply(local, id, result);
            }
            Origin::Peer(token) => local.send(Lane::Writes, WriteMessage::Rejected { token }),
        }
    }

    fn take_unapplied(&mut self) -> impl Iterator<Item = Write> + use<> {
        let (forwarded, reading) =
            (std::mem::take(&mut self.forwarded), std::mem::take(&mut self.reading));
        let (blocked, queue) = (std::mem::take(&mut self.blocked), std::mem::take(&mut self.queue));
        forwarded.into_values().chain(reading.into_values()).chain(blocked).chain(queue)
    }

    /// Mirroring has ended. Returns how many of our clients' writes were in flight.
    pub(crate) fn interrupt(&mut self) -> usize {
        let in_flight = self.applied.iter_mut().filter(|applied| applied.number.is_some());
        let again: Vec<_> = in_flight
            .filter_map(|applied| {
                applied.number = None;
                applied.own.take()
            })
            .collect();
        for write in again.iter().chain(self.forwarded.values()) {
            if let Origin::Client(id) = write.origin {
                self.interrupted.push((id, write.span.blocks()));
            }
        }
        let count = again.len() + self.forwarded.len();
        let all = again.into_iter().chain(self.take_unapplied());
        self.queue = all.filter(|write| matches!(write.origin, Origin::Client(_))).collect();
        count
    }

    /// Fails every write that has not been applied.
    pub(crate) fn fail_unapplied(&mut self, local: &mut Local, error: RequestError) {
        self.take_unapplied().for_each(|write| self.finish(local, write.origin, Err(error)));
    }

    /// Fails every write that has been applied and is not durable yet.
    pub(crate) fn fail_applied(&mut self, local: &mut Local, error: RequestError) {
        for write in std::mem::take(&mut self.applied).into_iter().filter_map(|applied| applied.own)
        {
            self.finish(local, write.origin, Err(error));
        }
    }
}
