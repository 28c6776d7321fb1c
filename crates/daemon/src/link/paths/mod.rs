//! One stream of bytes each way, over several connections of which any may stall or end. No I/O.
//!
//! Each connection carries *records*:
//!
//! ```text
//! | offset 8 | received 8 | echo 8 | kind 1 | bytes of the stream, from that offset |
//! ```
//!
//! `received` is how much of the other stream has arrived, by any path. The sender keeps all beyond
//! that, and on each connection goes on from there or from where it left off. So a record never
//! begins after a gap, and the receiver need only skip what it has. That holds whichever paths are
//! used and when, so a wrong choice of path costs only bytes.
//!
//! `echo` counts the records that have arrived on this connection, apart from mere answers. It shows
//! which paths work, both ways.

#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::time::Duration;

use bytes::{Buf, BufMut, Bytes};

/// A record is answered only when it is whole, so it must take little time even on a depot's LAN.
const RECORD_BYTES: usize = 16 << 10;
const HEADER_BYTES: usize = 25;
/// More than TCP has in flight with the kernel's default buffers.
const MOST_KEPT_BYTES: u64 = 16 << 20;
/// An answer waits this long for a record to ride on.
const ANSWER_DELAY: Duration = Duration::from_millis(1);
/// With two round trips: a path that answers nothing for this long has stalled. A write may meet one
/// stall each way, and both must fit well into the node's patience.
const STALL: Duration = Duration::from_millis(4);
const PING_INTERVAL: Duration = Duration::from_millis(100);
/// A path that is silent for this long while another answers is down. TCP backs off, so it is dialled anew.
const DOWN_AFTER: Duration = Duration::from_millis(300);
/// Traffic leaves a working path for a better one only if that has not failed for this long.
const PROBATION: Duration = Duration::from_secs(1);

const ANSWER: u8 = 0;
const AWAITS_ANSWER: u8 = 1;

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("the other node sent a record that fits nowhere")]
pub(super) struct BadRecord;

pub(super) struct Paths {
    /// The best first.
    paths: Vec<Path>,
    in_use: usize,
    /// What the peer is not known to have, each piece with its offset.
    kept: VecDeque<(u64, Bytes)>,
    pushed_bytes: u64,
    received_bytes: u64,
}

#[derive(Default)]
struct Path {
    connection: Option<Exchange>,
    /// When it last failed while another worked.
    failed_at: Option<Duration>,
}

/// What has passed on one connection.
#[derive(Default)]
struct Exchange {
    round_trip: Duration,
    next_offset: u64,
    sent: u64,
    echoed: u64,
    arrived: u64,
    ping_at: Duration,
    answer_at: Option<Duration>,
    answered_at: Option<Duration>,
    /// Some record has had no echo since then, nor has any other.
    waits_since: Option<Duration>,
    has_stalled: bool,
    is_down: bool,
}

impl Paths {
    /// `first` must be opened next.
    pub(super) fn new(count: usize, first: usize) -> Paths {
        let paths = (0..count).map(|_| Path::default()).collect();
        Paths { paths, in_use: first, kept: VecDeque::new(), pushed_bytes: 0, received_bytes: 0 }
    }

    /// A new connection takes the place of any that the path had.
    pub(super) fn open(&mut self, path: usize, round_trip: Duration) {
        self.paths[path].connection = Some(Exchange { round_trip, ..Exchange::default() });
    }

    pub(super) fn close(&mut self, now: Duration, path: usize) {
        self.paths[path] = Path { connection: None, failed_at: Some(now) };
    }

    pub(super) fn in_use(&self) -> usize {
        self.in_use
    }

    pub(super) fn is_up(&self, path: usize) -> bool {
        self.paths[path].connection.as_ref().is_some_and(|it| !it.is_down)
    }

    /// The path in use has been given all of the stream so far.
    pub(super) fn wants_more(&self) -> bool {
        !self.has_unsent() && self.pushed_bytes - self.kept_from() < MOST_KEPT_BYTES
    }

    pub(super) fn push(&mut self, mut bytes: Bytes) {
        while !bytes.is_empty() {
            let piece = bytes.split_to(bytes.len().min(RECORD_BYTES));
            let offset = self.pushed_bytes;
            self.pushed_bytes += piece.len() as u64;
            self.kept.push_back((offset, piece));
        }
    }

    /// The next record for a connection that has room: its header, and the rest.
    pub(super) fn next_record(&mut self, now: Duration, path: usize) -> Option<[Bytes; 2]> {
        let it = self.paths[path].connection.as_mut()?;
        let unsent = self.kept.partition_point(|(offset, _)| *offset < it.next_offset);
        let (offset, piece, kind) = match self.kept.get(unsent).filter(|_| path == self.in_use) {
            Some((offset, piece)) => {
                it.next_offset = offset + piece.len() as u64;
                (*offset, piece.clone(), AWAITS_ANSWER)
            }
            None if it.waits_since.is_none() && now >= it.ping_at => {
                (0, Bytes::new(), AWAITS_ANSWER)
            }
            None if it.answer_at.is_some_and(|at| now >= at) => (0, Bytes::new(), ANSWER),
            None => return None,
        };
        it.answer_at = None;
        if kind == AWAITS_ANSWER {
            it.sent += 1;
            it.ping_at = now + PING_INTERVAL;
            it.waits_since.get_or_insert(now);
        }
        let mut header = Vec::with_capacity(HEADER_BYTES);
        [offset, self.received_bytes, it.arrived].into_iter().for_each(|it| header.put_u64(it));
        header.put_u8(kind);
        Some([header.into(), piece])
    }

    /// Returns the next bytes of the peer's stream, which may be none.
    pub(super) fn receive(
        &mut self,
        now: Duration,
        path: usize,
        mut record: Bytes,
    ) -> Result<Bytes, BadRecord> {
        let it = self.paths[path].connection.as_mut().expect("it came on a connection");
        if record.len() < HEADER_BYTES {
            return Err(BadRecord);
        }
        let ([offset, received, echo], kind) =
            ([(); 3].map(|()| record.get_u64()), record.get_u8());
        let known = self.received_bytes.checked_sub(offset).ok_or(BadRecord)?;
        let is_known_kind = kind == AWAITS_ANSWER || (kind == ANSWER && record.is_empty());
        if received > self.pushed_bytes || !(it.echoed..=it.sent).contains(&echo) || !is_known_kind
        {
            return Err(BadRecord);
        }
        if kind == AWAITS_ANSWER {
            it.arrived += 1;
            it.answer_at.get_or_insert(now + ANSWER_DELAY);
        }
        if echo > std::mem::replace(&mut it.echoed, echo) {
            (it.answered_at, it.waits_since) = (Some(now), (echo < it.sent).then_some(now));
            (it.has_stalled, it.is_down) = (false, false);
        }
        while self.kept.front().is_some_and(|(at, piece)| at + piece.len() as u64 <= received) {
            self.kept.pop_front();
        }
        record.advance(usize::try_from(known).unwrap_or(usize::MAX).min(record.len()));
        self.received_bytes += record.len() as u64;
        Ok(record)
    }

    /// Chooses the path. Every connection must have been read since `now`.
    pub(super) fn review(&mut self, now: Duration) {
        let last_answer =
            self.exchanges().filter_map(|it| it.answered_at).max().unwrap_or_default();
        for Path { connection, failed_at } in &mut self.paths {
            let Some((it, since)) =
                connection.as_mut().and_then(|it| it.waits_since.map(|at| (it, at)))
            else {
                continue;
            };
            it.has_stalled = now >= it.stalls_at();
            // If no other has answered either, it may be the peer that stands still.
            if last_answer > it.stalls_at() {
                *failed_at = Some(now);
                it.is_down = last_answer > since + 2 * it.round_trip + DOWN_AFTER;
            }
        }
        let flows = |path: &Path| path.connection.as_ref().is_some_and(|it| !it.has_stalled);
        let is_proven = |path: &Path| {
            let has_answered = path.connection.as_ref().is_some_and(|it| it.answered_at.is_some());
            flows(path) && has_answered && path.failed_at.is_none_or(|at| now >= at + PROBATION)
        };
        let (all, current) = (&self.paths, &self.paths[self.in_use]);
        let better = if flows(current) {
            all[..self.in_use].iter().position(is_proven)
        } else {
            let is_all_there_is =
                |it: &Path| current.connection.is_none() && it.connection.is_some();
            (all.iter().position(is_proven))
                .or_else(|| all.iter().position(flows))
                .or_else(|| all.iter().position(is_all_there_is))
        };
        self.in_use = better.unwrap_or(self.in_use);
    }

    /// When there is next something to review, or to send on a connection that has room.
    pub(super) fn deadline(&self, has_room: impl Fn(usize) -> bool) -> Duration {
        let open = self
            .paths
            .iter()
            .enumerate()
            .filter_map(|(at, it)| Some((at, it.connection.as_ref()?)));
        let times = open.flat_map(|(path, it)| {
            let unsent = (path == self.in_use && self.has_unsent()).then_some(Duration::ZERO);
            let ping = it.waits_since.is_none().then_some(it.ping_at);
            let send = [unsent, ping, it.answer_at].into_iter().flatten().min();
            [send.filter(|_| has_room(path)), (!it.has_stalled).then(|| it.stalls_at())]
        });
        times.flatten().min().unwrap_or(Duration::MAX)
    }

    fn exchanges(&self) -> impl Iterator<Item = &Exchange> {
        self.paths.iter().flat_map(|path| &path.connection)
    }

    fn kept_from(&self) -> u64 {
        self.kept.front().map_or(self.pushed_bytes, |(offset, _)| *offset)
    }

    fn has_unsent(&self) -> bool {
        let given = self.paths[self.in_use].connection.as_ref().map_or(0, |it| it.next_offset);
        given.max(self.kept_from()) < self.pushed_bytes
    }
}

impl Exchange {
    fn stalls_at(&self) -> Duration {
        self.waits_since.map_or(Duration::MAX, |since| since + 2 * self.round_trip + STALL)
    }
}
