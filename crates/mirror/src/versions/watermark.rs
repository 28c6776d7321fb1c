//! The *watermark* has the last write that this node acknowledged, and the last version that both
//! volumes had. A volume that lacks it is *outdated*.

use twinvol_history::{Tip, WriteNumber};

use super::memo::{MAX_WRITE_NUMBERS, Memo};
use super::state::Versions;
use crate::api::Notice;

impl Versions {
    /// The volume lacks writes that this node once had or acknowledged, so it serves nothing alone.
    pub(crate) fn is_outdated(&self) -> bool {
        self.lacks_watermark || (self.ledger.empty && self.ledger.lineage.is_some())
    }

    pub(crate) fn had_volume(&self) -> bool {
        !(self.memo.watermark.is_empty() && self.memo.peers_watermark.is_empty())
    }

    /// While the disk is out, it leaves out what rests on commits that are not durable.
    pub(crate) fn watermark(&self) -> Tip {
        if self.keeping.disk_is_out {
            self.durable_watermark()
        } else {
            self.bounded(&self.memo.watermark)
        }
    }

    pub(crate) fn durable_watermark(&self) -> Tip {
        let former = self.keeping.former.iter().find(|(ticket, _)| !self.is_durable(*ticket));
        self.bounded(former.map_or(&self.memo.watermark, |(_, watermark)| watermark))
    }

    pub(super) fn bounded(&self, tip: &Tip) -> Tip {
        self.history.shortened(tip).write_numbers().rev().take(MAX_WRITE_NUMBERS).collect()
    }

    /// This write of the volume is durable wherever it was to go.
    pub(crate) fn raise_watermark(&mut self, write: WriteNumber) {
        self.memo.watermark.add(write);
        self.keeping.former.iter_mut().for_each(|(_, watermark)| watermark.add(write));
        self.save_memo_soon();
    }

    /// The same, and the driver's next copy names it, whichever note that has.
    pub(crate) fn acknowledge(&mut self, write: WriteNumber) {
        self.raise_watermark(write);
        self.saving.name(write);
    }

    /// The store's note may be the newer, and yet be from before the last replies.
    pub(super) fn recover_replies(&mut self, copy: Option<&[u8]>) {
        let Memo { watermark: named, added, .. } =
            copy.and_then(Memo::from_copy).unwrap_or_default();
        self.check_unsent_against_disk(&added.unsent);
        self.check_heard_against_disk(&added.heard);
        let had =
            Vec::from_iter(named.write_numbers().filter(|&it| self.history.has(self.tip(), it)));
        if !self.lacks_watermark {
            had.into_iter().for_each(|write| self.raise_watermark(write));
        }
    }

    /// Both volumes have the base, and each generation names it again. An older watermark could be forgotten.
    pub(crate) fn raise_watermark_to_base(&mut self) {
        if !self.lacks_watermark {
            self.progress
                .base
                .clone()
                .write_numbers()
                .for_each(|write| self.raise_watermark(write));
        }
    }

    /// The peer has made this write alone. The first of its generation stands for all that the watermark had.
    pub(crate) fn wrote_as_guest(&mut self, write: &Tip) {
        self.rely_on_peer(write);
        write.write_numbers().for_each(|write| self.acknowledge(write));
        // A note that is on its way lacks this write, and at a start it would outrank an older copy.
        self.await_pending_note();
        if write.write_numbers().all(|it| it.count == 1) {
            self.memo.watermark.clone_from(write);
        }
    }

    /// This node's clients are about to rely on writes that the peer has, and this volume may not.
    pub(crate) fn rely_on_peer(&mut self, writes: &Tip) {
        let is_first =
            writes.write_numbers().any(|it| self.memo.watermark.count_of(it.generation) == 0);
        writes.write_numbers().for_each(|write| self.raise_watermark(write));
        if is_first || !self.lacks_watermark {
            self.set_lacks_watermark(
                self.lacks_watermark || !self.history.contains(self.tip(), writes),
            );
            self.await_memo();
        }
    }

    /// Sets the watermark anew, in the open commit.
    pub(super) fn set_watermark(&mut self, watermark: Tip) {
        let former = std::mem::replace(&mut self.memo.watermark, watermark);
        self.store.demand_commit();
        self.keeping.former.push_back((self.ticket(), former));
        self.check_watermark();
        self.save_memo();
    }

    /// The same for a version on the peer's disk, which stays true whatever becomes of this one.
    pub(super) fn set_watermark_on_peer(&mut self, watermark: Tip) {
        self.memo.watermark = watermark;
        self.keeping.former.clear();
        self.check_watermark();
        self.save_memo();
    }

    fn check_watermark(&mut self) {
        self.set_lacks_watermark(!self.history.contains(self.tip(), &self.memo.watermark));
    }

    fn set_lacks_watermark(&mut self, lacks: bool) {
        if !std::mem::replace(&mut self.lacks_watermark, lacks) && lacks && !self.ledger.empty {
            self.notices.push(Notice::Outdated);
        }
    }

    /// A store has been opened. It may show writes that the memo had yet to hear of.
    pub(super) fn recover_watermark(&mut self, vouched: &Tip) {
        let mut unsure = std::mem::take(&mut self.memo.unsure_watermarks).into_iter();
        if let Some(watermark) = unsure.rfind(|it| self.history.contains(self.tip(), it)) {
            self.memo.watermark = watermark;
        }
        let is_memo = |note: Memo| note.number == self.memo.number && note.hold == self.memo.hold;
        if !Memo::in_store(self.contents()).is_ok_and(is_memo) {
            self.keeping.watermark_without_disk = Some(self.memo.watermark.clone());
        }
        self.set_lacks_watermark(
            !self.history.contains(&self.tip().union(vouched), &self.memo.watermark),
        );
        if !self.lacks_watermark {
            self.memo.watermark = self.bounded(&self.memo.watermark.union(&self.settled_writes()));
        }
        self.save_memo();
    }

    /// The volume's writes, but for mirrored ones that may only have been in flight.
    pub(super) fn settled_writes(&self) -> Tip {
        let is_lone =
            |it: &WriteNumber| self.history.get(it.generation).is_some_and(|it| it.node.is_some());
        // Before the peer's switch, what it has confirmed is not yet in the base.
        let is_sure = |it: &WriteNumber| {
            self.progress.doubt.iter().all(|write| write.write_number.generation != it.generation)
        };
        let confirmed = self.progress.told.write_numbers().filter(is_sure);
        self.tip()
            .write_numbers()
            .filter(is_lone)
            .chain(self.progress.base.write_numbers())
            .chain(confirmed)
            .collect()
    }

    /// Once for a store that has been opened, if the memo has gone on without it.
    pub(crate) fn take_watermark_without_disk(&mut self) -> Option<Tip> {
        self.keeping.watermark_without_disk.take()
    }
}
