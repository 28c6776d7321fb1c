//! What a node remembers besides its blocks and their marks. It is saved in the store's log, so
//! it changes in the same commit as they do.
//!
//! This file has what is stored. The others have the steps that change it outside a meeting, and
//! the reasons for each part.

pub(crate) mod backups;
pub(crate) mod doubt;
pub(crate) mod history;
mod separation;
mod whole_image;

use serde::{Deserialize, Serialize};
use twinvol_store::{Contents, ImageId, OpenError, Set, View};

use self::backups::Precautions;
use self::history::History;
use crate::audit::Outbox;
use crate::{CopyId, CopyInfo, Identity};

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Ledger {
    pub(crate) identity: Identity,
    /// Random, so that a copied directory is recognised whatever it has been renamed to.
    pub(crate) disk_id: u64,
    pub(crate) peer: Option<String>,
    pub(crate) history: History,
    pub(crate) seal: Option<Seal>,
    /// Present only while blocks are missing.
    pub(crate) whole_image: Option<WholeImage>,
    /// The missing blocks were chosen without marks, because a disk was old. Most are right
    /// already, so the resync compares hashes before it sends any.
    pub(crate) by_hash: bool,
    /// The peer has shown this disk to be an old one. It serves nothing until it adopts.
    pub(crate) outdated: bool,
    /// Oldest first.
    pub(crate) copies: Vec<Copy>,
    /// Copies released here that the peer may still hold.
    pub(crate) tombstones: Vec<CopyId>,
    /// This and what follows came later. `to_bytes` appends them, so that older ledgers still load.
    #[serde(skip)]
    pub(crate) last_lone_write_unix_seconds: Option<u64>,
    #[serde(skip)]
    pub(crate) precautions: Precautions,
    #[serde(skip)]
    pub(crate) outbox: Outbox,
}

/// What it takes to undo an adoption, kept until the peer is known to have made it too.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Seal {
    pub(crate) history: History,
    pub(crate) last_write: u64,
    pub(crate) confirmed: u64,
    pub(crate) outdated: bool,
    pub(crate) copy: Option<CopyId>,
}

/// The volume as it last was with no block missing.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct WholeImage {
    pub(crate) image: ImageId,
    /// A client may depend on newer data, so only an operator may go back to the image.
    pub(crate) used: bool,
    /// The image lacks acknowledged writes, so going back to it is a divergence.
    pub(crate) behind: bool,
}

/// What both nodes know about a divergence copy.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Listing {
    /// Copies are ordered by this and then by id, because clocks cannot be trusted to.
    pub(crate) ordinal: u64,
    pub(crate) id: CopyId,
    pub(crate) node: String,
    pub(crate) changed_blocks: u64,
    pub(crate) created_unix_seconds: u64,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Copy {
    pub(crate) listing: Listing,
    /// `None` until this node has surveyed the peer's.
    pub(crate) image: Option<ImageId>,
    /// The only disk that had it is gone. It stays listed, so that the loss is seen.
    pub(crate) lost: bool,
}

impl Ledger {
    pub(crate) fn new(identity: Identity, disk_id: u64) -> Ledger {
        Ledger {
            identity,
            disk_id,
            peer: None,
            history: History::default(),
            seal: None,
            whole_image: None,
            by_hash: false,
            outdated: false,
            copies: Vec::new(),
            tombstones: Vec::new(),
            last_lone_write_unix_seconds: None,
            precautions: Precautions::default(),
            outbox: Outbox::default(),
        }
    }

    pub(crate) fn read(contents: &Contents) -> Result<Ledger, OpenError> {
        Ledger::from_bytes(contents.ledger()).map_err(|_| OpenError::Damaged("ledger"))
    }

    fn from_bytes(bytes: &[u8]) -> postcard::Result<Ledger> {
        let (mut ledger, mut rest) = postcard::take_from_bytes::<Ledger>(bytes)?;
        if !rest.is_empty() {
            (ledger.last_lone_write_unix_seconds, rest) = postcard::take_from_bytes(rest)?;
        }
        if !rest.is_empty() {
            (ledger.precautions, rest) = postcard::take_from_bytes(rest)?;
        }
        if !rest.is_empty() {
            ledger.outbox = postcard::from_bytes(rest)?;
        }
        Ok(ledger)
    }

    pub(crate) fn to_bytes(&self) -> bytes::Bytes {
        let all = (self, self.last_lone_write_unix_seconds, &self.precautions, &self.outbox);
        postcard::to_stdvec(&all).expect("writing to memory cannot fail").into()
    }

    /// The node is new, and has not yet made an adoption that its peer is known to share.
    pub(crate) fn is_joining(&self) -> bool {
        self.seal.as_ref().map_or(&self.history, |seal| &seal.history).base().is_none()
    }

    /// What clients see while there is no peer to fetch missing blocks from.
    pub(crate) fn view_alone(&self) -> View {
        self.whole_image
            .filter(|whole| !whole.used)
            .map_or(View::Volume, |whole| View::Image(whole.image))
    }

    pub(crate) fn copy(&self, id: CopyId) -> Option<&Copy> {
        self.copies.iter().find(|copy| copy.listing.id == id)
    }

    pub(crate) fn copy_mut(&mut self, id: CopyId) -> Option<&mut Copy> {
        self.copies.iter_mut().find(|copy| copy.listing.id == id)
    }

    pub(crate) fn next_copy_ordinal(&self) -> u64 {
        self.copies.last().map_or(0, |copy| copy.listing.ordinal.saturating_add(1))
    }

    pub(crate) fn copy_infos(&self, contents: &Contents) -> Vec<CopyInfo> {
        let volume_blocks = self.identity.size_bytes / crate::BLOCK_BYTES as u64;
        let info = |Copy { listing, image, lost }: &Copy| CopyInfo {
            id: listing.id,
            node: listing.node.clone(),
            changed_blocks: listing.changed_blocks,
            created_unix_seconds: listing.created_unix_seconds,
            complete: *lost
                || image.is_some_and(|id| contents.set(Set::Missing(View::Image(id))).is_empty()),
            unreadable_blocks: image.map_or(if *lost { volume_blocks } else { 0 }, |id| {
                contents.set(Set::Lost(id)).len()
            }),
        };
        self.copies.iter().map(info).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ledger::history::{Base, Generation, GenerationId, Kind};

    const FIXTURE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/fixtures/ledger-1.bin");

    /// Every field is there, and differs from its neighbours, so that a swap shows.
    fn full_ledger() -> Ledger {
        let (mut history, id) = (History::default(), GenerationId(1));
        let kind = Kind::Shared(Base { id, lineage: GenerationId(2), ordinal: 3 });
        history.push(Generation { id, parent: None, kind, began_unix_seconds: 4 });
        let seal = Seal {
            history: history.clone(),
            last_write: 6,
            confirmed: 5,
            copy: Some(CopyId(7)),
            outdated: true,
        };
        let (parent, kind) = (Some(id), Kind::Lone { node: "a".into() });
        history.push(Generation { id: GenerationId(8), parent, kind, began_unix_seconds: 9 });
        let listing = Listing {
            ordinal: 10,
            id: CopyId(7),
            node: "b".into(),
            changed_blocks: 11,
            created_unix_seconds: 12,
        };
        let identity = Identity { volume: "v".into(), node: "a".into(), size_bytes: 4 << 40 };
        Ledger {
            peer: Some("b".into()),
            history,
            seal: Some(seal),
            whole_image: Some(WholeImage { image: ImageId(13), used: true, behind: false }),
            by_hash: true,
            copies: vec![Copy { listing, image: Some(ImageId(14)), lost: false }],
            tombstones: vec![CopyId(15)],
            ..Ledger::new(identity, u64::MAX)
        }
    }

    /// The store's `tests/golden.rs` says when and how to write the fixture again.
    #[test]
    fn the_golden_ledger_of_format_1_reads_the_same() {
        if std::env::var_os("REGENERATE").is_some() {
            std::fs::write(FIXTURE, full_ledger().to_bytes()).unwrap();
        }
        let found = Ledger::from_bytes(&std::fs::read(FIXTURE).unwrap()).unwrap();
        assert_eq!(format!("{found:?}"), format!("{:?}", full_ledger()));
    }
}
