//! What the commands and the maps say after a `promote`.

use serde_json::Value;
use twinvol_rig::{Node, Pair};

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
