//! Reading scattered blocks in as few operations as is worthwhile, so that a bad sector costs only its own.

use std::ops::Range;

use crate::BLOCK_BYTES;
use crate::disk::{Disk, DiskError, Op, Outcome};
use crate::entry::Address;
use crate::hashed::Hashed;

/// Reading over this many unwanted blocks costs less than another operation.
const MAX_GAP_BLOCKS: u32 = 3;
const MAX_RUN_BLOCKS: usize = 256;

/// Indexes into [`Gather::sorted`] that one operation covers.
pub(super) type Span = Range<usize>;

/// What has become of each block.
pub(crate) type Found = Vec<Result<Hashed, DiskError>>;

/// For metadata, which has hashes of its own.
pub(crate) fn unhashed(found: Found) -> Vec<Outcome> {
    found.into_iter().map(|it| Ok(it?.data)).collect()
}

pub(super) struct Gather {
    /// Each with its index in `found`.
    sorted: Vec<(Address, usize)>,
    pub(super) found: Found,
    spans_left: usize,
    /// Those that have yet to begin, the first last.
    waiting: Vec<Span>,
    /// How many blocks the disk is asked for, and how many are enough.
    asked: usize,
    at_once: usize,
    /// Blocks of spans that failed. They are read one at a time, or else the kernel would merge
    /// neighbours into one request again, and fail them together.
    retries: Vec<usize>,
}

impl Gather {
    pub(super) fn plan(addresses: Vec<Address>, at_once: usize) -> Gather {
        let mut sorted = Vec::from_iter(addresses.into_iter().zip(0..));
        sorted.sort_unstable();
        let is_near = |(a, _): &(Address, _), (b, _): &(Address, _)| {
            a.file == b.file && b.block - a.block <= MAX_GAP_BLOCKS + 1
        };
        let runs = sorted.chunk_by(is_near).flat_map(|run| run.chunks(MAX_RUN_BLOCKS));
        let span =
            |end: &mut usize, run: &[_]| Some(std::mem::replace(end, *end + run.len())..*end);
        let mut waiting = Vec::from_iter(runs.scan(0, span));
        waiting.reverse();
        let (found, spans_left) = (vec![Ok(Hashed::default()); sorted.len()], waiting.len());
        Gather { sorted, found, spans_left, waiting, asked: 0, at_once, retries: Vec::new() }
    }

    /// One that may begin now.
    pub(super) fn next_span(&mut self) -> Option<Span> {
        let span = self.waiting.pop_if(|_| self.asked < self.at_once)?;
        self.asked += span.len();
        Some(span)
    }

    pub(super) fn op(&self, span: &Span) -> Op {
        let (first, last) = (self.sorted[span.start].0, self.sorted[span.end - 1].0);
        let bytes = (last.block - first.block + 1) as usize * BLOCK_BYTES;
        Op::Read { file: first.file, offset: first.offset(), bytes }
    }

    pub(super) fn take(&mut self, span: Span, outcome: Outcome) {
        self.asked -= span.len();
        let first = self.sorted[span.start];
        let place_of = |address: Address| (address.block - first.0.block) as usize;
        let length = (place_of(self.sorted[span.end - 1].0) + 1) * BLOCK_BYTES;
        match outcome {
            Ok(bytes) => self.sorted[span].iter().for_each(|&(address, index)| {
                let at = place_of(address);
                let data = bytes.slice(at * BLOCK_BYTES..(at + 1) * BLOCK_BYTES);
                self.found[index] = Ok(Hashed::new(data, at, &bytes[length..]));
            }),
            Err(error) if span.len() == 1 => self.found[first.1] = Err(error),
            Err(_) => self.retries.extend(span),
        }
        let retry = self.retries.pop_if(|_| self.spans_left == 1);
        self.spans_left -= usize::from(retry.is_none());
        self.waiting.extend(retry.map(|index| index..index + 1));
    }

    pub(super) fn is_done(&self) -> bool {
        self.spans_left == 0
    }
}

/// For a store that is not running. The blocks come in the order of `addresses`.
pub(crate) fn gather_now(disk: &mut dyn Disk, addresses: Vec<Address>) -> Vec<Outcome> {
    let mut gather = Gather::plan(addresses, 1);
    while let Some(span) = gather.next_span() {
        let outcome = disk.run(gather.op(&span));
        gather.take(span, outcome);
    }
    unhashed(gather.found)
}
