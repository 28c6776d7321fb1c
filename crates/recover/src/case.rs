//! The folder that `recover` fills, and `settle` takes as evidence.
//!
//! Its record is written last, and has the hash of every other file. So a folder with a record is
//! whole, and the record's own hash vouches for all of it.

use std::collections::BTreeMap;
use std::fs::{self, DirBuilder, File};
use std::io::{self, BufWriter, ErrorKind, Read, Write};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use aws_lc_rs::digest;
use serde::{Deserialize, Serialize};

pub const RECORD: &str = "case.json";

/// Which version the loser was.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Origin {
    pub volume: String,
    pub loser: String,
    /// `None` before `resolve`.
    pub copy: Option<String>,
    /// It changes with each write, and the copy that `resolve` makes has that of its side.
    pub fingerprint: Option<String>,
    pub base: Option<String>,
}

#[derive(Serialize, Deserialize)]
pub struct Case {
    #[serde(flatten)]
    pub origin: Origin,
    pub path: String,
    pub changes: u64,
    pub conflicts: u64,
    /// What the list may lack. It is exact only if there is none.
    pub gaps: Vec<String>,
    /// Each with its SHA-256.
    pub files: BTreeMap<String, String>,
}

impl Case {
    /// Fails unless the folder is as `recover` left it. Files may have been added.
    pub fn read(folder: &Path) -> Result<Case> {
        let shown = folder.display();
        let record = match fs::read(folder.join(RECORD)) {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                let is_empty = fs::read_dir(folder)?.next().is_none();
                let fault = if is_empty { "is empty" } else { "has no case.json" };
                bail!("{shown} {fault}; give a folder that `twinvol recover` has filled, or a file")
            }
            record => record.with_context(|| format!("cannot read {shown}/{RECORD}"))?,
        };
        let case: Case = serde_json::from_slice(&record)
            .with_context(|| format!("{shown}/{RECORD} is damaged; run `twinvol recover` again"))?;
        for (name, recorded) in &case.files {
            let path = folder.join(name);
            let found = path.is_file().then(|| File::open(&path).and_then(sha256)).transpose()?;
            ensure!(
                found.is_some_and(|it| it.0 == *recorded),
                "{} is missing, or has changed; put it back, or run `twinvol recover` again. Keep \
                 your notes in files of their own",
                path.display()
            );
        }
        Ok(case)
    }
}

/// In hexadecimal, with the number of bytes.
pub fn sha256(mut file: impl Read) -> io::Result<(String, u64)> {
    let mut hash = digest::Context::new(&digest::SHA256);
    let (mut buffer, mut bytes) = (vec![0; 256 << 10], 0);
    while let count @ 1.. = file.read(&mut buffer)? {
        hash.update(&buffer[..count]);
        bytes += count as u64;
    }
    Ok((hex::encode(hash.finish()), bytes))
}

/// A case that is being written. Unless it is sealed, dropping it removes what was made.
pub struct Folder {
    path: PathBuf,
    is_new: bool,
    files: Vec<String>,
}

impl Folder {
    /// Only its owner can read the files, since they hold the customers' data.
    pub fn new(path: &Path) -> Result<Folder> {
        let (shown, is_new) = (path.display(), !path.exists());
        ensure!(
            is_new || fs::read_dir(path).is_ok_and(|mut it| it.next().is_none()),
            "{shown} is not an empty folder; give a new one, so that no earlier case is lost"
        );
        let made = DirBuilder::new().recursive(true).mode(0o700).create(path);
        made.with_context(|| format!("cannot make {shown}"))?;
        Ok(Folder { path: path.to_owned(), is_new, files: Vec::new() })
    }

    pub(crate) fn path(&self) -> &Path {
        &self.path
    }

    /// Its name is made of `stem`, in letters that any file system takes, and is new here.
    pub(crate) fn create(&mut self, stem: &str, ending: &str) -> Result<(String, BufWriter<File>)> {
        let is_plain = |it: &char| it.is_alphanumeric() || *it == '_';
        let stem =
            String::from_iter(stem.chars().take(60).map(|it| if is_plain(&it) { it } else { '-' }));
        let stem =
            Some(stem.trim_start_matches('-')).filter(|it| !it.is_empty()).unwrap_or("table");
        let others = (2..).map(|number| format!("{stem}.{number}.{ending}"));
        let name = std::iter::once(format!("{stem}.{ending}"))
            .chain(others)
            .find(|name| self.files.iter().all(|it| !it.eq_ignore_ascii_case(name)))
            .expect("the numbers do not end");
        let file =
            File::options().write(true).create_new(true).mode(0o600).open(self.path.join(&name))?;
        self.files.push(name.clone());
        Ok((name, BufWriter::with_capacity(256 << 10, file)))
    }

    /// Returns once all is on the disk, since the copy may be released next.
    pub(crate) fn seal(mut self, mut case: Case) -> Result<Case> {
        for name in &self.files {
            let file = File::open(self.path.join(name))?;
            file.sync_all()?;
            case.files.insert(name.clone(), sha256(file)?.0);
        }
        let (_, mut record) = self.create("case", "json")?;
        writeln!(record, "{}", serde_json::to_string_pretty(&case)?)?;
        record.into_inner()?.sync_all()?;
        for folder in [self.path.clone(), self.path.join("..")] {
            File::open(folder)?.sync_all()?;
        }
        (self.files, self.is_new) = (Vec::new(), false);
        Ok(case)
    }
}

impl Drop for Folder {
    fn drop(&mut self) {
        self.files.iter().for_each(|it| _ = fs::remove_file(self.path.join(it)));
        if self.is_new {
            _ = fs::remove_dir(&self.path);
        }
    }
}
