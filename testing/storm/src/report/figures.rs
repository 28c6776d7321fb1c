//! What happened, and what it cost.

use std::collections::BTreeMap;

use super::{Pair, Spread, Storm, duration, mib, stalls, table};
use crate::histogram::Fine;
use crate::meter::{Counter, Use};
use crate::outcome::{Cost, Figures, Outcome, Slot};
use crate::plan::Rates;

pub(super) fn tables(storm: &Storm) -> String {
    [events, latency, kinds, throughput, idle, machines, stalls::summary]
        .map(|it| it(storm))
        .concat()
}

fn events(storm: &Storm) -> String {
    let pairs = |is: fn(&Pair) -> bool| storm.pairs.iter().filter(|pair| is(pair)).count();
    // Both nodes see these, unless one was killed.
    let of_pairs = |of: fn(&Figures) -> u64| {
        Spread::of_pairs(&storm.pairs, |pair| pair.most(|it| of(it) as f64))
            .0
            .iter()
            .map(|it| it.0)
            .sum::<f64>()
    };
    let most = |of: fn(&Figures) -> f64| duration(Spread::of_nodes(storm.nodes(), of).max());
    let resyncs = storm.total(|it| it.tally.resyncs);
    let resync_seconds: f64 =
        storm.pairs.iter().map(|pair| pair.most(|it| it.tally.resync_seconds)).sum();
    let disk = storm.total(|it| it.sizes.last().map_or(0, |size| size.disk_bytes));
    let rows = [
        ("Pairs checked", storm.pairs.len().to_string()),
        ("with two writers", pairs(|pair| pair.role.both_write()).to_string()),
        ("with a lossy link", pairs(|pair| pair.role.is_lossy).to_string()),
        ("diverged, and resolved", pairs(|pair| pair.nodes[0].figures.was_diverged).to_string()),
        ("Splits", of_pairs(|it| it.tally.splits).to_string()),
        ("Meetings interrupted", of_pairs(|it| it.tally.meetings_cut).to_string()),
        ("Resyncs", resyncs.to_string()),
        ("interrupted", of_pairs(|it| it.tally.resyncs_cut).to_string()),
        ("blocks to send", storm.total(|it| it.tally.blocks_to_send).to_string()),
        ("mean duration", duration(resync_seconds / resyncs as f64)),
        ("Kills", storm.total(|it| it.kills).to_string()),
        ("in the middle of a resync", storm.total(|it| it.kills_mid_resync).to_string()),
        ("Power losses", storm.total(|it| it.power_losses).to_string()),
        ("with writes in the cache", storm.total(|it| it.power_losses_with_stakes).to_string()),
        ("Longest from either to the next answer", most(|it| it.outage_seconds)),
        ("Reads checked under load", storm.total(|it| it.reads).to_string()),
        ("Disk space of all nodes", format!("{:.1} GiB", disk as f64 / f64::from(1 << 30))),
        ("Surveys from the office", storm.surveys.len().to_string()),
        ("nodes in each", storm.surveys.first().map_or(0, |it| it.asked).to_string()),
        ("Latest cut or heal", most(|it| it.firewall_late_seconds)),
    ];
    let row = |(name, value): (&str, String)| {
        let is_detail = name.starts_with(char::is_lowercase);
        [format!("{}{name}", if is_detail { "- " } else { "" }), value]
    };
    table(["What happened", ""], rows.map(row))
}

fn latency(storm: &Storm) -> String {
    let row_of = |is_wanted: fn(&Pair) -> bool, name: &str, of: fn(&Figures) -> &Fine| {
        let pairs = || storm.pairs.iter().filter(move |pair| is_wanted(pair));
        let whole = Fine::sum(pairs().flat_map(|pair| pair.nodes).map(|node| of(&node.figures)));
        let each = Spread::of_pairs(pairs(), |pair| pair.latency(of).percentile(99));
        let [p50, p99, max, median] =
            [whole.percentile(50), whole.percentile(99), whole.max_seconds(), each.median()]
                .map(duration);
        let worst = format!("{}, {}", duration(each.max()), each.whose_max());
        [name.to_owned(), whole.count().to_string(), p50, p99, max, median, worst]
    };
    let row = |name, of| row_of(|_| true, name, of);
    let uncut = |name, of| row_of(|pair| !pair.role.is_cut, name, of);
    let rows = [
        row("before the storm", |it| &it.calm),
        row("in the pair's own resyncs", |it| &it.resyncing),
        row("within 2 s of a heal", |it| &it.after_heals),
        row("all that waited out no cut", |it| &it.unheld),
        row("all, with the cuts' stalls", |it| &it.all),
        uncut("not cut: before the storm", |it| &it.calm),
        uncut("not cut: within 2 s of the others' heal", |it| &it.after_heals),
    ];
    table(["Writes", "count", "p50", "p99", "max", "median pair's p99", "worst pair's p99"], rows)
}

fn kinds(storm: &Storm) -> String {
    let mut kinds = BTreeMap::<_, Vec<_>>::new();
    for pair in &storm.pairs {
        kinds.entry(storm.kind_of(pair)).or_default().push(pair);
    }
    let row = |(kind, pairs): (String, Vec<&Pair>)| {
        let each = |of: fn(&Pair) -> f64| Spread::of_pairs(pairs.iter().copied(), of);
        [
            kind,
            pairs.len().to_string(),
            cell(&each(|pair| pair.latency(|it| &it.calm).percentile(99)), duration),
            cell(&each(|pair| pair.latency(|it| &it.unheld).percentile(99)), duration),
            cell(&each(|pair| pair.most(|it| it.all.max_seconds())), duration),
            cell(
                &each(|pair| if pair.role.is_cut { pair.first_level_seconds() } else { f64::NAN }),
                duration,
            ),
        ]
    };
    let head = [
        "Kind of pair: median (worst)",
        "pairs",
        "p99 before",
        "p99, but for cuts",
        "slowest write",
        "level",
    ];
    table(head, kinds.into_iter().map(row))
}

fn throughput(storm: &Storm) -> String {
    let mut rows = Vec::new();
    let rates = match storm.plan.rates {
        Rates::Uneven { .. } => vec![None],
        Rates::Each { usual, busy } => vec![Some(usual), Some(busy)],
    };
    for (rate, is_cut) in rates.into_iter().flat_map(|rate| [(rate, true), (rate, false)]) {
        let pairs = storm.pairs.iter().filter(|pair| {
            pair.role.is_cut == is_cut
                && rate.is_none_or(|rate| rate == pair.role.writes_per_second)
        });
        let taken = Spread::of_pairs(pairs.clone(), |it| it.writes_per_second(&storm.timeline));
        let calm = Fine::sum(pairs.flat_map(|pair| pair.nodes).map(|node| &node.figures.calm));
        let offered = rate.map_or(String::new(), |rate| format!(", offered {rate}/s"));
        let name = format!("{}{offered}", if is_cut { "cut" } else { "not cut" });
        let [min, median, max] =
            [taken.min(), taken.median(), taken.max()].map(|it| format!("{it:.0}"));
        let [p50, p99] = [50, 99].map(|percent| duration(calm.percentile(percent)));
        if !taken.0.is_empty() {
            rows.push([name, taken.0.len().to_string(), min, median, max, p50, p99]);
        }
    }
    table(
        ["Writes/s of a pair", "pairs", "least", "median", "most", "p50 before", "p99 before"],
        rows,
    )
}

fn cell(each: &Spread, show: impl Fn(f64) -> String) -> String {
    format!("{} ({})", show(each.median()), show(each.max()))
}

fn idle(storm: &Storm) -> String {
    let row = |(spell, name): (usize, &str)| {
        let pairs = storm.pairs.iter().filter(|pair| spell != 1 || pair.role.is_cut);
        let each = |of: fn(Cost) -> f64| {
            let nodes = pairs.clone().flat_map(|pair| pair.nodes);
            Spread::of_nodes(nodes, |it| it.idle[spell].map_or(f64::NAN, of))
        };
        [
            name.to_owned(),
            cell(&each(|it| it.rss_bytes as f64), mib),
            cell(&each(|it| it.own_bytes as f64), mib),
            cell(&each(|it| it.cores), |cores| format!("{:.2}%", cores * 100.0)),
            cell(&each(|it| it.threads as f64), |threads| threads.to_string()),
        ]
    };
    let spells = ["new, connected", "new, peer unreachable", "after the storm"];
    let head = ["Idle node: median (most)", "memory", "its own", "of a core", "threads"];
    table(head, spells.into_iter().enumerate().map(row))
}

fn machines(storm: &Storm) -> String {
    let timeline = &storm.timeline;
    let row = |(name, span): (&str, &std::ops::Range<f64>)| {
        let slots = timeline.slots_within(span);
        let mean = |values: Vec<f64>| values.iter().sum::<f64>() / values.len() as f64;
        let most = |values: Vec<f64>| values.into_iter().fold(f64::NAN, f64::max);
        let machine = |of: fn(&Use) -> f64| {
            Spread::of(storm.meters().map(|it| (of(&it.during(span)), String::new())))
        };
        let node = |it: &Figures, of: fn(&Slot) -> f64| {
            Vec::from_iter(it.slots.get(slots.clone()).into_iter().flatten().map(of))
        };
        let each = |of: &dyn Fn(&Figures) -> f64| Spread::of_nodes(storm.nodes(), of);
        let percent = |value: f64| format!("{value:.0}%");
        let of_a_core = |millis: f64| format!("{:.1}%", millis / 10.0 / timeline.slot_seconds);
        [
            name.to_owned(),
            cell(&machine(Use::busy_percent), percent),
            cell(&machine(|it| (it.memory_mib << 20) as f64), mib),
            cell(&each(&|it| mean(node(it, |it| it.cpu_millis as f64))), of_a_core),
            cell(&each(&|it| most(node(it, |it| (it.rss_kib << 10) as f64))), mib),
        ]
    };
    let head =
        ["Median (most)", "machine's CPU", "machine's memory", "node's CPU", "node's memory"];
    table(head, [("before the storm", &timeline.calm), ("in the storm", &timeline.storm)].map(row))
}

/// Under load. The splits are those of its uncut pairs.
pub(super) fn machines_csv(storm: &Storm) -> String {
    let mut metered =
        Vec::from_iter(storm.outcomes.iter().filter(|it| !it.figures.machine.is_empty()));
    metered.sort_by_key(|it| it.machine);
    let line = |first: &Outcome| {
        let its = first.figures.machine.during(&storm.timeline.load);
        let nodes = storm.nodes().filter(|it| it.machine == first.machine);
        let partings = Vec::from_iter(nodes.flat_map(|it| &it.figures.partings));
        let alone = partings.iter().map(|it| it.span.end.min(storm.timeline.end) - it.span.start);
        format!(
            "{},{:.0},{:.0},{:.0},{:.1},{},{:.0}\n",
            first.machine,
            its.busy_percent(),
            its.share(Counter::Stolen) * 100.0,
            its.per_second(Counter::DiskBusyMillis) / 10.0,
            first.figures.testimony.median_round_trip * 1e3,
            partings.len(),
            alone.fold(0.0, |sum, it| sum + it),
        )
    };
    "machine,cpu_percent,withheld_percent,disk_busy_percent,round_trip_ms,splits,alone_s\n"
        .to_owned()
        + &String::from_iter(metered.into_iter().map(line))
}

pub(super) fn pairs_csv(storm: &Storm) -> String {
    let head = "pair,cut,writers,offered_per_s,taken_per_s,calm_p50_ms,calm_p99_ms,resync_writes,\
        resync_p50_ms,resync_p99_ms,unheld_p99_ms,slowest_unheld_ms,slowest_unheld_due_s,slowest_ms,slowest_due_s,\
        splits,resync_s,first_level_s,level_s,kills,\
        a_node_rss_mib,a_machine,a_machine_cpu_percent,b_node_rss_mib,b_machine,b_machine_cpu_percent\n";
    let line = |pair: &Pair| {
        let (calm, resyncing) = (pair.latency(|it| &it.calm), pair.latency(|it| &it.resyncing));
        let [a, b] = pair.nodes.map(|node| &node.figures);
        let slower = if a.all.max_seconds() > b.all.max_seconds() { a } else { b };
        let mut values = vec![
            pair.number.into(),
            u8::from(pair.role.is_cut).into(),
            1.0 + f64::from(u8::from(pair.role.both_write())),
            pair.role.writes_per_second,
            pair.writes_per_second(&storm.timeline),
            calm.percentile(50) * 1e3,
            calm.percentile(99) * 1e3,
            resyncing.count() as f64,
            resyncing.percentile(50) * 1e3,
            resyncing.percentile(99) * 1e3,
            pair.latency(|it| &it.unheld).percentile(99) * 1e3,
            slower.unheld.max_seconds() * 1e3,
            slower.slowest_unheld_at,
            slower.all.max_seconds() * 1e3,
            slower.slowest_at,
            pair.most(|it| it.tally.splits as f64),
            pair.most(|it| it.tally.resync_seconds),
            pair.first_level_seconds(),
            pair.level_seconds(),
            (a.kills + b.kills) as f64,
        ];
        for node in pair.nodes {
            let slots = &node.figures.slots;
            values.extend([
                slots.iter().map(|slot| slot.rss_kib as f64 / 1024.0).fold(f64::NAN, f64::max),
                node.machine.into(),
                storm.use_under(node, &storm.timeline.load).busy_percent(),
            ]);
        }
        let show = |value: &f64| match value.is_finite() {
            true => ((value * 100.0).round() / 100.0).to_string(),
            false => String::new(),
        };
        Vec::from_iter(values.iter().map(show)).join(",") + "\n"
    };
    head.to_owned() + &String::from_iter(storm.pairs.iter().map(line))
}
