//! Makes NBD requests and writes down everything that is seen.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Instant;

use twinvol_rig::nbd::{self, Client};

use crate::area::{Area, bytes};
use crate::content::Value;
use crate::promise::Promise;
use crate::record::{
    Action, Event, FIRST_MOMENT, Image, Inspection, Node, Outcome, Request, Round, Sample, Time,
    What,
};

/// Unique in the process, so that no round can mistake another's data for its own.
static NEXT_STAMP: AtomicU32 = AtomicU32::new(1);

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

pub(crate) struct Recorder {
    pub(crate) area: Area,
    began: Instant,
    resumed_at: Time,
    round: Mutex<Round>,
}

impl Recorder {
    /// Carries on after whatever `round` already holds.
    pub(crate) fn new(area: Area, round: Round) -> Recorder {
        let ends = round.requests.iter().map(|r| r.end).chain(round.samples.iter().map(|s| s.end));
        let resumed_at = ends.max().map_or(FIRST_MOMENT, |end| end + 1);
        Recorder { area, began: Instant::now(), resumed_at, round: Mutex::new(round) }
    }

    pub(crate) fn now(&self) -> Time {
        self.resumed_at + Time::try_from(self.began.elapsed().as_micros()).unwrap_or(Time::MAX)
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
            history_digest: history.map(|history| {
                let mut hasher = DefaultHasher::new();
                history.hash(&mut hasher);
                hasher.finish()
            }),
            history_len: history.map_or(0, Vec::len),
            changed_blocks: count("changed_blocks"),
            missing_blocks: count("missing_blocks"),
            resync_bytes_sent: count("resync_bytes_sent_total"),
        };
        self.round().samples.push(sample.clone());
        Some(sample)
    }

    /// Sends all the orders, then collects their replies.
    pub(crate) fn burst(&self, node: Node, client: &mut Client, orders: &[Order]) -> Vec<Request> {
        let (sender, receiver) = client.halves();
        let mut requests = Vec::new();
        let mut connection = Ok(());
        for (cookie, &Order { kind, sector, sectors }) in (0..).zip(orders) {
            let (offset, length) = (self.area.offset(sector), bytes(sectors));
            let data;
            let (action, message) = match kind {
                Kind::Read => (Action::Read(Vec::new()), nbd::Request::Read { offset, length }),
                Kind::Trim => (Action::Write(Value::ZERO), nbd::Request::Trim { offset, length }),
                Kind::Zero => {
                    (Action::Write(Value::ZERO), nbd::Request::WriteZeroes { offset, length })
                }
                Kind::Write => {
                    let stamp = Value(NEXT_STAMP.fetch_add(1, Ordering::Relaxed));
                    data = self.area.content.make(stamp, sector, sectors);
                    (Action::Write(stamp), nbd::Request::Write { offset, data: &data, fua: false })
                }
            };
            let (start, outcome) = (self.now(), Outcome::Lost);
            requests.push(Request { node, sector, sectors, start, end: start, action, outcome });
            connection = sender.send(cookie, message);
            if connection.is_err() {
                break;
            }
        }
        for _ in 0..requests.len() {
            if connection.is_err() {
                break;
            }
            connection = receiver.receive().map(|reply| {
                let index = usize::try_from(reply.cookie).expect("the client checks cookies");
                let request = &mut requests[index];
                request.end = self.now();
                request.outcome = reply
                    .result
                    .as_ref()
                    .map_or_else(|&errno| Outcome::Refused(errno), |_| Outcome::Acknowledged);
                if let (Action::Read(values), Ok(data)) = (&mut request.action, reply.result) {
                    *values = self.area.content.identify(request.sector, &data);
                }
            });
        }
        for request in requests.iter_mut().filter(|request| request.outcome == Outcome::Lost) {
            request.end = self.now();
            if matches!(connection, Err(nbd::Error::TimedOut)) {
                request.outcome = Outcome::TimedOut;
            }
        }
        self.round().requests.extend_from_slice(&requests);
        requests
    }

    /// Reads the whole area. Stops at the first request that fails.
    pub(crate) fn read_image(&self, node: Node, client: &mut Client) -> Result<Image, Request> {
        let mut image = Image::new();
        for order in self.whole_area(Kind::Read) {
            let request = self.burst(node, client, &[order]).remove(0);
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
