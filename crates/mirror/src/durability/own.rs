//! The saves that the driver's file is likeliest to hold, by their hashes.
//!
//! A memo's disk can be out for so long that no data disk has a digest of the writes which it still names.
//! The store keeps these hashes, so that a start can tell that memo from one of another life.

use std::collections::VecDeque;

use bytes::Bytes;

use crate::api::SaveId;

/// The last that is durable, and the first after it.
const FIRST: usize = 8;
/// One of the latest is the next to become durable.
const MOST: usize = FIRST + 64;

type Hash = [u8; 4];

fn hash(save: &[u8]) -> Hash {
    twinvol_store::checksum(0, save).to_le_bytes()
}

#[derive(Default)]
pub(crate) struct OwnSaves(VecDeque<(SaveId, Hash)>);

impl OwnSaves {
    pub(crate) fn add(&mut self, id: SaveId, save: &[u8]) {
        if self.0.len() == MOST {
            self.0.remove(FIRST);
        }
        self.0.push_back((id, hash(save)));
    }

    pub(crate) fn saved(&mut self, id: SaveId) {
        self.0.retain(|it| it.0 >= id);
    }

    pub(crate) fn to_note(&self) -> Bytes {
        self.0.iter().take(FIRST).flat_map(|it| it.1).collect()
    }

    pub(crate) fn is_in_note(note: &[u8], save: &[u8]) -> bool {
        note.as_chunks().0.contains(&hash(save))
    }
}
