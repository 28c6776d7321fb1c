//! What a store should hold: the contents of format 6, made by the same records. Each write has a value
//! of its own, which stands there as its slot.

use std::collections::{BTreeMap, BTreeSet};

use super::disk::Chaos;
use super::rig::data;
use crate::older::block_map::{Entry, Slot};
use crate::older::contents::{ALL_BLOCKS, Contents};
use crate::{Block, Record, checksum};

pub(super) enum Event {
    Logged(Record),
    /// This value was mended by a repair that began at that time.
    Repaired(u32, u64),
}

#[derive(Default)]
pub(super) struct Model {
    pub(super) contents: Contents,
    pub(super) events: Vec<Event>,
    /// Counts values and damages, and so tells the time.
    pub(super) clock: u64,
    damaged: BTreeMap<u32, u64>,
}

pub(super) fn value_of(entry: Entry) -> u32 {
    entry.slot.index()
}

impl Model {
    pub(super) fn new_entry(&mut self, block: u32) -> Entry {
        self.clock += 1;
        let value = u32::try_from(self.clock).unwrap() + 1;
        Entry { slot: Slot::at(value), checksum: checksum(block, &data(value)) }
    }

    pub(super) fn add(&mut self, event: Event) {
        if let Event::Logged(record) = &event {
            self.contents.apply(record);
        }
        self.events.push(event);
    }

    /// A crash has left only so many events.
    pub(super) fn go_back_to(&mut self, count: usize) {
        self.contents = Contents::default();
        std::mem::take(&mut self.events).into_iter().take(count).for_each(|it| self.add(it));
    }

    pub(super) fn damage(&mut self, value: u32) {
        self.clock += 1;
        self.damaged.insert(value, self.clock);
    }

    pub(super) fn values(&self) -> BTreeSet<u32> {
        let entries = self
            .contents
            .versions()
            .into_iter()
            .flat_map(|it| self.contents.entries(it, ALL_BLOCKS));
        entries.map(|(_, entry)| value_of(entry)).collect()
    }

    pub(super) fn was_ever_damaged(&self, value: u32) -> bool {
        self.damaged.contains_key(&value)
    }

    /// For a read that began after so many events.
    fn may_be_damaged(&self, value: u32, began: usize) -> bool {
        let Some(&damaged) = self.damaged.get(&value) else { return false };
        let mends =
            |it: &Event| matches!(*it, Event::Repaired(of, at) if of == value && at >= damaged);
        !self.events[..began].iter().any(mends)
    }

    pub(super) fn check_read(&self, expected: &[(u32, Entry)], found: &[Block], began: usize) {
        let names = Vec::from_iter(found.iter().map(|it| (it.number, it.entry.checksum)));
        assert_eq!(names, Vec::from_iter(expected.iter().map(|(block, it)| (*block, it.checksum))));
        for (block, value) in found.iter().zip(expected.iter().map(|it| value_of(it.1))) {
            match &block.data {
                Some(found) => assert!(*found == data(value), "block {} is wrong", block.number),
                None => {
                    assert!(self.may_be_damaged(value, began), "block {} is lost", block.number)
                }
            }
        }
    }

    /// Everything that can be asked without the map.
    pub(super) fn check_memory(&self, found: &crate::Contents) {
        let model = &self.contents;
        assert_eq!((found.volume(), found.versions()), (model.volume(), model.versions()));
        assert!(model.versions().iter().all(|&it| found.is_excerpt(it) == model.is_excerpt(it)));
        let (sets, notes) = model.marks();
        assert_eq!(Vec::from_iter(found.sets.all()), Vec::from_iter(sets.all()));
        assert_eq!(found.notes.of_the_owner(), *notes);
    }

    pub(super) fn check_all(&self, found: &crate::Contents, disk: &mut Chaos) {
        self.check_memory(found);
        let view = found.load_now(disk, 0..u32::MAX);
        for version in found.versions() {
            let blocks = crate::read_now(disk, view.entries(version)).0;
            self.check_read(
                &self.contents.entries(version, ALL_BLOCKS),
                &blocks,
                self.events.len(),
            );
        }
    }
}
