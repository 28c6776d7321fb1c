//! A node that has been rebuilt or restored does not know its former clients. A boot has ended those on
//! its own machine. Without one, any process from before may have a cache.

use serde::{Deserialize, Serialize};

use crate::api::Client;

/// Processes that started before this may have been forgotten. See [`Config::started`](crate::Config::started).
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(from = "Stored", into = "Stored")]
pub(super) struct Horizon(pub(super) Option<u64>);

/// Release 0.3.0 has a list of clients' keys in this place, and ignores one that is no client's.
type Stored = Vec<(String, u8)>;
const KEY: &str = "horizon ";

impl Horizon {
    pub(super) fn hides(self, client: &Client) -> bool {
        let started = client.program.as_ref().and_then(|it| it.started);
        started.zip(self.0).is_some_and(|(started, horizon)| started < horizon)
    }
}

impl From<Stored> for Horizon {
    fn from(stored: Stored) -> Horizon {
        Horizon(stored.iter().find_map(|it| it.0.strip_prefix(KEY)?.parse().ok()))
    }
}

impl From<Horizon> for Stored {
    fn from(horizon: Horizon) -> Stored {
        Vec::from_iter(horizon.0.map(|it| (format!("{KEY}{it}"), 0)))
    }
}
