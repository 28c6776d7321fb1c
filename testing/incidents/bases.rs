//! A divergence keeps its base: the volume as both sides had it when they parted.

use std::collections::BTreeSet;

use serde_json::Value;
use twinvol_rig::{Node, PATIENCE, Pair, Side};

use crate::support::*;

const SHARED: std::ops::Range<u64> = 0..1000;

/// `listed` is a copy, or the status of a diverged pair.
#[track_caller]
fn assert_base(node: &Node, listed: &Value, base: &Record) {
    let uri = listed["base_uri"].as_str().unwrap_or_else(|| panic!("{listed}"));
    let mut client = node.connect(&uri.parse().unwrap(), PATIENCE).unwrap();
    base.assert_in(&mut client, uri);
}

#[track_caller]
fn assert_bases(pair: &Pair, bases: &[&Record]) {
    pair.wait_for("connected");
    for node in pair.nodes() {
        let copies = divergence_copies(node);
        assert_eq!(copies.len(), bases.len());
        for (copy, base) in copies.iter().zip(bases) {
            assert_eq!(copy["base_complete"], true, "{copy}");
            assert_base(node, copy, base);
        }
    }
}

/// Returns what `a` then has. All that was written before has reached both disks.
fn diverge(pair: &Pair, level: &Record) -> Record {
    let mut on_a = level.clone();
    pair.separate();
    on_a.write(&pair.a, 0..300);
    Record::written(&pair.b, 200..400);
    pair.rejoin("diverged");
    pair.wait_for_replicas();
    on_a
}

#[track_caller]
fn assert_export(pair: &Pair, node: &Node, options: &[&str], base: &Record) {
    let image = pair.scratch().join("base.img");
    node.run("export", &[options, &["--base", "--overwrite", text(&image)]].concat()).ok();
    base.assert_in_image(&image);
}

#[test]
fn a_copy_keeps_its_base_on_both_nodes_through_kills_a_second_cut_and_a_new_disk() {
    let mut pair = depot().cuttable().start();
    let first = Record::written(&pair.a, SHARED);
    assert_eq!(pair.a.status()["base_uri"], Value::Null);
    let mut second = diverge(&pair, &first);
    for node in pair.nodes() {
        node.kill();
        node.start();
        pair.wait_for("diverged");
        assert_base(node, &node.status(), &first);
    }
    resolve(&pair.b, "a", &[]).ok();
    assert_bases(&pair, &[&first]);

    second.write(&pair.a, 100..900);
    diverge(&pair, &second);
    resolve(&pair.a, "b", &[]).ok();
    for side in Side::BOTH {
        pair.wait_for("connected");
        pair.replace_disk(side);
        pair.node(side).start();
    }
    assert_bases(&pair, &[&first, &second]);
    let names = |node: &Node| {
        BTreeSet::from_iter(divergence_copies(node).iter().map(|it| it["base_id"].to_string()))
    };
    assert_eq!(names(&pair.a), names(&pair.b));

    let released = divergence_copies(&pair.a).remove(0);
    pair.a.run("release", &[copy_id(&released), "--yes"]).ok();
    assert_bases(&pair, &[&second]);
    let uri = released["base_uri"].as_str().unwrap().parse().unwrap();
    assert!(pair.a.connect(&uri, PATIENCE).is_err(), "the base has outlasted its copy");
}

#[test]
fn a_base_is_exported_before_and_after_a_resolve_and_from_a_stopped_node() {
    let pair = depot().cuttable().start();
    let base = Record::written(&pair.a, SHARED);
    let image = pair.scratch().join("none.img");
    let refusal = pair.a.run("export", &["--base", text(&image)]).refused();
    assert_mentions(&refusal, "has not diverged");
    diverge(&pair, &base);
    assert_export(&pair, &pair.a, &[], &base);
    pair.b.stop();
    assert_export(&pair, &pair.b, &[], &base);
    pair.b.start();
    pair.wait_for("diverged");

    resolve(&pair.a, "a", &[]).ok();
    pair.wait_for("connected");
    let copy = copy_of(&pair.a, "b");
    assert_mentions(&pair.a.run("copies", &[]).ok(), "base: nbd");
    assert_export(&pair, &pair.a, &["--copy", copy_id(&copy)], &base);
    pair.b.stop();
    assert_export(&pair, &pair.b, &["--copy", copy_id(&copy)], &base);
    assert_eq!(copy_of(&pair.b, "b")["base_id"], copy["base_id"]);
}

#[test]
fn a_base_that_a_full_disk_gave_up_is_absent_there_and_whole_on_the_other_node() {
    wait_for_turn();
    let disk = Mount::small(512 * MIB);
    let pair = depot().cuttable().dir(Side::B, disk.join("b")).start();
    let base = Record::written(&pair.a, SHARED);
    pair.separate();
    Record::written(&pair.a, 0..10);
    Record::written(&pair.b, SHARED);
    disk.fill();
    Record::default().try_write(&mut pair.b.client(), 1000..100_000).unwrap_err();
    disk.make_room();
    pair.rejoin("diverged");
    resolve(&pair.a, "a", &[]).ok();
    pair.wait_for("connected");

    assert_base(&pair.a, &copy_of(&pair.a, "b"), &base);
    let copy = copy_of(&pair.b, "b");
    assert_eq!((&copy["base_uri"], &copy["base_absent"]), (&Value::Null, &"given_up".into()));
    assert_mentions(&pair.b.run("copies", &[]).ok(), "when its disk filled");
    let place = pair.scratch().join("base");
    for command in [vec!["mount", copy_id(&copy)], vec!["export", "--copy", copy_id(&copy)]] {
        let arguments = [&command[1..], &["--base", text(&place)]].concat();
        assert_mentions(&pair.b.run(command[0], &arguments).refused(), "when its disk filled");
        assert!(!place.exists());
    }
}

/// Q20. All that the image lacks would pass for deletes, and all that it has for the other side's own work.
#[test]
fn sides_have_no_base_across_an_import_on_either() {
    for (importer, winner) in [(Side::A, "a"), (Side::B, "a")] {
        let pair = depot().size_bytes(16 * MIB).cuttable().start();
        let image = pair.scratch().join("night.img");
        Record::written(&pair.a, 0..50);
        pair.a.run("export", &[text(&image)]).ok();
        Record::written(&pair.a, 50..100);
        pair.separate();
        pair.node(importer).run("import", &[text(&image), "--yes"]).ok();
        Record::written(&pair.a, 100..110);
        Record::written(&pair.b, 110..120);
        pair.rejoin("diverged");
        pair.wait_for_replicas();
        pair.nodes().iter().for_each(|it| assert_eq!(it.status()["base_uri"], Value::Null));
        resolve(&pair.a, winner, &[]).ok();
        pair.wait_for("connected");
        for copies in pair.nodes().map(divergence_copies) {
            assert!(!copies.is_empty());
            copies.iter().for_each(|it| assert_eq!(it["base_absent"], "never_had", "{it}"));
        }
    }
}
