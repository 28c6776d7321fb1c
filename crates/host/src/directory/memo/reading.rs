//! Reading the memo's file, so that a bad sector costs only its own page.

use std::fs::{self, File, OpenOptions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::Path;

use rustix::fs::{Advice, fadvise};
use twinvol_memo_file::{FILE_BYTES, Found, PAGE_BYTES, Reading};
use twinvol_mirror::Node;

use super::stamp::Stamp;
use super::times::{exact_time_of, is_after};
use crate::disk::changed_at;

/// Empty if there is no file.
pub(super) fn read(path: &Path) -> io::Result<Reading> {
    match fs::read(path) {
        Ok(bytes) => Ok(Reading { bytes, unreadable: Vec::new() }),
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Reading::default()),
        Err(_) => {
            let file = File::open(path)?;
            // Or the kernel reads a page together with its neighbours, and fails them together.
            for advice in [Advice::DontNeed, Advice::Random] {
                let _it_is_only_advice = fadvise(&file, 0, None, advice);
            }
            let length = usize::try_from(file.metadata()?.len()).unwrap_or(FILE_BYTES);
            Reading::by_pages(length.min(FILE_BYTES), |page, at| file.read_exact_at(page, at))
        }
    }
}

/// Whether a later save than the one that was found may lie in a page that could not be read.
pub(super) fn may_lack_last_save(path: &Path, reading: &Reading) -> bool {
    let sequence = Found::in_file(&reading.bytes).newest().map(|it| it.sequence);
    let vouches = |(stamp, sequence): (Stamp, u64)| {
        let is_exact = !stamp.may_be_behind || !reading.may_hide_both_twins();
        stamp.is_untouched && stamp.is_by(sequence) && is_exact
    };
    reading.may_hide_a_later_save() && !Stamp::beside(path).zip(sequence).is_some_and(vouches)
}

/// Marks the memo with that sequence if the stamp shows that it may not be the last. A file that was
/// changed after that save needs no mark, since it counts as a backup.
pub(super) fn marked_if_old(path: &Path, sequence: u64, memo: Vec<u8>) -> Vec<u8> {
    // A save gives no time just after the clock has been set back, when the floor is out of date.
    let is_old = |it: Stamp| {
        it.is_beyond(sequence) || (it.is_below_floor && exact_time_of(sequence).is_some())
    };
    let is_backup = path.metadata().is_ok_and(|it| is_after(changed_at(&it), sequence));
    if Stamp::beside(path).is_some_and(is_old) && !is_backup { Node::old_memo(&memo) } else { memo }
}

/// A write of a part of a page would have to read the rest. One of all of it has the disk replace the sector.
pub(super) fn replace_bad_sectors(path: &Path, reading: &Reading) -> io::Result<()> {
    let file = OpenOptions::new().write(true).open(path)?;
    reading.unreadable.iter().try_for_each(|&at| file.write_all_at(&[0; PAGE_BYTES], at as u64))?;
    file.sync_data()
}
