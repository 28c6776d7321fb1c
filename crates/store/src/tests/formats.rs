//! Converting formats 4 to 6, and format 7 as it was written once. Until that is released, this writes
//! its fixture again:
//!
//! ```text
//! REGENERATE=1 cargo test -p twinvol-store --lib format_7
//! ```

use std::time::Duration;

use bytes::Bytes;
use fastrand::Rng;

use super::disk::Chaos;
use super::rig::{Rig, data};
use crate::disk::{Disk, File, Op};
use crate::older::log::recovery as old;
use crate::{
    BLOCK_BYTES, Mark, NoteKey, OpenError, Record, Recovered, Room, Set, Tuning, VersionId,
    offset_of,
};

const FIXTURES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/fixtures");

/// A fixture has each file's blocks, without their trailing zeros.
fn unpack(format: u32) -> Chaos {
    let packed = std::fs::read(format!("{FIXTURES}/format-{format}.bin")).unwrap();
    let (mut disk, mut rest) = (Chaos::default(), &packed[..]);
    for file in File::PAGED {
        let blocks: Vec<Vec<u8>>;
        (blocks, rest) = postcard::take_from_bytes(rest).unwrap_or_default();
        for (block, mut bytes) in (0..).zip(blocks) {
            bytes.resize(BLOCK_BYTES, 0);
            disk.run(Op::WriteDurably {
                file,
                offset: offset_of(block),
                parts: vec![bytes.into()],
            })
            .unwrap();
        }
    }
    disk
}

fn pack(disk: &Chaos) -> Vec<u8> {
    let trim = |it: &Bytes| {
        it[..it.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1)].to_vec()
    };
    let blocks = |file| {
        (0..disk.image(file).length)
            .map(move |it| disk.image(file).blocks.get(&it).map(trim).unwrap_or_default())
    };
    postcard::to_stdvec(&File::PAGED.map(|file| Vec::from_iter(blocks(file)))).unwrap()
}

/// An aged store of format 6, with two further versions and an excerpt.
fn aged() -> Chaos {
    let (mut disk, mut rng, tuning) = (Chaos::default(), Rng::with_seed(1), Tuning::tiny());
    old::create(&mut disk, offset_of(1 << 21), (NoteKey(0, 0), "old".into()), &tuning, 7).unwrap();
    let mut store = old::recover(&mut disk).unwrap().start(&mut disk, tuning).unwrap();
    for round in 1..400 {
        let version = VersionId(rng.u64(..=u64::from(round / 150)));
        match round {
            149 | 299 => _ = store.branch(version),
            350 => _ = store.excerpt(version, (0..9).into()),
            360 => store.log(Record::Switch(VersionId(1))),
            _ if store.room(1) == Room::Yes => {
                store.write(
                    version,
                    rng.u32(..60) + (rng.u32(..2) << 20),
                    data(round),
                    Mark::Alone,
                );
            }
            _ => {}
        }
        let now = Duration::from_millis(round.into());
        while let ops = Vec::from_iter(store.poll(now))
            && !ops.is_empty()
        {
            ops.into_iter().for_each(|(id, op)| store.complete(now, id, disk.run(op)));
        }
    }
    disk
}

fn convert(disk: &mut Chaos) -> Result<Recovered, OpenError> {
    let store = old::recover(disk)?.start(disk, Tuning::tiny())?;
    crate::convert(disk, store, &Tuning::tiny(), &mut |_| {})
}

/// Whichever format `disk` has, it holds what the old store `before` does.
fn assert_same(mut before: Chaos, disk: &mut Chaos) {
    let expected = old::recover(&mut before).unwrap().contents;
    let found = match crate::recover(disk) {
        Err(OpenError::Version(4..=6)) => convert(disk),
        found => found,
    };
    let found = found.unwrap().contents;
    assert_eq!((found.volume(), found.versions()), (expected.volume(), expected.versions()));
    let (sets, notes) = expected.marks();
    assert!(
        found.sets.all().eq(sets.all().filter(|it| it.0 != Set::GivenBack))
            && found.notes == *notes
    );
    for version in found.versions() {
        assert_eq!(found.is_shrunk(version), expected.is_shrunk(version));
        assert_eq!(found.is_excerpt(version), expected.is_excerpt(version));
        let entries = expected.entries(version, crate::older::contents::ALL_BLOCKS);
        let wanted = crate::older::slots::read::read_now(&mut before, entries).0;
        let entries = found.load_now(disk, 0..u32::MAX).entries(version);
        let blocks = crate::read_now(disk, entries).0.into_iter().map(|it| (it.number, it.data));
        assert!(blocks.eq(wanted.into_iter().map(|it| (it.number, it.data))), "{version:?}");
    }
}

#[test]
fn stores_of_formats_4_to_6_convert_whole_and_can_be_overwritten() {
    for before in [unpack(4), unpack(5), unpack(6), aged()] {
        let mut disk = before.clone();
        let old = old::recover(&mut disk).unwrap().start(&mut disk, Tuning::tiny()).unwrap();
        convert(&mut disk).unwrap();
        assert!(matches!(old::recover(&mut disk), Err(OpenError::Version(7))));
        let mut rig = Rig::open(disk, Tuning::tiny());
        assert_eq!(
            (rig.store.durable_commit(), rig.store.used_bytes()),
            (old.durable_commit(), old.used_bytes())
        );

        // It must take only slots that are free.
        let scratch = rig.store.branch(rig.store.contents().volume());
        for block in 0..300 {
            assert!(rig.has_room(1));
            rig.store.write(scratch, block, data(9999), Mark::Fetched);
        }
        rig.sweep_all();
        rig.store.log(Record::Drop(scratch));
        rig.sweep_all();
        assert_eq!(rig.store.used_bytes(), old.used_bytes());
        assert_same(before, &mut rig.disk);
    }
}

#[test]
fn a_conversion_survives_a_power_loss_at_every_step() {
    let (before, mut rng) = (aged(), Rng::with_seed(2));
    let ends = |steps| {
        let mut disk = Chaos { life: Some(steps), ..before.clone() };
        let has_ended = convert(&mut disk).is_ok();
        disk.lose_power(&mut rng);
        assert_same(before.clone(), &mut Chaos { life: None, ..disk });
        has_ended
    };
    assert!((0..1000).position(ends).is_some_and(|steps| steps > 40));
}

#[test]
fn a_conversion_without_room_says_how_much_it_needs_and_leaves_the_old_store() {
    let before = aged();
    let mut disk = Chaos { capacity: Some(before.allocated() + 8), ..before.clone() };
    let Err(OpenError::NoRoomToConvert(bytes)) = convert(&mut disk) else { panic!("it had room") };
    assert_eq!(disk.allocated(), before.allocated());
    assert!(matches!(crate::recover(&mut disk), Err(OpenError::Version(6))));
    disk.capacity = Some(before.allocated() + bytes / BLOCK_BYTES as u64);
    assert_same(before, &mut disk);
}

/// Each kind of change, in the map, in the dump, in the journal and in the log.
fn play() -> Rig {
    let mut rig = Rig::new(40, Tuning::tiny());
    let (first, short) =
        (VersionId(0), |value: u8| Bytes::from([vec![value], vec![0; BLOCK_BYTES - 1]].concat()));
    for round in 1..=24 {
        let (block, mark) =
            (u32::from(round), [Mark::Alone, Mark::Changed][usize::from(round % 2)]);
        assert!(rig.has_room(3));
        rig.store.write(first, block, short(round), mark);
        rig.store.write(first, block + 1, short(round), Mark::Common);
        let newest = rig.store.contents().versions.whole().max().unwrap();
        match round % 6 {
            0 => rig.store.log(Record::Zero {
                version: newest,
                blocks: (block - 4..block - 2).into(),
                mark,
            }),
            1 => _ = rig.store.branch(first),
            2 => _ = rig.store.excerpt(first, (block..block + 3).into()),
            3 => rig.store.log(Record::Share {
                from: first,
                to: newest,
                blocks: (block - 2..block + 1).into(),
            }),
            4 => rig.store.write_lost(newest, block, 77),
            _ => rig.store.grow(40 + block),
        }
        rig.store.log(Record::Append { key: NoteKey(1, 2), bytes: vec![round].into() });
        rig.pass(Duration::from_millis(if round < 20 { 30 } else { 1 }));
    }
    rig.store.log(Record::Share { from: VersionId(1), to: first, blocks: (0..3).into() });
    rig.commit();
    rig
}

fn describe(disk: &mut Chaos) -> String {
    let contents = crate::recover(disk).unwrap().contents;
    let mut text = format!(
        "{} {:?} {:?}",
        contents.volume_blocks,
        contents.notes,
        Vec::from_iter(contents.sets.all())
    );
    for version in contents.versions() {
        let entries = contents.load_now(disk, 0..u32::MAX).entries(version);
        let values = crate::read_now(disk, entries)
            .0
            .into_iter()
            .map(|it| (it.number, it.data.map(|it| it[0])));
        text += &format!("\n{version:?} {:?}", Vec::from_iter(values));
    }
    text
}

#[test]
fn format_7_opens_with_the_same_contents() {
    let mut played = play();
    if std::env::var_os("REGENERATE").is_some() {
        std::fs::write(format!("{FIXTURES}/format-7.bin"), pack(&played.disk)).unwrap();
    }
    let mut disk = unpack(7);
    let Recovered { contents, commits, .. } = crate::recover(&mut disk).unwrap();
    assert!(commits > 0 && contents.directory.pages > 1 && contents.recent.counts.shares > 0);
    assert_eq!(describe(&mut disk), describe(&mut played.disk));
    let mut rig = Rig::open(disk, Tuning::tiny());
    rig.sweep_all();
    assert_eq!(describe(&mut rig.disk), describe(&mut played.disk));
}
