//! Disks that are old, empty, failing, full or damaged.

use anyhow::Result;

use super::{Cast, await_meeting, calm, into_resync, recover};
use crate::disk::Health;
use crate::promise::Promise;
use crate::record::{NODES, State, What, peer};
use crate::stage::Stage;

pub(super) fn old_disk(stage: &Stage, cast: &Cast) -> Result<()> {
    let victim = cast.victim;
    stage.kill(victim)?;
    {
        let mut memory = stage.depot.memory();
        let backup = &memory.backups[stage.below(memory.backups.len())];
        stage.depot.disks[victim].restore(backup.platters[victim].clone())?;
        let opening = &mut stage.recorder.round().opening;
        opening.outdated[victim] = Some(backup.image.clone());
        opening.disk_replaced = true;
        memory.copies.forget_releases();
        stage.depot.expected_logs().disk_replaced(victim);
    }
    cast.begin(stage);
    stage.load.read_on(victim, true);
    if stage.one_in(3) {
        stage.reach("old disks, started without the peer");
        stage.cut();
        stage.start_and_await(victim)?;
        return cast.probe_writers(stage);
    }
    stage.reach("old disks, started with the peer");
    if stage.one_in(2) {
        stage.start_and_await(victim)?;
        return stage.read_back(victim);
    }
    // Having met its peer, it knows that it is old, and may not forget that.
    stage.reach("old disks, cut off before they had caught up");
    stage.load.write_on(victim, false);
    stage.pace_resync(peer(victim), "--pause")?;
    stage.start(victim);
    await_meeting(stage, victim)?;
    stage.linger(50..200);
    stage.cut();
    if stage.one_in(2) {
        stage.power_loss(&[victim])?;
        recover(stage, &[victim])?;
    }
    stage.linger(2500..3000);
    Ok(())
}

pub(super) fn empty_disk(stage: &Stage, cast: &Cast) -> Result<()> {
    let victim = cast.victim;
    stage.kill(victim)?;
    stage.reach("empty disks");
    stage.recorder.round().opening.disk_replaced = true;
    stage.depot.replace_with_empty_disk(victim);
    cast.begin(stage);
    stage.load.read_on(victim, true);
    if stage.one_in(2) {
        stage.cut();
        stage.start_and_await(victim)?;
        stage.linger(200..4000);
        stage.heal();
    } else {
        stage.start_and_await(victim)?;
    }
    if stage.one_in(2) {
        stage.linger(0..100);
        stage.power_loss(&[victim])?;
    }
    Ok(())
}

pub(super) fn bad_disk(stage: &Stage, cast: &Cast) -> Result<()> {
    cast.begin(stage);
    stage.break_disk(cast.victim, if stage.one_in(2) { Health::Hung } else { Health::Failing });
    stage.probe(peer(cast.victim))?;
    stage.probe(cast.victim)?;
    stage.linger(0..200);
    if stage.one_in(3) {
        // With neither a disk nor a peer it has no right answer, and must give none.
        stage.reach("cuts while a node had no disk");
        stage.cut();
        stage.probe(peer(cast.victim))?;
        stage.linger(200..500);
        stage.heal();
        stage.probe(cast.victim)?;
    }
    Ok(())
}

/// The clients of a node must notice neither the failure of its disk, nor the arrival of another.
pub(super) fn attach(stage: &Stage, cast: &Cast) -> Result<()> {
    let victim = cast.victim;
    stage.move_data(victim, true)?;
    Cast { writer: victim, ..*cast }.begin(stage);
    stage.load.read_on(victim, true);
    stage.fail_data_disk(victim);
    stage.probe(victim)?;
    stage.await_state(victim, &[State::Failed])?;
    stage.linger(100..500);
    let cut = stage.one_in(3);
    if cut {
        stage.pace_resync(peer(victim), "--pause")?;
    }
    stage.attach_data_disk(victim, stage.one_in(2))?;
    await_meeting(stage, victim)?;
    if cut {
        // The new disk lacks writes that this node has acknowledged.
        stage.reach("cuts before an attached disk was filled");
        stage.cut();
        stage.linger(1500..2000);
    }
    stage.end_faults()?;
    stage.settle_under_load(true)?;
    stage.read_back(victim)?;
    stage.move_data(victim, false)
}

/// The operator gives up a volume that is behind, and the node is filled afresh.
pub(super) fn emptied(stage: &Stage, cast: &Cast) -> Result<()> {
    let target = peer(cast.writer);
    stage.release_all_but(0, &mut stage.depot.memory().copies)?;
    into_resync(stage, cast.writer, true)?;
    stage.load.read_on(target, true);
    stage.linger(0..200);
    stage.recorder.event(What::DiskFault(target), || ());
    stage.order(target, "empty", &["--yes"], Promise::Settles)?;
    stage.recorder.event(What::DiskBack(target), || ());
    stage.reach("volumes emptied");
    stage.load.write_on(target, cast.both_write);
    stage.linger(0..300);
    if stage.one_in(2) {
        stage.power_loss(&[target])?;
        recover(stage, &[target])?;
    }
    stage.read_back(target)
}

pub(super) fn full_disk(stage: &Stage, cast: &Cast) -> Result<()> {
    const CHUNK_BYTES: u32 = 1 << 20;
    // A copy may give up its surroundings on a full disk, and the drill expects them.
    stage.release_all_but(0, &mut stage.depot.memory().copies)?;
    cast.begin(stage);
    let disk = &stage.depot.disks[cast.victim];
    stage.recorder.event(What::DiskFault(cast.victim), || disk.fill())?;

    // Overwriting needs no new space, so write beside the area until the node has used its reserve.
    let (mut client, spare) = (stage.client(cast.writer)?, stage.depot.area.spare());
    let mut offsets = Vec::new();
    for offset in (spare.start..spare.end - u64::from(CHUNK_BYTES)).step_by(CHUNK_BYTES as usize) {
        offsets.push(offset);
        let written = client.write(offset, &vec![1; CHUNK_BYTES as usize]);
        stage.recorder.inspect(Promise::DeadDiskCostsNothing, written.is_ok(), || {
            format!("node {}, with the link up: {written:?}", cast.writer)
        });
        if written.is_err()
            || stage.sample(cast.writer).is_some_and(|s| s.state != State::Connected)
        {
            stage.reach("disks full");
            break;
        }
    }
    NODES.into_iter().try_for_each(|node| stage.probe(node))?;
    stage.linger(100..500);
    if stage.one_in(3) {
        // Its disk lacks a write that it has acknowledged, and had room to say so.
        stage.reach("full disks that lost power, and started without the peer");
        stage.power_loss(&[cast.victim])?;
        stage.cut();
        recover(stage, &[cast.victim])?;
        stage.load.read_on(cast.victim, true);
        stage.linger(2500..3000);
        stage.heal();
    }
    stage.recorder.event(What::DiskBack(cast.victim), || disk.make_room())?;
    let mut client = stage.client(peer(cast.victim))?;
    offsets.into_iter().try_for_each(|offset| {
        let trim = || client.trim(offset, CHUNK_BYTES).ok();
        stage.insist(Promise::StaysWritable, "a trim, now that there is room", trim)
    })
}

pub(super) fn flipped_bits(stage: &Stage, cast: &Cast) -> Result<()> {
    stage.flip_bits(cast.victim)?;
    calm(stage, cast)
}
