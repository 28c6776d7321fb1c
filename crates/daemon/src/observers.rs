//! The event loop's end of those who look on: the audit log's thread and readers of `events`.
//! It only ever posts to queues, so none of them can hold the node up.

use std::io;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::Duration;

use mio::Waker;
use twinvol_admin::audit::writer::{self, Job, Log, Progress, Synced};
use twinvol_admin::report::health::{self, Finding};
use twinvol_admin::report::{AuditReport, Report};
use twinvol_host::system::apart::Apart;
use twinvol_host::system::on_call::OnCall;
use twinvol_host::system::queue::Producer;
use twinvol_host::units;
use twinvol_mirror::{Deed, Node, State, Witness};

/// A reader that falls this far behind is dropped, and told so.
pub(super) const MAX_UNREAD: usize = 256;
/// A log that has taken nothing for this long is on a disk that hangs.
const AUDIT_PATIENCE: Duration = Duration::from_secs(10);

#[derive(Clone)]
pub enum News {
    Deed(Arc<Deed>),
    /// Sent first, at each change of state, and once a second, with its time.
    Report(u64, Arc<Report>),
}

pub(super) struct Observers {
    to_log: OnCall<Job>,
    from_log: Receiver<Progress>,
    /// Deeds that the log's thread has yet to sync.
    unsynced: usize,
    /// Stores that were replaced, and about which that thread may still be reporting.
    rewinds: usize,
    /// When it last synced any, or began to have some.
    log_progressed: Duration,
    audit_error: Option<String>,
    audit_was_broken: bool,
    /// Operators whose answers wait until the log has their decisions.
    deciders: Vec<Sender<()>>,
    readers: Vec<Producer<News>>,
    /// The deeds of the last store, which its successor hands over again, and readers have had.
    posted: Vec<Deed>,
    state: State,
    state_since_unix_seconds: u64,
}

impl Observers {
    pub(super) fn new(
        node: &Node,
        log: Log,
        apart: &Apart,
        waker: Arc<Waker>,
    ) -> io::Result<Observers> {
        let (sender, from_log) = mpsc::channel();
        let report = move |outcome| {
            let _the_loop_has_ended = sender.send(outcome);
            let _ = waker.wake();
        };
        let to_log = writer::start(apart, log, report);
        Ok(Observers {
            to_log,
            from_log,
            unsynced: 0,
            rewinds: 0,
            log_progressed: Duration::ZERO,
            audit_error: None,
            audit_was_broken: false,
            deciders: Vec::new(),
            readers: Vec::new(),
            posted: Vec::new(),
            state: node.state(),
            state_since_unix_seconds: units::unix_time().as_secs(),
        })
    }

    /// Before the node's poll. A node that `has_stopped` saves how far its log reaches, since
    /// nothing else would show that the last entries were cut off.
    pub(super) fn hear_from_log(&mut self, now: Duration, node: &mut Node, has_stopped: bool) {
        while (self.unsynced > 0 || self.rewinds > 0)
            && let Ok(outcome) = self.from_log.try_recv()
        {
            match outcome {
                Progress::Rewound => self.rewinds -= 1,
                Progress::Synced(synced) if self.rewinds > 0 => {
                    self.audit_was_broken |= synced.broken
                }
                Progress::Synced(Synced { deeds, anchor, grave, broken }) => {
                    self.unsynced -= deeds;
                    self.log_progressed = now;
                    self.audit_was_broken |= broken;
                    node.share_log_head(anchor.head);
                    node.deeds_logged(
                        deeds,
                        anchor,
                        if has_stopped { self.unsynced == 0 } else { grave },
                    );
                    if broken {
                        log!("WARNING: the audit log was cut short, added to, replaced or removed");
                    }
                    // The system's log is often shipped elsewhere, and a hash kept there can
                    // later be given to `twinvol audit --pin`.
                    if self.audit_error.take().is_some() || grave {
                        let head = hex::encode(anchor.head);
                        log!(
                            "the audit log has {} entries, and its head is {head}",
                            anchor.entries
                        );
                    }
                }
                Progress::Failed(error) => {
                    if self.audit_error.replace(format!("{error:#}")).is_none() {
                        log!("WARNING: {error:#}; its entries wait in the store");
                    }
                }
            }
        }
    }

    /// The node has just been given another store, and with it another outbox of deeds.
    pub(super) fn follow_new_store(&mut self, node: &Node, old_deeds: Vec<Deed>) {
        self.posted = old_deeds;
        (self.unsynced, self.rewinds) = (0, self.rewinds + 1);
        let job = Job::Rewind(node.witness().anchor);
        self.to_log.send(job);
    }

    /// After the node's poll. Says whether readers should now have a report.
    pub(super) fn follow(&mut self, now: Duration, node: &mut Node) -> bool {
        let deeds = node.take_deeds();
        if !deeds.is_empty() {
            let posted = std::mem::take(&mut self.posted);
            deeds
                .iter()
                .filter(|deed| !posted.contains(deed))
                .for_each(|deed| self.post(&News::Deed(deed.clone().into())));
            if self.unsynced == 0 {
                self.log_progressed = now;
            }
            self.unsynced += deeds.len();
            node.peers_log_head().into_iter().for_each(|it| self.to_log.send(Job::PeersHead(it)));
            self.to_log.send(Job::Append(deeds));
        }
        self.answer_deciders(now, node);
        let state = node.settled_state();
        if (state != State::Connected && node.is_unsure())
            || std::mem::replace(&mut self.state, state) == state
        {
            return false;
        }
        self.state_since_unix_seconds = units::unix_time().as_secs();
        self.has_readers()
    }

    pub(super) fn set_site(&mut self, site: Option<String>) {
        self.to_log.send(Job::Site(site));
    }

    pub(super) fn await_log(&mut self, decider: Sender<()>) {
        self.deciders.push(decider);
    }

    fn answer_deciders(&mut self, now: Duration, node: &Node) {
        let has_all = || !node.witness().deeds.iter().any(|deed| deed.act.is_grave());
        if !self.deciders.is_empty() && (self.log_is_idle() || self.log_hangs(now) || has_all()) {
            self.deciders.drain(..).for_each(|decider| _ = decider.send(()));
        }
    }

    fn log_hangs(&self, now: Duration) -> bool {
        self.unsynced > 0 && now > self.log_progressed + AUDIT_PATIENCE
    }

    /// The log has all that it is going to take.
    pub(super) fn log_is_idle(&self) -> bool {
        self.unsynced == 0 || self.audit_error.is_some()
    }

    /// Its length, unless its thread may still write.
    pub(super) fn logs_end(&self, node: &Node) -> Option<u64> {
        let Witness { anchor, deeds } = node.witness();
        (deeds.is_empty() && self.unsynced == 0 && self.rewinds == 0).then_some(anchor.bytes)
    }

    pub(super) fn has_readers(&self) -> bool {
        !self.readers.is_empty()
    }

    pub(super) fn add_reader(&mut self, reader: Producer<News>, report: Report) {
        if reader.try_send(News::Report(units::unix_millis(), report.into())).is_ok() {
            self.readers.push(reader);
        }
    }

    pub(super) fn post_report(&mut self, report: Report) {
        self.post(&News::Report(units::unix_millis(), report.into()));
    }

    fn post(&mut self, news: &News) {
        self.readers.retain(|reader| reader.try_send(news.clone()).is_ok());
    }

    pub(super) fn state_since_unix_seconds(&self) -> u64 {
        self.state_since_unix_seconds
    }

    pub(super) fn audit_report(&self, node: &Node) -> AuditReport {
        let witness = node.witness();
        AuditReport {
            entries: witness.anchor.entries,
            head: hex::encode(witness.anchor.head),
            waiting: witness.deeds.len() as u64,
        }
    }

    pub(super) fn findings(&self, now: Duration) -> impl Iterator<Item = Finding> {
        let hangs = self.log_hangs(now);
        let cause = self.audit_error.as_deref().or(hangs.then_some("the audit log's disk hangs"));
        let behind = cause.map(|cause| {
            health::AUDIT_LOG_BEHIND.finding(format!(
                "{cause}; decisions wait in the store, and are logged once you have put that right"
            ))
        });
        let broken = self.audit_was_broken.then(|| {
            health::AUDIT_LOG_BROKEN.finding(
                "the audit log was cut short, added to, replaced or removed; run `twinvol audit`",
            )
        });
        behind.into_iter().chain(broken)
    }
}
