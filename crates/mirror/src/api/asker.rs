//! Who asked for a decision. It travels with the decision, so both nodes' audit logs can say.

use std::fmt;

use serde::{Deserialize, Serialize};

/// Each part is cut to this, since askers are kept in the ledger and come from the peer too.
const MAX_CHARS: usize = 128;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Asker {
    /// A user's or an operator's name.
    pub name: String,
    /// What the node checked, like "uid 0 on the control socket".
    pub proof: String,
    /// The person whom the caller says it acts for, like `SUDO_USER`. Nothing has checked it.
    pub claim: Option<String>,
    /// The node that was asked, which fills this in.
    pub node: String,
}

impl Asker {
    pub fn new(name: &str, proof: &str, claim: Option<&str>) -> Asker {
        Asker {
            name: plain(name),
            proof: plain(proof),
            claim: claim.map(plain),
            node: String::new(),
        }
    }
}

/// Short, and with nothing that could forge a line of a log or drive a terminal.
pub(crate) fn plain(text: &str) -> String {
    let printable = |c: char| if c == ' ' || c.is_ascii_graphic() { c } else { '?' };
    text.chars().take(MAX_CHARS).map(printable).collect()
}

impl fmt::Display for Asker {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.claim {
            None => write!(f, "{} ({})", self.name, self.proof),
            Some(claim) => write!(f, "{} ({}; says it is {claim:?})", self.name, self.proof),
        }
    }
}
