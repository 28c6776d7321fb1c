//! Writes go to the log, and the sweep moves them to `blocks` and enters them in the map.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::time::Duration;

use twinvol_rig::nbd::errno;
use twinvol_rig::{Builder, Node, PATIENCE, Pair, Side, wait_until, within};

use crate::failed_disk::with_data_in;
use crate::support::*;

const CELL_BYTES: u64 = 256 << 10;
/// In `blocks`, for the next writes.
const KEPT_READY_BYTES: u64 = 22 * MIB;

/// That node's data is on a disk so small that every few MiB of writes are swept at once.
pub(crate) fn with_a_short_log(side: Side) -> (Mount, Pair) {
    wait_for_turn();
    let disk = Mount::small(64 * MIB);
    let pair = with_data_in(depot().config("peer_search = '100ms'"), side, &disk.join("data"));
    (disk, pair)
}

/// The same for both nodes. A log on a large disk grows and shrinks with the load.
pub(crate) fn with_short_logs(depot: Builder) -> ([Mount; 2], Pair) {
    let disks = Side::BOTH.map(|_| Mount::small(64 * MIB));
    let pair = depot.dir(Side::A, disks[0].join("a")).dir(Side::B, disks[1].join("b")).start();
    (disks, pair)
}

/// Whatever it answers must be right, for each block, and it must not crash.
#[track_caller]
fn assert_gives_no_wrong_answer(node: &Node, record: &Record, blocks: u64, what: &str) {
    if node.try_start().is_ok()
        && node.status()["outdated"] == false
        && let Ok(mut client) = node.connect(&node.read_only_uri(), Duration::from_secs(2))
    {
        for batch in Vec::from_iter(0..blocks).chunks(64) {
            let outcome = record.try_read(&mut client, batch.iter().copied(), what);
            if outcome.is_err_and(|error| error.errno().is_none()) {
                break;
            }
        }
    }
    assert!(node.exit_status().is_none_or(|it| it.code() == Some(1)), "{what} has crashed");
    node.kill();
}

/// Their times show nothing, so the start does not read them in full.
#[test]
fn files_of_different_moments_never_give_a_wrong_answer() {
    let (_disk, pair) = with_a_short_log(Side::B);
    let (node, mut record) = (&pair.b, Record::written(&pair.b, 0..1000));
    pair.a.stop();
    let keep = |name| {
        let moment = pair.scratch().join(name);
        wait_for_rest(node);
        copy_dir(&data_dir(node), &moment);
        moment
    };
    sweep(node);
    let before_a_sweep = keep("first");
    record.write(node, 500..1500);
    record.trim(node, 0..100);
    sweep(node);
    let before_one_write = keep("second");
    record.write(node, [700]);
    let (now, memo) = (keep("third"), pair.scratch().join("memo"));
    node.kill();
    fs::copy(node.settings.dir.join("memo"), &memo).unwrap();

    let parts = [&["blocks"][..], &["log"], &["map"], &["checkpoint-a", "checkpoint-b"]];
    for then in [before_a_sweep, before_one_write] {
        for choice in 1..1 << parts.len() {
            let chosen = (0..parts.len()).filter(|part| choice >> part & 1 == 1);
            let old = Vec::from_iter(chosen.flat_map(|part| parts[part]));
            roll_back_store(node, &now);
            roll_back_memo(node, &memo);
            for name in &old {
                fs::copy(then.join(name), data_dir(node).join(name)).unwrap();
            }
            let what = format!("b, with {old:?} of {}", then.display());
            assert_gives_no_wrong_answer(node, &record, 1500, &what);
        }
    }
    roll_back_store(node, &now);
    roll_back_memo(node, &memo);
    node.start();
    record.assert_on(node);
}

#[test]
fn files_that_were_copied_under_load_are_refused_or_brought_level() {
    let (_disk, pair) = with_a_short_log(Side::B);
    let (mut record, backup) = (Record::written(&pair.a, 0..2000), pair.scratch().join("backup"));
    let load = Load::start(&pair.a, &record, 0..2000);
    load.assert_advancing();
    copy_dir(&data_dir(&pair.b), &backup);
    load.finish(&mut record);
    pair.assert_level(&record);
    pair.nodes().iter().for_each(|node| node.stop());
    copy_dir(&backup, &data_dir(&pair.b));
    assert_gives_no_wrong_answer(&pair.b, &record, 2000, "b");

    pair.a.start();
    if pair.b.try_start().is_err() {
        store_files().for_each(|name| fs::remove_file(data_dir(&pair.b).join(name)).unwrap());
        pair.b.start();
    }
    pair.assert_level(&record);
    pair.a.kill();
    record.assert_on(&pair.b);
}

/// `a` is stopped, and its map has several pages. A bit flips in these pages of each cell.
fn with_a_damaged_map(pair: &Pair, damaged: &[u64]) -> Record {
    let record = Record::written(&pair.a, (0..2000).map(|n| n * 3));
    sweep(&pair.a);
    pair.a.stop();
    damage_map(&pair.a, "map", damaged);
    record
}

fn damage_map(node: &Node, name: &str, damaged: &[u64]) {
    let map = data_dir(node).join(name);
    let written = pages(&map, |page| page.iter().any(|&byte| byte != 0));
    let is_hit = |offset: &u64| damaged.contains(&(offset % CELL_BYTES / BLOCK));
    written.into_iter().filter(is_hit).for_each(|offset| flip_bit(&map, offset + 100));
}

fn a_page_is_mended_after(start: impl Fn(&Pair, &Record)) {
    let (_disk, pair) = with_a_short_log(Side::A);
    let record = with_a_damaged_map(&pair, &[1]);
    start(&pair, &record);
    wait_until("it is mended", || pair.a.log().contains("have been rewritten"));
    assert_mentions(&pair.a.status()["findings"].to_string(), "damage_seen");
    wait_for_rest(&pair.a);
    pair.a.kill();
    pair.a.start();
    record.assert_on(&pair.a);
    assert_eq!(pair.a.count("damaged_blocks_total"), 0, "it is still damaged");
}

#[test]
fn the_scrub_mends_a_page_of_the_map_that_nobody_reads() {
    a_page_is_mended_after(|pair, _| pair.a.start());
}

#[test]
fn a_read_mends_a_page_of_the_map_without_the_peer() {
    a_page_is_mended_after(|pair, record| {
        pair.b.stop();
        pair.a.start();
        record.assert_on(&pair.a);
    });
}

#[test]
fn a_map_that_is_beyond_mending_is_refused_by_name() {
    let (_disk, pair) = with_a_short_log(Side::A);
    let record = with_a_damaged_map(&pair, &[1, 2]);
    damage_map(&pair.a, "map-twin", &[1, 2]);
    pair.a.try_start().expect_err("it passed for a mirror");
    assert_mentions(&pair.a.log_tail(1), "map is damaged");
    record.assert_on(&pair.b);
}

#[test]
fn a_node_whose_map_is_ruined_while_it_runs_serves_through_its_peer() {
    let (_disk, pair) = with_a_short_log(Side::A);
    let record = with_a_damaged_map(&pair, &[]);
    pair.a.configure("scrub_per_second = '0'");
    pair.a.start();
    pair.wait_for("connected");
    ["map", "map-twin"].into_iter().for_each(|name| damage_map(&pair.a, name, &[2, 3]));
    record.assert_on(&pair.a);
    assert_eq!(wait_for_problem(&pair.a, "map is damaged")["state"], "failed");
}

fn taken_by(name: &str, node: &Node) -> u64 {
    fs::metadata(data_dir(node).join(name)).unwrap().blocks() * 512
}

/// A short log, the map and `blocks` grow and shrink in steps, within bounds. Returns what the rest takes.
#[track_caller]
pub(crate) fn bytes_beside_bounded_data(node: &Node, data_bytes: u64) -> u64 {
    let [log, map, blocks] = ["log", "map", "blocks"].map(|name| taken_by(name, node));
    assert!(log <= 12 * MIB && map <= 8 * MIB, "{log} bytes of log, and {map} of map");
    assert!(taken_by("map-twin", node) <= 8 * MIB);
    assert!(blocks <= data_bytes + KEPT_READY_BYTES, "{blocks} bytes of slots");
    let du = [
        "-sB1",
        "--exclude=log",
        "--exclude=map",
        "--exclude=map-twin",
        "--exclude=blocks",
        text(&node.settings.dir),
    ];
    tool("du", &du).split('\t').next().unwrap().parse().unwrap()
}

#[track_caller]
fn assert_shrinks_to(node: &Node, data_bytes: u64) {
    let is_small = || taken_by("blocks", node) <= data_bytes + KEPT_READY_BYTES;
    assert!(within(PATIENCE, is_small), "`blocks` still takes {}", taken_by("blocks", node));
}

#[test]
fn what_a_trim_and_a_release_have_freed_goes_back_to_the_file_system() {
    let pair = depot().start();
    let [mut record, _] = diverge_by_turns(&pair, 0..8192, 0..6144);
    resolve(&pair.a, "a", &[]).ok();
    pair.assert_level(&record);
    pair.nodes().iter().for_each(|node| assert!(taken_by("blocks", node) >= 56 * MIB));
    pair.a.run("release", &[copy_id(&copy_of(&pair.a, "b")), "--yes"]).ok();
    record.trim(&pair.a, 2048..8192);
    pair.nodes().iter().for_each(|node| assert_shrinks_to(node, 8 * MIB));
    pair.assert_level(&record);
}

fn a_full_disk_still_empties_its_log(disk: &Mount) {
    let pair = with_data_in(depot().config("peer_search = '100ms'"), Side::A, &disk.join("data"));
    pair.b.stop();
    let mut record = Record::written(&pair.a, 0..8000);
    disk.fill_by_writing();
    let error = record.try_write(&mut pair.a.client(), 8000..100_000).unwrap_err();
    assert_eq!(error.errno(), Some(errno::ENOSPC), "{error}");
    // Whatever the node has given back, others take.
    disk.fill_by_writing();
    pair.a.kill();
    pair.a.start();
    record.assert_on(&pair.a);

    record.trim(&pair.a, 0..1000);
    let log_blocks = fs::metadata(disk.join("data/log")).unwrap().len() / BLOCK;
    (0..3 * log_blocks.div_ceil(7000)).for_each(|_| record.write(&pair.a, 1000..8000));
    pair.a.kill();
    pair.a.start();
    record.assert_on(&pair.a);
}

#[test]
fn a_full_ext4_gives_enospc_loses_nothing_and_still_empties_its_log() {
    wait_for_turn();
    a_full_disk_still_empties_its_log(&Mount::small(256 * MIB));
}

#[test]
fn a_full_xfs_gives_enospc_loses_nothing_and_still_empties_its_log() {
    wait_for_turn();
    a_full_disk_still_empties_its_log(&Mount::small_xfs(320 * MIB));
}
