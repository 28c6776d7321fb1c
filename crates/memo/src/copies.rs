//! The memo lists the copies, so that none goes unnoticed with a disk, and the latest releases, so that no
//! backup brings one back.

use twinvol_history::CopyId;

use crate::keeper::Keeper;
use crate::memo::{MAX_RELEASED, NotedCopy};

impl dyn Keeper {
    pub fn note_copy(&mut self, copy: NotedCopy) {
        self.forget_copy(copy.id, copy.salt);
        self.memo_mut().copies.push(copy);
        self.save_memo();
    }

    /// It is about to be noted again.
    pub fn forget_copy(&mut self, id: CopyId, salt: u32) {
        self.memo_mut().copies.retain(|copy| (copy.id, copy.salt) != (id, salt));
    }

    pub fn has_noted_copy(&self, id: CopyId, salt: u32) -> bool {
        self.memo().copies.iter().any(|copy| (copy.id, copy.salt) == (id, salt))
    }

    pub fn copies_on_peer(&self) -> impl Iterator<Item = CopyId> {
        self.memo().copies.iter().filter(|it| it.is_on_peer).map(|it| it.id)
    }

    pub fn is_on_peer(&self, id: CopyId) -> bool {
        self.copies_on_peer().any(|it| it == id)
    }

    /// False if that copy has yet to be noted.
    pub fn set_on_peer(&mut self, id: CopyId, salt: u32, is_on_peer: bool) -> bool {
        let mut copies = self.memo_mut().copies.iter_mut();
        let Some(copy) = copies.find(|it| (it.id, it.salt) == (id, salt)) else { return false };
        if std::mem::replace(&mut copy.is_on_peer, is_on_peer) != is_on_peer {
            self.save_memo();
        }
        true
    }

    /// The latest that either node has released.
    pub fn released(&self) -> &[CopyId] {
        &self.memo().released
    }

    /// Returns the copy, if it was noted.
    pub fn note_release(&mut self, id: CopyId) -> Option<NotedCopy> {
        let released = &mut self.memo_mut().released;
        if !released.contains(&id) {
            released.push(id);
            released.drain(..released.len().saturating_sub(MAX_RELEASED));
            self.save_memo();
        }
        self.memo_mut().copies.extract_if(.., |copy| copy.id == id).last()
    }
}
