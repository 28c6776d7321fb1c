//! *Pins*: the digests of the writes that the memo or the peer may name, however far their
//! [trails](super::trails) have moved on. With them one life can always show that such a write is its own.
//!
//! The highest pin of a generation is a note of its own, and stays for as long as the history has that
//! generation. The others go into one of two lists. When that is full, the other is emptied and takes over.

use std::collections::BTreeMap;

use bytes::Bytes;
use twinvol_history::{GenerationId, History, WriteNumber};
use twinvol_memo::Digest;
use twinvol_store::{Contents, NoteKey, Record, Store};

use crate::notes;

/// Each hello names the last write of every trail again.
pub(super) const MAX_REPEATED: usize = 74;

type Pin = [u8; 8];

pub(super) struct Pins {
    /// The kind of the notes with the highest pins.
    highest: u8,
    lists: [NoteKey; 2],
    /// See [`Config::pins_in_list`](crate::Config::pins_in_list).
    in_list: usize,
    /// They need no commit of their own, since a trail has their digests until it changes.
    unsaved: Vec<(WriteNumber, Digest)>,
}

fn pin(write: WriteNumber, digest: Digest) -> Pin {
    (write.generation.random ^ write.count << 32 ^ u64::from(u32::from_le_bytes(digest)))
        .to_le_bytes()
}

impl Pins {
    pub(super) fn new(highest: u8, lists: [NoteKey; 2], in_list: usize) -> Pins {
        Pins { highest, lists, in_list, unsaved: Vec::new() }
    }

    fn key(&self, generation: GenerationId) -> NoteKey {
        NoteKey(self.highest, generation.random)
    }

    pub(super) fn highest(
        &self,
        contents: &Contents,
        generation: GenerationId,
    ) -> Option<(WriteNumber, Digest)> {
        let (count, digest) = notes::load(contents.note(self.key(generation))).ok()?;
        Some((WriteNumber { generation, count }, digest))
    }

    pub(super) fn has(&self, contents: &Contents, write: WriteNumber, digest: Digest) -> bool {
        let is_in = |&list| contents.note(list).as_chunks().0.contains(&pin(write, digest));
        self.highest(contents, write.generation) == Some((write, digest))
            || self.unsaved.contains(&(write, digest))
            || self.lists.iter().any(is_in)
    }

    pub(super) fn add(&mut self, write: WriteNumber, digest: Digest) {
        if !self.unsaved.iter().rev().take(MAX_REPEATED).any(|&it| it == (write, digest)) {
            self.unsaved.push((write, digest));
        }
    }

    pub(super) fn forget(&mut self, store: &mut Store, generation: GenerationId) {
        self.unsaved.retain(|(write, _)| write.generation != generation);
        let key = self.key(generation);
        if !store.contents().note(key).is_empty() {
            store.log_lazily(Record::Note { key, bytes: Bytes::new() });
        }
    }

    pub(super) fn flush(&mut self, store: &mut Store, history: &History) {
        // A trail may outlast its generation, and nothing would remove such a pin again.
        self.unsaved.retain(|(write, _)| history.get(write.generation).is_some());
        let (mut raised, mut lower) = (BTreeMap::new(), Vec::new());
        for new @ (write, _) in std::mem::take(&mut self.unsaved) {
            let old = raised.get(&write.generation).copied();
            let old = old.or_else(|| self.highest(store.contents(), write.generation));
            if old.is_none_or(|(it, _)| it.count < write.count) {
                raised.insert(write.generation, new);
                lower.extend(old);
            } else if old != Some(new) {
                lower.push(new);
            }
        }
        for (write, digest) in raised.into_values() {
            let bytes = notes::encode(&(write.count, digest));
            store.log_lazily(Record::Note { key: self.key(write.generation), bytes });
        }
        if !lower.is_empty() {
            self.append(
                store,
                lower.into_iter().flat_map(|(it, digest)| pin(it, digest)).collect(),
            );
        }
    }

    fn append(&self, store: &mut Store, bytes: Bytes) {
        let pins = |store: &Store, list| store.contents().note(list).len() / size_of::<Pin>();
        let is_open = |&list: &NoteKey| pins(store, list) < self.in_list;
        let [first, second] = self.lists;
        let [key, other] = if is_open(&first) { [first, second] } else { [second, first] };
        store.log_lazily(Record::Append { key, bytes });
        if pins(store, key) >= self.in_list {
            store.log_lazily(Record::Note { key: other, bytes: Bytes::new() });
        }
    }
}
