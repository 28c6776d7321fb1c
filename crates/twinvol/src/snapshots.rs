//! Taking, listing and releasing snapshots, and telling their names from the ids of copies.

use anyhow::{Result, bail};
use twinvol_admin::control::client::{self, Connection, unexpected};
use twinvol_admin::control::{Query, Response};
use twinvol_admin::report::snapshots::SnapshotReport;
use twinvol_admin::report::{CopyReport, Report};
use twinvol_host::directory::Directory;
use twinvol_mirror::{CopyId, Offline, Refusal};

use super::args::copy_id;
use super::{confirm, print_json};

/// What `release` and `promote` act on.
pub(super) enum Named<'a> {
    Snapshot(&'a SnapshotReport),
    Copy(CopyId, &'a CopyReport),
}

/// A name such as 20270108 reads as an id too, so snapshots come first.
pub(super) fn find<'a>(report: &'a Report, name: &str) -> Result<Named<'a>> {
    let unknown = match SnapshotReport::named(&report.snapshots, name) {
        Ok(snapshot) => return Ok(Named::Snapshot(snapshot)),
        Err(unknown) => unknown,
    };
    let Ok(id) = copy_id(name) else { return Err(unknown) };
    match report.copies.iter().find(|copy| copy.id == id.to_string()) {
        Some(copy) => Ok(Named::Copy(id, copy)),
        None => bail!("{}, and {unknown}", Refusal::NoSuchCopy),
    }
}

pub(super) fn take(directory: &Directory, name: String) -> Result<()> {
    if copy_id(&name).is_ok()
        && let Ok(Named::Copy(id, _)) = find(&Connection::require(directory)?.report()?, &name)
    {
        bail!("there is a copy called {id} already; choose another name");
    }
    let Response::Snapshot(snapshot) = client::ask(directory, &Query::Snapshot(name))? else {
        return Err(unexpected());
    };
    snapshot.caveats().for_each(|caveat| eprintln!("WARNING: {} is {caveat}.", snapshot.name));
    say!("{}", snapshot.uri);
    Ok(())
}

pub(super) fn list(directory: &Directory, json: bool) -> Result<()> {
    let all = match Connection::open(directory)? {
        Some(daemon) => daemon.report()?.snapshots,
        None => {
            let settings = directory.settings()?;
            let lock = directory.lock_to_read(crate::give_way)?;
            let store = Offline::open(&mut directory.open_store(&lock, false)?)?;
            SnapshotReport::list(store.snapshots(), Some(&settings))
        }
    };
    let (given_up, all): (Vec<_>, Vec<_>) = all.into_iter().partition(|it| it.given_up);
    for snapshot in given_up {
        snapshot.caveats().for_each(|caveat| eprintln!("{} is {caveat}.", snapshot.name));
    }
    if json {
        return print_json(&all);
    }
    if all.is_empty() {
        eprintln!("There are no snapshots.");
    }
    for snapshot in all {
        say!("{}  {}\n          {}", snapshot.name, snapshot.describe(), snapshot.uri);
        for caveat in snapshot.caveats() {
            say!("          {caveat}");
        }
    }
    Ok(())
}

pub(super) fn release(directory: &Directory, snapshot: &SnapshotReport, yes: bool) -> Result<()> {
    let (name, holds) = (&snapshot.name, snapshot.describe());
    confirm(
        &format!("Snapshot {name} will be destroyed on both nodes, for good.\n  It holds {holds}."),
        yes,
    )?;
    client::ask(directory, &Query::Release(snapshot.copy_id()?))?;
    say!("Released snapshot {name}. If the other node is away, it follows when the two meet.");
    Ok(())
}
