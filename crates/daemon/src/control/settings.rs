//! Takes up the keys and settings in the node's directory, and audits what has changed in them.

use std::io;
use std::sync::{PoisonError, mpsc};
use std::time::Duration;

use anyhow::{Result, ensure};
use twinvol_admin::audit;
use twinvol_admin::control::admin::Roster;
use twinvol_admin::tls::{Credentials, Door};
use twinvol_host::directory::Directory;
use twinvol_host::directory::changes::{
    Assignment, Former, UPGRADE_FIRST, Values, abridge, changed_keys, is_abridged,
};
use twinvol_host::directory::invitation::Invitation;
use twinvol_host::directory::settings::Settings;
use twinvol_mirror::{Act, Asker, Refusal};

use crate::handle::{Call, Handle};
use crate::link::Routes;
use crate::listening;
use crate::machine::Machine;

/// Of the store.
const FORMAT_OF_0_4_0: u32 = 8;

/// How much of the file is taken up. Root may have edited it for the next start, and no remote caller
/// may put that into effect, or be named for it.
pub(super) enum Scope {
    All,
    TrustedKeys,
    Assigned(Vec<Assignment>),
}

pub(crate) fn reload(handle: &Handle, roster: &Roster, asker: Option<&Asker>) -> Result<()> {
    reload_within(&Scope::All, handle, roster, asker)
}

fn reload_within(
    scope: &Scope,
    handle: &Handle,
    roster: &Roster,
    asker: Option<&Asker>,
) -> Result<()> {
    // Held throughout, or an older reading could be taken up after a newer one.
    let mut in_effect = handle.in_effect.lock().unwrap_or_else(PoisonError::into_inner);
    let directory = handle.directory.clone();
    let read = move || {
        let found = (directory.settings()?, directory.key()?, directory.invitation());
        directory.keep_spares();
        anyhow::Ok(found)
    };
    let (settings, key, invitation) = handle.apart.spawn("keys", read).wait()??;
    let settings = match scope {
        Scope::All => settings,
        Scope::TrustedKeys => {
            Settings { trusted_keys: settings.trusted_keys, ..in_effect.0.clone() }
        }
        Scope::Assigned(all) => {
            let (old, key) = in_effect.clone();
            let new = old.with(all)?;
            take_up(&old, &new, handle, roster, asker)?;
            let values = new.values_with(key)?;
            in_effect.0 = new;
            return audit_changes(handle, &old.values_with(key)?, values, asker);
        }
    };
    roster.replace(&key, &settings.operators)?;
    let door = invitation.map(|it| open_door(it, handle.clone(), roster.clone())).transpose()?;
    handle.set_credentials(Credentials::with_door(&key, &settings.trusted_keys, door)?)?;

    // The keys are in effect, even if the rest is refused.
    let outcome = take_up(&in_effect.0, &settings, handle, roster, asker);
    let settings = match outcome {
        Ok(()) => settings,
        Err(_) => {
            let Settings { trusted_keys, operators, .. } = settings;
            Settings { trusted_keys, operators, ..in_effect.0.clone() }
        }
    };
    let (old, new) = (in_effect.0.values_with(in_effect.1)?, settings.values_with(key.public())?);
    *in_effect = (settings, key.public());
    audit_changes(handle, &old, new, asker).and(outcome)
}

fn changes(old: &Values, new: &Values, asker: Option<&Asker>) -> Vec<Act> {
    let change = |key: String| {
        let [old, new] = abridge([old, new].map(|it| it.get(&key).map(String::as_str)));
        Act::Setting { asker: asker.cloned(), key, old, new }
    };
    changed_keys(old, new).into_iter().map(change).collect()
}

fn audit_changes(handle: &Handle, old: &Values, new: Values, asker: Option<&Asker>) -> Result<()> {
    if *old == new {
        return Ok(());
    }
    let acts = changes(old, &new, asker);
    let is_recorded = handle.call(|answer| Call::CanRecordSettings(acts.clone(), answer)).wait()?;
    for act in acts {
        handle.tell(Call::AuditSetting(act.into()));
    }
    handle.call(Call::AwaitLog).wait()?;
    // Keys are never refused. If these entries go with the daemon, the next start must find the change.
    if !is_recorded {
        return Ok(());
    }
    let directory = handle.directory.clone();
    let _or_the_log_skips_the_repeats =
        handle.apart.spawn("keys", move || directory.set_audited_values(&new)).wait();
    Ok(())
}

/// The event loop does not run yet. No later change is audited before these.
pub(crate) fn audit_changes_since_last_run(handle: &Handle) -> Result<()> {
    let in_effect = handle.in_effect.lock().unwrap_or_else(PoisonError::into_inner).clone();
    let new = in_effect.0.values_with(in_effect.1)?;
    let Some(mut old) = handle.directory.audited_values() else {
        let _a_full_disk_must_not_stop_the_start = handle.directory.set_audited_values(&new);
        return Ok(());
    };
    let (handle, (locked, is_locked)) = (handle.clone(), mpsc::channel());
    std::thread::Builder::new().name("settings".into()).spawn(move || {
        let _first = handle.in_effect.lock();
        locked.send(())?;
        // Release 0.2.0 logs changes without noting the values, and a node may have gone back to it.
        let (log, witness) = (handle.directory.audit_log(), handle.witness()?);
        let logged =
            handle.apart.spawn("keys", move || audit::last_settings(&log, witness)).wait()?;
        for (key, value) in logged.unwrap_or_default() {
            match value {
                Some(value) if is_abridged(&value) => {}
                Some(value) => drop(old.insert(key, value)),
                None => drop(old.remove(&key)),
            }
        }
        audit_changes(&handle, &old, new, None)
    })?;
    Ok(is_locked.recv()?)
}

/// All or none.
fn take_up(
    old: &Settings,
    new: &Settings,
    handle: &Handle,
    roster: &Roster,
    asker: Option<&Asker>,
) -> Result<()> {
    let but_keys = |it: &Settings| {
        Settings { trusted_keys: Vec::new(), operators: Vec::new(), ..it.clone() }.values()
    };
    let acts = changes(&but_keys(old)?, &but_keys(new)?, asker);
    if acts.is_empty() {
        return Ok(());
    }
    ensure!(old.identity() == new.identity(), "volume, node and size cannot be changed");
    if new.bars_way_back_from(old) {
        let status = handle.call(Call::Report).wait()?.status;
        let readable = status.formats.map_or(0, |it| it.store).max(status.store_format);
        ensure!(status.peer.is_none() || readable >= FORMAT_OF_0_4_0, UPGRADE_FIRST);
    }
    let can_record = handle.call(|answer| Call::CanRecordSettings(acts, answer)).wait()?;
    ensure!(can_record, Refusal::AuditBacklog);
    let routes =
        (old.peer != new.peer).then(|| Routes::to(&new.peer, &handle.waker)).transpose()?;
    let scrub_rate = new.node_config(Duration::ZERO).scrub_bytes_per_second;
    let join = || Machine::join(&handle.directory, new, scrub_rate);
    let machine = (old.machine_budget != new.machine_budget).then(join).transpose()?;
    listening::follow(old, new, handle, roster)?;
    routes.into_iter().for_each(|routes| handle.tell(Call::SetRoutes(routes)));
    machine.into_iter().for_each(|it| handle.tell(Call::SetMachine(it.map(Box::new))));
    new.disk_engine.unwrap_or_default().choose();
    handle.opener.reserve.set(new.reserve.unwrap_or_default());
    handle.tell(Call::Retune(new.clone().into()));
    Ok(())
}

/// As a command on this machine would. If `change` returns the former file, that comes back unless the
/// new one is taken up.
pub(super) fn edit(
    handle: &Handle,
    roster: &Roster,
    asker: &Asker,
    scope: &Scope,
    change: impl FnOnce(&Directory) -> Result<Option<Former>> + Send + 'static,
) -> Result<()> {
    let directory = handle.directory.clone();
    let ((changed, is_changed), (reloaded, outcome)) = (mpsc::channel(), mpsc::channel());
    let edit = handle.apart.spawn("keys", move || {
        let _one_at_a_time = directory.lock_settings()?;
        let former = change(&directory)?;
        changed.send(())?;
        match (outcome.recv()?, former) {
            (Err(refusal), Some(former)) => Err(directory.take_back(former, refusal)),
            (outcome, _) => outcome,
        }
    });
    if is_changed.recv().is_ok() {
        reloaded.send(reload_within(scope, handle, roster, Some(asker)))?;
    }
    edit.wait()?
}

/// For an invitation that was made before the start. The event loop does not run yet.
pub(crate) fn reload_soon(handle: Handle, roster: Roster) -> io::Result<()> {
    let reload = move || {
        if let Err(error) = reload(&handle, &roster, None) {
            log!("WARNING: cannot take up the invitation: {error:#}");
        }
    };
    std::thread::Builder::new().name("door".into()).spawn(reload).map(drop)
}

/// Its thread ends with the credentials that have it.
fn open_door(invitation: Invitation, handle: Handle, roster: Roster) -> io::Result<Door> {
    let (newcomers, arrivals) = mpsc::sync_channel(1);
    std::thread::Builder::new().name("door".into()).spawn(move || {
        for (invitation, key) in arrivals {
            let asker = Asker::new("join", "the token of `twinvol invite`", None);
            match edit(&handle, &roster, &asker, &Scope::TrustedKeys, move |it| {
                it.redeem(invitation, key).map(|()| None)
            }) {
                Ok(()) => log!("a node has joined with the token, and its key is {key}"),
                Err(error) => log!("WARNING: a node cannot join: {error:#}"),
            }
        }
    })?;
    Ok(Door { invitation, newcomers })
}
