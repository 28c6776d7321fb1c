//! Where the time goes: when the pairs were through each phase of a flap, what their machines did
//! meanwhile, and which were last.

use std::collections::BTreeMap;
use std::ops::Range;

use super::{Pair, Spread, Storm, duration, table};
use crate::meter::{Counter, Use};
use crate::outcome::Recovery;
use crate::plan::{FULL_CUT_SECONDS, FULL_HEAL_SECONDS};

const LAST_SHOWN: usize = 8;
/// Half, nine in ten, and all.
const SHARES: [f64; 3] = [0.5, 0.9, 1.0];

/// A cut that split the pairs, and a heal that left them time to become level.
struct Flap<'a> {
    number: usize,
    cut: Range<f64>,
    /// Those with one writer, by when they were level.
    pairs: Vec<(&'a Pair<'a>, Recovery)>,
}

impl Flap<'_> {
    fn when(&self, share: f64, of: fn(&Recovery) -> f64) -> f64 {
        Spread::of(self.pairs.iter().map(|it| (of(&it.1), String::new()))).reached_by(share)
    }

    /// From when one share of the pairs was level until another was.
    fn between(&self, from: f64, until: f64) -> Range<f64> {
        let level = |share| if share > 0.0 { self.when(share, |it| it.level) } else { 0.0 };
        let finite =
            self.pairs.iter().map(|it| it.1.level).rfind(|it| it.is_finite()).unwrap_or(0.0);
        self.cut.end + level(from).min(finite)..self.cut.end + level(until).min(finite)
    }
}

fn full_flaps<'a>(storm: &'a Storm) -> Vec<Flap<'a>> {
    let flap = |(number, (cut, next)): (usize, (&Range<f64>, f64))| {
        let recovery = |pair: &'a Pair<'a>| {
            let writer = pair.role.winner;
            let of =
                |side: twinvol_rig::Side| pair.nodes[side.index()].figures.recoveries.get(number);
            let (ours, theirs) = of(writer).zip(of(writer.other()))?;
            let blocks = ours.blocks + theirs.blocks;
            Some((pair, Recovery { level: ours.level.max(theirs.level), blocks, ..*ours }))
        };
        let resynced =
            storm.pairs.iter().filter(|pair| pair.role.is_cut && !pair.role.both_write());
        let mut pairs = Vec::from_iter(resynced.filter_map(recovery));
        pairs.sort_by(|one, other| one.1.level.total_cmp(&other.1.level));
        let is_full =
            cut.end - cut.start >= FULL_CUT_SECONDS && next - cut.end >= FULL_HEAL_SECONDS;
        is_full.then(|| Flap { number, cut: cut.clone(), pairs })
    };
    storm.timeline.flaps_until_next().enumerate().filter_map(flap).collect()
}

fn times(storm: &Storm, flaps: &[Flap]) -> String {
    let row = |name: &str, cell: &dyn Fn(f64) -> String| {
        let [half, most, all] = SHARES.map(cell);
        [name.to_owned(), half, most, all]
    };
    let of_flaps = |name, of: fn(&Recovery) -> f64| {
        row(name, &|share| {
            let each = Spread::of(flaps.iter().map(|it| (it.when(share, of), String::new())));
            format!("{} ({})", duration(each.median()), duration(each.max()))
        })
    };
    let last = |share| duration(flaps.last().map_or(f64::NAN, |it| it.when(share, |it| it.level)));
    let checked = Spread::of_pairs(&storm.pairs, |pair| pair.most(|it| it.check_seconds));
    let rows = [
        of_flaps("from a cut until the writer is alone", |it| it.alone),
        of_flaps("from a heal until they have met", |it| it.met),
        of_flaps("from a heal until level", |it| it.level),
        row("the same, after the last heal", &last),
        row("resolving and reading back", &|share| duration(checked.reached_by(share))),
    ];
    let head = format!("Of {} full flaps: median (worst)", flaps.len());
    table([&head, "half of the pairs", "90%", "the last"], rows)
}

fn shares(storm: &Storm, flaps: &[Flap]) -> String {
    use Counter::*;
    let of_flaps = |span: &dyn Fn(&Flap) -> Range<f64>| Vec::from_iter(flaps.iter().map(span));
    let phases = [
        ("before the storm", vec![storm.timeline.calm.clone()]),
        ("in cuts", of_flaps(&|it| it.cut.clone())),
        ("from a heal until 90% are level", of_flaps(&|it| it.between(0.0, 0.9))),
        ("from then until all are", of_flaps(&|it| it.between(0.9, 1.0))),
    ];
    let sums = phases.map(|(name, spans)| {
        let each = storm.meters().flat_map(|it| spans.iter().map(|span| it.during(span)));
        (name, Use::sum(&Vec::from_iter(each)))
    });
    let percent = |share: f64| format!("{:.0}%", share * 100.0);
    let cores = sums.iter().map(|(name, sum)| {
        let [user, kernel, interrupts, stolen, disk, idle] =
            [User, Kernel, Interrupts, Stolen, AwaitingDisk, Idle].map(|it| percent(sum.share(it)));
        [(*name).to_owned(), user, kernel, interrupts, stolen, disk, idle]
    });
    let rest = sums.iter().map(|(name, sum)| {
        [
            (*name).to_owned(),
            percent(sum.per_second(CoreWantedMicros) / 1e6),
            format!("{:.2}", sum.per_second(OwnMicros) / 1e6),
            percent(sum.per_second(DiskBusyMillis) / 1e3),
            format!("{:.0}", sum.per_second(DiskWrites)),
            format!("{:.0}", sum.per_second(DiskBytesWritten) / 1e6),
            format!("{:.1}", sum.per_second(NetworkBytes) / 1e6),
        ]
    });
    let of_cores = [
        "All cores' time",
        "programs",
        "kernel",
        "interrupts",
        "withheld",
        "idle, for a disk",
        "idle",
    ];
    let of_rest = [
        "The mean machine",
        "a core is wanted",
        "the storm's own cores",
        "disk busy",
        "its writes/s",
        "its MB/s",
        "network, MB/s",
    ];
    table(of_cores, cores) + &table(of_rest, rest)
}

/// Which kinds of pair make up the slowest tenth, and whether they waited to meet or copied.
fn tail(storm: &Storm, flaps: &[Flap]) -> String {
    let mut kinds = BTreeMap::<_, (usize, Vec<Recovery>)>::new();
    for flap in flaps {
        for (rank, (pair, recovery)) in flap.pairs.iter().rev().enumerate() {
            let (all, late) = kinds.entry(storm.kind_of(pair)).or_default();
            *all += 1;
            late.extend((rank < flap.pairs.len().div_ceil(10)).then_some(*recovery));
        }
    }
    let row = |(kind, (all, late)): (String, (usize, Vec<Recovery>))| {
        let median = |of: fn(&Recovery) -> f64| {
            Spread::of(late.iter().map(|it| (of(it), String::new()))).median()
        };
        let [met, copied] = [median(|it| it.met), median(|it| it.level - it.met)].map(duration);
        [
            kind,
            format!("{} of {all}", late.len()),
            met,
            copied,
            format!("{:.0}", median(|it| it.blocks as f64).max(0.0)),
        ]
    };
    table(
        ["The slowest tenth: median", "resyncs", "until they met", "then until level", "blocks"],
        kinds.into_iter().map(row),
    )
}

fn last(storm: &Storm, flaps: &[Flap]) -> String {
    let mut last = Vec::from_iter(flaps.iter().filter_map(|flap| Some((flap, flap.pairs.last()?))));
    last.sort_by(|one, other| other.1.1.level.total_cmp(&one.1.1.level));
    last.dedup_by_key(|it| it.1.0.number);
    let row = |(flap, (pair, recovery)): (&Flap, &(&Pair, Recovery))| {
        let span = flap.between(0.0, 1.0);
        let busy = pair.nodes.map(|node| storm.use_under(node, &span).busy_percent());
        [
            format!("{}, at {:.1} s", flap.number + 1, flap.cut.end),
            format!("{} ({})", pair.number, storm.kind_of(pair)),
            duration(recovery.met),
            duration(recovery.level),
            recovery.blocks.to_string(),
            format!("{:.0}%, {:.0}%", busy[0], busy[1]),
        ]
    };
    table(
        ["The slowest heals", "the last pair", "met", "level", "blocks", "its machines' CPU"],
        last.into_iter().take(LAST_SHOWN).map(row),
    )
}

pub(super) fn tables(storm: &Storm) -> String {
    let flaps = full_flaps(storm);
    [times, shares, tail, last].map(|it| it(storm, &flaps)).concat()
}
