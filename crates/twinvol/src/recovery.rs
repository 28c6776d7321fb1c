//! What an operator does after a disk is lost, full or outdated. Each acts on this node alone.

use anyhow::{Result, ensure};
use serde_json::json;
use twinvol_admin::control::client::{self, Connection, Daemon, unexpected};
use twinvol_admin::control::{Query, Response};
use twinvol_admin::report::access;
use twinvol_host::directory::Directory;
use twinvol_host::system::service;
use twinvol_host::units::blocks;
use twinvol_mirror::{Acceptance, Adoption, Refusal, ShownClients, Status};

use super::args::Consent;
use super::snapshots::{self, Named};
use super::{as_shown, confirm, print_json};

pub(super) fn promote(
    directory: &Directory,
    name: &str,
    force: bool,
    consent: &Consent,
) -> Result<()> {
    as_shown(consent.yes, || show_and_promote(directory, name, force, consent))
}

fn show_and_promote(
    directory: &Directory,
    name: &str,
    force: bool,
    consent: &Consent,
) -> Result<()> {
    let report = Connection::require(directory)?.report()?;
    let (status, peer) = (&report.status, access::peer(&report.status));
    let (id, promoted, kind, holds, mut lines) = match snapshots::find(&report, name)? {
        Named::Copy(id, copy) => {
            ensure!(
                !copy.in_flight,
                "{id} holds only the blocks of writes in flight, so it cannot become the volume; read them at {}",
                copy.uri
            );
            ensure!(
                !copy.under_holes,
                "{id} holds only the older data of some blocks, so it cannot become the volume; read them at {}",
                copy.uri
            );
            ensure!(force || !copy.partial, Refusal::CopyIsPartial);
            let mut lines = Vec::from_iter(copy.caveats().map(|caveat| format!("Note, {caveat}.")));
            lines.push(format!(
                "The present volume is kept as a copy, if it has writes that this one lacks.\n  \
                 If {peer} has such writes too, it goes on with its own volume, and the pair is \
                 diverged until you run `twinvol resolve`."
            ));
            (id, id.to_string(), "Copy", copy.describe(), lines)
        }
        Named::Snapshot(it) => {
            it.check_complete()?;
            let line = format!(
                "The present volume is kept as a copy, and the snapshot stays.\n  \
                 {peer} goes on with its own volume, and the pair is diverged until you run \
                 `twinvol resolve`."
            );
            (it.copy_id()?, it.name.clone(), "Snapshot", it.describe(), vec![line])
        }
    };
    let (node, noun) = (&status.node, kind.to_lowercase());
    lines.insert(
        0,
        format!("The volume on {node} becomes {noun} {promoted}.\n  That holds {holds}."),
    );
    lines.push(format!("{} client(s) will be disconnected.", status.clients));
    confirm(&lines.join("\n  "), consent.yes)?;

    let clients = status.client_list.iter().filter(|it| it.node == *node);
    let shown = ShownClients::Only(clients.map(|it| it.name.clone()).collect());
    let Response::Decided { copy } =
        client::ask(directory, &Query::Promote { copy: id, force, shown })?
    else {
        return Err(unexpected());
    };
    let uri = directory.settings()?.nbd_uri(copy);
    if consent.json {
        let kept = copy.map(|copy| copy.to_string());
        return print_json(
            &json!({ "promoted": promoted, "copy": kept, "uri": copy.map(|_| uri) }),
        );
    }
    say!("{kind} {promoted} is now the volume. Check its file systems before you mount them.");
    if let Some(id) = copy {
        say!("Divergence copy {id} keeps the volume as it was, at {uri}");
    }
    Ok(())
}

/// Whether `accept` may start a blank volume.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Blank {
    Wanted,
    NotWanted,
    NotFromAfar,
}

pub(super) fn accept(node: &impl Daemon, blank: Blank, consent: &Consent) -> Result<()> {
    as_shown(consent.yes, || {
        let Response::WouldAccept(acceptance) = node.ask(&Query::PreviewAccept)? else {
            return Err(unexpected());
        };
        let is_blank = acceptance.adoption == Some(Adoption::Blank);
        let way = match blank {
            Blank::NotFromAfar => "log in to that node, and use `twinvol accept` there",
            Blank::Wanted | Blank::NotWanted => "pass --blank",
        };
        let blank = blank == Blank::Wanted;
        ensure!(
            blank || !is_blank,
            "this node's disk is empty or has yet to be filled, so it has no volume to go on with; \
             mount its data directory, bring the other node back, or see `twinvol copies`; only if \
             the whole volume is gone for good, {way} to start a blank one"
        );
        ensure!(is_blank || !blank, "this node needs no blank volume; run this without --blank");
        let status = node.report()?.status;
        let heading =
            format!("This is accepted for {}, and recorded in its audit log:", status.node);
        let lines = describe(&acceptance, &status).join("\n  ");
        confirm(&format!("{heading}\n  {lines}"), consent.yes)?;
        node.ask(&Query::Accept(acceptance)).map(drop)
    })?;
    if consent.json {
        return print_json(&json!({ "accepted": true }));
    }
    say!("Accepted. Check the volume's file systems; `twinvol status` shows what is left to do.");
    Ok(())
}

pub(super) fn take_backups(directory: &Directory, consent: &Consent) -> Result<()> {
    let status = Connection::require(directory)?.report()?.status;
    let (node, peer) = (&status.node, access::peer(&status));
    let consequences = format!(
        "You state, for the audit log, that {peer} is gone or gives no backups. twinvol cannot check that.\n  \
         The backups of {node} then go on, until the two meet or {node} is down.\n  \
         They replace any that {peer} has given since the two parted, which may have writes that \
         {node} lacks. Keep the last of those first."
    );
    confirm(&consequences, consent.yes)?;
    client::ask(directory, &Query::TakeBackups { outage: status.outage })?;
    if consent.json {
        return print_json(&json!({ "accepted": true }));
    }
    match Connection::require(directory)?.report()?.status.backup_flaw {
        None => say!("Accepted. The backups of {node} go on."),
        Some(flaw) => say!("Accepted. But backups are refused for as long as {flaw}."),
    }
    Ok(())
}

/// A sentence for each thing that is accepted.
fn describe(acceptance: &Acceptance, status: &Status) -> Vec<String> {
    let peer = access::peer(status);
    let loss = |loss| format!("The loss of {}.", access::describe_loss(loss));
    let mut lines = Vec::from_iter(acceptance.losses.iter().map(loss));
    let possible = acceptance.possible_losses.iter().map(access::describe_possible_loss);
    lines.extend(possible.map(|it| format!("The loss of {it}. It may have written nothing.")));
    lines.extend(acceptance.new_losses.iter().map(|it| {
        format!("The loss of {}.", access::lost_writes(&it.node, it.blocks, it.since_unix_seconds))
    }));
    if let Some(loss) = &acceptance.out_of_reach {
        let amount = loss.blocks.map_or("an unknown amount".to_owned(), blocks);
        lines
            .push(format!("The loss of what {peer} wrote and this node has yet to get: {amount}, and whatever it wrote since it was last heard."));
    }
    if acceptance.lost_memo {
        lines.push(
            "The loss of this node's memo. If its data disk was restored or replaced too, writes may \
             be missing that nothing can tell of."
                .into(),
        );
    }
    match acceptance.adoption {
        Some(Adoption::Blank) => lines.push(format!(
            "The loss of the whole volume: this node starts a blank one, and an old disk may never \
             be able to join it. Check first that its data directory is mounted, and that {peer} has \
             no data."
        )),
        Some(Adoption::Peers) => lines.push(format!(
            "The loss of any writes that only this node's disk has. Its clients are then served from \
             the volume on {peer}. Try first to repair that disk."
        )),
        Some(Adoption::Refill) => lines.push(format!(
            "The loss of what this node's clients wrote while it was being filled, which {peer} no \
             longer has. The partial copy in `twinvol copies` keeps those blocks. This node is then \
             filled afresh from {peer}."
        )),
        Some(Adoption::Old | Adoption::PossiblyBehind) => lines.extend([
            format!("The volume is used as it is, although {}.", status.freshness_reason),
            format!(
                "If {peer} returns with newer writes after clients have written here, the pair is diverged."
            ),
        ]),
        None => {}
    }
    if acceptance.adoption.is_some_and(|it| it != Adoption::PossiblyBehind) {
        lines.push(format!("{} client(s) will be disconnected.", status.clients));
    }
    lines
}

pub(super) fn empty(directory: &Directory, consent: &Consent) -> Result<()> {
    let report = Connection::require(directory)?.report()?;
    let says = |id| report.findings.iter().any(|it| it.id == id);
    ensure!(
        says("DISK_FULL") || !says("PEER_DISK_FULL"),
        "this disk has room, and may be the only one with the latest writes; it is the other node's that \
         is full, so run `twinvol empty` there"
    );
    let Status { node, linked, .. } = report.status;
    ensure!(linked, Refusal::CannotEmpty);
    let consequences = format!(
        "The volume on {node} will be thrown away, and filled again from the other node.\n  This is \
         refused unless the other node has every write in it.\n  That node first reads them, which \
         takes a while, and goes on if this command is interrupted.\n  Until it is filled, the data is on \
         one disk only, and {node} serves nothing without the link.\n  A client that still \
         holds the old volume is disconnected and fenced."
    );
    check_no_lone_snapshot(directory)?;
    confirm(&consequences, consent.yes)?;
    check_no_lone_snapshot(directory)?;
    client::ask(directory, &Query::Empty)?;
    if consent.json {
        return print_json(&json!({ "emptied": true }));
    }
    say!("Emptied. `twinvol status --watch` shows how far it is filled.");
    Ok(())
}

fn check_no_lone_snapshot(directory: &Directory) -> Result<()> {
    let report = Connection::require(directory)?.report()?;
    let only_here = report.snapshots.iter().filter(|it| it.on_one_disk && it.complete);
    let only_here = Vec::from_iter(only_here.map(|it| it.name.as_str())).join(", ");
    ensure!(
        only_here.is_empty(),
        "the other node may lack these snapshots, so `twinvol export` and `twinvol release` them first: {only_here}"
    );
    Ok(())
}

pub(super) fn attach(directory: &Directory, json: bool) -> Result<()> {
    // This comes first, since a daemon that is not running cannot start on a disk of root's.
    let given = directory
        .check_mount()
        .and_then(|()| service::owner::hand_over_data(directory.path(), &directory.data()));
    let mut daemon = Connection::require(directory)?;
    given?;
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
