//! While connected: one order of writes, on both disks before the reply.

use std::thread;
use std::time::Duration;

use twinvol_rig::Side;
use twinvol_rig::nbd::Request;

use crate::support::*;

#[test]
fn a_write_is_on_the_other_disk_when_it_is_acknowledged() {
    for writer in Side::BOTH {
        let pair = depot().start();
        let mut record = Record::default();
        let load = Load::start(pair.node(writer), &record, 0..4000);
        // The writer's room burns down, and nothing more reaches the other.
        pair.node(writer).kill();
        pair.node(writer.other()).kill();
        load.finish_interrupted(&mut record);

        let image = pair.scratch().join("survivor.img");
        pair.node(writer.other()).run("export", &[text(&image), "--cold"]).ok();
        record.assert_in_image(&image);
    }
}

#[test]
fn no_write_is_acknowledged_while_either_disk_has_yet_to_take_it() {
    wait_for_turn();
    for slow in Side::BOTH {
        let mut disk = FaultyDisk::new();
        let pair = depot().dir(slow, disk.join("node")).config(NEVER_GIVE_UP).start();
        assert_writes_wait_for(&mut disk, &pair);
    }
}

#[test]
fn a_write_that_reached_only_one_disk_before_both_nodes_died_ends_the_same_on_both() {
    let pair = depot().config(NEVER_GIVE_UP).start();
    let record = Record::written(&pair.a, 0..100);
    let mut client = pair.a.client();
    client.set_timeout(Duration::from_millis(500)).unwrap();
    assert!(pair.b.pause());
    assert!(client.write(100 * BLOCK, &[1; 4096]).is_err());
    pair.a.kill();
    pair.b.kill();
    pair.start();
    // Nobody was told that it was saved, so it is no reason to diverge, and either outcome will do.
    pair.assert_level(&record);
    let [on_a, on_b] = pair.nodes().map(|node| node.client().read(100 * BLOCK, 4096).unwrap());
    assert!(on_a == on_b);
}

#[test]
fn what_one_node_acknowledged_the_other_reads_at_once() {
    let pair = depot().start();
    let mut clients = pair.nodes().map(|node| node.client());
    let mut record = Record::default();
    for _ in 0..500 {
        record.try_write(&mut clients[0], [7]).unwrap();
        record.assert_in(&mut clients[1], "the other node");
        clients.reverse();
    }
}

#[test]
fn overlapping_partial_writes_on_both_nodes_end_the_same() {
    const AREA: u32 = 8 * 4096;
    let pair = depot().start();
    for round in 0..20 {
        thread::scope(|scope| {
            for side in Side::BOTH {
                let (mut sender, mut receiver) = pair.node(side).client().split();
                let mut random = fastrand::Rng::with_seed(round * 2 + side.index() as u64);
                scope.spawn(move || {
                    for cookie in 0..100 {
                        let offset = random.u64(..u64::from(AREA) - 6000);
                        let data = &vec![random.u8(1..); random.usize(1..6000)];
                        let request = match random.u8(..10) {
                            0 => Request::WriteZeroes { offset, length: random.u32(1..6000) },
                            _ => Request::Write { offset, data, fua: false },
                        };
                        sender.send(cookie, request).unwrap();
                    }
                    (0..100).for_each(|_| drop(receiver.receive().unwrap().result.unwrap()));
                });
            }
        });
        let [a, b] = pair.nodes().map(|node| node.client().read(0, AREA).unwrap());
        assert!(a == b, "the nodes differ after round {round}");
    }
    pair.a.run("verify", &[]).ok();
}

#[test]
fn two_nodes_writing_different_bytes_of_one_block_keep_both() {
    let pair = depot().start();
    let byte_at = |offset: u64| u8::try_from(offset % 251 + 1).unwrap();
    thread::scope(|scope| {
        for side in Side::BOTH {
            let (mut sender, mut receiver) = pair.node(side).client().split();
            scope.spawn(move || {
                let offsets = Vec::from_iter((side.index() as u64..BLOCK).step_by(2));
                for batch in offsets.chunks(32) {
                    for &offset in batch {
                        let data = &[byte_at(offset)];
                        sender.send(offset, Request::Write { offset, data, fua: false }).unwrap();
                    }
                    batch.iter().for_each(|_| drop(receiver.receive().unwrap().result.unwrap()));
                }
            });
        }
    });
    for node in pair.nodes() {
        assert_eq!(node.client().read(0, 4096).unwrap(), Vec::from_iter((0..BLOCK).map(byte_at)));
    }
}

#[test]
fn a_pair_kept_busy_with_the_largest_writes_does_not_split() {
    let pair = depot().cuttable().start();
    let mut record = Record::default();
    let small = Load::start(&pair.b, &record, 0..1000);
    thread::scope(|scope| {
        for (node, offset) in pair.nodes().into_iter().zip([64 * MIB, 128 * MIB]) {
            scope.spawn(move || {
                let mut client = node.client();
                (1..=6).for_each(|fill| client.write(offset, &vec![fill; 32 << 20]).unwrap());
            });
        }
    });
    small.finish(&mut record);
    pair.assert_level(&record);
    assert_eq!(pair.nodes().map(|node| node.count("separations_total")), [0, 0]);
}

#[test]
fn restarting_each_node_in_turn_under_load_needs_no_operator() {
    let pair = depot().start();
    let mut record = Record::default();
    for side in [Side::A, Side::B, Side::A, Side::B] {
        let restarted = pair.node(side);
        let load = Load::start(pair.node(side.other()), &record, 0..3000);
        restarted.stop();
        load.assert_advancing();
        restarted.start();
        // Its clients come straight back, before it has met its peer.
        record.write(restarted, 3000..3100);
        load.finish(&mut record);
        pair.assert_level(&record);
    }
    assert!(divergence_copies(&pair.a).is_empty());
}

#[test]
fn verify_goes_on_after_a_cut_and_counts_each_block_once() {
    let pair = depot().start();
    drop(Record::written(&pair.a, 0..4000));
    let verify = loop {
        pair.wait_for("connected");
        assert!(pair.b.pause());
        let verify = thread::scope(|scope| {
            let verify = scope.spawn(|| pair.a.run("verify", &[]));
            pair.a.wait_for("separated");
            pair.b.resume();
            verify.join().unwrap()
        });
        // A command that comes only after the cut has been noticed is refused, and shows nothing.
        if verify.succeeded() || verify.stderr.contains("the link was lost") {
            break verify;
        }
    };
    assert!(verify.stdout.contains("Compared 4000 blocks"), "{}{}", verify.stdout, verify.stderr);
}

#[test]
fn the_only_writer_takes_the_lead_under_load_and_loses_no_write() {
    let pair = depot().config(NEVER_GIVE_UP).start();
    let mut record = Record::default();
    for writer in [&pair.b, &pair.a] {
        let load = Load::start(writer, &record, 0..4000);
        writer.wait_until("it leads", Duration::from_secs(60), |_| {
            writer.log().contains("it orders the writes from now on")
        });
        load.assert_advancing();
        load.finish(&mut record);
        pair.assert_level(&record);
    }
    assert_eq!(pair.nodes().map(|node| node.count("separations_total")), [0, 0]);
}
