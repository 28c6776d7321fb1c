//! What a node has sold alone, which decides between two sellers.
//!
//! A sale takes a write that the peer lacks, and then an answer that a client has received. So neither a
//! recovery, nor housekeeping, nor the writes that a frozen seller had in flight are sales. Writes decide only
//! between two nodes that have sold nothing, as far as they can see.

use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::state::Service;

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
    const HAS_SOLD: u64 = 1 << 31;

    fn new(sales: u64, may_have_sold: bool, writes: u64, is_first: bool) -> Merit {
        let [sales, writes] = [sales, writes].map(|it| it.min(Merit::MAY_HAVE_SOLD - 1));
        Merit(match (sales, may_have_sold) {
            (0, false) => writes,
            (0, true) => Merit::MAY_HAVE_SOLD + writes,
            _ => Merit::HAS_SOLD + sales * 2 + u64::from(is_first),
        })
    }

    pub(crate) fn has_sold(self) -> bool {
        self.0 >= Merit::HAS_SOLD
    }
}

impl fmt::Display for Merit {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.0 {
            Merit::HAS_SOLD.. => write!(f, "{} sales", (self.0 - Merit::HAS_SOLD) / 2),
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
    /// Those that no answer has followed yet.
    unanswered: Option<Writes>,
    /// The lone writes that have been looked at.
    seen: u64,
    looked_at: Duration,
    /// Sales that the record has yet to get, and when it last got any.
    uncounted: u64,
    counted_at: Duration,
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
        }
        if let Some(writes) = tally.unanswered {
            let times = writes.since.saturating_sub(TICK)..writes.last_at + LONGEST_SALE;
            let follows = |it: &&Answers| times.contains(&now.saturating_sub(it.age));
            let (doubtful, sure): (Vec<&Answers>, _) =
                heard.iter().filter(follows).partition(|it| it.may_be_refusals);
            self.record.may_have_sold |= !doubtful.is_empty();
            let sales = writes.count.min(sure.iter().map(|it| it.count).sum());
            tally.uncounted += sales;
            tally.unanswered.take_if(|_| sales > 0);
        }
        if tally.uncounted > 0
            && (self.record.sales == 0 || now >= tally.counted_at + COUNT_INTERVAL)
        {
            self.record.sales =
                self.record.sales.saturating_add(std::mem::take(&mut tally.uncounted));
            tally.counted_at = now;
        }
    }

    /// The peer has them, or has gone on without them.
    pub(super) fn forget_sales(&mut self) {
        (self.record.sales, self.record.may_have_sold) = (0, false);
        (self.tally.uncounted, self.tally.unanswered) = (0, None);
    }

    /// `None` if this node would not see a sale.
    pub(super) fn merit(&self) -> Option<Merit> {
        let (sales, may_have_sold) = (self.record.sales, self.record.may_have_sold);
        (!self.tally.is_blind)
            .then(|| Merit::new(sales, may_have_sold, self.writes(), self.is_first()))
    }
}
