//! A write as a client gives it, and as the store takes it. Both forms cross the link.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use twinvol_store::{BLOCK_BYTES, BlockSet, Mark, Record, Store, VersionId, offset_of};

use crate::api::MAX_REQUEST_BYTES;

/// A write that is applied again may keep every other block.
pub(crate) const MAX_PIECES: usize = 2 * (MAX_REQUEST_BYTES / BLOCK_BYTES) + 5;
#[expect(clippy::cast_possible_truncation, reason = "a block is small")]
const ZERO_BLOCK: u32 = BLOCK_BYTES as u32;
const ALLOCATED_PIECE_BLOCKS: u32 = 256;
/// Zeros that take their space are written so much at a time, and a sale waits behind no more.
pub const ALLOCATED_PIECE_BYTES: usize = ALLOCATED_PIECE_BLOCKS as usize * BLOCK_BYTES;
static ZEROS: [u8; BLOCK_BYTES] = [0; BLOCK_BYTES];

/// The blocks that a range of bytes touches. The range is inside the volume.
pub(crate) fn blocks_of(offset: u64, length: u64) -> Range<u32> {
    let number = |block| u32::try_from(block).expect("the range was checked");
    number(offset / BLOCK_BYTES as u64)..number((offset + length).div_ceil(BLOCK_BYTES as u64))
}

/// Two chains that differ before the same `hash` still do after it.
pub(crate) fn chained(before: u32, hash: u32) -> u32 {
    (before.rotate_left(13) ^ hash).wrapping_mul(0x9e37_79b1)
}

pub(crate) fn overlap(a: &Range<u32>, b: &Range<u32>) -> bool {
    // No branch, since long lists of scattered blocks are searched with this.
    (a.start < b.end) & (b.start < a.end)
}

/// For a long list, of which as a rule none does. A search that cannot end early takes several at a time.
pub(crate) fn any_overlaps<'a>(
    all: impl Iterator<Item = &'a Range<u32>>,
    blocks: &Range<u32>,
) -> bool {
    all.fold(false, |any, it| any | overlap(it, blocks))
}

/// A client's write: any bytes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Span {
    pub(crate) offset: u64,
    pub(crate) body: Body,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Body {
    Data(Bytes),
    Zeros(u32),
    /// In a span, a discard. In a change, blocks that were holes already, and get no mark.
    Holes(u32),
    /// Zeros that take their space.
    Allocated(u32),
}

/// The same write in whole blocks, which is how it is applied, and so how both nodes end the same.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Change {
    first_block: u32,
    pieces: Vec<Body>,
}

/// What a change has besides its write's data.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Data {
    Own,
    Edges,
    /// See [`Span::keeping`].
    Kept,
}

impl Body {
    fn length(&self) -> usize {
        match self {
            Body::Data(data) => data.len(),
            Body::Zeros(length) | Body::Holes(length) | Body::Allocated(length) => *length as usize,
        }
    }

    pub(crate) fn data_bytes(&self) -> usize {
        if let Body::Data(data) = self { data.len() } else { 0 }
    }

    /// What it takes on a disk.
    fn stored_bytes(&self) -> usize {
        if let Body::Data(_) | Body::Allocated(_) = self { self.length() } else { 0 }
    }

    pub(crate) fn data_mut(&mut self) -> Option<&mut Bytes> {
        if let Body::Data(data) = self { Some(data) } else { None }
    }

    /// For a change, which marks all of it.
    fn slice(&self, range: Range<usize>) -> Body {
        let length = u32::try_from(range.len()).expect("a part of a u32");
        match self {
            Body::Data(data) => Body::Data(data.slice(range)),
            Body::Zeros(_) | Body::Holes(_) => Body::Zeros(length),
            Body::Allocated(_) => Body::Allocated(length),
        }
    }
}

impl Span {
    pub(crate) fn is_empty(&self) -> bool {
        self.body.length() == 0
    }

    /// `is_whole`: it will not be cut into pieces here.
    pub(crate) fn fits(&self, volume_blocks: u32, is_whole: bool) -> bool {
        let end = self.offset.checked_add(self.body.length() as u64);
        let at_once = if is_whole { self.body.stored_bytes() } else { self.body.data_bytes() };
        at_once <= MAX_REQUEST_BYTES && end.is_some_and(|end| end <= offset_of(volume_blocks))
    }

    pub(crate) fn blocks(&self) -> Range<u32> {
        blocks_of(self.offset, self.body.length() as u64)
    }

    /// Keeps at most so many blocks of a trim, or a piece of allocated zeros, and returns the rest.
    pub(crate) fn split_trim(&mut self, blocks: u32) -> Option<Span> {
        let (kind, length, blocks): (fn(u32) -> Body, _, _) = match self.body {
            Body::Zeros(length) => (Body::Zeros, length, blocks),
            Body::Holes(length) => (Body::Holes, length, blocks),
            Body::Allocated(length) => (Body::Allocated, length, ALLOCATED_PIECE_BLOCKS),
            Body::Data(_) => return None,
        };
        let offset = offset_of(self.blocks().start) + offset_of(blocks);
        let kept = u32::try_from(offset - self.offset).ok().filter(|&kept| kept < length)?;
        self.body = kind(kept);
        Some(Span { offset, body: kind(length - kept) })
    }

    /// The same for data.
    pub(crate) fn split_data(&mut self, blocks: u32) -> Option<Span> {
        let offset = offset_of(self.blocks().start) + offset_of(blocks);
        let Body::Data(data) = &mut self.body else { return None };
        let kept = usize::try_from(offset - self.offset).ok().filter(|&kept| kept < data.len())?;
        Some(Span { offset, body: Body::Data(data.split_off(kept)) })
    }

    /// Keeps the whole blocks of a trim, if it has any, and returns its edges.
    pub(crate) fn split_edges(&mut self) -> Vec<Span> {
        let (kind, length): (fn(u32) -> Body, _) = match self.body {
            Body::Zeros(length) => (Body::Zeros, length),
            Body::Holes(length) => (Body::Holes, length),
            Body::Data(_) | Body::Allocated(_) => return Vec::new(),
        };
        let part = |offset, end| {
            let length = u32::try_from(end - offset).expect("a part of a u32");
            Span { offset, body: kind(length) }
        };
        let (start, end, block) = (self.offset, self.offset + u64::from(length), offset_of(1));
        let whole = start.next_multiple_of(block)..end - end % block;
        if whole.is_empty() {
            return Vec::new();
        }
        *self = part(whole.start, whole.end);
        let edges = [part(start, whole.start), part(whole.end, end)];
        edges.into_iter().filter(|it| !it.is_empty()).collect()
    }

    /// The part of the body that falls into `block`, and where in the block it starts.
    fn part_in(&self, block: u32) -> (Range<usize>, usize) {
        let distance =
            |from: u64, to: u64| usize::try_from(to.saturating_sub(from)).unwrap_or(usize::MAX);
        let end = distance(self.offset, offset_of(block + 1)).min(self.body.length());
        (distance(self.offset, offset_of(block))..end, distance(offset_of(block), self.offset))
    }

    /// The blocks, at most two, that it covers only in part.
    pub(crate) fn edges(&self) -> impl Iterator<Item = u32> + '_ {
        let blocks = self.blocks();
        let last = (blocks.len() > 1).then(|| blocks.end - 1);
        [blocks.start]
            .into_iter()
            .chain(last)
            .filter(|&block| self.part_in(block).0.len() < BLOCK_BYTES)
    }

    pub(crate) fn slots_needed(&self) -> usize {
        match self.body {
            Body::Data(_) | Body::Allocated(_) => self.blocks().len(),
            Body::Zeros(_) | Body::Holes(_) => self.edges().count(),
        }
    }

    /// `edges` holds what each of [`Self::edges`] contains now; `None` stands for zeros.
    pub(crate) fn expand(&self, edges: &[(u32, Option<Bytes>)]) -> Change {
        let first_block = self.blocks().start;
        let (mut pieces, mut done) = (Vec::with_capacity(1 + edges.len()), 0);
        for (block, old) in edges {
            let (part, at) = self.part_in(*block);
            if part.start > done {
                pieces.push(self.body.slice(done..part.start));
            }
            let mut data = old.as_ref().map_or_else(|| vec![0; BLOCK_BYTES], |old| old.to_vec());
            match &self.body {
                Body::Data(new) => data[at..at + part.len()].copy_from_slice(&new[part.clone()]),
                _ => data[at..at + part.len()].fill(0),
            }
            pieces.push(match self.body {
                Body::Holes(_) if old.is_none() => Body::Zeros(ZERO_BLOCK),
                Body::Allocated(_) if data == ZEROS => Body::Allocated(ZERO_BLOCK),
                _ => Body::Data(data.into()),
            });
            done = part.end;
        }
        if done < self.body.length() {
            pieces.push(self.body.slice(done..self.body.length()));
        }
        Change { first_block, pieces }
    }

    /// The same, but it leaves the `kept` blocks as they are. Its edges are among them.
    pub(crate) fn keeping(&self, kept: &[(u32, Option<Bytes>)]) -> Change {
        let (mut pieces, mut done) = (Vec::with_capacity(1 + kept.len()), 0);
        for (block, data) in kept {
            let part = self.part_in(*block).0;
            if part.start > done {
                pieces.push(self.body.slice(done..part.start));
            }
            pieces.push(match data {
                None => Body::Zeros(ZERO_BLOCK),
                Some(data) if **data == ZEROS => Body::Allocated(ZERO_BLOCK),
                Some(data) => Body::Data(data.clone()),
            });
            done = part.end;
        }
        if done < self.body.length() {
            pieces.push(self.body.slice(done..self.body.length()));
        }
        Change { first_block: self.blocks().start, pieces }
    }

    /// Its data for a block that it covers whole.
    pub(crate) fn data_for(&self, block: u32) -> Option<&[u8]> {
        let part = Some(self.part_in(block).0).filter(|part| part.len() == BLOCK_BYTES)?;
        match &self.body {
            Body::Data(data) => Some(&data[part]),
            Body::Allocated(_) => Some(&ZEROS),
            Body::Zeros(_) | Body::Holes(_) => None,
        }
    }
}

impl Change {
    fn block_count(&self) -> usize {
        self.pieces.iter().map(|piece| piece.length() / BLOCK_BYTES).sum()
    }

    pub(crate) fn is_valid(&self, volume_blocks: u32) -> bool {
        (1..=MAX_PIECES).contains(&self.pieces.len())
            && self
                .pieces
                .iter()
                .all(|piece| piece.length() > 0 && piece.length() % BLOCK_BYTES == 0)
            && self.first_block as usize + self.block_count() <= volume_blocks as usize
    }

    pub(crate) fn blocks(&self) -> Range<u32> {
        self.first_block..self.first_block + u32::try_from(self.block_count()).expect("it is valid")
    }

    /// `None` if it writes no data to that block.
    pub(crate) fn data_of(&self, block: u32) -> Option<&[u8; BLOCK_BYTES]> {
        let mut at = block.checked_sub(self.first_block)? as usize * BLOCK_BYTES;
        for piece in &self.pieces {
            match (at.checked_sub(piece.length()), piece) {
                (Some(beyond), _) => at = beyond,
                (None, Body::Data(data)) => return data[at..].first_chunk(),
                (None, Body::Allocated(_)) => return Some(&ZEROS),
                (None, Body::Zeros(_) | Body::Holes(_)) => break,
            }
        }
        None
    }

    pub(crate) fn data_mut(&mut self) -> impl Iterator<Item = &mut Bytes> {
        self.pieces.iter_mut().filter_map(Body::data_mut)
    }

    pub(crate) fn data_blocks(&self) -> usize {
        self.pieces.iter().map(|piece| piece.stored_bytes() / BLOCK_BYTES).sum()
    }

    /// None of its blocks becomes a hole.
    pub(crate) fn fills_slots(&self) -> bool {
        self.pieces.iter().all(|piece| match piece {
            Body::Data(data) => !data.as_chunks().0.contains(&ZEROS),
            Body::Allocated(_) => true,
            Body::Zeros(_) | Body::Holes(_) => false,
        })
    }

    /// Each piece with its blocks.
    fn placed(&self) -> impl Iterator<Item = (Range<u32>, &Body)> {
        self.pieces.iter().scan(self.first_block, |next, piece| {
            let end = *next + u32::try_from(piece.length() / BLOCK_BYTES).expect("it is valid");
            Some((std::mem::replace(next, end)..end, piece))
        })
    }

    /// The blocks that count as written.
    pub(crate) fn marked(&self) -> impl Iterator<Item = Range<u32>> {
        self.placed().filter(|(_, piece)| !matches!(piece, Body::Holes(_))).map(|it| it.0)
    }

    /// Its other zeros become [`Body::Holes`], as far as so many pieces allow.
    pub(crate) fn mark_zeros_only_in(&mut self, marked: &BlockSet, most_pieces: usize) {
        let (mut pieces, most_new) = (Vec::new(), most_pieces.saturating_sub(self.pieces.len()));
        for (blocks, piece) in self.placed() {
            if !matches!(piece, Body::Zeros(_)) {
                pieces.push(piece.clone());
                continue;
            }
            let mut done = blocks.start;
            let end = std::iter::once(blocks.end..blocks.end);
            for run in marked.within(blocks.clone()).ranges().chain(end) {
                if pieces.len() + 2 > most_new {
                    break;
                }
                pieces.push(Body::Holes((run.start - done) * ZERO_BLOCK));
                pieces.push(Body::Zeros((run.end - run.start) * ZERO_BLOCK));
                done = run.end;
            }
            pieces.push(Body::Zeros((blocks.end - done) * ZERO_BLOCK));
        }
        pieces.retain(|piece| piece.length() > 0);
        self.pieces = pieces;
    }

    /// The caller has found room for [`Self::data_blocks`]. Returns a hash of where it goes, and of its data.
    pub(crate) fn apply(&self, version: VersionId, mark: Mark, store: &mut Store) -> u32 {
        // A record for each piece might not fit into a commit.
        let (mut zeros, mut holes, mut hash) = (BlockSet::new(), BlockSet::new(), 0);
        for (blocks, piece) in self.placed() {
            hash = [blocks.start, blocks.end].into_iter().fold(hash, chained);
            match piece {
                Body::Zeros(_) => zeros.insert_range(blocks),
                Body::Holes(_) => holes.insert_range(blocks),
                Body::Allocated(_) => blocks.for_each(|block| {
                    store.write_to_slot(version, block, Bytes::from_static(&ZEROS), mark);
                }),
                Body::Data(data) => {
                    for (block, at) in blocks.zip((0..).step_by(BLOCK_BYTES)) {
                        let data = data.slice(at..at + BLOCK_BYTES);
                        hash = chained(hash, store.write(version, block, data, mark).unwrap_or(0));
                    }
                }
            }
        }
        // A replica may still have data where its source has holes.
        for (blocks, mark) in [(zeros, mark), (holes, Mark::Common)] {
            if !blocks.is_empty() {
                store.log(Record::Zero { version, blocks, mark });
            }
        }
        hash
    }
}
