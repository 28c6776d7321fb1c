//! The command line's end of the control socket.

use std::io::{BufRead, BufReader, ErrorKind, Read};
use std::os::unix::net::UnixStream;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail};
use twinvol_host::directory::Directory;
use twinvol_host::system::{net, service};

use super::{Query, Response, write_line};
use crate::report::Report;

/// For queries that a running daemon answers at once. The others take as long as they take.
const PROMPT_ANSWER: Duration = Duration::from_secs(10);

#[derive(Debug, thiserror::Error)]
#[error("the daemon went away before it answered; see its log, and `twinvol status`")]
pub struct Lost;

#[derive(Debug, thiserror::Error)]
#[error("the daemon does not answer; it may be paused or still starting: see its log")]
pub struct Silent;

pub struct Connection(BufReader<UnixStream>);

impl Connection {
    /// `None` if no daemon is running.
    pub fn open(directory: &Directory) -> Result<Option<Connection>> {
        let path = directory.control_socket();
        match net::connect_unix(&path) {
            Ok(stream) => Ok(Some(Connection(BufReader::new(stream)))),
            Err(error)
                if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::ConnectionRefused) =>
            {
                Ok(None)
            }
            Err(error) => {
                Err(error).with_context(|| format!("cannot reach the daemon at {}", path.display()))
            }
        }
    }

    pub fn require(directory: &Directory) -> Result<Connection> {
        if let Some(connection) = Connection::open(directory)? {
            return Ok(connection);
        }
        // A wrong directory is the more useful thing to hear about.
        directory.settings()?;
        let start = service::start_command(directory.path());
        bail!("the daemon is not running; start it with `{start}`")
    }

    /// Returns the first response. A refusal is an error.
    pub fn ask(&mut self, query: &Query) -> Result<Response> {
        let prompt = matches!(
            query,
            Query::Status
                | Query::ReloadKeys
                | Query::Runner(_)
                | Query::Witness
                | Query::Lineage(_)
                | Query::Backups(_)
                | Query::Events { only_now: true }
        );
        self.0.get_ref().set_read_timeout(prompt.then_some(PROMPT_ANSWER))?;
        let decides = matches!(
            query,
            Query::ResolveWhileAwaited(..)
                | Query::Withdraw
                | Query::Release(_)
                | Query::Snapshot(_)
                | Query::Promote { .. }
                | Query::Accept(_)
                | Query::TakeHold(_)
                | Query::ReleaseHold(_)
                | Query::Unfence(_)
                | Query::TakeBackups { .. }
                | Query::ReloadKeys
                | Query::Empty
                | Query::Grow { .. }
                | Query::Import
                | Query::Settle(..)
                | Query::Service(_)
                | Query::Attach
        );
        let query = match std::env::var("SUDO_USER") {
            Ok(user) if decides => Query::Sudo { user, query: query.clone().into() },
            _ => query.clone(),
        };
        write_line(self.0.get_mut(), &query).context(Lost)?;
        self.next_response()
    }

    pub fn next_response(&mut self) -> Result<Response> {
        let mut line = String::new();
        match self.0.read_line(&mut line) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => {
                bail!(Silent)
            }
            read => read.context(Lost)?,
        };
        match serde_json::from_str(&line) {
            Ok(Response::Error(message)) => bail!(message),
            Ok(response) => Ok(response),
            Err(_) if !line.ends_with('\n') => bail!(Lost),
            Err(error) => Err(unexpected().context(error)),
        }
    }

    /// The bytes that follow a [`Response::Data`].
    pub fn read_data(&mut self, into: &mut [u8]) -> Result<()> {
        self.0.read_exact(into).context(Lost)
    }

    /// For a query that goes on in a protocol of its own.
    pub fn socket(&self) -> &UnixStream {
        self.0.get_ref()
    }

    pub fn report(mut self) -> Result<Report> {
        match self.ask(&Query::Status)? {
            Response::Status(report) => Ok(*report),
            _ => Err(unexpected()),
        }
    }
}

/// A running node, here or [elsewhere](crate::fleet::remote).
pub trait Daemon {
    /// A refusal is an error.
    fn ask(&self, query: &Query) -> Result<Response>;

    fn report(&self) -> Result<Report> {
        match self.ask(&Query::Status)? {
            Response::Status(report) => Ok(*report),
            _ => Err(unexpected()),
        }
    }
}

impl Daemon for Directory {
    fn ask(&self, query: &Query) -> Result<Response> {
        ask(self, query)
    }
}

pub fn ask(directory: &Directory, query: &Query) -> Result<Response> {
    Connection::require(directory)?.ask(query)
}

pub fn unexpected() -> anyhow::Error {
    anyhow!("the daemon's answer makes no sense; if twinvol was upgraded, restart the daemon")
}
