//! A command that asks does what it showed, or nothing, whatever happens while the operator reads.

use std::fs;
use std::sync::Mutex;

use twinvol_rig::{Node, PATIENCE, Pair};

use crate::support::*;

/// Answers yes after `meanwhile`, which must make the command refuse. Returns the question.
#[track_caller]
fn refused_after(node: &Node, command: &str, meanwhile: impl Fn()) -> String {
    let (command, rest) = command.split_once(' ').unwrap_or((command, ""));
    let script = format!("twinvol {command} {} {rest}", text(&node.settings.dir));
    let session = on_a_terminal_after(&script, meanwhile, "yes\n");
    let [question, outcome] = &session.screens[..] else { panic!("{session:?}") };
    assert!(!session.succeeded, "{session:?}");
    assert_mentions(outcome, "was shown");
    question.clone()
}

fn start_on_a_new_disk(node: &Node) {
    node.kill();
    fs::remove_dir_all(data_dir(node)).unwrap();
    node.start();
}

/// `b` sells alone, and those sales go with its disk.
fn lose_sales(pair: &Pair) {
    pair.a.stop();
    Record::written(&pair.b, 200..210);
    pair.b.stop();
    pair.a.start();
}

#[test]
fn accept_starts_no_blank_volume_beside_a_peer_that_has_the_data() {
    let pair = depot().start();
    let record = Record::written(&pair.a, 0..100);
    let backup = back_up(&pair);
    Record::written(&pair.a, 200..210);
    pair.a.stop();
    restore(&pair.b, &backup);
    start_on_a_new_disk(&pair.a);
    pair.a.wait_until("a verdict", PATIENCE, |status| status["rule"] == "no_current_source");

    for options in [&["--yes"][..], &["--yes", "--blank"]] {
        let refusal = pair.a.run("accept", options).refused();
        assert_mentions(&refusal, "run `twinvol accept` there");
        assert!(!refusal.contains("is accepted"), "{refusal}");
    }
    assert_mentions(&pair.b.run("accept", &["--yes", "--blank"]).refused(), "without --blank");
    pair.b.run("accept", &["--yes"]).ok();
    pair.assert_level(&record);
}

#[test]
fn a_yes_to_a_loss_starts_no_blank_volume_and_without_its_flag_nothing_does() {
    let pair = depot().start();
    let record = Record::written(&pair.a, 0..100);
    lose_sales(&pair);
    pair.limit_resync(PAUSE);
    start_on_a_new_disk(&pair.b);
    pair.b.wait_for("resyncing");
    assert_critical(&pair.b, "WRITES_LOST");

    refused_after(&pair.b, "accept", || {
        pair.a.stop();
        pair.b.wait_for("joining");
    });
    let refusal = pair.b.run("accept", &["--yes"]).refused();
    assert_mentions(&refusal, "--blank");
    assert!(!refusal.contains("is accepted"), "{refusal}");
    pair.a.start();
    pair.limit_resync(RESUME);
    pair.assert_level(&record);
}

#[test]
fn a_yes_to_having_been_down_clears_no_loss() {
    let pair = depot().start();
    lose_sales(&pair);
    let question = refused_after(&pair.a, "accept", || {
        start_on_a_new_disk(&pair.b);
        assert_critical(&pair.a, "WRITES_LOST");
    });
    assert_mentions(&question, "this node was down");
    assert_critical(&pair.a, "WRITES_LOST");
}

#[test]
fn resolve_decides_no_later_divergence_than_it_showed() {
    let pair = depot().start();
    diverge_by_turns(&pair, 0..10, 5..20);
    refused_after(&pair.a, "resolve --winner a", || {
        resolve(&pair.b, "b", &["--disconnect-clients"]).ok();
        pair.wait_for("connected");
        diverge_by_turns(&pair, 30..40, 35..50);
    });
    assert_eq!(pair.nodes().map(Node::state), ["diverged"; 2]);
}

#[test]
fn the_hold_is_taken_from_no_later_client_than_was_named() {
    let pair = depot().config("access = 'exclusive'").start();
    for (node, command) in [(&pair.b, "hold --take"), (&pair.a, "hold --release")] {
        let holder = Mutex::new(Some(LocalProcess::open(&pair.a)));
        wait_for_holders(node, &["a"]);
        refused_after(node, command, || {
            let mut holder = holder.lock().unwrap();
            holder.take().unwrap().1.disconnect().unwrap();
            wait_for_holders(&pair.a, &[]);
            *holder = Some(LocalProcess::open(&pair.a));
        });
        let (_process, mut client) = holder.into_inner().unwrap().unwrap();
        client.write(0, b"sale").unwrap();
        client.disconnect().unwrap();
        wait_for_holders(node, &[]);
    }
}

#[test]
fn promote_disconnects_no_later_client_than_it_counted() {
    let pair = depot().start();
    pair.a.run("snapshot", &["mon"]).ok();
    let till = Mutex::new(None);
    refused_after(&pair.a, "promote mon", || *till.lock().unwrap() = Some(pair.a.client()));
    till.into_inner().unwrap().unwrap().write(0, b"sale").unwrap();
}

#[test]
fn promote_is_refused_on_a_node_that_is_catching_up() {
    let pair = depot().cuttable().start();
    pair.a.run("snapshot", &["mon"]).ok();
    pair.b.run("resync", &["--pause"]).ok();
    pair.separate();
    let sales = Record::written(&pair.b, 0..100);
    pair.rejoin("resyncing");
    assert_mentions(&pair.a.run("promote", &["mon", "--yes"]).refused(), "not level");
    sales.assert_on(&pair.a);
}
