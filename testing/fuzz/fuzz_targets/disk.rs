//! A store that is damaged, or forged so that its hashes still hold. If it opens, it is exported
//! offline, and then runs and meets its peer.
#![no_main]

use arbitrary::Arbitrary;
use twinvol_fuzz::{Action, Edit, MemoryDisk, Pair, Scene};
use twinvol_mirror::{Export, Offline};
use twinvol_store::BLOCK_BYTES;
use twinvol_store::disk::File;
use twox_hash::XxHash3_64;

/// That of a superblock, and that of a frame which ends in a parity block.
const MAGICS: [&[u8]; 2] = [b"twnV", b"TWNp"];
const ANY: &[&[u8]] = &[b""];
const HEAD_BYTES: usize = 16;
const MAX_DAMAGE: usize = 6;
const MAX_ACTIONS: usize = 12;

/// Blocks and frames are counted among those that are not empty.
#[derive(Arbitrary, Debug)]
enum Damage {
    Forge {
        frame: u8,
        edit: Edit,
    },
    /// Both copies, or else the other one would be used.
    ForgeSuperblocks(Edit),
    Flip {
        block: u8,
        at: u16,
        bits: u8,
    },
    Erase {
        block: u8,
    },
    Misplace {
        from: u8,
        to: u8,
    },
    Truncate {
        block: u8,
    },
    /// The copy of the memo in the node's directory, edited or from another time.
    ForgeMemo {
        from: Scene,
        edit: Edit,
    },
}

type Place = (File, u64);

fn places(disk: &MemoryDisk, prefixes: &[&[u8]]) -> Vec<Place> {
    let blocks = disk.blocks.iter().filter(|(_, it)| prefixes.iter().any(|p| it.starts_with(p)));
    blocks.map(|(&place, _)| place).collect()
}

fn pick(disk: &MemoryDisk, prefixes: &[&[u8]], index: u8) -> Option<Place> {
    let places = places(disk, prefixes);
    Some(places[usize::from(index).checked_rem(places.len())?])
}

/// The hash and payload of a frame that fits in one block, as all do in these small stores.
fn parse(disk: &MemoryDisk, place: Place) -> Option<(u64, &[u8])> {
    let block = disk.blocks.get(&place)?;
    let length = u32::from_le_bytes(*block[4..].first_chunk()?) as usize;
    Some((u64::from_le_bytes(*block[8..].first_chunk()?), block[HEAD_BYTES..].get(..length)?))
}

/// Edits a frame under its old seed, and then mends the frames that name its hash. Recovery believes
/// a frame whose hash holds, whatever its parity says.
fn forge(disk: &mut MemoryDisk, place: Place, edit: &dyn Fn(&mut Vec<u8>)) -> Option<()> {
    let (old_hash, payload) = parse(disk, place)?;
    let (seed, mut payload) = (old_hash ^ XxHash3_64::oneshot(payload), payload.to_vec());
    edit(&mut payload);
    payload.truncate(BLOCK_BYTES - HEAD_BYTES);
    let hash = XxHash3_64::oneshot(&payload) ^ seed;
    let length = (payload.len() as u32).to_le_bytes();
    let mut block = [&disk.blocks[&place][..4], &length, &hash.to_le_bytes(), &payload].concat();
    block.resize(BLOCK_BYTES, 0);
    disk.blocks.insert(place, block.into());

    let [old, new] = [old_hash, hash].map(|hash| postcard::to_stdvec(&hash).unwrap());
    for other in places(disk, &MAGICS).into_iter().filter(|_| old != new && old.len() > 4) {
        let heads = parse(disk, other).filter(|_| other.0 == File::Blocks);
        let at =
            heads.and_then(|(_, bytes)| bytes.windows(old.len()).take(48).position(|w| w == old));
        if let Some(at) = at {
            forge(disk, other, &|bytes| drop(bytes.splice(at..at + old.len(), new.clone())));
        }
    }
    Some(())
}

fn inflict(disk: &mut MemoryDisk, side: usize, damage: Damage) -> Option<()> {
    match damage {
        Damage::ForgeMemo { from, edit } => {
            let mut memo = from.disks()[side].memo.take()?.to_vec();
            edit.apply(&mut memo);
            disk.memo = Some(memo.into());
        }
        Damage::Forge { frame, edit } => {
            let place = pick(disk, &MAGICS, frame)?;
            forge(disk, place, &|bytes| edit.apply(bytes));
        }
        Damage::ForgeSuperblocks(edit) => {
            for offset in [0, BLOCK_BYTES as u64] {
                forge(disk, (File::Blocks, offset), &|bytes| edit.apply(bytes));
            }
        }
        Damage::Flip { block, at, bits } => {
            let place = pick(disk, ANY, block)?;
            let mut block = disk.blocks[&place].to_vec();
            block[usize::from(at) % BLOCK_BYTES] ^= bits;
            disk.blocks.insert(place, block.into());
        }
        Damage::Erase { block } => drop(disk.blocks.remove(&pick(disk, ANY, block)?)),
        Damage::Misplace { from, to } => {
            let block = disk.blocks[&pick(disk, ANY, from)?].clone();
            disk.blocks.insert(pick(disk, ANY, to)?, block);
        }
        Damage::Truncate { block } => {
            let (file, offset) = pick(disk, ANY, block)?;
            disk.cut(file, offset);
        }
    }
    Some(())
}

libfuzzer_sys::fuzz_target!(|input: (Scene, bool, Damage, Vec<Damage>, Vec<Action>)| {
    let (scene, second, damage, more, actions) = input;
    let mut disks = scene.disks();
    let disk = &mut disks[usize::from(second)];
    assert!(MAGICS.iter().all(|&it| !places(disk, &[it]).is_empty()), "the format has changed");
    [damage]
        .into_iter()
        .chain(more)
        .take(MAX_DAMAGE)
        .for_each(|damage| _ = inflict(disk, second.into(), damage));

    let Ok(offline) = Offline::open(disk) else { return };
    let copies = offline.copies().into_iter().map(|copy| Export::Copy(copy.id));
    for export in copies.chain([Export::Volume]) {
        offline.unreadable_blocks(export);
        _ = offline.read_all(disk, export, &mut |_, _| Ok(()));
    }

    let Ok(mut pair) = Pair::open(disks, 2, false) else { return };
    // A damaged store may be refused at any later start too, which `Restart` would not forgive.
    let actions = actions.into_iter().filter(|action| !matches!(action, Action::Restart(_)));
    actions.take(MAX_ACTIONS).for_each(|action| pair.act(action));
    pair.run_briefly();
    for block in [0, 8, 16, 24] {
        pair.act(Action::Read { on: second, block, copy: block == 8 });
        pair.act(Action::Write { on: second, block, blocks: 3, aligned: false });
    }
    pair.run_briefly();
    _ = Pair::open(pair.disks, 3, false);
});
