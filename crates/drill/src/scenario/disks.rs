//! Disks that are old, empty, failing, full or damaged.

use anyhow::Result;

use super::{Cast, calm};
use crate::disk::Health;
use crate::promise::Promise;
use crate::record::{State, What, peer};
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
    stage.start_and_await(victim)?;
    stage.read_back(victim)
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
    stage.linger(0..200);
    Ok(())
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
        let refused = client.write(offset, &vec![1; CHUNK_BYTES as usize]).is_err();
        if refused || stage.sample(cast.writer).is_some_and(|s| s.state != State::Connected) {
            stage.reach("disks full");
            break;
        }
    }
    stage.probe(peer(cast.victim))?;
    stage.linger(100..500);
    disk.make_room()?;
    stage.probe(cast.writer)?;
    offsets.into_iter().try_for_each(|offset| {
        let trim = || client.trim(offset, CHUNK_BYTES).ok();
        stage.insist(Promise::StaysWritable, "a trim, now that there is room", trim)
    })
}

pub(super) fn flipped_bits(stage: &Stage, cast: &Cast) -> Result<()> {
    stage.flip_bits(cast.victim)?;
    calm(stage, cast)
}
