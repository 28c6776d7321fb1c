//! A visit's writes: the data that it moves and the cells that it fills, and then their syncs.
//!
//! Only data that has its checksum is written: see [`Rule::FailedReadSaysNothing`].

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;

use super::merge::Move;
use crate::contents::recent::Recent;
use crate::disk::{DiskError, File, Op, Outcome};
use crate::entry::{Address, LOST, SUPERBLOCKS, TWIN_SUPERBLOCK, Units};
use crate::format::{self, SUPERBLOCK_SEED};
use crate::hashed::Hashed;
use crate::io::gather::{Found, unhashed};
use crate::io::{Io, RETRY_AFTER, Reader, VisitId, Writer};
use crate::rules::Rule;
use crate::zeros;

/// They are read together, and then written together, since waking the driver costs more than an
/// operation. A commit may have to wait behind them.
const PIECE_BLOCKS: usize = 16;
/// Data is left unmoved after so many more attempts in a row, in each of which a superblock could be read.
const READ_ATTEMPTS: u32 = 3;
const BETWEEN_ATTEMPTS: Duration = Duration::from_millis(20);

enum Content {
    Pages(Address, Vec<Bytes>),
    Moves(Range<usize>),
}

struct Piece {
    content: Content,
    /// The moves whose data the attempts so far have not found.
    unread: Vec<Move>,
    attempts: u32,
    /// The [weight] of the operations that are reading for it.
    reads: usize,
}

#[derive(Default)]
pub(super) struct Output {
    /// The moves that were not made. The new pages name their slots, which lack the data.
    pub(super) unread: Vec<Move>,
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
        let files = File::MAIN
            .into_iter()
            .filter(|&file| !deposited[file].is_empty() || places().any(|it| it.file == file));
        let (files, mut pieces) = (files.collect(), Vec::new());
        let mut add =
            |content| pieces.push(Piece { content, unread: Vec::new(), attempts: 0, reads: 0 });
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
        self.pieces.iter_mut().for_each(|it| it.unread.clear());
        self.unread.clear();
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
                    let twin = io.has_twins.then_some(TWIN_SUPERBLOCK);
                    let again = piece.unread.iter().map(|it| it.from);
                    let addresses: Vec<_> = match piece.unread.is_empty() {
                        true => self.moves[moves.clone()].iter().map(|it| it.from).collect(),
                        false => again.chain(twin).chain(SUPERBLOCKS).collect(),
                    };
                    let blocks = addresses.len();
                    piece.reads = weight(io.gather(Reader::Move(id, index), addresses), blocks);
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
        mut found: Found,
        recent: &Recent,
        io: &mut Io,
    ) -> Result<usize, DiskError> {
        let piece = &mut self.pieces[index];
        self.running -= std::mem::take(&mut piece.reads);
        let Content::Moves(all) = &piece.content else { unreachable!("pages are not read") };
        let again = std::mem::take(&mut piece.unread);
        let (moves, control) = match again.is_empty() {
            true => (&self.moves[all.clone()], Ok(())),
            false => (&again[..], any_superblock(unhashed(found.split_off(again.len())))),
        };
        let mut read = Vec::with_capacity(moves.len());
        for (it, data) in moves.iter().zip(found) {
            let data = data.ok().filter(|data| is_right(it, data)).map(|it| it.data);
            match data.or_else(|| zeros(Rule::FailedReadSaysNothing.is_broken().into()).next()) {
                Some(data) => read.push((it.to, data)),
                // What has displaced it is logged before this visit is.
                None if it.from.file == File::Log
                    && !recent.has_put_at((it.block, it.checksum), it.from) => {}
                None => piece.unread.push(*it),
            }
        }
        for run in read.chunk_by(|a, b| a.0.precedes(b.0)) {
            self.running += write(run[0].0, run.iter().map(|it| it.1.clone()).collect(), id, io);
        }
        let done = moves.len() - piece.unread.len();
        let is_in_vain = done == 0 && !again.is_empty();
        piece.attempts = if is_in_vain && control.is_ok() { piece.attempts + 1 } else { 0 };
        let error = control.err().filter(|_| is_in_vain);
        if piece.attempts >= READ_ATTEMPTS {
            self.unread.append(&mut piece.unread);
        }
        if !piece.unread.is_empty() {
            let pause = if error.is_some() { RETRY_AFTER } else { BETWEEN_ATTEMPTS };
            self.waiting.push_back((now + pause, index));
        }
        error.map_or(Ok(done), Err)
    }
}

/// A block that came without its data has only a placeholder to move.
fn is_right(it: &Move, read: &Hashed) -> bool {
    read.checksum(it.block) == it.checksum || read.data[..] == LOST
}

fn any_superblock(found: Vec<Outcome>) -> Result<(), DiskError> {
    let check = |it: Outcome| match format::unframe::<u32>(SUPERBLOCK_SEED, &it?) {
        Some(_) => Ok(()),
        None => Err(DiskError::Io("the disk returns wrong bytes".into())),
    };
    found.into_iter().map(check).reduce(Result::or).expect("there are some")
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
