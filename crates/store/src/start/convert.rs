//! Converting a store of format 4 to 6, in place. No data moves: the volume's slots become homes.
//!
//! The map and the log are new files, and the dump goes to the checkpoint file that is not in use. So
//! the old store is intact until the first superblock is rewritten, and the new one is whole by then.
//! The chain of commits goes on unbroken, so whatever has named the last commit still does.

use std::ops::Range;

use bytes::Bytes;

use super::build::Builder;
use super::{Recovered, recover};
use crate::block_set::Ascending;
use crate::contents::versions::Versions;
use crate::disk::{Disk, DiskError, File, Op, Outcome};
use crate::entry::{Data, Entry, Location, Slot, Source, narrow};
use crate::format::{Checkpoint, RING_START, Superblock};
use crate::map::block::Block;
use crate::older::contents as old;
use crate::opening::run_all;
use crate::{BLOCK_BYTES, BlockSet, OpenError, Set, Tuning, page};

const SLICE_ENTRIES: usize = 1 << 14;

/// `progress` hears how many of the volume's blocks are done. If the disk lacks room, the old store
/// stays as it is.
pub fn convert(
    disk: &mut dyn Disk,
    store: crate::older::store::Store,
    tuning: &Tuning,
    progress: &mut dyn FnMut(u32),
) -> Result<Recovered, OpenError> {
    let damaged = Vec::from_iter(store.flaws().data.iter().map(|it| {
        let source = Source::Disk(slot_of(it.entry).address());
        (it.number, Entry { source, checksum: it.entry.checksum })
    }));
    let (old, superblock, through) = store.into_parts();
    let current = superblock.checkpoint;
    let checkpoint = Checkpoint { number: current.number + 1, through, ..Checkpoint::default() };
    let idle = checkpoint.file();
    let [idle_bytes, current_bytes, slot_bytes] =
        [disk.length(idle)?, disk.length(current.file())?, disk.length(File::Blocks)?];
    // What the idle checkpoint has reserved pays for the map.
    empty(disk, idle)?;

    let mut counting = Counting { disk, ends: Default::default(), is_full: false };
    let mut builder = Builder::new(
        &mut counting,
        Superblock { checkpoint, ..superblock },
        versions_of(&old),
        tuning,
    );
    let used = push_rows(&mut builder, &old, progress)?;
    let blocks = |bytes: u64| narrow(bytes / BLOCK_BYTES as u64).min(u32::MAX - 1);
    let contents = &mut builder.contents;
    (contents.sets, contents.notes) = (old.marks().0.clone(), old.marks().1.clone());
    drop(old);
    let given_back = std::mem::take(contents.sets.get_mut(Set::GivenBack));
    contents.reserved[File::Blocks] =
        BlockSet::from(RING_START..blocks(slot_bytes)).without(&given_back);
    contents.free[File::Blocks] =
        used.others_in(RING_START..blocks(slot_bytes)).without(&given_back);
    contents.released[current.file()] = (0..blocks(current_bytes)).into();
    let mut superblock = builder.finish()?;

    if counting.is_full {
        let needed =
            [File::Map, File::Log, idle].map(|it| counting.ends[it as usize]).iter().sum::<u64>();
        let more = counting.ends[current.file() as usize].saturating_sub(current_bytes);
        [File::Map, File::Log].into_iter().try_for_each(|file| empty(disk, file))?;
        let _its_next_start_tries_again =
            disk.run(Op::Reserve { file: idle, offset: 0, bytes: idle_bytes });
        return Err(OpenError::NoRoomToConvert(needed + more));
    }
    run_all(disk, superblock.rewrite_durably(1))?;
    Ok(Recovered { damaged: Block::all(damaged), ..recover(disk)? })
}

/// Gives a file's space back, if the file system can do that.
fn empty(disk: &mut dyn Disk, file: File) -> Result<(), DiskError> {
    let bytes = disk.length(file)?.next_multiple_of(BLOCK_BYTES as u64);
    match (bytes > 0).then(|| disk.run(Op::Punch { file, offset: 0, bytes })) {
        Some(Err(error @ DiskError::Io(_))) => Err(error),
        _ => Ok(()),
    }
}

fn slot_of(entry: crate::older::block_map::Entry) -> Slot {
    Slot::at(File::Blocks, entry.slot.index())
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

fn push_rows(
    builder: &mut Builder,
    old: &old::Contents,
    progress: &mut dyn FnMut(u32),
) -> Result<UsedSlots, DiskError> {
    let (versions, end) = (builder.contents.versions.clone(), builder.contents.volume_blocks);
    let (mut used, mut views, mut row, mut from) =
        (UsedSlots::default(), Vec::new(), Vec::new(), 0);
    while from < end {
        let until = versions
            .whole()
            .filter_map(|it| old.end_of_slice(it, from, SLICE_ENTRIES))
            .fold(end, u32::min);
        let lists =
            versions.all().map(|it| (it, old.entries(it, from..until).into_iter().peekable()));
        let mut lists =
            Vec::from_iter(lists.filter(|(it, list)| versions.is_whole(*it) || list.len() > 0));
        while let Some(block) =
            lists.iter_mut().filter_map(|(_, list)| list.peek()).map(|it| it.0).min()
        {
            let mut home = None;
            views.clear();
            for (version, list) in lists.iter_mut().filter(|it| versions.sees(it.0, block)) {
                let data = list.next_if(|it| it.0 == block).map(|(_, entry)| {
                    let slot = slot_of(entry);
                    used.insert(entry.slot.index());
                    let is_home = *home.get_or_insert(slot) == slot;
                    let at = if is_home { Location::Home(slot) } else { Location::Away(slot) };
                    Data { at, checksum: entry.checksum }
                });
                views.push((*version, data));
            }
            page::make_row(block, &views, 1 + versions.others.len(), &mut row);
            builder.push(&row)?;
        }
        from = until;
        progress(from);
    }
    Ok(used)
}

/// A bit for each slot. An aged map names them in no order, which a [`BlockSet`] would be slow to take.
#[derive(Default)]
struct UsedSlots(Vec<u64>);

impl UsedSlots {
    fn insert(&mut self, slot: u32) {
        let index = (slot / u64::BITS) as usize;
        if index >= self.0.len() {
            self.0.resize(index + 1, 0);
        }
        self.0[index] |= 1 << (slot % u64::BITS);
    }

    fn others_in(&self, slots: Range<u32>) -> BlockSet {
        let word = |slot: u32| self.0.get((slot / u64::BITS) as usize).copied().unwrap_or(0);
        let mut unused = Ascending::default();
        slots.filter(|&it| word(it) >> (it % u64::BITS) & 1 == 0).for_each(|it| unused.push(it));
        unused.finish()
    }
}

/// Once the disk is full, this only goes on counting, so that the error can say how much it would take.
struct Counting<'a> {
    disk: &'a mut dyn Disk,
    /// How far each file has been reserved.
    ends: [u64; File::PAGED.len()],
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
