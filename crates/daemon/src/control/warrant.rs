//! A remote operator's right to decide. It is checked when an order takes effect, and again at each change
//! of keys for as long as that order waits.

use anyhow::{Context, Result, ensure};
use twinvol_admin::control::admin::Roster;
use twinvol_host::directory::keys::PublicKey;
use twinvol_host::directory::operators::Operator;

#[derive(Clone)]
pub(crate) struct Warrant {
    pub(super) roster: Roster,
    pub(super) key: PublicKey,
}

impl Warrant {
    pub(super) fn operator(&self) -> Result<Operator> {
        self.roster.operator(self.key).context("this key has just been revoked here")
    }

    pub(crate) fn check(&self) -> Result<()> {
        check_may_decide(&self.operator()?)
    }
}

pub(super) fn check_may_decide(operator: &Operator) -> Result<()> {
    ensure!(
        !operator.read_only,
        "operator {}'s key is read-only on this node; use one that was added without --read-only",
        operator.name
    );
    Ok(())
}
