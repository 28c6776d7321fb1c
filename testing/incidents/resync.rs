//! One side wrote: the other is brought level, automatically.

use twinvol_rig::{Pair, Side};

use crate::support::*;

#[test]
fn only_the_changed_blocks_cross_the_link() {
    let pair = depot().size_bytes(4 * TIB).cuttable().start();
    let scattered = |count: u64| (0..count).map(|n| n * 200_003);
    let mut record = Record::written(&pair.a, scattered(5000));
    for writer in Side::BOTH {
        let source = pair.node(writer);
        pair.separate();
        // Written three times, sent once.
        (0..3).for_each(|_| record.write(source, scattered(1000)));
        assert_eq!(source.count("changed_blocks"), 1000);
        let before = pair.resync_bytes();
        pair.link().heal();
        pair.assert_level(&record);
        let sent = pair.resync_bytes() - before;
        assert!((1000 * BLOCK..1100 * BLOCK).contains(&sent), "{sent} bytes for 1000 blocks");
    }
}

#[test]
fn a_cut_in_which_nobody_wrote_copies_nothing() {
    let pair = depot().cuttable().start();
    let record = Record::written(&pair.a, 0..1000);
    pair.separate();
    // Reading is not writing.
    pair.nodes().iter().for_each(|node| record.assert_on(node));
    pair.link().heal();
    pair.assert_level(&record);
    // The last writes may not have been confirmed both ways when the link went.
    assert!(pair.resync_bytes() <= 64 * BLOCK, "{} bytes", pair.resync_bytes());
}

#[test]
fn a_trim_while_separated_reaches_the_peer() {
    let pair = depot().cuttable().start();
    let mut record = Record::written(&pair.a, 0..1000);
    pair.separate();
    record.trim(&pair.b, 100..900);
    pair.link().heal();
    pair.assert_level(&record);
}

/// `source` has rewritten `blocks` blocks alone, and the resync to the other is held at its start.
fn resyncing(source: Side, blocks: u64) -> (Pair, Record) {
    let pair = depot().cuttable().start();
    let mut record = Record::written(&pair.a, 0..blocks);
    pair.separate();
    record.write(pair.node(source), 0..blocks);
    pair.limit_resync(PAUSE);
    pair.rejoin("resyncing");
    (pair, record)
}

#[test]
fn a_long_resync_keeps_what_it_has_through_a_kill() {
    let pair = depot().cuttable().start();
    pair.separate();
    let record = Record::written(&pair.a, 0..24_000);
    pair.limit_resync(PAUSE);
    pair.rejoin("resyncing");
    pair.advance_resync(&pair.b);
    pair.b.kill();
    pair.b.start();
    assert!(pair.b.count("missing_blocks") < 24_000);
    pair.limit_resync(RESUME);
    pair.assert_level(&record);
}

/// K52. A kill ends the link at once, and leaves the target no time to finish anything.
#[test]
fn quick_flaps_make_a_long_resync_fetch_little_twice() {
    const BLOCKS: u64 = 60_000;
    const FLAPS: u64 = 6;
    let pair = depot().start();
    pair.b.kill();
    let record = Record::written(&pair.a, 0..BLOCKS);
    pair.limit_resync(&["--limit", "32MiB"]);
    pair.b.start();
    let received = || pair.b.count("resync_bytes_received_total") / BLOCK;
    for flap in 1..=FLAPS {
        twinvol_rig::wait_until("more has come", || received() >= flap * 7000);
        pair.a.kill();
        pair.a.start();
    }
    pair.assert_level(&record);
    assert!(received() <= BLOCKS + FLAPS * 512, "{} blocks came", received());
}

#[test]
fn both_nodes_read_and_write_all_through_a_resync() {
    for source in Side::BOTH {
        let (pair, mut record) = resyncing(source, 20_000);
        let on_source = Load::start(pair.node(source), &record, 0..10_000);
        let on_target = Load::start(pair.node(source.other()), &record, 10_000..20_000);
        assert_eq!(pair.node(source.other()).state(), "resyncing");
        pair.limit_resync(RESUME);
        pair.wait_for("connected");
        on_source.finish(&mut record);
        on_target.finish(&mut record);
        pair.assert_level(&record);
    }
}

#[test]
fn the_target_fetches_a_missing_block_before_reading_or_patching_it() {
    let (pair, record) = resyncing(Side::A, 1000);
    let mut target = pair.b.client();
    record.try_read(&mut target, 0..10, "the target").unwrap();
    target.write(500 * BLOCK + 100, b"patch").unwrap();
    let mut patched = record.content(500);
    patched[100..105].copy_from_slice(b"patch");

    pair.limit_resync(RESUME);
    pair.assert_level(&record.part(0..500));
    for node in pair.nodes() {
        assert!(node.client().read(500 * BLOCK, 4096).unwrap() == patched);
    }
}

/// Interrupts a resync a third of the way through. It must go on from there, not start again.
fn resumes_after(interruption: impl Fn(&Pair)) {
    const BLOCKS: u64 = 9000;
    let (pair, record) = resyncing(Side::A, BLOCKS);
    pair.advance_resync(&pair.b);
    interruption(&pair);
    // The link stays down until the counters have been read.
    let before = pair.resync_bytes();
    pair.limit_resync(RESUME);
    pair.link().heal();
    pair.assert_level(&record);
    let sent = pair.resync_bytes() - before;
    assert!((1..BLOCKS * BLOCK * 3 / 4).contains(&sent), "{sent} bytes after the interruption");
}

fn crash(pair: &Pair, sides: &[Side]) {
    sides.iter().for_each(|&side| pair.node(side).kill());
    pair.link().cut();
    sides.iter().for_each(|&side| pair.node(side).start());
}

#[test]
fn a_resync_resumes_after_a_cut() {
    resumes_after(Pair::separate);
}

#[test]
fn a_resync_resumes_after_the_source_crashes() {
    resumes_after(|pair| crash(pair, &[Side::A]));
}

#[test]
fn a_resync_resumes_after_the_target_crashes() {
    resumes_after(|pair| crash(pair, &[Side::B]));
}

#[test]
fn a_resync_resumes_after_both_crash() {
    resumes_after(|pair| crash(pair, &Side::BOTH));
}

#[test]
fn a_flap_in_mid_resync_resends_only_what_changed_in_it() {
    const BLOCKS: u64 = 9000;
    let (pair, mut record) = resyncing(Side::A, BLOCKS);
    for flap in 0..3 {
        pair.advance_resync(&pair.b);
        // These are on both disks before their reply, so no resync need ever send them.
        record.write(&pair.a, BLOCKS..BLOCKS + 1000);
        pair.separate();
        record.write(&pair.a, flap * 500..(flap + 1) * 500);
        pair.rejoin("resyncing");
    }
    pair.limit_resync(RESUME);
    pair.assert_level(&record);
    // The last mirrored writes may not have been confirmed when the link went.
    let sent = pair.resync_bytes() / BLOCK;
    assert!(sent <= BLOCKS + 3 * (500 + 64), "{sent} blocks were sent");
}

#[test]
fn a_target_killed_again_and_again_while_blocks_stream_in_still_gets_level() {
    let (pair, mut record) = resyncing(Side::B, 20_000);
    let load = Load::start(&pair.b, &record, 0..2000);
    for _ in 0..4 {
        pair.limit_resync(&["--limit", "8MiB"]);
        pair.a.wait_until("blocks arrive", twinvol_rig::PATIENCE, |status| {
            status["resync_bytes_received_total"].as_u64() > Some(MIB)
                || status["state"] == "connected"
        });
        pair.a.kill();
        load.assert_advancing();
        pair.a.start();
    }
    pair.limit_resync(RESUME);
    load.finish(&mut record);
    pair.assert_level(&record);
}
