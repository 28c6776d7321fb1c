//! What the commands and the maps say after a `promote`.

use serde_json::Value;
use twinvol_rig::{Node, PATIENCE, Pair};

use crate::support::*;

/// Both have blocks 0 to 99. Then a writes 5 blocks and b 40, and b wins. Returns a's copy too.
fn resolved_for_b() -> (Pair, Value) {
    let pair = depot().cuttable().start();
    Record::written(&pair.a, 0..100);
    pair.separate();
    Record::written(&pair.a, 200..205);
    Record::written(&pair.b, 300..340);
    pair.rejoin("diverged");
    resolve(&pair.a, "b", &[]).ok();
    pair.wait_for("connected");
    let copy = copy_of(&pair.a, "a");
    (pair, copy)
}

fn promote(node: &Node, copy: &Value) {
    node.run("promote", &[copy_id(copy), "--yes"]).ok();
}

#[test]
fn a_promoted_copy_is_not_called_an_old_disk_and_promote_warns_of_the_divergence() {
    let (pair, copy) = resolved_for_b();
    let prompt = pair.a.run("promote", &[copy_id(&copy)]).refused();
    promote(&pair.a, &copy);
    pair.wait_for("diverged");
    pair.wait_for_replicas();
    for node in pair.nodes() {
        let plan = |winner| node.run("resolve", &["--winner", winner, "--dry-run"]).ok();
        for text in [plan("a"), plan("b"), node.run("diff", &[]).ok(), node.run("status", &[]).ok()]
        {
            assert!(!text.contains("is an old one"), "{text}");
        }
        assert_mentions(&plan("a"), "is a promoted copy");
        assert!(!plan("b").contains("promoted"));
        assert_mentions(&resolve(node, "a", &["--merge"]).refused(), "promoted");
    }
    assert_mentions(&prompt, "the pair is diverged");
}

/// The blocks in the copy's map of changes.
fn map(node: &Node, id: &str) -> Vec<u64> {
    let copy = node.copies().into_iter().find(|it| copy_id(it) == id).expect("it is listed");
    let map = tool("nbdinfo", &["--json", "--map=x-twinvol:changed", &copy_uri(&copy).to_string()]);
    let map: Vec<Value> = serde_json::from_str(&map).unwrap();
    let blocks = |extent: &Value| {
        let [first, count] = ["offset", "length"].map(|it| extent[it].as_u64().unwrap() / BLOCK);
        first..first + count
    };
    map.iter().filter(|extent| extent["type"] != 0).flat_map(blocks).collect()
}

#[track_caller]
fn assert_same_maps(pair: &Pair) {
    pair.wait_for("connected");
    for node in pair.nodes() {
        node.wait_until("its copies are whole", PATIENCE, |status| {
            status["copies"].as_array().unwrap().iter().all(|it| it["complete"] == true)
        });
    }
    for copy in pair.a.copies() {
        let [on_a, on_b] = pair.nodes().map(|node| map(node, copy_id(&copy)));
        assert!(on_a == on_b, "one copy has two maps: {on_a:?} and {on_b:?}");
    }
}

/// N163. b's replica of a becomes its version of the copy, and is compared with what b has by then.
#[test]
fn the_copy_that_a_promoted_side_leaves_in_a_cut_has_one_map() {
    let (pair, copy) = resolved_for_b();
    promote(&pair.a, &copy);
    pair.wait_for("diverged");
    pair.wait_for_replicas();
    pair.separate();
    promote(&pair.a, &copy_of(&pair.a, "b"));
    Record::written(&pair.b, 500..520);
    pair.rejoin("connected");
    assert_same_maps(&pair);
}

/// N163.
#[test]
fn after_a_promote_diff_shows_only_the_blocks_in_which_the_volumes_differ() {
    let (pair, copy) = resolved_for_b();
    promote(&pair.a, &copy);
    pair.wait_for("diverged");
    pair.wait_for_replicas();
    let diff = pair.a.run("diff", &["--json"]).json();
    for side in diff["sides"].as_array().unwrap() {
        let blocks = side["changed_blocks"].as_u64().unwrap();
        assert!(blocks <= 45, "blocks that both have count as written: {blocks}");
    }
}

/// N163.
#[test]
fn after_a_promote_status_and_copies_count_only_what_differs_and_name_no_writer() {
    let (pair, copy) = resolved_for_b();
    promote(&pair.a, &copy);
    pair.wait_for("diverged");
    pair.wait_for_replicas();
    // Of these, b wrote 40, and the other 5 are only in the promoted copy.
    assert_mentions(&pair.a.run("copies", &[]).ok(), "a's version of 45 blocks");
    assert_mentions(&pair.a.run("diff", &[]).ok(), "b differs in 45 blocks");
    assert_eq!(pair.b.status()["changed_blocks"], 45);
    pair.separate();
    assert_eq!(pair.b.status()["changed_blocks"], 45);
    assert_eq!(copy_of(&pair.a, "b")["changed_blocks"], 45);
    pair.a.stop();
    assert_mentions(&pair.a.run("copies", &[]).ok(), "b's version of 45 blocks");
}

/// N160. The map of the last copy has 400 to 409, of which b knows nothing. b has written more than that.
#[test]
fn the_copy_that_a_second_promote_makes_has_one_map() {
    let (pair, copy) = resolved_for_b();
    pair.separate();
    Record::written(&pair.a, 400..410);
    promote(&pair.a, &copy);
    let former = pair.a.copies().into_iter().rfind(|it| it["replica"] != true).unwrap();
    pair.rejoin("diverged");
    pair.wait_for_replicas();
    Record::written(&pair.b, 500..520);
    pair.separate();
    promote(&pair.a, &former);
    pair.rejoin("diverged");
    resolve(&pair.a, "a", &[]).ok();
    assert_same_maps(&pair);
}
