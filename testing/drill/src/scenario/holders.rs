//! An exclusive volume gains sales under a client that holds it, and so has a cache of it.

use anyhow::Result;
use twinvol_rig::nbd::Client;

use super::{Cast, await_two_disks, separate};
use crate::disk::{Disk, Health};
use crate::promise::Promise;
use crate::record::{NODES, Node, State, What, peer};
use crate::stage::{Stage, connect};

const BLOCK_BYTES: u32 = 4096;
const CHUNK_BYTES: usize = 1 << 20;
/// The first block before and after the sale that the holder never sees.
const CACHED: u8 = 1;
const SOLD: u8 = 2;

fn block(byte: u8) -> Vec<u8> {
    vec![byte; BLOCK_BYTES as usize]
}

/// The holder is idle on a node that has no room for what its peer sold in a cut.
pub(super) fn empty(stage: &Stage, cast: &Cast) -> Result<()> {
    const CHUNKS: u64 = 256;
    let (node, other) = (cast.victim, peer(cast.victim));
    let fill = |client: &mut Client, byte| {
        (0..CHUNKS).try_for_each(|n| client.write(n << 20, &vec![byte; CHUNK_BYTES]))
    };
    // Or the log would grow with the burst, and later give back enough for the other version.
    let disk = &stage.depot.disks[node];
    stage.recorder.event(What::DiskFault(node), || disk.fill_leaving((CHUNKS * 3 / 2) << 20))?;
    let mut holder = stage.client(node)?;
    fill(&mut holder, CACHED)?;
    stage.linger(200..300);
    separate(stage)?;
    let mut seller = stage.client(other)?;
    fill(&mut seller, SOLD)?;
    seller.disconnect()?;
    stage.recorder.event(What::DiskFault(node), || disk.fill_leaving(32 << 20))?;
    stage.heal();
    stage.insist(Promise::Settles, "the node to say that its disk is full", || {
        stage.findings(node)?.contains("DISK_FULL").then_some(())
    })?;
    stage.insist(Promise::Settles, "`empty` to be obeyed", || {
        stage.depot.node(node).run("empty", &["--yes"]).succeeded().then_some(())
    })?;
    stage.reach("volumes emptied under a holder");
    stage.recorder.event(What::DiskBack(node), || disk.make_room())?;
    await_two_disks(stage)?;
    write_cache_back(stage, node, holder)
}

/// A node has sold through its peer. In a cut its old volume is accepted, and a client opens that.
pub(super) fn accept(stage: &Stage, cast: &Cast) -> Result<()> {
    let node = cast.victim;
    // Moved files would count as a restore, after which the node refuses a process as old as this one.
    stage.kill(node)?;
    stage.depot.change_data_disk(node, true)?;
    stage.start_and_await(node)?;
    stage.await_state(node, &[State::Connected])?;
    let mut seller = stage.client(node)?;
    seller.write(0, &block(CACHED))?;
    stage.linger(200..300);
    stage.break_data_disk(node, Health::Failing);
    seller.write(BLOCK_BYTES.into(), &block(SOLD))?;
    stage.await_state(node, &[State::Failed])?;
    seller.write(0, &block(SOLD))?;
    seller.disconnect()?;
    stage.linger(1200..1500);
    separate(stage)?;
    stage.kill(node)?;
    stage.depot.data_disk(node).iter().try_for_each(Disk::power_on)?;
    stage.start_and_await(node)?;
    // It looks for its peer first.
    stage.linger(2500..3000);
    stage.order(node, "accept", &["--yes"], Promise::StaysWritable)?;
    let mut holder = stage.client(node)?;
    holder.read(0, BLOCK_BYTES)?;
    stage.reach("holders that opened an accepted volume");
    stage.heal();
    stage.insist(Promise::Settles, "the switch to be made, or to wait", || {
        let waits = stage.findings(node)?.contains("SWITCH_WAITS");
        (waits || stage.sample(node)?.state == State::Connected).then_some(())
    })?;
    write_cache_back(stage, node, holder)
}

/// The holder writes what it has cached, and reconnects if it must, as QEMU does. That may be
/// refused, or make the pair diverge. It may not replace the sale.
fn write_cache_back(stage: &Stage, node: Node, mut holder: Client) -> Result<()> {
    let written = holder
        .write(0, &block(CACHED))
        .or_else(|_| connect(stage.depot, node)?.write(0, &block(CACHED)));
    stage.reach(match written {
        Ok(()) => "old caches that were written back",
        Err(_) => "old caches that were fenced",
    });
    let is_level = stage.settle()?[0].state == State::Connected;
    for reader in NODES.into_iter().filter(|&reader| is_level || reader != node) {
        let found = stage.depot.node(reader).reader().read(0, BLOCK_BYTES);
        let is_there = found.as_ref().is_ok_and(|found| *found == block(SOLD));
        stage.recorder.inspect(Promise::NoStaleHolder, is_there, || {
            format!("node {reader} has {:?}, not {SOLD}", found.map(|found| found[0]))
        });
    }
    Ok(())
}
