//! K20: in format 8, one bad stretch costs only the data in it. And the conversion to that format.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use super::disk::{Chaos, Ruin};
use super::rig::{Rig, data, value_in};
use crate::disk::{Disk, File, Op};
use crate::entry::{Address, narrow};
use crate::rules::{BROKEN, Rule};
use crate::{FORMAT, Mark, STRETCH_BLOCKS, Tuning, offset_of};

pub(super) const BLOCKS: u32 = 70;
pub(super) const NEW: u32 = 1000;

fn stretch(first: u32) -> Range<u32> {
    first..first + narrow(STRETCH_BLOCKS)
}

/// Block `n` had the value `n + 1`, and has `n + NEW`. Most are swept, some only journaled, and some only logged.
pub(super) fn lived_in(tuning: Tuning, format: u32) -> Rig {
    let mut rig = Rig::of_format_7(BLOCKS, tuning);
    rig.write((0..20).map(|block| (block, block + 1)));
    (20..BLOCKS).for_each(|block| rig.write([(block, block + 1)]));
    (0..40).for_each(|block| rig.write([(block, block + NEW)]));
    rig.pass(Duration::from_secs(3 * 60));
    assert!(rig.store.contents.directory.pages > 0);
    if format == FORMAT {
        rig.convert();
    }
    (40..BLOCKS).for_each(|block| rig.write([(block, block + NEW)]));
    rig
}

/// Starts on a disk whose stretch is ruined. No block has older data, and only those that lay there have none.
pub(super) fn start_despite(
    mut disk: Chaos,
    (file, blocks, ruin): (File, Range<u32>, Ruin),
    durable: Option<u64>,
    tuning: &Tuning,
) -> Rig {
    let place = format!("{ruin:?} in {file:?} {blocks:?}");
    let held = BTreeSet::from_iter(disk.ruin(file, blocks, ruin));
    let found = crate::recover_through(&mut disk, durable).expect(&place);
    assert!(found.doubts.unreadable_end.is_none(), "{place}");
    let store = found.start(&mut disk, tuning.clone()).expect(&place);
    for block in 0..BLOCKS {
        let value = value_in(store.contents(), &mut disk, store.contents().volume(), block);
        let is_lost = value.is_none() && held.contains(&data(block + NEW));
        assert!(is_lost || value == Some(block + NEW), "{place}: block {block} has {value:?}");
    }
    assert_eq!(store.format(), FORMAT);
    Rig::with(disk, store, tuning.clone())
}

pub(super) fn survives_every_stretch(rig: &Rig, step: usize) {
    let durable = Some(rig.store.durable_commit());
    for file in File::ALL {
        let written = rig.disk.image(file).blocks.keys().last().map_or(0, |it| it + 1);
        for (first, ruin) in
            (0..written).step_by(step).flat_map(|it| Ruin::ALL.map(|how| (it, how)))
        {
            for blocks in [stretch(first), first.saturating_sub(255)..first + 1, first..first + 2] {
                start_despite(rig.disk.clone(), (file, blocks, ruin), durable, &rig.tuning);
            }
        }
    }
}

/// The power fails the moment that the last write is durable.
#[test]
fn a_bad_stretch_at_any_place_of_any_file_costs_only_the_data_in_it() {
    let mut rig = lived_in(Tuning::tiny(), FORMAT);
    rig.kill(true);
    survives_every_stretch(&rig, 1);
}

#[test]
fn that_holds_with_the_shipped_sizes_too() {
    let mut rig = lived_in(Tuning::default(), FORMAT);
    (0..4).for_each(|_| rig.write((0..BLOCKS).map(|block| (block, block + NEW))));
    (0..BLOCKS).for_each(|block| rig.write([(block, block + NEW)]));
    rig.kill(true);
    survives_every_stretch(&rig, 97);
}

#[test]
fn a_store_starts_although_two_blocks_of_a_cell_are_bad() {
    let mut rig = lived_in(Tuning::tiny(), FORMAT);
    rig.kill(false);
    let geometry = rig.store.contents.geometry();
    let first = rig.store.contents.directory.segment_of(0).address(0, geometry).block;
    start_despite(rig.disk, (File::Map, first..first + 2, Ruin::Errors), None, &Tuning::tiny());
}

#[test]
fn a_stretch_is_reported_and_mended_so_that_the_next_may_strike_the_other_file() {
    use File::*;
    let mut rig = lived_in(Tuning::tiny(), FORMAT);
    for file in [
        Map,
        MapTwin,
        Map,
        CheckpointA,
        CheckpointB,
        CheckpointATwin,
        CheckpointBTwin,
        LogTwin,
        Blocks,
    ] {
        rig.kill(true);
        let current = crate::opening::read_superblock(&mut rig.disk).unwrap().0.checkpoint.file();
        let file = match file {
            CheckpointA | CheckpointB => current,
            CheckpointATwin | CheckpointBTwin => current.twin().unwrap(),
            _ => file,
        };
        let blocks = if file == Blocks { 0..2 } else { stretch(0) };
        rig = start_despite(rig.disk, (file, blocks, Ruin::Errors), None, &rig.tuning);
        rig.pass(2 * rig.tuning.paging.scrub_lap);
        let [damaged, mended] = rig.store.take_metadata_flaws();
        assert!(damaged > 0 && mended == damaged, "{file:?}: {mended} of {damaged}");
    }
}

#[test]
fn a_running_store_reads_writes_and_sweeps_through_a_stretch_of_any_metadata() {
    let files = File::ALL.into_iter().filter(|it| ![File::Blocks, File::Log].contains(it));
    for (file, ruin) in files.flat_map(|file| Ruin::ALL.map(|it| (file, it))) {
        for is_read_first in [false, true] {
            let mut rig = lived_in(Tuning::tiny(), FORMAT);
            rig.disk.ruin(file, stretch(0), ruin);
            let all = Vec::from_iter((0..BLOCKS).map(|it| (it, Some(it + NEW))));
            assert!(!is_read_first || rig.read(0..BLOCKS) == all);
            rig.write([(3, 3 + NEW)]);
            rig.sweep_all();
            assert_eq!(rig.read(0..BLOCKS), all);
            rig.restart();
            assert_eq!(rig.read(0..BLOCKS), all);
        }
    }
}

/// Completes one operation at a time, and not in their order. Returns whether it is done.
fn convert_for(rig: &mut Rig, steps: usize) -> bool {
    rig.store.allow_format(FORMAT);
    for _ in 0..steps {
        rig.poll();
        match rig.outstanding.len() {
            0 => rig.now += Duration::from_millis(30),
            count => rig.complete(fastrand::Rng::with_seed(rig.disk.moment).usize(..count)),
        }
        if rig.store.format() == FORMAT {
            return true;
        }
    }
    false
}

fn conversion_outlasts_power_losses() {
    let (mut formats, mut old) = (BTreeSet::new(), lived_in(Tuning::tiny(), 7));
    old.kill(false);
    for steps in 0.. {
        let mut rig = Rig::open(old.disk.clone(), Tuning::tiny());
        let is_done = convert_for(&mut rig, steps);
        rig.restart();
        formats.insert(rig.store.format());
        assert_eq!(rig.store.flaws().damaged_metadata, 0);
        assert!(convert_for(&mut rig, 2000), "it does not go on after {steps} steps");
        rig.kill(true);
        for file in [File::Map, File::CheckpointA, File::CheckpointB, File::Blocks] {
            start_despite(rig.disk.clone(), (file, stretch(0), Ruin::Zeros), None, &rig.tuning);
        }
        if is_done {
            return assert_eq!(formats, [7, FORMAT].into());
        }
    }
}

#[test]
fn a_power_loss_at_any_step_of_the_conversion_leaves_a_whole_store_of_either_format() {
    conversion_outlasts_power_losses();
}

#[test]
fn a_store_keeps_format_7_until_it_is_allowed_another_and_has_the_room() {
    let mut rig = lived_in(Tuning::tiny(), 7);
    rig.store.allow_format(7);
    rig.pass(Duration::from_secs(120));
    assert!(
        rig.store.format() == 7 && File::TWINS.iter().all(|&it| rig.disk.image(it).length == 0)
    );

    // It is not told how full the disk is, and so has to try.
    rig.disk.capacity = Some(rig.disk.allocated() + 80);
    rig.store.allow_format(FORMAT);
    rig.pass(Duration::from_secs(1));
    let wanted = rig.store.bytes_wanted_to_convert().unwrap();
    assert!(File::TWINS.iter().all(|&it| rig.disk.image(it).allocated.is_empty()));
    rig.write([(0, NEW)]);

    rig.disk.capacity = None;
    rig.store.disk_has_room_for(wanted / 2);
    rig.pass(Duration::from_secs(120));
    assert_eq!(rig.store.format(), 7);
    rig.store.disk_has_room_for(2 * wanted);
    rig.pass(Duration::from_secs(120));
    assert_eq!((rig.store.format(), rig.store.bytes_wanted_to_convert()), (FORMAT, None));
}

#[test]
fn a_cell_that_is_beyond_mending_does_not_make_the_conversion_fail_the_store() {
    let mut rig = lived_in(Tuning::tiny(), 7);
    rig.sweep_all();
    let cell = rig.store.contents.directory.segment_of(0).addresses(rig.store.contents.geometry());
    rig.disk.unreadable.extend(cell);
    rig.store.allow_format(FORMAT);
    rig.pass(Duration::from_secs(120));
    assert_eq!((rig.store.format(), rig.store.failure()), (FORMAT, None));
}

#[test]
fn a_copy_without_a_twin_file_is_a_store_of_format_7() {
    for file in File::TWINS {
        let mut rig = lived_in(Tuning::tiny(), FORMAT);
        rig.kill(false);
        rig.disk.files[file as usize] = Default::default();
        let mut rig = Rig::open(rig.disk, Tuning::tiny());
        assert_eq!(rig.store.format(), 7);
        rig.convert();
        rig.kill(true);
        survives_every_stretch(&rig, 64);
    }
}

#[test]
fn the_twins_of_a_later_time_count_for_nothing_beside_a_restore_of_format_7() {
    let mut rig = lived_in(Tuning::tiny(), 7);
    let backup = rig.disk.clone();
    rig.convert();
    rig.write([(0, 5)]);
    File::MAIN
        .map(|it| it as usize)
        .into_iter()
        .for_each(|it| rig.disk.files[it] = backup.files[it].clone());
    let mut rig = Rig::open(rig.disk, Tuning::tiny());
    assert_eq!((rig.store.format(), rig.read(0..1)), (7, vec![(0, Some(NEW))]));
    rig.disk.ruin(File::Blocks, 0..2, Ruin::Zeros);
    assert!(crate::recover(&mut rig.disk).is_err());
}

/// T106. Nothing names the last commit.
#[test]
fn a_parity_over_the_data_mends_any_one_block_of_the_last_commit() {
    let mut rig = lived_in(Tuning::tiny(), FORMAT);
    rig.store.set_data_parity(true);
    rig.write((0..3).map(|block| (block, 7)));
    rig.pass(Duration::from_secs(1));
    assert!(rig.has_room(3));
    rig.commit();
    let start = rig.store.commits.end.block;
    rig.write((0..3).map(|block| (block, block + NEW)));
    rig.kill(true);
    let sound = Rig::open(rig.disk.clone(), Tuning::tiny());
    assert_eq!(sound.store.flaws().damaged_metadata, 0);
    for position in start..rig.store.commits.end.block {
        let Address { file, block } = rig.store.contents.recent.zones.address(position).unwrap();
        for ruin in Ruin::ALL {
            let mut rig =
                start_despite(rig.disk.clone(), (file, block..block + 1, ruin), None, &rig.tuning);
            assert_eq!(rig.read(0..3), [0, 1, 2].map(|it| (it, Some(it + NEW))));
        }
    }
}

/// Has one write on its way, and completes whatever of that is for these files.
fn write_only_to(rig: &mut Rig, value: u32, is_reached: impl Fn(File) -> bool) {
    assert!(rig.has_room(1));
    rig.store.write(rig.store.contents().volume(), 0, data(value), Mark::Alone);
    rig.poll();
    let is_it = |op: &Op| matches!(*op, Op::WriteDurably { file, .. } if is_reached(file));
    while let Some(index) = rig.outstanding.iter().position(|it| is_it(&it.1)) {
        rig.complete(index);
    }
}

pub(super) fn at_rest() -> Rig {
    let mut rig = lived_in(Tuning::tiny(), FORMAT);
    rig.pass(Duration::from_secs(2));
    rig
}

fn no_commit_is_durable_without_its_echo() {
    let mut rig = at_rest();
    write_only_to(&mut rig, 5, |file| file == File::Log);
    assert!(rig.store.durable() < rig.store.ticket());
}

fn a_kept_commit_without_an_echo_outlasts_a_stretch() {
    let mut rig = at_rest();
    rig.write([(0, 5)]);
    write_only_to(&mut rig, NEW, |file| file == File::Log);
    let rig = Rig::open(rig.disk, Tuning::tiny());
    start_despite(rig.disk, (File::Log, stretch(0), Ruin::Zeros), None, &rig.tuning);
}

/// Its data is wrong at the first start, and cannot be read at the second.
fn a_dropped_commit_stays_dropped() {
    let mut rig = at_rest();
    let position = rig.store.commits.end.block + 2;
    write_only_to(&mut rig, 5, |file| file == File::LogTwin);
    let address = rig.store.contents.recent.zones.address(position).unwrap();
    let mut rig = Rig::open(rig.disk, Tuning::tiny());
    rig.disk.unreadable.insert(address);
    assert_eq!(Rig::open(rig.disk, Tuning::tiny()).read(0..1), [(0, Some(NEW))]);
}

/// The journal's disk is slow, and commits come all the time.
fn commits_wait_for_room_in_the_ring() {
    let mut tuning = Tuning::tiny();
    (tuning.paging.min_log_blocks, tuning.paging.unjournaled_blocks) = (400, 400);
    let mut rig = lived_in(tuning, FORMAT);
    for _ in 0..2 * rig.tuning.paging.echo_blocks {
        rig.store.demand_commit();
        rig.poll();
        let is_commit =
            |op: &Op| matches!(op, Op::WriteDurably { file: File::Log | File::LogTwin, .. });
        while let Some(index) = rig.outstanding.iter().position(|it| is_commit(&it.1)) {
            rig.complete(index);
        }
    }
    for first in [0, 200] {
        start_despite(
            rig.disk.clone(),
            (File::Log, stretch(first), Ruin::Zeros),
            None,
            &rig.tuning,
        );
    }
    rig.commit();
}

/// Its twins are slow.
fn nothing_relies_on_half_of_a_write() {
    let mut rig = at_rest();
    for block in (0..BLOCKS).cycle().take(300) {
        if rig.store.room(1) == crate::Room::Yes {
            rig.store.write(rig.store.contents().volume(), block, data(block + NEW), Mark::Alone);
        }
        rig.poll();
        let is_slow = |op: &Op| matches!(op, Op::Write { file, .. } if File::TWINS.contains(file));
        while let Some(index) = rig.outstanding.iter().position(|it| !is_slow(&it.1)) {
            rig.complete(index);
        }
        rig.now += Duration::from_millis(1);
    }
    for file in [File::Map, File::CheckpointA, File::CheckpointB] {
        start_despite(rig.disk.clone(), (file, stretch(0), Ruin::Zeros), None, &rig.tuning);
    }
}

#[test]
fn each_rule_of_the_twins_holds_and_breaking_it_is_noticed() {
    let stories: [(Rule, fn()); 6] = [
        (Rule::AwaitTheEcho, no_commit_is_durable_without_its_echo),
        (Rule::OverwriteOnlyJournaledEchoes, commits_wait_for_room_in_the_ring),
        (Rule::DroppedCommitsStayDropped, a_dropped_commit_stays_dropped),
        (Rule::JournalWhatAStartKeeps, a_kept_commit_without_an_echo_outlasts_a_stretch),
        (Rule::AwaitTheTwin, nothing_relies_on_half_of_a_write),
        (Rule::SwitchOnceAllIsTwinned, conversion_outlasts_power_losses),
    ];
    for (rule, story) in stories {
        story();
        BROKEN.set(Some(rule));
        let is_noticed = std::panic::catch_unwind(story).is_err();
        BROKEN.set(None);
        assert!(is_noticed, "nothing notices if {rule:?} is broken");
    }
}

#[test]
fn a_commit_with_more_changes_than_its_head_holds_outlasts_a_stretch() {
    let mut rig = at_rest();
    for round in 0..20 {
        let (key, bytes) = (crate::NoteKey(1, 1), vec![round; 9000].into());
        rig.store.log(crate::Record::Note { key, bytes });
        rig.commit();
        let (disk, durable) = (rig.disk.clone(), Some(rig.store.durable_commit()));
        let started =
            start_despite(disk, (File::Log, stretch(0), Ruin::Errors), durable, &rig.tuning);
        assert_eq!(started.store.contents().note(key), [round; 9000]);
    }
}

#[test]
fn a_copy_that_has_holes_in_its_twins_reserves_them_again() {
    let mut rig = at_rest();
    let bytes = offset_of(rig.disk.image(File::MapTwin).length);
    rig.disk.run(Op::Punch { file: File::MapTwin, offset: 0, bytes }).unwrap();
    rig.disk
        .run(Op::Punch { file: File::LogTwin, offset: offset_of(1), bytes: offset_of(48) })
        .unwrap();
    let mut rig = Rig::open(rig.disk, Tuning::tiny());
    rig.pass(Duration::from_millis(10));
    assert!(rig.disk.holes(File::LogTwin).is_empty());
    assert!(rig.disk.image(File::MapTwin).allocated == rig.disk.image(File::Map).allocated);
}
