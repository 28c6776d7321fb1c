//! A generation's *trail*: a digest for each of its last writes, chained through all that came before.
//!
//! A machine that is restored with its memory goes on in the generation that it was in, and gives
//! other writes the same numbers. Only their digests tell the two lives apart. `reuse` compares them.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};
use twinvol_store::{Contents, NoteKey, OpenError, Record, Store};

use super::notes::{self, TRAILS};
use crate::change::chained;
use crate::history::{GenerationId, Stamp, Tip};

/// In one trail. That is more than a cut can leave in doubt.
pub(crate) const MAX_DIGESTS: usize = 4096;
/// In one trail. The peer keeps only the highest number that it has heard.
const MAX_TOLD: usize = 64;
/// The latest trails are kept, as far as a hello has room for them.
const MAX_LONE_TRAILS: usize = 64;
const MAX_LONE_DIGESTS: usize = 2 * MAX_DIGESTS;
const MAX_MIRRORED_TRAILS: usize = 8;
pub(crate) const MAX_TRAILS: usize = MAX_LONE_TRAILS + MAX_MIRRORED_TRAILS;

pub(crate) type Digest = [u8; 4];

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Trail {
    pub(crate) generation: GenerationId,
    pub(crate) is_lone: bool,
    /// The count of the write that the first digest is of.
    pub(crate) first: u64,
    pub(crate) digests: VecDeque<Digest>,
    /// The highest numbers that the peer has been told of, however far the trail has moved since.
    pub(crate) told: BTreeMap<u64, Digest>,
}

impl Trail {
    pub(crate) fn is_sound(&self) -> bool {
        Tip::from_iter([Stamp { generation: self.generation, count: self.first }]).is_sound()
            && (1..=MAX_DIGESTS).contains(&self.digests.len())
            && self.told.len() <= MAX_TOLD
    }

    pub(super) fn last(&self) -> u64 {
        self.first + self.digests.len() as u64 - 1
    }

    pub(super) fn digest(&self, count: u64) -> Option<Digest> {
        self.digests.get(usize::try_from(count.checked_sub(self.first)?).ok()?).copied()
    }

    /// Whether the two are of the same writes, up to `count`. `None` if they do not show that.
    pub(super) fn agrees(&self, other: &Trail, count: u64) -> Option<bool> {
        let shared = count.min(self.last()).min(other.last());
        let are_equal = self.digest(shared)? == other.digest(shared)?;
        (!are_equal || shared == count).then_some(are_equal)
    }

    /// Whether this trail's node has told its peer of such a write. `None` if it cannot say.
    pub(super) fn has_told(&self, count: u64, digest: Digest) -> Option<bool> {
        let is_complete = self.told.len() < MAX_TOLD || self.told.range(..=count).next().is_some();
        (count < self.first && is_complete).then(|| self.told.get(&count) == Some(&digest))
    }

    /// Without the digests before `count`, but never without its last.
    pub(super) fn since(&self, count: u64) -> Trail {
        let first = count.clamp(self.first, self.last());
        let digests = (first..=self.last()).filter_map(|count| self.digest(count)).collect();
        Trail { first, digests, told: self.told.clone(), ..*self }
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
#[derive(Default)]
pub(super) struct Trails {
    all: BTreeMap<GenerationId, Trail>,
    /// What the notes lack. It goes into the commit that holds those writes.
    unsaved: BTreeMap<GenerationId, Vec<u8>>,
    /// The lowest told number that a note lacks. That can wait while the note has its digest anyway.
    unsaved_told: BTreeMap<GenerationId, u64>,
}

fn key(generation: GenerationId) -> NoteKey {
    NoteKey(TRAILS, generation.random)
}

impl Trails {
    pub(super) fn load(contents: &Contents) -> Result<Trails, OpenError> {
        let load = |bytes| {
            let (mut trail, rest) = postcard::take_from_bytes::<Trail>(bytes).ok()?;
            trail.is_sound().then_some(())?;
            rest.as_chunks().0.iter().for_each(|&digest| trail.push(digest));
            Some((trail.generation, trail))
        };
        let all = contents.notes(TRAILS).map(load).collect::<Option<_>>().ok_or(notes::DAMAGED)?;
        Ok(Trails { all, ..Trails::default() })
    }

    pub(super) fn get(&self, generation: GenerationId) -> Option<&Trail> {
        self.all.get(&generation)
    }

    pub(super) fn newest_first(&self) -> impl Iterator<Item = &Trail> {
        self.all.values().rev()
    }

    /// A change with that hash has just been numbered as `write`.
    pub(super) fn extend(&mut self, store: &mut Store, write: Stamp, is_lone: bool, hash: u32) {
        let Stamp { generation, count } = write;
        if count == 1 {
            let (digests, told) = ([hash.to_le_bytes()].into(), BTreeMap::new());
            return self.insert(store, Trail { generation, is_lone, first: 1, digests, told });
        }
        let Some(trail) = self.all.get_mut(&generation).filter(|it| it.last() + 1 == count) else {
            return;
        };
        let before = trail.digests.back().expect("no trail is empty");
        let digest = chained(u32::from_le_bytes(*before), hash).to_le_bytes();
        trail.push(digest);
        self.unsaved.entry(generation).or_default().extend(digest);
    }

    /// The peer is about to hear of `write`. Returns its digest, if it is a lone one.
    pub(super) fn tell(&mut self, write: Stamp) -> Option<Digest> {
        let Stamp { generation, count } = write;
        let trail = self.all.get_mut(&generation).filter(|it| it.is_lone)?;
        let digest = trail.digest(count)?;
        trail.told.insert(count, digest);
        if trail.told.len() > MAX_TOLD {
            trail.told.pop_first();
        }
        let lowest = self.unsaved_told.entry(generation).or_insert(count);
        *lowest = count.min(*lowest);
        Some(digest)
    }

    pub(super) fn insert(&mut self, store: &mut Store, trail: Trail) {
        let generation = trail.generation;
        self.unsaved.remove(&generation);
        self.unsaved_told.remove(&generation);
        self.all.insert(generation, trail);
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
        let old = self.newest_first().filter(&mut is_too_old).map(|it| it.generation);
        Vec::from_iter(old).into_iter().for_each(|it| self.remove(store, it));
        if let Some(trail) = self.all.get(&generation) {
            store.log_lazily(Record::Note { key: key(generation), bytes: notes::encode(trail) });
        }
    }

    pub(super) fn remove(&mut self, store: &mut Store, generation: GenerationId) {
        self.unsaved.remove(&generation);
        self.unsaved_told.remove(&generation);
        self.all.remove(&generation);
        if !store.contents().note(key(generation)).is_empty() {
            store.log_lazily(Record::Note { key: key(generation), bytes: Default::default() });
        }
    }

    pub(super) fn flush(&mut self, store: &mut Store) {
        while let Some((generation, bytes)) = self.unsaved.pop_first() {
            let key = key(generation);
            let is_long = store.contents().note(key).len() > 2 * MAX_DIGESTS * size_of::<Digest>();
            let trail = &self.all[&generation];
            let is_due = self.unsaved_told.get(&generation).is_some_and(|&it| it < trail.first);
            store.log_lazily(match is_long || is_due {
                true => {
                    self.unsaved_told.remove(&generation);
                    Record::Note { key, bytes: notes::encode(trail) }
                }
                false => Record::Append { key, bytes: bytes.into() },
            });
        }
    }
}
