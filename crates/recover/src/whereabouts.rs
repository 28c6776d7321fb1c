//! Where each version has the loser's database. A file is known by its inode and its birth, and not by its name.

use std::fs::{DirEntry, File, Metadata};
use std::io::Read;
use std::os::unix::fs::{DirEntryExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::Result;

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

/// A SQLite database that the loser made anywhere in its version, to which it may have moved rows.
pub(crate) fn new_database(database: &Database, versions: &Versions<'_>) -> Result<Option<String>> {
    let (Database::Sqlite(_), Some(base)) = (database, versions.base) else { return Ok(None) };
    let is_new_database = |entry: &DirEntry| {
        let (path, own, mut start) = (entry.path(), identity(&entry.metadata()?), Vec::new());
        let old = files::look(&base.join(path.strip_prefix(versions.loser)?))?;
        if old.is_none_or(|it| versions.share_inodes && identity(&it) != own) {
            File::open(path)?.take(16).read_to_end(&mut start)?;
        }
        Ok(start == b"SQLite format 3\0")
    };
    let found = files::search(versions.loser, &is_new_database)?;
    Ok(found.first().and_then(|it| it.strip_prefix(versions.loser).ok()).map(shown))
}
