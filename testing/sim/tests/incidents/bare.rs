//! Two nodes without a world or an oracle: their disks answer at once, and their link delivers
//! whatever a test makes of each message.

use std::time::Duration;

use bytes::Bytes;
use ciborium::Value;
use twinvol_mirror::{
    Access, Config, Effect, Event, Identity, LinkLoss, Node, Notice, Reply, Request, RequestError,
    Rule,
};
use twinvol_sim::Side;
use twinvol_store::disk::{Disk, DiskError, File, Op, Outcome};
use twinvol_store::{BLOCK_BYTES, Tuning, offset_of};

use crate::millis;

// A message's first byte. Each test checks that its edit took effect, so these cannot go stale.
pub(crate) const HELLO: u8 = 1;
pub(crate) const STANDING: u8 = 2;
pub(crate) const ORDERED: u8 = 4;
pub(crate) const HOLD: u8 = 13;

pub(crate) const SALE: u8 = 0x5a;

/// Its files, and what lay under each write that is not synced yet.
#[derive(Clone, Default)]
pub(crate) struct MemoryDisk([Vec<u8>; File::ALL.len()], Vec<(File, u64, Vec<u8>)>);

impl MemoryDisk {
    pub(crate) fn lose_power(&mut self) {
        while let Some((file, offset, old)) = self.1.pop() {
            self.range(file, offset, old.len()).copy_from_slice(&old);
        }
    }

    /// Flips a bit wherever the disk has these bytes.
    pub(crate) fn damage_each(&mut self, bytes: &[u8]) {
        for file in &mut self.0 {
            while let Some(at) = file.windows(bytes.len()).position(|it| it == bytes) {
                file[at] ^= 1;
            }
        }
    }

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
            Op::Write { file, offset, ref parts } => {
                let old = self.range(file, offset, parts.iter().map(Bytes::len).sum()).to_vec();
                self.1.push((file, offset, old));
            }
            Op::Sync { file, .. } => self.1.retain(|it| it.0 != file),
            _ => {}
        }
        match op {
            Op::Read { file, offset, bytes } => {
                return Ok(self.range(file, offset, bytes).to_vec().into());
            }
            Op::Write { file, offset, parts } | Op::WriteDurably { file, offset, parts } => {
                let data = parts.concat();
                self.range(file, offset, data.len()).copy_from_slice(&data);
            }
            Op::Reserve { file, offset, bytes } => _ = self.range(file, offset + bytes, 0),
            Op::Sync { .. } | Op::Refill { .. } | Op::Punch { .. } => {}
        }
        Ok(Bytes::new())
    }
}

pub(crate) struct Depot {
    pub(crate) disks: [MemoryDisk; 2],
    pub(crate) nodes: [Node; 2],
    pub(crate) now: Duration,
    pub(crate) link: u64,
    pub(crate) reply: Option<Reply>,
    /// Without this, an error fails the test.
    pub(crate) refusals: Option<Vec<RequestError>>,
    pub(crate) verdicts: [Option<Rule>; 2],
    /// It has dropped a link because of a message.
    pub(crate) has_objected: [bool; 2],
}

/// Given the sender and its message, it returns what arrives.
pub(crate) type Link<'a> = &'a mut dyn FnMut(Side, Bytes) -> Option<Bytes>;

impl Depot {
    /// Both nodes start, and give up looking for each other.
    pub(crate) fn start(disks: [MemoryDisk; 2], seed: u64) -> Depot {
        Depot::start_with(disks, seed, Access::Auto)
    }

    pub(crate) fn start_with(mut disks: [MemoryDisk; 2], seed: u64, access: Access) -> Depot {
        let config = Config { access, store: Tuning::tiny(), ..Config::impatient() };
        let open = |side: Side| {
            let mut rng = fastrand::Rng::with_seed(2 * seed + side as u64);
            Node::open(&mut disks[side], config.clone(), None, Box::new(move || rng.u64(..)))
        };
        let nodes = Side::BOTH.map(open).map(Result::unwrap);
        let (now, link, reply, refusals, verdicts, has_objected) = Default::default();
        let mut depot = Depot { disks, nodes, now, link, reply, refusals, verdicts, has_objected };
        depot.run(&mut |_, _| None);
        depot
    }

    /// A pair that was level, and on which `seller` has since written [`SALE`] to block 1 alone.
    pub(crate) fn after_a_sale(seller: Side) -> [MemoryDisk; 2] {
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

    /// Neither node is impatient, so each holds a full lease, and is `connected` without being asked.
    pub(crate) fn with_long_leases(mut self) -> Depot {
        let config =
            Config { patience: Duration::ZERO, store: Tuning::tiny(), ..Config::impatient() };
        self.nodes.iter_mut().for_each(|node| node.retune(self.now, &config));
        self
    }

    /// Both take these settings, and stay connected.
    pub(crate) fn linked_with(mut self, config: &Config) -> Depot {
        self.link += 1;
        for node in &mut self.nodes {
            node.retune(self.now, config);
            node.handle(self.now, Event::LinkUp(self.link));
        }
        self.run(&mut |_, message| Some(message));
        assert!(self.nodes.iter().all(|it| it.state() == twinvol_mirror::State::Connected));
        self
    }

    pub(crate) fn restart(&mut self, side: Side, config: Config) {
        let mut rng = fastrand::Rng::with_seed(self.link);
        let entropy = Box::new(move || rng.u64(..));
        self.nodes[side] = Node::open(&mut self.disks[side], config, None, entropy).unwrap();
    }

    /// Three seconds pass.
    pub(crate) fn run(&mut self, link: Link) {
        for side in Side::BOTH.into_iter().cycle().take(600) {
            self.now += millis(5);
            self.turn(side, self.now, link);
        }
    }

    pub(crate) fn turn(&mut self, side: Side, now: Duration, link: Link) {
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
                Effect::SaveMemo { id, .. } => (side, Event::MemoSaved(id)),
                Effect::Reply { result, .. } => {
                    match (result, &mut self.refusals) {
                        (Err(error), Some(refusals)) => refusals.push(error),
                        (result, _) => self.reply = Some(result.unwrap()),
                    }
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
    pub(crate) fn meet(&mut self, link: Link) {
        self.link += 1;
        self.nodes.iter_mut().for_each(|node| node.handle(self.now, Event::LinkUp(self.link)));
        self.run(link);
        self.run(&mut |_, _| None);
    }

    pub(crate) fn ask(&mut self, side: Side, request: Request) -> Reply {
        let (id, client) = (1, self.link);
        self.nodes[side]
            .handle(self.now, Event::Request { id, client, sent_after: self.now, request });
        self.run(&mut |_, _| None);
        self.reply.take().expect("a reply")
    }

    pub(crate) fn write(&mut self, side: Side, block: u32, byte: u8) {
        self.ask(
            side,
            Request::Write { offset: offset_of(block), data: vec![byte; BLOCK_BYTES].into() },
        );
    }
}

/// Edits a tagged message, with a library that the nodes do not use.
pub(crate) fn edited(message: &[u8], edit: impl FnOnce(&mut Value)) -> Bytes {
    let (family, mut body): (u8, Vec<u8>) = postcard::from_bytes(message).unwrap();
    edit_tagged(&mut body, edit);
    postcard::to_stdvec(&(family, body)).unwrap().into()
}

pub(crate) fn edit_tagged(bytes: &mut Vec<u8>, edit: impl FnOnce(&mut Value)) {
    let mut value = ciborium::from_reader(&std::mem::take(bytes)[..]).unwrap();
    edit(&mut value);
    ciborium::into_writer(&value, bytes).unwrap();
}

pub(crate) fn remove_field(value: &mut Value, tag: u8) {
    let fields = value.as_map_mut().unwrap();
    fields.remove(fields.iter().position(|(it, _)| *it == tag.into()).expect("it has that field"));
}
