//! `twinvol restore`: an import whose image is a backup.

use std::fs::{self, DirBuilder, File};
use std::io::Read;
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use twinvol_admin::control::client::{Connection, unexpected};
use twinvol_admin::control::{Piece, Query, Response};
use twinvol_backup::catalogue::Catalogue;
use twinvol_backup::depot::{self, Settings};
use twinvol_backup::format::Record;
use twinvol_backup::read;
use twinvol_backup::store::{Damaged, Store};
use twinvol_backup::survey::Survey;
use twinvol_host::system::service::owner;
use twinvol_host::units::{date, exact_size};
use twinvol_mirror::Image;

use super::args::Restore;
use super::office::{notes, printable};
use crate::confirm;
use crate::import::{self, Meter, Unheard};

/// A depot sends three.
const MOST_FILES: usize = 16;

pub(crate) fn restore(args: &Restore) -> Result<()> {
    let directory = args.node.directory();
    let status = import::check_ready(&directory)?.status;
    let store = Store::open(&args.from, &Settings::access(&directory)?)?;
    let catalogue = match &args.backup {
        Some(name) => Catalogue::load_chain(&store, name)?,
        None => {
            let survey = Survey::take(&store)?;
            survey.check_no_head_is_lost(&store).context("nothing was restored")?;
            survey.catalogue
        }
    };
    let record = catalogue.choose(args.backup.as_deref()).context("nothing was restored")?;
    let (name, bytes) = (&record.plan.name, record.plan.size_bytes);
    ensure!(
        bytes <= status.size_bytes,
        "nothing was restored, since {name} is larger than the volume; run `twinvol grow` with {} first",
        exact_size(bytes)
    );
    // Sales must be able to go on even if the audit log is damaged.
    let mut files = Vec::new();
    for file in record.files.iter().take(MOST_FILES) {
        match read::file(&store, file) {
            Err(error) if error.is::<Damaged>() => {
                eprintln!("WARNING: {} cannot be restored: {error}.", printable(&file.name));
            }
            contents => files.push((file.name.as_str(), contents?)),
        }
    }
    let mut daemon = Connection::require(&directory)?;
    daemon.ask(&Query::Import)?;
    confirm(&consequences(record, status.linked), args.consent.yes)?;

    let mut meter = Meter::new("Restored");
    let read = read::image(&store, &catalogue, record, |offset, data| {
        meter.note(offset, bytes);
        Ok(import::send_blocks(&daemon, offset, data)?)
    });
    drop(meter);
    let image =
        Image { source: format!("{}/{name}", args.from), bytes, identity: None, in_use: false };
    let sent = read.and_then(|()| Ok(import::send_piece(&daemon, &Piece::End(image), &[])?));
    // A daemon that takes no more has said why.
    if sent.as_ref().is_err_and(|error| !error.is::<Unheard>()) {
        return sent.with_context(|| format!("nothing was restored, since {name} cannot be read"));
    }
    let Response::Imported(imported) = daemon.next_response()? else { return Err(unexpected()) };
    if let Err(error) = depot::note_restore(&directory, &catalogue, name) {
        eprintln!("WARNING: {error:#}. So the next backup may need `twinvol backup run --adopt`.");
    }
    if !files.is_empty() {
        let folder = directory.path().join("restored").join(name);
        owner::take(directory.path()).and_then(|()| save(&folder, files)).with_context(|| {
            format!("the volume is restored, but {} cannot be written", folder.display())
        })?;
        eprintln!("The backup's audit log and settings are in {}.", folder.display());
    }
    import::conclude(&directory, imported, status.linked, args.consent.json)
}

fn consequences(record @ Record { plan, .. }: &Record, is_linked: bool) -> String {
    let (volume, date) = (printable(&plan.volume), date(plan.created_unix_seconds));
    let lines = [
        Some(format!("The volume will be replaced by backup {}, on both nodes.", plan.name)),
        Some(format!("That is {volume} as of {date}, from node {}.", printable(&plan.node))),
        Some("A copy keeps what the volume holds now, unless that is nothing.".into()),
        (!is_linked).then(|| {
            "The other node is out of reach. If it has written, the pair will be diverged.".into()
        }),
    ];
    let notes = notes(record).into_iter().map(|it| format!("Note: {it}."));
    Vec::from_iter(lines.into_iter().flatten().chain(notes)).join("\n  ")
}

fn save(folder: &Path, files: Vec<(&str, impl Read)>) -> Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
    for (name, mut contents) in files {
        let draft = folder.join(".draft");
        let mut file = File::create(&draft)?;
        std::io::copy(&mut contents, &mut file)?;
        file.sync_all()?;
        fs::rename(draft, folder.join(name))?;
    }
    folder.ancestors().take(3).try_for_each(twinvol_host::directory::sync_directory)
}
