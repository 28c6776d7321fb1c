//! A machine that is restored with its memory gives other writes the same numbers. So the memo keeps a
//! digest with the last writes that it names, its own and the peer's.

use twinvol_history::{Tip, WriteNumber};

use crate::keeper::Keeper;
use crate::loss::{LossId, MAX_LOSSES};
use crate::memo::{Digest, Unsent};

/// The peer writes in two lone generations at most, and its second life in one of its last.
const MAX_HEARD: usize = 4;

impl dyn Keeper {
    /// Of the watermark's writes.
    pub fn unsent(&self) -> &[Unsent] {
        self.memo().unsent()
    }

    /// Of the peer's lone writes that this node has only heard of.
    pub fn heard(&self) -> &[Unsent] {
        self.memo().heard()
    }

    /// The last of a lone generation of the peer's.
    pub fn hear_of_digest(&mut self, write: WriteNumber, digest: Option<Digest>) {
        let is_beside = |it: &Unsent| it.write.generation == write.generation;
        let is_known = self.heard().iter().any(|it| is_beside(it) && it.write.count >= write.count);
        if !is_known && !self.history().has(self.tip(), write) {
            let heard = &mut self.memo_mut().heard;
            heard.retain(|it| !is_beside(it));
            heard.push(Unsent { write, digest, unix_seconds: None });
            heard.drain(..heard.len().saturating_sub(MAX_HEARD));
        }
    }

    /// At a meeting. The peer `agrees` if it has that very write under its number.
    pub fn check_heard(&mut self, peers_tip: &Tip, agrees: impl Fn(&Unsent) -> Option<bool>) {
        let mut heard = std::mem::take(&mut self.memo_mut().heard);
        heard.retain(|it| !self.nowhere(&Tip::from_iter([it.write]), &[]).is_empty());
        for it in heard {
            // The peer's pin may go once a later write stands for this one.
            let is_superseded = peers_tip.count_of(it.write.generation) == 0
                && self.history().has(peers_tip, it.write);
            match agrees(&it) {
                Some(false) => self.miss_heard(&it),
                _ if is_superseded => {}
                Some(true) | None => self.memo_mut().heard.push(it),
            }
        }
    }

    /// A disk has another write under the number of this one of the peer's.
    pub fn miss_heard(&mut self, heard: &Unsent) {
        self.hear_peers_watermark(&Tip::from_iter([heard.renamed()]), 1);
    }

    /// The same for one of the watermark's.
    pub fn miss(&mut self, unsent: &Unsent) {
        let writes = self.memo().watermark.write_numbers().chain([unsent.renamed()]);
        self.set_watermark_on_peer(writes.collect());
    }

    /// The disk has some write under this number, and has kept nothing that shows which. Either the memo is
    /// only old, or both machines have gone back and it is of the life that they abandoned.
    pub fn may_miss(&mut self, write: WriteNumber, digest: Digest) {
        let report = LossId::of_report(LossId::of_write(write), u32::from_le_bytes(digest));
        // In a full list it would come to stand for a loss that is certain.
        let id =
            if self.memo().losses.len() < MAX_LOSSES { report.only_possible() } else { report };
        self.record(Tip::default(), Some(id), self.loss(self.disk().node, None));
    }

    /// The peer's disk has the writes that are `found`, and others under the numbers of those `missed`.
    pub fn settle_unsent(&mut self, found: &[Unsent], missed: &[Unsent]) {
        let unsent = &mut self.memo_mut().unsent;
        unsent.retain(|it| found.iter().chain(missed).all(|other| other.write != it.write));
        unsent.extend(found.iter().map(|&it| Unsent { unix_seconds: None, ..it }));
        missed.iter().for_each(|it| self.miss(it));
    }

    /// The volume is about to give up its numbers. The watermark may have them again, for the peer's writes.
    pub fn forget_digests_of_volume(&mut self) {
        let mut unsent = std::mem::take(&mut self.memo_mut().unsent);
        unsent.retain(|it| !self.history().has(self.tip(), it.write));
        self.memo_mut().unsent = unsent;
    }
}
