//! The ports that a node can sell without: the link's, since it also dials, and the operators'. A
//! name server or a network that is down must not stop a start, nor hold one up. Nor must a disk that
//! is too full for a Unix socket's file. Such a file is also made again if it goes.

use std::collections::BTreeMap;
use std::fs::{self, Metadata};
use std::net::SocketAddr;
use std::os::unix::fs::{MetadataExt, lchown};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;
use std::{io, thread};

use anyhow::{Context, Result, anyhow};
use socket2::{Domain, Socket, Type};
use twinvol_admin::report::health::{self, Finding};
use twinvol_host::directory::ballast;
use twinvol_host::directory::settings::HostPort;
use twinvol_host::system::net;

const RETRY: Duration = Duration::from_secs(1);
/// How often the name in `listen` is looked up while all is well.
const FOLLOW: Duration = Duration::from_secs(5);
const LINK: &str = "listen";
/// The name of the clients' socket.
pub(super) const NBD: &str = "nbd";
pub(super) const CONTROL: &str = "control";

/// Why each port is not open yet, by the name of its socket, or by [`port_name`].
#[derive(Clone, Default)]
pub(super) struct Ports(Arc<Mutex<BTreeMap<String, String>>>);

/// May block.
pub(super) fn listen(address: &HostPort, setting: &str) -> Result<Socket> {
    let socket = address.resolve().and_then(|found| Ok(net::listen_tcp(found[0])?));
    socket.with_context(|| cannot_listen(address, setting))
}

fn cannot_listen(address: &HostPort, setting: &str) -> String {
    format!("cannot listen on {address}; free it, or change `{setting}` in twinvol.toml")
}

fn port_name(address: &HostPort, setting: &str) -> String {
    format!("{setting} {address}")
}

impl Ports {
    /// Gives the socket to `serve`: at once if it can, and otherwise from a thread that keeps trying.
    pub(super) fn open(
        &self,
        address: &HostPort,
        setting: &'static str,
        serve: impl FnOnce(Socket) -> io::Result<()> + Send + 'static,
    ) -> io::Result<()> {
        let name = port_name(address, setting);
        match address.literal().map(|_| listen(address, setting)) {
            Some(Ok(socket)) => return serve(socket),
            Some(Err(error)) => self.note(&name, &error),
            None => {}
        }
        let (ports, address) = (self.clone(), address.clone());
        let keep_trying = move || {
            let socket = loop {
                match listen(&address, setting) {
                    Ok(socket) => break socket,
                    Err(error) => ports.note(&name, &error),
                }
                thread::sleep(RETRY);
            };
            match serve(socket) {
                Ok(()) if ports.closed().remove(&name).is_some() => {
                    log!("listening on {address}")
                }
                Ok(()) => {}
                Err(error) => {
                    let advice = format!("cannot serve {address}; restart this node");
                    ports.note(&name, &anyhow::Error::from(error).context(advice));
                }
            }
        };
        thread::Builder::new().name("port".into()).spawn(keep_trying).map(drop)
    }

    /// Like [`Self::open`], but gives `serve` a new socket whenever a name comes to mean another address.
    pub(super) fn open_link(
        &self,
        address: &HostPort,
        peer: &HostPort,
        serve: impl Fn(Socket) + Send + 'static,
    ) -> io::Result<()> {
        if address.literal().is_some() {
            return self.open(address, LINK, move |socket| {
                serve(socket);
                Ok(())
            });
        }
        let (ports, name) = (self.clone(), port_name(address, LINK));
        let mut port = NamedPort { name: address.clone(), peer: peer.clone(), bound: None };
        let follow = move || loop {
            let outcome = port.follow(&serve);
            match &outcome {
                Ok(()) => drop(ports.closed().remove(&name)),
                Err(error) => ports.note(&name, error),
            }
            thread::sleep(if outcome.is_ok() { FOLLOW } else { RETRY });
        };
        thread::Builder::new().name("port".into()).spawn(follow).map(drop)
    }

    /// Gives `serve` a new Unix socket whenever the file at `path` has been removed or replaced. Unless
    /// one `listens` there already, the disk was too full for it.
    pub(super) fn keep_socket(
        &self,
        path: PathBuf,
        name: &'static str,
        listens: bool,
        mut serve: impl FnMut(Socket) -> Result<()> + Send + 'static,
    ) -> io::Result<()> {
        if !listens {
            self.note(name, &explain(io::ErrorKind::StorageFull.into(), &path));
        }
        let parent = |path: &Path| path.with_file_name(".").metadata().ok().as_ref().map(inode);
        let (ports, first_parent) = (self.clone(), parent(&path));
        let mut file = SocketFile { own: path.symlink_metadata().ok().filter(|_| listens), path };
        let keep = move || loop {
            thread::sleep(RETRY);
            // A directory that has taken the place of this node's may be another node's.
            let is_due = file.is_gone() && (name != CONTROL || parent(&file.path) == first_parent);
            match if is_due { file.renew(&mut serve) } else { Ok(()) } {
                Ok(()) => drop(ports.closed().remove(name)),
                Err(error) => ports.note(name, &error),
            }
        };
        thread::Builder::new().name("port".into()).spawn(keep).map(drop)
    }

    pub(super) fn findings(&self) -> impl Iterator<Item = Finding> {
        let mut closed = self.closed().clone();
        let clients = closed.remove(NBD).map(|reason| health::NO_NBD_SOCKET.finding(reason));
        let reasons = Vec::from_iter(closed.into_values());
        let others =
            (!reasons.is_empty()).then(|| health::NOT_LISTENING.finding(reasons.join(". Also, ")));
        clients.into_iter().chain(others)
    }

    fn note(&self, name: &str, error: &anyhow::Error) {
        let reason = format!("{error} ({})", error.root_cause());
        if self.closed().insert(name.to_owned(), reason.clone()).is_none() {
            log!("WARNING: {reason}; going on without it, and trying again");
        }
    }

    fn closed(&self) -> MutexGuard<'_, BTreeMap<String, String>> {
        self.0.lock().expect("nothing panics with it")
    }
}

/// The link's port, if `listen` has a name.
struct NamedPort {
    name: HostPort,
    peer: HostPort,
    bound: Option<SocketAddr>,
}

impl NamedPort {
    fn follow(&mut self, serve: impl Fn(Socket)) -> Result<()> {
        let bound = self.bind(serve).with_context(|| cannot_listen(&self.name, LINK))?;
        if is_loopback(&bound) && !self.peer.resolve().is_ok_and(|it| it.iter().any(is_loopback)) {
            return Err(anyhow!("{} means {bound} here", self.name).context(
                "the link listens on loopback, where the other node cannot reach it; correct \
                 /etc/hosts, or put an address in `listen` in twinvol.toml",
            ));
        }
        Ok(())
    }

    fn bind(&mut self, serve: impl Fn(Socket)) -> Result<SocketAddr> {
        let mut found = match self.name.resolve() {
            Ok(found) => found,
            // A name server that is down takes no port away.
            Err(error) => return self.bound.ok_or(error),
        };
        if !found.iter().all(is_loopback) {
            found.retain(|it| !is_loopback(it));
        }
        if let Some(bound) = self.bound.filter(|it| found.contains(it)) {
            return Ok(bound);
        }
        serve(net::listen_tcp(found[0])?);
        log!("the link listens at {}, for {}", found[0], self.name);
        Ok(*self.bound.insert(found[0]))
    }
}

fn is_loopback(address: &SocketAddr) -> bool {
    address.ip().to_canonical().is_loopback()
}

struct SocketFile {
    path: PathBuf,
    /// As it was last seen.
    own: Option<Metadata>,
}

impl SocketFile {
    fn is_gone(&mut self) -> bool {
        let Some(own) = &mut self.own else { return true };
        match self.path.symlink_metadata() {
            Ok(found) if inode(&found) == inode(own) => {
                *own = found;
                false
            }
            Ok(_) => true,
            // Any other error says nothing of where the file is.
            Err(error) => {
                matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::NotADirectory)
            }
        }
    }

    fn renew(&mut self, serve: impl FnOnce(Socket) -> Result<()>) -> Result<()> {
        let socket = Socket::new(Domain::UNIX, Type::STREAM, None)?;
        net::listen_unix(&socket, &self.path).map_err(|error| explain(error, &self.path))?;
        // An operator may have given the old one to the clients' user.
        if let Some(old) = &self.own {
            let _not_everyone_may = lchown(&self.path, Some(old.uid()), Some(old.gid()));
            fs::set_permissions(&self.path, old.permissions())?;
        }
        serve(socket)?;
        self.own = self.path.symlink_metadata().ok();
        log!("listening on {}, where there was no socket", self.path.display());
        Ok(())
    }
}

fn inode(file: &Metadata) -> (u64, u64) {
    (file.dev(), file.ino())
}

pub(super) fn explain(error: io::Error, socket: &Path) -> anyhow::Error {
    let advice = match ballast::is_full(&error) {
        true => "make room on that disk",
        false => "check that its directory exists and it is not in use",
    };
    anyhow::Error::from(error).context(format!("cannot listen on {}; {advice}", socket.display()))
}
