//! What a node has sold alone, which decides between two sellers.
//!
//! A sale takes a write that the peer lacks, and then an answer that a client has received. So neither a
//! recovery, nor housekeeping, nor the writes that a frozen seller had in flight are sales. Writes decide only
//! between two nodes that have sold nothing, as far as they can see.
//!
//! The daemon sees the answers of the members' own TCP sockets. The runner overhears others on the network, but
//! cannot tell whose they are, and so those weigh less.

use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::state::Service;
use crate::record::Record;

/// An answer that comes later than this after a write is not that write's.
const LONGEST_SALE: Duration = Duration::from_secs(5);
/// The kernel tells an answer's time in its ticks, of up to 10 ms.
const TICK: Duration = Duration::from_millis(12);
/// Each change of the count is saved, and so all but the first wait for this long.
const COUNT_INTERVAL: Duration = Duration::from_secs(1);

/// What a client on another machine has just been seen to acknowledge.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Answers {
    pub count: u64,
    /// Since the last of them was sent.
    pub age: Duration,
    /// No unit is up, and the connection has not lasted. A database that recovers turns its clients away so.
    pub may_be_refusals: bool,
}

/// Of two sellers, the greater goes on. It is one number of 32 bits, since an ARP frame must carry it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Merit(pub(super) u64);

impl Merit {
    const MAY_HAVE_SOLD: u64 = 1 << 30;
    const OVERHEARD: u64 = 3 << 29;
    const HAS_SOLD: u64 = 1 << 31;
    const MOST: u64 = (1 << 28) - 1;

    fn new(record: &Record, writes: u64, is_first: bool) -> Merit {
        let [sales, overheard, writes] =
            [record.sales, record.overheard, writes].map(|it| it.min(Merit::MOST));
        Merit(match (sales, overheard, record.may_have_sold) {
            (0, 0, false) => writes,
            (0, 0, true) => Merit::MAY_HAVE_SOLD + writes,
            (0, ..) => Merit::OVERHEARD + overheard * 2 + u64::from(is_first),
            _ => Merit::HAS_SOLD + sales * 2 + u64::from(is_first),
        })
    }

    /// From a rival's ARP questions.
    pub(super) fn heard(seniority: Duration) -> Merit {
        Merit(u64::try_from(seniority.as_millis()).unwrap_or(u64::MAX))
    }

    pub(crate) fn has_sold(self) -> bool {
        self.0 >= Merit::OVERHEARD
    }

    /// It says only whether the node has sold, and so changes once.
    pub(super) fn coarse(self) -> Merit {
        Merit(if self.has_sold() { Merit::HAS_SOLD } else { 0 })
    }
}

impl fmt::Display for Merit {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.0 {
            Merit::HAS_SOLD.. => write!(f, "{} sales", (self.0 - Merit::HAS_SOLD) / 2),
            Merit::OVERHEARD.. => write!(f, "{} overheard sales", (self.0 - Merit::OVERHEARD) / 2),
            Merit::MAY_HAVE_SOLD.. => {
                write!(f, "{} writes and a short answer", self.0 - Merit::MAY_HAVE_SOLD)
            }
            writes => write!(f, "{writes} writes and no sale"),
        }
    }
}

/// Pairs lone writes with answers.
#[derive(Default)]
pub(super) struct Tally {
    /// The kernel does not show this daemon its connections.
    is_blind: bool,
    /// Since the last turn. Their ages are as of this one.
    heard: Vec<Answers>,
    /// The runner's, since the last turn.
    pub(super) overheard: u64,
    /// When a lone write was last seen.
    wrote_at: Option<Duration>,
    /// Those that no answer has followed yet.
    unanswered: Option<Writes>,
    /// The lone writes that have been looked at.
    seen: u64,
    looked_at: Duration,
    sales: Uncounted,
    overheard_sales: Uncounted,
}

/// Sales that the record has yet to get.
#[derive(Default)]
struct Uncounted {
    count: u64,
    /// When it last got any.
    counted_at: Duration,
}

impl Uncounted {
    fn add_to(&mut self, recorded: &mut u64, now: Duration) {
        if self.count > 0 && (*recorded == 0 || now >= self.counted_at + COUNT_INTERVAL) {
            *recorded = recorded.saturating_add(std::mem::take(&mut self.count));
            self.counted_at = now;
        }
    }
}

#[derive(Clone, Copy)]
struct Writes {
    count: u64,
    /// None was answered before this.
    since: Duration,
    last_at: Duration,
}

impl Tally {
    pub(super) fn new(now: Duration, lone_writes: u64) -> Tally {
        Tally { seen: lone_writes, looked_at: now, ..Tally::default() }
    }
}

impl Service {
    /// Before a poll. `None` if they cannot be seen on this machine.
    pub fn hear_tills(&mut self, answers: Option<Vec<Answers>>) {
        self.tally.is_blind = answers.is_none();
        self.tally.heard.extend(answers.into_iter().flatten());
    }

    /// `was_level`: at the last turn.
    pub(super) fn count_sales(&mut self, was_level: bool) {
        let (now, lone, heard) =
            (self.now, self.outlook.lone_writes, std::mem::take(&mut self.tally.heard));
        let looked_at = std::mem::replace(&mut self.tally.looked_at, now);
        let (overheard, writes) = (std::mem::take(&mut self.tally.overheard), self.writes());
        if self.outlook.is_level || lone == 0 {
            self.tally.seen = 0;
            return self.forget_sales();
        }
        let tally = &mut self.tally;
        let new = lone.saturating_sub(std::mem::replace(&mut tally.seen, lone));
        if new > 0 {
            // Until the two parted, each answer was for a write that both have.
            let since = if was_level { now } else { looked_at };
            let earlier = tally.unanswered.filter(|it| now < it.last_at + LONGEST_SALE);
            let Writes { count, since, .. } =
                earlier.unwrap_or(Writes { count: 0, since, last_at: now });
            tally.unanswered = Some(Writes { count: count + new, since, last_at: now });
            tally.wrote_at = Some(now);
        }
        if tally.wrote_at.is_some_and(|at| now < at + LONGEST_SALE) {
            // Each takes a write that counts, so a database that turns tills away as it recovers has none.
            let unpaired =
                writes.saturating_sub(self.record.overheard + tally.overheard_sales.count);
            tally.overheard_sales.count += overheard.min(unpaired);
        }
        if let Some(writes) = tally.unanswered {
            let times = writes.since.saturating_sub(TICK)..writes.last_at + LONGEST_SALE;
            let follows = |it: &&Answers| times.contains(&now.saturating_sub(it.age));
            let (doubtful, sure): (Vec<&Answers>, _) =
                heard.iter().filter(follows).partition(|it| it.may_be_refusals);
            self.record.may_have_sold |= !doubtful.is_empty();
            let sales = writes.count.min(sure.iter().map(|it| it.count).sum());
            tally.sales.count += sales;
            tally.unanswered.take_if(|_| sales > 0);
        }
        tally.sales.add_to(&mut self.record.sales, now);
        tally.overheard_sales.add_to(&mut self.record.overheard, now);
    }

    /// The peer has them, or has gone on without them.
    pub(super) fn forget_sales(&mut self) {
        let (record, tally) = (&mut self.record, &mut self.tally);
        (record.sales, record.overheard, record.may_have_sold) = (0, 0, false);
        (tally.sales.count, tally.overheard_sales.count) = (0, 0);
        (tally.unanswered, tally.wrote_at) = (None, None);
    }

    /// `None` if this node would not see a sale.
    pub(super) fn merit(&self) -> Option<Merit> {
        (!self.tally.is_blind).then(|| Merit::new(&self.record, self.writes(), self.is_first()))
    }
}
