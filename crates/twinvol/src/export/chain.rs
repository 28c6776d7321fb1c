//! Incremental backups lie over each other by name. QEMU checks nothing of that, and restores a wrong
//! image if a name comes to mean another file. So this checks all that can be seen from here.

use std::ffi::OsStr;
use std::fs::File;
use std::io::{self, ErrorKind, Read};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use twinvol_admin::report::snapshots::SnapshotReport;
use twinvol_mirror::CopyId;
use twinvol_store::BLOCK_BYTES;

use super::full::{self, ReadSnapshot};
use super::image::Image;
use super::qcow2::{Format, Header, Label, MAX_BACKING_NAME_BYTES};
use super::tables::Tables;

const SECTOR_BYTES: usize = 512;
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

/// Whether it is a qcow2 image of that length, with no older one under it.
pub(super) fn is_full_of_length(file: &Path, length: u64) -> bool {
    file.metadata().is_ok_and(|it| it.len() == length)
        && header_of(file).is_ok_and(|it| it.is_some_and(|it| it.label.backing.is_empty()))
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
    image: &Image<'_>,
    snapshot: Option<&SnapshotReport>,
    since: &SnapshotReport,
    read: ReadSnapshot,
) -> Result<Label> {
    let args = image.args;
    let backing = match &args.backing {
        Some(given) => given.as_os_str().as_bytes(),
        None => &guess_backing(image, &since.name)?.into_bytes(),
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
    check_chain(&args.file, older.clone(), format, since, read)?;
    check_is_of(&older, format, since, read)?;
    let snapshot = snapshot.map(SnapshotReport::copy_id).transpose()?;
    Ok(Label { format, backing, snapshot, since: Some((since.copy_id()?, since.size_bytes)) })
}

pub(super) fn is_at_hand(file: &Path, label: &Label) -> bool {
    beside(file, &label.backing).exists()
}

fn guess_backing(image: &Image<'_>, snapshot: &str) -> Result<String> {
    const ENDINGS: [&str; 3] = [".qcow2", ".img", ".raw"];
    const PACKINGS: [&str; 12] =
        ["zst", "zstd", "gz", "xz", "bz2", "lz4", "lzo", "zip", "7z", "gpg", "age", "enc"];
    let file = &image.args.file;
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
        image.is_stream() || !others.iter().any(is_backup),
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

/// Each backup under the new `file` must be whole, as far down as they are at hand.
fn check_chain(
    file: &Path,
    mut older: PathBuf,
    mut format: Format,
    since: &SnapshotReport,
    read: ReadSnapshot,
) -> Result<()> {
    let (mut size_bytes, mut above) = (since.size_bytes, Vec::new());
    for _ in 0..LONGEST_CHAIN {
        ensure!(
            !is_same(&older, file),
            "the changes need the backup of {} and all under it, so they cannot take its place; \
             choose another name",
            since.name
        );
        let Some(length) = length_of(&older)? else { return Ok(()) };
        let broken = format!("{} is cut short, compressed or no backup; {REMEDY}", older.display());
        if format == Format::Raw {
            ensure!(length.is_multiple_of(BLOCK_BYTES as u64), broken);
            // `qemu-img rebase` may have put an increment over a base from before a growth.
            let is_whole = length >= size_bytes
                || (!above.is_empty()
                    && (full::marked_snapshot(&File::open(&older)?).is_some()
                        || has_all_beyond(length, &above, since, read)?));
            ensure!(is_whole, broken);
            return Ok(());
        }
        let header = header_of(&older).with_context(|| cannot_read(&older))?;
        let header = header.filter(|it| length >= it.least_file_bytes).context(broken)?;
        ensure!(
            !header.has_gaps(&File::open(&older)?)?,
            "{} has zeros in the place of unreadable blocks; make it again, or take a full backup",
            older.display()
        );
        let label = header.label;
        if label.backing.is_empty() {
            return Ok(());
        }
        size_bytes = label.since.map_or(BLOCK_BYTES as u64, |it| it.1);
        above.push(older.clone());
        // Or the path would grow with each file.
        let directory = older.with_file_name(".").canonicalize()?;
        (older, format) = (directory.join(OsStr::from_bytes(&label.backing)), label.format);
    }
    bail!("the backups under {} lie over each other in a loop; {REMEDY}", older.display())
}

/// Whether those increments have all of the snapshot's data from that offset on, and so need no more of a base.
fn has_all_beyond(
    from: u64,
    increments: &[PathBuf],
    snapshot: &SnapshotReport,
    read: ReadSnapshot,
) -> Result<bool> {
    let mut all = increments.iter().map(|it| Tables::open(it)).collect::<io::Result<Vec<_>>>()?;
    let mut has_all = true;
    read(snapshot.copy_id()?, &mut |offset, data| {
        let sectors = data.unwrap_or(&[1; BLOCK_BYTES]).chunks(SECTOR_BYTES);
        for (sector, at) in sectors.zip((offset..).step_by(SECTOR_BYTES)) {
            if has_all && at >= from && sector.iter().any(|&it| it != 0) {
                let mut found = all.iter_mut().map(|it| it.has_own(at));
                has_all = found.find(|it| !matches!(it, Ok(false))).unwrap_or(Ok(false))?;
            }
        }
        Ok(())
    })?;
    Ok(has_all)
}

fn check_is_of(
    older: &Path,
    format: Format,
    since: &SnapshotReport,
    read: ReadSnapshot,
) -> Result<()> {
    if length_of(older)?.is_none() {
        return Ok(());
    }
    let increment =
        header_of(older)?.filter(|it| format == Format::Qcow2 && !it.label.backing.is_empty());
    let is_right = match increment {
        Some(it) => it.label.snapshot == Some(since.copy_id()?),
        None => full::is_of(older, format, since, read)?,
    };
    ensure!(
        is_right,
        "{} is the backup of another snapshot than today's {}, or of none; {REMEDY}",
        older.display(),
        since.name
    );
    Ok(())
}
