//! Reading a stopped node's data, without changing a byte of it.

use std::io;

use twinvol_store::disk::Disk;
use twinvol_store::{Block, Contents, OpenError, Set, Ticket, View, offset_of};

use crate::ledger::Ledger;
use crate::{CopyInfo, Export, Identity, Witness};

pub struct Offline {
    contents: Contents,
    ledger: Ledger,
}

/// Takes a block's offset and its data, or `None` if that is damaged.
type Visit<'a> = dyn FnMut(u64, Option<&[u8]>) -> io::Result<()> + 'a;

impl Offline {
    pub fn open(disk: &mut dyn Disk) -> Result<Offline, OpenError> {
        let contents = twinvol_store::recover(disk)?.contents;
        Ok(Offline { ledger: Ledger::read(&contents)?, contents })
    }

    pub fn identity(&self) -> &Identity {
        &self.ledger.identity
    }

    pub fn copies(&self) -> Vec<CopyInfo> {
        self.ledger.copy_infos(&self.contents)
    }

    pub fn witness(&self) -> Witness {
        self.ledger.outbox.witness(Ticket::default())
    }

    /// The volume is what the node would serve if it started without its peer.
    fn view(&self, export: Export) -> Option<View> {
        match export {
            Export::Volume => Some(self.ledger.view_alone()),
            Export::Copy(id) => {
                let doubt_copy = self.ledger.precautions.doubt_copy(id);
                doubt_copy.or_else(|| self.ledger.copy(id)?.image).map(View::Image)
            }
            Export::Frozen(_) => None,
        }
    }

    /// How many blocks are missing or lost. `None` if this node has no such export.
    pub fn unreadable_blocks(&self, export: Export) -> Option<u64> {
        let view = self.view(export)?;
        let lost = if let View::Image(image) = view {
            self.contents.set(Set::Lost(image)).len()
        } else {
            0
        };
        Some(self.contents.set(Set::Missing(view)).len() + lost)
    }

    /// Visits each block that holds data.
    pub fn read_all(
        &self,
        disk: &mut dyn Disk,
        export: Export,
        visit: &mut Visit,
    ) -> io::Result<()> {
        let view = self.view(export).ok_or(io::ErrorKind::NotFound)?;
        let mut from = Some(0);
        while let Some(start) = from {
            let entries;
            (entries, from) = self.contents.page(view, start, 4096);
            let (mut blocks, reads) = Block::plan_reads(entries, |_| None);
            for (indexes, first_slot, op) in reads {
                if let Ok(slots) = disk.run(op) {
                    blocks[indexes]
                        .iter_mut()
                        .for_each(|block| block.fill_from(&slots, first_slot));
                }
            }
            blocks.sort_unstable_by_key(|block| block.number);
            blocks
                .iter()
                .try_for_each(|block| visit(offset_of(block.number), block.data.as_deref()))?;
        }
        Ok(())
    }
}
