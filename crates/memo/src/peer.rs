//! The peer, as its hello shows it.

use serde::{Deserialize, Serialize};
use twinvol_history::{History, Tip, WriteNumber};

use crate::memo::Extent;

/// What the peer has.
pub struct PeerView<'a> {
    pub tip: &'a Tip,
    /// Its replica of this node.
    pub replica: Option<&'a Tip>,
    pub replica_is_whole: bool,
    pub unnamed: Option<Unnamed>,
    pub copies: &'a [Tip],
    /// Those of them of which it has every block.
    pub whole_copies: &'a [Tip],
    pub watermark: &'a Tip,
    /// Mirrored writes that it had at a crash, and may have acknowledged as well.
    pub unsure: &'a Tip,
    /// What it has sent to this node's replica beyond its watermark.
    pub sent: &'a Tip,
    pub one_disk_blocks: u64,
    pub used_blocks: u64,
    pub extent: &'a Extent,
    /// When its volume last had every acknowledged write.
    pub level_unix_seconds: Option<u64>,
    /// None of the writes that its memo names, and its volume lacks, is older than this.
    pub missed_since: Option<u64>,
    /// Its volume has gained all later writes as they were made.
    pub unbroken_from: &'a Tip,
    pub has_watermark: bool,
    /// The watermark that an `accept` has replaced there, and the last number of this node's memo that it knew then.
    pub replaced: (&'a Tip, u64),
    /// Its files are copies. If they lack a write, a restore is likelier than a crash.
    pub has_moved: bool,
    /// What it knows this node's volume to have had.
    pub has_seen: &'a Tip,
    /// Acknowledged writes that it misses, or has reported as lost.
    pub misses: &'a Tip,
}

impl<'a> PeerView<'a> {
    /// The tips of its whole versions, other than copies.
    pub(crate) fn versions(&self) -> impl Iterator<Item = &'a Tip> + use<'a> {
        let whole_replica = self.replica.filter(|_| self.replica_is_whole);
        let vouched = Some(self.watermark).filter(|_| self.has_watermark);
        whole_replica.into_iter().chain(vouched).chain([self.tip])
    }
}

/// So many `writes` have gone into a replica `after` that one, and their source has never said that it has
/// named them. None was answered, and any start of the source may have dropped them.
#[derive(Clone, Copy, Debug)]
pub struct Unnamed {
    pub after: WriteNumber,
    pub writes: u64,
}

impl Unnamed {
    pub(crate) fn first(self) -> WriteNumber {
        Unnamed { writes: 1, ..self }.last()
    }

    pub fn last(self) -> WriteNumber {
        WriteNumber { count: self.after.count.saturating_add(self.writes), ..self.after }
    }

    /// A source that `knows` all before them has not gone back for lacking these.
    pub(crate) fn excuse(self, history: &History, knows: &mut Tip) {
        if history.has(knows, self.after) {
            knows.add(self.last());
        }
    }
}

/// How the last session ended.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Parting {
    /// The session lasts, or this node was the first to go, or was behind.
    #[default]
    Unseen,
    /// This node saw the peer go, and had all of its writes then.
    PeerLost,
}
