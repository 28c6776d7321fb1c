//! The machines' own stalls, and which of them explain a split that no cut caused.

use std::ops::Range;

use super::{Pair, Spread, Storm, duration, table};
use crate::meter::Counter;
use crate::outcome::{Cause, Figures};
use crate::witness::{Probe, Stall, Testimony};

/// A pair that was not cut, and went alone.
pub(super) struct Split {
    pub pair: u16,
    pub is_explained: bool,
    pub account: String,
}

/// How long a node waits by default, and what may hold it up.
type Patience = (f64, &'static [Probe]);
const FOR_LINK: Patience =
    (0.7, &[Probe::Scheduler, Probe::Silence, Probe::RoundTrip, Probe::Unacknowledged]);
const FOR_PEER: Patience = (1.0, &Probe::ALL);
/// A node that has itself stood still logs the split only as it wakes.
const LOGGED_WITHIN: f64 = 0.2;

/// The longest comes first. A link that loses packets counts as too slow as well.
fn patiences(cause: Cause) -> &'static [Patience] {
    match cause {
        Cause::TooSlow => &[FOR_PEER, FOR_LINK],
        Cause::Other => &[FOR_LINK],
    }
}

/// The time within `window` in which any of the stalls was going on.
fn covered<'a>(stalls: impl Iterator<Item = &'a Stall>, window: &Range<f64>) -> f64 {
    time_in(stalls.map(|stall| &stall.span), window)
}

fn time_in<'a>(spans: impl Iterator<Item = &'a Range<f64>>, window: &Range<f64>) -> f64 {
    let mut spans = Vec::from_iter(spans);
    spans.sort_by(|one, other| one.start.total_cmp(&other.start));
    let (mut sum, mut reached) = (0.0, window.start);
    for span in spans {
        let end = span.end.min(window.end);
        sum += (end - span.start.max(reached)).max(0.0);
        reached = reached.max(end);
    }
    sum
}

/// A probe misses the start of a stall, so it is enough that stalls cover half of the patience that
/// ran out. One of them must last until the split, or the wait would have ended with it.
fn explains<'a>(stalls: impl Iterator<Item = &'a Stall> + Clone, at: f64, cause: Cause) -> bool {
    patiences(cause).iter().any(|(patience, probes)| {
        let stalls = stalls.clone().filter(|stall| probes.contains(&stall.probe));
        covered(stalls.clone(), &(at - LOGGED_WITHIN..at)) > 0.0
            && covered(stalls, &(at - LOGGED_WITHIN - patience..at)) >= patience / 2.0
    })
}

impl Pair<'_> {
    /// How far each node's clock is ahead of the first's.
    fn clocks(&self) -> [f64; 2] {
        [0.0, self.nodes[0].figures.testimony.peer_ahead_seconds]
    }

    /// Of both machines, by the first's clock, each with its node's name.
    fn stalls(&self) -> Vec<(String, Stall)> {
        let of_node = |(node, ahead): (&crate::outcome::Outcome, f64)| {
            let moved = |it: &Stall| {
                (node.name(), Stall { span: it.span.start - ahead..it.span.end - ahead, ..*it })
            };
            Vec::from_iter(node.figures.testimony.stalls.iter().map(moved))
        };
        self.nodes.into_iter().zip(self.clocks()).flat_map(of_node).collect()
    }

    /// The longest stall of each probe on each machine that reaches into `window`.
    fn stalls_in(&self, window: Range<f64>) -> String {
        let mut stalls = self.stalls();
        stalls.retain(|(_, it)| it.span.start < window.end && window.start < it.span.end);
        stalls.sort_by_key(|(node, it)| (node.clone(), it.probe as usize));
        stalls.dedup_by_key(|(node, it)| (node.clone(), it.probe));
        let tell = |(node, it): &(String, Stall)| {
            format!("{node}'s {} {}", it.probe.name(), duration(it.seconds()))
        };
        match stalls.is_empty() {
            true => "no stall".to_owned(),
            false => Vec::from_iter(stalls.iter().map(tell)).join(", "),
        }
    }

    /// The probes see only the cores that they run on, and the meter sees all.
    fn load_in(&self, storm: &Storm, window: &Range<f64>) -> String {
        let [a, b] = self.nodes.map(|node| {
            let its = storm.use_under(node, window);
            format!("{:.0}% ({:.0}%)", its.busy_percent(), its.share(Counter::Stolen) * 100.0)
        });
        format!("busy (withheld) {a} and {b}")
    }

    /// Of all the moments in `span`. On machines that always stall, an explanation means nothing.
    fn share_explained(&self, span: &Range<f64>) -> f64 {
        const MOMENTS: u32 = 2000;
        let (stalls, step) = (self.stalls(), (span.end - span.start) / f64::from(MOMENTS));
        let moments = (0..MOMENTS).map(|it| span.start + step * f64::from(it));
        let is_explained = |&at: &f64| explains(stalls.iter().map(|it| &it.1), at, Cause::TooSlow);
        moments.filter(is_explained).count() as f64 / f64::from(MOMENTS)
    }

    /// Both nodes log a split, and it is the one that left first that had a reason.
    fn splits(&self, storm: &Storm) -> Vec<Split> {
        let mut partings = Vec::new();
        for (node, ahead) in self.nodes.into_iter().zip(self.clocks()) {
            let each = node.figures.partings.iter();
            partings.extend(each.map(|it| (it.span.start - ahead, it.span.end - ahead, node, it)));
        }
        partings.sort_by(|one, other| one.0.total_cmp(&other.0));
        partings.dedup_by(|next, first| next.2.side != first.2.side && next.0 < first.1);
        let stalls = self.stalls();
        let splits = partings.into_iter().map(|(at, until, node, parting)| {
            let is_explained = explains(stalls.iter().map(|it| &it.1), at, parting.cause);
            let before = at - 2.0 * patiences(parting.cause)[0].0..at;
            let [lately, in_a_minute] = [6.0, 60.0].map(|seconds| {
                let end = parting.span.start + LOGGED_WITHIN;
                duration(time_in(node.figures.freezes.iter(), &(end - seconds..end)))
            });
            let account = format!(
                "{} at {at:.3} s, for {}, after long waits of {lately} in 6 s and {in_a_minute} in 60, \
                 {}: {}{}",
                node.name(),
                duration(until - at),
                self.load_in(storm, &before),
                if is_explained { "" } else { "NOT EXPLAINED by " },
                self.stalls_in(before),
            );
            Split { pair: self.number, is_explained, account }
        });
        splits.collect()
    }
}

/// The unexplained come first.
pub(super) fn uncut_splits(storm: &Storm) -> Vec<Split> {
    let uncut = storm.pairs.iter().filter(|pair| !pair.role.is_cut);
    let mut splits = Vec::from_iter(uncut.flat_map(|pair| pair.splits(storm)));
    splits.sort_by_key(|split| split.is_explained);
    splits
}

/// For each pair with one writer whose slowest write took over `limit`, the worst first.
pub(super) fn long_waits(storm: &Storm, limit: f64) -> Vec<String> {
    let pairs = storm.pairs.iter().filter(|pair| !pair.role.both_write());
    let waits = Spread::of(pairs.map(|pair| {
        let side = pair.role.winner.index();
        let Figures { all, slowest_at, .. } = &pair.nodes[side].figures;
        let (due, wait) = (slowest_at - pair.clocks()[side], all.max_seconds());
        let (name, stalls) = (pair.nodes[side].name(), pair.stalls_in(due..due + wait));
        let kind = storm.kind_of(pair);
        (wait, format!("{name} ({kind}) waited {} from {due:.3} s: {stalls}", duration(wait)))
    }));
    waits.0.into_iter().rev().filter(|(wait, _)| *wait > limit).map(|(_, line)| line).collect()
}

/// Of the pairs that were not cut, and split.
pub(super) fn csv(storm: &Storm) -> String {
    let pairs = storm.pairs.iter().filter(|pair| pair.most(|it| it.partings.len() as f64) > 0.0);
    let line = |(node, it): (String, Stall)| {
        format!("{node},{},{:.3},{:.0}\n", it.probe.name(), it.span.start, it.seconds() * 1e3)
    };
    "node,probe,from_s,ms\n".to_owned() + &String::from_iter(pairs.flat_map(Pair::stalls).map(line))
}

/// Of the pairs that were not cut, when some write was in a wait of over 0.1 s.
pub(super) fn waits_csv(storm: &Storm) -> String {
    let lines = storm.pairs.iter().flat_map(|pair| pair.nodes).flat_map(|node| {
        node.figures
            .freezes
            .iter()
            .map(|it| format!("{},{:.3},{:.0}\n", node.name(), it.start, (it.end - it.start) * 1e3))
    });
    "node,from_s,ms\n".to_owned() + &String::from_iter(lines)
}

pub(super) fn summary(storm: &Storm) -> String {
    let row = |name: String, of: &dyn Fn(&Testimony) -> f64, show: fn(f64) -> String| {
        let each = Spread::of_nodes(storm.nodes(), |it| of(&it.testimony));
        [name, show(each.median()), show(each.max())]
    };
    let count = |count: f64| count.to_string();
    let mut rows = vec![
        row("usual round trip".into(), &|it| it.median_round_trip, duration),
        row("packets lost".into(), &|it| it.packets_lost.into(), count),
    ];
    for probe in Probe::ALL {
        let lengths = |it: &Testimony| {
            Vec::from_iter(it.stalls.iter().filter(|it| it.probe == probe).map(Stall::seconds))
        };
        let over = |it: &Testimony| lengths(it).iter().filter(|&&it| it > 0.03).count() as f64;
        let longest = |it: &Testimony| lengths(it).into_iter().fold(0.0, f64::max);
        rows.push(row(format!("{}: stalls over 30 ms", probe.name()), &over, count));
        rows.push(row(format!("{}: the longest", probe.name()), &longest, duration));
    }
    let uncut = storm.pairs.iter().filter(|pair| !pair.role.is_cut);
    let chance = Spread::of_pairs(uncut, |pair| pair.share_explained(&storm.timeline.load));
    let [median, most] = [chance.median(), chance.max()].map(|it| format!("{:.1}%", it * 100.0));
    rows.push(["moments at which a split would be explained".into(), median, most]);
    table(["The machines' own probes", "median machine", "worst"], rows)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_stall_of_the_right_kind_time_and_length_explains_a_split() {
        let explained = |probe, spans: &[(f64, f64)], cause| {
            let stalls = Vec::from_iter(spans.iter().map(|it| Stall {
                probe,
                span: it.0..it.1,
                port: None,
            }));
            explains(stalls.iter(), 10.0, cause)
        };
        assert!(explained(Probe::Silence, &[(9.6, 10.5)], Cause::Other));
        assert!(!explained(Probe::Silence, &[(7.0, 8.6), (10.0, 10.5)], Cause::Other));
        assert!(!explained(Probe::Disk, &[(9.0, 10.5)], Cause::Other));
        assert!(explained(Probe::Disk, &[(9.0, 10.5)], Cause::TooSlow));
        assert!(!explained(Probe::Disk, &[(9.6, 10.0), (9.6, 10.0)], Cause::TooSlow));
        assert!(!explained(Probe::Disk, &[(7.0, 9.0)], Cause::TooSlow));
        assert!(!explained(Probe::Silence, &[(7.0, 9.0), (9.95, 10.0)], Cause::Other));
        assert!(!explained(Probe::Silence, &[(9.0, 9.7)], Cause::Other));
        assert!(explained(Probe::Scheduler, &[(9.0, 9.9)], Cause::Other));
        assert!(explained(Probe::Disk, &[(8.8, 9.2), (9.6, 10.0)], Cause::TooSlow));
    }
}
