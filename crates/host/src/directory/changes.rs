//! Changing `twinvol.toml` by key, and telling what has changed.

use std::collections::{BTreeMap, BTreeSet};
use std::str::FromStr;
use std::{fmt, fs};

use anyhow::{Result, bail, ensure};
use serde::{Deserialize, Serialize};
use toml_edit::{DocumentMut, Item, Value};

use super::keys::PublicKey;
use super::settings::{NbdAddress, Settings};
use super::{AUDITED, Directory, SETTINGS};

/// The others could lock an operator out, open the volume to the network, or weaken a promise.
const KEYS_FROM_AFAR: [&str; 14] = [
    "site",
    "link_timeout",
    "patience",
    "peer_patience",
    "disk_timeout",
    "last_disk_timeout",
    "peer_search",
    "hold_grace",
    "reserve",
    "scrub_per_second",
    "machine_resync_per_second",
    "busy_poll",
    "carry_per_day",
    "disk_engine",
];

/// `KEY=VALUE`. An empty value stands for the default.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Assignment {
    pub key: String,
    pub value: String,
}

/// Each key that is set, and its value as the file would spell it.
pub type Values = BTreeMap<String, String>;

impl Assignment {
    /// Keeps the comments, even that on the key's own line.
    fn apply(&self, document: &mut DocumentMut) -> Result<()> {
        let Assignment { key, value: text } = self;
        match key.as_str() {
            "volume" | "node" | "size" => bail!("{key} cannot be changed"),
            "trusted_keys" => bail!("use `twinvol trust` and `twinvol untrust` for {key}"),
            "operators" => bail!("use `twinvol operator` for {key}"),
            _ => {}
        }
        // The shell has taken a string's quotes, and no setting is a bare number.
        let mut value = match text.parse() {
            Ok(Value::Integer(_) | Value::Float(_) | Value::Datetime(_)) | Err(_) => text.into(),
            Ok(value) => value,
        };
        value.decor_mut().clear();
        let old = document.get(key).and_then(Item::as_value).map(|it| it.decor().clone());
        *value.decor_mut() = old.unwrap_or_default();
        document[key] = Item::Value(value);
        let read = toml_edit::de::from_str::<Settings>(&document.to_string());
        let fault = read.err().map(|error| error.message().to_owned());
        ensure!(
            !fault.as_ref().is_some_and(|it| it.starts_with(&format!("unknown field `{key}`"))),
            "there is no setting {key:?}; `man twinvol.toml` lists them"
        );
        match fault {
            _ if text.is_empty() => remove(document, key),
            Some(fault) => bail!("{key} cannot be {text:?}: {fault}"),
            None => {}
        }
        Ok(())
    }
}

/// Its comments move to the end of the settings.
fn remove(document: &mut DocumentMut, key: &str) {
    let Some((key, item)) = document.remove_entry(key) else { return };
    let around = [key.leaf_decor().prefix(), item.as_value().and_then(|it| it.decor().suffix())];
    let comments = around.into_iter().filter_map(|it| it?.as_str()).filter(|it| it.contains('#'));
    let comments: String = comments.map(|it| format!("{}\n", it.trim())).collect();
    let trailing = comments + document.trailing().as_str().unwrap_or_default();
    document.set_trailing(trailing);
}

impl FromStr for Assignment {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Assignment, Self::Err> {
        let (key, value) = text.split_once('=').ok_or("write KEY=VALUE, like hold_grace=10s")?;
        Ok(Assignment { key: key.trim().into(), value: value.trim().into() })
    }
}

impl fmt::Display for Assignment {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}={}", self.key, self.value)
    }
}

/// The text of a file with all of them, if that is valid.
fn assign(text: &str, assignments: &[Assignment]) -> Result<String> {
    let mut document = text.parse()?;
    assignments.iter().try_for_each(|it| it.apply(&mut document))?;
    let text = document.to_string();
    let settings = Settings::from_toml(&text)?;
    if let NbdAddress::Tcp(address) = &settings.nbd
        && assignments.iter().any(|it| it.key.starts_with("nbd"))
    {
        settings.check_nbd_exposure(address.resolve()?[0])?;
    }
    Ok(text)
}

pub fn check_for_afar(assignments: &[Assignment]) -> Result<()> {
    const ANY_NODE: &str =
        "volume = 'v'\nnode = 'a'\nsize = '4KiB'\nlisten = 'a:1'\npeer = 'b:1'\nnbd = 'unix:nbd'\n";
    let mut keys = assignments.iter().map(|it| it.key.as_str());
    if let Some(key) = keys.find(|key| !KEYS_FROM_AFAR.contains(key)) {
        bail!("{key:?} cannot be set from afar; these can: {}", KEYS_FROM_AFAR.join(", "));
    }
    assign(ANY_NODE, assignments).map(drop)
}

/// Why [`Settings::bars_way_back_from`] is refused.
pub const UPGRADE_FIRST: &str = "twinvol 0.3.0 does not start with the setting `site`, and this node may have to \
    go back to that; set it once both nodes run this release, and are linked";

impl Settings {
    /// These, with nothing else changed.
    pub fn with(&self, assignments: &[Assignment]) -> Result<Settings> {
        Settings::from_toml(&assign(&toml_edit::ser::to_string(self)?, assignments)?)
    }

    /// It has gained a key that release 0.3.0 refuses.
    pub fn bars_way_back_from(&self, old: &Settings) -> bool {
        self.site.is_some() && old.site.is_none()
    }

    /// All of which a change is audited.
    pub fn values_with(&self, key: PublicKey) -> Result<Values> {
        let mut values = self.values()?;
        values.insert("key".into(), key.to_string());
        Ok(values)
    }

    pub fn values(&self) -> Result<Values> {
        let spell = |item: &Item| item.as_str().map_or(item.to_string().trim().into(), Into::into);
        let document = toml_edit::ser::to_document(self)?;
        Ok(document.iter().map(|(key, item)| (key.to_owned(), spell(item))).collect())
    }
}

pub fn changed_keys(old: &Values, new: &Values) -> BTreeSet<String> {
    old.keys().chain(new.keys()).filter(|&key| old.get(key) != new.get(key)).cloned().collect()
}

/// An old and a new value, short enough for an entry of the audit log. Of a long one, such as a list of
/// hundreds of operators, that leaves the part around the difference.
pub fn abridge(values: [Option<&str>; 2]) -> [Option<String>; 2] {
    const MAX_BYTES: usize = 8 << 10;
    /// More than an item of any list.
    const AROUND_BYTES: usize = 256;
    let [old, new] = values.map(|it| it.unwrap_or_default().bytes());
    let head = old.clone().zip(new.clone()).take_while(|(a, b)| a == b).count();
    let [old, new] = [old, new].map(|it| it.skip(head).rev());
    let tail = old.zip(new).take_while(|(a, b)| a == b).count();
    let abridge = |value: &str| {
        if value.len() <= MAX_BYTES {
            return value.to_owned();
        }
        let start = head.saturating_sub(AROUND_BYTES);
        let end = (value.len() - tail.saturating_sub(AROUND_BYTES)).min(start + MAX_BYTES);
        let [before, after] = [start > 0, end < value.len()].map(|it| if it { "..." } else { "" });
        format!("{before}{}{after}", String::from_utf8_lossy(&value.as_bytes()[start..end]))
    };
    values.map(|it| it.map(abridge))
}

pub fn is_abridged(value: &str) -> bool {
    value.starts_with("...") || value.ends_with("...")
}

/// The file as it was before a change.
pub struct Former(String);

impl Directory {
    /// `None` before the first start.
    pub fn audited_values(&self) -> Option<Values> {
        toml_edit::de::from_str(&fs::read_to_string(self.path.join(AUDITED)).ok()?).ok()
    }

    pub fn set_audited_values(&self, values: &Values) -> Result<()> {
        self.replace(AUDITED, &toml_edit::ser::to_string(values)?, 0o600)
    }

    /// Before a change on a node that has run only under 0.2.0.
    pub(super) fn note_values_once(&self) -> Result<()> {
        if !self.audit_log().exists() || self.audited_values().is_some() {
            return Ok(());
        }
        self.set_audited_values(&self.settings()?.values_with(self.key()?.public())?)
    }

    /// What the settings would be.
    pub fn settings_with(&self, assignments: &[Assignment]) -> Result<Settings> {
        self.parse_settings(&assign(&self.settings_text()?, assignments)?)
    }

    /// All or none.
    pub fn assign(&self, assignments: &[Assignment]) -> Result<Former> {
        let text = self.settings_text()?;
        self.replace(SETTINGS, &assign(&text, assignments)?, 0o644).map(|()| Former(text))
    }

    /// Returns the refusal, with what has become of the file.
    pub fn take_back(&self, Former(text): Former, refusal: anyhow::Error) -> anyhow::Error {
        match self.replace(SETTINGS, &text, 0o644) {
            Ok(()) => refusal.context("nothing is changed"),
            Err(error) => {
                error.context(format!("{refusal:#}; and {SETTINGS} still has the change"))
            }
        }
    }
}
