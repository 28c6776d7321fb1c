//! Signs that a node's files, or its whole machine, have been put back from a backup.

use minicbor::{Decode, Encode};

use crate::versions::{LossId, Versions};

#[derive(Debug, Encode, Decode)]
#[cbor(map)]
pub(super) struct MachinePart {
    /// Its files are copies, and so may be a backup.
    #[n(0)]
    pub(super) has_moved: bool,
    /// Names those copies, until a peer has vouched for them or an operator has accepted them.
    #[n(1)]
    pub(super) moved_to: Option<u64>,
    /// See [`Config::memo_born`](crate::Config::memo_born).
    #[n(2)]
    pub(super) memo_born: Option<u64>,
    /// See [`Config::memo_may_be_own`](crate::Config::memo_may_be_own).
    #[n(3)]
    #[cbor(default)]
    pub(super) memo_may_be_own: bool,
}

impl MachinePart {
    pub(super) fn new(versions: &Versions) -> MachinePart {
        MachinePart {
            has_moved: versions.has_moved() || versions.ledger().was_restored,
            moved_to: versions.config().home.filter(|_| versions.has_moved()),
            memo_born: versions.config().memo_born,
            memo_may_be_own: versions.config().memo_may_be_own,
        }
    }

    fn new_memo(&self, versions: &Versions) -> Option<u64> {
        let memo = versions.memo();
        self.memo_born.filter(|&born| memo.had_volume() && !memo.has_met_peer_since(born))
    }

    /// Its signs may all come of a power loss.
    pub(super) fn may_be_own(&self, versions: &Versions) -> bool {
        self.memo_may_be_own && self.new_memo(versions).is_some()
    }

    /// Adds its signs to the names under which the peer's machine has been found `replaced`.
    pub(super) fn names(
        &self,
        versions: &Versions,
        disk_id: u64,
        mut replaced: Vec<LossId>,
    ) -> Vec<LossId> {
        // Copied files may be a whole machine's backup, whatever writes they have. An empty disk
        // vouches for nothing, so beside that they need an `accept` anyway.
        let moved_to = self.moved_to.filter(|_| !versions.ledger().empty);
        // So may a memo whose file is younger than the last meeting, even beside an empty data disk.
        let memo_born = self.new_memo(versions);
        replaced.extend(moved_to.map(|home| LossId::of_machine(home ^ disk_id)));
        replaced.extend(memo_born.map(LossId::of_machine));
        replaced
    }
}
