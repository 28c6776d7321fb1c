//! What `service status` shows. The names of these fields are those of the JSON.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::plan::Plan;

/// Of the service on this node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum State {
    Starting,
    Serving,
    Stopping,
    /// The other node serves, as far as this one can tell.
    Standby,
    /// Nobody is known to serve.
    Waiting,
    /// By an operator.
    Stopped,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    pub state: State,
    /// The nodes that are known to serve.
    pub serving_on: Vec<String>,
    /// What happens next, or what it takes, as a sentence.
    pub reason: String,
    /// Unless the peer or the address is heard before then.
    pub starts_in_seconds: Option<u64>,
    pub settings: Option<Plan>,
    pub peer_settings: Option<Plan>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Problem {
    NotServing,
    UnplannedTakeover,
    Stopped,
    SettingsDiffer,
    /// If the node that serves were to die, the other would not take over.
    NoStandby,
    /// It runs, but its address does not lead to it.
    Unreachable,
    /// Something could write where or when it should not.
    Unsafe,
    /// An optional one. The service goes on.
    UnitFailed,
}

impl fmt::Display for Status {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}: {}", self.state.name(), self.reason)
    }
}

impl State {
    fn name(self) -> &'static str {
        match self {
            State::Starting => "starting",
            State::Serving => "serving",
            State::Stopping => "stopping",
            State::Standby => "standby",
            State::Waiting => "waiting",
            State::Stopped => "stopped",
        }
    }
}
