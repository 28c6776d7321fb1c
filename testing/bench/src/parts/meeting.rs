//! What clients wait for when the link returns after a long cut, after a flap, and after a second long
//! cut on top of the unfinished fetch. The marks are [forged](crate::forged), and the resync is paused.

use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use twinvol_rig::{Node, PATIENCE, Side};
use twinvol_store::{BlockSet, Forgery, Set};

use crate::forged::{self, Past, Split, drawn, metadata_bytes};
use crate::load::{Action, Endpoint, Load, Pattern, Record, Spec, check, now};
use crate::report::Measure::{self, Lower};
use crate::report::{Report, Sheet};
use crate::setup::{Depot, Subject, VOLUME_BYTES};

pub(crate) const TO_FETCH: Measure = Lower("link to first claim, s");
pub(crate) const WAITS: [Measure; 2] = [Lower("longest read, ms"), Lower("longest write, ms")];
pub(crate) const RSS: Measure = Lower("peak RSS so far, MiB");
pub(crate) const OCCASIONS: [&str; 3] = ["cut", "flap", "second cut"];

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
    /// Forge the whole map of 4 TiB too. There is then no second cut
    #[arg(long)]
    pub mapped: bool,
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
            let depot = subject.depot(VOLUME_BYTES, bytes)?;
            let past = Past::of(if sides == 1 { Split::Ahead } else { Split::Both });
            for (number, occasion) in (0..).zip(OCCASIONS).take(3 - usize::from(args.mapped)) {
                forged::live_through(&depot, &past)?;
                if occasion != "flap" {
                    lengthen_cut(&depot, args, millions, writers, number)?;
                }
                let row = row(millions, sides, occasion);
                meet(&depot, writers, number, &row, sheet).context(row)?;
            }
        }
    }
    Ok(())
}

fn lengthen_cut(
    depot: &Depot,
    args: &Args,
    millions: u64,
    writers: &[Side],
    seed: u64,
) -> Result<()> {
    forged::forge(depot, |side, store| {
        let count = if writers.contains(&side) { millions * 1_000_000 } else { 0 };
        let blocks = drawn(count, store.blocks, seed + side.index() as u64);
        let marks = [Set::Changed(store.volume), Set::Unsent].map(|set| (set, blocks.clone()));
        let common = if args.mapped { (0..store.blocks).into() } else { BlockSet::new() };
        Ok(Forgery { common, marks: marks.into(), ..Forgery::default() })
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

fn meet(depot: &Depot, writers: &[Side], number: u64, row: &str, sheet: &mut Sheet) -> Result<()> {
    let pair = &depot.pair;
    pair.nodes().into_iter().for_each(|node| _ = node.run("resync", &["--pause"]).ok());
    let start = |side: Side, action| {
        // No block is written twice, so no write can hide a loss.
        let first = (2 * number + side.index() as u64 + 1) << 24;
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
    sleep(AFTERMATH);

    let finish = |loads: Vec<Load>| loads.into_iter().map(Load::finish).collect::<Result<Vec<_>>>();
    let records = [finish(reads)?, finish(writes)?];
    for (node, record) in pair.nodes().into_iter().zip(&records[1]) {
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
