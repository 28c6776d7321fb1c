//! Incremental backups lie over each other by name. QEMU checks nothing of that, and restores a wrong
//! image if a name comes to mean another file. So this checks all that can be seen from here.

use std::ffi::OsStr;
use std::fs::{File, Metadata};
use std::io::{self, ErrorKind, Read};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use twinvol_admin::report::snapshots::SnapshotReport;
use twinvol_mirror::CopyId;
use twinvol_store::BLOCK_BYTES;

use super::mark::{self, ChainState};
use super::qcow2::{Format, Header, Label, MAX_BACKING_NAME_BYTES};
use super::restored::{Comparison, Layer, Likeness, ReadSnapshot, Restored};
use crate::args;

/// A longer one has a loop.
const LONGEST_CHAIN: usize = 10_000;
const REMEDY: &str = "name the right one with --backing, or take a full backup";

/// `None` unless it is a regular file, and a qcow2 image.
fn header_of(path: &Path) -> io::Result<Option<Header>> {
    let mut bytes = Vec::new();
    if path.is_file() {
        File::open(path)?.take(BLOCK_BYTES as u64).read_to_end(&mut bytes)?;
    }
    Ok(Header::read(&bytes))
}

/// `None` if it is not at hand.
fn length_of(path: &Path) -> Result<Option<u64>> {
    match path.metadata() {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        found => Ok(Some(found.with_context(|| cannot_read(path))?.len())),
    }
}

fn cannot_read(path: &Path) -> String {
    format!("cannot read the older backup {}", path.display())
}

fn beside(file: &Path, name: &[u8]) -> PathBuf {
    file.with_file_name(".").join(OsStr::from_bytes(name))
}

/// Neither need exist.
fn is_same(a: &Path, b: &Path) -> bool {
    let by_directory =
        |it: &Path| Some(it.with_file_name(".").canonicalize().ok()?.join(it.file_name()?));
    let [a, b] = [a, b].map(|it| it.canonicalize().ok().or_else(|| by_directory(it)));
    a.is_some() && a == b
}

/// The backups beside it that name it as their older one.
fn lying_over(file: &Path) -> impl Iterator<Item = (PathBuf, Label)> {
    let others = file.with_file_name(".").read_dir().into_iter().flatten().flatten();
    let labelled =
        others.filter_map(|it| Some((it.file_name().into(), header_of(&it.path()).ok()??.label)));
    labelled.filter(|(_, label)| is_same(&beside(file, &label.backing), file))
}

/// 0.3.0 wrote raw data under any name, and a base that is made again must be what its chain expects.
pub(super) fn format_of_full(file: &Path) -> Format {
    let expected = lying_over(file).next().map(|(_, label)| label.format);
    expected.or(Format::by_name(file)).unwrap_or(Format::Raw)
}

/// Whether it is a qcow2 image of nothing but zeros, with no older one under it.
pub(super) fn is_blank_qcow2(file: &Path) -> bool {
    let is_blank = || {
        let layers = vec![Layer::new(File::open(file)?, Format::Qcow2)?];
        Restored { layers, lacks_base: false }.is_blank()
    };
    header_of(file).is_ok_and(|it| it.is_some_and(|it| it.label.backing.is_empty()))
        && is_blank().unwrap_or(false)
}

/// Before a name is given to a backup. One that is missing under a chain may be made again.
pub(super) fn check_nothing_lies_over(
    file: &Path,
    snapshot: Option<CopyId>,
    format: Format,
) -> Result<()> {
    let is_free = !file.metadata().is_ok_and(|it| it.len() > 0);
    for (other, label) in lying_over(file) {
        let is_meant =
            label.format == format && label.since.is_some_and(|it| Some(it.0) == snapshot);
        ensure!(
            is_free && is_meant,
            "the incremental backup {} lies over {}, and would be spoilt; choose another name, or \
             remove that one first",
            other.display(),
            file.display()
        );
    }
    Ok(())
}

/// The older backup is always named, or QEMU would take every block that has not changed for zeros.
pub(super) fn label(
    args: &args::Export,
    is_stream: bool,
    snapshot: Option<&SnapshotReport>,
    since: &SnapshotReport,
    read: ReadSnapshot,
) -> Result<Label> {
    let backing = match &args.backing {
        Some(given) => given.as_os_str().as_bytes(),
        None => &guess_backing(&args.file, is_stream, &since.name)?.into_bytes(),
    };
    // QEMU takes what precedes such a colon for a protocol.
    let has_colon = backing.iter().find(|it| b":/".contains(it)) == Some(&b':');
    let backing = [if has_colon { &b"./"[..] } else { b"" }, backing].concat();
    ensure!(
        (1..=MAX_BACKING_NAME_BYTES).contains(&backing.len()),
        "the path after --backing must have 1 to {MAX_BACKING_NAME_BYTES} bytes; use a relative one"
    );
    let older = beside(&args.file, &backing);
    let format = format_of(&older, since)?;
    check_is_of(args, &older, follow(&args.file, older.clone(), format, since)?, since, read)?;
    let snapshot = snapshot.map(SnapshotReport::copy_id).transpose()?;
    Ok(Label { format, backing, snapshot, since: Some((since.copy_id()?, since.size_bytes)) })
}

pub(super) fn is_at_hand(file: &Path, label: &Label) -> bool {
    beside(file, &label.backing).exists()
}

fn guess_backing(file: &Path, is_stream: bool, snapshot: &str) -> Result<String> {
    const ENDINGS: [&str; 3] = [".qcow2", ".img", ".raw"];
    const PACKINGS: [&str; 12] =
        ["zst", "zstd", "gz", "xz", "bz2", "lz4", "lzo", "zip", "7z", "gpg", "age", "enc"];
    // It may have been backed up before it met its namesake.
    let first_name = snapshot.split('~').next().unwrap_or(snapshot);
    let likely =
        [first_name, snapshot].map(|name| ENDINGS.map(|it| format!("{name}{it}"))).concat();
    let written =
        |name: &&String| Some(beside(file, name.as_bytes()).metadata().ok()?.modified().ok());
    let newest = likely.iter().filter(|it| written(it).is_some()).max_by_key(written);
    let others = file.with_file_name(".").read_dir().into_iter().flatten().flatten();
    let others = others.filter(|it| !is_same(&it.path(), file));
    let unpacked = |mut name: PathBuf| {
        while name.extension().is_some_and(|ending| PACKINGS.iter().any(|it| ending == *it)) {
            name.set_extension("");
        }
        name.to_string_lossy().into_owned()
    };
    let others = Vec::from_iter(others.map(|it| unpacked(it.file_name().into())));
    if let Some(found) = newest.or_else(|| likely.iter().find(|it| others.contains(it))) {
        return Ok(found.clone());
    }
    let own = file.file_name().unwrap_or_default().to_string_lossy() + ".";
    let is_backup = |name: &String| {
        ENDINGS.iter().any(|it| format!("{name}.").contains(&format!("{it}.")))
            && !name.contains(".partial-")
            && !name.starts_with(&*own)
    };
    ensure!(
        is_stream || !others.iter().any(is_backup),
        "other backups are beside {}, but that of {snapshot} is not, so it may never have been made; \
         {REMEDY}",
        file.display()
    );
    Ok(format!("{first_name}{}", ENDINGS[0]))
}

fn format_of(older: &Path, since: &SnapshotReport) -> Result<Format> {
    let (path, named) = (older.display(), Format::by_name(older));
    if let Some(length) = length_of(older)? {
        // A raw image may well begin like one.
        let is_qcow2 = header_of(older).with_context(|| cannot_read(older))?.is_some()
            && (named == Some(Format::Qcow2) || length != since.size_bytes);
        return Ok(if is_qcow2 { Format::Qcow2 } else { Format::Raw });
    }
    let Some(format) = named else {
        bail!(
            "{path} cannot be read here, so its name must show its format; end a raw backup's in \
             .img or .raw, and any other's in .qcow2"
        )
    };
    eprintln!(
        "It lies over {path}, as {}, which is not here to be checked. If the backup of {} is another: \
         qemu-img rebase -u -b OLDER -F raw|qcow2 FILE",
        format.name(),
        since.name
    );
    Ok(format)
}

struct Link {
    path: PathBuf,
    format: Format,
    /// From before it was read.
    metadata: Metadata,
    /// The snapshot that it must restore, if each file over it is as `export` wrote it.
    needed: Option<CopyId>,
}

/// The backups under a new one, as far down as they are at hand.
struct Chain {
    files: Vec<Link>,
    lacks_base: bool,
    /// The newest one is an increment, and its header names the right snapshot.
    is_labelled: bool,
    /// The headers and the base's mark show that each file is as `export` wrote it.
    is_as_exported: bool,
}

/// Each backup under the new `file` must be whole.
fn follow(
    file: &Path,
    mut older: PathBuf,
    mut format: Format,
    since: &SnapshotReport,
) -> Result<Chain> {
    let mut chain =
        Chain { files: Vec::new(), lacks_base: false, is_labelled: false, is_as_exported: true };
    let (mut snapshot, mut size_bytes) = (Some(since.copy_id()?), since.size_bytes);
    for depth in 0..LONGEST_CHAIN {
        ensure!(
            !is_same(&older, file),
            "the changes need the backup of {} and all under it, so they cannot take its place; \
             choose another name",
            since.name
        );
        let Some(length) = length_of(&older)? else {
            return Ok(Chain { lacks_base: true, ..chain });
        };
        let broken = format!("{} is cut short, compressed or no backup; {REMEDY}", older.display());
        // A FIFO would never open.
        ensure!(older.is_file(), broken);
        let opened = File::open(&older).with_context(|| cannot_read(&older))?;
        let mark = mark::shows(&opened, snapshot);
        // Without a mark, nothing would show that a pipe has written another image under the base's name.
        let is_sound_base = mark == Some(true);
        let metadata = opened.metadata().with_context(|| cannot_read(&older))?;
        let needed = snapshot.filter(|_| chain.is_as_exported);
        chain.files.push(Link { path: older.clone(), format, metadata, needed });
        if format == Format::Raw {
            // `qemu-img rebase` may have put an increment over a base from before a growth.
            let may_be_whole = length >= size_bytes || !chain.is_as_exported;
            ensure!(may_be_whole && length.is_multiple_of(BLOCK_BYTES as u64), broken);
            chain.is_as_exported &= is_sound_base;
            return Ok(chain);
        }
        let header = header_of(&older).with_context(|| cannot_read(&older))?;
        let header = header.filter(|it| length >= it.least_file_bytes).context(broken)?;
        ensure!(
            !header.has_gaps(&opened)?,
            "{} has zeros in the place of unreadable blocks; make it again, or take a full backup",
            older.display()
        );
        let Header { label, is_as_exported, .. } = header;
        let is_labelled = label.snapshot == snapshot;
        chain.is_as_exported &= is_as_exported && is_labelled && mark != Some(false);
        if label.backing.is_empty() {
            chain.is_as_exported &= is_sound_base;
            return Ok(chain);
        }
        chain.is_labelled |= depth == 0 && is_labelled;
        snapshot = label.since.map(|it| it.0);
        size_bytes = label.since.map_or(BLOCK_BYTES as u64, |it| it.1);
        // Or the path would grow with each file.
        let directory = older.with_file_name(".").canonicalize()?;
        (older, format) = (directory.join(OsStr::from_bytes(&label.backing)), label.format);
    }
    bail!("the backups under {} lie over each other in a loop; {REMEDY}", older.display())
}

/// A header goes on naming its snapshot whatever QEMU folds into that file or from under it. So a chain
/// that is not as `export` has left it is compared with the snapshot, once.
fn check_is_of(
    args: &args::Export,
    older: &Path,
    Chain { files, lacks_base, is_labelled, is_as_exported }: Chain,
    since: &SnapshotReport,
    read: ReadSnapshot,
) -> Result<()> {
    if is_as_exported {
        return Ok(());
    }
    let mut state = ChainState::default();
    for Link { path, metadata, needed, .. } in files.iter().rev() {
        state = state.with_top(metadata);
        if needed.is_some_and(|it| state.was_compared(path, it)) {
            return Ok(());
        }
    }
    let layer = |Link { path, format, .. }: &Link| {
        File::open(path).and_then(|it| Layer::new(it, *format)).with_context(|| cannot_read(path))
    };
    let layers = files.iter().map(layer).collect::<Result<_>>()?;
    let Comparison { likeness, has_unreadable } =
        Restored { layers, lacks_base }.compare(since, read)?;
    let is_right = match likeness {
        Likeness::Equal => true,
        Likeness::EqualSoFar => is_labelled,
        Likeness::Different => false,
    };
    ensure!(
        is_right,
        "{} is the backup of another snapshot than today's {}, or of none{}; {REMEDY}",
        older.display(),
        since.name,
        if is_labelled {
            ", since it or a file under it has been changed or cut short"
        } else {
            ""
        }
    );
    if has_unreadable {
        let doubt = format!(
            "some blocks of {} cannot be read here, and {} may have zeros in their place",
            since.name,
            older.display()
        );
        ensure!(
            args.zero_unreadable || args.salvage,
            "{doubt}; export on the other node, or pass --zero-unreadable to go on over it"
        );
        eprintln!("WARNING: {doubt}.");
    } else if likeness == Likeness::Equal {
        let _or_else_it_is_compared_again = state.set_compared(older, since.copy_id()?);
    }
    Ok(())
}
