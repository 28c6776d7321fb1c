//! The second stage on a follower: the feed brings each write with its place, its own among them.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use twinvol_history::WriteNumber;

use super::state::{Applied, Writes};
use crate::api::ClientId;
use crate::change::Change;
use crate::durability::{FeedPlace, Wait};
use crate::versions::{MAX_DOUBT, Versions};

impl Writes {
    /// Of the oldest, since the leader has no more than that in doubt.
    pub(crate) fn forwarded_ids(&self) -> Vec<u64> {
        self.forwarded.values().filter_map(|write| write.tries.id()).take(MAX_DOUBT).collect()
    }

    pub(crate) fn has_forwarded(&self) -> bool {
        !self.forwarded.is_empty()
    }

    /// Some write of a client that has gone is still with the peer.
    pub(crate) fn has_abandoned(&self) -> bool {
        self.forwarded.values().any(|write| write.is_abandoned)
    }

    pub(crate) fn forwarded_client(&self, token: u64) -> Option<ClientId> {
        self.forwarded.get(&token)?.origin.client()
    }

    /// On a follower: the change of a write that it forwarded. The leader leaves that out if the
    /// write covers whole blocks.
    pub(crate) fn forwarded_change(&self, token: u64, change: Option<Change>) -> Option<Change> {
        let span = &self.forwarded.get(&token)?.span;
        let change = change.or_else(|| span.edges().next().is_none().then(|| span.expand(&[])))?;
        (change.is_valid(u32::MAX) && change.blocks() == span.blocks()).then_some(change)
    }

    /// On a follower that is behind: what its own volume takes of a write whose `change` keeps the
    /// leader's newer data. That volume stays the old one, with only its own clients' writes.
    pub(crate) fn own_part(
        &self,
        versions: &Versions,
        token: u64,
        change: &Change,
    ) -> Option<Change> {
        let write = self.forwarded.get(&token).filter(|it| !it.tries.has_taken_effect(versions))?;
        let data = |block| change.data_of(block).map(|data| Bytes::copy_from_slice(data));
        Some(
            write
                .span
                .keeping(&Vec::from_iter(write.span.edges().map(|block| (block, data(block))))),
        )
    }

    /// On a follower: the feed's next write has been applied. `in_volume` has its place, write number and blocks,
    /// unless it went only into the replica.
    pub(crate) fn followed(
        &mut self,
        versions: &Versions,
        now: Duration,
        token: Option<u64>,
        in_volume: Option<(FeedPlace, WriteNumber, Range<u32>)>,
    ) {
        let write = token.and_then(|token| self.forwarded.remove(&token));
        let (place, write_number, blocks) = in_volume
            .map_or((None, None, 0..0), |(place, write_number, blocks)| {
                (Some(place), Some(write_number), blocks)
            });
        if write.is_none() {
            self.company.note(now, &blocks);
        }
        self.await_disks(
            blocks,
            Applied {
                wait: Wait::new(versions.ticket(), place),
                write_number,
                is_untold: false,
                mirrored_at: Some(now),
                write,
            },
        );
    }
}
