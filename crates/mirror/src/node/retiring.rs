//! The operator's `retire`, and what the status says of it. `session/retiring.rs` has the steps.

use super::state::{Node, Phase};
use crate::api::{Asker, CommandId, Refusal, RetireStep, Whose};
use crate::hold::Retired;
use crate::wire::RetireOrder;

impl Node {
    pub(super) fn retire(
        &mut self,
        id: CommandId,
        node: String,
        step: RetireStep,
        asker: Option<Asker>,
    ) -> Result<(), Refusal> {
        let ledger = self.parts.versions.ledger();
        let whom = match node {
            _ if node == ledger.identity.node => Whose::Own,
            _ if ledger.peer.as_ref().is_none_or(|it| *it == node) => Whose::Peers,
            _ => return Err(Refusal::NoSuchNode(node)),
        };
        match &mut self.phase {
            Phase::Session(session) => {
                session.retire(&mut self.parts, id, whom, RetireOrder { step, asker }.into())
            }
            Phase::Alone => Err(Refusal::CannotRetireApart),
            _ => Err(Refusal::NotLevel),
        }
    }

    pub(super) fn is_retired(&self) -> bool {
        self.parts.hold.retired() == Retired::Own
    }

    /// For whatever would change the volume in this node's name.
    pub(super) fn refuse_if_retired(&self) -> Result<(), Refusal> {
        if self.is_retired() { Err(Refusal::Retired) } else { Ok(()) }
    }
}
