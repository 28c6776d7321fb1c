//! Takes up the keys in the node's directory, and adds that of a node which joins with a token.

use std::io;
use std::sync::mpsc;
use std::sync::{Mutex, PoisonError};

use anyhow::Result;
use twinvol_admin::control::admin::Roster;
use twinvol_admin::tls::{Credentials, Door};
use twinvol_host::directory::invitation::Invitation;
use twinvol_host::directory::keys::PublicKey;

use crate::Handle;

pub(crate) fn reload(handle: &Handle, roster: &Roster) -> Result<()> {
    // Or an older reading could be taken up after a newer one.
    static TURN: Mutex<()> = Mutex::new(());
    let _one_at_a_time = TURN.lock().unwrap_or_else(PoisonError::into_inner);
    let directory = handle.directory.clone();
    let read =
        move || anyhow::Ok((directory.settings()?, directory.key()?, directory.invitation()));
    let (settings, key, invitation) = handle.apart.spawn("keys", read).wait()??;
    roster.replace(&key, &settings.operators)?;
    let door = invitation.map(|it| open_door(it, handle.clone(), roster.clone())).transpose()?;
    handle.set_credentials(Credentials::with_door(&key, &settings.trusted_keys, door)?)
}

/// For an invitation that was made before the start. The event loop does not run yet.
pub(crate) fn reload_soon(handle: Handle, roster: Roster) -> io::Result<()> {
    let reload = move || {
        if let Err(error) = reload(&handle, &roster) {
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
            match admit(invitation, key, &handle, &roster) {
                Ok(()) => log!("a node has joined with the token, and its key is {key}"),
                Err(error) => log!("WARNING: a node cannot join: {error:#}"),
            }
        }
    })?;
    Ok(Door { invitation, newcomers })
}

fn admit(invitation: Invitation, key: PublicKey, handle: &Handle, roster: &Roster) -> Result<()> {
    let directory = handle.directory.clone();
    let redeem = move || {
        let _one_at_a_time = directory.lock_settings()?;
        directory.redeem(invitation, key)
    };
    handle.apart.spawn("keys", redeem).wait()??;
    reload(handle, roster)
}
