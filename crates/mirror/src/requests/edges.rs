//! A write's *edges*: the blocks, at most two, that it covers only in part. The store takes only
//! whole blocks, so what they hold now has to be found first.

use std::ops::Range;

use bytes::Bytes;
use twinvol_store::{Block, Entry, Place, View};

use super::Span;
use crate::local::Local;

pub(super) enum Edges {
    /// What each edge holds; `None` stands for zeros.
    Known(Vec<(u32, Option<Bytes>)>),
    OnDisk(Vec<(u32, Entry)>),
    /// The peer has to supply these first.
    Missing(Vec<Range<u32>>),
    Damaged,
}

impl Edges {
    /// A block that was read `earlier` counts only if no write has replaced it since.
    pub(super) fn of(span: &Span, earlier: &[Block], local: &Local, view: View) -> Edges {
        let (mut known, mut on_disk, mut missing) = (Vec::new(), Vec::new(), Vec::new());
        for block in span.edges() {
            match local.contents().place(view, block) {
                Place::Zero => known.push((block, None)),
                Place::Missing => missing.push(block..block + 1),
                Place::Lost => return Edges::Damaged,
                Place::Slot(entry) => {
                    match earlier.iter().find(|read| read.number == block && read.entry == entry) {
                        Some(Block { data: None, .. }) => return Edges::Damaged,
                        Some(read) => known.push((block, read.data.clone())),
                        None => match local.store.unwritten_data(entry) {
                            Some(data) => known.push((block, Some(data))),
                            None => on_disk.push((block, entry)),
                        },
                    }
                }
            }
        }
        if !missing.is_empty() {
            Edges::Missing(missing)
        } else if !on_disk.is_empty() {
            Edges::OnDisk(on_disk)
        } else {
            Edges::Known(known)
        }
    }
}
