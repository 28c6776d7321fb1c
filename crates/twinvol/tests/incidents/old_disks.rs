//! Disks that are empty, restored from a backup, or cloned.

use std::path::PathBuf;
use std::time::Duration;

use twinvol_rig::{Node, Pair, Side};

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
    // A copy of an idle, running node's files is what a snapshot of its disk would be.
    let snapshot = |pair: &Pair| {
        let backup = pair.scratch().join("snapshot");
        copy_dir(&pair.b.settings.dir, &backup);
        backup
    };
    restored_after(snapshot, |_, _| ());
}

#[test]
fn a_backup_from_one_generation_back_is_recognised() {
    restored_after(back_up, |_, _| ());
}

#[test]
fn a_backup_from_beyond_the_history_is_recognised() {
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
fn a_restore_of_only_some_files_is_refused_or_recognised() {
    for files in [&["blocks"][..], &["checkpoint-a", "checkpoint-b"]] {
        let pair = depot().start();
        let mut record = Record::written(&pair.a, 0..1000);
        let backup = back_up(&pair);
        // More commits than the ring holds, so that the checkpoint moves on too.
        (0..3000).for_each(|n| record.write(&pair.a, [n % 500]));
        pair.b.stop();
        for name in files {
            let (old, new) = (backup.join("data").join(name), data_dir(&pair.b).join(name));
            std::fs::copy(old, new).unwrap();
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

struct LastSale {
    pair: Pair,
    /// Of `a`'s directory, from just before the sale.
    snapshot: PathBuf,
    before: Record,
    after: Record,
}

/// `a` acknowledges a sale of block 7 just after a cut, so `b` never hears that `a` has it.
fn last_sale_before_a_cut(disk: &mut FaultyDisk) -> LastSale {
    let config = "link_timeout = '4s'\ndisk_timeout = '60s'\npeer_search = '0s'";
    let pair = depot().dir(Side::A, disk.join("a")).cuttable().config(config).start();
    let before = Record::written(&pair.a, 0..100);
    let is_at_rest = |node: &Node| {
        let syncs = node.count("disk_syncs_total");
        !twinvol_rig::within(Duration::from_millis(500), || node.count("disk_syncs_total") > syncs)
    };
    twinvol_rig::wait_until("both disks rest", || pair.nodes().into_iter().all(is_at_rest));
    let snapshot = pair.scratch().join("snapshot");
    copy_dir(&pair.a.settings.dir, &snapshot);

    let (mut after, syncs) = (before.clone(), pair.b.count("disk_syncs_total"));
    std::thread::scope(|scope| {
        let _hang = disk.hang();
        scope.spawn(|| after.write(&pair.a, [7]));
        twinvol_rig::wait_until("b has the sale", || {
            pair.b.count("disk_syncs_total") > syncs && is_at_rest(&pair.b)
        });
        pair.link().cut();
    });
    assert_eq!(pair.a.count("changed_blocks"), 0, "the sale was acknowledged alone");
    pair.a.kill();
    pair.b.wait_for("separated");
    LastSale { pair, snapshot, before, after }
}

#[test]
fn copied_files_that_lack_only_the_last_sale_are_recognised() {
    wait_for_turn();
    let mut disk = FaultyDisk::new();
    let LastSale { pair, snapshot, mut before, after } = last_sale_before_a_cut(&mut disk);
    restore(&pair.a, &snapshot);
    before.write(&pair.a, [8]);
    pair.rejoin("diverged");
    after.assert_on(&pair.b);
    before.assert_on(&pair.a);
}

#[test]
fn a_rollback_that_passes_for_a_crash_leaves_the_last_sale_in_a_doubt_copy() {
    wait_for_turn();
    let mut disk = FaultyDisk::new();
    let LastSale { pair, snapshot, mut before, after } = last_sale_before_a_cut(&mut disk);
    // Into the same files, as when a disk is rolled back.
    copy_dir(&snapshot.join("data"), &data_dir(&pair.a));
    pair.a.start();
    before.write(&pair.a, [8]);
    pair.link().heal();
    pair.assert_level(&before);
    assert!(pair.b.copies().is_empty());

    let id = copy_id(&pair.b.status()["doubt_copies"][0]).to_owned();
    assert_mentions(&pair.b.run("status", &[]).ok(), &id);
    let export = |name: &str| {
        let image = pair.scratch().join(name);
        pair.b.run("export", &["--copy", &id, text(&image)]).ok();
        after.part(7..8).assert_in_image(&image);
    };
    export("running");
    pair.b.kill();
    export("stopped");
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
    lost.assert_in(&mut open_copy(&pair.a, &pair.a.copies()[0]), "the copy");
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
