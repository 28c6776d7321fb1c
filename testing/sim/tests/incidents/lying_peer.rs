//! A peer that runs a plain resync, although this node has written alone, or that lies about the hold.
//!
//! The oracle would object to the liar, so these two nodes run without a world: their disks answer
//! at once, and their link delivers whatever a test makes of each message.

use std::time::Duration;

use bytes::Bytes;
use twinvol_mirror::{
    Access, Client, Config, Effect, Event, Export, Identity, LinkLoss, Node, Notice, Reply,
    Request, Rule, State,
};
use twinvol_sim::Side::{self, A, B};
use twinvol_store::disk::{Disk, DiskError, File, Op, Outcome};
use twinvol_store::{BLOCK_BYTES, Tuning, offset_of};

use crate::millis;

// A message's first byte. Each test checks that its lie was believed, so these cannot go stale.
const HELLO: u8 = 1;
const STANDING: u8 = 2;
const ORDERED: u8 = 4;
const HOLD: u8 = 13;

const SALE: u8 = 0x5a;

#[derive(Clone, Default)]
struct MemoryDisk([Vec<u8>; 3]);

impl MemoryDisk {
    fn range(&mut self, file: File, offset: u64, bytes: usize) -> &mut [u8] {
        let (file, start) = (&mut self.0[file as usize], usize::try_from(offset).unwrap());
        file.resize(file.len().max(start + bytes), 0);
        &mut file[start..][..bytes]
    }
}

impl Disk for MemoryDisk {
    fn length(&mut self, file: File) -> Result<u64, DiskError> {
        Ok(self.0[file as usize].len() as u64)
    }

    fn run(&mut self, op: Op) -> Outcome {
        match op {
            Op::Read { file, offset, bytes } => {
                return Ok(self.range(file, offset, bytes).to_vec().into());
            }
            Op::Write { file, offset, parts } => {
                let data = parts.concat();
                self.range(file, offset, data.len()).copy_from_slice(&data);
            }
            Op::Reserve { file, offset, bytes } => _ = self.range(file, offset + bytes, 0),
            Op::Sync { .. } | Op::Refill { .. } | Op::Punch { .. } => {}
        }
        Ok(Bytes::new())
    }
}

struct Depot {
    disks: [MemoryDisk; 2],
    nodes: [Node; 2],
    now: Duration,
    link: u64,
    reply: Option<Reply>,
    verdicts: [Option<Rule>; 2],
    /// It has dropped a link because of a message.
    has_objected: [bool; 2],
}

/// Given the sender and its message, it returns what arrives.
type Link<'a> = &'a mut dyn FnMut(Side, Bytes) -> Option<Bytes>;

impl Depot {
    /// Both nodes start, and give up looking for each other.
    fn start(disks: [MemoryDisk; 2], seed: u64) -> Depot {
        Depot::start_with(disks, seed, Access::Auto)
    }

    fn start_with(mut disks: [MemoryDisk; 2], seed: u64, access: Access) -> Depot {
        let config = Config { access, store: Tuning::tiny(), ..Config::default() };
        let open = |side: Side| {
            let mut rng = fastrand::Rng::with_seed(2 * seed + side as u64);
            Node::open(&mut disks[side], config.clone(), None, Box::new(move || rng.u64(..)))
        };
        let nodes = Side::BOTH.map(open).map(Result::unwrap);
        let (now, link, reply, verdicts, has_objected) = Default::default();
        let mut depot = Depot { disks, nodes, now, link, reply, verdicts, has_objected };
        depot.run(&mut |_, _| None);
        depot
    }

    /// A pair that was level, and on which `seller` has since written [`SALE`] to block 1 alone.
    fn after_a_sale(seller: Side) -> [MemoryDisk; 2] {
        let create = |side: Side| {
            let (volume, node) = ("tickets".into(), side.name().into());
            let (identity, mut disk) =
                (Identity { volume, node, size_bytes: offset_of(8) }, MemoryDisk::default());
            Node::create(&mut disk, &identity, &Tuning::tiny(), side as u64).unwrap();
            disk
        };
        let mut depot = Depot::start(Side::BOTH.map(create), 1);
        depot.meet(&mut |_, message| Some(message));
        depot.write(seller, 1, SALE);
        depot.disks
    }

    /// Three seconds pass.
    fn run(&mut self, link: Link) {
        for side in Side::BOTH.into_iter().cycle().take(600) {
            self.now += millis(5);
            self.turn(side, self.now, link);
        }
    }

    fn turn(&mut self, side: Side, now: Duration, link: Link) {
        let mut effects = Vec::new();
        self.nodes[side].poll(now, &mut effects);
        for effect in effects {
            let (to, event) = match effect {
                Effect::Disk { id, op } => {
                    (side, Event::Disk { id, outcome: self.disks[side].run(op) })
                }
                Effect::Send { link: id, parts, .. } => match link(side, parts.concat().into()) {
                    Some(bytes) => (side.peer(), Event::Message { link: id, bytes }),
                    None => continue,
                },
                Effect::SaveMemo { number, .. } => (side, Event::MemoSaved(number)),
                Effect::Reply { result, .. } => {
                    self.reply = Some(result.unwrap());
                    continue;
                }
                Effect::Notice(Notice::Judged { rule }) => {
                    self.verdicts[side] = Some(rule);
                    continue;
                }
                Effect::Notice(Notice::LinkLost { cause: LinkLoss::BadMessage, .. }) => {
                    self.has_objected[side] = true;
                    continue;
                }
                _ => continue,
            };
            self.nodes[to].handle(if to == side { now } else { self.now }, event);
        }
    }

    /// The nodes are linked for three seconds, and then cut off again.
    fn meet(&mut self, link: Link) {
        self.link += 1;
        self.nodes.iter_mut().for_each(|node| node.handle(self.now, Event::LinkUp(self.link)));
        self.run(link);
        self.run(&mut |_, _| None);
    }

    fn ask(&mut self, side: Side, request: Request) -> Reply {
        let (id, client) = (1, self.link);
        self.nodes[side]
            .handle(self.now, Event::Request { id, client, sent_after: self.now, request });
        self.run(&mut |_, _| None);
        self.reply.take().expect("a reply")
    }

    fn write(&mut self, side: Side, block: u32, byte: u8) {
        self.ask(
            side,
            Request::Write { offset: offset_of(block), data: vec![byte; BLOCK_BYTES].into() },
        );
    }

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

/// Makes `None` of `Standing::wrote`, which follows three one-byte fields. It holds a number, and
/// an optional number.
fn without_its_first_write(standing: &[u8]) -> Bytes {
    let (before, [1, wrote @ ..]) = standing.split_at(4) else { panic!("it did not write") };
    let skip_number = |bytes: &[u8]| bytes.iter().position(|&byte| byte < 0x80).unwrap() + 1;
    let rest = match &wrote[skip_number(wrote)..] {
        [1, time @ ..] => &time[skip_number(time)..],
        rest => &rest[1..],
    };
    [before, &[0], rest].concat().into()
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

// What follows `HOLD`.
const CLAIM: &[u8] = &[1];
const GRANTED: &[u8] = &[2, 0, 0];
const DECLINED: &[u8] = &[3];
const RELEASED: &[u8] = &[4];
const EVICTED: &[u8] = &[6];

/// A level pair with an exclusive volume, which A leads. A client of `holder` has it open, and `hearer`
/// then gets these messages. Returns whether it objects to them. Nobody else may get the hold.
#[track_caller]
fn objects_to(holder: Side, hearer: Side, lies: &[&[u8]]) -> bool {
    let honest: Link = &mut |_, message| Some(message);
    let mut depot = Depot::start_with(Depot::after_a_sale(A), 2, Access::Exclusive);
    depot.link += 1;
    depot.nodes.iter_mut().for_each(|node| node.handle(depot.now, Event::LinkUp(depot.link)));
    depot.run(honest);
    let who = Client { key: "till".into(), name: "till".into(), is_process: true, is_local: true };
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
    let mut depot = Depot::start(Depot::after_a_sale(A), 2);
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
