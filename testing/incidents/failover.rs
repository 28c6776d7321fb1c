//! Every block can be right, and sales still vanish. These are the ways in which they once did.

use std::collections::BTreeSet;
use std::fs;
use std::ops::Range;
use std::time::Duration;

use serde_json::{Value, json};
use twinvol_rig::nbd::{Request, errno};
use twinvol_rig::{Node, PATIENCE, Pair, Side, run};

use crate::audit::{assert_one, root_for, settled, sudo};
use crate::support::*;

const SIZE: u64 = 64 * MIB;

/// A default `init` and then `mkfs`, on `a`, which has sold tickets 0 to 99.
fn office_on_a() -> (Pair, Office) {
    let pair = depot().size_bytes(SIZE).cuttable().start();
    let office = Office::found(&pair.a.uri(), &(0..SIZE));
    office.sell(0..100);
    (pair, office)
}

#[track_caller]
fn assert_sales(pair: &Pair, uri: &twinvol_rig::nbd::Uri, sold: &[Range<u32>]) {
    let found = sales_on(uri, &pair.scratch().join("audit.img"));
    assert_eq!(found, BTreeSet::from_iter(sold.iter().cloned().flatten()));
}

/// `status` sends the operator to a section of the runbook, which must exist.
#[track_caller]
fn assert_sent_to(node: &Node, heading: &str) {
    let anchor = heading.to_lowercase().replace(' ', "-");
    assert_mentions(&node.run("status", &[]).ok(), &format!("runbook.md#{anchor}\n"));
    assert!(crate::runbook::RUNBOOK.contains(&format!("# {heading}\n")), "{heading}");
}

/// During a cut, `b` mounts, sells tickets 1000 to 1099, and unmounts. `a` has all of that on its
/// disk by the end, and its own mount has been idle throughout.
fn sales_on_b_beside_an_idle_mount() -> (Pair, Office) {
    let (pair, idle) = office_on_a();
    tool("sync", &["--file-system", text(&idle.database())]);
    pair.separate();
    Office::open(&pair.b.uri()).sell(1000..1100);
    pair.link().heal();
    pair.b.wait_until("its sales are on both disks", PATIENCE, |status| {
        status["state"] != "separated" && status["unmirrored_blocks"] == 0
    });
    (pair, idle)
}

#[test]
fn an_idle_mount_that_wakes_after_a_resync_does_not_destroy_what_the_other_side_sold() {
    let (pair, idle) = sales_on_b_beside_an_idle_mount();
    pair.nodes().iter().for_each(|node| assert_critical(node, "SWITCH_WAITS"));
    assert_sent_to(&pair.a, "The switch waits");
    idle.sell(100..101);
    pair.wait_for("diverged");
    drop(idle);
    assert_sales(&pair, &pair.a.read_only_uri(), &[0..100, 100..101]);

    wait_for_holders(&pair.a, &[]);
    resolve(&pair.a, "b", &[]).ok();
    pair.wait_for("connected");
    for node in pair.nodes() {
        assert_sales(&pair, &node.read_only_uri(), &[0..100, 1000..1100]);
        assert_sales(&pair, &copy_uri(&copy_of(node, "a")), &[0..100, 100..101]);
    }
}

#[test]
fn an_idle_mount_that_is_sent_away_cannot_write_into_what_the_other_side_sold() {
    let (pair, idle) = sales_on_b_beside_an_idle_mount();
    assert_eq!(pair.a.status()["switch_waits"], true);
    pair.a.run("hold", &["--release", "--yes"]).ok();
    pair.wait_for("connected");
    assert!(!idle.try_sell(100..101).succeeded());
    drop(idle);

    Office::open(&pair.a.uri()).sell(1100..1110);
    for node in pair.nodes() {
        assert_sales(&pair, &node.read_only_uri(), &[0..100, 1000..1110]);
        assert!(node.copies().is_empty());
        node.run("health", &[]).ok();
    }
}

#[test]
fn a_second_mount_on_a_connected_pair_is_refused_and_both_nodes_show_the_first() {
    let (pair, office) = office_on_a();
    let file = pair.scratch().join("second/disk");
    fs::create_dir(file.parent().unwrap()).unwrap();
    run(pair.b.command("nbdfuse").arg(file).arg(pair.b.uri().to_string())).refused();
    let second = FuseFile::new(&[&pair.b.read_only_uri().to_string()]);
    assert!(Mount::try_with(&second.path(), "loop,rw").is_err(), "it is mounted twice");
    office.sell(100..200);

    let (first, second_name) = (office.volume.name(), second.name());
    assert_mentions(&pair.b.log(), &format!("{first} on node a holds"));
    for node in pair.nodes() {
        let both = [("a", first.as_str(), true), ("b", second_name.as_str(), false)];
        wait_for_clients(node, &both);
    }
    drop((office, second));
    for node in pair.nodes() {
        assert_sales(&pair, &node.read_only_uri(), &[0..100, 100..200]);
    }
}

/// `b` stops cleanly, `a` sells on and dies, and `b` starts. Returns what each has.
fn newest_sales_are_on_the_dead_node() -> (Pair, [Record; 2]) {
    let pair = depot().start();
    let old = Record::written(&pair.a, 0..100);
    pair.b.stop();
    let mut new = old.clone();
    new.write(&pair.a, 50..150);

    let survivor = pair.a.wait_for("separated");
    assert_eq!(pair.a.run("health", &[]).code, Some(1));
    pair.a.kill();
    pair.b.start();
    // Separated, a node serves all the same.
    old.assert_on(&pair.b);
    assert_critical(&pair.b, "WAS_DOWN");
    let stale = pair.b.status();
    assert_eq!(stale["freshness"], "possibly_behind");
    assert!(survivor["last_current_unix_seconds"].is_u64());
    assert_eq!(stale["last_current_unix_seconds"], Value::Null);
    (pair, [new, old])
}

#[test]
fn a_node_that_was_down_does_not_pass_for_an_up_to_date_survivor() {
    let (pair, [new, _]) = newest_sales_are_on_the_dead_node();
    assert_mentions(&pair.b.run("status", &[]).ok(), "possibly behind: this node was down");
    assert_sent_to(&pair.b, "A node that was down");

    pair.a.start();
    pair.assert_level(&new);
    for node in pair.nodes() {
        assert_eq!(node.status()["freshness"], "current");
        node.run("health", &[]).ok();
    }
}

#[test]
fn an_operator_who_goes_on_from_a_node_that_was_down_is_on_the_record() {
    let (mut pair, [_, old]) = newest_sales_are_on_the_dead_node();
    sudo(&pair.b, "alice", "accept", &[]);
    assert_eq!(pair.b.run("health", &[]).code, Some(1));
    assert_one(&settled(&pair.b), "accept", json!({ "asker": root_for("alice", "b") }));

    pair.replace_disk(Side::A);
    pair.a.start();
    pair.assert_level(&old);
    // `a` may have been selling in a cut as that was accepted.
    assert_critical(&pair.b, "WRITES_MAY_BE_LOST");
    assert_eq!(pair.b.status()["losses"], json!([]));
    sudo(&pair.b, "alice", "accept", &[]);
    pair.b.run("health", &[]).ok();
}

#[test]
fn replacing_the_disk_that_may_have_had_the_newest_sales_is_a_loss_of_unknown_size() {
    let (mut pair, [_, old]) = newest_sales_are_on_the_dead_node();
    pair.replace_disk(Side::A);
    pair.a.start();
    pair.assert_level(&old);
    assert_critical(&pair.b, "WRITES_LOST");
    sudo(&pair.b, "alice", "accept", &[]);
    pair.b.run("health", &[]).ok();
    let accepted = json!({ "asker": root_for("alice", "b"), "writer": "a", "blocks": null });
    assert_one(&settled(&pair.b), "accept_loss", accepted);
}

#[test]
fn writes_that_went_with_a_diverged_peers_disk_are_critical_until_somebody_accepts_the_loss() {
    let mut pair = depot().start();
    diverge_without_replicas(&pair, 0..100, 90..120);
    pair.replace_disk(Side::B);
    pair.a.wait_for("separated");
    assert_critical(&pair.a, "WRITES_OUT_OF_REACH");

    pair.limit_resync(RESUME);
    pair.b.start();
    // Neither the replacement nor a crash makes it forget.
    for _ in 0..2 {
        pair.wait_for("connected");
        assert_critical(&pair.a, "WRITES_LOST");
        let losses = pair.a.status()["losses"].take();
        assert_eq!(losses.as_array().unwrap().len(), 1, "{losses}");
        // The memo went with the server, so nothing shows that it had written only those 30 blocks.
        assert_eq!((&losses[0]["node"], &losses[0]["blocks"]), (&json!("b"), &json!(null)));
        assert!(losses[0]["since_unix_seconds"].is_u64(), "{losses}");
        assert_one(&settled(&pair.a), "loss", json!({ "writer": "b", "blocks": null }));
        pair.a.kill();
        pair.a.start();
    }
    pair.wait_for("connected");
    assert_sent_to(&pair.a, "A loss");

    let accept = format!("twinvol accept {}", text(&pair.a.settings.dir));
    let declined = on_a_terminal(&accept, "\n");
    assert_mentions(&declined.screens[0], "an unknown amount");
    assert_critical(&pair.a, "WRITES_LOST");
    sudo(&pair.a, "alice", "accept", &[]);
    pair.a.kill();
    pair.a.start();
    pair.wait_for("connected");
    // What is left is a warning, for the partial copy of b's version.
    pair.a.run("release", &[copy_id(&copy_of(&pair.a, "b")), "--yes"]).ok();
    pair.a.run("health", &[]).ok();
    let accepted = json!({ "asker": root_for("alice", "a"), "writer": "b", "blocks": null });
    assert_one(&settled(&pair.a), "accept_loss", accepted);
}

#[test]
fn a_source_that_burns_down_in_mid_resync_leaves_a_whole_file_system_and_a_loss() {
    let (mut pair, office) = office_on_a();
    pair.separate();
    office.sell(100..400);
    drop(office);
    pair.limit_resync(PAUSE);
    pair.rejoin("resyncing");
    pair.advance_resync(&pair.b);

    pair.replace_disk(Side::A);
    assert_critical(&pair.b, "WRITES_OUT_OF_REACH");
    let missing = pair.b.count("missing_blocks");
    wait_for_problem(&pair.b, &format!("up to {missing} block(s)"));
    Office::open(&pair.b.uri()).sell(1000..1050);
    pair.limit_resync(RESUME);
    pair.a.start();
    pair.wait_for("connected");
    assert_critical(&pair.b, "WRITES_LOST");
    assert_one(&settled(&pair.b), "loss", json!({ "writer": "a", "blocks": null }));
    assert_eq!(copy_of(&pair.b, "a")["unreadable_blocks"], missing);
    pair.b.kill();
    assert_sales(&pair, &pair.a.read_only_uri(), &[0..100, 1000..1050]);
}

#[test]
fn a_diverged_peer_that_comes_back_with_its_disk_is_no_loss() {
    let pair = depot().start();
    diverge_without_replicas(&pair, 0..100, 90..120);
    pair.b.kill();
    assert_critical(&pair.a, "WRITES_OUT_OF_REACH");
    pair.b.start();
    pair.wait_for("diverged");
    pair.limit_resync(RESUME);
    resolve(&pair.a, "a", &[]).ok();
    pair.wait_for("connected");
    for node in pair.nodes() {
        assert_eq!(node.status()["losses"], json!([]));
        assert_mentions(&node.run("accept", &["--yes"]).refused(), "nothing to accept");
    }
}

/// Both nodes start without their disks mounted, which are in the scratch directory meanwhile.
fn both_disks_missing() -> (Pair, Record) {
    let pair = depot().config("peer_search = '0s'").start();
    let record = Record::written(&pair.a, 0..100);
    for node in pair.nodes() {
        node.stop();
        fs::rename(data_dir(node), shelf(&pair, node)).unwrap();
        fs::create_dir(data_dir(node)).unwrap();
    }
    pair.start();
    for node in pair.nodes() {
        let status = node.wait_until("a verdict", PATIENCE, |status| !status["rule"].is_null());
        assert_eq!(
            (&status["state"], &status["rule"]),
            (&json!("joining"), &json!("both_emptied"))
        );
        assert_critical(node, "JOINING");
        let (mut sender, mut receiver) = node.client().split();
        sender.send(0, Request::Read { offset: 0, length: 4096 }).unwrap();
        receiver.stream().set_timeout(Duration::from_millis(500)).unwrap();
        assert!(receiver.try_receive().unwrap().is_none_or(|reply| reply.result.is_err()));
    }
    (pair, record)
}

fn shelf(pair: &Pair, node: &Node) -> std::path::PathBuf {
    pair.scratch().join(format!("{}-disk", node.settings.name))
}

#[test]
fn two_empty_data_directories_do_not_come_up_as_a_blank_pair() {
    let (pair, record) = both_disks_missing();
    assert_sent_to(&pair.a, "Both data directories are empty");
    // By now each directory has a new store in it, which a second start must not believe either.
    pair.nodes().iter().for_each(|node| node.stop());
    pair.start();
    let status = pair.a.wait_until("a verdict", PATIENCE, |status| !status["rule"].is_null());
    assert_eq!(status["rule"], "both_emptied");

    for node in pair.nodes() {
        node.stop();
        fs::remove_dir_all(data_dir(node)).unwrap();
        fs::rename(shelf(&pair, node), data_dir(node)).unwrap();
    }
    pair.start();
    pair.assert_level(&record);
}

#[test]
fn an_operator_can_start_a_blank_volume_when_both_disks_are_gone_for_good() {
    let (pair, _) = both_disks_missing();
    assert_mentions(&pair.b.run("accept", &["--yes"]).refused(), "--blank");
    sudo(&pair.b, "alice", "accept", &["--blank"]);
    pair.wait_for("connected");
    assert_eq!(pair.a.client().read(0, 4096).unwrap(), [0; 4096]);
    pair.assert_level(&Record::written(&pair.a, 50..150));
    assert_mentions(&pair.b.run("audit", &[]).ok(), r#"says it is "alice") on node b accepted"#);
}

/// `b`'s files are copied back from a backup while `a` is down. Returns what each has.
fn restored_alone() -> (Pair, [Record; 2]) {
    let pair = depot().config("peer_search = '0s'").start();
    let old = Record::written(&pair.a, 0..100);
    let backup = back_up(&pair);
    let new = Record::written(&pair.a, 0..100);
    pair.a.kill();
    restore(&pair.b, &backup);
    // A second start on the same files does not make them trustworthy.
    for _ in 0..2 {
        assert_eq!(pair.b.client().read(0, 4096).map(drop).unwrap_err().errno(), Some(errno::EIO));
        assert_eq!(pair.b.client().write(0, b"sale").unwrap_err().errno(), Some(errno::EIO));
        assert_critical(&pair.b, "OLD_DISK");
        pair.b.stop();
        pair.b.start();
    }
    (pair, [new, old])
}

#[test]
fn files_copied_back_from_a_backup_answer_nothing_until_they_have_met_the_peer() {
    let (pair, [new, _]) = restored_alone();
    pair.a.start();
    pair.assert_level(&new);
    pair.a.kill();
    pair.b.kill();
    pair.b.start();
    new.assert_on(&pair.b);
}

#[test]
fn files_copied_back_from_a_backup_answer_once_an_operator_accepts_them() {
    let (pair, [new, old]) = restored_alone();
    sudo(&pair.b, "alice", "accept", &[]);
    old.assert_on(&pair.b);
    assert_one(&settled(&pair.b), "accept", json!({ "asker": root_for("alice", "b") }));

    // The other node was not gone for good after all, and nothing was written meanwhile.
    pair.a.start();
    pair.assert_level(&new);
}

#[test]
fn two_versions_of_one_file_system_are_merged_only_by_force_and_on_the_record() {
    let (pair, office) = office_on_a();
    pair.separate();
    office.sell(100..150);
    drop(office);
    Office::open(&pair.b.uri()).sell(1000..1050);
    pair.rejoin("diverged");
    pair.wait_for_replicas();
    assert_mentions(&pair.a.run("diff", &[]).ok(), "do not use --merge");

    for node in pair.nodes() {
        let refusal = resolve(node, "a", &["--merge"]).refused();
        for reason in ["ext4", "corrupts a file system", "--force"] {
            assert_mentions(&refusal, reason);
        }
        assert_eq!(node.state(), "diverged");
    }
    assert_sales(&pair, &pair.a.read_only_uri(), &[0..100, 100..150]);

    wait_for_holders(&pair.a, &[]);
    sudo(&pair.b, "alice", "resolve", &["--winner", "a", "--merge", "--force"]);
    pair.wait_for("connected");
    for node in pair.nodes() {
        let forced = json!({ "asker": root_for("alice", "b"), "merge": true, "force": true });
        assert_one(&settled(node), "resolve", forced);
        assert_mentions(&node.run("audit", &[]).ok(), "by force");
        assert_sales(&pair, &copy_uri(&copy_of(node, "b")), &[0..100, 1000..1050]);
    }
}
