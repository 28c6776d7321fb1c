//! Reserving and punching in short pieces. `fallocate` locks the file, so each commit waits for it.

use std::fs::File;
use std::io;
use std::time::Duration;

use rustix::fs::{FallocateFlags, fallocate};

/// Each takes well under a millisecond. In memory, every page has to be found or freed.
const IN_MEMORY_BYTES: usize = 256 << 10;
const PUNCH_BYTES: usize = 4 << 20;
/// A thread that asks for the lock again at once gets it before those that it has just woken.
const PAUSE: Duration = Duration::from_micros(20);

pub(crate) fn is_in_memory(file: &File) -> bool {
    rustix::fs::fstatfs(file).is_ok_and(|it| it.f_type == nix::libc::TMPFS_MAGIC)
}

/// After an error, the first part of the range may be done.
pub(super) fn allocate(
    file: &File,
    mode: FallocateFlags,
    offset: u64,
    bytes: u64,
) -> io::Result<()> {
    let piece = match is_in_memory(file) {
        true => IN_MEMORY_BYTES,
        false if mode.contains(FallocateFlags::PUNCH_HOLE) => PUNCH_BYTES,
        false => usize::MAX,
    };
    for done in (0..bytes).step_by(piece) {
        if done > 0 {
            std::thread::sleep(PAUSE);
        }
        fallocate(file, mode, offset + done, (bytes - done).min(piece as u64))?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::FileExt;

    use super::*;

    #[test]
    fn a_punch_in_pieces_covers_its_range_and_no_more() {
        let (file, hole) = (tempfile::tempfile().unwrap(), 2 * PUNCH_BYTES + 4096);
        let mut bytes = vec![1; hole + 8192];
        file.write_all_at(&bytes, 0).unwrap();
        let mode = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        allocate(&file, mode, 4096, hole as u64).unwrap();
        file.read_exact_at(&mut bytes, 0).unwrap();
        assert!(bytes == [vec![1; 4096], vec![0; hole], vec![1; 4096]].concat());
    }
}
