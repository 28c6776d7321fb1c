//! `twinvol invite` and `twinvol join`.

use std::fs;

use twinvol_rig::{Node, Pair, Settings, wait_until};

use crate::support::*;

/// `a` runs, and nothing is left of `b`.
fn without_b() -> (Pair, Record) {
    let pair = depot().config("hold_grace = '7s'").start();
    let record = Record::written(&pair.a, 0..10);
    assert_mentions(&pair.a.run("invite", &[]).refused(), "a pair has two");
    pair.b.stop();
    wait_until("a has no link", || pair.a.status()["linked"] == false);
    fs::remove_dir_all(&pair.b.settings.dir).unwrap();
    (pair, record)
}

#[track_caller]
fn assert_refused(node: &Node, arguments: &[&str], reason: &str) {
    assert_mentions(&node.run("join", arguments).refused(), reason);
    assert!(!node.settings.dir.exists());
}

#[test]
fn a_token_makes_the_other_node_once_even_after_a_restart() {
    let (pair, record) = without_b();
    let token = pair.a.run("invite", &[]).ok();
    pair.a.stop();
    assert_refused(&pair.b, &[&token], "cannot be reached");
    pair.a.start();
    let key = pair.b.run("join", &[&token, "--nbd", &pair.b.settings.nbd.to_string()]).ok();
    pair.b.start();
    pair.wait_for("connected");
    record.assert_in(&mut pair.b.reader(), "the node that has joined");
    assert_mentions(&fs::read_to_string(pair.b.config_file()).unwrap(), "hold_grace = \"7s\"");
    let trusted = format!("trusted_keys = [\"{}\"]", key.trim());
    assert_mentions(&fs::read_to_string(pair.a.config_file()).unwrap(), &trusted);

    let third = Node::new(Settings { dir: pair.scratch().join("c"), ..pair.b.settings.clone() });
    assert_refused(&third, &[&token], "has been used");
}

#[test]
fn a_token_that_is_cut_short_replaced_or_old_makes_nothing() {
    let (pair, _) = without_b();
    let first = pair.a.run("invite", &[]).ok();
    assert_refused(&pair.b, &[&first[..first.len() - 9]], "not a whole token");
    assert_refused(&pair.b, &[&first, "--node", "a"], "another name");
    let brief = pair.a.run("invite", &["--valid-for", "1s"]).ok();
    let made = std::time::Instant::now();
    assert_refused(&pair.b, &[&first], "a later one");
    wait_until("its second is over", || made.elapsed().as_secs() >= 1);
    assert_refused(&pair.b, &[&brief], "has expired");
}

#[test]
fn init_warns_only_if_the_disk_is_smaller_than_the_volume() {
    let pair = depot().init();
    let disk = rustix::fs::statvfs(pair.scratch()).unwrap();
    for size_bytes in [MIB, 4 << 40] {
        let dir = pair.scratch().join(size_bytes.to_string());
        let output = Node::new(Settings { dir, size_bytes, ..pair.a.settings.clone() }).try_init();
        let warns = output.stderr.contains("smaller than the volume");
        assert_eq!(warns, disk.f_blocks * disk.f_frsize < size_bytes);
        assert_eq!(output.ok().lines().count(), 1);
    }
}
