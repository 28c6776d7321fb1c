//! The end of a divergence, and its record in both audit logs.

use minicbor::{Decode, Encode};
use strum::{EnumCount, EnumDiscriminants};

use super::twins::{Generation, JointEntry, Listing, Refusal};
use crate::api::{Asker, CopyId};

/// An operator's choice, or that of a volume which merges by itself.
#[derive(Clone, Debug, Encode, Decode)]
#[cbor(map)]
pub(crate) struct Choice {
    /// Random, so that each audit log has the decision once.
    #[n(0)]
    pub(crate) id: u32,
    #[n(1)]
    pub(crate) first_wins: bool,
    #[n(2)]
    pub(crate) merge: bool,
    /// The volume is exclusive, and is merged all the same.
    #[n(3)]
    pub(crate) force: bool,
    /// It holds only if nothing overlaps.
    #[n(4)]
    pub(crate) automatic: bool,
    /// What happens to the loser's clients. If neither, it is refused while there are any.
    #[n(5)]
    pub(crate) keep_clients: bool,
    #[n(6)]
    pub(crate) disconnect_clients: bool,
    #[n(7)]
    pub(crate) asker: Option<Asker>,
}

/// From the loser of a decision whose end the winner may have missed, for the winner's audit log.
#[derive(Debug, Encode, Decode)]
#[cbor(map)]
pub(crate) struct Decided {
    #[n(0)]
    pub(crate) id: u32,
    #[n(1)]
    pub(crate) asker: Option<Asker>,
    #[n(2)]
    pub(crate) merge: bool,
    #[n(3)]
    pub(crate) force: bool,
    #[n(4)]
    pub(crate) copy: Option<(CopyId, u64)>,
}

/// `session::decision` has a diagram. The numbers count the decisions begun on this link.
#[derive(Debug, Encode, Decode, EnumCount, EnumDiscriminants)]
#[cbor(map)]
pub(crate) enum DecisionMessage {
    #[n(0)]
    Propose(#[n(0)] Box<Choice>),
    #[n(1)]
    Decline(#[n(0)] Refusal),
    #[n(2)]
    Begin {
        #[n(0)]
        choice: Box<Choice>,
        #[n(1)]
        proposed: bool,
    },
    #[n(3)]
    Prepared(#[n(0)] u64),
    #[n(4)]
    Hold,
    #[n(5)]
    Held(#[n(0)] u64),
    /// For the loser, who abandons it unless it has switched. The winner passes that on.
    #[n(6)]
    Withdraw,
    /// `None`: an automatic merge found an overlap.
    #[n(7)]
    Abandoned(#[n(0)] Option<Refusal>),
    #[n(8)]
    Switched {
        #[n(0)]
        copy: Option<Box<Listing>>,
        #[n(1)]
        generation: Option<Box<Generation>>,
    },
    #[n(9)]
    Done,
    /// An operator withdraws whatever is waiting on either node, or is on its way between them.
    #[n(10)]
    Recall,
    /// Nothing is waiting here any more.
    #[n(11)]
    Recalled,
}

/// See `session::recording`.
#[derive(Debug, Encode, Decode, EnumCount, EnumDiscriminants)]
#[cbor(map)]
pub(crate) enum RecordingMessage {
    #[n(0)]
    Ask,
    #[n(1)]
    Answer,
    /// The receiver's audit log is not known to have it.
    #[n(2)]
    Decision(#[n(0)] JointEntry),
    /// The audit log has the oldest of those.
    #[n(3)]
    Logged,
}
