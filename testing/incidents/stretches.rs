//! K20: one bad stretch of 1 MiB, anywhere in a node's files, costs at most the data in it.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;

use twinvol_rig::{Node, Pair};

use crate::support::*;

/// Returns what it held.
fn ruin(path: &Path, offset: u64, byte: u8) -> Vec<u8> {
    let file = File::options().read(true).write(true).open(path).unwrap();
    let bytes = file.metadata().unwrap().len().saturating_sub(offset).min(MIB);
    let mut held = vec![0; usize::try_from(bytes).unwrap()];
    file.read_exact_at(&mut held, offset).unwrap();
    file.write_all_at(&vec![byte; held.len()], offset).unwrap();
    held
}

/// The memo carries no commit, or it would simply mend the last ones.
fn depot_with_a_map() -> Pair {
    let pair = depot().config("peer_search = '100ms'").config("carry_per_day = '0'").start();
    wait_for_twins(&pair);
    pair
}

/// Each block has its last write, or gives an error if that lay in the stretch. Returns how many do.
fn count_lost(node: &Node, record: &Record, held: &[u8], place: &str) -> usize {
    let mut client = node.reader();
    let is_lost = |&block: &u64| match client.read(block * BLOCK, 4096) {
        Ok(data) => {
            assert!(data == record.content(block), "{place}: block {block} has other data");
            false
        }
        Err(_) => {
            assert!(held.chunks(4096).any(|it| it == record.content(block)), "{place}: {block}");
            true
        }
    };
    (0..400).filter(is_lost).count()
}

#[test]
fn a_lone_node_starts_and_has_all_but_the_data_of_any_bad_stretch() {
    let pair = depot_with_a_map();
    let mut record = Record::written(&pair.a, 0..400);
    sweep(&pair.a);
    pair.b.stop();
    (200..400).for_each(|block| record.write(&pair.a, [block]));
    pair.a.kill();

    let (node, sound, mut lost) = (&pair.a, pair.scratch().join("sound"), 0);
    copy_dir(&node.settings.dir, &sound);
    for name in store_files() {
        let used = pages(&sound.join("data").join(name), |page| page.iter().any(|&it| it != 0));
        let mut starts = Vec::from_iter(used.into_iter().map(|it| it / (MIB / 2) * (MIB / 2)));
        starts.dedup();
        for (offset, byte) in starts.into_iter().zip([0, 0xd5].into_iter().cycle()) {
            roll_back_store(node, &sound.join("data"));
            roll_back_memo(node, &sound.join("memo"));
            let held = ruin(&data_dir(node).join(name), offset, byte);
            node.start();
            lost += count_lost(node, &record, &held, &format!("{name} at {offset}"));
            node.kill();
        }
    }
    assert!(lost >= 400, "only {lost} blocks were struck");
}

#[test]
fn the_last_sales_in_a_bad_stretch_are_mended_from_the_other_node() {
    let pair = depot_with_a_map();
    let mut record = Record::written(&pair.a, 0..400);
    for (node, byte) in [(&pair.a, 0), (&pair.b, 0xd5)] {
        (0..400).for_each(|block| record.write(&pair.a, [block]));
        pair.nodes().into_iter().for_each(Node::kill);
        let log = data_dir(node).join("log");
        let last = pages(&log, |page| page == record.content(399))[0];
        ruin(&log, last.saturating_sub(MIB / 2), byte);
        pair.start();
        pair.wait_for("connected");
        pair.a.run("verify", &[]).ok();
        assert_mentions(&node.status()["findings"].to_string(), "damage_seen");
        assert_eq!(node.status()["losses"], serde_json::json!([]));
        pair.assert_level(&record);
    }
}

#[test]
fn a_ruined_file_beside_the_store_stops_no_start() {
    let pair = depot_with_a_map();
    let record = Record::written(&pair.a, 0..400);
    for (name, byte) in ["memo", "memo-stamp", "memo-echo", "audit.log", "audited"]
        .into_iter()
        .flat_map(|it| [(it, 0), (it, 0xd5)])
    {
        pair.a.kill();
        ruin(&pair.a.settings.dir.join(name), 0, byte);
        pair.a.start();
        record.assert_in(&mut pair.a.reader(), name);
    }
}

#[test]
fn a_node_that_has_lost_its_twin_files_makes_them_again() {
    let pair = depot_with_a_map();
    let record = Record::written(&pair.a, 0..400);
    pair.a.stop();
    store_files().filter(|it| it.ends_with("-twin")).for_each(|name| {
        fs::remove_file(data_dir(&pair.a).join(name)).unwrap();
    });
    pair.a.start();
    wait_for_twins(&pair);
    pair.assert_level(&record);
}

/// Open: what is left of K20.
#[test]
#[should_panic = "it does not start"]
fn a_node_starts_although_its_settings_or_its_key_are_ruined() {
    let pair = depot_with_a_map();
    for name in ["key", "twinvol.toml"] {
        pair.a.stop();
        ruin(&pair.a.settings.dir.join(name), 0, 0);
        assert!(pair.a.try_start().is_ok(), "it does not start without {name}");
    }
}
