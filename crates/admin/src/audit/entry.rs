//! One line of the log.
//!
//! ```text
//! {"number":7,"volume":"v","node":"a","time":"...","event":"cut",...,"hash":"HASH"}
//! ```
//!
//! `HASH` is the SHA-256 of the previous line's hash, in hexadecimal, followed by this line up to
//! `,"hash":`. Before the first line stand 64 zeros. Any shell can check that.

use aws_lc_rs::digest;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};
use twinvol_host::units;
use twinvol_mirror::{Act, Anchor, Deed, Identity, Logged};

use super::Hash;

const HASH_FIELD: &str = ",\"hash\":\"";
const LINE_END: &str = "\"}\n";
/// From the hash field to the end of the line.
pub(super) const SEAL_BYTES: usize = HASH_FIELD.len() + 2 * size_of::<Hash>() + LINE_END.len();

#[derive(Debug, Serialize, Deserialize)]
pub struct Entry {
    pub number: u64,
    pub volume: String,
    pub node: String,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub site: Option<String>,
    /// At a cut, the other node's head as last heard. Its root cannot take that back.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub peer_head: Option<String>,
    #[serde(flatten)]
    pub event: Event,
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub hash: String,
}

/// A deed as JSON. A log may hold events that this version does not know.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Event {
    pub time: String,
    #[serde(rename = "event")]
    pub name: String,
    #[serde(flatten)]
    pub facts: Map<String, Value>,
}

impl Event {
    pub fn new(deed: &Deed) -> Event {
        let tagged = serde_json::to_value(&deed.act).and_then(serde_json::from_value::<Map<_, _>>);
        let Some((name, Value::Object(facts))) = tagged.ok().and_then(|it| it.into_iter().next())
        else {
            unreachable!("every act is a struct variant")
        };
        Event { time: units::moment(deed.unix_millis), name, facts }
    }

    pub fn act(&self) -> Option<Act> {
        serde_json::from_value(serde_json::json!({ &self.name: self.facts })).ok()
    }

    /// See [`Logged::take`].
    pub(super) fn take_into(&self, logged: &mut Logged) -> bool {
        !Logged::EVENTS.contains(&self.name.as_str())
            || self.act().is_none_or(|act| logged.take(&act))
    }
}

/// Returns the line that follows `at`, and moves `at` past it.
pub(super) fn encode(
    at: &mut Anchor,
    identity: &Identity,
    site: Option<String>,
    peers_head: Option<Hash>,
    event: Event,
) -> String {
    let (volume, node) = (identity.volume.clone(), identity.node.clone());
    let is_shadowed = |name| event.facts.contains_key(name);
    debug_assert!(
        !["number", "volume", "node", "site", "time", "event", "hash"].into_iter().any(is_shadowed)
    );
    let entry = Entry {
        number: at.entries.saturating_add(1),
        volume,
        node,
        site,
        peer_head: peers_head.filter(|_| event.name == "cut").map(hex::encode),
        event,
        hash: String::new(),
    };
    let mut line = serde_json::to_string(&entry).expect("it is plain data");
    line.pop();
    let head = hash(&at.head, line.as_bytes());
    line += &seal(&head);
    *at = Anchor { entries: entry.number, bytes: at.bytes + line.len() as u64, head };
    line
}

/// The entry, the hash that it states, and whether that follows from `previous`.
pub(super) fn decode(previous: &Hash, line: &[u8]) -> Option<(Entry, Hash, bool)> {
    let entry: Entry = serde_json::from_slice(line).ok()?;
    let stated: Hash = hex::FromHex::from_hex(&entry.hash).ok()?;
    let body = line.strip_suffix(seal(&stated).as_bytes())?;
    Some((entry, stated, hash(previous, body) == stated))
}

pub(super) fn seal(hash: &Hash) -> String {
    format!("{HASH_FIELD}{}{LINE_END}", hex::encode(hash))
}

fn hash(previous: &Hash, body: &[u8]) -> Hash {
    let mut context = digest::Context::new(&digest::SHA256);
    context.update(hex::encode(previous).as_bytes());
    context.update(body);
    context.finish().as_ref().try_into().expect("SHA-256 has 32 bytes")
}
