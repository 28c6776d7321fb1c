//! Drives one connection from a source of jobs.

use std::iter::Peekable;
use std::thread;
use std::time::Duration;

use twinvol_rig::join;
use twinvol_rig::nbd::{self, Client, Receiver, Request, Sender};

use crate::{Arrivals, Content, Exchange, Flight, Job, Kind, now};

/// The cookies of flushes. One follows an open loop's last job. The other is sent while its source
/// has no free place, to find out whether the server is still there.
const LAST: u64 = u64::MAX;
const PROBE: u64 = LAST - 1;
const PROBE_EVERY: Duration = Duration::from_millis(10);

/// Chooses one connection's jobs.
pub trait Source {
    type Note;

    /// Whether it has a job for that time. If not, the load ends.
    fn has_more(&mut self, due: Duration) -> bool;

    /// `None` if it has just ended, or each place that it could choose is in flight.
    fn draw(&mut self, due: Duration, flight: &Flight<Self::Note>) -> Option<(Job, Self::Note)>;
}

/// A closed loop: each reply makes room for the next job. An error of `sink` ends it.
pub fn keep_in_flight<S: Source, E: From<nbd::Error>>(
    depth: usize,
    client: &mut Client,
    flight: &Flight<S::Note>,
    source: &mut S,
    mut sink: impl FnMut(Exchange<S::Note>) -> Result<(), E>,
) -> Result<(), E> {
    let (sender, receiver) = client.halves();
    loop {
        while flight.len() < depth
            && source.has_more(now())
            && let Some((job, note)) = source.draw(now(), flight)
        {
            flight.queue(sender, job, note)?;
        }
        if flight.is_empty() {
            return Ok(());
        }
        sender.push()?;
        sink(flight.receive(receiver)?)?;
        while receiver.has_reply() {
            sink(flight.receive(receiver)?)?;
        }
    }
}

/// An open loop: jobs fall due at the rate that `per_second` gives for each time, whatever the
/// server does. If the socket fills, they go late. After an error, `flight` has the unanswered ones.
pub fn keep_pace<S: Source<Note: Send>, E: From<nbd::Error> + Send>(
    (arrivals, per_second): (Arrivals, impl Fn(Duration) -> f64),
    client: &mut Client,
    flight: &Flight<S::Note>,
    source: &mut S,
    sink: impl FnMut(Exchange<S::Note>) -> Result<(), E> + Send,
) -> Result<(), E> {
    let (sender, receiver) = client.halves();
    thread::scope(|scope| {
        let receiving = scope.spawn(|| {
            receive_all(receiver, flight, sink).inspect_err(|_| receiver.stream().shut_down())
        });
        let sent = send_on_time(arrivals, per_second, sender, flight, source)
            .inspect_err(|_| sender.stream().shut_down());
        join(receiving).and(sent.map_err(E::from))
    })
}

fn send_on_time<S: Source>(
    mut arrivals: Arrivals,
    per_second: impl Fn(Duration) -> f64,
    sender: &mut Sender,
    flight: &Flight<S::Note>,
    source: &mut S,
) -> nbd::Result<()> {
    arrivals.advance(per_second(arrivals.due()));
    while source.has_more(arrivals.due()) {
        if arrivals.due() > now() {
            sender.push()?;
            arrivals.wait();
        } else if let Some((job, note)) = source.draw(arrivals.due(), flight) {
            flight.queue(sender, job, note)?;
            arrivals.advance(per_second(arrivals.due()));
        } else {
            sender.send(PROBE, Request::Flush)?;
            thread::sleep(PROBE_EVERY);
        }
    }
    sender.send(LAST, Request::Flush)
}

fn receive_all<Note, E: From<nbd::Error>>(
    receiver: &mut Receiver,
    flight: &Flight<Note>,
    mut sink: impl FnMut(Exchange<Note>) -> Result<(), E>,
) -> Result<(), E> {
    let mut all_sent = false;
    while !all_sent || !flight.is_empty() {
        match receiver.receive()? {
            reply if reply.cookie >= PROBE => all_sent |= reply.cookie == LAST,
            reply => sink(flight.take(reply)?)?,
        }
    }
    Ok(())
}

struct Reads<I: Iterator>(Peekable<I>);

impl<Note, I: Iterator<Item = (u64, Note)>> Source for Reads<I> {
    type Note = Note;

    fn has_more(&mut self, _: Duration) -> bool {
        self.0.peek().is_some()
    }

    fn draw(&mut self, _: Duration, _: &Flight<Note>) -> Option<(Job, Note)> {
        self.0.next().map(|(block, note)| (Job::of_blocks(Kind::Read, block, 1), note))
    }
}

/// Reads each of these blocks, and gives it to `sink` with its note.
pub fn read_back<Note, E: From<nbd::Error>>(
    depth: usize,
    client: &mut Client,
    content: Content,
    blocks: impl Iterator<Item = (u64, Note)>,
    sink: impl FnMut(Exchange<Note>) -> Result<(), E>,
) -> Result<(), E> {
    keep_in_flight(depth, client, &Flight::new(content), &mut Reads(blocks.peekable()), sink)
}
