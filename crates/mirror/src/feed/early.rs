//! Both ends of a feed's [early writes](crate::versions): those that go to the replica beside their own commit.
//!
//! ```text
//! source   commit ──► save names it ──► Committed ─┐   save, with the watermark ─┐
//!            │                                     ▼                             ├──► reply
//! target     └──► commit ─────────────────────► save says that ──► FollowerNoted ┘
//! ```
//!
//! That is three syncs in a row. The source's two saves are one if the target's commit ends first.

use std::collections::VecDeque;
use std::ops::Range;

use twinvol_store::Ticket;

use crate::api::SaveId;
use crate::durability::FeedPlace;
use crate::versions::Versions;

/// The source says `Committed` of an early write only once no start of it drops that.
#[derive(Default)]
pub(super) struct Naming {
    last_early: FeedPlace,
    told: FeedPlace,
    /// What is durable, and the save that names it.
    saves: VecDeque<(FeedPlace, Ticket, SaveId)>,
}

impl Naming {
    pub(super) fn sent_early(&mut self, place: FeedPlace) {
        self.last_early = place;
    }

    pub(super) fn is_at_rest(&self) -> bool {
        self.saves.is_empty()
    }

    /// The place that the target may now hear of. `durable`: this disk has come so far since the last call.
    pub(super) fn take_committed(
        &mut self,
        versions: &mut Versions,
        durable: Option<FeedPlace>,
    ) -> Option<FeedPlace> {
        if self.is_at_rest() && self.last_early <= self.told {
            return durable.inspect(|&place| self.told = place);
        }
        if let Some(place) = durable {
            self.saves.push_back((place, versions.store().durable(), versions.save_for(None)));
        }
        let is_named = |&mut (_, commit, save): &mut (_, _, SaveId)| {
            versions.durability().is_vouched_for(commit, save)
        };
        let (place, ..) = std::iter::from_fn(|| self.saves.pop_front_if(is_named)).last()?;
        self.told = place;
        Some(place)
    }
}

/// The target confirms an early write only once a start of it would know that the source has named that.
#[derive(Default)]
pub(super) struct Hearing {
    /// The places of the first and the last that have gone into the replica.
    taken: Option<[FeedPlace; 2]>,
    /// The first has been confirmed. So the memo speaks of this feed, and what it leaves out has not been named.
    is_in_memo: bool,
    /// Some have been named since `commit`, which stands in for a memo that is late.
    has_news: bool,
    commit: Ticket,
}

impl Hearing {
    /// Whether one more may go into the replica before it is named.
    pub(super) fn has_room(&self, versions: &Versions, blocks: &Range<u32>) -> bool {
        self.is_in_memo
            && !versions.durability().memo_may_soon_be_late()
            && versions.has_room_for_early(blocks)
    }

    pub(super) fn took(&mut self, place: FeedPlace) {
        self.taken.get_or_insert([place; 2])[1] = place;
    }

    /// `committed`: what the source has last said.
    pub(super) fn is_ahead(&self, committed: FeedPlace) -> bool {
        self.taken.is_some_and(|[_, last]| last > committed)
    }

    pub(super) fn hear(&mut self, versions: &mut Versions, committed: FeedPlace) {
        let Some([_, last]) = self.taken else { return };
        let left = usize::try_from(last.writes_since(committed)).expect("they are in memory");
        let named = versions.unnamed_writes().saturating_sub(left);
        versions.source_named(named);
        self.has_news |= named > 0;
    }

    /// Has a commit say what a late memo does not. Returns whether the confirmations may go on.
    pub(super) fn stand_in_for_memo(&mut self, versions: &mut Versions) -> bool {
        if !versions.durability().memo_is_late() {
            return true;
        }
        if versions.is_durable(self.commit) && std::mem::take(&mut self.has_news) {
            self.commit = versions.demand_commit();
        }
        versions.is_durable(self.commit)
    }

    pub(super) fn confirmed(&mut self, place: FeedPlace) {
        self.is_in_memo |= self.taken.is_some_and(|[first, _]| first <= place);
    }
}
