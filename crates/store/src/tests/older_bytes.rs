//! One stretch that reads as it did earlier costs no more than one of rubbish, although its checksums are right.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use fastrand::Rng;

use super::disk::Chaos;
use super::rig::{Rig, data, value_in};
use super::stretches::{BLOCKS, NEW, lived_in};
use crate::disk::File;
use crate::{FORMAT, Mark, Tuning};

/// A store, with what its disk had at earlier moments.
struct Life {
    rig: Rig,
    pasts: Vec<Chaos>,
    values: BTreeMap<u32, u32>,
    last_value: u32,
}

impl Life {
    fn new(seed: u64) -> Life {
        let mut rig = lived_in(Tuning::tiny(), 7);
        let pasts = vec![rig.disk.clone()];
        rig.convert();
        rig.rng = Rng::with_seed(seed);
        let values = (0..BLOCKS).map(|block| (block, block + NEW)).collect();
        Life { rig, pasts, values, last_value: 2 * NEW }
    }

    fn next_write(&mut self) -> (u32, u32) {
        self.last_value += 1;
        (self.rig.rng.u32(..BLOCKS), self.last_value)
    }

    fn write(&mut self) {
        let write = self.next_write();
        self.rig.write([write]);
        self.values.extend([write]);
    }

    /// In the middle of a write, and of whatever else the store is doing.
    fn crash(&mut self) {
        let (block, value) = self.next_write();
        let rig = &mut self.rig;
        assert!(rig.has_room(1));
        rig.store.write(rig.store.contents().volume(), block, data(value), Mark::Alone);
        for _ in 0..rig.rng.usize(..12) {
            rig.poll();
            match rig.outstanding.len() {
                0 => rig.now += Duration::from_millis(30),
                count => {
                    let index = rig.rng.usize(..count);
                    rig.complete(index);
                }
            }
        }
        let loses_power = rig.rng.bool();
        rig.kill(loses_power);
        self.pasts.push(rig.disk.clone());
        let found = crate::recover(&mut rig.disk).unwrap();
        rig.start(found);
        let kept = rig.read(block..block + 1)[0].1.unwrap();
        assert!([value, self.values[&block]].contains(&kept));
        self.values.insert(block, kept);
    }

    fn live(&mut self, steps: usize) {
        for _ in 0..steps {
            match self.rig.rng.u8(..10) {
                0 | 1 => self.crash(),
                2 => _ = self.rig.pass(Duration::from_secs(2)),
                _ => (0..self.rig.rng.usize(..12)).for_each(|_| self.write()),
            }
            self.pasts.push(self.rig.disk.clone());
        }
    }

    /// No block has older data, and only those that lay in the stretch have none.
    fn check(&self, file: File, blocks: Range<u32>, past: usize, seed: u64) {
        let place =
            format!("seed {seed}: {file:?} {blocks:?} as at {past} of {}", self.pasts.len());
        let mut disk = self.rig.disk.clone();
        disk.end_process();
        let held = disk.go_back(file, blocks, &self.pasts[past]);
        if held.is_empty() {
            return;
        }
        let durable = Some(self.rig.store.durable_commit());
        let found = crate::recover_through(&mut disk, durable).expect(&place);
        let store = found.start(&mut disk, Tuning::tiny()).expect(&place);
        for (&block, &value) in &self.values {
            let found = value_in(store.contents(), &mut disk, store.contents().volume(), block);
            let is_lost = found.is_none() && held.contains(&data(value));
            assert!(is_lost || found == Some(value), "{place}: block {block} has {found:?}");
        }
    }
}

#[test]
fn a_stretch_of_any_file_that_reads_as_it_did_earlier_costs_only_the_data_in_it() {
    for seed in 0..30 {
        let mut life = Life::new(seed);
        for _ in 0..6 {
            life.live(3);
            life.write();
            let count = life.pasts.len();
            for past in (count.saturating_sub(5)..count).chain([0, count / 2]) {
                for file in File::ALL {
                    let at = life.rig.rng.u32(..=life.rig.disk.image(file).length);
                    for blocks in [0..2, 0..256, at..at + 2, at..at + 256] {
                        life.check(file, blocks, past, seed);
                    }
                }
            }
        }
    }
}

#[test]
fn older_superblocks_stop_neither_a_start_nor_a_salvage() {
    let mut life = Life::new(0);
    life.pasts.push(life.rig.disk.clone());
    (0..300).for_each(|_| life.write());
    for past in [0, 1] {
        life.check(File::Blocks, 0..2, past, 0);
        let mut disk = life.rig.disk.clone();
        disk.go_back(File::Blocks, 0..2, &life.pasts[past]);
        let found = crate::salvage(&mut disk, |_| false).unwrap().patched;
        for (&block, &value) in &life.values {
            assert_eq!(value_in(&found, &mut disk, found.volume(), block), Some(value));
        }
        let store = Rig::open(disk, Tuning::tiny()).store;
        assert_eq!((store.format(), store.flaws().damaged_metadata), (FORMAT, 1));
    }
}
