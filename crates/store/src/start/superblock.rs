//! Choosing between the superblocks, when the third is later than the two neighbours.
//!
//! One dropped write leaves both neighbours as they were. So does a restore of all files but the twins. The
//! main files tell which it was: only in the first case do they have all that the third copy names.

use super::tail;
use crate::disk::Disk;
use crate::entry::TWIN_SUPERBLOCK;
use crate::format::{Superblock, TWIN_COPY, UNTWINNED_VERSION};
use crate::log::dump;
use crate::opening::{self, OpenError, hashes_in, lacks_twins, read_checkpoint, read_copy};

/// The newest that leads to a whole store, which copy that is, and whether another is damaged.
pub(super) fn read(disk: &mut dyn Disk) -> Result<(Superblock, u32, bool), OpenError> {
    let (found, copy, any_damaged) = opening::read_superblock(disk)?;
    let is_later = |it: &Superblock| {
        it.has_twins() && it.store_id == found.store_id && it.revision > found.revision
    };
    // The neighbours then lead to the same store, so the start after such a crash need not pay for the check.
    let only_vouches = |it: &Superblock| {
        let named = |it: &Superblock| (it.checkpoint.number, it.checkpoint.bytes, it.first_boot);
        it.goes_with(&found) && found.has_twins() && named(it) == named(&found)
    };
    let third = read_copy(disk, TWIN_SUPERBLOCK).ok().flatten().filter(is_later);
    Ok(match third.filter(|it| !only_vouches(it) && is_borne_out(disk, it) == Some(true)) {
        Some(third) => {
            let is_damage = any_damaged || !third.goes_with(&found);
            (third, TWIN_COPY, is_damage)
        }
        None => (found, copy, any_damaged),
    })
}

/// Whether the main files alone have its checkpoint, and the log that it vouches for.
fn is_borne_out(disk: &mut dyn Disk, third: &Superblock) -> Option<bool> {
    let file = third.checkpoint.file();
    let [main, twin] = [file, file.twin()?].map(|it| hashes_in(disk, third, it, &mut Vec::new()));
    // A backup that has run on may have made another checkpoint with the same number.
    if lacks_twins(disk, third).ok()? || main? != twin? {
        return Some(false);
    }
    let (mut alone, mut contents) =
        (Superblock { version: UNTWINNED_VERSION, ..third.clone() }, None);
    read_checkpoint(disk, &mut alone, &mut Vec::new(), |it| dump::load(&mut contents, it)).ok()?;
    let through = third.checkpoint.through;
    let log = tail::read_chain(disk, contents?.recent.zones.clone(), &alone, through);
    Some(log.last().map_or(through, |it| it.end).block >= third.synced)
}
