//! The open invitation. Whoever has its secret key may, once, name the key that this node trusts.

use std::fs;
use std::io::ErrorKind;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use super::keys::PublicKey;
use super::operators::check_operators;
use super::{Directory, INVITATION, sync_directory};
use crate::units;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Invitation {
    pub key: PublicKey,
    pub expires_unix_seconds: u64,
}

impl Invitation {
    pub fn has_expired(&self) -> bool {
        units::unix_time().as_secs() >= self.expires_unix_seconds
    }
}

impl Directory {
    /// One that cannot be read admits nobody.
    pub fn invitation(&self) -> Option<Invitation> {
        let text = fs::read_to_string(self.path.join(INVITATION)).ok()?;
        toml_edit::de::from_str(&text).ok().filter(|it: &Invitation| !it.has_expired())
    }

    /// In place of any earlier one.
    pub fn set_invitation(&self, invitation: &Invitation) -> Result<()> {
        self.replace(INVITATION, &toml_edit::ser::to_string(invitation)?, 0o600)
    }

    pub fn withdraw_invitation(&self) -> Result<()> {
        match fs::remove_file(self.path.join(INVITATION)) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            Err(error) => Err(error).context("cannot withdraw the invitation"),
            Ok(()) => sync_directory(&self.path),
        }
    }

    /// A pair has two nodes, so the newcomer's key takes the place of any others.
    pub fn redeem(&self, invitation: Invitation, newcomer: PublicKey) -> Result<()> {
        ensure!(self.invitation() == Some(invitation), "its token is used up");
        check_operators(&self.settings()?.operators, &[newcomer])?;
        self.withdraw_invitation()?;
        self.set_trusted_keys(&[newcomer])
    }
}
