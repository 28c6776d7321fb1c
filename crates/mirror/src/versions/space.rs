//! What a node knows of the room on its disk. `room` decides who gets it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use twinvol_store::{BLOCK_BYTES, BlockSet, VersionId};

use crate::api::CopyId;

#[derive(Default)]
pub(super) struct Space {
    /// What the store's blocks may take in all, as last measured.
    pub(super) capacity_bytes: Option<u64>,
    pub(super) reserve_bytes: u64,
    /// The instants and snapshots, each with the blocks in which it may hold room. `None`: in any.
    pub(super) frozen: BTreeMap<VersionId, Option<BlockSet>>,
    /// See [`spares`](super::spares). They are among those.
    pub(super) spares: Vec<VersionId>,
    /// The snapshots that this process has taken since it last had a link.
    pub(super) unknown_to_peer: BTreeSet<VersionId>,
    /// Whether dropping a frozen version would help a fetch that waits, and until when that holds.
    pub(super) dropping_helps: (bool, Duration),
    /// A fetch waits until so much is free.
    pub(super) wanted_bytes: u64,
    /// If that fetch ends in a switch: how many blocks the copies have yet to give up for it.
    pub(super) owed_to_resync: Option<u64>,
    pub(super) recount_at: Duration,
    /// Something found no room, and there is still none.
    pub(super) is_full: bool,
    pub(super) shrinking: BTreeMap<VersionId, Shrinking>,
    /// The peer is linked, and reads each slice of a copy before this node gives that up.
    pub(super) keeper_can_be_asked: bool,
    pub(super) offer: Option<Offer>,
    pub(super) yielding: Option<Yielding>,
    /// A full disk says "no" only now and then, and the map has to be asked again in each turn.
    pub(super) awaits_map: Option<Remedy>,
}

pub(super) enum Remedy {
    DropFrozen,
    ShrinkCopy,
}

/// Where a copy that gives up its surroundings may still hold some.
#[derive(Default)]
pub(super) struct Shrinking {
    /// This run has not looked there. It does so as far as room is wanted.
    pub(super) unvisited: BlockSet,
    /// The volume has been written there. It looks at once.
    pub(super) overwritten: BlockSet,
    /// The peer could not read these, and is not asked again before that time.
    pub(super) withheld: (BlockSet, Duration),
}

/// A slice of a copy, which goes as far as the peer can read it.
pub(super) struct Offer {
    pub(super) copy: CopyId,
    pub(super) version: VersionId,
    pub(super) blocks: BlockSet,
    pub(super) is_sent: bool,
}

/// A replica whose room a write has needed, until it is fed again.
pub(super) struct Yielding {
    pub(super) replica: VersionId,
    /// Where it may hold room: first outside the peer's own writes, and then anywhere.
    pub(super) unvisited: [BlockSet; 2],
    /// Its room comes back only as the sweep passes, so what is free does not show when enough has gone.
    pub(super) owed_blocks: i64,
    pub(super) is_announced: bool,
}

impl Space {
    pub(super) fn overwritten(&mut self, blocks: Range<u32>) {
        self.frozen.values_mut().flatten().for_each(|it| it.insert_range(blocks.clone()));
        self.shrinking.values_mut().for_each(|it| it.overwritten.insert_range(blocks.clone()));
        if let Some(it) = &mut self.yielding {
            it.unvisited.iter_mut().for_each(|it| it.insert_range(blocks.clone()));
            let reserve = (self.reserve_bytes / BLOCK_BYTES as u64).cast_signed();
            it.owed_blocks = reserve.min(it.owed_blocks + i64::from(blocks.end - blocks.start));
        }
    }
}
