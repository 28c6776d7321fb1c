//! Zeros that must take their space. They are written like any data, a piece at a time, so whatever
//! holds for a write holds for them: on both disks, through a resync, and with any store.

use std::ops::Range;
use std::time::Duration;

use twinvol_mirror::{ClientId, Event, Node, Request, RequestError, RequestId};

/// A sale waits behind one of these at most.
pub(super) const PIECE_BYTES: u32 = 1 << 20;

pub(super) struct Allocation {
    left: Range<u64>,
    /// The most room that all of it takes.
    needed_bytes: u64,
    /// The request's. A piece that follows a pause is as late as that.
    sent_after: Duration,
}

impl Allocation {
    /// One that cannot fit beside the `others` fails at once, since a full disk would stop the sales.
    pub(super) fn begin<'a>(
        node: &Node,
        (offset, length): (u64, u32),
        sent_after: Duration,
        others: impl Iterator<Item = &'a Allocation>,
    ) -> Result<Allocation, RequestError> {
        let promised = others.map(|it| it.needed_bytes.min(it.left.end - it.left.start)).sum();
        Ok(Allocation {
            needed_bytes: node.room_to_fill(offset, length, promised)?,
            left: offset..offset + u64::from(length),
            sent_after,
        })
    }

    pub(super) fn is_done(&self) -> bool {
        self.left.is_empty()
    }

    /// No block is split between two.
    pub(super) fn next_piece(&mut self, id: RequestId, client: ClientId) -> Event {
        let offset = self.left.start;
        self.left.start = (offset + 1).next_multiple_of(PIECE_BYTES.into()).min(self.left.end);
        let length = u32::try_from(self.left.start - offset).expect("a piece is small");
        let request = Request::Allocate { offset, length };
        Event::Request { id, client, sent_after: self.sent_after, request }
    }
}
