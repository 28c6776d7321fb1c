//! What clients write. Every byte says which write it came from and where it belongs, so that any
//! read can be traced to a write, and a misplaced or invented byte cannot pass for a stale one.

use std::ops::Range;

use bytes::Bytes;
use twinvol_store::BLOCK_BYTES;

/// Clients address a block in three cells, whose edges are aligned to nothing.
pub const CELLS: usize = 3;
const EDGES: [usize; CELLS + 1] = [0, 1001, 3003, BLOCK_BYTES];
const MAGIC: u8 = 0xd5;
/// The start of a LUKS volume, which is as long as one tag.
const HEADER: &[u8] = b"LUKS\xba\xbe\0\x02";

pub(crate) static ZEROS: [u8; BLOCK_BYTES] = [0; BLOCK_BYTES];

/// Numbers a run's writes from 1. Zero is the blank that a new volume holds.
pub type WriteId = u32;

/// The blocks that a run uses, in order. Cells are numbered across them, so a 4 TiB volume costs
/// the oracle no more than a tiny one.
#[derive(Clone, Debug)]
pub struct Layout {
    pub volume_blocks: u32,
    pub blocks: Vec<u32>,
}

impl Layout {
    pub fn dense(blocks: u32) -> Layout {
        Layout { volume_blocks: blocks, blocks: (0..blocks).collect() }
    }

    /// Both ends of a 4 TiB volume, and both sides of each edge where a map or bitmap may change page.
    pub fn four_tebibytes() -> Layout {
        let end = 1 << 30;
        let edges = [1 << 12, 1 << 16, 1 << 20, 1 << 29].into_iter().flat_map(|e| e - 2..e + 2);
        Layout { volume_blocks: end, blocks: (0..2).chain(edges).chain(end - 2..end).collect() }
    }

    /// A few blocks, far enough apart that zeroing between them marks more than fits in one slice
    /// of a meeting or a resync.
    pub fn wide() -> Layout {
        let blocks = vec![0, 1, 1500, 20_000, 20_001, 65_535, 65_536, 90_000, 139_999];
        Layout { volume_blocks: 140_000, blocks }
    }

    pub fn cells(&self) -> usize {
        self.blocks.len() * CELLS
    }

    pub fn index_of(&self, block: u32) -> Option<usize> {
        self.blocks.binary_search(&block).ok()
    }

    /// The cells of one block.
    pub fn block(&self, block: u32) -> Range<usize> {
        let index = self.index_of(block).expect("the block is in the layout");
        index * CELLS..(index + 1) * CELLS
    }

    /// Shortens `cells` to what one request can address.
    pub(crate) fn contiguous(&self, cells: Range<usize>) -> Range<usize> {
        let last = (cells.start..cells.end.min(self.cells()) - 1)
            .find(|&cell| self.bytes(cell).end != self.bytes(cell + 1).start);
        cells.start..last.map_or(cells.end.min(self.cells()), |cell| cell + 1)
    }

    pub(crate) fn bytes(&self, cell: usize) -> Range<u64> {
        let base = u64::from(self.blocks[cell / CELLS]) * BLOCK_BYTES as u64;
        base + EDGES[cell % CELLS] as u64..base + EDGES[cell % CELLS + 1] as u64
    }

    /// For the trace.
    pub(crate) fn describe(&self, cells: &Range<usize>) -> String {
        let [first, last] = [cells.start, cells.end - 1].map(|cell| self.blocks[cell / CELLS]);
        format!("in cells {cells:?} (blocks {first}..={last})")
    }

    /// The offset and length of a request for `cells`.
    pub(crate) fn span(&self, cells: &Range<usize>) -> (u64, u32) {
        let (start, end) = (self.bytes(cells.start).start, self.bytes(cells.end - 1).end);
        (start, u32::try_from(end - start).expect("requests are small"))
    }
}

/// The layout's indices of the blocks that `cells` touch.
pub(crate) fn blocks_of(cells: &Range<usize>) -> Range<usize> {
    cells.start / CELLS..cells.end.div_ceil(CELLS)
}

fn cell_bytes(cell: usize) -> usize {
    EDGES[cell % CELLS + 1] - EDGES[cell % CELLS]
}

pub(crate) fn encode(write: WriteId, cells: Range<usize>) -> Bytes {
    let mut data = Vec::with_capacity(cells.clone().map(cell_bytes).sum());
    for cell in cells {
        let (start, end) = (data.len(), data.len() + cell_bytes(cell));
        data.push(MAGIC);
        data.extend(&cell.to_le_bytes()[..3]);
        data.extend(write.to_le_bytes());
        while data.len() < end {
            data.extend_from_within(start..start + (data.len() - start).min(end - data.len()));
        }
    }
    data.into()
}

pub(crate) fn with_header(data: &[u8]) -> Bytes {
    [HEADER, &data[HEADER.len()..]].concat().into()
}

/// The cell and write that `bytes` repeat, if they do.
fn tag(bytes: &[u8]) -> Option<(usize, WriteId)> {
    let bytes = bytes.strip_prefix(HEADER).unwrap_or(bytes);
    let &[MAGIC, c0, c1, c2, w0, w1, w2, w3] = &bytes[..8] else { return None };
    let cell = u32::from_le_bytes([c0, c1, c2, 0]) as usize;
    (bytes[8..] == bytes[..bytes.len() - 8]).then_some((cell, u32::from_le_bytes([w0, w1, w2, w3])))
}

/// The write behind each cell (0 for zeros), or `None` if no client ever sent such bytes there.
pub(crate) fn decode(cells: Range<usize>, mut data: &[u8]) -> Option<Vec<WriteId>> {
    let mut writes = Vec::with_capacity(cells.len());
    for cell in cells {
        let bytes;
        (bytes, data) = data.split_at_checked(cell_bytes(cell))?;
        writes.push(decode_cell(cell, bytes)?);
    }
    data.is_empty().then_some(writes)
}

/// The same for the whole of the block with this index in the layout.
pub(crate) fn decode_block(block: usize, data: &[u8]) -> Option<[WriteId; CELLS]> {
    let mut writes = [0; CELLS];
    for (cell, write) in writes.iter_mut().enumerate() {
        *write = decode_cell(block * CELLS + cell, data.get(EDGES[cell]..EDGES[cell + 1])?)?;
    }
    Some(writes)
}

fn decode_cell(cell: usize, bytes: &[u8]) -> Option<WriteId> {
    match tag(bytes) {
        Some((found, write)) => (found == cell).then_some(write),
        None => (*bytes == ZEROS[..bytes.len()]).then_some(0),
    }
}

/// If a page of a disk holds clients' data, the layout's index of its block.
pub(crate) fn owner(page: &[u8]) -> Option<usize> {
    (0..CELLS).find_map(|cell| tag(&page[EDGES[cell]..EDGES[cell + 1]])).map(|(c, _)| c / CELLS)
}
