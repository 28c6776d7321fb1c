//! Numbering the memo, and passing it from one disk to the next.
//!
//! - Its number only grows, and each names the run of the process that gave it.
//! - While the disk is out, it has nothing that rests on a commit which is not durable.

use std::cmp::Ordering;

use twinvol_history::Tip;

use crate::keeper::{Keeper, Keeping, Report};
use crate::memo::{Cargo, Commit, Had, MAX_RUNS, Memo, Unsent};

/// Each `accept --blank` begins another.
const MAX_LINEAGES: usize = 4;
/// About two seconds of writes at the peak.
const MAX_HEADROOM_BLOCKS: u64 = 1 << 15;

impl Keeping {
    /// `memo` is the store's `note`, [or the newer one](Memo::or_newer).
    pub fn new(memo: Memo, note: Memo) -> Keeping {
        Keeping { foreign_note: memo.foreign(note), memo, ..Keeping::default() }
    }
}

impl dyn Keeper {
    /// At a start. Without the driver's copy, a disk that has gone back passes for current.
    pub fn check_copy(&mut self, is_intact: Option<bool>) {
        if self.memo().has_lost_copy(is_intact)
            && !std::mem::replace(&mut self.memo_mut().was_lost, true)
        {
            self.report(Report::MemoLost);
        }
    }

    /// False if it had not been lost.
    pub fn accept_lost_memo(&mut self) -> bool {
        let was_lost = std::mem::take(&mut self.memo_mut().was_lost);
        was_lost.then(|| self.save_memo());
        was_lost
    }

    /// The process knows more than any disk does. `note` is that of the disk which it has now.
    pub fn inherit(&mut self, old: &Self, note: &Memo) {
        let vouched = self.memo().vouched();
        let number = self.memo().number.max(old.memo().number);
        let mut memo = Memo { number, ..old.memo_without_disk() };
        if !memo.is_foreign_to(note) {
            memo.take_in_unknown(note.clone(), self.history());
        }
        memo.copies.iter_mut().for_each(|copy| copy.listed = Commit::default());
        let (&Keeping { counted, is_unbroken, .. }, loss_revision) =
            (old.keeping(), self.loss_revision());
        *self.keeping_mut() =
            Keeping { counted, is_unbroken, loss_revision, ..Keeping::new(memo, note.clone()) };
        self.recover_watermark(note, &vouched);
    }

    pub fn disk_is_out(&self) -> bool {
        self.keeping().disk_is_out
    }

    pub fn set_disk_out(&mut self, is_out: bool) {
        self.keeping_mut().disk_is_out = is_out;
        self.await_memo();
    }

    /// The disk may be another depot's, so the memo must not take the place of its note.
    pub fn has_foreign_note(&self) -> bool {
        self.keeping().foreign_note.is_some()
    }

    /// The writes that it names, and that may yet be looked for in another version.
    pub fn named(&self) -> impl Iterator<Item = &Tip> {
        let Memo { watermark, peers_watermark, watched_by_peer, unsure, losses, .. } = self.memo();
        losses.iter().map(|it| &it.writes).chain([
            watermark,
            peers_watermark,
            watched_by_peer,
            unsure,
        ])
    }

    /// The last that has gone to the audit log.
    pub fn last_decision(&self) -> Option<u32> {
        self.memo().decision
    }

    /// It has gone to the audit log once the open commit is durable.
    pub fn note_decision(&mut self, id: u32) {
        self.keeping_mut().decision = Some((self.demand_commit(), id));
    }

    /// The hold keeps what it likes here.
    pub fn hold(&self) -> &[u8] {
        &self.memo().hold
    }

    pub fn set_hold(&mut self, hold: Vec<u8>) {
        self.memo_mut().hold = hold;
        self.save_memo();
    }

    /// Once for a store that has run elsewhere, as soon as that counts.
    pub fn take_other_hold(&mut self) -> Option<Vec<u8>> {
        if !self.lacks_watermark() {
            self.adopt_foreign_note();
        }
        self.memo_mut().other_hold.take().filter(|it| !it.is_empty())
    }

    /// Names the latest run, by its first number.
    pub fn run(&self) -> Option<u64> {
        self.memo().run()
    }

    /// Whether this memo can show that it once had that `number` in that `run`.
    pub fn has_been(&self, run: u64, number: u64) -> bool {
        self.run().is_some()
            && self.memo().comes_from(&Memo { runs: vec![(run, number)], ..Memo::default() })
    }

    /// A `note` that is durable, with the writes that were acknowledged `later`, and their digests.
    pub fn drivers_copy(
        &self,
        note: &[u8],
        durable_commit: u64,
        later: Tip,
        digests: &[Unsent],
        cargo: &Cargo,
    ) -> Vec<u8> {
        let later =
            (!later.is_empty() || cargo.had != Had::default()).then(|| (later, self.extent()));
        crate::format::drivers_copy(note, durable_commit, later, digests, self.sent(), cargo)
    }

    pub fn has_lost_memo(&self) -> bool {
        self.memo().was_lost
    }

    pub fn peers_holes(&self) -> u64 {
        self.memo().peers_holes
    }

    pub fn set_peers_holes(&mut self, holes: u64) {
        match std::mem::replace(&mut self.memo_mut().peers_holes, holes).cmp(&holes) {
            Ordering::Less => self.save_memo(),
            Ordering::Equal => {}
            Ordering::Greater => self.save_memo_soon(),
        }
    }

    pub fn peer_lacks_base(&self) -> bool {
        self.memo().peer_lacks_base
    }

    pub fn set_peer_lacks_base(&mut self, lacks: bool) {
        if std::mem::replace(&mut self.memo_mut().peer_lacks_base, lacks) != lacks {
            self.save_memo();
        }
    }

    /// This node takes the disk's volume for its own, by an `accept` or by following a peer that has it.
    pub fn adopt_foreign_note(&mut self) {
        let Some(note) = self.keeping_mut().foreign_note.take() else { return };
        let known = self.memo().losses.len();
        let mut memo = std::mem::take(self.memo_mut());
        // The volume is served all the same, so what it lacks is only watched.
        let owed = memo.take_in(*note, self.history());
        *self.memo_mut() = memo;
        self.memo_mut().peers_watermark = self.memo().peers_watermark.union(&owed);
        self.keeping_mut().loss_revision += u64::from(self.memo().losses.len() > known);
        self.await_memo();
    }

    fn memo_without_disk(&self) -> Memo {
        let pending = self.keeping().former.iter().filter(|(commit, _)| !self.is_durable(*commit));
        let later = pending.map(|(_, watermark)| watermark).chain([&self.memo().watermark]).skip(1);
        let (watermark, unsure_watermarks) =
            (self.durable_watermark(), later.map(|it| self.bounded(it)).collect());
        let mut memo = Memo { watermark, unsure_watermarks, ..self.memo().clone() };
        memo.copies.retain(|copy| self.is_durable(copy.listed));
        memo.unsent = self.unsent_in(&memo.watermark.union(&memo.unsure));
        memo
    }

    pub fn one_disk_blocks(&self) -> u64 {
        self.keeping().counted.unwrap_or(self.memo().one_disk_blocks)
    }

    /// While the count grows, the memo has it rounded up, so that it seldom falls short.
    pub fn count_one_disk_blocks(&mut self, blocks: u64) {
        // The count that matters then is that of the disk which is gone.
        if self.is_outdated() {
            return;
        }
        self.keeping_mut().counted = Some(blocks);
        if blocks > self.memo().one_disk_blocks {
            let most = blocks.saturating_add(MAX_HEADROOM_BLOCKS);
            self.memo_mut().one_disk_blocks =
                blocks.checked_next_power_of_two().unwrap_or(most).min(most);
            self.save_memo();
        }
    }

    pub(crate) fn next_memo_number(&self) -> u64 {
        // Counting alone would let an old disk outrank the memo of a machine that was set up after it.
        let now = u64::try_from(self.unix_time().as_millis()).unwrap_or(0);
        now.max(self.memo().number + 1)
    }

    /// The driver has made a copy durable, so a start without one has lost it.
    pub fn driver_has_copy(&mut self) {
        if !std::mem::replace(&mut self.memo_mut().has_copy, true) {
            self.save_memo_soon();
        }
    }

    pub fn losses_are_saved(&mut self) {
        self.keeping_mut().losses.clear();
    }

    /// Takes in what has waited for a commit to become durable.
    pub fn follow_commits(&mut self) {
        let durable = self.last_durable();
        self.keeping_mut().former.retain(|(commit, _)| *commit > durable);
        if let Some((_, id)) = self.keeping_mut().decision.take_if(|(commit, _)| *commit <= durable)
        {
            self.memo_mut().decision = Some(id);
            self.save_memo();
        }
    }

    /// At each interval. A count of blocks on this disk only that has stopped changing is saved exactly.
    pub fn settle_count(&mut self) {
        let Keeping { counted, counted_before, .. } = self.keeping_mut();
        let is_steady = std::mem::replace(counted_before, *counted) == *counted;
        let counted = *counted;
        if let Some(exact) = counted.filter(|&it| is_steady && it != self.memo().one_disk_blocks) {
            self.memo_mut().one_disk_blocks = exact;
            self.save_memo();
        }
    }

    /// Gives the memo its next number, and returns it as the store's note.
    pub fn number_memo(&mut self, unlogged: Vec<u8>) -> Vec<u8> {
        self.memo_mut().number = self.next_memo_number();
        let has_begun_run = std::mem::replace(&mut self.keeping_mut().has_begun_run, true);
        let Memo { number, runs, .. } = self.memo_mut();
        let first = runs.pop_if(|_| has_begun_run).map_or(*number, |run| run.0);
        assert!(first <= *number, "a memo's number only grows");
        runs.push((first, *number));
        runs.drain(..runs.len().saturating_sub(MAX_RUNS));
        self.memo_mut().watermark =
            self.with_acknowledged_doubt(self.bounded(&self.memo().watermark));
        self.memo_mut().peers_watermark = self.bounded(&self.memo().peers_watermark);
        let sent = self.history().lacking(&self.durable_watermark(), self.sent());
        self.memo_mut().sent = self.bounded(&sent);
        self.memo_mut().has_watermark = !self.keeping().lacks_watermark;
        self.memo_mut().home = self.disk().home;
        let lineage = self.disk().lineage.filter(|_| !self.lacks_watermark());
        let lineages = &mut self.memo_mut().lineages;
        lineages.extend(lineage.filter(|it| !lineages.contains(it)));
        lineages.drain(..lineages.len().saturating_sub(MAX_LINEAGES));
        self.memo_mut().extent = self.extent();
        if !self.is_outdated() {
            self.memo_mut().level_unix_seconds = self.disk().level_unix_seconds;
        }
        self.memo_mut().unsent = self.unsent_in(&self.required());
        self.memo_mut().unlogged = unlogged;
        if self.disk_is_out() {
            self.memo_without_disk().to_bytes()
        } else {
            self.memo().to_bytes()
        }
    }
}
