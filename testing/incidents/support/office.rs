//! A server with ext4 on the volume, recording sales in SQLite.

use std::collections::BTreeSet;
use std::ops::Range;
use std::path::{Path, PathBuf};

use twinvol_rig::nbd::Uri;
use twinvol_rig::{Output, run, tied_command};

use super::{FuseFile, Mount, text, tool};

pub(crate) struct Office {
    pub(crate) mount: Mount,
    // Declared last, so dropped last.
    pub(crate) volume: FuseFile,
}

impl Office {
    /// On the whole volume.
    pub(crate) fn open(uri: &Uri) -> Office {
        let volume = FuseFile::new(&[&uri.to_string()]);
        Office { mount: Mount::new(&volume.path()), volume }
    }

    pub(crate) fn open_part(uri: &Uri, partition: &Range<u64>) -> Office {
        let volume = FuseFile::new(&[&uri.to_string()]);
        Office { mount: Mount::part(&volume.path(), partition), volume }
    }

    /// On a new file system in these bytes of the volume.
    pub(crate) fn found(uri: &Uri, partition: &Range<u64>) -> Office {
        let volume = FuseFile::new(&[&uri.to_string()]);
        Office { mount: Mount::format_part(&volume.path(), partition), volume }
    }

    pub(crate) fn database(&self) -> PathBuf {
        self.mount.join("sales.db")
    }

    /// One durable transaction for each ticket.
    pub(crate) fn sell(&self, tickets: Range<u32>) -> Range<u32> {
        self.try_sell(tickets.clone()).ok();
        tickets
    }

    pub(crate) fn try_sell(&self, tickets: Range<u32>) -> Output {
        run(tied_command("sqlite3").arg("-bail").arg(self.database()).arg(selling(tickets)))
    }
}

pub(crate) fn selling(tickets: Range<u32>) -> String {
    let mut script = "PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL; \
                      CREATE TABLE IF NOT EXISTS sales (ticket INTEGER PRIMARY KEY, fare BLOB);"
        .to_owned();
    script.extend(tickets.map(|n| format!("INSERT INTO sales VALUES ({n}, randomblob(300));")));
    script
}

/// Takes an image, checks the file system and the database, and lists the sales.
pub(crate) fn sales_on(uri: &Uri, image: &Path) -> BTreeSet<u32> {
    tool("nbdcopy", &[&uri.to_string(), text(image)]);
    // The file system may have been in use when it was frozen, so its journal is replayed first.
    tool("e2fsck", &["-p", "-E", "journal_only", text(image)]);
    tool("e2fsck", &["-f", "-n", text(image)]);
    sales_in(&Mount::new(image).join("sales.db"))
}

pub(crate) fn sales_in(database: &Path) -> BTreeSet<u32> {
    let database = format!("file:{}", text(database));
    assert_eq!(tool("sqlite3", &[&database, "PRAGMA integrity_check"]), "ok\n");
    let tickets = tool("sqlite3", &[&database, "SELECT ticket FROM sales"]);
    tickets.lines().map(|ticket| ticket.parse().unwrap()).collect()
}
