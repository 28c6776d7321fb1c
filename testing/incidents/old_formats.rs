//! Node directories that earlier commits have written open whole. `old_formats/make` has their story: `b`
//! lost a divergence, and was then stopped. `a` made one more write, and was killed. A name with an ending
//! has another.

use std::fs;
use std::io::Read;

use serde_json::{Value, json};
use twinvol_host::directory::memo::MemoFile;
use twinvol_host::disk::Files;
use twinvol_mirror::Offline;
use twinvol_rig::{Node, Pair, Side, wait_until};
use twinvol_store::disk::File;

use crate::audit::{assert_one, settled};
use crate::support::*;

/// The byte that fills each of the first blocks.
pub(crate) const VOLUME: [u8; 9] = [1, 2, 2, 1, 1, 1, 4, 1, 0];
const COPY: [u8; 9] = [1, 1, 3, 3, 3, 1, 1, 1, 0];

/// Only their keys and addresses are new.
pub(crate) fn unpack(commit: &str) -> Pair {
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

/// The byte that fills each of the first blocks of a stopped node's image. Its store must not change.
pub(crate) fn exported(node: &Node) -> Vec<u8> {
    exported_with(node, &[])
}

fn exported_with(node: &Node, options: &[&str]) -> Vec<u8> {
    let image = node.settings.dir.with_extension("img");
    let before = store_bytes(node);
    node.run("export", &[&[text(&image), "--salvage", "--overwrite"], options].concat()).ok();
    assert!(store_bytes(node) == before);
    let mut start = vec![0; VOLUME.len() * 4096];
    fs::File::open(image).unwrap().read_exact(&mut start).unwrap();
    fillings(&start)
}

fn served(node: &Node) -> Vec<u8> {
    fillings(&node.reader().read(0, 9 * 4096).unwrap())
}

fn fillings(blocks: &[u8]) -> Vec<u8> {
    blocks.chunks(4096).inspect(|it| assert!(**it == [it[0]; 4096])).map(|it| it[0]).collect()
}

/// The files that an older store has.
pub(crate) fn store_bytes(node: &Node) -> [Vec<u8>; 3] {
    File::RESIDENT.map(|it| fs::read(data_dir(node).join(it.name())).unwrap())
}

/// Unpacked files are a restored backup, whatever their format.
pub(crate) fn start_and_accept(pair: &Pair) {
    pair.start();
    wait_for_problem(&pair.a, "mirroring is refused");
    wait_until("both nodes show the same losses", || {
        let [a, b] = pair.nodes().map(|node| node.status()["losses"].as_array().unwrap().len());
        a == 2 && b == 2
    });
    pair.a.run("accept", &["--yes"]).ok();
}

fn opens_whole(commit: &str) -> Pair {
    let pair = unpack(commit);
    assert_memos_are_read(&pair);
    assert_eq!(exported(&pair.a), VOLUME);
    start_and_accept(&pair);
    assert_eq!(pair.a.log().contains("put back 1 commit"), commit.ends_with("gone-back"));
    pair.wait_for("connected");
    pair.nodes().into_iter().for_each(assert_has_both_versions);

    // Now they have today's formats.
    wait_for_twins(&pair);
    pair.nodes().into_iter().for_each(Node::stop);
    pair.start();
    pair.wait_for("connected");
    for node in pair.nodes() {
        assert_has_both_versions(node);
        assert_one(&settled(node), "resolve", json!({"winner": "a", "copy_blocks": 3}));
    }
    pair.a.run("verify", &[]).ok();
    pair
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

#[test]
fn directories_with_store_6_and_memo_6_open_whole() {
    opens_whole("e75a101d");
}

#[test]
fn a_write_that_only_memo_6_has_is_put_back_as_store_6_is_converted() {
    opens_whole("e75a101d-gone-back");
}

#[test]
fn directories_with_store_7_and_memo_6_open_whole_with_their_map_growth_and_snapshot() {
    opens_whole_with_snapshot("310ae4ea-swept");
}

#[test]
fn directories_of_release_0_3_0_open_whole_and_take_store_8() {
    opens_whole_with_snapshot("db6b3e52-swept");
    stays_diverged("db6b3e52");
}

#[test]
fn directories_with_store_8_open_whole() {
    opens_whole_with_snapshot("store-8-swept");
}

fn opens_whole_with_snapshot(commit: &str) {
    for node in opens_whole(commit).nodes() {
        let uri = node.uri().address.export("depot@kept");
        let mut snapshot = node.connect(&uri, twinvol_rig::PATIENCE).unwrap();
        assert_eq!(fillings(&snapshot.read(0, 9 * 4096).unwrap()), [1, 2, 2, 1, 1, 1, 1, 1, 0]);
    }
}

#[test]
fn a_write_that_only_memo_6_has_is_put_back_into_store_7() {
    opens_whole("310ae4ea-gone-back");
}

fn stays_diverged(commit: &str) {
    const OF_B: [u8; 9] = [1, 2, 2, 1, 1, 1, 1, 5, 0];
    let pair = unpack(&format!("{commit}-diverged"));
    // So that nothing comes from the peer.
    pair.a.start();
    let copies = pair.a.copies();
    assert_eq!(pair.a.count("changed_blocks"), 1);
    pair.a.stop();
    assert_eq!(exported(&pair.a), VOLUME);
    let copies = copies.iter().map(|it| exported_with(&pair.a, &["--copy", copy_id(it)]));
    assert_eq!(Vec::from_iter(copies), [COPY, OF_B]);

    start_and_accept(&pair);
    pair.wait_for("diverged");
    assert_eq!(pair.nodes().map(served), [VOLUME, OF_B]);
    resolve(&pair.a, "a", &[]).ok();
    pair.wait_for("connected");
    assert_eq!(pair.nodes().map(served), [VOLUME; 2]);
    pair.a.run("verify", &[]).ok();
}

#[test]
fn diverged_directories_with_stores_4_and_5_keep_their_copy_replica_and_marks() {
    ["1a0547d", "72656f3"].into_iter().for_each(stays_diverged);
}

#[test]
fn diverged_directories_with_store_6_keep_their_copy_replica_and_marks() {
    ["74529b7", "e75a101d"].into_iter().for_each(stays_diverged);
}

#[test]
fn diverged_directories_with_store_7_keep_their_copy_replica_and_marks() {
    stays_diverged("310ae4ea");
}
