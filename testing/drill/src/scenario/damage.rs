//! Reads that fail for a while, files that are damaged, and copies that were badly made.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use tempfile::TempDir;

use super::backups::find_on_both;
use super::{Cast, await_two_disks, check_answers_nothing, separate};
use crate::area::bytes;
use crate::booth::Booth;
use crate::disk::SUPERBLOCKS;
use crate::promise::Promise;
use crate::record::{Node, What, peer};
use crate::stage::Stage;

const BLOCK_BYTES: usize = 4096;
/// Each cell of the map has its own parity.
const CELL_BLOCKS: usize = 64;
/// How a page of the map begins, a commit or a checkpoint's frame, and the parity of a short one.
const METADATA: [[u8; 4]; 3] = [*b"twnV", *b"TWNp", [!b'T', !b'W', !b'N', !b'p']];

/// The only disk with some sales cannot read them while its peer fetches them, and then can again.
pub(super) fn read_errors(stage: &Stage, cast: &Cast) -> Result<()> {
    let (source, booth) = (cast.writer, &Booth::new(stage));
    stage.recorder.event(What::Unrecorded, || ());
    separate(stage)?;
    booth.sell(source, 1000)?;
    if cast.both_write {
        booth.sell(peer(source), 4)?;
    }
    stage.recorder.event(What::DiskFault(source), || ());
    let mut met = Ok(());
    let failed = stage.depot.disks[source].fail_reads(booth.mark(), || {
        stage.heal();
        met = super::await_meeting(stage, peer(source));
        stage.linger(2000..4000);
    });
    met?;
    stage.reached.borrow_mut().reach("reads that a disk failed for a while", failed);
    stage.recorder.event(What::DiskBack(source), || ());
    find_without(stage, source, booth)
}

/// Takes the pair at its word that the disk of `node` may die.
fn find_without(stage: &Stage, node: Node, booth: &Booth) -> Result<()> {
    await_two_disks(stage)?;
    stage.kill(node)?;
    stage.read_back(peer(node))?;
    booth.find_all(peer(node), Promise::OutlastsDamage)
}

/// Until then all of a new pair's data is in the log.
fn await_sweep(stage: &Stage, node: Node) -> Result<()> {
    let map = stage.depot.data_dir(node).join("map");
    let is_swept = || fs::read(&map).ok()?.iter().any(|&byte| byte != 0).then_some(());
    stage.insist(Promise::Settles, "a sweep", is_swept)
}

/// `data/` is moved with a copy that stops part of the way, and that may have its full length.
pub(super) fn cut_short(stage: &Stage, cast: &Cast) -> Result<()> {
    let (victim, booth) = (cast.victim, &Booth::new(stage));
    let (data, process) = (stage.depot.data_dir(victim), stage.depot.node(victim));
    let name = ["blocks", "log", "map"][stage.below(3)];
    await_sweep(stage, victim)?;
    booth.sell(cast.writer, 2000)?;
    await_two_disks(stage)?;
    // A start checks the data of the last commits anyway, unless the node had come to rest.
    stage.linger(400..600);
    stage.kill(victim)?;
    stage.recorder.event(What::SetBack(victim), || {
        stage.depot.copy_data_in(victim)?;
        let file = File::options().write(true).open(data.join(name))?;
        let length = file.metadata()?.len();
        let most = length.min(bytes(stage.depot.area.sectors()).into()) / BLOCK_BYTES as u64;
        file.set_len(stage.rng.borrow_mut().u64(SUPERBLOCKS..most) * BLOCK_BYTES as u64)?;
        if !stage.one_in(3) {
            file.set_len(length)?;
        }
        anyhow::Ok(file.sync_all()?)
    })?;
    stage.start(victim);
    let decided = || process.try_status().is_some() || process.exit_status().is_some();
    let refused = twinvol_rig::within(twinvol_rig::PATIENCE, decided) && !process.is_running();
    if refused {
        stage.reach("unfinished copies that were refused");
        process.kill();
        fs::read_dir(&data)?.try_for_each(|file| fs::remove_file(file?.path()))?;
        stage.start_and_await(victim)?;
    } else {
        stage.reach("unfinished copies that a node started on");
    }
    find_without(stage, peer(victim), booth)
}

/// A node's whole directory is restored over the files that are there, which keep their inodes.
pub(super) fn copied_over(stage: &Stage, cast: &Cast) -> Result<()> {
    let (victim, booth) = (cast.victim, &Booth::new(stage));
    let (dir, tape) = (&stage.depot.node(victim).settings.dir, TempDir::new()?);
    stage.kill(victim)?;
    copy_over(dir, tape.path())?;
    stage.start_and_await(victim)?;
    await_two_disks(stage)?;
    booth.sell(victim, 200)?;
    await_two_disks(stage)?;
    stage.kill(victim)?;
    stage.cut();
    stage.recorder.event(What::SetBack(victim), || copy_over(tape.path(), dir))?;
    stage.depot.expected_logs().rolled_back(victim);
    stage.start_and_await(victim)?;
    check_answers_nothing(stage, victim, "files that were copied over the old ones");
    stage.heal();
    await_two_disks(stage)?;
    find_on_both(booth, Promise::CopiedBackup)
}

fn copy_over(from: &Path, to: &Path) -> Result<()> {
    let mut copy = Command::new("cp");
    let output = copy.args(["-a", "--sparse=always"]).arg(from.join(".")).arg(to).output()?;
    ensure!(output.status.success(), "cannot copy the directory: {output:?}");
    Ok(())
}

/// One bit flips in a commit, the map or the checkpoints of the only disk that has some sales.
pub(super) fn damaged_metadata(stage: &Stage, cast: &Cast) -> Result<()> {
    let (victim, booth) = (cast.victim, &Booth::new(stage));
    let data = stage.depot.data_dir(victim);
    await_sweep(stage, victim)?;
    separate(stage)?;
    booth.sell(victim, 1000)?;
    stage.linger(300..600);
    stage.kill(victim)?;
    let what = stage.recorder.event(What::DiskFault(victim), || {
        let blocks =
            |name| anyhow::Ok(usize::try_from(data.join(name).metadata()?.len())? / BLOCK_BYTES);
        let flip = |name, blocks| flip_bit(stage, &data.join(name), blocks);
        // Either checkpoint may be the current one, and so may any cell of the map.
        let (what, flipped) = match stage.below(3) {
            0 => ("logs", flip("log", 0..blocks("log")?)?),
            1 => {
                let cells = (0..blocks("map")?).step_by(CELL_BLOCKS);
                ("maps", cells.map(|at| flip("map", at..at + CELL_BLOCKS)).sum::<Result<u32>>()?)
            }
            _ => ("checkpoints", flip("checkpoint-a", 0..1)? + flip("checkpoint-b", 0..1)?),
        };
        ensure!(flipped > 0, "found no metadata to damage in the {what}");
        anyhow::Ok(what)
    })?;
    stage.start_and_await(victim)?;
    stage.read_back(victim)?;
    booth.find_all(victim, Promise::OutlastsDamage)?;
    let findings = stage.depot.node(victim).status()["findings"].to_string();
    let how = if findings.contains("DAMAGE_SEEN") { "seen" } else { "not seen" };
    stage.reach(format!("{what} with a flipped bit that was {how}"));
    stage.heal();
    find_without(stage, victim, booth)
}

/// In one of the last few of those blocks that hold metadata, if any does. Returns how many it has flipped.
fn flip_bit(stage: &Stage, path: &Path, blocks: std::ops::Range<usize>) -> Result<u32> {
    let file = File::options().read(true).write(true).open(path);
    let file = file.with_context(|| path.display().to_string())?;
    let in_use = |block: usize| {
        let (offset, mut head) = ((block * BLOCK_BYTES) as u64, [0; 32]);
        file.read_exact_at(&mut head, offset).ok()?;
        METADATA.iter().any(|magic| head.starts_with(magic)).then_some((offset, head))
    };
    let last: Vec<_> = blocks.rev().filter_map(in_use).take(40).collect();
    let Some((offset, mut head)) = stage.rng.borrow_mut().choice(last) else { return Ok(0) };
    head[stage.below(head.len())] ^= 1 << stage.below(8);
    file.write_all_at(&head, offset)?;
    file.sync_all()?;
    Ok(1)
}
