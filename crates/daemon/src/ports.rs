//! The ports that a node can sell without: the link's, since it also dials, and the operators'. A
//! name server or a network that is down must not stop a start, nor hold one up. Nor must a disk that
//! is too full for a Unix socket's file. Such a file is also made again if it goes.

use std::fs::{self, Metadata};
use std::net::{Shutdown, SocketAddr};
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
pub(super) const LINK: &str = "listen";
/// The name of the clients' socket.
pub(super) const NBD: &str = "nbd";
pub(super) const CONTROL: &str = "control";

#[derive(Clone, Default)]
pub(super) struct Ports(Arc<Mutex<Vec<Arc<Port>>>>);

struct Port {
    /// The setting that names it, or [`CONTROL`].
    setting: &'static str,
    /// Of a Unix socket.
    file: Option<PathBuf>,
    /// Held while it gets a socket, so that none comes after it has been closed.
    state: Mutex<State>,
    /// Why it is not open yet.
    trouble: Mutex<Option<String>>,
}

enum State {
    /// With its latest TCP socket, which another thread serves.
    Wanted(Option<Socket>),
    Closed,
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("nothing panics with it")
}

/// May block.
pub(super) fn listen(address: &HostPort, setting: &str) -> Result<Socket> {
    let socket = address.resolve().and_then(|found| Ok(net::listen_tcp(found[0])?));
    socket.with_context(|| cannot_listen(address, setting))
}

fn cannot_listen(address: &HostPort, setting: &str) -> String {
    format!("cannot listen on {address}; free it, or change `{setting}` in twinvol.toml")
}

impl Ports {
    /// Gives the socket to `serve`: at once if it can, and otherwise from a thread that keeps trying.
    pub(super) fn open(
        &self,
        address: &HostPort,
        setting: &'static str,
        serve: impl FnOnce(Socket) -> io::Result<()> + Send + 'static,
    ) -> io::Result<()> {
        let (port, address) = (self.add(setting, None), address.clone());
        match address.literal().map(|_| listen(&address, setting)) {
            Some(Ok(socket)) => return port.hand_over(socket, serve),
            Some(Err(error)) => port.note(Err(error)),
            None => {}
        }
        let keep_trying = move || {
            let socket = loop {
                if port.is_closed() {
                    return;
                }
                match listen(&address, setting) {
                    Ok(socket) => break socket,
                    Err(error) => port.note(Err(error)),
                }
                thread::sleep(RETRY);
            };
            let served = port.hand_over(socket, serve);
            if served.is_ok() && lock(&port.trouble).is_some() {
                log!("listening on {address}");
            }
            port.note(served.with_context(|| format!("cannot serve {address}; restart this node")));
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
        let serve = move |socket| {
            serve(socket);
            Ok(())
        };
        if address.literal().is_some() {
            return self.open(address, LINK, serve);
        }
        let port = self.add(LINK, None);
        let mut named = NamedPort { name: address.clone(), peer: peer.clone(), bound: None };
        let follow = move || {
            while !port.is_closed() {
                let outcome = named.follow(|socket| port.hand_over(socket, &serve));
                let rest = if outcome.is_ok() { FOLLOW } else { RETRY };
                port.note(outcome);
                thread::sleep(rest);
            }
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
        let port = self.add(name, Some(path.clone()));
        if !listens {
            port.note(Err(explain(io::ErrorKind::StorageFull.into(), &path)));
        }
        let parent = |path: &Path| path.with_file_name(".").metadata().ok().as_ref().map(inode);
        let first_parent = parent(&path);
        let mut file = SocketFile { own: path.symlink_metadata().ok().filter(|_| listens), path };
        let keep = move || loop {
            thread::sleep(RETRY);
            // A directory that has taken the place of this node's may be another node's.
            let is_due = file.is_gone() && (name != CONTROL || parent(&file.path) == first_parent);
            match *lock(&port.state) {
                State::Wanted(_) => port.note(if is_due { file.renew(&mut serve) } else { Ok(()) }),
                State::Closed => return,
            }
        };
        thread::Builder::new().name("port".into()).spawn(keep).map(drop)
    }

    /// Nobody can connect to them any more. Those who have connected stay.
    pub(super) fn close(&self, setting: &str) {
        let ports = Vec::from_iter(lock(&self.0).extract_if(.., |it| it.setting == setting));
        for port in ports {
            let state = std::mem::replace(&mut *lock(&port.state), State::Closed);
            if let State::Wanted(Some(socket)) = state {
                let _ = socket.shutdown(Shutdown::Read);
            }
            let _it_may_have_gone = port.file.as_ref().map(fs::remove_file);
        }
    }

    /// The files of the open Unix sockets. None is made again, since the next daemon may have its path by then.
    pub(super) fn give_up_socket_files(&self) -> Vec<PathBuf> {
        let ports = Vec::from_iter(lock(&self.0).extract_if(.., |it| it.file.is_some()));
        ports.iter().for_each(|port| *lock(&port.state) = State::Closed);
        let is_open = |port: &&Arc<Port>| lock(&port.trouble).is_none();
        ports.iter().filter(is_open).filter_map(|it| it.file.clone()).collect()
    }

    pub(super) fn findings(&self) -> impl Iterator<Item = Finding> {
        let reasons = |is_nbd: bool| {
            let ports = lock(&self.0);
            let ports = ports.iter().filter(|it| (it.setting == NBD) == is_nbd);
            let reasons = Vec::from_iter(ports.filter_map(|it| lock(&it.trouble).clone()));
            (!reasons.is_empty()).then(|| reasons.join(". Also, "))
        };
        let clients = reasons(true).map(|it| health::NO_NBD_SOCKET.finding(it));
        clients.into_iter().chain(reasons(false).map(|it| health::NOT_LISTENING.finding(it)))
    }

    fn add(&self, setting: &'static str, file: Option<PathBuf>) -> Arc<Port> {
        let state = State::Wanted(None).into();
        let port = Arc::new(Port { setting, file, state, trouble: None.into() });
        lock(&self.0).push(port.clone());
        port
    }
}

impl Port {
    fn is_closed(&self) -> bool {
        matches!(*lock(&self.state), State::Closed)
    }

    fn hand_over(
        &self,
        socket: Socket,
        serve: impl FnOnce(Socket) -> io::Result<()>,
    ) -> io::Result<()> {
        let State::Wanted(latest) = &mut *lock(&self.state) else { return Ok(()) };
        *latest = Some(socket.try_clone()?);
        serve(socket)
    }

    fn note(&self, outcome: Result<()>) {
        let trouble = outcome.err().map(|error| format!("{error} ({})", error.root_cause()));
        let before = std::mem::replace(&mut *lock(&self.trouble), trouble.clone());
        if let (None, Some(reason)) = (before, trouble) {
            log!("WARNING: {reason}; going on without it, and trying again");
        }
    }
}

/// The link's port, if `listen` has a name.
struct NamedPort {
    name: HostPort,
    peer: HostPort,
    bound: Option<SocketAddr>,
}

impl NamedPort {
    fn follow(&mut self, serve: impl Fn(Socket) -> io::Result<()>) -> Result<()> {
        let bound = self.bind(serve).with_context(|| cannot_listen(&self.name, LINK))?;
        if is_loopback(&bound) && !self.peer.resolve().is_ok_and(|it| it.iter().any(is_loopback)) {
            return Err(anyhow!("{} means {bound} here", self.name).context(
                "the link listens on loopback, where the other node cannot reach it; correct \
                 /etc/hosts, or put an address in `listen` in twinvol.toml",
            ));
        }
        Ok(())
    }

    fn bind(&mut self, serve: impl Fn(Socket) -> io::Result<()>) -> Result<SocketAddr> {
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
        serve(net::listen_tcp(found[0])?)?;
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
