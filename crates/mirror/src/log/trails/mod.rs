//! A generation's *trail*: a digest for each of its last writes, chained through all that came before.
//!
//! A machine that is restored with its memory goes on in the generation that it was in, and gives
//! other writes the same numbers. Only their digests tell the two lives apart. `reuse` compares them.

mod named;
mod pins;

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};
use twinvol_history::{GenerationId, History, Tip, WriteNumber};
use twinvol_memo::Digest;
use twinvol_store::{Contents, NoteKey, OpenError, Record, Store};

use self::named::Named;
use self::pins::{MAX_REPEATED, Pins};
use crate::change::chained;
use crate::notes::{
    self, LINKED, MEMOS_HIGHEST_PINS, MEMOS_PINS, NUMBERED, PEERS_HIGHEST_PINS, PEERS_PINS, TRAILS,
};

/// In one trail. That is more than a cut can leave in doubt.
pub(crate) const MAX_DIGESTS: usize = 4096;
/// The latest trails are kept, as far as a hello has room for them.
const MAX_LONE_TRAILS: usize = 64;
const MAX_LONE_DIGESTS: usize = 2 * MAX_DIGESTS;
const MAX_MIRRORED_TRAILS: usize = 8;
/// A node writes alone in two generations at once. None of the peer's crowds those out.
const MAX_SPARED: usize = 2;
pub(crate) const MAX_TRAILS: usize = MAX_LONE_TRAILS + MAX_MIRRORED_TRAILS + MAX_SPARED;
const _: () = assert!(MAX_TRAILS <= MAX_REPEATED);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Trail {
    pub(crate) generation: GenerationId,
    pub(crate) is_lone: bool,
    /// The count of the write that the first digest is of.
    pub(crate) first: u64,
    pub(crate) digests: VecDeque<Digest>,
    /// Only in a store of format 5, where it stood for the peer's pins.
    pub(crate) told: BTreeMap<u64, Digest>,
}

impl Trail {
    pub(crate) fn is_sound(&self) -> bool {
        Tip::from_iter([WriteNumber { generation: self.generation, count: self.first }]).is_sound()
            && (1..=MAX_DIGESTS).contains(&self.digests.len())
    }

    pub(crate) fn last(&self) -> u64 {
        self.first + self.digests.len() as u64 - 1
    }

    pub(crate) fn digest(&self, count: u64) -> Option<Digest> {
        self.digests.get(usize::try_from(count.checked_sub(self.first)?).ok()?).copied()
    }

    /// Whether the two are of the same writes, up to `count`. `None` if they do not show that.
    pub(crate) fn agrees(&self, other: &Trail, count: u64) -> Option<bool> {
        let shared = count.min(self.last()).min(other.last());
        let are_equal = self.digest(shared)? == other.digest(shared)?;
        (!are_equal || shared == count).then_some(are_equal)
    }

    /// Without the digests before `count`, but never without its last.
    pub(crate) fn since(&self, count: u64) -> Trail {
        let first = count.clamp(self.first, self.last());
        let digests = (first..=self.last()).filter_map(|count| self.digest(count)).collect();
        Trail { first, digests, told: BTreeMap::new(), ..*self }
    }

    /// Without the digests from `count` on, if any is left.
    pub(super) fn before(&self, count: u64) -> Option<Trail> {
        let digests = VecDeque::from_iter((self.first..count).map_while(|it| self.digest(it)));
        (!digests.is_empty()).then(|| Trail { digests, told: BTreeMap::new(), ..*self })
    }

    fn push(&mut self, digest: Digest) {
        if self.digests.len() == MAX_DIGESTS {
            self.digests.pop_front();
            self.first += 1;
        }
        self.digests.push_back(digest);
    }
}

/// Each trail is a note: all of it, followed by the digests since.
pub(crate) struct Trails {
    all: BTreeMap<GenerationId, Trail>,
    /// What the notes lack. It goes into the commit that holds those writes.
    unsaved: BTreeMap<GenerationId, Vec<u8>>,
    for_memo: Pins,
    for_peer: Pins,
    pub(crate) named: Named,
    /// The peer may be told of any lone write, as soon as that is durable.
    pub(crate) is_linked: bool,
    /// Since the last flush, so the pins must go into this commit.
    has_changed: bool,
    /// The memo's can wait longer, since a start pins again what it names: until a trail has
    /// dropped a digest, or the memo is late and may yet go back.
    pub(crate) are_memos_pins_due: bool,
}

fn key(generation: GenerationId) -> NoteKey {
    NoteKey(TRAILS, generation.random)
}

fn numbered_key(generation: GenerationId) -> NoteKey {
    NoteKey(NUMBERED, generation.random)
}

impl Trails {
    pub(super) fn load(
        contents: &Contents,
        tip: &Tip,
        pins_in_list: usize,
    ) -> Result<Trails, OpenError> {
        let load = |bytes| {
            let (mut trail, rest) = postcard::take_from_bytes::<Trail>(bytes).ok()?;
            trail.is_sound().then_some(())?;
            rest.as_chunks().0.iter().for_each(|&digest| trail.push(digest));
            Some((trail.generation, trail))
        };
        let all = contents.notes(TRAILS).map(load).collect::<Option<_>>().ok_or(notes::DAMAGED)?;
        let mut trails = Trails {
            all,
            unsaved: BTreeMap::new(),
            for_memo: Pins::new(MEMOS_HIGHEST_PINS, MEMOS_PINS, pins_in_list),
            for_peer: Pins::new(PEERS_HIGHEST_PINS, PEERS_PINS, pins_in_list),
            named: Named::default(),
            is_linked: false,
            has_changed: false,
            are_memos_pins_due: false,
        };
        for (&generation, trail) in &mut trails.all {
            for (count, digest) in std::mem::take(&mut trail.told) {
                trails.for_peer.add(WriteNumber { generation, count }, digest);
            }
        }
        // A write is told of after its commit, so a crash takes the last pins with it.
        if !contents.note(LINKED).is_empty() {
            for generation in trails.spared(tip) {
                let Trail { first, .. } = trails.all[&generation];
                let pinned = trails.for_peer.highest(contents, generation);
                let from = pinned.map_or(first, |(it, _)| first.max(it.count));
                for count in from..=trails.all[&generation].last() {
                    trails.tell(WriteNumber { generation, count });
                }
            }
        }
        Ok(trails)
    }

    /// The latest lone generations of the volume.
    fn spared(&self, tip: &Tip) -> Vec<GenerationId> {
        let trails = tip.write_numbers().rev().filter_map(|it| self.get(it.generation));
        trails.filter(|it| it.is_lone).map(|it| it.generation).take(MAX_SPARED).collect()
    }

    pub(crate) fn digest(&self, write: WriteNumber) -> Option<Digest> {
        self.get(write.generation)?.digest(write.count)
    }

    fn lone_digest(&self, write: WriteNumber) -> Option<Digest> {
        self.get(write.generation).filter(|it| it.is_lone)?.digest(write.count)
    }

    /// Whether this disk can show that the write which it has under that number is this very one.
    pub(crate) fn vouches(&self, contents: &Contents, write: WriteNumber, digest: Digest) -> bool {
        match self.digest(write) {
            Some(ours) => ours == digest,
            None => {
                [&self.for_memo, &self.for_peer].iter().any(|it| it.has(contents, write, digest))
            }
        }
    }

    /// How many writes this disk has numbered in a lone generation of this node's.
    fn numbered(&self, contents: &Contents, generation: GenerationId) -> u64 {
        notes::load(contents.note(numbered_key(generation))).unwrap_or_else(|_| {
            let pinned = self.for_peer.highest(contents, generation).map(|(it, _)| it.count);
            self.get(generation).map(Trail::last).max(pinned).unwrap_or(0)
        })
    }

    /// The peer's trail of a lone generation of this node's, in which this disk will number no more writes.
    /// It is taken only if it is known to go on from those that this disk has numbered.
    pub(super) fn take_back(&mut self, store: &mut Store, tip: &Tip, trail: Trail) {
        let generation = trail.generation;
        let numbered = self.numbered(store.contents(), generation);
        if numbered > 0 {
            let goes_on = |ours: &&Trail| {
                trail.last() > ours.last() && trail.agrees(ours, ours.last()) == Some(true)
            };
            let Some(ours) = self.all.get(&generation).filter(goes_on) else { return };
            // The disk must still vouch for each of its own that it did before.
            for (count, &digest) in (ours.first..trail.first.min(numbered + 1)).zip(&ours.digests) {
                self.for_memo.add(WriteNumber { generation, count }, digest);
                self.are_memos_pins_due = true;
            }
        }
        let bytes = notes::encode(&numbered);
        store.log_lazily(Record::Note { key: numbered_key(generation), bytes });
        self.insert(store, tip, trail);
    }

    /// The memo may name this write, and this disk is known to have it.
    pub(crate) fn pin_for_memo(&mut self, write: WriteNumber, digest: Digest) {
        self.for_memo.add(write, digest);
    }

    /// The memo names this write, and the disk may come to fetch it without its digest. So that cannot wait.
    pub(super) fn pin_before_fetching(
        &mut self,
        contents: &Contents,
        write: WriteNumber,
        digest: Digest,
    ) {
        if !self.for_memo.has(contents, write, digest) {
            self.for_memo.add(write, digest);
            (self.has_changed, self.are_memos_pins_due) = (true, true);
        }
    }

    pub(crate) fn get(&self, generation: GenerationId) -> Option<&Trail> {
        self.all.get(&generation)
    }

    pub(crate) fn newest_first(&self) -> impl Iterator<Item = &Trail> {
        self.all.values().rev()
    }

    /// A change with that hash has just been numbered as `write`.
    pub(super) fn extend(
        &mut self,
        store: &mut Store,
        tip: &Tip,
        write: WriteNumber,
        is_lone: bool,
        hash: u32,
    ) {
        let WriteNumber { generation, count } = write;
        if count == 1 {
            let (digests, told) = ([hash.to_le_bytes()].into(), BTreeMap::new());
            return self.insert(store, tip, Trail { generation, is_lone, first: 1, digests, told });
        }
        let Some(trail) = self.all.get_mut(&generation).filter(|it| it.last() + 1 == count) else {
            return;
        };
        let before = trail.digests.back().expect("no trail is empty");
        let digest = chained(u32::from_le_bytes(*before), hash).to_le_bytes();
        trail.push(digest);
        self.are_memos_pins_due |= is_lone && trail.first > 1;
        self.unsaved.entry(generation).or_default().extend(digest);
        self.has_changed = true;
    }

    /// The peer is about to hear of `write`. Returns its digest, if it is a lone one.
    pub(crate) fn tell(&mut self, write: WriteNumber) -> Option<Digest> {
        let digest = self.lone_digest(write)?;
        self.for_peer.add(write, digest);
        Some(digest)
    }

    /// `tip` is the volume's.
    pub(super) fn insert(&mut self, store: &mut Store, tip: &Tip, trail: Trail) {
        let generation = trail.generation;
        self.unsaved.remove(&generation);
        self.are_memos_pins_due |= trail.is_lone && trail.first > 1;
        self.all.insert(generation, trail);
        self.has_changed = true;
        let (mut lone, mut digests, mut mirrored) = (0, 0, 0);
        let mut is_too_old = |trail: &&Trail| {
            if trail.is_lone {
                (lone, digests) = (lone + 1, digests + trail.digests.len());
                lone > MAX_LONE_TRAILS || digests > MAX_LONE_DIGESTS
            } else {
                mirrored += 1;
                mirrored > MAX_MIRRORED_TRAILS
            }
        };
        let old = self.newest_first().filter(&mut is_too_old);
        let old = Vec::from_iter(
            old.map(|it| WriteNumber { generation: it.generation, count: it.last() }),
        );
        let spared = self.spared(tip);
        for last in old.into_iter().filter(|it| !spared.contains(&it.generation)) {
            // That pin also shows how far the generation went.
            self.are_memos_pins_due |= self.tell(last).is_some();
            self.remove(store, last.generation);
        }
        if let Some(trail) = self.all.get(&generation) {
            store.log_lazily(Record::Note { key: key(generation), bytes: notes::encode(trail) });
        }
    }

    /// Its numbers have been given up, or the history has forgotten it.
    pub(super) fn unpin(&mut self, store: &mut Store, generation: GenerationId) {
        self.for_memo.forget(store, generation);
        self.for_peer.forget(store, generation);
        let key = numbered_key(generation);
        if !store.contents().note(key).is_empty() {
            store.log_lazily(Record::Note { key, bytes: Default::default() });
        }
    }

    pub(super) fn remove(&mut self, store: &mut Store, generation: GenerationId) {
        self.unsaved.remove(&generation);
        self.all.remove(&generation);
        self.pin_what_has_left(generation);
        if !store.contents().note(key(generation)).is_empty() {
            store.log_lazily(Record::Note { key: key(generation), bytes: Default::default() });
        }
    }

    /// Pins the mirrored writes that the memo may name, and that their trail no longer has.
    fn pin_what_has_left(&mut self, generation: GenerationId) {
        let first = self.get(generation).map_or(u64::MAX, |trail| trail.first);
        for (write, digest) in self.named.take_before(WriteNumber { generation, count: first }) {
            self.for_memo.add(write, digest);
            (self.has_changed, self.are_memos_pins_due) = (true, true);
        }
    }

    pub(super) fn flush(&mut self, store: &mut Store, history: &History) {
        if !self.has_changed {
            return;
        }
        let mut unsaved = std::mem::take(&mut self.unsaved);
        unsaved.keys().for_each(|&generation| self.pin_what_has_left(generation));
        self.has_changed = false;
        if std::mem::take(&mut self.are_memos_pins_due) {
            self.for_memo.flush(store, history);
        }
        self.for_peer.flush(store, history);
        if self.is_linked == store.contents().note(LINKED).is_empty() {
            let bytes = if self.is_linked { notes::encode(&true) } else { Default::default() };
            store.log_lazily(Record::Note { key: LINKED, bytes });
        }
        while let Some((generation, bytes)) = unsaved.pop_first() {
            let key = key(generation);
            let is_long = store.contents().note(key).len() > 2 * MAX_DIGESTS * size_of::<Digest>();
            store.log_lazily(match is_long {
                true => Record::Note { key, bytes: notes::encode(&self.all[&generation]) },
                false => Record::Append { key, bytes: bytes.into() },
            });
        }
        self.unsaved = unsaved;
    }
}
