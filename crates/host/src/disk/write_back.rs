//! Sending a file's changed pages to the device, with no flush and no metadata.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;

use nix::libc;

/// It does not wait, and leaves any error for the next sync to report.
pub(crate) fn begin(file: &File) {
    let _ = call(file, libc::SYNC_FILE_RANGE_WRITE);
}

/// An error is reported here, and then by no sync.
pub(super) fn finish(file: &File) -> io::Result<()> {
    let waits = libc::SYNC_FILE_RANGE_WAIT_BEFORE | libc::SYNC_FILE_RANGE_WAIT_AFTER;
    call(file, libc::SYNC_FILE_RANGE_WRITE | waits)
}

#[allow(unsafe_code)]
fn call(file: &File, flags: libc::c_uint) -> io::Result<()> {
    // SAFETY: it is given no memory.
    let result = unsafe { libc::sync_file_range(file.as_raw_fd(), 0, 0, flags) };
    Ok(nix::errno::Errno::result(result).map(drop)?)
}
