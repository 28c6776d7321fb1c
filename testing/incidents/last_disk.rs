//! A disk stands still, and its node's requests have no other to go to.

use std::thread;
use std::time::Duration;

use twinvol_drill::disk::Health;
use twinvol_rig::PATIENCE;
use twinvol_rig::Side::A;

use crate::support::*;

fn servers() -> Servers {
    Servers::start(depot().config("peer_search = '100ms'\ndisk_timeout = '2s'"))
}

/// Both of `a`'s disks hang under a sale, until a while after its status has `field` at `value`.
fn sell_through_a_stall(pair: &Servers, field: &str, value: serde_json::Value) -> Record {
    let mut record = Record::written(&pair.a, 0..100);
    let mut client = pair.a.client();
    let set = |health| [pair.data_disk(A), pair.system_disk(A)].map(|it| it.set_health(health));
    set(Health::Hung);
    thread::scope(|scope| {
        let sale = scope.spawn(|| record.try_write(&mut client, 50..60));
        pair.a.wait_until("it has noticed", PATIENCE, |status| status[field] == value);
        let health = pair.a.run("health", &[]);
        thread::sleep(Duration::from_millis(500));
        let has_waited = !sale.is_finished();
        set(Health::Working);
        sale.join().unwrap().unwrap();
        assert!(has_waited);
        assert_mentions(&health.stdout, "disk_hung");
        assert_eq!(health.code, Some(2));
    });
    record
}

#[test]
fn a_sale_waits_for_the_last_disk_while_health_is_critical() {
    let pair = servers();
    pair.b.stop();
    let record = sell_through_a_stall(&pair, "state", "failed".into());
    pair.b.start();
    pair.assert_level(&record);
}

#[test]
fn a_sale_waits_for_a_memo_that_hangs_with_the_data_and_the_node_rejoins_by_itself() {
    let pair = servers();
    let record = sell_through_a_stall(&pair, "refusing_writes", true.into());
    pair.assert_level(&record);
}

#[test]
fn a_disk_that_only_hung_rejoins_by_itself_after_sales_through_the_peer() {
    let pair = servers();
    let mut record = Record::written(&pair.a, 0..100);
    let mut client = pair.a.client();
    pair.data_disk(A).set_health(Health::Hung);
    record.try_write(&mut client, 50..60).unwrap();
    assert_eq!(pair.a.status()["serving_through_peer"], true);
    pair.data_disk(A).set_health(Health::Working);
    record.try_write(&mut client, 55..65).unwrap();
    pair.assert_level(&record);
}
