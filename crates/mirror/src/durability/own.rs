//! The saves that the driver's file is likeliest to hold, by their hashes.
//!
//! A memo's disk can be out for so long that no data disk has a digest of the writes which it still names.
//! The store keeps these hashes, so that a start can tell that memo from one of another life.

use std::collections::VecDeque;

use bytes::Bytes;

use crate::api::SaveId;

/// The last that is durable, and the first after it. As many are kept from the last that is written.
const FIRST: usize = 8;
/// One of the latest is the next to be either.
const MOST: usize = 2 * FIRST + 64;

type Hash = [u8; 4];

fn hash(save: &[u8]) -> Hash {
    twinvol_store::checksum(0, save).to_le_bytes()
}

#[derive(Default)]
pub(crate) struct OwnSaves {
    saves: VecDeque<(SaveId, Hash)>,
    written: SaveId,
}

impl OwnSaves {
    pub(crate) fn add(&mut self, id: SaveId, save: &[u8]) {
        if self.saves.len() == MOST {
            let unlikely = (0..MOST).find(|&it| !self.is_likely(it));
            self.saves.remove(unlikely.unwrap_or(FIRST));
        }
        self.saves.push_back((id, hash(save)));
    }

    pub(crate) fn written(&mut self, id: SaveId) {
        self.written = self.written.max(id);
    }

    pub(crate) fn saved(&mut self, id: SaveId) {
        self.saves.retain(|it| it.0 >= id);
    }

    fn is_likely(&self, index: usize) -> bool {
        let SaveId(id) = self.saves[index].0;
        index < FIRST || (self.written.0..self.written.0 + FIRST as u64).contains(&id)
    }

    pub(crate) fn to_note(&self) -> Bytes {
        (0..self.saves.len())
            .filter(|&it| self.is_likely(it))
            .flat_map(|it| self.saves[it].1)
            .collect()
    }

    pub(crate) fn is_in_note(note: &[u8], save: &[u8]) -> bool {
        note.as_chunks().0.contains(&hash(save))
    }
}
