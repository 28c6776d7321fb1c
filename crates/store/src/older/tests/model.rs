//! Every record against plain maps, with restarts at any stage of a fold, a sweep or a dump.

use std::collections::{BTreeMap, BTreeSet};

use super::bench::{Bench, VOLUME_BLOCKS, data};
use crate::{BlockSet, Mark, Record, Room, Set, VersionId, offset_of};

/// Spread over leaves and groups, and enough of them for a fold to take several slices.
fn block(index: u32) -> u32 {
    index * 1500
}

const BLOCKS: u32 = 700;

#[derive(Clone, Default)]
struct Plain {
    /// Each write has a value of its own, so equal values share a slot.
    values: BTreeMap<u32, u32>,
    changed: BTreeSet<u32>,
    unknown: BTreeSet<u32>,
    is_shrunk: bool,
    is_excerpt: bool,
}

struct Model {
    bench: Bench,
    versions: BTreeMap<VersionId, Plain>,
    writes: u32,
}

impl Model {
    fn volume(&self) -> VersionId {
        self.bench.store.contents().volume()
    }

    fn plain(&mut self, version: VersionId) -> &mut Plain {
        self.versions.get_mut(&version).unwrap()
    }

    fn set(&mut self, version: VersionId, block: u32, value: Option<u32>) {
        let put = |plain: &mut Plain| match value {
            Some(value) => plain.values.insert(block, value),
            None => plain.values.remove(&block),
        };
        let old = put(self.plain(version));
        if version == self.volume() && old.is_some() && old != value {
            for shrunk in self.versions.values_mut().filter(|it| it.is_shrunk) {
                if shrunk.values.get(&block).copied() == old && !shrunk.changed.contains(&block) {
                    put(shrunk);
                    shrunk.unknown.insert(block);
                }
            }
        }
    }

    fn step(&mut self, rng: &mut fastrand::Rng) {
        let writable = self.versions.iter().filter(|(_, it)| !it.is_excerpt && !it.is_shrunk);
        let writable = Vec::from_iter(writable.map(|(&id, _)| id));
        let [a, b] = [(); 2].map(|()| *rng.choice(&writable).unwrap());
        let other = rng
            .choice(Vec::from_iter(self.versions.keys().copied()))
            .filter(|&it| it != self.volume());
        let start = rng.u32(..BLOCKS);
        let indexes = start..BLOCKS.min(start + rng.choice([1, 3, 400]).unwrap());
        let (blocks, run) = (indexes.clone().map(block), block(start)..block(indexes.end - 1) + 1);
        let set: BlockSet = if rng.bool() { run.into() } else { blocks.clone().collect() };
        match (rng.u8(..16), other) {
            (0 | 1, _) if self.versions.len() < 6 => {
                let plain = Plain { values: self.versions[&a].values.clone(), ..Plain::default() };
                self.versions.insert(self.bench.store.branch(a), plain);
            }
            (2 | 3, _) => self.bench.store.log(Record::Switch(a)),
            (4, Some(other)) => {
                self.bench.store.log(Record::Drop(other));
                self.versions.remove(&other);
            }
            (5, _) => {
                self.bench.store.log(Record::Zero { version: a, blocks: set, mark: Mark::Common });
                blocks.for_each(|block| self.set(a, block, None));
            }
            (6 | 7, _) => {
                self.bench.store.log(Record::Share { from: a, to: b, blocks: set });
                blocks.for_each(|block| {
                    self.set(b, block, self.versions[&a].values.get(&block).copied())
                });
            }
            (8, _) if self.versions.len() < 6 => {
                let mut values = self.versions[&a].values.clone();
                values.retain(|&block, _| set.contains(block));
                let plain = Plain { values, is_excerpt: true, ..Plain::default() };
                self.versions.insert(self.bench.store.excerpt(a, set), plain);
            }
            (9, _) if a != self.volume() && rng.bool() => self.shrink(a),
            (10, _) if rng.u8(..16) == 0 => {
                self.bench.store.log(Record::Clear);
                self.versions.retain(|_, it| it.is_excerpt);
                self.versions.insert(self.volume(), Plain::default());
            }
            (11, _) if rng.bool() => {
                self.bench.store.log(Record::MarkDifferences { of: a, from: b });
                let (ours, theirs) = (&self.versions[&a].values, &self.versions[&b].values);
                let differing = (0..BLOCKS).map(block).filter(|it| ours.get(it) != theirs.get(it));
                let differing = Vec::from_iter(differing);
                self.plain(a).changed.extend(differing);
            }
            (kind, _) => blocks.for_each(|block| self.write(a, block, kind % 2 == 0)),
        }
    }

    fn write(&mut self, version: VersionId, block: u32, is_changed: bool) {
        while self.bench.store.room(1) != Room::Yes {
            self.bench.run();
        }
        self.writes += 1;
        let mark = if is_changed { Mark::Changed } else { Mark::Common };
        self.bench.store.write(version, block, data(self.writes), mark);
        self.set(version, block, Some(self.writes));
        self.plain(version).changed.extend(is_changed.then_some(block));
    }

    fn shrink(&mut self, version: VersionId) {
        for blocks in [0..block(BLOCKS / 2), block(BLOCKS / 2)..VOLUME_BLOCKS] {
            self.bench.store.log(Record::ShrinkWithin { version, blocks });
        }
        let volume = self.versions[&self.volume()].values.clone();
        let plain = self.plain(version);
        plain.is_shrunk = true;
        for (block, value) in plain.values.clone() {
            if volume.get(&block) != Some(&value) && !plain.changed.contains(&block) {
                plain.values.remove(&block);
                plain.values.extend(volume.get(&block).map(|&value| (block, value)));
                plain.unknown.insert(block);
            }
        }
    }

    fn check(&mut self) {
        let contents = self.bench.store.contents();
        assert!(contents.versions().iter().eq(self.versions.keys()));
        for (&version, plain) in &self.versions {
            let mut listed =
                contents.slots_in(version, 0..block(BLOCKS)).into_iter().map(|(block, _)| block);
            for block in (0..BLOCKS).map(block) {
                let value = plain.values.get(&block).copied().unwrap_or(0);
                let expected = (!plain.unknown.contains(&block)).then_some(value);
                assert_eq!(self.bench.disk.value(block, contents.place(version, block)), expected);
                assert!(expected.is_none_or(|value| value == 0) || listed.next() == Some(block));
            }
            assert_eq!(listed.next(), None);
            assert!(
                plain.is_excerpt
                    || contents.set(Set::Changed(version)).iter().eq(plain.changed.iter().copied())
            );
        }
    }
}

#[test]
fn versions_agree_with_plain_maps_and_hold_no_slot_that_none_can_read() {
    let mut restarts_in_a_fold = 0;
    for seed in 0..12 {
        let mut rng = fastrand::Rng::with_seed(seed);
        let versions = BTreeMap::from([(VersionId(0), Plain::default())]);
        let mut model = Model { bench: Bench::new(), versions, writes: 0 };
        for _ in 0..150 {
            (0..rng.u8(1..4)).for_each(|_| model.step(&mut rng));
            model.bench.run();
            if rng.u8(..6) == 0 || (model.bench.store.contents().can_tidy() && rng.bool()) {
                restarts_in_a_fold += u32::from(model.bench.store.contents().can_tidy());
                model.bench = Bench::open(model.bench.disk);
            }
            model.check();
        }
        (0..1000).for_each(|_| model.bench.run());
        model.bench.rest();
        let values = BTreeSet::from_iter(model.versions.values().flat_map(|it| it.values.values()));
        assert_eq!(model.bench.store.used_bytes(), offset_of(values.len().try_into().unwrap()));
    }
    assert!(restarts_in_a_fold >= 5, "{restarts_in_a_fold}");
}
