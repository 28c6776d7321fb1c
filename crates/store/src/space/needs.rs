//! How much unused space each file should have.
//!
//! A block is taken into the log only if the sweep is sure to have a slot and a cell for it. Otherwise a
//! full disk could never empty its log. And the checkpoints and the map come before the slots, or those
//! could take the last of the disk, and nothing could be recorded to free them.

use crate::contents::{Contents, Twins};
use crate::disk::File;
use crate::format::Checkpoint;
use crate::log::checkpoint::journal_limit;
use crate::{BLOCK_BYTES, Tuning};

/// 256 MiB. Reserving locks the file for a moment, so large stores do it rarely.
pub(crate) const MAX_STEP_BLOCKS: u64 = 1 << 16;
/// For a few marks. They do not keep up with a large volume, since sets become bitmaps.
const MARK_BYTES_PER_SLOT: u64 = 14;
const MAX_MARK_BYTES: u64 = 1 << 30;
/// For the notes, which a dump holds however few slots there are, and small frames' parity.
const NOTES_BYTES: u64 = 96 << 10;
/// The most that a recent change, or a page's key, takes in a dump, and that a change adds to a page.
const CHANGE_BYTES: u64 = 32;
/// Those that visits have filled, and whose predecessors are not free yet.
const CELLS_IN_TRANSIT: u64 = 4;

/// Space is kept in these, in the order in which they get it. `blocks` stands for all slots.
pub(crate) const POOLS: [File; 5] =
    [File::CheckpointA, File::CheckpointB, File::Map, File::Log, File::Blocks];

/// In a pool's units.
#[derive(Clone, Copy, Default)]
pub(crate) struct Need {
    /// If it cannot have this much, the disk is full.
    pub(crate) least: u64,
    pub(crate) wanted: u64,
    /// If it has that, it now grows by so much all the same.
    pub(crate) stock: u64,
    /// What it grows by at least, and what as a rule.
    pub(crate) steps: [u64; 2],
    /// It gives back what it has beyond this: if another pool is refused, and otherwise.
    pub(crate) most: [u64; 2],
}

impl Need {
    /// With so much more, if the disk has it.
    pub(crate) fn and(self, spare: u64) -> Need {
        Need { wanted: self.wanted + spare, most: [self.most[0], self.most[1] + spare], ..self }
    }
}

pub(crate) fn checkpoint(contents: &Contents, current: &Checkpoint, tuning: &Tuning) -> Need {
    let counts = contents.recent.counts;
    let marks = (contents.reserved.slots() * MARK_BYTES_PER_SLOT).min(MAX_MARK_BYTES);
    let changes = counts.puts / 2 + counts.runs + counts.steps + contents.directory.pages;
    let dump = (NOTES_BYTES + marks + changes * CHANGE_BYTES).max(current.dump_bytes / 4 * 5);
    let least = (dump + 2 * journal_limit(dump, tuning)).div_ceil(BLOCK_BYTES as u64);
    // A file system puts a step of the twin right after that of the file, so a block is one step from its twin.
    let apart = if contents.twins == Twins::None { 0 } else { contents.geometry().zone_blocks };
    let step = (least / 16).max(apart.into());
    Need { least, wanted: least, stock: 0, steps: [1, step], most: [u64::MAX; 2] }
}

/// The cells that the sweep may need if so many more blocks are written. One change can split a segment.
pub(crate) fn cells_for(blocks: u64, contents: &Contents, tuning: &Tuning) -> u64 {
    let changes = contents.recent.counts.puts + contents.recent.counts.runs + blocks;
    let cell_bytes = (contents.geometry().most_pages() * tuning.paging.page_bytes) as u64;
    CELLS_IN_TRANSIT
        + changes.min(contents.directory.len())
        + 2 * changes * CHANGE_BYTES / cell_bytes
}

/// `awaited`: what visits are waiting for.
pub(crate) fn cells(blocks: u64, awaited: u64, contents: &Contents, tuning: &Tuning) -> Need {
    let (least, segments) =
        (cells_for(blocks.max(1), contents, tuning).max(awaited), contents.directory.len());
    // Beside another version, a trim makes the map larger. It is taken even when the disk is full.
    let for_trims = if contents.versions.others.is_empty() { 0 } else { segments };
    let step = CELLS_IN_TRANSIT + segments / 16;
    let wanted = least + for_trims + step;
    // Without a cell for each segment, the log could take only a few writes at a time.
    let kept = wanted.max(cells_for(segments, contents, tuning) + step);
    Need { least, wanted, stock: 0, steps: [1, step], most: [kept, 2 * (wanted + segments)] }
}

/// `puts` is the most that the recent changes have had of late. While the map `lacks_cells`, no write could use
/// many slots, so few are kept ready.
pub(crate) fn slots(
    blocks: u64,
    puts: u64,
    lacks_cells: bool,
    contents: &Contents,
    tuning: &Tuning,
) -> Need {
    let least_step = u64::from(tuning.growth_blocks);
    let ready = if lacks_cells { least_step / 8 } else { least_step };
    let step = (contents.used_slots() / 512).max(puts / 4).clamp(least_step, MAX_STEP_BLOCKS);
    let least = contents.recent.counts.puts + blocks.max(ready / 2);
    let wanted = least.max(contents.recent.counts.puts + step / 2);
    Need {
        least,
        wanted,
        stock: 0,
        steps: [least_step.min(contents.geometry().zone_blocks.into()), step],
        most: [least + ready, wanted.max(puts) + 2 * step],
    }
}
