//! A long trim whose client has had to be seen twice *reserves* the rest of its range.
//!
//! Each later piece could otherwise meet a new rival, and a TCP client can be asked only a few times.

use crate::api::{MAX_REQUEST_BLOCKS, RequestId};
use crate::change::{Body, overlap};
use crate::writes::state::Writes;
use crate::writes::write::Write;

impl Writes {
    pub(super) fn reserve_if_contested(&mut self, write: &Write) {
        let left = write.pieces.blocks_left(&write.span);
        // Those would hold the others up for so long that the pair might split.
        let is_slow =
            matches!(write.span.body, Body::Allocated(_)) && left.len() > MAX_REQUEST_BLOCKS;
        if let Some(caller) = write.caller()
            && write.vetting.contests > 1
            && write.pieces.has_begun()
            && !is_slow
        {
            self.reserved.insert(caller.id, left);
        }
    }

    /// Only a write that has yet to get any place gives way.
    pub(in crate::writes) fn reserver_against(&self, write: &Write) -> Option<RequestId> {
        let (&id, _) = self.reserved.iter().find(|(_, it)| overlap(it, &write.span.blocks()))?;
        let is_new = match write.caller() {
            Some(_) => !(write.keeps_its_place() || write.pieces.has_begun()),
            None => write.unjudged.is_some(),
        };
        is_new.then_some(id)
    }

    /// Its next piece must not stand behind a write that waits for it.
    pub(in crate::writes) fn bring_reserver_forward(&mut self) {
        let Some(id) = self.queue.front().and_then(|next| self.reserver_against(next)) else {
            return;
        };
        let place = self.queue.iter().position(|it| it.caller().is_some_and(|it| it.id == id));
        if let Some(write) = place.and_then(|place| self.queue.remove(place)) {
            self.queue.push_front(write);
        }
    }
}
