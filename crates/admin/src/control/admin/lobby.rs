//! Where callers wait until they have proved a key. Anyone on the network can get this far, so one
//! thread serves them all, and nobody can keep a place by being slow or numerous.

use std::io::{self, ErrorKind};
use std::net::{IpAddr, Shutdown};
use std::time::{Duration, Instant};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use socket2::Socket;
use twinvol_host::directory::keys::PublicKey;
use twinvol_host::log::Throttle;
use twinvol_host::system::net::{first_to_leave, unless_blocked};

use super::{PROTOCOL, Roster};
use crate::tls::{self, Mismatch};

/// TLS buffers at most 64 KiB of an unfinished handshake, so strangers can take up 4 MiB.
const MAX_GUESTS: usize = 64;
const HANDSHAKE_LIMIT: Duration = Duration::from_secs(5);
/// Far fewer than there are places, so that a guest has several turns before it is the oldest.
const ARRIVALS_PER_TURN: usize = 8;
const MAX_PROVEN: usize = 32;
const MAX_REST: Duration = Duration::from_millis(10);
/// The pause after running out of descriptors or memory.
const RETRY: Duration = Duration::from_millis(100);

pub struct Guest {
    pub socket: Socket,
    pub tls: rustls::Connection,
    pub from: IpAddr,
    expires: Instant,
    /// It stays until it hangs up. Closing first would reset the connection, and could lose the
    /// alert that tells it why.
    refused: bool,
}

pub struct Lobby {
    listener: Socket,
    roster: Roster,
    /// Oldest first.
    guests: Vec<Guest>,
    /// The addresses from which an operator's key has been proved, the latest last.
    proven: Vec<IpAddr>,
    opened: Instant,
    complaints: Throttle,
}

impl Lobby {
    pub fn new(listener: Socket, roster: Roster) -> io::Result<Lobby> {
        listener.set_nonblocking(true)?;
        let (opened, complaints) = (Instant::now(), Throttle::default());
        Ok(Lobby { listener, roster, guests: Vec::new(), proven: Vec::new(), opened, complaints })
    }

    /// Hands over each guest that has proved an operator's key, until the listener has been shut down.
    pub fn run(mut self, mut admit: impl FnMut(Guest, PublicKey)) {
        loop {
            let (ready, has_arrivals) = self.wait();
            let now = Instant::now();
            for (mut guest, ready) in std::mem::take(&mut self.guests).into_iter().zip(ready) {
                match if ready { self.advance(&mut guest) } else { Ok(None) } {
                    Ok(Some(key)) => {
                        self.note_proven(guest.from);
                        admit(guest, key);
                    }
                    Ok(None) if now < guest.expires => self.guests.push(guest),
                    Ok(None) | Err(_) => {}
                }
            }
            if has_arrivals {
                if self.listener.is_listener().is_ok_and(|listens| !listens) {
                    return;
                }
                self.let_in(now);
            }
            // A flood of handshakes gets half a core at most.
            std::thread::sleep(now.elapsed().min(MAX_REST));
        }
    }

    /// Says which guests have something to be done, and whether more are at the door.
    fn wait(&self) -> (Vec<bool>, bool) {
        let guests = self.guests.iter().map(|guest| {
            let sending = !guest.refused && guest.tls.wants_write();
            PollFd::new(&guest.socket, if sending { PollFlags::OUT } else { PollFlags::IN })
        });
        let mut sockets: Vec<_> =
            guests.chain([PollFd::new(&self.listener, PollFlags::IN)]).collect();
        let timeout = self.guests.first().and_then(|oldest| {
            Timespec::try_from(oldest.expires.saturating_duration_since(Instant::now())).ok()
        });
        if poll(&mut sockets, timeout.as_ref()).is_err() {
            std::thread::sleep(RETRY);
        }
        let mut ready: Vec<_> = sockets.iter().map(|one| !one.revents().is_empty()).collect();
        let has_arrivals = ready.pop().expect("the listener comes last");
        (ready, has_arrivals)
    }

    fn let_in(&mut self, now: Instant) {
        for _ in 0..ARRIVALS_PER_TURN {
            match self.accept(now) {
                Ok(guest) => self.guests.push(guest),
                Err(error) if error.kind() == ErrorKind::WouldBlock => return,
                Err(error) if error.kind() == ErrorKind::ConnectionAborted => {}
                Err(_) => return std::thread::sleep(RETRY),
            }
            if self.guests.len() > MAX_GUESTS {
                self.guests.remove(self.next_to_leave());
            }
        }
    }

    fn note_proven(&mut self, address: IpAddr) {
        self.proven.retain(|&it| it != address);
        self.proven.push(address);
        self.proven.drain(..self.proven.len().saturating_sub(MAX_PROVEN));
    }

    /// Strangers at many addresses would each have less company than an operator, and be younger. So guests
    /// from proven addresses keep their places, unless they have over half of them.
    fn next_to_leave(&self) -> usize {
        let all = self.guests.iter().map(|guest| guest.from).enumerate();
        let (proven, others): (Vec<_>, Vec<_>) =
            all.partition(|(_, from)| self.proven.contains(from));
        let larger = if proven.len() > others.len() { proven } else { others };
        let (places, addresses): (Vec<_>, Vec<_>) = larger.into_iter().unzip();
        places[first_to_leave(&addresses)]
    }

    fn accept(&self, now: Instant) -> io::Result<Guest> {
        let (socket, address) = self.listener.accept()?;
        socket.set_nonblocking(true)?;
        socket.set_tcp_nodelay(true)?;
        Ok(Guest {
            socket,
            tls: self.roster.admitted().credentials.answer()?,
            from: address.as_socket().expect("it is a TCP socket").ip().to_canonical(),
            expires: now + HANDSHAKE_LIMIT,
            refused: false,
        })
    }

    /// One read and one write. An error means that the guest has gone.
    fn advance(&mut self, guest: &mut Guest) -> io::Result<Option<PublicKey>> {
        let Guest { socket, tls, refused, .. } = guest;
        let read = match refused {
            true => io::Read::read(socket, &mut [0; 4096]),
            false => tls.read_tls(socket),
        };
        if unless_blocked(read)? == Some(0) {
            return Err(ErrorKind::UnexpectedEof.into());
        }
        if *refused {
            return Ok(None);
        }
        let progress = tls.process_new_packets();
        unless_blocked(tls.write_tls(socket))?;
        if let Err(error) = progress {
            *refused = true;
            socket.shutdown(Shutdown::Write)?;
            self.complain(guest.from, &io::Error::other(error));
            return Ok(None);
        }
        tls::peer_key_speaking(PROTOCOL, tls)
    }

    fn complain(&mut self, from: IpAddr, error: &io::Error) {
        let mismatch = self.roster.admitted().credentials.explain(error);
        if let Some(Mismatch::UntrustedKey(key)) = mismatch
            && self.complaints.allows(self.opened.elapsed())
        {
            log!("the admin API refused {from}: {key} is not in `twinvol operator list`");
        }
    }
}
