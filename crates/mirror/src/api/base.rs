//! What a node can say of a *base*: the version that the two sides of a divergence had in common.

use super::ids::CopyId;

/// A base that is at hand is read like a copy with that id, which never comes to mean another version.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BaseInfo {
    /// All of it is on this node.
    Whole(CopyId),
    /// This node is fetching it, and has its peer answer the reads meanwhile.
    Arriving(CopyId),
    /// This node does not have all of it, and its peer is away or does not either.
    Lacking(CopyId),
    /// This node's disk needed the room.
    GivenUp,
    /// The copy is from no divergence, or from a release that kept no bases, or the history does not show
    /// all that its sides share.
    NeverHad,
}

impl BaseInfo {
    /// If it can be read on this node.
    pub fn id(self) -> Option<CopyId> {
        match self {
            BaseInfo::Whole(id) | BaseInfo::Arriving(id) => Some(id),
            BaseInfo::Lacking(_) | BaseInfo::GivenUp | BaseInfo::NeverHad => None,
        }
    }
}
