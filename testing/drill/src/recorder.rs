//! Makes NBD requests and writes down everything that is seen.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use twinvol_load::{self as load, Exchange, Flight, Job, Tag};
use twinvol_rig::nbd::{self, Client};

use crate::area::{Area, bytes};
use crate::promise::Promise;
use crate::record::{
    Action, Connection, Denial, Event, FIRST_MOMENT, Image, Inspection, Node, Outcome, Request,
    Round, Sample, Time, What,
};

static NEXT_CONNECTION: AtomicU32 = AtomicU32::new(1);

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Kind {
    Read,
    Write,
    Trim,
    Zero,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Order {
    pub(crate) kind: Kind,
    pub(crate) sector: u32,
    pub(crate) sectors: u32,
}

/// One client, whose requests go into the record.
pub(crate) struct Session {
    node: Node,
    connection: Connection,
    client: Client,
    /// Sent, and not yet in the record. Each has its order, and its number on this connection.
    flight: Flight<(usize, Order)>,
    sent: usize,
    health: nbd::Result<()>,
}

pub(crate) struct Recorder {
    pub(crate) area: Area,
    began: Duration,
    resumed_at: Time,
    round: Mutex<Round>,
}

impl Recorder {
    /// Carries on after whatever `round` already holds.
    pub(crate) fn new(area: Area, round: Round) -> Recorder {
        let ends = round.requests.iter().map(|r| r.end).chain(round.samples.iter().map(|s| s.end));
        let resumed_at = ends.max().map_or(FIRST_MOMENT, |end| end + 1);
        Recorder { area, began: load::now(), resumed_at, round: Mutex::new(round) }
    }

    pub(crate) fn now(&self) -> Time {
        self.time(load::now())
    }

    fn time(&self, at: Duration) -> Time {
        self.resumed_at + Time::try_from((at - self.began).as_micros()).unwrap_or(Time::MAX)
    }

    pub(crate) fn round(&self) -> MutexGuard<'_, Round> {
        self.round.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub(crate) fn finish(&self) -> Round {
        std::mem::take(&mut self.round())
    }

    pub(crate) fn event<T>(&self, what: What, action: impl FnOnce() -> T) -> T {
        self.event_since(self.now(), what, action)
    }

    /// For an event whose first steps were taken at `start`.
    pub(crate) fn event_since<T>(&self, start: Time, what: What, action: impl FnOnce() -> T) -> T {
        let result = action();
        let end = self.now();
        let events = &mut self.round().events;
        events.insert(events.partition_point(|e| e.start <= start), Event { start, end, what });
        result
    }

    pub(crate) fn inspect(&self, promise: Promise, held: bool, evidence: impl FnOnce() -> String) {
        let failure = (!held).then(|| format!("at {}: {}", self.now(), evidence()));
        self.round().inspections.push(Inspection { promise, failure });
    }

    /// Records the node's status, if `ask` gets one.
    pub(crate) fn sample(
        &self,
        node: Node,
        ask: impl FnOnce() -> Option<serde_json::Value>,
    ) -> Option<Sample> {
        let start = self.now();
        let status = ask()?;
        let count = |field: &str| status[field].as_u64().unwrap_or(0);
        let history = status["history"].as_array();
        let sample = Sample {
            node,
            start,
            end: self.now(),
            state: serde_json::from_value(status["state"].clone()).ok()?,
            freshness: serde_json::from_value(status["freshness"].clone()).unwrap_or_default(),
            linked: status["linked"] == true,
            through_peer: status["serving_through_peer"] == true,
            separations: count("separations_total"),
            history_digest: history.map(|history| {
                let mut hasher = DefaultHasher::new();
                history.iter().for_each(|generation| generation["id"].hash(&mut hasher));
                hasher.finish()
            }),
            history_len: history.map_or(0, Vec::len),
            changed_blocks: count("changed_blocks"),
            missing_blocks: count("missing_blocks"),
            unmirrored_blocks: status["unmirrored_blocks"].as_u64(),
            resync_bytes_sent: count("resync_bytes_sent_total"),
        };
        self.round().samples.push(sample.clone());
        Some(sample)
    }

    pub(crate) fn open(
        &self,
        node: Node,
        connect: impl FnOnce() -> nbd::Result<Client>,
    ) -> nbd::Result<Session> {
        let id = NEXT_CONNECTION.fetch_add(1, Ordering::Relaxed);
        let connection = Connection { id, opened: self.now() };
        let client = connect().inspect_err(|error| {
            let reason = match error {
                nbd::Error::Refused { message, .. } => Some(message.clone()),
                nbd::Error::TimedOut => None,
                _ => return,
            };
            let denial = Denial { node, start: connection.opened, end: self.now(), reason };
            self.round().denials.push(denial);
        })?;
        let flight = Flight::new(self.area.content);
        Ok(Session { node, connection, client, flight, sent: 0, health: Ok(()) })
    }

    /// Sends all the orders, then collects their replies.
    pub(crate) fn burst(&self, session: &mut Session, orders: &[Order]) -> Vec<Request> {
        self.send(session, orders);
        self.collect(session)
    }

    /// Follow with [`Self::collect`] or [`Self::abandon`].
    pub(crate) fn send(&self, session: &mut Session, orders: &[Order]) {
        for &order in orders {
            let kind = match order.kind {
                Kind::Read => load::Kind::Read,
                Kind::Write => load::Kind::Write(Tag::fresh()),
                Kind::Trim => load::Kind::Trim,
                Kind::Zero => load::Kind::WriteZeroes,
            };
            let job =
                Job { kind, offset: self.area.offset(order.sector), bytes: bytes(order.sectors) };
            session.sent += 1;
            let sender = session.client.halves().0;
            let queued = session.flight.queue(sender, job, (session.sent, order));
            session.health = queued.and_then(|()| sender.push());
            if session.health.is_err() {
                break;
            }
        }
    }

    /// Closes the connection without reading a reply.
    pub(crate) fn abandon(&self, session: Session) {
        drop(session.client);
        self.enter(session.node, session.connection, session.flight.give_up(Outcome::Abandoned));
    }

    pub(crate) fn collect(&self, session: &mut Session) -> Vec<Request> {
        let mut ended = Vec::new();
        while session.health.is_ok() && !session.flight.is_empty() {
            let exchange = session.flight.receive(session.client.halves().1);
            session.health = exchange.map(|exchange| ended.push(exchange));
        }
        if let Err(error) = &session.health {
            ended.extend(session.flight.give_up(Outcome::after(error)));
        }
        self.enter(session.node, session.connection, ended)
    }

    /// Adds them to the record, in the order in which they were sent.
    fn enter(
        &self,
        node: Node,
        connection: Connection,
        mut ended: Vec<Exchange<(usize, Order)>>,
    ) -> Vec<Request> {
        ended.sort_by_key(|exchange| exchange.note.0);
        let requests = Vec::from_iter(ended.into_iter().map(|exchange| {
            let (_, Order { kind, sector, sectors }) = exchange.note;
            let (start, end) = (self.time(exchange.sent), self.time(exchange.ended));
            let action =
                exchange.job.kind.leaves().map_or(Action::Read(exchange.sectors), Action::Write);
            let (is_trim, outcome) = (kind == Kind::Trim, exchange.outcome);
            Request { node, connection, sector, sectors, start, end, action, is_trim, outcome }
        }));
        self.round().requests.extend_from_slice(&requests);
        requests
    }

    /// Reads the whole area. Stops at the first request that fails.
    pub(crate) fn read_image(&self, session: &mut Session) -> Result<Image, Request> {
        let mut image = Image::new();
        for order in self.whole_area(Kind::Read) {
            let request = self.burst(session, &[order]).remove(0);
            match &request.action {
                Action::Read(values) if request.acknowledged() => image.extend(values),
                _ => return Err(request),
            }
        }
        Ok(image)
    }

    pub(crate) fn whole_area(&self, kind: Kind) -> impl Iterator<Item = Order> {
        const SECTORS: u32 = 512;
        let starts = (0..self.area.sectors()).step_by(SECTORS as usize);
        starts.map(move |sector| Order { kind, sector, sectors: SECTORS })
    }
}
