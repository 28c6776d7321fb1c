//! At a start there are two memos: the store's note, and the driver's copy.
//!
//! - The store commits first, and at a start the higher number wins, unless the store is another
//!   depot's, or has run elsewhere. While the disk is out, the memo goes on alone, without whatever
//!   rests on a commit that is not durable.
//! - A note that the memo does not come from is never dropped: what it still misses or fences counts
//!   too. That of another volume's disk stays as it is, and counts once this node takes that volume.

use twinvol_history::{GenerationId, History, Tip, WriteNumber};

use crate::loss::{MAX_LOSSES, NotedLoss};
use crate::memo::{Had, MAX_IN_WATERMARK, Memo};

impl Memo {
    /// This note, or the driver's `copy` if that is newer.
    pub fn or_newer(self, copy: Option<Memo>, history: &History) -> Memo {
        let mut memo = self.joined(copy, history);
        let Had { lone, mirrored } = std::mem::take(&mut memo.cargo).had;
        memo.add_to_watermarks(&lone);
        memo.unsure = memo.unsure.union(&mirrored);
        memo
    }

    pub(crate) fn add_to_watermarks(&mut self, writes: &Tip) {
        for watermark in self.unsure_watermarks.iter_mut().chain([&mut self.watermark]) {
            *watermark = watermark.union(writes);
        }
    }

    fn joined(self, copy: Option<Memo>, history: &History) -> Memo {
        match copy {
            // A server that has never had a volume knows no more than one that has never run.
            Some(copy)
                if copy.is_blank() && !self.lineages.is_empty() && copy.has_parted_from(&self) =>
            {
                Memo { number: self.number.max(copy.number), ..self }
            }
            Some(copy) if copy.is_foreign_to(&self) => copy,
            Some(mut copy) if copy.number >= self.number => {
                copy.take_in_unknown(self, history);
                copy
            }
            Some(copy) if copy.has_parted_from(&self) => copy.with_all_that_is_owed_by(self),
            // A disk that has been on a restored machine may be newer, and yet know less.
            Some(copy) => {
                // It may name an earlier write of a version that has since been given up.
                let is_given_up = self.has_given_up(history);
                let older =
                    copy.watermark.write_numbers().chain(copy.peers_watermark.write_numbers());
                let watched =
                    self.peers_watermark.union(&older.filter(|it| !is_given_up(it)).collect());
                // In another run it may have been on another machine, and never heard of those writes.
                let is_elsewhere = copy.home != self.home || copy.run() != self.run();
                let set_aside = self
                    .copies
                    .iter()
                    .flat_map(|it| &it.tip)
                    .flat_map(Tip::write_numbers)
                    .collect();
                // It has heard of those that it reports as lost, and may have followed its peer since.
                let lost = self.losses.iter().flat_map(|it| it.writes.write_numbers()).collect();
                let is_known = |write| history.has(&set_aside, write) || history.has(&lost, write);
                let own = |writes: &Tip| {
                    let is_own = |it: &_| is_elsewhere && !is_given_up(it) && !is_known(*it);
                    Tip::from_iter(writes.write_numbers().filter(is_own))
                };
                let had = Some(copy.cargo.had).filter(|it| *it != self.found).unwrap_or_default();
                let watermark = self.watermark.union(&own(&copy.watermark.union(&had.lone)));
                let unsure = self.unsure.union(&own(&had.mirrored));
                drop(is_given_up);
                Memo {
                    watermark,
                    unsure,
                    peers_watermark: watched
                        .write_numbers()
                        .rev()
                        .take(2 * MAX_IN_WATERMARK)
                        .collect(),
                    ..self
                }
            }
            None => self,
        }
    }

    /// Whether the driver's copy has been lost, now or earlier, and no operator has accepted that.
    /// `is_intact` is `None` if there is no copy.
    pub fn has_lost_copy(&self, is_intact: Option<bool>) -> bool {
        self.was_lost || is_intact.map_or(self.has_copy, |it| !it)
    }

    /// Whether the volume beside this note, with that `tip`, is known to lack writes that either node has
    /// acknowledged, and that are neither `set_aside` nor given up.
    pub fn shows_behind(
        self,
        copy: Option<Memo>,
        history: &History,
        tip: &Tip,
        set_aside: &Tip,
        replica: &Tip,
    ) -> bool {
        let (has, memo) = (tip.union(&self.vouched()), self.or_newer(copy, history));
        let watermark = memo.unsure_watermarks.iter().rfind(|it| history.contains(tip, it));
        let is_given_up = |write: WriteNumber| {
            let mut last = memo.written_off().filter_map(|id| id.write_in(write.generation));
            last.any(|it| it.count >= write.count)
        };
        let lacked = history.lacking(&has.union(set_aside), &memo.peers_watermark.union(replica));
        !history.contains(&has, &watermark.unwrap_or(&memo.watermark).union(&memo.unsure))
            || !lacked.write_numbers().all(is_given_up)
    }

    fn has_given_up(&self, history: &History) -> impl Fn(&WriteNumber) -> bool {
        let last = |generation: GenerationId| {
            self.written_off().filter_map(|id| id.write_in(generation)).max_by_key(|it| it.count)
        };
        let given_up = history.generations().filter_map(|it| last(it.id)).collect();
        move |write| {
            last(write.generation).is_some_and(|it| it.count >= write.count)
                || history.has(&given_up, *write)
        }
    }

    fn is_blank(&self) -> bool {
        self.lineages.is_empty()
            && self.watermark.is_empty()
            && self.peers_watermark.is_empty()
            && self.losses.is_empty()
    }

    /// Whether this memo has once been that note, as far as its runs show. A run that it has forgotten
    /// may as well have been on another machine.
    pub(crate) fn comes_from(&self, note: &Memo) -> bool {
        let Some(&(first, last)) = note.runs.last() else { return true };
        self.runs.is_empty() || self.runs.iter().any(|run| run.0 == first && run.1 >= last)
    }

    /// Whether that note, which was joined to this memo, is of a backup that has run with another
    /// machine's audit log. That of a server before it was rebuilt is older, and has no run in common.
    pub fn has_joined_backup(&self, note: &Memo) -> bool {
        let is_shared = |run: &(u64, u64)| self.runs.iter().any(|it| it.0 == run.0);
        self.other_hold.is_some() && (note.number >= self.number || note.runs.iter().any(is_shared))
    }

    /// A memo ends only what it has known. So a note of another server, or of another life, still counts.
    pub(crate) fn take_in_unknown(&mut self, note: Memo, history: &History) {
        if !self.comes_from(&note) {
            self.unsure = self.unsure.union(&note.unsure);
            let owed = self.take_in(note, history);
            self.add_to_watermarks(&owed);
        }
    }

    /// Takes over the fences, losses and watched writes of that note, but for what has been given up.
    /// Returns the writes of its watermark that its volume lacks.
    pub(crate) fn take_in(&mut self, note: Memo, history: &History) -> Tip {
        let (owed, watched) = {
            let given_up = [self.has_given_up(history), note.has_given_up(history)];
            let lost =
                self.losses.iter().chain(&note.losses).flat_map(|it| it.writes.write_numbers());
            let lost = lost.collect();
            let is_owed = |write: &WriteNumber| {
                !given_up.iter().any(|it| it(write)) && !history.has(&lost, *write)
            };
            let owed =
                note.watermark.write_numbers().filter(|it| !note.has_watermark && is_owed(it));
            (
                Tip::from_iter(owed),
                Tip::from_iter(note.peers_watermark.write_numbers().filter(is_owed)),
            )
        };
        if !(owed.is_empty() && watched.is_empty()) {
            self.peers_watermark = self.peers_watermark.union(&watched);
            self.peers_blocks = self.peers_blocks.max(note.peers_blocks).max(note.one_disk_blocks);
            // This memo's times are of another life.
            self.watched_since = Some(0);
        }
        for loss in &note.losses {
            // One that was accepted, came back and was lost anew has had more turns.
            let is_accepted = |id| self.is_written_off(id) && self.turns(id) > note.turns(id);
            if !loss.ids().all(is_accepted) {
                self.keep_loss(loss.clone());
            }
        }
        self.other_hold = Some(note.hold);
        owed
    }

    fn keep_loss(&mut self, loss: NotedLoss) {
        if self.losses.len() < MAX_LOSSES && !self.losses.iter().any(|it| it.ids().eq(loss.ids())) {
            self.losses.push(loss);
        }
    }

    /// The note, if it is of a volume that this memo has never had.
    pub(crate) fn foreign(&self, note: Memo) -> Option<Box<Memo>> {
        (self.is_foreign_to(&note) && !note.lineages.is_empty()).then(|| note.into())
    }

    /// That note does not come from this memo, so its number means nothing.
    pub(crate) fn is_foreign_to(&self, note: &Memo) -> bool {
        !self.lineages.is_empty() && self.lineages.iter().all(|it| !note.lineages.contains(it))
    }

    /// That note cannot show that it comes from this memo. It may be of a backup that was tried out on
    /// another machine.
    fn has_parted_from(&self, note: &Memo) -> bool {
        let is_in_note = |&(first, last): &(u64, u64)| {
            note.runs.iter().any(|run| run.0 == first && run.1 >= last)
        };
        self.runs.last().map_or(!note.runs.is_empty(), |run| !is_in_note(run))
    }

    /// That note is a later form of this memo.
    pub fn has_led_to(&self, note: &Memo) -> bool {
        self.is_older_than(note) && !self.has_parted_from(note)
    }

    /// The same, or that note is this memo's own.
    pub fn is_form_of(&self, note: &Memo) -> bool {
        !note.is_older_than(self) && !self.has_parted_from(note)
    }

    /// Nothing shows which of the two is this node's own past, so neither may end an alarm or a fence.
    fn with_all_that_is_owed_by(mut self, note: Memo) -> Memo {
        self.add_to_watermarks(&note.watermark);
        self.unsure = self.unsure.union(&note.unsure);
        self.peers_watermark = self.peers_watermark.union(&note.peers_watermark);
        note.losses.into_iter().for_each(|loss| self.keep_loss(loss));
        Memo { number: note.number, other_hold: Some(note.hold), ..self }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::memo::MAX_RUNS;

    /// A snapshot has the memo's last note, but not the replies that followed it.
    #[test]
    fn a_note_of_a_later_run_does_not_drop_the_sales_that_only_the_memo_names() {
        let sale = WriteNumber { generation: GenerationId { depth: 1, random: 2 }, count: 3 };
        let watermark = Tip::from_iter([sale]);
        let copy = Memo { number: 5, runs: vec![(1, 5)], watermark, ..Memo::default() };
        let note = Memo { number: 9, runs: vec![(1, 5), (8, 9)], ..Memo::default() };

        assert_eq!(
            note.or_newer(Some(copy.clone()), &History::default()).watermark,
            copy.watermark
        );
    }

    #[test]
    fn a_disk_must_have_the_mirrored_writes_that_an_older_releases_memo_has_had() {
        let sale = WriteNumber { generation: GenerationId { depth: 1, random: 2 }, count: 3 };
        let (mut copy, none) = (Memo::default(), Tip::default());
        copy.cargo.had.mirrored.add(sale);
        assert!(Memo::default().shows_behind(Some(copy), &History::default(), &none, &none, &none));
    }

    /// N150. The backup is from the memo's first run, and has run at 15 on a spare machine.
    #[test]
    fn a_backup_that_ran_elsewhere_many_starts_ago_keeps_its_fences() {
        let latest = (0..MAX_RUNS as u64).map(|run| (100 + run, 100 + run));
        let runs = [(1, 5)].into_iter().chain(latest).collect();
        let copy = Memo { number: 200, runs, ..Memo::default() };
        let note = Memo { number: 16, runs: vec![(1, 5), (15, 16)], ..Memo::default() };
        let joined = note.or_newer(Some(copy), &History::default());
        assert!(joined.other_hold.is_some(), "its fences are dropped");
    }

    #[test]
    fn a_note_wins_only_if_it_shows_that_it_comes_from_the_memo() {
        let wins = |memos: &[(u64, u64)], notes: &[(u64, u64)]| {
            let copy = Memo { number: 5, runs: memos.into(), was_lost: true, ..Memo::default() };
            let note = Memo { number: 9, runs: notes.into(), ..Memo::default() };

            !note.or_newer(Some(copy), &History::default()).was_lost
        };
        assert!(wins(&[(1, 5)], &[(1, 9)]) && wins(&[(1, 5)], &[(1, 6), (8, 9)]));
        assert!(!wins(&[(1, 5)], &[(1, 3), (8, 9)]) && !wins(&[(1, 2), (4, 5)], &[(1, 2), (8, 9)]));
        assert!(!wins(&[(1, 5)], &[(8, 9)]));
        // The older formats have no runs.
        assert!(wins(&[], &[]) && !wins(&[], &[(8, 9)]) && !wins(&[(1, 5)], &[]));
    }
}
