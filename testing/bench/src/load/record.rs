//! What a load has had answered: how long each request took, and what each block should hold.

use std::ops::{Deref, Range};
use std::time::Duration;

use twinvol_load::{BLOCK_BYTES, Exchange, Ledger, Tag};

pub(crate) const COMMITS: &str = "commits";
const READS: &str = "reads";

/// When a request should have been sent. Latency counts from here.
pub(super) enum Due {
    Request(Duration),
    /// A database's read, with what each block must hold.
    Read(Duration, Vec<Tag>),
    /// A write of a commit log, with the time of each commit in it.
    Commits(Vec<Duration>),
}

/// Small, since half an hour at 60,000 a second keeps a hundred million of them.
struct Sample {
    due_subsec_nanos: u32,
    latency_micros: u32,
    late_micros: u32,
    block: u32,
}

/// One request, with the low bytes of its first block's number.
pub(crate) struct Timed {
    pub due: Duration,
    pub sent: Duration,
    pub ended: Duration,
    pub block: u32,
}

#[derive(Default)]
pub(crate) struct Timings {
    /// By the second in which each request was due.
    seconds: Vec<Vec<Sample>>,
    /// From the first request's due time to the last reply.
    span: Option<Range<Duration>>,
}

#[derive(Default)]
pub(crate) struct Record {
    /// Of all requests but those below. These are the timings that a record itself gives.
    requests: Timings,
    /// Of a database's commits, of which one write may carry several.
    pub commits: Timings,
    /// Of a database's reads.
    pub reads: Timings,
    /// Empty, unless the load was asked to remember its writes.
    pub ledger: Ledger,
}

/// Exact percentiles, in microseconds.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Latency {
    pub count: usize,
    pub p50: f64,
    pub p99: f64,
    pub p999: f64,
    pub max: f64,
}

impl Latency {
    fn of(mut micros: Vec<u32>) -> Latency {
        micros.sort_unstable();
        let count = micros.len();
        let at = |per_mille: usize| {
            let rank = (count * per_mille).div_ceil(1000).saturating_sub(1);
            micros.get(rank).map_or(f64::NAN, |&micros| micros.into())
        };
        Latency { count, p50: at(500), p99: at(990), p999: at(999), max: at(1000) }
    }
}

fn second(time: Duration) -> usize {
    usize::try_from(time.as_secs()).unwrap_or(usize::MAX)
}

impl Deref for Record {
    type Target = Timings;

    fn deref(&self) -> &Timings {
        &self.requests
    }
}

impl Record {
    pub(super) fn add(&mut self, exchange: Exchange<Due>, remember: bool) {
        if remember {
            self.ledger.note(&exchange);
        }
        let Exchange { note, sent, ended, job, .. } = exchange;
        #[expect(clippy::cast_possible_truncation, reason = "the low bytes tell requests apart")]
        let block = (job.offset / BLOCK_BYTES as u64) as u32;
        let timed = |due| Timed { due, sent, ended, block };
        match note {
            Due::Commits(all) => all.into_iter().for_each(|due| self.commits.add(timed(due))),
            Due::Read(due, _) => self.reads.add(timed(due)),
            Due::Request(due) => self.requests.add(timed(due)),
        }
    }

    /// What each remembered block should hold.
    pub(crate) fn contents(&self) -> impl ExactSizeIterator<Item = (u64, Tag)> + Clone + Send {
        self.ledger.acknowledged().iter().map(|(block, written)| (*block, written.tag))
    }

    /// At most so many of those, from all over the volume.
    pub(crate) fn sample(&self, count: usize) -> impl Iterator<Item = (u64, Tag)> + Clone + Send {
        fastrand::choose_multiple(self.contents(), count).into_iter()
    }

    pub(crate) fn has_written(&self, block: u64) -> bool {
        self.ledger.acknowledged().contains_key(&block)
    }

    /// The timings that are shown apart, each with its name, if the load had any.
    pub(crate) fn apart(&self) -> impl Iterator<Item = (&'static str, &Timings)> {
        let kinds = [(COMMITS, &self.commits), (READS, &self.reads)];
        kinds.into_iter().filter(|(_, timings)| timings.count() > 0)
    }

    /// The latencies of several loads, as if they had been one.
    pub(crate) fn merged(records: Vec<Record>) -> Record {
        let mut all = Record::default();
        records.into_iter().for_each(|it| all.time_too(it));
        all
    }

    /// Adds that load's latencies to this one's.
    pub(crate) fn time_too(&mut self, other: Record) {
        let (all, Timings { seconds, span }) = (&mut self.requests, other.requests);
        all.seconds.resize_with(all.seconds.len().max(seconds.len()), Vec::new);
        all.seconds.iter_mut().zip(seconds).for_each(|(all, more)| all.extend(more));
        let spans = all.span.take().into_iter().chain(span);
        all.span = spans.reduce(|a, b| a.start.min(b.start)..a.end.max(b.end));
    }
}

impl Timings {
    fn add(&mut self, Timed { due, sent, ended: answered, block }: Timed) {
        let since_due =
            |time: Duration| time.saturating_sub(due).as_micros().try_into().unwrap_or(u32::MAX);
        if self.seconds.len() <= second(due) {
            self.seconds.resize_with(second(due) + 1, Vec::new);
        }
        self.seconds[second(due)].push(Sample {
            due_subsec_nanos: due.subsec_nanos(),
            latency_micros: since_due(answered),
            late_micros: since_due(sent),
            block,
        });
        let span = self.span.get_or_insert(due..answered);
        *span = span.start.min(due)..span.end.max(answered);
    }

    fn due_in(&self, window: Range<Duration>) -> impl Iterator<Item = (Duration, &Sample)> {
        let seconds = (0..).zip(&self.seconds).take(second(window.end) + 1);
        seconds.skip(second(window.start)).flat_map(move |(second, samples)| {
            let window = window.clone();
            let dated =
                samples.iter().map(move |it| (Duration::new(second, it.due_subsec_nanos), it));
            dated.filter(move |(due, _)| window.contains(due))
        })
    }

    /// Those that were due in `window`.
    pub(crate) fn each(&self, window: Range<Duration>) -> impl Iterator<Item = Timed> {
        self.due_in(window).map(|(due, it)| {
            let after = |micros: u32| due + Duration::from_micros(micros.into());
            Timed {
                due,
                sent: after(it.late_micros),
                ended: after(it.latency_micros),
                block: it.block,
            }
        })
    }

    pub(crate) fn span(&self) -> Range<Duration> {
        self.span.clone().unwrap_or_default()
    }

    pub(crate) fn count(&self) -> usize {
        self.seconds.iter().map(Vec::len).sum()
    }

    pub(crate) fn per_second(&self) -> f64 {
        self.count() as f64 / (self.span().end - self.span().start).as_secs_f64()
    }

    /// Of the requests that were due in `window`, whenever they were answered.
    pub(crate) fn latency(&self, window: Range<Duration>) -> Latency {
        Latency::of(self.due_in(window).map(|(_, sample)| sample.latency_micros).collect())
    }

    /// The longest latency of any request that was waiting at some moment of `window`.
    pub(crate) fn longest_wait(&self, window: Range<Duration>) -> Duration {
        let waits = self
            .due_in(Duration::ZERO..window.end)
            .map(|(due, sample)| (due, Duration::from_micros(sample.latency_micros.into())));
        let reaching = waits.filter(|(due, wait)| *due + *wait >= window.start);
        reaching.map(|(_, wait)| wait).max().unwrap_or_default()
    }

    /// For how much of `window` some request was in a wait of over `long`.
    pub(crate) fn time_in_waits(&self, long: Duration, window: Range<Duration>) -> Duration {
        let waits = self
            .due_in(Duration::ZERO..window.end)
            .map(|(due, sample)| (due, Duration::from_micros(sample.latency_micros.into())));
        let mut waits = Vec::from_iter(waits.filter(|(_, wait)| *wait > long));
        waits.sort_unstable();
        let (mut total, mut counted_until) = (Duration::ZERO, window.start);
        for (due, wait) in waits {
            let end = (due + wait).min(window.end);
            total += end.saturating_sub(due.max(counted_until));
            counted_until = counted_until.max(end);
        }
        total
    }

    pub(crate) fn answered_in(&self, window: Range<Duration>) -> usize {
        let wait = |sample: &Sample| Duration::from_micros(sample.latency_micros.into());
        let earlier = self.due_in(Duration::ZERO..window.end);
        earlier.filter(|(due, sample)| window.contains(&(*due + wait(sample)))).count()
    }

    pub(crate) fn overall(&self) -> Latency {
        self.latency(self.span())
    }

    /// How late requests were sent: the generator's share of the latency, unless a socket filled.
    pub(crate) fn lateness(&self) -> Latency {
        Latency::of(self.due_in(self.span()).map(|(_, sample)| sample.late_micros).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stall_is_charged_to_every_request_that_was_due_during_it() {
        let ms = Duration::from_millis;
        let mut record = Timings::default();
        for due in 0..3000 {
            let sent = if (1500..2000).contains(&due) { ms(2000) } else { ms(due) };
            record.add(Timed { due: ms(due), sent, ended: sent + ms(1), block: 0 });
        }
        let during = record.latency(ms(1500)..ms(2000));
        assert_eq!((during.count, during.p50, during.max), (500, 251_000.0, 501_000.0));
        assert_eq!(record.latency(ms(2000)..ms(9000)).max, 1000.0);
        assert_eq!(record.longest_wait(ms(1990)..ms(2100)), ms(501));
        assert_eq!(record.longest_wait(ms(2002)..ms(2100)), ms(1));
        assert_eq!(record.time_in_waits(ms(100), ms(1600)..ms(3000)), ms(401));
        assert_eq!(record.lateness().max, 500_000.0);
    }
}
