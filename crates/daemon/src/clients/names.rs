//! Who is at the other end of a connection. The node knows a holder, and fences one, by its key.
//!
//! A client is named before it gets the last reply of the handshake. `nbd-client` is still there
//! then, though it ends as soon as it has handed its connections to the kernel.
//!
//! If it is to persist, it forks instead, and it is the child that connects again under the kernel's
//! cache. Only `/etc/nbdtab` may say so. So every `nbd-client` is known by its command line, which
//! names its device, and lives as long as any process of that user has that command line.
//!
//! Only one *program* may hold a volume. That is a process with the workers that it has forked. Where
//! no process can be seen, programs are told apart by their addresses, by their control groups on this
//! machine, and by the *manner* of their handshakes.

use std::collections::HashMap;
use std::fmt::Debug;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver};

use aws_lc_rs::digest::{SHA256, digest};
use mio::Waker;
use rustix::process::Pid;
use socket2::Socket;
use twinvol_host::system::apart::Apart;
use twinvol_host::system::net::Stream;
use twinvol_host::system::on_call::OnCall;
use twinvol_host::system::process::{self, Process, TcpEnd, UnixPeer};
use twinvol_mirror::{Client, ClientId, Likeness, Manner, Program};

use super::MAX_CLIENTS;

pub(super) struct Names {
    machine: Arc<Machine>,
    /// Each holds the `machine`, which so counts them.
    searches: OnCall<(Arc<Machine>, Search)>,
    found: Receiver<(Connection, io::Result<Client>)>,
}

/// Its place in the table, and its serial number.
pub(super) type Connection = (usize, ClientId);

/// For a TCP client on this machine.
struct Search {
    connection: Connection,
    theirs: SocketAddr,
    ours: SocketAddr,
    /// Its name if no process is found.
    address: Client,
    manner: Manner,
}

/// Read once, since the event loop must not wait for a disk.
struct Machine {
    boot_id: String,
    users: HashMap<u32, String>,
}

impl Names {
    pub(super) fn new(apart: &Apart, waker: Arc<Waker>) -> Names {
        let machine =
            Arc::new(Machine { boot_id: process::boot_id(), users: process::user_names() });
        let ((results, found), mut last_pid) = (mpsc::channel(), None);
        let searches =
            OnCall::new(apart, "names", move |(machine, search): (Arc<Machine>, Search), _| {
                let _the_loop_has_ended = results.send((
                    search.connection,
                    process::surely(|| machine.search(search, &mut last_pid)),
                ));
                let _ = waker.wake();
            });
        Names { machine, searches, found }
    }

    /// `None`: that takes a search, whose result comes from [`Self::next_found`].
    pub(super) fn identify(
        &self,
        connection: Connection,
        stream: &Stream,
        manner: Manner,
    ) -> io::Result<Option<Client>> {
        let socket = stream.socket();
        let Some(ours) = socket.local_addr()?.as_socket() else {
            return process::surely(|| self.machine.unix_peer(socket, manner))?.map(Some);
        };
        let theirs = socket.peer_addr()?.as_socket().expect("it is a TCP socket");
        let is_local = theirs.ip().to_canonical().is_loopback() || theirs.ip() == ours.ip();
        let address = without_process(by_address(theirs, stream), is_local, theirs.ip(), manner);
        if !is_local {
            return Ok(Some(address));
        }
        // Calling it by its address instead would let a fenced process write.
        if Arc::strong_count(&self.machine) > MAX_CLIENTS + 1 {
            return Err(io::Error::other("too many are connecting at once"));
        }
        let search = Search { connection, theirs, ours, address, manner };
        self.searches.send((self.machine.clone(), search));
        Ok(None)
    }

    /// Of a client that has no connection.
    pub(super) fn run_of(&self, key: &str) -> String {
        let process = process_with(key);
        process.map_or_else(|| key.to_owned(), |it| self.machine.key_of(&it.first_of_program()))
    }

    pub(super) fn family_of(&self, key: &str) -> Option<String> {
        process::surely(|| Some(self.machine.family_of(&process_with(key)?))).ok()?
    }

    pub(super) fn next_found(&self) -> Option<(Connection, io::Result<Client>)> {
        self.found.try_recv().ok()
    }
}

/// The key and the name. A certificate stays the same when its host's address changes.
fn by_address(address: SocketAddr, stream: &Stream) -> (String, String) {
    let ip = address.ip().to_canonical();
    match stream.tls().and_then(|tls| tls.peer_certificates()?.first()) {
        Some(certificate) => {
            let hash = hex::encode(digest(&SHA256, certificate));
            (format!("certificate {hash}"), format!("{ip} with certificate {}", &hash[..8]))
        }
        None => (format!("address {ip}"), ip.to_string()),
    }
}

/// `place` is all else that shows of where it runs.
fn without_process(
    (key, name): (String, String),
    is_local: bool,
    place: impl Debug,
    manner: Manner,
) -> Client {
    let run = format!("{key} {place:?} {manner:?}");
    let program = Some(Program::new(run, Likeness::Alike(manner)));
    Client { key, is_process: false, is_local, name, program }
}

/// The same, for one on this machine of which only the user shows. `prefix` begins its key.
fn by_user(prefix: &str, uid: u32, name: String, place: impl Debug, manner: Manner) -> Client {
    let mut client = without_process((format!("{prefix}uid {uid}"), name), true, place, manner);
    client.program.iter_mut().for_each(|it| it.key_as_root = Some(format!("{prefix}uid 0")));
    client
}

/// It says all that is needed to find the process again, after a restart of the daemon too.
pub(super) fn process_key(boot_id: &str, pid: u32, started: Option<u64>) -> String {
    format!("process {boot_id} {pid} {}", started.unwrap_or(0))
}

pub(super) fn parse_process_key(key: &str) -> Option<(&str, Pid, Option<u64>)> {
    let (boot_id, rest) = key.strip_prefix("process ")?.split_once(' ')?;
    let (pid, started) = rest.split_once(' ')?;
    let pid = Pid::from_raw(pid.parse().ok().filter(|&pid| pid > 0)?)?;
    Some((boot_id, pid, Some(started.parse().ok()?).filter(|&ticks| ticks != 0)))
}

fn process_with(key: &str) -> Option<Process> {
    let (_, pid, started) = parse_process_key(key)?;
    Process::with(pid.as_raw_pid().cast_unsigned()).filter(|it| Some(it.started) == started)
}

const NBD_CLIENT: &str = "nbd-client";
/// In a manner. QEMU and libnbd ask for those, and the kernel's client does not.
const STRUCTURED_REPLIES: u8 = 1 << 6;

/// `None` unless it is an `nbd-client`.
fn nbd_client_key(boot_id: &str, process: &Process) -> Option<String> {
    let (uid, line) = (process.command == NBD_CLIENT).then(|| process.invocation())??;
    let hash = hex::encode(&digest(&SHA256, &line).as_ref()[..8]);
    Some(format!("{NBD_CLIENT} {boot_id} {uid} {hash}"))
}

pub(super) fn is_nbd_client_key(key: &str) -> bool {
    key.split(' ').next() == Some(NBD_CLIENT)
}

/// The processes that such a key stands for. It looks at every process on the machine.
pub(super) fn nbd_clients(boot_id: &str, key: &str) -> impl Iterator<Item = Process> {
    Process::all().filter(move |it| nbd_client_key(boot_id, it).is_some_and(|its| its == key))
}

impl Machine {
    fn user(&self, uid: u32) -> String {
        self.users.get(&uid).map_or_else(|| format!("uid {uid}"), |name| format!("user {name}"))
    }

    fn key_of(&self, process: &Process) -> String {
        process_key(&self.boot_id, process.pid, Some(process.started))
    }

    /// The eldest forker may be an adopter. Its other children are then daemons, with sessions of their own.
    fn family_of(&self, process: &Process) -> String {
        let eldest = process.forkers().last();
        format!("{} {}", self.key_of(eldest.as_ref().unwrap_or(process)), process.session)
    }

    fn process(&self, pid: u32, process: Option<Process>, uid: u32, manner: Manner) -> Client {
        let command = process.as_ref().map_or("a process", |it| &it.command);
        let by_pid = || process_key(&self.boot_id, pid, process.as_ref().map(|it| it.started));
        let by_command = process.as_ref().and_then(|it| nbd_client_key(&self.boot_id, it));
        let forkers =
            process.iter().flat_map(Process::forkers).map(|it| self.key_of(&it)).collect();
        let run = process.as_ref().map_or_else(by_pid, |it| self.key_of(&it.first_of_program()));
        let likeness = match by_command.as_ref().zip(process.as_ref()) {
            // Only the child that it has forked, or the very same process, connects again.
            Some((key, own)) if !own.is_fork => {
                let is_older = |it: Process| it.pid != pid && it.started <= own.started;
                let has_twin = nbd_clients(&self.boot_id, key).any(is_older);
                if has_twin { Likeness::Twin } else { Likeness::Alike(manner) }
            }
            _ => Likeness::Same,
        };
        let family = process.as_ref().map(|it| self.family_of(it));
        Client {
            program: Some(Program { forkers, family, ..Program::new(run, likeness) }),
            key: by_command.unwrap_or_else(by_pid),
            is_process: true,
            is_local: true,
            name: format!("{command} (pid {pid}, {})", self.user(uid)),
        }
    }

    /// `/proc` hides it. If it may be an `nbd-client`, its cache may outlast it, so it goes by its user.
    fn hidden_process(&self, pid: u32, uid: u32, manner: Manner) -> Client {
        if manner.0 & STRUCTURED_REPLIES != 0 {
            return self.process(pid, None, uid, manner);
        }
        let name = format!("a hidden process ({})", self.user(uid));
        by_user("", uid, name, pid, manner)
    }

    /// Of a process outside this one's namespace, nothing shows when it has ended, or whom it has forked.
    /// So holds and fences go by its user.
    fn unix_peer(&self, socket: &Socket, manner: Manner) -> io::Result<Client> {
        let UnixPeer { pid, uid, gid } = UnixPeer::of(socket)?;
        if let Some(pid) = pid {
            return Ok(match Process::with(pid) {
                None => self.hidden_process(pid, uid, manner),
                process => self.process(pid, process, uid, manner),
            });
        }
        let name = format!("a process in another namespace ({})", self.user(uid));
        let mut client = by_user("", uid, name, gid, manner);
        if let Some((program, number)) =
            client.program.as_mut().zip(UnixPeer::serial_number(socket))
        {
            program.run = format!("unseen process {number}");
        }
        Ok(client)
    }

    fn search(&self, search: Search, last_pid: &mut Option<u32>) -> Client {
        let Search { theirs, ours, address, manner, .. } = search;
        let Ok(end) = TcpEnd::at(theirs, ours) else { return address };
        if let Some(owner) = end.owner(*last_pid) {
            return self.process(*last_pid.insert(owner.pid), Some(owner), end.uid, manner);
        }
        let prefix = format!("{} ", address.key);
        let name = format!("{} ({})", address.name, self.user(end.uid));
        by_user(&prefix, end.uid, name, end.control_group, manner)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hidden_nbd_client_and_its_child_have_one_key_that_outlasts_them() {
        let machine = Machine { boot_id: "b".into(), users: HashMap::new() };
        let two = |manner| [1, 2].map(|pid| machine.hidden_process(pid, 0, Manner(manner)));
        let [parent, child] = two(0);
        assert!(parent.key == child.key && !parent.is_process);
        let [qemu, other] = two(STRUCTURED_REPLIES);
        assert!(qemu.key != other.key && qemu.is_process);
    }
}
