//! The clients of a node that is catching up: they sell or are told why not, and keep their writes.

use twinvol_rig::Side::B;
use twinvol_rig::nbd::{self, Client};
use twinvol_rig::{Pair, wait_until};

use crate::support::*;

/// Writes through a client that then leaves, and with it the hold.
#[track_caller]
fn sell_and_leave(pair: &Pair, mut client: Client, record: &mut Record) {
    record.try_write(&mut client, 0..1000).expect("a mount that has opened can sell");
    record.assert_in(&mut client, "the mount");
    client.disconnect().unwrap();
    pair.nodes().iter().for_each(|node| wait_for_holders(node, &[]));
}

fn exclusive() -> Servers {
    Servers::start(depot().config("access = 'exclusive'\npeer_search = '100ms'"))
}

/// A paused resync stands for one that takes hours.
#[test]
fn a_new_mount_on_a_node_that_is_far_behind_is_refused_with_the_reason_and_later_sells() {
    let (pair, mut record) = (exclusive(), Record::default());
    pair.separate();
    let mut client = pair.a.client();
    record.try_write(&mut client, 0..1000).unwrap();
    client.disconnect().unwrap();
    pair.limit_resync(PAUSE);
    pair.rejoin("resyncing");

    match try_open(&pair.b) {
        Ok(client) => sell_and_leave(&pair, client, &mut record),
        Err(reason) => {
            assert_mentions(&reason, "catching up, and 1000 block");
            assert_mentions(&pair.b.log(), &reason.to_lowercase());
        }
    }

    // This one opens while the node is still behind, and it is level in time.
    pair.limit_resync(&["--limit", &(1000 * BLOCK).to_string()]);
    sell_and_leave(&pair, try_open(&pair.b).unwrap(), &mut record);
    assert_healthy(&pair);
    record.assert_on(&pair.a);
}

#[test]
fn a_new_mount_on_a_node_whose_new_disk_is_being_filled_sells_at_once() {
    let (pair, mut record) = (exclusive(), Record::default());
    sell_and_leave(&pair, pair.a.client(), &mut record);
    pair.fail_disk(B);
    pair.limit_resync(PAUSE);
    pair.fit_new_disk(B);
    pair.b.run("attach", &[]).ok();
    pair.wait_for("resyncing");

    sell_and_leave(&pair, try_open(&pair.b).unwrap(), &mut record);
    assert_eq!(pair.b.state(), "resyncing");
    pair.limit_resync(RESUME);
    assert_healthy(&pair);
    pair.a.kill();
    record.assert_on(&pair.b);
}

/// Two clients write on a node that is behind, and are reading those writes when the link is cut.
/// Only one of them has also read a block that the node's own volume lacks.
#[test]
fn a_cut_costs_a_node_that_is_behind_no_read_of_its_own_writes_but_on_a_connection_that_read_ahead()
{
    let pair = Servers::start(depot());
    pair.separate();
    let newer = Record::written(&pair.a, 0..1000);
    pair.limit_resync(PAUSE);
    pair.rejoin("resyncing");
    let (mut modest, mut ahead, mut own) = (pair.b.client(), pair.b.client(), Record::default());
    own.try_write(&mut modest, 500..504).unwrap();
    own.try_write(&mut ahead, 2000..2004).unwrap();
    newer.part(0..1).assert_in(&mut ahead, "b");

    let blocks = || (500..504).chain(2000..2004);
    let is_cut_off = || pair.b.status()["linked"] == false;
    let read_through_the_cut = |client: &mut Client| {
        let mut outcome = Ok(());
        wait_until("the link is lost", || {
            let was_cut_off = is_cut_off();
            outcome = (0..20).try_for_each(|_| own.try_read(client, blocks(), "b"));
            was_cut_off || outcome.is_err()
        });
        outcome
    };
    std::thread::scope(|scope| {
        let modest = scope.spawn(|| read_through_the_cut(&mut modest));
        let ahead = scope.spawn(|| read_through_the_cut(&mut ahead));
        pair.link().cut();
        modest.join().unwrap().expect("it has seen nothing that this node lacks");
        let closed = ahead.join().unwrap();
        assert!(matches!(closed, Err(nbd::Error::Connection(_))), "{closed:?}");
    });
    own.assert_on(&pair.b);
    assert_mentions(&pair.b.log(), "clos");
}
