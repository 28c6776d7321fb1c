//! A long trim is done in pieces, and answered after the last.
//!
//! If that one is mirrored, the reply says that all of the trim is on both disks. So the pieces that
//! were made alone, or with an earlier peer, are then made again. They have taken effect, and so leave
//! whatever has been written over them since: see `tries`.

use std::ops::Range;

use twinvol_history::Tip;

use super::tries::Tries;
use crate::change::Span;

struct Done {
    span: Span,
    write_number: Tip,
    /// The session, if it was.
    mirrored_in: Option<u64>,
}

#[derive(Default)]
pub(super) struct Pieces {
    /// What comes after the piece that is under way.
    rest: Option<Span>,
    done: Vec<Done>,
}

impl Pieces {
    /// Leaves at most so many blocks of a trim in `span`.
    pub(super) fn split(&mut self, span: &mut Span, blocks: u32) {
        if self.rest.is_none() {
            self.rest = span.split_trim(blocks);
        }
    }

    /// Those of `span`, and of the pieces after it.
    pub(super) fn blocks_left(&self, span: &Span) -> Range<u32> {
        span.blocks().start..self.rest.as_ref().unwrap_or(span).blocks().end
    }

    pub(super) fn has_begun(&self) -> bool {
        self.rest.is_some() || !self.done.is_empty()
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
        if let Some(rest) = self.rest.take() {
            return Some((rest, Tries::default()));
        }
        let session = mirrored_in?;
        let place = self.done.iter().position(|it| it.mirrored_in != Some(session))?;
        let Done { span, write_number, .. } = self.done.remove(place);
        Some((span, Tries::of(write_number)))
    }
}
