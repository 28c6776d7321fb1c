//! Whether anything has come that may give [the chores](super::tend) work.

use crate::api::Event;
use crate::wire::{Message, Ordered};

#[derive(Default)]
pub(super) struct Tending {
    /// Something other than the path's has come since the last turn.
    pub(super) has_news: bool,
    pub(super) checks_skipped: bool,
    /// The hold's revision, if nothing was left to do for an opening or a holder as of that.
    pub(super) hold_rests_at: Option<u64>,
}

impl Tending {
    pub(super) fn note_event(&mut self, event: &Event) {
        self.has_news |= !matches!(
            event,
            Event::Request { .. }
                | Event::ClientSeen { .. }
                | Event::Unread { .. }
                | Event::Disk { .. }
                | Event::MemoWritten(_)
                | Event::MemoSaved(_)
                | Event::LinkRead { .. }
                | Event::Delivery(_)
                | Event::Heard(_)
                | Event::Message { .. }
        );
    }

    pub(super) fn note_message(&mut self, message: &Message) {
        self.has_news |= !matches!(
            message,
            Message::Ordered(Ordered::Write { .. } | Ordered::EarlyWrite { .. })
                | Message::Feed(_)
                | Message::Client(_)
                | Message::Lease(_)
                | Message::Heartbeat
                | Message::Ping(_)
        );
    }

    pub(super) fn end_turn(&mut self) {
        self.has_news = false;
    }
}
