//! Space, crashes and exports.

use std::fs;
use std::os::unix::fs::{FileExt, MetadataExt};

use twinvol_rig::{Node, wait_until};

use crate::support::*;

#[test]
fn a_fresh_4_tib_volume_is_all_zeros_and_costs_almost_nothing() {
    let pair = depot().size_bytes(4 * TIB).start();
    let corners = [0, 1 << 20, (1 << 30) - 1];
    for node in pair.nodes() {
        assert_eq!(node.client().size_bytes(), 4 * TIB);
        Record::default().try_read(&mut node.client(), corners, "a fresh volume").unwrap();
        assert!(node.disk_bytes() <= 32 * MIB, "{} bytes of disk", node.disk_bytes());
        assert!(node.usage().rss_bytes <= 32 * MIB, "{:?}", node.usage());
    }
    pair.assert_level(&Record::written(&pair.a, corners));
    assert_eq!(pair.resync_bytes(), 0);
}

#[test]
fn overwriting_for_ever_does_not_grow_the_files() {
    let pair = depot().start();
    let mut record = Record::default();
    let mut overwrite_256_mib = || {
        (0..64).for_each(|_| record.write(&pair.a, 0..1024));
        pair.nodes().map(Node::disk_bytes)
    };
    let before = overwrite_256_mib();
    let after = overwrite_256_mib();
    for (before, after) in before.into_iter().zip(after) {
        assert!(after <= before + MIB && after < 128 * MIB, "from {before} to {after} bytes");
    }
    pair.assert_level(&record);
}

#[test]
fn trimmed_blocks_read_as_zeros_and_give_their_space_back() {
    let pair = depot().start();
    let mut record = Record::written(&pair.a, 0..2048);
    record.trim(&pair.b, 512..2048);
    pair.assert_level(&record);
    for node in pair.nodes() {
        wait_until("the space is free", || node.count("used_bytes") == 512 * BLOCK);
    }
}

#[test]
fn killing_both_nodes_under_load_loses_no_acknowledged_write() {
    let pair = depot().init();
    // One node of each kind, so that the fallback for kernels without io_uring is tested too.
    pair.b.configure("disk_engine = 'threads'");
    pair.start();
    let mut record = Record::default();
    for _ in 0..5 {
        let on_a = Load::start(&pair.a, &record, 0..2000);
        let on_b = Load::start(&pair.b, &record, 2000..4000);
        // Frozen first, so that neither outlives the other and writes alone.
        pair.pause();
        pair.nodes().iter().for_each(|node| node.kill());
        on_a.finish_interrupted(&mut record);
        on_b.finish_interrupted(&mut record);
        pair.start();
        pair.assert_level(&record);
    }
}

#[test]
fn a_sparse_raw_image_can_be_exported_running_stopped_or_crashed() {
    let pair = depot().start();
    let record = Record::written(&pair.a, (0..500).map(|n| n * 523));
    let export = |node: &Node, name: &str| {
        let path = pair.scratch().join(name);
        node.run("export", &[text(&path)]).ok();
        record.assert_in_image(&path);
        let image = fs::metadata(&path).unwrap();
        assert_eq!(image.len(), node.settings.size_bytes);
        assert!(image.blocks() * 512 < 4 * 500 * BLOCK, "{name} is not sparse");
    };
    export(&pair.a, "running.img");
    pair.a.stop();
    export(&pair.a, "stopped.img");
    pair.b.kill();
    export(&pair.b, "crashed.img");
}

#[test]
fn an_export_never_replaces_a_nodes_own_files() {
    let pair = depot().start();
    let record = Record::written(&pair.a, 0..10);
    let (own, link) = (&pair.a.settings.dir, pair.scratch().join("link"));
    std::os::unix::fs::symlink(data_dir(&pair.a), &link).unwrap();
    let others = data_dir(&pair.b).join("blocks");
    for file in [own.join("data/blocks"), own.join("audit.log"), link.join("blocks"), others] {
        let refusal = pair.a.run("export", &[text(&file), "--overwrite"]).refused();
        assert_mentions(&refusal, "a node's own files");
    }
    pair.a.run("export", &[text(&own.join("beside.img"))]).ok();

    pair.nodes().iter().for_each(|node| node.stop());
    pair.start();
    pair.assert_level(&record);
}

#[test]
fn an_export_under_load_shows_one_moment() {
    let pair = depot().start();
    let blocks = 0..8192;
    Record::written(&pair.a, blocks.clone());
    // The writer stamps the first block and then the last, so the last is never ahead.
    let path = pair.scratch().join("moment.img");
    let last = (blocks.end - 1) * BLOCK;
    let mut client = pair.a.client();
    let mut stamp = |n: u64| [0, last].map(|at| client.write(at, &n.to_le_bytes()).unwrap());
    stamp(0);
    std::thread::scope(|scope| {
        let export = scope.spawn(|| pair.a.run("export", &[text(&path)]).ok());
        for n in (1..).take_while(|_| !export.is_finished()) {
            stamp(n);
        }
    });
    let image = fs::File::open(path).unwrap();
    let [first, last] = [0, last].map(|offset| {
        let mut stamp = [0; 8];
        image.read_exact_at(&mut stamp, offset).unwrap();
        u64::from_le_bytes(stamp)
    });
    assert!(first == last || first == last + 1, "stamps {first} and {last} never stood together");
}
