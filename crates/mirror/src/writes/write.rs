//! One write, and what it gathers on its way.

use std::time::Duration;

use twinvol_history::WriteNumber;

use super::dating::unseen::Vetting;
use super::edges::ReadEdges;
use super::pieces::Pieces;
use super::tries::Tries;
use crate::change::{Body, Span};
use crate::origin::{Caller, Origin};
use crate::versions::Versions;
use crate::wire::{Forwarded, Label};

pub(super) struct Write {
    pub(super) origin: Origin,
    pub(super) span: Span,
    pub(super) pieces: Pieces,
    pub(super) arrived: Duration,
    /// What was last read of the blocks that it covers in part, or must keep.
    pub(super) edges: ReadEdges,
    /// What the peer said of it, until that has been looked at.
    pub(super) unjudged: Option<Forwarded>,
    /// Of a late one that the peer has forwarded. See `dating`.
    pub(super) date: Option<Duration>,
    /// As it crossed the link in this session, whichever way.
    pub(super) label: Option<Label>,
    pub(super) tries: Tries,
    /// It has been interrupted, or is a piece of a trim that is made again.
    pub(super) is_again: bool,
    /// See [`Forwarded::is_trial`].
    pub(super) is_trial: bool,
    /// On the leader: the write number of that trial, which neither memo is to take for acknowledged.
    pub(super) in_doubt_as: Option<WriteNumber>,
    pub(super) is_abandoned: bool,
    /// The leader has been told not to apply it, although its client waits.
    pub(super) is_overtaken: bool,
    pub(super) was_forwarded: bool,
    pub(super) vetting: Vetting,
}

impl Write {
    pub(super) fn new(origin: Origin, span: Span, arrived: Duration) -> Write {
        Write {
            origin,
            span,
            pieces: Pieces::default(),
            arrived,
            edges: ReadEdges::default(),
            unjudged: None,
            date: None,
            label: None,
            tries: Tries::default(),
            is_again: false,
            is_trial: false,
            in_doubt_as: None,
            is_abandoned: false,
            is_overtaken: false,
            was_forwarded: false,
            vetting: Vetting::default(),
        }
    }

    pub(super) fn caller(&self) -> Option<Caller> {
        if let Origin::Client(caller) = self.origin { Some(caller) } else { None }
    }

    pub(super) fn would_begin_trim(&self, versions: &Versions) -> bool {
        !self.is_again
            && !self.pieces.has_begun()
            && (self.pieces.cuts_data
                || self.span.clone().split_trim(longest_trim(versions)).is_some())
    }

    /// Only that needs room now.
    pub(super) fn first_allocated_piece(&self) -> Option<Span> {
        let is_cut =
            matches!((self.origin, &self.span.body), (Origin::Client(_), Body::Allocated(_)));
        let mut piece = is_cut.then(|| self.span.clone())?;
        piece.split_trim(u32::MAX).map(|_| piece)
    }

    /// No later write to its blocks passes it while it is parked. A forwarded one's client may go
    /// unseen, an interrupted one may have been read on the peer, and for the rest see [`Vetting`].
    pub(super) fn keeps_its_place(&self) -> bool {
        self.origin.token().is_some() || self.is_again || self.vetting.has_waited
    }
}

/// In blocks. A trim is applied in one step on both nodes, and may change an entry of each copy for
/// every block. Only each block need be atomic, so a longer one goes in pieces.
pub(super) fn longest_trim(versions: &Versions) -> u32 {
    let layers = 1 + versions.catalogue().ordinary().count();
    let entries = 4 * versions.config().store.batch_entries;
    u32::try_from(entries / layers).unwrap_or(u32::MAX).max(1)
}
