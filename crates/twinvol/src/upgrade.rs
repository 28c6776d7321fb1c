//! `twinvol check-upgrade`: what this release would stop on a node that still runs an older one. The package
//! runs it before it restarts anything.

use anyhow::{Result, ensure};
use twinvol_admin::control::client::Connection;
use twinvol_admin::report::{Report, growth};
use twinvol_host::directory::Directory;
use twinvol_host::directory::settings::{NbdAddress, Settings};
use twinvol_mirror::{Access, ClientInfo};

type Release = (u32, u32);

const OLDEST_PEER: Release = (0, 3);
/// It brought tickets, closed the loopback port, and keeps the copies on a full disk.
const WITH_TICKETS: Release = (0, 4);
const TICKET_STEP: &str = "Stop it before the restart, and start it afterwards with the export that \
                           `twinvol hold --ticket` prints.";
const FULL_DISK: &str = "A full disk will no longer give up any part of a copy";

pub(super) fn check(directory: &Directory) -> Result<()> {
    let settings = directory.settings()?;
    let report = Connection::open(directory)?.map(Connection::report).transpose()?;
    let report = report.as_ref();
    let mut obstacles = Vec::from_iter(report.and_then(older_program));
    if report.is_none_or(|it| is_before(&it.version, WITH_TICKETS)) {
        obstacles.extend(writers_without_tickets(&settings, report));
        obstacles.extend(other_users(&settings));
        obstacles
            .extend(report.and_then(growth::warning).map(|it| format!("{FULL_DISK}, and {it}.")));
        // With no copy, such a disk sells as it did.
        let (volume, reserve) =
            (report.map(|it| it.status.size_bytes), settings.reserve.unwrap_or_default());
        let sizes = volume.zip(report.and_then(|it| it.space));
        if let Some(it) =
            sizes.and_then(|(volume, it)| growth::small_disk(volume, it.disk_bytes, reserve))
        {
            say!("{FULL_DISK}, and {it}.");
        }
    }
    for obstacle in &obstacles {
        say!("{obstacle}");
    }
    ensure!(obstacles.is_empty(), "take those steps before this node runs the new release");
    Ok(())
}

pub(crate) fn is_before(version: &str, release: Release) -> bool {
    let mut numbers = version.split('.').map(|it| it.parse().ok());
    numbers.next().flatten().zip(numbers.next().flatten()).is_some_and(|it| it < release)
}

fn older_program(report: &Report) -> Option<String> {
    let nodes =
        [("This", Some(&report.version)), ("The other", report.status.peer_version.as_ref())];
    nodes.into_iter().find_map(|(node, version)| {
        let version = version.filter(|it| is_before(it, OLDEST_PEER))?;
        Some(format!(
            "{node} node runs twinvol {version}, which does not mirror with this release. Bring \
             both nodes to 0.3.0 first."
        ))
    })
}

/// Release 0.3.0 tells how it knows a client only by the name that it gives it.
fn is_known_by_process(client: &ClientInfo) -> bool {
    client.name.contains(" (pid ") || client.name.starts_with("a hidden process")
}

fn writers_without_tickets(settings: &Settings, report: Option<&Report>) -> Vec<String> {
    let clients = report.iter().flat_map(|it| &it.status.client_list);
    let unseen =
        clients.filter(|it| it.holds && it.node == settings.node && !is_known_by_process(it));
    let mut found = Vec::from_iter(unseen.map(|it| {
        format!("The client {} holds the volume, and will need a ticket. {TICKET_STEP}", it.name)
    }));
    let access = report.map(|it| it.status.access).or(settings.access);
    if found.is_empty()
        && access != Some(Access::Shared)
        && matches!(settings.nbd, NbdAddress::Tcp(_))
    {
        found.push(format!(
            "A program that writes to an exclusive volume over TCP will need a ticket, unless it runs \
             on this machine as the daemon's user. {TICKET_STEP}"
        ));
    }
    found
}

fn other_users(settings: &Settings) -> Option<String> {
    let is_plain = settings.nbd_tls.is_none() && !settings.nbd_insecure;
    (is_plain && matches!(settings.nbd, NbdAddress::Tcp(_))).then(|| {
        "Plain NBD on loopback will be closed to all users but root and the daemon's. If another uses \
         it, move to a Unix socket, or run `twinvol set DIR nbd_insecure=true`."
            .to_owned()
    })
}
