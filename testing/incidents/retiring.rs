//! `twinvol retire`, and the replacement of a sound server.

use std::fs;
use std::process::Stdio;
use std::time::Duration;

use serde_json::json;
use twinvol_rig::{Pair, Side, wait_until};

use crate::audit::{assert_one, root_for, settled, sudo};
use crate::support::*;

fn new_server(pair: &mut Pair) {
    pair.replace_disk(Side::B);
    pair.b.start();
    pair.wait_for("connected");
}

fn switch_off_b(pair: &Pair) {
    pair.b.kill();
    wait_until("a has no link", || pair.a.status()["linked"] == false);
}

#[test]
fn the_guides_steps_replace_a_sound_server_under_load_with_no_alarm() {
    let pair = depot().start();
    let mut sales = Record::written(&pair.b, 0..10);
    let load = Load::start(&pair.a, &sales, 100..1000);
    assert_mentions(&pair.a.run("retire", &["b", "--dry-run"]).ok(), "b can be retired");
    assert_eq!(pair.b.status()["retired"], json!(null));
    sudo(&pair.a, "alice", "retire", &["b"]);
    let again = pair.b.run("retire", &["b", "--json"]).json();
    assert_eq!(again, json!({ "node": "b", "retired": true, "changed": false }));
    for node in pair.nodes() {
        let entry = json!({ "asker": root_for("alice", "a"), "retired": "b", "undone": false });
        assert_one(&settled(node), "retire", entry);
    }
    assert_mentions(&pair.b.run("health", &[]).stdout, "retired");
    assert_mentions(&try_open(&pair.b).err().unwrap(), "this node is retired");

    pair.b.stop();
    wait_until("a has no link", || pair.a.status()["linked"] == false);
    fs::remove_dir_all(&pair.b.settings.dir).unwrap();
    let token = pair.a.run("invite", &[]).ok();
    pair.b.run("join", &[&token, "--nbd", &pair.b.settings.nbd.to_string()]).ok();
    pair.b.start();
    load.assert_advancing();
    load.finish(&mut sales);
    pair.assert_level(&sales);
    assert_healthy(&pair);
    assert!(!settled(&pair.a).to_string().contains("possible_loss"));
    sales.write(&pair.b, 10..20);
}

#[test]
fn a_kill_of_either_node_between_any_two_steps_costs_no_alarm() {
    let mut pair = depot().start();
    let mut sales = Record::written(&pair.a, 0..10);
    pair.b.run("retire", &["b"]).ok();
    for node in pair.nodes() {
        node.kill();
        node.start();
        pair.wait_for("connected");
        assert!(pair.nodes().iter().all(|it| it.status()["retired"] == "b"));
    }
    switch_off_b(&pair);
    sales.write(&pair.a, 10..20);
    pair.a.kill();
    pair.a.start();
    new_server(&mut pair);
    for node in pair.nodes() {
        node.kill();
        node.start();
        pair.assert_level(&sales);
        assert_healthy(&pair);
    }

    switch_off_b(&pair);
    new_server(&mut pair);
    assert_critical(&pair.a, "WRITES_MAY_BE_LOST");
}

/// The simulator has each step. Here a kill falls wherever it may, from the command's start to its end.
#[test]
fn a_kill_during_the_command_never_leaves_a_node_that_passes_for_retired_and_sells() {
    let pair = depot().cuttable().config("peer_search = '100ms'").start();
    let sales = Record::written(&pair.a, 0..10);
    let began = std::time::Instant::now();
    pair.a.run("retire", &["b"]).ok();
    let whole = began.elapsed().min(Duration::from_secs(1));
    pair.a.run("retire", &["b", "--undo"]).ok();
    for (tenths, victim) in (0..=12).zip(pair.nodes().into_iter().cycle()) {
        let mut retire = pair.a.twinvol("retire");
        let mut retire =
            retire.arg("b").stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap();
        std::thread::sleep(whole * tenths / 10);
        victim.kill();
        retire.kill().and_then(|()| retire.wait()).unwrap();
        pair.link().cut();
        victim.start();
        pair.separate();
        let sells = try_open(&pair.b).is_ok();
        assert!(!sells || pair.a.status()["retired"].is_null());
        pair.rejoin("connected");
        pair.a.run("retire", &["b", "--undo"]).ok();
        pair.assert_level(&sales);
    }
}

#[test]
fn a_retired_server_sells_nothing_in_a_cut_and_its_backup_that_does_is_caught() {
    let pair = depot().cuttable().config("peer_search = '100ms'").start();
    let mut sales = Record::written(&pair.a, 0..10);
    let backup = snapshot(&pair, &pair.b);
    pair.wait_for("connected");
    pair.a.run("retire", &["b"]).ok();
    pair.separate();
    pair.b.kill();
    pair.b.start();
    pair.b.run("accept", &["--yes"]).ok();
    assert_mentions(&try_open(&pair.b).err().unwrap(), "this node is retired");
    assert_mentions(&pair.b.run("retire", &["b", "--undo"]).refused(), "only the link can show");
    sales.assert_in(&mut pair.b.reader(), "the retired node");

    restore(&pair.b, &backup);
    pair.b.run("accept", &["--yes"]).ok();
    sales.write(&pair.b, 10..20);
    pair.link().heal();
    pair.assert_level(&sales);
    pair.nodes().iter().for_each(|node| assert_critical(node, "WRITES_MAY_BE_LOST"));
}

#[test]
fn a_node_with_a_writer_stays_and_what_has_rotted_on_the_survivor_is_mended_first() {
    let mut pair = depot().start();
    let sales = Record::written(&pair.a, 0..10);
    let client = pair.b.client();
    assert_mentions(&pair.a.run("retire", &["b"]).refused(), "has the volume open for writing");
    assert_mentions(&pair.a.run("retire", &["c"]).refused(), "neither node is called c");
    drop(client);
    wait_for_clients(&pair.b, &[]);

    rot(&pair.a, &sales, 3);
    pair.wait_for("connected");
    pair.a.run("retire", &["b"]).ok();
    assert_mentions(&pair.b.run("retire", &["a"]).refused(), "the other node is retired");
    switch_off_b(&pair);
    new_server(&mut pair);
    pair.assert_level(&sales);
}
