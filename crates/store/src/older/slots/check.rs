//! A copy of `blocks` that stopped half way may have its full length, and a history that claims every
//! write. Only reading the slots shows what it lacks, and the scrub would take weeks.

use std::collections::{BTreeMap, BTreeSet};

use super::Slots;
use crate::disk::{Disk, File, Op};
use crate::older::block_map::{Entry, Slot};
use crate::older::contents::Contents;
use crate::{BLOCK_BYTES, Block, OpenError, checksum, read_now};

/// Read at every start, since a copy of a whole device does not show as one.
const SAMPLES: usize = 64;
/// The slots in each. So many with the wrong data are no flipped bits.
const SAMPLE_SLOTS: usize = 4;
/// 16 MiB. So much is mended from the peer a block at a time, like any damage. More calls for a refill.
const MAX_MISSING_BLOCKS: usize = 4096;
/// The map is walked once for each 64 GiB of slots, so that they can be read in order, with 192 MiB.
const WINDOW_SLOTS: u32 = 1 << 24;
const READ_BLOCKS: usize = 1024;

/// Reads every slot if the files are copies, or if a sample shows a gap.
pub(in crate::older) fn missing_data(
    disk: &mut dyn Disk,
    contents: &Contents,
    slots: &Slots,
    is_copied: bool,
) -> Result<Vec<Block>, OpenError> {
    let lost = BTreeSet::from_iter(contents.lost_entries().map(|entry| entry.slot));
    let mut missing = Vec::new();
    if !is_copied && !shows_a_gap(disk, contents, slots, &lost) {
        return Ok(missing);
    }
    for first in (0..slots.end()).step_by(WINDOW_SLOTS as usize) {
        let (window, mut entries) = (first..first.saturating_add(WINDOW_SLOTS), Vec::new());
        contents.visit_entries(|block, entry| {
            if window.contains(&entry.slot.index()) && !lost.contains(&entry.slot) {
                entries.push((block, entry));
            }
        });
        entries.sort_unstable_by_key(|(_, entry)| entry.slot);
        entries.dedup();
        for some in entries.chunks(READ_BLOCKS) {
            missing.extend(without_data(disk, some.iter().copied()).0);
            if missing.len() > MAX_MISSING_BLOCKS {
                return Err(OpenError::CutShort);
            }
        }
    }
    Ok(missing)
}

/// Also returns how many of those blocks the disk failed to read at all.
pub(crate) fn without_data(
    disk: &mut dyn Disk,
    entries: impl Iterator<Item = (u32, Entry)>,
) -> (Vec<Block>, usize) {
    let entries = entries.map(|(block, entry)| (block, entry.converted()));
    let (mut blocks, unreadable) = read_now(disk, entries.collect());
    blocks.retain(|block| block.data.is_none());
    (blocks, unreadable)
}

/// A gap holds zeros, which are never given a slot, or whatever the disk had there before.
fn shows_a_gap(
    disk: &mut dyn Disk,
    contents: &Contents,
    slots: &Slots,
    lost: &BTreeSet<Slot>,
) -> bool {
    const SIEVE: usize = 1 << 16;
    let sample = BTreeSet::from_iter(slots.sample(SAMPLES, SAMPLE_SLOTS));
    // It spares nearly all of a billion entries the search.
    let mut sieve = vec![false; SIEVE];
    sample.iter().for_each(|&slot| sieve[slot as usize % SIEVE] = true);
    let mut expected = BTreeMap::new();
    contents.visit_entries(|block, entry| {
        let slot = entry.slot.index();
        if sieve[slot as usize % SIEVE] && sample.contains(&slot) && !lost.contains(&entry.slot) {
            expected.insert(entry.slot, (block, entry.checksum));
        }
    });
    let mut wrong = 0;
    expected.into_iter().any(|(slot, (block, sum))| {
        let read = Op::Read { file: File::Blocks, offset: slot.offset(), bytes: BLOCK_BYTES };
        disk.run(read).is_ok_and(|data| {
            let is_wrong = checksum(block, &data) != sum;
            wrong += usize::from(is_wrong);
            wrong == SAMPLE_SLOTS || (is_wrong && data.iter().all(|&byte| byte == 0))
        })
    })
}
