//! A holder's certificate has come from a second address. Either its host has moved, and the old
//! connections are dead, or two hosts share the certificate. The old address is asked which.

use std::io;
use std::net::IpAddr;
use std::time::Duration;

use slab::Slab;
use socket2::{Socket, TcpKeepalive};
use twinvol_host::system::net::KEEPALIVE;
use twinvol_mirror::ClientId;

use super::client::Client;

const SECOND: Duration = Duration::from_secs(1);
const EVERY_SECOND: TcpKeepalive = TcpKeepalive::new().with_time(SECOND).with_interval(SECOND);
/// The kernel ends a connection that is asked, and is silent for this long.
const SILENCE: Duration = Duration::from_secs(3);
/// One that is still there by then has answered.
const PATIENCE: Duration = Duration::from_secs(5);

/// The openings that wait for such an answer.
#[derive(Default)]
pub(super) struct Moves(Vec<Move>);

struct Move {
    key: usize,
    serial: ClientId,
    until: Duration,
}

impl Moves {
    /// For a client that was refused for the holder's sake. Returns whether it is to wait.
    pub(super) fn suspect(&mut self, now: Duration, key: usize, all: &mut Slab<Client>) -> bool {
        if std::mem::replace(&mut all[key].may_have_moved, true)
            || elsewhere(key, all).next().is_none()
        {
            return false;
        }
        elsewhere(key, all).for_each(|old| _ = probe(old, &EVERY_SECOND, Some(SILENCE)));
        self.0.push(Move { key, serial: all[key].serial, until: now + PATIENCE });
        true
    }

    pub(super) fn deadline(&self) -> Duration {
        self.0.first().map_or(Duration::MAX, |it| it.until)
    }

    /// The keys of those for which the node is to be asked again.
    pub(super) fn take_due(&mut self, now: Duration, all: &Slab<Client>) -> Vec<usize> {
        if self.0.is_empty() {
            return Vec::new();
        }
        self.0.retain(|it| all.get(it.key).is_some_and(|client| client.serial == it.serial));
        let is_due = |it: &mut Move| now >= it.until || elsewhere(it.key, all).next().is_none();
        let due = self.0.extract_if(.., is_due).map(|it| it.key);
        let due = due.filter(|&key| all[key].is_opening()).collect();
        if self.0.is_empty() {
            all.iter().for_each(|(_, it)| _ = probe(it.stream.socket(), &KEEPALIVE, None));
        }
        due
    }
}

/// The connections that write under the same name as this one, from other addresses.
fn elsewhere(key: usize, all: &Slab<Client>) -> impl Iterator<Item = &Socket> {
    fn name_and_host(client: &Client) -> Option<(&str, Option<IpAddr>)> {
        let name = &client.who.as_ref().filter(|_| client.is_writable)?.key;
        // One that has just died has no address, and counts until it is closed.
        let address = client.stream.socket().peer_addr().ok().and_then(|it| it.as_socket());
        Some((name, address.map(|it| it.ip())))
    }
    let new = name_and_host(&all[key]);
    let is_elsewhere = move |old: &&Client| {
        name_and_host(old).zip(new).is_some_and(|(old, new)| old.0 == new.0 && old.1 != new.1)
    };
    let open = all.iter().map(|(_, it)| it).filter(|it| it.nbd.export().is_some());
    open.filter(is_elsewhere).map(|it| it.stream.socket())
}

fn probe(socket: &Socket, keepalive: &TcpKeepalive, limit: Option<Duration>) -> io::Result<()> {
    socket.set_tcp_user_timeout(limit)?;
    socket.set_tcp_keepalive(keepalive)
}
