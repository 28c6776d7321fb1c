//! Where a version differs from older snapshots. That comes from the map, and so needs no marks.

use std::ops::Range;

use twinvol_store::{BlockSet, VersionId, offset_of};

use crate::api::Extent;
use crate::change::blocks_of;
use crate::versions::Versions;

/// The first extents of these bytes: at least one. Only a changed one is said to be zero. `None`: later.
pub(crate) fn describe(
    versions: &Versions,
    pair @ [version, _older]: [VersionId; 2],
    offset: u64,
    length: u32,
) -> Option<Vec<Extent>> {
    // Each run may take a page of the map.
    let enough = usize::try_from(versions.config().slice_blocks / 2).unwrap_or(usize::MAX).max(8);
    let mut blocks = blocks_of(offset, length.into());
    let reach = versions.contents().reach_of_differences(pair, blocks.start, enough);
    blocks.end = blocks.end.min(reach.unwrap_or(u32::MAX));
    let differing = versions.map().differences(pair, blocks.clone())?;
    blocks.end = differing.ranges().nth(enough / 8).map_or(blocks.end, |run| run.start);
    let changed = differing.within(blocks.clone());
    let data = versions.map().slots_among(version, &changed)?.into_iter().map(|it| it.0).collect();
    Some(extents(offset, length, blocks, &changed.clone().without(&data), &changed).collect())
}

/// Those of a request's bytes that lie in `blocks`, cut wherever either set begins or ends.
pub(crate) fn extents<'a>(
    offset: u64,
    length: u32,
    blocks: Range<u32>,
    zeros: &'a BlockSet,
    changed: &'a BlockSet,
) -> impl Iterator<Item = Extent> + 'a {
    let runs = zeros.ranges().chain(changed.ranges());
    let mut ends = Vec::from_iter(runs.flat_map(|run| [run.start, run.end]).chain([blocks.end]));
    ends.sort_unstable();
    ends.dedup();
    let (mut start, limit) = (offset, offset + u64::from(length));
    ends.into_iter().filter(move |&end| end > blocks.start).map(move |end| {
        let from = std::mem::replace(&mut start, offset_of(end).min(limit));
        let length = u32::try_from(start - from).expect("a part of the request");
        Extent { length, zero: zeros.contains(end - 1), changed: changed.contains(end - 1) }
    })
}
