//! An *advance* is what the peer has been sent of an import's draft while that was being filled, so
//! that both disks work at once.
//!
//! - It is a scratch branch of the peer's volume, and its changed blocks are those that have arrived.
//! - No block that was sent changes in the draft again. So any part of them is right, and any may be left out.
//! - It counts for nothing until a feed starts from exactly the imported version. It is then the new
//!   replica, which misses that much less. Anything else drops it, and the resync does all the work.

use std::time::Duration;

use bytes::Bytes;
use twinvol_store::{BLOCK_BYTES, Mark, Record, Room, Set, SetOp};

use super::fetching::Scratch;
use super::state::{Advance, Versions};
use crate::api::{DraftId, LinkId};

/// From the end of the link, which an import's switch causes too, to the start of the next feed.
const KEPT_UNLINKED: Duration = Duration::from_secs(120);

impl Versions {
    /// The draft that this node's volume still is, block for block.
    pub(crate) fn imported_draft(&self) -> Option<DraftId> {
        let imported = self.imported.as_ref();
        imported.filter(|(_, it)| *it == (self.volume(), self.tip().clone())).map(|it| it.0)
    }

    pub(crate) fn note_imported(&mut self, draft: DraftId) {
        self.imported = Some((draft, (self.volume(), self.tip().clone())));
    }

    /// Drops one that is of another draft, or whose volume has changed since. A full disk may have too.
    fn take_advance(&mut self, of: Option<DraftId>) -> Option<Advance> {
        let it = self.advance.take()?;
        if Some(it.of) == of
            && self.contents().has(it.version)
            && (it.from.0, &it.from.1) == (self.volume(), self.tip())
        {
            return Some(it);
        }
        if self.contents().has(it.version) {
            self.end_drafting(it.version);
            self.discard(Scratch(it.version));
        }
        None
    }

    /// Whole blocks of the volume. They are taken only with [`Room::Yes`].
    pub(crate) fn add_to_advance(
        &mut self,
        link: Option<LinkId>,
        of: DraftId,
        first: u32,
        data: &Bytes,
    ) -> Room {
        let room = self.room_in_draft(data.len() / BLOCK_BYTES);
        if room == Room::Yes {
            let advance = self.take_advance(Some(of)).unwrap_or_else(|| {
                let from = (self.volume(), self.tip().clone());
                Advance { of, version: self.freeze().0, from, link, kept_until: None }
            });
            self.write_draft(advance.version, first, data.clone(), Mark::Changed);
            self.advance = Some(Advance { link, kept_until: None, ..advance });
        }
        room
    }

    pub(crate) fn drop_advance(&mut self) {
        self.take_advance(None);
    }

    pub(crate) fn expire_advance(&mut self, link: Option<LinkId>) {
        let Some(it) = self.advance.as_mut().filter(|it| it.link != link) else { return };
        self.log.store_mut().hasten_deposits(it.version);
        if self.now >= *it.kept_until.get_or_insert(self.now + KEPT_UNLINKED) {
            self.drop_advance();
        }
    }

    /// A feed starts, from the draft `of` if from any. `new` is about to become the replica.
    pub(crate) fn use_advance(&mut self, of: Option<DraftId>, new: Option<&mut Scratch>) {
        let advance = self.take_advance(of.filter(|_| new.is_some()));
        let (Some(scratch), Some(new)) = (advance.map(|it| Scratch(it.version)), new) else {
            return;
        };
        let (missing, arrived) = (Set::Missing(scratch.0), Set::Changed(scratch.0));
        self.end_drafting(scratch.0);
        self.space.frozen.remove(&scratch.0);
        self.assign(missing, Set::Missing(new.0));
        self.log.append(Record::Combine { set: missing, op: SetOp::Subtract, with: arrived });
        self.assign(Set::Unknown(scratch.0), missing);
        self.clear(arrived);
        self.discard(std::mem::replace(new, scratch));
    }
}
