//! Replaying the commits after a gap, for a [salvage](super::salvage). They show what the gap must have held.
//!
//! | A later commit | So the gap had |
//! |---|---|
//! | Names a version that has yet to be made | A branch, which is taken for one of the volume |
//! | Writes another version as the volume, or drops the volume | A switch |
//! | Names a block beyond the end | A growth |
//! | Replaces only a part of a segment | A visit, without which the rest of that segment is unknown |

use bytes::Bytes;

use crate::contents::Contents;
use crate::contents::change::Change;
use crate::log::dump;
use crate::log::layout::cursor_at;
use crate::{BlockSet, Mark, Record, Set, VersionId, format};

/// No frame makes so many.
const MOST_LOST_VERSIONS: u64 = 1 << 16;

/// Commits without a gap among them, each with its position.
pub(super) type Chain = Vec<(u64, Bytes)>;

pub(super) struct Patcher {
    contents: Contents,
    writes_volume: fn(&Record) -> bool,
    pub(super) has_new_volume: bool,
    /// Blocks whose segment only a gap has named.
    unknown: BlockSet,
    written: BlockSet,
}

impl Patcher {
    pub(super) fn new(contents: Contents, writes_volume: fn(&Record) -> bool) -> Patcher {
        let (unknown, written) = Default::default();
        Patcher { contents, writes_volume, has_new_volume: false, unknown, written }
    }

    pub(super) fn finish(mut self) -> Contents {
        self.unknown.subtract(&self.written);
        self.unknown.remove_range(self.contents.volume_blocks..u32::MAX);
        // Sets are made from one another, so a gap spoils them all.
        *self.contents.sets.get_mut(Set::Unknown(self.contents.volume())) = self.unknown;
        self.contents
    }

    pub(super) fn take(&mut self, chain: &Chain) {
        let decode = |it: &[u8]| dump::decode(it).unwrap_or_default();
        let lost =
            lost_versions(self.contents.versions.newest, chain.iter().flat_map(|it| decode(&it.1)));
        for _ in 0..lost {
            self.assume(&Change::Owners(Record::Branch(self.contents.volume())));
        }
        chain.iter().for_each(|(start, changes)| self.take_commit(*start, &decode(changes)));
    }

    fn assume(&mut self, change: &Change) {
        if self.contents.accepts(change) {
            self.contents.apply(change, &mut cursor_at(0));
        }
    }

    fn assume_volume(&mut self, version: Option<VersionId>) {
        self.has_new_volume |= version.is_some();
        version.into_iter().for_each(|it| self.assume(&Change::Owners(Record::Switch(it))));
    }

    fn take_commit(&mut self, start: u64, changes: &[Change]) {
        self.assume_volume(self.volume_before(changes));
        let mut at = cursor_at(start.min(format::MAX_COUNT));
        for change in changes {
            self.make_way_for(change);
            match dump::can_replay(&self.contents, change, &at) {
                true => self.contents.apply(change, &mut at),
                false => at.data += u64::from(change.written().is_some()),
            }
        }
    }

    /// Which version was the volume as this commit began, if the owner's records show that.
    fn volume_before(&self, changes: &[Change]) -> Option<VersionId> {
        let has = |is_it: fn(&Record) -> bool| {
            changes.iter().any(|it| matches!(it, Change::Owners(record) if is_it(record)))
        };
        let mut written = changes.iter().filter_map(write_in).filter(|it| it.1 != Mark::Fetched);
        let (version, ..) = written.next()?;
        let switches = has(|it| matches!(it, Record::Switch(_) | Record::Clear));
        (has(self.writes_volume) && !switches && written.all(|it| it.0 == version))
            .then_some(version)
    }

    fn make_way_for(&mut self, change: &Change) {
        if let Some((version, mark, blocks)) = write_in(change) {
            self.assume(&Change::Grown(blocks.last().map_or(0, |it| it.saturating_add(1))));
            self.assume_volume((mark == Mark::Alone).then_some(version));
            if version == self.contents.volume() {
                self.written.union_with(&blocks);
            }
        }
        match change {
            Change::Owners(Record::Drop(version)) if *version == self.contents.volume() => {
                self.assume_volume(self.contents.versions.others.last().copied());
            }
            Change::Owners(Record::Clear) => self.has_new_volume = false,
            Change::Swept(swept) => {
                let (Some(first), Some(last)) = (swept.segments.first(), swept.segments.last())
                else {
                    return;
                };
                let blocks = first.blocks.start..last.blocks.end;
                for edge in [blocks.start, blocks.end] {
                    self.contents
                        .directory
                        .forget_across(edge)
                        .into_iter()
                        .for_each(|it| self.unknown.insert_range(it));
                }
                self.unknown.remove_range(blocks);
                let keys = swept.segments.iter().flat_map(|it| &it.keys);
                self.assume(&Change::Grown(keys.map(|it| it.end).max().unwrap_or(0)));
            }
            _ => {}
        }
    }
}

fn write_in(change: &Change) -> Option<(VersionId, Mark, BlockSet)> {
    match *change {
        Change::Put(it, mark) => {
            Some((it.version, mark, (it.block..it.block.checked_add(1)?).into()))
        }
        Change::Owners(Record::Zero { version, ref blocks, mark }) => {
            Some((version, mark, blocks.clone()))
        }
        _ => None,
    }
}

/// Versions are numbered by counting, so these changes name none too early if so many came before them.
fn lost_versions(VersionId(mut newest): VersionId, changes: impl Iterator<Item = Change>) -> u64 {
    let mut lost = 0;
    for change in changes {
        let named = match change {
            Change::Put(it, _) | Change::PutLost(it) => Some(it.version),
            Change::Swept(ref it) => it.segments.iter().map(|it| it.age.newest).max(),
            Change::Owners(Record::Share { from, to, .. }) => Some(from.max(to)),
            Change::Owners(
                Record::Zero { version, .. }
                | Record::Excerpt { from: version, .. }
                | Record::Branch(version)
                | Record::Switch(version)
                | Record::Drop(version),
            ) => Some(version),
            _ => None,
        };
        lost = named.map_or(0, |it| it.0.saturating_sub(newest)).max(lost);
        let makes_one = matches!(
            change,
            Change::Owners(Record::Branch(_) | Record::Excerpt { .. } | Record::Clear)
        );
        newest += u64::from(makes_one);
    }
    lost.min(MOST_LOST_VERSIONS)
}
