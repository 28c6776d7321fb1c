//! The clients' path: from a request to its reply.
//!
//! `writes` and `reads` hold the requests that are under way. `change` and `edges` turn a write of
//! any bytes into one of whole blocks.

mod change;
mod edges;
mod reads;
mod writes;

use std::ops::Range;
use std::time::Duration;

pub(crate) use self::change::{Body, Change, Span};
pub(crate) use self::reads::{Read, Reads, Wants};
pub(crate) use self::writes::{Route, Writes};
use crate::local::Local;
use crate::session::Session;
use crate::wire::Target;
use crate::{BLOCK_BYTES, Effect, LinkId, Reply, RequestError, RequestId};

/// Whether the node may serve a kind of request now.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Gate {
    Open,
    Hold,
    Fail(RequestError),
}

fn reply(local: &mut Local, id: RequestId, result: Result<Reply, RequestError>) {
    local.effects.push(Effect::Reply { id, result });
}

/// The blocks that a range of bytes touches. The range is inside the volume.
fn blocks_of(offset: u64, length: u64) -> Range<u32> {
    let number = |block| u32::try_from(block).expect("the range was checked");
    number(offset / BLOCK_BYTES as u64)..number((offset + length).div_ceil(BLOCK_BYTES as u64))
}

fn overlap(a: &Range<u32>, b: &Range<u32>) -> bool {
    a.start < b.end && b.start < a.end
}

/// A request's wait for missing blocks. Without a link, it gives up after `missing_wait`.
#[derive(Default)]
struct Fetch {
    asked_on: Option<LinkId>,
    without_peer_since: Option<Duration>,
}

impl Fetch {
    /// Asks for the blocks, once for each link. An error means that they will not come.
    fn wait(
        &mut self,
        local: &mut Local,
        session: Option<&Session>,
        target: Target,
        blocks: &[Range<u32>],
    ) -> Result<(), RequestError> {
        let hopeless = if let Some(session) = session {
            self.without_peer_since = None;
            if !blocks.is_empty() && std::mem::replace(&mut self.asked_on, local.link) != local.link
            {
                blocks.iter().for_each(|blocks| session.hurry(local, target, blocks.clone()));
            }
            target == Target::Volume
                && blocks.iter().any(|blocks| session.cannot_supply(local, blocks.clone()))
        } else {
            local.now
                >= *self.without_peer_since.get_or_insert(local.now) + local.config.missing_wait
        };
        if hopeless { Err(RequestError::Unavailable) } else { Ok(()) }
    }
}
