//! The ports that a node can sell without: the link's, since it also dials, and the operators'. A
//! name server or a network that is down must not stop a start, nor hold one up. Nor must a disk that
//! is too full for a Unix socket's file.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;
use std::{io, thread};

use anyhow::{Context, Result};
use socket2::Socket;
use twinvol_admin::report::health::{self, Finding};
use twinvol_host::directory::settings::HostPort;
use twinvol_host::system::net;

const RETRY: Duration = Duration::from_secs(1);
/// The name of the clients' socket.
pub(super) const NBD: &str = "nbd";

/// Why each port is not open yet, by the name of its setting.
#[derive(Clone, Default)]
pub(super) struct Ports(Arc<Mutex<BTreeMap<&'static str, String>>>);

/// May block.
pub(super) fn listen(address: &HostPort, setting: &str) -> Result<Socket> {
    let socket = address.resolve().and_then(|found| Ok(net::listen_tcp(found[0])?));
    socket.with_context(|| {
        format!("cannot listen on {address}; free it, or change `{setting}` in twinvol.toml")
    })
}

impl Ports {
    /// Gives the socket to `serve`: at once if it can, and otherwise from a thread that keeps trying.
    pub(super) fn open(
        &self,
        address: &HostPort,
        setting: &'static str,
        serve: impl FnOnce(Socket) -> io::Result<()> + Send + 'static,
    ) -> io::Result<()> {
        match address.literal().map(|_| listen(address, setting)) {
            Some(Ok(socket)) => return serve(socket),
            Some(Err(error)) => self.note(setting, &error),
            None => {}
        }
        let (ports, address) = (self.clone(), address.clone());
        let keep_trying = move || {
            let socket = loop {
                match listen(&address, setting) {
                    Ok(socket) => break socket,
                    Err(error) => ports.note(setting, &error),
                }
                thread::sleep(RETRY);
            };
            match serve(socket) {
                Ok(()) if ports.closed().remove(setting).is_some() => {
                    log!("listening on {address}")
                }
                Ok(()) => {}
                Err(error) => {
                    let advice = format!("cannot serve {address}; restart this node");
                    ports.note(setting, &anyhow::Error::from(error).context(advice));
                }
            }
        };
        thread::Builder::new().name("port".into()).spawn(keep_trying).map(drop)
    }

    /// For a Unix socket whose disk was too full: a thread keeps calling `listen`.
    pub(super) fn open_once_there_is_room(
        &self,
        path: PathBuf,
        name: &'static str,
        listen: impl Fn() -> io::Result<()> + Send + 'static,
    ) -> io::Result<()> {
        let advice = format!("cannot listen on {}; make room on that disk", path.display());
        self.note(
            name,
            &anyhow::Error::from(io::Error::from(io::ErrorKind::StorageFull)).context(advice),
        );
        let ports = self.clone();
        let keep_trying = move || {
            while listen().is_err() {
                thread::sleep(RETRY);
            }
            ports.closed().remove(name);
            log!("listening on {}", path.display());
        };
        thread::Builder::new().name("port".into()).spawn(keep_trying).map(drop)
    }

    pub(super) fn findings(&self) -> impl Iterator<Item = Finding> {
        let mut closed = self.closed().clone();
        let clients = closed.remove(NBD).map(|reason| health::NO_NBD_SOCKET.finding(reason));
        let reasons = Vec::from_iter(closed.into_values());
        let others =
            (!reasons.is_empty()).then(|| health::NOT_LISTENING.finding(reasons.join(". Also, ")));
        clients.into_iter().chain(others)
    }

    fn note(&self, setting: &'static str, error: &anyhow::Error) {
        let reason = format!("{error} ({})", error.root_cause());
        if self.closed().insert(setting, reason.clone()).is_none() {
            log!("WARNING: {reason}; going on without it, and trying again");
        }
    }

    fn closed(&self) -> MutexGuard<'_, BTreeMap<&'static str, String>> {
        self.0.lock().expect("nothing panics with it")
    }
}
