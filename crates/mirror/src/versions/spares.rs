//! A version that nobody wants any more may have the only sound instance of a block that this node has yet to
//! fetch: the peer's may have rotted unread. So it stays, for repairs, until the fetching is over. A full
//! disk drops it as it does an instant.

use twinvol_store::{OpenError, Record, Set, VersionId};

use super::notes::{self, SPARES};
use super::state::Versions;

impl Versions {
    /// At a start.
    pub(super) fn load_spares(&mut self) -> Result<(), OpenError> {
        self.space.spares = notes::load_or_default(self.contents(), SPARES)?;
        Ok(())
    }

    /// At the end of this turn, unless something is being fetched.
    pub(super) fn drop_after_fetching(&mut self, version: VersionId) {
        self.space.spares.push(version);
    }

    /// `may_lack_more`: a meeting or a resync has yet to show all that is missing.
    pub(crate) fn review_spares(&mut self, may_lack_more: bool) {
        /// The oldest are the likeliest to have what others lack.
        const MOST: usize = 4;
        if self.space.spares.is_empty() {
            return;
        }
        let is_fetching =
            may_lack_more || self.missing_in_replica() + self.missing_in_snapshots() > 0;
        let mut spares = std::mem::take(&mut self.space.spares);
        spares.retain(|&it| self.contents().has(it));
        for version in spares.split_off(if is_fetching { spares.len().min(MOST) } else { 0 }) {
            self.store.log(Record::Drop(version));
        }
        for &version in &spares {
            self.space.frozen.entry(version).or_insert(None);
            if !self.set(Set::Lost(version)).is_empty() {
                self.clear(Set::Lost(version));
            }
        }
        let bytes = if spares.is_empty() { Default::default() } else { notes::encode(&spares) };
        if self.contents().note(SPARES) != &bytes[..] {
            self.store.log(Record::Note { key: SPARES, bytes });
        }
        self.space.spares = spares;
    }
}
