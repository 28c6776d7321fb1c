//! When and where to dial the peer.

use std::io;
use std::net::SocketAddr;
use std::ops::Range;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver};
use std::time::Duration;

use mio::Waker;
use rustix::io::Errno;
use socket2::{Domain, Socket, Type};
use twinvol_host::directory::settings::HostPort;
use twinvol_host::system::queue::{self, Producer};

/// Random, so that pairs which were cut together do not all come back in the same instant.
const INTERVAL_MS: Range<u64> = 100..250;
/// After two seconds or so it is no hiccup, and coming back thinly matters more than coming soon.
/// The longest stays well under the time for which a starting peer looks for this node.
const PATIENT_INTERVAL_MS: Range<u64> = 200..700;
const EAGER_DIALS: u32 = 12;
/// A peer that has not left the link yet holds its writes meanwhile, and a blip must be over for it
/// before it gives up.
const QUICK_INTERVAL_MS: Range<u64> = 50..120;
const QUICK_DIALS: u32 = 10;
const LOOKUP_INTERVAL: Duration = Duration::from_secs(1);

pub(super) struct Dialler {
    due: Duration,
    /// The last that the name was known to mean, so a name server that is down does no harm.
    addresses: Vec<SocketAddr>,
    resolver: Option<Resolver>,
    attempts: usize,
    eager_dials_left: u32,
}

/// Looks the peer's name up on a thread, since that can take many seconds.
struct Resolver {
    ask: Producer<()>,
    answers: Receiver<Vec<SocketAddr>>,
}

impl Dialler {
    pub(super) fn new(peer: &HostPort, waker: Arc<Waker>) -> io::Result<Dialler> {
        let addresses = Vec::from_iter(peer.literal());
        let resolver = addresses.is_empty().then(|| Resolver::start(peer.clone(), waker));
        Ok(Dialler {
            due: Duration::ZERO,
            addresses,
            resolver: resolver.transpose()?,
            attempts: 0,
            eager_dials_left: EAGER_DIALS,
        })
    }

    pub(super) fn deadline(&self) -> Duration {
        self.due
    }

    pub(super) fn hurry(&mut self) {
        (self.due, self.eager_dials_left) = (Duration::ZERO, EAGER_DIALS);
    }

    /// Like [`Self::hurry`], but begins at a random moment of `spell`, and is quicker at first.
    pub(super) fn hurry_within(&mut self, spell: Range<Duration>) {
        self.eager_dials_left = QUICK_DIALS + EAGER_DIALS;
        self.due = spell.start + (spell.end - spell.start).mul_f64(fastrand::f64());
    }

    /// Like [`Self::hurry`], but the next dial stays when it is due.
    pub(super) fn be_eager(&mut self) {
        self.eager_dials_left = EAGER_DIALS;
    }

    pub(super) fn wait(&mut self, now: Duration) {
        let interval = match self.eager_dials_left {
            0 => PATIENT_INTERVAL_MS,
            1..=EAGER_DIALS => INTERVAL_MS,
            _ => QUICK_INTERVAL_MS,
        };
        self.due = now + Duration::from_millis(fastrand::u64(interval));
    }

    pub(super) fn is_peer(&self, address: SocketAddr) -> bool {
        self.door_of(address).is_some()
    }

    /// Where the peer listens on that host.
    pub(super) fn door_of(&self, address: SocketAddr) -> Option<SocketAddr> {
        let host = address.ip().to_canonical();
        self.addresses.iter().copied().find(|peer| peer.ip().to_canonical() == host)
    }

    /// Starts a connection, if one is due. Each has a socket of its own, so none has to wait for
    /// the kernel to repeat a SYN that was lost in the cut.
    pub(super) fn dial(&mut self, now: Duration) -> Option<(SocketAddr, io::Result<Socket>)> {
        if let Some(found) = self.resolver.as_ref().and_then(|r| r.answers.try_iter().last())
            && found != self.addresses
        {
            self.addresses = found;
            self.hurry();
        }
        if now < self.due {
            return None;
        }
        self.wait(now);
        if let Some(resolver) = &self.resolver {
            let _already_asked = resolver.ask.try_send(());
        }
        let address = self.addresses[self.attempts.checked_rem(self.addresses.len())?];
        self.attempts += 1;
        self.eager_dials_left = self.eager_dials_left.saturating_sub(1);
        Some((address, connect(address, |_| Ok(()))))
    }
}

pub(super) fn connect(
    address: SocketAddr,
    prepare: fn(&Socket) -> io::Result<()>,
) -> io::Result<Socket> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM.nonblocking(), None)?;
    // Or else the port that the kernel picks could keep a node on this machine from listening.
    socket.set_reuse_address(true)?;
    prepare(&socket)?;
    match socket.connect(&address.into()) {
        Err(error) if Errno::from_io_error(&error) != Some(Errno::INPROGRESS) => Err(error),
        _ => Ok(socket),
    }
}

impl Resolver {
    fn start(peer: HostPort, waker: Arc<Waker>) -> io::Result<Resolver> {
        let (ask, asked) = queue::bounded(1);
        let (answer, answers) = mpsc::channel();
        std::thread::Builder::new().name("resolver".into()).spawn(move || {
            let mut failing = false;
            for () in asked {
                let found = peer.resolve();
                if let (Err(error), false) = (&found, failing) {
                    log!("{error:#}");
                }
                failing = found.is_err();
                if found.is_ok_and(|addresses| answer.send(addresses).is_ok()) {
                    let _ = waker.wake();
                }
                std::thread::sleep(LOOKUP_INTERVAL);
            }
        })?;
        Ok(Resolver { ask, answers })
    }
}
