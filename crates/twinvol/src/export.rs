//! `twinvol export`: a sparse raw image, which gets its name only once it is whole and durable.

use std::fs::{self, File, OpenOptions};
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use rustix::fs::SeekFrom;
use rustix::io::Errno;
use twinvol_admin::control::client::{Connection, unexpected};
use twinvol_admin::control::{Query, Response};
use twinvol_admin::report::Report;
use twinvol_admin::report::health::{MEMO_LOST, WRITES_OUT_OF_REACH, serves_old_data};
use twinvol_host::directory::memo::MemoFile;
use twinvol_host::directory::{Directory, sync_directory};
use twinvol_host::units::{blocks, date, size};
use twinvol_mirror::{CopyId, Export, Freshness, Offline, Refusal};
use twinvol_store::BLOCK_BYTES;

use super::args;

/// Neighbouring blocks are gathered into writes of this size.
const RUN_BYTES: usize = 1 << 20;
const LOSS: &str =
    "this volume lacks writes that are reported lost, and that an earlier image may have";
const OUT_OF_REACH: &str = "this volume lacks writes of the other node that are out of reach, and that an earlier image may have";
const NO_MEMO: &str = "this node has lost its memo, and cannot tell whether its volume lacks writes that an earlier image has";
const BLANK: &str = "this image would be blank, and the earlier one is not";
const PARTIAL: &str = "WARNING: that copy never arrived whole, and mixes older and newer blocks.";

pub(super) fn export(args: &args::Export) -> Result<()> {
    let directory = args.node.directory();
    // A data disk on another machine comes without the rest of its node's directory.
    if directory.has_settings() || !directory.has_store()? {
        directory.settings()?;
    }
    let mut image = Image::begin(args)?;
    let size_bytes = match Connection::open(&directory)? {
        Some(daemon) => read_from_daemon(&directory, &daemon.report()?, &mut image)?,
        None => read_from_disk(&directory, &mut image)?,
    };
    image.finish(size_bytes)?;
    if image.unreadable_blocks > 0 {
        eprintln!(
            "WARNING: zeros stand in for unreadable data: {}.",
            blocks(image.unreadable_blocks)
        );
    }
    say!(
        "Wrote {}: {}, holding {}.",
        args.file.display(),
        size(size_bytes),
        size(image.data_bytes)
    );
    Ok(())
}

/// A volume that is known to lack writes is given with a warning, but not in place of another image.
fn check_running(args: &args::Export, reports: [&Report; 2]) -> Result<()> {
    let is_partial = |id: CopyId| {
        let mut copies = reports.iter().flat_map(|report| &report.copies);
        copies.any(|copy| copy.partial && copy.id == id.to_string())
    };
    let flaw = reports.iter().find_map(|Report { status, findings, .. }| {
        let is_out_of_reach = findings.iter().any(|it| it.id == WRITES_OUT_OF_REACH.id);
        if !status.losses.is_empty() {
            Some(LOSS)
        } else if serves_old_data(status) {
            Some("this node is behind, and lacks the other node's latest writes")
        } else if is_out_of_reach {
            Some(OUT_OF_REACH)
        } else {
            findings.iter().any(|it| it.id == MEMO_LOST.id).then_some(NO_MEMO)
        }
    });
    if args.copy.is_some_and(is_partial) {
        eprintln!("{PARTIAL}");
    } else if let Some(flaw) = flaw.filter(|_| args.copy.is_none()) {
        warn_and_replace_nothing(args, flaw)?;
    } else if args.copy.is_none()
        && let Some(Report { status, .. }) =
            reports.iter().rfind(|it| it.status.freshness != Freshness::Current)
    {
        let since = status.last_current_unix_seconds.map(|it| format!(" since {}", date(it)));
        eprintln!(
            "WARNING: the image may lack what the other node has written{}: {}.",
            since.unwrap_or_default(),
            status.freshness_reason
        );
    }
    Ok(())
}

fn warn_and_replace_nothing(args: &args::Export, flaw: &str) -> Result<()> {
    ensure!(
        args.salvage || !args.file.metadata().is_ok_and(|found| found.len() > 0),
        "{flaw}, so {} is left as it is; see `twinvol status`, choose another name, or pass --salvage",
        args.file.display()
    );
    eprintln!("WARNING: {flaw}.");
    Ok(())
}

/// Returns the volume's size.
fn read_from_daemon(directory: &Directory, before: &Report, image: &mut Image<'_>) -> Result<u64> {
    let mut daemon = Connection::require(directory)?;
    let mut response = daemon.ask(&Query::Export { copy: image.args.copy })?;
    // The image's moment lies between the two.
    check_running(image.args, [before, &Connection::require(directory)?.report()?])?;
    let mut data = Vec::new();
    loop {
        match response {
            Response::Data(range) => {
                data.resize(usize::try_from(range.length)?, 0);
                daemon.read_data(&mut data)?;
                image.put(range.offset, &data)?;
            }
            Response::Unreadable(range) => image.lack(range.length.div_ceil(BLOCK_BYTES as u64))?,
            Response::Done => return Ok(before.status.size_bytes),
            _ => return Err(unexpected()),
        }
        response = daemon.next_response()?;
    }
}

/// Returns the volume's size.
fn read_from_disk(directory: &Directory, image: &mut Image<'_>) -> Result<u64> {
    let lock = directory.lock()?;
    let mut files = directory.open_store(&lock, false)?;
    directory.check_if_overwritten(&mut files, false);
    let memo = MemoFile::peek(directory.memo());
    let store = Offline::with_memo(&mut files, memo.as_deref())?;
    let export = image.args.copy.map_or(Export::Volume, Export::Copy);
    check_stopped(image.args, &store, memo.as_deref(), files.home())?;
    image.lack(store.unreadable_blocks(export).ok_or(Refusal::NoSuchCopy)?)?;
    store.read_all(&mut files, export, &mut |offset, block| {
        let taken = match block {
            Some(data) => image.put(offset, data),
            None => image.lack(1),
        };
        taken.map_err(|error| io::Error::other(format!("{error:#}")))
    })?;
    Ok(store.identity().size_bytes)
}

/// No daemon is there to refuse, and a nightly backup reads no warnings.
fn check_stopped(
    args: &args::Export,
    store: &Offline,
    memo: Option<&[u8]>,
    home: Option<u64>,
) -> Result<()> {
    let copies = store.copies();
    let flaw = match args.copy {
        Some(id) => {
            let is_partial = copies.iter().any(|copy| copy.id == id && copy.partial);
            is_partial.then_some("that copy never arrived whole, and mixes older and newer blocks")
        }
        None if store.is_empty() => {
            let part = copies.iter().find(|copy| copy.replica).map(|copy| {
                format!(", or save what has arrived with --copy {} --salvage", copy.id)
            });
            bail!(
                "this disk has yet to be filled, so no image was written; export on the other node{}",
                part.unwrap_or_default()
            );
        }
        None if store.has_loss(memo)? => Some(LOSS),
        None if store.is_behind(memo)? => Some("this volume lacks acknowledged writes"),
        None => store
            .has_moved(home)
            .then_some("this node's files are copies, and may be an old backup"),
    };
    let Some(flaw) = flaw else {
        if args.copy.is_none() {
            // A disk that has been taken to another machine has none, and must still give a new image.
            if store.has_lost_memo(memo)? {
                warn_and_replace_nothing(args, NO_MEMO)?;
            }
            eprintln!(
                "WARNING: this node is stopped, so the image lacks whatever the other node has \
                 written since the two last met."
            );
        }
        return Ok(());
    };
    // Whoever takes zeros for parts of a copy is salvaging it.
    ensure!(
        args.salvage || (args.copy.is_some() && args.zero_unreadable),
        "{flaw}, so no image was written; export on the other node, or pass --salvage to take what \
         is here"
    );
    eprintln!("WARNING: {flaw}.");
    Ok(())
}

struct Image<'a> {
    args: &'a args::Export,
    draft_path: PathBuf,
    draft: File,
    run_offset: u64,
    run: Vec<u8>,
    data_bytes: u64,
    unreadable_blocks: u64,
}

impl<'a> Image<'a> {
    fn begin(args: &'a args::Export) -> Result<Image<'a>> {
        check_destination(args)?;
        let draft_path = args.file.with_extension(format!("partial-{:08x}", fastrand::u32(..)));
        let draft = OpenOptions::new().write(true).create_new(true).mode(0o600).open(&draft_path);
        let draft = draft.with_context(|| cannot_write(args))?;
        let (run_offset, run, data_bytes, unreadable_blocks) = Default::default();
        Ok(Image { args, draft_path, draft, run_offset, run, data_bytes, unreadable_blocks })
    }

    fn put(&mut self, offset: u64, data: &[u8]) -> Result<()> {
        if offset != self.run_offset + self.run.len() as u64 || self.run.len() >= RUN_BYTES {
            self.write_run()?;
            self.run_offset = offset;
        }
        self.run.extend_from_slice(data);
        self.data_bytes += data.len() as u64;
        Ok(())
    }

    fn lack(&mut self, blocks: u64) -> Result<()> {
        ensure!(
            blocks == 0 || self.args.zero_unreadable || self.args.salvage,
            "some blocks are damaged or are not on this node, so no image was written; export on \
             the other node, or pass --zero-unreadable to put zeros in their place"
        );
        self.unreadable_blocks += blocks;
        Ok(())
    }

    fn write_run(&mut self) -> Result<()> {
        self.draft
            .write_all_at(&self.run, self.run_offset)
            .with_context(|| cannot_write(self.args))?;
        self.run.clear();
        Ok(())
    }

    fn finish(&mut self, size_bytes: u64) -> Result<()> {
        self.write_run()?;
        let sealed = self.draft.set_len(size_bytes).and_then(|()| self.draft.sync_all());
        sealed.with_context(|| cannot_write(self.args))?;
        // An export can take hours, in which something else may have taken the name.
        check_destination(self.args)?;
        // A pair that was set up anew cannot know that it once had a volume, but its backup shows that.
        if self.data_bytes == 0 && has_data(&self.args.file) {
            warn_and_replace_nothing(self.args, BLANK)?;
        }
        fs::rename(&self.draft_path, &self.args.file).with_context(|| cannot_write(self.args))?;
        sync_directory(&self.args.file.with_file_name("."))
    }
}

impl Drop for Image<'_> {
    fn drop(&mut self) {
        let _gone_if_finished = fs::remove_file(&self.draft_path);
    }
}

fn check_destination(args: &args::Export) -> Result<()> {
    let path = args.file.display();
    // A running daemon would keep the replaced file open, and the loss would show only at its
    // next start. The file may as well belong to another node on this machine.
    let neighbours = [".", ".."].map(|up| Directory::new(args.file.with_file_name(up)));
    let mut nodes =
        neighbours.into_iter().filter(Directory::has_settings).chain([args.node.directory()]);
    ensure!(
        !nodes.any(|node| node.owns(&args.file)),
        "{path} is among a node's own files; put the image somewhere else"
    );
    let Ok(existing) = args.file.symlink_metadata() else { return Ok(()) };
    ensure!(existing.is_file(), "{path} is not a regular file; name a new file for the image");
    ensure!(
        existing.len() == 0 || args.overwrite,
        "{path} already holds something; choose another name, or pass --overwrite"
    );
    Ok(())
}

/// Whether it is more than a hole. One that cannot be examined may be.
fn has_data(path: &Path) -> bool {
    match File::open(path) {
        Ok(file) => rustix::fs::seek(file, SeekFrom::Data(0)) != Err(Errno::NXIO),
        Err(error) => error.kind() != io::ErrorKind::NotFound,
    }
}

fn cannot_write(args: &args::Export) -> String {
    format!("cannot write {}; check its directory and the free space there", args.file.display())
}
