//! Full disks, and giving space back.

use std::time::Duration;

use super::format_7::has_twins;
use super::rig::{Rig, data};
use crate::disk::{Disk, File, Op};
use crate::{Mark, Record, Room, Tuning, offset_of};

fn trim(rig: &mut Rig, blocks: impl Into<crate::BlockSet>) {
    let version = rig.store.contents().volume();
    rig.store.log(Record::Zero { version, blocks: blocks.into(), mark: Mark::Common });
    rig.commit();
}

/// Returns how many blocks it has taken. Block `n` has the value `n + 1`.
fn fill_the_disk(rig: &mut Rig) -> u32 {
    rig.disk.capacity = Some(rig.disk.allocated() + 600);
    let mut blocks = 0;
    while rig.has_room(1) {
        rig.write([(blocks, blocks + 1)]);
        blocks += 1;
    }
    blocks
}

#[test]
fn a_full_disk_empties_its_log_and_takes_writes_again_after_a_trim() {
    for cannot_punch in [false, true] {
        let mut rig = Rig::new(1000, Tuning::tiny());
        rig.disk.cannot_punch = cannot_punch;
        rig.store.disk_has_room_for(offset_of(600));
        let (blocks, least) = (fill_the_disk(&mut rig), if has_twins() { 250 } else { 300 });
        assert!(
            blocks > least && rig.store.is_short_of_space() && rig.store.lacks_room_for(1),
            "{blocks}"
        );
        assert_eq!(rig.store.contents.recent.counts.puts, 0);

        rig.restart();
        assert!(!rig.has_room(1));
        trim(&mut rig, 0..40);
        (0..1000).for_each(|round| rig.write([(40 + round % 100, 41 + round % 100)]));
        rig.restart();
        assert_eq!(rig.read(0..1000), Vec::from_iter((40..blocks).map(|it| (it, Some(it + 1)))));
    }
}

/// T45. A full XFS refuses to punch, and to reserve even what a file has already.
#[test]
fn room_that_the_file_system_will_not_take_back_stays_in_use() {
    let mut rig = Rig::new(1000, Tuning::tiny());
    rig.store.disk_has_room_for(offset_of(600));
    let blocks = fill_the_disk(&mut rig);
    rig.disk.cannot_punch = true;
    rig.store.disk_has_room_for(0);
    trim(&mut rig, 0..blocks);
    for _ in 0..3 {
        rig.pass(Duration::from_secs(70));
        rig.restart();
        rig.store.disk_has_room_for(0);
    }
    let free = rig.store.contents.free.slots();
    assert!(free + 10 > blocks.into(), "{free} of {blocks} are left");
}

/// T152. The slots then have to give way.
#[test]
fn that_room_stays_too_while_the_log_lacks_some() {
    let mut rig = Rig::new(1 << 30, Tuning { growth_blocks: 1000, ..Tuning::tiny() });
    (0..3000).for_each(|block| rig.write([(block, 1)]));
    rig.pass(Duration::from_secs(70));
    (rig.disk.capacity, rig.disk.cannot_punch) = (Some(rig.disk.allocated()), true);
    rig.store.disk_has_room_for(0);
    let slots = rig.store.contents.reserved.slots();
    assert!(!rig.has_room(400));
    trim(&mut rig, 0..3000);
    rig.pass(Duration::from_secs(70));
    assert!(rig.store.contents.reserved.slots() + 10 > slots);
}

#[test]
fn a_full_disk_with_slots_to_spare_takes_no_block_that_its_map_has_no_room_for() {
    let mut rig = Rig::new(1 << 30, Tuning { growth_blocks: 4000, ..Tuning::tiny() });
    rig.pass(Duration::from_secs(1));
    (rig.disk.capacity, rig.disk.cannot_punch) = (Some(rig.disk.allocated()), true);
    let mut blocks = 0;
    while rig.has_room(1) {
        rig.write([(blocks << 10, blocks + 1)]);
        blocks += 1;
    }
    assert!((1..2000).contains(&blocks), "{blocks}");
    assert_eq!(rig.store.contents.recent.counts.puts, 0);
}

#[test]
fn dropping_a_version_on_a_full_disk_frees_what_a_trim_could_not() {
    let mut rig = Rig::new(1000, Tuning::tiny());
    let blocks = fill_the_disk(&mut rig);
    let copy = rig.store.branch(rig.store.contents().volume());
    trim(&mut rig, 0..blocks);
    assert!(!rig.has_room(20));
    rig.store.log(Record::Drop(copy));
    rig.write((0..20).map(|block| (block, 7)));
    rig.pass(Duration::from_secs(2));
    assert!(rig.store.used_bytes() == offset_of(20) && !rig.store.is_short_of_space());
}

#[test]
fn blocks_of_zeros_that_were_given_their_space_can_be_overwritten_on_a_full_disk() {
    let mut rig = Rig::new(1000, Tuning::tiny());
    for block in 0..500 {
        assert!(rig.has_room(1));
        rig.store.write_to_slot(rig.store.contents().volume(), block, data(0), Mark::Alone);
    }
    rig.sweep_all();
    rig.disk.capacity = Some(rig.disk.allocated());
    (0..500).for_each(|block| rig.write([(block, block + 1)]));
    assert_eq!(rig.read(0..1000), Vec::from_iter((0..500).map(|it| (it, Some(it + 1)))));
    assert!(!rig.has_room(200));
}

#[test]
fn within_a_minute_of_a_trim_its_space_is_back_in_the_file_system() {
    const BLOCKS: u32 = 1 << 15;
    let mut rig = Rig::new(BLOCKS, Tuning { min_journal_bytes: 2 << 20, ..Tuning::default() });
    rig.pass(Duration::from_secs(1));
    let (empty, value) = (rig.disk.allocated(), data(1));
    for block in 0..BLOCKS {
        assert!(rig.has_room(1));
        rig.store.write(rig.store.contents().volume(), block, value.clone(), Mark::Common);
    }
    rig.pass(Duration::from_secs(15));
    assert!(rig.disk.image(File::Blocks).blocks.len() > BLOCKS as usize);
    trim(&mut rig, 0..BLOCKS);
    rig.pass(Duration::from_secs(60));
    let kept = rig.disk.image(File::Blocks).allocated.len();
    assert!(kept <= 3 * u64::from(rig.tuning.growth_blocks), "{kept}");
    rig.pass(Duration::from_secs(60));
    assert!(rig.disk.allocated() < 2 * empty, "{} against {empty}", rig.disk.allocated());
    assert_eq!(rig.store.contents.directory.len(), 1);
    assert!(rig.pass(Duration::from_secs(3600)) < 3, "an idle store sleeps");
}

#[test]
fn the_holes_of_a_copy_are_reserved_again() {
    let mut rig = Rig::new(100, Tuning::tiny());
    (0..50).for_each(|block| rig.write([(block, 1)]));
    rig.pass(Duration::from_secs(2));
    let (mut copy, allocated) = (rig.disk.clone(), rig.disk.allocated());
    for file in File::ALL {
        let image = rig.disk.image(file);
        for block in image
            .allocated
            .iter()
            .filter(|it| image.blocks.get(it).is_none_or(|it| crate::is_zero(it)))
        {
            copy.run(Op::Punch { file, offset: offset_of(block), bytes: offset_of(1) }).unwrap();
        }
    }
    assert!(copy.allocated() + 50 < allocated);
    let mut rig = Rig::open(copy, Tuning::tiny());
    rig.pass(Duration::from_secs(2));
    assert_eq!(rig.disk.allocated(), allocated);
}

#[test]
fn a_write_gets_its_slots_before_a_long_hole_is_all_reserved_again() {
    const HOLE: std::ops::Range<u32> = 1 << 20..2 << 20;
    let mut rig = Rig::new(1 << 20, Tuning::default());
    rig.pass(Duration::from_secs(1));
    let (file, offset) = (File::Blocks, offset_of(HOLE.end));
    rig.disk.run(Op::Reserve { file, offset, bytes: offset_of(1) }).unwrap();
    rig.store.space.refill(file, offset_of(HOLE.start)..offset);
    rig.poll();
    let refilled = |rig: &Rig| rig.disk.image(file).allocated.count(HOLE);
    assert!(rig.has_room(4000) && refilled(&rig) < HOLE.len() as u64);
    rig.pass(Duration::from_secs(1));
    assert_eq!(refilled(&rig), HOLE.len() as u64);
}

#[test]
fn a_write_now_and_then_neither_grows_the_log_nor_punches_it() {
    let mut rig = Rig::new(100, Tuning::default());
    let before = rig.disk.image(File::Log).allocated.clone();
    for block in 0..20 {
        rig.write([(block, 1)]);
        for seconds in [1, 200] {
            rig.pass(Duration::from_secs(seconds));
            assert_eq!(rig.disk.image(File::Log).allocated, before);
        }
    }
}

#[test]
fn a_store_sleeps_while_a_large_record_waits_for_room_in_the_log() {
    let mut rig = Rig::new(100, Tuning::tiny());
    rig.write([(0, 1)]);
    rig.disk.capacity = Some(0);
    rig.store.log(Record::Note { key: crate::NoteKey(7, 7), bytes: vec![1; 1 << 20].into() });
    assert!(rig.pass(Duration::from_secs(5)) < 1000);
    assert!(rig.store.blocked_by().is_some());
    rig.disk.capacity = None;
    rig.commit();
}

#[test]
fn no_write_waits_for_slots_while_a_large_visit_has_taken_its_own() {
    let (mut rig, value) = (Rig::new(1 << 30, Tuning::default()), data(1));
    let volume = rig.store.contents().volume();
    rig.pass(Duration::from_secs(1));
    while rig.store.contents.used_slots() < 10_000 {
        assert!(rig.has_room(50));
        for _ in 0..50 {
            rig.store.write(volume, rig.rng.u32(..1 << 30), value.clone(), Mark::Common);
        }
        rig.now += Duration::from_millis(10);
        // The loop has many turns while the disk does one thing.
        for _ in 0..4 {
            (0..64).for_each(|_| rig.poll());
            assert_eq!(rig.store.room(1), Room::Yes, "after {:?}", rig.now);
            rig.pass(Duration::ZERO);
        }
    }
}

#[test]
fn a_long_write_keeps_its_slots_from_one_piece_to_the_next() {
    let mut rig = Rig::new(1 << 20, Tuning::default());
    assert!(rig.has_room(8192));
    let reserved = rig.disk.image(File::Blocks).allocated.len();
    rig.write((0..64).map(|block| (block, 1)));
    rig.pass(Duration::from_secs(1));
    assert!(rig.disk.image(File::Blocks).allocated.len() >= reserved);
    rig.pass(Duration::from_secs(40));
    assert!(rig.disk.image(File::Blocks).allocated.len() < reserved);
}

#[test]
fn deposits_take_little_more_than_they_need_of_a_disk_that_has_little_left() {
    const BLOCKS: u32 = 16_384;
    let mut rig = Rig::new(BLOCKS, Tuning::default());
    let replica = rig.store.branch(rig.store.contents().volume());
    let (set, blocks) = (crate::Set::Missing(replica), (0..BLOCKS).into());
    rig.store.log(Record::Edit { set, op: crate::SetOp::Union, blocks });
    rig.store.disk_has_room_for(100 << 20);
    let (block, step) = (data(2), rig.tuning.growth_blocks);
    for first in (0..BLOCKS).step_by(256) {
        assert!(rig.has_room(256));
        let blocks = (first..first + 256).map(|it| (it, block.clone())).collect();
        let id = rig.store.deposit(replica, blocks);
        rig.wait_for(|store| store.has_taken(id).then_some(()));
        assert!(rig.disk.image(File::Blocks).allocated.len() < u64::from(first + 2 * step));
    }
}

#[test]
fn the_blocks_that_very_many_trims_set_apart_are_counted_before_the_sweep() {
    let mut rig = Rig::new(1 << 16, Tuning::default());
    rig.write((0..1000).map(|block| (block, 1)));
    let copy = rig.store.branch(rig.store.contents().volume());
    trim(&mut rig, crate::BlockSet::from_iter((0..1 << 16).step_by(2)));
    assert!((500..=1000).contains(&rig.store.contents().most_apart_from_volume(copy)));
}

/// Q96. Without a free cell for each segment, the log takes only a few writes at a time.
#[test]
fn a_disk_that_has_been_full_takes_as_many_writes_at_once_as_it_has_slots_for() {
    let mut rig = Rig::new(1 << 16, Tuning { growth_blocks: 128, ..Tuning::tiny() });
    rig.disk.capacity = Some(rig.disk.allocated() + 3000);
    let mut blocks = 0;
    while rig.has_room(1) {
        rig.write([(blocks, 1)]);
        blocks += 1;
    }
    trim(&mut rig, crate::BlockSet::from_iter((0..blocks).step_by(8).take(100)));
    rig.pass(Duration::from_secs(2));
    assert!(rig.has_room(40));
}

/// Q96.
#[test]
fn idle_slots_give_way_to_a_map_that_has_no_room() {
    let mut rig = Rig::new(1 << 30, Tuning { growth_blocks: 1000, ..Tuning::tiny() });
    rig.pass(Duration::from_secs(1));
    rig.disk.capacity = Some(rig.disk.allocated());
    let mut blocks = 0;
    while rig.has_room(1) {
        rig.write([(blocks << 10, 1)]);
        blocks += 1;
    }
    let idle = rig.store.contents.free.slots();
    assert!(idle < 100, "it refuses a write after {blocks}, with {idle} idle slots");
}

/// Q333. Only one of the map and its twin may get a step, or only a part of it.
#[test]
fn the_map_keeps_nothing_of_a_step_that_it_was_refused_and_did_not_need() {
    for room in (100..400).step_by(7) {
        let mut rig = Rig::new(1000, Tuning::tiny());
        rig.disk.capacity = Some(rig.disk.allocated() + room);
        let mut blocks = 0;
        while rig.has_room(1) {
            rig.write([(blocks, 1)]);
            blocks += 1;
        }
        rig.pass(Duration::from_secs(2));
        if !rig.store.space.is_refused(File::Map) {
            let contents = &rig.store.contents;
            let cell = u64::from(contents.geometry().cell_blocks);
            let most = [File::Map, File::MapTwin].map(|it| rig.disk.image(it).allocated.len());
            // Such a step has at least four cells. Of a smaller one that it needed, it keeps what it got.
            let with_step = (contents.reserved[File::Map].len() + 4) * cell;
            assert!(most.iter().all(|&it| it < with_step), "{room}: {most:?} of {with_step}");
        }
    }
}
