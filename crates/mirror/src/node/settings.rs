//! What a driver may change while the node runs.

use std::time::Duration;

use super::state::Node;
use crate::api::{Act, Config, LinkLoss, ScrubProgress};
use crate::out::Work;

impl Node {
    /// Takes all that an operator can set from `config`. A lease that is out keeps its length.
    pub fn retune(&mut self, now: Duration, config: &Config) {
        self.set_clock(now);
        let old = self.parts.versions.config();
        // The nodes agree on these when they meet.
        if (old.access, old.auto_merge) != (config.access, config.auto_merge) {
            self.lose_link(LinkLoss::MeetAgain);
        }
        self.parts.versions.retune(config);
        self.note_longer_leases();
        self.parts.hold.retune(&mut self.parts.versions);
        self.timers.next_heartbeat = self.parts.out.now;
        self.scrub.hurry();
        self.parts.out.resume(Work::Command);
    }

    /// If not, the driver must refuse an operator's order to the service.
    pub fn can_record_decision(&self) -> bool {
        self.parts.versions.can_record_decision()
    }

    /// If not, the driver must refuse those changes.
    pub fn can_record_settings(&self, mut acts: Vec<Act>) -> bool {
        acts.iter_mut().for_each(|act| self.sign_setting(act));
        self.parts.versions.can_record_settings(acts)
    }

    pub fn audit_setting(&mut self, mut act: Act) {
        self.sign_setting(&mut act);
        self.parts.versions.audit(act);
        self.parts.out.resume(Work::Command);
    }

    fn sign_setting(&self, act: &mut Act) {
        let Act::Setting { asker, .. } = act else { panic!("all other acts are the node's own") };
        asker.iter_mut().for_each(|it| it.node.clone_from(&self.identity().node));
    }

    pub fn scrub_progress(&self) -> ScrubProgress {
        self.scrub.progress
    }

    /// With what [`Self::scrub_progress`] gave in an earlier run.
    pub fn resume_scrub(&mut self, progress: ScrubProgress) {
        self.scrub.resume(progress);
    }
}
