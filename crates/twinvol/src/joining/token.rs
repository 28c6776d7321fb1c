//! What `invite` prints: all that the other node needs to know, and a key that works once.

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;

use anyhow::{Context, Error, Result};
use base64ct::{Base64UrlUnpadded, Encoding};
use serde::{Deserialize, Serialize};
use twinvol_host::directory::settings::Settings;

const LABEL: &str = "twinvol-1.";

#[derive(Serialize, Deserialize)]
pub(super) struct Token {
    /// The invitation's key, as text.
    pub(super) secret: String,
    pub(super) expires_unix_seconds: u64,
    /// The inviting node's name.
    pub(super) host: String,
    /// For the node that joins.
    pub(super) settings: Settings,
    /// Each of the inviting node's settings that does not fit there, with its value.
    #[serde(default)]
    pub(super) left_out: BTreeMap<String, String>,
}

impl fmt::Display for Token {
    /// The label at its end shows that it was pasted whole.
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let text = toml_edit::ser::to_string(self).map_err(|_| fmt::Error)?;
        write!(f, "{LABEL}{}.end", Base64UrlUnpadded::encode_string(text.as_bytes()))
    }
}

impl FromStr for Token {
    type Err = Error;

    /// A terminal or a mail may have broken it into lines.
    fn from_str(text: &str) -> Result<Token> {
        let text: String = text.split_whitespace().collect();
        let read = || {
            let body = text.strip_prefix(LABEL)?.strip_suffix(".end")?;
            toml_edit::de::from_slice(&Base64UrlUnpadded::decode_vec(body).ok()?).ok()
        };
        read().context(
            "this is not a whole token of this release; paste all that `twinvol invite DIR` prints \
             on the other node",
        )
    }
}
