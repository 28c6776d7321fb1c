//! Which snapshot a file is the backup of. A raw image has no header to say so, and `qemu-img commit`
//! outdates a qcow2 image's. So `export` marks the files that it writes, and the chains that it has compared.

use std::fs::{File, Metadata};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use rustix::fs::{XattrFlags, fgetxattr, fsetxattr, getxattr, setxattr};
use twinvol_mirror::CopyId;

const ATTRIBUTE: &str = "user.twinvol.snapshot";
const COMPARED: &str = "user.twinvol.compared";

/// Any write to the file outdates it.
fn mark_of(file: &File, snapshot: CopyId) -> io::Result<Vec<u8>> {
    let it = file.metadata()?;
    Ok(format!("{snapshot} {} {}.{}", it.ino(), it.mtime(), it.mtime_nsec()).into())
}

pub(super) fn set(file: &File, snapshot: CopyId) -> io::Result<()> {
    Ok(fsetxattr(file, ATTRIBUTE, &mark_of(file, snapshot)?, XattrFlags::empty())?)
}

/// Whether it is just as `export` has left that snapshot's backup. `None` if it has no mark, as after a pipe.
pub(super) fn shows(file: &File, snapshot: Option<CopyId>) -> Option<bool> {
    let mut found = [0; 128];
    let length = fgetxattr(file, ATTRIBUTE, &mut found[..]).ok()?;
    Some(snapshot.is_some_and(|it| mark_of(file, it).is_ok_and(|it| it == found[..length])))
}

/// The state of a file and of all under it. Any write to one of them changes it.
#[derive(Clone, Copy, Default)]
pub(super) struct ChainState([u8; 32]);

impl ChainState {
    pub(super) fn with_top(self, it: &Metadata) -> ChainState {
        let own = format!("{} {} {}.{}", it.ino(), it.len(), it.mtime(), it.mtime_nsec());
        ChainState(blake3::keyed_hash(&self.0, own.as_bytes()).into())
    }

    fn mark(self, snapshot: CopyId) -> Vec<u8> {
        format!("{snapshot} {}", blake3::Hash::from(self.0)).into()
    }

    /// In this state, the chain that ends in `top` was found to restore that snapshot.
    pub(super) fn set_compared(self, top: &Path, snapshot: CopyId) -> io::Result<()> {
        Ok(setxattr(top, COMPARED, &self.mark(snapshot), XattrFlags::empty())?)
    }

    pub(super) fn was_compared(self, top: &Path, snapshot: CopyId) -> bool {
        let mut found = [0; 128];
        getxattr(top, COMPARED, &mut found[..]).is_ok_and(|it| found[..it] == self.mark(snapshot))
    }
}
