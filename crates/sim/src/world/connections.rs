//! The programs that use a volume, and how their connections begin and end.

use twinvol_mirror::{Client, ClientId, Event};

use super::{CLIENTS, World};
use crate::Side;

/// The programs on one side. They outlast its node, and connect again by themselves.
#[derive(Default)]
pub(super) struct Programs {
    /// How many processes each client has been before the present one.
    ended: [u32; CLIENTS],
}

impl World {
    /// The client in use, as the driver knows it.
    pub fn who(&self, side: Side) -> Client {
        let machine = &self.machines[side];
        let number = self.setup.programs[machine.client];
        let is_process = !self.setup.known_by_address;
        let key = match is_process {
            true => format!("{side}{number}.{}", machine.programs.ended[number]),
            false => format!("{side}{number}"),
        };
        Client { name: key.clone(), key, is_process }
    }

    /// The client in use opens the volume, unless it has it open.
    pub fn connect(&mut self, side: Side) -> Option<ClientId> {
        if self.connection(side).is_none() {
            let slot = self.machines[side].client;
            self.machines[side].connections[slot] = self.open(side, self.who(side));
        }
        self.connection(side)
    }

    fn open(&mut self, side: Side, who: Client) -> Option<ClientId> {
        self.node(side).filter(|_| !self.is_stopping(side))?;
        let client = self.new_id();
        self.trace(format_args!("{side}'s {} connects as client {client}", who.key));
        self.oracle.client_came(side, client, &who);
        self.via_socket(side, Event::ClientCame { client, who: Box::new(who) });
        Some(client)
    }

    /// The client in use closes its connection, cleanly unless it still waits for a reply.
    pub fn leave(&mut self, side: Side) {
        let Some(client) = self.connection(side) else { return };
        let cleanly = !self.oracle.is_waiting(side, client);
        self.trace(format_args!("{side}'s client {client} leaves, cleanly: {cleanly}"));
        self.closed(side, client, cleanly);
    }

    /// The program of the client in use dies, and another takes its place.
    pub fn end_process(&mut self, side: Side) {
        let (who, programs) = (self.who(side), self.setup.programs);
        let number = programs[self.machines[side].client];
        self.trace(format_args!("{side}'s {} ends", who.key));
        let connections = programs.into_iter().zip(self.machines[side].connections);
        let its = Vec::from_iter(connections.filter(|&(it, _)| it == number).filter_map(|it| it.1));
        its.iter().for_each(|&client| self.closed(side, client, false));
        self.machines[side].programs.ended[number] += 1;
        if who.is_process {
            // A driver watches a process only as its connection closes.
            self.oracle.client_ended(side, &who.key, !its.is_empty());
            if !its.is_empty() {
                self.via_socket(side, Event::ClientEnded { key: who.key });
            }
        }
    }

    /// Leaves `side` with so many connections that never ask for anything, and closes all others.
    pub fn set_clients(&mut self, side: Side, clients: u32) {
        for client in self.open_connections(side) {
            self.closed(side, client, false);
        }
        for _ in 0..clients {
            let idle = Client { key: "idle".into(), is_process: true, name: "idle".into() };
            let client = self.open(side, idle);
            self.machines[side].idle.extend(client);
        }
    }

    pub(super) fn open_connections(&self, side: Side) -> Vec<ClientId> {
        let machine = &self.machines[side];
        machine.connections.iter().flatten().chain(&machine.idle).copied().collect()
    }
}
