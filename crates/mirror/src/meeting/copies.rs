//! The copies that a node has, and those that it has released.

use minicbor::{Decode, Encode};
use twinvol_history::Tip;

use crate::api::{Asker, CopyId, LinkLoss};
use crate::versions::{Listing, MAX_COPIES_EVER, MAX_LISTED, PeerView, Versions};
use crate::wire::{require, twins};

#[derive(Debug, Encode, Decode)]
#[cbor(map)]
pub(super) struct CopiesPart {
    /// Each with how many of its blocks the node lacks, if it has a version of it at all.
    #[n(0)]
    pub(super) listed: Vec<(twins::Listing, Option<u64>)>,
    /// The writes of the copies that its memo lists.
    #[n(1)]
    pub(super) noted: Tip,
    /// The releases that it has no confirmation of.
    #[n(2)]
    pub(super) releases: Vec<(CopyId, Option<Asker>)>,
    /// The latest, confirmed or not.
    #[n(3)]
    pub(super) released: Vec<CopyId>,
    /// Those that were whole, each with its writes, as far as its disk knows.
    #[n(4)]
    pub(super) released_versions: Vec<(CopyId, Tip)>,
}

/// [`CopiesPart::listed`], once that is checked.
#[derive(Default)]
pub(super) struct Listed(Vec<(Listing, Option<u64>)>);

impl CopiesPart {
    pub(super) fn new(versions: &Versions) -> CopiesPart {
        let copies = versions.catalogue().copies().iter();
        CopiesPart {
            listed: copies
                .map(|it| ((&it.listing).into(), it.holes(versions.contents())))
                .collect(),
            noted: versions.memo().noted_copies(),
            releases: versions.catalogue().releases().to_vec(),
            released: versions.memo().released().to_vec(),
            released_versions: versions.released_versions().to_vec(),
        }
    }

    pub(super) fn listed(&self) -> Result<Listed, LinkLoss> {
        require(self.listed.len() <= MAX_LISTED + MAX_COPIES_EVER)?;
        require(self.released.len() <= MAX_COPIES_EVER)?;
        let listed = self.listed.iter().map(|(listing, holes)| Ok((listing.checked()?, *holes)));
        listed.collect::<Result<_, _>>().map(Listed)
    }

    pub(super) fn hear_released_versions(
        &self,
        versions: &mut Versions,
        peer: &PeerView,
    ) -> Result<(), LinkLoss> {
        require(self.released_versions.len() <= MAX_COPIES_EVER)?;
        versions.hear_of_released_versions(self.released_versions.clone(), peer);
        Ok(())
    }

    /// Makes this node's list the union of the two, less what either has released.
    pub(super) fn hear(&self, versions: &mut Versions, ours: &CopiesPart) -> Result<(), LinkLoss> {
        let Listed(copies) = self.listed()?;
        for (id, asker) in &self.releases {
            versions.hear_of_release(*id, asker.clone());
        }
        for (listing, holes) in &copies {
            require(versions.catalogue().copies().len() <= MAX_LISTED)?;
            versions.learn_copy(listing.clone(), holes.is_some());
        }
        for &id in self.released.iter().chain(&ours.released) {
            versions.hear_of_release(id, None);
        }
        versions.hear_of_holes(|id| copies.iter().find(|(it, _)| it.id == id)?.1);
        Ok(())
    }
}

impl Listed {
    pub(super) fn all(&self) -> impl Iterator<Item = &Listing> {
        self.0.iter().map(|(it, _)| it)
    }

    /// Those of which the node has every block.
    pub(super) fn whole(&self) -> impl Iterator<Item = &Listing> {
        self.0.iter().filter(|(_, holes)| *holes == Some(0)).map(|(it, _)| it)
    }
}

pub(super) fn tips<'a>(copies: impl Iterator<Item = &'a Listing>) -> Vec<Tip> {
    copies.filter_map(|it| it.tip.clone()).collect()
}
