//! Formats 4 to 6, as they were written once. Every later build must open them and find the same.
//!
//! Once a format is released, a change to it needs a new `VERSION`, and a new fixture beside this
//! one. Until then, this writes the store's fixture and the mirror's again:
//!
//! ```text
//! REGENERATE=1 cargo test -p twinvol-store -p twinvol-mirror --lib golden
//! ```

use super::bench::{Bench, FIRST, MemoryDisk, VOLUME_BLOCKS};
use crate::older::Contents;
use crate::{BLOCK_BYTES, Mark, NoteKey, OpenError, Record, Set, SetOp, VersionId};

const FIXTURES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/fixtures");
const LAST: u32 = VOLUME_BLOCKS - 1;

/// Each file's blocks, without their trailing zeros.
type Packed = [Vec<Vec<u8>>; 3];

fn pack(disk: &MemoryDisk) -> Packed {
    let trim = |block: &[u8]| {
        block[..block.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1)].to_vec()
    };
    disk.0.each_ref().map(|file| file.chunks(BLOCK_BYTES).map(trim).collect())
}

fn unpack(fixture: &str) -> MemoryDisk {
    let packed: Packed =
        postcard::from_bytes(&std::fs::read(format!("{FIXTURES}/{fixture}")).unwrap()).unwrap();
    let pad = |block: Vec<u8>| block.into_iter().chain(std::iter::repeat(0)).take(BLOCK_BYTES);
    MemoryDisk(packed.map(|file| file.into_iter().flat_map(pad).collect()))
}

fn sets(version: VersionId) -> [Set; 6] {
    use Set::*;
    [Changed(version), Missing(version), Unknown(version), Lost(version), Unsent, Staged]
}

/// Leaves something in a dump, its journal and the ring, with every kind of record among the
/// latter two, but for `Clear`.
fn play() -> Bench {
    let mut bench = Bench::new();
    [0, 1, 2, 3, 4, LAST].into_iter().for_each(|block| bench.write(block, 1));
    let copy = bench.store.branch(FIRST);
    bench.store.excerpt(FIRST, (1..3).into());
    for (set, block) in sets(copy).into_iter().zip(10..) {
        let blocks = [block, block + 1000].into_iter().collect();
        bench.store.log(Record::Edit { set, op: SetOp::Union, blocks });
    }
    bench.write_to(FIRST, 1, 2, Mark::Common);
    bench.write(6, 2);
    while bench.disk.superblock().checkpoint.number == 0 {
        bench.write(0, 3);
    }

    let [replica, dropped] = [(); 2].map(|()| bench.store.branch(FIRST));
    bench.write_to(replica, 2, 4, Mark::Changed);
    bench.write_to(copy, 20, 5, Mark::Fetched);
    bench.store.write_lost(replica, 21, 99);
    bench.store.excerpt(replica, (2..4).into());
    for record in [
        Record::Drop(dropped),
        Record::Zero { version: replica, blocks: (3..9).into(), mark: Mark::Alone },
        Record::Share { from: FIRST, to: replica, blocks: (6..7).into() },
        Record::Switch(replica),
        Record::Edit { set: Set::Changed(FIRST), op: SetOp::Subtract, blocks: (0..4).into() },
        Record::ShrinkWithin { version: FIRST, blocks: 0..VOLUME_BLOCKS },
        Record::MarkDifferences { of: copy, from: replica },
        Record::Combine { set: Set::Staged, op: SetOp::Assign, with: Set::Unsent },
        Record::Edit { set: Set::Unsent, op: SetOp::Intersect, blocks: (0..9).into() },
    ] {
        bench.store.log(record);
    }
    let journaled = bench.disk.superblock().checkpoint.bytes;
    while bench.disk.superblock().checkpoint.bytes == journaled {
        bench.write(0, 6);
    }

    bench.store.log(Record::Note { key: NoteKey(1, 2), bytes: "la".into() });
    bench.store.log(Record::Append { key: NoteKey(1, 2), bytes: "st".into() });
    bench.write(LAST, 7);
    bench.write(5, 8);
    bench
}

/// All but the slots' numbers, which are no part of the format.
fn describe(contents: &Contents, disk: &mut MemoryDisk) -> Vec<String> {
    let mut lines = vec![format!("{:?} {:?}", contents.volume(), contents.note(NoteKey(0, 0)))];
    lines.push(format!("{:?}", contents.set(Set::GivenBack)));
    for version in contents.versions() {
        lines.extend(sets(version).map(|set| format!("{set:?} {:?}", contents.set(set))));
        let values =
            (0..24).chain([LAST]).map(|block| disk.value(block, contents.place(version, block)));
        lines.push(format!("{} {:?}", contents.is_shrunk(version), Vec::from_iter(values)));
    }
    lines
}

fn opens_with_the_same_contents(fixture: &str, mut played: Bench) {
    let mut disk = unpack(fixture);
    let found = crate::older::recover(&mut disk).unwrap();
    let checkpoint = disk.superblock().checkpoint;
    let has_journal = checkpoint.bytes > checkpoint.dump_bytes;
    assert!(checkpoint.number > 0 && has_journal && found.commits >= 2, "{checkpoint:?}");

    assert_eq!(
        describe(&found.contents, &mut disk),
        describe(played.store.contents(), &mut played.disk)
    );
    assert_eq!(found.contents.note(NoteKey(1, 2)), b"last");
    assert_eq!(disk.values_in(VersionId(1), 6), [1, 1, 1, 1, 1, 0]);
    let mut bench = Bench::open(disk);
    bench.write(4, 9);
    assert_eq!(bench.disk.values(7), [6, 2, 4, 0, 9, 8, 2]);
    assert_eq!(bench.disk.superblock().version, crate::format::VERSION);
}

#[test]
fn format_4_opens_with_the_same_contents() {
    opens_with_the_same_contents("format-4.bin", play());
}

fn play_and_give_back() -> Bench {
    let mut played = play();
    let blocks = (VOLUME_BLOCKS..VOLUME_BLOCKS + 2).into();
    played.store.log(Record::Edit { set: Set::GivenBack, op: SetOp::Union, blocks });
    played.run();
    played
}

#[test]
fn format_5_opens_with_the_same_contents() {
    opens_with_the_same_contents("format-5.bin", play_and_give_back());
}

#[test]
fn format_6_opens_with_the_same_contents() {
    let played = play_and_give_back();
    if std::env::var_os("REGENERATE").is_some() {
        let bytes = postcard::to_stdvec(&pack(&played.disk)).unwrap();
        std::fs::write(format!("{FIXTURES}/format-6.bin"), bytes).unwrap();
    }
    opens_with_the_same_contents("format-6.bin", played);
}

#[test]
fn an_older_format_is_named_and_not_taken_for_damage() {
    for format in [1, 2, 3] {
        let found = crate::older::recover(&mut unpack(&format!("format-{format}.bin")));
        assert!(matches!(found, Err(OpenError::Version(named)) if named == format));
    }
}
