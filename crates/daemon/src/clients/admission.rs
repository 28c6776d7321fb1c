//! **A short write never waits behind a whole queue of reads, or of long writes.**
//!
//! While there is a stream of short writes, the other two kinds wait here, in a line for each client, and the
//! clients take turns. That holds within one connection too, since NBD's requests have no order.
//!
//! - A read costs the event loop's time, so each turn takes only a few.
//! - A long write costs the link's time and the disks', so only a *window* of bytes is under way. That
//!   shrinks while short writes take over three times their least, and grows while they do not.
//!
//! journal/admission.md has the figures.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use twinvol_mirror::{ClientId, SHORT_WRITE_BYTES, STREAM_GAP, WRITE_PIECE_BYTES};
use twinvol_nbd::Command;

/// A read costs as much as so many more bytes of it would.
const READ_OVERHEAD_BYTES: usize = 12 << 10;
const READ_BYTES_PER_TURN: usize = 128 << 10;
/// With two at a time, the node sees that they queue, and makes them in pieces.
const WINDOW_BYTES: Range<usize> = 2 * WRITE_PIECE_BYTES..64 << 20;
const SLOWDOWN: u32 = 3;
/// The least wait is measured anew so often, from the smallest window.
const EPOCH: Duration = Duration::from_secs(5);
/// Long writes that stand still for so long wait for something else than their turn, and hold up no others.
const STANDSTILL: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Kind {
    /// With what it costs a turn.
    Read(usize),
    ShortWrite,
    /// With what it takes of the window.
    LongWrite(usize),
    Other,
}

impl Kind {
    pub(super) fn of(command: &Command) -> Kind {
        match command {
            Command::Read { length, .. } => Kind::Read(READ_OVERHEAD_BYTES + *length as usize),
            Command::Write { data, .. } if data.len() <= SHORT_WRITE_BYTES => Kind::ShortWrite,
            Command::Write { data, .. } => Kind::LongWrite(data.len().min(WRITE_PIECE_BYTES)),
            _ => Kind::Other,
        }
    }
}

/// None is empty, and the first is served next.
struct Lines<T>(VecDeque<(ClientId, VecDeque<(usize, T)>)>);

impl<T> Lines<T> {
    fn push(&mut self, client: ClientId, cost: usize, request: T) {
        match self.0.iter_mut().rfind(|it| it.0 == client) {
            Some((_, line)) => line.push_back((cost, request)),
            None => self.0.push_back((client, [(cost, request)].into())),
        }
    }

    fn next_cost(&self) -> Option<usize> {
        self.0.front().map(|(_, line)| line[0].0)
    }

    fn pop(&mut self) -> T {
        let (_, request) = self.0[0].1.pop_front().expect("no line is empty");
        self.0.pop_front_if(|(_, line)| line.is_empty());
        request
    }

    /// If it is still first.
    fn send_to_back(&mut self, client: ClientId) {
        let line = self.0.pop_front_if(|it| it.0 == client);
        self.0.extend(line);
    }

    fn of(&self, client: ClientId) -> impl Iterator<Item = &T> {
        self.0.iter().filter(move |it| it.0 == client).flat_map(|it| &it.1).map(|it| &it.1)
    }

    fn remove(&mut self, client: ClientId) -> impl Iterator<Item = T> + use<T> {
        let line = self.0.iter().position(|it| it.0 == client).and_then(|at| self.0.remove(at));
        line.into_iter().flat_map(|it| it.1).map(|it| it.1)
    }
}

pub(super) struct Admission<T> {
    reads: Lines<T>,
    long_writes: Lines<T>,
    company_until: Duration,
    window_bytes: usize,
    long_bytes_under_way: usize,
    /// When one last ended, or the first began.
    long_writes_moved: Duration,
    /// Of short writes, in this epoch and the last.
    least_waits: [Duration; 2],
    epoch_ends: Duration,
}

impl<T> Default for Admission<T> {
    fn default() -> Admission<T> {
        Admission {
            reads: Lines(VecDeque::new()),
            long_writes: Lines(VecDeque::new()),
            company_until: Duration::ZERO,
            window_bytes: WINDOW_BYTES.start,
            long_bytes_under_way: 0,
            long_writes_moved: Duration::ZERO,
            least_waits: [Duration::MAX; 2],
            epoch_ends: Duration::ZERO,
        }
    }
}

impl<T> Admission<T> {
    /// Gives the request back if it may go at once.
    pub(super) fn arrive(
        &mut self,
        now: Duration,
        client: ClientId,
        kind: Kind,
        request: T,
    ) -> Option<T> {
        let has_company = now < self.company_until;
        match kind {
            Kind::Read(cost) if has_company || !self.reads.0.is_empty() => {
                self.reads.push(client, cost, request)
            }
            Kind::LongWrite(bytes) if has_company || !self.long_writes.0.is_empty() => {
                self.long_writes.push(client, bytes, request)
            }
            Kind::ShortWrite => {
                self.company_until = now + STREAM_GAP;
                return Some(request);
            }
            _ => return Some(request),
        }
        None
    }

    /// Those of this turn.
    pub(super) fn take_reads(&mut self, now: Duration, taken: &mut Vec<T>) {
        let (mut spent, mut last) = (0, None);
        while let Some(cost) = self.reads.next_cost()
            && (spent < READ_BYTES_PER_TURN || now >= self.company_until)
        {
            (spent, last) = (spent + cost, Some(self.reads.0[0].0));
            taken.push(self.reads.pop());
        }
        last.into_iter().for_each(|client| self.reads.send_to_back(client));
    }

    /// [`Self::begin`] must come before the next call.
    pub(super) fn next_long_write(&mut self, now: Duration) -> Option<T> {
        (now >= self.long_write_due()).then(|| {
            let (client, request) = (self.long_writes.0[0].0, self.long_writes.pop());
            self.long_writes.send_to_back(client);
            request
        })
    }

    fn long_write_due(&self) -> Duration {
        let under_way = self.long_bytes_under_way;
        match self.long_writes.next_cost() {
            None => Duration::MAX,
            Some(bytes) if under_way == 0 || under_way + bytes <= self.window_bytes => {
                Duration::ZERO
            }
            Some(_) => self.company_until.min(self.long_writes_moved + STANDSTILL),
        }
    }

    pub(super) fn deadline(&self) -> Duration {
        if self.reads.0.is_empty() { self.long_write_due() } else { Duration::ZERO }
    }

    /// The node has been given it.
    pub(super) fn begin(&mut self, now: Duration, kind: Kind) {
        if let Kind::LongWrite(bytes) = kind {
            if self.long_bytes_under_way == 0 {
                self.long_writes_moved = now;
            }
            self.long_bytes_under_way += bytes;
        }
    }

    /// The node has answered it. `took` is `None` for an error.
    pub(super) fn end(&mut self, now: Duration, kind: Kind, took: Option<Duration>) {
        match (kind, took) {
            (Kind::LongWrite(bytes), _) => {
                self.long_bytes_under_way -= bytes;
                self.long_writes_moved = now;
            }
            (Kind::ShortWrite, Some(took)) => self.steer(now, took),
            _ => {}
        }
    }

    fn steer(&mut self, now: Duration, took: Duration) {
        self.company_until = now + STREAM_GAP;
        if now >= self.epoch_ends {
            self.least_waits = [Duration::MAX, self.least_waits[0]];
            (self.epoch_ends, self.window_bytes) = (now + EPOCH, WINDOW_BYTES.start);
        }
        self.least_waits[0] = self.least_waits[0].min(took);
        if !self.long_writes.0.is_empty() {
            let (least, window) = (self.least_waits[0].min(self.least_waits[1]), self.window_bytes);
            let next =
                if took > least * SLOWDOWN { window - window / 9 } else { window + window / 16 };
            self.window_bytes = next.clamp(WINDOW_BYTES.start, WINDOW_BYTES.end);
        }
    }

    pub(super) fn long_writes_of(&self, client: ClientId) -> impl Iterator<Item = &T> {
        self.long_writes.of(client)
    }

    pub(super) fn take_all_of(&mut self, client: ClientId) -> impl Iterator<Item = T> + use<T> {
        self.reads.remove(client).chain(self.long_writes.remove(client))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: Kind = Kind::LongWrite(1 << 20);
    const PAGE: Kind = Kind::Read(READ_OVERHEAD_BYTES + 4096);

    fn millis(count: u64) -> Duration {
        Duration::from_millis(count)
    }

    fn beside_a_commit() -> Admission<u64> {
        let mut it = Admission::default();
        assert_eq!(it.arrive(millis(0), 9, Kind::ShortWrite, 0), Some(0));
        it
    }

    fn long_writes(it: &mut Admission<u64>, now: Duration) -> Vec<u64> {
        std::iter::from_fn(|| it.next_long_write(now).inspect(|_| it.begin(now, MIB))).collect()
    }

    #[test]
    fn nothing_waits_while_there_are_no_short_writes() {
        let mut it = beside_a_commit();
        assert_eq!([PAGE, MIB].map(|kind| it.arrive(STREAM_GAP, 1, kind, 7)), [Some(7); 2]);
        assert_eq!(it.deadline(), Duration::MAX);
    }

    #[test]
    fn a_turn_takes_a_few_reads_and_the_clients_take_turns() {
        let mut it = beside_a_commit();
        for client in [1; 512].into_iter().chain([2]) {
            assert_eq!(it.arrive(millis(0), client, PAGE, client), None);
        }
        let mut taken = Vec::new();
        it.take_reads(millis(0), &mut taken);
        assert_eq!((taken.len(), it.deadline()), (8, Duration::ZERO));
        it.take_reads(millis(0), &mut taken);
        assert_eq!((taken[8], taken.len()), (2, 16));
        assert_eq!(it.take_all_of(1).count(), 513 - 16);
        assert_eq!(it.deadline(), Duration::MAX);
    }

    #[test]
    fn a_long_write_that_stands_still_holds_up_no_other_for_long() {
        let mut it = beside_a_commit();
        for (client, write) in [(1, 10), (1, 11), (2, 20), (2, 21)] {
            assert_eq!(it.arrive(millis(0), client, MIB, write), None);
        }
        assert_eq!(long_writes(&mut it, millis(0)), [10]);
        it.end(millis(10), MIB, Some(millis(10)));
        assert_eq!(long_writes(&mut it, millis(10)), [20]);
        it.arrive(millis(200), 9, Kind::ShortWrite, 0);
        assert_eq!(it.deadline(), millis(10) + STANDSTILL);
        assert_eq!(long_writes(&mut it, millis(259)), [0; 0]);
        assert_eq!(long_writes(&mut it, millis(260)), [11, 21]);
    }

    /// A link that carries a MiB in 8 ms, and an endless queue. Returns the commits' median wait, and the MiB a second.
    fn over_a_gigabit(round_trip: Duration) -> (Duration, usize) {
        let (mut it, mut waits) = (beside_a_commit(), Vec::new());
        (0..5000).for_each(|write| _ = it.arrive(millis(0), 1, MIB, write));
        let (mut free_at, mut ends, mut done) = (millis(0), VecDeque::new(), 0);
        let mut commit = (millis(0), round_trip);
        for now in (0..20_000).map(millis) {
            while ends.pop_front_if(|end| *end <= now).is_some() {
                it.end(now, MIB, None);
                done += 1;
            }
            if now >= commit.1 {
                it.end(now, Kind::ShortWrite, Some(now - commit.0));
                waits.push(now - commit.0);
                commit = (now, free_at.max(now) + round_trip);
            }
            for _ in long_writes(&mut it, now) {
                free_at = free_at.max(now) + millis(8);
                ends.push_back(free_at + round_trip);
            }
        }
        waits.sort();
        (waits[waits.len() / 2], done / 20)
    }

    #[test]
    fn the_window_keeps_commits_quick_and_still_uses_a_distant_link() {
        let (wait, rate) = over_a_gigabit(millis(1));
        assert!(wait <= millis(9) && rate >= 100, "{wait:?} at {rate} MiB/s");
        let (wait, rate) = over_a_gigabit(millis(20));
        assert!(wait <= millis(60) && rate >= 60, "{wait:?} at {rate} MiB/s");
    }
}
