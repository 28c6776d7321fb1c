//! What the night shift sees and does from head office, with no login at a depot.

use std::fs;

use serde_json::json;
use twinvol_rig::PATIENCE;

use crate::audit::{assert_one, settled};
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
