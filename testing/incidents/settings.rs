//! What changes while a node runs: its settings, its key, and the scrub's progress.

use std::fs;

use serde_json::json;
use twinvol_rig::{Node, wait_until};

use crate::audit::{assert_one, settled};
use crate::support::*;

fn file(node: &Node) -> String {
    fs::read_to_string(node.config_file()).unwrap()
}

fn scrubbed_bytes(node: &Node) -> Option<u64> {
    node.status()["scrub"]["read_bytes"].as_u64()
}

#[test]
fn set_takes_effect_at_once_keeps_comments_and_is_audited() {
    let pair = depot().start();
    let own = "# Kim: mind the old disks\nscrub_per_second = '0' # until May\n";
    fs::write(pair.a.config_file(), own.to_owned() + &file(&pair.a)).unwrap();
    pair.a.run("set", &["scrub_per_second=0", "reserve=5%"]).ok();
    assert_eq!(scrubbed_bytes(&pair.a), None);
    assert!(file(&pair.a).starts_with(&own.replace('\'', "\"")));
    assert_one(&settled(&pair.a), "setting", json!({"key": "reserve", "old": null, "new": "5%"}));

    pair.a.run("set", &["scrub_per_second="]).ok();
    assert!(scrubbed_bytes(&pair.a).is_some());
    assert_mentions(&file(&pair.a), "mind the old disks\n# until may");
    assert_mentions(&pair.a.run("set", &["auto_merge=true"]).ok(), "at the next start");

    let before = file(&pair.a);
    for (bad, reason) in [
        ("link_timout=1s", "no setting"),
        ("link_timout=", "no setting"),
        ("link_timeout=1ms", "between 50ms"),
        ("reserve=much", "reserve cannot be"),
        ("size=1GiB", "cannot be changed"),
        ("nbd=0.0.0.0:10809", "anyone on the network"),
    ] {
        assert_mentions(&pair.a.run("set", &["hold_grace=1s", bad]).refused(), reason);
        assert_eq!(file(&pair.a), before);
    }
}

#[test]
fn fleet_set_reaches_both_nodes_by_an_inventory_from_before_two_rotations() {
    let fleet = Fleet::new();
    let pair = fleet.enlist("york", depot());
    for _ in 0..2 {
        let key = pair.a.run("rotate-key", &[]).ok();
        pair.b.trust(key.trim());
        pair.a.run("rotate-key", &["--finish"]).ok();
        assert_one(&settled(&pair.a), "setting", json!({"key": "key", "new": key.trim()}));
        assert_mentions(&pair.b.run("audit", &[]).ok(), key.trim());
    }
    assert_mentions(&fleet.run(&["set", "--all", "nbd_insecure=true"]).refused(), "from afar");
    assert_mentions(&fleet.run(&["set", "reserve=5%", "--yes"]).refused(), "--all");
    let (code, steps) = fleet.json(&["set", "--all", "scrub_per_second=0", "--yes"]);
    assert_eq!(code, 0, "{steps}");
    for node in pair.nodes() {
        assert_eq!(scrubbed_bytes(node), None);
        assert_mentions(&file(node), "\nscrub_per_second = \"0\"");
        assert_mentions(
            &node.run("audit", &[]).ok(),
            "changed scrub_per_second from the default to 0",
        );
    }
}

#[test]
fn the_scrub_goes_on_where_it_was_after_a_restart() {
    let pair = depot().config("scrub_per_second = '0'").start();
    Record::written(&pair.a, 0..1000);
    // So slow that it reads once at each start.
    pair.a.run("set", &["scrub_per_second=1"]).ok();
    let next_block = || pair.a.status()["scrub"]["next_block"].as_u64().unwrap();
    wait_until("the scrub has begun", || next_block() > 0);
    let before = next_block();
    pair.a.stop();
    pair.a.start();
    wait_until("it has gone on", || next_block() > before);
    pair.b.stop();
    let before = next_block();
    pair.a.stop();
    pair.a.start();
    assert_eq!((next_block(), scrubbed_bytes(&pair.a)), (before, Some(before * BLOCK)));
    assert_mentions(&pair.a.run("status", &[]).ok(), "read in this pass");
}
