//! Keeping `e4defrag` away from the files whose overwrites are made durable by a sync of their data alone.
//!
//! After ext4 has moved a file's blocks, such a sync does not wait for the journal's record of the move. A
//! power loss then gives the file its old blocks back. `e4defrag` skips a file that has an `fcntl` lock,
//! and does not see one of `flock`.

use std::fs::File;

use nix::fcntl::{FcntlArg, fcntl};
use nix::libc;

/// The file must be open for reading, and the lock lasts until it is closed. It is a shared one, so it
/// stops no backup. Only another program's exclusive lock can refuse it, and `e4defrag` heeds that too.
pub(crate) fn pin(file: &File) {
    #[expect(clippy::cast_possible_truncation, reason = "both constants are 0")]
    let (l_type, l_whence) = (libc::F_RDLCK as libc::c_short, libc::SEEK_SET as libc::c_short);
    let whole = libc::flock { l_type, l_whence, l_start: 0, l_len: 0, l_pid: 0 };
    let _some_file_systems_have_no_locks = fcntl(file, FcntlArg::F_OFD_SETLK(&whole));
}
