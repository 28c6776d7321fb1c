//! `twinvol mount` and `unmount`: any version but the live one, as a file system.

mod failures;
pub(crate) mod overlay;
pub(crate) mod readings;

use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use twinvol_admin::control::Subject;
use twinvol_admin::control::client::Connection;
use twinvol_admin::report::{CopyReport, Report};
use twinvol_host::directory::Directory;
use twinvol_host::units::blocks;
use twinvol_mirror::{Refusal, State};
use twinvol_recover::super_journal::{self, Outcome};

use self::failures::Failures;
use self::overlay::{Overlay, Place};
use crate::args::{Node, copy_id};
use crate::snapshots::{self, Named};

#[derive(Args)]
pub(super) struct Mount {
    #[command(flatten)]
    node: Node,
    /// A copy's id, a snapshot's name, or a node's name: for its side of a divergence, and
    /// afterwards for the one unsettled copy that has its writes. Say node:NAME if a snapshot has that name too
    #[arg(value_name = "ID|NAME")]
    version: String,
    /// An empty directory, which is made if there is none
    path: PathBuf,
    /// As `diff` numbers it; needed only if several have a file system
    #[arg(long, value_name = "NUMBER")]
    partition: Option<u32>,
    /// Mount its base instead: the volume as both sides had it when that cut began
    #[arg(long)]
    base: bool,
}

#[derive(Args)]
#[command(allow_missing_positional = true)]
pub(super) struct Unmount {
    /// The node's directory, which may be left out
    dir: Option<PathBuf>,
    /// As it was given to `mount`
    pub(super) path: PathBuf,
}

pub(super) fn mount(Mount { node, version, path, partition, base }: &Mount) -> Result<()> {
    let directory = node.directory();
    let report = steady_report(&directory)?;
    let (subject, version) = find(&report, version)?;
    let (subject, version) = match (base, subject) {
        (true, subject) => {
            let of = if let Subject::Copy(_) = subject { &version } else { "the two sides" };
            (Subject::Copy(crate::base::of(&report, &subject)?), format!("the base of {of}"))
        }
        (false, subject) => {
            let is_it =
                |it: &&CopyReport| matches!(subject, Subject::Copy(id) if it.id == id.to_string());
            report.copies.iter().filter(is_it).try_for_each(check_whole)?;
            (subject, version)
        }
    };
    let is_new = !path.exists();
    let is_free = || fs::read_dir(path).is_ok_and(|mut it| it.next().is_none());
    // Sales that went there would be gone with the overlay.
    ensure!(
        is_new || (is_free() && !twinvol_runner::is_mounted(&path.to_string_lossy())),
        "{} is not an empty directory, or something is mounted on it",
        path.display()
    );
    // Taken first, so that it names no write that the mount lacks.
    let fingerprint = readings::fingerprint(&directory, subject.clone())?;
    let side = side_of(&report, &subject);
    let overlay = Overlay::open(&directory, subject)?;
    let place = only_place(&overlay, *partition)?;
    if let Some(fingerprint) = fingerprint {
        readings::note_mount(&directory, fingerprint, side, &report.copies)?;
    }
    fs::create_dir_all(path).with_context(|| format!("cannot make {}", path.display()))?;
    let mounted = overlay.mount(&place, path);
    // The file system's own journal may have been replayed only in part.
    let checked = overlay.check();
    if mounted.is_ok() && checked.is_err() {
        twinvol_runner::unmount(&std::path::absolute(path)?.to_string_lossy())?;
    }
    checked.and(mounted).inspect_err(|_| drop(is_new.then(|| fs::remove_dir(path))))?;
    decide_transactions(path);
    say!(
        "Mounted {version} on {}. Whatever is written there goes with `twinvol unmount`.",
        path.display()
    );
    Ok(())
}

/// So that SQLite recovers here as it would at the real path.
fn decide_transactions(root: &Path) {
    match super_journal::decide_all(root) {
        Ok(decided) => {
            for (journal, outcome) in decided {
                let outcome = match outcome {
                    Outcome::Committed => "it was committed",
                    Outcome::RolledBack => "it was not committed, and SQLite will roll it back",
                    Outcome::Unknown => {
                        "its main file is not here, so it may have been committed, but SQLite will roll it back"
                    }
                };
                eprintln!(
                    "{journal:?} is of a transaction across several SQLite files: {outcome}."
                );
            }
        }
        Err(error) => eprintln!(
            "A transaction across several SQLite files may look committed here though it was not: {error:#}"
        ),
    }
}

/// The node whose volume it is, if it can still gain writes.
fn side_of(report: &Report, subject: &Subject) -> Option<String> {
    match subject {
        Subject::OwnVolume => Some(report.status.node.clone()),
        Subject::Copy(id) if report.replica().is_none_or(|it| it.id != id.to_string()) => None,
        Subject::Copy(_) | Subject::PeersVolume => report.status.peer.clone(),
    }
}

/// With what to call it. A name never means anything else here than it does to `release` and `promote`.
pub(crate) fn find(report: &Report, name: &str) -> Result<(Subject, String)> {
    let status = &report.status;
    let is_side = |name| name == status.node || status.peer.as_deref() == Some(name);
    if let Some(node) = name.strip_prefix("node:").filter(|&it| is_side(it)) {
        return find_side(report, node);
    }
    let by_id = || report.snapshots.iter().find(|it| it.id == name).map(Named::Snapshot);
    match snapshots::find(report, name).ok().or_else(by_id) {
        Some(Named::Copy(_, copy)) => of_copy(copy),
        Some(Named::Snapshot(it)) => {
            ensure!(
                !(is_side(name)
                    && (has_sides(report) || report.unsettled_copies().any(|it| it.node == name))),
                "{name} could mean the snapshot or the node; say {} for the snapshot, or node:{name}",
                it.id
            );
            it.check_held()?;
            Ok((Subject::Copy(it.copy_id()?), format!("snapshot {}", it.name)))
        }
        None if is_side(name) => find_side(report, name),
        None => bail!("no copy, snapshot or node is called {name:?}; see `twinvol copies`"),
    }
}

fn of_copy(copy: &CopyReport) -> Result<(Subject, String)> {
    let id = copy_id(&copy.id).map_err(anyhow::Error::msg)?;
    Ok((Subject::Copy(id), format!("copy {id}")))
}

fn has_sides(report: &Report) -> bool {
    report.status.state == State::Diverged || report.replica().is_some()
}

fn find_side(report: &Report, name: &str) -> Result<(Subject, String)> {
    if has_sides(report) {
        if let Some(CopyReport { id, .. }) =
            report.unsettled_copies().find(|it| it.node == name && !it.replica)
        {
            bail!(
                "{name} could mean its present version, or its unsettled copy {id}; give the id for \
                 that copy, or settle it first, or resolve and give the id of the new one"
            );
        }
        let side =
            if name == report.status.node { Subject::OwnVolume } else { Subject::PeersVolume };
        return Ok((side, format!("{name}'s version, as it is now,")));
    }
    match Vec::from_iter(report.unsettled_copies().filter(|copy| copy.node == name))[..] {
        [copy] => of_copy(copy),
        [] => bail!(
            "the pair has not diverged, and no unsettled copy is {name}'s; see `twinvol copies`"
        ),
        _ => bail!(
            "several unsettled copies are {name}'s; give the id of one, from `twinvol copies`"
        ),
    }
}

/// Just after a resolve, its copy is yet to be listed, and an older one must not be taken for it.
pub(crate) fn steady_report(directory: &Directory) -> Result<Report> {
    let deadline = Instant::now() + Duration::from_secs(5);
    loop {
        let report = Connection::require(directory)?.report()?;
        let is_steady = matches!(report.status.state, State::Connected | State::Diverged);
        if is_steady || !report.status.linked || Instant::now() > deadline {
            return Ok(report);
        }
        std::thread::sleep(Duration::from_millis(20));
    }
}

pub(crate) fn check_whole(copy: &CopyReport) -> Result<()> {
    let CopyReport { id, unreadable_blocks, .. } = copy;
    ensure!(!copy.in_flight, "copy {id} holds only writes that were in flight, and no file system");
    ensure!(
        !copy.under_holes,
        "copy {id} holds only the older data of some blocks, and no file system"
    );
    ensure!(copy.complete || copy.replica, Refusal::CopyNotHere);
    ensure!(
        !copy.partial && *unreadable_blocks == 0,
        "copy {id} is partial here, with {} unreadable, so sales could be missed; use the other node, or \
         salvage it with `twinvol export --copy {id} --salvage`",
        blocks(*unreadable_blocks)
    );
    Ok(())
}

pub(crate) fn only_place(overlay: &Overlay, partition: Option<u32>) -> Result<Place> {
    let mut places = overlay.places(partition)?;
    if places.len() > 1 {
        places.retain(|place| overlay.file_system(place).is_ok());
    }
    match &places[..] {
        [] => bail!("no partition holds an ext4 or XFS file system"),
        [_] => Ok(places.remove(0)),
        _ => {
            let names = Vec::from_iter(places.iter().map(Place::to_string)).join(" and ");
            bail!("{names} each hold a file system; choose one with --partition")
        }
    }
}

pub(super) fn unmount(path: &Path) -> Result<()> {
    let path = fs::canonicalize(path).or_else(|_| std::path::absolute(path))?;
    let overlay = overlay::under(&path)
        .with_context(|| format!("`twinvol mount` has mounted nothing on {}", path.display()))?;
    let failures = Failures::find(&overlay);
    // Before the unmount's own requests, which nobody reads.
    let checked = failures.as_ref().map_or(Ok(()), Failures::check);
    twinvol_runner::unmount(&path.to_string_lossy())?;
    say!("Unmounted {}.", path.display());
    if failures.is_none() {
        eprintln!(
            "Nothing shows whether all its reads succeeded, since its overlay's programs were not found."
        );
    }
    checked.context("what was read there may be incomplete")
}
