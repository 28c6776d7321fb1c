//! One connection of a load. Whatever could pause it, such as a growing table, is left to the
//! thread that keeps the record.

use std::collections::HashMap;
use std::num::NonZeroU64;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Mutex, MutexGuard, PoisonError, mpsc};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};
use twinvol_rig::join;
use twinvol_rig::nbd::{self, Client, Receiver, Request, Sender};

use super::Action;
use super::pattern::{BLOCK_BYTES, Places, Tag};
use super::record::{Completion, now};

const HAND_OVER_EVERY: Duration = Duration::from_millis(20);
/// A sleeping thread wakes about this late. With cores to spare, a lane wakes early and spins
/// instead; with few, that would take them from the server.
const WAKE_UP_TIME: Duration = Duration::from_micros(60);
const CORES_TO_SPIN: usize = 16;
/// The cookie of the flush that follows a paced lane's last request. All others are offsets.
const LAST: u64 = u64::MAX;

struct Pending {
    due: Duration,
    sent: Duration,
    tag: Tag,
}

#[derive(Default)]
struct InFlight(Mutex<HashMap<u64, Pending>>);

impl InFlight {
    fn lock(&self) -> MutexGuard<'_, HashMap<u64, Pending>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Makes one connection's requests.
pub(super) struct Source<'a> {
    pub places: Places,
    pub action: Action,
    /// As long as a request.
    pub buffer: Vec<u8>,
    pub quota: u64,
    pub stop: &'a AtomicBool,
}

impl Source<'_> {
    fn has_more(&self) -> bool {
        self.quota > 0 && !self.stop.load(Ordering::Relaxed)
    }

    /// Queues nothing if the pattern has ended or the place drawn is in flight: NBD does not order
    /// overlapping requests, so a check could not tell which of two writes should have stayed.
    fn queue(&mut self, due: Duration, to: &mut Sender, in_flight: &InFlight) -> Result<bool> {
        let Some(place) = self.places.next() else {
            self.quota = 0;
            return Ok(false);
        };
        let length = u32::try_from(self.buffer.len())?;
        let offset = place * u64::from(length);
        if in_flight.lock().contains_key(&offset) {
            return Ok(false);
        }
        let tag = match self.action {
            Action::Write => Tag::fresh(),
            Action::WriteTagged(tag) => tag,
            Action::Read => Tag::ZEROS,
        };
        let request = match self.action {
            Action::Read => Request::Read { offset, length },
            _ if tag == Tag::ZEROS => Request::WriteZeroes { offset, length },
            _ => {
                tag.fill(offset / BLOCK_BYTES as u64, &mut self.buffer);
                Request::Write { offset, data: &self.buffer, fua: false }
            }
        };
        in_flight.lock().insert(offset, Pending { due, sent: now(), tag });
        self.quota -= 1;
        to.queue(offset, request)?;
        Ok(true)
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
        let Pending { due, sent, tag } = pending.context("a reply to nothing")?;
        reply.result.map_err(nbd::Error::Failed).with_context(|| format!("block {block}"))?;
        self.batch.push(Completion { due, sent, answered, block, tag });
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
    let (mut sender, mut receiver) = client.split();
    let in_flight = InFlight::default();
    let mut count = 0;
    loop {
        while count < depth && source.has_more() {
            count += usize::from(source.queue(now(), &mut sender, &in_flight)?);
        }
        if count == 0 {
            return Ok(());
        }
        sender.push()?;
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
    let (mut sender, mut receiver) = client.split();
    let in_flight = InFlight::default();
    thread::scope(|scope| {
        let receiving = scope.spawn(|| {
            receive_all(&mut receiver, sink, &in_flight)
                .inspect_err(|_| receiver.stream().shut_down())
        });
        let sent = send_on_time(per_second, &mut sender, source, &in_flight)
            .inspect_err(|_| sender.stream().shut_down());
        join(receiving).and(sent)
    })
}

fn send_on_time(
    per_second: f64,
    sender: &mut Sender,
    mut source: Source,
    in_flight: &InFlight,
) -> Result<()> {
    // The default slack would make every wake-up 50 us late.
    rustix::thread::set_current_timer_slack(NonZeroU64::new(1))?;
    let cores = thread::available_parallelism()?.get();
    let lead = if cores >= CORES_TO_SPIN { WAKE_UP_TIME } else { Duration::ZERO };
    let mut due = now();
    while source.has_more() {
        due += Duration::from_secs_f64(-(1.0 - fastrand::f64()).ln() / per_second);
        if due > now() {
            sender.push()?;
            thread::sleep(due.saturating_sub(now() + lead));
            while now() < due {
                std::hint::spin_loop()
            }
        }
        while source.has_more() && !source.queue(due, sender, in_flight)? {}
    }
    Ok(sender.send(LAST, Request::Flush)?)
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
