//! What the memo's rules need of their node.

use std::collections::VecDeque;
use std::time::Duration;

use twinvol_history::{CopyId, History, Tip, WriteNumber};

use crate::loss::NotedLoss;
use crate::memo::{Commit, Memo, Unsent};
use crate::peer::Parting;

/// The node that keeps a memo.
pub trait Keeper {
    fn keeping(&self) -> &Keeping;
    fn keeping_mut(&mut self) -> &mut Keeping;

    fn unix_time(&self) -> Duration;
    fn random_u32(&mut self) -> u32;
    fn history(&self) -> &History;
    fn disk(&self) -> Disk<'_>;
    /// It serves nothing until it has caught up, or an operator accepts what it has.
    fn is_suspect(&self) -> bool;
    fn parting(&self) -> Parting;

    /// The volume's writes.
    fn tip(&self) -> &Tip;
    /// The same, but for mirrored ones that may only have been in flight.
    fn settled_writes(&self) -> Tip;
    /// This mirrored write, or an earlier one of its generation, awaits the next meeting's finding.
    fn has_doubt_up_to(&self, write: WriteNumber) -> bool;
    /// Those that [`Disk::base`] lacks are in at most so many blocks.
    fn blocks_beyond_base(&self) -> u64;
    /// The digests that the memo is to keep of these writes.
    fn unsent_in(&self, writes: &Tip) -> Vec<Unsent>;

    fn replica_tip(&self) -> Option<&Tip>;
    fn replica_is_whole(&self) -> bool;
    fn missing_in_replica(&self) -> u64;
    /// At most so many of those blocks were written by the peer.
    fn missing_of_peers_writes(&self) -> u64;

    /// Of the listed copies that are neither partial nor lost.
    fn copy_tips(&self) -> Vec<&Tip>;
    /// `None` if this disk lists no such copy.
    fn salt_of(&self, copy: CopyId) -> Option<u32>;

    /// The commit that makes all changes so far durable.
    fn demand_commit(&mut self) -> Commit;
    fn last_durable(&self) -> Commit;
    /// In the open commit.
    fn save_memo(&mut self);
    /// For a change that can wait.
    fn save_memo_soon(&mut self);
    /// The same as saving it, and [`Self::is_noted`] is false until that is done.
    fn await_memo(&mut self);
    fn is_noted(&self) -> bool;
    fn report(&mut self, report: Report);
}

/// What the data disk says of its node.
pub struct Disk<'a> {
    pub node: &'a str,
    pub peer: Option<&'a str>,
    pub disk_id: u64,
    /// Shared by every disk that has held this volume. `None` on a new one.
    pub lineage: Option<u64>,
    /// Stands for the very files that hold the store.
    pub home: Option<u64>,
    pub volume_blocks: u64,
    /// The volume has yet to be filled.
    pub empty: bool,
    /// An operator has accepted copied files, and the peer has yet to hear that they are copies.
    pub was_restored: bool,
    /// A time at which this volume had every write that either node had acknowledged.
    pub level_unix_seconds: Option<u64>,
    /// The version from which the volume's changed blocks count.
    pub base: &'a Tip,
    /// Writes that the peer was known to have, or to know that it is missing.
    pub told: &'a Tip,
    /// Writes that the peer's volume is known to have had.
    pub seen_on_peer: &'a Tip,
    /// The volume comes from a promotion, and the pair has not been level since.
    pub is_promoted: bool,
    /// No write of this generation that the volume lacks was acknowledged, unless it has been made again.
    pub made_again: Option<twinvol_history::GenerationId>,
    /// Of its replica.
    pub unnamed: Option<crate::Unnamed>,
}

/// What operators must hear of.
pub enum Report {
    /// The volume has been found to lack the watermark.
    Outdated,
    Lost(NotedLoss),
    /// The peer found it while this node was away, and it is accepted already.
    LostEarlier(NotedLoss),
    /// An operator has accepted it on the peer.
    AcceptedOnPeer(NotedLoss),
    /// A disk has come back with its writes.
    Found(NotedLoss),
    MemoLost,
}

/// The memo of a running node, and what goes with it that no disk keeps.
#[derive(Default)]
pub struct Keeping {
    pub(crate) memo: Memo,
    /// What the history said of the volume and the watermark, when either was last set.
    pub(crate) lacks_watermark: bool,
    /// It changes whenever this node has something new to tell of losses.
    pub(crate) loss_revision: u64,
    /// See [`Extent::is_unbroken`](crate::Extent::is_unbroken).
    pub(crate) is_unbroken: bool,
    pub(crate) has_begun_run: bool,
    /// Since this store was opened.
    pub(crate) has_been_level: bool,
    /// The pair has been level since the two last met.
    pub(crate) has_level_number: bool,
    /// The peer has shown a replaced watermark, which must stop counting in the commit that makes them level.
    pub(crate) has_met_replaced: bool,
    /// What the watermark remains if each of these commits never becomes durable.
    pub(crate) former: VecDeque<(Commit, Tip)>,
    /// The exact count of blocks on this disk only, and what that was at the last interval.
    pub(crate) counted: Option<u64>,
    pub(crate) counted_before: Option<u64>,
    pub(crate) disk_is_out: bool,
    /// It goes to the audit log once this commit is durable.
    pub(crate) decision: Option<(Commit, u32)>,
    /// Found since all that was awaited was last saved.
    pub(crate) losses: Vec<NotedLoss>,
    /// The store's own note, while the disk may be another depot's. The memo does not take its place.
    pub(crate) foreign_note: Option<Box<Memo>>,
    /// The watermark before it took in this disk's writes, if the memo is not the disk's own note.
    pub(crate) watermark_without_disk: Option<Tip>,
}

impl dyn Keeper {
    pub(crate) fn memo(&self) -> &Memo {
        &self.keeping().memo
    }

    pub(crate) fn memo_mut(&mut self) -> &mut Memo {
        &mut self.keeping_mut().memo
    }

    pub(crate) fn is_durable(&self, commit: Commit) -> bool {
        commit <= self.last_durable()
    }
}
