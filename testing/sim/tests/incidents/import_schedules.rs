//! Random schedules of imports, sales and settlements, among cuts, crashes, power losses and refused writes.
//!
//! The oracle follows writes cell by cell, and an import replaces them all. So these run on bare nodes,
//! one command at a time, against an exact model. `IMPORT_SEEDS` asks for more of them.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use fastrand::Rng;
use twinvol_mirror::{
    Access, Answer, Command, Config, DraftStep, Effect, Event, EvidenceFile, Export, Identity,
    Image, Lane, LosersClients, Node, Reply, Request, Resolution, State,
};
use twinvol_sim::Side;
use twinvol_store::disk::{Disk, DiskError, File, Op};
use twinvol_store::{BLOCK_BYTES, Tuning, offset_of};

use crate::bare::MemoryDisk;
use crate::millis;

/// More than an import may send ahead at first.
const BLOCKS: u32 = 48;
/// Only the node that does not import sells in it.
const PEERS_BLOCK: usize = 47;

struct Depot {
    rng: Rng,
    disks: [MemoryDisk; 2],
    nodes: [Node; 2],
    clocks: [Duration; 2],
    /// What each node's disks have yet to do.
    chores: [VecDeque<Effect>; 2],
    link: Option<u64>,
    stays_apart: bool,
    /// By their receivers.
    messages: [BTreeMap<Lane, VecDeque<Bytes>>; 2],
    /// There is one in so many turns.
    turns_per_fault: u32,
    last_id: u64,
    /// `None`: it was refused.
    answers: BTreeMap<u64, Option<Answer>>,
    replies: BTreeMap<u64, Option<Reply>>,
}

fn open(disk: &mut MemoryDisk, mut rng: Rng) -> Node {
    let mut store = Tuning::tiny();
    if rng.u8(..3) > 0 {
        (store.paging.least_deposits, store.paging.deposits_per_page) = (rng.u64(1..16), 0);
    }
    let config = Config { access: Access::Shared, store, audited: false, ..Config::impatient() };
    Node::open(disk, config, None, Box::new(move || rng.u64(..))).unwrap()
}

impl Depot {
    fn new(seed: u64) -> Depot {
        let (mut rng, mut disks) = (Rng::with_seed(seed), <[MemoryDisk; 2]>::default());
        let nodes = Side::BOTH.map(|side| {
            let (volume, node) = ("tickets".into(), side.name().into());
            let identity = Identity { volume, node, size_bytes: offset_of(BLOCKS) };
            Node::create(&mut disks[side], &identity, &Tuning::tiny(), side as u64).unwrap();
            open(&mut disks[side], rng.fork())
        });
        let (clocks, chores, link, messages, last_id, answers, replies) = Default::default();
        Depot {
            rng,
            disks,
            nodes,
            clocks,
            chores,
            link,
            stays_apart: false,
            messages,
            turns_per_fault: u32::MAX,
            last_id,
            answers,
            replies,
        }
    }

    fn tell(&mut self, side: Side, event: Event) {
        self.nodes[side].handle(self.clocks[side], event);
    }

    fn next_id(&mut self) -> u64 {
        self.last_id += 1;
        self.last_id
    }

    fn cut(&mut self) {
        self.messages = Default::default();
        if let Some(link) = self.link.take() {
            Side::BOTH.into_iter().for_each(|side| self.tell(side, Event::LinkDown(link)));
        }
    }

    fn fail(&mut self) {
        self.cut();
        let side = Side::BOTH[self.rng.usize(..2)];
        if self.rng.bool() {
            self.rng.bool().then(|| self.disks[side].lose_power());
            (self.chores[side], self.clocks[side]) = Default::default();
            self.nodes[side] = open(&mut self.disks[side], self.rng.fork());
        }
    }

    fn turn(&mut self) {
        if self.rng.u32(..self.turns_per_fault) == 0 {
            self.fail();
        }
        if self.link.is_none() && !self.stays_apart && self.rng.u8(..4) == 0 {
            let link = self.next_id();
            self.link = Some(link);
            Side::BOTH.into_iter().for_each(|side| self.tell(side, Event::LinkUp(link)));
        }
        for side in Side::BOTH {
            self.clocks[side] += millis(2);
            self.deliver(side);
            self.poll(side);
        }
    }

    fn deliver(&mut self, side: Side) {
        while let Some(chore) = self.chores[side].pop_front_if(|_| self.rng.u8(..4) > 0) {
            let event = match chore {
                // A disk may refuse space that it has reserved.
                Effect::Disk { id, op: Op::Write { file: File::Blocks, .. } }
                    if self.rng.u32(..self.turns_per_fault) == 0 =>
                {
                    Event::Disk { id, outcome: Err(DiskError::NoSpace) }
                }
                Effect::Disk { id, op } => Event::Disk { id, outcome: self.disks[side].run(op) },
                Effect::SaveMemo { id, .. } => Event::MemoSaved(id),
                _ => unreachable!("it is no chore"),
            };
            self.tell(side, event);
        }
        for lane in [Lane::Control, Lane::Writes, Lane::Bulk] {
            while let Some(link) = self.link
                && let Some(queue) = self.messages[side].get_mut(&lane).filter(|it| !it.is_empty())
            {
                let Some(bytes) = queue.pop_front_if(|_| self.rng.u8(..6) > 0) else { return };
                self.tell(side, Event::Message { link, bytes });
            }
        }
    }

    fn poll(&mut self, side: Side) {
        let mut effects = Vec::new();
        self.nodes[side].poll(self.clocks[side], &mut effects);
        for effect in effects {
            match effect {
                Effect::Disk { .. } | Effect::SaveMemo { .. } => {
                    self.chores[side].push_back(effect)
                }
                Effect::Send { link, lane, parts } if Some(link) == self.link => {
                    self.messages[side.peer()]
                        .entry(lane)
                        .or_default()
                        .push_back(parts.concat().into());
                }
                Effect::DropLink(link) if Some(link) == self.link => self.cut(),
                Effect::Answer { id, result } => _ = self.answers.insert(id, result.ok()),
                Effect::Reply { id, result, .. } => _ = self.replies.insert(id, result.ok()),
                _ => {}
            }
        }
    }

    fn run_until(&mut self, turns: u32, is_done: impl Fn(&Depot) -> bool) -> bool {
        (0..turns).any(|_| {
            self.turn();
            is_done(self)
        })
    }

    /// `None` if it is refused, or a fault takes the answer.
    fn command(&mut self, side: Side, command: Command) -> Option<Answer> {
        let (id, asked_at) = (self.next_id(), self.clocks[side]);
        self.tell(side, Event::Command { id, command });
        self.run_until(10_000, |it| it.answers.contains_key(&id) || it.clocks[side] <= asked_at);
        self.answers.remove(&id).flatten()
    }

    fn ask(&mut self, side: Side, request: Request) -> Option<Reply> {
        let (id, sent_after) = (self.next_id(), self.clocks[side]);
        self.tell(side, Event::Request { id, client: id, sent_after, request });
        self.run_until(10_000, |it| it.replies.contains_key(&id) || it.clocks[side] <= sent_after);
        self.replies.remove(&id).flatten()
    }

    /// A byte for each block.
    fn read(&mut self, side: Side, export: Export) -> Vec<u8> {
        match self.ask(side, Request::Read { export, offset: 0, length: BLOCKS << 12 }) {
            Some(Reply::Data(parts)) => parts.concat().into_iter().step_by(BLOCK_BYTES).collect(),
            other => panic!("{side} cannot read {export:?}: {other:?}"),
        }
    }

    /// No fault comes meanwhile, so that it is known to have happened.
    fn sell(&mut self, side: Side, block: usize) -> u8 {
        let (byte, faults) =
            (self.rng.u8(100..), std::mem::replace(&mut self.turns_per_fault, u32::MAX));
        let (offset, data) = ((block * BLOCK_BYTES) as u64, vec![byte; BLOCK_BYTES].into());
        self.ask(side, Request::Write { offset, data }).expect("the sale goes through");
        self.turns_per_fault = faults;
        byte
    }

    fn begin_faults(&mut self) {
        self.turns_per_fault = self.rng.choice([10, 40, 150, u32::MAX]).unwrap();
    }

    fn heal(&mut self, winner: Side) {
        self.turns_per_fault = u32::MAX;
        let are = |it: &Depot, state| it.nodes.iter().all(|it| it.state_on_link() == state);
        self.run_until(30_000, |it| are(it, State::Connected) || are(it, State::Diverged));
        if are(self, State::Diverged) {
            let (winner_name, clients) = (winner.name().into(), LosersClients::Disconnect);
            let order = Resolution { winner: winner_name, merge: false, force: false, clients };
            self.command(winner, Command::Resolve(order)).expect("it is resolved");
        }
        assert!(self.run_until(30_000, |it| are(it, State::Connected)), "the pair stays apart");
    }

    /// Returns the draft's number. It is `image` by then, or has been given up.
    fn fill_draft(&mut self, side: Side, image: &mut [u8]) -> Option<u64> {
        let Answer::Frozen(Export::Frozen(draft), _) = self.command(side, Command::BeginImport)?
        else {
            panic!("that is no draft");
        };
        let (mut first, began_at) = (0, self.clocks[side]);
        while first < BLOCKS {
            let (end, byte) = (BLOCKS.min(first + self.rng.u32(1..24)), self.rng.u8(..6));
            let run = &mut image[first as usize..end as usize];
            run.fill(byte);
            let step = match byte {
                0 if self.rng.bool() => DraftStep::Zero((first..end).into()),
                _ => DraftStep::Write(vec![(first, vec![byte; run.len() * BLOCK_BYTES].into())]),
            };
            self.command(side, Command::Draft(draft, step))
                .filter(|_| self.clocks[side] > began_at)?;
            // The daemon never goes back, but the node must not rely on that.
            first = if self.rng.u8(..30) == 0 { first } else { end + self.rng.u32(..3) };
        }
        if self.rng.u8(..10) == 0 {
            self.command(side, Command::Thaw(draft));
            return None;
        }
        Some(draft)
    }

    fn finish(&mut self, side: Side, draft: u64) -> bool {
        let image = Image { source: "image".into(), bytes: 0, identity: None, in_use: false };
        self.command(side, Command::Draft(draft, DraftStep::Finish(image))).is_some()
    }

    /// Begins the first draft, with sevens in blocks 2 to 10.
    fn send_in_advance(&mut self, side: Side) {
        self.command(side, Command::BeginImport).unwrap();
        let write = DraftStep::Write(vec![(2, vec![7; 9 * BLOCK_BYTES].into())]);
        self.command(side, Command::Draft(1, write)).unwrap();
        self.run_until(50, |_| false);
    }

    fn import(&mut self, side: Side) {
        let mut old = self.read(side, Export::Volume);
        let (mut new, mut peers_sale, mut is_confirmed) = (old.clone(), None, false);
        self.begin_faults();
        let draft = self.fill_draft(side, &mut new);
        if let Some(draft) = draft {
            peers_sale = (self.rng.u8(..6) == 0).then(|| self.sell(side.peer(), PEERS_BLOCK));

            is_confirmed = self.finish(side, draft);
            if is_confirmed && self.rng.u8(..3) == 0 {
                self.rng.bool().then(|| self.cut());
                let block = self.rng.usize(..PEERS_BLOCK);
                new[block] = self.sell(side, block);
            }
            self.command(side, Command::Thaw(draft));
        }
        self.run_until(40, |_| false);
        self.heal(side);

        let [ours, theirs] = [side, side.peer()].map(|it| self.read(it, Export::Volume));
        assert_eq!(ours, theirs, "a level pair differs");
        let mut kept = vec![ours.clone()];
        for copy in self.nodes[side].copies() {
            let [ours, theirs] = Side::BOTH.map(|it| self.read(it, Export::Copy(copy.id)));
            assert_eq!(ours, theirs, "a copy differs");
            kept.push(ours);
        }
        old[PEERS_BLOCK] = peers_sale.unwrap_or(old[PEERS_BLOCK]);
        assert!(
            (ours == new && draft.is_some()) || (ours == old && !is_confirmed),
            "{ours:?} is neither {old:?} nor {new:?}"
        );
        assert!(kept.contains(&old) || old.iter().all(|&it| it == 0), "the old volume is gone");
    }

    fn settle_and_release(&mut self, side: Side) {
        for copy in self.nodes[side].copies() {
            let evidence =
                EvidenceFile { name: "rows".into(), sha256: "00".into(), bytes: self.rng.u64(..) };
            self.begin_faults();
            let is_confirmed =
                self.command(side, Command::Settle(copy.id, evidence.clone())).is_some();
            self.run_until(20, |_| false);
            self.heal(side);
            self.run_until(50, |_| false);
            let [ours, theirs] = [side, side.peer()].map(|it| {
                let listed = self.nodes[it].copies().into_iter().find(|it| it.id == copy.id);
                listed.expect("it is kept").settlement.map(|it| it.evidence)
            });
            assert!(
                ours == theirs && (ours == Some(evidence) || !is_confirmed),
                "{ours:?} and {theirs:?}"
            );
            self.command(side, Command::Release(copy.id)).expect("it is released");
        }
    }
}

#[test]
fn imports_and_settlements_among_random_faults_leave_both_nodes_as_the_model_says() {
    let seeds = std::env::var("IMPORT_SEEDS").map_or(100, |it| it.parse().unwrap());
    for seed in 0..seeds {
        println!("seed {seed}");
        let mut depot = Depot::new(seed);
        depot.heal(Side::A);
        for _ in 0..6 {
            let side = Side::BOTH[depot.rng.usize(..2)];
            depot.import(side);
            depot.settle_and_release(side);
        }
    }
}

#[test]
fn an_import_that_the_peer_was_sent_in_advance_leaves_the_resync_nothing_to_send() {
    for side in Side::BOTH {
        let mut depot = Depot::new(0);
        depot.heal(side);
        depot.send_in_advance(side);
        assert!(depot.finish(side, 1));
        depot.heal(side);
        assert_eq!(
            depot.read(side.peer(), Export::Volume)[1..12],
            [0, 7, 7, 7, 7, 7, 7, 7, 7, 7, 0]
        );
        assert_eq!(depot.nodes[side].status().counters.resync_bytes_sent_total, 0);
    }
}

#[test]
fn what_was_sent_in_advance_is_not_used_once_the_peers_volume_has_changed() {
    let mut depot = Depot::new(0);
    depot.heal(Side::A);
    depot.sell(Side::A, 20);
    depot.send_in_advance(Side::A);
    let (offset, data) = (offset_of(20), vec![0; BLOCK_BYTES].into());
    depot.ask(Side::B, Request::Write { offset, data }).unwrap();
    depot.command(Side::A, Command::Draft(1, DraftStep::Zero((20..21).into()))).unwrap();
    assert!(depot.finish(Side::A, 1));
    depot.heal(Side::A);
    assert_eq!(depot.read(Side::B, Export::Volume)[20], 0);
}

#[test]
fn the_peer_keeps_each_sale_that_it_has_until_it_has_the_copy_that_an_import_left() {
    // How many of the sales b's disk could give by itself.
    let kept_on_b = |depot: &Depot, sales: &[u8]| {
        let mut alone = Depot::new(1);
        (alone.disks, alone.stays_apart) = (depot.disks.clone(), true);
        alone.nodes[Side::B] = open(&mut alone.disks[Side::B], Rng::with_seed(1));
        alone.clocks = [Duration::from_secs(60); 2];
        alone.run_until(20, |_| false);
        let copies = alone.nodes[Side::B].copies().into_iter().map(|it| Export::Copy(it.id));
        let exports = Vec::from_iter(copies.chain([Export::Volume]));
        let mut has = |block: usize, export| {
            let read = Request::Read { export, offset: (block * BLOCK_BYTES) as u64, length: 4096 };
            matches!(alone.ask(Side::B, read), Some(Reply::Data(it)) if it[0][0] == sales[block])
        };
        (0..sales.len()).filter(|&block| exports.iter().any(|&it| has(block, it))).count()
    };
    // The second cut finds b with none, some or all of the sales of the first.
    for turns_between_cuts in (0..40).step_by(2) {
        let mut depot = Depot::new(turns_between_cuts.into());
        depot.heal(Side::A);
        let mut sales = Vec::from_iter((0..10).map(|block| depot.sell(Side::A, block)));
        depot.stays_apart = true;
        depot.cut();
        sales.extend((10..30).map(|block| depot.sell(Side::A, block)));
        depot.stays_apart = false;
        depot.run_until(turns_between_cuts, |_| false);
        depot.stays_apart = true;
        depot.cut();
        depot.sell(Side::A, 40);
        depot.command(Side::A, Command::BeginImport).unwrap();
        let write = DraftStep::Write(vec![(0, vec![7; 30 * BLOCK_BYTES].into())]);
        depot.command(Side::A, Command::Draft(1, write)).unwrap();
        assert!(depot.finish(Side::A, 1));
        let before = kept_on_b(&depot, &sales);
        assert!(before >= 10);
        depot.stays_apart = false;
        for _ in 0..50 {
            depot.run_until(2, |_| false);
            assert!(kept_on_b(&depot, &sales) >= before, "after {turns_between_cuts} turns");
        }
        depot.heal(Side::A);
        assert_eq!(depot.read(Side::B, Export::Volume)[..30], [7; 30]);
    }
}
