//! Which changed blocks only the peer's clients have written, for the run after this one. See `writes::late`.
//!
//! The note names the volume's newest generations, and counts only while it has no others. No generation
//! continues after a start, so all their writes were made by the run that kept the note.

use std::ops::Range;

use twinvol_history::GenerationId;
use twinvol_store::BlockSet;

use super::notes::{self, FOR_PEER};
use super::state::Versions;

/// The rest are forgotten, and a late write may then fail there without need.
const MOST_RANGES: usize = 64;

type Note = (Vec<GenerationId>, Vec<Range<u32>>);

impl Versions {
    fn newest_generations(&self) -> Vec<GenerationId> {
        self.tip().write_numbers().map(|it| it.generation).collect()
    }

    /// Due after each write, in its commit.
    pub(crate) fn note_written_for_peer(&mut self, blocks: &BlockSet) {
        if blocks.is_empty() || self.changed().is_empty() {
            if !self.contents().note(FOR_PEER).is_empty() {
                notes::remove(self.log.store_mut(), FOR_PEER);
            }
            return;
        }
        let note: Note = (self.newest_generations(), blocks.ranges().take(MOST_RANGES).collect());
        if self.contents().note(FOR_PEER) != notes::encode(&note) {
            notes::save(self.log.store_mut(), FOR_PEER, &note);
        }
    }

    pub(crate) fn written_for_peer(&self) -> BlockSet {
        let (generations, ranges): Note =
            notes::load_or_default(self.contents(), FOR_PEER).unwrap_or_default();
        let mut blocks = BlockSet::new();
        if self.newest_generations().iter().all(|it| generations.contains(it)) {
            ranges.into_iter().for_each(|range| blocks.insert_range(range));
        }
        blocks
    }
}
