//! A temporary folder that goes, with whatever is mounted in it, however this process ends.

use std::fs::{self, File};
use std::os::unix::fs::{PermissionsExt, chown};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result};

use crate::sandbox;

/// Its input ends when this process does, even by SIGKILL.
const JANITOR: &str = r#"trap '' HUP INT TERM; read -r _
for it in "$0"/*/; do umount --lazy --no-canonicalize "${it%/}"; done
rm -rf --one-file-system "$0""#;

pub struct Scratch {
    path: PathBuf,
    janitor: Child,
}

impl Scratch {
    /// In `$TMPDIR` or `/var/tmp`, since `/tmp` may be memory. A `$TMPDIR` that is closed to the sandbox is passed over.
    pub fn new() -> Result<Scratch> {
        let parent = std::env::var_os("TMPDIR").filter(|it| !it.is_empty()).map(PathBuf::from);
        let parent = parent.filter(|it| !is_closed(it)).unwrap_or("/var/tmp".into());
        let make = || {
            let mut builder = tempfile::Builder::new();
            builder.prefix("twinvol-recover-").permissions(fs::Permissions::from_mode(0o700));
            builder.tempdir_in(fs::canonicalize(&parent)?)
        };
        let dir =
            make().with_context(|| format!("cannot make a folder in {}", parent.display()))?;
        chown(dir.path(), None, sandbox::user())?;
        fs::set_permissions(dir.path(), fs::Permissions::from_mode(0o710))?;
        let mut janitor = Command::new("sh");
        janitor.args(["-c", JANITOR]).arg(dir.path()).current_dir("/").process_group(0);
        janitor.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null());
        Ok(Scratch { janitor: janitor.spawn().context("cannot run sh")?, path: dir.keep() })
    }

    /// An empty folder for one version, which may be mounted on.
    pub fn folder(&self, name: &str) -> Result<PathBuf> {
        let path = self.path.join(name);
        fs::create_dir(&path)?;
        Ok(path)
    }

    pub(crate) fn path(&self) -> &Path {
        &self.path
    }

    pub(crate) fn file(&self) -> Result<File> {
        tempfile::tempfile_in(&self.path).context(ADVICE)
    }
}

fn is_closed(folder: &Path) -> bool {
    let is_private = |it: &Path| it.metadata().is_ok_and(|it| it.permissions().mode() & 1 == 0);
    sandbox::user().is_some()
        && folder.canonicalize().is_ok_and(|it| it.ancestors().any(is_private))
}

pub(crate) const ADVICE: &str =
    "cannot write a temporary file; set TMPDIR to a folder with more room, which others may enter";

impl Drop for Scratch {
    fn drop(&mut self) {
        let _waiting_closes_its_input = self.janitor.wait();
    }
}
