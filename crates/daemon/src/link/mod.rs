//! The connection to the other node: finding it, authenticating it, and moving messages over it.
//!
//! Heartbeats, and the judgement that a silent link is cut, are the node's business.

mod delivery;
mod dialler;
pub mod frame;
pub mod key_check;
mod key_proof;
mod knock;
mod packets;
mod rendezvous;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::sync::mpsc::Sender;
use std::time::Duration;

use bytes::Bytes;
use mio::{Registry, Waker};
use socket2::Socket;
use twinvol_admin::tls::Credentials;
use twinvol_host::directory::keys::PublicKey;
use twinvol_host::directory::settings::HostPort;
use twinvol_host::log::Throttle;
use twinvol_host::system::net::{Listener, Stream};
use twinvol_mirror::{Delivery, Event, Lane, LinkId, Periods};

use self::delivery::Deliveries;
use self::dialler::Dialler;
use self::frame::{MAX_FRAME_BYTES, Outbox, Received, Signal};
pub(crate) use self::rendezvous::Wish;
use self::rendezvous::{Chosen, Rendezvous};
use crate::token;

/// The peer can start on each write as soon as it is out, so they are small. A turn has room for
/// a megabyte of them.
const WRITE_BYTES: usize = 64 << 10;
const WRITES_PER_TURN: usize = 16;
const _: () = assert!(WRITE_BYTES + 2 * MAX_FRAME_BYTES <= Stream::MAX_ENCRYPTED_BYTES);

/// After this long the link is read even without an event, in case the turn or the wait for
/// events was interrupted. Otherwise the node could take our own delay for the peer's silence.
const STALE_READINESS: Duration = Duration::from_millis(10);

/// A lost link is redialled at once, unless this many in a row have been this brief.
const MAX_BRIEF_LINKS: u32 = 3;
const BRIEF: Duration = Duration::from_millis(100);
/// A node that drops a link after this much silence has probably found it cut.
const SILENCE_OF_A_BUSY_LINK: Duration = Duration::from_millis(20);

pub struct Link {
    rendezvous: Rendezvous,
    live: Option<Live>,
    last_id: LinkId,
    brief_links: u32,
    deliveries: Deliveries,
    periods: Periods,
    staging: Vec<u8>,
    announcements: Throttle,
}

struct Live {
    id: LinkId,
    connection: Chosen,
    outbox: Outbox,
    since: Duration,
    last_read: Duration,
    last_heard: Duration,
    /// Found while sending; reported after what had already arrived.
    failure: Option<io::Error>,
    /// A new key that the peer has proved on this connection, until it is trusted here.
    next_peer_key: Option<PublicKey>,
    /// One for each proof of ours that the peer has yet to note.
    unnoted_proofs: VecDeque<Waiter>,
}

/// Someone who waits for new credentials to take effect, and is let go when this is dropped.
struct Waiter(Sender<()>);

impl Drop for Waiter {
    fn drop(&mut self) {
        let _they_may_have_left = self.0.send(());
    }
}

impl Link {
    pub(crate) fn new(
        peer: &HostPort,
        credentials: Credentials,
        periods: Periods,
        waker: Arc<Waker>,
    ) -> io::Result<Link> {
        let dialler = Dialler::new(peer, waker)?;
        Ok(Link {
            rendezvous: Rendezvous::new(credentials, dialler, token::LINKS, periods.handshake()),
            live: None,
            last_id: 0,
            brief_links: 0,
            deliveries: Deliveries::default(),
            periods,
            staging: Vec::new(),
            announcements: Throttle::default(),
        })
    }

    /// Until then it only dials. A later socket takes this one's place.
    pub(crate) fn listen(&mut self, socket: Socket, registry: &Registry) -> io::Result<()> {
        self.rendezvous.listener = Some(Listener::new(socket, registry, token::LINK_LISTENER)?);
        Ok(())
    }

    pub(crate) fn note_readiness(&mut self, event: &mio::event::Event) {
        match &mut self.live {
            _ if event.token() == token::LINK_LISTENER => {
                self.rendezvous.listener.iter_mut().for_each(Listener::note_readiness)
            }
            Some(live) if live.connection.token == event.token() => {
                live.connection.stream.note_readiness(event);
            }
            _ => self.rendezvous.note_readiness(event),
        }
    }

    pub(crate) fn deadline(&self, wish: Wish) -> Duration {
        match &self.live {
            Some(live) if live.has_work() => Duration::ZERO,
            Some(_) => self.rendezvous.deadline(Wish::None),
            None => self.rendezvous.deadline(wish),
        }
    }

    /// The other daemon is there, though it rests or is refused.
    pub(crate) fn hears_peer(&self, now: Duration) -> bool {
        self.rendezvous.hears_peer(now)
    }

    pub(crate) fn is_called(&self) -> bool {
        self.rendezvous.is_called()
    }

    /// Moves the search for a connection along. Returns the event for a new link.
    pub(crate) fn connect(
        &mut self,
        now: Duration,
        wish: Wish,
        registry: &Registry,
        scratch: &mut [u8],
    ) -> Option<Event> {
        let wish = if self.live.is_none() { wish } else { Wish::None };
        let connection = self.rendezvous.advance(now, wish, registry, scratch);
        // The peer's reset may have been lost in the cut.
        if let Some(live) = &mut self.live
            && now > live.last_heard + self.periods.silence_of_a_cut() / 2
            && self.rendezvous.is_sought_since(live.last_heard)
        {
            live.failure.get_or_insert(ErrorKind::ConnectionReset.into());
        }
        let connection = connection?;
        if self.brief_links < MAX_BRIEF_LINKS || self.announcements.allows(now) {
            log!("linked with {}", connection.address);
        }
        self.last_id += 1;
        let (id, outbox) = (self.last_id, Outbox::default());
        let [since, last_read, last_heard] = [now; 3];
        self.live = Some(Live {
            id,
            connection,
            outbox,
            since,
            last_read,
            last_heard,
            failure: None,
            next_peer_key: None,
            unnoted_proofs: VecDeque::new(),
        });
        Some(Event::LinkUp(id))
    }

    pub(crate) fn receive(
        &mut self,
        now: Duration,
        scratch: &mut [u8],
        mut deliver: impl FnMut(Event),
    ) {
        let Some(live) = &mut self.live else { return };
        let id = live.id;
        let trusted = self.rendezvous.credentials.trusted();
        if let Err(error) = live.receive(now, trusted, scratch, &mut deliver) {
            use ErrorKind::{BrokenPipe, ConnectionReset, UnexpectedEof};
            if !matches!(error.kind(), BrokenPipe | ConnectionReset | UnexpectedEof) {
                log!("closing the link: {error}");
            }
            live.failure = Some(error);
            self.reset(now, id);
            deliver(Event::LinkDown(id));
        }
    }

    /// Costs a system call.
    pub fn delivery(&mut self) -> Option<Delivery> {
        let Chosen { stream, address, .. } = &self.live.as_ref()?.connection;
        self.deliveries.look(stream, self.rendezvous.dialler.door_of(*address))
    }

    /// A message for a link that has gone is dropped, as it would have been on the wire.
    pub(crate) fn queue(&mut self, id: LinkId, lane: Lane, parts: Vec<Bytes>) {
        if let Some(live) = self.live.as_mut().filter(|live| live.id == id) {
            live.outbox.push(lane, parts);
        }
    }

    /// Sends what clients are waiting for.
    pub(crate) fn send(&mut self) {
        for _ in 0..WRITES_PER_TURN {
            self.send_once(|outbox, staging| outbox.take(staging, WRITE_BYTES));
        }
    }

    /// Sends one frame of resync. More would hold up the next turn, and the clients with it.
    pub(crate) fn send_bulk(&mut self) {
        self.send_once(Outbox::take_bulk);
    }

    fn send_once(&mut self, take: impl FnOnce(&mut Outbox, &mut Vec<u8>)) {
        if let Some(live) = &mut self.live
            && live.failure.is_none()
        {
            live.failure = live.send(&mut self.staging, take).err();
        }
    }

    pub(crate) fn reset(&mut self, now: Duration, id: LinkId) {
        let Some(mut live) = self.live.take_if(|live| live.id == id) else { return };
        // A goodbye spares the peer a wait.
        let _it_may_be_lost = live
            .send(&mut self.staging, |outbox, staging| outbox.take_control(staging, WRITE_BYTES));
        self.deliveries.retire(&live.connection.stream);
        live.connection.stream.reset();
        self.brief_links = if now < live.since + BRIEF { self.brief_links + 1 } else { 0 };
        let silence = now.saturating_sub(live.last_heard);
        let is_left_in_silence = live.failure.is_none() && silence > SILENCE_OF_A_BUSY_LINK;
        if is_left_in_silence || silence > self.periods.silence_of_a_cut() {
            // All busy pairs behind one switch fall silent in the same millisecond, and the switch
            // may be back already.
            self.rendezvous.dialler.hurry_within(now..now + self.periods.redial());
        } else if self.brief_links < MAX_BRIEF_LINKS {
            self.rendezvous.dialler.hurry();
        } else {
            self.rendezvous.dialler.wait(now);
        }
    }

    /// The link stays up, unless the key at its other end is no longer trusted.
    ///
    /// If our own key is new, `done` is told only once the peer has noted that, or the link has
    /// gone. So the operator's `untrust` of the old key cannot get there first.
    pub(crate) fn set_credentials(&mut self, credentials: Credentials, done: Sender<()>) {
        let (waiter, key_is_new) = (Waiter(done), credentials.own_key() != self.own_key());
        if let Some(live) = &mut self.live {
            live.review_peer_key(credentials.trusted());
            if key_is_new {
                live.outbox.push_key_proof(key_proof::make(live.tls(), &credentials.key));
                live.unnoted_proofs.push_back(waiter);
            }
        }
        self.rendezvous.set_credentials(credentials);
    }

    pub(crate) fn own_key(&self) -> PublicKey {
        self.rendezvous.credentials.own_key()
    }

    /// Tells this pair from the machine's others. The same on both nodes, while they are linked.
    pub(crate) fn pair_id(&self) -> u64 {
        let peer = self.live.as_ref().map(|live| live.connection.peer_key);
        peer.map_or(0, |peer| peer.abridged() ^ self.own_key().abridged())
    }

    pub(crate) fn trusted_keys(&self) -> &[PublicKey] {
        self.rendezvous.credentials.trusted()
    }

    /// What keeps the nodes apart, if it is something that needs an operator.
    pub(crate) fn problem(&self, now: Duration) -> Option<String> {
        self.rendezvous.problem(now).filter(|_| self.live.is_none())
    }

    /// What to do, if the link works only with small packets.
    pub(crate) fn small_packets(&self) -> Option<&'static str> {
        let socket = self.live.as_ref()?.connection.stream.socket();
        packets::are_small(socket).then_some(packets::ADVICE)
    }

    pub(crate) fn dial_error(&self) -> Option<String> {
        self.rendezvous.dial_error.clone()
    }
}

impl Live {
    fn tls(&self) -> &rustls::Connection {
        self.connection.stream.tls().expect("a link has TLS")
    }

    /// A link counts as one key's: the last that was both proved on it and trusted here.
    fn review_peer_key(&mut self, trusted: &[PublicKey]) {
        if let Some(key) = self.next_peer_key.take_if(|key| trusted.contains(key)) {
            log!("the other node now uses the key {key}");
            self.connection.peer_key = key;
        }
        if !trusted.contains(&self.connection.peer_key) {
            self.failure = Some(io::Error::other("its key is no longer trusted"));
        }
    }

    fn has_work(&self) -> bool {
        let Chosen { stream, inbox, .. } = &self.connection;
        let unsent = !self.outbox.is_empty() || stream.has_backlog();
        self.failure.is_some()
            || stream.is_readable()
            || !inbox.is_empty()
            || (stream.is_writable() && unsent)
    }

    fn receive(
        &mut self,
        now: Duration,
        trusted: &[PublicKey],
        scratch: &mut [u8],
        deliver: &mut impl FnMut(Event),
    ) -> io::Result<()> {
        let Chosen { stream, inbox, .. } = &mut self.connection;
        if now > self.last_read + STALE_READINESS {
            stream.assume_readable();
        }
        self.last_read = now;
        let outcome = stream.receive(scratch, |bytes| inbox.feed(bytes).map_err(io::Error::other));
        let heard = !inbox.is_empty() || outcome.as_ref().is_ok_and(|&bytes| bytes > 0);
        if heard {
            self.last_heard = now;
            deliver(Event::Heard(self.id));
        }
        while let Some(received) = self.connection.inbox.pop() {
            match received {
                Received::Message(bytes) => deliver(Event::Message { link: self.id, bytes }),
                Received::KeyProof(proof) => {
                    self.next_peer_key = Some(key_proof::check(self.tls(), &proof)?);
                    self.review_peer_key(trusted);
                    self.outbox.push_signal(Signal::KeyNoted);
                }
                Received::Signal(Signal::KeyNoted) => {
                    self.unnoted_proofs.pop_front().ok_or_else(rendezvous::out_of_turn)?;
                }
                Received::Signal(_) => return Err(rendezvous::out_of_turn()),
            }
        }
        self.failure.take().map_or(outcome.map(drop), Err)
    }

    /// Frames are cut and encrypted only when the socket has room, so that a more urgent message
    /// can still get ahead of the rest.
    fn send(
        &mut self,
        staging: &mut Vec<u8>,
        take: impl FnOnce(&mut Outbox, &mut Vec<u8>),
    ) -> io::Result<()> {
        let stream = &mut self.connection.stream;
        if stream.flush()? {
            staging.clear();
            take(&mut self.outbox, staging);
            if stream.send(&mut &staging[..])? < staging.len() {
                return Err(io::Error::other("TLS took only part of a frame"));
            }
        }
        Ok(())
    }
}
