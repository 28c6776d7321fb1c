//! Checks a round's record against the promises. Pure: the same record gives the same tally.
//!
//! Every rule is one-sided. It objects only to what no correct pair could have done, whichever way
//! the races that the record cannot see were decided.

mod connections;
mod ending;
mod errors;
mod floors;
mod late;
mod reads;
mod resolution;
mod status;
#[cfg(test)]
mod tests;
mod timeline;
mod writes;

pub use resolution::{Aftermath, aftermath};

use crate::promise::Tally;
use crate::record::{Action, Round, What};
use timeline::Timeline;
use writes::Writes;

pub fn check(round: &Round) -> Tally {
    let mut tally = Tally::default();
    let timeline = Timeline::new(round);
    let writes = Writes::new(round, &timeline);
    reads::check(round, &timeline, &writes, &mut tally);
    connections::check(round, &timeline, &writes, &mut tally);
    late::check(round, &timeline, &writes, &mut tally);
    status::check(&timeline, &writes, &mut tally);
    errors::check(round, &timeline, &writes, &mut tally);
    ending::check(round, &timeline, &writes, &mut tally);
    for inspection in &round.inspections {
        let failure = &inspection.failure;
        tally
            .observe(inspection.promise, failure.is_none(), || failure.clone().unwrap_or_default());
    }

    tally.reach("rounds", 1);
    let count =
        |wanted: fn(&writes::Write) -> bool| writes.all.iter().filter(|w| wanted(w)).count();
    tally.reach("writes acknowledged", count(|w| w.acknowledged.is_some()) as u64);
    tally.reach("writes acknowledged, certainly alone", count(|w| w.alone_in.is_some()) as u64);
    tally.reach("writes left in doubt", count(|w| w.acknowledged.is_none()) as u64);
    let reads = round.requests.iter().filter(|r| matches!(r.action, Action::Read(_)));
    tally.reach("reads answered", reads.filter(|r| r.acknowledged()).count() as u64);
    count_faults_at_peak(round, &writes, &mut tally);
    tally
}

/// Says how heavy the load really was: the faults that met a depot's peak rate, or more.
fn count_faults_at_peak(round: &Round, writes: &Writes, tally: &mut Tally) {
    const WINDOW: u64 = 100_000;
    const WRITES_IN_WINDOW: usize = 1500;
    for event in &round.events {
        let faults = match event.what {
            What::PowerLoss(_) => "power losses",
            What::Cut | What::Kill(_) | What::Pause(_) => "cuts, kills and pauses",
            _ => continue,
        };
        let window = event.start.saturating_sub(WINDOW)..event.start;
        let recent =
            writes.all.iter().filter_map(|w| w.acknowledged).filter(|t| window.contains(t));
        if recent.count() >= WRITES_IN_WINDOW {
            tally.reach(format!("{faults} at 15,000 writes/s or more"), 1);
        }
    }
}
