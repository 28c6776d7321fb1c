//! What clients wait for when the link returns after a long cut, after a flap, and after a second long
//! cut on top of the unfinished fetch. The marks are [forged](crate::forged), and the resync is paused.
//! Other pairs, whose replicas are forged whole, go on to the switch.

use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use twinvol_rig::{Node, PATIENCE, Side};
use twinvol_store::{BlockSet, Forgery, Set};

use super::switch::{RESOLVE, meet_but_do_not_switch};
use crate::forged::{self, Past, Split, drawn, metadata_bytes};
use crate::lived_in;
use crate::load::{Action, Endpoint, Load, Pattern, Record, Spec, check, now};
use crate::report::Measure::{self, Lower};
use crate::report::{Report, Sheet};
use crate::setup::{Depot, Subject, VOLUME_BYTES};

pub(crate) const TO_FETCH: Measure = Lower("link to first claim, s");
pub(crate) const WAITS: [Measure; 2] = [Lower("longest read, ms"), Lower("longest write, ms")];
pub(crate) const RSS: Measure = Lower("peak RSS so far, MiB");
pub(crate) const OCCASIONS: [&str; 5] = ["cut", "flap", "second cut", "switch", "merge"];

/// Of reads, and of writes, on each node.
const RATE: u32 = 2000;
const AFTERMATH: Duration = Duration::from_secs(1);

#[derive(clap::Args, Clone, Debug)]
pub(crate) struct Args {
    /// Millions of blocks that each writing side has changed in a cut
    #[arg(long, value_delimiter = ',', default_value = "18,500")]
    #[arg(value_parser = clap::value_parser!(u64).range(1..=1000))]
    pub millions: Vec<u64>,
    /// How many sides wrote
    #[arg(long, value_delimiter = ',', default_value = "1,2")]
    #[arg(value_parser = clap::value_parser!(u8).range(1..=2))]
    pub sides: Vec<u8>,
    /// Forge the whole map of 4 TiB too
    #[arg(long)]
    pub mapped: bool,
    /// And a full log, which reserves 40 GB on each node. With `--in-memory a,b` that costs nothing
    #[arg(long, requires = "mapped")]
    pub logged: bool,
    /// A diverged pair has fetched all of the first cut before the second, which takes the most memory
    #[arg(long)]
    pub fetched: bool,
    /// Merge too, which takes minutes at 500 million
    #[arg(long)]
    pub merge: bool,
    /// Nothing but that merge
    #[arg(long, requires = "merge")]
    pub only: bool,
}

pub(crate) fn row(millions: u64, sides: u8, occasion: &str) -> String {
    format!("{millions} million on {}, {occasion}", if sides == 1 { "a" } else { "both" })
}

pub(crate) fn run(args: &Args, subject: &Subject, report: &mut Report) -> Result<()> {
    let sheet = &mut report.sheet(&subject.name, "meeting");
    for &millions in &args.millions {
        for &sides in &args.sides {
            let writers = &Side::BOTH[..sides.into()];
            let bytes = if args.mapped { metadata_bytes(VOLUME_BYTES) } else { 1 << 30 };
            let mut depot = None;
            for (number, occasion) in (0..).zip(OCCASIONS) {
                match occasion {
                    _ if args.only && occasion != "merge" => continue,
                    "second cut" if args.fetched && sides == 2 => {
                        drop(depot.take());
                        let depot = depot.insert(subject.depot(VOLUME_BYTES, bytes)?);
                        forged::live_through(depot, &Past::of(Split::Fetched))?;
                    }
                    // Only a small store can be forged, so the map comes with the second cut.
                    "second cut" if args.mapped => {
                        drop(depot.take());
                        let depot = depot.insert(subject.depot(VOLUME_BYTES, bytes)?);
                        cut(depot, &Args { mapped: false, ..args.clone() }, millions, writers, 0)?;
                        meet(depot, writers, 0, &row(millions, sides, "no map"), sheet)?;
                    }
                    "merge" if !args.merge || sides == 1 => continue,
                    "flap" | "second cut" => {}
                    _ => {
                        drop(depot.take());
                        depot = Some(subject.depot(VOLUME_BYTES, bytes)?);
                    }
                }
                let (depot, row) =
                    (depot.as_ref().context("no pair")?, row(millions, sides, occasion));
                cut(depot, args, millions, writers, number)?;
                meet(depot, writers, number, &row, sheet).context(row)?;
            }
        }
    }
    Ok(())
}

fn ends_level(occasion: u8) -> bool {
    matches!(OCCASIONS[usize::from(occasion)], "switch" | "merge")
}

fn cut(depot: &Depot, args: &Args, millions: u64, writers: &[Side], occasion: u8) -> Result<()> {
    let split = match writers {
        [_] => Split::Ahead,
        _ if ends_level(occasion) => Split::Fetched,
        _ => Split::Both,
    };
    forged::live_through(depot, &Past::of(split))?;
    if split == Split::Ahead && ends_level(occasion) {
        meet_but_do_not_switch(depot);
        depot.pair.separate();
    } else if OCCASIONS[usize::from(occasion)] == "flap" {
        return Ok(());
    }
    forged::forge(depot, |side, store| {
        let changed_in = |occasion: u8, side: Side| {
            let count = if writers.contains(&side) { millions * 1_000_000 } else { 0 };
            drawn(count, store.blocks, u64::from(occasion) + side.index() as u64)
        };
        let changed_by = |side| changed_in(occasion, side);
        let ours = changed_by(side);
        let second = match store.others.first() {
            _ if !ends_level(occasion) => Some((Set::Unsent, ours.clone())),
            replica => replica.map(|&it| (Set::Changed(it), changed_by(side.other()))),
        };
        let mut marks =
            Vec::from_iter([(Set::Changed(store.volume), ours)].into_iter().chain(second));
        if let (true, Split::Both, Some(&replica)) = (args.fetched, split, store.others.first()) {
            let versions = [(store.volume, side), (replica, side.other())];
            marks.extend(versions.map(|(it, side)| (Set::Changed(it), changed_in(0, side))));
        }
        let common = if args.mapped { (0..store.blocks).into() } else { BlockSet::new() };
        let rest = (args.mapped && args.logged).then(|| lived_in::full_log(store.blocks));
        Ok(Forgery { common, marks, ..rest.unwrap_or_default() })
    })
}

/// Returns a wait for the node to log these words from now on. Asking for the status would disturb it.
fn watch<'a>(node: &'a Node, words: &'a str) -> impl Fn() -> Result<Duration> + 'a {
    let earlier = node.log().len();
    move || {
        let limit = now() + PATIENCE;
        while !node.log()[earlier..].contains(words) {
            ensure!(now() < limit, "{} never logged {words:?}", node.settings.name);
            sleep(Duration::from_millis(2));
        }
        Ok(now())
    }
}

fn meet(depot: &Depot, writers: &[Side], occasion: u8, row: &str, sheet: &mut Sheet) -> Result<()> {
    let pair = &depot.pair;
    pair.nodes().into_iter().for_each(|node| _ = node.run("resync", &["--pause"]).ok());
    let start = |side: Side, action| {
        // No block is written twice, so no write can hide a loss.
        let first = (2 * u64::from(occasion) + side.index() as u64 + 1) << 24;
        let spec = Spec::per_second(RATE).connections(1).action(action).remembered();
        spec.pattern(Pattern::Scattered(first..first + (1 << 24)))
            .start(&Endpoint::volume_of(pair.node(side)))
    };
    let start_all = |sides: &[Side], action| -> Result<Vec<Load>> {
        sides.iter().map(|&side| start(side, action)).collect()
    };
    let (reads, mut writes) =
        (start_all(&Side::BOTH, Action::Read)?, start_all(writers, Action::Write)?);
    sleep(AFTERMATH);

    let splits = || pair.nodes().map(|node| node.count("separations_total"));
    let (verdict, claim) = (watch(&pair.b, "verdict"), watch(&pair.a, " to send"));
    let (splits_before, healed_at) = (splits(), now());
    pair.link().heal();
    // A write before that would make a divergence.
    verdict()?;
    writes.extend(start_all(&Side::BOTH[writers.len()..], Action::Write)?);
    sheet.put(row, TO_FETCH, (claim()? - healed_at).as_secs_f64());
    if writers.len() == 2 {
        pair.wait_for("diverged");
        let asked_at = now();
        pair.a.run("diff", &[]).ok();
        sheet.put(row, Lower("diff, s"), (now() - asked_at).as_secs_f64());
    }
    if ends_level(occasion) {
        let asked_at = now();
        pair.a.run("resync", &["--resume"]).ok();
        if writers.len() == 2 {
            let merges = OCCASIONS[usize::from(occasion)] == "merge";
            pair.a.run("resolve", &RESOLVE[usize::from(!merges)..]).ok();
        }
        depot.reach("connected", reads.first());
        sheet.put(row, Lower("asked to level, s"), (now() - asked_at).as_secs_f64());
    }
    sleep(AFTERMATH);

    let finish = |loads: Vec<Load>| loads.into_iter().map(Load::finish).collect::<Result<Vec<_>>>();
    let records = [finish(reads)?, finish(writes)?];
    // The part `switch` follows a loser's writes into its copy.
    let keepers = if ends_level(occasion) { 3 - writers.len() } else { 2 };
    for (node, record) in pair.nodes().into_iter().zip(&records[1]).take(keepers) {
        check(&node.settings.name, &Endpoint::volume_of(node), record.contents())?;
    }
    for (measure, records) in WAITS.into_iter().zip(records) {
        let longest = Record::merged(records).longest_wait(healed_at..now());
        sheet.put(row, measure, longest.as_secs_f64() * 1e3);
    }
    sheet.put(row, RSS, depot.peak_rss_mib());
    sheet.put(row, Lower("false splits"), (splits()[0] - splits_before[0]) as f64);
    Ok(())
}
