//! `twinvol backup list`, `check` and `prune`, which need no node.

use std::collections::BTreeMap;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use anyhow::{Result, ensure};
use rustix::process::{Gid, geteuid, umask};
use serde::Serialize;
use twinvol_backup::catalogue::Catalogue;
use twinvol_backup::format::{Kind, Record};
use twinvol_backup::store::{Access, Damaged, SENT, Store, Target};
use twinvol_backup::survey::Survey;
use twinvol_backup::{check, prune};
use twinvol_host::system::service::owner;
use twinvol_host::units::{blocks, date, size, unix_time};

use super::args;
use crate::print_json;

/// What `list --json` prints. Add fields, and never rename one.
#[derive(Serialize)]
struct Entry<'a> {
    name: &'a str,
    volume: &'a str,
    node: &'a str,
    created_unix_seconds: u64,
    size_bytes: u64,
    sent_bytes: u64,
    base: Option<&'a str>,
    /// No other backup has its writes, and nobody has decided against it.
    current: bool,
    notes: Vec<String>,
    /// The unsettled copies that were sent after it, and before the next.
    copies: Vec<Entry<'a>>,
}

fn open(target: &Target) -> Result<Store> {
    Store::open(target, &Access::from_environment())
}

/// A depot wrote it, and a terminal shows it.
pub(super) fn printable(text: &str) -> String {
    text.replace(char::is_control, "?")
}

pub(super) fn notes(record: &Record) -> Vec<String> {
    let lost = record.unreadable_blocks;
    let lost = (lost > 0).then(|| format!("unreadable, and stored as zeros: {}", blocks(lost)));
    record.plan.notes.iter().map(|it| printable(it)).chain(lost).collect()
}

pub(super) fn list(target: &Target, json: bool) -> Result<()> {
    let catalogue = Catalogue::load(&open(target)?)?;
    let (ends, heads, mut entries) = (catalogue.ends(), catalogue.heads(), Vec::<Entry>::new());
    let mut early_copies = Vec::new();
    for record @ Record { plan, .. } in catalogue.records() {
        let is_in = |all: &[&Record]| all.iter().any(|it| it.plan.name == plan.name);
        let side = match (is_in(&heads), is_in(&ends)) {
            (true, _) if heads.len() > 1 => {
                Some("one side of a divergence: no other backup has all of its writes")
            }
            (false, true) => Some("set aside: later backups lack some of its writes"),
            _ => None,
        };
        let mut entry = Entry {
            name: &plan.name,
            volume: &plan.volume,
            node: &plan.node,
            created_unix_seconds: plan.created_unix_seconds,
            size_bytes: plan.size_bytes,
            sent_bytes: record.sent_bytes,
            base: plan.base.as_deref(),
            current: is_in(&heads),
            notes: notes(record).into_iter().chain(side.map(String::from)).collect(),
            copies: Vec::new(),
        };
        match (plan.kind, entries.last_mut()) {
            (Kind::Copy, Some(last)) => last.copies.push(entry),
            (Kind::Copy, None) => early_copies.push(entry),
            (Kind::Volume, _) => {
                entry.copies = std::mem::take(&mut early_copies);
                entries.push(entry);
            }
        }
    }
    entries.extend(early_copies);
    tell_of_unfinished(&catalogue);
    catalogue.faults().values().for_each(|damage| eprintln!("WARNING: {damage}."));
    if json {
        return print_json(&entries);
    }
    if entries.is_empty() {
        eprintln!("There is no whole backup at {target}.");
    }
    for entry in entries.iter().flat_map(|it| [it].into_iter().chain(&it.copies)) {
        let (date, node) = (date(entry.created_unix_seconds), printable(entry.node));
        say!("{}  {date}  from {node}, {} sent", entry.name, size(entry.sent_bytes));
        for note in &entry.notes {
            say!("          {note}");
        }
    }
    Ok(())
}

fn tell_of_unfinished(catalogue: &Catalogue) {
    for plan in catalogue.unfinished() {
        eprintln!("{} is not whole yet, and does not count.", plan.name);
    }
}

pub(super) fn check(target: &Target) -> Result<()> {
    let store = open(target)?;
    let survey = Survey::take(&store)?;
    let (catalogue, overdue) = (&survey.catalogue, survey.overdue(&store, unix_time().as_secs())?);
    tell_of_unfinished(catalogue);
    for name in &survey.doubtful {
        eprintln!(
            "{name} was given up, and has no record, though all of its data may be there. Put that back if it was whole."
        );
    }
    if let Some(key) = survey.strays().next() {
        let count = survey.strays().count();
        eprintln!("WARNING: {count} object(s) are at keys where no depot writes, such as {key}.");
    }
    let check::Faults { mut volumes, files } = check::check(&store, catalogue)?;
    volumes = overdue.into_iter().chain(survey.unexplained.clone()).chain(volumes).collect();
    let records = catalogue.records();
    for name in records.iter().map(|it| &it.plan.name) {
        if !volumes.contains_key(name) && !files.contains_key(name) {
            say!("{name}  whole");
        }
    }
    survey.check_reliable()?;
    let said = |faults: &BTreeMap<String, Damaged>, what: &str| {
        let each =
            faults.iter().map(|(name, it)| format!("\n  {name}: {}", printable(&it.to_string())));
        (!faults.is_empty())
            .then(|| format!("{} backup(s) {what}:{}\n", faults.len(), String::from_iter(each)))
    };
    let said = [
        said(&volumes, "cannot be restored"),
        said(&files, "have a whole volume, but lack part of the audit log or the settings"),
    ];
    let said = String::from_iter(said.into_iter().flatten());
    ensure!(
        said.is_empty(),
        "{said}If a prune ran meanwhile, check again. Otherwise put those objects back, or run \
         `twinvol backup run --full` at the depot."
    );
    ensure!(!records.is_empty(), "there is no whole backup at {target}");
    Ok(())
}

/// Or the depot could not read what root has written.
fn write_for_the_depot(target: &Path) -> Result<()> {
    let [sent, kept] = [SENT, "kept"].map(|it| target.join(it).symlink_metadata().ok());
    match sent.zip(kept.filter(|it| it.uid() == 0 && geteuid().is_root())) {
        // Only root can write the `kept` that it made with an earlier build, so it takes only the group.
        Some((sent, _)) => {
            rustix::thread::set_thread_gid(Gid::from_raw(sent.gid()))?;
            umask(0o022.into());
        }
        None => owner::take(&target.join(SENT))?,
    }
    owner::take(target)
}

fn advise(error: anyhow::Error) -> anyhow::Error {
    let kind = error.root_cause().downcast_ref::<std::io::Error>().map(|it| it.kind());
    if kind != Some(std::io::ErrorKind::PermissionDenied) {
        return error;
    }
    anyhow::anyhow!(
        "{error:#}; the owner of the target's `sent` must be able to write its `kept` too"
    )
}

pub(super) fn prune(args: args::Prune) -> Result<()> {
    if let Target::Folder(path) = &args.place.target {
        write_for_the_depot(path)?;
    }
    let store = open(&args.place.target)?;
    let wish = prune::Wish { keep: args.keep, drop: args.drop, breaks_lock: args.unlock };
    if args.dry_run {
        for name in prune::choose(&store, &wish)? {
            say!("{name}  would be removed");
        }
        return Ok(());
    }
    let prune::Pruned { removed, kept, deleted_bytes } =
        prune::prune(&store, &wish).map_err(advise)?;
    for name in &removed {
        say!("{name}  removed");
    }
    say!(
        "Kept {kept}, and removed {}. Deleted {}, and wrote {}.",
        removed.len(),
        size(deleted_bytes),
        size(store.sent_bytes())
    );
    Ok(())
}
