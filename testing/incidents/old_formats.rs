//! Node directories that earlier commits have written open whole. `old_formats/make` has their story: `b`
//! lost a divergence, and was then stopped. `a` made one more write, and was killed.

use std::fs;

use serde_json::{Value, json};
use twinvol_host::directory::memo::MemoFile;
use twinvol_host::disk::Files;
use twinvol_mirror::Offline;
use twinvol_rig::{Node, Pair, Side, wait_until};

use crate::audit::{assert_one, settled};
use crate::support::*;

/// The byte that fills each of the first blocks.
const VOLUME: [u8; 9] = [1, 2, 2, 1, 1, 1, 4, 1, 0];
const COPY: [u8; 9] = [1, 1, 3, 3, 3, 1, 1, 1, 0];

/// Only their keys and addresses are new.
fn unpack(commit: &str) -> Pair {
    let pair = depot().init();
    pair.nodes().into_iter().for_each(|node| fs::remove_dir_all(data_dir(node)).unwrap());
    let folder = concat!(env!("CARGO_MANIFEST_DIR"), "/../../testing/incidents/old_formats");
    tool("tar", &["-xf", &format!("{folder}/{commit}.tar.gz"), "-C", text(pair.scratch())]);
    for side in Side::BOTH {
        let node @ Node { settings, .. } = pair.node(side);
        let nbd = pair.scratch().join(format!("{}.nbd", side.name()));
        let (listen, peer, nbd) = (&settings.listen, &settings.peer, text(&nbd));
        node.configure(&format!("listen = '{listen}'\npeer = '{peer}'\nnbd = 'unix:{nbd}'"));
        node.trust(pair.key(side.other()));
    }
    pair
}

fn assert_memos_are_read(pair: &Pair) {
    let memos = pair.nodes().map(|node| MemoFile::peek(node.settings.dir.join("memo")));
    for (node, memo) in pair.nodes().into_iter().zip(&memos) {
        let mut files = Files::open(&data_dir(node), false).unwrap();
        let store = Offline::with_memo(&mut files, memo.as_deref()).unwrap();
        assert!(!store.has_lost_memo(memo.as_deref()).unwrap());
        assert!(!store.has_loss(memo.as_deref()).unwrap());
        assert!(!store.is_behind(memo.as_deref()).unwrap());
        // Only `a`'s memo names its last write.
        assert_eq!(store.is_behind(memos[0].as_deref()).unwrap(), node.settings.name == "b");
    }
}

fn assert_has_both_versions(node: &Node) {
    let copy = copy_of(node, "b");
    for (mut client, bytes) in [(node.reader(), VOLUME), (open_copy(node, &copy), COPY)] {
        let last = (node.settings.size_bytes / BLOCK - 1, 1);
        for (block, byte) in (0..).zip(bytes).chain([last]) {
            assert!(client.read(block * BLOCK, 4096).unwrap() == [byte; 4096], "block {block}");
        }
    }
    let map = tool("nbdinfo", &["--json", "--map=x-twinvol:changed", &copy_uri(&copy).to_string()]);
    let map: Vec<Value> = serde_json::from_str(&map).unwrap();
    let changed = map.iter().filter(|it| it["type"] != 0).map(|it| [&it["offset"], &it["length"]]);
    assert_eq!(Vec::from_iter(changed), [[2 * BLOCK, 3 * BLOCK]]);
}

fn opens_whole(commit: &str) {
    let pair = unpack(commit);
    assert_memos_are_read(&pair);

    // Unpacked files are a restored backup, whatever their format.
    pair.start();
    wait_for_problem(&pair.a, "mirroring is refused");
    wait_until("both nodes show the same losses", || {
        let [a, b] = pair.nodes().map(|node| node.status()["losses"].as_array().unwrap().len());
        a == 2 && b == 2
    });
    pair.a.run("accept", &["--yes"]).ok();
    pair.wait_for("connected");
    pair.nodes().into_iter().for_each(assert_has_both_versions);

    // Now they have today's formats.
    pair.nodes().into_iter().for_each(Node::stop);
    pair.start();
    pair.wait_for("connected");
    for node in pair.nodes() {
        assert_has_both_versions(node);
        assert_one(&settled(node), "resolve", json!({"winner": "a", "copy_blocks": 3}));
    }
    pair.a.run("verify", &[]).ok();
}

#[test]
fn directories_with_store_4_and_memo_2_open_whole() {
    opens_whole("1a0547d");
}

#[test]
fn directories_with_store_5_and_memo_3_open_whole() {
    opens_whole("72656f3");
}

#[test]
fn directories_with_store_6_and_memo_4_open_whole() {
    opens_whole("4758c70");
}

#[test]
fn directories_with_store_6_and_memo_5_open_whole() {
    opens_whole("74529b7");
}
