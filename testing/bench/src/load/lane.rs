//! One connection of a load. Whatever could pause it, such as a growing table, is left to the
//! thread that keeps the record.

use std::sync::{OnceLock, mpsc};
use std::time::Duration;

use anyhow::Result;
use twinvol_load::{self as load, Arrivals, Content, Exchange, Flight, Job, Kind, Tag, now};
use twinvol_rig::nbd::Client;

use super::Action;
use super::check::judge;
use super::database::{Log, Mix, Pages};
use super::pattern::Places;
use super::record::Due;

const HAND_OVER_EVERY: Duration = Duration::from_millis(20);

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

impl load::Source for Source<'_> {
    type Note = Due;

    fn has_more(&mut self, due: Duration) -> bool {
        self.quota.allows(due)
    }

    fn draw(&mut self, due: Duration, flight: &Flight<Due>) -> Option<(Job, Due)> {
        while self.quota.allows(due) {
            let Some((job, note)) = self.any_job(due) else { break };
            if flight.is_free(job.offset) {
                if let Action::Database = self.action {
                    self.pages.note_sent(&job);
                }
                self.quota.left -= 1;
                return Some((job, note));
            }
        }
        self.quota.left = 0;
        None
    }
}

impl Source<'_> {
    /// `None` once the pattern has ended.
    fn any_job(&mut self, due: Duration) -> Option<(Job, Due)> {
        let mix = Mix::after(due - self.began);
        let is_checkpoint = matches!(self.action, Action::Database) && mix.draws_checkpoint();
        let place = if is_checkpoint { self.places.any() } else { self.places.next()? };
        let block = place * self.place_blocks as u64;
        let kind = match self.action {
            Action::Write => Kind::Write(Tag::fresh()),
            Action::WriteTagged(Tag::ZEROS) => Kind::WriteZeroes,
            Action::WriteTagged(tag) => Kind::Write(tag),
            Action::Read => Kind::UncheckedRead,
            Action::Database => return Some(self.pages.draw(due, block, mix)),
        };
        Some((Job::of_blocks(kind, block, self.place_blocks), Due::Request(due)))
    }
}

/// Passes replies on in batches, and the rest when dropped.
pub(super) struct Sink {
    out: mpsc::Sender<Vec<Exchange<Due>>>,
    batch: Vec<Exchange<Due>>,
}

impl Sink {
    pub(super) fn new(out: mpsc::Sender<Vec<Exchange<Due>>>) -> Sink {
        Sink { out, batch: Vec::new() }
    }

    fn take(&mut self, exchange: Exchange<Due>) -> Result<()> {
        judge(&exchange, if let Due::Read(_, tags) = &exchange.note { tags } else { &[] })?;
        let answered = exchange.ended;
        self.batch.push(exchange);
        if answered - self.batch[0].ended > HAND_OVER_EVERY {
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

fn flight() -> Flight<Due> {
    Flight::new(Content::of_this_process())
}

pub(super) fn keep_in_flight(
    depth: usize,
    mut client: Client,
    mut source: Source,
    mut sink: Sink,
) -> Result<()> {
    load::keep_in_flight(depth, &mut client, &flight(), &mut source, |it| sink.take(it))
}

pub(super) fn keep_pace(
    per_second: f64,
    mut client: Client,
    mut source: Source,
    mut sink: Sink,
) -> Result<()> {
    let Source { action, began, .. } = source;
    let rate_at = |time| match action {
        Action::Database => per_second * Mix::after(time - began).requests(),
        _ => per_second,
    };
    let pace = (Arrivals::punctual()?, rate_at);
    load::keep_pace(pace, &mut client, &flight(), &mut source, |it| sink.take(it))
}

/// A commit log. Commits fall due whatever the server does, but only one write is in flight, and
/// the next takes all that have fallen due meanwhile.
pub(super) fn keep_log(
    per_second: f64,
    mut client: Client,
    mut log: Log,
    mut quota: Quota,
    mut sink: Sink,
) -> Result<()> {
    let ((sender, receiver), flight) = (client.halves(), flight());
    let mut arrivals = Arrivals::punctual()?;
    arrivals.advance(per_second);
    while quota.allows(arrivals.due()) {
        arrivals.wait();
        let mut commits = Vec::new();
        while arrivals.due() <= now() && log.has_room() && quota.left > 0 {
            commits.push(arrivals.due());
            log.append_commit();
            quota.left -= 1;
            arrivals.advance(per_second);
        }
        flight.queue(sender, log.next_write(), Due::Commits(commits))?;
        sender.push()?;
        sink.take(flight.receive(receiver)?)?;
    }
    Ok(())
}
