//! A visit's writes: the data that it moves and the cells that it fills, and then their syncs.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;

use super::merge::Move;
use crate::disk::{DiskError, File, Op, Outcome};
use crate::entry::{Address, SUPERBLOCKS, Units};
use crate::io::{Io, RETRY_AFTER, Reader, VisitId, Writer};
use crate::rules::Rule;
use crate::zeros;

/// They are read together, and then written together, since waking the driver costs more than an
/// operation. A commit may have to wait behind them.
const PIECE_BLOCKS: usize = 16;
/// Data is given up as damaged when it has been unreadable so many times, from a disk that reads.
const READ_ATTEMPTS: u8 = 3;

enum Content {
    Pages(Address, Vec<Bytes>),
    Moves(Range<usize>),
}

struct Piece {
    content: Content,
    attempts: u8,
    /// The [weight] of the operations that are reading for it.
    reads: usize,
}

#[derive(Default)]
pub(super) struct Output {
    moves: Vec<Move>,
    pieces: Vec<Piece>,
    files: Vec<File>,
    /// Pieces that have yet to begin, each not before that time.
    waiting: VecDeque<(Duration, usize)>,
    /// The [weight] of its outstanding operations.
    pub(super) running: usize,
    /// [`Io::refused_syncs`] when the first piece began.
    refused_syncs: Option<u64>,
    is_syncing: bool,
}

impl Output {
    /// It also syncs the files in which it has `deposited` anything.
    pub(super) fn new(
        mut moves: Vec<Move>,
        cells: Vec<(Address, Vec<Bytes>)>,
        deposited: &Units,
    ) -> Output {
        moves.sort_unstable_by_key(|it| it.to);
        let places = || moves.iter().map(|it| it.to).chain(cells.iter().map(|it| it.0));
        let files = File::ALL
            .into_iter()
            .filter(|&file| !deposited[file].is_empty() || places().any(|it| it.file == file));
        let (files, mut pieces) = (files.collect(), Vec::new());
        let mut add = |content| pieces.push(Piece { content, attempts: 0, reads: 0 });
        for first in (0..moves.len()).step_by(PIECE_BLOCKS) {
            add(Content::Moves(first..moves.len().min(first + PIECE_BLOCKS)));
        }
        for (first, blocks) in cells {
            for (block, some) in
                (first.block..).step_by(PIECE_BLOCKS).zip(blocks.chunks(PIECE_BLOCKS))
            {
                add(Content::Pages(Address { block, ..first }, some.to_vec()));
            }
        }
        let mut output = Output { moves, pieces, files, ..Output::default() };
        output.begin_at(Duration::ZERO);
        output
    }

    fn begin_at(&mut self, time: Duration) {
        self.waiting = (0..self.pieces.len()).map(|index| (time, index)).collect();
        (self.refused_syncs, self.is_syncing) = (None, false);
    }

    /// When the next piece may begin.
    pub(super) fn next_piece(&self) -> Option<Duration> {
        self.waiting.front().map(|it| it.0)
    }

    pub(super) fn is_moving(&self) -> bool {
        self.running > 0 && !self.is_syncing
    }

    /// Begins pieces until the `allowed` [weight] is used up. Says whether all is durable.
    pub(super) fn poll(
        &mut self,
        now: Duration,
        id: VisitId,
        allowed: &mut usize,
        io: &mut Io,
    ) -> bool {
        while *allowed > 0
            && let Some((_, index)) = self.waiting.pop_front_if(|it| it.0 <= now)
        {
            self.refused_syncs.get_or_insert(io.refused_syncs(&self.files));
            let piece = &mut self.pieces[index];
            let weight = match &piece.content {
                Content::Pages(to, parts) => write(*to, parts.clone(), id, io),
                Content::Moves(moves) => {
                    let sources = self.moves[moves.clone()].iter().map(|it| it.from);
                    let controls = SUPERBLOCKS.into_iter().filter(|_| piece.attempts > 0);
                    let reads =
                        io.gather(Reader::Move(id, index), sources.chain(controls).collect());
                    piece.reads = weight(reads, moves.len());
                    piece.reads
                }
            };
            self.running += weight;
            *allowed = allowed.saturating_sub(weight);
        }
        if self.running > 0 || !self.waiting.is_empty() {
            return false;
        }
        let is_in_doubt =
            self.refused_syncs.is_some_and(|then| then != io.refused_syncs(&self.files));
        if is_in_doubt && !Rule::WriteAgainAfterRefusedSync.is_broken() {
            self.begin_at(now + RETRY_AFTER);
            return false;
        }
        if !std::mem::replace(&mut self.is_syncing, true) && !Rule::SyncBeforeSwept.is_broken() {
            for &file in &self.files {
                io.submit(Writer::Visit(id, 1), Op::Sync { file });
                self.running += 1;
            }
        }
        self.running == 0
    }

    /// Returns how many blocks are now on their way. The error is that of a disk that reads nothing,
    /// and which will be tried again.
    pub(super) fn gathered(
        &mut self,
        now: Duration,
        (id, index): (VisitId, usize),
        mut found: Vec<Outcome>,
        io: &mut Io,
    ) -> Result<usize, DiskError> {
        let piece = &mut self.pieces[index];
        self.running -= std::mem::take(&mut piece.reads);
        if piece.attempts > 0
            && let Some(Err(error)) =
                found.drain(found.len() - SUPERBLOCKS.len()..).reduce(Result::or)
        {
            piece.attempts = 1;
            self.waiting.push_back((now + RETRY_AFTER, index));
            return Err(error);
        }
        if found.iter().any(Result::is_err) && piece.attempts + 1 < READ_ATTEMPTS {
            piece.attempts += 1;
            self.waiting.push_back((now + RETRY_AFTER, index));
            return Ok(0);
        }
        let or_zeros = |it: Outcome| it.ok().or_else(|| zeros(1).next());
        let Content::Moves(moves) = &piece.content else { unreachable!("pages are not read") };
        let mut parts = found.into_iter().filter_map(or_zeros);
        for run in self.moves[moves.clone()].chunk_by(|a, b| a.to.precedes(b.to)) {
            self.running += write(run[0].to, parts.by_ref().take(run.len()).collect(), id, io);
        }
        Ok(moves.len())
    }
}

/// What a disk takes for so many operations with so many blocks in all, in operations of one block.
fn weight(operations: usize, blocks: usize) -> usize {
    operations + blocks.saturating_sub(operations) / 4
}

/// Returns its [weight].
fn write(to: Address, parts: Vec<Bytes>, id: VisitId, io: &mut Io) -> usize {
    let weight = weight(1, parts.len());
    io.insist(Writer::Visit(id, weight), Op::Write { file: to.file, offset: to.offset(), parts });
    weight
}
