//! Questions for a driver that traces the write path.

use super::state::Node;
use crate::api::{Levels, Placed};
use crate::feed::{Inbound, Outbound};

impl Node {
    pub fn levels(&self) -> Levels {
        let (versions, store) = (&self.parts.versions, self.parts.versions.store());
        let (outbound, inbound, waiting) =
            self.phase.session().map(|it| it.ends()).unwrap_or_default();
        Levels {
            logged: store.ticket().number(),
            closed: store.closed().number(),
            durable: store.durable().number(),
            outbound: outbound.map(Outbound::levels).unwrap_or_default(),
            inbound: inbound.map(Inbound::levels).unwrap_or_default(),
            waiting: waiting as u64,
            missing: inbound.map_or(0, |it| it.missing_blocks(versions)),
        }
    }

    /// The clients' writes that have been logged since the last call with this `count`.
    pub fn placed_since(&self, count: &mut u64) -> impl Iterator<Item = Placed> + use<'_> {
        self.parts.writes.placed_since(std::mem::replace(count, self.parts.writes.applied()))
    }
}
