//! A link that is up: its frames, and the connections that carry them.
//!
//! With one path the frames go straight on its connection. With more, they are the stream of [`Paths`],
//! whose records are then the only messages on each connection.

use std::collections::VecDeque;
use std::io;
use std::sync::mpsc::Sender;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use twinvol_host::directory::keys::{PublicKey, SecretKey};
use twinvol_host::system::net::{Stream, TcpInfo};
use twinvol_mirror::{Event, Lane, LinkId};

use super::candidate::{Layout, out_of_turn};
use super::connection::{Connection, LinkName};
use super::courier::{Courier, Loan, Traffic};
use super::frame::{Inbox, MAX_FRAME_BYTES, Outbox, Received, Signal};
use super::key_proof;
use super::paths::Paths;
use crate::turn::Turn;

/// The peer can start on each write as soon as it is out, so they are small.
pub(super) const WRITE_BYTES: usize = 64 << 10;
const _: () = assert!(2 * WRITE_BYTES + 2 * MAX_FRAME_BYTES <= Stream::MAX_ENCRYPTED_BYTES);

/// After this long the link is read even without an event, in case the turn or the wait for
/// events was interrupted. Otherwise the node could take our own delay for the peer's silence.
const STALE_READINESS: Duration = Duration::from_millis(10);

pub(super) struct Live {
    pub(super) id: LinkId,
    pub(super) name: LinkName,
    pub(super) layout: Layout,
    /// By path.
    pub(super) connections: Vec<Option<Connection>>,
    several: Option<Box<Several>>,
    /// While the courier has the only connection.
    loan: Option<Loan>,
    traffic: Traffic,
    pub(super) outbox: Outbox,
    pub(super) since: Duration,
    last_read: Duration,
    pub(super) last_heard: Duration,
    /// It ends the link, after what has already arrived.
    pub(super) failure: Option<io::Error>,
    /// One for each proof of ours that the peer has yet to note.
    unnoted_proofs: VecDeque<Option<Waiter>>,
}

struct Several {
    paths: Paths,
    inbox: Inbox,
    /// Frames each record, and is empty in between.
    wrapper: Outbox,
}

/// Someone who waits for new credentials to take effect, and is let go when this is dropped.
pub(super) struct Waiter(pub(super) Sender<()>);

impl Drop for Waiter {
    fn drop(&mut self) {
        let _they_may_have_left = self.0.send(());
    }
}

impl Live {
    pub(super) fn new(now: Duration, id: LinkId, first: Connection, layout: Layout) -> Live {
        let several = (layout.paths > 1).then(|| {
            let paths = Paths::new(layout.paths, layout.path);
            Box::new(Several { paths, inbox: Inbox::default(), wrapper: Outbox::default() })
        });
        let mut live = Live {
            id,
            name: first.link_name(),
            layout,
            connections: (0..layout.paths).map(|_| None).collect(),
            several,
            loan: None,
            traffic: Traffic::default(),
            outbox: Outbox::default(),
            since: now,
            last_read: now,
            last_heard: now,
            failure: None,
            unnoted_proofs: VecDeque::new(),
        };
        live.add(layout.path, first);
        live
    }

    pub(super) fn add(&mut self, path: usize, connection: Connection) {
        self.end_loan();
        if let Some(several) = &mut self.several {
            let tcp = TcpInfo::of(connection.stream.socket()).unwrap_or_default();
            several.paths.open(path, tcp.least_round_trip);
        }
        if let Some(old) = self.connections[path].replace(connection) {
            old.stream.reset();
        }
    }

    pub(super) fn wants_courier(&mut self, now: Duration) -> bool {
        let [Some(only)] = &self.connections[..] else { return false };
        self.loan.is_none()
            && self.traffic.is_heavy(now, only)
            && only.failure.is_none()
            && !only.has_heard
    }

    pub(super) fn lend_to(&mut self, courier: &Courier) {
        if let ([Some(only)], None) = (&mut self.connections[..], &self.loan) {
            self.loan = courier.borrow(only).ok().inspect(|loan| loan.post(&mut self.outbox));
        }
    }

    /// It must come before anything but a plain message is done with the connection.
    pub(super) fn end_loan(&mut self) {
        if let Some(loan) = self.loan.take() {
            loan.end(self.connections[0].as_mut().expect("it was lent"), &mut self.outbox);
        }
    }

    pub(super) fn path_in_use(&self) -> usize {
        self.several.as_ref().map_or(0, |several| several.paths.in_use())
    }

    /// There is one until the link has failed.
    pub(super) fn in_use(&self) -> Option<&Connection> {
        self.connections[self.path_in_use()].as_ref()
    }

    pub(super) fn is_up(&self, path: usize) -> bool {
        self.connections[path].is_some()
            && self.several.as_ref().is_none_or(|several| several.paths.is_up(path))
    }

    /// A proof holds for one connection, so each gets its own.
    pub(super) fn prove_key(&mut self, key: &SecretKey, waiter: Waiter) {
        self.end_loan();
        for connection in self.connections.iter().flatten() {
            self.outbox.push_key_proof(key_proof::make(connection.tls(), key));
            self.unnoted_proofs.push_back(None);
        }
        if let Some(last) = self.unnoted_proofs.back_mut() {
            *last = Some(waiter);
        }
    }

    pub(super) fn deadline(&self) -> Duration {
        let has_room =
            |path: usize| self.connections[path].as_ref().is_some_and(|it| it.stream.is_writable());
        let takes_frames = has_room(self.path_in_use())
            && self.several.as_ref().is_none_or(|several| several.paths.wants_more());
        let has_work = self.failure.is_some()
            || self.loan.as_ref().is_some_and(Loan::has_more)
            || self.connections.iter().flatten().any(Connection::has_work)
            || (takes_frames && !self.outbox.is_empty());
        match &self.several {
            _ if has_work => Duration::ZERO,
            Some(several) => several.paths.deadline(has_room),
            None if self.loan.is_some() => self.last_read + STALE_READINESS,
            None => Duration::MAX,
        }
    }

    pub(super) fn receive(
        &mut self,
        now: Duration,
        turn: Turn,
        trusted: &[PublicKey],
        scratch: &mut [u8],
        deliver: &mut impl FnMut(Event),
    ) -> io::Result<()> {
        let is_stale = now > std::mem::replace(&mut self.last_read, now) + STALE_READINESS;
        if self.read(turn, is_stale, scratch) {
            self.last_heard = now;
            deliver(Event::Heard(self.id));
        }
        self.unwrap_records(now)?;
        while let Some(received) = self.next_received() {
            match received {
                Received::Message(bytes) => deliver(Event::Message { link: self.id, bytes }),
                Received::KeyProof(proof) => self.note_key(&proof, trusted)?,
                Received::Signal(Signal::KeyNoted) => {
                    self.unnoted_proofs.pop_front().ok_or_else(out_of_turn)?;
                }
                Received::Signal(_) => return Err(out_of_turn()),
            }
        }
        self.close_failed(now);
        self.failure.take().map_or(Ok(()), Err)
    }

    /// Returns whether anything has arrived.
    fn read(&mut self, turn: Turn, is_stale: bool, scratch: &mut [u8]) -> bool {
        if let (Some(loan), Some(only)) = (&self.loan, &mut self.connections[0])
            && let Some(has_heard) = loan.collect(only, turn, STALE_READINESS)
        {
            return has_heard;
        }
        self.end_loan();
        let mut has_heard = false;
        for connection in self.connections.iter_mut().flatten() {
            if is_stale {
                connection.stream.assume_readable();
            }
            has_heard |= connection.read(scratch);
        }
        has_heard
    }

    fn unwrap_records(&mut self, now: Duration) -> io::Result<()> {
        let Some(Several { paths, inbox, .. }) = self.several.as_deref_mut() else { return Ok(()) };
        for (path, connection) in self.connections.iter_mut().enumerate() {
            while let Some(received) = connection.as_mut().and_then(|it| it.inbox.pop()) {
                let Received::Message(record) = received else { return Err(out_of_turn()) };
                let news = paths.receive(now, path, record).map_err(io::Error::other)?;
                inbox.feed(&news).map_err(io::Error::other)?;
            }
        }
        Ok(())
    }

    fn next_received(&mut self) -> Option<Received> {
        match &mut self.several {
            Some(several) => several.inbox.pop(),
            None => self.connections[0].as_mut()?.inbox.pop(),
        }
    }

    fn note_key(&mut self, proof: &[u8], trusted: &[PublicKey]) -> io::Result<()> {
        self.end_loan();
        for connection in self.connections.iter_mut().flatten() {
            match key_proof::check(connection.tls(), proof) {
                Ok(key) => connection.next_peer_key = Some(key),
                // It is for another connection, perhaps for one that has gone.
                Err(_) if self.several.is_some() => {}
                Err(error) => return Err(error),
            }
            connection.review_peer_key(trusted);
        }
        self.outbox.push_signal(Signal::KeyNoted);
        Ok(())
    }

    /// The link fails with the last connection that was up.
    fn close_failed(&mut self, now: Duration) {
        for path in 0..self.connections.len() {
            if let Some(failed) = self.connections[path].take_if(|it| it.failure.is_some()) {
                self.several.iter_mut().for_each(|several| several.paths.close(now, path));
                if !(0..self.connections.len()).any(|path| self.is_up(path)) {
                    self.failure = self.failure.take().or(failed.failure);
                }
                failed.stream.reset();
            }
        }
        self.several.iter_mut().for_each(|several| several.paths.review(now));
    }

    /// Other paths may have records to send again.
    pub(super) fn has_sent_all(&self) -> bool {
        self.outbox.is_empty() && self.several.is_none()
    }

    /// One write on each connection that has something to send.
    pub(super) fn send(
        &mut self,
        staging: &mut BytesMut,
        take: impl Fn(&mut Outbox, &mut BytesMut),
    ) {
        if let Some(loan) = &self.loan {
            return loan.post(&mut self.outbox);
        }
        for (path, connection) in self.connections.iter_mut().enumerate() {
            let Some(connection) = connection else { continue };
            connection.send(staging, |staging| {
                let Some(Several { paths, wrapper, .. }) = self.several.as_deref_mut() else {
                    return take(&mut self.outbox, staging);
                };
                if path == paths.in_use() && paths.wants_more() {
                    take(&mut self.outbox, staging);
                    paths.push(Bytes::copy_from_slice(staging));
                    staging.clear();
                }
                while staging.len() < 2 * WRITE_BYTES
                    && let Some(record) = paths.next_record(self.last_read, path)
                {
                    wrapper.push(Lane::Control, record.into());
                    wrapper.take(staging, usize::MAX);
                }
            });
        }
    }
}
