//! The demo's SQLite database. A file system would need root, so its file lies bare on the volume.

use std::fs;
use std::io::{Seek, Write};
use std::path::Path;
use std::process::Command;

use anyhow::{Result, ensure};
use twinvol_nbd_client::{Client, Uri};
use twinvol_recover::case::{Folder, Origin};
use twinvol_recover::{Database, Isolation, Progress, Request, Scratch, Versions};

use super::depot::PATIENCE;

/// Between the ledger and the cameras' first block.
const OFFSET: u64 = 1 << 20;
const MOST_BYTES: u32 = 64 << 10;
const FILE: &str = "sales.db";

pub(super) fn is_installed() -> bool {
    Command::new("sqlite3").arg("-version").output().is_ok()
}

fn fetch(version: &Uri, file: &Path) -> Result<()> {
    let bytes = Client::connect(version, PATIENCE)?.read(OFFSET, MOST_BYTES)?;
    // SQLite's header says where the file ends. Before the first statement there is none.
    Ok(fs::write(file, if bytes[0] == 0 { &[][..] } else { &bytes })?)
}

/// Runs the statements, writes the file back if they changed it, and returns what they printed.
pub(super) fn run(volume: &Uri, sql: &str) -> Result<String> {
    let (folder, mut script) = (tempfile::tempdir()?, tempfile::tempfile()?);
    let file = folder.path().join(FILE);
    fetch(volume, &file)?;
    let before = fs::read(&file)?;
    script.write_all(sql.as_bytes())?;
    script.rewind()?;
    let mut sqlite = Command::new("sqlite3");
    let output = sqlite.args(["-init", "/dev/null"]).arg(&file).stdin(script).output()?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr).trim());
    let after = fs::read(&file)?;
    if after != before {
        Client::connect(volume, PATIENCE)?.write(OFFSET, &after)?;
    }
    Ok(String::from_utf8(output.stdout)?.trim().to_owned())
}

/// What `twinvol recover` does once it has mounted the three versions. Returns the summary.
pub(super) fn recover(versions: [&Uri; 3], origin: Origin, case: &Path) -> Result<String> {
    let scratch = Scratch::new()?;
    let folder = |name, at: usize| {
        let folder = scratch.folder(name)?;
        fetch(versions[at], &folder.join(FILE)).map(|()| folder)
    };
    let [base, loser, winner] = [folder("base", 0)?, folder("loser", 1)?, folder("winner", 2)?];
    let request = Request {
        database: &Database::Sqlite(FILE.into()),
        versions: Versions {
            base: Some(&base),
            loser: &loser,
            winner: &winner,
            share_inodes: false,
            check: &|| Ok(()),
        },
        origin,
        isolation: Isolation::UserOnly,
        scratch: &scratch,
        progress: &Progress::default(),
    };
    Ok(twinvol_recover::recover(request, Folder::new(case)?)?.1)
}
