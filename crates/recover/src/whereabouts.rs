//! Where each version has the loser's database. A file is known by its inode and its birth, and not by its name.

use std::fs::{DirEntry, File, Metadata};
use std::io::Read;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{DirEntryExt, MetadataExt};
use std::path::{Component, Path, PathBuf};
use std::time::SystemTime;

use anyhow::{Context, Result};

use crate::value::printable;
use crate::{Database, Versions, files, sandbox};

pub(crate) struct Whereabouts {
    /// In the base, the loser and the winner, from the top of each. `None` where it is known to be absent.
    pub(crate) paths: [Option<PathBuf>; 3],
    /// Why the three are not one database under one name. Then no change gets SQL.
    pub(crate) gaps: Vec<String>,
}

/// An inode's number is given out again.
type Identity = (u64, Option<SystemTime>);

fn identity(found: &Metadata) -> Identity {
    (found.ino(), found.created().ok())
}

fn shown(path: &Path) -> String {
    printable(&path.to_string_lossy())
}

/// A version, and the file by which a database is known in it.
struct Version<'a> {
    root: &'a Path,
    is_cluster: bool,
}

impl Version<'_> {
    fn at(&self, path: &Path) -> Result<Option<Identity>> {
        let Some(path) = sandbox::enter(self.root, path)? else { return Ok(None) };
        let file = if self.is_cluster { path.join("PG_VERSION") } else { path };
        Ok(files::look(&file)?.as_ref().map(identity))
    }

    fn find(&self, wanted: Identity) -> Result<Option<PathBuf>> {
        let is_it = |it: &DirEntry| Ok(it.ino() == wanted.0 && identity(&it.metadata()?) == wanted);
        let Some(mut path) = files::search(self.root, &is_it)?.pop() else {
            return Ok(None);
        };
        if self.is_cluster {
            path.pop();
        }
        Ok(Some(path.strip_prefix(self.root)?.to_owned()))
    }
}

impl Whereabouts {
    pub(crate) fn find(database: &Database, versions: &Versions<'_>) -> Result<Whereabouts> {
        let path = database.path();
        let paths = [versions.base.map(|_| path), Some(path), Some(path)];
        let paths = paths.map(|it| it.map(Path::to_owned));
        let mut found = Whereabouts { paths, gaps: Vec::new() };
        let is_cluster = matches!(database, Database::Postgres(..));
        let version = |root| Version { root, is_cluster };
        let (loser, winner) = (version(versions.loser), version(versions.winner));
        let Some(base) = versions.base.filter(|_| versions.share_inodes).map(version) else {
            return Ok(found);
        };
        let Some(losers) = loser.at(path)? else { return Ok(found) };
        let (name, bases) = (shown(path), base.at(path)?);
        let mut is_shared = bases == Some(losers);
        if !is_shared {
            if let Some(old) = base.find(losers)? {
                found.gaps.push(format!("The loser renamed {} to {name}.", shown(&old)));
                (found.paths[0], is_shared) = (Some(old), true);
            }
            match bases.map(|it| loser.find(it)).transpose()? {
                Some(Some(new)) => {
                    found.gaps.push(format!(
                        "The loser renamed the base's {name} to {}. Run `twinvol recover` on that too.",
                        shown(&new)
                    ));
                    found.paths[0].take_if(|_| !is_shared);
                }
                Some(None) => found.gaps.push(format!(
                    "The loser replaced {name}, so what it did to the old one before that is not listed."
                )),
                None => {}
            }
        }
        if is_shared && winner.at(path)? != Some(losers) {
            let new = winner.find(losers)?;
            found.gaps.push(match &new {
                Some(new) => format!("The winner has the loser's {name} as {}.", shown(new)),
                None => format!("The winner replaced or removed {name}."),
            });
            found.paths[2] = new.or(Some(path.to_owned()));
        }
        Ok(found)
    }
}

/// What the loser wrote on this file system beside the database, and so may have moved rows to.
#[derive(Default)]
pub(crate) struct OtherFiles {
    pub(crate) any_changed: bool,
    /// Only beside a SQLite database.
    pub(crate) new_database: Option<String>,
}

/// The files and folders that PostgreSQL keeps in its data directory.
const CLUSTERS_OWN: &str = "PG_VERSION base current_logfiles global pg_commit_ts pg_dynshmem \
    pg_hba.conf pg_ident.conf pg_logical pg_multixact pg_notify pg_replslot pg_serial pg_snapshots \
    pg_stat pg_stat_tmp pg_subtrans pg_tblspc pg_twophase pg_wal pg_xact postgresql.auto.conf \
    postgresql.conf postmaster.opts postmaster.pid";

/// Whether the database's own program writes this file. Its path is from the top of the version.
fn is_part_of(database: &Database, file: &Path) -> bool {
    let own = database.path().components().filter(|it| matches!(it, Component::Normal(_)));
    let own = PathBuf::from_iter(own);
    match database {
        Database::Sqlite(_) => {
            let ending = file.as_os_str().as_bytes().strip_prefix(own.as_os_str().as_bytes());
            matches!(ending, Some(b"" | b"-wal" | b"-shm" | b"-journal"))
        }
        Database::Postgres(..) => {
            let inside = file.strip_prefix(own).ok().and_then(Path::to_str).unwrap_or_default();
            let is_log = inside.starts_with("log/postgresql-") && inside.ends_with(".log");
            let top = inside.split('/').next();
            is_log || CLUSTERS_OWN.split_whitespace().any(|it| Some(it) == top)
        }
    }
}

pub(crate) fn other_files(database: &Database, versions: &Versions<'_>) -> Result<OtherFiles> {
    let Some(base) = versions.base else { return Ok(OtherFiles::default()) };
    let is_same_file =
        |old: &Metadata, new: &Metadata| !versions.share_inodes || identity(old) == identity(new);
    let state = |it: &Metadata| {
        let changed = versions.share_inodes.then(|| (it.ctime(), it.ctime_nsec()));
        (it.len(), it.mtime(), it.mtime_nsec(), changed)
    };
    let has_changed = |entry: &DirEntry| {
        let (path, new) = (entry.path(), entry.metadata()?);
        let inside = path.strip_prefix(versions.loser)?;
        let old = files::look(&base.join(inside))?;
        let is_kept = old.is_some_and(|old| is_same_file(&old, &new) && state(&old) == state(&new));
        Ok(new.len() > 0 && !is_kept && !is_part_of(database, inside))
    };
    let changed = files::search(versions.loser, &has_changed)?;
    // The other databases of a cluster are not compared, so nothing shows that they are unchanged.
    let any_changed = !changed.is_empty() || matches!(database, Database::Postgres(_, Some(_)));
    for path in changed.iter().filter(|_| matches!(database, Database::Sqlite(_))) {
        let (inside, new, mut start) =
            (path.strip_prefix(versions.loser)?, path.symlink_metadata()?, Vec::new());
        if files::look(&base.join(inside))?.is_none_or(|old| !is_same_file(&old, &new)) {
            let read = File::open(path).and_then(|it| it.take(16).read_to_end(&mut start));
            read.with_context(|| format!("cannot read {}", path.display()))?;
        }
        if start == b"SQLite format 3\0" {
            return Ok(OtherFiles { any_changed, new_database: Some(shown(inside)) });
        }
    }
    Ok(OtherFiles { any_changed, new_database: None })
}
