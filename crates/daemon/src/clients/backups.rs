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
use twinvol_host::units::unix_time;
use twinvol_mirror::{Client, ClientId, Export};

const MOST_BROKEN: usize = 64;
/// An address, unlike a process, is also that of the next night's backup.
const ADDRESS_SECONDS: u64 = 3600;
/// From its first error. nbdkit's retries take half of this.
const RETRY_SECONDS: u64 = 120;

pub(crate) struct Backups {
    open: BTreeMap<ClientId, OpenBackup>,
    /// Oldest first.
    broken: Vec<OpenBackup>,
    saves: OnCall<Vec<OpenBackup>>,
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

    /// False if this may continue a backup of another moment.
    pub(super) fn begin(&mut self, id: ClientId, who: &Client, name: &str, export: Export) -> bool {
        let now = unix_time().as_secs();
        self.broken.retain(|it| {
            it.until_unix_seconds.is_none_or(|it| (now..=now + ADDRESS_SECONDS).contains(&it))
        });
        let snapshot = if let Export::Copy(id) = export { Some(id.0) } else { None };
        let is_its = |it: &OpenBackup| it.client == who.key && it.export == name;
        self.broken.retain(|it| !(is_its(it) && snapshot.is_some() && it.snapshot == snapshot));
        if self.broken.iter().any(is_its) {
            return false;
        }
        let backup = OpenBackup {
            client: who.key.clone(),
            is_process: who.is_process,
            export: name.into(),
            snapshot,
            until_unix_seconds: None,
        };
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

    pub(super) fn end(&mut self, id: ClientId, is_finished: bool) {
        let Some(backup) = self.open.remove(&id) else { return };
        if !is_finished {
            self.note_broken(backup);
        }
        self.save();
    }

    fn note_broken(&mut self, mut backup: OpenBackup) {
        if !backup.is_process {
            backup.until_unix_seconds.get_or_insert(unix_time().as_secs() + ADDRESS_SECONDS);
        }
        self.broken.push(backup);
        self.broken.drain(..self.broken.len().saturating_sub(MOST_BROKEN));
    }

    fn save(&self) {
        self.saves.send(self.broken.iter().chain(self.open.values()).cloned().collect());
    }
}
