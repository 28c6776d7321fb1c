//! Converting a store of format 4 to 6, in place. No data moves: the volume's slots become homes.
//!
//! The map and the log are new files, and the dump goes to the checkpoint file that is not in use. So
//! the old store is intact until the first superblock is rewritten, and the new one is whole by then.
//! The chain of commits goes on unbroken, so whatever has named the last commit still does.

use std::ops::Range;
use std::thread;

use bytes::Bytes;

use super::build::Builder;
use super::{Recovered, recover};
use crate::contents::versions::Versions;
use crate::disk::{Disk, DiskError, File, Op, Outcome};
use crate::entry::{Data, Location, Slot, narrow};
use crate::format::{Checkpoint, Superblock};
use crate::older::{self, contents as old};
use crate::opening::run_all;
use crate::page::{Packer, Page};
use crate::{BLOCK_BYTES, BlockSet, OpenError, Set, Tuning, offset_of, page};

/// Of the old map.
const SLICE_LEAVES: usize = 4;
/// A part's pages take 9 MiB if those are full. The tests' stores are small.
const PART_LEAVES: usize = if cfg!(test) { 1 } else { 256 };
const MOST_THREADS: usize = 16;

/// `progress` hears how many of the volume's blocks are done. A store that is refused, or whose disk lacks
/// room, stays in its format.
pub fn convert(
    disk: &mut dyn Disk,
    mut found: older::Recovered,
    tuning: &Tuning,
    progress: &mut dyn FnMut(u32),
) -> Result<Recovered, OpenError> {
    let (slots, unused) = found.check(disk)?;
    let (current, idle) = (found.superblock.checkpoint.file(), next_checkpoint(&found).file());
    let [idle_bytes, slot_bytes] = [disk.length(idle)?, disk.length(File::Blocks)?];
    // What the idle checkpoint has reserved pays for the map. The others may be from an earlier attempt.
    let fresh = [idle, File::Map, File::Log];
    fresh.into_iter().try_for_each(|file| empty(disk, file))?;

    let mut counting = Counting { disk, ends: Default::default(), is_full: false };
    let lacking =
        offset_of(slots.end).saturating_sub(slot_bytes).next_multiple_of(BLOCK_BYTES as u64);
    if lacking > 0 {
        let offset = offset_of(slots.end) - lacking;
        counting.run(Op::Reserve { file: File::Blocks, offset, bytes: lacking })?;
    }
    let superblock = build(&mut counting, &mut found, [slots.into(), unused], tuning, progress)?;
    if counting.is_full {
        // The checkpoints count in full, since a copy may have left holes in them.
        let more = counting.ends[current as usize] + lacking;
        let needed = fresh.map(|it| counting.ends[it as usize]).iter().sum::<u64>() + more;
        fresh.into_iter().try_for_each(|file| empty(disk, file))?;
        let _its_next_start_tries_again =
            disk.run(Op::Reserve { file: idle, offset: 0, bytes: idle_bytes });
        return Err(OpenError::NoRoomToConvert(needed));
    }
    switch_over(disk, found, superblock)
}

/// The same for a disk whose changes stay in a [`Scratch`](crate::Scratch). It takes files that were cut
/// short too, and no node may run on the result. The old map leaves memory as the new one fills it.
pub fn convert_to_read(
    disk: &mut dyn Disk,
    mut found: older::Recovered,
) -> Result<Recovered, OpenError> {
    let superblock = build(disk, &mut found, Default::default(), &Tuning::default(), &mut drop)?;
    switch_over(disk, found, superblock)
}

fn next_checkpoint(found: &older::Recovered) -> Checkpoint {
    let number = found.superblock.checkpoint.number + 1;
    Checkpoint { number, through: found.end, ..Checkpoint::default() }
}

/// Writes all of the new store but its superblocks.
fn build(
    disk: &mut dyn Disk,
    found: &mut older::Recovered,
    [slots, unused]: [BlockSet; 2],
    tuning: &Tuning,
    progress: &mut dyn FnMut(u32),
) -> Result<Superblock, OpenError> {
    found.write_back(disk)?;
    let current = found.superblock.checkpoint.file();
    let current_blocks = narrow(disk.length(current)? / BLOCK_BYTES as u64);
    let superblock = Superblock { checkpoint: next_checkpoint(found), ..found.superblock.clone() };
    let old = std::mem::take(&mut found.contents);
    let mut builder = Builder::new(disk, superblock, versions_of(&old), tuning);
    let contents = &mut builder.contents;
    (contents.sets, contents.notes) = (old.marks().0.clone(), old.marks().1.clone());
    let given_back = std::mem::take(contents.sets.get_mut(Set::GivenBack));
    contents.reserved[File::Blocks] = slots.without(&given_back);
    contents.free[File::Blocks] = unused.without(&given_back);
    contents.released[current] = (0..current_blocks).into();
    push_rows(&mut builder, old, progress)?;
    Ok(builder.finish()?)
}

/// What was found wrong with the old store counts as found in the new one.
fn switch_over(
    disk: &mut dyn Disk,
    found: older::Recovered,
    mut superblock: Superblock,
) -> Result<Recovered, OpenError> {
    run_all(disk, superblock.rewrite_durably(found.good_copy))?;
    let older::Recovered { commits, torn_commits, damaged, lacks_superblock, mends, .. } = found;
    let (put_back, is_checked) = (found.unwritten.len() as u64, true);
    Ok(Recovered {
        commits,
        torn_commits,
        put_back,
        damaged,
        is_checked,
        lacks_superblock,
        mends,
        ..recover(disk)?
    })
}

/// Gives a file's space back, if the file system can do that.
fn empty(disk: &mut dyn Disk, file: File) -> Result<(), DiskError> {
    let bytes = disk.length(file)?.next_multiple_of(BLOCK_BYTES as u64);
    match (bytes > 0).then(|| disk.run(Op::Punch { file, offset: 0, bytes })) {
        Some(Err(error @ DiskError::Io(_))) => Err(error),
        _ => Ok(()),
    }
}

fn versions_of(old: &old::Contents) -> Versions {
    let (excerpts, mut others): (Vec<_>, Vec<_>) =
        old.versions().into_iter().partition(|&it| old.is_excerpt(it));
    others.retain(|&it| it != old.volume());
    let seen = |version| old.entries(version, old::ALL_BLOCKS).into_iter().map(|it| it.0).collect();
    Versions {
        volume: old.volume(),
        newest: old.newest(),
        excerpts: excerpts.into_iter().map(|it| (it, seen(it))).collect(),
        shrunk: others.iter().copied().filter(|&it| old.is_shrunk(it)).collect(),
        others: others.into_iter().collect(),
        ..Versions::default()
    }
}

/// Clients wait for this, so threads pack the next parts while this one writes the last. Their number
/// makes no difference to the result.
fn push_rows(
    builder: &mut Builder,
    mut old: old::Contents,
    progress: &mut dyn FnMut(u32),
) -> Result<(), DiskError> {
    let (versions, end) = (builder.contents.versions.clone(), builder.contents.volume_blocks);
    let threads = thread::available_parallelism().map_or(1, usize::from).min(MOST_THREADS);
    let (mut from, mut packed, page_bytes) = (0, Vec::new(), builder.page_bytes());
    loop {
        let round = Vec::from_iter(old.pieces(from..end, PART_LEAVES).take(threads));
        let until = round.last().map(|it| it.end);
        packed = thread::scope(|scope| {
            let (old, versions) = (&old, &*versions);
            let begin = |part| scope.spawn(move || pack(old, versions, part, page_bytes));
            let running = Vec::from_iter(round.into_iter().map(begin));
            packed.into_iter().try_for_each(|page| builder.push_page(page))?;
            Ok(running
                .into_iter()
                .flat_map(|it| it.join().expect("packing does not fail"))
                .collect())
        })?;
        let Some(until) = until else { return Ok(()) };
        from = until;
        old.forget_before(from);
        progress(from);
    }
}

fn pack(
    old: &old::Contents,
    versions: &Versions,
    part: Range<u32>,
    page_bytes: usize,
) -> Vec<Page> {
    let (mut packer, mut views, mut row) = (Packer::new(page_bytes), Vec::new(), Vec::new());
    for slice in old.pieces(part, SLICE_LEAVES) {
        let lists =
            versions.all().map(|it| (it, old.entries(it, slice.clone()).into_iter().peekable()));
        let mut lists =
            Vec::from_iter(lists.filter(|(it, list)| versions.is_whole(*it) || list.len() > 0));
        while let Some(block) =
            lists.iter_mut().filter_map(|(_, list)| list.peek()).map(|it| it.0).min()
        {
            let mut home = None;
            views.clear();
            for (version, list) in lists.iter_mut().filter(|it| versions.sees(it.0, block)) {
                let data = list.next_if(|it| it.0 == block).map(|(_, entry)| {
                    let slot = Slot::at(File::Blocks, entry.slot.index());
                    let is_home = *home.get_or_insert(slot) == slot;
                    let at = if is_home { Location::Home(slot) } else { Location::Away(slot) };
                    Data { at, checksum: entry.checksum }
                });
                views.push((*version, data));
            }
            page::make_row(block, &views, 1 + versions.others.len(), &mut row);
            packer.push(&row);
        }
    }
    packer.finish()
}

/// Once the disk is full, this only goes on counting, so that the error can say how much it would take.
struct Counting<'a> {
    disk: &'a mut dyn Disk,
    /// How far each file has been reserved.
    ends: [u64; File::MAIN.len()],
    is_full: bool,
}

impl Disk for Counting<'_> {
    fn length(&mut self, file: File) -> Result<u64, DiskError> {
        self.disk.length(file)
    }

    fn run(&mut self, op: Op) -> Outcome {
        if let Op::Reserve { file, offset, bytes } = op {
            self.ends[file as usize] = offset + bytes;
        }
        match (!self.is_full).then(|| self.disk.run(op)) {
            None | Some(Err(DiskError::NoSpace)) => {
                self.is_full = true;
                Ok(Bytes::new())
            }
            Some(outcome) => outcome,
        }
    }
}
