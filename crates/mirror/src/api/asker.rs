//! Who asked for a decision. It travels with the decision, so both nodes' audit logs can say.

use std::fmt;

use minicbor::{Decode, Decoder, Encode, decode};
use serde::{Deserialize, Serialize};

/// Each part is cut to this, since askers are kept in the ledger and come from the peer too.
const MAX_CHARS: usize = 128;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub struct Asker {
    /// A user's or an operator's name.
    #[cbor(n(0), decode_with = "decode_plain")]
    pub name: String,
    /// What the node checked, like "uid 0 on the control socket".
    #[cbor(n(1), decode_with = "decode_plain")]
    pub proof: String,
    /// The person whom the caller says it acts for, like `SUDO_USER`. Nothing has checked it.
    #[cbor(n(2), decode_with = "decode_claim")]
    pub claim: Option<String>,
    /// The node that was asked, which fills this in.
    #[cbor(n(3), decode_with = "decode_plain")]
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

/// For text that comes from the peer.
pub(crate) fn decode_plain<C>(from: &mut Decoder, _: &mut C) -> Result<String, decode::Error> {
    from.str().map(plain)
}

fn decode_claim<C>(from: &mut Decoder, _: &mut C) -> Result<Option<String>, decode::Error> {
    Ok(from.decode::<Option<&str>>()?.map(plain))
}

impl fmt::Display for Asker {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.claim {
            None => write!(f, "{} ({})", self.name, self.proof),
            Some(claim) => write!(f, "{} ({}; says it is {claim:?})", self.name, self.proof),
        }
    }
}
