//! The admin API: some of the [control protocol](crate::control), for operators elsewhere.
//!
//! It is the link's TLS under another protocol name, and with another list of pinned keys. The
//! caller pins the node's key, and the node pins its [`Operator`]s' keys. A connection carries one
//! query and its response.
//!
//! - `lobby` takes strangers through the handshake, at a bounded cost. The daemon then decides what
//!   an operator may ask.
//! - `client` is the other end.

pub mod client;
pub mod lobby;

use std::sync::{Arc, Mutex, PoisonError};

use anyhow::Result;
use twinvol_host::directory::keys::{PublicKey, SecretKey};
use twinvol_host::directory::operators::Operator;

use crate::tls::Credentials;

/// Keeps the answer to `Diff` to a few hundred kilobytes.
pub const MAX_RANGES: usize = 1000;
/// Apart from the link's version, so that one operator's machine can ask nodes of many versions.
const PROTOCOL: &str = "twinvol-admin/1";

/// Who is let in now. Clones share it, so that a change takes effect without a restart.
#[derive(Clone)]
pub struct Roster(Arc<Mutex<Arc<Admitted>>>);

struct Admitted {
    credentials: Credentials,
    operators: Vec<Operator>,
}

impl Roster {
    pub fn new(nodes_key: &SecretKey, operators: &[Operator]) -> Result<Roster> {
        let keys: Vec<_> = operators.iter().map(|operator| operator.key).collect();
        let credentials = Credentials::speaking(PROTOCOL, nodes_key, &keys)?;
        let admitted = Admitted { credentials, operators: operators.to_vec() };
        Ok(Roster(Arc::new(Mutex::new(Arc::new(admitted)))))
    }

    pub fn replace(&self, nodes_key: &SecretKey, operators: &[Operator]) -> Result<()> {
        let admitted = Roster::new(nodes_key, operators)?.admitted();
        *self.0.lock().unwrap_or_else(PoisonError::into_inner) = admitted;
        Ok(())
    }

    fn admitted(&self) -> Arc<Admitted> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner).clone()
    }

    pub fn operator(&self, key: PublicKey) -> Option<Operator> {
        self.admitted().operators.iter().find(|operator| operator.key == key).cloned()
    }
}
