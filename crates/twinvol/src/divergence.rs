//! The decisions that are an operator's to make, and the copies that they leave.

use anyhow::{Result, ensure};
use twinvol_admin::control::client::{self, Connection, unexpected};
use twinvol_admin::control::{Query, Response};
use twinvol_admin::report::CopyReport;
use twinvol_admin::report::health::COPY_OUTGROWS_DISK;
use twinvol_admin::report::snapshots::SnapshotReport;
use twinvol_host::directory::Directory;
use twinvol_host::units::{blocks, size};
use twinvol_mirror::{LosersClients, Offline, Preview, Refusal, Resolution};

use super::args::Resolve;
use super::snapshots::{self, Named};
use super::{confirm, print_json, shell_word};

pub(super) fn resolve(args: &Resolve) -> Result<()> {
    let directory = args.node.directory();
    let Some(winner) = &args.winner else { return withdraw(&directory) };
    let resolution = args.terms.resolution(winner.clone());
    let Response::Plan(plan) = client::ask(&directory, &Query::Preview(resolution.clone()))? else {
        return Err(unexpected());
    };
    if args.dry_run {
        say!("{}\nThis was a dry run: nothing was changed.", describe(&plan, &resolution));
        return Ok(());
    }
    confirm(&describe(&plan, &resolution), args.yes)?;
    if plan.to_loser_blocks > 0 || plan.to_winner_blocks > 0 {
        eprintln!(
            "Waiting until both versions are whole on both nodes; `twinvol status --watch` shows how \
             far that is. Interrupting this command withdraws the decision."
        );
    }
    let query = Query::ResolveWhileAwaited(resolution, plan.divergence);
    let Response::Decided { copy } = client::ask(&directory, &query)? else {
        return Err(unexpected());
    };
    say!("Resolved: both nodes have the decision.");
    if let Some(id) = copy {
        say!("Divergence copy {id} is at {}", directory.settings()?.nbd_uri(copy));
    }
    Ok(())
}

fn withdraw(directory: &Directory) -> Result<()> {
    client::ask(directory, &Query::Withdraw)?;
    say!("Withdrawn: no resolve is waiting, and the pair stays diverged.");
    Ok(())
}

fn describe(plan: &Preview, resolution: &Resolution) -> String {
    let Preview { winner, loser, losers_clients, .. } = plan;
    let mut lines = vec![if resolution.merge {
        format!("Both sides' writes are merged. Where they overlap, {winner} wins.")
    } else {
        format!("The volume becomes what {winner} has.")
    }];
    if plan.winner_is_old_disk {
        lines.push(format!(
            "The disk of {winner} is an old one, such as a restored backup. All that was written since \
             then leaves the volume, also what both nodes had."
        ));
    } else if plan.winner_is_promoted {
        lines.push(format!(
            "The volume of {winner} is a promoted copy or an import. All that it lacks leaves the volume, \
             also what both nodes had."
        ));
    }
    if resolution.force {
        lines.push(
            "This is by force. A file system that both sides wrote to becomes a mix of two versions, \
             and is corrupt even if no block overlaps."
                .into(),
        );
    }
    for (node, count) in [(loser, plan.to_loser_blocks), (winner, plan.to_winner_blocks)] {
        if count > 0 {
            lines.push(format!("First {node} has to fetch {}.", blocks(count)));
        }
    }
    lines.push(match plan.copy_blocks {
        0 => format!("Nothing that {loser} has written so far is replaced."),
        count => format!("A divergence copy keeps {loser}'s version of {}.", blocks(count)),
    });
    match (losers_clients, resolution.clients) {
        (0, _) | (_, LosersClients::Refuse) => {}
        (count, LosersClients::Keep) => {
            lines.push(format!("{count} client(s) of {loser} stay, and see the volume change."));
        }
        (count, LosersClients::Disconnect) => {
            lines.push(format!("{count} client(s) of {loser} are disconnected."));
        }
    }
    if resolution.clients == LosersClients::Disconnect {
        let nodes = if resolution.merge { "either node" } else { loser };
        lines.push(format!("Any client that holds the volume on {nodes} is fenced."));
    }
    lines.join("\n  ")
}

pub(super) fn copies(directory: &Directory, json: bool) -> Result<()> {
    let (copies, pinned) = match Connection::open(directory)? {
        Some(daemon) => {
            let report = daemon.report()?;
            for finding in report.findings.iter().filter(|it| it.id == COPY_OUTGROWS_DISK.id) {
                eprintln!("WARNING: {}.", finding.message);
            }
            (report.copies, report.copy_pinned_bytes)
        }
        None => {
            let settings = directory.settings()?;
            let lock = directory.lock_to_read(crate::give_way)?;
            let store = Offline::open(&mut directory.open_store(&lock, false)?)?;
            (
                CopyReport::list(
                    store.copies(),
                    store.doubt_copies(),
                    |id| store.size_bytes(Some(id)),
                    &settings,
                ),
                Default::default(),
            )
        }
    };
    if json {
        return print_json(&copies);
    }
    if copies.is_empty() {
        eprintln!("There are no copies.");
    }
    for copy in copies {
        say!("{}  {}\n          {}", copy.id, copy.describe(), copy.uri);
        let pins = pinned.get(&copy.id).map(|&bytes| format!("pins {} on this disk", size(bytes)));
        for caveat in copy.base.describe().into_iter().chain(copy.caveats()).chain(pins) {
            say!("          {caveat}");
        }
    }
    Ok(())
}

pub(super) fn release(directory: &Directory, name: &str, yes: bool) -> Result<()> {
    let report = Connection::require(directory)?.report()?;
    let name = SnapshotReport::name_in_backups(&report.snapshots, name);
    let (id, copy) = match snapshots::find(&report, name)? {
        Named::Snapshot(snapshot) => return snapshots::release(directory, snapshot, yes),
        Named::Copy(id, copy) => (id, copy),
    };
    if !copy.is_volume() {
        confirm(
            &format!(
                "Copy {id} will be destroyed on both nodes, for good.\n  It holds {}.",
                copy.describe()
            ),
            yes,
        )?;
        client::ask(directory, &Query::Release(id))?;
        say!("Released copy {id}.");
        return Ok(());
    }
    ensure!(
        !copy.replica || copy.part_of.is_some(),
        "{id} is this node's replica of the other, and may be the only place with its writes; bring \
         that node back or replace it, which needs the link, and release whatever copy is left then"
    );
    ensure!(report.status.linked || report.status.nearly_full, Refusal::NoLink);
    let consequences = format!(
        "Divergence copy {id} will be destroyed on both nodes, for good.\n  It holds {}.{}\n  \
         To save it first: twinvol export {} --copy {id} FILE",
        copy.describe(),
        if copy.settled.is_some() { "" } else { " Nobody has settled its sales." },
        shell_word(directory)
    );
    confirm(&consequences, yes)?;
    client::ask(directory, &Query::Release(id))?;
    match report.status.linked {
        true => say!("Released divergence copy {id} on both nodes."),
        false => say!("Released divergence copy {id}. The other node follows when they meet."),
    }
    Ok(())
}
