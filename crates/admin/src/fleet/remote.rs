//! One node of the inventory, for a command that would otherwise be run on it.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use twinvol_host::directory::keys::SecretKey;

use super::survey::Pair;
use crate::control::admin::client::{self, Endpoint, Failure};
use crate::control::client::Daemon;
use crate::control::{Query, Response};

/// A move waits for the service's units to stop and start.
const PATIENCE: Duration = Duration::from_secs(900);

pub struct Remote<'a> {
    pub pair: &'a str,
    pub name: &'a str,
    pub version: &'a str,
    pub is_linked: bool,
    endpoint: &'a Endpoint,
    key: &'a SecretKey,
}

impl<'a> Remote<'a> {
    /// The pair's nodes that have answered, or only the `named` one. There is at least one.
    pub fn all(pair: &'a Pair, named: Option<&str>, key: &'a SecretKey) -> Result<Vec<Remote<'a>>> {
        if let Some(obstacle) = pair.obstacle() {
            bail!(obstacle);
        }
        let remotes = pair.answering().map(|(endpoint, report)| Remote {
            pair: &pair.pair,
            name: &report.status.node,
            version: &report.version,
            is_linked: report.status.linked,
            endpoint,
            key,
        });
        let remotes = Vec::from_iter(remotes.filter(|it| named.is_none_or(|name| name == it.name)));
        ensure!(
            !remotes.is_empty(),
            "no node of that name has answered; see `twinvol fleet status {}`",
            pair.pair
        );
        Ok(remotes)
    }
}

impl Daemon for Remote<'_> {
    fn ask(&self, query: &Query) -> Result<Response> {
        match ask_within(self.endpoint, self.key, query, PATIENCE) {
            Err(Failure::Refused(reason)) => bail!(reason),
            answer => answer.with_context(|| format!("cannot ask {}", self.name)),
        }
    }
}

pub(super) fn ask_within(
    node: &Endpoint,
    key: &SecretKey,
    query: &Query,
    limit: Duration,
) -> Result<Response, Failure> {
    let addresses = node.address.resolve().map_err(|_| Failure::NoSuchName)?;
    client::ask(&addresses, node.key, key, query, Instant::now() + limit)
}
