//! What keeps [the older data under holes](super::under_holes) until it has become a copy.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use twinvol_store::disk::Disk;
use twinvol_store::{BlockSet, Contents, Record, Recovered, VersionId, read_now};

use super::notes::{self, HOLDER, OLDER_BLOCKS};

/// Keeps what the replica had under its new holes, until those are mended or have lasted.
pub(super) struct Holder {
    /// A branch of the replica, whose changed blocks are those.
    pub(super) version: VersionId,
    /// The replica, and until when its holes may pass. `None` after a start.
    pub(super) awaits: Option<(VersionId, Duration)>,
}

impl Holder {
    pub(super) fn at_start(contents: &Contents) -> Option<Holder> {
        let version = notes::load(contents.note(HOLDER)).ok();
        version.filter(|&it| contents.has(it)).map(|version| Holder { version, awaits: None })
    }
}

/// What the volume had in the blocks that the store cannot read in its last commits. Those may have been
/// answered, so they stay. But they may as well be torn, and these the last that were answered.
///
/// The record must join the first commit, after which no start finds them. A note needs no slot, which a full
/// disk may lack for good.
pub(super) fn under_last_commits(disk: &mut dyn Disk, store: &Recovered) -> Option<Record> {
    let (contents, covered) = (&store.contents, &store.doubts.covered);
    let mut holes = BlockSet::new();
    for &(block, new, _) in covered {
        if contents.load_now(disk, block..block + 1).entry(contents.volume(), block) == Some(new) {
            holes.insert_range(block..block + 1);
        }
    }
    // Of several for one block, the last that can be read stays.
    let older = covered.iter().filter(|(block, ..)| holes.contains(*block));
    let read = older.flat_map(|&(block, _, old)| read_now(disk, vec![(block, old)]).0);
    let blocks = BTreeMap::from_iter(read.filter_map(|it| Some((it.number, it.data?))));
    let entries = blocks.iter().flat_map(|(block, data)| [&block.to_le_bytes()[..], data].concat());
    let bytes = Bytes::from_iter(entries);
    (!bytes.is_empty()).then_some(Record::Append { key: OLDER_BLOCKS, bytes })
}
