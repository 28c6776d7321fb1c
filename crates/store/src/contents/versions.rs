//! Versions are numbers with parents. Each page and each recent change knows the newest version of its
//! time, and a younger one looks there for what its ancestor had. So none of this touches the map.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::format::MAX_COUNT;
use crate::{BlockSet, VersionId};

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Versions {
    pub(crate) volume: VersionId,
    pub(crate) newest: VersionId,
    /// All but the volume and the excerpts.
    pub(crate) others: BTreeSet<VersionId>,
    /// Each with the blocks that it sees.
    pub(crate) excerpts: BTreeMap<VersionId, BlockSet>,
    pub(crate) shrunk: BTreeSet<VersionId>,
    pub(crate) parents: BTreeMap<VersionId, VersionId>,
    /// How many have ever been dropped.
    pub(crate) drops: u64,
}

impl Versions {
    /// Those that are no excerpts, the volume first.
    pub(crate) fn whole(&self) -> impl Iterator<Item = VersionId> + '_ {
        std::iter::once(self.volume).chain(self.others.iter().copied())
    }

    pub(crate) fn all(&self) -> impl Iterator<Item = VersionId> + '_ {
        self.whole().chain(self.excerpts.keys().copied())
    }

    pub(crate) fn is_whole(&self, version: VersionId) -> bool {
        version == self.volume || self.others.contains(&version)
    }

    pub(crate) fn sees(&self, version: VersionId, block: u32) -> bool {
        self.is_whole(version) || self.excerpts.get(&version).is_some_and(|it| it.contains(block))
    }

    /// The version that stood for this one when `newest` was the newest.
    #[inline]
    pub(crate) fn then(&self, mut version: VersionId, newest: VersionId) -> VersionId {
        while version > newest
            && let Some(&parent) = self.parents.get(&version)
        {
            version = parent;
        }
        version
    }

    /// The caller says which kind it is.
    pub(super) fn child_of(&mut self, parent: VersionId) -> VersionId {
        self.newest.0 += 1;
        self.parents.insert(self.newest, parent);
        self.newest
    }

    pub(super) fn switch(&mut self, to: VersionId) {
        self.others.insert(std::mem::replace(&mut self.volume, to));
        self.others.remove(&to);
    }

    pub(super) fn remove(&mut self, version: VersionId) {
        self.others.remove(&version);
        self.excerpts.remove(&version);
        self.shrunk.remove(&version);
        self.drops += 1;
    }

    /// Keeps only the ancestry of living versions. No recent change may lead to any other.
    pub(super) fn forget_the_childless(&mut self) {
        let mut old = std::mem::take(&mut self.parents);
        for mut version in Vec::from_iter(self.all()) {
            while let Some(parent) = old.remove(&version) {
                self.parents.insert(version, parent);
                version = parent;
            }
        }
    }

    pub(crate) fn is_sound(&self) -> bool {
        (self.newest.0 | self.drops) < MAX_COUNT
            && self.all().all(|it| it <= self.newest)
            && BTreeSet::from_iter(self.all()).len() == self.all().count()
            && self.shrunk.is_subset(&self.others)
            && self.parents.iter().all(|(child, parent)| parent < child)
    }
}
