//! No connection sees an acknowledged write go away.
//!
//! A sector goes back if it shows something that was finished before the write that it showed
//! earlier was sent, or shows a write again after it has shown another. Only a write that nobody was
//! told of may vanish, as on any disk, and uncover what it hid.

use std::collections::{HashMap, HashSet};

use twinvol_load::Tag;

use super::reads::answered_on;
use super::timeline::Timeline;
use super::writes::{OPENING, Write, Writes};
use crate::promise::{Promise, Tally};
use crate::record::{NODES, Request, Round, Time, What};

/// What one connection has seen of one sector.
struct Seen {
    value: Tag,
    /// When the read that showed it ended.
    at: Time,
    /// When the newest acknowledged write that it has shown was sent.
    floor: Time,
    /// What it has shown before, and only unacknowledged writes have hidden since.
    hidden: Vec<Tag>,
}

pub(super) fn check(round: &Round, timeline: &Timeline, writes: &Writes, tally: &mut Tally) {
    for node in NODES {
        // An operator who keeps the loser's clients has asked for just that.
        let overrules =
            |what| matches!(what, What::Resolve { loser, .. } if loser.is_none_or(|l| l == node));
        let mut seen: HashMap<(u32, u32), Seen> = HashMap::new();
        let mut replaced: HashSet<(u32, u32, Tag)> = HashSet::new();
        for read in answered_on(round, node) {
            let &Request { connection, start, end, .. } = read.request;
            if timeline.during(connection.opened, end, overrules).is_some() {
                continue;
            }
            let (mut again, mut breach) = (false, None);
            for (sector, value) in read.sectors() {
                let opening = value != Tag::ZEROS && round.opening.image[sector as usize] == value;
                let untold = |w: &Write| w.acknowledged.is_none() && w.start <= end;
                let may_vanish = writes.of(sector, value).any(untold);
                let sent = match writes.with_tag(value) {
                    Some(write) if !may_vanish => write.start,
                    None if opening => OPENING,
                    _ => 0,
                };
                let last = seen.entry((connection.id, sector)).or_insert(Seen {
                    value,
                    at: end,
                    floor: sent,
                    hidden: Vec::new(),
                });
                // Reads that were in flight together are in no order.
                if last.at >= start {
                    continue;
                }
                again = true;
                let older = writes.written_by(sector, value, end).is_some_and(|by| by < last.floor);
                if older || replaced.contains(&(connection.id, sector, value)) {
                    breach = breach.or(Some((sector, value, last.value, last.at)));
                }
                // Zeros do not say who wrote them.
                if last.value != value && last.value != Tag::ZEROS {
                    last.hidden.push(last.value);
                }
                if !may_vanish {
                    let gone = last.hidden.drain(..).filter(|&hidden| hidden != value);
                    replaced.extend(gone.map(|hidden| (connection.id, sector, hidden)));
                }
                (last.value, last.at, last.floor) = (value, end, last.floor.max(sent));
            }
            if again {
                tally.observe(Promise::NeverGoesBack, breach.is_none(), || {
                    breach.map_or_else(String::new, |(sector, value, earlier, at)| {
                        let (value, earlier) = (writes.describe(value), writes.describe(earlier));
                        format!("node {node}, client {}, sector {sector}: got {earlier} at {at}, and {value} at {end}", connection.id)
                    })
                });
            }
        }
    }
}
