//! The receiving side of a resync.

use std::collections::VecDeque;

use twinvol_store::{BLOCK_BYTES, Block, BlockSet, Mark, Record, Room, Set, SetOp, Ticket, View};

use crate::integrity::reader::{Job, Reader, SessionJob};
use crate::local::Local;
use crate::wire::{Batch, Hash, ResyncMessage, Target, hash, require};
use crate::{Lane, LinkLoss};

/// A batch that has been taken in, and not yet confirmed.
struct Taken {
    batch: u64,
    ticket: Ticket,
    bytes: u64,
    held_back: bool,
}

#[derive(Default)]
pub(crate) struct Receiver {
    batches: VecDeque<Batch>,
    waits_for_room: bool,
    taken: VecDeque<Taken>,
    /// Blocks of the volume that the peer could not read. They stay missing until overwritten.
    pub(crate) unavailable: BlockSet,
}

impl Receiver {
    pub(crate) fn receive(&mut self, local: &mut Local, batch: Batch) -> Result<(), LinkLoss> {
        require(batch.data.iter().all(|(_, data)| data.len() == BLOCK_BYTES))?;
        if batch.target == Target::Volume {
            local.counters.resync_bytes_received_total += (batch.data.len() * BLOCK_BYTES) as u64;
        }
        self.batches.push_back(batch);
        Ok(())
    }

    pub(crate) fn can_go_on(&self) -> bool {
        !self.batches.is_empty() && !self.waits_for_room
    }

    /// Takes in one batch, so that clients get their turn before the next.
    pub(crate) fn poll(&mut self, local: &mut Local) -> Result<(), LinkLoss> {
        self.confirm(local);
        let Some(next) = self.batches.front_mut() else { return Ok(()) };
        let view = local.view_of(next.target);
        next.data.retain(|(block, _)| {
            view.is_some_and(|view| local.set(Set::Missing(view)).contains(*block))
        });
        self.waits_for_room = match local.room(next.data.len(), true) {
            Room::Yes => false,
            Room::Later => true,
            Room::No => return Err(LinkLoss::DiskFull),
        };
        if let Some(batch) = self.batches.pop_front_if(|_| !self.waits_for_room) {
            let (id, bytes) = (batch.id, (batch.data.len() * BLOCK_BYTES) as u64);
            if let Some(view) = view {
                self.apply(local, view, batch);
            }
            let ticket = local.store.ticket();
            self.taken.push_back(Taken { batch: id, ticket, bytes, held_back: false });
            self.confirm(local);
        }
        Ok(())
    }

    /// What has arrived is always written, since a client may be waiting for it. The machine's
    /// budget holds back only the confirmation, which the sender needs before it sends more.
    fn confirm(&mut self, local: &mut Local) {
        let durable = local.store.durable();
        while let Some(next) = self.taken.front_mut().filter(|next| next.ticket <= durable) {
            if local.share.resync_waits {
                next.held_back = true;
                return;
            }
            let Taken { batch, bytes, held_back, .. } = *next;
            local.share.resync_bytes += bytes;
            local.send(Lane::Control, ResyncMessage::Received { batch, held_back });
            self.taken.pop_front();
        }
    }

    fn apply(&mut self, local: &mut Local, view: View, batch: Batch) {
        let (missing, mark) = (Set::Missing(view), Mark::Resync(view));
        batch.data.into_iter().for_each(|(block, data)| local.store.write(block, data, mark));
        let zeros = batch.zeros.intersection(local.set(missing));
        if !zeros.is_empty() {
            local.store.log(Record::Zero { blocks: zeros, mark });
        }
        let unavailable = batch.unavailable.intersection(local.set(missing));
        match view {
            View::Volume => self.unavailable.union_with(&unavailable),
            View::Image(image) => {
                local.edit(
                    Set::Unread(image),
                    SetOp::Union,
                    batch.unread.intersection(&unavailable),
                );
                local.edit(Set::Lost(image), SetOp::Union, unavailable.clone());
                local.edit(missing, SetOp::Subtract, unavailable);
            }
        }
    }

    /// Reads what this disk has for blocks that it is missing, to see if that is right already.
    pub(crate) fn compare(
        local: &mut Local,
        reader: &mut Reader,
        batch: u64,
        hashes: Vec<(u32, Hash)>,
    ) -> Result<(), LinkLoss> {
        require(
            hashes.is_sorted_by(|a, b| a.0 < b.0)
                && hashes.last().is_none_or(|last| last.0 < local.volume_blocks),
        )?;
        let missing =
            hashes.iter().map(|(block, _)| *block).filter(|&block| local.missing().contains(block));
        let entries = missing
            .filter_map(|block| Some((block, local.contents().underlying(block)?)))
            .collect();
        reader.start(
            local,
            entries,
            Job::Session(local.link, SessionJob::Compare { batch, hashes }),
        );
        Ok(())
    }

    /// A block that is still missing has not been written since it was read.
    pub(crate) fn compared(local: &mut Local, batch: u64, hashes: &[(u32, Hash)], ours: &[Block]) {
        let is_right = |block: &&Block| {
            block
                .data
                .as_ref()
                .is_some_and(|data| hashes.binary_search(&(block.number, hash(data))).is_ok())
        };
        let right = ours.iter().filter(is_right).map(|block| block.number).collect();
        local.edit(Set::Missing(View::Volume), SetOp::Subtract, right);
        let wanted =
            hashes.iter().map(|(block, _)| *block).filter(|&block| local.missing().contains(block));
        local.send(Lane::Control, ResyncMessage::Want { batch, blocks: wanted.collect() });
    }
}
