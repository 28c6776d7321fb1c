//! What a node knows outlasts its data disk. The *memo* is a numbered note in the store, of which the
//! driver keeps a copy on another disk. From two nodes' memos and their history follows what is lost.
//!
//! This crate cannot see the store, and no other sees a memo's fields. A node is a [`Keeper`]: it says
//! what its disk holds, and saves the memo when told to. The rules are the methods of `dyn Keeper`.
//!
//! | Module | What it is for |
//! |---|---|
//! | `machines` | Finding that a whole machine is new, or a backup |
//! | `accepting` | How a loss ends, and how both nodes come to say the same of it |
//! | `losses`, `extent` | Finding a loss; whose it is, how large and how old |
//! | `watermark`, `watch` | The writes that this node has acknowledged, and those of the peer that it lacks |
//! | `had`, `sealed` | The writes that it may have acknowledged since, and the commits that the memo carries |
//! | `copies`, `digests` | The copies that must not go unnoticed, and telling two writes of one number apart |
//! | `keeping` | Numbering the memo, and passing it from one disk to the next |
//! | `keeper` | What those rules need of their node |
//! | `joining` | Which of two memos counts, at a start |
//! | `format` | The bytes, of every format that is still read |
//! | `memo`, `loss`, `peer` | Plain data |

mod accepting;
mod copies;
mod digests;
mod extent;
mod format;
mod had;
mod joining;
mod keeper;
mod keeping;
mod loss;
mod losses;
mod machines;
mod memo;
mod peer;
mod sealed;
mod watch;
mod watermark;

pub use self::format::{FORMAT, foreign_format, marked_as_old};
pub use self::keeper::{Disk, Keeper, Keeping, Report};
pub use self::loss::{Loss, LossId, LossNews, NotedLoss, WriteOff};
pub use self::memo::{Cargo, Commit, Digest, Extent, Had, MAX_RELEASED, Memo, NotedCopy, Unsent};
pub use self::peer::{Parting, PeerView, Unnamed};
pub use self::sealed::{Key, Sealed};
