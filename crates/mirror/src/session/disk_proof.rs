//! A node leaves its hung disk early only if the peer's works. A mirrored write shows that, but one
//! that must first read this disk never gets so far. So the peer is asked to make a commit.

use std::time::Duration;

use twinvol_store::Ticket;

use crate::versions::Versions;
use crate::wire::{Pulse, micros};

#[derive(Default)]
pub(super) struct DiskProof {
    /// A question is named by its time.
    pub(super) asked: Option<u64>,
    /// The peer's, with the commit that answers it.
    owed: Option<(u64, Ticket)>,
}

impl DiskProof {
    /// Asks for as long as it `is_wanted`. True once the peer has answered.
    pub(super) fn ask(&mut self, now: Duration, is_wanted: bool, peers: Option<Pulse>) -> bool {
        self.asked = is_wanted.then(|| self.asked.unwrap_or(micros(now)));
        is_wanted && self.asked == peers.and_then(|it| it.has_committed_for)
    }

    pub(super) fn answer(&mut self, versions: &mut Versions, peers: Option<Pulse>) -> Option<u64> {
        let question = peers?.asks_for_commit?;
        self.owed.take_if(|(earlier, _)| *earlier != question);
        let (_, commit) = *self.owed.get_or_insert_with(|| (question, versions.demand_commit()));
        versions.is_durable(commit).then_some(question)
    }
}
