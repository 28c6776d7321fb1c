//! Write numbers that were used twice, by a machine that was restored with its memory.
//!
//! All else takes two equal write numbers for one write. So before a meeting concludes anything, the last
//! writes that both nodes have by their numbers are compared by their [trails](Trail). They are
//! *disputed* if those differ, or if this disk has never sent them and no trail shows them to be the same.
//! The node that numbered them then numbers them anew, and the pair is diverged.
//!
//! The memo keeps a digest with its watermark and with the peer's, so that the same holds for writes that have gone with a disk.
//! A lone write that a memo names is missed, unless the disk that has its number *vouches* for it, by a
//! trail or a pin. A mirrored one that its own disk cannot judge is a possible loss. So is a lone one, if the
//! disk that cannot judge it knows that the memo's disk was out: nothing was pinned for such a memo.

use std::collections::{BTreeMap, BTreeSet};

use twinvol_history::{GenerationId, Tip, WriteNumber};
use twinvol_memo::{Digest, Unsent};
use twinvol_store::{Record, Set, SetOp};

use crate::log::blocks_of;
use crate::log::{MAX_TRAILS, Trail};
use crate::notes::{self, OUTAGE, PEERS_OUTAGE, TAKEN_BACK};
use crate::versions::state::Versions;
use crate::versions::writing::Author;

/// Those, and one for each write of the watermark.
pub(crate) const MAX_QUESTIONS: usize = 32;

/// A write that a node's memo names, and its disk lacks. It asks the peer to vouch for that.
pub(crate) type Question = (WriteNumber, Digest);

/// What a node has, for that comparison. It is in the hello.
pub(crate) struct Evidence {
    pub(crate) node: String,
    pub(crate) tip: Tip,
    /// The writes of all its versions.
    pub(crate) has: Tip,
    /// Those that it has only heard of.
    pub(crate) misses: Tip,
    pub(crate) trails: Vec<Trail>,
    /// Its disk has sent no write of its own lone generations from this one on.
    pub(crate) unsent_since: Option<GenerationId>,
    /// The writes that it was asked about, and has the numbers of, but does not vouch for.
    pub(crate) disowns: Vec<WriteNumber>,
    /// That of the asker's memo, whose disk may have kept any save.
    pub(crate) knows_of_outage: bool,
}

impl Evidence {
    fn trail(&self, generation: GenerationId) -> Option<&Trail> {
        self.trails.iter().find(|it| it.generation == generation)
    }

    /// Whether it has that very write under its number. `None` if nothing says so, nor speaks against it.
    /// One that it [cannot judge](Self::cannot_judge) passes, and the caller reports a possible loss.
    fn agrees(&self, it: &Unsent) -> Option<bool> {
        let is_disowned = self.disowns.contains(&it.write);
        is_on(it, self.trail(it.write.generation)).or(is_disowned.then_some(self.knows_of_outage))
    }

    /// It has no digest of that write, and need not have a pin.
    fn cannot_judge(&self, it: &Unsent) -> bool {
        self.knows_of_outage
            && self.disowns.contains(&it.write)
            && is_on(it, self.trail(it.write.generation)).is_none()
    }
}

/// Whether a hello with these trails leaves some of the questions open. Both nodes work that out alike.
pub(crate) fn needs_answer(questions: &[Question], trails: &[Trail]) -> bool {
    questions.iter().any(|(write, _)| {
        !trails
            .iter()
            .any(|it| it.generation == write.generation && it.digest(write.count).is_some())
    })
}

/// Whether the trail has that very write under its number, if it shows that.
fn is_on(it: &Unsent, trail: Option<&Trail>) -> Option<bool> {
    Some(trail?.digest(it.write.count)? == it.digest?)
}

impl Versions {
    /// For the hello. Of mirrored writes, only those in doubt can be of a second life.
    pub(crate) fn trails_to_tell(&mut self) -> Vec<Trail> {
        self.log.trails_mut().is_linked = true;
        let last = |it: &Trail| WriteNumber { generation: it.generation, count: it.last() };
        for write in Vec::from_iter(self.log.trails().newest_first().map(last)) {
            self.log.trails_mut().tell(write);
        }
        let to_tell = |trail: &Trail| {
            let doubt = self.log.progress().doubt.iter().map(|it| it.write_number);
            let first =
                doubt.filter(|it| it.generation == trail.generation).map(|it| it.count).min();
            trail.since(if trail.is_lone { 0 } else { first.map_or(u64::MAX, |it| it - 1) })
        };
        self.log.trails().newest_first().take(MAX_TRAILS).map(to_tell).collect()
    }

    pub(crate) fn stop_telling(&mut self) {
        self.log.trails_mut().is_linked = false;
    }

    /// For the hello.
    pub(crate) fn questions(&self) -> Vec<Question> {
        let (unsent, heard) = (self.memo().unsent(), self.memo().heard());
        let lacked =
            heard.iter().chain(unsent).filter(|it| !self.history.has(self.tip(), it.write));
        lacked.filter_map(|it| Some((it.write, it.digest?))).take(MAX_QUESTIONS).collect()
    }

    /// For the pulse.
    pub(crate) fn memo_is_out(&self) -> bool {
        self.durability().memo_is_late() || !self.contents().note(OUTAGE).is_empty()
    }

    pub(crate) fn peers_memo_was_out(&self) -> bool {
        !self.contents().note(PEERS_OUTAGE).is_empty()
    }

    /// It needs no commit of its own, since it goes with the next write that is fetched.
    pub(crate) fn note_peers_outage(&mut self, is_out: bool) {
        if is_out != self.peers_memo_was_out() {
            let bytes = if is_out { notes::encode(&true) } else { Default::default() };
            self.log.append(Record::Note { key: PEERS_OUTAGE, bytes });
        }
    }

    fn doubt_unjudged(&mut self, named: &[Unsent], peer: &Evidence) {
        for it in named.iter().filter(|it| peer.cannot_judge(it)) {
            it.digest.into_iter().for_each(|digest| self.memo_mut().may_miss(it.write, digest));
        }
    }

    /// The answer to the peer's.
    pub(crate) fn disowned(&self, questions: &[Question]) -> Vec<WriteNumber> {
        let has = self.all_writes();
        let is_disowned = |&&(write, digest): &&Question| {
            self.history.has(&has, write) && self.vouches(write, digest) == Some(false)
        };
        questions.iter().filter(is_disowned).map(|&(write, _)| write).collect()
    }

    fn is_own_lone(&self, write: WriteNumber) -> bool {
        let node = self.history.get(write.generation).and_then(|it| it.node.as_ref());
        node == Some(&self.ledger.identity.node)
    }

    fn is_lone(&self, write: WriteNumber) -> bool {
        self.history.get(write.generation).is_some_and(|it| it.node.is_some())
    }

    /// Of a write that this disk has by its number. Only lone ones are sure to have pins, and a generation's first needs none.
    fn vouches(&self, write: WriteNumber, digest: Digest) -> Option<bool> {
        (self.is_lone(write) && write.count > 1)
            .then(|| self.log.trails().vouches(self.contents(), write, digest))
    }

    /// The peer is asked about these at each meeting, before this disk can fetch anything under their numbers.
    pub(crate) fn pin_before_fetching(&mut self, named: &[Unsent]) {
        for it in named.iter().filter(|it| it.write.count > 1) {
            if let Some(digest) =
                it.digest.filter(|_| self.history.get(it.write.generation).is_some())
            {
                self.log.pin_before_fetching(it.write, digest);
            }
        }
    }

    /// For the start of a feed, since the hello may be older than the volume's last lone writes.
    pub(crate) fn lone_trails_of_tip(&self) -> impl Iterator<Item = &Trail> {
        self.tip()
            .write_numbers()
            .filter_map(|it| self.log.trails().get(it.generation))
            .filter(|it| it.is_lone)
    }

    pub(crate) fn unsent_since(&self) -> Option<GenerationId> {
        self.unsent_generations().map(|it| it.generation).min()
    }

    /// The peer's volume is being fetched, and has these writes.
    pub(crate) fn take_trail(&mut self, trail: Trail) {
        if !self.has_numbered(&self.ledger.identity.node, trail.generation) {
            self.log.insert_trail(trail);
        } else if trail.is_lone && self.unsent_since().is_none_or(|it| trail.generation < it) {
            // This disk is new or old, and may one day be the only one to show which life they are of.
            self.log.take_trail_back(trail);
        }
    }

    /// From a hello that is not disputed. This disk may be new, or may never get more than to hear of them.
    pub(crate) fn hear_of_trails(&mut self, peer: &Evidence) {
        for trail in peer.trails.iter().filter(|it| it.is_lone) {
            let goes_on = |known: &Trail| {
                trail.last() > known.last() && trail.agrees(known, known.last()) != Some(false)
            };
            if self.log.trails().get(trail.generation).is_none_or(goes_on) {
                self.take_trail(trail.clone());
            }
        }
        self.doubt_unjudged(&Vec::from(self.memo().heard()), peer);
        self.memo_mut().check_heard(&peer.tip, |it| peer.agrees(it));
        self.hear_of_digests(peer.trails.iter().filter(|it| peer.tip.count_of(it.generation) > 0));
    }

    /// Of those of `writes` that this node has made alone, for the peer.
    pub(crate) fn digests_to_tell(&mut self, writes: &Tip) -> Vec<Trail> {
        let digest = |write @ WriteNumber { generation, count }| {
            let (digests, told) = ([self.log.trails_mut().tell(write)?].into(), BTreeMap::new());
            Some(Trail { generation, is_lone: true, first: count, digests, told })
        };
        writes.write_numbers().filter_map(digest).collect()
    }

    /// This node may have no disk to keep more of the peer's lone writes than their numbers.
    pub(crate) fn hear_of_digests<'a>(&mut self, trails: impl Iterator<Item = &'a Trail>) {
        for trail in trails.filter(|it| it.is_lone) {
            let write = WriteNumber { generation: trail.generation, count: trail.last() };
            self.memo_mut().hear_of_digest(write, trail.digest(write.count));
        }
    }

    /// No write from the peer reaches a restored machine, so its second life has only those of its own clients.
    fn has_numbered(&self, node: &str, generation: GenerationId) -> bool {
        let author =
            self.history.get(generation).and_then(|it| it.node.as_ref().or(it.writer.as_ref()));
        author.is_some_and(|it| it == node)
    }

    fn all_writes(&self) -> Tip {
        let copies = self.catalogue.copies().iter().flat_map(|copy| &copy.listing.tip);
        let others = copies.chain(self.replica_tip()).flat_map(Tip::write_numbers);
        self.tip().write_numbers().chain(others).collect()
    }

    fn evidence(&self) -> Evidence {
        Evidence {
            node: self.ledger.identity.node.clone(),
            tip: self.tip().clone(),
            has: self.all_writes(),
            disowns: Vec::new(),
            knows_of_outage: self.peers_memo_was_out(),
            misses: self.memo().missed_writes(),
            trails: self.log.trails().newest_first().cloned().collect(),
            unsent_since: self.unsent_since(),
        }
    }

    /// The oldest of the last writes that `node` has numbered, and for which `witness` may have others.
    /// Each stands for all that came before it, since a generation's ID is drawn with its first write.
    fn disputed(&self, node: &Evidence, witness: &Evidence) -> Option<WriteNumber> {
        let agrees = |WriteNumber { generation, count }| {
            node.trail(generation)?.agrees(witness.trail(generation)?, count)
        };
        let is_unsent = |WriteNumber { generation, .. }| {
            node.unsent_since.is_some_and(|it| generation >= it)
                && self.history.get(generation).is_some_and(|it| it.node.is_some())
        };
        let [had, heard] =
            [&witness.has, &witness.misses].map(|it| self.history.common(&node.tip, it));
        let had = had
            .write_numbers()
            .filter(|&it| !agrees(it).unwrap_or(it.count == 1 || !is_unsent(it)));
        had.chain(heard.write_numbers().filter(|&it| agrees(it) == Some(false)))
            .filter(|it| self.has_numbered(&node.node, it.generation))
            .min_by_key(|it| it.generation)
    }

    /// The peer is about to number its writes anew, so its hello says nothing true of them.
    pub(crate) fn disputes(&self, peer: &Evidence) -> bool {
        self.disputed(peer, &self.evidence()).is_some()
    }

    /// At a meeting. True if this node has given up some numbers, so that its hello is void.
    pub(crate) fn leave_reused_numbers(&mut self, peer: &Evidence) -> bool {
        let has_renamed = self.check_unsent_against_peer(peer);
        let ours = self.evidence();
        if let Some(write) = self.disputed(&ours, peer) {
            // Without digests to compare, it may be that only the data disk has gone back.
            let trails = ours.trail(write.generation).zip(peer.trail(write.generation));
            if trails.and_then(|(ours, theirs)| ours.agrees(theirs, write.count)) == Some(false) {
                self.memo_mut().report_second_life(write);
            }
            if self.memo().disk_is_out() {
                return self.rename_watermark(write) || has_renamed;
            }
            self.renumber(write, peer);
            return true;
        }
        // It is a backup, so the numbers that come next may be taken.
        let is_known = |WriteNumber { generation, count }| {
            self.history.has(&peer.has, WriteNumber { generation, count: 1 })
                || self.history.has(&peer.misses, WriteNumber { generation, count: count + 1 })
        };
        if self.unsent_generations().any(is_known) {
            self.close_lone_generations();
        }
        has_renamed
    }

    /// One new write stands for the volume's writes in the generation of `disputed`, and all later ones.
    fn renumber(&mut self, disputed: WriteNumber, peer: &Evidence) {
        let generation = self.history.get(disputed.generation).expect("it names its author");
        let (first, is_lone) = (WriteNumber { count: 1, ..disputed }, generation.node.is_some());
        let has = |write_number, write| self.history.has(&Tip::from_iter([write_number]), write);
        // The mirrored writes that the peer has confirmed are those of the first life.
        let marks_hold = !self.history.has(self.base(), if is_lone { first } else { disputed });
        let parents: Tip = (self.tip().write_numbers().filter(|&it| !has(it, first)))
            .chain(generation.parents.write_numbers())
            .chain(self.base().write_numbers().filter(|_| marks_hold))
            .chain(self.renamed_in_volume(&peer.misses))
            .collect();
        let mut watermark = match self.memo().lacks_watermark() {
            true => {
                self.history.lacking(&self.tip().union(&parents), self.memo().latest_watermark())
            }
            false => Tip::default(),
        };
        // It lacks what it wrote in its first life, or else is only a backup. Either way it is old.
        if self.history.has(&peer.tip, disputed) {
            let missed = watermark.write_numbers().filter(|&name| !self.is_renamed_on(peer, name));
            watermark = missed.chain(peer.tip.write_numbers()).collect();
        }
        self.memo_mut().forget_digests_of_volume();
        if self.bases().cut().is_some_and(|it| self.history.has(&it.tip, first)) {
            self.end_cut();
        }

        self.interrupt();
        let doubt = blocks_of(&std::mem::take(&mut self.log.progress_mut().doubt));
        self.edit(Set::Changed(self.volume()), SetOp::Union, doubt);
        self.assign(Set::Unsent, Set::Changed(self.volume()));
        let new = self.new_stand_in(parents.clone(), Author::Alone);
        let tip = self.begin_with(&new);
        if !marks_hold {
            self.log.progress_mut().base = tip.clone();
            self.log.progress_mut().base_before_promotion = Some(parents);
        }
        self.log.progress_mut().told = self.log.progress().base.clone();
        self.log.remove_trail(disputed.generation);
        self.log.unpin(disputed.generation);
        self.log.progress_mut().tip = tip;
        // If the disk fails before this commit, those writes must be missed under their new name.
        let watermark = watermark.union(self.tip());
        self.memo_mut().set_watermark_on_peer(watermark);
        self.has_renumbered = true;
        self.save_progress();
    }

    /// Nothing shows which writes a disk that is out still has, so only the watermark leaves the old numbers.
    fn rename_watermark(&mut self, disputed: WriteNumber) -> bool {
        let generation = self.history.get(disputed.generation).filter(|it| it.node.is_some());
        let Some(mut watermark) = generation.map(|it| it.parents.clone()) else { return false };
        let (first, mut has_renamed) = (WriteNumber { count: 1, ..disputed }, false);
        for write in self.watermark().write_numbers() {
            let is_reused = self.history.has(&Tip::from_iter([write]), first);
            watermark.add(if is_reused { self.with_digest(write).renamed() } else { write });
            has_renamed |= is_reused;
        }
        has_renamed.then(|| self.memo_mut().set_watermark_on_peer(watermark));
        has_renamed
    }

    fn with_digest(&self, write: WriteNumber) -> Unsent {
        Unsent {
            write,
            digest: self.log.trails().digest(write),
            unix_seconds: self.ledger.last_own_write_unix_seconds,
        }
    }

    /// Whether the peer's volume has the write that is missed under this new name.
    fn is_renamed_on(&self, peer: &Evidence, name: WriteNumber) -> bool {
        peer.trails.iter().any(|trail| {
            let write = WriteNumber { generation: trail.generation, ..name };
            let it = Unsent { write, digest: trail.digest(write.count), unix_seconds: None };
            it.digest.is_some() && it.renamed() == name && self.history.has(&peer.tip, write)
        })
    }

    /// The writes that either node misses under a new name, and that the volume has under their old one.
    fn renamed_in_volume(&self, peer_misses: &Tip) -> Vec<WriteNumber> {
        let missed =
            self.memo().latest_watermark().union(&self.memo().missed_writes()).union(peer_misses);
        let is_here = |name: &WriteNumber| {
            self.log.trails().newest_first().any(|trail| {
                let it = self.with_digest(WriteNumber { generation: trail.generation, ..*name });
                it.digest.is_some()
                    && it.renamed() == *name
                    && self.history.has(self.tip(), it.write)
            })
        };
        missed.write_numbers().filter(is_here).collect()
    }

    /// True once after a renumbering.
    pub(crate) fn take_renumbered(&mut self) -> bool {
        std::mem::take(&mut self.has_renumbered)
    }

    /// See [`Hello::made_again`](crate::wire::Hello::made_again).
    pub(crate) fn taken_back(&self) -> Vec<u64> {
        notes::load_or_default(self.contents(), TAKEN_BACK).unwrap_or_default()
    }

    /// The peer's word on `generation`, unless it has never heard of a write that it sent there. Another
    /// life of it may have acknowledged that.
    pub(crate) fn checked_made_again(
        &self,
        generation: GenerationId,
        ids: &[u64],
        peers_tip: &Tip,
    ) -> Option<GenerationId> {
        let (has, ids) = (self.history.any_has([peers_tip]), BTreeSet::from_iter(ids));
        let mut receipts =
            self.log.receipts().filter(|it| it.write_number.generation == generation);
        receipts.all(|it| has(it.write_number) || ids.contains(&it.id)).then_some(generation)
    }

    /// What the memo keeps beside `watermark`.
    pub(crate) fn unsent_in(&self, watermark: &Tip) -> Vec<Unsent> {
        let since = self.unsent_since();
        let unsent = |write: WriteNumber| {
            let known = self.memo().unsent().iter().find(|it| it.write == write).copied();
            if !self.history.has(self.tip(), write) {
                return known;
            }
            let it = self.with_digest(write);
            if self.is_own_lone(write) && since.is_some_and(|it| write.generation >= it) {
                return Some(it);
            }
            (it.digest.is_some() && write.count > 1).then_some(Unsent { unix_seconds: None, ..it })
        };
        watermark.write_numbers().filter_map(unsent).collect()
    }

    /// The driver's copy is about to name these. If its disk is stuck, that is likeliest to keep one of
    /// the first, so later ones must not push those out.
    pub(crate) fn pin_for_memo(&mut self, named: &[Unsent]) {
        self.log.trails_mut().are_memos_pins_due |= self.durability().memo_is_late();
        if self.has_too_many_saves() {
            return;
        }
        for &Unsent { write, .. } in named {
            if let Some(digest) = self.log.trails().digest(write) {
                self.keep_for_memo(write, digest);
            }
        }
    }

    /// The same for what a save names beyond its note.
    pub(crate) fn pin_for_save(&mut self, named: Vec<Unsent>) {
        self.pin_for_memo(&named);
        if !self.has_too_many_saves() {
            let outstanding = self.durability().outstanding_saves();
            self.log.trails_mut().named.saving(named, outstanding);
        }
    }

    fn has_too_many_saves(&self) -> bool {
        self.durability().outstanding_saves() >= self.config.pins_in_list as u64 / 4
    }

    fn keep_for_memo(&mut self, write: WriteNumber, digest: Digest) {
        match self.is_lone(write) {
            true => self.log.trails_mut().pin_for_memo(write, digest),
            false => self.log.trails_mut().named.add(write, digest),
        }
    }

    /// A store has been opened, and may have another life's writes under the numbers that a memo names.
    /// If that memo's disk `was_out`, a pin that is missing proves nothing.
    pub(crate) fn check_unsent_against_disk(&mut self, unsent: &[Unsent], was_out: bool) {
        for it in unsent {
            let Unsent { write, digest: Some(digest), .. } = *it else { continue };
            let is_last = unsent.iter().all(|other| {
                other.write.generation != write.generation || other.write.count <= write.count
            });
            let is_due = is_last && write.count > 1 && self.history.has(self.tip(), write);
            let by_pins = || {
                let verdict = self.vouches(write, digest).or((!it.is_sent()).then_some(false));
                verdict.filter(|&agrees| agrees || !was_out)
            };
            match is_on(it, self.log.trails().get(write.generation))
                .or_else(|| is_due.then(by_pins)?)
            {
                Some(false) => self.memo_mut().miss(it),
                // The memo's disk may go on failing.
                Some(true) => self.keep_for_memo(write, digest),
                None if is_due && !self.log.trails().vouches(self.contents(), write, digest) => {
                    self.memo_mut().may_miss(write, digest)
                }
                None => {}
            }
        }
    }

    /// The same for the peer's writes that a memo has only heard of. This disk may have fetched others.
    pub(crate) fn check_heard_against_disk(&mut self, heard: &[Unsent], was_out: bool) {
        for it in heard {
            let agrees = is_on(it, self.log.trails().get(it.write.generation));
            let differs = agrees.or_else(|| self.vouches(it.write, it.digest?)) == Some(false);
            if differs && !self.is_own_lone(it.write) && self.history.has(self.tip(), it.write) {
                match it.digest.filter(|_| was_out && agrees.is_none()) {
                    Some(digest) => self.memo_mut().may_miss(it.write, digest),
                    None => self.memo_mut().miss_heard(it),
                }
            }
        }
    }

    /// The same for the peer's disk, which is about to stand in for this one.
    fn check_unsent_against_peer(&mut self, peer: &Evidence) -> bool {
        let mut unsent = self.unsent_in(self.memo().latest_watermark());
        unsent.retain(|it| {
            !self.history.has(self.tip(), it.write) && self.history.has(&peer.has, it.write)
        });
        let (found, missed): (Vec<_>, Vec<_>) = (unsent.into_iter())
            .partition(|it| peer.agrees(it).unwrap_or(it.is_sent() || it.write.count == 1));
        self.doubt_unjudged(&found, peer);
        self.pin_before_fetching(&found);
        self.memo_mut().settle_unsent(&found, &missed);
        !missed.is_empty()
    }
}
