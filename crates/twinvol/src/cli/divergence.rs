//! The decisions that are an operator's to make, and the copies that they leave.

use anyhow::{Result, ensure};
use twinvol_mirror::{CopyId, LosersClients, Offline, Preview, Refusal, Resolution, State, Status};

use super::args::Resolve;
use super::{confirm, print_json, shell_word};
use crate::control::client::{self, Connection, unexpected};
use crate::control::{Query, Response};
use crate::directory::Directory;
use crate::report::{CopyReport, Report};
use crate::units::blocks;

pub(super) fn resolve(args: &Resolve) -> Result<()> {
    let directory = args.node.directory();
    let resolution = args.terms.resolution(args.winner.clone());
    let Response::Plan(plan) = client::ask(&directory, &Query::Preview(resolution.clone()))? else {
        return Err(unexpected());
    };
    if args.dry_run {
        say!("{}\nThis was a dry run: nothing was changed.", describe(&plan, &resolution));
        return Ok(());
    }
    confirm(&describe(&plan, &resolution), args.yes)?;
    let response = client::ask(&directory, &Query::Resolve(resolution))?;
    say!("Resolved: both nodes have the decision. `twinvol status` shows the resync.");
    print_new_copy(&directory, &response)
}

fn describe(plan: &Preview, resolution: &Resolution) -> String {
    let Preview { winner, loser, losers_clients, .. } = plan;
    let mut lines = vec![if resolution.merge {
        format!("Both sides' writes are merged. Where they overlap, {winner} wins.")
    } else {
        format!("The volume becomes what {winner} has.")
    }];
    lines.push(format!("{loser} receives {} from {winner}.", blocks(plan.to_loser_blocks)));
    if plan.to_winner_blocks > 0 {
        lines.push(format!("{winner} receives {} from {loser}.", blocks(plan.to_winner_blocks)));
    }
    lines.push(match plan.copy_blocks {
        0 => format!("Nothing that {loser} has written so far is replaced."),
        count => format!("A divergence copy keeps {} that {loser} wrote.", blocks(count)),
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
    lines.join("\n  ")
}

fn print_new_copy(directory: &Directory, response: &Response) -> Result<()> {
    let &Response::Decided { copy } = response else { return Err(unexpected()) };
    if let Some(id) = copy {
        say!("Divergence copy {id} is at {}", directory.settings()?.nbd_uri(copy));
    }
    Ok(())
}

pub(super) fn copies(directory: &Directory, json: bool) -> Result<()> {
    let copies = match Connection::open(directory)? {
        Some(daemon) => daemon.report()?.copies,
        None => {
            let settings = directory.settings()?;
            let lock = directory.lock()?;
            let store = Offline::open(&mut directory.open_store(&lock, false)?)?;
            store.copies().into_iter().map(|copy| CopyReport::new(copy, &settings)).collect()
        }
    };
    if json {
        return print_json(&copies);
    }
    if copies.is_empty() {
        eprintln!("There are no divergence copies.");
    }
    for copy in copies {
        say!("{}  {}\n          {}", copy.id, copy.describe(), copy.uri);
        if !copy.complete {
            say!("          still being copied to this node");
        }
        if copy.unreadable_blocks > 0 {
            say!("          unreadable on this node: {}", blocks(copy.unreadable_blocks));
        }
    }
    Ok(())
}

pub(super) fn release(directory: &Directory, id: CopyId, yes: bool) -> Result<()> {
    let Report { status, copies, .. } = Connection::require(directory)?.report()?;
    let copy = copies.iter().find(|copy| copy.id == id.to_string()).ok_or(Refusal::NoSuchCopy)?;
    ensure!(status.linked, Refusal::NoLink);
    let consequences = format!(
        "Divergence copy {id} will be destroyed on both nodes, for good.\n  It holds {}.\n  \
         To save it first: twinvol export {} --copy {id} FILE",
        copy.describe(),
        shell_word(directory)
    );
    confirm(&consequences, yes)?;
    client::ask(directory, &Query::Release(id))?;
    say!("Released divergence copy {id} on both nodes.");
    Ok(())
}

pub(super) fn revert(directory: &Directory, yes: bool) -> Result<()> {
    let status = Connection::require(directory)?.report()?.status;
    let Status { node, clients, missing_blocks, .. } = &status;
    let outcome = if status.has_whole_image {
        format!(
            "The whole volume on {node} will go back to how it was before the unfinished resync.\n  \
             What it has received or written since is kept as a divergence copy.\n  \
             {} never arrived, and stay on the other node's disk only.",
            blocks(*missing_blocks)
        )
    } else {
        ensure!(status.outdated, Refusal::NoWholeImage);
        format!(
            "The old disk of {node} will be served as it is.\n  What was written after it stays on \
             the other node's disk only."
        )
    };
    ensure!(status.state != State::Resyncing, Refusal::PeerReachable);
    let consequences = format!("{outcome}\n  {clients} client(s) will be disconnected.");
    confirm(&consequences, yes)?;
    let response = client::ask(directory, &Query::Revert)?;
    say!("The volume is whole again. Check its file systems, and then replace the other node.");
    print_new_copy(directory, &response)
}
