//! A machine is suspended. Its processes stand still, and so does `CLOCK_MONOTONIC`.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::process::Command;
use std::time::Instant;

use anyhow::{Result, ensure};
use twinvol_rig::nbd::Request;

use super::{Cast, await_two_disks};
use crate::promise::Promise;
use crate::record::{NODES, Node, State, peer};
use crate::stage::Stage;

const BLOCK_BYTES: usize = 4096;
const OLD: [u8; BLOCK_BYTES] = [1; BLOCK_BYTES];
const NEW: [u8; BLOCK_BYTES] = [2; BLOCK_BYTES];

/// A read or a write waits in its socket, while a client of the peer writes that block.
pub(super) fn suspend(stage: &Stage, cast: &Cast) -> Result<()> {
    let (sleeper, offset) = (cast.victim, stage.depot.area.spare().start);
    let asleep = restart_with_clock(stage, sleeper)?;
    let (mut waiting, mut rival) = (stage.client(sleeper)?, stage.client(peer(sleeper))?);
    waiting.write(offset, &OLD)?;

    stage.pause(sleeper);
    let began = Instant::now();
    // Both ways, so that it does not find the peer's reset when it wakes.
    stage.cut_both_ways();
    let reads = stage.one_in(2);
    let request = match reads {
        true => Request::Read { offset, length: 4096 },
        false => Request::Write { offset, data: &OLD, fua: false },
    };
    waiting.halves().0.send(0, request)?;
    rival.write(offset, &NEW)?;
    stage.linger(500..2000);
    asleep.write_all_at(&i64::try_from(began.elapsed().as_nanos())?.to_ne_bytes(), 0)?;
    stage.resume(sleeper);
    stage.reach("suspends");
    stage.await_state(sleeper, &[State::Separated])?;
    stage.heal();

    let reply = waiting.halves().1.receive()?.result;
    if reads {
        stage.recorder.inspect(Promise::CatchesUpFirst, reply.as_deref() == Ok(&NEW), || {
            format!("after a suspend, a read gives {:?}", reply.map(|data| data[0]))
        });
    }
    await_two_disks(stage)?;
    for node in NODES {
        let found = stage.client(node)?.read(offset, 4096)?;
        stage.recorder.inspect(Promise::NoLateWrites, found == NEW, || {
            format!("node {node} shows the write that sat through a suspend, not the later one")
        });
    }
    Ok(())
}

/// Returns the file that tells the node's clock how long it has slept. This needs `cc`.
fn restart_with_clock(stage: &Stage, node: Node) -> Result<File> {
    let (process, scratch) = (stage.depot.node(node), stage.depot.pair.scratch());
    let [source, shim, asleep] = ["suspend.c", "suspend.so", "asleep"].map(|it| scratch.join(it));
    fs::write(&source, include_str!("suspend.c"))?;
    fs::write(&asleep, [0; 8])?;
    let output =
        Command::new("cc").args(["-shared", "-fPIC", "-o"]).args([&shim, &source]).output();
    ensure!(output.as_ref().is_ok_and(|it| it.status.success()), "cannot run cc: {output:?}");
    stage.kill(node)?;
    // Long enough for the link to come back, however busy the machine is.
    process.configure("peer_search = '60s'");
    stage.start_with(node, &[("LD_PRELOAD", shim), ("ASLEEP", asleep.clone())]);
    await_two_disks(stage)?;
    Ok(File::options().write(true).open(asleep)?)
}
