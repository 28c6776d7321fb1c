//! Whether a node's volume is fit to be the backup.

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

/// Why an earlier backup may have writes that this volume lacks. Such a volume takes the place of no
/// backup, unless an operator insists. Nor does it go to a program, which might give it that place.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode, thiserror::Error,
)]
#[cbor(index_only)]
#[serde(rename_all = "snake_case")]
pub enum BackupFlaw {
    #[error("this volume lacks writes that are reported lost, and that an earlier image may have")]
    #[n(0)]
    Loss,
    #[error("this node is behind, and lacks the other node's latest writes")]
    #[n(1)]
    Behind,
    #[error(
        "this volume lacks writes of the other node that are out of reach, and that an earlier image may have"
    )]
    #[n(2)]
    OutOfReach,
    #[error(
        "this node has lost its memo, and cannot tell whether its volume lacks writes that an earlier image has"
    )]
    #[n(3)]
    MemoLost,
    #[error(
        "this node is not mirroring, and the other node may have newer writes (if that is gone for good, see `twinvol accept --backups`)"
    )]
    #[n(4)]
    Apart,
    #[error(
        "this node is stopped, and lacks whatever the other node has written since the two last met"
    )]
    #[n(5)]
    Stopped,
}
