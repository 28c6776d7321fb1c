//! Who may use the admin API.

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use super::keys::PublicKey;
use super::names::check_name;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Operator {
    /// Who the audit log says asked.
    pub name: String,
    pub key: PublicKey,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub read_only: bool,
}

/// A key has one name and one role. Whoever breaks into one node gets its key, and that must not
/// let them decide for the other.
pub fn check_operators(operators: &[Operator], peers_keys: &[PublicKey]) -> Result<()> {
    for (at, Operator { name, key, .. }) in operators.iter().enumerate() {
        check_name(name).map_err(anyhow::Error::msg).context("an operator's name")?;
        ensure!(
            !peers_keys.contains(key),
            "{key} cannot be both the other node's key and operator {name}'s; an operator makes \
             their own with `twinvol fleet keygen`"
        );
        for earlier in &operators[..at] {
            ensure!(
                earlier.name != *name && earlier.key != *key,
                "there is already an operator with that name or key, {}; revoke that one first",
                earlier.name
            );
        }
    }
    Ok(())
}
