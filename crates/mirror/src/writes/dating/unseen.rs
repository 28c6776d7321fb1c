//! Clients that may have gone without the driver seeing it.
//!
//! Over TCP that is every client: the end of a connection may wait behind data, or look like a half
//! close, or never come because the host has died. So the driver says when each was last *seen*. A write
//! waits if another connection has written its blocks since then, until its client is seen again. The
//! write itself is no sign of life, since the network may have delayed it for any length of time.
//! `late` asks the same of a write that is forwarded.
//!
//! The other write is dated by when it had arrived, and not by when it got its place. Or else each wait
//! would make the writes behind it look new to each other, and they would all wait in turn, for ever.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use crate::api::ClientId;
use crate::change::{any_overlaps, overlap};
use crate::durability::FeedPlace;
use crate::origin::Caller;

/// A write that is older than all of these waits, whatever its blocks.
const RECENT_WRITES: usize = 4096;
/// As many are kept for the sake of a write that has yet to be judged. That is 17 s of a depot's peak.
const MOST_WRITES: usize = 1 << 18;
/// While more than the recent ones are kept, each lot of so many gets a summary.
const LOT: u64 = RECENT_WRITES as u64;
/// After so many more, it is worked out anew how many are needed.
const WRITES_PER_REVIEW: u64 = 1024;

#[derive(Default)]
pub(super) struct Unseen {
    last_seen: BTreeMap<ClientId, Sighting>,
    /// The latest writes, in the order in which they got their places.
    recent: VecDeque<Placed>,
    /// Those of each. Every write searches this, so it is kept apart.
    recent_blocks: VecDeque<Range<u32>>,
    /// The blocks of a whole lot, by its number, so that a long search can pass over it.
    lots: BTreeMap<u64, Summary>,
    /// How many have left `recent`, and a time by which they had all begun.
    forgotten: (u64, Duration),
    /// How early a write may have been sent that the driver has yet to pass on. It awaits the next review.
    held_back_from: Option<Duration>,
    /// How many writes had got their places when the driver last said that.
    reviewed: u64,
    /// How early any unfinished write may have been sent.
    needed_from: Option<Duration>,
    /// All that the peer has sent was read by then, which may be long after the turn's time.
    link_read_by: Duration,
    /// Any block may be this new, although `recent` has no write to it.
    volumes_date: Duration,
}

/// Ranges in the order of their starts. Each ends where the furthest so far does.
struct Summary(Vec<Range<u32>>);

impl Summary {
    fn of(ranges: impl Iterator<Item = Range<u32>>) -> Summary {
        let (mut ranges, mut end) = (Vec::from_iter(ranges), 0);
        ranges.sort_unstable_by_key(|it| it.start);
        for range in &mut ranges {
            end = range.end.max(end);
            range.end = end;
        }
        Summary(ranges)
    }

    fn may_overlap(&self, blocks: &Range<u32>) -> bool {
        let earlier = &self.0[..self.0.partition_point(|it| it.start < blocks.end)];
        earlier.last().is_some_and(|it| it.end > blocks.start)
    }
}

#[derive(Clone, Copy)]
enum Sighting {
    /// When the client was last known to be there.
    At(Duration),
    /// It has closed a socket that delays nothing, so it was there as of each request's date.
    AtEachRequest,
}

struct Placed {
    begun_by: Duration,
    /// The same for it and all before it.
    all_begun_by: Duration,
    writer: Writer,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Writer {
    Client(ClientId),
    /// A client of the node that this one follows.
    Leader,
    /// A client of the node that this one leads.
    Follower,
    Unknown,
}

/// The writes that may have begun after a write's client had gone.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Rivals {
    None,
    /// If the write is forwarded, the leader can be left to ask about these. It knows only those of this
    /// session, but [`Unseen::lost_track`] has been called since any other.
    Leaders,
    Any,
}

/// How far one write has come with this.
#[derive(Clone, Copy, Default)]
pub(in crate::writes) struct Vetting {
    /// It had reached this node by then. That is known once the turn has read the link.
    pub(super) arrived_by: Option<Duration>,
    /// None of so many first writes is in its way. A long trim need not look at them for each piece.
    cleared: u64,
    /// While it is parked: when that began.
    pub(super) waits_since: Option<Duration>,
    /// How much of the feed this node had by then.
    pub(super) waits_from: Option<FeedPlace>,
    /// It keeps its place from then on, or a live client could be overtaken for ever. So it waits only once.
    pub(in crate::writes) has_waited: bool,
    /// How many of its pieces have had rivals. Its client can be asked only a few times.
    pub(super) contests: u32,
    /// As of its last judgement, it may be forwarded only so that the leader asks about it.
    pub(super) is_left_to_leader: bool,
}

impl Vetting {
    pub(super) fn wait(&mut self, now: Duration) {
        (self.waits_since, self.has_waited) = (Some(now), true);
        self.contests += 1;
    }

    /// It has been applied or forwarded, or has lost its place with the session.
    pub(in crate::writes) fn start_afresh(&mut self) {
        (self.waits_since, self.has_waited) = (None, false);
    }
}

impl Unseen {
    pub(super) fn set(&mut self, client: ClientId, last_seen: Option<Duration>) {
        match last_seen {
            Some(at) => self.last_seen.insert(client, Sighting::At(at)),
            None => self.last_seen.remove(&client),
        };
    }

    /// It is known to have gone, and whoever comes after it may write at once.
    pub(super) fn parts(&mut self, client: ClientId) {
        self.last_seen.entry(client).or_insert(Sighting::AtEachRequest);
    }

    /// See [`crate::Event::LinkRead`]. What the link has brought in this turn is no older than that.
    pub(super) fn link_read(&mut self, now: Duration, by: Duration) {
        self.link_read_by = by;
        if self.volumes_date >= now {
            self.volumes_date = by;
        }
        let of_this_turn = self.recent.iter_mut().rev().take_while(|it| it.all_begun_by >= now);
        for write in of_this_turn {
            write.all_begun_by = by.max(write.all_begun_by);
            write.begun_by = write.all_begun_by;
        }
    }

    /// No write that this node knows of began later.
    pub(super) fn latest(&self, now: Duration) -> Duration {
        now.max(self.link_read_by)
    }

    /// This write had begun by then, and so had all that have their places before it.
    pub(super) fn all_begun_by(&self, now: Duration, write: &Vetting) -> Duration {
        self.and_all_before(write.arrived_by.unwrap_or(self.latest(now)))
    }

    fn and_all_before(&self, begun_by: Duration) -> Duration {
        self.recent.back().map_or(begun_by, |last| begun_by.max(last.all_begun_by))
    }

    pub(super) fn placed(
        &mut self,
        now: Duration,
        client: Option<ClientId>,
        blocks: Range<u32>,
        write: &Vetting,
    ) {
        let writer = client.map_or(Writer::Follower, Writer::Client);
        self.remember(write.arrived_by.unwrap_or(self.latest(now)), writer, blocks);
    }

    pub(super) fn leader_wrote(&mut self, now: Duration, blocks: Range<u32>) {
        self.remember(self.latest(now), Writer::Leader, blocks);
    }

    fn remember(&mut self, begun_by: Duration, writer: Writer, blocks: Range<u32>) {
        self.forget_down_to(RECENT_WRITES - 1);
        let all_begun_by = self.and_all_before(begun_by);
        self.recent.push_back(Placed { begun_by, all_begun_by, writer });
        self.recent_blocks.push_back(blocks);
        if self.recent.len() > RECENT_WRITES && self.count_placed().is_multiple_of(LOT) {
            let lot = self.recent_blocks.iter().rev().take(RECENT_WRITES).cloned();
            self.lots.insert(self.count_placed() / LOT - 1, Summary::of(lot));
        }
    }

    fn forget_down_to(&mut self, count: usize) {
        while self.recent.len() > count {
            let oldest = self.recent[0].all_begun_by;
            if self.recent.len() < MOST_WRITES && self.needed_from.is_some_and(|it| it <= oldest) {
                return;
            }
            self.recent.pop_front();
            self.recent_blocks.pop_front();
            self.forgotten = (self.forgotten.0 + 1, oldest);
            if self.forgotten.0.is_multiple_of(LOT) {
                self.lots.remove(&(self.forgotten.0 / LOT - 1));
            }
        }
    }

    pub(super) fn hold_back(&mut self, sent_after: Duration) {
        (self.held_back_from, self.reviewed) = (Some(sent_after), self.count_placed());
    }

    pub(super) fn is_due_for_review(&self) -> bool {
        self.count_placed() >= self.reviewed + WRITES_PER_REVIEW
    }

    fn count_placed(&self) -> u64 {
        self.forgotten.0 + self.recent.len() as u64
    }

    /// Before each turn's writes. `unfinished` gives the dates of those that the node has.
    pub(super) fn keep_for(&mut self, unfinished: impl Iterator<Item = Duration>) {
        let Some(held_back_from) = self.held_back_from.take() else { return };
        self.needed_from = Some(unfinished.fold(held_back_from, Duration::min));
        self.forget_down_to(RECENT_WRITES);
        if self.recent.len() <= RECENT_WRITES {
            self.recent.shrink_to(2 * RECENT_WRITES);
            self.recent_blocks.shrink_to(2 * RECENT_WRITES);
        }
    }

    /// Any block may have changed without [`Self::placed`] being told, so every older write needs proof.
    pub(super) fn lost_track(&mut self, now: Duration) {
        self.remember(self.latest(now), Writer::Unknown, 0..u32::MAX);
    }

    pub(super) fn date_volume(&mut self, now: Duration) {
        self.volumes_date = self.latest(now);
    }

    /// Some of these blocks may hold a write that began then or later, other than the follower's.
    pub(super) fn may_be_newer(&self, time: Duration, blocks: &Range<u32>) -> bool {
        self.volumes_date.max(self.forgotten.1) >= time
            || self.writers_since(time, blocks, 0).any(|it| it != Writer::Follower)
    }

    /// Of the writes to these blocks that may have begun then or later, but for the `skipped` oldest.
    fn writers_since(
        &self,
        time: Duration,
        blocks: &Range<u32>,
        skipped: usize,
    ) -> impl Iterator<Item = Writer> {
        // They are few as a rule, and a binary search would visit cold memory.
        let mut starts = (3..).map(|power| self.recent.len().saturating_sub(1 << power));
        let is_early_enough = |&at: &usize| at == 0 || self.recent[at].all_begun_by < time;
        let first = starts.find(is_early_enough).unwrap_or(0).max(skipped);
        let (forgotten, len) = (self.forgotten.0, self.recent.len());
        let index = move |lot: u64| {
            let index = usize::try_from((lot * LOT).saturating_sub(forgotten));
            index.expect("they are few").clamp(first, len)
        };
        ((forgotten + first as u64) / LOT..self.count_placed().div_ceil(LOT))
            .filter(move |lot| self.lots.get(lot).is_none_or(|it| it.may_overlap(blocks)))
            .map(move |lot| index(lot)..index(lot + 1))
            .filter(move |part| any_overlaps(self.recent_blocks.range(part.clone()), blocks))
            .flat_map(|part| self.recent.range(part.clone()).zip(self.recent_blocks.range(part)))
            .filter(move |(it, its)| it.begun_by >= time && overlap(its, blocks))
            .map(|(it, _)| it.writer)
    }

    /// From when on the sender may have been gone. `None` if the driver would have seen that.
    fn in_doubt_from(&self, caller: Caller) -> Option<Duration> {
        self.last_seen.get(&caller.client).map(|seen| match *seen {
            Sighting::At(at) => at,
            Sighting::AtEachRequest => caller.sent_after,
        })
    }

    pub(super) fn may_have_gone_by(&self, caller: Caller, time: Duration) -> bool {
        self.in_doubt_from(caller).is_some_and(|from| from <= time)
    }

    /// What this write might land on.
    pub(super) fn rivals(&self, caller: Caller, blocks: &Range<u32>, it: &mut Vetting) -> Rivals {
        let Some(from) = self.in_doubt_from(caller).filter(|_| !it.has_waited) else {
            return Rivals::None;
        };
        let (forgotten, forgotten_time) = self.forgotten;
        if forgotten > it.cleared && forgotten_time >= from {
            return Rivals::Any;
        }
        let cleared = usize::try_from(it.cleared.saturating_sub(forgotten)).expect("they are few");
        let mut rivals = (self.writers_since(from, blocks, cleared))
            .filter(|&other| other != Writer::Client(caller.client))
            .peekable();
        if rivals.peek().is_none() {
            it.cleared = self.count_placed();
            Rivals::None
        } else if rivals.all(|other| other == Writer::Leader) {
            Rivals::Leaders
        } else {
            Rivals::Any
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CALLER: Caller = Caller { id: 0, client: 1, sent_after: Duration::from_millis(100) };

    fn at(millis: u64) -> Duration {
        Duration::from_millis(millis)
    }

    fn seen_at(millis: u64) -> Unseen {
        let mut unseen = Unseen::default();
        unseen.set(CALLER.client, Some(at(millis)));
        unseen
    }

    #[test]
    fn a_write_that_the_link_brought_after_a_pause_in_mid_turn_is_newer() {
        let mut unseen = seen_at(110);
        unseen.placed(at(101), None, 5..6, &Vetting::default());
        assert_eq!(unseen.rivals(CALLER, &(5..6), &mut Vetting::default()), Rivals::None);
        unseen.link_read(at(101), at(300));
        assert_eq!(unseen.rivals(CALLER, &(5..6), &mut Vetting::default()), Rivals::Any);
    }

    #[test]
    fn a_tcp_write_gives_way_to_all_that_began_since_its_client_was_seen() {
        for (arrived, rivals) in [(49, Rivals::None), (51, Rivals::Any), (101, Rivals::Any)] {
            let mut unseen = seen_at(50);
            unseen.placed(at(arrived), Some(2), 5..6, &Vetting::default());
            assert_eq!(unseen.rivals(CALLER, &(5..6), &mut Vetting::default()), rivals);
        }
    }

    #[test]
    fn a_client_that_has_closed_gives_way_to_a_write_of_the_very_next_moment() {
        let mut unseen = Unseen::default();
        unseen.parts(CALLER.client);
        for (arrived, rivals) in [(99, Rivals::None), (101, Rivals::Any)] {
            unseen.placed(at(arrived), Some(2), 5..6, &Vetting::default());
            assert_eq!(unseen.rivals(CALLER, &(5..6), &mut Vetting::default()), rivals);
        }
    }

    #[test]
    fn a_write_that_was_held_up_is_as_old_as_its_arrival() {
        let mut unseen = seen_at(110);
        unseen.leader_wrote(at(400), 9..10);
        for (arrived, rivals) in [(105, Rivals::None), (115, Rivals::Any)] {
            let held_up = Vetting { arrived_by: Some(at(arrived)), ..Vetting::default() };
            unseen.placed(at(500), Some(2), 5..6, &held_up);
            assert_eq!(unseen.rivals(CALLER, &(5..6), &mut Vetting::default()), rivals);
        }
    }

    #[test]
    fn what_is_left_to_the_leader_still_counts_at_the_next_try() {
        let (mut unseen, mut vetting) = (seen_at(0), Vetting::default());
        unseen.leader_wrote(at(200), 5..6);
        assert_eq!(unseen.rivals(CALLER, &(5..6), &mut vetting), Rivals::Leaders);
        assert_eq!(unseen.rivals(CALLER, &(5..6), &mut vetting), Rivals::Leaders);
        unseen.lost_track(at(200));
        assert_eq!(unseen.rivals(CALLER, &(5..6), &mut vetting), Rivals::Any);
    }

    /// Q8.
    #[test]
    fn a_write_that_the_driver_held_back_has_only_the_rivals_of_its_own_blocks() {
        let (mut unseen, new) = (Unseen::default(), Vetting::default());
        unseen.hold_back(CALLER.sent_after);
        unseen.keep_for([].into_iter());
        (0..50_000).for_each(|block| unseen.placed(at(200), Some(2), block..block + 1, &new));
        unseen.parts(CALLER.client);
        unseen.hold_back(at(300));
        unseen.keep_for([CALLER.sent_after].into_iter());
        unseen.placed(at(300), Some(2), 9..10, &new);
        assert_eq!(unseen.rivals(CALLER, &(60_000..60_256), &mut { new }), Rivals::None);
        assert_eq!(unseen.rivals(CALLER, &(0..1), &mut { new }), Rivals::Any);
        unseen.hold_back(at(400));
        unseen.keep_for([].into_iter());
        assert_eq!(unseen.recent.len(), RECENT_WRITES);
    }

    /// Q482.
    #[test]
    fn a_long_search_passes_over_most_lots_and_finds_what_a_plain_one_does() {
        let (mut unseen, mut rng) = (Unseen::default(), fastrand::Rng::with_seed(1));
        let mut some_blocks = || {
            let start = rng.u32(..1 << 22);
            start..start + if rng.u8(..) == 0 { rng.u32(1..5000) } else { rng.u32(1..4) }
        };
        for (round, needed_from) in (0..).zip([0, 0, 9_000, 41_000, 80_000, 80_000]) {
            unseen.hold_back(at(needed_from));
            unseen.keep_for([].into_iter());
            for write in round * 20_000..(round + 1) * 20_000 {
                unseen.placed(at(write), Some(write), some_blocks(), &Vetting::default());
            }
            let mut searched = 0;
            for step in 0..100 {
                let (since, blocks) = (at(round * 200 * step), some_blocks());
                let all = unseen.recent.iter().zip(&unseen.recent_blocks);
                let plain = all.filter(|(it, its)| it.begun_by >= since && overlap(its, &blocks));
                assert!(unseen.writers_since(since, &blocks, 0).eq(plain.map(|it| it.0.writer)));
                searched += unseen.lots.values().filter(|it| it.may_overlap(&blocks)).count();
            }
            assert!(unseen.lots.len().abs_diff(unseen.recent.len() / RECENT_WRITES) <= 1);
            assert!(searched < 20 * unseen.lots.len(), "{searched} lots were searched");
        }
    }

    /// The rest of Q323. A client that has closed cannot be asked, so its write is then dropped.
    #[test]
    #[should_panic(expected = "it has rivals")]
    fn a_client_that_was_idle_for_long_has_only_the_rivals_of_its_own_blocks() {
        let (mut unseen, new) = (seen_at(50), Vetting::default());
        unseen.hold_back(at(50));
        unseen.keep_for([].into_iter());
        (0..300_000).for_each(|_| unseen.placed(at(60), Some(2), 9..10, &new));
        assert_eq!(unseen.rivals(CALLER, &(5..6), &mut { new }), Rivals::None, "it has rivals");
    }

    #[test]
    fn a_long_trim_does_not_wait_for_writes_that_it_has_looked_at() {
        let (mut unseen, mut vetting, new) = (seen_at(0), Vetting::default(), Vetting::default());
        for piece in 0..10 {
            assert_eq!(unseen.rivals(CALLER, &(piece..10), &mut vetting), Rivals::None);
            (0..3000).for_each(|_| unseen.placed(at(200), Some(2), 20..21, &new));
        }
        assert_eq!(unseen.rivals(CALLER, &(0..10), &mut Vetting::default()), Rivals::Any);
        unseen.placed(at(200), Some(2), 9..10, &new);
        assert_eq!(unseen.rivals(CALLER, &(9..10), &mut vetting), Rivals::Any);
    }
}
