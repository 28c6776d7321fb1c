//! One bad stretch in a node's files, which from store format 8 on costs only the data in it.

use twinvol_mirror::Node;
use twinvol_store::disk::{File, Op};
use twinvol_store::{BLOCK_BYTES, FORMAT};

use super::World;
use crate::Side;

impl World {
    /// What each of `side`'s files takes, in the order of [`File::ALL`].
    pub fn file_blocks(&self, side: Side) -> [usize; File::ALL.len()] {
        File::ALL.map(|file| self.machines[side].disk.pages_of(file))
    }

    /// The places in `side`'s log that hold clients' data, or did until they were freed.
    pub fn data_in_log(&self, side: Side) -> usize {
        let pages = self.machines[side].disk.synced_pages();
        pages.iter().filter(|(file, _, block)| *file == File::Log && block.is_some()).count()
    }

    /// Ruins so many pages from `percent` of the way through a file, by its index in [`File::ALL`]. They then give
    /// errors, or else this byte. A node that is not at rest loses its power first. Returns whether it did.
    ///
    /// A disk gets one stretch in its life, and none while it refuses the journal's writes.
    pub fn ruin_stretch(
        &mut self,
        side: Side,
        file: usize,
        percent: usize,
        pages: usize,
        filling: Option<u8>,
    ) -> bool {
        let (file, disk) = (File::ALL[file], &self.machines[side].disk);
        let has_twins = self.node(side).is_some_and(|it| it.status().store_format == FORMAT);
        if !has_twins || disk.has_had_stretch || disk.has_refused {
            return false;
        }
        let first = disk.length_of(file) * percent / 100;
        let (pages, is_at_rest) =
            (first..first + pages, self.node(side).is_some_and(Node::is_at_rest));
        self.trace(format_args!("{side}'s pages {pages:?} of {file:?} are ruined: {filling:?}"));
        self.coverage.count("stretch", &format!("{file:?}"));
        let mut held = Vec::new();
        for (_, op, _) in self.machines[side].outstanding.values() {
            if let Op::WriteDurably { file: written, offset, parts } = op {
                let placed =
                    (usize::try_from(*offset).expect("it is small") / BLOCK_BYTES..).zip(parts);
                held.extend(
                    placed
                        .filter(|it| *written == file && pages.contains(&it.0))
                        .map(|it| it.1.clone()),
                );
            }
        }
        if !is_at_rest {
            self.lose_power(side);
        }
        held.extend(self.machines[side].disk.ruin(file, pages, filling));
        for page in held {
            match is_at_rest {
                true => self.oracle.page_damaged(side, &page),
                false => self.oracle.page_at_risk(side, &page),
            }
        }
        true
    }
}
