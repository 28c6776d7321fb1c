//! `twinvol export`: a raw image of the volume, a snapshot or a copy, or the changes since a snapshot,
//! from a running node or a stopped one.

mod chain;
mod draft;
mod image;
mod overlay;
mod qcow2;
mod run;
mod stream;

use std::io;

use anyhow::{Result, bail, ensure};
use twinvol_admin::control::client::{Connection, unexpected};
use twinvol_admin::control::{Query, Response, Since};
use twinvol_admin::report::snapshots::SnapshotReport;
use twinvol_admin::report::{Range, Report};
use twinvol_host::directory::Directory;
use twinvol_host::directory::memo::MemoFile;
use twinvol_mirror::{BackupFlaw, CopyId, Export, Offline, Refusal, Walked};
use twinvol_store::BLOCK_BYTES;

use self::image::Image;
use crate::args;

const PARTIAL: &str = "WARNING: that copy never arrived whole, and mixes older and newer blocks.";

pub(super) fn export(args: &args::Export) -> Result<()> {
    let directory = args.node.directory();
    // A data disk on another machine comes without the rest of its node's directory.
    if directory.has_settings() || !directory.has_store()? {
        directory.settings()?;
    }
    let mut image = Image::begin(args)?;
    match Connection::open(&directory)? {
        Some(daemon) => read_from_daemon(&directory, &daemon.report()?, &mut image)?,
        None => read_from_disk(&directory, &mut image)?,
    }
    image.finish()
}

/// Tells the image what it is of. Returns the snapshots that are named: that one, and the older one.
fn choose<'a>(
    image: &mut Image<'_>,
    all: &'a [SnapshotReport],
    volume_bytes: u64,
) -> Result<[Option<&'a SnapshotReport>; 2]> {
    let held =
        |name: &Option<String>| name.as_ref().map(|it| SnapshotReport::held(all, it)).transpose();
    let (snapshot, since) = (held(&image.args.snapshot)?, held(&image.args.since)?);
    if let Some(since) = since {
        snapshot.into_iter().chain([since]).try_for_each(SnapshotReport::check_complete)?;
        let mut older = all.iter().take_while(|it| snapshot.is_none_or(|meant| meant.id != it.id));
        ensure!(
            older.any(|it| it.id == since.id),
            "--since needs the older of two snapshots; `twinvol snapshots` lists them, oldest first"
        );
    }
    // The older one too: the backup of that name may be of the other node's snapshot.
    for SnapshotReport { name, node, flaw, .. } in snapshot.into_iter().chain(since) {
        let then = flaw.map(|flaw| format!("node {node} said when it took {name}: {flaw}"));
        then.into_iter().try_for_each(|it| image.admit_flaw(it))?;
    }
    let label = since.map(|since| chain::label(image.args, snapshot, since)).transpose()?;
    image.be_of(snapshot.map_or(volume_bytes, |it| it.size_bytes), label);
    Ok([snapshot, since])
}

fn is_partial(report: &Report, id: CopyId) -> bool {
    report.copies.iter().any(|copy| copy.partial && copy.id == id.to_string())
}

fn read_from_daemon(directory: &Directory, before: &Report, image: &mut Image<'_>) -> Result<()> {
    let mut daemon = Connection::require(directory)?;
    let [snapshot, since] = choose(image, &before.snapshots, before.size_of(image.args.copy))?
        .map(|it| it.map(SnapshotReport::copy_id).transpose());
    let since = since?.map(|snapshot| Since { snapshot, announces: image.is_stream() });
    let mut response = daemon.ask(&Query::Export { copy: snapshot?.or(image.args.copy), since })?;
    // The image's moment lies between the two reports.
    if let Some(id) = image.args.copy
        && (is_partial(before, id) || is_partial(&Connection::require(directory)?.report()?, id))
    {
        eprintln!("{PARTIAL}");
    }
    image.possible_losses.clone_from(&before.status.possible_losses);
    let mut data = Vec::new();
    loop {
        match response {
            Response::Flawed(flaw) => image.admit_flaw(flaw)?,
            Response::Data(range) => {
                data.resize(usize::try_from(range.length)?, 0);
                daemon.read_data(&mut data)?;
                image.put(range.offset, &data)?;
            }
            Response::Unreadable(range) => image.put_unreadable(range)?,
            Response::Zeros(range) => image.put_zeros(range)?,
            Response::Ahead { range, is_zero } => image.foresee(range, is_zero),
            Response::Done => return Ok(()),
            _ => return Err(unexpected()),
        }
        response = daemon.next_response()?;
    }
}

fn read_from_disk(directory: &Directory, image: &mut Image<'_>) -> Result<()> {
    let lock = directory.lock()?;
    let mut files = directory.open_store(&lock, false)?;
    directory.check_if_overwritten(&mut files, false);
    let memo = MemoFile::peek(directory.memo());
    let store = Offline::with_memo(&mut files, memo.as_deref())?;
    let snapshots = SnapshotReport::list(store.snapshots(), None);
    let [snapshot, since] = choose(image, &snapshots, store.size_bytes(image.args.copy))?;
    let export = if let Some(snapshot) = snapshot {
        snapshot.check_complete()?;
        Export::Copy(snapshot.copy_id()?)
    } else {
        check_stopped(image, &store, memo.as_deref(), files.home())?;
        image.args.copy.map_or(Export::Volume, Export::Copy)
    };
    image.lack(store.unreadable_blocks(export).ok_or(Refusal::NoSuchCopy)?)?;
    let since = since.map(SnapshotReport::copy_id).transpose()?;
    let block = |offset| Range { offset, length: BLOCK_BYTES as u64 };
    if since.is_some() && image.is_stream() {
        store.walk(&mut files, export, since, false, &mut |offset, found| {
            image.foresee(block(offset), matches!(found, Walked::Zeros));
            Ok(())
        })?;
    }
    store.walk(&mut files, export, since, true, &mut |offset, found| {
        let taken = match found {
            Walked::Data(data) => image.put(offset, data),
            Walked::Zeros => image.put_zeros(block(offset)),
            Walked::Unread => image.put_unreadable(block(offset)),
        };
        taken.map_err(|error| io::Error::other(format!("{error:#}")))
    })?;
    Ok(())
}

/// No daemon is there to refuse, and a nightly backup reads no warnings.
fn check_stopped(
    image: &Image<'_>,
    store: &Offline,
    memo: Option<&[u8]>,
    home: Option<u64>,
) -> Result<()> {
    let (args, copies, loss) = (image.args, store.copies(), BackupFlaw::Loss.to_string());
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
        None if store.has_loss(memo)? => Some(loss.as_str()),
        None if store.is_behind(memo)? => Some("this volume lacks acknowledged writes"),
        None => store
            .has_moved(home)
            .then_some("this node's files are copies, and may be an old backup"),
    };
    let Some(flaw) = flaw else {
        if args.copy.is_none() {
            // A disk that has been taken to another machine has none, and must still give a new image.
            if store.has_lost_memo(memo)? {
                image.admit_flaw(BackupFlaw::MemoLost)?;
            }
            image.admit_flaw(BackupFlaw::Stopped)?;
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
