//! What the log and the sweep are for: few operations, a volume that stays in order, and bursts.

use std::time::Duration;

use super::disk::written_by;
use super::format_7::has_twins;
use super::rig::{Rig, data};
use crate::disk::{File, Op};
use crate::rules::{BROKEN, Rule};
use crate::{
    BLOCK_BYTES, MAX_VOLUME_BYTES, Mark, NoteKey, OpenError, Record, Room, Tuning, offset_of,
};

const BLOCKS: u32 = 200;

fn filled(tuning: Tuning) -> Rig {
    let mut rig = Rig::new(BLOCKS, tuning);
    rig.write((0..BLOCKS).map(|block| (block, 1)));
    rig.sweep_all();
    rig
}

fn overwrite_at_random(rig: &mut Rig) {
    for _ in 0..3 * BLOCKS {
        let block = rig.rng.u32(..BLOCKS);
        rig.write([(block, 2)]);
    }
    rig.sweep_all();
}

/// How many operations it takes to read the whole volume's data.
fn reads_for_all(rig: &mut Rig) -> usize {
    let volume = rig.store.contents().volume();
    let entries = rig.look_up(|map| Some(map.load(0..BLOCKS)?.slots(volume)));
    rig.store.read(entries);
    rig.poll();
    let bytes =
        rig.outstanding.iter().map(|it| if let Op::Read { bytes, .. } = it.1 { bytes } else { 0 });
    assert!(bytes.sum::<usize>() >= BLOCKS as usize * BLOCK_BYTES);
    rig.outstanding.len()
}

#[test]
fn a_volume_stays_in_order_when_overwritten_and_returns_to_it_after_a_snapshot() {
    let mut rig = filled(Tuning::default());
    overwrite_at_random(&mut rig);
    assert_eq!(reads_for_all(&mut rig), 1);
    let snapshot = rig.store.branch(rig.store.contents().volume());
    overwrite_at_random(&mut rig);
    assert!(reads_for_all(&mut rig) > 4);
    rig.store.log(Record::Drop(snapshot));
    rig.pass(Duration::from_secs(60));
    assert_eq!((reads_for_all(&mut rig), rig.store.used_bytes()), (1, offset_of(BLOCKS)));
}

#[test]
fn a_change_takes_one_item_however_many_snapshots_share_it_and_counts_only_between_its_own_two() {
    let mut rig = filled(Tuning::default());
    let volume = rig.store.contents().volume();
    let mut snapshots = Vec::from_iter((0..32).map(|night| {
        let snapshot = rig.store.branch(volume);
        rig.write((5 * night..5 * night + 5).map(|block| (block, 2)));
        rig.sweep_all();
        snapshot
    }));
    rig.store.log(Record::Drop(snapshots.remove(20)));
    rig.store.log(Record::Drop(snapshots.remove(0)));
    rig.pass(Duration::from_secs(60));
    let contents = rig.store.contents();
    let apart = |pair| contents.directory.segment_of(0).most_apart(pair, &contents.versions);
    assert_eq!((contents.directory.pages, contents.used_slots()), (1, u64::from(BLOCKS) + 31 * 5));
    let pairs = [[3, 4], [18, 19], [0, 29]].map(|pair| pair.map(|it| snapshots[it]));
    let pairs = [&pairs[..], &[[snapshots[28], volume], [volume, snapshots[0]]]].concat();
    assert_eq!(Vec::from_iter(pairs.iter().copied().map(apart)), [5, 10, 150, 10, 155]);
    for (pair, count) in pairs.into_iter().zip([5, 10, 150, 10, 155]) {
        assert_eq!(rig.look_up(|map| map.differences(pair, 0..BLOCKS)).len(), count);
    }
}

#[test]
fn a_scattered_volume_is_put_in_order_through_writes_and_power_losses() {
    let mut tuning = Tuning::tiny();
    (tuning.paging.breaks_borne, tuning.paging.file_slots) = (0, 1 << 20);
    let mut rig = Rig::new(BLOCKS, tuning);
    for first in 0..8 {
        rig.write((first..BLOCKS).step_by(8).map(|block| (block, block + 1)));
        rig.sweep_all();
    }
    let breaks = |rig: &Rig| -> u32 {
        rig.store.contents.directory.within(0..BLOCKS).map(|it| it.0.breaks).sum()
    };
    assert!(breaks(&rig) > BLOCKS / 2);
    for block in 0..BLOCKS {
        if block % 40 == 0 {
            rig.restart();
        }
        rig.write([(block, block + 2)]);
    }
    rig.pass(Duration::from_secs(20));
    assert!(rig.store.contents.frontier.is_none() && breaks(&rig) <= BLOCKS / 16);
    assert_eq!(rig.read(0..BLOCKS), Vec::from_iter((0..BLOCKS).map(|it| (it, Some(it + 2)))));
    assert_eq!(rig.store.used_bytes(), offset_of(BLOCKS));
}

#[test]
fn the_sweep_leaves_the_disk_to_a_checkpoint_and_catches_up_afterwards() {
    let mut rig = Rig::new(1 << 20, Tuning::default());
    rig.tuning.paging.page_bytes = 128;
    rig.restart();
    let value = data(1);
    let mut visits_in = |seconds: u32, each: usize| {
        let before = rig.store.sweep.visits_made;
        for _ in 0..100 * seconds {
            assert!(rig.has_room(each));
            for _ in 0..each {
                let (volume, block) = (rig.store.contents().volume(), rig.rng.u32(..1 << 20));
                rig.store.write(volume, block, value.clone(), Mark::Common);
            }
            rig.pass(Duration::from_millis(10));
        }
        rig.store.sweep.visits_made - before
    };
    visits_in(60, 2);
    visits_in(1, 5);
    assert_eq!(visits_in(2, 5), 0);
    assert!(visits_in(2, 2) > 1);
}

#[test]
fn a_write_with_a_cold_map_is_one_durable_write() {
    let mut rig = filled(Tuning::default());
    rig.restart();
    rig.pass(Duration::from_secs(60));
    assert_eq!(rig.store.room(1), Room::Yes);
    rig.store.write(rig.store.contents().volume(), 7, data(2), Mark::Alone);
    rig.poll();
    // In format 8 its echo goes beside it.
    let logs = &File::LOGS[..1 + usize::from(has_twins())];
    assert_eq!(rig.outstanding.len(), logs.len());
    for log in logs {
        let is_it = |op: &Op| matches!(op, Op::WriteDurably { file, .. } if file == log);
        rig.complete(rig.outstanding.iter().position(|it| is_it(&it.1)).unwrap());
    }
    assert_eq!(rig.store.durable(), rig.store.ticket());
}

#[test]
fn a_cold_read_gets_its_page_and_its_data_at_once() {
    let mut rig = filled(Tuning::default());
    rig.restart();
    rig.pass(Duration::from_secs(60));
    assert!(rig.store.map().load(7..8).is_none());
    rig.poll();
    (0..2).for_each(|_| rig.complete(0));
    let entries = rig.store.map().load(7..8).unwrap().slots(rig.store.contents().volume());
    rig.store.read(entries);
    assert_eq!(rig.store.finished_reads()[0].1[0].data, Some(data(1)));
}

#[test]
fn a_burst_goes_into_the_log_alone_and_is_swept_afterwards() {
    let mut rig = Rig::new(1 << 20, Tuning::default());
    rig.pass(Duration::from_secs(1));
    let value = data(1);
    for _ in 0..800 {
        assert_eq!(rig.store.room(20), Room::Yes);
        for _ in 0..20 {
            rig.store.write(
                rig.store.contents().volume(),
                rig.rng.u32(..1 << 20),
                value.clone(),
                Mark::Alone,
            );
        }
        rig.pass(Duration::from_millis(10));
    }
    assert_eq!(rig.store.sweep.visits_made, 0);
    assert!(rig.disk.image(File::Log).allocated.len() > 16_000);
    rig.pass(Duration::from_secs(120));
    assert_eq!(rig.store.contents.recent.counts.puts, 0);
    assert!(rig.disk.image(File::Log).allocated.len() < 2 * rig.tuning.paging.min_log_blocks);
}

/// Its log holds 16,000 blocks that the sweep has yet to move.
fn after_a_burst() -> Rig {
    let mut tuning = Tuning::default();
    tuning.paging.visit_moves = 1000;
    let mut rig = Rig::new(1 << 20, tuning);
    (0..80).for_each(|lot| rig.write((0..200).map(|it| (200 * lot + it, 1))));
    assert!(rig.store.contents.recent.counts.puts >= 15_000);
    rig
}

/// Completes everything but the reads, so that the sweep does not get on.
fn hold_reads(rig: &mut Rig) {
    for _ in 0..4 {
        rig.poll();
        while let Some(at) = rig.outstanding.iter().position(|it| !matches!(it.1, Op::Read { .. }))
        {
            rig.complete(at);
        }
    }
}

#[test]
fn writes_do_not_wait_for_the_sweep_after_a_restart_with_a_long_log() {
    let mut rig = after_a_burst();
    rig.restart();
    for block in 0..3000 {
        assert_eq!(rig.store.room(1), Room::Yes, "write {block} has to wait for the sweep");
        rig.store.write(rig.store.contents().volume(), block, data(2), Mark::Alone);
        hold_reads(&mut rig);
        rig.now += Duration::from_micros(100);
    }
}

#[test]
fn a_log_gives_no_room_back_that_writes_need_while_a_slow_sweep_catches_up() {
    let mut rig = after_a_burst();
    let length = |rig: &Rig| rig.store.contents.reserved[File::Log].len();
    let longest = length(&rig);
    for _ in 0..2000 {
        hold_reads(&mut rig);
        assert!(length(&rig) >= longest || !rig.store.sweep.pace.is_pressed());
        if !rig.outstanding.is_empty() {
            rig.complete(0);
        }
        rig.now += Duration::from_millis(200);
    }
    assert!(length(&rig) < longest / 4);
}

#[test]
fn a_fetch_goes_through_the_log_while_the_sweep_settles_none_of_its_deposits() {
    let mut rig = after_a_burst();
    let replica = rig.store.branch(rig.store.contents().volume());
    let (set, blocks) = (crate::Set::Missing(replica), (0..20_000).into());
    rig.store.log(Record::Edit { set, op: crate::SetOp::Union, blocks });
    assert!(rig.has_room(1) && rig.store.prefers_deposit(replica, 0));
    rig.store.deposit(replica, vec![(0, data(2))]);
    for _ in 0..3 {
        hold_reads(&mut rig);
        rig.now += Duration::from_secs(1);
    }
    assert!(!rig.store.prefers_deposit(replica, 1));
    assert_eq!(rig.wait_for(|store| store.settle_deposits()), (replica, (0..1).into()));
    rig.poll();
    assert!(rig.store.prefers_deposit(replica, 1));
}

/// Settling leaves the slot to the volume alone, whose newer data could then be put there.
#[test]
fn a_crash_finds_the_block_that_a_deposit_was_displacing() {
    let mut rig = filled(Tuning::tiny());
    let replica = rig.store.branch(rig.store.contents().volume());
    let (set, blocks) = (crate::Set::Missing(replica), (0..1).into());
    rig.store.log(Record::Edit { set, op: crate::SetOp::Union, blocks });
    assert!(rig.has_room(1));
    rig.store.deposit(replica, vec![(0, data(2))]);
    rig.pass(Duration::from_millis(500));
    rig.write([(0, 3)]);
    rig.pass(Duration::from_millis(400));

    assert_eq!(rig.store.settle_deposits(), Some((replica, (0..1).into())));
    for _ in 0..100 {
        rig.store.sweep.pace.credit = f64::MAX;
        rig.poll();
        let is_commit = |op: &Op| matches!(written_by(op), Some((File::Log | File::LogTwin, _)));
        while let Some(index) = rig.outstanding.iter().position(|it| !is_commit(&it.1)) {
            rig.complete(index);
        }
    }
    rig.outstanding.clear();
    rig.restart();
    let view = rig.store.contents().load_now(&mut rig.disk, 0..1);
    let found = crate::read_now(&mut rig.disk, view.entries(replica)).0;
    assert!(found[0].data.as_ref().expect("it has been overwritten") == &data(1));
}

#[test]
#[should_panic = "it has been overwritten"]
fn a_visit_to_what_is_not_settled_is_noticed() {
    BROKEN.set(Some(Rule::VisitOnlyWhatIsSettled));
    a_crash_finds_the_block_that_a_deposit_was_displacing();
}

#[test]
fn a_log_at_its_limit_holds_writes_back_and_grows_no_further() {
    let mut tuning = Tuning::tiny();
    tuning.paging.max_log_blocks = 200;
    let mut rig = filled(tuning);
    for _ in 0..2000 {
        let block = rig.rng.u32(..BLOCKS - 8);
        rig.write((block..block + 8).map(|it| (it, 3)));
        assert!(rig.disk.image(File::Log).allocated.len() < 240);
    }
    assert!(!rig.store.is_short_of_space());
}

#[test]
fn a_block_with_more_versions_than_a_page_holds_keeps_them_all() {
    let mut rig = Rig::new(BLOCKS, Tuning::tiny());
    let mut excerpt = |value| {
        rig.write([(4, value), (5, value)]);
        (rig.store.excerpt(rig.store.contents().volume(), (5..7).into()), value)
    };
    let excerpts = Vec::from_iter((1..700).map(&mut excerpt));
    rig.sweep_all();
    rig.restart();
    assert!(rig.store.contents.directory.keys(5..6).count() > 1);
    for (version, value) in excerpts {
        let values = [4, 5, 6]
            .map(|it| super::rig::value_in(rig.store.contents(), &mut rig.disk, version, it));
        assert_eq!(values, [0, value, 0].map(Some));
    }
}

#[test]
fn the_largest_volume_works_to_its_last_block_and_a_larger_one_is_refused() {
    let last = u32::try_from(MAX_VOLUME_BYTES / BLOCK_BYTES as u64).unwrap() - 1;
    let mut rig = Rig::new(last + 1, Tuning::tiny());
    let version = rig.store.contents().volume();
    rig.store.log(Record::Zero { version, blocks: (0..last + 1).into(), mark: Mark::Common });
    assert_eq!(rig.store.contents.recent.counts.runs, 1, "memory does not go by the volume's size");
    rig.write([(0, 1), (1 << 31, 2), (last, 3)]);
    for _ in 0..2 {
        rig.restart();
        assert_eq!(rig.read(0..last + 1), [(0, Some(1)), (1 << 31, Some(2)), (last, Some(3))]);
        rig.sweep_all();
    }
    let note = (NoteKey(0, 0), "".into());
    let larger = crate::create(&mut rig.disk, offset_of(last + 2), note, &rig.tuning, 1);
    assert!(matches!(larger, Err(OpenError::Size)));
}

#[test]
fn a_volume_that_has_grown_keeps_its_new_size_and_blocks() {
    let mut rig = filled(Tuning::tiny());
    rig.store.grow(2 * BLOCKS);
    rig.write([(2 * BLOCKS - 1, 9)]);
    for _ in 0..2 {
        rig.restart();
        assert_eq!(crate::recover(&mut rig.disk).unwrap().volume_blocks(), 2 * BLOCKS);
        assert_eq!(
            rig.read(BLOCKS - 1..2 * BLOCKS),
            [(BLOCKS - 1, Some(1)), (2 * BLOCKS - 1, Some(9))]
        );
        rig.sweep_all();
    }
}
