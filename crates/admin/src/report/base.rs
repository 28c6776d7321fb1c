//! The base of a copy or of a divergence: the volume as both sides had it when they parted.

use std::fmt;

use serde::{Deserialize, Serialize};
use twinvol_host::directory::settings::Settings;
use twinvol_mirror::{BaseInfo, CopyId};

/// Its fields stand among those of a copy, or of the whole report.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct BaseReport {
    /// `None` if it cannot be read on this node.
    pub base_uri: Option<String>,
    /// The same on both nodes, and for all copies that share the base. It never means another version.
    pub base_id: Option<String>,
    /// All of it is on this node's own disk.
    pub base_complete: bool,
    /// Why there is no `base_uri`. `None` too where there is no divergence, or no whole volume.
    pub base_absent: Option<Absence>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Absence {
    GivenUp,
    NotHere,
    NeverHad,
}

impl fmt::Display for Absence {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Absence::GivenUp => {
                "this node gave it up when its disk filled; the other node may still have it"
            }
            Absence::NotHere => {
                "this node does not have all of it, and the other node is away or lacks it too"
            }
            Absence::NeverHad => {
                "none was kept, since this is from no divergence, or from a release before 0.4.0, \
                 or a merge, a promotion or a restore has left it unknown what both sides share"
            }
        })
    }
}

impl BaseReport {
    pub fn new(info: BaseInfo, settings: &Settings) -> BaseReport {
        BaseReport {
            base_uri: info.id().map(|id| settings.base_uri(id)),
            base_id: info.id().map(|id| id.to_string()),
            base_complete: matches!(info, BaseInfo::Whole(_)),
            base_absent: Absence::of(info),
        }
    }

    /// The id under which it is read like a copy.
    pub fn id(&self) -> Result<CopyId, Absence> {
        let id = self.base_id.as_ref().and_then(|it| it.parse().ok());
        id.ok_or(self.base_absent.unwrap_or(Absence::NeverHad))
    }

    /// A line for people, if there is anything to say.
    pub fn describe(&self) -> Option<String> {
        let arriving = if self.base_complete { "" } else { " (still being copied to this node)" };
        let uri = self.base_uri.as_ref().map(|uri| format!("base: {uri}{arriving}"));
        uri.or(self.base_absent.map(|reason| format!("no base: {reason}")))
    }
}

impl Absence {
    /// `None` if it is at hand.
    pub fn of(info: BaseInfo) -> Option<Absence> {
        match info {
            BaseInfo::Whole(_) | BaseInfo::Arriving(_) => None,
            BaseInfo::Lacking(_) => Some(Absence::NotHere),
            BaseInfo::GivenUp => Some(Absence::GivenUp),
            BaseInfo::NeverHad => Some(Absence::NeverHad),
        }
    }
}
