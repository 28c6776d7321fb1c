//! Whether this node may give up its replica, or its disk.

use std::time::Duration;

use super::leaving::Leave;
use super::state::Session;
use crate::out::Out;
use crate::versions::Versions;

impl Session {
    /// If the disk is full, the replica can go: now, or after the peer has been told of that.
    pub(crate) fn may_give_up_replica(&self, versions: &Versions, now: Duration) -> bool {
        self.peer_has_disk()
            && self.readable.is_worth_a_wait(versions, now)
            && self.peers_volume_has_holes() != Some(true)
            && (versions.replica_is_within(&self.met.peers_tip)
                || (self.is_fed() && versions.replica().is_some()))
    }

    /// For a level pair. This disk may have the only good instance of a block that has rotted unread on
    /// the peer, so both first read everything. Or of one that the peer has lost, or given up for space.
    pub(crate) fn ask_for_leave(&mut self, versions: &Versions, out: &mut Out) -> Leave {
        let leads = self.leads();
        if !self.leaving.is_refused() && !self.verifier.has_run(out, leads) {
            Leave::Pending
        } else if self.peers_holes().is_none_or(|it| it > versions.contents().lost_blocks()) {
            Leave::Refused
        } else {
            self.leaving.ask(out, leads)
        }
    }

    /// What was read for one request says nothing of the disks at the time of the next.
    pub(crate) fn stop_asking_for_leave(&mut self) {
        self.verifier.forget_run();
    }
}
