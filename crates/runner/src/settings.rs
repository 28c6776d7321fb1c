//! What root has set. It is kept where only root can write, and never in the node's directory.

use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use twinvol_service::Plan;

use crate::address::Address;
use crate::files::write_file;
use crate::members::Family;

const FOLDER: &str = "/etc/twinvol";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Settings {
    /// That of the node's directory, and of the instance of `twinvol-service@`.
    pub name: String,
    pub directory: PathBuf,
    pub source: Source,
    /// Fixed here, so that whoever can write the volume cannot choose the kernel's driver. Empty without a mount.
    pub file_system: String,
    #[serde(alias = "plan_0_4")]
    pub plan: Plan,
    pub fence: Option<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub check: Option<String>,
    /// The plan's units that the operator has asked for. 0.3.0 did not record that.
    #[serde(default)]
    pub named: Option<Vec<String>>,
    /// The plan's optional units that the operator has asked for.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub named_optional: Vec<String>,
    /// The plan's units without which the service starts all the same.
    #[serde(default)]
    pub minor: Vec<String>,
}

/// An export of the node's.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Source {
    pub socket: PathBuf,
    pub export: String,
}

impl Settings {
    pub(crate) fn path(name: &str) -> PathBuf {
        format!("{FOLDER}/{name}.json").into()
    }

    /// A copy is here from before a start until after the stop, for a runner that finds them left over.
    pub(crate) fn path_in_use(name: &str) -> PathBuf {
        format!("/run/twinvol-service/{name}.json").into()
    }

    pub(crate) fn path_of_peers_card(name: &str) -> PathBuf {
        format!("{FOLDER}/{name}.peer").into()
    }

    pub fn load(name: &str) -> Result<Settings> {
        Settings::read(&Settings::path(name))?
            .with_context(|| format!("{name} has no service; run `twinvol service set`"))
    }

    pub(crate) fn read(path: &Path) -> Result<Option<Settings>> {
        let settings = match fs::read(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            bytes => bytes.and_then(|bytes| Ok(serde_json::from_slice(&bytes)?)),
        };
        settings.with_context(|| {
            format!("cannot read {}; run `twinvol service set` again", path.display())
        })
    }

    pub(crate) fn write(&self, path: &Path) -> Result<()> {
        let mut text = serde_json::to_string_pretty(self)?;
        // An earlier runner would pass over such an option. Without its `plan`, it refuses the file.
        if self.plan.new_option().is_some() {
            text = text.replacen("\n  \"plan\":", "\n  \"plan_0_4\":", 1);
        }
        write_file(path, &text, 0o600)
    }

    /// Those of this machine's other services that can be read.
    pub(crate) fn others(&self) -> Vec<Settings> {
        let files = fs::read_dir(FOLDER).into_iter().flatten().flatten().map(|it| it.path());
        let all = files.filter_map(|it| {
            Settings::read(&it).ok()?.filter(|read| Settings::path(&read.name) == it)
        });
        all.filter(|it| it.name != self.name).collect()
    }

    pub(crate) fn vital_units(&self) -> Vec<String> {
        self.plan.units.iter().filter(|it| !self.minor.contains(it)).cloned().collect()
    }

    /// As the units' files are now.
    pub(crate) fn family(&self) -> Result<Family> {
        Family::of(self.named.as_ref().unwrap_or(&self.plan.units), &self.named_optional)
    }

    pub(crate) fn address(&self) -> Option<Address> {
        self.plan.address.as_ref()?.parse().ok()
    }

    /// Whether a service that runs by one need not be restarted to run by the other.
    pub(crate) fn runs_like(&self, other: &Settings) -> bool {
        let (ours, theirs) = (&self.plan, &other.plan);
        (&self.source, &ours.mount, &ours.units, &ours.address)
            == (&other.source, &theirs.mount, &theirs.units, &theirs.address)
    }
}

#[cfg(test)]
impl Settings {
    /// As 0.3.0 has written them.
    pub(crate) fn example(name: &str, units: &[&str]) -> Settings {
        let file = serde_json::json!({
            "name": name,
            "directory": format!("/var/lib/twinvol/{name}"),
            "source": {"socket": format!("/run/twinvol/{name}.sock"), "export": name},
            "file_system": "ext4",
            "plan": {
                "mount": format!("/srv/{name}"), "units": units, "address": "192.0.2.10/24",
                "takeover_seconds": 30, "alone_after_seconds": 60, "has_fence": false
            },
            "fence": null
        });
        serde_json::from_value(file).expect("every later release reads them")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_file_with_a_new_option_is_closed_to_an_earlier_runner() {
        let (scratch, plain) = (tempfile::TempDir::new().unwrap(), Settings::example("depot", &[]));
        let mut checked = plain.clone();
        checked.check = Some("echo '\n  \"plan\":' $HOME %i \\".into());
        checked.plan.has_check = true;
        for (settings, is_open) in [(plain, true), (checked, false)] {
            let path = scratch.path().join("depot.json");
            settings.write(&path).unwrap();
            let file: serde_json::Value =
                serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
            assert_eq!(file.get("plan").is_some(), is_open);
            assert_eq!(Settings::read(&path).unwrap(), Some(settings));
        }
    }
}
