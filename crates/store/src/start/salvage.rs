//! Reading a store whose journal or log has a *gap*: a frame that is beyond mending.
//!
//! A commit names its blocks, and the places of their data, by itself. So those after the gap still count, and
//! only what the gap held is missing. Nothing shows which blocks that wrote, so no store may run on the result.

use std::collections::BTreeMap;

use super::patching::{Chain, Patcher};
use super::tail;
use crate::contents::Contents;
use crate::contents::zones::Zones;
use crate::disk::{Disk, File};
use crate::entry::{Address, narrow};
use crate::format::{self, Superblock};
use crate::io::gather::gather_now;
use crate::log::dump::{self, Piece};
use crate::log::layout::Head;
use crate::opening::{consult_twin, read_checkpoint_from};
use crate::{BLOCK_BYTES, OpenError, Record};

pub struct Salvaged {
    /// As of some commit before the first gap.
    pub intact: Contents,
    /// With every commit that can be read. Only its volume's data is of use.
    pub patched: Contents,
    /// A commit after `intact` has written the volume, or shows that it was replaced.
    pub has_new_volume: bool,
}

impl Salvaged {
    pub fn volume_blocks(&self) -> u32 {
        self.patched.volume_blocks
    }
}

/// Each by its position, with the block of the file in which it lies.
type Heads = BTreeMap<u64, (u32, Head)>;

/// Writes nothing. The owner says of a record whether it shows that its commit `writes_volume`.
pub fn salvage(
    disk: &mut dyn Disk,
    writes_volume: fn(&Record) -> bool,
) -> Result<Salvaged, OpenError> {
    let (superblock, ..) = super::superblock::read(disk)?;
    if superblock.is_older() {
        return Err(OpenError::Version(superblock.version));
    }
    let (intact, pieces) = read_around_gaps(disk, &superblock)?;
    let (mut chains, mut added) = (Vec::new(), BTreeMap::new());
    for pieces in pieces {
        let mut chain = Chain::new();
        for piece in pieces {
            if let Piece::Commit { start, zones, changes } = piece {
                chain.push((start, changes));
                added.insert(start, zones);
            }
        }
        chains.push(chain);
    }
    let heads = find_heads(disk, superblock.store_id)?;
    let count = disk.length(File::Log)? / crate::offset_of(intact.geometry().zone_blocks);
    for (&start, (_, head)) in &heads {
        let runs = head.zones.iter().filter(|it| u64::from(it.end) <= count);
        added.insert(start, runs.cloned().flatten().collect());
    }
    let mut patched = intact.clone();
    find_zones(&mut patched.recent.zones, &heads, added);
    chains.extend(tail_around_gaps(disk, &patched.recent.zones, &superblock, &heads));
    let mut patcher = Patcher::new(patched, writes_volume);
    chains.iter().for_each(|chain| patcher.take(chain));
    Ok(Salvaged { intact, has_new_volume: patcher.has_new_volume, patched: patcher.finish() })
}

/// The checkpoint up to its first gap, and its pieces after each.
fn read_around_gaps(
    disk: &mut dyn Disk,
    superblock: &Superblock,
) -> Result<(Contents, Vec<Vec<Piece>>), OpenError> {
    let (mut contents, mut pieces, mut offset) = (None, Vec::<Vec<Piece>>::new(), 0);
    let (mut hashes, _) = consult_twin(disk, superblock, &mut Vec::new());
    loop {
        let load = |mut body: &[u8]| {
            let Some(pieces) = pieces.last_mut() else { return dump::load(&mut contents, body) };
            while let Ok((piece, rest)) = postcard::take_from_bytes(body) {
                pieces.push(piece);
                body = rest;
            }
            Ok(())
        };
        match read_checkpoint_from(
            disk,
            superblock,
            &mut offset,
            (&mut hashes, &mut Vec::new()),
            load,
        ) {
            Ok(_) => return Ok((contents.ok_or(OpenError::Damaged("checkpoint"))?, pieces)),
            Err(error) if contents.is_none() || offset < superblock.checkpoint.dump_bytes => {
                return Err(error);
            }
            Err(_) => {
                offset += BLOCK_BYTES as u64;
                pieces.push(Vec::new());
            }
        }
    }
}

fn find_heads(disk: &mut dyn Disk, store_id: u64) -> Result<Heads, OpenError> {
    const READ_BLOCKS: usize = 1024;
    let (end, mut heads) = (narrow(disk.length(File::Log)? / BLOCK_BYTES as u64), Heads::new());
    for first in (0..end).step_by(READ_BLOCKS) {
        let addresses =
            (first..end).take(READ_BLOCKS).map(|block| Address { file: File::Log, block });
        for (block, found) in (first..end).zip(gather_now(disk, addresses.collect())) {
            let head = found.ok().and_then(|it| Some(format::unframe::<Head>(store_id, &it)?.0));
            heads.extend(head.map(|it| (it.chain.start.block, (block, it))));
        }
    }
    Ok(heads)
}

/// The zones that were `added` by the commits that are left, with a new run after each gap.
fn runs_of(added: BTreeMap<u64, Vec<u32>>, heads: &Heads) -> Vec<Vec<u32>> {
    let (mut runs, mut run, mut end) = (Vec::new(), Vec::new(), None);
    for (start, zones) in added {
        if end.is_some_and(|end| end != start) {
            runs.push(std::mem::take(&mut run));
        }
        run.extend(zones);
        end = heads.get(&start).map(|(_, head)| start.saturating_add(head.length()));
    }
    runs.into_iter().chain([run]).collect()
}

/// A gap may have added zones to the log, so the later ones cannot be counted off from the first. But each head
/// shows the number of its own. Those of the gap itself are guessed, and checksums find a wrong guess.
fn find_zones(zones: &mut Zones, heads: &Heads, added: BTreeMap<u64, Vec<u32>>) {
    /// More than any journal and log have between them.
    const MOST: usize = 1 << 20;
    let geometry = zones.geometry;
    let shown = heads.iter().map(|(&at, it)| (geometry.zone_of(at), it.0 / geometry.zone_blocks));
    let shown = BTreeMap::from_iter(shown);
    let numbers = BTreeMap::from_iter(shown.iter().map(|(&number, &zone)| (zone, number)));
    let mut counted = BTreeMap::new();
    for run in runs_of(added, heads) {
        // A zone that has had another use may show that one, so they vote.
        let firsts = run.iter().zip(0..).filter_map(|(it, at)| numbers.get(it)?.checked_sub(at));
        let mut firsts = Vec::from_iter(firsts);
        firsts.sort_unstable();
        if let Some(most) = firsts.chunk_by(u64::eq).rev().max_by_key(|it| it.len()) {
            counted.extend((most[0]..).zip(run));
        }
    }
    let end_of = |(&at, (_, head)): (&u64, &(_, Head))| at.saturating_add(head.length());
    let last = geometry.zone_of(heads.iter().map(end_of).max().unwrap_or(0));
    let mut zone = zones.in_use().last().unwrap_or(0);
    for number in (geometry.zone_of(zones.end())..=last).take(MOST) {
        zone = shown.get(&number).or(counted.get(&number)).copied().unwrap_or(zone.wrapping_add(1));
        zones.extend(&[zone]);
    }
}

/// A gap that nothing vouches for is the log's end, and what lies beyond it was never durable.
fn tail_around_gaps(
    disk: &mut dyn Disk,
    zones: &Zones,
    superblock: &Superblock,
    heads: &Heads,
) -> Vec<Chain> {
    let synced = heads.values().map(|it| it.1.chain.synced).fold(superblock.synced, u64::max);
    let (mut chains, mut from) = (Vec::new(), Some(superblock.checkpoint.through));
    while let Some(start) = from {
        let chain = tail::read_chain(disk, zones.clone(), superblock, start);
        let gap = chain.last().map_or(start, |it| it.end).block;
        let commits = chain.into_iter().map(|it| (it.commit.chain.start.block, it.commit.changes));
        chains.push(commits.collect());
        let after = heads.range(gap..).find(|(at, _)| **at > gap && gap < synced);
        from = after.map(|(_, it)| it.1.chain.start);
    }
    chains
}
