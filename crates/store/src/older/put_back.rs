//! Format 6 handed small commits out as they went to the disk. One is put back if the disk lacks it.
//!
//! ```text
//! handed out: | its slots | their data | its frame, without padding or parity |
//! ```
//!
//! It goes back only at the very end of the chain on which it was made. Its slots and its place in the
//! ring were free there, so the result is a disk on which its writes had finished.

use bytes::Bytes;

use super::recovery::Recovered;
use crate::disk::{Disk, File};
use crate::format::{self, CommitHead, RING_START};
use crate::{BLOCK_BYTES, OpenError, offset_of};

impl Recovered {
    /// Takes in those of these commits that come next in this store. Nothing is written yet.
    pub fn put_back(&mut self, disk: &mut dyn Disk, commits: &[Bytes]) -> Result<(), OpenError> {
        while let Some(blocks) = commits.iter().find_map(|it| self.blocks_if_next(it)) {
            let end = self.end;
            let is_new = |offset| blocks.iter().any(|it| offset_of(it.0) == offset);
            self.mends.retain(|it| !(it.file == File::Blocks && is_new(it.offset)));
            self.unwritten.push(blocks);
            self.replay_ring(&mut self.patch(disk)?.over(disk), None)?;
            self.contents.fold();
            if self.end == end {
                return Err(OpenError::Damaged("commit log"));
            }
        }
        Ok(())
    }

    fn blocks_if_next(&self, commit: &Bytes) -> Option<Vec<(u32, Bytes)>> {
        let (slots, rest) = postcard::take_from_bytes::<Vec<u32>>(commit).ok()?;
        let (data, frame) = rest.split_at_checked(slots.len() * BLOCK_BYTES)?;
        let (superblock, start) = (&self.superblock, self.end.block);
        let (head, body, _) = format::unframe::<CommitHead>(superblock.store_id, frame)?;
        let (frame, _) = format::frame_with_parity(superblock.store_id, &head, body);
        let ring = u64::from(superblock.ring_blocks);
        let end = start + (frame.len() / BLOCK_BYTES) as u64;
        let is_next = head.start == self.end
            && end <= superblock.checkpoint.through.block + ring
            && slots.iter().all(|&slot| slot >= superblock.first_slot());
        let places = (start..end).map(|it| RING_START + u32::try_from(it % ring).expect("it fits"));
        let blocks = data.chunks(BLOCK_BYTES).chain(frame.chunks(BLOCK_BYTES));
        is_next.then(|| {
            slots.into_iter().chain(places).zip(blocks.map(Bytes::copy_from_slice)).collect()
        })
    }
}
