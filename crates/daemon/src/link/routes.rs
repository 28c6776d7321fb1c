//! What is known of each address in `peer`, for the log and for reports.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use mio::Waker;
use twinvol_admin::report::PathReport;
use twinvol_host::directory::addresses::Addresses;
use twinvol_host::directory::settings::HostPort;

use super::dialler::Dialler;
use super::live::Live;

/// A new link has this long to open its other paths, and a path to come back, before anyone is told.
const QUIET_FOR: Duration = Duration::from_secs(2);

pub(super) struct Route {
    address: HostPort,
    pub(super) dialler: Dialler,
    pub(super) dial_error: Option<String>,
    /// While the link is up without it.
    down_since: Option<Duration>,
    is_missed: bool,
}

pub(super) fn to(peer: &Addresses, waker: &Arc<Waker>) -> io::Result<Vec<Route>> {
    let route = |address: &HostPort| {
        let (dialler, address) = (Dialler::new(address, waker.clone())?, address.clone());
        Ok(Route { address, dialler, dial_error: None, down_since: None, is_missed: false })
    };
    peer.iter().map(route).collect()
}

/// The route that leads to this address. The peer may list its own in another order than `likely` says.
pub(super) fn find(routes: &[Route], address: SocketAddr, likely: usize) -> Option<usize> {
    let leads_there = |at: &usize| routes.get(*at).is_some_and(|it| it.dialler.is_peer(address));
    [likely].into_iter().chain(0..routes.len()).find(leads_there)
}

/// The link's path that is up on this route.
fn path_on(routes: &[Route], live: &Live, route: usize) -> Option<usize> {
    (0..live.connections.len()).find(|&path| {
        let connection = live.connections[path].as_ref().filter(|_| live.is_up(path));
        connection.is_some_and(|it| find(routes, it.address, path).unwrap_or(path) == route)
    })
}

/// Logs each path that goes or comes back.
pub(super) fn watch(routes: &mut [Route], now: Duration, live: Option<&Live>) {
    if routes.len() == 1 {
        return;
    }
    for at in 0..routes.len() {
        let is_up = live.map(|live| path_on(routes, live, at).is_some());
        let Route { address, dialler, down_since, is_missed, dial_error } = &mut routes[at];
        match (is_up, *down_since) {
            (None, _) => *down_since = None,
            (Some(true), _) => {
                (*down_since, *dial_error) = (None, None);
                if std::mem::take(is_missed) {
                    log!("the path to {address} is back");
                }
            }
            (Some(false), None) => {
                *down_since = Some(now);
                dialler.be_eager();
            }
            (Some(false), Some(since)) if now >= since + QUIET_FOR && !*is_missed => {
                *is_missed = true;
                log!("WARNING: the path to {address} is down; the link goes on without it");
            }
            (Some(false), Some(_)) => {}
        }
    }
}

pub(super) fn report(routes: &[Route], live: Option<&Live>) -> Vec<PathReport> {
    let report = |(at, route): (usize, &Route)| {
        let path = live.and_then(|live| path_on(routes, live, at));
        PathReport {
            address: route.address.to_string(),
            up: path.is_some(),
            in_use: path.is_some() && path == live.map(Live::path_in_use),
        }
    };
    routes.iter().enumerate().map(report).collect()
}

/// What to tell an operator, if the link has lacked a path for some time.
pub(super) fn missed(routes: &[Route]) -> Option<String> {
    let missed = routes.iter().filter(|it| it.is_missed && it.down_since.is_some());
    let missed = Vec::from_iter(missed.map(|Route { address, dial_error, .. }| {
        let why = dial_error.as_ref().map_or(String::new(), |error| format!(" ({error})"));
        format!("the path to {address} is down{why}")
    }));
    let advice = "the link goes on by another; check the cable, the switch, both firewalls, and \
                  `listen` and `peer` on both nodes";
    (!missed.is_empty()).then(|| format!("{}, and {advice}", missed.join(", ")))
}
