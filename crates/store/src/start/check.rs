//! A copy of the files that stopped half way, or that was made while the store ran, may have a history
//! that claims every write. Only reading the data shows what it lacks, and the scrub would take weeks.

use std::ops::Range;

use crate::contents::Contents;
use crate::contents::recent::ALL_BLOCKS;
use crate::disk::{Disk, File};
use crate::entry::{Entry, Source, narrow};
use crate::io::gather::gather_now;
use crate::map::block::{Block, read_now};
use crate::{OpenError, Set, checksum, is_zero, offset_of};

/// Read at every start, since a copy of a whole device does not show as one.
const SAMPLES: u64 = 64;
/// The blocks in each. So many with the wrong data are no flipped bits.
const SAMPLE_BLOCKS: u32 = 4;
/// 16 MiB. So much is mended from the peer a block at a time, like any damage. More calls for a refill.
const MAX_MISSING_BLOCKS: usize = 4096;
const READ_BLOCKS: usize = 4096;

/// Whether each file is long enough for all that the map names.
pub(super) fn lengths(disk: &mut dyn Disk, contents: &Contents) -> Result<(), OpenError> {
    for file in [File::Blocks, File::MoreBlocks, File::Map] {
        let unit = offset_of(contents.geometry().unit_blocks(file));
        let beyond = narrow(disk.length(file)?.div_ceil(unit))..u32::MAX;
        if contents.reserved[file].count(beyond.clone()) > contents.free[file].count(beyond) {
            return Err(OpenError::CutShort);
        }
    }
    Ok(())
}

/// Reads all data if the files are copies, or if a sample shows a gap.
pub(super) fn missing_data(
    disk: &mut dyn Disk,
    contents: &Contents,
    is_copied: bool,
) -> Result<Vec<Block>, OpenError> {
    let (mut missing, mut from) =
        (Vec::new(), (is_copied || shows_a_gap(disk, contents)).then_some(0));
    while let Some(start) = from {
        from = contents
            .bound_slice(start, contents.end_of_slice(contents.volume(), start, READ_BLOCKS));
        let entries = entries(disk, contents, start..from.unwrap_or(contents.volume_blocks));
        if entries.iter().any(|(_, it)| it.source == Source::Nowhere) {
            return Err(OpenError::Damaged("map"));
        }
        missing.extend(
            read_now(disk, entries)
                .0
                .into_iter()
                .filter(|it| it.data.is_none())
                .map(|it| (it.number, it.entry)),
        );
        if missing.len() > MAX_MISSING_BLOCKS {
            return Err(OpenError::CutShort);
        }
    }
    Ok(Block::all(missing))
}

/// Those of all versions, each once, but for what is known to be lost or unmoved.
fn entries(disk: &mut dyn Disk, contents: &Contents, blocks: Range<u32>) -> Vec<(u32, Entry)> {
    let view = contents.load_now(disk, blocks);
    let mut entries = Vec::new();
    for version in contents.versions.all() {
        let lost = contents.set(Set::Lost(version));
        entries.extend(view.entries(version).into_iter().map(|it| (it, lost.contains(it.0))));
    }
    entries.sort_by_key(|&((block, entry), is_lost)| (block, entry.source, !is_lost));
    entries.dedup_by_key(|it| it.0);
    entries
        .into_iter()
        .filter(|it| !it.1)
        .map(|it| it.0)
        .filter(|it| it.1.left_at.is_none())
        .collect()
}

/// A gap holds zeros, or whatever the disk had there before.
fn shows_a_gap(disk: &mut dyn Disk, contents: &Contents) -> bool {
    let stride = |count: u64| usize::try_from(count.div_ceil(SAMPLES).max(1)).unwrap_or(usize::MAX);
    let keys = contents.directory.keys(ALL_BLOCKS).step_by(stride(contents.directory.pages));
    let swept = keys.chain(contents.directory.keys(ALL_BLOCKS).last()).map(|it| it.end);
    let puts = contents.recent.steps(ALL_BLOCKS).flat_map(|(step, _)| &step.puts);
    let logged = puts.step_by(stride(contents.recent.counts.puts)).map(|it| it.block + 1);
    let mut sample = crate::BlockSet::new();
    swept.chain(logged).for_each(|end| sample.insert_range(end.saturating_sub(SAMPLE_BLOCKS)..end));
    let mut wrong = 0;
    for (block, entry) in
        Vec::from_iter(sample.ranges().flat_map(|run| entries(disk, contents, run)))
    {
        let Source::Disk(address) = entry.source else { return true };
        if let Some(Ok(data)) = gather_now(disk, vec![address]).pop()
            && checksum(block, &data) != entry.checksum
        {
            wrong += if is_zero(&data) { SAMPLE_BLOCKS } else { 1 };
        }
    }
    wrong >= SAMPLE_BLOCKS
}
