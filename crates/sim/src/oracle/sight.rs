//! The little that the oracle takes a node's word for.

use std::hash::{DefaultHasher, Hash, Hasher};

use twinvol_mirror::{Node, State};
use twinvol_store::{BlockSet, Set, View};

use super::lineage::{Blocks, ELSEWHERE};
use crate::content::Layout;

pub(super) type Generation = u64;

/// A node that lied here would only make its other answers wrong.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Sight {
    pub(super) missing: Blocks,
    pub(super) serving_image: bool,
    pub(super) connected: bool,
}

impl Sight {
    pub(super) fn of(node: &Node, layout: &Layout) -> Sight {
        let missing = node.inspect().contents().set(Set::Missing(View::Volume));
        let state = node.state();
        Sight {
            missing: blocks_in(missing, layout),
            serving_image: !missing.is_empty()
                && state != State::Resyncing
                && node.status().serving_whole_image,
            connected: state == State::Connected,
        }
    }

    /// The blocks that are missing from what the node serves.
    pub(super) fn lacking(self) -> Blocks {
        if self.serving_image { 0 } else { self.missing }
    }
}

pub(super) fn missing_before_adoption(node: &Node, layout: &Layout) -> Blocks {
    blocks_in(node.inspect().contents().set(Set::SealedMissing), layout)
}

pub(super) fn doubt(node: &Node, layout: &Layout) -> Blocks {
    let contents = node.inspect().contents();
    blocks_in(contents.set(Set::Doubt), layout) | blocks_in(contents.set(Set::SealedDoubt), layout)
}

pub(super) fn newest_doubt_copy(node: &Node, layout: &Layout) -> Blocks {
    let contents = node.inspect().contents();
    let newest = contents.images().filter(|&image| contents.is_excerpt(View::Image(image))).last();
    newest.map_or(0, |image| blocks_in(contents.set(Set::Own(image)), layout))
}

pub(super) fn blocks_in(set: &BlockSet, layout: &Layout) -> Blocks {
    if set.is_empty() {
        return 0;
    }
    let marked = layout.blocks.iter().enumerate().filter(|(_, block)| set.contains(**block));
    let blocks = marked.fold(0, |blocks: Blocks, (index, _)| blocks | 1 << index);
    if set.len() > blocks.count_ones().into() { blocks | ELSEWHERE } else { blocks }
}

/// The last shared generation in the history that the node shows.
pub(super) fn base(node: &Node) -> Option<Generation> {
    let shared = node.status().history.into_iter().rfind(|generation| generation.node.is_none())?;
    let mut hasher = DefaultHasher::new();
    shared.id.hash(&mut hasher);
    Some(hasher.finish())
}
