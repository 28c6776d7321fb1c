//! What clients and operators ask of a node. The oracle hears of each before the node does.

use std::ops::Range;

use twinvol_mirror::{Answer, Command, CommandId, Event, Export, Refusal, Request, RequestId};

use super::{Outcome, World};
use crate::oracle::Ask;
use crate::settle::PATIENCE;
use crate::{Side, content};

impl World {
    pub fn start_write(&mut self, side: Side, cells: Range<usize>) -> RequestId {
        let (offset, _) = self.layout().span(&cells);
        let data = content::encode(self.oracle.next_write(), cells.clone());
        self.submit(side, Ask::Write, cells, Request::Write { offset, data })
    }

    pub fn start_zero(&mut self, side: Side, cells: Range<usize>) -> RequestId {
        let (offset, length) = self.layout().span(&cells);
        self.submit(side, Ask::Zero, cells, Request::Zero { offset, length })
    }

    pub fn start_read(&mut self, side: Side, export: Export, cells: Range<usize>) -> RequestId {
        let (offset, length) = self.layout().span(&cells);
        self.submit(side, Ask::Read(export), cells, Request::Read { export, offset, length })
    }

    pub fn start_extents(&mut self, side: Side, export: Export, cells: Range<usize>) -> RequestId {
        let (offset, length) = self.layout().span(&cells);
        self.submit(side, Ask::Extents(export), cells, Request::Extents { export, offset, length })
    }

    fn submit(&mut self, side: Side, ask: Ask, cells: Range<usize>, request: Request) -> RequestId {
        let id = self.new_id();
        if self.node(side).is_some() && !self.is_stopping(side) {
            let write = self.oracle.next_write();
            self.trace(format_args!("{side} request {id}: {ask:?} of cells {cells:?} (w{write})"));
            self.oracle.request(side, id, ask, cells);
            self.deliver(side, Event::Request { id, request });
        }
        id
    }

    pub fn start_command(&mut self, side: Side, command: Command) -> CommandId {
        let id = self.new_id();
        if self.node(side).is_some() && !self.is_stopping(side) {
            self.trace(format_args!("{side} command {id}: {command:?}"));
            self.machines[side].stopping = matches!(command, Command::Stop);
            self.oracle.command(side, id, &command);
            self.deliver(side, Event::Command { id, command });
        }
        id
    }

    pub fn set_clients(&mut self, side: Side, clients: u32) {
        self.trace(format_args!("{side} has {clients} clients"));
        self.deliver(side, Event::Clients(clients));
    }

    pub fn take_outcome(&mut self, id: RequestId) -> Option<Outcome> {
        self.outcomes.remove(&id)
    }

    pub fn take_answer(&mut self, id: CommandId) -> Option<Result<Answer, Refusal>> {
        self.answers.remove(&id)
    }

    /// Runs until the request is answered.
    pub fn wait_for(&mut self, request: u64) -> Outcome {
        let mut outcome = None;
        self.run_until(PATIENCE, |world| {
            outcome = world.take_outcome(request);
            outcome.is_some()
        });
        outcome.unwrap_or_else(|| panic!("request {request} is never answered"))
    }

    pub fn command(&mut self, side: Side, command: Command) -> Result<Answer, Refusal> {
        let (id, mut answer) = (self.start_command(side, command), None);
        self.run_until(PATIENCE, |world| {
            answer = world.take_answer(id);
            answer.is_some()
        });
        answer.unwrap_or_else(|| panic!("command {id} is never answered"))
    }
}
