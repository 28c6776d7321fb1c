//! Commands that must refuse: the state has changed under their question, or the data is old.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::process::Stdio;

use anyhow::{Context, Result};
use tempfile::TempDir;

use super::backups::find_on_both;
use super::data_disks::exchange_disk;
use super::{Cast, await_meeting, await_two_disks, diverge, separate};
use crate::booth::Booth;
use crate::promise::Promise;
use crate::record::{NEVER, Node, State, peer};
use crate::stage::{Stage, Stuck};

/// A nightly `export --overwrite` meets a stopped node that is behind, or has a new disk.
pub(super) fn export_stopped(stage: &Stage, cast: &Cast) -> Result<()> {
    const LAST_NIGHT: &[u8] = b"last night's backup";
    let (victim, survivor) = (cast.victim, peer(cast.victim));
    let (booth, scratch) = (&Booth::new(stage), TempDir::new()?);
    let image = scratch.path().join("image");
    let export =
        || stage.depot.node(victim).run("export", &[&image.to_string_lossy(), "--overwrite"]);
    stage.move_data(victim, true)?;
    await_two_disks(stage)?;
    stage.kill(victim)?;
    booth.sell(survivor, 1000)?;
    if stage.one_in(2) {
        exchange_disk(stage, victim, None)?;
    }
    stage.pace_resync(survivor, "--pause")?;
    stage.start(victim);
    await_meeting(stage, victim)?;
    stage.linger(1200..1500);
    stage.kill(victim)?;
    let export_over_last_night_and_then_afresh = || {
        fs::write(&image, LAST_NIGHT)?;
        let output = export();
        let is_kept = fs::metadata(&image)?.len() == LAST_NIGHT.len() as u64;
        stage.recorder.inspect(Promise::HonestExport, output.code == Some(1) && is_kept, || {
            format!("a stopped node, over an earlier image: {output:?}")
        });
        fs::remove_file(&image).map(|()| export())
    };
    let output = export_over_last_night_and_then_afresh()?;
    stage.recorder.inspect(
        Promise::HonestExport,
        output.code == Some(1) && !image.exists(),
        || format!("a node that lacks {} sales: {output:?}", booth.sold()),
    );

    stage.end_faults()?;
    await_two_disks(stage)?;
    stage.kill(victim)?;
    let output = export_over_last_night_and_then_afresh()?;
    let is_whole = output.succeeded() && booth.lacking(&booth.in_image(&image)?) == 0;
    stage.recorder.inspect(Promise::HonestExport, is_whole, || format!("when level: {output:?}"));
    Ok(())
}

/// While `resolve` asks, somebody else decides, and the pair diverges again.
pub(super) fn late_resolve(stage: &Stage, cast: &Cast) -> Result<()> {
    let booth = &Booth::new(stage);
    diverge(stage, booth)?;
    let winner = &stage.depot.node(cast.writer).settings.name;
    check_late_yes(stage, cast.victim, "resolve", &["--winner", winner, "--keep-clients"], || {
        stage.choose(stage.below(2))?;
        diverge(stage, booth)
    })?;
    let state = stage.settle()?[0].state;
    stage.recorder.inspect(Promise::ActsAsShown, state == State::Diverged, || {
        "a divergence that was never shown is resolved".into()
    });
    stage.settle_under_load(true)?;
    await_two_disks(stage)?;
    find_on_both(booth, Promise::CopyKeepsLoser)
}

/// While `accept` asks about a node that was down, the peer returns without its sales.
pub(super) fn late_accept(stage: &Stage, cast: &Cast) -> Result<()> {
    let (victim, survivor) = (cast.victim, peer(cast.victim));
    let booth = &Booth::new(stage);
    stage.move_data(victim, true)?;
    await_two_disks(stage)?;
    separate(stage)?;
    stage.kill(survivor)?;
    booth.sell(victim, 200)?;
    stage.linger(1200..1500);
    stage.kill(victim)?;
    booth.take(victim, 0..NEVER);
    stage.start_and_await(survivor)?;
    // It looks for its peer first.
    stage.linger(2500..3000);
    let has_loss = || stage.losses(survivor).is_some_and(|losses| !losses.is_empty());
    check_late_yes(stage, survivor, "accept", &[], || {
        exchange_disk(stage, victim, None)?;
        stage.end_faults()?;
        await_two_disks(stage)?;
        stage.insist(Promise::ReportsLoss, "the loss to be reported", || has_loss().then_some(()))
    })?;
    stage.recorder.inspect(Promise::ActsAsShown, has_loss(), || {
        "a loss that was never shown is accepted".into()
    });
    Ok(())
}

/// Runs a command on a terminal, and says yes only after `meanwhile`. It must then refuse.
fn check_late_yes(
    stage: &Stage,
    node: Node,
    verb: &str,
    arguments: &[&str],
    meanwhile: impl FnOnce() -> Result<()>,
) -> Result<()> {
    let terminal = nix::pty::openpty(None, None)?;
    let mut command = stage.depot.node(node).twinvol(verb);
    command.args(arguments).stdin(terminal.slave).stdout(Stdio::null()).stderr(Stdio::piped());
    let mut child = command.spawn()?;
    let mut display = child.stderr.take().context("no pipe")?;
    let (mut screen, mut buffer) = (String::new(), [0; 4096]);
    while !screen.contains("[y/N]") {
        let count = display.read(&mut buffer)?;
        if count == 0 {
            child.wait()?;
            return Err(Stuck(Promise::ActsAsShown, format!("{verb} never asked: {screen}")).into());
        }
        screen += &String::from_utf8_lossy(&buffer[..count]);
    }
    let (changed, mut keyboard) = (meanwhile(), File::from(terminal.master));
    keyboard.write_all(if changed.is_ok() { b"yes\n" } else { b"no\n" })?;
    let ended = || child.try_wait().is_ok_and(|status| status.is_some());
    if !twinvol_rig::within(twinvol_rig::PATIENCE, ended) {
        child.kill()?;
    }
    let status = child.wait()?;
    display.read_to_string(&mut screen)?;
    changed?;
    stage.reach("questions that were answered late");
    stage.recorder.inspect(Promise::ActsAsShown, status.code() == Some(1), || {
        format!("{verb} ended with {status}: {screen}")
    });
    Ok(())
}
