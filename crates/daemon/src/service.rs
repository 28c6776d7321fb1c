//! Drives the [`Service`] beside the node, and saves its record on a thread of its own.

use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use twinvol_admin::report::health::{self, Finding};
use twinvol_host::directory::Directory;
use twinvol_host::system::apart::Apart;
use twinvol_host::system::on_call::OnCall;
use twinvol_mirror::{Asker, Node, State};
use twinvol_service::runner::{Brief, Report};
use twinvol_service::{Answers, Ask, Record, Refusal, Service, Status};

use crate::control::warrant::Warrant;

/// A note counts its node's lone writes. So two diverged nodes that both take some would answer each other in every turn.
const BETWEEN_ANSWERS: Duration = Duration::from_millis(20);
const SAVE_RETRY: Duration = Duration::from_secs(1);

pub(crate) enum ServiceCall {
    /// `None` if its connection has ended.
    Runner(Option<(Box<Report>, Sighting)>, Sender<Brief>),
    Ask(Ask, Box<Asker>, Sender<Result<()>>),
}

/// What one look at the tills has found. The answers' ages are as of `at`.
pub(crate) struct Sighting {
    pub(crate) at: Instant,
    pub(crate) answers: Option<Vec<Answers>>,
}

enum Save {
    Record(Box<Record>),
    /// An operator hears of success only once the record has it.
    Confirm(Sender<Result<()>>),
}

pub(crate) struct ServiceDriver {
    service: Service,
    due: Duration,
    news: Option<u64>,
    next_answer: Duration,
    operator: Option<Sender<Result<()>>>,
    /// That operator's, if it is a remote one.
    warrant: Option<Warrant>,
    runners: Vec<Sender<Brief>>,
    saves: OnCall<Save>,
}

impl ServiceDriver {
    pub(crate) fn new(now: Duration, node: &Node, directory: &Directory, apart: &Apart) -> Self {
        let ours = directory.clone();
        let saved = apart.spawn("service", move || ours.service_record()).wait().flatten();
        let record = match saved.map(|text| text.map(|it| serde_json::from_str(&it))) {
            Ok(None) => Record::default(),
            Ok(Some(Ok(record))) => record,
            Ok(Some(Err(_))) | Err(_) => {
                log!(
                    "WARNING: cannot read the service's record, so this node does not start that \
                     unasked until it has met the other"
                );
                Record::damaged()
            }
        };
        let directory = directory.clone();
        let saves = OnCall::new(apart, "service", move |first, more| save(&directory, first, more));
        let service = Service::new(now, node, record, fastrand::u64(..));
        ServiceDriver {
            service,
            due: now,
            news: None,
            next_answer: now,
            operator: None,
            warrant: None,
            runners: Vec::new(),
            saves,
        }
    }

    pub(crate) fn take_call(&mut self, now: Duration, call: ServiceCall) {
        self.due = now;
        match call {
            ServiceCall::Runner(report, answer) => {
                let (report, sighting) = report.unzip();
                if let Some(Sighting { at, mut answers }) = sighting {
                    answers.iter_mut().flatten().for_each(|it| it.age += at.elapsed());
                    self.service.hear_tills(answers);
                }
                self.service.hear_runner(now, report.map(|it| *it));
                self.runners.push(answer);
            }
            ServiceCall::Ask(ask, asker, answer) => self.ask(now, ask, *asker, answer, None),
        }
    }

    pub(crate) fn ask(
        &mut self,
        now: Duration,
        ask: Ask,
        asker: Asker,
        answer: Sender<Result<()>>,
        warrant: Option<Warrant>,
    ) {
        self.due = now;
        match self.service.ask(ask, asker) {
            Ok(()) => {
                self.warrant = warrant;
                let earlier = self.operator.replace(answer);
                earlier.map(|it| it.send(Err(Refusal::Replaced.into())));
            }
            Err(refusal) => drop(answer.send(Err(refusal.into()))),
        }
    }

    pub(crate) fn withdraw_unwarranted(&mut self, now: Duration) {
        if let Some(Err(error)) = self.warrant.as_ref().map(Warrant::check) {
            (self.warrant, self.due) = (None, now);
            self.service.withdraw_move(&error.to_string());
        }
    }

    /// Called in every turn, after the node's poll. Returns when it must next be called.
    pub(crate) fn follow(
        &mut self,
        now: Duration,
        node: &mut Node,
        hears_peer: impl FnOnce() -> bool,
    ) -> Duration {
        if self.news != node.service_news() {
            self.due = self.due.min(self.next_answer);
        }
        if now >= self.due {
            if hears_peer() {
                self.service.hear_of_peer(now);
            }
            self.poll(now, node);
        }
        self.due
    }

    /// Called in every turn from the signal on. Returns whether the node may stop.
    pub(crate) fn take_leave(&mut self, now: Duration, node: &mut Node) -> bool {
        self.service.daemon_stops(now);
        self.poll(now, node);
        self.service.has_taken_leave()
    }

    fn poll(&mut self, now: Duration, node: &mut Node) {
        self.service.poll(now, node);
        let pause = if node.state() == State::Diverged { BETWEEN_ANSWERS } else { Duration::ZERO };
        (self.news, self.next_answer) = (node.service_news(), now + pause);
        self.due = if self.service.is_set() { now + Service::INTERVAL } else { Duration::MAX };
        self.runners
            .drain(..)
            .for_each(|runner| _ = runner.send(self.service.brief(node.size_bytes())));
        if let Some(record) = self.service.take_record() {
            self.saves.send(Save::Record(record.into()));
        }
        if let Some(answer) = self.service.take_answer()
            && let Some(operator) = self.operator.take()
        {
            match answer {
                Ok(()) => self.saves.send(Save::Confirm(operator)),
                Err(refusal) => _ = operator.send(Err(refusal.into())),
            }
        }
    }

    pub(crate) fn status(&self) -> Option<Status> {
        self.service.status()
    }

    pub(crate) fn findings(&self) -> impl Iterator<Item = Finding> {
        self.service.problems().into_iter().map(health::of_service)
    }
}

/// Returns once nothing is unsaved.
fn save(directory: &Directory, first: Save, more: &Receiver<Save>) {
    let (mut first, mut unsaved, mut has_failed) = (Some(first), None, false);
    while first.is_some() || has_failed {
        let mut operator = None;
        match first.take().map_or_else(|| more.recv_timeout(SAVE_RETRY), Ok) {
            Ok(Save::Record(record)) => unsaved = serde_json::to_string(&record).ok(),
            Ok(Save::Confirm(answer)) => operator = Some(answer),
            Err(RecvTimeoutError::Timeout) => {}
            Err(RecvTimeoutError::Disconnected) => return,
        }
        let outcome = unsaved.as_deref().map_or(Ok(()), |it| directory.set_service_record(it));
        match (&outcome, std::mem::replace(&mut has_failed, outcome.is_err())) {
            (Ok(()), _) => unsaved = None,
            (Err(error), false) => log!("WARNING: cannot save the service's record yet: {error:#}"),
            (Err(_), true) => {}
        }
        let outcome = outcome.context("it is done, but a restart may undo it; see to this disk");
        operator.map(|operator| operator.send(outcome));
    }
}
