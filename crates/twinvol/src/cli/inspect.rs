//! Watching a pair, checking it and pacing its resync.

use std::io::{self, IsTerminal};
use std::time::Duration;

use anyhow::{Result, bail};
use twinvol_store::offset_of;

use super::args::Pace;
use super::print_json;
use crate::control::client::{self, Connection, unexpected};
use crate::control::{Query, Response};
use crate::directory::Directory;
use crate::summary;
use crate::units::{blocks, size};

const WATCH_INTERVAL: Duration = Duration::from_secs(1);
const CLEAR_SCREEN: &str = "\x1b[H\x1b[J";

pub(super) fn status(directory: &Directory, json: bool) -> Result<()> {
    let report = Connection::require(directory)?.report()?;
    if json {
        return print_json(&report);
    }
    say!("{}", summary::render(&report).trim_end());
    Ok(())
}

pub(super) fn watch(directory: &Directory, json: bool) -> Result<()> {
    let clear = if io::stdout().is_terminal() { CLEAR_SCREEN } else { "" };
    loop {
        let report = Connection::require(directory)?.report()?;
        if json {
            say!("{}", serde_json::to_string(&report)?);
        } else {
            say!("{clear}{}", summary::render(&report));
        }
        std::thread::sleep(WATCH_INTERVAL);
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
    if found.differing_blocks == 0 {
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
        Some(0) => say!("Resync is paused, until --resume or a restart."),
        Some(limit) => say!("Resync is limited to {}/s, until --resume or a restart.", size(limit)),
    }
    Ok(())
}
