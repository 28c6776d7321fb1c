//! One volume's marks and writes, and their confirmations.

use std::ops::Range;

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use strum::{EnumCount, EnumDiscriminants};
use twinvol_history::Tip;
use twinvol_store::BlockSet;

use super::client::Label;
use super::copies::Survey;
use super::decision::DecisionMessage;
use super::forms::tagged;
use super::snapshots::Taken;
use super::twins::{Doubt, Generation, Trail};
use crate::api::{CopyId, DraftId};
use crate::change::Change;
use crate::durability::FeedPlace;

/// What travels among the writes, and takes effect at just that place.
#[derive(Debug, Serialize, Deserialize, EnumCount, EnumDiscriminants)]
pub(crate) enum Ordered {
    /// Blocks that the replica is missing, and blocks that this side wrote since the common version.
    Marks { missing: BlockSet, changed: BlockSet, changed_is_missing: bool },
    #[serde(with = "tagged")]
    Start(Box<Start>),
    /// The feed's next write. It has a token if the follower forwarded it, and no change if the
    /// follower has its whole blocks already. The leader's own have a label.
    Write {
        token: Option<u64>,
        label: Option<Label>,
        change: Option<Change>,
        /// It had taken effect already, so the change has newer writes' data in place of its own.
        keeps: bool,
    },
    /// For `verify`: both nodes read these blocks.
    Check(Range<u32>),
    /// Both nodes branch their volume. The one that has the copy then surveys it.
    Branch { copy: CopyId, for_leader: bool },
    /// `None`: the sender does not have the copy either.
    #[serde(with = "tagged")]
    Survey(Option<Survey>),
    #[serde(with = "tagged")]
    Decision(DecisionMessage),
    /// The sender has branched its volume here, for a copy that the receiver of a diverged pair wants.
    BranchReplica(CopyId),
    /// Before any marks: those of changed blocks only add to the ones that the replica has.
    KeepMarks,
    #[serde(with = "tagged")]
    Snapshot(Box<Taken>),
    #[serde(with = "tagged")]
    Open(Box<Open>),
    /// From a level follower that has no write under way. It forwards none until it has the answer.
    AskToLead,
    /// The sender follows from here on.
    YieldsLead,
    /// A write of the leader's own for the replica, which its start may drop until it has said
    /// [`FeedMessage::Committed`] of it.
    EarlyWrite { label: Label, change: Change },
}

/// Among the marks: from here on, the writes that the follower forwards come back to it.
#[derive(Debug, Encode, Decode)]
#[cbor(map)]
pub(crate) struct Open {
    /// As in [`Start`].
    #[n(0)]
    pub(crate) base: Tip,
    #[n(1)]
    pub(crate) followers: Generation,
}

/// All marks have been sent, and every write after `tip` follows. `tip` is durable on the sender.
#[derive(Debug, Encode, Decode)]
#[cbor(map)]
pub(crate) struct Start {
    #[n(0)]
    pub(crate) lineage: u64,
    #[n(1)]
    pub(crate) tip: Tip,
    /// The version from which the changed blocks count.
    #[n(2)]
    pub(crate) base: Tip,
    /// At most so many of the blocks that the sender has marked hold data, and so many of all.
    #[n(3)]
    pub(crate) data_blocks: u64,
    #[n(4)]
    pub(crate) used_blocks: u64,
    /// Those of the tip, and of all that the receiver lacks. Several may have begun since the hello.
    #[n(5)]
    pub(crate) generations: Vec<Generation>,
    #[n(6)]
    pub(crate) doubt: Vec<Doubt>,
    /// For the writes of the leader's clients, and of the follower's.
    #[n(7)]
    pub(crate) leaders: Generation,
    #[n(8)]
    pub(crate) followers: Generation,
    /// Of the tip's lone generations.
    #[n(9)]
    pub(crate) trails: Vec<Trail>,
    /// After [`Ordered::KeepMarks`]: how many changed blocks there must be in all.
    #[n(10)]
    pub(crate) changed_blocks: Option<u64>,
    /// The version `tip` is this import's draft, block for block.
    #[n(20)]
    pub(crate) draft: Option<DraftId>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize, EnumCount, EnumDiscriminants)]
pub(crate) enum FeedMessage {
    /// From the follower.
    MarksReceived,
    /// From the follower: its disk has so many writes, and the start if none came before that.
    Durable(FeedPlace),
    /// From the leader: its disk has so many writes, and no start of it drops the early ones among them.
    Committed(FeedPlace),
    /// From the leader: its disk no longer has the marks that it handed over.
    HandedOver,
    /// From the follower: its switch is durable, and in its memo.
    Switched,
    /// The sender confirms so many writes: both disks have them, and its memo has been saved since.
    FollowerNoted(FeedPlace),
    LeaderNoted(FeedPlace),
    /// From the follower, if some writes came before the start: its disk has that too.
    Started,
    /// The other answer to [`Ordered::AskToLead`].
    KeepsLead,
    /// The answer to [`Ordered::YieldsLead`].
    Leads,
}
