//! Sees whether a service that is still starting has a client on another machine.
//!
//! A write is a sale only if a client waits for its answer, and a database may answer long before systemd
//! calls it started. The daemon looks, since an upgrade leaves an earlier release's runner running.
//! See `journal/two-sellers.md`.

use twinvol_host::system::tcp_table::{Connection, Listener, TcpTable};
use twinvol_service::runner::{Brief, Report, Stage, Task};

#[derive(Default)]
pub(super) struct Tills {
    /// The listeners from before the start, which are not the service's. `None` if that was not seen.
    earlier: Option<Vec<Listener>>,
}

impl Tills {
    /// To be called before the runner gets the brief.
    pub(super) fn note(&mut self, stage: Stage, brief: &Brief) {
        if stage != Stage::Starting {
            let starts = brief.order.is_some_and(|it| it.task == Task::Start);
            self.earlier = starts.then(|| TcpTable::read().listeners);
        }
    }

    pub(super) fn are_connected(&self, report: &Report) -> bool {
        let TcpTable { listeners, connections } = TcpTable::read();
        let address =
            report.plan.address.as_ref().and_then(|it| it.split('/').next()?.parse().ok());
        let is_the_services = |listener: &Listener, connection: &Connection| match &self.earlier {
            Some(earlier) => !earlier.contains(listener),
            None => Some(connection.own.ip()) == address,
        };
        // Units talk to each other during a recovery too.
        let is_remote =
            |it: &&Connection| it.other.ip() != it.own.ip() && !it.other.ip().is_loopback();
        connections.iter().filter(is_remote).any(|connection| {
            listeners
                .iter()
                .any(|it| it.has_accepted(connection) && is_the_services(it, connection))
        })
    }
}
