//! What a node is made of, whatever its link is doing. Each part keeps its own state to itself. Only
//! the node and its session see them all, and they hand each part just the others that it needs.

use crate::api::Effect;
use crate::api::RequestError::Replaced;
use crate::out::Out;
use crate::reader::Reader;
use crate::requests::{Reads, Writes};
use crate::resync::Pacing;
use crate::versions::Versions;

pub(crate) struct Parts {
    pub(crate) versions: Versions,
    pub(crate) out: Out,
    pub(crate) reader: Reader,
    pub(crate) writes: Writes,
    pub(crate) reads: Reads,
    pub(crate) pacing: Pacing,
    /// How many have the volume open.
    pub(crate) clients: u32,
}

impl Parts {
    pub(crate) fn new(versions: Versions) -> Parts {
        let (out, reader, writes, reads, pacing) = Default::default();
        Parts { versions, out, reader, writes, reads, pacing, clients: 0 }
    }

    /// The volume is being replaced under its clients, who must go before they ask for more.
    pub(crate) fn send_clients_away(&mut self) {
        self.writes.fail_queued(&mut self.out, Replaced);
        self.reads.fail(&mut self.out, None, Replaced);
        self.out.effects.push(Effect::DisconnectClients);
    }
}
