//! The session's rows of the table in `node/tend.rs`.

use std::time::Duration;

use super::copies::{Common, Others};
use super::state::Session;
use crate::api::LinkLoss;
use crate::feed::Outbound;
use crate::parts::Parts;
use crate::versions::Versions;
use crate::wire::DiskState;

#[derive(Clone, Copy, Debug)]
pub(crate) enum SessionChore {
    /// What a commit has freed to be said of copies.
    TellOfCopies,
    /// Takes in a resync's batches.
    Fetch,
    Marks,
    Switch,
    Decision,
    ListBases,
    Lead,
    ListCopies,
    ListSnapshots,
    FetchCopies,
    Recording,
    Growth,
    Surroundings,
    Verify,
    Resync,
    Readable,
}

impl Session {
    /// Until then, [`Self::do_chore`] would do nothing.
    pub(crate) fn chore_due(&self, chore: SessionChore, parts: &Parts) -> Option<Duration> {
        let versions = &parts.versions;
        let is_under_way = match chore {
            SessionChore::TellOfCopies => self.copies.has_news(versions),
            SessionChore::Fetch => self.receiver.has_work(versions),
            SessionChore::Marks => self.has_marks_to_send(versions),
            SessionChore::Switch => self.nears_switch(),
            SessionChore::Decision => self.has_to_decide(),
            SessionChore::ListBases => self.bases.has_news(versions),
            SessionChore::Lead => self.may_change_lead(parts),
            SessionChore::ListCopies => self.copies.has_news(versions),
            SessionChore::ListSnapshots => self.snapshots.has_news(versions),
            SessionChore::FetchCopies => {
                self.bases.to_fetch().is_some() || self.copies.may_fetch(versions, &self.snapshots)
            }
            SessionChore::Recording => self.recording.has_work(versions),
            SessionChore::Growth => self.growth.has_work(),
            SessionChore::Surroundings => self.surroundings.has_work(),
            SessionChore::Verify => self.verifier.has_work(),
            SessionChore::Resync => return self.sender.due(),
            SessionChore::Readable => self.readable.has_reading(),
        };
        is_under_way.then_some(Duration::ZERO)
    }

    pub(crate) fn do_chore(
        &mut self,
        chore: SessionChore,
        parts: &mut Parts,
    ) -> Result<(), LinkLoss> {
        let Parts { versions, out, reader, pacing, .. } = parts;
        let has_disk = self.met.ours.disk != DiskState::Out;
        match chore {
            SessionChore::TellOfCopies => self.copies.send_due(versions, out),
            SessionChore::Fetch => self.receiver.poll(versions, out, self.is_diverged())?,
            SessionChore::Marks => self.send_marks(parts),
            SessionChore::Switch => self.switch_if_due(parts)?,
            SessionChore::Decision => self.decide(parts)?,
            SessionChore::ListBases => self.bases.send_due(versions, out),
            SessionChore::Lead => self.change_lead(parts),
            SessionChore::FetchCopies if self.is_changing_lead() => {}
            SessionChore::ListCopies if has_disk && self.peer_has_disk() => {
                self.copies.announce(versions);
                self.copies.send_due(versions, out);
            }
            SessionChore::ListSnapshots => self.snapshots.send_due(versions, out),
            SessionChore::FetchCopies => {
                if let Some(common) = self.common_version(versions) {
                    let Session { copies, outbound, receiver, snapshots, bases, .. } = self;
                    let others = Others { snapshots, base: bases.to_fetch() };
                    copies.fetch(versions, out, outbound, receiver, others, common);
                }
            }
            SessionChore::Recording => self.recording.send_due(versions, out),
            SessionChore::Growth => self.growth.send_due(versions, out),
            SessionChore::Surroundings if has_disk => self.surroundings.poll(versions, out, reader),
            SessionChore::Verify => {
                let (is_busy, is_level) =
                    (self.clients_are_writing(out.now), self.volumes_are_level());
                self.verifier.poll_copies(versions, out, reader, self.leads(), is_busy);
                if let Some(feed) = self.outbound.as_mut().filter(|_| is_level) {
                    self.verifier.poll(versions, out, reader, feed, is_busy);
                }
            }
            SessionChore::Resync if self.is_mirroring() => {
                self.sender.poll(versions, out, reader, pacing)
            }
            SessionChore::Readable => self.readable.poll_reading(versions, out, reader),
            SessionChore::ListCopies | SessionChore::Surroundings | SessionChore::Resync => {}
        }
        Ok(())
    }

    pub(crate) fn queued_for_feed(&self) -> usize {
        self.outbound.as_ref().map_or(0, Outbound::queued)
    }

    /// `None` while no copy can be fetched in either direction.
    fn common_version(&self, versions: &Versions) -> Option<Common> {
        if self.volumes_are_level() {
            return Some(Common::Volume);
        }
        let is_whole = self.inbound.as_ref().is_some_and(|feed| feed.is_whole(versions));
        (self.is_diverged() && self.is_mirroring() && self.decisions.is_idle())
            .then_some(if is_whole { Common::Replica } else { Common::Nothing })
    }
}
