//! What may be given up for a replica. It is judged by what the store would hold at the end of the fetch.
//!
//! A replica shares the blocks of older versions until it has replaced them. So to drop those may free nothing
//! yet, and no count of what they hold would show that it helps. The fetch begins, and they go as it needs their room.
//!
//! Nobody knows how large a replica will be: the peer sells on, and hashes may have to be compared. But it is never
//! larger than the volume. A snapshot cannot be taken again, so it goes only if even that would fit. Nor does it go for a
//! snapshot of the peer's that would not fit then.

use std::time::Duration;

use twinvol_store::{BLOCK_BYTES, BlockSet, Room, Set, VersionId};

use super::bases::Base;
use super::fetching::Fillable;
use super::room::{MayGo, WORTH_ANOTHER_LOOK};
use super::state::Versions;

/// At the end of its fetch.
#[derive(Clone, Copy)]
struct Size {
    /// In at most so many it differs from the volume, unless the peer writes more.
    blocks: u64,
    beside_reserve: bool,
}

/// A replica that has found no room.
pub(super) struct WantedReplica {
    size: Size,
    /// With so much free, its fetch can go on until it frees more by itself.
    least_bytes: u64,
    /// What may go although the replica is not known to fit then, as for a write: its fetch has filled the store.
    may_go_anyway: Option<MayGo>,
    /// What is being given up for it, as of the last look.
    pub(super) may_go: Option<MayGo>,
    next_look: Duration,
}

impl Versions {
    /// Whether the fetch of so many blocks may begin. If not, the disk counts as full until it may.
    pub(crate) fn makes_room_for(
        &mut self,
        replica: VersionId,
        blocks: u64,
        beside_reserve: bool,
    ) -> bool {
        if self.would_fit(blocks, beside_reserve) {
            return true;
        }
        let size = self.size_of(replica, blocks, beside_reserve);
        if let Some(bases) = self.bases_in_way_of(replica, size) {
            bases.into_iter().for_each(|it| self.give_up_for_room(it));
        } else if self.what_may_go_for(Some(replica), size).is_none() {
            self.fits(blocks, beside_reserve);
            self.want_replica(size, 1, None);
            return false;
        }
        true
    }

    /// Room for some of the peer's blocks. `to`: where a resync puts them.
    pub(crate) fn room_to_fetch(
        &mut self,
        to: Option<Fillable>,
        blocks: usize,
        beside_reserve: bool,
    ) -> Room {
        let fits = !beside_reserve || self.would_fit(blocks as u64, true);
        if !fits && self.is_room_coming() {
            return Room::Later;
        }
        // With no reserve to stop the fetch, this node must still be able to write.
        let leaves_slots = beside_reserve && blocks > 0 && self.space.reserve_bytes == 0;
        let slots = blocks + if leaves_slots { self.log.store().slots_to_leave() } else { 0 };
        if fits && let room @ (Room::Yes | Room::Later) = self.log.store_mut().room(slots) {
            return room;
        }
        // The last one's room must have come back first, or they would all go. A store that says "no" has seen to that.
        let may_drop = fits || !self.contents().is_freeing();
        let to = to.map(Fillable::version);
        if let Some(snapshot) = to.filter(|&to| self.snapshot_versions().any(|it| it == to)) {
            let fits_then = self.fits_in_place_of_older(snapshot, beside_reserve);
            if !(may_drop && fits_then && self.drop_frozen(MayGo::All)) {
                self.give_up_for_room(snapshot);
            }
            return Room::Later;
        }
        let Some(replica) = self.replica() else {
            return if fits || self.fits(blocks as u64, true) {
                self.room(blocks)
            } else {
                Room::No
            };
        };
        let size = self.size_of(replica, blocks as u64 + self.missing_in_replica(), beside_reserve);
        // Both sides write on while they are diverged, so a replica that fitted beside its base may cease to.
        if let Some(bases) = self.bases_in_way_of(replica, size).filter(|it| !it.is_empty()) {
            bases.into_iter().for_each(|it| self.give_up_for_room(it));
            return Room::Later;
        }
        let anyway = fits.then_some(MayGo::AllButSnapshots);
        let may_go = self.what_may_go_for(Some(replica), size).or(anyway);
        if may_drop && may_go.is_some_and(|it| self.drop_for_replica(it)) {
            return Room::Later;
        }
        self.fits(blocks as u64, beside_reserve);
        self.set_full(true);
        self.want_replica(size, blocks as u64, anyway);
        Room::No
    }

    /// The disk may have grown since it refused the replica, or an operator has released what was in the way.
    pub(super) fn make_room_for_wanted_replica(&mut self) {
        let Some(mut wanted) = self.space.wanted_replica.take() else { return };
        self.go_on_with_census();
        let has_room =
            !self.log.store().is_short_of_space() && self.free_bytes() >= wanted.least_bytes;
        if self.now >= wanted.next_look {
            wanted.next_look = self.now + WORTH_ANOTHER_LOOK;
            let may_go = self.what_may_go_for(self.replica(), wanted.size).or(wanted.may_go_anyway);
            if may_go.is_some() && has_room {
                return self.forget_wanted_room();
            }
            if may_go != Some(MayGo::All) && self.could_census_help(wanted.size) {
                self.begin_census();
            }
            wanted.may_go = may_go.filter(|_| !self.contents().is_freeing());
        }
        let may_go = wanted.may_go.filter(|_| !has_room);
        self.space.wanted_replica = Some(wanted);
        if let Some(may_go) = may_go {
            self.drop_for_replica(may_go);
        }
    }

    fn drop_for_replica(&mut self, may_go: MayGo) -> bool {
        if may_go == MayGo::All {
            self.space.favoured_replica = self.replica();
        }
        self.drop_frozen(may_go)
    }

    /// Whether the replica would fit, with all given up, if the volume were empty.
    fn could_census_help(&self, size: Size) -> bool {
        let kept = self.kept_versions(MayGo::All).into_iter();
        let kept = self.most_bytes_of(kept.filter(|&it| Some(it) != self.replica()));
        let [needed, _] = self.needed_for(size.blocks, size.beside_reserve);
        !self.in_order_of_giving_up(MayGo::All).is_empty()
            && self.space.capacity_bytes >= Some(kept.saturating_add(needed))
    }

    fn want_replica(&mut self, size: Size, next_blocks: u64, may_go_anyway: Option<MayGo>) {
        let [needed, reserve] = self.needed_for(next_blocks, size.beside_reserve);
        let (least_bytes, next_look) = (needed + reserve / 8, self.now + WORTH_ANOTHER_LOOK);
        self.space.wanted_replica =
            Some(WantedReplica { size, least_bytes, may_go_anyway, may_go: None, next_look });
    }

    fn size_of(&self, replica: VersionId, to_fetch: u64, beside_reserve: bool) -> Size {
        let mut apart = self.contents().most_apart_from_volume(replica);
        if !self.replica_is_by_hash() {
            // A fetched block takes the place of what the replica has there, so only the other changed ones count.
            let missing = self.set(Set::Missing(replica));
            let staying = |set: &BlockSet| set.len() - set.intersection(missing).len();
            apart = apart.min(staying(self.changed()) + staying(self.set(Set::Changed(replica))));
        }
        Size {
            blocks: apart.saturating_add(to_fetch).min(self.volume_blocks.into()),
            beside_reserve,
        }
    }

    /// `others`: the versions that stay, besides the volume.
    fn fits_beside(&self, size: Size, others: impl Iterator<Item = VersionId>) -> bool {
        let [needed, _] = self.needed_for(size.blocks, size.beside_reserve);
        let volume = self.counted_data_in_volume() * BLOCK_BYTES as u64;
        let at_most = (volume + self.most_bytes_of(others)).saturating_add(needed);
        self.space.capacity_bytes.is_none_or(|it| it >= at_most)
    }

    /// A snapshot that is being fetched.
    fn fits_in_place_of_older(&self, snapshot: VersionId, beside_reserve: bool) -> bool {
        let apart = self.contents().most_apart_from_volume(snapshot);
        let blocks = apart + self.set(Set::Missing(snapshot)).len();
        let size = Size { blocks: blocks.min(self.volume_blocks.into()), beside_reserve };
        let newer = self.snapshot_versions().skip_while(|&it| it != snapshot).skip(1);
        self.fits_beside(size, self.kept_versions(MayGo::All).into_iter().chain(newer))
    }

    /// `None`: it may not fit, whatever goes.
    fn what_may_go_for(&self, replica: Option<VersionId>, size: Size) -> Option<MayGo> {
        // The fetch uses this margin up. If it were asked for again, the first snapshots would have gone in vain.
        let all = u64::from(self.volume_blocks);
        let has_begun = replica.is_some() && replica == self.space.favoured_replica;
        let margin = if has_begun { 0 } else { self.log.store().most_overhead_of(all) };
        let largest = Size { blocks: all + margin, ..size };
        let fits = |&(may_go, size): &(MayGo, Size)| {
            let kept = self.kept_versions(may_go).into_iter();
            self.fits_beside(size, kept.filter(|&it| Some(it) != replica))
        };
        [(MayGo::All, largest), (MayGo::AllButSnapshots, size)]
            .into_iter()
            .find(fits)
            .map(|it| it.0)
    }

    /// Those that must go for the replica to fit. `None`: that is not enough.
    fn bases_in_way_of(&self, replica: VersionId, size: Size) -> Option<Vec<VersionId>> {
        let fits_without = |gone: &&[VersionId]| {
            let all = self.contents().versions().into_iter();
            !self.log.store().is_short_of_space()
                && self.fits_beside(size, all.filter(|it| *it != replica && !gone.contains(it)))
        };
        let of_sides = self.bases().of_sides().and_then(Base::version);
        let bases = Vec::from_iter(self.bases().cut_version().into_iter().chain(of_sides));
        (0..=bases.len()).map(|count| &bases[..count]).find(fits_without).map(Vec::from)
    }
}
