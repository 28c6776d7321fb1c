//! Watching a pair, checking it and pacing its resync.

use std::io::{self, IsTerminal};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use twinvol_admin::control::client::{self, Connection, unexpected};
use twinvol_admin::control::{Query, Response};
use twinvol_admin::report::health::Health;
use twinvol_admin::report::{Report, summary};
use twinvol_host::directory::Directory;
use twinvol_host::units::{blocks, size};
use twinvol_store::offset_of;

use super::args::Pace;
use super::print_json;

const WATCH_INTERVAL: Duration = Duration::from_secs(1);
const CLEAR_SCREEN: &str = "\x1b[H\x1b[J";

pub(super) fn status(directory: &Directory, json: bool) -> Result<()> {
    let report = Connection::require(directory)?.report()?;
    if json {
        return print_json(&report);
    }
    say!("{}", render(&report).trim_end());
    Ok(())
}

pub(super) fn watch(directory: &Directory, json: bool) -> Result<()> {
    let clear = if io::stdout().is_terminal() { CLEAR_SCREEN } else { "" };
    let mut report = Ok(Connection::require(directory)?.report()?);
    loop {
        match report {
            Ok(report) if json => say!("{}", serde_json::to_string(&report)?),
            Ok(report) => say!("{clear}{}", render(&report)),
            // Whoever watches a restart wants to see its other end too.
            Err(error) if json => eprintln!("twinvol: {error:#}"),
            Err(error) => say!("{clear}{error:#}"),
        }
        std::thread::sleep(WATCH_INTERVAL);
        report = Connection::require(directory).and_then(Connection::report);
    }
}

fn render(report: &Report) -> String {
    let text = summary::render(report);
    if !io::stdout().is_terminal() || std::env::var_os("NO_COLOR").is_some_and(|it| !it.is_empty())
    {
        return text;
    }
    let colour = match report.health {
        Health::Ok => "32",
        Health::Warn => "33",
        Health::Err => "31",
    };
    let headline = report.health.name();
    text.replacen(headline, &format!("\x1b[1;{colour}m{headline}\x1b[0m"), 1)
}

pub(super) fn events(directory: &Directory, only_now: bool) -> Result<()> {
    let mut daemon = Connection::require(directory)?;
    let mut response = daemon.ask(&Query::Events { only_now })?;
    loop {
        match response {
            Response::Event(event) => say!("{}", serde_json::to_string(&event)?),
            Response::Done => return Ok(()),
            _ => return Err(unexpected()),
        }
        response = daemon.next_response().context("the events have ended")?;
    }
}

pub(super) fn verify(directory: &Directory) -> Result<()> {
    let Response::Verified(found) = client::ask(directory, &Query::Verify)? else {
        return Err(unexpected());
    };
    say!("Compared {}.", blocks(found.compared_blocks));
    if found.repaired_blocks > 0 {
        say!("Repaired {} from the other node; check the disks.", blocks(found.repaired_blocks));
    }
    if found.damaged_copy_blocks > 0 {
        say!("Damaged beyond repair in copies: {}.", blocks(found.damaged_copy_blocks));
    }
    if found.differing_blocks == 0 {
        anyhow::ensure!(
            found.damaged_copy_blocks == 0,
            "the volumes are equal, but a copy is damaged; see `twinvol status`, and check the disks"
        );
        say!("The two nodes are equal.");
        return Ok(());
    }
    say!("Different, or damaged beyond repair: {}.", blocks(found.differing_blocks));
    for &block in &found.examples {
        say!("  block {block}, at byte {}", offset_of(block));
    }
    bail!("the nodes are not equal; save both versions with `twinvol export`, and check the disks")
}

pub(super) fn pace_resync(directory: &Directory, pace: &Pace) -> Result<()> {
    let bytes_per_second = if pace.pause { Some(0) } else { pace.limit.map(|limit| limit.0) };
    client::ask(directory, &Query::LimitResync { bytes_per_second })?;
    match bytes_per_second {
        None => say!("Resync is not limited."),
        Some(0) => say!("Resync is paused, until --resume or both daemons are down."),
        Some(limit) => {
            say!("Resync is limited to {}/s, until --resume or both daemons are down.", size(limit))
        }
    }
    Ok(())
}
