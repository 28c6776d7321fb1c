//! The failed reads and writes of an overlay.
//!
//! A file system or a database may pass over one, as PostgreSQL does in its log. But each goes
//! through nbdfuse, which prints a line for it. Those lines are kept in memory, since a full disk is one such failure.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::{Result, ensure};
use rustix::fs::{MemfdFlags, OFlags};

pub(super) struct Failures(File);

impl Failures {
    pub(super) fn new(overlay: &str) -> Result<Failures> {
        let file = File::from(rustix::fs::memfd_create(overlay, MemfdFlags::CLOEXEC)?);
        rustix::fs::fcntl_setfl(&file, OFlags::APPEND)?;
        Ok(Failures(file))
    }

    /// Those of an overlay that an earlier command made. `None` if its programs have ended.
    pub(super) fn find(overlay: &str) -> Option<Failures> {
        let name = format!("/memfd:{overlay} (deleted)");
        let mut outputs = fs::read_dir("/proc").ok()?.flatten().map(|it| it.path().join("fd/2"));
        let output = outputs.find(|it| it.read_link().is_ok_and(|it| it == Path::new(&name)))?;
        File::open(output).ok().map(Failures)
    }

    /// For nbdfuse's standard error.
    pub(super) fn sink(&self) -> Result<File> {
        Ok(self.0.try_clone()?)
    }

    /// Whatever the programs said as they started is no failure of a request.
    pub(super) fn forget(&self) -> Result<()> {
        Ok(self.0.set_len(0)?)
    }

    pub(super) fn text(&self) -> Result<String> {
        let mut start = [0; 4096];
        let bytes = self.0.read_at(&mut start, 0)?;
        Ok(String::from_utf8_lossy(&start[..bytes]).into_owned())
    }

    pub(super) fn check(&self) -> Result<()> {
        let text = self.text()?;
        ensure!(
            text.is_empty(),
            "a read or a write of this version failed ({}), so sales could be missed. If $TMPDIR or \
             /var/tmp is full, make room. If a block is unreadable, try again once the nodes are \
             linked, or on the other node, or salvage it with `twinvol export --salvage`",
            text.lines().next().unwrap_or_default()
        );
        Ok(())
    }
}
