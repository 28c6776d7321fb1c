//! The only writer does not wait for any timeout. How long it does wait is for the benchmark to say.

use std::time::{Duration, Instant};

use twinvol_drill::disk::Health;
use twinvol_rig::{Builder, Pair, Side};

use crate::support::*;

/// It has the short settings, and nothing else would make it leave within a minute.
fn impatient_depot() -> Builder {
    depot()
        .config("patience = '30ms'\npeer_patience = '250ms'")
        .config("link_timeout = '60s'\ndisk_timeout = '60s'")
}

#[track_caller]
fn sell_in_good_time(pair: &Pair, record: &mut Record) {
    let began = Instant::now();
    record.write(&pair.a, 0..1);
    assert!(began.elapsed() < Duration::from_secs(40), "it has waited for a timeout");
}

#[test]
fn the_only_writer_leaves_long_before_the_link_timeout_and_says_why() {
    let pair = impatient_depot().cuttable().start();
    let mut record = Record::written(&pair.a, 0..10);
    let mut ride_out = |cause: &str, fault: &dyn Fn(), repair: &dyn Fn()| {
        let mut reader = pair.b.client();
        fault();
        sell_in_good_time(&pair, &mut record);
        let status = pair.a.status();
        assert_eq!([&status["state"], &status["hindrance"]], ["separated", cause]);
        repair();
        record.assert_in(&mut reader, "the node that was left");
        pair.assert_level(&record);
    };
    let (link, heal) = (pair.link(), &|| pair.link().heal());
    ride_out("cut", &|| link.cut(), heal);
    ride_out("cut", &|| link.cut_from(Side::A), heal);
    ride_out("slow_peer", &|| assert!(pair.b.pause()), &|| pair.b.resume());
}

#[test]
fn the_only_writer_leaves_long_before_the_disk_timeout_if_either_disk_hangs() {
    for hung in Side::BOTH {
        let pair = Servers::start(impatient_depot());
        let mut record = Record::written(&pair.a, 0..10);
        pair.data_disk(hung).set_health(Health::Hung);
        sell_in_good_time(&pair, &mut record);
        assert_eq!(pair.a.state(), if hung == Side::A { "failed" } else { "separated" });
        pair.data_disk(hung).set_health(Health::Working);
        pair.assert_level(&record);
    }
}

#[test]
fn the_only_writer_says_that_the_link_loses_packets() {
    let pair = depot().config("peer_patience = '250ms'").cuttable().start();
    let mut record = Record::default();
    let load = Load::start(&pair.a, &record, 0..2000);
    pair.link().lose(20);
    wait_for_problem(&pair.a, "the link loses packets");
    pair.link().heal();
    load.finish(&mut record);
    pair.assert_level(&record);
}
