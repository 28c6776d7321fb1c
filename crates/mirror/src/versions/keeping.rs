//! What goes into the memo, and how it passes from one disk to the next.

use std::cmp::Ordering;
use std::collections::VecDeque;

use bytes::Bytes;
use twinvol_history::Tip;
use twinvol_store::{Record, Ticket};

use super::memo::{HEAD, HEADS, MAX_LINEAGES, MAX_RUNS, Memo, NotedLoss};
use super::notes::{self, MEMO};
use super::state::Versions;
use crate::api::{Act, Asker, Notice};

/// About two seconds of writes at the peak.
const MAX_HEADROOM_BLOCKS: u64 = 1 << 15;

/// What a process knows beside its memo, and no disk keeps.
#[derive(Default)]
pub(super) struct Keeping {
    pub(super) has_begun_run: bool,
    /// Since this store was opened.
    pub(super) has_been_level: bool,
    /// The pair has been level since the two last met.
    pub(super) has_level_number: bool,
    /// The peer has shown a replaced watermark, which must stop counting in the commit that makes them level.
    pub(super) has_met_replaced: bool,
    /// What the watermark remains if each of these commits never becomes durable.
    pub(super) former: VecDeque<(Ticket, Tip)>,
    /// The exact count of blocks on this disk only, and what that was at the last interval.
    pub(super) counted: Option<u64>,
    pub(super) counted_before: Option<u64>,
    pub(super) disk_is_out: bool,
    /// It goes to the audit log once this commit is durable.
    pub(super) decision: Option<(Ticket, u32)>,
    /// Found since all that was awaited was last saved.
    pub(super) losses: Vec<NotedLoss>,
    /// The store's own note, while the disk may be another depot's. The memo does not take its place.
    pub(super) foreign_note: Option<Box<Memo>>,
    /// The watermark before it took in this disk's writes, if the memo is not the disk's own note.
    pub(super) watermark_without_disk: Option<Tip>,
}

impl Versions {
    pub(crate) fn foreign_memo_format(copy: &[u8]) -> Option<u8> {
        let format = if let [0, format, ..] = copy { *format } else { 1 };
        Some(format).filter(|_| !copy.is_empty() && !HEADS.iter().any(|it| copy.starts_with(it)))
    }

    /// At a start. Without the driver's copy, a disk that has gone back passes for current.
    pub(crate) fn check_copy(&mut self, copy: Option<&[u8]>) {
        let is_lost = copy.map_or(self.memo.has_copy, |it| Memo::from_copy(it).is_none());
        if is_lost && !std::mem::replace(&mut self.memo.was_lost, true) {
            self.audit(Act::MemoLost {});
        }
    }

    pub(crate) fn has_lost_memo(&self) -> bool {
        self.memo.was_lost
    }

    pub(crate) fn accept_lost_memo(&mut self, asker: Option<Asker>) {
        if std::mem::take(&mut self.memo.was_lost) {
            self.audit(Act::AcceptMemoLoss { asker });
            self.save_memo();
        }
    }

    pub(crate) fn peers_holes(&self) -> u64 {
        self.memo.peers_holes
    }

    pub(crate) fn set_peers_holes(&mut self, holes: u64) {
        match std::mem::replace(&mut self.memo.peers_holes, holes).cmp(&holes) {
            Ordering::Less => self.save_memo(),
            Ordering::Equal => {}
            Ordering::Greater => self.save_memo_soon(),
        }
    }

    pub(crate) fn peer_lacks_base(&self) -> bool {
        self.memo.peer_lacks_base
    }

    pub(crate) fn set_peer_lacks_base(&mut self, lacks: bool) {
        if std::mem::replace(&mut self.memo.peer_lacks_base, lacks) != lacks {
            self.save_memo();
        }
    }

    /// The process knows more than any disk does.
    pub(super) fn inherit_memo(&mut self, old: &mut Versions) {
        let vouched = self.memo.vouched();
        let number = self.memo.number.max(old.memo.number);
        self.memo = Memo { number, ..old.memo_without_disk() };
        let note = Memo::in_store(self.contents()).unwrap_or_default();
        if !self.memo.is_foreign_to(&note) {
            self.memo.take_in_unknown(note.clone(), &self.history);
        }
        let foreign_note = self.memo.foreign(note);
        self.memo.copies.iter_mut().for_each(|copy| copy.listed = Ticket::default());

        self.saving = std::mem::take(&mut old.saving).for_next_disk();
        self.keeping = Keeping { counted: old.keeping.counted, foreign_note, ..Keeping::default() };
        self.notices.retain(|notice| *notice != Notice::Outdated);
        self.lacks_watermark = false;
        self.recover_watermark(&vouched);
        self.check_unsent_against_disk(&self.memo.added.unsent.clone());
        self.check_heard_against_disk(&self.memo.added.heard.clone());
        self.await_memo();
    }

    /// This node takes the disk's volume for its own, by an `accept` or by following a peer that has it.
    pub(super) fn adopt_foreign_note(&mut self) {
        let Some(note) = self.keeping.foreign_note.take() else { return };
        let known = self.memo.losses.len();
        // The volume is served all the same, so what it lacks is only watched.
        let owed = self.memo.take_in(*note, &self.history);
        self.memo.peers_watermark = self.memo.peers_watermark.union(&owed);
        self.loss_revision += u64::from(self.memo.losses.len() > known);
        self.await_memo();
    }

    fn memo_without_disk(&self) -> Memo {
        let pending = self.keeping.former.iter().filter(|(ticket, _)| !self.is_durable(*ticket));
        let later = pending.map(|(_, watermark)| watermark).chain([&self.memo.watermark]).skip(1);
        let (watermark, unsure_watermarks) =
            (self.durable_watermark(), later.map(|it| self.bounded(it)).collect());
        let mut memo = Memo { watermark, unsure_watermarks, ..self.memo.clone() };
        memo.copies.retain(|copy| self.is_durable(copy.listed));
        memo.added.unsent = self.unsent_in(&memo.watermark);
        memo
    }

    pub(crate) fn set_disk_out(&mut self, is_out: bool) {
        if std::mem::replace(&mut self.keeping.disk_is_out, is_out) != is_out {
            self.saving.forget_pending_notes();
            self.await_memo();
        }
    }

    pub(crate) fn one_disk_blocks(&self) -> u64 {
        self.keeping.counted.unwrap_or(self.memo.one_disk_blocks)
    }

    /// While the count grows, the memo has it rounded up, so that it seldom falls short.
    pub(crate) fn count_one_disk_blocks(&mut self, blocks: u64) {
        // The count that matters then is that of the disk which is gone.
        if self.is_outdated() {
            return;
        }
        self.keeping.counted = Some(blocks);
        if blocks > self.memo.one_disk_blocks {
            let most = blocks.saturating_add(MAX_HEADROOM_BLOCKS);
            self.memo.one_disk_blocks =
                blocks.checked_next_power_of_two().unwrap_or(most).min(most);
            self.save_memo();
        }
    }

    pub(super) fn next_memo_number(&self) -> u64 {
        // Counting alone would let an old disk outrank the memo of a machine that was set up after it.
        let now = u64::try_from(self.unix_time().as_millis()).unwrap_or(0);
        now.max(self.memo.number + 1)
    }

    /// The driver has made a copy durable, so a start without one has lost it.
    pub(super) fn driver_has_copy(&mut self) {
        if !std::mem::replace(&mut self.memo.has_copy, true) {
            self.save_memo_soon();
        }
    }

    pub(super) fn losses_are_saved(&mut self) {
        self.keeping.losses.clear();
    }

    /// Takes in what has waited for a commit to become durable.
    pub(super) fn follow_commits(&mut self) {
        let durable = self.store.durable();
        self.keeping.former.retain(|(commit, _)| *commit > durable);
        if let Some((_, id)) = self.keeping.decision.take_if(|(commit, _)| *commit <= durable) {
            self.memo.added.decision = Some(id);
            self.save_memo();
        }
        if !self.outbox.decisions(durable).eq(&self.memo.kept.unlogged.deeds) {
            self.save_memo();
        }
    }

    /// At each interval. A count of blocks on this disk only that has stopped changing is saved exactly.
    pub(super) fn settle_count(&mut self) {
        let Keeping { counted, counted_before, .. } = &mut self.keeping;
        let is_steady = std::mem::replace(counted_before, *counted) == *counted;
        if let Some(exact) = counted.filter(|&it| is_steady && it != self.memo.one_disk_blocks) {
            self.memo.one_disk_blocks = exact;
            self.save_memo();
        }
    }

    /// A `note` that is durable, with the writes that were acknowledged `later`.
    pub(super) fn drivers_copy(&mut self, note: &[u8], later: Tip) -> Bytes {
        let mut bytes = [&HEAD, note].concat();
        let unsent = self.unsent_in(&later);
        self.pin_for_memo(&unsent);
        let later = (!later.is_empty()).then(|| (later, self.extent()));
        bytes.extend(notes::encode(&(self.store.durable_commit(), later, unsent)));
        bytes.into()
    }

    /// Gives the memo its next number, and puts it in the open commit. Returns that, and the note.
    pub(super) fn number_memo(&mut self) -> (Ticket, Bytes) {
        self.memo.number = self.next_memo_number();
        let Memo { number, runs, .. } = &mut self.memo;
        let first = runs.pop_if(|_| self.keeping.has_begun_run).map_or(*number, |run| run.0);
        runs.push((first, *number));
        runs.drain(..runs.len().saturating_sub(MAX_RUNS));
        self.keeping.has_begun_run = true;
        self.memo.watermark = self.bounded(&self.memo.watermark);
        self.memo.peers_watermark = self.bounded(&self.memo.peers_watermark);
        self.memo.has_watermark = !self.lacks_watermark;
        self.memo.home = self.config.home;
        let lineages = &mut self.memo.lineages;
        lineages.extend(
            self.ledger.lineage.filter(|it| !self.lacks_watermark && !lineages.contains(it)),
        );
        lineages.drain(..lineages.len().saturating_sub(MAX_LINEAGES));
        self.memo.extent = self.extent();
        if !self.is_outdated() {
            self.memo.added.level_unix_seconds = self.ledger.level_unix_seconds;
        }
        self.memo.added.unsent = self.unsent_in(&self.memo.watermark);
        self.pin_for_memo(&self.memo.added.unsent.clone());
        self.pin_before_fetching(&self.memo.added.heard.clone());
        self.memo.kept.unlogged = self.outbox.unlogged(self.store.durable());
        if self.keeping.disk_is_out {
            (Ticket::default(), self.memo_without_disk().to_bytes())
        } else {
            let bytes = self.memo.to_bytes();
            match self.keeping.foreign_note {
                Some(_) => self.store.demand_commit(),
                None => self.store.log(Record::Note { key: MEMO, bytes: bytes.clone() }),
            }
            (self.ticket(), bytes)
        }
    }
}
