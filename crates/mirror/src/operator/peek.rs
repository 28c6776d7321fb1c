//! An operator's look at one block of either side, such as its partition table.
//!
//! Unlike a client's read it never waits for a missing block, and never counts as using the volume.

use std::collections::BTreeMap;

use bytes::Bytes;
use twinvol_store::{BLOCK_BYTES, Block, Place, zeros};

use crate::integrity::reader::{Job, Reader};
use crate::local::Local;
use crate::wire::{PeekMessage, require};
use crate::{Answer, CommandId, Lane, LinkId, LinkLoss, Refusal, Whose};

#[derive(Clone, Copy)]
pub(crate) enum Peeker {
    Operator(CommandId),
    /// Void once that link is gone.
    Peer(Option<LinkId>, CommandId),
}

/// The operator's questions that have no answer yet.
#[derive(Default)]
pub(crate) struct Peeks(BTreeMap<CommandId, Whose>);

impl Peeks {
    pub(crate) fn start(
        &mut self,
        local: &mut Local,
        reader: &mut Reader,
        id: CommandId,
        whose: Whose,
        block: u32,
    ) {
        self.0.insert(id, whose);
        match whose {
            Whose::Own => self.look(local, reader, Peeker::Operator(id), block),
            Whose::Peers => local.send(Lane::Control, PeekMessage::Ask { id, block }),
        }
    }

    pub(crate) fn receive(
        &mut self,
        local: &mut Local,
        reader: &mut Reader,
        message: PeekMessage,
    ) -> Result<(), LinkLoss> {
        match message {
            PeekMessage::Ask { id, block } => {
                self.look(local, reader, Peeker::Peer(local.link, id), block)
            }
            PeekMessage::Seen { id, data } => {
                require(self.0.get(&id) == Some(&Whose::Peers))?;
                require(data.as_ref().is_none_or(|data| data.len() == BLOCK_BYTES))?;
                self.tell(local, Peeker::Operator(id), data);
            }
        }
        Ok(())
    }

    fn look(&mut self, local: &mut Local, reader: &mut Reader, peeker: Peeker, block: u32) {
        match local.contents().place(local.ledger.view_alone(), block) {
            Place::Slot(entry) => reader.start(local, vec![(block, entry)], Job::Peek(peeker)),
            Place::Zero if block < local.volume_blocks => self.tell(local, peeker, zeros(1).next()),
            Place::Zero | Place::Missing | Place::Lost => self.tell(local, peeker, None),
        }
    }

    pub(crate) fn read(&mut self, local: &mut Local, peeker: Peeker, mut blocks: Vec<Block>) {
        self.tell(local, peeker, blocks.pop().and_then(|block| block.data));
    }

    fn tell(&mut self, local: &mut Local, peeker: Peeker, data: Option<Bytes>) {
        match peeker {
            Peeker::Operator(id) if self.0.remove(&id).is_some() => {
                local.answer(id, Ok(Answer::Peeked(data)))
            }
            Peeker::Peer(link, id) if link == local.link => {
                local.send(Lane::Control, PeekMessage::Seen { id, data })
            }
            Peeker::Operator(_) | Peeker::Peer(..) => {}
        }
    }

    /// The link, or this node's own disk, is gone.
    pub(crate) fn give_up(&mut self, local: &mut Local, whose: Whose) {
        for (id, _) in self.0.extract_if(.., |_, asked| *asked == whose) {
            let refusal = if whose == Whose::Own { Refusal::NotServing } else { Refusal::NoLink };
            local.answer(id, Err(refusal));
        }
    }
}
