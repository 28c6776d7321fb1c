//! A lease that may be out outlasts a restart, whatever the settings are by then. So the store has the length of
//! the longest, and no longer one is granted until that note is durable.

use std::time::Duration;

use super::notes::{self, LEASE};
use super::state::Versions;

impl Versions {
    /// Zero on a disk that has never noted one.
    pub(crate) fn longest_lease(&self) -> Duration {
        notes::load(self.contents().note(LEASE)).unwrap_or_default()
    }

    /// The caller knows that no longer one is out.
    pub(crate) fn note_longest_lease(&mut self, length: Duration) {
        let noted = self.longest_lease();
        if length != noted && !self.memo().disk_is_out() {
            notes::save(self.log.store_mut(), LEASE, &length);
            if length > noted {
                self.lease_noted = self.ticket();
            }
        }
    }

    pub(crate) fn may_grant_leases(&self) -> bool {
        self.log.store().durable() >= self.lease_noted || self.memo().disk_is_out()
    }
}
