//! What a node costs once the excitement is over.

use twinvol_rig::{Node, PATIENCE, Pair, wait_until, within};

use crate::support::*;
use crate::sweeping::{bytes_beside_bounded_data, with_short_logs};

const IDLE_BYTES: u64 = 32 * MIB;

/// Spread evenly over 4 TiB, which is the dearest way for a map to hold them.
fn scattered(count: u64) -> impl Iterator<Item = u64> {
    (0..count).map(move |n| n * (4 * TIB / BLOCK / count))
}

#[track_caller]
fn assert_shrinks_to(node: &Node, bytes: u64) {
    let is_small = within(PATIENCE, || node.usage().rss_bytes <= bytes);
    assert!(is_small, "{} stays at {:?}, over {bytes}", node.settings.name, node.usage());
}

fn flap(pair: &Pair, record: &mut Record) {
    pair.separate();
    record.write(&pair.a, scattered(256));
    pair.rejoin("connected");
}

#[test]
fn flapping_does_not_grow_the_status_the_files_or_memory() {
    const FLAPS: usize = 20;
    let (_disks, pair) =
        with_short_logs(depot().size_bytes(4 * TIB).cuttable().config("link_timeout = '250ms'"));
    let mut record = Record::default();
    (0..FLAPS).for_each(|_| flap(&pair, &mut record));
    let before =
        pair.nodes().map(|node| (bytes_beside_bounded_data(node, MIB), node.usage().rss_bytes));
    (0..FLAPS).for_each(|_| flap(&pair, &mut record));

    // Each flap moves 1 MiB, so whatever kept even a tenth of that would show.
    for (node, (disk_bytes, rss_bytes)) in pair.nodes().into_iter().zip(before) {
        assert!(node.count("separations_total") >= 2 * FLAPS as u64);
        assert_eq!(node.status()["history"].as_array().unwrap().len(), 32);
        node.wait_until("no replica is left", PATIENCE, |status| {
            status["used_bytes"] == 256 * BLOCK
        });
        let after = bytes_beside_bounded_data(node, MIB);
        assert!(after <= disk_bytes + MIB, "{disk_bytes} to {after}");
        assert_shrinks_to(node, IDLE_BYTES.min(rss_bytes + 2 * MIB));
    }
    pair.assert_level(&record);
}

#[test]
fn a_node_is_small_again_after_a_heavy_load_a_restart_and_a_resync() {
    let pair = depot().size_bytes(4 * TIB).start();
    let mut record = Record::written(&pair.a, scattered(70_000));
    pair.b.kill();
    record.write(&pair.a, scattered(30_000));
    pair.b.start();
    pair.assert_level(&record);
    pair.nodes().into_iter().for_each(|node| assert_shrinks_to(node, IDLE_BYTES));
}

/// The sweep goes on for minutes after a load, and syncs in each second of them.
#[test]
fn a_node_gives_back_what_its_clients_needed_while_it_is_still_sweeping() {
    let pair = depot().size_bytes(4 * TIB).start();
    let record = Record::written(&pair.a, scattered(100_000));
    let syncs = pair.a.count("disk_syncs_total");
    wait_until("it sweeps", || pair.a.count("disk_syncs_total") > syncs + 300);
    pair.assert_level(&record);
    pair.nodes().into_iter().for_each(|node| assert_shrinks_to(node, IDLE_BYTES));
}
