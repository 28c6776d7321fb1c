//! Losing the peer: every way is noticed, and writes go on.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::thread;
use std::time::{Duration, Instant};

use twinvol_rig::{Builder, PATIENCE, Pair, Side};

use crate::support::*;

/// `writer` is under load from before the fault until after the repair, and sees no error.
fn ride_out(pair: &Pair, writer: Side, fault: impl Fn(), repair: impl Fn()) {
    let node = pair.node(writer);
    let mut record = Record::written(node, 0..2000);
    let load = Load::start(node, &record, 0..2000);
    fault();
    load.assert_advancing();
    // Those writes were acknowledged alone, so it has already stopped saying "connected".
    assert_eq!(node.state(), "separated");
    assert!(node.count("changed_blocks") > 0);
    repair();
    pair.wait_for("connected");
    load.finish(&mut record);
    pair.assert_level(&record);
}

#[test]
fn a_silent_cut_does_not_stop_sales() {
    let pair = depot().cuttable().start();
    for writer in Side::BOTH {
        ride_out(&pair, writer, || pair.link().cut(), || pair.link().heal());
    }
}

#[test]
fn a_cut_in_one_direction_does_not_stop_sales() {
    let pair = depot().cuttable().start();
    for writer in Side::BOTH {
        for mute in Side::BOTH {
            ride_out(&pair, writer, || pair.link().cut_from(mute), || pair.link().heal());
        }
    }
}

#[test]
fn a_frozen_peer_does_not_stop_sales() {
    let pair = depot().start();
    for writer in Side::BOTH {
        let peer = pair.node(writer.other());
        ride_out(&pair, writer, || assert!(peer.pause()), || peer.resume());
    }
}

#[test]
fn a_dead_peer_does_not_stop_sales() {
    let pair = depot().start();
    for writer in Side::BOTH {
        let peer = pair.node(writer.other());
        ride_out(&pair, writer, || peer.kill(), || peer.start());
    }
}

#[test]
fn a_lossy_link_costs_time_but_no_write() {
    let pair = depot().cuttable().start();
    let mut record = Record::default();
    let load = Load::start(&pair.b, &record, 0..2000);
    for percent in [2, 10, 30] {
        pair.link().lose(percent);
        load.assert_advancing();
    }
    pair.link().heal();
    load.finish(&mut record);
    pair.assert_level(&record);
}

#[test]
fn a_node_goes_on_alone_beside_a_narrow_link_and_says_why() {
    let pair = depot().cuttable().start();
    let mut record = Record::default();
    let load = Load::start(&pair.a, &record, 0..2000);
    pair.link().narrow(100);
    wait_for_problem(&pair.a, "so slow that it held up this node's clients");
    load.assert_advancing();
    pair.link().heal();
    load.finish(&mut record);
    pair.assert_level(&record);
}

/// Leads to `far_end`. It passes each piece on at once, and then pauses as if it carried 130 kB/s.
fn pausing_relay(far_end: String) -> String {
    let address = twinvol_rig::unused_address();
    let listener = TcpListener::bind(&address).unwrap();
    let carry = |mut from: TcpStream, mut to: TcpStream| {
        to.set_nodelay(true).unwrap();
        let mut piece = [0; 16 << 10];
        while let Ok(length @ 1..) = from.read(&mut piece)
            && to.write_all(&piece[..length]).is_ok()
        {
            thread::sleep(Duration::from_secs_f64(length as f64 / 130e3));
        }
        let _ = to.shutdown(Shutdown::Both);
    };
    thread::spawn(move || {
        for near in listener.incoming().flatten() {
            let Ok(far) = TcpStream::connect(&far_end) else { continue };
            for (from, to) in [(&near, &far), (&far, &near)] {
                let (from, to) = (from.try_clone().unwrap(), to.try_clone().unwrap());
                thread::spawn(move || carry(from, to));
            }
        }
    });
    address
}

/// The disks are in memory, since a node whose own disk is as slow as that link rightly stays.
#[test]
fn a_single_writer_goes_on_alone_behind_a_relay_that_pauses_after_each_piece() {
    let disks = tempfile::TempDir::new_in("/dev/shm").unwrap();
    let on_disk = |builder: Builder, side: Side| builder.dir(side, disks.path().join(side.name()));
    let pair = Side::BOTH.into_iter().fold(depot().size_bytes(16 * MIB), on_disk).init();
    for node in pair.nodes() {
        node.configure(&format!("peer = '{}'", pausing_relay(node.settings.peer.clone())));
    }
    pair.start();
    pair.wait_for("connected");
    let (mut client, began) = (pair.b.client(), Instant::now());
    while !pair.b.status()["problems"].to_string().contains("so slow that it held up") {
        assert!(began.elapsed() < PATIENCE, "it still sells at the relay's pace");
        (0..30).for_each(|_| client.write(MIB, &[1; 4096]).unwrap());
    }
}

/// The disks are in memory, so that only the link holds the writes up.
#[test]
fn health_warns_of_a_link_that_loses_packets_while_the_pair_still_mirrors() {
    let disks = tempfile::TempDir::new_in("/dev/shm").unwrap();
    let on_disk = |builder: Builder, side: Side| builder.dir(side, disks.path().join(side.name()));
    let pair = Side::BOTH
        .into_iter()
        .fold(depot().config("patience = '0s'").cuttable().size_bytes(16 * MIB), on_disk)
        .start();
    let (mut client, began) = (pair.a.client(), Instant::now());
    pair.link().lose(10);
    while !pair.a.status()["findings"].to_string().contains("PEER_LAGS") {
        assert!(began.elapsed() < PATIENCE, "health does not say that the writes are held up");
        (0..10).for_each(|_| client.write(MIB, &[1; 4096]).unwrap());
    }
}

#[test]
fn health_keeps_warning_of_lost_packets_while_two_writers_pause_between_sales() {
    let pair = depot().cuttable().size_bytes(16 * MIB).config("link_timeout = '5s'").start();
    let mut clients = pair.nodes().map(|it| it.client());
    let mut sell = || {
        clients.iter_mut().for_each(|it| it.write(MIB, &[1; 4096]).unwrap());
        std::thread::sleep(Duration::from_millis(300));
        pair.nodes().iter().all(|it| it.status()["findings"].to_string().contains("PEER_"))
    };
    pair.link().lose(10);
    twinvol_rig::wait_until("both nodes warn", &mut sell);
    assert!((0..40).all(|_| sell()), "health is OK on a lossy link");
}

#[test]
fn a_node_that_restarts_beside_a_resting_peer_catches_up_before_it_answers() {
    let pair = depot().cuttable().start();
    let mut record = Record::default();
    let load = Load::start(&pair.a, &record, 0..2000);
    pair.link().narrow(100);
    wait_for_problem(&pair.a, "so slow that it held up this node's clients");
    load.assert_advancing();
    load.finish(&mut record);
    pair.b.kill();
    pair.link().heal();
    pair.b.start();
    record.assert_on(&pair.b);
    pair.assert_level(&record);
}

/// The restart makes one node let go of the link long before the other finds it silent.
#[test]
fn a_node_is_not_connected_once_its_peer_has_sold_alone() {
    let pair = depot()
        .cuttable()
        .config("patience = '0s'\nlink_timeout = '4s'\npeer_search = '0s'")
        .start();
    pair.link().cut();
    pair.a.kill();
    pair.a.start();
    Record::written(&pair.a, 0..1);
    assert_eq!(pair.b.state(), "separated");
}

/// A lease lasts for a link timeout, and a write gives its peer only two sevenths of that to come back.
#[test]
fn a_peer_that_stops_cleanly_gives_its_lease_back() {
    let pair = depot().config("patience = '0s'\nlink_timeout = '5s'").start();
    let mut record = Record::written(&pair.a, 0..10);
    pair.b.stop();
    let began = Instant::now();
    record.write(&pair.a, 0..1);
    assert!(began.elapsed().as_millis() < 3700, "{:?}", began.elapsed());
}

#[test]
fn a_node_that_thaws_or_restarts_catches_up_before_it_answers() {
    let pair = depot().start();
    let mut record = Record::written(&pair.a, 0..500);
    for side in Side::BOTH {
        let (stale, current) = (pair.node(side), pair.node(side.other()));
        let mut waiting = stale.client();
        assert!(stale.pause());
        record.write(current, 0..500);
        stale.resume();
        record.assert_in(&mut waiting, "the thawed node");
        pair.assert_level(&record);

        stale.kill();
        record.write(current, 0..500);
        stale.start();
        record.assert_on(stale);
        pair.assert_level(&record);
    }
}

#[test]
fn each_side_of_a_cut_reads_its_own_latest_writes() {
    let pair = depot().cuttable().start();
    let mut on_a = Record::written(&pair.a, 0..300);
    let mut on_b = on_a.clone();
    pair.separate();
    for _ in 0..3 {
        on_a.write(&pair.a, 0..200);
        on_b.write(&pair.b, 150..300);
        on_a.assert_on(&pair.a);
        on_b.assert_on(&pair.b);
    }
    assert_eq!(pair.nodes().map(|node| node.count("changed_blocks")), [200, 150]);
}

#[test]
fn a_node_restarted_while_separated_still_knows_and_mirrors_nothing() {
    let pair = depot().cuttable().start();
    let mut on_a = Record::written(&pair.a, 0..300);
    let mut on_b = on_a.clone();
    pair.separate();
    on_a.write(&pair.a, 0..100);
    on_b.write(&pair.b, 290..300);

    pair.a.kill();
    pair.b.stop();
    pair.start();
    assert_eq!(pair.nodes().map(|node| node.state()), ["separated"; 2]);
    assert_eq!(pair.nodes().map(|node| node.count("changed_blocks")), [100, 10]);
    on_a.write(&pair.a, 100..120);

    // Even with the link back, a write stays out of the other volume until there is a direction.
    pair.link().heal();
    on_a.write(&pair.a, 120..140);
    pair.wait_for("diverged");
    on_a.write(&pair.a, 140..160);
    pair.wait_for_replicas();
    on_a.assert_on(&pair.a);
    on_b.assert_on(&pair.b);
    // Only the replicas were fetched: each version of the blocks that either wrote before the verdict.
    assert!(pair.resync_bytes() <= 2 * (140 + 10) * BLOCK, "{} bytes", pair.resync_bytes());
    assert!(pair.nodes().iter().all(|node| divergence_copies(node).is_empty()));
}

#[test]
fn forty_flaps_under_load_leave_a_short_history_and_need_no_operator() {
    let pair = depot().cuttable().start();
    // Most of the volume is never written again, so a full copy would stand out.
    let mut record = Record::written(&pair.a, 0..20_000);
    let load = Load::start(&pair.a, &record, 0..200);
    for flap in 0..40 {
        pair.link().cut();
        // Not the state: that is "separated" during a meeting too, before the cut is noticed.
        pair.a.wait_until("the link is lost", PATIENCE, |status| status["linked"] == false);
        load.assert_advancing();
        pair.link().heal();
        // Some flaps reach level; the others strike as soon as the nodes can hear each other.
        let status = pair.a.wait_until("the link is back", PATIENCE, |status| {
            status["state"] == "connected" || (flap % 4 != 0 && status["linked"] == true)
        });
        assert_ne!(status["state"], "diverged");
    }
    load.finish(&mut record);
    pair.assert_level(&record);
    assert!(pair.a.log().matches("linked with").count() > 40);
    assert!(pair.a.count("separations_total") > 10, "the first flap, and each after a level one");
    // At three for each flap, the 4,096 that a node remembers last for over a thousand.
    for node in pair.nodes() {
        let generations = node.count("remembered_generations");
        assert!((40..=3 * 41).contains(&generations), "{generations} generations");
        assert!(node.status()["history"].as_array().unwrap().len() <= 32);
    }
    assert!(pair.resync_bytes() < 20_000 * BLOCK, "{} bytes copied", pair.resync_bytes());
    assert!(divergence_copies(&pair.a).is_empty());
}

#[test]
fn one_sale_on_the_quiet_side_survives_the_flaps_that_follow() {
    let pair = depot().cuttable().start();
    let mut busy = Record::written(&pair.a, 0..1000);
    let mut quiet = busy.clone();
    pair.separate();
    quiet.write(&pair.b, [5]);
    let load = Load::start(&pair.a, &busy, 0..1000);
    for _ in 0..5 {
        pair.rejoin("diverged");
        pair.separate();
    }
    load.finish(&mut busy);
    pair.rejoin("diverged");
    resolve(&pair.a, "a", &[]).ok();
    pair.assert_level(&busy);
    quiet.assert_in(&mut open_copy(&pair.a, &divergence_copies(&pair.a)[0]), "the copy");
}

twinvol_rig::twins! {
    a_node_is_not_connected_once_its_peer_has_sold_alone,
    a_peer_that_stops_cleanly_gives_its_lease_back,
}
