//! An owner that does everything at random, and checks every answer against the model.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;

use super::model::{Event, Model, value_of};
use super::rig::{Rig, data};
use crate::older::block_map::Entry;
use crate::older::contents::ALL_BLOCKS;
use crate::{Block, BlockSet, Mark, NoteKey, ReadId, Record, Room, Set, SetOp, VersionId};

/// This note says how many events there have been, so that a start can be asked which it has kept.
pub(super) const COUNT: NoteKey = NoteKey(9, 0);

enum Question {
    Read(VersionId, Range<u32>),
    Differences([VersionId; 2], Range<u32>),
}

pub(super) struct Owner {
    pub(super) rig: Rig,
    pub(super) model: Model,
    /// It uses so many blocks, in groups of 16 that are `stride` apart.
    blocks: u32,
    stride: u32,
    questions: Vec<Question>,
    /// What each should find, and how many events there were when it began.
    reads: BTreeMap<ReadId, (Vec<(u32, Entry)>, usize)>,
    /// The value that each mends, and when it began.
    repairs: BTreeMap<ReadId, (u32, u64)>,
    kept: Vec<(Block, Entry)>,
    pub(super) makes_deposits: bool,
    /// The version that it is fetching, and what it has deposited there. A block always gets the same.
    fetch: Option<(VersionId, BTreeMap<u32, Entry>)>,
    pub(super) settled_blocks: u64,
}

impl Owner {
    pub(super) fn new(rig: Rig, blocks: u32, stride: u32) -> Owner {
        let (questions, reads, repairs, kept, makes_deposits, fetch, settled_blocks) =
            Default::default();
        Owner {
            rig,
            model: Model::default(),
            blocks,
            stride,
            questions,
            reads,
            repairs,
            kept,
            makes_deposits,
            fetch,
            settled_blocks,
        }
    }

    pub(super) fn forget_requests(&mut self) {
        (self.questions, self.reads, self.repairs, self.kept, self.fetch) = Default::default();
    }

    pub(super) fn is_waiting(&self) -> bool {
        !(self.questions.is_empty() && self.reads.is_empty() && self.repairs.is_empty())
    }

    fn some_blocks(&mut self) -> Vec<u32> {
        let rng = &mut self.rig.rng;
        let among = if rng.u8(..4) == 0 { 4 } else { self.blocks };
        let (start, count) = (rng.u32(..among), rng.choice([1, 1, 1, 2, 5, 30]).unwrap());
        let indexes = (start..self.blocks).step_by(rng.choice([1, 1, 3]).unwrap()).take(count);
        indexes.map(|index| index / 16 * self.stride + index % 16).collect()
    }

    pub(super) fn some_range(&mut self) -> Range<u32> {
        let blocks = self.some_blocks();
        blocks[0]..blocks[blocks.len() - 1] + 1
    }

    fn some_set(&mut self) -> BlockSet {
        if self.rig.rng.bool() {
            self.some_range().into()
        } else {
            self.some_blocks().into_iter().collect()
        }
    }

    pub(super) fn whole_version(&mut self) -> VersionId {
        let contents = &self.model.contents;
        let whole = contents.versions().into_iter().filter(|&it| !contents.is_excerpt(it));
        self.rig.rng.choice(Vec::from_iter(whole.chain([contents.volume()]))).unwrap()
    }

    fn log(&mut self, record: Record) {
        match self.rig.rng.u8(..8) {
            0 => self.rig.store.log_lazily(record.clone()),
            _ => self.rig.store.log(record.clone()),
        }
        self.model.add(Event::Logged(record));
    }

    /// What it does between two polls.
    pub(super) fn act(&mut self, times: u8) {
        let before = self.model.events.len();
        (0..times).for_each(|_| self.act_once());
        if self.makes_deposits {
            self.deposit();
            self.settle_deposits();
        }
        self.hear();
        self.ask();
        if self.model.events.len() > before {
            let bytes = Bytes::from((self.model.events.len() + 1).to_string());
            self.rig.store.log_lazily(Record::Note { key: COUNT, bytes: bytes.clone() });
            self.model.add(Event::Logged(Record::Note { key: COUNT, bytes }));
        }
    }

    fn act_once(&mut self) {
        let (a, b, blocks, range) =
            (self.whole_version(), self.whole_version(), self.some_set(), self.some_range());
        let (versions, rng) = (Vec::from_iter(self.model.contents.versions()), &mut self.rig.rng);
        let (any, has_few) = (*rng.choice(&versions).unwrap(), versions.len() < 6);
        let mark = rng.choice([Mark::Common, Mark::Changed, Mark::Alone, Mark::Fetched]).unwrap();
        let sets = [Set::Changed(a), Set::Missing(a), Set::Unknown(a), Set::Unsent, Set::Staged];
        let [set, with] = [(); 2].map(|()| rng.choice(sets).unwrap());
        let op =
            rng.choice([SetOp::Assign, SetOp::Union, SetOp::Subtract, SetOp::Intersect]).unwrap();
        let (key, bytes) = (
            NoteKey(1, rng.u64(..3)),
            vec![rng.u8(..); rng.choice([0, 9, 9, 5000]).unwrap()].into(),
        );
        if self.rig.store.room(0) == Room::Later {
            return;
        }
        match rng.u16(..400) {
            0..8 if has_few => self.log(Record::Branch(a)),
            8..12 if has_few => self.log(Record::Excerpt { from: a, blocks }),
            12..18 => self.log(Record::Switch(a)),
            18..32 if any != self.model.contents.volume() => self.log(Record::Drop(any)),
            32..52 => self.log(Record::Zero { version: a, blocks, mark }),
            52..72 => self.log(Record::Share { from: a, to: b, blocks }),
            72..80 => self.log(Record::Edit { set, op, blocks }),
            80..84 => self.log(Record::Combine { set, op, with }),
            84..92 => self.log(Record::Note { key, bytes }),
            92..94 => self.log(Record::Append { key, bytes }),
            94 if rng.u8(..4) == 0 => self.log(Record::Clear),
            95..105 => self.questions.push(Question::Differences([a, b], range)),
            105..112 => self.questions.push(Question::Differences([a, b], ALL_BLOCKS)),
            112..120 => self.check_bounds(a, &blocks),
            120..220 => self.questions.push(Question::Read(any, range)),
            220..236 => self.write_lost(a, range.start),
            kind => self.write(a, mark, (kind % 8 == 0).then_some(b)),
        }
    }

    fn write(&mut self, version: VersionId, mark: Mark, also_to: Option<VersionId>) {
        let blocks = self.some_blocks();
        if self.rig.store.room(blocks.len()) != Room::Yes {
            return;
        }
        for &block in &blocks {
            let entry = self.model.new_entry(block);
            self.rig.store.write(version, block, data(value_of(entry)), mark);
            self.model.add(Event::Logged(Record::Put { version, block, entry, mark }));
        }
        if let Some(to) = also_to {
            self.log(Record::Share { from: version, to, blocks: blocks.into_iter().collect() });
        }
    }

    fn deposit(&mut self) {
        let is_gone = |it: &mut (VersionId, _)| !self.model.contents.has(it.0);
        if self.fetch.take_if(is_gone).is_some() || self.rig.rng.u8(..100) == 0 {
            self.rig.store.end_deposits();
            self.fetch = None;
        }
        let (any, blocks, more) = (self.whole_version(), self.some_blocks(), self.some_set());
        let version = self.fetch.get_or_insert((any, BTreeMap::new())).0;
        let missing = self.model.contents.set(Set::Missing(version)).clone();
        if missing.len() < 2 || self.rig.rng.u8(..100) == 0 {
            if self.rig.store.room(0) == Room::Yes {
                self.log(Record::Edit {
                    set: Set::Missing(version),
                    op: SetOp::Union,
                    blocks: more,
                });
            }
            return;
        }
        let blocks =
            Vec::from_iter(missing.iter().filter(|&it| it >= blocks[0]).take(blocks.len().min(5)));
        let (store, entries) = (&mut self.rig.store, &mut self.fetch.as_mut().unwrap().1);
        if !blocks.is_empty()
            && store.room(blocks.len()) == Room::Yes
            && store.prefers_deposit(version, blocks[0])
        {
            let mut entry =
                |block| *entries.entry(block).or_insert_with(|| self.model.new_entry(block));
            store.deposit(
                version,
                blocks.into_iter().map(|it| (it, data(value_of(entry(it))))).collect(),
            );
        }
    }

    /// A second deposit of a settled block is dropped, or else forfeited before the block is missing again.
    fn settle_deposits(&mut self) {
        let Some((version, blocks)) = self.rig.store.settle_deposits() else { return };
        self.settled_blocks += blocks.len();
        for block in blocks.iter() {
            assert!(self.model.contents.set(Set::Missing(version)).contains(block));
            let entry = self.fetch.as_mut().unwrap().1.remove(&block).unwrap();
            self.model.add(Event::Logged(Record::Put {
                version,
                block,
                entry,
                mark: Mark::Fetched,
            }));
        }
    }

    fn write_lost(&mut self, version: VersionId, block: u32) {
        if self.rig.store.room(1) == Room::Yes {
            let entry = self.model.new_entry(block);
            self.rig.store.write_lost(version, block, entry.checksum);
            self.model.damage(value_of(entry));
            self.model.add(Event::Logged(Record::PutLost { version, block, entry }));
        }
    }

    fn check_bounds(&self, version: VersionId, blocks: &BlockSet) {
        let (found, model) = (self.rig.store.contents(), &self.model.contents);
        let with_data = blocks.ranges().map(|run| model.entries(version, run).len() as u64).sum();
        assert!((with_data..=blocks.len()).contains(&found.most_data_among(version, blocks)));
        let apart = model.differences(version, model.volume(), ALL_BLOCKS).len();
        assert!(found.most_apart_from_volume(version) >= apart);
        self.model.check_memory(found);
    }

    fn ask(&mut self) {
        let (store, model) = (&mut self.rig.store, &self.model.contents);
        self.questions.retain(|question| match *question {
            Question::Read(version, ref blocks) => {
                let Some(view) = store.map().load(blocks.clone()) else { return true };
                let id = store.read(view.slots(version));
                self.reads
                    .insert(id, (model.slots_in(version, blocks.clone()), self.model.events.len()));
                false
            }
            Question::Differences(pair, _) if !pair.iter().all(|&it| model.has(it)) => false,
            Question::Differences([a, b], ref blocks) => {
                let found = store.map().differences([a, b], blocks.clone());
                found
                    .inspect(|it| assert_eq!(*it, model.differences(a, b, blocks.clone())))
                    .is_none()
            }
        });
    }

    fn hear(&mut self) {
        self.rig.finished.extend(self.rig.store.finished_reads());
        for (id, blocks) in std::mem::take(&mut self.rig.finished) {
            if let Some((value, time)) = self.repairs.remove(&id) {
                if self.model.values().contains(&value) {
                    self.model.add(Event::Repaired(value, time));
                }
                continue;
            }
            let (expected, began) = self.reads.remove(&id).unwrap();
            self.model.check_read(&expected, &blocks, began);
            for (block, (_, entry)) in blocks.into_iter().zip(expected) {
                if block.data.is_none() && self.rig.rng.bool() {
                    let id =
                        self.rig.store.repair(block.number, entry.checksum, data(value_of(entry)));
                    self.repairs.extend(id.map(|id| (id, (value_of(entry), self.model.clock))));
                }
                if self.rig.rng.u8(..32) == 0 {
                    self.kept.insert(0, (block, entry));
                    self.kept.truncate(2);
                }
            }
        }
        let version = self.whole_version();
        for (block, entry) in &self.kept {
            let holds = self.model.contents.entry(version, block.number) == Some(*entry);
            assert_eq!(self.rig.store.map().holds(version, block), holds);
        }
    }
}
