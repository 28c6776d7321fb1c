//! The pieces of a checkpoint: a *dump* of the contents, and then a *journal* of later commits without
//! their data. Each frame holds some whole pieces.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::layout::cursor_at;
use crate::contents::bucket::Bucket;
use crate::contents::change::{Change, Frontier};
use crate::contents::directory::Segment;
use crate::contents::parked::Lot;
use crate::contents::recent::Recent;
use crate::contents::versions::Versions;
use crate::contents::zones::Zones;
use crate::contents::{Contents, Cursor};
use crate::disk::File;
use crate::entry::Units;
use crate::notes::Notes;
use crate::tuning::Paging;
use crate::{BlockSet, OpenError, Record, Set, SetOp, format};

/// Stored with `postcard`, so variants may be added at the end but never reordered.
#[derive(Serialize, Deserialize)]
pub(crate) enum Piece {
    Head(Box<Head>),
    Set(Set, BlockSet),
    Reserved(File, BlockSet),
    Free(File, BlockSet),
    Bucket(Bucket),
    Segment(Segment),
    Commit { start: u64, zones: Vec<u32>, changes: Bytes },
    Ordered(Frontier),
    Parked(Lot),
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Head {
    volume_blocks: u32,
    versions: Versions,
    notes: Notes,
    zones: Zones,
    latest: u64,
    released: Units,
}

pub(crate) type Pieces = Box<dyn Iterator<Item = Piece> + Send>;

/// The sets and the buckets go first: until one is saved, a write to it makes a second copy in memory.
pub(crate) fn pieces(contents: Contents) -> Pieces {
    fn slices<K: Copy>((key, mut left): (K, BlockSet)) -> impl Iterator<Item = (K, BlockSet)> {
        const SLICE_BLOCKS: u64 = 256;
        std::iter::from_fn(move || (!left.is_empty()).then(|| (key, left.take_front(SLICE_BLOCKS))))
    }
    let Contents {
        volume_blocks,
        versions,
        sets,
        parked,
        notes,
        recent,
        directory,
        reserved,
        free,
        released,
        frontier,
        twins: _,
    } = contents;
    let (versions, zones, latest) =
        (Arc::unwrap_or_clone(versions), recent.zones.clone(), recent.latest);
    let head = Head { volume_blocks, versions, notes, zones, latest, released };
    let sets = Vec::from_iter(sets.all().map(|(set, blocks)| (set, blocks.clone())));
    let by_file =
        |units: Units| File::MAIN.map(|it| (it, units[it].clone())).into_iter().flat_map(slices);
    let all = std::iter::once(Piece::Head(Box::new(head)))
        .chain(recent.into_buckets().map(Piece::Bucket))
        .chain(sets.into_iter().flat_map(slices).map(|(set, it)| Piece::Set(set, it)))
        .chain(by_file(reserved).map(|(file, it)| Piece::Reserved(file, it)))
        .chain(by_file(free).map(|(file, it)| Piece::Free(file, it)))
        .chain(Vec::from_iter(parked.lots().map(Piece::Parked)))
        .chain(frontier.map(Piece::Ordered))
        .chain(directory.into_segments().map(Piece::Segment));
    Box::new(all)
}

/// Adds pieces to `body` until it is `bytes` long. False if they ran out first.
pub(crate) fn fill(pieces: &mut Pieces, body: &mut Vec<u8>, bytes: usize) -> bool {
    pieces.any(|piece| {
        format::encode(&piece, body);
        body.len() >= bytes
    })
}

const DAMAGED: OpenError = OpenError::Damaged("checkpoint");

/// Takes the next frame of a checkpoint.
pub(crate) fn load(contents: &mut Option<Contents>, mut body: &[u8]) -> Result<(), OpenError> {
    while !body.is_empty() {
        let (piece, rest) = postcard::take_from_bytes(body).map_err(|_| DAMAGED)?;
        match (piece, &mut *contents) {
            (Piece::Head(head), None) => *contents = Some(begin(*head).ok_or(DAMAGED)?),
            (Piece::Commit { start, zones, changes }, Some(contents)) => {
                contents.recent.zones.extend(&zones);
                replay(contents, start, &decode(&changes)?)?;
            }
            (piece, Some(contents)) => load_piece(contents, piece).ok_or(DAMAGED)?,
            (_, None) => return Err(DAMAGED),
        }
        body = rest;
    }
    Ok(())
}

fn begin(head: Head) -> Option<Contents> {
    let Head { volume_blocks, versions, notes, zones, latest, released } = head;
    (versions.is_sound() && zones.is_sound() && latest <= zones.end()).then_some(())?;
    let recent = Recent::new(zones, latest, Paging::default().bucket_changes);
    let contents = Contents { notes, released, ..Contents::new(volume_blocks, versions, recent) };
    File::MAIN.iter().all(|&it| contents.could_have(it, &contents.released[it])).then_some(contents)
}

fn load_piece(contents: &mut Contents, piece: Piece) -> Option<()> {
    match piece {
        Piece::Set(set, blocks) => {
            let change = Change::Owners(Record::Edit { set, op: SetOp::Union, blocks });
            contents.accepts(&change).then(|| contents.apply(&change, &mut cursor_at(0)))
        }
        Piece::Reserved(file, units) => {
            contents.could_have(file, &units).then(|| contents.reserved[file].union_with(&units))
        }
        Piece::Free(file, units) => {
            contents.could_have(file, &units).then(|| contents.free[file].union_with(&units))
        }
        Piece::Parked(lot) => {
            let change = Change::Parked(lot);
            contents.accepts(&change).then(|| contents.apply(&change, &mut cursor_at(0)))
        }
        Piece::Ordered(frontier) => contents.frontier.replace(frontier).is_none().then_some(()),
        Piece::Bucket(bucket) => contents.recent.load(bucket),
        Piece::Segment(segment) => contents.load_segment(segment),
        Piece::Head(_) | Piece::Commit { .. } => None,
    }
}

pub(crate) const DAMAGED_LOG: OpenError = OpenError::Damaged("commit log");

pub(crate) fn decode(mut bytes: &[u8]) -> Result<Vec<Change>, OpenError> {
    let mut changes = Vec::new();
    while !bytes.is_empty() {
        let (change, rest) = postcard::take_from_bytes(bytes).map_err(|_| DAMAGED_LOG)?;
        changes.push(change);
        bytes = rest;
    }
    Ok(changes)
}

/// Applies the changes of the commit at `start`, whose zones have been added.
pub(crate) fn replay(
    contents: &mut Contents,
    start: u64,
    changes: &[Change],
) -> Result<(), OpenError> {
    let mut at = cursor_at(start.min(format::MAX_COUNT));
    for change in changes {
        if !can_replay(contents, change, &at) {
            return Err(DAMAGED_LOG);
        }
        contents.apply(change, &mut at);
    }
    Ok(())
}

pub(crate) fn can_replay(contents: &Contents, change: &Change, at: &Cursor) -> bool {
    let has_place = change.written().is_none() || contents.recent.zones.address(at.data).is_some();
    has_place && contents.accepts(change)
}
