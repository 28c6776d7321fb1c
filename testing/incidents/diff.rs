//! What `diff` tells an operator who has to choose.

use std::time::{SystemTime, UNIX_EPOCH};

use serde_json::{Value, json};
use twinvol_rig::{Node, Pair, Side, wait_until};

use crate::support::*;

const TWO_HALVES: &str = "label: gpt\nstart=1MiB, size=100MiB, name=north\nsize=100MiB, name=south";
/// The first block of each of those.
const NORTH: u64 = 256;
const SOUTH: u64 = NORTH + 25_600;

fn now() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_secs()
}

fn diff(node: &Node) -> Value {
    node.run("diff", &["--json"]).json()
}

/// The same on both nodes.
fn agreed_diff(pair: &Pair) -> Value {
    let [on_a, on_b] = pair.nodes().map(diff);
    assert_eq!(on_a, on_b);
    on_a
}

/// For each partition: its number, its name, what each side wrote, and the overlap.
fn rows(table: &Value) -> Value {
    let row = |p: &Value| json!([p["number"], p["name"], p["changed_blocks"], p["overlap_blocks"]]);
    table["partitions"].as_array().unwrap().iter().map(row).collect()
}

fn marked_regions(changes: &Value) -> Vec<(usize, u64)> {
    let regions = changes["regions"].as_array().unwrap();
    assert_eq!(regions.len(), 512);
    regions.iter().map(|n| n.as_u64().unwrap()).enumerate().filter(|&(_, n)| n > 0).collect()
}

/// Pastes the suggested command that contains `wanted` into a shell, with `--yes`.
fn follow(advice: &str, wanted: &str) {
    let mut commands = advice.lines().filter_map(|line| line.strip_prefix("  twinvol "));
    let command = commands.find(|command| command.contains(wanted)).expect(advice);
    tool("sh", &["-c", &format!("{BINARY} {command} --yes")]);
}

#[test]
fn the_times_and_places_of_each_sides_writes_survive_a_crash() {
    let pair = depot().cuttable().start();
    assert_mentions(&pair.a.run("diff", &[]).refused(), "not diverged");
    pair.separate();
    let began = now();
    Record::written(&pair.a, 0..600);
    Record::written(&pair.b, 500..513);
    let first_round = now();
    wait_until("a later second has come", || now() > first_round);
    Record::written(&pair.b, [262_143]);
    let ended = now();
    for node in pair.nodes() {
        node.kill();
        node.start();
    }

    let alone = diff(&pair.b);
    assert_eq!(alone["sides"].as_array().unwrap().len(), 1);
    assert!(alone["overlap"].is_null());
    assert!(!pair.b.run("diff", &[]).ok().contains("resolve"));

    pair.rejoin("diverged");
    let diff = agreed_diff(&pair);
    let [a, b] = Side::BOTH.map(|side| &diff["sides"][side.index()]);
    assert_eq!(*b, alone["sides"][0]);
    let time = |side: &Value, which| side[format!("{which}_write_unix_seconds")].as_u64().unwrap();
    for early in [time(a, "first"), time(a, "last"), time(b, "first")] {
        assert!((began..=first_round).contains(&early), "{diff}");
    }
    assert!((first_round + 1..=ended).contains(&time(b, "last")), "{diff}");

    assert_eq!(diff["region_bytes"], 2 * MIB);
    assert_eq!(marked_regions(a), [(0, 512), (1, 88)]);
    assert_eq!(marked_regions(b), [(0, 12), (1, 1), (511, 1)]);
    assert_eq!(marked_regions(&diff["overlap"]), [(0, 12), (1, 1)]);
    assert_eq!(diff["tables"], json!([]));

    let advice = pair.a.run("diff", &[]).ok();
    assert_mentions(&advice, "do not use --merge");
    follow(&advice, "--winner b");
    assert_eq!(pair.a.copies()[0]["node"], "a");
}

#[test]
fn a_merge_is_suggested_only_while_each_side_keeps_to_its_own_partition() {
    let pair = depot().cuttable().start();
    partition(&pair.a, TWO_HALVES);
    pair.separate();
    Record::written(&pair.a, SOUTH - 30..SOUTH);
    Record::written(&pair.b, (SOUTH..SOUTH + 20).chain([100_000]));
    pair.rejoin("diverged");
    let diff = agreed_diff(&pair);
    let [table] = &diff["tables"].as_array().unwrap()[..] else { panic!("{diff}") };
    assert_eq!((&table["scheme"], &table["nodes"]), (&json!("gpt"), &json!(["a", "b"])));
    assert_eq!(rows(table), json!([[1, "north", [30, 0], 0], [2, "south", [0, 20], 0]]));
    assert_eq!(table["outside"]["changed_blocks"], json!([0, 1]));
    follow(&pair.b.run("diff", &[]).ok(), "--merge");
    pair.wait_for("connected");
    assert!(pair.a.copies().is_empty());
    // The merge sent away this process, which had never given up its holds.
    for node in pair.nodes() {
        node.run("hold", &["--unfence", "--yes"]).ok();
    }

    // No block overlaps, and yet a merge would corrupt the first file system.
    pair.separate();
    Record::written(&pair.a, [NORTH]);
    Record::written(&pair.b, [NORTH + 1]);
    pair.rejoin("diverged");
    let advice = pair.a.run("diff", &[]).ok();
    assert_mentions(&advice, "do not use --merge: both sides wrote to partition 1");
}

#[test]
fn each_sides_own_table_is_shown_when_they_differ_or_one_is_damaged() {
    let pair = depot().cuttable().start();
    partition(&pair.a, TWO_HALVES);
    pair.separate();
    partition(&pair.b, "label: dos\n1MiB,9MiB,L\n10MiB,500MiB,E\n11MiB,9MiB,L\n21MiB,400MiB,L");
    Record::written(&pair.a, [NORTH, SOUTH, SOUTH + 1]);
    Record::written(&pair.b, [SOUTH]);
    pair.rejoin("diverged");
    let tables = || agreed_diff(&pair)["tables"].take();
    // The two links of `b`'s chain of logical partitions lie in what `a` calls north.
    let gpt = json!([[1, "north", [1, 2], 0], [2, "south", [2, 1], 1]]);
    assert_eq!(rows(&tables()[0]), gpt);
    assert_eq!(
        rows(&tables()[1]),
        json!([[1, "", [1, 0], 0], [5, "", [0, 0], 0], [6, "", [2, 1], 1]])
    );
    assert_mentions(&pair.b.run("diff", &[]).ok(), "tables differ");

    // With its first table damaged, the backup serves. With both, the rest of the report stands.
    pair.a.client().write(1024, b"garbage").unwrap();
    assert_eq!(rows(&tables()[0]), gpt);
    pair.a.client().write(pair.a.settings.size_bytes - 1024, b"garbage").unwrap();
    assert_eq!((&tables()[0]["scheme"], &tables()[1]["scheme"]), (&json!(null), &json!("mbr")));
    assert_mentions(&pair.b.run("diff", &[]).ok(), "on a is left out, because its checksums");
}
