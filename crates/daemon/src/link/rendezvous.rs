//! How the two nodes come to agree on one connection.
//!
//! Both dial and both listen, so there may be several candidates. On each, once TLS has
//! authenticated it, the node with the larger key says *ready* as soon as it wants a link. The
//! node with the smaller key, as soon as it wants one too, *confirms* one that is ready. Both then
//! close the rest. A candidate that arrives while a node still has a link waits, so it displaces no
//! link that is heard, and is there the moment that the link is given up.
//!
//! *Ready* is not said before the other end's padding has come: see `packets`.
//!
//! A node that rests from a slow peer wants no link, but still dials and listens. A peer that has just
//! started says *call* on each candidate, before *ready*, and that ends the rest.

use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::time::Duration;

use mio::event::Event;
use mio::{Registry, Token};
use socket2::Socket;
use twinvol_admin::tls::Credentials;
use twinvol_admin::tls::{self, Mismatch};
use twinvol_host::directory::keys::PublicKey;
use twinvol_host::log::Throttle;
use twinvol_host::system::net::{Listener, Stream, retransmit_soon};

use super::dialler::{self, Dialler};
use super::frame::{Inbox, Received, Signal};
use super::packets;

/// For each [`Origin`]. Dials come at least 100 ms apart and last 3 s, so honest ones fit.
const MAX_CANDIDATES: usize = 32;
/// For each origin, in a second. A handshake costs the event loop a fraction of a millisecond.
const MAX_HANDSHAKES: u32 = 50;
const ACCEPTS_PER_TURN: usize = 2;
/// Little enough for an urgent frame to get ahead; enough to keep a fast link busy.
const UNSENT_BYTES: u32 = 128 << 10;
/// A mismatch counts as a problem for this long after it was last seen.
const MISMATCH_MEMORY: Duration = Duration::from_secs(5);

/// Each origin has its own bounds, so a flood of one kind leaves room for the others.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Origin {
    Dialled,
    PeerAddress,
    Elsewhere,
}

/// What the node thinks of a new link.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Wish {
    None,
    IfCalled,
    Wanted,
    /// It is wanted even from a peer that rests.
    Calling,
}

/// An authenticated connection that both nodes have chosen.
pub(super) struct Chosen {
    pub(super) token: Token,
    pub(super) stream: Stream,
    pub(super) inbox: Inbox,
    pub(super) address: SocketAddr,
    pub(super) peer_key: PublicKey,
}

struct Candidate {
    token: Token,
    stream: Stream,
    inbox: Inbox,
    address: SocketAddr,
    origin: Origin,
    began: Duration,
    expires: Duration,
    has_padded: bool,
    /// The other end's padding has all come.
    is_padded: bool,
    /// On the side that confirms: when *ready* came.
    ready_at: Duration,
    /// *Ready* was said, by whichever side says it.
    ready: bool,
    has_called: bool,
    is_called: bool,
}

pub(super) struct Rendezvous {
    pub(super) credentials: Credentials,
    pub(super) dialler: Dialler,
    pub(super) listener: Option<Listener>,
    /// Oldest first.
    candidates: Vec<Candidate>,
    next_token: usize,
    lifetime: Duration,
    /// By origin: the current second, and the handshakes begun in it.
    handshakes: [(u64, u32); 3],
    mismatch: Option<(Duration, String)>,
    complaints: [Throttle; 3],
    pub(super) dial_error: Option<String>,
}

impl Rendezvous {
    pub(super) fn new(
        credentials: Credentials,
        dialler: Dialler,
        first_token: Token,
        lifetime: Duration,
    ) -> Rendezvous {
        Rendezvous {
            credentials,
            dialler,
            listener: None,
            candidates: Vec::new(),
            next_token: first_token.0,
            // It takes three round trips, and a usable link's are shorter than its timeout.
            lifetime,
            handshakes: Default::default(),
            mismatch: None,
            complaints: Default::default(),
            dial_error: None,
        }
    }

    pub(super) fn note_readiness(&mut self, event: &Event) {
        if let Some(candidate) = self.candidates.iter_mut().find(|c| c.token == event.token()) {
            candidate.stream.note_readiness(event);
        }
    }

    pub(super) fn deadline(&self, wish: Wish) -> Duration {
        let dial = if self.dials(wish) { self.dialler.deadline() } else { Duration::MAX };
        let accept = self.listener.as_ref().map_or(Duration::MAX, Listener::deadline);
        self.candidates
            .iter()
            .map(|c| if c.stream.is_readable() { Duration::ZERO } else { c.expires })
            .fold(dial.min(accept), Duration::min)
    }

    pub(super) fn problem(&self, now: Duration) -> Option<String> {
        if self.credentials.trusted().is_empty() {
            let advice = "this node trusts no key; run `twinvol trust DIR KEY` with the key that \
                          `twinvol key DIR` prints on the other node";
            return Some(advice.to_owned());
        }
        let (seen, problem) = self.mismatch.as_ref()?;
        (now < *seen + MISMATCH_MEMORY).then(|| problem.clone())
    }

    pub(super) fn set_credentials(&mut self, credentials: Credentials) {
        self.credentials = credentials;
        self.start_afresh();
        self.dialler.hurry();
    }

    pub(super) fn hears_peer(&self, now: Duration) -> bool {
        self.candidates.iter().any(Candidate::is_peers)
            || self.mismatch.as_ref().is_some_and(|(seen, _)| now < *seen + MISMATCH_MEMORY)
    }

    /// The peer has made a connection since then, which it does only once it has let go of the link.
    pub(super) fn is_sought_since(&self, then: Duration) -> bool {
        self.candidates.iter().any(|it| it.began > then && it.is_peers())
    }

    pub(super) fn is_called(&self) -> bool {
        self.candidates.iter().any(|candidate| candidate.is_called)
    }

    /// Yields a connection only if one is wanted.
    pub(super) fn advance(
        &mut self,
        now: Duration,
        wish: Wish,
        registry: &Registry,
        scratch: &mut [u8],
    ) -> Option<Chosen> {
        let own_key = self.credentials.own_key();
        let mut index = 0;
        while let Some(candidate) = self.candidates.get(index) {
            let stands_back = self.stands_back(now, candidate);
            match self.candidates[index].advance(now, wish, stands_back, own_key, scratch) {
                Ok(None) => index += 1,
                Ok(Some(peer_key)) => {
                    let Candidate { token, stream, inbox, address, .. } =
                        self.candidates.remove(index);
                    self.start_afresh();
                    return Some(Chosen { token, stream, inbox, address, peer_key });
                }
                Err(error) => {
                    let Candidate { origin, address, .. } = self.candidates.remove(index);
                    self.note_failure(now, origin, address, &error);
                }
            }
        }
        if self.dials(wish)
            && let Some((address, socket)) = self.dialler.dial(now)
        {
            self.add_dialled(now, socket, address, registry);
            if let Some(address) = self.stalled_dial(now) {
                let socket = dialler::connect(address, packets::make_small);
                self.add_dialled(now, socket, address, registry);
            }
        }
        for _ in 0..ACCEPTS_PER_TURN {
            let accepted = self.listener.as_mut().and_then(|listener| listener.accept(now));
            let Some((socket, address)) = accepted else { break };
            let Some(address) = address.as_socket() else { continue };
            let known = self.dialler.is_peer(address);
            let origin = if known { Origin::PeerAddress } else { Origin::Elsewhere };
            let _they_will_dial_again = self.add(now, socket, address, origin, registry);
        }
        None
    }

    /// Where small packets are worth a try, unless one is under way.
    fn stalled_dial(&self, now: Duration) -> Option<SocketAddr> {
        let mut dialled = self.candidates.iter().filter(|it| it.origin == Origin::Dialled);
        let stalled = dialled.clone().find(|it| it.has_stalled(now))?;
        (!dialled.any(Candidate::is_small)).then_some(stalled.address)
    }

    /// It has small packets, and one with large ones may yet be chosen.
    fn stands_back(&self, now: Duration, candidate: &Candidate) -> bool {
        candidate.is_small()
            && (now.saturating_sub(candidate.ready_at) < packets::HEAD_START
                || self.candidates.iter().any(|it| it.ready && !it.is_small()))
    }

    fn add_dialled(
        &mut self,
        now: Duration,
        socket: io::Result<Socket>,
        to: SocketAddr,
        registry: &Registry,
    ) {
        if let Err(error) = socket.and_then(|it| self.add(now, it, to, Origin::Dialled, registry)) {
            self.note_failure(now, Origin::Dialled, to, &error);
        }
    }

    fn dials(&self, wish: Wish) -> bool {
        wish != Wish::None && !self.credentials.trusted().is_empty()
    }

    fn start_afresh(&mut self) {
        self.candidates.drain(..).for_each(|candidate| candidate.stream.reset());
        (self.mismatch, self.dial_error) = (None, None);
    }

    fn add(
        &mut self,
        now: Duration,
        socket: Socket,
        address: SocketAddr,
        origin: Origin,
        registry: &Registry,
    ) -> io::Result<()> {
        let (second, begun) = &mut self.handshakes[origin as usize];
        if *second != now.as_secs() {
            (*second, *begun) = (now.as_secs(), 0);
        }
        if *begun == MAX_HANDSHAKES {
            return Err(io::Error::other("too many attempts"));
        }
        *begun += 1;
        let mut alike = (0..self.candidates.len()).filter(|&i| self.candidates[i].origin == origin);
        if let Some(oldest) = alike.next()
            && alike.count() + 1 >= MAX_CANDIDATES
        {
            self.candidates.remove(oldest).stream.reset();
        }

        socket.set_tcp_nodelay(true)?;
        retransmit_soon(&socket);
        socket.set_tcp_notsent_lowat(UNSENT_BYTES)?;
        let token = Token(self.next_token);
        self.next_token += 1;
        let mut stream = Stream::new(socket, registry, token)?;
        stream.start_tls(match origin {
            Origin::Dialled => self.credentials.dial()?,
            Origin::PeerAddress | Origin::Elsewhere => self.credentials.answer()?,
        });
        let (inbox, expires) = (Inbox::default(), now + self.lifetime);
        let (ready, has_called, is_called) = Default::default();
        let candidate = Candidate {
            token,
            stream,
            inbox,
            address,
            origin,
            began: now,
            expires,
            has_padded: false,
            is_padded: false,
            ready_at: Duration::MAX,
            ready,
            has_called,
            is_called,
        };
        self.candidates.push(candidate);
        Ok(())
    }

    fn note_failure(&mut self, now: Duration, origin: Origin, with: SocketAddr, error: &io::Error) {
        let mismatch = self.credentials.explain(error);
        if origin == Origin::Dialled {
            self.dial_error = Some(match error.kind() {
                _ if matches!(mismatch, Some(Mismatch::Version)) => {
                    format!("{with}: another version")
                }
                _ if mismatch.is_some() => format!("{with}: not authenticated"),
                ErrorKind::UnexpectedEof => format!("{with}: closed the connection"),
                _ => format!("{with}: {error}"),
            });
        }
        let Some(mismatch) = mismatch else { return };
        let problem = format!("no link with {}: {mismatch}", with.ip());
        if self.complaints[origin as usize].allows(now) {
            log!("{problem}");
        }
        // Anyone can cause any mismatch, and a stranger must not be able to advise the operator.
        if origin != Origin::Elsewhere {
            self.mismatch = Some((now, problem));
        }
    }
}

impl Candidate {
    fn is_peers(&self) -> bool {
        self.stream.tls().is_some_and(|it| matches!(tls::peer_key(it), Ok(Some(_))))
    }

    fn is_small(&self) -> bool {
        packets::are_small(self.stream.socket())
    }

    /// It has connected, and is still not chosen. The padding that is lost may be either end's.
    fn has_stalled(&self, now: Duration) -> bool {
        now >= self.began + packets::STALL && self.stream.socket().peer_addr().is_ok()
    }

    /// Returns the peer's key once this is the chosen connection.
    fn advance(
        &mut self,
        now: Duration,
        wish: Wish,
        stands_back: bool,
        own_key: PublicKey,
        scratch: &mut [u8],
    ) -> io::Result<Option<PublicKey>> {
        if now >= self.expires {
            return Err(ErrorKind::TimedOut.into());
        }
        // A second read finds out if the other side has given up since it sent this.
        for _ in 0..2 {
            let inbox = &mut self.inbox;
            self.stream.receive(scratch, |bytes| inbox.feed(bytes).map_err(io::Error::other))?;
        }
        let connection = self.stream.tls().expect("a candidate has TLS");
        if tls::has_passed_key_check(connection) {
            self.say(Signal::Confirm)?;
            return Err(io::Error::other("it was only a check of a key"));
        }
        let peer_key = tls::peer_key(connection)?;
        if peer_key.is_some() {
            self.pad()?;
        }
        if peer_key.is_some() && wish == Wish::Calling && !self.has_called && !self.ready {
            self.has_called = self.say(Signal::Call)?;
        }
        let wanted = matches!(wish, Wish::Wanted | Wish::Calling);
        let chosen = match peer_key {
            Some(peer_key) if own_key < peer_key => {
                self.lead(now, wanted && !stands_back)?.then_some(peer_key)
            }
            Some(peer_key) => self.follow(wanted)?.then_some(peer_key),
            None => None,
        };
        self.stream.flush()?;
        Ok(chosen)
    }

    /// The next thing received that is neither a call nor padding.
    fn next(&mut self) -> Option<Received> {
        loop {
            match self.inbox.pop() {
                Some(Received::Signal(Signal::Call)) => self.is_called = true,
                Some(Received::Signal(Signal::Padded)) if !self.is_padded => self.is_padded = true,
                other => return other,
            }
        }
    }

    fn lead(&mut self, now: Duration, wanted: bool) -> io::Result<bool> {
        while let Some(received) = self.next() {
            if self.ready || received != Received::Signal(Signal::Ready) {
                return Err(out_of_turn());
            }
            (self.ready, self.ready_at) = (true, now);
        }
        Ok(self.ready && wanted && self.say(Signal::Confirm)?)
    }

    fn follow(&mut self, wanted: bool) -> io::Result<bool> {
        match self.next() {
            None => {
                let may_be_ready = wanted && self.is_padded;
                self.ready = self.ready || (may_be_ready && self.say(Signal::Ready)?);
                Ok(false)
            }
            Some(Received::Signal(Signal::Confirm)) if self.ready && wanted => Ok(true),
            Some(_) => Err(out_of_turn()),
        }
    }

    fn pad(&mut self) -> io::Result<()> {
        if !self.has_padded {
            let padding = packets::padding(self.stream.socket())?;
            self.has_padded = self.stream.send(&mut &padding[..])? > 0;
        }
        Ok(())
    }

    fn say(&mut self, signal: Signal) -> io::Result<bool> {
        Ok(self.stream.send(&mut &signal.frame()[..])? > 0)
    }
}

pub(super) fn out_of_turn() -> io::Error {
    io::Error::other("the other node spoke out of turn")
}
