//! A long trim or zeroing is done in pieces, and answered after the last. So is a long write of data while there
//! are short ones, which would otherwise wait behind all of it.
//!
//! If that one is mirrored, the reply says that all of the request is on both disks. So the pieces that
//! were made alone, or with an earlier peer, are then made again. They have taken effect, and so leave
//! whatever has been written over them since: see `tries`.

use std::ops::Range;
use std::time::Duration;

use twinvol_history::Tip;
use twinvol_store::BLOCK_BYTES;

use super::tries::Tries;
use crate::change::Span;

pub const SHORT_WRITE_BYTES: usize = 64 << 10;
const LONG_BYTES: usize = 1 << 20;
const DATA_BLOCKS: u32 = 64;
pub const WRITE_PIECE_BYTES: usize = DATA_BLOCKS as usize * BLOCK_BYTES;
/// Writes that are no further apart make a stream.
pub const STREAM_GAP: Duration = Duration::from_millis(100);
/// Each piece takes a commit, so long writes that have the volume to themselves go whole.
const COMPANY_LASTS: Duration = Duration::from_secs(10);

/// Whether short writes have been made lately, through either node.
#[derive(Default)]
pub(super) struct Company {
    until: Duration,
    /// The same for a stream of them, and for one of longer writes that overlap in time.
    stream_until: Duration,
    queue_until: Duration,
}

impl Company {
    pub(super) fn note(&mut self, now: Duration, blocks: &Range<u32>) {
        if (1..=SHORT_WRITE_BYTES / BLOCK_BYTES).contains(&blocks.len()) {
            (self.until, self.stream_until) = (now + COMPANY_LASTS, now + STREAM_GAP);
        }
    }

    /// A write of up to 1 MiB that comes alone may be a commit itself, and goes whole.
    pub(super) fn pieces_for<'a>(
        &mut self,
        now: Duration,
        span: &Span,
        mut under_way: impl Iterator<Item = &'a Span>,
    ) -> Pieces {
        let bytes = span.body.data_bytes();
        let holds_up_stream = now < self.stream_until && bytes > WRITE_PIECE_BYTES;
        if holds_up_stream && under_way.any(|it| it.body.data_bytes() >= WRITE_PIECE_BYTES) {
            self.queue_until = now + STREAM_GAP;
        }
        let cuts_data =
            (now < self.until && bytes > LONG_BYTES) || (holds_up_stream && now < self.queue_until);
        Pieces { cuts_data, ..Pieces::default() }
    }
}

struct Done {
    span: Span,
    write_number: Tip,
    /// The session, if it was.
    mirrored_in: Option<u64>,
}

#[derive(Default)]
pub(super) struct Pieces {
    pub(super) cuts_data: bool,
    /// What comes after the piece that is under way.
    rest: Option<Span>,
    /// A trim's edges that found no room. They come last, once the rest has freed some.
    edges: Vec<Span>,
    done: Vec<Done>,
    /// Of allocated zeros: the most room that all of them take.
    promised_bytes: u64,
}

impl Pieces {
    pub(super) fn promising(promised_bytes: u64) -> Pieces {
        Pieces { promised_bytes, ..Pieces::default() }
    }

    pub(super) fn promised_bytes_left(&self, span: &Span) -> u64 {
        self.promised_bytes.min(self.blocks_left(span).len() as u64 * BLOCK_BYTES as u64)
    }

    /// Leaves at most so many blocks of a trim in `span`.
    pub(super) fn split(&mut self, span: &mut Span, blocks: u32) {
        if self.rest.is_none() {
            self.rest =
                if self.cuts_data { span.split_data(DATA_BLOCKS) } else { span.split_trim(blocks) };
        }
    }

    /// False if `span` has nothing that needs no room.
    pub(super) fn put_off_edges(&mut self, span: &mut Span) -> bool {
        let before = self.edges.len();
        self.edges.extend(span.split_edges());
        self.edges.len() > before
    }

    /// Those of `span`, of the pieces after it, and any between them.
    pub(super) fn blocks_left(&self, span: &Span) -> Range<u32> {
        let others = self.rest.iter().chain(&self.edges).map(Span::blocks);
        others.fold(span.blocks(), |all, it| all.start.min(it.start)..all.end.max(it.end))
    }

    pub(super) fn has_begun(&self) -> bool {
        self.rest.is_some() || !self.edges.is_empty() || !self.done.is_empty()
    }

    /// `span` is done. Returns the next piece, unless it is time for the reply.
    pub(super) fn next(
        &mut self,
        span: &Span,
        write_number: &Tip,
        mirrored_in: Option<u64>,
    ) -> Option<(Span, Tries)> {
        if !self.has_begun() {
            return None;
        }
        self.done.push(Done {
            span: span.clone(),
            write_number: write_number.clone(),
            mirrored_in,
        });
        if let Some(rest) = self.rest.take().or_else(|| self.edges.pop()) {
            return Some((rest, Tries::default()));
        }
        let session = mirrored_in?;
        let place = self.done.iter().position(|it| it.mirrored_in != Some(session))?;
        let Done { span, write_number, .. } = self.done.remove(place);
        Some((span, Tries::of(write_number)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::change::Body;

    #[test]
    fn a_megabyte_is_cut_only_in_a_queue_beside_a_stream_of_short_writes() {
        let long = Span { offset: 0, body: Body::Data(vec![1; LONG_BYTES].into()) };
        let mut company = Company::default();
        let mut cuts = |millis, has_short, under_way: &[&Span]| {
            let now = Duration::from_millis(millis);
            company.note(now, &(0..u32::from(has_short)));
            company.pieces_for(now, &long, under_way.iter().copied()).cuts_data
        };
        assert!(!cuts(0, false, &[&long]) && !cuts(1, true, &[]));
        assert!(cuts(2, true, &[&long]) && cuts(3, true, &[]));
        assert!(!cuts(200, true, &[]) && !cuts(400, false, &[&long]));
    }
}
