//! Head office's folder of logs. A log there only ever grows, so it is also the pin.
//!
//! ```text
//! PAIR/NODE/1/audit.log    a node's log; one that does not begin with this goes into 2, and so on
//! PAIR/accepted            a line of JSON for each finding that somebody has accepted
//! PAIR/opened              the same for each case that was found open, and that no log had begun
//! ```

use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use twinvol_host::directory::settings::check_name;
use twinvol_host::directory::{Directory, sync_directory};
use twinvol_host::{text, units};
use twinvol_mirror::Witness;

use super::case::Kind;
use crate::audit::Audit;
use crate::audit::piece::{Beginning, Piece, Tally};

/// Seventy years of forty cuts a day. A node that has been broken into could send without end.
const MOST_LOG_BYTES: u64 = 1 << 30;
const INCOMING: &str = "incoming";
const ACCEPTED: &str = "accepted";
const OPENED: &str = "opened";

pub struct Archive {
    path: PathBuf,
    _lock: File,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Acceptance {
    pub(super) id: String,
    /// How many the case had. One more opens it again.
    pub(super) steps: usize,
    pub(super) time: String,
    pub(super) by: String,
    pub(super) reason: String,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Opening {
    pub(super) kind: Kind,
    pub(super) id: String,
    pub(super) time: String,
    pub(super) text: String,
}

impl Archive {
    pub fn open(path: &Path) -> Result<Archive> {
        let opened = fs::create_dir_all(path).and_then(|()| File::open(path));
        let lock =
            opened.with_context(|| format!("cannot use {} as the archive", path.display()))?;
        match lock.try_lock() {
            Err(TryLockError::WouldBlock) => {
                bail!("another audit is using {}; wait for its end", path.display())
            }
            locked => locked.with_context(|| format!("cannot lock {}", path.display()))?,
        }
        Ok(Archive { path: path.into(), _lock: lock })
    }

    pub(super) fn pairs(&self) -> Result<Vec<String>> {
        folders(&self.path)
    }

    pub(super) fn nodes(&self, pair: &str) -> Result<Vec<String>> {
        folders(&self.path.join(pair))
    }

    /// Each with its number, oldest first.
    pub(super) fn logs(&self, pair: &str, node: &str) -> Result<Vec<(u64, PathBuf)>> {
        let names = folders(&self.path.join(pair).join(node))?;
        let numbers = names.iter().filter_map(|name| name.parse().ok());
        let logs = numbers.map(|number| (number, self.log(pair, node, number)));
        let mut logs = Vec::from_iter(logs.filter(|(_, log)| log.exists()));
        logs.sort();
        Ok(logs)
    }

    pub(super) fn bytes_of(&self, pair: &str) -> Result<u64> {
        let mut bytes = 0;
        for node in self.nodes(pair)? {
            for (_, log) in self.logs(pair, &node)? {
                bytes += log.metadata()?.len();
            }
        }
        Ok(bytes)
    }

    fn log(&self, pair: &str, node: &str, number: u64) -> PathBuf {
        Directory::new(self.path.join(pair).join(node).join(number.to_string())).audit_log()
    }

    /// Takes in what is new of a node's log, all or nothing. Returns what its store knows of that log.
    pub(super) fn fetch(
        &self,
        pair: &str,
        node: &str,
        ask: impl Fn(Beginning) -> Result<Piece>,
    ) -> Result<Witness> {
        ensure!(check_name(node).is_ok(), "it gives a name that no node can have");
        let last = self.logs(pair, node)?.pop();
        let old = || -> io::Result<Box<dyn io::Read>> {
            Ok(match &last {
                Some((_, log)) => Box::new(File::open(log)?),
                None => Box::new(io::empty()),
            })
        };
        let mut tally = Tally::of(old()?)?;
        let mut piece = ask(tally.beginning())?;
        let number = match last {
            Some(_) if piece.follows && piece.length == tally.bytes => return Ok(piece.witness),
            Some((number, _)) => number + u64::from(!piece.follows),
            None => 1,
        };
        let folder = self.path.join(pair).join(node);
        let incoming = folder.join(INCOMING);
        let failed = || format!("cannot write {}", incoming.display());
        let made = fs::create_dir_all(&folder).and_then(|()| File::create(&incoming));
        let mut file = made.with_context(failed)?;
        if piece.follows {
            io::copy(&mut old()?, &mut file).with_context(failed)?;
        } else {
            tally = Tally::of(io::empty())?;
        }
        let (kept, end) = (tally.bytes, piece.length);
        ensure!(end <= MOST_LOG_BYTES, "its log is over 1 GiB; retire it by moving it away");
        loop {
            let bytes = piece.bytes().context("its answer makes no sense")?;
            file.write_all(&bytes).with_context(failed)?;
            tally.write_all(&bytes)?;
            if tally.bytes >= piece.length {
                break;
            }
            piece = ask(tally.beginning())?;
            let goes_on = piece.follows && !bytes.is_empty() && piece.length <= MOST_LOG_BYTES;
            ensure!(goes_on, "its log changed while it was read; run the audit again");
        }
        // The daemon may be in the middle of a line, or may yet cut off a torn one.
        let torn =
            Audit::keeping(&incoming, Some(piece.witness.clone()), None, |_| false)?.torn_bytes;
        let log = self.log(pair, node, number);
        let install = || -> Result<()> {
            file.set_len(kept.max(tally.bytes - torn))?;
            file.sync_all()?;
            fs::create_dir_all(log.with_file_name(""))?;
            fs::rename(&incoming, &log)?;
            log.ancestors().skip(1).take(4).try_for_each(sync_directory)
        };
        install().with_context(|| format!("cannot write {}", log.display()))?;
        Ok(piece.witness)
    }

    pub(super) fn accepted(&self, pair: &str) -> Result<Vec<Acceptance>> {
        self.read(pair, ACCEPTED)
    }

    pub(super) fn openings(&self, pair: &str) -> Result<Vec<Opening>> {
        self.read(pair, OPENED)
    }

    /// Each is noted once, and once more if it has been accepted since.
    pub(super) fn remember(&self, pair: &str, open: &[Opening]) -> Result<()> {
        let (openings, accepted) = (self.openings(pair)?, self.accepted(pair)?);
        let is_news = |new: &&Opening| {
            openings.iter().filter(|it| it.id == new.id).count()
                <= accepted.iter().filter(|it| it.id == new.id).count()
        };
        open.iter().filter(is_news).try_for_each(|it| self.append(pair, OPENED, it))
    }

    fn append(&self, pair: &str, name: &str, line: &impl Serialize) -> Result<()> {
        let (folder, line) = (self.path.join(pair), serde_json::to_string(line)? + "\n");
        let path = folder.join(name);
        let appended = fs::create_dir_all(folder).and_then(|()| text::append(&path, &line));
        appended.with_context(|| format!("cannot write {}", path.display()))
    }

    fn read<T: DeserializeOwned>(&self, pair: &str, name: &str) -> Result<Vec<T>> {
        let path = self.path.join(pair).join(name);
        let lines = match text::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
            lines => lines.with_context(|| format!("cannot read {}", path.display()))?,
        };
        let all = serde_json::Deserializer::from_str(&lines).into_iter().collect::<Result<_, _>>();
        all.with_context(|| format!("{} is damaged; correct it", path.display()))
    }

    pub(super) fn accept(
        &self,
        pair: &str,
        id: &str,
        steps: usize,
        by: &str,
        reason: &str,
    ) -> Result<Acceptance> {
        let time = units::moment(units::unix_millis());
        let it = Acceptance { id: id.into(), steps, time, by: by.into(), reason: reason.into() };
        self.append(pair, ACCEPTED, &it).map(|()| it)
    }
}

/// Those that could be named after a pair or a node, in order.
fn folders(path: &Path) -> Result<Vec<String>> {
    let entries = match fs::read_dir(path).and_then(Iterator::collect::<io::Result<Vec<_>>>) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
        entries => entries.with_context(|| format!("cannot read {}", path.display()))?,
    };
    let folders = entries.iter().filter(|it| it.path().is_dir());
    let mut names =
        Vec::from_iter(folders.filter_map(|it| check_name(it.file_name().to_str()?).ok()));
    names.sort();
    Ok(names)
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use tempfile::TempDir;
    use twinvol_mirror::{Act, Anchor, Deed, Identity};

    use super::*;
    use crate::audit::writer::Log;

    #[test]
    fn only_what_is_new_travels_and_no_archived_byte_changes() {
        let scratch = TempDir::new().unwrap();
        let archive = Archive::open(&scratch.path().join("archive")).unwrap();
        assert!(Archive::open(&archive.path).is_err());
        let identity = Identity { volume: "v".into(), node: "a".into(), size_bytes: 4096 };
        let path = scratch.path().join("log");
        let mut log = Log::new(path.clone(), identity, Anchor::default());
        let deeds = vec![Deed { unix_millis: 0, act: Act::Level { moved_blocks: 1 } }; 7000];
        let fetch = |most_pieces: u32| {
            let pieces = Cell::new(0);
            let ask = |known| {
                ensure!(pieces.replace(pieces.get() + 1) < most_pieces, "cut");
                Ok(Piece::after(&known, &path, Witness::default())?)
            };
            archive.fetch("york", "a", ask).is_ok()
        };
        let kept = || {
            Vec::from_iter(
                archive.logs("york", "a").unwrap().iter().map(|it| fs::read(&it.1).unwrap()),
            )
        };

        log.write(&deeds, true).unwrap();
        assert!(!fetch(1) && kept().is_empty() && fetch(2));
        log.write(&deeds[..9], true).unwrap();
        let whole = fs::read(&path).unwrap();
        fs::write(&path, [&whole[..], b"{\"numb"].concat()).unwrap();
        assert!(fetch(1) && kept() == [whole.clone()]);

        let mut changed = whole.clone();
        changed[12] ^= 1;
        fs::write(&path, &changed).unwrap();
        assert!(fetch(2) && fetch(1) && kept() == [whole, changed]);
        assert!(archive.fetch("york", "../a", |_| unreachable!()).is_err());
    }
}
