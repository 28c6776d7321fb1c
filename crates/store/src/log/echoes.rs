//! The second copy of each commit's records, until the journal has them.
//!
//! ```text
//! log-twin: | superblock | ring of echoes: | head | more changes ... |
//! ```
//!
//! An *echo* is a commit's frames, byte for byte, without its data. It is written beside the commit, which is
//! durable once both are. So whatever a bad stretch takes of the log, a start knows which blocks were written.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;

use super::layout::Head;
use crate::BLOCK_BYTES;
use crate::disk::{Disk, File, Outcome};
use crate::entry::{Address, narrow};
use crate::format::{self, Position, Superblock};
use crate::io::gather::gather_now;
use crate::io::retries::reread;
use crate::rules::Rule;

fn address(count: u64, ring_blocks: u32) -> Address {
    Address { file: File::LogTwin, block: 1 + narrow(count % u64::from(ring_blocks)) }
}

/// The length of `log-twin`, in blocks.
pub(crate) fn file_blocks(ring_blocks: u32) -> u32 {
    1 + ring_blocks
}

/// Which of the ring's blocks may be written.
pub(crate) struct Ring {
    pub(crate) blocks: u32,
    /// Counts the blocks that have been written, and never wraps.
    next: u64,
    /// Where each commit that no journal has starts, and where its echo does.
    needed: VecDeque<(u64, u64)>,
}

impl Ring {
    pub(crate) fn new(blocks: u32, next: u64) -> Ring {
        Ring { blocks, next, needed: VecDeque::new() }
    }

    fn used(&self) -> u64 {
        self.needed.front().map_or(0, |it| self.next - it.1)
    }

    /// The rest of the ring lasts while the journal is written.
    pub(crate) fn wants_journal(&self) -> bool {
        self.used() > u64::from(self.blocks / 4)
    }

    pub(crate) fn has_room_for(&self, blocks: u64) -> bool {
        self.needed.is_empty()
            || self.used() + blocks <= self.blocks.into()
            || Rule::OverwriteOnlyJournaledEchoes.is_broken()
    }

    /// The journal has every commit before this position.
    pub(crate) fn let_go(&mut self, through: u64) {
        while self.needed.pop_front_if(|it| it.0 < through).is_some() {}
    }

    /// Where the echo of the commit at `start` goes. Of one that is longer than the ring, only the head does.
    pub(crate) fn take(&mut self, start: u64, blocks: usize) -> Vec<Address> {
        let first = self.next;
        self.next += if narrow(blocks) <= self.blocks { blocks as u64 } else { 1 };
        self.needed.push_back((start, first));
        (first..self.next).map(|it| address(it, self.blocks)).collect()
    }
}

/// The ring, as a start has found it.
#[derive(Default)]
pub(crate) struct Echoes {
    blocks: Vec<Outcome>,
    /// The index of each head, by its commit's position and its boot.
    heads: BTreeMap<(u64, u64), (usize, Head)>,
}

impl Echoes {
    /// A store of format 7 has none.
    pub(crate) fn read(disk: &mut dyn Disk, superblock: &Superblock) -> Echoes {
        if !superblock.has_twins() {
            return Echoes::default();
        }
        let length = superblock.ring_blocks;
        let addresses = Vec::from_iter((0..length).map(|it| address(it.into(), length)));
        let mut blocks = gather_now(disk, addresses.clone());
        for (block, address) in blocks.iter_mut().zip(addresses).filter(|it| it.0.is_err()) {
            *block = reread(|| gather_now(disk, vec![address]).remove(0), Result::is_ok);
        }
        let mut heads = BTreeMap::new();
        for (index, block) in blocks.iter().enumerate() {
            let head = block.as_ref().ok().and_then(|it| format::unframe(superblock.store_id, it));
            let Some((head @ Head { chain, .. }, ..)) = head else { continue };
            if !superblock.has_dropped(&chain) {
                heads.insert((chain.start.block, chain.boot), (index, head));
            }
        }
        Echoes { blocks, heads }
    }

    /// Every block of it could be read, so a commit that has no echo here was never durable.
    pub(crate) fn is_whole(&self) -> bool {
        !self.blocks.is_empty() && self.blocks.iter().all(Result::is_ok)
    }

    pub(crate) fn unreadable(&self) -> impl Iterator<Item = Address> {
        let bad = (0..).zip(&self.blocks).filter(|it| it.1.is_err());
        bad.map(|it| address(it.0, narrow(self.blocks.len())))
    }

    /// The commits before this position were durable, by what the heads since that boot say.
    pub(crate) fn synced(&self, first_boot: u64) -> u64 {
        let chains = self.heads.values().map(|it| it.1.chain);
        chains.filter(|it| it.boot >= first_boot).map(|it| it.synced).max().unwrap_or(0)
    }

    /// The ring goes on after its newest echo.
    pub(crate) fn next(&self) -> u64 {
        let newest = self.heads.iter().max_by_key(|((start, boot), _)| (*boot, *start));
        newest.map_or(0, |(_, (index, head))| {
            *index as u64 + 1 + u64::from(head.more.map_or(0, |it| it.0))
        })
    }

    /// A later boot has replaced what an earlier one left there.
    fn head_at(&self, start: Position) -> Option<&(usize, Head)> {
        let mut all = self.heads.range((start.block, 0)..=(start.block, u64::MAX)).map(|it| it.1);
        all.rfind(|it| it.1.chain.start == start)
    }

    /// That of the commit which starts there, or 0 if it has no echo.
    pub(crate) fn boot_at(&self, start: Position) -> u64 {
        self.head_at(start).map_or(0, |it| it.1.chain.boot)
    }

    /// The head of the commit that starts there, and what follows that as far as its other frame is long.
    pub(crate) fn frames(&self, start: Position) -> Option<[Bytes; 2]> {
        let (index, head) = self.head_at(start)?;
        let length = head.more.map_or(0, |it| it.0 as usize).min(self.blocks.len());
        let more = self.blocks.iter().cycle().skip(index + 1).take(length);
        let more = Vec::from_iter(more.map(|it| it.as_deref().unwrap_or(&[0; BLOCK_BYTES])));
        Some([self.blocks[*index].clone().ok()?, more.concat().into()])
    }
}
