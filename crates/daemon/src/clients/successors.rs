//! **A ticket's connection changes nothing that a later one has read or written.**
//!
//! A client that restarts or reconnects comes back with its ticket. Its old connection may still be open,
//! in a proxy that has a write of it yet to deliver, and that acknowledges whatever it is sent. Nothing tells
//! that from a program with several connections, so the old one is closed only where the two meet. A ticket's
//! export therefore does not offer several connections.

use std::collections::BTreeMap;
use std::ops::Range;

use twinvol_mirror::{ClientId, Request};

/// Beyond these, the earliest successors are taken together.
const MOST_SUCCESSORS: usize = 64;

/// A request's bytes.
pub(super) struct Touch {
    bytes: Range<u64>,
    is_change: bool,
}

/// Of one connection. Each range spans all the requests that it stands for, which errs on the safe side.
#[derive(Default)]
pub(super) struct Successors {
    seen: BTreeMap<ClientId, Range<u64>>,
    /// What this connection's unanswered writes may yet change.
    changing: Option<Range<u64>>,
}

fn overlap(one: &Range<u64>, other: &Range<u64>) -> bool {
    one.start < other.end && other.start < one.end
}

fn widen(range: &mut Range<u64>, more: &Range<u64>) {
    *range = range.start.min(more.start)..range.end.max(more.end);
}

impl Touch {
    pub(super) fn of(request: &Request) -> Touch {
        let (offset, length, is_change) = match *request {
            Request::Write { offset, ref data } => (offset, data.len() as u64, true),
            Request::Allocate { offset, length }
            | Request::Discard { offset, length }
            | Request::Zero { offset, length } => (offset, length.into(), true),
            Request::Read { offset, length, .. }
            | Request::Extents { offset, length, .. }
            | Request::Changes { offset, length, .. } => (offset, length.into(), false),
        };
        Touch { bytes: offset..offset.saturating_add(length), is_change }
    }
}

impl Successors {
    /// This connection's own request. False if it must be closed instead.
    #[must_use]
    pub(super) fn allow_own(&mut self, Touch { bytes, is_change }: &Touch) -> bool {
        if *is_change {
            widen(self.changing.get_or_insert(bytes.clone()), bytes);
        }
        !(*is_change && self.seen.values().any(|seen| overlap(seen, bytes)))
    }

    /// A request of the later connection `by`. False if this one must be closed first.
    #[must_use]
    pub(super) fn allow_later(&mut self, by: ClientId, Touch { bytes, .. }: &Touch) -> bool {
        widen(self.seen.entry(by).or_insert(bytes.clone()), bytes);
        if self.seen.len() > MOST_SUCCESSORS
            && let Some((_, earliest)) = self.seen.pop_first()
            && let Some(mut next) = self.seen.first_entry()
        {
            widen(next.get_mut(), &earliest);
        }
        !self.changing.as_ref().is_some_and(|changing| overlap(changing, bytes))
    }

    pub(super) fn all_answered(&mut self) {
        self.changing = None;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn write(bytes: Range<u64>) -> Touch {
        Touch { bytes, is_change: true }
    }

    #[test]
    fn an_unanswered_write_ends_its_connection_once_a_later_one_comes_to_its_bytes() {
        let mut first = Successors::default();
        assert!(first.allow_own(&write(10..20)));
        assert!(first.allow_later(2, &write(20..30)));
        assert!(!first.allow_later(3, &Touch { bytes: 19..20, is_change: false }));
        first.all_answered();
        assert!(first.allow_later(4, &write(10..20)));
    }

    #[test]
    fn no_number_of_successors_makes_it_forget_one() {
        let mut first = Successors::default();
        (2..500).for_each(|by| assert!(first.allow_later(by, &write(by..by + 1))));
        assert!(!first.allow_own(&write(2..3)));
        assert!(first.allow_own(&write(0..2)));
        assert_eq!(first.seen.len(), MOST_SUCCESSORS);
    }
}
