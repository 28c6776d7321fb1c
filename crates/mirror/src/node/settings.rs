//! What a driver may change while the node runs.

use std::time::Duration;

use super::state::Node;
use crate::api::{Act, Config, LinkLoss, ScrubProgress};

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
        self.parts.hold.retune(&mut self.parts.versions);
        self.timers.next_heartbeat = self.parts.out.now;
        self.scrub.hurry();
        self.parts.out.goes_on = true;
    }

    pub fn audit_setting(&mut self, mut act: Act) {
        let Act::Setting { asker, .. } = &mut act else {
            panic!("all other acts are the node's own")
        };
        asker.iter_mut().for_each(|it| it.node.clone_from(&self.identity().node));
        self.parts.versions.audit(act);
        self.parts.out.goes_on = true;
    }

    pub fn scrub_progress(&self) -> ScrubProgress {
        self.scrub.progress
    }

    /// With what [`Self::scrub_progress`] gave in an earlier run.
    pub fn resume_scrub(&mut self, progress: ScrubProgress) {
        self.scrub.resume(progress);
    }
}
