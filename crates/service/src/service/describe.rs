//! What a node says of the service.

use std::time::Duration;

use twinvol_mirror::Data;

use super::state::Service;
use crate::note::{Note, Unfit};
use crate::runner::{Probe, Stage};
use crate::status::{Problem, State, Status};

/// Unless its address is gone, a silent peer is taken to sell on for this long. So a flap raises no alarm.
const BENEFIT_OF_DOUBT: Duration = Duration::from_secs(30);

impl Service {
    /// Either node is known to have a service. If not, time alone changes nothing.
    pub fn is_set(&self) -> bool {
        self.notes().any(|(_, note)| note.plan.is_some())
    }

    pub fn status(&self) -> Option<Status> {
        let peer_settings = self.theirs.as_ref().and_then(|it| it.plan.clone());
        let serving = self.notes().filter(|(_, note)| note.stage == Stage::Running);
        self.is_set().then(|| Status {
            state: self.state(),
            serving_on: serving.map(|(node, _)| node.to_owned()).collect(),
            reason: self.reason(),
            starts_in_seconds: self.starts_in_seconds(),
            settings: self.record.plan.clone(),
            peer_settings,
        })
    }

    /// Each with a sentence that ends with the next step.
    pub fn problems(&self) -> Vec<(Problem, String)> {
        let Some(Status { state, reason, serving_on, settings, peer_settings, .. }) = self.status()
        else {
            return Vec::new();
        };
        let mut problems = Vec::new();
        let is_served = self.is_served();
        if state == State::Stopped {
            problems.push((Problem::Stopped, reason));
        } else if !is_served && (self.request().is_none() || self.is_overdue()) {
            problems.push((Problem::NotServing, format!("nobody is known to serve: {reason}")));
        }
        if self.record.has_taken_over {
            let sentence = format!(
                "this node started the service without word from {0}, so sales that {0} made alone may \
                 be missing here; bring {0} back, or run `twinvol service accept`",
                self.peer()
            );
            problems.push((Problem::UnplannedTakeover, sentence));
        }
        let differences =
            settings.zip(peer_settings).map(|(ours, theirs)| ours.differences(&theirs));
        if let Some(options) = differences.filter(|it| !it.is_empty()) {
            let sentence = format!(
                "the two nodes' services differ in {}; run the same `twinvol service set` on both",
                options.join(", ")
            );
            problems.push((Problem::SettingsDiffer, sentence));
        }
        for (node, note) in self.notes().filter(|(_, note)| note.stage == Stage::Idle) {
            // The mirror's own findings cover a disk that is out or behind.
            problems.extend(match note.unfit {
                Some(it @ Unfit::Unset) => Some((Problem::SettingsDiffer, format!("{node} {it}"))),
                Some(it @ Unfit::NoRunner) if is_served => {
                    Some((Problem::NoStandby, format!("{node} cannot take over: it {it}")))
                }
                None if note.is_failing && !serving_on.is_empty() => Some((
                    Problem::NoStandby,
                    format!("the service kept failing on {node}; see `twinvol audit` there"),
                )),
                _ => None,
            });
        }
        problems.extend(self.unreachable().map(|it| (Problem::Unreachable, it)));
        problems.extend(self.hazard().or_else(|| self.deafness()).map(|it| (Problem::Unsafe, it)));
        problems.extend(self.notes().find_map(|(node, note)| {
            let warning = note.warning.as_ref()?;
            Some((Problem::UnitFailed, format!("{node} sells on, but the optional unit {warning}")))
        }));
        problems
    }

    fn unreachable(&self) -> Option<String> {
        self.notes().find_map(|(node, note)| match note.probe {
            Probe::Answers => Some(format!(
                "{node} serves, but another machine has its address too; find that with `arping -D`, \
                 and take the address from it"
            )),
            Probe::NoNetwork if self.outlook.data == Data::Diverged => Some(format!(
                "{node} serves, but is cut off from its address's network; check its cables, or \
                 resolve the divergence, which keeps the service from moving"
            )),
            Probe::NoNetwork => Some(format!(
                "{node} serves, but is cut off from its address's network; check its cables, or run \
                 `twinvol service move`"
            )),
            Probe::Silent | Probe::Unasked => None,
        })
    }

    fn hazard(&self) -> Option<String> {
        let kept = self.kept().map(|it| format!("the service has stopped on this node, but {it}"));
        kept.or_else(|| self.runner.as_ref()?.hazard.clone())
    }

    pub(super) fn is_served(&self) -> bool {
        self.state() == State::Serving || (self.peer_seems_to_serve() && self.lapse().is_none())
    }

    pub(super) fn own_lapse(&self) -> Option<String> {
        let report = self.runner.as_ref().filter(|_| self.stage() == Stage::Running)?;
        report.lapse.clone().or_else(|| self.unanswered())
    }

    fn lapse(&self) -> Option<String> {
        self.notes().find_map(|(node, note)| Some(format!("on {node}, {}", note.lapse.as_ref()?)))
    }

    fn notes(&self) -> impl Iterator<Item = (&str, &Note)> {
        let theirs = self.theirs.as_ref().map(|note| (self.peer(), note));
        [(self.name.as_str(), &self.ours)].into_iter().chain(theirs)
    }

    pub(super) fn is_detached(&self) -> bool {
        self.runner.as_ref().is_some_and(|it| it.is_detached)
    }

    fn peer_seems_to_serve(&self) -> bool {
        match self.probe() {
            _ if self.theirs.is_some() => self.peers_stage() == Stage::Running,
            Probe::Silent => false,
            Probe::Answers | Probe::Unasked | Probe::NoNetwork => {
                self.absence.peer_served_at.is_some_and(|at| self.now < at + BENEFIT_OF_DOUBT)
            }
        }
    }

    pub(super) fn state(&self) -> State {
        match self.stage() {
            Stage::Starting => State::Starting,
            Stage::Running if !self.is_detached() && self.own_lapse().is_none() => State::Serving,
            Stage::Stopping => State::Stopping,
            Stage::Idle if self.record.is_stopped() => State::Stopped,
            Stage::Idle if self.peer_seems_to_serve() || self.peers_stage().is_up() => {
                State::Standby
            }
            Stage::Idle | Stage::Fencing | Stage::Running => State::Waiting,
        }
    }

    fn starts_in_seconds(&self) -> Option<u64> {
        let waits = self.theirs.is_none() && self.stage() == Stage::Idle && self.is_wanted();
        let at = self.starts_at().filter(|_| waits)?.max(self.failures.retry_at);
        Some(at.saturating_sub(self.now).as_secs())
    }

    pub(super) fn reason(&self) -> String {
        if let Some(lapse) = self.lapse() {
            return lapse;
        }
        let peer = self.peer();
        match (self.stage(), self.peers_stage()) {
            (Stage::Running, _) if self.is_detached() => {
                "the mount waits for this node to open the volume; see `twinvol status`".into()
            }
            (Stage::Running, _) => "it runs on this node".into(),
            (Stage::Starting, _) => "it is starting on this node".into(),
            (Stage::Stopping, _) => "it is stopping on this node".into(),
            (Stage::Fencing, _) => format!("this node is fencing {peer}, and then takes over"),
            (_, Stage::Running) => format!("it runs on {peer}"),
            (_, Stage::Starting) => format!("it is starting on {peer}"),
            (_, Stage::Stopping) => format!("it is stopping on {peer}"),
            _ if self.record.is_stopped_apart => format!(
                "an operator has stopped it on this node, but {peer} is out of reach, and may sell or \
                 take over; end that with `twinvol service start`"
            ),
            _ if self.record.is_stopped() => {
                "an operator has stopped it; run `twinvol service start`".into()
            }
            _ => self.obstacle().unwrap_or_else(|| self.prospect()),
        }
    }

    fn obstacle(&self) -> Option<String> {
        let mut others = self.notes().filter(|(_, note)| !note.is_kept || note.unfit.is_some());
        let held = others.find_map(|(node, note)| Some((node, note.other_holder.as_ref()?)));
        if let Some((node, holder)) = held {
            return Some(format!(
                "{holder} holds the volume on {node}; end it, or run `twinvol hold --release` there"
            ));
        }
        if let Some((node, _)) =
            self.notes().find(|(_, it)| it.has_leftovers && it.may_have_device())
        {
            return Some(format!(
                "the runner on {node} has gone, and its units may still run; start twinvol-service@ there"
            ));
        }
        let unfit = self.notes().map(|(node, note)| Some(format!("{node} {}", note.unfit?)));
        if let Some(sentences) = unfit.collect::<Option<Vec<_>>>() {
            return Some(sentences.join("; and "));
        }
        let failure = self.absence.fence_failure.as_ref().or(self.failures.last.as_ref())?;
        let wait = self.failures.retry_at.checked_sub(self.now)?.as_secs() + 1;
        Some(format!("{failure}; it is tried again within {wait} s"))
    }

    fn prospect(&self) -> String {
        let peer = self.peer();
        match (&self.theirs, self.probe(), self.starts_in_seconds()) {
            (Some(theirs), ..) if theirs.is_failing => {
                format!("it keeps failing on {peer}; see `twinvol service status` there")
            }
            (Some(_), ..) => "the two nodes are about to start it".into(),
            (_, Probe::Answers, _) if !self.peer_seems_to_serve() => format!(
                "{peer} is out of reach, and the machine that has the address is not heard to serve; \
                 look at {peer}, or find that machine with `arping -D`"
            ),
            (_, Probe::Answers, _) => {
                format!("{peer} is out of reach, but the address answers, so this node waits")
            }
            _ if self.is_held_back() => format!(
                "{peer} is out of reach, but is heard trying to start again, and may have sales that this \
                 node lacks; mend it, restore the link, or sell without those by \
                 `twinvol service start --force`"
            ),
            (_, Probe::NoNetwork, _) => format!(
                "{peer} is out of reach, and so is the address's network; check this machine's cables"
            ),
            (_, _, Some(seconds)) => format!(
                "{peer} is silent, and this node starts in {seconds} s; `twinvol service start --force` \
                 does so now"
            ),
            (_, _, None) => format!(
                "{peer} is silent, and this node is set never to start alone; if {peer} is down, run \
                 `twinvol service start --force`"
            ),
        }
    }
}
