//! Disks that are empty, restored from a backup, or cloned.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::PathBuf;
use std::time::Duration;

use twinvol_rig::{Node, Pair, Side};

use crate::failed_disk::put_data_in;
use crate::support::*;

#[test]
fn an_empty_replacement_never_answers_from_its_own_disk_and_is_filled() {
    for side in Side::BOTH {
        let mut pair = depot().size_bytes(4 * TIB).cuttable().start();
        let mut record = Record::written(&pair.a, (0..5000).map(|n| n * 1009));
        pair.replace_disk(side);
        let (new, survivor) = (pair.node(side), pair.node(side.other()));
        pair.link().cut();
        new.start();
        let load = Load::start(survivor, &record, 1 << 28..(1 << 28) + 1000);

        std::thread::scope(|scope| {
            // This client asks while the node is alone, and would see zeros if it were answered.
            let early = scope.spawn(|| record.assert_on(new));
            let longer_than_the_search_for_a_peer = Duration::from_secs(4);
            assert!(!twinvol_rig::within(longer_than_the_search_for_a_peer, || early.is_finished()));
            assert_eq!(new.state(), "joining");
            pair.link().heal();
        });
        load.finish(&mut record);
        pair.assert_level(&record);

        survivor.kill();
        record.assert_on(new);
    }
}

/// `age` makes the backup old. Then the restored node must catch up, by comparing contents.
fn restored_after(take_backup: impl Fn(&Pair) -> PathBuf, age: impl Fn(&Pair, &mut Record)) {
    let pair = depot().start();
    let mut record = Record::written(&pair.a, 0..5000);
    let backup = take_backup(&pair);
    record.write(&pair.b, 0..200);
    record.write(&pair.a, 6000..6100);
    record.trim(&pair.a, 300..400);
    age(&pair, &mut record);

    let before = pair.a.count("resync_bytes_sent_total");
    restore(&pair.b, &backup);
    record.assert_on(&pair.b);
    pair.assert_level(&record);
    let sent = pair.a.count("resync_bytes_sent_total") - before;
    assert!(sent < 1000 * BLOCK, "{sent} bytes were sent for at most 500 blocks that differ");
    assert_eq!(pair.b.count("resync_bytes_sent_total"), 0);
}

#[test]
fn a_snapshot_from_the_same_generation_is_recognised() {
    restored_after(|pair| snapshot(pair, &pair.b), |_, _| ());
}

#[test]
fn a_backup_from_one_generation_back_is_recognised() {
    restored_after(back_up, |_, _| ());
}

#[test]
fn a_backup_from_beyond_the_history_that_status_shows_is_recognised() {
    restored_after(back_up, |pair, record| {
        let ids = |node: &Node| -> Vec<_> {
            node.status()["history"].as_array().unwrap().iter().map(|g| g["id"].clone()).collect()
        };
        let known_to_the_backup = ids(&pair.b);
        for round in 0.. {
            if !ids(&pair.a).iter().any(|id| known_to_the_backup.contains(id)) {
                break;
            }
            assert!(round < 100, "the history never forgets");
            pair.b.kill();
            record.write(&pair.a, [1000 + round]);
            pair.b.start();
            pair.wait_for("connected");
        }
    });
}

#[test]
fn a_backup_from_a_split_is_recognised_after_many_flaps() {
    let pair = depot().cuttable().start();
    let mut record = Record::written(&pair.a, 0..500);
    pair.separate();
    record.write(&pair.a, 0..100);
    let backups = pair.nodes().map(|node| snapshot(&pair, node));
    for flap in 0..20 {
        record.write(&pair.a, flap * 10..flap * 10 + 50);
        pair.rejoin("connected");
        pair.separate();
    }
    pair.rejoin("connected");

    for (node, backup) in pair.nodes().into_iter().zip(backups) {
        restore(node, &backup);
        record.assert_on(node);
        pair.assert_level(&record);
        assert!(node.copies().is_empty());
    }
}

/// `a` sells alone before and after a backup. It is restored from that, and the pair levels. After
/// `meanwhile`, its original disk is put back. Returns the pair's volume, and that disk's.
fn original_disk_put_back(meanwhile: impl Fn(&Pair, &mut Record)) -> (Pair, Record, Record) {
    let pair = depot().cuttable().start();
    let mut level = Record::written(&pair.a, 0..100);
    pair.separate();
    level.write(&pair.a, [1]);
    let backup = snapshot(&pair, &pair.a);
    let mut original = level.clone();
    original.write(&pair.a, [2]);

    let (dir, shelf) = (&pair.a.settings.dir, pair.scratch().join("shelf"));
    pair.a.kill();
    fs::rename(dir, &shelf).unwrap();
    copy_dir(&backup, dir);
    pair.a.start();
    pair.link().heal();
    pair.assert_level(&level);
    meanwhile(&pair, &mut level);

    pair.a.stop();
    fs::remove_dir_all(dir).unwrap();
    fs::rename(&shelf, dir).unwrap();
    pair.a.start();
    (pair, level, original)
}

#[test]
fn an_original_disk_that_replaces_its_backup_brings_its_last_sale_back() {
    let (pair, _, original) = original_disk_put_back(|_, _| ());
    pair.assert_level(&original);
}

#[test]
fn an_original_disk_that_replaces_its_backup_after_more_sales_keeps_its_last_one() {
    let (pair, level, original) = original_disk_put_back(|pair, level| level.write(&pair.b, [3]));
    assert_eq!(pair.settle(), "diverged");
    // It lacks a sale that its node once had, so it serves only on an operator's word.
    assert_critical(&pair.a, "OLD_DISK");
    pair.a.run("accept", &["--yes"]).ok();
    pair.wait_for("diverged");
    original.assert_on(&pair.a);
    resolve(&pair.b, "b", &[]).ok();
    pair.assert_level(&level);
    for node in pair.nodes() {
        original.assert_in(&mut open_copy(node, &copy_of(node, "a")), "the copy");
    }
}

#[test]
fn a_restore_of_only_some_files_is_refused_or_recognised() {
    for files in [&["blocks"][..], &["checkpoint-a", "checkpoint-b"], &["log"]] {
        let pair = depot().start();
        let mut record = Record::written(&pair.a, 0..1000);
        let backup = back_up(&pair);
        // More than a start replays from the log, so that the checkpoint moves on too.
        (0..40).for_each(|_| record.write(&pair.a, 0..500));
        pair.b.stop();
        for name in files {
            let (old, new) = (backup.join("data").join(name), data_dir(&pair.b).join(name));
            fs::copy(old, new).unwrap();
        }
        match pair.b.try_start() {
            Err(exit) => assert_eq!(exit.code(), Some(1), "a crash, not a refusal"),
            Ok(()) => {
                record.assert_on(&pair.b);
                pair.assert_level(&record);
            }
        }
        record.assert_on(&pair.a);
    }
}

#[test]
fn sales_made_on_a_restored_backup_are_kept() {
    let pair = depot().cuttable().start();
    let mut current = Record::written(&pair.a, 0..1000);
    let mut restored = current.clone();
    let backup = back_up(&pair);
    current.write(&pair.a, 0..200);

    pair.separate();
    restore(&pair.b, &backup);
    pair.b.run("accept", &["--yes"]).ok();
    restored.write(&pair.b, 900..910);
    // Only `b` wrote during this split, but making it the source would lose 200 sales.
    pair.rejoin("diverged");
    current.assert_on(&pair.a);

    resolve(&pair.b, "a", &[]).ok();
    pair.assert_level(&current);
    for node in pair.nodes() {
        restored.assert_in(&mut open_copy(node, &node.copies()[0]), "the copy");
    }
}

#[test]
fn a_backup_from_a_resync_whose_source_then_died_is_not_overwritten() {
    let mut pair = depot().cuttable().start();
    let mut survivors = Record::written(&pair.a, 0..100);
    let mut lost = survivors.clone();
    pair.separate();
    lost.write(&pair.b, 0..10);
    pair.limit_resync(PAUSE);
    pair.rejoin("resyncing");
    pair.b.stop();
    let backup = pair.scratch().join("backup");
    copy_dir(&data_dir(&pair.b), &backup);

    pair.replace_disk(Side::B);
    survivors.write(&pair.a, [50]);
    pair.b.start();
    pair.limit_resync(RESUME);
    pair.assert_level(&survivors);

    pair.b.kill();
    copy_dir(&backup, &data_dir(&pair.b));
    pair.b.start();
    pair.wait_for("diverged");
    resolve(&pair.a, "a", &[]).ok();
    pair.assert_level(&survivors);
    lost.assert_in(&mut open_copy(&pair.a, &copy_of(&pair.a, "b")), "the copy");
}

#[test]
fn a_clone_of_a_nodes_directory_is_refused_as_its_peer() {
    let pair = depot().start();
    let mut record = Record::written(&pair.a, 0..100);
    pair.b.stop();
    pair.a.stop();
    // Someone "seeds" b with a copy of a's data, keeping b's configuration and key.
    copy_dir(&data_dir(&pair.a), &data_dir(&pair.b));
    assert!(pair.b.try_start().is_err(), "a's data was accepted under b's name");

    // So they copy the rest too, and put the addresses right.
    pair.b.wipe();
    copy_dir(&pair.a.settings.dir, &pair.b.settings.dir);
    let twinvol_rig::Settings { listen, peer, nbd, .. } = &pair.b.settings;
    pair.b.configure(&format!("listen = '{listen}'\npeer = '{peer}'\nnbd = '{nbd}'"));
    pair.start();
    record.write(&pair.a, 0..10);
    for node in pair.nodes() {
        assert_eq!(wait_for_problem(node, "a copy of this one")["state"], "separated");
    }
    record.assert_on(&pair.a);
    assert_eq!(pair.resync_bytes(), 0);
}

/// `b`'s whole directory is restored over the files that are there, and it starts without `a`.
fn is_recognised_when_copied_over(restore: impl Fn(&std::path::Path, &std::path::Path)) {
    let pair = depot().config("peer_search = '100ms'").start();
    let mut record = Record::written(&pair.b, 0..100);
    let backup = back_up(&pair);
    record.write(&pair.b, 0..100);
    pair.nodes().iter().for_each(|node| node.stop());
    restore(&backup, &pair.b.settings.dir);
    // The node's own writes at the first start must not make it forget.
    for _ in 0..2 {
        pair.b.start();
        assert_critical(&pair.b, "OLD_DISK");
        // An old version would panic.
        assert!(record.try_read(&mut pair.b.client(), 0..100, "b").is_err());
        pair.b.stop();
    }
    pair.start();
    pair.assert_level(&record);

    pair.nodes().iter().for_each(|node| node.stop());
    pair.b.start();
    record.assert_on(&pair.b);
}

#[test]
fn a_backup_that_is_copied_over_the_old_files_is_recognised() {
    is_recognised_when_copied_over(copy_dir);
}

#[test]
fn a_backup_that_is_copied_without_its_times_is_recognised() {
    is_recognised_when_copied_over(|from, to| {
        tool("cp", &["--recursive", &format!("{}/.", text(from)), text(to)]);
    });
}

/// K16.
#[test]
fn a_backup_is_recognised_on_a_file_system_without_birth_times() {
    wait_for_turn();
    let disk = Mount::without_birth_times();
    let data = disk.join("data");
    let depot = depot().config("peer_search = '100ms'");
    let pair = crate::failed_disk::with_data_in(depot, Side::B, &data);
    let mut record = Record::written(&pair.b, 0..10);
    let places = [(&data, "data"), (&pair.b.settings.dir, "directory")];
    pair.nodes().iter().for_each(|node| node.stop());
    places.iter().for_each(|(place, backup)| copy_dir(place, &pair.scratch().join(backup)));
    pair.b.start();
    record.write(&pair.b, 0..10);
    pair.b.stop();
    std::thread::sleep(A_WHILE);
    places.iter().for_each(|(place, backup)| copy_dir(&pair.scratch().join(backup), place));
    pair.b.start();
    assert_critical(&pair.b, "OLD_DISK");
}

/// That release recorded no home on a `disk` without birth times. Nor does this one, while it sees no seal.
fn stopped_as_by_0_2_0(disk: &Mount) -> (Pair, Record) {
    let (data, unsealed) = (disk.join("data"), disk.join("unsealed"));
    let pair = depot().config("peer_search = '100ms'").init();
    put_data_in(&pair.b, &data);
    pair.b.start();
    pair.b.stop();
    put_data_in(&pair.b, &unsealed);
    store_files().for_each(|name| symlink(data.join(name), unsealed.join(name)).unwrap());
    pair.start();
    pair.wait_for("connected");
    let record = Record::written(&pair.b, 0..10);
    pair.nodes().iter().for_each(|node| node.stop());
    put_data_in(&pair.b, &data);
    (pair, record)
}

/// K30.
#[test]
#[should_panic = "files are copies"]
fn without_birth_times_a_chmod_before_the_upgrade_is_no_restore() {
    wait_for_turn();
    let disk = Mount::without_birth_times();
    let (pair, record) = stopped_as_by_0_2_0(&disk);
    std::thread::sleep(A_WHILE);
    twinvol_rig::run(pair.b.command("chmod").args(["-R", "u+r"]).arg(disk.join("data"))).ok();
    let export = pair.b.run("export", &[text(&pair.scratch().join("image")), "--cold"]);
    pair.start();
    pair.assert_level(&record);
    export.ok();
}

/// T143.
#[test]
fn without_birth_times_a_backup_from_0_2_0_is_recognised_and_an_upgrade_is_no_restore() {
    wait_for_turn();
    let disk = Mount::without_birth_times();
    let ((pair, mut record), data) = (stopped_as_by_0_2_0(&disk), disk.join("data"));
    let places = [(&data, "data"), (&pair.b.settings.dir, "directory")];
    places.iter().for_each(|(place, backup)| copy_dir(place, &pair.scratch().join(backup)));
    pair.b.start();
    record.write(&pair.b, 0..10);
    pair.b.stop();
    std::thread::sleep(A_WHILE);
    places.iter().for_each(|(place, backup)| copy_dir(&pair.scratch().join(backup), place));
    for _ in 0..2 {
        let refusal = pair.b.run("export", &[text(&pair.scratch().join("image"))]).refused();
        assert!(refusal.contains("files are copies"), "{refusal}");
        pair.b.start();
        assert_critical(&pair.b, "OLD_DISK");
        pair.b.stop();
    }
}

fn written_files() -> impl Iterator<Item = String> {
    std::iter::once("memo".into()).chain(store_files().map(|name| format!("data/{name}")))
}

/// One write changes no other file of the store, so `rsync --inplace` would skip those.
#[test]
fn a_restore_that_has_touched_only_the_log_is_recognised() {
    for keeps_times in [true, false] {
        let pair = depot().config("peer_search = '100ms'").start();
        let record = Record::written(&pair.b, 0..100);
        pair.nodes().iter().for_each(|node| node.kill());
        std::thread::sleep(A_WHILE);
        let restore = match keeps_times {
            true => "touch -m --date=yesterday data/log",
            false => "touch data/log; chmod u+r memo memo-stamp",
        };
        tool("sh", &["-ec", &format!("cd $0; {restore}"), text(&pair.b.settings.dir)]);
        pair.b.start();
        assert_critical(&pair.b, "OLD_DISK");
        pair.a.start();
        pair.assert_level(&record);
    }
}

/// As `rsync --archive --inplace` does.
#[test]
fn a_restore_of_only_the_files_that_differ_is_recognised() {
    is_recognised_when_copied_over(|from, to| {
        tool("touch", &["--date=yesterday", text(&from.join("data/blocks"))]);
        for name in written_files() {
            tool("cp", &["--archive", text(&from.join(&name)), text(&to.join(&name))]);
        }
    });
}

/// As `rsync --recursive --inplace` does.
pub(crate) fn write_over(from: &std::path::Path, to: &std::path::Path) {
    std::thread::sleep(A_WHILE);
    for name in written_files() {
        tool("cp", &[text(&from.join(&name)), text(&to.join(&name))]);
    }
}

/// A file that changes within a second of a save passes for that save's.
pub(crate) const A_WHILE: Duration = Duration::from_millis(1100);

#[test]
fn a_restore_of_only_the_files_that_differ_without_their_times_is_recognised() {
    is_recognised_when_copied_over(write_over);
}

#[test]
fn a_restore_that_keeps_only_the_memos_times_is_recognised() {
    is_recognised_when_copied_over(|from, to| {
        write_over(from, to);
        tool("cp", &["--archive", text(&from.join("memo")), text(&to.join("memo"))]);
    });
}

#[test]
fn a_server_that_is_written_over_is_a_loss_beside_a_node_that_was_down() {
    for has_new_disk in [false, true] {
        let pair = depot().config("peer_search = '100ms'").start();
        let record = Record::written(&pair.b, 0..10);
        pair.nodes().iter().for_each(|node| node.stop());
        let (backup, dir) = (pair.scratch().join("backup"), &pair.b.settings.dir);
        copy_dir(dir, &backup);
        pair.b.start();
        Record::written(&pair.b, 0..10);
        pair.b.kill();
        if has_new_disk {
            std::thread::sleep(A_WHILE);
            tool("cp", &["--archive", text(&backup.join("memo")), text(dir)]);
            fs::remove_dir_all(data_dir(&pair.b)).unwrap();
        } else {
            write_over(&backup, dir);
        }
        // Its own saves must not make it forget.
        pair.b.start();
        wait_for_rest(&pair.b);
        pair.b.stop();
        pair.start();
        pair.wait_for("connected");
        pair.nodes().iter().for_each(|node| assert_critical(node, "WRITES_LOST"));
        pair.a.run("accept", &["--yes"]).ok();
        pair.assert_level(&record);
    }
}

/// `b` is backed up, and sells alone. After `restore`, both nodes must report that those sales are gone.
fn is_reported(pair: &Pair, restore: impl Fn(&std::path::Path, &std::path::Path)) {
    Record::written(&pair.b, 0..10);
    pair.nodes().iter().for_each(|node| node.stop());
    let (backup, dir) = (pair.scratch().join("backup"), &pair.b.settings.dir);
    tool("cp", &["--archive", "--dereference", text(dir), text(&backup)]);
    pair.b.start();
    Record::written(&pair.b, 0..10);
    pair.b.kill();
    restore(&backup, dir);
    pair.start();
    pair.wait_for("connected");
    pair.nodes().iter().for_each(|node| assert_critical(node, "WRITES_LOST"));
}

/// N149. The memo has a disk of its own, and not even a reboot hints at the power loss.
#[test]
fn a_server_that_is_written_over_after_a_power_loss_without_its_stamp_is_a_loss() {
    let disk = UnbackedDisk::new();
    let pair = with_the_memo_at(&disk.join("memo"));
    // Or the power loss would leave the new stamp empty.
    tool("sync", &["--file-system", text(&disk.join("memo"))]);
    is_reported(&pair, |from, to| {
        disk.lose_power();
        write_over(from, to);
    });
}

#[test]
fn a_restore_that_keeps_only_the_stamps_time_is_found_out() {
    is_reported(&depot().config("peer_search = '100ms'").start(), |from, to| {
        write_over(from, to);
        tool("cp", &["--archive", text(&from.join("memo-stamp")), text(to)]);
    });
}

/// `b`'s memo is in that `place`, behind a link.
fn with_the_memo_at(place: &std::path::Path) -> Pair {
    let pair = depot().config("peer_search = '100ms'").start();
    pair.b.move_memo_to(place);
    pair.wait_for("connected");
    pair
}

/// Each start of the service has mounts of its own, of the same file system. A bind stands for those.
#[test]
fn a_stamp_still_counts_under_another_mount_of_a_file_system_that_has_stayed_mounted() {
    for make in [Mount::small, Mount::small_xfs, Mount::small_btrfs] {
        let disk = make(320 * MIB);
        let pair = with_the_memo_at(&disk.join("memo"));
        pair.a.stop();
        let record = Record::written(&pair.b, 0..10);
        pair.b.kill();
        std::thread::sleep(A_WHILE);
        fs::write(disk.join("memo"), fs::read(disk.join("memo")).unwrap()).unwrap();
        let (bound, memo) = (disk.bind(), pair.b.settings.dir.join("memo"));
        fs::remove_file(&memo).unwrap();
        std::os::unix::fs::symlink(bound.join("memo"), memo).unwrap();
        pair.start();
        pair.assert_level(&record);
        assert_eq!(pair.a.status()["losses"].to_string(), "[]");
        pair.b.stop();
    }
}

#[test]
fn a_restore_that_keeps_only_the_times_of_the_memo_and_the_stamp_is_recognised() {
    is_recognised_when_copied_over(|from, to| {
        write_over(from, to);
        for name in ["memo", "memo-stamp"] {
            tool("cp", &["--archive", text(&from.join(name)), text(to)]);
        }
    });
}

/// `b` sells alone, and loses power with that word in its stamp. The new time of the memo's file has reached
/// the disk, and the new slot has not. Returns `b` in its next boot.
fn lose_power_within_a_save(pair: &Pair, record: &mut Record, stamp_says: &str) -> Node {
    pair.a.stop();
    record.write(&pair.b, 0..10);
    let stamp = pair.b.settings.dir.join("memo-stamp");
    twinvol_rig::wait_until("the stamp says so", || {
        pair.b.resume();
        match stamp_says {
            "exact\n" => wait_for_rest(&pair.b),
            _ => (0..10).for_each(|block| record.write(&pair.b, [block])),
        }
        pair.b.pause() && fs::read_to_string(&stamp).unwrap().contains(stamp_says)
    });
    pair.b.kill();
    std::thread::sleep(A_WHILE);
    let memo = pair.b.settings.dir.join("memo");
    fs::write(&memo, fs::read(&memo).unwrap()).unwrap();

    let [boot, binary] = ["boot", "rebooted"].map(|name| pair.scratch().join(name));
    fs::write(&boot, "00000000-0000-4000-8000-000000000000\n").unwrap();
    let bind = format!("mount --bind {} /proc/sys/kernel/random/boot_id", text(&boot));
    let script =
        format!("#!/bin/sh\nexec unshare -m sh -ec '{bind}; exec \"$@\"' - {BINARY} \"$@\"");
    // By another process, or a thread that forks meanwhile would keep it open for writing.
    tool("sh", &["-ec", "echo \"$1\" >$0; chmod +x $0", text(&binary), &script]);
    let rebooted = Node::new(twinvol_rig::Settings { binary, ..pair.b.settings.clone() });
    rebooted.start();
    rebooted
}

/// Q3. A restore of the memo leaves just these files, so the node must not sell alone.
#[test]
fn a_power_loss_within_a_late_save_in_a_burst_passes_for_a_restore() {
    let pair = depot().config("peer_search = '100ms'").start();
    let mut record = Record::written(&pair.b, 0..10);
    let rebooted = lose_power_within_a_save(&pair, &mut record, "trail\n");
    assert_critical(&rebooted, "OLD_DISK");
    pair.a.start();
    rebooted.wait_for("connected");
    record.assert_on(&pair.a);
}

/// N172. A save that comes a second after the last one follows a lull.
#[test]
fn a_power_loss_within_a_save_of_the_memo_is_no_restore() {
    let pair = depot().config("peer_search = '100ms'").start();
    let mut record = Record::written(&pair.b, 0..10);
    let rebooted = lose_power_within_a_save(&pair, &mut record, "exact\n");
    record.write(&rebooted, 5..15);
    pair.a.start();
    rebooted.wait_for("connected");
    record.assert_on(&pair.a);
    assert_eq!(pair.a.status()["losses"].to_string(), "[]");
}

/// `b` sells alone, rests and is stopped. After `command` in its directory, it must sell alone again.
fn sells_on_after(command: &str) -> (Pair, Record) {
    let pair = depot().config("peer_search = '100ms'").start();
    let mut record = Record::written(&pair.b, 0..10);
    pair.a.stop();
    record.write(&pair.b, 0..10);
    wait_for_rest(&pair.b);
    std::thread::sleep(2 * A_WHILE);
    pair.b.stop();
    std::thread::sleep(A_WHILE);
    tool("sh", &["-ec", &format!("cd $0; {command}"), text(&pair.b.settings.dir)]);
    pair.b.start();
    record.write(&pair.b, 5..15);
    (pair, record)
}

/// N173.
#[test]
fn a_stopped_nodes_memo_that_is_touched_alone_is_no_backup() {
    let (pair, record) = sells_on_after("chmod u+r memo; ln memo link; rm link");
    pair.a.start();
    pair.assert_level(&record);
    assert_eq!(pair.a.status()["losses"].to_string(), "[]");
}

#[test]
fn a_memo_that_is_touched_with_its_stamp_or_moved_does_not_stop_the_sales() {
    sells_on_after("chmod u+r memo memo-stamp");
    sells_on_after("mkdir moved; mv memo moved; ln -s moved/memo .");
}

/// N173: the stamp that stayed behind the link tells.
#[test]
fn a_moved_memo_is_no_loss_beside_a_node_that_was_down() {
    let (pair, record) = sells_on_after("mkdir moved; mv memo moved; ln -s moved/memo .");
    pair.a.start();
    pair.wait_for("connected");
    record.assert_on(&pair.a);
    let has_loss = || pair.nodes().iter().any(|node| !node.status()["losses"][0].is_null());
    assert!(!twinvol_rig::within(twinvol_rig::PATIENCE, has_loss), "a loss is reported");
}

/// N174.
#[test]
fn files_that_are_touched_under_a_running_node_are_no_backup_after_a_power_loss() {
    let disk = UnbackedDisk::new();
    let pair = depot().config("peer_search = '100ms'").start();
    let mut record = Record::written(&pair.b, 0..10);
    pair.b.stop();
    fs::remove_dir_all(data_dir(&pair.b)).unwrap();
    fs::create_dir(disk.join("data")).unwrap();
    std::os::unix::fs::symlink(disk.join("data"), data_dir(&pair.b)).unwrap();
    pair.b.start();
    pair.assert_level(&record);
    pair.a.stop();
    record.write(&pair.b, 0..10);
    wait_for_rest(&pair.b);
    std::thread::sleep(A_WHILE);
    let syncs = pair.b.count("disk_syncs_total");
    tool("chmod", &["u+r", text(&disk.join("data/seal"))]);
    twinvol_rig::wait_until("it has recorded that", || pair.b.count("disk_syncs_total") > syncs);
    // Each node looks once a second, and then writes that down.
    std::thread::sleep(Duration::from_secs(4));
    pair.b.kill();
    disk.lose_power();
    pair.b.start();
    record.write(&pair.b, 5..15);
    pair.a.start();
    pair.assert_level(&record);
    assert_eq!(pair.a.status()["losses"].to_string(), "[]");
}

/// A write that fails on a full btrfs leaves the file its bytes and a new time. So, in effect, does
/// one that lands after a stall, when the daemon has ended.
#[test]
fn a_memo_whose_last_write_failed_or_landed_late_is_no_backup() {
    let pair = depot().config("peer_search = '100ms'").start();
    let mut record = Record::written(&pair.b, 0..10);
    pair.a.stop();
    record.write(&pair.b, 0..10);
    pair.b.kill();
    std::thread::sleep(A_WHILE);
    let memo = pair.b.settings.dir.join("memo");
    fs::write(&memo, fs::read(&memo).unwrap()).unwrap();
    pair.b.start();
    record.write(&pair.b, 5..15);
    pair.a.start();
    pair.assert_level(&record);
    assert_eq!(pair.a.status()["losses"].to_string(), "[]");
}

#[test]
fn a_memo_that_is_touched_under_a_running_node_is_no_backup() {
    let pair = depot().start();
    let record = Record::written(&pair.a, 0..10);
    for node in pair.nodes() {
        wait_for_rest(node);
        std::thread::sleep(A_WHILE);
        let memo = node.settings.dir.join("memo");
        let before = fs::read(&memo).unwrap();
        // A touch within a second of a late save needs no other, so one is not enough.
        twinvol_rig::wait_until("another save", || {
            tool("touch", &[text(&memo)]);
            twinvol_rig::within(2 * A_WHILE, || fs::read(&memo).unwrap() != before)
        });
    }
    pair.nodes().iter().for_each(|node| node.kill());
    pair.start();
    pair.assert_level(&record);
    assert_eq!(pair.a.status()["losses"].to_string(), "[]");
}

fn message(node: &twinvol_rig::Node, id: &str) -> String {
    assert_critical(node, id);
    let findings = node.status()["findings"].take();
    let found = findings.as_array().unwrap().iter().find(|it| it["id"] == id);
    found.map(|it| it["message"].to_string()).unwrap_or_default()
}

fn status_text(node: &twinvol_rig::Node) -> String {
    Vec::from_iter(node.run("status", &[]).ok().split_whitespace()).join(" ")
}

#[test]
fn a_restored_loser_says_that_it_serves_nothing_and_resolve_names_the_old_disk() {
    let pair = Servers::start(depot().config("peer_search = '100ms'"));
    let [mut record, _] = diverge_by_turns(&pair, 0..10, 10..20);
    pair.wait_for_replicas();
    let backup = pair.data_disk(twinvol_rig::Side::B).backup();
    resolve(&pair.a, "a", &[]).ok();
    pair.wait_for("connected");
    record.write(&pair.b, 20..30);
    pair.b.kill();
    pair.data_disk(twinvol_rig::Side::B).restore(backup).unwrap();
    pair.b.start();
    pair.wait_for("diverged");

    assert_mentions(&message(&pair.b, "OLD_DISK"), "--winner a");
    for node in pair.nodes() {
        let status = status_text(node);
        assert!(!status.contains("still take writes"), "{status}");
        assert_mentions(&status, "serves nothing");
    }
    let plan = |winner| pair.a.run("resolve", &["--winner", winner, "--dry-run"]).ok();
    assert_mentions(&plan("b"), "is an old one");
    assert!(!plan("a").contains("is an old one"));
    resolve(&pair.a, "a", &[]).ok();
    pair.assert_level(&record);
}

#[test]
fn a_server_that_is_rebuilt_with_an_empty_data_disk_is_a_loss_beside_a_node_that_was_down() {
    for is_rebuilt in [false, true] {
        let pair = depot().start();
        let record = Record::written(&pair.b, 0..10);
        pair.nodes().iter().for_each(|node| node.stop());
        if is_rebuilt {
            let backup = pair.scratch().join("backup");
            copy_dir(&pair.b.settings.dir, &backup);
            pair.b.start();
            Record::written(&pair.b, 0..10);
            pair.b.kill();
            pair.b.wipe();
            copy_dir(&backup, &pair.b.settings.dir);
        }
        fs::remove_dir_all(data_dir(&pair.b)).unwrap();
        pair.start();
        pair.wait_for("connected");
        if is_rebuilt {
            pair.nodes().iter().for_each(|node| assert_critical(node, "WRITES_LOST"));
            pair.a.run("accept", &["--yes"]).ok();
        } else {
            assert_eq!(pair.a.status()["losses"].to_string(), "[]");
        }
        pair.assert_level(&record);
    }
}

#[test]
fn files_that_are_touched_under_a_running_node_are_no_backup() {
    let pair = depot().start();
    let record = Record::written(&pair.a, 0..10);
    for node in pair.nodes() {
        tool("chmod", &["--recursive", "u+r", text(&data_dir(node))]);
        wait_for_rest(node);
    }
    // Each node looks once a second, and then writes that down.
    std::thread::sleep(Duration::from_secs(4));
    Record::written(&pair.a, 10..11);
    pair.nodes().iter().for_each(|node| node.kill());
    pair.start();
    pair.assert_level(&record);
}

#[test]
fn touched_files_are_no_backup_if_both_nodes_are_stopped_at_once() {
    let pair = depot().start();
    let record = Record::written(&pair.a, 0..10);
    pair.nodes().iter().for_each(|node| wait_for_rest(node));
    std::thread::sleep(A_WHILE);
    for node in pair.nodes() {
        tool("chmod", &["--recursive", "u+r", text(&node.settings.dir)]);
        node.stop();
    }
    pair.start();
    pair.assert_level(&record);
    assert_healthy(&pair);
}

#[test]
fn whichever_file_is_touched_last_before_a_stop_is_no_backup() {
    let pair = depot().start();
    let record = Record::written(&pair.a, 0..10);
    for file in fs::read_dir(data_dir(&pair.a)).unwrap() {
        let file = file.unwrap().path();
        wait_for_rest(&pair.a);
        // Its times are left as by a `chmod` long after the last write.
        tool("touch", &["-m", "--date=1 hour ago", text(&file)]);
        pair.nodes().iter().for_each(|node| node.stop());
        pair.start();
        pair.assert_level(&record);
        assert_healthy(&pair);
    }
}

#[test]
fn an_idle_nodes_blocks_file_that_is_touched_alone_is_no_backup() {
    let pair = depot().start();
    let record = Record::written(&pair.a, 0..10);
    for node in pair.nodes() {
        wait_for_rest(node);
        // The file's times are left as by a `chmod` long after the last write.
        let (blocks, syncs) = (data_dir(node).join("blocks"), node.count("disk_syncs_total"));
        tool("touch", &["-m", "--date=1 hour ago", text(&blocks)]);
        twinvol_rig::wait_until("it has recorded that", || node.count("disk_syncs_total") > syncs);
    }
    pair.nodes().iter().for_each(|node| wait_for_rest(node));
    let seals = || pair.nodes().map(|node| fs::metadata(data_dir(node).join("seal")).unwrap());
    let times = || seals().map(|seal| seal.modified().unwrap());
    let before = times();
    assert!(!twinvol_rig::within(Duration::from_millis(2500), || times() != before), "no rest");
    pair.nodes().iter().for_each(|node| node.kill());
    pair.start();
    pair.assert_level(&record);
    assert_healthy(&pair);
}

#[test]
fn two_servers_that_are_copied_back_wait_for_an_operator() {
    let pair = depot().start();
    let record = Record::written(&pair.a, 0..10);
    pair.nodes().iter().for_each(|node| node.stop());
    let backups = ["a.backup", "b.backup"].map(|name| pair.scratch().join(name));
    let nodes = || pair.nodes().into_iter().zip(&backups);
    nodes().for_each(|(node, backup)| copy_dir(&node.settings.dir, backup));
    pair.start();
    pair.wait_for("connected");
    Record::written(&pair.a, 0..10);
    pair.nodes().iter().for_each(|node| node.stop());
    for (node, backup) in nodes() {
        node.wipe();
        copy_dir(backup, &node.settings.dir);
    }
    pair.start();

    for node in pair.nodes() {
        wait_for_problem(node, "run `twinvol accept` on a");
        assert_critical(node, "WRITES_LOST");
    }
    pair.a.run("accept", &["--yes"]).ok();
    pair.assert_level(&record);
}

#[test]
fn after_both_disks_are_restored_the_advice_names_the_node_to_accept_on() {
    use twinvol_rig::Side::{A, B};
    let pair = Servers::start(depot().config("peer_search = '100ms'"));
    let mut record = Record::written(&pair.a, 0..10);
    wait_for_rest(&pair.a);
    let earlier = pair.data_disk(A).backup();
    record.write(&pair.a, 10..20);
    wait_for_rest(&pair.b);
    let later = pair.data_disk(B).backup();
    pair.nodes().iter().for_each(|node| _ = Record::written(node, 20..30));
    pair.nodes().iter().for_each(|node| node.kill());
    pair.data_disk(A).restore(earlier).unwrap();
    pair.data_disk(B).restore(later).unwrap();
    Pair::start(&pair);

    let advises_b = |node| wait_for_problem(node, "run `twinvol accept` on b");
    pair.nodes().into_iter().for_each(|node| _ = advises_b(node));
    assert_mentions(&message(&pair.a, "OLD_DISK"), "serves nothing");
    // An operator who tries the other node first is still told the way out.
    pair.a.run("accept", &["--yes"]).ok();
    advises_b(&pair.a);
    pair.b.run("accept", &["--yes"]).ok();
    pair.assert_level(&record);
}
