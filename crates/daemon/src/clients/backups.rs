//! Keeps a tool that reconnects from mixing two moments in one backup.
//!
//! NBD does not tell a reconnection from a new backup. So after a backup's connection has *broken*, that
//! client's next ones to the same name fail their reads, unless they are of the same snapshot. A refusal would
//! not do: QEMU would try again, and nothing would show when it had given up.

use std::collections::BTreeMap;

use twinvol_host::directory::Directory;
use twinvol_host::directory::open_backups::OpenBackup;
use twinvol_host::system::apart::Apart;
use twinvol_host::system::on_call::OnCall;
use twinvol_host::system::process::has_ended;
use twinvol_host::units::unix_time;
use twinvol_mirror::{Client, ClientId, Export};

use super::names::parse_process_key;

const MOST_BROKEN: usize = 64;
/// An address, unlike a process, is also that of the next night's backup.
const ADDRESS_SECONDS: u64 = 3600;
/// From its first error. nbdkit's retries take half of this.
const RETRY_SECONDS: u64 = 120;

/// How a backup's connection has ended.
pub(super) enum End {
    /// By the client's own word, with no error before that. Or it has had no answer to keep.
    Finished,
    /// After an error. A tool that tries again disconnects politely first.
    Failed,
    /// By a local program, without a word. It may have finished, and will then begin its next backup
    /// where it began this one. Or it is a relay, whose far side will go on from where it was.
    HungUp,
    Broken,
}

pub(crate) struct Backups {
    open: BTreeMap<ClientId, OpenBackup>,
    /// Oldest first.
    broken: Vec<OpenBackup>,
    saves: OnCall<Vec<OpenBackup>>,
}

fn is_namesake(a: &OpenBackup, b: &OpenBackup) -> bool {
    a.client == b.client && a.export == b.export
}

/// It is of the same snapshot, or begins anew.
fn may_follow(new: &OpenBackup, broken: &OpenBackup) -> bool {
    (new.snapshot.is_some() && new.snapshot == broken.snapshot)
        || (new.first_offset.is_some() && new.first_offset == broken.first_offset)
}

impl Backups {
    pub(crate) fn load(directory: Directory, apart: &Apart) -> Backups {
        let unfinished = directory.open_backups();
        let saves = OnCall::new(apart, "backups", move |all, later| {
            if let Err(error) = directory.set_open_backups(later.try_iter().last().unwrap_or(all)) {
                log!("WARNING: a backup that reconnects after a restart may be torn: {error:#}");
            }
        });
        let mut backups = Backups { open: BTreeMap::new(), broken: Vec::new(), saves };
        unfinished.into_iter().for_each(|it| backups.note_broken(it));
        backups
    }

    /// At the opening, and again at the first read. False if this may continue a backup of another moment.
    pub(super) fn begin(
        &mut self,
        id: ClientId,
        who: &Client,
        name: &str,
        export: Export,
        first_offset: Option<u64>,
    ) -> bool {
        let now = unix_time().as_secs();
        self.broken.retain(|it| {
            it.until_unix_seconds.is_none_or(|it| (now..=now + ADDRESS_SECONDS).contains(&it))
        });
        let snapshot = if let Export::Copy(id) = export { Some(id.0) } else { None };
        let backup = OpenBackup {
            client: who.key.clone(),
            is_process: who.is_process,
            export: name.into(),
            snapshot,
            until_unix_seconds: None,
            first_offset,
        };
        let is_torn_from = |it| is_namesake(&backup, it) && !may_follow(&backup, it);
        if !self.open.contains_key(&id) && self.broken.iter().any(is_torn_from) {
            return false;
        }
        self.open.insert(id, backup);
        self.save();
        true
    }

    /// Such a backup has been given an error.
    pub(super) fn fail(&mut self, who: &Client, name: &str) {
        let until = unix_time().as_secs() + RETRY_SECONDS;
        let its = self.broken.iter_mut().filter(|it| it.client == who.key && it.export == name);
        let later = its.filter(|it| it.until_unix_seconds.is_none_or(|it| it > until));
        let mut has_changed = false;
        later.for_each(|it| (it.until_unix_seconds, has_changed) = (Some(until), true));
        if has_changed {
            self.save();
        }
    }

    pub(super) fn end(&mut self, id: ClientId, end: End) {
        let Some(backup) = self.open.remove(&id) else { return };
        let after = |seconds| Some(unix_time().as_secs() + seconds);
        let (until_unix_seconds, first_offset) = match end {
            End::Finished => return self.save(),
            End::Failed => (after(RETRY_SECONDS), None),
            End::HungUp => (after(ADDRESS_SECONDS), backup.first_offset),
            End::Broken => (None, None),
        };
        self.note_broken(OpenBackup { until_unix_seconds, first_offset, ..backup });
        self.save();
    }

    fn note_broken(&mut self, mut backup: OpenBackup) {
        if !backup.is_process {
            backup.until_unix_seconds.get_or_insert(unix_time().as_secs() + ADDRESS_SECONDS);
        }
        // Nothing begins at two places, so one further note stands for all the others.
        let began_elsewhere = |it: &OpenBackup| {
            is_namesake(&backup, it)
                && it.snapshot == backup.snapshot
                && it.first_offset.is_some_and(|it| Some(it) != backup.first_offset)
        };
        if self.broken.iter().any(began_elsewhere) {
            backup.first_offset = None;
        }
        let end = |it: &OpenBackup| it.until_unix_seconds.unwrap_or(u64::MAX);
        self.broken.retain(|it| {
            let is_alike = (it.snapshot, it.first_offset) == (backup.snapshot, backup.first_offset);
            !(is_namesake(&backup, it) && is_alike && end(it) <= end(&backup))
        });
        self.broken.push(backup);
        if self.broken.len() > MOST_BROKEN {
            let is_needless = |it: &OpenBackup| {
                parse_process_key(&it.client)
                    .is_some_and(|(_, pid, started)| has_ended(pid, started))
            };
            self.broken.remove(self.broken.iter().position(is_needless).unwrap_or(0));
        }
    }

    fn save(&self) {
        // A restart breaks those that are open.
        let open = self.open.values().map(|it| OpenBackup { first_offset: None, ..it.clone() });
        self.saves.send(self.broken.iter().cloned().chain(open).collect());
    }
}
