//! Keeping the two nodes' snapshots the same.
//!
//! A level pair takes one at a place among the writes, so nothing has to be copied. Any other node takes
//! it alone. Each tells the other its *holdings*: what it has, has given up, and knows to be released.
//! Each then lists what the other has, and `copies` fetches that. So a cut, a crash, and a new or an
//! old disk need no rules of their own.

use std::collections::{BTreeMap, BTreeSet};

use twinvol_store::{Ticket, VersionId};

use crate::api::{CommandId, CopyId, Lane, LinkLoss, Refusal};
use crate::feed::Outbound;
use crate::meeting::Met;
use crate::out::Out;
use crate::versions::{MAX_RELEASED_SNAPSHOTS, MAX_SNAPSHOTS_EVER, Snapshot, Versions, Wish};
use crate::wire::{Holdings, Ordered, SnapshotMessage, Taken, require};

#[derive(Default)]
pub(crate) struct Snapshots {
    /// The two disks are of one volume, and can record what they hear.
    are_shared: bool,
    /// The list's revision when the holdings were last sent, and their commit until that is durable.
    told: u64,
    unsaved: Option<Ticket>,
    /// The newest that this node lacked then. They are fetched one by one, each beside the last.
    lacking: Option<CopyId>,
    /// Something is lacking, or its arrival is not durable.
    is_fetching: bool,
    in_feed: BTreeSet<CopyId>,
    /// `None` until the first pulse.
    theirs: Option<Holdings>,
    /// Those that the peer's disk has, or does without, and those that it knows to be released.
    settled_on_peer: BTreeSet<CopyId>,
    released_on_peer: BTreeSet<CopyId>,
    is_peer_fetching: bool,
    /// On the follower: the names that it has asked for, and what the leader has taken.
    asked: BTreeMap<CommandId, String>,
    taken: Vec<(CommandId, CopyId)>,
}

impl Snapshots {
    pub(super) fn new(met: &Met) -> Snapshots {
        Snapshots { are_shared: met.disks_are_of_one_volume(), ..Snapshots::default() }
    }

    /// Neither node has anything left to fetch.
    pub(super) fn are_level(&self) -> bool {
        !self.is_fetching && !self.is_peer_fetching
    }

    /// The peer is about to have this one's taking or release on its disk.
    pub(crate) fn awaits_peer(&self, versions: &Versions, id: CopyId) -> bool {
        match versions.snapshots().is_released(id) {
            true => self.are_shared && !self.released_on_peer.contains(&id),
            false => self.in_feed.contains(&id) && !self.settled_on_peer.contains(&id),
        }
    }

    /// On the leader of a level pair. `token`: the follower has asked for it.
    pub(super) fn order(
        &mut self,
        versions: &mut Versions,
        feed: &mut Outbound,
        wish: Wish,
        token: Option<u64>,
    ) -> Result<CopyId, Refusal> {
        let taken = versions.take_snapshot(wish);
        if taken.is_ok() || token.is_some() {
            let listing = taken.clone().ok();
            feed.send_in_order(Ordered::Snapshot(Box::new(Taken { token, listing })));
        }
        taken.map(|it| it.id).inspect(|&id| _ = self.in_feed.insert(id))
    }

    /// On its follower. See [`Self::take_answered`].
    pub(super) fn ask(&mut self, out: &mut Out, command: CommandId, wish: Wish) {
        self.asked.insert(command, wish.name.clone());
        out.send(Lane::Control, SnapshotMessage::Take(command, Box::new(wish)));
    }

    pub(super) fn has_asked(&self) -> bool {
        !self.asked.is_empty()
    }

    /// If not, [`Self::take_answered`] would do nothing.
    pub(crate) fn has_answered(&self) -> bool {
        !self.taken.is_empty()
    }

    pub(crate) fn take_answered(&mut self) -> impl Iterator<Item = (CommandId, CopyId)> {
        self.taken.drain(..)
    }

    /// At the place among the writes where the leader has taken it.
    pub(super) fn follow(
        &mut self,
        versions: &mut Versions,
        out: &mut Out,
        Taken { token, listing }: Taken,
    ) -> Result<(), LinkLoss> {
        require(listing.as_ref().is_none_or(|it| it.is_sound()))?;
        require(versions.snapshots().all().len() < 2 * MAX_SNAPSHOTS_EVER)?;
        let asked = token.and_then(|token| self.asked.remove_entry(&token));
        match (listing, asked) {
            (Some(listing), asked) => {
                self.taken.extend(asked.map(|(command, _)| (command, listing.id)));
                self.in_feed.insert(listing.id);
                versions.keep_snapshot(listing);
            }
            (None, Some((command, name))) => {
                let refusal = versions.may_take_snapshot(&name).err();
                out.answer(command, Err(refusal.unwrap_or(Refusal::Busy)));
            }
            (None, None) => return Err(LinkLoss::BadMessage),
        }
        Ok(())
    }

    /// `feed`: this node leads, and the volumes are level.
    pub(super) fn receive(
        &mut self,
        versions: &mut Versions,
        feed: Option<&mut Outbound>,
        message: SnapshotMessage,
    ) -> Result<(), LinkLoss> {
        require(self.are_shared)?;
        match message {
            SnapshotMessage::Holdings(theirs) => {
                require(
                    theirs.whole.len() <= MAX_SNAPSHOTS_EVER
                        && theirs.released.len() <= MAX_RELEASED_SNAPSHOTS
                        && theirs.whole.iter().all(|it| it.is_sound()),
                )?;
                self.hear(versions, theirs);
            }
            SnapshotMessage::Saved => self.peer_has_saved(versions),
            SnapshotMessage::Take(token, wish) => {
                let feed = feed.ok_or(LinkLoss::BadMessage)?;
                let _the_follower_is_told = self.order(versions, feed, *wish, Some(token));
            }
        }
        Ok(())
    }

    /// A peer that has sent no holdings by now has none.
    pub(super) fn hear_pulse(&mut self, versions: &mut Versions) {
        if self.theirs.is_none() && self.are_shared {
            self.hear(versions, Holdings::default());
            self.peer_has_saved(versions);
        }
    }

    fn hear(&mut self, versions: &mut Versions, theirs: Holdings) {
        versions.hear_of_released_snapshots(&theirs.released);
        theirs.whole.iter().chain(&theirs.given_up).for_each(|it| versions.hear_of_spelling(it));
        versions.hear_of_snapshots(&theirs.whole, &theirs.in_feed);
        self.is_fetching |= versions.missing_in_snapshots() > 0;
        self.theirs = Some(theirs);
    }

    fn peer_has_saved(&mut self, versions: &mut Versions) {
        let Some(Holdings { whole, given_up, released, .. }) = &self.theirs else { return };
        versions.peer_has_saved(whole, released);
        self.settled_on_peer = whole.iter().chain(given_up).map(|it| it.id).collect();
        self.released_on_peer = released.iter().map(|it| it.0).collect();
        self.judge_peer(versions);
    }

    fn judge_peer(&mut self, versions: &Versions) {
        self.is_peer_fetching = whole(versions).any(|Snapshot { listing, .. }| {
            !self.settled_on_peer.contains(&listing.id) && !self.in_feed.contains(&listing.id)
        });
    }

    /// If not, [`Self::send_due`] would do nothing.
    pub(super) fn has_news(&self, versions: &Versions) -> bool {
        (self.are_shared && self.told != versions.snapshots().revision())
            || self.lacking.is_some()
            || self.unsaved.is_some()
    }

    /// In each turn, before the pulse and the feed's messages.
    pub(super) fn send_due(&mut self, versions: &Versions, out: &mut Out) {
        let list = versions.snapshots();
        let has_arrived = self.lacking.is_some_and(|id| versions.whole_snapshot(id).is_some());
        if self.are_shared && (self.told != list.revision() || has_arrived) {
            let mut newest_first = list.all().iter().rev();
            let lacking = newest_first.find(|it| it.missing_blocks(versions.contents()) > 0);
            self.lacking = lacking.map(|it| it.listing.id);
            self.is_fetching |= self.lacking.is_some();
            (self.told, self.unsaved) = (list.revision(), Some(versions.ticket()));
            self.in_feed.retain(|&id| versions.whole_snapshot(id).is_some());
            self.judge_peer(versions);
            let given_up = list.all().iter().filter(|it| it.is_given_up);
            let holdings = Holdings {
                whole: whole(versions).map(|it| it.listing.clone()).collect(),
                in_feed: self.in_feed.iter().copied().collect(),
                given_up: given_up.map(|it| it.listing.clone()).collect(),
                released: list.released().to_vec(),
            };
            out.send(Lane::Control, SnapshotMessage::Holdings(holdings));
        }
        if self.unsaved.take_if(|ticket| versions.is_durable(*ticket)).is_some() {
            self.is_fetching = self.lacking.is_some();
            out.send(Lane::Control, SnapshotMessage::Saved);
        }
    }

    /// The one to fetch next.
    pub(super) fn to_fetch<'a>(&self, versions: &'a Versions) -> Option<&'a Snapshot> {
        let id = self.lacking.filter(|&id| self.theirs.as_ref().is_some_and(|it| it.has(id)))?;
        versions.snapshots().get(id).filter(|it| !it.is_given_up)
    }

    /// Its version, if both nodes have all of it.
    fn common(&self, versions: &Versions, it: &Snapshot) -> Option<(CopyId, VersionId)> {
        self.theirs.as_ref().filter(|theirs| theirs.has(it.listing.id))?;
        Some((it.listing.id, it.whole_version(versions.contents())?))
    }

    /// The nearest that both nodes have, for one that this node has whole.
    pub(super) fn older_than(
        &self,
        versions: &Versions,
        id: CopyId,
    ) -> Option<(CopyId, VersionId)> {
        let [older, _] = versions.whole_snapshot(id).and(versions.snapshots().around(id))?;
        older.iter().rev().find_map(|it| self.common(versions, it))
    }

    /// The nearest newer one that both nodes have, unless that looks like the other side of a divergence.
    /// Any would give the right blocks, but a far one shares fewer.
    pub(super) fn base_for(
        &self,
        versions: &Versions,
        id: CopyId,
        is_diverged: bool,
    ) -> Option<CopyId> {
        let list = versions.snapshots();
        let ([_, newer], own) = (list.around(id)?, &list.get(id)?.listing);
        let follows = |Snapshot { listing, .. }: &&Snapshot| {
            listing.ordinal > own.ordinal && (!is_diverged || listing.wish.node == own.wish.node)
        };
        Some(newer.iter().filter(follows).find_map(|it| self.common(versions, it))?.0)
    }

    pub(super) fn end(self, out: &mut Out) {
        for command in self.asked.into_keys().chain(self.taken.into_iter().map(|it| it.0)) {
            out.answer(command, Err(Refusal::Interrupted));
        }
    }
}

fn whole(versions: &Versions) -> impl Iterator<Item = &Snapshot> {
    versions.snapshots().all().iter().filter(|it| it.whole_version(versions.contents()).is_some())
}
