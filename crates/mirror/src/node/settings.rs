//! What a driver may change while the node runs.

use super::state::Node;
use crate::api::{Act, Config, ScrubProgress};

impl Node {
    /// Takes the timeouts and the scrub's rate from `config`. A lease that is out keeps its length.
    pub fn retune(&mut self, config: &Config) {
        self.parts.versions.retune(config);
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
