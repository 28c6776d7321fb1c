//! One room's client. It is open loop, as the benchmark's is: latency counts from when a write
//! was due. Unlike that one, it outlives its server, and checks reads as it goes.

use std::collections::HashMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::thread;
use std::time::Duration;

use fastrand::Rng;
use twinvol_drill::content::{Content, Value};
use twinvol_rig::nbd::{self, Client, Receiver, Request, Sender, Uri};
use twinvol_rig::{PATIENCE, Side, join};

use super::expected::{self, BLOCK_BYTES, Expected};
use crate::clock::{Clock, floor};
use crate::outcome::{Breach, Breaches};
use crate::plan::{Role, Timeline};

/// Of all requests. They come on top of the writes.
const READ_SHARE: f64 = 0.05;
const RETRY: Duration = Duration::from_millis(10);
/// The cookies of flushes; all others are places. One follows the last request. The other is sent
/// while every place is in flight, to find out whether the server is still there.
const LAST: u64 = u64::MAX;
const PROBE: u64 = LAST - 1;

#[derive(Clone, Copy)]
pub(super) struct Write {
    pub due: f64,
    pub answered: f64,
}

pub(super) struct Record {
    pub expected: Expected,
    /// In the order of their answers.
    pub writes: Vec<Write>,
    pub reads: u64,
    pub breaches: Breaches,
    /// When and why a connection broke.
    pub breaks: Vec<(f64, String)>,
    pub outage_seconds: f64,
    /// By place: when it was due, and the tag if it is a write. NBD does not order overlapping
    /// requests, so a place has only one in flight.
    in_flight: HashMap<usize, (f64, Option<Value>)>,
}

pub(super) struct Load<'a> {
    pub role: &'a Role,
    pub side: Side,
    pub timeline: &'a Timeline,
    pub clock: Clock,
    pub content: Content,
    pub uri: Uri,
    pub has_diverged: &'a AtomicBool,
}

/// Chooses the requests.
struct Source {
    rng: Rng,
    tags: u32,
    next_sale: usize,
}

fn lock(record: &Mutex<Record>) -> MutexGuard<'_, Record> {
    record.lock().unwrap_or_else(PoisonError::into_inner)
}

impl Load<'_> {
    fn writers(&self) -> usize {
        1 + usize::from(self.role.both_write())
    }

    fn writes_per_second(&self) -> f64 {
        let writes = self.role.writes[self.side.index()];
        if writes { self.role.writes_per_second / self.writers() as f64 } else { 0.0 }
    }

    pub(super) fn run(&self) -> Record {
        let span = &self.timeline.load;
        let record = Mutex::new(Record {
            expected: Expected::new(self.role, self.side),
            // Growing it would pause the load.
            writes: Vec::with_capacity(floor(self.writes_per_second() * span.end)),
            reads: 0,
            breaches: Breaches::default(),
            breaks: Vec::new(),
            outage_seconds: 0.0,
            in_flight: HashMap::new(),
        });
        let mut source = Source {
            rng: Rng::with_seed(self.content.salt + self.side.index() as u64),
            tags: 0,
            next_sale: self.side.index() % self.writers(),
        };
        self.clock.sleep_until(span.start);
        while self.writes_per_second() > 0.0 && self.clock.now() < span.end {
            let Ok(client) = self.connect(&record) else {
                thread::sleep(RETRY);
                continue;
            };
            let (mut sender, mut receiver) = client.split();
            let ended = thread::scope(|scope| {
                let receiving = scope.spawn(|| {
                    self.receive(&mut receiver, &record)
                        .inspect_err(|_| receiver.stream().shut_down())
                });
                let sent = self.send(&mut sender, &mut source, &record);
                let sent = sent.inspect_err(|_| sender.stream().shut_down());
                join(receiving).and(sent)
            });
            let Record { expected, in_flight, breaks, .. } = &mut *lock(&record);
            for (place, (_, tag)) in in_flight.drain() {
                tag.into_iter().for_each(|tag| expected.leave_open(place, tag));
            }
            let Err(error) = ended else { break };
            breaks.push((self.clock.now(), error.to_string()));
        }
        record.into_inner().unwrap_or_else(PoisonError::into_inner)
    }

    /// After a kill, the time until the node answers again is an outage, not a write's latency.
    fn connect(&self, record: &Mutex<Record>) -> nbd::Result<Client> {
        let mut client = Client::connect(&self.uri, PATIENCE)?;
        let mut record = lock(record);
        if let Some(&(broke, _)) = record.breaks.last() {
            let result = match client.read(expected::offset(0), BLOCK_BYTES) {
                Err(nbd::Error::Failed(errno)) => Err(errno),
                other => Ok(other?),
            };
            self.take(&mut record, 0, (broke, None), result);
            record.outage_seconds = record.outage_seconds.max(self.clock.now() - broke);
        }
        Ok(client)
    }

    fn send(
        &self,
        to: &mut Sender,
        source: &mut Source,
        record: &Mutex<Record>,
    ) -> nbd::Result<()> {
        let per_second = self.writes_per_second() / (1.0 - READ_SHARE);
        let mut due = self.clock.now();
        loop {
            due -= (1.0 - source.rng.f64()).ln() / per_second;
            if due > self.clock.now() {
                to.push()?;
                self.clock.sleep_until(due.min(self.timeline.load.end));
            }
            if self.clock.now() >= self.timeline.load.end {
                return to.send(LAST, Request::Flush);
            }
            let is_write = source.rng.f64() >= READ_SHARE;
            source.tags += 1;
            let tag = is_write.then_some(Value(source.tags * 2 + u32::from(self.side == Side::B)));
            let place = loop {
                if let Some(place) = self.draw(source, due, tag, &mut lock(record)) {
                    break place;
                }
                to.send(PROBE, Request::Flush)?;
                thread::sleep(RETRY);
            };
            let (cookie, offset) = (place as u64, expected::offset(place));
            match tag.map(|tag| expected::make(self.content, place, tag)) {
                Some(data) => {
                    to.queue(cookie, Request::Write { offset, data: &data, fua: false })?
                }
                None => to.queue(cookie, Request::Read { offset, length: BLOCK_BYTES })?,
            }
        }
    }

    /// The first quarter of the places are sales: each is written once, evenly through the run, so
    /// no later write can hide its loss. The rest are overwritten, a few of them very often.
    fn draw(
        &self,
        source: &mut Source,
        due: f64,
        tag: Option<Value>,
        record: &mut Record,
    ) -> Option<usize> {
        let (blocks, sales, span) = (self.role.blocks, self.role.blocks / 4, &self.timeline.load);
        let sales_due = floor(sales as f64 * (due - span.start) / (span.end - span.start));
        let is_free = |place: &usize| !record.in_flight.contains_key(place);
        let next_sale = source.next_sale;
        let place = if tag.is_some() && next_sale < sales_due.min(sales) && is_free(&next_sale) {
            source.next_sale += self.writers();
            next_sale
        } else {
            let keeps_apart = self.role.both_write() && !self.has_diverged.load(Ordering::Relaxed);
            let any = || match tag {
                Some(_) => sales + floor((blocks - sales) as f64 * source.rng.f64().powi(3)),
                None => source.rng.usize(..blocks),
            };
            let own = |place| if keeps_apart { place & !1 | self.side.index() } else { place };
            std::iter::repeat_with(any).map(own).take(64).find(is_free)?
        };
        record.in_flight.insert(place, (due, tag));
        Some(place)
    }

    fn receive(&self, from: &mut Receiver, record: &Mutex<Record>) -> nbd::Result<()> {
        let mut all_sent = false;
        while !all_sent || !lock(record).in_flight.is_empty() {
            let nbd::Reply { cookie, result } = from.receive()?;
            all_sent |= cookie == LAST;
            if cookie < PROBE {
                let (mut record, place) =
                    (lock(record), usize::try_from(cookie).unwrap_or(usize::MAX));
                let request = record.in_flight.remove(&place);
                let request = request.ok_or(nbd::Error::Protocol("a reply to nothing"))?;
                self.take(&mut record, place, request, result);
            }
        }
        Ok(())
    }

    fn take(
        &self,
        record: &mut Record,
        place: usize,
        (due, tag): (f64, Option<Value>),
        result: Result<Vec<u8>, u32>,
    ) {
        match (result, tag) {
            (Ok(_), Some(tag)) => {
                record.expected.acknowledge(place, tag);
                record.writes.push(Write { due, answered: self.clock.now() });
            }
            (Ok(data), None) => {
                record.reads += 1;
                let found = expected::identify(self.content, place, &data);
                if let Err(wrong) = record.expected.check(place, found) {
                    record.breaches.add(Breach::WrongRead, format!("at {due:.2} s, {wrong}"));
                }
            }
            (Err(errno), _) => {
                tag.into_iter().for_each(|tag| record.expected.leave_open(place, tag));
                let kind = if tag.is_some() { "write" } else { "read" };
                let what = format!("a {kind} due at {due:.2} s: {}", nbd::Error::Failed(errno));
                record.breaches.add(Breach::FailedRequest, what);
            }
        }
    }
}
