//! One connection of a load. Whatever could pause it, such as a growing table, is left to the
//! thread that keeps the record.

use std::collections::HashMap;
use std::num::NonZeroU64;
use std::sync::{Mutex, MutexGuard, OnceLock, PoisonError, mpsc};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};
use twinvol_rig::join;
use twinvol_rig::nbd::{self, Client, Receiver, Request, Sender};

use super::Action;
use super::check::compare;
use super::database::{Log, Mix, Pages};
use super::pattern::{BLOCK_BYTES, Job, Kind, Places, Tag};
use super::record::{Completion, Due, now};

const HAND_OVER_EVERY: Duration = Duration::from_millis(20);
/// A sleeping thread wakes about this late. With cores to spare, a lane wakes early and spins
/// instead; with few, that would take them from the server.
const WAKE_UP_TIME: Duration = Duration::from_micros(60);
const CORES_TO_SPIN: usize = 16;
/// The cookie of the flush that follows a paced lane's last request. All others are offsets.
const LAST: u64 = u64::MAX;

struct Pending {
    due: Due,
    sent: Duration,
    job: Job,
}

#[derive(Default)]
struct InFlight(Mutex<HashMap<u64, Pending>>);

impl InFlight {
    fn lock(&self) -> MutexGuard<'_, HashMap<u64, Pending>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// The sending half of a connection.
struct Outlet<'a> {
    sender: Sender,
    in_flight: &'a InFlight,
    buffer: Vec<u8>,
}

impl<'a> Outlet<'a> {
    fn split(client: Client, in_flight: &'a InFlight) -> (Self, Receiver) {
        let (sender, receiver) = client.split();
        (Outlet { sender, in_flight, buffer: Vec::new() }, receiver)
    }

    fn queue(&mut self, due: Due, job: Job) -> Result<()> {
        let (offset, bytes) = (job.offset(), job.blocks * BLOCK_BYTES);
        let length = u32::try_from(bytes)?;
        let request = match job.kind {
            Kind::Read | Kind::CheckedRead(_) => Request::Read { offset, length },
            Kind::Write(Tag::ZEROS) => Request::WriteZeroes { offset, length },
            Kind::Write(tag) => {
                self.buffer.resize(bytes, 0);
                tag.fill(job.block, &mut self.buffer);
                Request::Write { offset, data: &self.buffer, fua: false }
            }
        };
        self.in_flight.lock().insert(offset, Pending { due, sent: now(), job });
        Ok(self.sender.queue(offset, request)?)
    }
}

/// The moment at which a load was stopped. What was due before it is still sent: dropping a backlog
/// would leave out the longest waits.
#[derive(Default)]
pub(super) struct Stop(OnceLock<Duration>);

impl Stop {
    pub(super) fn raise(&self) {
        self.0.get_or_init(now);
    }
}

/// When a connection ends.
pub(super) struct Quota<'a> {
    pub left: u64,
    pub stop: &'a Stop,
}

impl Quota<'_> {
    fn allows(&self, due: Duration) -> bool {
        self.left > 0 && self.stop.0.get().is_none_or(|stopped| due < *stopped)
    }
}

/// Makes one connection's requests.
pub(super) struct Source<'a> {
    pub places: Places,
    pub place_blocks: usize,
    pub action: Action,
    /// Empty, except in a database.
    pub pages: Pages,
    pub began: Duration,
    pub quota: Quota<'a>,
}

impl Source<'_> {
    /// Its requests, as a multiple of the load's rate.
    fn intensity(&self, at: Duration) -> f64 {
        match self.action {
            Action::Database => Mix::after(at - self.began).requests(),
            _ => 1.0,
        }
    }

    /// Queues nothing if the pattern has ended or the place drawn is in flight: NBD does not order
    /// overlapping requests, so a check could not tell which of two writes should have stayed.
    fn queue(&mut self, due: Duration, to: &mut Outlet) -> Result<bool> {
        let mix = Mix::after(due - self.began);
        let is_checkpoint = matches!(self.action, Action::Database) && mix.draws_checkpoint();
        let place = if is_checkpoint { Some(self.places.any()) } else { self.places.next() };
        let Some(place) = place else {
            self.quota.left = 0;
            return Ok(false);
        };
        let (block, blocks) = (place * self.place_blocks as u64, self.place_blocks);
        let job = match self.action {
            Action::Write => Job::write(block, blocks, Tag::fresh()),
            Action::WriteTagged(tag) => Job::write(block, blocks, tag),
            Action::Read => Job { block, blocks, kind: Kind::Read },
            Action::Database => self.pages.draw(block, mix),
        };
        if to.in_flight.lock().contains_key(&job.offset()) {
            return Ok(false);
        }
        if let Action::Database = self.action {
            self.pages.note_sent(&job);
        }
        self.quota.left -= 1;
        to.queue(Due::Request(due), job)?;
        Ok(true)
    }
}

/// Due times, as a Poisson process, for the thread that made it.
struct Arrivals {
    due: Duration,
    lead: Duration,
}

impl Arrivals {
    fn start(per_second: f64) -> Result<Arrivals> {
        // The default slack would make every wake-up 50 us late.
        rustix::thread::set_current_timer_slack(NonZeroU64::new(1))?;
        let cores = thread::available_parallelism()?.get();
        let lead = if cores >= CORES_TO_SPIN { WAKE_UP_TIME } else { Duration::ZERO };
        let mut arrivals = Arrivals { due: now(), lead };
        arrivals.advance(per_second);
        Ok(arrivals)
    }

    fn advance(&mut self, per_second: f64) {
        self.due += Duration::from_secs_f64(-(1.0 - fastrand::f64()).ln() / per_second);
    }

    fn wait(&self) {
        thread::sleep(self.due.saturating_sub(now() + self.lead));
        while now() < self.due {
            std::hint::spin_loop()
        }
    }
}

/// Passes replies on in batches, and the rest when dropped.
pub(super) struct Sink {
    out: mpsc::Sender<Vec<Completion>>,
    batch: Vec<Completion>,
}

impl Sink {
    pub(super) fn new(out: mpsc::Sender<Vec<Completion>>) -> Sink {
        Sink { out, batch: Vec::new() }
    }

    fn take(&mut self, reply: nbd::Reply, in_flight: &InFlight) -> Result<()> {
        let (answered, block) = (now(), reply.cookie / BLOCK_BYTES as u64);
        let pending = in_flight.lock().remove(&reply.cookie);
        let Pending { due, sent, job } = pending.context("a reply to nothing")?;
        let data =
            reply.result.map_err(nbd::Error::Failed).with_context(|| format!("block {block}"))?;
        if let Kind::CheckedRead(tags) = &job.kind {
            let mut found = data.chunks(BLOCK_BYTES);
            for (block, tag) in (block..).zip(tags) {
                compare(block, *tag, found.next().context("a short read")?)?;
            }
        }
        self.batch.push(Completion { due, sent, answered, job });
        if answered - self.batch[0].answered > HAND_OVER_EVERY {
            self.hand_over();
        }
        Ok(())
    }

    fn hand_over(&mut self) {
        let next = Vec::with_capacity(self.batch.capacity());
        // The recorder ends only after every sink has.
        let _ = self.out.send(std::mem::replace(&mut self.batch, next));
    }
}

impl Drop for Sink {
    fn drop(&mut self) {
        self.hand_over();
    }
}

/// Closed loop: each reply makes room for the next request.
pub(super) fn keep_in_flight(
    depth: usize,
    client: Client,
    mut source: Source,
    mut sink: Sink,
) -> Result<()> {
    let in_flight = InFlight::default();
    let (mut outlet, mut receiver) = Outlet::split(client, &in_flight);
    let mut count = 0;
    loop {
        while count < depth && source.quota.allows(now()) {
            count += usize::from(source.queue(now(), &mut outlet)?);
        }
        if count == 0 {
            return Ok(());
        }
        outlet.sender.push()?;
        loop {
            sink.take(receiver.receive()?, &in_flight)?;
            count -= 1;
            if !receiver.has_reply() {
                break;
            }
        }
    }
}

/// Open loop: requests fall due as a Poisson process, whatever the server does. If the socket
/// fills, they go late, and the wait counts as latency.
pub(super) fn keep_pace(per_second: f64, client: Client, source: Source, sink: Sink) -> Result<()> {
    let in_flight = InFlight::default();
    let (mut outlet, mut receiver) = Outlet::split(client, &in_flight);
    thread::scope(|scope| {
        let receiving = scope.spawn(|| {
            receive_all(&mut receiver, sink, &in_flight)
                .inspect_err(|_| receiver.stream().shut_down())
        });
        let sent = send_on_time(per_second, &mut outlet, source)
            .inspect_err(|_| outlet.sender.stream().shut_down());
        join(receiving).and(sent)
    })
}

fn send_on_time(per_second: f64, outlet: &mut Outlet, mut source: Source) -> Result<()> {
    let mut arrivals = Arrivals::start(per_second)?;
    while source.quota.allows(arrivals.due) {
        if arrivals.due > now() {
            outlet.sender.push()?;
            arrivals.wait();
        }
        while source.quota.allows(arrivals.due) && !source.queue(arrivals.due, outlet)? {}
        arrivals.advance(per_second * source.intensity(arrivals.due));
    }
    Ok(outlet.sender.send(LAST, Request::Flush)?)
}

/// A commit log. Commits fall due whatever the server does, but only one write is in flight, and
/// the next takes all that have fallen due meanwhile.
pub(super) fn keep_log(
    per_second: f64,
    client: Client,
    mut log: Log,
    mut quota: Quota,
    mut sink: Sink,
) -> Result<()> {
    let in_flight = InFlight::default();
    let (mut outlet, mut receiver) = Outlet::split(client, &in_flight);
    let mut arrivals = Arrivals::start(per_second)?;
    while quota.allows(arrivals.due) {
        arrivals.wait();
        let mut commits = Vec::new();
        while arrivals.due <= now() && log.has_room() && quota.left > 0 {
            commits.push(arrivals.due);
            log.append_commit();
            quota.left -= 1;
            arrivals.advance(per_second);
        }
        outlet.queue(Due::Commits(commits), log.next_write())?;
        outlet.sender.push()?;
        sink.take(receiver.receive()?, &in_flight)?;
    }
    Ok(())
}

fn receive_all(receiver: &mut Receiver, mut sink: Sink, in_flight: &InFlight) -> Result<()> {
    let mut all_sent = false;
    while !all_sent || !in_flight.lock().is_empty() {
        match receiver.receive()? {
            reply if reply.cookie == LAST => all_sent = true,
            reply => sink.take(reply, in_flight)?,
        }
    }
    Ok(())
}
