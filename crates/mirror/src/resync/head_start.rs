//! A target that lacks only blocks which were in flight fetches them before it serves a client.
//!
//! Once a client has used it, a cut would leave those blocks unreadable. Until then it can go back
//! to its last whole image at no cost. They are few, so the wait is about one round trip. A target
//! that may not go back, as on a volume that merges by itself, needs them all the more.

use std::time::Duration;

use twinvol_store::BlockSet;

use crate::Lane;
use crate::local::Local;
use crate::wire::{ResyncMessage, Target};

/// Only large trims put more in flight than these allow for. The resync brings the rest.
const FETCH_BLOCKS: usize = 1024;
const MAX_FETCHES: usize = 8;

#[derive(Default)]
pub(crate) struct HeadStart {
    /// Set by the first request.
    until: Option<Duration>,
}

impl HeadStart {
    /// Whether requests must wait. `unavailable` is what the peer has failed to supply.
    pub(crate) fn holds(
        &mut self,
        local: &mut Local,
        unavailable: &BlockSet,
        has_requests: impl FnOnce() -> bool,
    ) -> bool {
        // After a mirrored write the image is behind too, and going back to it is a divergence.
        let lacks_only_doubt = local.ledger.whole_image.is_some_and(|whole| !whole.behind)
            && local.contents().last_write() == 0;
        if !lacks_only_doubt || local.missing().len() <= unavailable.len() {
            return false;
        }
        if self.until.is_none() && has_requests() {
            self.until = Some(local.now + local.config.peer_search);
            let missing: Vec<_> = local.missing().iter().take(MAX_FETCHES * FETCH_BLOCKS).collect();
            for slice in missing.chunks(FETCH_BLOCKS) {
                let blocks = slice.iter().copied().collect();
                local.send(Lane::Control, ResyncMessage::Hurry { target: Target::Volume, blocks });
            }
        }
        self.until.is_some_and(|until| local.now < until)
    }
}
