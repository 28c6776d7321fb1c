//! What `--http` serves: the node's read-only [`page`], and `/metrics`.

use std::io;
use std::time::Duration;

use anyhow::Result;
use socket2::Socket;
use twinvol_admin::http::recent::Recent;
use twinvol_admin::http::server::{self, Reply};
use twinvol_admin::http::{metrics, page};
use twinvol_admin::report::diff::{self, Diff};
use twinvol_mirror::State;

use crate::Handle;

/// Anyone can ask for the page, and its map takes a pass over every mark.
const MAP_LIFETIME: Duration = Duration::from_secs(10);

/// A map holds for one state and one latest generation.
type Maps = Recent<(State, Option<String>), Option<Diff>>;

pub(crate) fn start(listener: Socket, handle: Handle) -> io::Result<()> {
    let maps = Maps::new(MAP_LIFETIME);
    server::start(listener, move |request| match request.path {
        "/" => front_page(&handle, &maps),
        "/metrics" => Ok(metrics::reply(request, &handle.report()?)),
        path => Ok(page::asset(path).unwrap_or_else(|| Reply::not_found("try / or /metrics"))),
    })
}

fn front_page(handle: &Handle, maps: &Maps) -> Result<Reply> {
    let report = handle.report()?;
    let status = &report.status;
    let key = (status.state, status.history.last().map(|latest| latest.id.clone()));
    // It reads the partition table, from a disk that may be hung.
    let map =
        page::has_map(status).then(|| maps.get_unless_busy(key, || diff::gather(handle, 0).ok()));
    Ok(page::node(&report, map.flatten().as_deref().and_then(Option::as_ref)))
}
