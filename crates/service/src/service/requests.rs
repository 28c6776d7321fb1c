//! An operator's request, from when it is made on either node until it is answered.

use std::fmt;
use std::time::Duration;

use twinvol_mirror::{Act, Asker, ServiceStep};

use super::state::{Failures, Refusal, Service};
use crate::note::{Goal, Note, Request, Unfit};
use crate::runner::{Probe, Stage, Task};

/// A request fails once nothing has been starting or stopping for this long.
const STANDSTILL: Duration = Duration::from_secs(6);
/// A stop or a move waits for a start that is younger than this, and calls an older one off.
const SLOW_START: Duration = Duration::from_secs(20);

#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Ask {
    Start {
        /// Without the peer, even on a standby or on a node that is behind.
        force: bool,
    },
    Stop,
    Move(String),
    /// That sales may be missing after an unplanned takeover.
    Accept,
    /// Root has removed the service from this machine.
    Unset,
}

impl fmt::Display for Ask {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Ask::Start { force: false } => f.write_str("start the service"),
            Ask::Start { force: true } => f.write_str("start the service by force"),
            Ask::Stop => f.write_str("stop the service"),
            Ask::Move(node) => write!(f, "move the service to {node:?}"),
            Ask::Accept => f.write_str("accept an unplanned takeover"),
            Ask::Unset => f.write_str("forget the service"),
        }
    }
}

impl Service {
    /// Unless it is refused at once, it gets one answer from [`Self::take_answer`], after some polls.
    /// An earlier one that still waits then gets none.
    pub fn ask(&mut self, ask: Ask, mut asker: Asker) -> Result<(), Refusal> {
        let replaces = self.request().map(|it| it.number);
        if (replaces.is_some() && !self.is_overdue()) || self.answer.is_some() {
            return Err(Refusal::Busy);
        }
        asker.node.clone_from(&self.name);
        let goal = match ask {
            Ask::Unset => {
                (self.record.plan, self.record.has_taken_over) = (None, false);
                None
            }
            _ if self.record.plan.is_none() => return Err(Refusal::Unset),
            Ask::Accept if !self.record.has_taken_over => return Err(Refusal::NothingToAccept),
            Ask::Accept => {
                self.record.has_taken_over = false;
                self.audit(ServiceStep::Accept, Some(asker.clone()), "sales may be missing");
                None
            }
            Ask::Start { force } => {
                self.check_start(force)?;
                self.record.set_stopped(false);
                Some(Goal::Anywhere)
            }
            Ask::Move(node) => {
                self.check_move(&node)?;
                self.record.set_stopped(false);
                Some(Goal::On(node))
            }
            Ask::Stop => Some(Goal::Nowhere),
        };
        self.answer = goal.is_none().then_some(Ok(()));
        self.ours.request =
            goal.map(|goal| Request { number: self.next_number(), goal, asker, replaces });
        self.request_moved_at = self.now;
        Ok(())
    }

    /// Refuses the move that was asked for here, unless the service has begun to leave its node.
    pub fn withdraw_move(&mut self, reason: &str) {
        let Some(Request { goal: Goal::On(node), .. }) = &self.ours.request else { return };
        let source = if *node == self.name { self.peers_stage() } else { self.stage() };
        if source.is_up() {
            (self.ours.request, self.answer) = (None, Some(Err(Refusal::Failed(reason.into()))));
        }
    }

    pub fn take_answer(&mut self) -> Option<Result<(), Refusal>> {
        self.answer.take()
    }

    fn check_start(&self, force: bool) -> Result<(), Refusal> {
        let peer_can =
            self.theirs.as_ref().is_some_and(|it| it.unfit.is_none() || it.stage.is_up());
        let is_forced = force && self.theirs.is_none();
        match self.unfit() {
            _ if self.stage().is_up() || peer_can => Ok(()),
            None | Some(Unfit::Behind) if is_forced && self.probe() == Probe::Answers => {
                Err(Refusal::Failed(format!(
                    "another machine has the address, so {} may be selling; stop it there first",
                    self.peer()
                )))
            }
            None | Some(Unfit::Behind) if is_forced => Ok(()),
            Some(unfit) => Err(Refusal::Failed(format!("{} {unfit}", self.name))),
            None if self.theirs.is_some() || self.record.served_last() => Ok(()),
            None => Err(Refusal::NeedsForce),
        }
    }

    pub(super) fn check_move(&self, node: &str) -> Result<(), Refusal> {
        if node != self.name && self.outlook.peer.as_deref() != Some(node) {
            return Err(Refusal::NoSuchNode(node.to_owned()));
        }
        let target = if node == self.name { Some(&self.ours) } else { self.theirs.as_ref() };
        match target.map(|it| (it.stage, it.unfit)) {
            Some((stage, _)) if stage.is_up() => Ok(()),
            _ if self.theirs.is_none() || !self.outlook.is_level => Err(Refusal::NotLevel),
            // Its note is a moment older than what the mirror says.
            Some((_, Some(Unfit::Behind))) => Err(Refusal::NotLevel),
            Some((_, Some(unfit))) => Err(Refusal::Failed(format!("{node} {unfit}"))),
            _ => Ok(()),
        }
    }

    /// The link has ended, and with it all that was agreed on it.
    pub(super) fn part(&mut self) {
        (self.ours.claim, self.ours.consent, self.ours.bid) = (None, None, None);
        // A start that has begun here needs the peer no more. Its own writes may be what ended the link.
        let is_up = self.stage().is_up();
        let needs_peer = |goal: &Goal| match goal {
            Goal::Anywhere => !is_up,
            Goal::On(node) => !is_up || *node != self.name,
            Goal::Nowhere => true,
        };
        let Some(request) = self.ours.request.take_if(|it| needs_peer(&it.goal)) else { return };
        self.answer = Some(Err(Refusal::LinkLost));
        // A stop that the peer may not have heard must not reach it hours later.
        if request.goal == Goal::Nowhere && self.record.wish.is_stopped {
            self.record.set_stopped(false);
            self.record.is_stopped_apart = true;
        }
    }

    pub(super) fn yield_if_asked(&mut self) {
        let number = self.request().map(|it| it.number);
        self.ours.failure.take_if(|(failed, _)| Some(*failed) != number);
        let Some(request) = self.request().filter(|_| self.ours.failure.is_none()) else { return };
        let (step, reason) = match &request.goal {
            // The peer is about to refuse it, or may once it has stopped.
            Goal::Nowhere
                if self.stage().is_up()
                    && self
                        .theirs
                        .as_ref()
                        .is_some_and(|it| it.is_kept || it.stage.may_have_mount()) =>
            {
                return;
            }
            Goal::Nowhere => (ServiceStep::Stop, "an operator asked for it".into()),
            Goal::On(node) if *node != self.name => {
                (ServiceStep::Move, format!("it goes to {}", self.peer()))
            }
            // Whoever asks has seen to the cause.
            Goal::On(_) | Goal::Anywhere => return self.failures = Failures::default(),
        };
        let task = match self.stage() {
            Stage::Running if step == ServiceStep::Move && self.probe() == Probe::Answers => {
                return self
                    .fail_request("another machine has the address too; take it from that first");
            }
            Stage::Running if self.would_not_stop() => Task::Abort,
            Stage::Running => Task::Yield,
            Stage::Starting if self.runner.as_ref().is_some_and(|it| it.served >= SLOW_START) => {
                Task::Halt
            }
            Stage::Idle if step == ServiceStep::Stop => {
                return self.kept().map(str::to_owned).iter().for_each(|it| self.fail_request(it));
            }
            _ => return,
        };
        self.record.stop = Some(Act::Service { asker: Some(request.asker.clone()), step, reason });
        self.give(task);
    }

    /// This node is about to start all the same, and must not be stopped again and again.
    pub(super) fn fail_move_away(&mut self, theirs: &Note) {
        if matches!(self.goal(), Some(Goal::On(node)) if *node != self.name) {
            let unfit = theirs.unfit.unwrap_or(Unfit::Other);
            let obstacle = self.kept().map_or(format!("{} {unfit}", self.peer()), str::to_owned);
            self.fail_request(&format!("it starts again, since {obstacle}"));
        }
    }

    pub(super) fn fail_request(&mut self, trouble: &str) {
        let trouble = format!("on {}, {trouble}", self.name);
        let is_in_vain =
            self.goal() != Some(&Goal::Nowhere) || self.stage().is_up() || self.kept().is_some();
        self.ours.failure = self.request().filter(|_| is_in_vain).map(|it| (it.number, trouble));
    }

    pub(super) fn follow_request(&mut self) {
        let Some(request) = self.ours.request.clone() else { return };
        let stages = [self.stage(), self.peers_stage()];
        if stages.iter().any(|it| !matches!(it, Stage::Idle | Stage::Running)) {
            self.request_moved_at = self.now;
        }
        let notes = [Some(&self.ours), self.theirs.as_ref()].into_iter().flatten();
        let failure = notes.filter_map(|it| it.failure.clone()).find(|it| it.0 == request.number);
        self.answer = if self.request() != Some(&request) {
            let is_replaced = self.request().is_some_and(|it| it.replaces == Some(request.number));
            Some(Err(if is_replaced { Refusal::Replaced } else { Refusal::Busy }))
        } else if let Some((_, trouble)) = failure {
            Some(Err(Refusal::Failed(trouble)))
        } else if self.reach(&request.goal, stages) {
            Some(Ok(()))
        } else if self.now >= self.request_moved_at + STANDSTILL {
            Some(Err(Refusal::Failed(self.reason())))
        } else {
            return;
        };
        self.ours.request = None;
    }

    /// Whether the goal has been reached. A stop is recorded only then, so one that is refused leaves nothing.
    fn reach(&mut self, goal: &Goal, [ours, theirs]: [Stage; 2]) -> bool {
        match (goal, &self.theirs) {
            _ if self.awaits_runner() => false,
            (Goal::Anywhere, _) => ours == Stage::Running || theirs == Stage::Running,
            (Goal::On(node), _) => Stage::Running == if *node == self.name { ours } else { theirs },
            (Goal::Nowhere, _) if [ours, theirs] != [Stage::Idle; 2] => false,
            (Goal::Nowhere, _) if self.ours.may_have_device() => false,
            (Goal::Nowhere, Some(theirs)) if theirs.may_have_device() => false,
            (Goal::Nowhere, None) => {
                self.record.is_stopped_apart = !self.record.wish.is_stopped;
                true
            }
            // It may have had this node's consent already.
            (Goal::Nowhere, Some(theirs)) if theirs.claim.is_some() => false,
            (Goal::Nowhere, Some(theirs)) => {
                self.record.set_stopped(true);
                theirs.wish == self.record.wish
            }
        }
    }
}
