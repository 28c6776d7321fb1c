//! Disks that are old, empty, failing, full or damaged.

use anyhow::Result;
use twinvol_rig::nbd;

use super::backups::find_on_both;
use super::{Cast, await_meeting, await_two_disks, calm, diverge, recover, separate};
use crate::booth::Booth;
use crate::disk::Health;
use crate::promise::Promise;
use crate::record::{NODES, Node, State, What, peer};
use crate::stage::Stage;

const CHUNK_BYTES: u32 = 1 << 20;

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
    stage.move_data(cast.victim, true)?;
    cast.begin(stage);
    let health = if stage.one_in(2) { Health::Hung } else { Health::Failing };
    stage.break_data_disk(cast.victim, health);
    go_on_without_disk(stage, cast, || stage.probe(cast.victim))?;
    stage.power_loss(&[cast.victim])?;
    stage.end_faults()?;
    stage.settle_under_load(true)?;
    stage.move_data(cast.victim, false)
}

/// The memo is on that disk too, so nothing could record a write that the peer made for this node.
pub(super) fn only_disk(stage: &Stage, cast: &Cast) -> Result<()> {
    let victim = cast.victim;
    cast.begin(stage);
    let hangs = !stage.depot.brief && stage.one_in(2);
    stage.break_disk(victim, if hangs { Health::Hung } else { Health::Failing });
    go_on_without_disk(stage, cast, || stage.probe_refusal(victim))?;
    stage.reach("nodes whose only disk had failed, started without the peer");
    stage.cut();
    stage.power_loss(&[victim])?;
    recover(stage, &[victim])?;
    stage.read_back(victim)
}

/// `probe` tries a write on the node whose disk is out.
fn go_on_without_disk(stage: &Stage, cast: &Cast, probe: impl Fn() -> Result<()>) -> Result<()> {
    stage.probe(peer(cast.victim))?;
    probe()?;
    stage.linger(0..200);
    if stage.one_in(3) {
        // With neither a disk nor a peer it has no right answer, and must give none.
        stage.reach("cuts while a node had no disk");
        stage.cut();
        stage.probe(peer(cast.victim))?;
        stage.linger(200..500);
        stage.heal();
        probe()?;
    }
    if stage.one_in(2) {
        stage.reach("power losses of the only disk");
        stage.power_loss(&[peer(cast.victim)])?;
        recover(stage, &[peer(cast.victim)])?;
        probe()?;
    }
    Ok(())
}

/// The clients of a node must notice neither the failure of its disk, nor the arrival of another.
pub(super) fn attach(stage: &Stage, cast: &Cast) -> Result<()> {
    let victim = cast.victim;
    stage.move_data(victim, true)?;
    Cast { writer: victim, ..*cast }.begin(stage);
    stage.load.read_on(victim, true);
    stage.break_data_disk(victim, Health::Failing);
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

/// A node has no room for its old volume and the replica together. The operator gives up the volume.
pub(super) fn emptied(stage: &Stage, cast: &Cast) -> Result<()> {
    const CHUNKS: u64 = 256;
    let (source, target) = (cast.writer, peer(cast.writer));
    stage.release_all()?;
    let offsets: Vec<u64> =
        (0..CHUNKS).map(|n| stage.depot.area.spare().start + (n << 20)).collect();
    let mut client = stage.client(source)?;
    let mut write = |byte| {
        offsets.iter().try_for_each(|&at| client.write(at, &vec![byte; CHUNK_BYTES as usize]))
    };
    // Or its log would grow with this burst, and later be room for the replica.
    let disk = &stage.depot.disks[target];
    disk.fill_leaving((CHUNKS + 64) << 20)?;
    write(1)?;
    stage.linger(200..300);
    stage.kill(target)?;
    write(2)?;
    Cast { both_write: false, ..*cast }.begin(stage);
    stage.recorder.event(What::DiskFault(target), || disk.fill())?;
    stage.start(target);
    stage.load.read_on(target, true);
    stage.load.write_on(target, cast.both_write);
    // The store may find room in its own files, at once or after it has said that it is full. And a
    // disk that is too full to record anything cannot record that it was emptied.
    let emptied = stage.insist(Promise::Settles, "the target to be level or emptied", || {
        let status = stage.depot.node(target).try_status()?;
        if status["state"] == "connected" || status["state"] == "failed" {
            return Some(false);
        }
        status["findings"].as_array()?.iter().find(|finding| finding["id"] == "DISK_FULL")?;
        let (decision, mut command) = stage.ask(target, "empty", &["--yes"]);
        let emptied = twinvol_rig::run(&mut command).succeeded();
        stage.expect_logged(target, &decision, emptied);
        emptied.then_some(true)
    })?;
    if emptied {
        stage.reach("volumes emptied");
        stage.linger(0..300);
        if stage.one_in(2) {
            stage.power_loss(&[target])?;
            recover(stage, &[target])?;
        }
        stage.read_back(target)?;
    }
    make_room(stage, target, offsets)
}

/// A node has room for all its own sales, but not for what its peer writes, before the link heals or
/// after. Had the link stayed cut, no sale would fail, and so none may.
pub(super) fn fetch_fills(stage: &Stage, cast: &Cast) -> Result<()> {
    const ROOM_BYTES: u64 = 300 << 20;
    const CHUNKS: u64 = 384;
    const SALES: usize = 4096;
    let (source, target) = (cast.writer, peer(cast.writer));
    let booth = &Booth::new(stage);
    stage.release_all()?;
    stage.recorder.event(What::Unrecorded, || ());
    let end = stage.depot.area.spare().end;
    let offsets: Vec<u64> = (1..=CHUNKS).map(|n| end - (n << 20)).collect();
    let (early, late) = offsets.split_at(if stage.one_in(2) { offsets.len() } else { 64 });
    let mut client = stage.client(source)?;
    let mut write = |offsets: &[u64]| {
        let written =
            offsets.iter().try_for_each(|&at| client.write(at, &vec![3; CHUNK_BYTES as usize]));
        stage.recorder.inspect(Promise::SalesBeforeFetch, written.is_ok(), || {
            format!("node {source}, whose own disk has room: {written:?}")
        });
    };
    stage.cut();
    write(early);
    let disk = &stage.depot.disks[target];
    stage.recorder.event(What::DiskFault(target), || disk.fill_leaving(ROOM_BYTES))?;
    if stage.one_in(3) {
        stage.reach("fetches without room, on a node that was behind");
    } else {
        stage.reach("fetches without room, on a node that was diverged");
        booth.during(|| {
            booth.sell_on(target, true);
            booth.await_sale(target)
        })?;
    }
    booth.during(|| {
        stage.heal();
        stage.await_status(target, "it is linked", |sample| sample.linked)?;
        booth.sell_on(target, stage.one_in(2));
        write(late);
        // The store may have had room in its own files.
        stage.insist(Promise::Settles, "the fetch to stop or end", || {
            let full = stage.findings(target)?.contains("DISK_FULL");
            let status = stage.sample(source)?;
            (full || (status.linked && status.unmirrored_blocks == Some(0))).then_some(())
        })
    })?;
    booth.during(|| {
        let goal = booth.sold() + SALES;
        booth.sell_on(target, true);
        let done = || (booth.sold() >= goal || booth.failures() > 0).then_some(());
        stage.insist(Promise::SalesBeforeFetch, "the sales", done)
    })?;
    stage.recorder.inspect(Promise::SalesBeforeFetch, booth.failures() == 0, || {
        format!("{} sales failed on node {target}", booth.failures())
    });
    make_room(stage, target, offsets)?;
    // Until then, `resolve` rightly refuses.
    stage.insist(Promise::Settles, "both nodes to see that there is room", || {
        let full =
            |node| stage.findings(node).is_none_or(|f| f.iter().any(|f| f.ends_with("FULL")));
        (!NODES.into_iter().any(full)).then_some(())
    })?;
    stage.settle_under_load(true)?;
    find_on_both(booth, Promise::SalesBeforeFetch)
}

fn make_room(stage: &Stage, node: Node, chunks: Vec<u64>) -> Result<()> {
    stage.recorder.event(What::DiskBack(node), || stage.depot.disks[node].make_room())?;
    let mut client = stage.client(peer(node))?;
    chunks.into_iter().try_for_each(|offset| {
        let trim = || client.trim(offset, CHUNK_BYTES).ok();
        stage.insist(Promise::StaysWritable, "a trim, now that there is room", trim)
    })
}

pub(super) fn full_disk(stage: &Stage, cast: &Cast) -> Result<()> {
    // Beside a copy, overwrites need room too.
    stage.release_all()?;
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
    make_room(stage, cast.victim, offsets)
}

pub(super) fn flipped_bits(stage: &Stage, cast: &Cast) -> Result<()> {
    stage.flip_bits(cast.victim)?;
    calm(stage, cast)
}

/// A pair's disks are of one size, so they fill together. Neither may give up a copy's blocks.
pub(super) fn both_full(stage: &Stage, cast: &Cast) -> Result<()> {
    let (winner, spare) = (cast.writer, stage.depot.area.spare());
    let booth = &Booth::new(stage);
    booth.sell(winner, 4000)?;
    diverge(stage, booth)?;
    let losers = booth.in_volume(peer(winner))?;
    let copy = stage.choose(winner)?;
    await_two_disks(stage)?;

    // Once the volume has moved on, the copy's old blocks take room of their own.
    let (mut client, chunk) = (stage.client(winner)?, vec![1; CHUNK_BYTES as usize]);
    let mut offsets = (spare.start..spare.end - u64::from(CHUNK_BYTES)).step_by(chunk.len());
    offsets.by_ref().take(losers.len() / 256 + 1).try_for_each(|at| client.write(at, &chunk))?;
    for node in NODES {
        stage.recorder.event(What::DiskFault(node), || stage.depot.disks[node].fill())?;
    }
    let refusal = offsets.find_map(|at| client.write(at, &chunk).err());
    let answered = matches!(refusal, Some(nbd::Error::Failed(_)));
    stage.recorder.inspect(Promise::NoUnexplainedErrors, answered, || {
        format!("on two full disks, the writes ended with {refusal:?}")
    });
    stage.reach("pairs with both disks full");
    stage.linger(500..1500);
    let lacks = |node| {
        let found = booth.in_copy(node, &copy)?;
        anyhow::Ok(losers.iter().zip(found).filter(|&(&had, has)| had && !has).count())
    };
    let lacking = [lacks(0)?, lacks(1)?];
    stage.recorder.inspect(Promise::WholeCopies, lacking == [0, 0], || {
        format!("copy {copy} lacks {lacking:?} of the loser's sales on the two nodes")
    });
    for node in NODES {
        stage.recorder.event(What::DiskBack(node), || stage.depot.disks[node].make_room())?;
    }
    await_two_disks(stage)?;
    stage.release_all()
}

/// `fstrim` runs in a cut, beside a copy. Trimmed blocks need no room, so the peer must catch up.
pub(super) fn large_trim(stage: &Stage, cast: &Cast) -> Result<()> {
    const ROOM_BYTES: u64 = 300 << 20;
    const CHUNKS: u64 = 512;
    const TRIM_BYTES: u32 = 1 << 30;
    let (source, target) = (cast.writer, peer(cast.writer));
    let booth = &Booth::new(stage);
    let start = stage.depot.area.spare().end - u64::from(TRIM_BYTES);
    // The volume holds more than the room that is left.
    let (mut client, chunk) = (stage.client(source)?, vec![1; CHUNK_BYTES as usize]);
    (1..=CHUNKS).try_for_each(|n| client.write(start - (n << 20), &chunk))?;
    client.disconnect()?;
    diverge(stage, booth)?;
    stage.choose(stage.below(2))?;
    await_two_disks(stage)?;
    let disk = &stage.depot.disks[target];
    stage.recorder.event(What::DiskFault(target), || disk.fill_leaving(ROOM_BYTES))?;
    separate(stage)?;
    let trimmed = stage.client(source)?.trim(start, TRIM_BYTES);
    stage.recorder.inspect(Promise::StaysWritable, trimmed.is_ok(), || format!("{trimmed:?}"));
    booth.sell(source, 40)?;
    stage.heal();
    await_two_disks(stage)?;
    stage.recorder.event(What::DiskBack(target), || disk.make_room())?;
    find_on_both(booth, Promise::NothingLost)
}
