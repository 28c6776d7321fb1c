//! The benchmark's loads: the same for twinvol and for everything that it is compared with.

mod check;
mod database;
mod lane;
mod pattern;
mod record;

use std::sync::{Arc, mpsc};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
pub(crate) use twinvol_load::{BLOCK_BYTES, Content, Tag, now};
use twinvol_rig::nbd::{Client, Uri};
use twinvol_rig::{Namespace, Node, PATIENCE, join};

pub(crate) use check::check;
use database::{COMMIT_SHARE, LOG_PLACES, Log, PAGE_PLACES, PLACE_BLOCKS, Pages};
use lane::{Quota, Sink, Source, Stop};
use pattern::Places;
pub(crate) use pattern::{Pattern, scatter};
pub(crate) use record::{COMMITS, Latency, Record, Timed};

/// A database lies in so many blocks at the start of the volume.
pub(crate) const DATABASE_BLOCKS: u64 = (PAGE_PLACES + LOG_PLACES) * PLACE_BLOCKS as u64;

/// An export, and where a client must stand to reach it.
#[derive(Clone, Debug)]
pub(crate) struct Endpoint {
    pub uri: Uri,
    pub namespace: Option<Namespace>,
}

impl Endpoint {
    pub(crate) fn at(uri: Uri) -> Endpoint {
        Endpoint { uri, namespace: None }
    }

    pub(crate) fn volume_of(node: &Node) -> Endpoint {
        Endpoint { uri: node.uri(), namespace: node.settings.namespace.clone() }
    }

    pub(crate) fn connect(&self) -> Result<Client> {
        let connect = || Client::connect(&self.uri, PATIENCE);
        let client = self.namespace.as_ref().map_or_else(connect, |room| room.enter(connect));
        client.with_context(|| format!("cannot open {}", self.uri))
    }
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum Action {
    /// Fresh data every time.
    Write,
    /// Data that can be checked without a record of each write. Zeros go as write-zeroes.
    WriteTagged(Tag),
    Read,
    /// Pages of several sizes, checked reads and checkpoints: see [`Spec::database`].
    Database,
}

#[derive(Clone, Copy, Debug)]
enum Pace {
    /// Over all connections.
    PerSecond(f64),
    /// On each connection.
    InFlight(usize),
}

/// Unless changed: uniform 4 KiB writes of fresh data, without end.
#[derive(Clone, Debug)]
pub(crate) struct Spec {
    pace: Pace,
    connections: usize,
    pattern: Pattern,
    action: Action,
    request_bytes: usize,
    most: u64,
    remember: bool,
    /// A second, to a commit log on one more connection.
    commits: Option<f64>,
}

impl Spec {
    pub(crate) fn in_flight(connections: usize, depth: usize) -> Spec {
        Spec {
            pace: Pace::InFlight(depth),
            connections,
            pattern: Pattern::Uniform,
            action: Action::Write,
            request_bytes: BLOCK_BYTES,
            most: u64::MAX,
            remember: false,
            commits: None,
        }
    }

    pub(crate) fn saturating() -> Spec {
        Spec::in_flight(4, 32)
    }

    pub(crate) fn per_second(rate: u32) -> Spec {
        Spec { pace: Pace::PerSecond(rate.into()), ..Spec::saturating() }
    }

    /// `rate` is that of its commits and page writes together, between checkpoints.
    pub(crate) fn database(rate: u32) -> Spec {
        Spec {
            pattern: Pattern::Skewed,
            action: Action::Database,
            request_bytes: PLACE_BLOCKS * BLOCK_BYTES,
            commits: Some(COMMIT_SHARE * f64::from(rate)),
            ..Spec::per_second(rate)
        }
    }

    pub(crate) fn connections(self, connections: usize) -> Spec {
        Spec { connections, ..self }
    }

    pub(crate) fn pattern(self, pattern: Pattern) -> Spec {
        Spec { pattern, ..self }
    }

    /// Uniform writes of single blocks keep to so many places.
    pub(crate) fn cycling(self, places: u64) -> Spec {
        let is_even = matches!(self.pattern, Pattern::Uniform) && self.request_bytes == BLOCK_BYTES;
        if is_even { self.pattern(Pattern::Cycling(places)) } else { self }
    }

    pub(crate) fn action(self, action: Action) -> Spec {
        Spec { action, ..self }
    }

    pub(crate) fn request_bytes(self, request_bytes: usize) -> Spec {
        Spec { request_bytes, ..self }
    }

    pub(crate) fn bytes_each(&self) -> u64 {
        self.request_bytes as u64
    }

    /// In a closed loop.
    pub(crate) fn most_in_flight(&self) -> usize {
        self.connections * if let Pace::InFlight(depth) = self.pace { depth } else { 1 }
    }

    pub(crate) fn at_most(self, most: u64) -> Spec {
        Spec { most, ..self }
    }

    /// Keeps each block's last write in the record, for [`check()`].
    pub(crate) fn remembered(self) -> Spec {
        Spec { remember: true, ..self }
    }

    pub(crate) fn start(&self, endpoint: &Endpoint) -> Result<Load> {
        let lanes = self.connections + usize::from(self.commits.is_some());
        let clients: Vec<Client> = (0..lanes).map(|_| endpoint.connect()).collect::<Result<_>>()?;
        let places = clients.first().map_or(0, Client::size_bytes) / self.request_bytes as u64;
        let places =
            self.commits.map_or(places, |_| places.saturating_sub(LOG_PLACES).min(PAGE_PLACES));
        let reach = match &self.pattern {
            Pattern::WorkingSet(range) | Pattern::Scattered(range) if range.end > places => {
                bail!("the volume is too small for {:?}", self.pattern)
            }
            Pattern::WorkingSet(range) => range.end - range.start,
            _ => places,
        };
        let wanted = self.most_in_flight() as u64;
        ensure!((1..=reach).contains(&wanted), "cannot keep {wanted} requests in flight");
        let stop = Arc::new(Stop::default());
        let (spec, stopped) = (self.clone(), stop.clone());
        let thread = thread::spawn(move || spec.drive(clients, places, &stopped));
        Ok(Load { stop: StopOnDrop(stop), thread })
    }

    /// Runs until the pattern or the quota is used up, or `limit` has passed.
    pub(crate) fn run_for(&self, endpoint: &Endpoint, limit: Duration) -> Result<Record> {
        let load = self.start(endpoint)?;
        twinvol_rig::within(limit, || load.has_ended());
        load.finish()
    }

    pub(crate) fn run_to_end(&self, endpoint: &Endpoint) -> Result<Record> {
        self.run_for(endpoint, Duration::MAX)
    }

    fn drive(&self, clients: Vec<Client>, places: u64, stop: &Stop) -> (Record, Result<()>) {
        let (out, completions) = mpsc::channel();
        let (began, left) = (now(), self.most.div_ceil(clients.len() as u64));
        thread::scope(|scope| {
            let start_lane = |(index, client)| {
                let (quota, sink) = (Quota { left, stop }, Sink::new(out.clone()));
                let source = move |quota| Source {
                    places: Places::new(self.pattern.clone(), places, index, self.connections),
                    place_blocks: self.request_bytes / BLOCK_BYTES,
                    action: self.action,
                    pages: Pages::default(),
                    began,
                    quota,
                };
                scope.spawn(move || {
                    let ended = match (self.commits, self.pace) {
                        (Some(rate), _) if index == self.connections => {
                            lane::keep_log(rate, client, Log::at(places), quota, sink)
                        }
                        (_, Pace::InFlight(depth)) => {
                            lane::keep_in_flight(depth, client, source(quota), sink)
                        }
                        (_, Pace::PerSecond(rate)) => {
                            let share = rate / self.connections as f64;
                            lane::keep_pace(share, client, source(quota), sink)
                        }
                    };
                    ended.inspect_err(|_| stop.raise())
                })
            };
            let lanes: Vec<_> = clients.into_iter().enumerate().map(start_lane).collect();
            drop(out);
            let mut record = Record::default();
            completions.into_iter().flatten().for_each(|done| record.add(done, self.remember));
            (record, lanes.into_iter().try_for_each(join).context("the load failed"))
        })
    }
}

struct StopOnDrop(Arc<Stop>);

impl Drop for StopOnDrop {
    fn drop(&mut self) {
        self.0.raise();
    }
}

/// A load that is running. Its first failed request ends it.
pub(crate) struct Load {
    stop: StopOnDrop,
    thread: JoinHandle<(Record, Result<()>)>,
}

impl Load {
    pub(crate) fn has_ended(&self) -> bool {
        self.thread.is_finished()
    }

    /// Sends only what is already due, and waits for the replies.
    pub(crate) fn finish(self) -> Result<Record> {
        let (record, outcome) = self.finish_regardless();
        outcome.map(|()| record)
    }

    pub(crate) fn finish_regardless(self) -> (Record, Result<()>) {
        drop(self.stop);
        self.thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    }
}
