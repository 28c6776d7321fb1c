//! What an operator does after a disk is lost, full or outdated. Each acts on this node alone.

use anyhow::{Result, ensure};
use serde_json::json;
use twinvol_mirror::{CopyId, Refusal, Status};

use super::args::Consent;
use super::{confirm, print_json};
use crate::control::client::{self, Connection, unexpected};
use crate::control::{Query, Response};
use crate::directory::Directory;
use crate::report::Report;
use crate::system::service;

pub(super) fn promote(
    directory: &Directory,
    id: CopyId,
    force: bool,
    consent: &Consent,
) -> Result<()> {
    let Report { status, copies, .. } = Connection::require(directory)?.report()?;
    let copy = copies.iter().find(|copy| copy.id == id.to_string()).ok_or(Refusal::NoSuchCopy)?;
    ensure!(force || !copy.partial, Refusal::CopyIsPartial);
    let mut lines = vec![
        format!("The volume on {} becomes copy {id}.", status.node),
        format!("That holds {}.", copy.describe()),
    ];
    lines.extend(copy.caveats().map(|caveat| format!("Note, {caveat}.")));
    lines
        .push("The present volume is kept as a copy, if it has writes that this one lacks.".into());
    lines.push(format!("{} client(s) will be disconnected.", status.clients));
    confirm(&lines.join("\n  "), consent.yes)?;

    let Response::Decided { copy } = client::ask(directory, &Query::Promote { copy: id, force })?
    else {
        return Err(unexpected());
    };
    let uri = directory.settings()?.nbd_uri(copy);
    if consent.json {
        let (promoted, kept) = (id.to_string(), copy.map(|copy| copy.to_string()));
        return print_json(
            &json!({ "promoted": promoted, "copy": kept, "uri": copy.map(|_| uri) }),
        );
    }
    say!("Copy {id} is now the volume. Check its file systems before you mount them.");
    if let Some(id) = copy {
        say!("Divergence copy {id} keeps the volume as it was, at {uri}");
    }
    Ok(())
}

pub(super) fn accept(directory: &Directory, consent: &Consent) -> Result<()> {
    let Status { node, clients, outdated, .. } = Connection::require(directory)?.report()?.status;
    ensure!(outdated, Refusal::NotOutdated);
    let consequences = format!(
        "The outdated volume on {node} will be served as it is.\n  It lacks writes that were \
         acknowledged, and that stay on the other node's disk only.\n  If that disk returns after \
         clients have written here, the pair is diverged.\n  {clients} client(s) will be \
         disconnected."
    );
    confirm(&consequences, consent.yes)?;
    client::ask(directory, &Query::Accept)?;
    if consent.json {
        return print_json(&json!({ "accepted": true }));
    }
    say!("Accepted. Check the volume's file systems, and then replace the other node's disk.");
    Ok(())
}

pub(super) fn empty(directory: &Directory, consent: &Consent) -> Result<()> {
    let Status { node, linked, .. } = Connection::require(directory)?.report()?.status;
    ensure!(linked, Refusal::CannotEmpty);
    let consequences = format!(
        "The volume on {node} will be thrown away, and filled again from the other node.\n  This is \
         refused unless the other node has every write in it.\n  Until it is filled, the data is on \
         one disk only, and {node} serves nothing without the link."
    );
    confirm(&consequences, consent.yes)?;
    client::ask(directory, &Query::Empty)?;
    if consent.json {
        return print_json(&json!({ "emptied": true }));
    }
    say!("Emptied. `twinvol status --watch` shows how far it is filled.");
    Ok(())
}

pub(super) fn attach(directory: &Directory, json: bool) -> Result<()> {
    let mut daemon = Connection::require(directory)?;
    service::owner::hand_over_data(directory.path(), &directory.data())?;
    let Response::Attached { empty } = daemon.ask(&Query::Attach)? else {
        return Err(unexpected());
    };
    let data = directory.data();
    match (json, empty) {
        (true, _) => print_json(&json!({ "attached": true, "empty": empty }))?,
        (false, true) => say!(
            "Attached {}, which was empty. `twinvol status --watch` shows how far it is filled.",
            data.display()
        ),
        (false, false) => say!(
            "Attached the store in {}. `twinvol status` shows how it compares with the other node's.",
            data.display()
        ),
    }
    Ok(())
}
