//! How much has changed, is on one disk, or has yet to move.

use twinvol_store::Set;

use crate::api::{CopyInfo, State, Status};
use crate::node::state::Node;
use crate::session::Session;

impl Node {
    pub(super) fn show_amounts(&self, status: &mut Status) {
        let (versions, session) = (&self.parts.versions, self.phase.session());
        let state = self.state();
        let moving = session.filter(|_| matches!(state, State::Resyncing | State::Diverged));
        let (remaining, total) = moving.map_or((0, 0), |session| session.progress(versions));
        let [changed_blocks, doubt_blocks, missing] = versions.counts();
        let missing = session.map_or(missing, |session| session.missing_blocks(versions));
        let copies = self.copies();
        let doubt_copies = self.doubt_copies();
        let on_one_disk =
            copies.iter().filter(|it| it.on_one_disk).map(|it| self.unmirrored_in_copy(it));
        let on_one_disk =
            on_one_disk.chain(doubt_copies.iter().filter(|it| it.on_one_disk).map(|it| it.blocks));
        status.changed_blocks = changed_blocks;
        status.promoted = versions.is_promoted();
        status.first_change_unix_seconds =
            versions.first_change_unix_seconds().filter(|_| changed_blocks > 0);
        status.doubt_blocks = doubt_blocks;
        status.missing_blocks =
            missing + versions.missing_in_copies() + versions.missing_in_snapshots();
        status.unmirrored_blocks =
            on_one_disk.fold(self.unmirrored_in_volume(), u64::saturating_add);
        status.peer_unmirrored_blocks = missing
            .max(versions.memo().expected().and_then(|it| it.blocks).unwrap_or(0))
            .saturating_add(versions.missing_in_copies())
            .saturating_add(versions.contents().lost_blocks())
            .saturating_add(versions.given_up_blocks()[0]);
        status.doubt_copies = doubt_copies.into_iter().filter(|it| !it.under_holes).collect();
        status.resync_total_blocks = total;
        status.resync_remaining_blocks = remaining;
        status.resync_limit_bytes_per_second = self.parts.pacing.limit;
    }

    /// What the peer has as a hole is on this disk only, if anywhere.
    pub(crate) fn unmirrored_in_volume(&self) -> u64 {
        self.unfetched_by_peer().saturating_add(self.memory.peers_holes)
    }

    /// The peer builds a copy on the volume, so it needs whatever that has overwritten since, too.
    fn unmirrored_in_copy(&self, copy: &CopyInfo) -> u64 {
        let versions = &self.parts.versions;
        let version = versions.catalogue().get(copy.id).and_then(|it| it.version);
        let apart = version.map_or(0, |it| versions.contents().most_apart_from_volume(it));
        apart.min(versions.volume_blocks().into()).max(copy.changed_blocks).max(1)
    }

    fn unfetched_by_peer(&self) -> u64 {
        let (versions, session) = (&self.parts.versions, self.phase.session());
        if session.is_some_and(Session::follows) {
            return 0;
        }
        session.and_then(Session::peer_missing_blocks).unwrap_or_else(|| {
            let (unsent, changed) = (versions.set(Set::Unsent).len(), versions.changed().len());
            let used = versions.store().used_bytes() / crate::BLOCK_BYTES as u64;
            match self.memory.peer_missing_blocks {
                Some(missing) => missing.saturating_add(unsent),
                None if versions.memo().peer_lacks_base() => {
                    used.max(changed).clamp(1, versions.volume_blocks().into())
                }
                None => unsent.max(changed),
            }
        })
    }
}
