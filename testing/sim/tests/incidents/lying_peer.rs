//! A peer that runs a plain resync, although this node has written alone, or that lies about the hold.
//!
//! The oracle would object to the liar, so these two nodes run without a world.

use bytes::Bytes;
use twinvol_mirror::{Access, Client, Event, Export, Reply, Request, Rule, State};
use twinvol_sim::Side::{self, A, B};
use twinvol_store::{BLOCK_BYTES, offset_of};

use crate::bare::{Depot, HELLO, HOLD, Link, ORDERED, SALE, STANDING, edited, remove_field};
use crate::millis;

impl Depot {
    /// The sale is in its volume now, and after a restart, and an honest meeting finds the split.
    #[track_caller]
    fn assert_keeps_its_sale(mut self, seller: Side) {
        let read = Request::Read { export: Export::Volume, offset: offset_of(1), length: 1 };
        for seed in [8, 9] {
            assert_eq!(self.ask(seller, read.clone()), Reply::Data(vec![vec![SALE].into()]));
            self = Depot::start(self.disks, seed);
            self.meet(&mut |_, message| Some(message));
            // A replica of what it only claimed shows the liar to have gone back, which ends a meeting.
            if self.verdicts[seller].is_none() {
                assert!(self.nodes[seller.peer()].status().outdated);
                self.meet(&mut |_, message| Some(message));
            }
            assert!(matches!(self.verdicts[seller], Some(Rule::BothWrote | Rule::OldDiskWrote)));
        }
    }
}

/// The peer never hears that the seller wrote, which is what one changed line in it would do.
#[test]
fn f4_a_node_that_knows_that_both_wrote_obeys_no_plain_resync() {
    for seller in [A, B] {
        let mut depot = Depot::start(Depot::after_a_sale(seller), 2);
        depot.write(seller.peer(), 1, 7);
        let mut has_data_arrived = false;
        depot.meet(&mut |from, message| match message[0] {
            STANDING if from == seller => Some(without_its_first_write(&message)),
            ORDERED if from == seller => None,
            _ => {
                has_data_arrived |= from != seller && message.len() > BLOCK_BYTES;
                Some(message)
            }
        });
        let verdicts = [seller, seller.peer()].map(|side| depot.verdicts[side]);
        assert_eq!(verdicts, [Some(Rule::BothWrote), Some(Rule::OneWrote)]);
        assert!(has_data_arrived);
        depot.assert_keeps_its_sale(seller);
    }
}

/// Makes `None` of `Standing::wrote`.
fn without_its_first_write(standing: &[u8]) -> Bytes {
    edited(standing, |it| remove_field(it, 3))
}

/// The peer claims a history with the sale in it, so that even the seller's own verdict is wrong.
/// Only the check at the switch is left.
#[test]
fn f4_nor_does_one_that_has_been_talked_into_following() {
    for seller in [A, B] {
        let mut disks = Depot::after_a_sale(seller);
        // A seller that has never begun to send the sale would know the claim to be false.
        let mut sending = Depot::start(disks.clone(), 4);
        sending.meet(&mut |_, message| Some(message).filter(|it| it.len() < BLOCK_BYTES));
        disks[seller] = sending.disks[seller].clone();
        // What the peer would say if it had fetched the sale, and then written alone.
        let (mut rehearsal, mut claims) = (Depot::start(disks.clone(), 2), Vec::new());
        rehearsal.meet(&mut |_, message| Some(message));
        rehearsal.write(seller.peer(), 1, 7);
        rehearsal.meet(&mut |from, message| {
            claims.extend(Some(message.clone()).filter(|_| from != seller));
            Some(message)
        });

        let mut depot = Depot::start(disks, 3);
        depot.write(seller.peer(), 1, 7);
        depot.meet(&mut |from, message| match message[0] {
            HELLO | STANDING if from != seller => {
                claims.iter().find(|it| it[0] == message[0]).cloned()
            }
            _ => Some(message),
        });
        assert_eq!(depot.verdicts[seller], Some(Rule::OneWrote));
        depot.assert_keeps_its_sale(seller);
    }
}

// What follows `HOLD`: a length, and in CBOR a pair of the message's number and its fields.
const CLAIM: &[u8] = &[3, 0x82, 1, 0xa0];
const GRANTED: &[u8] = &[5, 0x82, 2, 0xa1, 0, 0xa0];
const DECLINED: &[u8] = &[3, 0x82, 3, 0xa0];
const RELEASED: &[u8] = &[3, 0x82, 4, 0xa0];
const EVICTED: &[u8] = &[3, 0x82, 6, 0xa0];

/// A level pair with an exclusive volume, which A leads. A client of `holder` has it open, and `hearer`
/// then gets these messages. Returns whether it objects to them. Nobody else may get the hold.
#[track_caller]
fn objects_to(holder: Side, hearer: Side, lies: &[&[u8]]) -> bool {
    let honest: Link = &mut |_, message| Some(message);
    let mut depot = Depot::start_with(Depot::after_a_sale(A), 2, Access::Exclusive);
    depot.link += 1;
    depot.nodes.iter_mut().for_each(|node| node.handle(depot.now, Event::LinkUp(depot.link)));
    depot.run(honest);
    let who = Client {
        key: "till".into(),
        name: "till".into(),
        is_process: true,
        is_local: true,
        program: None,
    };
    let opening = Event::Opening { client: depot.link, who: Box::new(who), writable: true };
    depot.nodes[holder].handle(depot.now, opening);
    depot.run(honest);
    assert_eq!(depot.nodes[hearer].status().holders, [holder.name()]);

    for lie in lies {
        let bytes = [&[HOLD], *lie].concat().into();
        depot.nodes[hearer].handle(depot.now, Event::Message { link: depot.link, bytes });
    }
    // The liar does not hear what its lies are answered with.
    depot.run(&mut |from, message| Some(message).filter(|it| from != hearer || it[0] != HOLD));
    assert_eq!(depot.nodes[holder].status().holders, [holder.name()]);
    depot.write(holder, 2, 7);
    let read = Request::Read { export: Export::Volume, offset: offset_of(1), length: 1 };
    assert_eq!(depot.ask(holder, read), Reply::Data(vec![vec![SALE].into()]));
    depot.has_objected[hearer]
}

#[test]
fn a_message_about_the_hold_that_is_out_of_turn_costs_the_link_and_not_the_hold() {
    for holder in Side::BOTH {
        assert!(objects_to(holder, A, &[GRANTED]));
        assert!(objects_to(holder, A, &[DECLINED]));
        assert!(objects_to(holder, A, &[CLAIM, CLAIM]));
        assert!(objects_to(holder, A, &[RELEASED, RELEASED]));
        assert!(objects_to(holder, B, &[CLAIM]));
        assert!(objects_to(holder, B, &[DECLINED]));
        assert!(objects_to(holder, B, &[RELEASED]));
    }
}

#[test]
fn a_false_claim_or_confirmation_takes_nothing_from_a_holder() {
    assert!(!objects_to(A, A, &[CLAIM]));
    assert!(!objects_to(B, B, &[GRANTED]));
    Side::BOTH.into_iter().for_each(|side| assert!(!objects_to(side, side, &[EVICTED])));
}

/// Nobody lies here. But a world's turns take no time, and this one of A's takes 0.3 s.
#[test]
fn a_lease_that_is_granted_in_a_turn_that_stood_still_is_waited_out() {
    let mut depot = Depot::start(Depot::after_a_sale(A), 2).with_long_leases();
    depot.link += 1;
    let link = depot.link;
    depot.nodes.iter_mut().for_each(|node| node.handle(depot.now, Event::LinkUp(link)));
    depot.run(&mut |_, message| Some(message));
    assert_eq!(depot.nodes[B].state(), State::Connected);

    let (began, mut unread) = (depot.now, Vec::new());
    while depot.now < began + millis(340) {
        depot.now += millis(5);
        depot.turn(B, depot.now, &mut |_, message| {
            unread.push(message);
            None
        });
    }
    for bytes in unread {
        depot.nodes[A].handle(began, Event::Message { link, bytes });
    }
    depot.nodes[A].handle(began, Event::LinkRead { by: depot.now });
    depot.turn(A, began, &mut |_, message| Some(message));
    depot.turn(A, depot.now, &mut |_, message| Some(message));

    let request = Request::Write { offset: 0, data: vec![SALE; BLOCK_BYTES].into() };
    let sale = Event::Request { id: 1, client: 1, sent_after: depot.now, request };
    depot.nodes[A].handle(depot.now, sale);
    for side in Side::BOTH.into_iter().cycle().take(600) {
        depot.now += millis(5);
        depot.turn(side, depot.now, &mut |_, _| None);
        assert!(depot.reply.is_none() || depot.nodes[B].state() != State::Connected);
    }
    assert!(depot.reply.is_some());
}
