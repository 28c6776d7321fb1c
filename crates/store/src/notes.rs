//! The owner's own state, which means nothing to the store. One kind is [the store's](crate::unmoved).

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::NoteKey;

/// The store's own kind of note, which lists the blocks that could not be moved.
pub(crate) const NOTES: u8 = u8::MAX;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Notes(BTreeMap<NoteKey, Vec<u8>>);

impl Notes {
    pub(crate) fn get(&self, key: NoteKey) -> &[u8] {
        self.0.get(&key).map_or(&[], Vec::as_slice)
    }

    pub(crate) fn of_kind(&self, kind: u8) -> impl Iterator<Item = &[u8]> {
        let keys = NoteKey(kind, 0)..=NoteKey(kind, u64::MAX);
        self.0.range(keys).map(|(_, bytes)| bytes.as_slice())
    }

    #[cfg(test)]
    pub(crate) fn of_the_owner(&self) -> Notes {
        let all = self.0.range(..NoteKey(NOTES, 0));
        Notes(all.map(|(key, bytes)| (*key, bytes.clone())).collect())
    }

    pub(crate) fn put(&mut self, key: NoteKey, bytes: &[u8]) {
        match bytes {
            [] => self.0.remove(&key),
            _ => self.0.insert(key, bytes.to_vec()),
        };
    }

    pub(crate) fn append(&mut self, key: NoteKey, bytes: &[u8]) {
        self.0.entry(key).or_default().extend_from_slice(bytes);
    }
}
