//! What a node knows outlasts its data disk and its process, in a memo beside the audit log.

use std::time::{Duration, Instant};

use serde_json::Value;
use twinvol_drill::disk::Health;
use twinvol_rig::Side::{A, B};
use twinvol_rig::{Node, PATIENCE};

use crate::support::*;

/// `b`'s disk fails, and `b` acknowledges 800 writes through `a`. The link is cut, and `comes_back`
/// gives `b` its old disk, working again.
fn sales_through_the_peer_are_not_undone(comes_back: impl Fn(&Servers)) {
    let pair = Servers::start(depot().config("peer_search = '100ms'"));
    let mut record = Record::written(&pair.a, 0..800);
    pair.fail_disk(B);
    record.write(&pair.b, 0..800);
    pair.link().cut();
    comes_back(&pair);

    pair.b.wait_for("separated");
    if let Ok(mut client) = try_open(&pair.b) {
        client.set_timeout(Duration::from_millis(500)).unwrap();
        // An old version would panic.
        assert!(record.try_read(&mut client, 0..800, "b").is_err());
    }
    assert_critical(&pair.b, "OLD_DISK");
    pair.link().heal();
    pair.assert_level(&record);
    assert_healthy(&pair);
}

#[test]
fn a_node_that_sold_through_its_peer_and_restarts_alone_does_not_answer_from_its_old_disk() {
    sales_through_the_peer_are_not_undone(|pair| {
        pair.b.stop();
        pair.mend_disk(B);
        pair.b.start();
    });
}

#[test]
fn nor_does_it_answer_from_its_old_disk_after_a_power_loss() {
    sales_through_the_peer_are_not_undone(|pair| {
        pair.lose_power(&[B], || ());
        pair.b.start();
    });
}

#[test]
fn a_warning_about_damage_goes_with_the_disk_that_had_it() {
    let pair = Servers::start(depot().config("scrub_per_second = '0'"));
    let record = Record::written(&pair.a, 0..100);
    rot(&pair.b, &record, 10);
    record.assert_on(&pair.b);
    assert_mentions(&pair.b.run("health", &[]).stdout, "damage_seen");

    pair.fail_disk(B);
    pair.fit_new_disk(B);
    pair.b.run("attach", &[]).ok();
    pair.assert_level(&record);
    assert_healthy(&pair);
}

fn warns_of_its_memo(status: &Value) -> bool {
    let is_it = |finding: &Value| finding["id"] == "MEMO_LATE" && finding["severity"] == "warn";
    status["findings"].as_array().unwrap().iter().any(is_it)
}

/// The wait is meant to be 10 ms. This bound only shows that it is not the disk's timeout.
#[track_caller]
fn assert_sells_at_once_and_warns(node: &Node, record: &mut Record) {
    let (mut client, start) = (node.client(), Instant::now());
    record.try_write(&mut client, [0]).unwrap();
    assert!(start.elapsed() < Duration::from_secs(1), "it took {:?}", start.elapsed());
    record.try_write(&mut client, 1..1000).unwrap();
    node.wait_until("a warning about the memo", PATIENCE / 6, warns_of_its_memo);
}

#[test]
fn a_memo_on_a_disk_that_hangs_holds_up_no_sale_and_is_a_warning_until_it_is_saved() {
    let pair = Servers::start(depot());
    let mut record = Record::written(&pair.a, 0..100);
    pair.separate();
    pair.system_disk(A).set_health(Health::Hung);
    assert_sells_at_once_and_warns(&pair.a, &mut record);

    pair.system_disk(A).set_health(Health::Working);
    pair.link().heal();
    pair.assert_level(&record);
    assert_healthy(&pair);
}

#[test]
fn a_memo_on_a_disk_that_fails_holds_up_no_sale_and_is_a_warning() {
    let pair = Servers::start(depot());
    let mut record = Record::written(&pair.a, 0..100);
    pair.separate();
    pair.system_disk(A).set_health(Health::Failing);
    assert_sells_at_once_and_warns(&pair.a, &mut record);
    pair.link().heal();
    pair.assert_level(&record);
}
