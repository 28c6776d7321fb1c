//! One room's client. It is open loop, as the benchmark's is: latency counts from when a write
//! was due. Unlike that one, it outlives its server, and checks reads as it goes.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use fastrand::Rng;
use twinvol_load::{
    Arrivals, Content, Exchange, Flight, Job, Kind, Outcome, Source, Tag, keep_pace,
};
use twinvol_rig::nbd::{self, Client, Uri};
use twinvol_rig::{PATIENCE, Side};

use super::expected::{Expected, block_at};
use crate::clock::{Clock, floor};
use crate::outcome::{Breach, Breaches};
use crate::plan::{Role, Timeline};

/// Of all requests. They come on top of the writes.
const READ_SHARE: f64 = 0.05;
const LONG_WAIT_SECONDS: f64 = 0.1;
const RETRY: Duration = Duration::from_millis(10);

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
}

impl Record {
    /// The spans in which some write was in a long wait.
    pub(super) fn freezes(&self) -> Vec<Range<f64>> {
        let long = self.writes.iter().filter(|it| it.answered - it.due > LONG_WAIT_SECONDS);
        let mut spans = Vec::from_iter(long.map(|it| it.due..it.answered));
        spans.sort_by(|one, other| one.start.total_cmp(&other.start));
        spans.dedup_by(|next, first| {
            let overlaps = next.start <= first.end;
            if overlaps {
                first.end = first.end.max(next.end);
            }
            overlaps
        });
        spans
    }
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

/// Dated when it is seen. The load ends only when its next request is due, which may be seconds later.
struct Break(Duration, nbd::Error);

impl From<nbd::Error> for Break {
    fn from(error: nbd::Error) -> Break {
        Break(twinvol_load::now(), error)
    }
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
        let mut record = Record {
            expected: Expected::new(self.role, self.side),
            // Growing it would pause the load.
            writes: Vec::with_capacity(floor(self.writes_per_second() * span.end)),
            reads: 0,
            breaches: Breaches::default(),
            breaks: Vec::new(),
            outage_seconds: 0.0,
        };
        let mut till = Till {
            load: self,
            rng: Rng::with_seed(self.content.salt + self.side.index() as u64),
            tags: 0,
            next_sale: self.side.index() % self.writers(),
        };
        let per_second = self.writes_per_second() / (1.0 - READ_SHARE);
        self.clock.sleep_until(span.start);
        while per_second > 0.0 && self.clock.now() < span.end {
            let Ok(mut client) = self.connect(&mut record) else {
                thread::sleep(RETRY);
                continue;
            };
            let pace = (Arrivals::from_now(till.rng.fork()), |_| per_second);
            let flight = Flight::new(self.content);
            let ended = keep_pace(pace, &mut client, &flight, &mut till, |exchange| {
                self.take(&mut record, &exchange);
                Ok(())
            });
            flight.give_up(Outcome::Lost).iter().for_each(|lost| self.take(&mut record, lost));
            match ended {
                Ok(()) => self.clock.sleep_until(span.end),
                Err(Break(at, error)) => {
                    record.breaks.push((self.clock.of_load(at), error.to_string()))
                }
            }
        }
        record
    }

    /// After a kill, the time until the node answers again is an outage, not a write's latency.
    fn connect(&self, record: &mut Record) -> nbd::Result<Client> {
        let mut client = Client::connect(&self.uri, PATIENCE)?;
        if let Some(&(broke, _)) = record.breaks.last() {
            let ((sender, receiver), flight) = (client.halves(), Flight::new(self.content));
            flight.queue(sender, job_at(0, Kind::Read), broke)?;
            sender.push()?;
            self.take(record, &flight.receive(receiver)?);
            record.outage_seconds = record.outage_seconds.max(self.clock.now() - broke);
        }
        Ok(client)
    }

    fn take(&self, record: &mut Record, exchange: &Exchange<f64>) {
        let (due, is_write) = (exchange.note, exchange.job.kind != Kind::Read);
        record.expected.ledger.note(exchange);
        match exchange.outcome {
            Outcome::Acknowledged if is_write => {
                record.writes.push(Write { due, answered: self.clock.of_load(exchange.ended) });
            }
            Outcome::Acknowledged => {
                record.reads += 1;
                for (block, found) in exchange.found() {
                    if let Err(wrong) = record.expected.check(block, found) {
                        record.breaches.add(Breach::WrongRead, format!("at {due:.2} s, {wrong}"));
                    }
                }
            }
            Outcome::Refused(errno) => {
                let kind = if is_write { "write" } else { "read" };
                let what = format!("a {kind} due at {due:.2} s: {}", nbd::Error::Failed(errno));
                record.breaches.add(Breach::FailedRequest, what);
            }
            // The break itself is judged.
            Outcome::Lost | Outcome::Abandoned | Outcome::TimedOut => {}
        }
    }
}

fn job_at(place: usize, kind: Kind) -> Job {
    Job::of_blocks(kind, block_at(place), 1)
}

/// Chooses the requests.
struct Till<'a> {
    load: &'a Load<'a>,
    rng: Rng,
    tags: u32,
    next_sale: usize,
}

impl Source for Till<'_> {
    /// When it was due, by the storm's clock.
    type Note = f64;

    fn has_more(&mut self, due: Duration) -> bool {
        let Load { clock, timeline, .. } = self.load;
        clock.of_load(due).max(clock.now()) < timeline.load.end
    }

    /// The first quarter of the places are sales: each is written once, evenly through the run, so
    /// no later write can hide its loss. The rest are overwritten, a few of them very often.
    fn draw(&mut self, due: Duration, flight: &Flight<f64>) -> Option<(Job, f64)> {
        let &Load { role, side, timeline, clock, has_diverged, .. } = self.load;
        let (due, is_write) = (clock.of_load(due), self.rng.f64() >= READ_SHARE);
        self.tags += 1;
        let tag = Tag(self.tags * 2 + u32::from(side == Side::B));
        let kind = if is_write { Kind::Write(tag) } else { Kind::Read };

        let (blocks, sales, span) = (role.blocks, role.blocks / 4, &timeline.load);
        let sales_due = floor(sales as f64 * (due - span.start) / (span.end - span.start));
        let is_free = |place: &usize| flight.is_free(job_at(*place, kind).offset);
        let next_sale = self.next_sale;
        let place = if is_write && next_sale < sales_due.min(sales) && is_free(&next_sale) {
            self.next_sale += self.load.writers();
            next_sale
        } else {
            let keeps_apart = role.both_write() && !has_diverged.load(Ordering::Relaxed);
            let any = || match is_write {
                true => sales + floor((blocks - sales) as f64 * self.rng.f64().powi(3)),
                false => self.rng.usize(..blocks),
            };
            let own = |place| if keeps_apart { place & !1 | side.index() } else { place };
            std::iter::repeat_with(any).map(own).take(64).find(is_free)?
        };
        Some((job_at(place, kind), due))
    }
}
