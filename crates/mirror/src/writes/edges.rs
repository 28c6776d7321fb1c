//! A write's *edges*: the blocks, at most two, that it covers only in part. The store takes only
//! whole blocks, so what they hold now has to be found first.
//!
//! So has what newer writes have put in place of one that is applied again.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use twinvol_store::{Block, Entry, Place, checksum};

use crate::api::MAX_REQUEST_BLOCKS;
use crate::change::{Body, Span};
use crate::versions::{Versions, Watch};

pub(super) enum Edges {
    /// What each edge holds; `None` stands for zeros.
    Known(Vec<(u32, Option<Bytes>)>),
    OnDisk(Vec<(u32, Entry)>),
    Damaged,
    /// The map says "later".
    Unloaded,
}

/// The blocks whose present data goes into a write's change.
pub(super) enum Needs {
    Edges,
    /// It has taken effect, and must leave these as they are: its edges, and those that may no
    /// longer have its data.
    Kept(Vec<u32>),
    /// So much has been written where it trimmed that no message could hold it.
    TooMuch,
    /// The map says "later".
    Unloaded,
}

impl Needs {
    pub(super) fn to_keep(span: &Span, earlier: &ReadEdges, versions: &Versions) -> Needs {
        let Some(view) = versions.map().load(span.blocks()) else { return Needs::Unloaded };
        let volume = versions.volume();
        if let Body::Zeros(_) | Body::Holes(_) = span.body {
            let data = view.slots(volume);
            if data.len() > MAX_REQUEST_BLOCKS {
                return Needs::TooMuch;
            }
            let blocks = BTreeSet::from_iter(data.iter().map(|it| it.0).chain(span.edges()));
            return Needs::Kept(blocks.into_iter().collect());
        }
        let is_unchanged = |block| {
            let (Place::Slot(entry), Some(own), Some(read)) =
                (view.place(volume, block), span.data_for(block), earlier.get(block))
            else {
                return false;
            };
            // Other data may have the same checksum, so that counts only where nothing else is left.
            read.data
                .as_ref()
                .map_or_else(|| entry.checksum == checksum(block, own), |it| it == own)
        };
        Needs::Kept(span.blocks().filter(|&block| !is_unchanged(block)).collect())
    }

    pub(super) fn slots(&self, span: &Span) -> usize {
        match self {
            Needs::Kept(blocks) => span.slots_needed().max(blocks.len()),
            Needs::Edges | Needs::TooMuch | Needs::Unloaded => span.slots_needed(),
        }
    }
}

/// What has been read for a write. A block counts only if no other write has replaced it since.
#[derive(Default)]
pub(super) struct ReadEdges(BTreeMap<u32, (Watch, Option<Block>)>);

impl ReadEdges {
    pub(super) fn begin(&mut self, versions: &mut Versions, entries: &[(u32, Entry)]) {
        self.0.extend(entries.iter().map(|&(block, _)| (block, (versions.watch(block), None))));
    }

    pub(super) fn finish(&mut self, blocks: Vec<Block>) {
        for block in blocks {
            self.0.entry(block.number).and_modify(|(_, read)| *read = Some(block));
        }
    }

    fn get(&self, block: u32) -> Option<&Block> {
        self.0.get(&block).filter(|(watch, _)| watch.is_unchanged())?.1.as_ref()
    }
}

impl Edges {
    pub(super) fn of(
        blocks: impl Iterator<Item = u32>,
        earlier: &ReadEdges,
        versions: &Versions,
    ) -> Edges {
        let (mut known, mut on_disk) = (Vec::new(), Vec::new());
        for block in blocks {
            let Some(view) = versions.map().load(block..block + 1) else { return Edges::Unloaded };
            match view.place(versions.volume(), block) {
                Place::Zero => known.push((block, None)),
                Place::Unknown => return Edges::Damaged,
                Place::Slot(entry) => match earlier.get(block) {
                    Some(Block { data: None, .. }) => return Edges::Damaged,
                    Some(read) => known.push((block, read.data.clone())),
                    None => match versions.store().unwritten_data(entry) {
                        Some(data) => known.push((block, Some(data))),
                        None => on_disk.push((block, entry)),
                    },
                },
            }
        }
        if on_disk.is_empty() { Edges::Known(known) } else { Edges::OnDisk(on_disk) }
    }
}
