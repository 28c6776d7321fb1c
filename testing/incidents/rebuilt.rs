//! What is reported when a server comes back new, and when only its data disk does.

use serde_json::json;
use twinvol_rig::Side;

use crate::audit::{assert_one, root_for, settled, sudo};
use crate::support::*;

#[test]
fn a_seller_that_is_destroyed_in_a_cut_is_reported_while_the_survivor_sells_and_backs_up() {
    for survivor_restarts in [false, true] {
        let mut pair = depot().size_bytes(64 * MIB).cuttable().start();
        let mut sales = Record::written(&pair.a, 0..10);
        let image = pair.scratch().join("nightly.img");
        pair.b.run("export", &[text(&image)]).ok();
        pair.separate();
        Record::written(&pair.a, 10..20);
        pair.replace_disk(Side::A);
        sales.write(&pair.b, 20..30);
        if survivor_restarts {
            pair.b.kill();
            pair.b.start();
        }
        pair.link().heal();
        pair.a.start();
        pair.assert_level(&sales);
        for node in pair.nodes() {
            assert_critical(node, "WRITES_MAY_BE_LOST");
            let status = node.status();
            assert_eq!(status["losses"], json!([]));
            assert_eq!(status["possible_losses"][0]["node"], "a");
            let shown = node.run("status", &[]).ok();
            assert_mentions(&shown, "anything that a wrote alone since");
            assert_mentions(&shown, "runbook.md#a-possible-loss\n");
        }
        assert!(crate::runbook::RUNBOOK.contains("# A possible loss\n"));

        sales.write(&pair.b, 30..40);
        pair.b.run("export", &[text(&image), "--overwrite"]).ok();
        sales.assert_in_image(&image);

        sudo(&pair.b, "alice", "accept", &[]);
        let accepted = json!({ "asker": root_for("alice", "b"), "writer": "a" });
        assert_one(&settled(&pair.b), "accept_possible_loss", accepted);
        assert_healthy(&pair);
        for node in pair.nodes() {
            assert_one(&settled(node), "possible_loss", json!({ "writer": "a" }));
        }
    }
}

/// The backup has all that the two ever shared, so only its copied files give it away.
#[test]
fn a_server_that_is_copied_back_from_the_middle_of_a_cut_is_a_possible_loss() {
    let pair = depot().cuttable().start();
    pair.separate();
    let sales = Record::written(&pair.a, 0..10);
    let backup = snapshot(&pair, &pair.a);
    Record::written(&pair.a, 10..20);
    restore(&pair.a, &backup);
    pair.link().heal();
    pair.assert_level(&sales);
    pair.nodes().iter().for_each(|node| assert_critical(node, "WRITES_MAY_BE_LOST"));
}

/// Moving its files would have left the same. A snapshot of the memo's disk leaves no trace at all.
#[test]
fn a_standby_that_left_idle_sold_in_a_cut_and_was_copied_back_is_a_possible_loss() {
    for memo_is_copied in [true, false] {
        let pair = depot().cuttable().config("peer_search = '100ms'").start();
        let mut sales = Record::written(&pair.a, 0..10);
        let backup = pair.scratch().join("backup");
        pair.b.stop();
        pair.a.wait_for("separated");
        copy_dir(&pair.b.settings.dir, &backup);
        pair.link().cut();
        pair.b.start();
        Record::written(&pair.b, 10..20);
        if memo_is_copied {
            restore(&pair.b, &backup);
        } else {
            pair.b.kill();
            roll_back_memo(&pair.b, &backup.join("memo"));
            std::fs::remove_dir_all(data_dir(&pair.b)).unwrap();
            copy_dir(&backup.join("data"), &data_dir(&pair.b));
            pair.b.start();
        }
        pair.link().heal();
        pair.assert_level(&sales);
        pair.nodes().iter().for_each(|node| assert_critical(node, "WRITES_MAY_BE_LOST"));
        sales.write(&pair.a, 20..30);
        pair.a.run("accept", &["--yes"]).ok();
        assert_healthy(&pair);
    }
}

/// `b` is killed under load until a write has reached only `a`, which no reply and no watermark names.
#[test]
fn a_write_that_was_in_flight_at_a_crash_does_not_make_a_new_data_disk_a_loss() {
    let pair = depot().config("peer_search = '100ms'").start();
    let mut sales = Record::written(&pair.b, 0..10);
    let has_resynced = (0..100).any(|_| {
        let load = Load::start(&pair.b, &sales, 100..1000);
        load.assert_advancing();
        pair.b.kill();
        load.finish_interrupted(&mut sales);
        pair.b.start();
        pair.wait_for("connected");
        pair.b.status()["resync_bytes_received_total"] != 0
    });
    assert!(has_resynced, "no kill left a write in flight");
    sales.write(&pair.b, 10..20);
    pair.nodes().iter().for_each(|node| node.kill());
    for file in std::fs::read_dir(data_dir(&pair.a)).unwrap() {
        std::fs::remove_file(file.unwrap().path()).unwrap();
    }
    pair.b.start();
    sales.write(&pair.b, 20..30);
    pair.a.start();
    pair.assert_level(&sales);
    for status in pair.nodes().map(|node| node.status()) {
        assert_eq!([&status["losses"], &status["possible_losses"]], [&json!([]); 2]);
    }
}
