//! Space, and crashes.

use twinvol_rig::wait_until;

use crate::support::*;
use crate::sweeping::{bytes_beside_bounded_data, with_short_logs};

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
    let (_disks, pair) = with_short_logs(depot());
    let mut record = Record::default();
    let mut overwrite_256_mib = || {
        (0..64).for_each(|_| record.write(&pair.a, 0..1024));
        pair.nodes().map(|node| bytes_beside_bounded_data(node, 4 * MIB))
    };
    let before = overwrite_256_mib();
    let mut totals = pair.nodes().map(|node| node.disk_bytes());
    let after = overwrite_256_mib();
    for (before, after) in before.into_iter().zip(after) {
        assert!(after <= before + MIB && after < 16 * MIB, "from {before} to {after} bytes");
    }
    // The bounded files take a step now and then, but a leak shows in every round.
    let mut is_steady = [false; 2];
    let comes_to_rest = (0..4).any(|_| {
        let after = pair.nodes().map(|node| node.disk_bytes());
        let before = std::mem::replace(&mut totals, after);
        is_steady = [0, 1].map(|at| is_steady[at] || after[at] <= before[at] + MIB);
        if is_steady != [true; 2] {
            overwrite_256_mib();
        }
        is_steady == [true; 2]
    });
    assert!(comes_to_rest, "the files grow in every round, to {totals:?} bytes");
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
