//! Keeping the two nodes' bases the same.
//!
//! Each tells the other which it has, and of which copies. `copies` then fetches what only the peer has
//! whole. So a cut, a crash and a new disk need no rules of their own.

use std::collections::BTreeMap;

use twinvol_store::Ticket;

use crate::api::{BaseInfo, CopyId, Lane, LinkLoss};
use crate::meeting::Met;
use crate::out::Out;
use crate::versions::{MAX_LISTED, Versions};
use crate::wire::{BaseList, ListedBase, require};

pub(crate) struct BaseExchange {
    are_shared: bool,
    /// As it was last sent.
    ours: BaseList,
    /// `None` until the first pulse.
    theirs: Option<BaseList>,
    /// The revisions of the copies and the bases when both lists were last gone through.
    seen: Option<[u64; 2]>,
    /// Each that has arrived, with the commit after which the peer is told so.
    arrivals: BTreeMap<CopyId, Ticket>,
}

fn revisions(versions: &Versions) -> [u64; 2] {
    [versions.catalogue().revision(), versions.bases().revision()]
}

fn is_whole(versions: &Versions, id: CopyId) -> bool {
    versions
        .bases()
        .get(id)
        .is_some_and(|it| it.describe(versions.contents()) == BaseInfo::Whole(id))
}

/// The first that `from` has, and `to` wants.
fn first_to_pass(from: &BaseList, to: &BaseList) -> Option<CopyId> {
    let has = |wanted: &&ListedBase| {
        from.bases.iter().any(|it| it.is_whole && (it.id, &it.tip) == (wanted.id, &wanted.tip))
    };
    to.bases.iter().filter(|it| it.is_wanted).find(has).map(|it| it.id)
}

impl BaseExchange {
    pub(super) fn new(met: &Met) -> BaseExchange {
        let (ours, theirs, seen, arrivals) = Default::default();
        BaseExchange { are_shared: met.disks_are_of_one_volume(), ours, theirs, seen, arrivals }
    }

    pub(super) fn receive(&mut self, theirs: BaseList) -> Result<(), LinkLoss> {
        require(self.are_shared && theirs.bases.len() <= MAX_LISTED)?;
        (self.theirs, self.seen) = (Some(theirs), None);
        Ok(())
    }

    /// A peer that has sent no list by now has no bases.
    pub(super) fn hear_pulse(&mut self) {
        if self.theirs.is_none() {
            (self.theirs, self.seen) = (Some(BaseList::default()), None);
        }
    }

    /// Neither node has anything left to fetch.
    pub(super) fn are_level(&self) -> bool {
        self.to_fetch().is_none()
            && self.theirs.as_ref().is_none_or(|it| first_to_pass(&self.ours, it).is_none())
    }

    pub(super) fn to_fetch(&self) -> Option<CopyId> {
        first_to_pass(self.theirs.as_ref()?, &self.ours)
    }

    pub(crate) fn is_whole_on_peer(&self, id: CopyId) -> bool {
        self.theirs.iter().flat_map(|it| &it.bases).any(|it| it.is_whole && it.id == id)
    }

    /// If not, [`Self::send_due`] would do nothing.
    pub(super) fn has_news(&self, versions: &Versions) -> bool {
        self.are_shared
            && (self.seen != Some(revisions(versions))
                || (self.theirs.is_some() && versions.awaits_word_on_base())
                || self.ours.bases.iter().any(|it| it.is_wanted && is_whole(versions, it.id)))
    }

    /// In each turn before the pulse, and before the news of a copy. So a copy never arrives before its base's name.
    pub(super) fn send_due(&mut self, versions: &mut Versions, out: &mut Out) {
        if !self.has_news(versions) {
            return;
        }
        if let Some(BaseList { bases }) = &self.theirs {
            versions.hear_of_bases(bases.iter().map(|it| (&it.tip, &it.copies[..])));
        }
        self.seen = Some(revisions(versions));
        let (before, bases) = (&self.ours.bases, versions.bases());
        let list = bases.all().iter().map(|base| {
            let (id, info) = (base.id, base.describe(versions.contents()));
            let is_whole = info == BaseInfo::Whole(id)
                && (!before.iter().any(|it| it.is_wanted && it.id == id)
                    || versions.is_durable(*self.arrivals.entry(id).or_insert(versions.ticket())));
            let (tip, copies) = (base.tip.clone(), bases.copies_of(id).collect());
            ListedBase {
                id,
                tip,
                copies,
                is_whole,
                is_wanted: !is_whole && info != BaseInfo::GivenUp,
            }
        });
        let ours = BaseList { bases: list.collect() };
        if ours != self.ours {
            out.offer(Lane::Control, ours.clone());
            self.ours = ours;
        }
    }
}
