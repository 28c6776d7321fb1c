//! Formats 7 and 8 as they were written once. Until 8 is released, this writes its fixture again:
//!
//! ```text
//! REGENERATE=1 cargo test -p twinvol-store --lib format_8
//! ```

use std::time::Duration;

use bytes::Bytes;

use super::disk::{Chaos, Ruin};
use super::rig::Rig;
use crate::disk::{Disk, File, Op};
use crate::{BLOCK_BYTES, Mark, NoteKey, Record, Recovered, Tuning, VersionId, offset_of};

pub(super) const FIXTURES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/fixtures");

/// A fixture has each file's blocks, without their trailing zeros.
pub(super) fn unpack(name: &str) -> Chaos {
    let packed = std::fs::read(format!("{FIXTURES}/{name}.bin")).unwrap();
    let (mut disk, mut rest) = (Chaos::default(), &packed[..]);
    for file in File::ALL {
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
    postcard::to_stdvec(&File::ALL.map(|file| Vec::from_iter(blocks(file)))).unwrap()
}

/// Each kind of change, in the map, in the dump, in the journal and in the log.
fn play(format: u32) -> Rig {
    let mut rig = Rig::of_format_7(40, Tuning::tiny());
    rig.store.allow_format(format);
    let (first, short) =
        (VersionId(0), |value: u8| Bytes::from([vec![value], vec![0; BLOCK_BYTES - 1]].concat()));
    for round in 1..=24 {
        let (block, mark) =
            (u32::from(round), [Mark::Alone, Mark::Changed][usize::from(round % 2)]);
        assert!(rig.has_room(3));
        rig.store.set_data_parity(round % 2 == 0);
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
        contents.notes.of_the_owner(),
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
    opens_with_the_same_contents(unpack("format-7"), 7);
}

#[test]
fn format_8_opens_with_the_same_contents_even_without_its_checkpoints_and_its_map() {
    if std::env::var_os("REGENERATE").is_some() {
        std::fs::write(format!("{FIXTURES}/format-8.bin"), pack(&play(8).disk)).unwrap();
    }
    let mut disk = unpack("format-8");
    opens_with_the_same_contents(disk.clone(), 8);
    for file in [File::CheckpointA, File::CheckpointB, File::Map] {
        disk.ruin(file, 0..u32::MAX, Ruin::Zeros);
    }
    disk.ruin(File::Blocks, 0..2, Ruin::Zeros);
    opens_with_the_same_contents(disk, 8);
}

fn opens_with_the_same_contents(mut disk: Chaos, format: u32) {
    let mut played = play(format);
    let Recovered { contents, commits, .. } = crate::recover(&mut disk).unwrap();
    assert!(commits > 0 && contents.directory.pages > 1 && contents.recent.counts.shares > 0);
    assert_eq!(describe(&mut disk), describe(&mut played.disk));
    let mut rig = Rig::open(disk, Tuning::tiny());
    assert_eq!(rig.store.format(), format);
    rig.convert();
    rig.sweep_all();
    assert_eq!(describe(&mut rig.disk), describe(&mut played.disk));
}
