//! `grow`. The node that is asked checks its disk, and the peer grows first if its own has room too.
//!
//! The peer says so in that very turn, and in the most urgent lane, so no write to a new block reaches a
//! node that lacks it. If the link fails in between, the next meeting finishes the growth.

use twinvol_store::{Ticket, offset_of};

use crate::api::{Answer, Asker, CommandId, Lane, LinkLoss, Refusal};
use crate::out::Out;
use crate::versions::{Versions, blocks_in};
use crate::wire::{GrowthMessage, require};

struct Order {
    command: CommandId,
    blocks: u32,
    asker: Option<Asker>,
    /// This node's commit of it.
    grown: Option<Ticket>,
    is_on_peer: bool,
}

#[derive(Default)]
pub(crate) struct Growth {
    ours: Option<Order>,
    /// The peer waits to hear that this is durable.
    awaited: Option<Ticket>,
}

fn has_room(versions: &Versions, blocks: u32) -> bool {
    blocks <= versions.volume_blocks() || versions.could_hold(offset_of(blocks))
}

impl Growth {
    pub(crate) fn ask(
        &mut self,
        versions: &Versions,
        out: &mut Out,
        command: CommandId,
        blocks: u32,
        asker: Option<Asker>,
    ) -> Result<(), Refusal> {
        if self.ours.is_some() {
            return Err(Refusal::Busy);
        }
        if !has_room(versions, blocks) {
            return Err(Refusal::NoRoomToGrow { node: versions.ledger().identity.node.clone() });
        }
        let ask = GrowthMessage::Ask { size_bytes: offset_of(blocks), asker: asker.clone() };
        out.send(Lane::Control, ask);
        self.ours = Some(Order { command, blocks, asker, grown: None, is_on_peer: false });
        Ok(())
    }

    pub(super) fn receive(
        &mut self,
        versions: &mut Versions,
        out: &mut Out,
        peer: &str,
        message: GrowthMessage,
    ) -> Result<(), LinkLoss> {
        match (message, &mut self.ours) {
            (GrowthMessage::Ask { size_bytes, asker }, _) => {
                require(self.awaited.is_none())?;
                let blocks = blocks_in(size_bytes).ok_or(LinkLoss::BadMessage)?;
                if has_room(versions, blocks) {
                    versions.grow(blocks, asker);
                    self.awaited = Some(versions.ticket());
                    out.send(Lane::Control, GrowthMessage::Grown);
                } else {
                    out.send(Lane::Control, GrowthMessage::NoRoom);
                }
            }
            (GrowthMessage::NoRoom, Some(order @ Order { grown: None, .. })) => {
                out.answer(order.command, Err(Refusal::NoRoomToGrow { node: peer.into() }));
                self.ours = None;
            }
            (GrowthMessage::Grown, Some(order @ Order { grown: None, .. })) => {
                versions.grow(order.blocks, order.asker.take());
                order.grown = Some(versions.ticket());
            }
            (GrowthMessage::Saved, Some(order @ Order { grown: Some(_), .. })) => {
                order.is_on_peer = true;
            }
            _ => return Err(LinkLoss::BadMessage),
        }
        Ok(())
    }

    /// If not, [`Self::send_due`] would do nothing.
    pub(super) fn has_work(&self) -> bool {
        self.ours.is_some() || self.awaited.is_some()
    }

    pub(super) fn send_due(&mut self, versions: &Versions, out: &mut Out) {
        let is_durable = |ticket: Ticket| versions.is_durable(ticket);
        if self.awaited.take_if(|it| is_durable(*it)).is_some() {
            out.send(Lane::Control, GrowthMessage::Saved);
        }
        if let Some(order) =
            self.ours.take_if(|it| it.is_on_peer && it.grown.is_some_and(is_durable))
        {
            out.answer(order.command, Ok(Answer::Done));
        }
    }

    pub(super) fn end(self, out: &mut Out) {
        self.ours.into_iter().for_each(|it| out.answer(it.command, Err(Refusal::Interrupted)));
    }
}
