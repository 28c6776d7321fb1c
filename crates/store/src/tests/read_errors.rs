//! [`Rule::FailedReadSaysNothing`], in each reader.

use std::time::Duration;

use fastrand::Rng;

use super::rig::{Rig, data, value_in};
use crate::disk::File;
use crate::entry::{Address, Source};
use crate::rules::{BROKEN, Rule};
use crate::unmoved::LONGEST_PAUSE;
use crate::{Record, Tuning};

const BLOCKS: u32 = 40;
const SECOND: Duration = Duration::from_secs(1);

pub(super) fn address_of(rig: &mut Rig, block: u32) -> Address {
    let volume = rig.store.contents().volume();
    let entry = rig.look_up(|map| map.load(block..block + 1)?.entry(volume, block));
    let Source::Disk(address) = entry.source else { panic!("it is not written") };
    address
}

fn write_all(rig: &mut Rig, value: u32) {
    (0..BLOCKS).step_by(8).for_each(|first| rig.write((first..first + 8).map(|it| (it, value))));
}

fn assert_all(rig: &mut Rig, value: u32) {
    assert_eq!(rig.read(0..BLOCKS), Vec::from_iter((0..BLOCKS).map(|it| (it, Some(value)))));
    assert_eq!(rig.store.contents().lost_blocks(), 0);
}

fn sweep_through_errors(percent: u8, lies: bool) {
    for seed in 0..8 {
        let mut rig = Rig::new(BLOCKS, Tuning::tiny());
        write_all(&mut rig, 1);
        let snapshot = rig.store.branch(rig.store.contents().volume());
        write_all(&mut rig, 2);
        // Out of the log, and then home.
        for record in [None, Some(Record::Drop(snapshot))] {
            record.into_iter().for_each(|it| rig.store.log(it));
            rig.disk.flaky = Some((percent, lies, Rng::with_seed(seed)));
            rig.pass(10 * SECOND);
            rig.disk.flaky = None;
            // Wrong bytes in two pages of a cell fail the store.
            assert!(lies || rig.store.failure().is_none());
            rig.restart();
            rig.sweep_all();
            assert_all(&mut rig, 2);
        }
    }
}

#[test]
fn the_sweep_loses_nothing_to_reads_that_fail_or_lie_now_and_then() {
    for percent in [5, 30, 60, 90] {
        [false, true].into_iter().for_each(|lies| sweep_through_errors(percent, lies));
    }
    BROKEN.set(Some(Rule::FailedReadSaysNothing));
    assert!(std::panic::catch_unwind(|| sweep_through_errors(30, false)).is_err());
}

/// Block 1 has the value 2, in a sector of the log that cannot be read.
fn with_bad_sector_in_log() -> Rig {
    let mut rig = Rig::new(BLOCKS, Tuning::tiny());
    rig.write([(0, 1), (1, 2), (2, 3)]);
    let address = address_of(&mut rig, 1);
    rig.disk.unreadable.insert(address);
    rig
}

fn sell_for(rig: &mut Rig, seconds: u32) {
    for sale in 0..4 * seconds {
        rig.write([(3 + sale % 30, 7)]);
        rig.pass(SECOND / 4);
    }
}

#[test]
fn a_sector_of_the_log_that_is_bad_for_a_second_costs_nothing_and_stops_no_write() {
    let mut rig = with_bad_sector_in_log();
    rig.wait_for(|store| store.take_unread(1).pop());
    sell_for(&mut rig, 1);
    rig.disk.unreadable.clear();
    rig.sweep_all();
    assert_eq!(rig.read(1..2), [(1, Some(2))]);
}

#[test]
fn the_owner_hears_at_once_of_what_the_sweep_cannot_read_and_can_repair_it() {
    let mut rig = with_bad_sector_in_log();
    let unread = rig.wait_for(|store| Some(store.take_unread(8)).filter(|it| !it.is_empty()));
    let [(1, entry)] = unread[..] else { panic!("{unread:?}") };
    rig.store.repair(1, entry.checksum, data(2)).unwrap();
    rig.pass(2 * SECOND);
    rig.sweep_all();
    assert_eq!((rig.read(1..2), rig.store.contents().lost_blocks()), (vec![(1, Some(2))], 0));
}

fn assert_nothing_is_withheld(rig: &Rig) {
    assert!(File::MAIN.iter().all(|&it| rig.store.space.withheld[it].is_empty()));
}

#[test]
fn a_sector_that_is_bad_for_long_is_kept_through_restarts_and_does_not_pin_the_log() {
    let mut rig = with_bad_sector_in_log();
    for _ in 0..3 {
        sell_for(&mut rig, 100);
        assert_eq!(rig.read(1..2), [(1, None)]);
        assert!(rig.disk.image(File::Log).allocated.len() < 200);
        rig.restart();
    }
    rig.disk.unreadable.clear();
    let contents = rig.store.contents();
    assert_eq!(value_in(contents, &mut rig.disk, contents.volume(), 1), Some(2));
    assert_eq!(rig.read(1..2), [(1, Some(2))]);
    rig.pass(LONGEST_PAUSE);
    assert_nothing_is_withheld(&rig);
    sell_for(&mut rig, 100);
    assert_eq!(rig.read(1..2), [(1, Some(2))]);
}

#[test]
fn an_overwrite_frees_the_place_of_unmoved_data() {
    let mut rig = with_bad_sector_in_log();
    sell_for(&mut rig, 100);
    assert_eq!(rig.store.space.withheld[File::Log].len(), 1);
    rig.write([(1, 9)]);
    rig.pass(LONGEST_PAUSE);
    assert_nothing_is_withheld(&rig);
}

#[test]
fn thousands_of_bad_blocks_in_one_visit_are_reported_and_can_be_repaired_or_come_back() {
    const MANY: u32 = 3000;
    for has_wrong_bytes in [false, true] {
        let mut rig = Rig::new(MANY, Tuning::default());
        (0..MANY).step_by(1000).for_each(|at| rig.write((at..at + 1000).map(|it| (it, 2))));
        let addresses = Vec::from_iter((0..MANY).map(|it| address_of(&mut rig, it)));
        let set_all = |rig: &mut Rig, addresses: &[Address], value| {
            for &it in addresses {
                rig.disk.complete(&crate::io::write_durably(it, vec![data(value)]), 0).unwrap();
            }
        };
        match has_wrong_bytes {
            true => set_all(&mut rig, &addresses, 0),
            false => rig.disk.unreadable.extend(&addresses),
        }
        (0..3000).for_each(|_| _ = rig.pass(SECOND / 10));
        // A visit may have read a few before.
        let bad = rig.read(0..MANY).iter().filter(|it| it.1.is_none()).count();
        assert!(bad > 2500);
        let mut told = Vec::new();
        rig.wait_for(|store| {
            told.extend(store.take_unread(usize::MAX));
            (told.len() == bad).then_some(())
        });
        for (block, entry) in told.into_iter().filter(|it| it.0 >= MANY - 100) {
            rig.store.repair(block, entry.checksum, data(2)).unwrap();
        }
        rig.pass(SECOND);
        assert!(rig.read(MANY - 100..MANY).iter().all(|it| it.1 == Some(2)));
        let kept = rig.store.contents.unmoved_units();
        let zone_blocks = rig.tuning.paging.geometry.zone_blocks;
        let is_kept = |it: &Address| kept[it.file].contains(it.block / zone_blocks);
        set_all(&mut rig, &Vec::from_iter(addresses.into_iter().filter(is_kept)), 2);
        rig.restart();
        assert!(rig.read(0..MANY).into_iter().eq((0..MANY).map(|it| (it, Some(2)))));
    }
}

#[test]
fn data_that_cannot_be_brought_home_is_kept_even_on_a_full_disk() {
    let mut rig = Rig::new(BLOCKS, Tuning::tiny());
    write_all(&mut rig, 1);
    rig.sweep_all();
    let snapshot = rig.store.branch(rig.store.contents().volume());
    write_all(&mut rig, 2);
    rig.sweep_all();
    let address = address_of(&mut rig, 5);
    rig.disk.unreadable.insert(address);
    rig.store.log(Record::Drop(snapshot));
    rig.sweep_all();
    rig.pass(100 * SECOND);
    rig.disk.unreadable.clear();
    assert_all(&mut rig, 2);
    assert_eq!(rig.store.contents().used_slots(), u64::from(BLOCKS));
}

#[test]
fn a_visit_that_is_made_again_keeps_what_the_first_has_moved() {
    let mut rig = Rig::new(BLOCKS, Tuning::tiny());
    write_all(&mut rig, 1);
    rig.sweep_all();
    let home = address_of(&mut rig, 5);
    rig.write([(5, 2)]);
    let logged = address_of(&mut rig, 5);
    rig.disk.complete(&crate::io::write_durably(home, vec![data(2)]), 0).unwrap();
    rig.disk.unreadable.insert(logged);
    rig.sweep_all();
    assert_eq!((rig.read(5..6), rig.store.contents().lost_blocks()), (vec![(5, Some(2))], 0));
}

#[test]
fn a_start_drops_nothing_for_reads_that_fail_or_lie_now_and_then() {
    for (seed, lies) in (0..60).zip([false, true].into_iter().cycle()) {
        let mut rig = Rig::new(BLOCKS, Tuning::tiny());
        (1..=2).for_each(|value| write_all(&mut rig, value));
        rig.disk.flaky = Some((20, lies, Rng::with_seed(seed)));
        rig.restart();
        rig.disk.flaky = None;
        assert!(rig.store.flaws().data.is_empty());
        assert_all(&mut rig, 2);
    }
}
