//! Merges the rooms' outcomes into tables, a plot and a last line.

mod figures;
mod office;
mod phases;
mod plot;
mod stalls;
mod targets;

use std::fmt::Write;
use std::fs;
use std::ops::Range;
use std::path::Path;
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use twinvol_rig::Side;

use crate::clock::floor;
use crate::histogram::Fine;
use crate::meter::{self, Use};
use crate::office::Survey;
use crate::outcome::{Figures, Outcome};
use crate::plan::{Plan, Rates, Role, Timeline};

const MAX_PROBLEMS_SHOWN: usize = 20;

/// A pair of which both nodes were checked to the end.
struct Pair<'a> {
    number: u16,
    role: Role,
    nodes: [&'a Outcome; 2],
}

struct Storm<'a> {
    plan: &'a Plan,
    timeline: Timeline,
    /// Also of pairs that are not complete: what they found broken still counts.
    outcomes: &'a [Outcome],
    pairs: Vec<Pair<'a>>,
    surveys: &'a [Survey],
    /// A line for each node that could not be checked.
    unchecked: Vec<String>,
}

impl Pair<'_> {
    fn latency(&self, of: fn(&Figures) -> &Fine) -> Fine {
        Fine::sum(self.nodes.map(|node| of(&node.figures)))
    }

    fn most(&self, of: impl Fn(&Figures) -> f64) -> f64 {
        of(&self.nodes[0].figures).max(of(&self.nodes[1].figures))
    }

    fn level_seconds(&self) -> f64 {
        self.most(|figures| figures.level_seconds.unwrap_or(f64::INFINITY))
    }

    fn first_level_seconds(&self) -> f64 {
        self.most(|it| it.first_level_seconds.or(it.level_seconds).unwrap_or(f64::INFINITY))
    }

    fn writes_per_second(&self, timeline: &Timeline) -> f64 {
        let writes: u64 = self.nodes.iter().map(|node| node.figures.writes_in_time).sum();
        writes as f64 / (timeline.load.end - timeline.load.start)
    }
}

impl<'a> Storm<'a> {
    fn new(outcomes: &'a [Outcome], surveys: &'a [Survey]) -> Result<Storm<'a>> {
        let plan = &outcomes.first().context("there are no *.outcome files there")?.plan;
        ensure!(outcomes.iter().all(|it| it.plan == *plan), "these are of different storms");
        let mut rooms = vec![[None; 2]; plan.pairs.into()];
        for outcome in outcomes {
            let before = rooms[usize::from(outcome.pair)][outcome.side].replace(outcome);
            ensure!(before.is_none(), "there are two results for {}", outcome.name());
        }
        let (mut pairs, mut unchecked) = (Vec::new(), Vec::new());
        for (number, nodes) in (0..).zip(rooms) {
            let problem = |side: Side| {
                let why = nodes[side.index()].map_or(Some("no result"), |it| it.trouble.as_deref());
                why.map(|why| format!("{number}{}: {why}", side.name()))
            };
            match (nodes, Side::BOTH.map(problem)) {
                ([Some(a), Some(b)], [None, None]) => {
                    pairs.push(Pair { number, role: plan.role(number), nodes: [a, b] });
                }
                (_, problems) => unchecked.extend(problems.into_iter().flatten()),
            }
        }
        Ok(Storm { plan, timeline: plan.timeline(), outcomes, pairs, surveys, unchecked })
    }

    fn nodes(&self) -> impl Iterator<Item = &'a Outcome> + Clone {
        self.pairs.iter().flat_map(|pair| pair.nodes)
    }

    /// One for each machine.
    fn meters(&self) -> impl Iterator<Item = &'a meter::Record> {
        self.outcomes.iter().map(|it| &it.figures.machine).filter(|it| !it.is_empty())
    }

    fn use_under(&self, node: &Outcome, span: &Range<f64>) -> Use {
        let neighbours = self.outcomes.iter().filter(|it| it.machine == node.machine);
        Use::sum(&Vec::from_iter(neighbours.map(|it| it.figures.machine.during(span))))
    }

    fn kind_of(&self, pair: &Pair) -> String {
        let is_busy = matches!(self.plan.rates, Rates::Each { usual, .. } if pair.role.writes_per_second > usual);
        format!("{}{}", pair.role.kind(), if is_busy { ", busy" } else { "" })
    }

    /// Of both nodes, in seconds.
    fn cpu_per_write(&self, span: &Range<f64>) -> f64 {
        let within = self.timeline.slots_within(span);
        let slots = Vec::from_iter(
            self.nodes().filter_map(|it| it.figures.slots.get(within.clone())).flatten(),
        );
        let millis: usize = slots.iter().map(|it| it.cpu_millis).sum();
        millis as f64 / 1e3 / slots.iter().map(|it| it.latency.count()).sum::<u64>() as f64
    }

    fn total(&self, of: impl Fn(&Figures) -> u64) -> u64 {
        self.nodes().map(|node| of(&node.figures)).sum()
    }

    fn writes_per_second(&self) -> f64 {
        self.pairs.iter().map(|pair| pair.writes_per_second(&self.timeline)).sum()
    }

    fn title(&self) -> String {
        let Plan { pairs, cut_pairs, schedule, .. } = self.plan;
        format!(
            "{cut_pairs} of {pairs} pairs cut {} times in {} s, at {:.0} writes/s",
            schedule.flaps,
            schedule.storm_seconds,
            self.writes_per_second()
        )
    }
}

fn duration(seconds: f64) -> String {
    match seconds {
        f64::INFINITY => "never".to_owned(),
        1.0.. => format!("{seconds:.2} s"),
        0.0.. => format!("{:.1} ms", seconds * 1e3),
        _ => "none".to_owned(),
    }
}

fn mib(bytes: f64) -> String {
    format!("{:.1} MiB", bytes / f64::from(1 << 20))
}

/// Values, each with whose it is, in rising order.
struct Spread(Vec<(f64, String)>);

impl Spread {
    fn of(values: impl Iterator<Item = (f64, String)>) -> Spread {
        let mut values = Vec::from_iter(values.filter(|(value, _)| !value.is_nan()));
        values.sort_by(|one, other| one.0.total_cmp(&other.0));
        Spread(values)
    }

    fn of_pairs<'a>(
        pairs: impl IntoIterator<Item = &'a Pair<'a>>,
        of: impl Fn(&Pair) -> f64,
    ) -> Spread {
        Spread::of(pairs.into_iter().map(|pair| (of(pair), format!("pair {}", pair.number))))
    }

    fn of_nodes<'a>(
        nodes: impl Iterator<Item = &'a Outcome>,
        of: impl Fn(&Figures) -> f64,
    ) -> Spread {
        Spread::of(nodes.map(|node| (of(&node.figures), format!("node {}", node.name()))))
    }

    fn min(&self) -> f64 {
        self.0.first().map_or(f64::NAN, |(value, _)| *value)
    }

    fn median(&self) -> f64 {
        self.0.get(self.0.len() / 2).map_or(f64::NAN, |(value, _)| *value)
    }

    /// The least value that this share of them does not exceed.
    fn reached_by(&self, share: f64) -> f64 {
        let rank = floor((share * self.0.len() as f64).ceil()).saturating_sub(1);
        self.0.get(rank).map_or(f64::NAN, |(value, _)| *value)
    }

    fn mean(&self) -> f64 {
        self.0.iter().map(|(value, _)| value).sum::<f64>() / self.0.len() as f64
    }

    fn max(&self) -> f64 {
        self.0.last().map_or(f64::NAN, |(value, _)| *value)
    }

    fn whose_max(&self) -> &str {
        self.0.last().map_or("none", |(_, name)| name)
    }
}

/// Markdown that is also readable as it is.
fn table<const N: usize>(head: [&str; N], rows: impl IntoIterator<Item = [String; N]>) -> String {
    let mut rows = Vec::from_iter(std::iter::once(head.map(str::to_owned)).chain(rows));
    let width = |column: usize| rows.iter().map(|row| row[column].chars().count()).max();
    let widths: [usize; N] = std::array::from_fn(|column| width(column).unwrap_or(0));
    rows.insert(1, widths.map(|width| "-".repeat(width)));
    let line = |row: &[String; N]| {
        let cells = row.iter().zip(widths).map(|(cell, width)| format!("| {cell:width$} "));
        String::from_iter(cells) + "|\n"
    };
    String::from_iter(rows.iter().map(line)) + "\n"
}

fn list(heading: &str, lines: &[String]) -> String {
    if lines.is_empty() {
        return String::new();
    }
    let shown = lines.iter().take(MAX_PROBLEMS_SHOWN).map(|line| format!("- {line}\n"));
    format!("{heading} ({}; all are in problems.txt):\n{}\n", lines.len(), String::from_iter(shown))
}

pub(crate) fn exit_code(breaches: u64, unchecked: usize) -> ExitCode {
    match (breaches, unchecked) {
        (0, 0) => ExitCode::SUCCESS,
        (0, _) => ExitCode::from(3),
        _ => ExitCode::FAILURE,
    }
}

pub(crate) fn publish(outcomes: &[Outcome], surveys: &[Survey], out: &Path) -> Result<ExitCode> {
    let storm = Storm::new(outcomes, surveys)?;
    let targets = targets::judge(&storm);
    let examples = Vec::from_iter(outcomes.iter().flat_map(|node| {
        node.breaches.examples.iter().map(|example| format!("{}: {example}", node.name()))
    }));
    let breaches = outcomes.iter().map(|node| node.breaches.total()).sum();
    let mut text = format!("# {}\n\n{}", storm.title(), figures::tables(&storm));
    text += &phases::tables(&storm);
    text += &targets::render(&targets);
    let splits = Vec::from_iter(stalls::uncut_splits(&storm).into_iter().map(|it| it.account));
    let waits = stalls::long_waits(&storm, targets::LONGEST_WAIT);
    let silent = Vec::from_iter(surveys.iter().flat_map(|it| office::unanswered(&storm, it)));
    text += &list("Went alone without a cut", &splits);
    text += &list("One writer, and a long wait", &waits);
    text += &list("Running, and gave the office no status", &silent);
    text += &list("Not checked", &storm.unchecked);
    text += &list("Broken", &examples);
    let verdict = match (breaches, storm.unchecked.len()) {
        (0, 0) => "PASS, every promise held".to_owned(),
        (0, nodes) => format!("INCOMPLETE, {nodes} node(s) not checked but no promise broken"),
        (breaches, _) => format!("FAIL, {breaches} breach(es) of a promise"),
    };
    let met = |of: fn(&targets::Target) -> bool| targets.iter().filter(|it| of(it)).count();
    writeln!(
        text,
        "storm: {verdict}; {}; {} writes acknowledged, {} blocks read back; of {} targets, {} met \
         on the whole and {} on the worst pair",
        storm.title(),
        storm.total(|figures| figures.all.count()),
        storm.total(|figures| figures.blocks_read_back),
        targets.len(),
        met(|target| target.whole.is_met == Some(true)),
        met(|target| target.worst.is_met == Some(true)),
    )?;
    fs::create_dir_all(out)?;
    fs::write(out.join("report.md"), &text)?;
    fs::write(
        out.join("problems.txt"),
        [storm.unchecked.clone(), examples, splits, waits, silent].concat().join("\n"),
    )?;
    fs::write(out.join("pairs.csv"), figures::pairs_csv(&storm))?;
    fs::write(out.join("machines.csv"), figures::machines_csv(&storm))?;
    fs::write(out.join("surveys.csv"), office::csv(&storm))?;
    fs::write(out.join("stalls.csv"), stalls::csv(&storm))?;
    fs::write(out.join("waits.csv"), stalls::waits_csv(&storm))?;
    fs::write(out.join("storm.svg"), plot::over_time(&storm).to_string())?;
    eprintln!("The report, the plot and a line for each pair are in {}.", out.display());
    print!("{text}");
    Ok(exit_code(breaches, storm.unchecked.len()))
}
