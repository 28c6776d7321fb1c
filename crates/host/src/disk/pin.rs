//! Keeping `e4defrag` away from the files whose overwrites are made durable by a sync of their data alone.
//!
//! After ext4 has moved a file's blocks, such a sync does not wait for the journal's record of the move. A
//! power loss then gives the file its old blocks back. `e4defrag` skips a file that has an `fcntl` lock,
//! and does not see one of `flock`. It looks only once, just after it has opened the file for writing.

use std::fs::File;
use std::os::fd::AsRawFd;
use std::path::Path;
use std::time::{Duration, Instant};

use nix::errno::Errno;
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

/// Pins a file that this process does not have open for writing, and waits until no other has either. The pin
/// lasts as long as what is returned. That is `None` if nothing can move the file's blocks, or nothing shows it.
pub(crate) fn pin_when_unmoved(path: &Path, until: Instant) -> Result<Option<File>, StillOpen> {
    let is_on_ext4 =
        |file: &File| rustix::fs::fstatfs(file).is_ok_and(|it| it.f_type == EXT4_MAGIC);
    let Some(file) = File::open(path).ok().filter(is_on_ext4) else { return Ok(None) };
    pin(&file);
    let mut tell_at = Some(Instant::now() + Duration::from_secs(1));
    while is_open_for_writing(&file) {
        if Instant::now() >= until {
            return Err(StillOpen);
        } else if tell_at.take_if(|at| Instant::now() >= *at).is_some() {
            log!("another process has {} open for writing; waiting", path.display());
        }
        std::thread::sleep(Duration::from_millis(20));
    }
    Ok(Some(file))
}

pub(crate) struct StillOpen;

const EXT4_MAGIC: rustix::fs::FsWord = 0xef53;
const F_SETSIG: libc::c_int = 10;

/// The kernel refuses a lease for reading just then.
#[allow(unsafe_code)]
fn is_open_for_writing(file: &File) -> bool {
    let call = |command, argument: libc::c_int| {
        // SAFETY: none of these commands is given any memory.
        Errno::result(unsafe { libc::fcntl(file.as_raw_fd(), command, argument) })
    };
    // A program that opens the file during the lease raises a signal here, and the usual one would be fatal.
    let leased = call(F_SETSIG, libc::SIGURG).and_then(|_| call(libc::F_SETLEASE, libc::F_RDLCK));
    let _or_it_ends_with_the_descriptor =
        leased.and_then(|_| call(libc::F_SETLEASE, libc::F_UNLCK));
    leased == Err(Errno::EAGAIN)
}
