//! A full disk refuses writes, loses nothing, and recovers once there is room.

use std::io::{Read, Write};
use std::os::unix::fs::MetadataExt;
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::time::Duration;

use rustix::fs::inotify::{self, ReadFlags, WatchFlags};
use serde_json::Value;
use twinvol_rig::nbd::errno;
use twinvol_rig::{Node, PATIENCE, Pair, Side, wait_until, within};

use crate::failed_disk::{restart_with_holes, with_data_in};
use crate::support::*;

#[test]
fn a_full_disk_gives_enospc_keeps_the_copys_own_blocks_and_recovers() {
    wait_for_turn();
    let disk = Mount::small(512 * MIB);
    let pair = depot().cuttable().dir(Side::B, disk.join("b")).start();
    let mut record = Record::written(&pair.a, 0..3000);
    let mut lost = record.clone();
    pair.separate();
    record.write(&pair.a, 0..100);
    lost.write(&pair.b, 50..500);
    pair.rejoin("diverged");
    resolve(&pair.a, "a", &[]).ok();
    pair.wait_for("connected");
    // Now the copy alone holds its surroundings, so giving them up would make room.
    record.write(&pair.a, 0..3000);

    // With the link up, the writes would go on through the peer.
    pair.separate();
    disk.fill();
    let error = record.try_write(&mut pair.b.client(), 3000..100_000).unwrap_err();
    assert_eq!(error.errno(), Some(errno::ENOSPC), "{error}");
    wait_for_problem(&pair.b, "full");
    let assert_copy = |node: &Node| {
        let mut copy = open_copy(node, &node.copies()[0]);
        lost.part(50..500).assert_in(&mut copy, "the copy's own blocks");
        // Surroundings are right or an error; `try_read` panics on anything else.
        let surroundings = lost.try_read(&mut copy, 500..3000, "the copy's surroundings");
        assert!(surroundings.is_ok() || surroundings.unwrap_err().errno() == Some(errno::EIO));
    };
    record.assert_on(&pair.b);
    assert_copy(&pair.b);
    pair.b.kill();
    pair.b.start();
    record.assert_on(&pair.b);
    assert_copy(&pair.b);

    disk.make_room();
    pair.rejoin("connected");
    record.write(&pair.b, 100_000..105_000);
    pair.assert_level(&record);
    pair.nodes().into_iter().for_each(assert_copy);
}

/// It is alone, so that no write can go through its peer.
fn alone_on(disk: &Mount, before: impl FnOnce(&Pair)) -> Pair {
    let pair = with_data_in(depot().config("peer_search = '100ms'"), Side::A, &disk.join("data"));
    before(&pair);
    pair.b.stop();
    pair
}

#[test]
fn an_export_gives_way_to_sales() {
    wait_for_turn();
    let disk = Mount::small(128 * MIB);
    let pair = alone_on(&disk, |_| {});
    let mut record = Record::written(&pair.a, 0..14_000);
    // As slow as an export of terabytes: it has begun, and is not read.
    let mut export = UnixStream::connect(pair.a.settings.dir.join("control")).unwrap();
    export.set_read_timeout(Some(PATIENCE)).unwrap();
    export.write_all(b"{\"export\":{\"copy\":null}}\n").unwrap();
    export.read_exact(&mut [0; 100]).unwrap();

    (0..2).for_each(|_| record.write(&pair.a, 0..14_000));
    record.assert_on(&pair.a);
    let mut rest = Vec::new();
    export.read_to_end(&mut rest).unwrap();
    assert_mentions(&String::from_utf8_lossy(&rest[rest.len() - 200..]), "gave this export up");
}

#[track_caller]
fn fill_and_trim(node: &Node) {
    let (mut client, sale) = (node.client(), vec![1; 1 << 20]);
    let error = (1..).try_for_each(|at| client.write(at * MIB, &sale)).unwrap_err();
    assert_eq!(error.errno(), Some(errno::ENOSPC), "{error}");
    client.trim(MIB, 64 << 20).unwrap();
}

/// More than the journal has room for, so it takes snapshots too.
#[track_caller]
fn assert_overwrites_go_on(node: &Node, mebibytes: u64) {
    let (mut client, sale) = (node.client(), vec![2; 1 << 20]);
    for at in 0..mebibytes {
        client.write((1 + at % 32) * MIB, &sale).expect("an overwrite");
    }
    client.trim(MIB, 32 << 20).expect("a trim");
}

fn make_copies(pair: &Pair, count: usize) {
    for _ in 0..count {
        diverge_by_turns(pair, [0], [0]);
        resolve(&pair.a, "a", &[]).ok();
        pair.wait_for("connected");
    }
}

fn filled_and_then_given_copies(disk: &Mount) -> Pair {
    let pair = alone_on(disk, |_| {});
    fill_and_trim(&pair.a);
    pair.a.client().trim(0, 1 << 30).unwrap();
    disk.fill();
    pair.b.start();
    pair.wait_for("connected");
    make_copies(&pair, 12);
    pair.b.stop();
    pair
}

/// The file has taken the whole disk, so the room for the copies' entries has to come out of it.
#[test]
fn a_disk_that_had_been_full_before_its_copies_were_made_takes_overwrites() {
    wait_for_turn();
    let disk = Mount::small(384 * MIB);
    let pair = filled_and_then_given_copies(&disk);
    let (mut client, sale) = (pair.a.client(), vec![1; 1 << 20]);
    (1..250).for_each(|at| client.write(at * MIB, &sale).unwrap());
    assert_overwrites_go_on(&pair.a, 1500);
}

fn takes_the_room_that_it_shows_after_a_restart(disk: &Mount, overwritten_mib: u64) {
    let pair = filled_and_then_given_copies(disk);
    pair.a.kill();
    pair.a.start();
    let (mut client, sale) = (pair.a.client(), vec![1; 1 << 20]);
    let error = (1..).try_for_each(|at| client.write(at * MIB, &sale)).unwrap_err();
    assert_eq!(error.errno(), Some(errno::ENOSPC), "{error}");
    let room_bytes = pair.a.status()["space"]["room_bytes"].as_u64().unwrap();
    // Outside the files, less is free than they grow by at a time.
    let outside = rustix::fs::statvfs(disk.join("data")).unwrap();
    let inside_bytes = room_bytes.saturating_sub(outside.f_bavail * outside.f_frsize);
    assert!(inside_bytes < 2 * MIB, "it shows {inside_bytes} bytes of room in its files");
    client.trim(MIB, 64 << 20).unwrap();
    assert_overwrites_go_on(&pair.a, overwritten_mib);
}

#[test]
fn a_full_disk_takes_the_room_that_it_shows_after_a_restart() {
    wait_for_turn();
    takes_the_room_that_it_shows_after_a_restart(&Mount::small(384 * MIB), 200);
}

#[test]
fn a_full_xfs_disk_takes_the_room_that_it_shows_after_a_restart() {
    wait_for_turn();
    takes_the_room_that_it_shows_after_a_restart(&Mount::small_xfs(448 * MIB), 1500);
}

/// T45. An XFS without a free block refuses even to punch.
#[test]
fn a_full_xfs_keeps_the_room_that_a_trim_has_made() {
    wait_for_turn();
    let disk = Mount::small_xfs(512 * MIB);
    let pair = alone_on(&disk, |_| {});
    let sell = |mebibytes| {
        let (mut client, sale) = (pair.a.client(), vec![1; 1 << 20]);
        (0..mebibytes).try_for_each(|at| client.write(at * MIB, &sale))
    };
    sell(200).unwrap();
    pair.a.stop();
    disk.overfill();
    pair.a.start();
    pair.a.client().trim(0, 512 << 20).unwrap();
    pair.a.wait_until("the trim has freed its room", 3 * PATIENCE, |it| it["used_bytes"] == 0);
    // After a small first refusal, it waits so long to give back the rest.
    std::thread::sleep(Duration::from_secs(62));
    sell(150).unwrap();
}

#[test]
fn a_btrfs_disk_that_has_been_full_takes_writes_again() {
    wait_for_turn();
    let disk = Mount::small_btrfs(400 * MIB);
    let pair = alone_on(&disk, |_| {});
    fill_and_trim(&pair.a);
    let mut client = pair.a.client();
    // One by one, since a commit's own small writes are what btrfs finds no room for.
    (0..3000).for_each(|block| client.write(100 * MIB + block * BLOCK, &[2; 4096]).unwrap());
    drop(client);
    pair.a.stop();
    pair.a.start();
}

#[test]
fn a_peer_whose_disk_is_full_does_not_stop_sales() {
    wait_for_turn();
    let disk = Mount::small(512 * MIB);
    let pair = depot().dir(Side::A, disk.join("a")).start();
    disk.fill();
    let mut record = Record::written(&pair.b, 0..20_000);
    wait_for_problem(&pair.a, "full");
    assert_ne!(pair.b.state(), "connected");
    // The full node's own clients go on too, through the other.
    // New blocks come first. While b is the only writer, any hiccup of a's fails a write over one of b's (Q486).
    record.write(&pair.a, 20_000..25_000);
    record.write(&pair.a, 19_000..20_000);
    record.assert_on(&pair.a);
    disk.make_room();
    pair.assert_level(&record);
}

#[test]
fn a_node_that_filled_up_alone_still_hands_its_sales_to_the_peer() {
    wait_for_turn();
    let disk = Mount::small(512 * MIB);
    let pair = depot().cuttable().dir(Side::A, disk.join("a")).start();
    let mut record = Record::written(&pair.a, 0..1000);
    pair.separate();
    disk.fill();
    let error = record.try_write(&mut pair.a.client(), 1000..100_000).unwrap_err();
    assert_eq!(error.errno(), Some(errno::ENOSPC), "{error}");
    pair.a.stop();
    pair.a.start();
    record.assert_on(&pair.a);

    pair.link().heal();
    pair.assert_level(&record);

    // A trim makes room inside the files, although the disk is as full as ever.
    record.trim(&pair.a, 0..1000);
    record.write(&pair.a, 200_000..200_500);
    pair.assert_level(&record);
}

#[test]
fn a_target_with_no_room_for_a_replica_keeps_its_volume_until_an_operator_empties_it() {
    wait_for_turn();
    let disk = Mount::small(512 * MIB);
    let pair = depot().cuttable().dir(Side::B, disk.join("b")).start();
    disk.fill_but_for(104 * MIB);
    let old = Record::written(&pair.a, 0..20_000);
    pair.separate();
    let mut record = old.clone();
    record.write(&pair.a, 0..20_000);
    sweep(&pair.a);
    pair.link().heal();
    wait_for_problem(&pair.b, "twinvol empty");
    wait_for_problem(&pair.a, "full");

    // Without the link nothing shows that the peer still has those writes.
    pair.link().cut();
    pair.b.wait_until("the link is lost", PATIENCE, |status| status["linked"] == false);
    pair.b.run("empty", &["--yes"]).refused();
    old.assert_on(&pair.b);
    pair.link().heal();
    pair.b.wait_until("it is a guest", PATIENCE, |status| status["serving_through_peer"] == true);
    record.assert_on(&pair.b);

    let load = Load::start(&pair.a, &record, 0..1000);
    wait_for_problem(&pair.a, "the other node's disk is full");
    assert_mentions(&pair.a.run("empty", &["--yes"]).refused(), "run `twinvol empty` there");
    assert_mentions(&pair.b.run("empty", &[]).refused(), "--yes");
    pair.b.run("empty", &["--yes"]).ok();
    pair.wait_for("connected");
    load.finish(&mut record);
    pair.assert_level(&record);
    pair.a.kill();
    record.assert_on(&pair.b);
    disk.make_room();
    wait_until("it is on record", || pair.b.run("audit", &[]).ok().contains(" empty "));
}

#[test]
fn a_volume_is_emptied_only_if_the_other_then_fits() {
    wait_for_turn();
    let disk = Mount::small(128 * MIB);
    let pair = with_data_in(depot().cuttable(), Side::B, &disk.join("data"));
    disk.fill_but_for(36 * MIB);
    Record::written(&pair.a, 0..7000);
    pair.separate();
    let record = Record::written(&pair.a, 0..11_500);
    sweep(&pair.a);
    pair.link().heal();
    wait_for_problem(&pair.b, "twinvol empty");
    pair.b.wait_until("it is a guest", PATIENCE, |it| it["serving_through_peer"] == true);
    // The smallest disk on which it goes ahead, to within half a MiB.
    assert_mentions(&pair.b.run("empty", &["--yes"]).refused(), "would not fit");
    // If b's log gives no room back, its files must grow by three steps of 8 MiB, and leave 2% free.
    let (mut added, enough) = (0, 24 * MIB + MIB / 2);
    let patience = |added| if added < enough { Duration::from_millis(300) } else { PATIENCE };
    while !within(patience(added), || pair.b.run("empty", &["--yes"]).succeeded()) {
        let log_bytes = disk.join("data/log").metadata().unwrap().len();
        assert!(
            added < enough,
            "it is refused even with room to spare; its log has {log_bytes} bytes"
        );
        tool("truncate", &["--size=-512KiB", text(&disk.join("ballast"))]);
        tool("sync", &["--file-system", text(&disk.join(""))]);
        added += MIB / 2;
    }
    pair.assert_level(&record);
}

#[test]
fn a_loser_too_full_to_take_the_winners_blocks_keeps_its_own() {
    wait_for_turn();
    let disk = Mount::small(512 * MIB);
    let pair = depot().cuttable().dir(Side::B, disk.join("b")).start();
    pair.separate();
    disk.fill_but_for(56 * MIB);
    let mut on_a = Record::written(&pair.a, 0..10_000);
    let on_b = Record::written(&pair.b, 0..10_000);
    disk.fill();
    pair.link().heal();
    wait_for_problem(&pair.b, "full");
    wait_for_problem(&pair.a, "full");
    pair.wait_for("diverged");
    assert_mentions(&resolve(&pair.a, "a", &[]).refused(), "disk is full");
    pair.b.run("empty", &["--yes"]).refused();
    on_a.write(&pair.a, 0..100);
    on_b.assert_on(&pair.b);
    on_a.assert_on(&pair.a);

    disk.make_room();
    pair.wait_for_replicas();
    resolve(&pair.a, "a", &[]).ok();
    pair.assert_level(&on_a);
    for node in pair.nodes() {
        on_b.assert_in(&mut open_copy(node, &node.copies()[0]), "the copy");
    }
}

#[test]
fn the_first_write_after_room_is_made_succeeds() {
    wait_for_turn();
    let disk = Mount::small(512 * MIB);
    let pair = depot().dir(Side::A, disk.join("a")).start();
    pair.b.stop();
    disk.fill();
    let mut record = Record::default();
    let error = record.try_write(&mut pair.a.client(), 0..100_000).unwrap_err();
    assert_eq!(error.errno(), Some(errno::ENOSPC), "{error}");
    disk.make_room();
    record.write(&pair.a, 100_000..101_000);
    record.assert_on(&pair.a);
}

/// As a copy does, such as a restore, where there are zeros or space was only reserved.
fn dig_holes(data: &Path) {
    for file in store_files().map(|name| data.join(name)) {
        let copy = file.with_extension("copy");
        tool("cp", &["--sparse=always", text(&file), text(&copy)]);
        std::fs::rename(copy, file).unwrap();
    }
}

/// The store itself punches out what it has no use for: all but so much of `blocks`, and 8 MiB of log.
fn wait_until_reserved(data: &Path, slot_bytes: u64) {
    wait_until("the files have no other holes", || {
        store_files().all(|name| {
            let file = data.join(name).metadata().unwrap();
            let needed = match name {
                "blocks" => slot_bytes,
                "log" => 8 * MIB,
                _ => file.len(),
            };
            file.blocks() * 512 >= needed
        })
    });
}

#[test]
fn a_store_that_was_copied_with_holes_reserves_its_space_again() {
    wait_for_turn();
    let disk = Mount::small(128 * MIB);
    let pair = alone_on(&disk, |pair| drop(Record::written(&pair.a, 0..3000)));
    pair.a.stop();
    dig_holes(&disk.join("data"));
    // Too little for all the holes, so the rest has to wait until there is room.
    std::fs::write(disk.join("little"), vec![1; 1 << 20]).unwrap();
    disk.fill();
    std::fs::remove_file(disk.join("little")).unwrap();
    pair.a.start();
    disk.make_room();
    wait_until_reserved(&disk.join("data"), 4000 * BLOCK);

    pair.b.start();
    pair.wait_for("connected");
    pair.b.stop();
    disk.fill();
    let mut record = Record::default();
    (0..100).for_each(|_| record.write(&pair.a, 0..500));
    record.assert_on(&pair.a);
}

#[test]
fn a_sparse_copy_gets_back_the_room_of_zeros_that_were_written_without_a_hole() {
    wait_for_turn();
    let (disk, depot) = (Mount::small(72 * MIB), depot().config("peer_search = '100ms'"));
    let pair = crate::failed_disk::with_data_in(depot, Side::A, &disk.join("data"));
    nbdsh(&pair.a.uri(), &[], "h.zero(24 << 20, 0, nbd.CMD_FLAG_NO_HOLE)");
    sweep(&pair.a);
    pair.a.stop();
    let tape = pair.scratch().join("tape");
    copy_dir(&disk.join("data"), &tape);
    std::fs::remove_dir_all(disk.join("data")).unwrap();
    copy_dir(&tape, &disk.join("data"));
    pair.a.start();
    wait_until_reserved(&disk.join("data"), 24 * MIB);
}

fn wait_for_reserve(node: &Node, is_there: bool) -> String {
    let lacks = |status: &Value| status["findings"].to_string().contains("NO_RESERVE");
    let status = node.wait_until("a change of the reserve", PATIENCE, |it| lacks(it) != is_there);
    status["findings"].to_string()
}

fn back_up_by_sharing(disk: &Mount) {
    tool("cp", &["-a", "--reflink=always", text(&disk.join("data")), text(&disk.join("backup"))]);
}

/// A write to an extent that the backup shares needs new space.
#[test]
fn a_store_that_was_backed_up_on_its_own_xfs_takes_overwrites_on_a_full_disk() {
    wait_for_turn();
    let disk = Mount::small_xfs(320 * MIB);
    let pair = alone_on(&disk, |pair| drop(Record::written(&pair.a, 0..5000)));
    pair.a.stop();
    back_up_by_sharing(&disk);
    pair.a.start();
    wait_for_reserve(&pair.a, true);
    disk.fill_by_writing();
    let mut client = pair.a.client();
    (0..40).for_each(|_| client.write(0, &vec![1; 1 << 20]).unwrap());
}

#[test]
fn a_shared_store_that_does_not_fit_twice_says_so_and_is_copied_under_load_once_it_does() {
    wait_for_turn();
    let disk = Mount::small_xfs(320 * MIB);
    let mut record = Record::default();
    let pair = alone_on(&disk, |pair| record.write(&pair.a, 0..10_000));
    pair.a.stop();
    back_up_by_sharing(&disk);
    let free =
        || rustix::fs::statvfs(disk.join("data")).map(|it| it.f_bavail * it.f_frsize).unwrap();
    tool("fallocate", &["-l", &(free() - 30 * MIB).to_string(), text(&disk.join("other"))]);
    pair.a.start();
    assert_mentions(&wait_for_reserve(&pair.a, false), "make as much room");
    record.assert_on(&pair.a);
    assert!(free() > 20 * MIB, "it has begun to fill the disk");

    std::fs::remove_file(disk.join("other")).unwrap();
    let load = Load::start(&pair.a, &record, 0..2000);
    wait_for_reserve(&pair.a, true);
    load.finish(&mut record);
    pair.a.kill();
    pair.a.start();
    record.assert_on(&pair.a);
}

/// The files of a stopped node become what `cp` makes of them: on btrfs, `NOCOW` only if the disk's root is.
fn stop_and_copy_data(disk: &Mount, pair: &Pair, holes: &str) {
    pair.a.stop();
    let (data, old) = (disk.join("data"), disk.join("old"));
    std::fs::rename(&data, &old).unwrap();
    tool("cp", &["-a", "--reflink=never", holes, text(&old), text(&data)]);
    std::fs::remove_dir_all(old).unwrap();
}

fn copy_data(disk: &Mount, pair: &Pair) {
    stop_and_copy_data(disk, pair, "--sparse=auto");
    pair.start();
    pair.wait_for("connected");
}

/// So the start has to leave the files as they are. Removing `other` makes room.
fn copy_data_without_room_for_another(disk: &Mount, pair: &Pair) {
    // Or reserving its holes again would take the rest of the disk.
    stop_and_copy_data(disk, pair, "--sparse=never");
    tool("btrfs", &["filesystem", "sync", text(&disk.join(""))]);
    let free = rustix::fs::statvfs(disk.join("data")).map(|it| it.f_bavail * it.f_frsize).unwrap();
    // A copy must leave the reserve too.
    let length = |name| disk.join("data").join(name).metadata().unwrap().len();
    let left: u64 = store_files().map(length).sum();
    tool("fallocate", &["-l", &(free - left).to_string(), text(&disk.join("other"))]);
    pair.start();
    pair.wait_for("connected");
}

#[test]
fn a_store_on_btrfs_says_when_it_has_no_reserve() {
    wait_for_turn();
    let disk = Mount::small_btrfs(400 * MIB);
    let pair = alone_on(&disk, |pair| drop(Record::written(&pair.a, 0..1000)));
    pair.a.stop();
    pair.a.start();
    assert!(!pair.a.status()["findings"].to_string().contains("NO_RESERVE"));
    let backup = disk.join("backup");
    std::fs::create_dir(&backup).unwrap();
    tool("chattr", &["+C", text(&backup)]);
    tool("cp", &["--reflink=always", text(&disk.join("data/blocks")), text(&backup)]);
    assert_mentions(&wait_for_reserve(&pair.a, false), "shared with a backup");
    copy_data_without_room_for_another(&disk, &pair);
    assert_mentions(&wait_for_reserve(&pair.a, false), "chattr +c");
}

/// Btrfs copies what is older than the last snapshot at its next write, even once nothing shares it.
#[test]
fn a_store_on_btrfs_has_no_reserve_after_a_snapshot_until_it_is_copied() {
    wait_for_turn();
    let disk = Mount::small_btrfs(400 * MIB);
    let pair = alone_on(&disk, |pair| drop(Record::written(&pair.a, 0..1000)));
    let (root, snapshot) = (disk.join(""), disk.join("snapshot"));
    tool("btrfs", &["subvolume", "snapshot", "-r", text(&root), text(&snapshot)]);
    wait_for_reserve(&pair.a, false);
    pair.a.stop();
    tool("btrfs", &["subvolume", "delete", "-c", text(&snapshot)]);
    wait_until("the snapshot's end", || {
        // That wakes the cleaner.
        tool("btrfs", &["filesystem", "sync", text(&root)]);
        let shares = |file: std::io::Result<std::fs::DirEntry>| {
            let file = std::fs::File::open(file.unwrap().path()).unwrap();
            !twinvol_host::disk::shared_ranges(&file).unwrap().is_empty()
        };
        !std::fs::read_dir(disk.join("data")).unwrap().any(shares)
    });
    pair.a.start();
    assert_mentions(&wait_for_reserve(&pair.a, false), "chattr +c");

    tool("chattr", &["+C", text(&root)]);
    copy_data(&disk, &pair);
    pair.b.stop();
    assert!(!pair.a.status()["findings"].to_string().contains("NO_RESERVE"));
    disk.fill_by_writing();
    let mut client = pair.a.client();
    (0..40).for_each(|_| client.write(0, &vec![1; 1 << 20]).unwrap());
}

/// Whether or not they fail, every sale is there once the disk has room again.
fn overwrite_the_first_mebibyte(pair: &Pair, disk: &Mount, record: &Record) {
    let (mut client, ones) = (pair.a.client(), vec![1; 1 << 20]);
    let refused = (0..40).find_map(|turn| Some((turn, client.write(0, &ones).err()?)));
    disk.make_room();
    wait_until("it reads again", || client.read(0, 4096).is_ok());
    record.part(256..5000).assert_on(&pair.a);
    let may_be_older = matches!(refused, Some((0, _)));
    for (block, data) in (0..).zip(client.read(0, 1 << 20).unwrap().chunks(4096)) {
        assert!(data == [1; 4096] || (may_be_older && data == record.content(block)), "{block}");
    }
    assert!(refused.is_none(), "an overwrite fails: {:?}", refused.and_then(|it| it.1.errno()));
}

/// N70: the node has yet to copy what it shares.
#[test]
#[should_panic = "an overwrite fails: Some(28)"]
fn a_shared_store_on_xfs_takes_overwrites_if_the_disk_fills_before_it_is_copied() {
    wait_for_turn();
    let disk = Mount::small_xfs(320 * MIB);
    let mut record = Record::default();
    let pair = alone_on(&disk, |pair| record.write(&pair.a, 0..5000));
    assert!(pair.a.pause());
    back_up_by_sharing(&disk);
    disk.fill_by_writing();
    pair.a.resume();
    overwrite_the_first_mebibyte(&pair, &disk, &record);
}

/// N70: btrfs cannot give a file its own copy of what a snapshot shares.
#[test]
#[should_panic = "an overwrite fails: Some(28)"]
fn a_store_in_a_btrfs_snapshot_takes_overwrites_on_a_full_disk() {
    wait_for_turn();
    let disk = Mount::small_btrfs(400 * MIB);
    let mut record = Record::default();
    let pair = alone_on(&disk, |pair| record.write(&pair.a, 0..5000));
    let (root, snapshot) = (disk.join(""), disk.join("snapshot"));
    tool("btrfs", &["subvolume", "snapshot", "-r", text(&root), text(&snapshot)]);
    disk.fill_by_writing();
    overwrite_the_first_mebibyte(&pair, &disk, &record);
}

#[test]
fn the_nodes_own_copy_of_its_btrfs_store_is_no_restored_backup_but_a_copy_of_that_is() {
    wait_for_turn();
    let disk = Mount::small_btrfs(400 * MIB);
    let mut record = Record::default();
    let pair = alone_on(&disk, |pair| record.write(&pair.a, 0..3000));
    copy_data_without_room_for_another(&disk, &pair);
    wait_for_reserve(&pair.a, false);
    pair.b.stop();
    record.write(&pair.a, 0..100);
    pair.a.stop();
    std::fs::remove_file(disk.join("other")).unwrap();
    // As a start that was killed leaves it.
    std::fs::write(disk.join("data/draft"), [1; 5000]).unwrap();
    tool("btrfs", &["filesystem", "sync", text(&disk.join(""))]);
    let home = || twinvol_host::disk::Files::home_in(&disk.join("data")).unwrap();
    let before = home();
    for _ in 0..2 {
        pair.a.start();
        wait_for_reserve(&pair.a, true);
        record.assert_on(&pair.a);
        record.write(&pair.a, 50..200);
        pair.a.kill();
    }
    assert_eq!(home(), before);
    assert!(!disk.join("data/draft").exists());

    let (blocks, copy) = (disk.join("data/blocks"), disk.join("copy"));
    tool("cp", &["-a", "--reflink=never", text(&blocks), text(&copy)]);
    std::fs::rename(copy, blocks).unwrap();
    assert_ne!(home(), before);
    pair.start();
    pair.assert_level(&record);
}

#[test]
fn a_leftover_draft_is_removed_on_any_file_system() {
    let pair = depot().start();
    pair.a.stop();
    let draft = data_dir(&pair.a).join("draft");
    std::fs::write(&draft, [1; 5000]).unwrap();
    pair.a.start();
    pair.wait_for("connected");
    assert!(!draft.exists());
}

/// Node A is stopped, and its next start has to copy its files.
fn stopped_before_its_own_copy(disk: &Mount) -> Pair {
    let pair = alone_on(disk, |pair| drop(Record::written(&pair.a, 0..3000)));
    copy_data_without_room_for_another(disk, &pair);
    wait_for_reserve(&pair.a, false);
    pair.a.stop();
    std::fs::remove_file(disk.join("other")).unwrap();
    tool("btrfs", &["filesystem", "sync", text(&disk.join(""))]);
    pair
}

#[test]
fn the_nodes_own_copy_has_its_time_set_after_the_rename() {
    wait_for_turn();
    let disk = Mount::small_btrfs(400 * MIB);
    let pair = stopped_before_its_own_copy(&disk);
    let watch = inotify::init(inotify::CreateFlags::NONBLOCK | inotify::CreateFlags::CLOEXEC);
    let (watch, flags) = (watch.unwrap(), WatchFlags::MOVED_TO | WatchFlags::MODIFY);
    inotify::add_watch(&watch, disk.join("data"), flags).unwrap();
    pair.a.start();
    wait_for_reserve(&pair.a, true);
    let mut buffer = [std::mem::MaybeUninit::uninit(); 4096];
    let mut events = inotify::Reader::new(&watch, &mut buffer);
    while !events.next().unwrap().events().contains(ReadFlags::MOVED_TO) {}
    let next = events.next().unwrap();
    assert_eq!(next.file_name(), Some(c"blocks"), "its time is not set after its rename");
}

#[test]
fn the_nodes_own_copy_keeps_the_holes_and_the_reserve_of_its_files() {
    wait_for_turn();
    let disk = Mount::small_btrfs(400 * MIB);
    let pair = stopped_before_its_own_copy(&disk);
    // As if more than the disk holds had been trimmed.
    let blocks = disk.join("data/blocks");
    tool("fallocate", &["--offset=1GiB", "--length=4MiB", text(&blocks)]);
    let sizes = || blocks.metadata().map(|it| (it.len(), it.blocks())).unwrap();
    let before = sizes();
    pair.a.start();
    wait_for_reserve(&pair.a, true);
    assert_eq!(sizes(), before);
}

#[test]
fn the_nodes_own_copy_gives_nobody_more_access() {
    const ACL: &str = "system.posix_acl_access";
    wait_for_turn();
    let disk = Mount::small_btrfs(400 * MIB);
    let pair = stopped_before_its_own_copy(&disk);
    // The owner and one other user may read and write, and the group may not.
    let acl_for = |user: u32| {
        let mut acl = vec![2, 0, 0, 0];
        for (tag, rights, id) in [(1, 6, !0), (2, 6, user), (4, 0, !0), (16, 6, !0), (32, 0, !0)] {
            acl.extend([[tag, 0, rights, 0], id.to_le_bytes()].concat());
        }
        acl
    };
    let (data, flags) = (disk.join("data"), rustix::fs::XattrFlags::empty());
    rustix::fs::setxattr(data.join("blocks"), ACL, &acl_for(1234), flags).unwrap();
    rustix::fs::setxattr(&data, "system.posix_acl_default", &acl_for(4321), flags).unwrap();
    let access = || {
        twinvol_store::disk::File::ALL.map(|file| {
            let (path, mut acl) = (data.join(file.name()), [0; 64]);
            let length = rustix::fs::getxattr(&path, ACL, &mut acl[..]);
            (path.metadata().unwrap().mode(), length, acl)
        })
    };
    let before = access();
    pair.a.start();
    wait_for_reserve(&pair.a, true);
    assert_eq!(access(), before);
}

/// Btrfs takes `NOCOW` only for an empty file, so the start has to copy the store.
#[test]
fn a_store_that_was_copied_to_btrfs_takes_overwrites_on_a_full_disk() {
    wait_for_turn();
    let disk = Mount::small_btrfs(400 * MIB);
    let pair = alone_on(&disk, |pair| drop(Record::written(&pair.a, 0..5000)));
    copy_data(&disk, &pair);
    pair.b.stop();
    disk.fill_by_writing();
    let mut client = pair.a.client();
    (0..40).for_each(|_| client.write(0, &vec![1; 1 << 20]).unwrap());
}

#[test]
fn a_node_whose_files_have_holes_holds_up_nobody_on_a_full_disk_and_rejoins() {
    wait_for_turn();
    let disk = Mount::small(512 * MIB);
    let pair = depot().dir(Side::A, disk.join("a")).start();
    let mut record = Record::written(&pair.a, 0..3000);
    restart_with_holes(&pair, Side::A);

    disk.fill();
    record.write(&pair.b, 3000..10_000);
    pair.a.wait_for("failed");
    record.write(&pair.a, [20_000]);
    disk.make_room();
    pair.assert_level(&record);
    assert_mentions(&pair.a.log(), "the disk is full, and refused a write of");
}

#[test]
fn no_snapshot_that_only_this_node_has_is_emptied_away() {
    wait_for_turn();
    let disk = Mount::small(512 * MIB);
    let pair = depot().cuttable().dir(Side::B, disk.join("b")).start();
    disk.fill_but_for(104 * MIB);
    let mut record = Record::written(&pair.a, 0..20_000);
    pair.separate();
    pair.b.run("snapshot", &["mon"]).ok();
    record.write(&pair.a, 0..20_000);
    sweep(&pair.a);
    pair.link().heal();
    wait_for_problem(&pair.b, "twinvol empty");
    pair.b.wait_until("it is a guest", PATIENCE, |status| status["serving_through_peer"] == true);
    assert_mentions(&pair.b.run("empty", &["--yes"]).refused(), "first: mon");
    pair.b.run("release", &["mon", "--yes"]).ok();
    pair.b.run("empty", &["--yes"]).ok();
    pair.assert_level(&record);
}
