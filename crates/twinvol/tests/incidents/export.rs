//! `twinvol export`: a raw image of the volume.

use std::fs;
use std::os::unix::fs::{FileExt, MetadataExt};

use twinvol_rig::Node;

use crate::support::*;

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
