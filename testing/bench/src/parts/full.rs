//! The case that twinvol is sized for: a 20-minute split at 15,000 writes a second, first with one side
//! writing and then with both. Unless it is `--paced`, the split's blocks are written as fast as the node takes them.
//!
//! Where the disk cannot hold them all, the rest are write-zeroes. Those are marked, exchanged and
//! resynced like any change, but carry no data and need no map entry, and reading them back proves
//! little, since an untouched block is zero too. The table says how many were which.

use std::ops::Range;
use std::thread;
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::ValueEnum;
use twinvol_rig::{Node, PATIENCE, Side, join};

use super::cycle::{DIVERGED_SPLITS, RESOLVE_MOVED};
use super::phase;
use crate::forged::{FULL_SPLIT_BLOCKS, on_both};
use crate::load::{Action, Endpoint, Pattern, Record, Spec, Tag, check, now, scatter};
use crate::power::Power;
use crate::report::Measure::{self, Higher, Lower};
use crate::report::{Report, Sheet};
use crate::setup::{
    DEPOT_RATE, Depot, FOREWARNING, Subject, VOLUME_BLOCKS, VOLUME_BYTES, bytes_of, copy_on, mib,
};

pub(crate) const REAL_BLOCKS: Measure = Higher("changed blocks with real data");
pub(crate) const RSS: Measure = Lower("peak RSS with the split written, MiB");
pub(crate) const MEETING_STALL: Measure = Lower("stall at reconnect after the long split, ms");
pub(crate) const RESTART: Measure = Lower("crash to first read, no peer, s");

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub(crate) enum Case {
    /// One side wrote: resync under load, with a crash halfway
    Resync,
    /// Both wrote, and both crash halfway through that and through the fetch; then resolve, under load
    Diverged,
}

#[derive(clap::Args, Clone, Debug)]
pub(crate) struct Args {
    /// Blocks that each writing side changes
    #[arg(long, default_value_t = FULL_SPLIT_BLOCKS)]
    pub blocks: u64,
    /// How many of them get real data. `resync` stores each twice, `diverged` four times
    #[arg(long, default_value_t = 500_000)]
    pub real: u64,
    /// Take nodes down by power losses, on emulated disks, and not by SIGKILL
    #[arg(long)]
    pub power: bool,
    /// Those disks keep each of the load's blocks in eight bytes, so that all can be real. The times then mean little
    #[arg(long, requires = "power")]
    pub compact: bool,
    /// Write the split at that rate too, which at full size takes its 20 minutes
    #[arg(long)]
    pub paced: bool,
    /// Writes a second during the resync
    #[arg(long, default_value_t = DEPOT_RATE)]
    pub rate: u32,
    #[arg(long, value_enum, value_delimiter = ',', default_value = "resync,diverged")]
    pub cases: Vec<Case>,
}

/// What one side writes during the split: two runs of places in [`scatter`].
#[derive(Clone)]
struct Changes {
    real: Range<u64>,
    zeros: Range<u64>,
    tag: Tag,
    spec: Spec,
}

impl Changes {
    fn new(args: &Args, first: u64) -> Changes {
        let real = first..first + args.real.min(args.blocks);
        let spec = if args.paced { Spec::per_second(args.rate) } else { Spec::in_flight(4, 128) };
        Changes { zeros: real.end..first + args.blocks, real, tag: Tag::fresh(), spec }
    }

    /// The first or the second half of them.
    fn write(&self, node: &Node, half: usize) -> Result<Record> {
        let mut records = Vec::new();
        for (&Range { start, end }, tag) in [(&self.real, self.tag), (&self.zeros, Tag::ZEROS)] {
            let places = [start..start.midpoint(end), start.midpoint(end)..end][half].clone();
            let spec = self.spec.clone().pattern(Pattern::Scattered(places));
            records.push(
                spec.action(Action::WriteTagged(tag)).run_to_end(&Endpoint::volume_of(node))?,
            );
        }
        let (marked, wrote) = (node.count("changed_blocks"), self.zeros.end - self.real.start);
        ensure!(
            half == 0 || marked == wrote,
            "{wrote} blocks were written, but {marked} are marked"
        );
        eprintln!("{:4} s: {} has marked {marked} blocks", now().as_secs(), node.settings.name);
        Ok(Record::merged(records))
    }

    /// What these places hold in a volume that has only these changes.
    fn contents(&self, places: Range<u64>) -> impl Iterator<Item = (u64, Tag)> + Clone + Send {
        places.map(|index| {
            let tag = if self.real.contains(&index) { self.tag } else { Tag::ZEROS };
            (scatter(index, VOLUME_BLOCKS), tag)
        })
    }
}

pub(crate) fn run(args: &Args, subject: &Subject, report: &mut Report) -> Result<()> {
    let real = args.real.min(args.blocks);
    for case in &args.cases {
        let (title, sides) = match case {
            Case::Resync => ("full, one side wrote", 1),
            Case::Diverged => ("full, both wrote", 2),
        };
        let sheet = &mut report.sheet(&subject.name, title);
        sheet.key(REAL_BLOCKS, real as f64);
        sheet.key(Lower("changed blocks by write-zeroes"), (args.blocks - real) as f64);
        let (mut subject, bytes) = (subject.clone(), bytes_of(real * sides));
        let power =
            args.power.then(|| Power::supply(&mut subject, 2 * bytes + (8 << 30), args.compact));
        let power = power.transpose()?.unwrap_or_default();
        let depot = subject.depot(VOLUME_BYTES, bytes)?;
        depot.pair.separate();
        match case {
            Case::Resync => one_side_wrote(args, &depot, &power, sheet)?,
            Case::Diverged => both_wrote(args, &depot, &power, sheet)?,
        }
    }
    Ok(())
}

/// Bounded to a tenth of the real data, so that a long resync cannot fill the disk. It lies beyond
/// both sides' changes, since writes that overtook the resync would shorten it.
fn foreground(args: &Args) -> Spec {
    let first = 2 * args.blocks;
    let places = first..first + (args.real / 10).max(50_000);
    Spec::per_second(args.rate).pattern(Pattern::WorkingSet(places)).remembered()
}

fn one_side_wrote(args: &Args, depot: &Depot, power: &Power, sheet: &mut Sheet) -> Result<()> {
    let (source, target, changes) = (&depot.pair.a, &depot.pair.b, Changes::new(args, 0));
    let endpoint = Endpoint::volume_of(source);
    let split = Record::merged(vec![changes.write(source, 0)?, changes.write(source, 1)?]);
    let split_at = split.span();
    sheet.key(RSS, depot.peak_rss_mib());

    let crashed_at = now();
    power.fail(&depot.pair, &[Side::A])?;
    sheet.key(Lower("crash to status, s"), (now() - crashed_at).as_secs_f64());
    check("the first read after the crash", &endpoint, changes.contents(0..1))?;
    sheet.key(RESTART, (now() - crashed_at).as_secs_f64());
    sheet.key(Lower("RSS after the restart, MiB"), mib(source.usage().rss_bytes));

    let load = foreground(args).start(&endpoint)?;
    let apart_at = now();
    thread::sleep(Duration::from_secs(3));
    let healed_at = now();
    depot.pair.link().heal();
    source.wait_until("the nodes meet", PATIENCE, |status| status["state"] != "separated");
    let met_at = now();
    let missing = depot.reach_halfway(Side::B, args.blocks);
    let (killed_at, target_rss) = (now(), target.usage().peak_rss_bytes);
    thread::sleep(FOREWARNING);
    power.fail(&depot.pair, &[Side::B])?;
    depot.reach("connected", Some(&load));
    let level_at = now();
    let mut record = load.finish()?;
    record.time_too(split);

    let phases = [
        ("split", split_at),
        ("apart", apart_at..healed_at),
        ("meeting", healed_at..met_at),
        ("first half", met_at..killed_at),
        ("target's crash and second half", killed_at..level_at),
        ("whole resync", healed_at..level_at),
    ];
    report_phases(depot, &phases, &record, sheet)?;
    sheet.key(MEETING_STALL, record.latency(healed_at..met_at + FOREWARNING).max / 1e3);
    sheet.key(Higher("blocks missing just before the crash"), missing as f64);
    sheet.key(Lower("real data changed in the split, MiB"), mib(bytes_of(changes.real.end)));
    let sent = mib(source.count("resync_bytes_sent_total"));
    sheet.key(Lower("resync sent, the load's lone writes included, MiB"), sent);
    sheet.key(Lower("peak RSS since, MiB"), depot.peak_rss_mib().max(mib(target_rss)));
    report_level(args, level_at - healed_at, sheet);

    let volume = changes.contents(0..args.blocks).chain(record.contents());
    let checked = check_both(depot, "volume", |it| Ok(Endpoint::volume_of(it)), volume)?;
    sheet.key(Higher("blocks read back and right"), checked as f64);
    Ok(())
}

fn both_wrote(args: &Args, depot: &Depot, power: &Power, sheet: &mut Sheet) -> Result<()> {
    // The loser's first blocks, which hold real data, are the winner's last: 1% overlap.
    let winner = Changes::new(args, 0);
    let loser = Changes::new(args, args.blocks - args.blocks / 100);
    let all = 0..loser.zeros.end;
    let write = |half| {
        thread::scope(|scope| {
            let losers = scope.spawn(|| loser.write(&depot.pair.b, half));
            let winners = winner.write(&depot.pair.a, half);
            join(losers).and(winners)
        })
    };
    let first_half = write(0)?;
    power.fail(&depot.pair, &Side::BOTH)?;
    let second_half = write(1)?;
    let (spans, first_healed_at) = ([first_half.span(), second_half.span()], now());
    let load = foreground(args).start(&Endpoint::volume_of(&depot.pair.a))?;
    depot.pair.link().heal();
    depot.reach("diverged", None);
    let missing = depot.reach_halfway(Side::B, args.blocks);
    sheet.key(Higher("blocks missing just before the crash"), missing as f64);
    let (rss, first_load) = (depot.peak_rss_mib(), load.finish()?);
    depot.pair.link().cut();
    power.fail(&depot.pair, &Side::BOTH)?;
    check("the first read", &Endpoint::volume_of(&depot.pair.a), winner.contents(0..1))?;

    let load = foreground(args).start(&Endpoint::volume_of(&depot.pair.a))?;
    let healed_at = now();
    depot.pair.link().heal();
    depot.reach("diverged", Some(&load));
    let judged_at = now();
    depot.pair.a.run("diff", &[]).ok();
    let compared_at = now();
    depot.reach_whole_replicas(Some(&load));
    let (moved, whole_at) = (depot.moved_bytes(), now());
    sheet.key(DIVERGED_SPLITS, depot.pair.a.count("separations_total") as f64);
    depot.resolve(Side::A);
    let resolved_at = now();
    depot.reach("connected", Some(&load));
    let level_at = now();
    let mut record = load.finish()?;
    let fetching = first_load.span();
    let earlier = Vec::from_iter(first_load.contents().filter(|it| !record.has_written(it.0)));
    record.time_too(Record::merged(vec![first_half, second_half, first_load]));

    let [first_half, second_half] = spans;
    let phases = [
        ("split, first half", first_half),
        ("split, second half", second_half),
        ("fetch until the crash", fetching),
        ("meeting", healed_at..judged_at),
        ("diff command", judged_at..compared_at),
        ("fetch replicas", compared_at..whole_at),
        ("resolve command", whole_at..resolved_at),
        ("until level", resolved_at..level_at),
        ("whole fetch", first_healed_at..whole_at),
    ];
    report_phases(depot, &phases, &record, sheet)?;
    sheet.key(RESOLVE_MOVED, mib(depot.moved_bytes() - moved));
    sheet.key(Lower("peak RSS, MiB"), depot.peak_rss_mib().max(rss));
    report_level(args, level_at - first_healed_at, sheet);

    let volume = winner.contents(all.clone()).chain(record.contents()).chain(earlier);
    let checked = check_both(depot, "volume", |it| Ok(Endpoint::volume_of(it)), volume)?
        + check_both(depot, "copy", copy_on, loser.contents(all))?;
    sheet.key(Higher("blocks read back and right"), checked as f64);
    Ok(())
}

/// At once, and in the order of the blocks, or the map's pages would make this take longer than the split.
fn check_both(
    depot: &Depot,
    what: &str,
    export_of: fn(&Node) -> Result<Endpoint>,
    expected: impl Iterator<Item = (u64, Tag)>,
) -> Result<usize> {
    let mut expected = Vec::from_iter(expected);
    expected.sort_unstable_by_key(|it| it.0);
    on_both(|side| {
        let (what, node) = (format!("{}'s {what}", side.name()), depot.pair.node(side));
        let checked = check(&what, &export_of(node)?, expected.iter().copied())?;
        eprintln!("{:4} s: {checked} blocks of {what} are right", now().as_secs());
        Ok(())
    })?;
    Ok(2 * expected.len())
}

fn report_phases(
    depot: &Depot,
    phases: &[(&str, Range<Duration>)],
    record: &Record,
    sheet: &mut Sheet,
) -> Result<()> {
    eprintln!("{:4} s: level", now().as_secs());
    phases.iter().for_each(|(row, window)| phase(row, window.clone(), record, sheet));
    depot.explain(Side::A, phases, record, sheet)?;
    sheet.show();
    Ok(())
}

fn report_level(args: &Args, to_level: Duration, sheet: &mut Sheet) {
    let split_seconds = args.blocks as f64 / f64::from(DEPOT_RATE);
    sheet.key(Lower("time to level, s"), to_level.as_secs_f64());
    sheet.key(
        Lower("time to level / such a split at 15000/s"),
        to_level.as_secs_f64() / split_seconds,
    );
}
