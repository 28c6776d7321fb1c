//! Format 1, as it was written once. Every later build must open it and find the same.
//!
//! Once a format is released, a change to it needs a new `VERSION`, and a new fixture beside this
//! one. Until then, this writes the store's fixture and the ledger's again:
//!
//! ```text
//! REGENERATE=1 cargo test -p twinvol-store -p twinvol-mirror --lib golden
//! ```

use super::bench::{Bench, MemoryDisk, VOLUME_BLOCKS};
use crate::{BLOCK_BYTES, Contents, ImageId, Mark, Record, Set, SetOp, View};

const FIXTURE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/fixtures/format-1.bin");
const LAST: u32 = VOLUME_BLOCKS - 1;

/// Each file's blocks, without their trailing zeros.
type Packed = [Vec<Vec<u8>>; 3];

fn pack(disk: &MemoryDisk) -> Packed {
    let trim = |block: &[u8]| {
        block[..block.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1)].to_vec()
    };
    disk.0.each_ref().map(|file| file.chunks(BLOCK_BYTES).map(trim).collect())
}

fn unpack(packed: Packed) -> MemoryDisk {
    let pad = |block: Vec<u8>| block.into_iter().chain(std::iter::repeat(0)).take(BLOCK_BYTES);
    MemoryDisk(packed.map(|file| file.into_iter().flat_map(pad).collect()))
}

/// Every set, with those of one image.
fn sets(image: ImageId) -> [Set; 14] {
    use Set::*;
    [
        Changed,
        Doubt,
        Forgone,
        Missing(View::Volume),
        SealedChanged,
        SealedDoubt,
        SealedForgone,
        SealedMissing,
        StagedMissing,
        StagedOwn,
        Missing(View::Image(image)),
        Own(image),
        Lost(image),
        Blank(image),
    ]
}

/// Leaves something in a snapshot, its journal and the ring, with every kind of record among the
/// latter two.
fn play() -> Bench {
    let mut bench = Bench::new();
    [0, 1, 2, 3, 4, LAST].into_iter().for_each(|block| bench.write(block, 1));
    let image = bench.store.freeze();
    for (set, block) in sets(image).into_iter().zip(10..) {
        let blocks = [block, block + 1000].into_iter().collect();
        bench.store.log(Record::Edit { set, op: SetOp::Union, blocks });
    }
    bench.store.log(Record::NextWrite);
    bench.write_as(1, 2, Mark::Mirrored);
    while bench.disk.superblock().checkpoint.number == 0 {
        bench.write(0, 3);
    }

    let (reverted, dropped) = (bench.store.freeze(), bench.store.freeze());
    bench.write(2, 4);
    bench.write_as(20, 5, Mark::Resync(View::Image(image)));
    for record in [
        Record::Revert { image: reverted, changed: Set::StagedOwn },
        Record::Drop(dropped),
        Record::DoubtUnconfirmed,
        Record::Renumber { last_write: 40, confirmed: 30 },
        Record::Zero { blocks: (3..300).into(), mark: Mark::Alone },
        Record::GiveUpSurroundings(reverted),
        Record::Combine { set: Set::SealedChanged, op: SetOp::Assign, with: Set::Changed },
        Record::Edit { set: Set::Changed, op: SetOp::Subtract, blocks: (0..2).into() },
        Record::Edit { set: Set::Changed, op: SetOp::Intersect, blocks: (0..9).into() },
    ] {
        bench.store.log(record);
    }
    let journaled = bench.disk.superblock().checkpoint.bytes;
    while bench.disk.superblock().checkpoint.bytes == journaled {
        bench.write(0, 6);
    }

    bench.store.log(Record::NextWrite);
    bench.store.log(Record::Confirm(35));
    bench.store.log(Record::Ledger("last".into()));
    bench.write_as(LAST, 7, Mark::Mirrored);
    bench.write(5, 8);
    bench
}

/// All but the slots' numbers, which are no part of the format.
fn describe(contents: &Contents, disk: &mut MemoryDisk) -> Vec<String> {
    let (ledger, unconfirmed) = (contents.ledger(), Vec::from_iter(contents.unconfirmed()));
    let (last_write, confirmed) = (contents.last_write(), contents.confirmed());
    let mut lines = vec![format!("{ledger:?} {last_write} {confirmed} {unconfirmed:?}")];
    for image in contents.images() {
        lines.push(format!("{image:?} {}", contents.has_given_up_surroundings(image)));
        lines.extend(sets(image).map(|set| format!("{set:?} {:?}", contents.set(set))));
    }
    for view in contents.images().map(View::Image).chain([View::Volume]) {
        let blocks = (0..24).chain([LAST]);
        let values = blocks.map(|block| disk.value(block, contents.place(view, block)));
        lines.push(format!("{view:?} {:?}", Vec::from_iter(values)));
    }
    lines
}

#[test]
fn format_1_opens_with_the_same_contents() {
    let mut played = play();
    if std::env::var_os("REGENERATE").is_some() {
        std::fs::write(FIXTURE, postcard::to_stdvec(&pack(&played.disk)).unwrap()).unwrap();
    }
    let mut disk = unpack(postcard::from_bytes(&std::fs::read(FIXTURE).unwrap()).unwrap());
    let found = crate::recover(&mut disk).unwrap();
    let checkpoint = disk.superblock().checkpoint;
    let has_journal = checkpoint.bytes > checkpoint.snapshot_bytes;
    assert!(checkpoint.number > 0 && has_journal && found.commits >= 2, "{checkpoint:?}");

    assert_eq!(
        describe(&found.contents, &mut disk),
        describe(played.store.contents(), &mut played.disk)
    );
    assert_eq!(found.contents.ledger(), b"last");
    assert_eq!(disk.values(View::Image(ImageId(1)), 6), [1, 1, 1, 1, 1, 0]);
    let mut bench = Bench::open(disk);
    bench.write(4, 9);
    assert_eq!(bench.disk.values(View::Volume, 6), [6, 2, 1, 0, 9, 8]);
}
