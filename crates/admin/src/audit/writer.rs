//! The thread that writes the log. The event loop never waits for it.
//!
//! A deed is written at once, which is enough to outlast a kill. It is synced at once too if it is
//! grave, and otherwise within a second, so that a flap of the link costs one or two syncs.

use std::fs::{File, OpenOptions};
use std::io::{self, BufRead, BufReader, Read, Seek, SeekFrom, Write};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::PathBuf;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use twinvol_host::directory::sync_directory;
use twinvol_host::system::apart::Apart;
use twinvol_host::system::on_call::OnCall;
use twinvol_host::units;
use twinvol_mirror::{Act, Anchor, Deed, Identity, Logged};

use super::Hash;
use super::chain::{Chain, Line, MAX_UNSYNCED_BYTES, Unseen};
use super::entry::{self, Event, SEAL_BYTES};

const SYNC_DELAY: Duration = Duration::from_secs(1);
/// Far fewer than the node's outbox holds.
const MAX_UNSYNCED_DEEDS: usize = 16;
const RETRY_DELAY: Duration = Duration::from_secs(1);

#[derive(Debug)]
pub struct Synced {
    /// How many of the oldest deeds this covers.
    pub deeds: usize,
    pub anchor: Anchor,
    /// It covers something whose removal the store should be able to prove at once.
    pub grave: bool,
    /// The log did not reach the previous anchor, and now says so.
    pub broken: bool,
}

pub enum Job {
    Append(Vec<Deed>),
    /// The node has another store, with this anchor. As after a restart, the deeds that follow may
    /// be in the log already, anywhere past it.
    Rewind(Anchor),
    Site(Option<String>),
    /// The latest that the peer has told of.
    PeersHead(Hash),
}

pub enum Progress {
    Synced(Synced),
    Failed(anyhow::Error),
    /// All later progress is about the new store's deeds.
    Rewound,
}

/// The queue is bounded by the node's outbox, which holds each deed until `report` has covered it.
pub fn start(
    apart: &Apart,
    mut log: Log,
    report: impl Fn(Progress) + Send + 'static,
) -> OnCall<Job> {
    OnCall::new(apart, "audit", move |job, more| run(&mut log, job, more, &report))
}

/// Returns once all deeds are synced.
fn run(log: &mut Log, job: Job, input: &Receiver<Job>, report: impl Fn(Progress)) {
    let (mut job, mut deeds, mut due) = (Some(job), Vec::new(), None::<Instant>);
    loop {
        let wait = due.map_or(Duration::MAX, |due| due.saturating_duration_since(Instant::now()));
        let first = match job.take().map_or_else(|| input.recv_timeout(wait), Ok) {
            Err(RecvTimeoutError::Disconnected) => return,
            first => first.ok(),
        };
        for job in first.into_iter().chain(input.try_iter()) {
            match job {
                Job::Append(more) => deeds.extend(more),
                Job::Site(site) => log.site = site,
                Job::PeersHead(head) => log.peers_head = Some(head),
                Job::Rewind(anchor) => {
                    // This is the old store's last chance, and the last check against its anchor.
                    match log.write(&std::mem::take(&mut deeds), true) {
                        Ok(synced) => synced.into_iter().map(Progress::Synced).for_each(&report),
                        Err(error) => report(Progress::Failed(error)),
                    }
                    (log.anchor, due) = (anchor, None);
                    report(Progress::Rewound);
                }
            }
        }
        if deeds.is_empty() {
            return;
        }
        let is_urgent = |deed: &Deed| deed.act.is_grave() || matches!(deed.act, Act::Stop {});
        let sync = Instant::now() >= *due.get_or_insert(Instant::now() + SYNC_DELAY)
            || deeds.len() >= MAX_UNSYNCED_DEEDS
            || deeds.iter().any(is_urgent);
        match log.write(&deeds, sync) {
            Ok(None) => {}
            Ok(Some(synced)) => return report(Progress::Synced(synced)),
            Err(error) => {
                report(Progress::Failed(error));
                std::thread::sleep(RETRY_DELAY);
                due = Some(Instant::now());
            }
        }
    }
}

pub struct Log {
    pub path: PathBuf,
    pub identity: Identity,
    pub site: Option<String>,
    peers_head: Option<Hash>,
    pub anchor: Anchor,
    /// Its length after the last write, or at the clean stop before this run. What follows was added.
    pub ended_at: Option<u64>,
    decisions: Decisions,
}

impl Log {
    pub fn new(path: PathBuf, identity: Identity, anchor: Anchor) -> Log {
        let (site, peers_head, ended_at, decisions) = Default::default();
        Log { path, identity, site, peers_head, anchor, ended_at, decisions }
    }

    /// Sees to it that each of `deeds`, all that there are since the anchor, is in the log once.
    ///
    /// It starts from the file's name and the anchor each time. So a restart, a failed attempt and
    /// a log that was replaced under the daemon are all the ordinary case.
    pub fn write(&mut self, deeds: &[Deed], sync: bool) -> Result<Option<Synced>> {
        let file =
            OpenOptions::new().read(true).append(true).create(true).mode(0o600).open(&self.path);
        let synced = file.map_err(Into::into).and_then(|file| self.write_to(&file, deeds, sync));
        let synced = synced.with_context(|| format!("cannot write {}", self.path.display()))?;
        self.anchor = synced.as_ref().map_or(self.anchor, |synced| synced.anchor);
        Ok(synced)
    }

    fn write_to(&mut self, mut file: &File, deeds: &[Deed], sync: bool) -> Result<Option<Synced>> {
        let length = file.metadata()?.len();
        let broken = !reaches(file, self.anchor)? || goes_on(file, self.ended_at)?;
        let start = if broken { Anchor::default() } else { self.anchor };
        let (mut unseen, mut logged) = (Unseen::new(deeds), Logged::default());
        if !broken && deeds.iter().any(|deed| deed.act.may_be_repeat()) {
            logged = self.decisions.up_to(file, start)?.clone();
        }
        file.seek(SeekFrom::Start(start.bytes))?;
        // In a broken log nothing counts as torn, so that none of the evidence is cut off.
        let synced_bytes = if broken { length } else { start.bytes };
        let mut chain = Chain::new(BufReader::new(file), start, length, synced_bytes);
        // The log from `ours` on can be made again from the deeds.
        let (mut ours, mut before) = (None, start.bytes);
        while let Some(line) = chain.next_line()? {
            let is_ours =
                matches!(&line, Line::Sound(entry) if !broken && unseen.see(&entry.event));
            if let (Line::Sound(entry), false) = (&line, broken) {
                entry.event.take_into(&mut logged);
            }
            ours = is_ours.then(|| ours.unwrap_or(before));
            before = chain.at.bytes;
        }

        let mut at = chain.at;
        let finding = if broken {
            let expected_head = hex::encode(self.anchor.head);
            Some(Act::Break { expected_entries: self.anchor.entries, expected_head })
        } else if at.bytes < length {
            file.set_len(at.bytes)?;
            Some(Act::Torn { bytes: length - at.bytes })
        } else {
            None
        };
        let finding =
            finding.map(|act| Event::new(&Deed { unix_millis: units::unix_millis(), act }));
        let sync = sync || finding.is_some();
        let undo_to = ours.unwrap_or(at.bytes);
        // A write that fails may leave lines of its own.
        self.ended_at.take_if(|_| !broken);
        let append = || -> Result<()> {
            if at.bytes > 0 && !ends_with(file, at.bytes, b"\n")? {
                file.write_all(b"\n")?;
                at.bytes += 1;
            }
            let mut unsynced_from = synced_bytes;
            for event in finding.into_iter().chain(unseen.into_news(logged)) {
                let (line_start, line) = (
                    at.bytes,
                    entry::encode(
                        &mut at,
                        &self.identity,
                        self.site.clone(),
                        self.peers_head,
                        event,
                    ),
                );
                if at.bytes - unsynced_from > MAX_UNSYNCED_BYTES {
                    file.sync_data()?;
                    unsynced_from = line_start;
                }
                file.write_all(line.as_bytes())?;
            }
            if sync {
                file.sync_data()?;
                if start.entries == 0 {
                    sync_directory(self.path.parent().expect("it is in the node's directory"))?;
                }
            }
            Ok(())
        };
        // After a failed sync a successful one proves nothing, so it is all written afresh.
        append().inspect_err(|_| drop(file.set_len(undo_to)))?;
        self.ended_at = Some(at.bytes);
        let grave = broken || deeds.iter().any(|deed| deed.act.is_grave());
        Ok(sync.then_some(Synced { deeds: deeds.len(), anchor: at, grave, broken }))
    }
}

/// Those of the log up to `read`. So a run reads the old part only once, and only if a decision comes.
#[derive(Default)]
struct Decisions {
    read: Anchor,
    logged: Logged,
}

impl Decisions {
    fn up_to(&mut self, mut file: &File, anchor: Anchor) -> io::Result<&Logged> {
        if self.read.bytes > anchor.bytes || !reaches(file, self.read).unwrap_or(false) {
            *self = Decisions::default();
        }
        file.seek(SeekFrom::Start(self.read.bytes))?;
        let mut input = BufReader::new(file.take(anchor.bytes - self.read.bytes));
        let (names, mut line) = (Logged::EVENTS.map(|it| format!(r#""event":"{it}""#)), Vec::new());
        // An old part that cannot be read must not stop the log.
        while let Ok(1..) = (&mut input).take(MAX_UNSYNCED_BYTES).read_until(b'\n', &mut line) {
            if let Ok(text) = str::from_utf8(&line)
                && names.iter().any(|name| text.contains(name))
                && let Ok(entry) = serde_json::from_str::<entry::Entry>(text)
            {
                entry.event.take_into(&mut self.logged);
            }
            line.clear();
        }
        self.read = anchor;
        Ok(&self.logged)
    }
}

/// Whether a whole line follows `end`. Part of one passes for torn, and is cut off.
pub(super) fn goes_on(mut file: &File, end: Option<u64>) -> io::Result<bool> {
    let (Some(end), mut line) = (end, Vec::new()) else { return Ok(false) };
    file.seek(SeekFrom::Start(end))?;
    BufReader::new(file.take(MAX_UNSYNCED_BYTES)).read_until(b'\n', &mut line)?;
    Ok(line.ends_with(b"\n") || line.len() as u64 == MAX_UNSYNCED_BYTES)
}

fn reaches(file: &File, Anchor { entries, bytes, head }: Anchor) -> io::Result<bool> {
    Ok(entries == 0 || ends_with(file, bytes, entry::seal(&head).as_bytes())?)
}

/// Whether the file's first `bytes` bytes exist, and end with `suffix`.
fn ends_with(file: &File, bytes: u64, suffix: &[u8]) -> io::Result<bool> {
    let found = &mut [0; SEAL_BYTES][..suffix.len()];
    match file.read_exact_at(found, bytes.saturating_sub(suffix.len() as u64)) {
        Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Ok(false),
        read => read.map(|()| found == suffix),
    }
}
