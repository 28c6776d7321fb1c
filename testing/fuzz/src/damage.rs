//! Damage to a store's files, and forgeries whose hashes still hold.

use arbitrary::Arbitrary;
use twinvol_store::BLOCK_BYTES;
use twinvol_store::disk::File;
use twox_hash::XxHash3_64;

use crate::disk::MemoryDisk;
use crate::edit::Edit;

/// That of a superblock or a page, and that of a frame which ends in a parity block.
const MAGICS: [&[u8]; 2] = [b"twnV", b"TWNp"];
const ANY: &[&[u8]] = &[b""];
const HEAD_BYTES: usize = 16;

/// Blocks and frames are counted among those of one file that are not empty.
#[derive(Arbitrary, Clone, Copy, Debug)]
pub struct Choice {
    file: u8,
    index: u8,
}

#[derive(Arbitrary, Debug)]
pub enum Damage {
    /// A superblock, a commit, a frame of a checkpoint, or a page.
    Forge {
        frame: Choice,
        edit: Edit,
    },
    /// Both copies, or else the other one would be used.
    ForgeSuperblocks(Edit),
    Flip {
        block: Choice,
        at: u16,
        bits: u8,
    },
    Erase {
        block: Choice,
    },
    Misplace {
        from: Choice,
        to: Choice,
    },
    Truncate {
        block: Choice,
    },
}

type Place = (File, u64);

fn places(disk: &MemoryDisk, prefixes: &[&[u8]]) -> Vec<Place> {
    let blocks = disk.blocks.iter().filter(|(_, it)| prefixes.iter().any(|p| it.starts_with(p)));
    blocks.map(|(&place, _)| place).collect()
}

fn pick(disk: &MemoryDisk, prefixes: &[&[u8]], choice: Choice) -> Option<Place> {
    let places = places(disk, prefixes);
    let files = Vec::from_iter(places.chunk_by(|a, b| a.0 == b.0));
    let places = files[usize::from(choice.file).checked_rem(files.len())?];
    Some(places[usize::from(choice.index) % places.len()])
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
        let heads = parse(disk, other)
            .filter(|_| [File::Blocks, File::Log, File::LogTwin].contains(&other.0));
        let at =
            heads.and_then(|(_, bytes)| bytes.windows(old.len()).take(64).position(|w| w == old));
        if let Some(at) = at {
            forge(disk, other, &|bytes| drop(bytes.splice(at..at + old.len(), new.clone())));
        }
    }
    Some(())
}

impl MemoryDisk {
    pub fn suffer(&mut self, first: Damage, more: Vec<Damage>) {
        const MAX_DAMAGE: usize = 6;
        assert!(MAGICS.iter().all(|&it| !places(self, &[it]).is_empty()), "the format has changed");
        [first].into_iter().chain(more).take(MAX_DAMAGE).for_each(|it| _ = inflict(self, it));
    }
}

fn inflict(disk: &mut MemoryDisk, damage: Damage) -> Option<()> {
    match damage {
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
