//! What is said on a new connection, until it is chosen. `rendezvous` has the rules.
//!
//! Each end begins with its *offer*, a message of three bytes: how many addresses it has for its
//! peer, which of them it takes this for, and whether it has a link. A *join* is a message of the
//! path and the link's name.

use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::time::Duration;

use aws_lc_rs::constant_time::verify_slices_are_equal;
use mio::Token;
use twinvol_admin::tls::{self, Credentials, Door};
use twinvol_host::directory::addresses::MAX_PATHS;
use twinvol_host::directory::keys::PublicKey;
use twinvol_host::system::net::Stream;
use twinvol_mirror::Tip;

use super::connection::{Connection, LinkName};
use super::frame::{self, Inbox, Received, Signal};
use super::key_check::Written;
use super::{key_check, key_proof, packets};

/// Each origin has its own bounds, so a flood of one kind leaves room for the others.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Origin {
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

/// A link's paths, as its first connection settles them.
#[derive(Clone, Copy)]
pub(super) struct Layout {
    pub(super) paths: usize,
    /// The one that this connection is.
    pub(super) path: usize,
    /// They are this node's addresses for its peer, so it dials them.
    pub(super) is_ours: bool,
}

/// What this node has, and wants.
#[derive(Clone, Copy)]
pub(super) struct Stance<'a> {
    pub(super) own_key: PublicKey,
    pub(super) addresses: usize,
    pub(super) wish: Wish,
    pub(super) written: Written<&'a Tip>,
    pub(super) link: Option<(LinkName, Layout)>,
}

pub(super) enum Choice {
    Link(Layout),
    Path(usize),
}

#[derive(Clone, Copy)]
struct Offer {
    addresses: usize,
    path: usize,
    is_linked: bool,
}

pub(super) struct Candidate {
    pub(super) token: Token,
    pub(super) stream: Stream,
    inbox: Inbox,
    pub(super) address: SocketAddr,
    pub(super) origin: Origin,
    /// The place of its address in `peer`. For one that was not dialled, a guess.
    pub(super) path: usize,
    pub(super) began: Duration,
    pub(super) expires: Duration,
    has_offered: bool,
    peers_offer: Option<Offer>,
    /// The other end's padding has all come.
    is_padded: bool,
    /// On the side that confirms: when *ready* came.
    pub(super) ready_at: Duration,
    /// *Ready* was said, by whichever side says it.
    pub(super) ready: bool,
    has_called: bool,
    pub(super) is_called: bool,
}

impl Candidate {
    pub(super) fn new(
        lifetime: std::ops::Range<Duration>,
        (token, stream): (Token, Stream),
        address: SocketAddr,
        origin: Origin,
        path: usize,
    ) -> Candidate {
        Candidate {
            token,
            stream,
            inbox: Inbox::default(),
            address,
            origin,
            path,
            began: lifetime.start,
            expires: lifetime.end,
            has_offered: false,
            peers_offer: None,
            is_padded: false,
            ready_at: Duration::MAX,
            ready: false,
            has_called: false,
            is_called: false,
        }
    }

    pub(super) fn into_connection(self) -> Connection {
        let peer_key = self.peer_key().expect("it has been chosen");
        let Candidate { token, stream, inbox, address, .. } = self;
        Connection {
            token,
            stream,
            inbox,
            address,
            peer_key,
            next_peer_key: None,
            has_heard: false,
            failure: None,
        }
    }

    pub(super) fn peer_key(&self) -> Option<PublicKey> {
        tls::peer_key(self.stream.tls()?).ok()?
    }

    pub(super) fn is_of_unlinked_peer(&self) -> bool {
        self.peers_offer.is_some_and(|offer| !offer.is_linked)
    }

    pub(super) fn is_small(&self) -> bool {
        packets::are_small(self.stream.socket())
    }

    /// It has connected, and is still not chosen. The padding that is lost may be either end's.
    pub(super) fn has_stalled(&self, now: Duration) -> bool {
        now >= self.began + packets::STALL && self.stream.socket().peer_addr().is_ok()
    }

    /// In a cut there are always several of these, and they cost neither keys nor calls to the kernel.
    pub(super) fn is_unanswered(&self, now: Duration) -> bool {
        let has_news = self.stream.is_writable() || self.stream.is_readable();
        self.stream.tls().is_none() && !has_news && now < self.expires
    }

    /// One that `stands_back` is not chosen by this end.
    pub(super) fn advance(
        &mut self,
        now: Duration,
        stance: Stance<'_>,
        stands_back: bool,
        credentials: &Credentials,
        scratch: &mut [u8],
    ) -> io::Result<Option<Choice>> {
        if now >= self.expires {
            return Err(ErrorKind::TimedOut.into());
        }
        if self.stream.tls().is_none() {
            self.stream.start_tls(match self.origin {
                Origin::Dialled => credentials.dial()?,
                Origin::PeerAddress | Origin::Elsewhere => credentials.answer()?,
            });
        }
        // A second read finds out if the other side has given up since it sent this.
        for _ in 0..2 {
            let inbox = &mut self.inbox;
            self.stream.receive(scratch, |bytes| inbox.feed(bytes).map_err(io::Error::other))?;
        }
        let connection = self.stream.tls().expect("a candidate has TLS");
        if let Some(door) = credentials.door_of(connection) {
            return self.receive_newcomer(door).map(|()| None);
        }
        if tls::has_passed_key_check(connection) {
            self.send(&key_check::answer(stance.written))?;
            return Err(io::Error::other("it was only a check of a key"));
        }
        let choice = match tls::peer_key(connection)? {
            Some(peer_key) => self.converse(now, stance, stance.own_key < peer_key, stands_back)?,
            None => None,
        };
        self.stream.flush()?;
        Ok(choice)
    }

    /// It is told that its token is good, and may then prove its own key. See `key_check`.
    fn receive_newcomer(&mut self, door: &Door) -> io::Result<()> {
        if door.invitation.has_expired() {
            return Err(io::Error::other("its token has expired"));
        }
        self.has_offered = self.has_offered || self.say(Signal::Confirm)?;
        let Some(received) = self.inbox.pop() else { return Ok(()) };
        let Received::KeyProof(proof) = received else { return Err(out_of_turn()) };
        let key = key_proof::check(self.stream.tls().expect("a candidate has TLS"), &proof)?;
        let _another_came_first = door.newcomers.try_send((door.invitation, key));
        Err(io::Error::other("it has only brought its key"))
    }

    fn converse(
        &mut self,
        now: Duration,
        stance: Stance<'_>,
        confirms: bool,
        stands_back: bool,
    ) -> io::Result<Option<Choice>> {
        if !self.has_offered {
            let offer = [byte(stance.addresses), byte(self.path), stance.link.is_some().into()];
            let padding = packets::padding(self.stream.socket())?;
            self.has_offered = self.send(&[frame::whole(&offer), padding].concat())?;
        }
        if stance.wish == Wish::Calling && !self.has_called && !self.ready {
            self.has_called = self.say(Signal::Call)?;
        }
        let wanted = matches!(stance.wish, Wish::Wanted | Wish::Calling);
        while let Some(received) = self.inbox.pop() {
            match (received, self.peers_offer) {
                (Received::Message(offer), None) => self.peers_offer = Some(Offer::read(&offer)?),
                (_, None) => return Err(out_of_turn()),
                (Received::Message(join), _) => return joined_path(&join, stance).map(Some),
                (Received::Signal(Signal::Call), _) => self.is_called = true,
                (Received::Signal(Signal::Padded), _) if !self.is_padded => self.is_padded = true,
                (Received::Signal(Signal::Ready), _) if confirms && !self.ready => {
                    (self.ready, self.ready_at) = (true, now)
                }
                (Received::Signal(Signal::Confirm), Some(offer))
                    if !confirms && self.ready && wanted =>
                {
                    return Ok(Some(Choice::Link(self.layout(stance, offer))));
                }
                _ => return Err(out_of_turn()),
            }
        }
        let Some(offer) = self.peers_offer.filter(|_| self.is_padded) else { return Ok(None) };
        if let Some((name, layout)) = stance.link {
            let joins = layout.is_ours && self.origin == Origin::Dialled && offer.is_linked;
            let join = || frame::whole(&[&[byte(self.path)], &name[..]].concat());
            let has_joined = joins && !stands_back && self.send(&join())?;
            Ok(has_joined.then_some(Choice::Path(self.path)))
        } else if confirms {
            let has_confirmed =
                self.ready && wanted && !stands_back && self.say(Signal::Confirm)?;
            Ok(has_confirmed.then(|| Choice::Link(self.layout(stance, offer))))
        } else {
            self.ready = self.ready || (wanted && self.say(Signal::Ready)?);
            Ok(None)
        }
    }

    /// The longer list of addresses counts, or else that of the node whose dial has just got through.
    fn layout(&self, stance: Stance<'_>, offer: Offer) -> Layout {
        let has_dialled = self.origin == Origin::Dialled;
        match (stance.addresses, has_dialled) > (offer.addresses, !has_dialled) {
            true => Layout { paths: stance.addresses, path: self.path, is_ours: true },
            false => Layout { paths: offer.addresses, path: offer.path, is_ours: false },
        }
    }

    fn say(&mut self, signal: Signal) -> io::Result<bool> {
        self.send(&signal.frame())
    }

    fn send(&mut self, mut frames: &[u8]) -> io::Result<bool> {
        Ok(self.stream.send(&mut frames)? > 0)
    }
}

impl Offer {
    /// A later release may add bytes.
    fn read(bytes: &[u8]) -> io::Result<Offer> {
        match *bytes {
            [addresses, path, is_linked, ..]
                if path < addresses && addresses <= byte(MAX_PATHS) =>
            {
                Ok(Offer {
                    addresses: addresses.into(),
                    path: path.into(),
                    is_linked: is_linked > 0,
                })
            }
            _ => Err(out_of_turn()),
        }
    }
}

fn joined_path(join: &[u8], stance: Stance<'_>) -> io::Result<Choice> {
    match (join.split_first(), stance.link) {
        (Some((&path, name)), Some((own_name, Layout { paths, is_ours: false, .. })))
            if paths > 1
                && usize::from(path) < paths
                && verify_slices_are_equal(name, &own_name).is_ok() =>
        {
            Ok(Choice::Path(path.into()))
        }
        _ => Err(io::Error::other("it is for a link that has ended")),
    }
}

fn byte(paths: usize) -> u8 {
    u8::try_from(paths).expect("there are few paths")
}

pub(super) fn out_of_turn() -> io::Error {
    io::Error::other("the other node spoke out of turn")
}
