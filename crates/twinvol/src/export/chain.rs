//! Incremental backups lie over each other by name. QEMU checks nothing of that, and restores a wrong
//! image if a name comes to mean another file. So this checks all that can be seen from here.

use std::ffi::OsStr;
use std::fs::File;
use std::io::Read;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Result, bail, ensure};
use twinvol_admin::report::snapshots::SnapshotReport;
use twinvol_store::BLOCK_BYTES;

use super::qcow2::{Format, Label, MAGIC, MAX_BACKING_NAME_BYTES};
use crate::args;

/// A longer one has a loop.
const LONGEST_CHAIN: usize = 10_000;

/// Empty unless it is a regular file that can be read.
fn first_block(path: &Path) -> Vec<u8> {
    let (mut bytes, file) = (Vec::new(), path.is_file().then(|| File::open(path).ok()).flatten());
    file.map(|it| it.take(BLOCK_BYTES as u64).read_to_end(&mut bytes));
    bytes
}

fn beside(file: &Path, name: &[u8]) -> PathBuf {
    file.with_file_name(".").join(OsStr::from_bytes(name))
}

/// The file that an incremental backup lies over.
fn under(path: &Path) -> Option<PathBuf> {
    Some(beside(path, &Label::read(&first_block(path))?.backing))
}

/// Neither need exist.
fn is_same(a: &Path, b: &Path) -> bool {
    let by_directory =
        |it: &Path| Some(it.with_file_name(".").canonicalize().ok()?.join(it.file_name()?));
    let [a, b] = [a, b].map(|it| it.canonicalize().ok().or_else(|| by_directory(it)));
    a.is_some() && a == b
}

/// Before a file is replaced.
pub(super) fn check_nothing_lies_over(file: &Path) -> Result<()> {
    for other in file.with_file_name(".").read_dir().into_iter().flatten().flatten() {
        ensure!(
            !under(&other.path()).is_some_and(|it| is_same(&it, file)),
            "the incremental backup {} lies over {}, and would be spoilt; choose another name, or \
             remove that one first",
            other.file_name().display(),
            file.display()
        );
    }
    Ok(())
}

/// The older backup is always named, or QEMU would take every block that has not changed for zeros.
pub(super) fn label(
    args: &args::Export,
    snapshot: Option<&SnapshotReport>,
    since: &SnapshotReport,
) -> Result<Label> {
    let likely = [".qcow2", ".img", ".raw"].map(|it| format!("{}{it}", since.name).into_bytes());
    let written = |name: &&Vec<u8>| Some(beside(&args.file, name).metadata().ok()?.modified().ok());
    let newest = likely.iter().filter(|it| written(it).is_some()).max_by_key(written);
    let given = args.backing.as_ref().map(|it| it.as_os_str().as_bytes());
    let backing = given.unwrap_or(newest.unwrap_or(&likely[0])).to_vec();
    ensure!(
        (1..=MAX_BACKING_NAME_BYTES).contains(&backing.len()),
        "the path after --backing must have 1 to {MAX_BACKING_NAME_BYTES} bytes; use a relative one"
    );
    let older = beside(&args.file, &backing);
    let chain = std::iter::successors(Some(older.clone()), |it| under(it));
    ensure!(
        !chain.take(LONGEST_CHAIN).any(|it| is_same(&it, &args.file)),
        "the changes need the backup of {} and all under it, so they cannot take its place; choose \
         another name",
        since.name
    );
    let snapshot = snapshot.map(SnapshotReport::copy_id).transpose()?;
    Ok(Label { format: format_of(&older, since)?, backing, snapshot })
}

fn format_of(older: &Path, since: &SnapshotReport) -> Result<Format> {
    let (path, name, ending) =
        (older.display(), &since.name, older.extension().and_then(OsStr::to_str));
    let first = first_block(older);
    let Some(found) = older.metadata().ok().filter(|_| !first.is_empty()) else {
        let format = match ending {
            Some("qcow2") => Format::Qcow2,
            Some("img" | "raw") => Format::Raw,
            _ => bail!(
                "{path} cannot be read here, so its name must show its format; end a full backup's \
                 in .img or .raw, and an incremental one's in .qcow2"
            ),
        };
        eprintln!(
            "It lies over {path}, as {}. If the backup of {name} is another: qemu-img rebase -u -b \
             OLDER -F raw|qcow2 FILE",
            format.name()
        );
        return Ok(format);
    };
    ensure!(
        Label::read(&first).and_then(|it| it.snapshot).is_none_or(|it| it.to_string() == since.id),
        "{path} is the backup of another snapshot than today's {name}; name the right one with --backing"
    );
    // The two nodes' clocks may differ by that much.
    if found.mtime().cast_unsigned().saturating_add(60) < since.created_unix_seconds {
        eprintln!("WARNING: {path} is older than the snapshot {name}, and may not be its backup.");
    }
    // A raw image may well begin with those bytes.
    let is_qcow2 =
        first.starts_with(&MAGIC) && (ending == Some("qcow2") || found.len() != since.size_bytes);
    Ok(if is_qcow2 { Format::Qcow2 } else { Format::Raw })
}
