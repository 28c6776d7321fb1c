//! Retiring a node, so that its server can be replaced without a possible loss.

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(index_only)]
#[serde(rename_all = "snake_case")]
pub enum RetireStep {
    /// Changes nothing, and is refused as `Retire` would be.
    #[n(0)]
    Check,
    #[n(1)]
    Retire,
    #[n(2)]
    Undo,
}

/// Why a node is not retired. Each message ends with the next step.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode, thiserror::Error,
)]
#[cbor(index_only)]
pub enum Obstacle {
    #[error("the pair is not level; `twinvol status` says what it needs to become connected")]
    #[n(0)]
    NotLevel,
    #[error("another such command is in progress; try again when it has finished")]
    #[n(1)]
    Busy,
    #[error(
        "a client has the volume open for writing there; move the service with `twinvol service \
         move`, or disconnect the client that `twinvol status` lists"
    )]
    #[n(2)]
    HasWriter,
    #[error(
        "it has a snapshot or a copy that the other node lacks; see `twinvol \
         snapshots` and `twinvol copies` there, and export and release that"
    )]
    #[n(3)]
    HasMore,
    #[error(
        "the other node cannot read some blocks, and this may be the only disk with them; see \
         `twinvol status` on the other node, and run `twinvol verify`"
    )]
    #[n(4)]
    SurvivorHasHoles,
    #[error("the other node is retired; replace that first, or run `twinvol retire --undo` for it")]
    #[n(5)]
    SurvivorIsRetired,
}
