//! Each target, judged on the whole and on the worst pair.

use super::{Pair, Spread, Storm, duration, mib, office, stalls, table};
use crate::clock::floor;
use crate::histogram::Fine;
use crate::office::Survey;
use crate::outcome::{Breach, Cost, Figures, Outcome, Size};
use crate::plan::Timeline;

/// Each node's lone writes, and then each node's mirrored ones. A storm is far too short to fill
/// a history, so it is the rate that says for how many flaps a backup is recognised.
const GENERATIONS_PER_SPLIT: f64 = 4.0;
/// With fewer writes than this, a 99th percentile is only the slowest one.
const MIN_WRITES_FOR_P99: u64 = 100;
/// A working set goes on filling for a while, and an allocator keeps some slack.
const GROWTH_ALLOWED: f64 = 1.25;
pub(super) const LONGEST_WAIT: f64 = 1.5;

pub(super) struct Verdict {
    /// `None` if there was nothing to measure.
    pub is_met: Option<bool>,
    figure: String,
}

pub(super) struct Target {
    name: String,
    pub whole: Verdict,
    pub worst: Verdict,
}

fn at_most(name: &str, limit: f64, whole: f64, each: &Spread, show: fn(f64) -> String) -> Target {
    let over = each.0.iter().filter(|(value, _)| *value > limit).count();
    let mut worst = show(each.max());
    if each.max() > 0.0 {
        worst += &format!(", {}", each.whose_max());
    }
    if over > 0 {
        worst += &format!(" ({over} of {} miss)", each.0.len());
    }
    let is_met = |value: f64| (!value.is_nan()).then_some(value <= limit);
    Target {
        name: name.to_owned(),
        whole: Verdict { is_met: is_met(whole), figure: show(whole) },
        worst: Verdict { is_met: is_met(each.max()), figure: worst },
    }
}

fn count(value: f64) -> String {
    format!("{value:.0}")
}

fn times(ratio: f64) -> String {
    format!("{ratio:.2}x")
}

fn percent(share: f64) -> String {
    format!("{:.2}%", share * 100.0)
}

fn never(name: &str, each: &Spread) -> Target {
    at_most(name, 0.0, each.mean() * each.0.len() as f64, each, count)
}

fn promises(storm: &Storm) -> Vec<Target> {
    let promise = |(name, kinds): (&str, &[Breach])| {
        let broken = |node: &Outcome| kinds.iter().map(|&it| node.breaches.count(it)).sum::<u64>();
        let each =
            storm.outcomes.iter().map(|it| (broken(it) as f64, format!("node {}", it.name())));
        never(name, &Spread::of(each))
    };
    let promises: [(&str, &[Breach]); 9] = [
        ("No acknowledged write is lost", &[Breach::LostWrite]),
        ("No read is wrong", &[Breach::WrongRead]),
        ("No request fails, and no node crashes", &[Breach::FailedRequest, Breach::Crash]),
        ("No one-writer pair diverges", &[Breach::NeedlessDivergence]),
        ("No pair needs a full copy", &[Breach::FullCopy]),
        ("Every pair where both wrote is held", &[Breach::NotHeld]),
        ("Every diverged pair has whole replicas", &[Breach::NeverWhole]),
        ("No resolve moves data", &[Breach::ResolveMovedData]),
        ("Every pair ends level", &[Breach::NeverLevel]),
    ];
    promises.map(promise).into()
}

fn uncut(storm: &Storm) -> Vec<Target> {
    let uncut = || storm.pairs.iter().filter(|pair| !pair.role.is_cut);
    let count = |pair: &Pair| pair.most(|it| it.tally.splits as f64);
    let splits = stalls::uncut_splits(storm);
    let unexplained = |pair: &Pair| {
        let unrecorded = count(pair) - pair.most(|it| it.partings.len() as f64);
        let its = splits.iter().filter(|it| it.pair == pair.number && !it.is_explained);
        unrecorded + its.count() as f64
    };
    vec![
        never("No pair that was not cut splits", &Spread::of_pairs(uncut(), count)),
        never("None does unless its machines stall", &Spread::of_pairs(uncut(), unexplained)),
    ]
}

fn one_writer(storm: &Storm) -> Vec<Target> {
    let pairs = || storm.pairs.iter().filter(|pair| !pair.role.both_write());
    let whole = |of: fn(&Figures) -> &Fine| {
        Fine::sum(pairs().flat_map(|pair| pair.nodes).map(|node| of(&node.figures))).percentile(99)
    };
    let millis = if storm.plan.is_in_memory { 10.0 } else { 50.0 };
    let each = Spread::of_pairs(pairs(), |pair| pair.latency(|it| &it.unheld).percentile(99));
    let slowdown = Spread::of_pairs(pairs(), |pair| {
        let (during, before) = (pair.latency(|it| &it.resyncing), pair.latency(|it| &it.calm));
        let is_known = during.count().min(before.count()) >= MIN_WRITES_FOR_P99;
        if is_known { during.percentile(99) / before.percentile(99) } else { f64::NAN }
    });
    let whole_slowdown = whole(|it| &it.resyncing) / whole(|it| &it.calm);
    let name = format!("With one writer, p99 but for cuts is at most {millis} ms");
    vec![
        at_most(&name, millis / 1e3, whole(|it| &it.unheld), &each, duration),
        at_most("In resyncs it is at most 2x that before", 2.0, whole_slowdown, &slowdown, times),
    ]
}

/// The worst is the calm or the storm. A pair's own figure would mostly tell how idle it is.
fn cpu(storm: &Storm) -> Vec<Target> {
    let (timeline, of) = (&storm.timeline, |span| storm.cpu_per_write(span));
    let spells = [(&timeline.calm, "before the storm"), (&timeline.storm, "in the storm")];
    let each = Spread::of(spells.into_iter().map(|(span, name)| (of(span), name.to_owned())));
    let micros = |seconds| format!("{:.0} us", seconds * 1e6);
    vec![at_most(
        "Both nodes take at most 400 us of CPU for a write",
        400e-6,
        of(&timeline.load),
        &each,
        micros,
    )]
}

fn fleet(storm: &Storm) -> Vec<Target> {
    let each = |of: &dyn Fn(&Survey) -> f64| {
        Spread::of(storm.surveys.iter().map(|it| (of(it), format!("at {:.0} s", it.at))))
    };
    let seconds = each(&|it| it.seconds);
    let unlisted = |it: &Survey| (2 * usize::from(storm.plan.pairs)).saturating_sub(it.asked);
    let missing = each(&|it| (unlisted(it) + office::unanswered(storm, it).len()) as f64);
    vec![
        at_most("`fleet status` answers in 2 s", 2.0, seconds.median(), &seconds, duration),
        never("It has every node that is running", &missing),
    ]
}

fn speeds(storm: &Storm) -> Vec<Target> {
    let waits = Spread::of_pairs(&storm.pairs, |pair| pair.most(|it| it.all.max_seconds()));

    let resynced = storm.pairs.iter().filter(|pair| pair.role.is_cut && !pair.role.both_write());
    let first = Spread::of_pairs(resynced.clone(), |pair| pair.first_level_seconds());
    let level = Spread::of_pairs(resynced, |pair| pair.level_seconds());

    let shortfall = |taken: f64, offered: f64| (1.0 - taken / offered).max(0.0);
    let short = |pair: &Pair| {
        shortfall(pair.writes_per_second(&storm.timeline), pair.role.writes_per_second)
    };
    let offered = storm.pairs.iter().map(|pair| pair.role.writes_per_second).sum();
    vec![
        at_most("No write waits over 1.5 s", LONGEST_WAIT, waits.max(), &waits, duration),
        at_most("Level within 30 s of the last flap", 30.0, first.max(), &first, duration),
        at_most("Level for good within those 30 s", 30.0, level.max(), &level, duration),
        at_most(
            "Throughput is within 10% of the rate offered",
            0.1,
            shortfall(storm.writes_per_second(), offered),
            &Spread::of_pairs(&storm.pairs, short),
            percent,
        ),
    ]
}

/// The most in each half of the storm.
fn halves(timeline: &Timeline, samples: impl Iterator<Item = (f64, u64)>) -> [f64; 2] {
    let (storm, mut most) = (&timeline.storm, [f64::NAN; 2]);
    for (time, value) in samples.filter(|(time, _)| storm.contains(time)) {
        let half = floor(2.0 * (time - storm.start) / (storm.end - storm.start));
        most[half] = most[half].max(value as f64);
    }
    most
}

fn growth(storm: &Storm, what: &str, halves: impl Fn(&Figures) -> [f64; 2]) -> Target {
    let sum = |half: usize| Spread::of_nodes(storm.nodes(), |it| halves(it)[half]).mean();
    let each = Spread::of_nodes(storm.nodes(), |it| halves(it)[1] / halves(it)[0]);
    let name = format!("{what} in the second half is at most {GROWTH_ALLOWED}x the first");
    at_most(&name, GROWTH_ALLOWED, sum(1) / sum(0), &each, times)
}

fn sizes(storm: &Storm) -> Vec<Target> {
    let timeline = &storm.timeline;
    let history = Spread::of_nodes(storm.nodes(), |figures| {
        let most = figures.sizes.iter().map(|it| it.generations as f64).fold(f64::NAN, f64::max);
        most / (1 + figures.tally.splits + figures.kills) as f64
    });
    let idle = |name, limit, of: fn(&Cost) -> f64, show| {
        let most = |it: &Figures| it.idle.iter().flatten().map(of).fold(f64::NAN, f64::max);
        let each = Spread::of_nodes(storm.nodes(), most);
        at_most(name, limit, each.mean(), &each, show)
    };
    vec![
        at_most(
            "A split adds at most 4 generations to the history",
            GENERATIONS_PER_SPLIT,
            history.max(),
            &history,
            |generations| format!("{generations:.2}"),
        ),
        growth(storm, "Metadata", |figures| {
            halves(
                timeline,
                figures.sizes.iter().map(|&Size { at, metadata_bytes, .. }| (at, metadata_bytes)),
            )
        }),
        growth(storm, "Memory", |figures| {
            let ends = (1..).map(|slot| f64::from(slot) * timeline.slot_seconds);
            halves(timeline, ends.zip(figures.slots.iter().map(|slot| slot.rss_kib)))
        }),
        idle("An idle node has at most 32 MiB", f64::from(32 << 20), |it| it.rss_bytes as f64, mib),
        idle("An idle node uses at most 0.1% of a core", 0.001, |it| it.cores, percent),
    ]
}

pub(super) fn judge(storm: &Storm) -> Vec<Target> {
    [promises, uncut, one_writer, speeds, cpu, fleet, sizes]
        .iter()
        .flat_map(|it| it(storm))
        .collect()
}

pub(super) fn render(targets: &[Target]) -> String {
    let cell = |verdict: &Verdict| match verdict.is_met {
        Some(true) => format!("met: {}", verdict.figure),
        Some(false) => format!("MISSED: {}", verdict.figure),
        None => "open: too little to measure".to_owned(),
    };
    let row = |target: &Target| [target.name.clone(), cell(&target.whole), cell(&target.worst)];
    table(["Target", "The whole", "The worst"], targets.iter().map(row))
}
