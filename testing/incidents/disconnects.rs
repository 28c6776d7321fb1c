//! A client sends writes and `NBD_CMD_DISC`, and closes without waiting for the replies.

use twinvol_rig::nbd::Request;
use twinvol_rig::{Node, PATIENCE, Side};

use crate::support::*;

fn wait_until_all_have_left(node: &Node) {
    node.wait_until("the closed connections are gone", PATIENCE, |it| it["clients"] == 0);
}

#[test]
fn the_writes_before_a_disconnect_are_carried_out_though_their_client_has_closed() {
    // Over TCP, the client's own kernel drops what it has yet to send when the first reply comes.
    for (builder, blocks) in [(depot(), 0..3000), (depot().nbd_over_tcp(), 0..8)] {
        let pair = builder.start();
        for node in pair.nodes().into_iter().cycle().take(10) {
            let (mut client, mut sent) = (node.client(), Record::default());
            sent.send(&mut client, blocks.clone()).unwrap();
            client.disconnect().unwrap();
            wait_until_all_have_left(node);
            pair.assert_level(&sent.landed());
        }
    }
}

#[test]
fn the_writes_before_a_disconnect_are_carried_out_through_a_cut() {
    for (builder, side) in [(depot(), Side::A), (depot().nbd_over_tcp(), Side::B)] {
        let pair = builder.cuttable().start();
        let node = pair.node(side);
        let (mut client, mut sent) = (node.client(), Record::default());
        pair.link().cut();
        sent.send(&mut client, 0..8).unwrap();
        client.disconnect().unwrap();
        wait_until_all_have_left(node);
        sent.landed().assert_on(node);
        pair.link().heal();
        pair.assert_level(&sent.landed());
    }
}

/// Most of them are beyond the client's quota, so the newer write gets ahead of them.
#[test]
fn the_writes_before_a_disconnect_give_way_only_where_a_newer_write_has_been_made() {
    let pair = depot().config(NEVER_GIVE_UP).start();
    for (node, heirs) in pair.nodes().into_iter().flat_map(|it| pair.nodes().map(|of| (it, of))) {
        Record::written(node, 0..3000);
        let (mut client, mut heir) = (node.client(), heirs.client());
        for block in 0..3000 {
            let trim = Request::Trim { offset: block * BLOCK, length: 4096 };
            client.halves().0.queue(block, trim).unwrap();
        }
        client.disconnect().unwrap();
        heir.write(2900 * BLOCK, &[9; 4096]).unwrap();
        heir.disconnect().unwrap();
        wait_until_all_have_left(node);
        let data = heirs.reader().read(0, 3000 * 4096).unwrap();
        let left = data.chunks(4096).zip(0..).filter(|(it, _)| *it != [0; 4096]);
        assert_eq!(Vec::from_iter(left.map(|(it, block)| (block, it[0]))), [(2900, 9)]);
    }
}

#[test]
fn a_holder_that_disconnects_behind_its_writes_hands_them_and_the_hold_to_the_next() {
    let pair = depot().config("access = 'exclusive'\nhold_grace = '1h'").cuttable().start();
    let (mut client, data) = (pair.a.client(), &[5; 4096]);
    pair.link().cut();
    client.halves().0.queue(0, Request::Write { offset: 0, data, fua: false }).unwrap();
    client.disconnect().unwrap();
    Qemu::attach(&pair.a).assert_reads(0, 5);
}

twinvol_rig::twins! {
    the_writes_before_a_disconnect_give_way_only_where_a_newer_write_has_been_made,
}
