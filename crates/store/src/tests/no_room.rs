//! Writes, syncs and reservations that find no room, although theirs was reserved.

use std::collections::BTreeSet;
use std::time::Duration;

use super::disk::written_by;
use super::format_7::has_twins;
use super::rig::{Rig, data, value_in};
use crate::disk::{File, Op};
use crate::{Mark, Record, Room, Tuning};

/// Enough to grow each file, sweep, and make a dump.
const WRITES: u32 = 70;
const BLOCKS: u32 = 20;

fn write_if_there_is_room(rig: &mut Rig, value: u32) -> Room {
    let room = rig.store.room(1);
    if room == Room::Yes {
        rig.store.write(rig.store.contents().volume(), value % BLOCKS, data(value), Mark::Alone);
    }
    room
}

/// Lets a millisecond pass. An operation for which `is_refused` has no answer stays outstanding.
fn turn(rig: &mut Rig, mut is_refused: impl FnMut(&Op) -> Option<bool>) {
    rig.now += Duration::from_millis(1);
    rig.poll();
    for index in (0..rig.outstanding.len()).rev() {
        if let Some(is_refused) = is_refused(&rig.outstanding[index].1) {
            rig.refused_percent = if is_refused { 100 } else { 0 };
            rig.complete(index);
        }
    }
}

/// Plays with the files of the journal and of the next dump, and then with their twins.
fn with_either_copy(play: fn(Rig, [File; 2])) {
    for is_twin in [false, true].into_iter().filter(|&it| !it || has_twins()) {
        let rig = Rig::new(BLOCKS, Tuning::tiny());
        let files = rig.checkpoint_files().map(|it| if is_twin { it.twin().unwrap() } else { it });
        play(rig, files);
    }
}

/// Refuses the operations with these numbers, and tries a power loss after every acknowledgement.
/// Returns how many operations there were, and adds what was refused to `seen`.
fn write_through(refused: &[u32], seen: &mut BTreeSet<(&'static str, File)>) -> u32 {
    let mut rig = Rig::new(BLOCKS, Tuning::tiny());
    let (mut operations, mut expected) = (0, vec![Some(0); BLOCKS as usize]);
    for value in 1..=WRITES {
        let (give_up, mut is_written) = (rig.now + Duration::from_secs(10), false);
        while !is_written || rig.store.durable() < rig.store.ticket() {
            assert!(rig.now < give_up && rig.store.failure().is_none(), "stuck after {refused:?}");
            is_written = is_written || write_if_there_is_room(&mut rig, value) == Room::Yes;
            rig.now += Duration::from_millis(2);
            turn(&mut rig, |op| {
                let kind = match *op {
                    Op::Read { .. } => return Some(false),
                    Op::Write { file, .. } => ("write", file),
                    Op::WriteDurably { file, .. } => ("durable write", file),
                    Op::Sync { file } => ("sync", file),
                    Op::Reserve { file, .. } | Op::Refill { file, .. } => ("reservation", file),
                    Op::Punch { file, .. } => ("hole", file),
                };
                let is_refused = refused.contains(&operations);
                operations += 1;
                seen.extend(is_refused.then_some(kind));
                Some(is_refused)
            });
        }
        expected[(value % BLOCKS) as usize] = Some(value);
        let mut disk = rig.disk.clone();
        disk.lose_power(&mut rig.rng);
        let found = crate::recover(&mut disk).unwrap().contents;
        let values = (0..BLOCKS).map(|block| value_in(&found, &mut disk, found.volume(), block));
        assert_eq!(Vec::from_iter(values), expected, "after {refused:?}");
    }
    operations
}

#[test]
fn whichever_operation_finds_no_room_the_store_goes_on_and_loses_nothing() {
    let mut seen = BTreeSet::new();
    for first in 0..write_through(&[], &mut seen) {
        write_through(&[first], &mut seen);
        // The second refusal often meets the second attempt.
        write_through(&[first, first + 1 + first % 4], &mut seen);
    }
    let files = [File::Blocks, File::Log, File::Map, File::CheckpointA, File::CheckpointB];
    for (kind, count) in [("durable write", 2), ("reservation", 3), ("write", 5), ("sync", 5)] {
        for &file in &files[..count] {
            let twin = file.twin().or((kind == "durable write").then_some(File::LogTwin));
            for file in twin.filter(|_| has_twins()).into_iter().chain([file]) {
                assert!(
                    seen.contains(&(kind, file)),
                    "no {kind} of {file:?} was refused: {seen:?}"
                );
            }
        }
    }
}

#[test]
fn a_dump_whose_sync_finds_no_room_is_not_made_again_at_once() {
    with_either_copy(|mut rig, files| {
        let mut refusals = 0;
        for value in 1..=3000 {
            write_if_there_is_room(&mut rig, value);
            turn(&mut rig, |op| {
                let is_refused = matches!(op, Op::Sync { file } if files.contains(file));
                refusals += u32::from(is_refused);
                Some(is_refused)
            });
        }
        // In these three seconds: the journal four times a second, and a dump once.
        assert_eq!(refusals, 3 * (4 + 1));
    });
}

#[test]
fn writes_wait_for_the_dump_that_replaces_a_full_journal_and_then_go_on() {
    with_either_copy(|mut rig, [journal, dump]| {
        let (mut last_write, mut refusals) = (0, 0);
        for millis in 1..=3000 {
            match write_if_there_is_room(&mut rig, millis) {
                Room::Yes => last_write = millis,
                room => assert!(
                    room == Room::Later && millis < last_write.max(2000) + 300,
                    "at {millis} ms"
                ),
            }
            let is_first_journal = rig.store.totals().dumps == 0;
            turn(&mut rig, |op| match *op {
                Op::Write { file, .. } if file == dump && millis < 2000 => None,
                Op::Write { file, .. } if file == journal && is_first_journal => {
                    refusals += 1;
                    Some(true)
                }
                _ => Some(false),
            });
        }
        assert!(refusals > 0 && rig.store.totals().dumps > 0);
    });
}

/// A small append may fit where a dump does not, and a large dump outlasts the journal's pause.
#[test]
fn a_slow_dump_that_finds_no_room_pauses_though_the_journal_finds_some() {
    with_either_copy(|mut rig, [_, dump]| {
        let (mut last_refusal, mut pauses) = (None, Vec::new());
        for millis in 1..=10_000 {
            write_if_there_is_room(&mut rig, millis);
            // The journal stays in the first file, since no dump succeeds.
            turn(&mut rig, |op| match *op {
                Op::Write { file, .. } if file == dump => {
                    pauses.extend(last_refusal.take().map(|refused| millis - refused));
                    (millis % 300 == 0).then_some(false)
                }
                Op::Sync { file } if file == dump => {
                    last_refusal = Some(millis);
                    Some(true)
                }
                _ => Some(false),
            });
        }
        assert!(pauses.len() > 2 && pauses.iter().all(|&it| it >= 1000), "{pauses:?}");
    });
}

#[test]
fn a_checkpoint_stays_within_its_reserve_however_many_copies_there_are() {
    let mut rig = Rig::new(1 << 15, Tuning { min_journal_bytes: 64 << 10, ..Tuning::default() });
    let (version, value) = (rig.store.contents().volume(), data(1));
    let write = |rig: &mut Rig, blocks: std::ops::Range<u32>| {
        for block in blocks {
            while rig.store.room(1) != Room::Yes
                || (block % 64 == 0 && rig.store.durable() < rig.store.ticket())
            {
                assert!(rig.now < Duration::from_secs(600), "it is stuck");
                let lengths = File::ALL.map(|file| rig.disk.image(file).length);
                turn(rig, |op| {
                    let fits = |(file, blocks): (File, std::ops::Range<u32>)| {
                        blocks.end <= lengths[file as usize]
                    };
                    assert!(written_by(op).is_none_or(fits), "it outgrew it");
                    Some(false)
                });
            }
            rig.store.write(version, block, value.clone(), Mark::Common);
        }
    };
    write(&mut rig, 0..8192);
    (0..16).for_each(|_| _ = rig.store.branch(version));
    for first in (0..8192).step_by(64) {
        let blocks = (first..first + 64).into();
        rig.store.log(Record::Zero { version, blocks, mark: Mark::Common });
        write(&mut rig, 10_000..10_001);
    }
    let dumps = rig.store.totals().dumps;
    while rig.store.totals().dumps < dumps + 3 {
        write(&mut rig, 10_000..18_192);
    }
}

#[test]
fn copies_get_room_for_their_entries_from_free_slots_wherever_a_crash_falls() {
    for crash_after in (0..12).chain([100, 1000]) {
        let mut rig = Rig::new(2000, Tuning::default());
        let version = rig.store.contents().volume();
        let write = |rig: &mut Rig, blocks: u32, value| {
            (0..blocks).step_by(10).for_each(|at| rig.write((at..at + 10).map(|it| (it, value))));
        };
        write(&mut rig, 2000, 1);
        rig.pass(Duration::from_secs(200));
        rig.disk.capacity = Some(rig.disk.allocated());
        rig.store.log(Record::Zero { version, blocks: (0..2000).into(), mark: Mark::Common });
        (0..16).for_each(|_| _ = rig.store.branch(version));
        rig.commit();
        (0..crash_after).for_each(|_| turn(&mut rig, |_| Some(false)));
        rig.restart();
        (1..=6).for_each(|value| write(&mut rig, 1500, value));
        rig.restart();
        assert_eq!(rig.read(0..2000), Vec::from_iter((0..1500).map(|it| (it, Some(6)))));
    }
}
