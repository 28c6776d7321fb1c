//! Twins that are not what they should be: of another time, cut short, or right beside their main files.

use std::collections::BTreeMap;
use std::time::Duration;

use super::disk::{Chaos, Ruin};
use super::rig::Rig;
use super::stretches::{BLOCKS, NEW, at_rest, lived_in, start_despite, survives_every_stretch};
use crate::disk::{Disk, File, Op};
use crate::entry::Address;
use crate::{BLOCK_BYTES, FORMAT, STRETCH_BLOCKS, Tuning, offset_of};

fn copy(files: &[File], from: &Chaos, to: &mut Chaos) {
    files.iter().for_each(|&it| to.files[it as usize] = from.files[it as usize].clone());
}

/// It has what [`at_rest`] wrote, and is protected again once it has converted.
fn is_whole_without_its_twins(disk: Chaos) {
    let mut rig = Rig::open(disk, Tuning::tiny());
    assert_eq!(rig.read(0..BLOCKS), Vec::from_iter((0..BLOCKS).map(|it| (it, Some(it + NEW)))));
    assert_eq!(rig.store.flaws().damaged_metadata, 0);
    rig.convert();
    rig.kill(true);
    survives_every_stretch(&rig, 64);
}

/// U50. A script that knows only 0.3.0's six files has made that backup.
#[test]
fn a_backup_without_twins_is_whole_when_it_is_restored_beside_later_ones() {
    for writes in [1, 3, 20, 200] {
        let mut rig = at_rest();
        let backup = rig.disk.clone();
        rig.restart();
        (0..writes).for_each(|it| rig.write([(it % BLOCKS, 5)]));
        rig.pass(Duration::from_secs(2));
        copy(&File::MAIN, &backup, &mut rig.disk);
        is_whole_without_its_twins(rig.disk);
    }
}

#[test]
fn twins_of_an_earlier_time_are_made_anew() {
    let mut rig = at_rest();
    let backup = rig.disk.clone();
    (0..BLOCKS).for_each(|block| rig.write([(block, block + NEW)]));
    rig.sweep_all();
    copy(&File::TWINS, &backup, &mut rig.disk);
    is_whole_without_its_twins(rig.disk);
}

/// The node has been refilled since the backup.
#[test]
fn so_are_those_of_another_store() {
    let (mut rig, mut other) = (at_rest(), at_rest());
    let superblock = &mut other.store.checkpoints.superblock;
    superblock.store_id += 1;
    crate::opening::run_all(&mut other.disk, superblock.rewrite_durably(1)).unwrap();
    other.disk.ruin(File::MapTwin, 0..u32::MAX, Ruin::Rubbish);
    copy(&File::TWINS, &other.disk, &mut rig.disk);
    is_whole_without_its_twins(rig.disk);
}

/// The rig refuses a write into a hole, which a full disk would.
#[test]
fn a_twin_that_is_cut_short_is_reserved_and_filled_again() {
    let mut rig = at_rest();
    let twin = File::MapTwin;
    rig.disk.files[twin as usize] = Default::default();
    rig.disk.run(Op::Reserve { file: twin, offset: 0, bytes: 4096 }).unwrap();
    let mut rig = Rig::open(rig.disk, Tuning::tiny());
    rig.pass(2 * rig.tuning.paging.scrub_lap);
    assert!(rig.disk.image(twin).allocated == rig.disk.image(File::Map).allocated);
    rig.kill(true);
    survives_every_stretch(&rig, 64);
}

/// U51. This file system hands out its sectors in order, as ext4 and XFS do while they can.
#[test]
fn a_block_and_its_twin_lie_a_stretch_apart_as_the_files_grow() {
    let mut rig = Rig::of_format_7(20_000, Tuning::default());
    rig.convert();
    let first = rig.disk.image(File::CheckpointA).length;
    (0..100).for_each(|it| rig.write((200 * it..200 * it + 200).map(|block| (block, 1))));
    assert!(rig.disk.image(File::CheckpointA).length > first);
    let all = rig.disk.reservations.iter().flat_map(|it| it.1.clone().map(|block| (it.0, block)));
    let sectors = BTreeMap::from_iter(all.zip(0_usize..));
    for (&(file, block), sector) in &sectors {
        let Some(twin) = file.twin() else { continue };
        let distance = sector.abs_diff(sectors[&(twin, block)]);
        assert!(distance >= STRETCH_BLOCKS, "{file:?} {block} is {distance} from its twin");
    }
}

/// The file system has put the ring right after the zone in which the log ends.
#[test]
fn a_stretch_may_run_from_the_logs_free_space_into_the_ring() {
    let mut rig = lived_in(Tuning::default(), FORMAT);
    rig.kill(true);
    let (zones, end) = (&rig.store.contents.recent.zones, rig.store.commits.end.block);
    rig.disk.unreadable.extend((end + 2..end + 200).map(|it| zones.address(it).unwrap()));
    rig.disk.unreadable.insert(Address { file: File::LogTwin, block: 0 });
    start_despite(rig.disk, (File::LogTwin, 1..50, Ruin::Errors), None, &rig.tuning);
}

/// U53. A tool copies the files of a running store in the order of their names.
#[test]
fn a_copy_that_races_with_writes_is_what_a_bad_stretch_leaves_and_is_whole_without_its_twins() {
    let mut rig = at_rest();
    let (mut raced, start) = (rig.disk.clone(), rig.store.commits.end.block);
    (0..2).for_each(|block| rig.write([(block, 5)]));
    copy(&[File::LogTwin, File::Map, File::MapTwin], &rig.disk, &mut raced);

    // Here both writes were answered, and the disk has then lost those sectors.
    let mut damaged = rig.disk.clone();
    for position in start..rig.store.commits.end.block {
        let Address { file, block } = rig.store.contents.recent.zones.address(position).unwrap();
        let read = Op::Read { file, offset: offset_of(block), bytes: BLOCK_BYTES };
        let parts = vec![raced.run(read).unwrap()];
        damaged.run(Op::Write { file, offset: offset_of(block), parts }).unwrap();
    }
    for file in File::ALL {
        let bytes = raced.image(file).length as usize * BLOCK_BYTES;
        let all =
            |disk: &mut Chaos| (bytes > 0).then(|| disk.run(Op::Read { file, offset: 0, bytes }));
        assert_eq!(raced.length(file), damaged.length(file));
        assert!(all(&mut raced) == all(&mut damaged), "{file:?} tells the two apart");
    }

    // So it gives no older data unasked, and names exactly those blocks.
    let mut copied = raced.clone();
    let found = crate::recover_through(&mut copied, Some(rig.store.durable_commit())).unwrap();
    let store = found.start(&mut copied, Tuning::tiny()).unwrap();
    let found = Rig::with(copied, store, Tuning::tiny()).read(0..BLOCKS);
    assert_eq!(found, Vec::from_iter((0..BLOCKS).map(|it| (it, (it >= 2).then_some(it + NEW)))));
    copy(&File::TWINS, &Chaos::default(), &mut raced);
    is_whole_without_its_twins(raced);
}
