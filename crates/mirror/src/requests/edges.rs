//! A write's *edges*: the blocks, at most two, that it covers only in part. The store takes only
//! whole blocks, so what they hold now has to be found first.

use bytes::Bytes;
use twinvol_store::{Block, Entry, Place};

use crate::change::Span;
use crate::versions::Versions;

pub(super) enum Edges {
    /// What each edge holds; `None` stands for zeros.
    Known(Vec<(u32, Option<Bytes>)>),
    OnDisk(Vec<(u32, Entry)>),
    Damaged,
}

impl Edges {
    /// A block that was read `earlier` counts only if no write has replaced it since.
    pub(super) fn of(span: &Span, earlier: &[Block], versions: &Versions) -> Edges {
        let (mut known, mut on_disk) = (Vec::new(), Vec::new());
        for block in span.edges() {
            match versions.contents().place(versions.volume(), block) {
                Place::Zero => known.push((block, None)),
                Place::Unknown => return Edges::Damaged,
                Place::Slot(entry) => {
                    match earlier.iter().find(|read| read.number == block && read.entry == entry) {
                        Some(Block { data: None, .. }) => return Edges::Damaged,
                        Some(read) => known.push((block, read.data.clone())),
                        None => match versions.store().unwritten_data(entry) {
                            Some(data) => known.push((block, Some(data))),
                            None => on_disk.push((block, entry)),
                        },
                    }
                }
            }
        }
        if on_disk.is_empty() { Edges::Known(known) } else { Edges::OnDisk(on_disk) }
    }
}
