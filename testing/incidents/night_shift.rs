//! What the night shift sees and does from head office, with no login at a depot.

use std::fs;

use serde_json::json;
use twinvol_rig::PATIENCE;

use crate::audit::{assert_one, settled};
use crate::auditor::Live;
use crate::support::*;
use crate::takeover::StandIn;

#[test]
fn a_site_names_the_status_and_each_later_entry_and_only_troubled_pairs_are_listed() {
    let fleet = Fleet::new();
    let [_bath, york] = ["bath", "york"].map(|name| fleet.enlist(name, depot()));
    assert_mentions(&york.a.run("set", &["site=\"};<b>"]).refused(), "site");
    assert_eq!(fleet.json(&["set", "york", "site=York-North", "--yes"]).0, 0);
    diverge_by_turns(&york, 0..10, 5..20);
    assert_mentions(&york.b.run("status", &[]).ok(), "york-north");
    assert_one(&settled(&york.b), "lone_generation", json!({ "site": "York-North" }));

    let (code, status) = fleet.json(&["status", "--problems"]);
    let [shown] = &status["pairs"].as_array().unwrap()[..] else { panic!("{status}") };
    assert_eq!((code, &shown["site"]), (0, &json!("York-North")));
    let since = york.nodes().map(|it| it.status()["state_since_unix_seconds"].as_u64().unwrap());
    assert_eq!(shown["since_unix_seconds"].as_u64(), since.into_iter().min());

    let diff = fleet.run(&["diff", "york", "--timeout", "30s"]).ok();
    assert_mentions(&diff, "overlap: 5 blocks");
    assert_mentions(&diff, "twinvol fleet resolve york --winner b");
    let by_pattern = fleet.run(&["diff", "y*", "--timeout", "30s"]).ok();
    assert_mentions(&by_pattern, "twinvol fleet resolve york --winner b");
    assert_mentions(&fleet.run(&["diff", "*"]).refused(), "name one");
}

#[test]
fn a_loss_is_shown_and_then_accepted_under_the_operators_name() {
    let fleet = Fleet::new();
    let york = fleet.enlist("york", depot());
    Record::written(&york.a, 0..10);
    york.b.stop();
    Record::written(&york.a, 10..20);
    york.a.stop();
    fs::remove_dir_all(data_dir(&york.a)).unwrap();
    york.start();
    york.wait_for("connected");
    york.nodes().iter().for_each(|node| assert_critical(node, "WRITES_LOST"));

    let accept = ["accept", "york", "--timeout", "30s"];
    let unasked = fleet.run(&accept);
    assert_eq!(unasked.code, Some(1));
    assert_mentions(&unasked.stderr, "the loss of");
    assert_critical(&york.a, "WRITES_LOST");
    fleet.run(&[&accept[..], &["--yes", "--node", "b"]].concat()).ok();
    assert_healthy(&york);
    assert_mentions(&york.b.run("audit", &[]).ok(), &format!("kim (key {} from", fleet.key));
}

#[test]
fn the_fleet_says_who_sells_and_moves_the_service() {
    let fleet = Fleet::new();
    let york = fleet.enlist("york", depot());
    let sellers = || fleet.json(&["status"]).1["pairs"][0]["sellers"].take();
    assert_eq!(sellers(), json!(null));
    let _on_a = StandIn::on(&york.a, 600);
    york.a.wait_until("a serves", PATIENCE, |it| it["service"]["state"] == "serving");
    let _on_b = StandIn::on(&york.b, 600);
    york.a.wait_until("b stands by", PATIENCE, |it| it["service"]["peer_settings"].is_object());
    assert_eq!(sellers(), json!(["a"]));

    let moved = fleet.run(&["service", "move", "york", "b", "--timeout", "30s"]).ok();
    assert_mentions(&moved, "it runs on b");
    assert_eq!(sellers(), json!(["b"]));
    assert_mentions(&york.a.run("audit", &[]).ok(), "asked by kim");
}

#[test]
fn a_blank_volume_is_left_to_the_node_and_the_refusal_says_so() {
    let fleet = Fleet::new();
    let york = fleet.enlist("york", depot());
    Record::written(&york.a, 0..10);
    york.nodes().iter().for_each(|node| node.stop());
    fs::remove_dir_all(data_dir(&york.a)).unwrap();
    york.a.start();
    let accept = || fleet.run(&["accept", "york", "--timeout", "30s", "--yes"]).refused();
    twinvol_rig::wait_until("a has stopped looking", || !accept().contains("still looking"));
    assert_mentions(&accept(), "log in to that node");
    assert!(!accept().contains("--blank"));
}

#[test]
fn a_file_settles_a_copy_unless_either_node_has_mounted_an_earlier_state_of_it() {
    let fleet = Fleet::new();
    let york = fleet.enlist("york", depot().cuttable().size_bytes(64 * MIB));
    let (a, case) = (Live::new(&york.a, Some("mkfs.ext4")), MountPoint::new());
    york.separate();
    let b = Live::new(&york.b, None);
    a.run("echo a >>sales");
    b.run("echo b >>sales");
    york.rejoin("diverged");
    york.wait_for_replicas();
    let look = |name: &str| {
        york.b.run("mount", &[name, text(&case.0)]).ok();
        york.b.run("unmount", &[text(&case.0)]).ok();
    };
    look("a");
    a.run("echo later >>sales");
    resolve(&york.b, "b", &["--disconnect-clients"]).ok();
    drop(a);
    york.wait_for("connected");
    let (copy, list) = (copy_of(&york.a, "a"), york.scratch().join("sales.csv"));
    let settle = || {
        let words =
            ["settle", "york", copy_id(&copy), "--evidence", text(&list), "--timeout", "30s"];
        fleet.run_beside(&york.a, &words)
    };
    fs::write(&list, "a").unwrap();
    assert_mentions(
        &settle().refused(),
        "on b: nothing was settled, since a's version had other writes",
    );
    look(copy_id(&copy));
    fs::write(&list, "a, later").unwrap();
    settle().ok();
    assert_eq!(copy_of(&york.b, "a")["settled"]["evidence"]["name"], "sales.csv");
}
