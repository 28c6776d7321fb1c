//! For benchmarks: turns a small store into a full one, without the terabytes of data.
//!
//! Every row of the map is real, but its slot is a hole and its checksum is that of zeros, so reads
//! succeed. The versions, the notes and what was really written stay. So if both nodes' stores get the
//! same blocks, in versions that their notes say are equal, the pair is as consistent as it was: to its
//! history, one of the writes that it counts was merely a very large one.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use bytes::Bytes;
use twox_hash::XxHash3_64;

use super::build::Builder;
use super::{Recovered, recover};
use crate::contents::change::{Change, Written};
use crate::contents::versions::Versions;
use crate::contents::{Contents, Cursor};
use crate::disk::{Disk, DiskError, File, Op, Outcome};
use crate::entry::{Data, Location, SLOT_FILES, Slot, Units, narrow};
use crate::format::{Checkpoint, RING_START, Superblock};
use crate::log::echoes;
use crate::map::block::read_now;
use crate::opening::run_all;
use crate::page::{self, Holder, Item, Packer};
use crate::{
    BLOCK_BYTES, BlockSet, Mark, OpenError, Record, Set, SetOp, Tuning, VersionId, checksum,
    offset_of, zeros,
};

/// One block's data by version. `None` stands for every version that is not named.
pub type ForgedRow = BTreeMap<Option<VersionId>, Bytes>;

#[derive(Clone, Default)]
pub struct Forgery {
    /// Every version has a slot for these.
    pub common: BlockSet,
    /// Those slots are in no order, as after a conversion.
    pub is_scattered: bool,
    /// A version has a slot of its own for these.
    pub own: Vec<(VersionId, BlockSet)>,
    /// Added to those sets.
    pub marks: Vec<(Set, BlockSet)>,
    /// What some of those slots hold in place of zeros.
    pub data: BTreeMap<u32, ForgedRow>,
    /// These common blocks have their homes in a stretch that is really written, in no order. A write
    /// into a hole would measure the file system's allocator.
    pub warm: BlockSet,
    /// So many of the first homes are really written too.
    pub warm_homes: u32,
    /// Writes to the volume that the sweep has yet to merge. It is at block 0, so in a steady state
    /// they thin out evenly towards the end.
    pub recent: BlockSet,
    /// They are spread over so much log, which may be really written.
    pub log_blocks: u32,
    pub is_log_warm: bool,
}

/// A permutation of `0..count`, since the factor is a prime above any count.
fn shuffled(index: u64, count: u64) -> u64 {
    index * (11_400_714_819_323_198_549 % count) % count
}

/// The slots by number: first the warm ones, then the homes, and then all others.
#[derive(Clone)]
struct Slots {
    per_file: u64,
    warm: Range<u64>,
    homes: Range<u64>,
    is_scattered: bool,
    end: u64,
}

impl Slots {
    #[inline]
    fn at(&self, number: u64) -> Slot {
        match number + u64::from(RING_START) {
            index if index < self.per_file => Slot::at(File::Blocks, narrow(index)),
            index => Slot::at(File::MoreBlocks, narrow(index - self.per_file)),
        }
    }

    #[inline]
    fn next_home(&mut self, is_warm: bool) -> Slot {
        let index = self.homes.next().expect("each common block has one");
        let warm = is_warm.then(|| self.warm.next()).flatten();
        self.at(match warm {
            Some(index) => shuffled(index, self.warm.end),
            None if self.is_scattered => self.warm.end + shuffled(index, self.homes.end),
            None => self.warm.end + index,
        })
    }

    fn next_other(&mut self) -> Slot {
        self.end += 1;
        self.at(self.end - 1)
    }

    fn units(&self, numbers: Range<u64>) -> Units {
        let ends = [numbers.start, numbers.end].map(|it| it + u64::from(RING_START));
        let [start, end] = ends.map(|it| narrow(it.min(self.per_file)));
        let mut units = Units::of(File::Blocks, (start..end).into());
        let [start, end] = ends.map(|it| narrow(it.saturating_sub(self.per_file)));
        units[File::MoreBlocks] = (start..end).into();
        units
    }
}

/// Does to each file's twin what is done to the file, if the store has twins.
struct Twinned<'a>(&'a mut dyn Disk, bool);

impl Disk for Twinned<'_> {
    fn length(&mut self, file: File) -> Result<u64, DiskError> {
        self.0.length(file)
    }

    fn run(&mut self, op: Op) -> Outcome {
        op.for_twin().filter(|_| self.1).map(|it| self.0.run(it)).transpose()?;
        self.0.run(op)
    }
}

/// Rewrites a stopped store, whose data must fit in memory. It keeps its format.
pub fn forge(disk: &mut dyn Disk, forgery: &Forgery, tuning: &Tuning) -> Result<(), OpenError> {
    let Recovered { contents: old, checkpoints, end, .. } = recover(disk)?;
    assert_eq!(old.parked.lots().len(), 0, "the store is forged already");
    let real = read_all(disk, &old);
    for file in File::ALL {
        let bytes = disk.length(file)?.max(BLOCK_BYTES as u64);
        disk.run(Op::Punch { file, offset: 0, bytes })?;
    }
    write_zeros(
        disk,
        File::Blocks,
        RING_START..RING_START + narrow(forgery.warm.len()) + forgery.warm_homes,
    )?;
    write_zeros(disk, File::Log, 0..if forgery.is_log_warm { forgery.log_blocks } else { 0 })?;

    let number = checkpoints.superblock.checkpoint.number + 1;
    let checkpoint = Checkpoint { number, through: end, ..Checkpoint::default() };
    let superblock = Superblock { checkpoint, ..checkpoints.superblock };
    let (version, has_twins) = (superblock.version, superblock.has_twins());
    if has_twins {
        write_zeros(disk, File::LogTwin, 0..echoes::file_blocks(superblock.ring_blocks))?;
        disk.run(Op::Sync { file: File::LogTwin })?;
    }
    let twinned = &mut Twinned(disk, has_twins);
    let mut builder = Builder::new(twinned, superblock, (*old.versions).clone(), tuning);
    let (warm, homes) = (forgery.warm.len(), forgery.common.len());
    let mut slots = Slots {
        per_file: tuning.paging.file_slots.into(),
        warm: 0..warm,
        homes: 0..homes,
        is_scattered: forgery.is_scattered,
        end: warm + homes,
    };
    let mut writes = push_rows(&mut builder, forgery, &real, &mut slots, tuning)?;

    let contents = &mut builder.contents;
    (contents.sets, contents.notes) = (old.sets, old.notes);
    for (set, blocks) in forgery.marks.iter().cloned() {
        let change = Change::Owners(Record::Edit { set, op: SetOp::Union, blocks });
        contents.apply(&change, &mut Cursor { commit: 0, data: 0 });
    }
    let recent = forgery.recent.clone().without(&real.keys().copied().collect());
    add_recent(contents, &recent, forgery.log_blocks);
    let end = slots.end + recent.len() + u64::from(tuning.growth_blocks);
    (contents.reserved, contents.free) = (slots.units(0..end), slots.units(slots.end..end));
    // Each file is as long as its slots.
    let ends = SLOT_FILES.map(|file| Some(Slot::at(file, contents.reserved[file].last()?)));
    writes.splice(..0, ends.into_iter().flatten().flat_map(|it| zeros(1).map(move |z| (it, z))));

    let free = contents.free[File::Blocks].ranges().next().filter(|_| forgery.is_log_warm);
    let mut superblock = Superblock { version, ..builder.finish()? };
    if let Some(Range { start, end }) = free {
        let (offset, bytes) = (offset_of(start), offset_of(end - start));
        disk.run(Op::Reserve { file: File::Blocks, offset, bytes })?;
    }
    for (slot, data) in writes {
        let (file, offset) = (slot.address().file, slot.address().offset());
        disk.run(Op::Write { file, offset, parts: vec![data] })?;
    }
    run_all(disk, SLOT_FILES.map(|file| Op::Sync { file }))?;
    run_all(disk, superblock.rewrite_durably(1))
}

fn write_zeros(disk: &mut dyn Disk, file: File, blocks: Range<u32>) -> Result<(), DiskError> {
    const STEP: u32 = 4096;
    blocks.clone().step_by(STEP as usize).try_for_each(|first| {
        let parts = zeros(STEP.min(blocks.end - first) as usize).collect();
        disk.run(Op::Write { file, offset: offset_of(first), parts }).map(drop)
    })
}

fn read_all(disk: &mut dyn Disk, old: &Contents) -> BTreeMap<u32, ForgedRow> {
    let (view, mut rows) = (old.load_now(disk, 0..old.volume_blocks), BTreeMap::new());
    for version in old.versions.all() {
        for block in read_now(disk, view.entries(version)).0 {
            let row: &mut ForgedRow = rows.entry(block.number).or_default();
            row.insert(Some(version), block.data.expect("the store is sound"));
        }
    }
    rows
}

/// Returns what is to be written to the slots. A billion rows are worth some threads.
fn push_rows(
    builder: &mut Builder,
    forgery: &Forgery,
    real: &BTreeMap<u32, ForgedRow>,
    slots: &mut Slots,
    tuning: &Tuning,
) -> Result<Vec<(Slot, Bytes)>, DiskError> {
    const PART_BLOCKS: u32 = 1 << 22;
    const THREADS: usize = 8;
    let (versions, mut writes) = (&*builder.contents.versions.clone(), Vec::new());
    let firsts = (0..builder.contents.volume_blocks).step_by(PART_BLOCKS as usize);
    std::thread::scope(|scope| {
        let mut parts = firsts.map(|first| {
            let (blocks, mut ours) = (first..first.saturating_add(PART_BLOCKS), slots.clone());
            slots.warm.start += forgery.warm.count(blocks.clone());
            slots.homes.start += forgery.common.count(blocks.clone());
            slots.end += forgery.own.iter().map(|it| it.1.count(blocks.clone())).sum::<u64>();
            slots.end += real.range(blocks.clone()).map(|it| it.1.len() as u64).sum::<u64>();
            scope.spawn(move || {
                let mut packer = Packer::new(tuning.paging.page_bytes);
                let writes = pack(blocks, forgery, real, versions, &mut ours, &mut packer);
                (packer.finish(), writes)
            })
        });
        let mut running = VecDeque::from_iter(parts.by_ref().take(THREADS));
        while let Some(part) = running.pop_front() {
            let (pages, more) = part.join().expect("packing does not fail");
            running.extend(parts.next());
            writes.extend(more);
            pages.into_iter().try_for_each(|page| builder.push_page(page))?;
        }
        Ok(writes)
    })
}

fn pack(
    blocks: Range<u32>,
    forgery: &Forgery,
    real: &BTreeMap<u32, ForgedRow>,
    versions: &Versions,
    slots: &mut Slots,
    packer: &mut Packer,
) -> Vec<(Slot, Bytes)> {
    let (within, of_zeros) =
        (|it: &BlockSet| it.within(blocks.clone()), checksum(0, &[0; BLOCK_BYTES]));
    let with_data = real.range(blocks.clone()).chain(forgery.data.range(blocks.clone()));
    let (with_data, warm) = (BlockSet::from_iter(with_data.map(|it| *it.0)), within(&forgery.warm));
    let own = Vec::from_iter(forgery.own.iter().map(|it| (it.0, within(&it.1))));
    let odd = own.iter().fold(with_data.union(&warm), |all, it| all.union(&it.1));
    let mut own = Vec::from_iter(own.iter().map(|it| (it.0, it.1.iter().peekable())));
    let (mut warm, mut odd_ones) = (warm.iter().peekable(), odd.iter().peekable());
    let (mut writes, mut views, mut row) = (Vec::new(), Vec::new(), Vec::new());
    for block in within(&forgery.common).union(&odd).ranges().flatten() {
        let mut blank = Data { at: Location::Forgotten, checksum: of_zeros ^ block };
        if odd_ones.next_if_eq(&block).is_none() {
            blank.at = Location::Home(slots.next_home(false));
            packer.push(&[Item { block, holder: Holder::Most, data: Some(blank) }]);
            continue;
        }
        let is_warm = warm.next_if_eq(&block).is_some();
        let mut home = forgery.common.contains(block).then(|| slots.next_home(is_warm));
        let (real, forged) = (real.get(&block), forgery.data.get(&block));
        let owners = own.iter_mut().filter_map(|it| it.1.next_if_eq(&block).map(|_| it.0));
        let owners = Vec::from_iter(owners);
        // Each version takes the slot of its holder. The one that all others share goes first, to the home.
        let holder_of = |version| match real {
            Some(row) => {
                row.iter().find(|it| Some(it.1) == row.get(&Some(version))).map(|it| *it.0)
            }
            None if owners.contains(&version) => Some(Some(version)),
            None => home.map(|_| None),
        };
        let seeing = versions.all().filter(|&it| versions.sees(it, block));
        let holders = Vec::from_iter(seeing.map(|it| (it, holder_of(it))));
        let mut placed = BTreeMap::from_iter(holders.iter().filter_map(|it| Some((it.1?, blank))));
        for (index, (holder, data)) in placed.iter_mut().enumerate() {
            let slot = home.take().unwrap_or_else(|| slots.next_other());
            data.at = if index == 0 { Location::Home(slot) } else { Location::Away(slot) };
            if let Some(bytes) = real.or(forged).and_then(|it| it.get(holder)) {
                data.checksum = checksum(block, bytes);
                writes.push((slot, bytes.clone()));
            }
        }
        views.clear();
        views.extend(holders.iter().map(|&(of, holder)| (of, holder.map(|it| placed[&it]))));
        page::make_row(block, &views, 1 + versions.others.len(), &mut row);
        packer.push(&row);
    }
    writes
}

/// The further on a block is, the later the sweep has passed it, so the younger its write must be.
fn add_recent(contents: &mut Contents, blocks: &BlockSet, log_blocks: u32) {
    let (first, length) = (contents.recent.zones.end(), u64::from(log_blocks));
    let zones = log_blocks.div_ceil(contents.geometry().zone_blocks);
    contents.recent.zones.extend(&Vec::from_iter(0..zones));
    for block in blocks.iter() {
        let passed = u64::from(block) * length / (u64::from(blocks.last().unwrap_or(0)) + 1);
        let position =
            first + passed + XxHash3_64::oneshot(&block.to_le_bytes()) % (length - passed);
        let checksum = checksum(block, &[0; BLOCK_BYTES]);
        let change =
            Change::Put(Written { version: contents.volume(), block, checksum }, Mark::Common);
        contents.apply(&change, &mut Cursor { commit: position, data: position });
    }
}
