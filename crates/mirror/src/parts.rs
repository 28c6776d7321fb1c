//! What a node is made of, whatever its link is doing. Each part keeps its own state to itself. Only
//! the node and its session see them all, and they hand each part just the others that it needs.

use std::collections::BTreeSet;

use crate::api::{ClientId, Effect, RequestError};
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
        self.writes.fail_queued(&mut self.out, RequestError::Replaced);
        self.reads.fail(&mut self.out, None, RequestError::Replaced);
        self.out.effects.push(Effect::DisconnectClients);
    }

    pub(crate) fn drop_client(&mut self, client: ClientId, error: RequestError) {
        self.writes.abandon(&mut self.out, client, error);
        self.reads.fail(&mut self.out, Some(client), error);
    }

    pub(crate) fn close_clients(&mut self, clients: BTreeSet<ClientId>) {
        for client in clients {
            self.drop_client(client, RequestError::Replaced);
            self.out.effects.push(Effect::Disconnect(client));
        }
    }
}
