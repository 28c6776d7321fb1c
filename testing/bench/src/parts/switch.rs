//! How long a switch, `resolve` and a merge hold writes, when each side has changed 18 million
//! blocks. Both nodes have a client, and every block that those write is read back.
//!
//! No disk here holds 72 GB four times. So a real pair is taken through a tiny split until it has
//! its replicas, and is stopped. The split's blocks are then added to both stores as if they had
//! been written and fetched: real map entries and marks, over real older entries, but with holes
//! for slots. One in [`SAMPLE`] holds data, so that reading back can tell the versions apart.
//! With `--real`, the split is written through NBD and fetched over the link instead.

use std::ops::Range;
use std::thread::{self, sleep};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use twinvol_rig::{Node, Side, join};
use twinvol_store::{BlockSet, Forgery, Set};

use super::{phase, seconds};
use crate::forged::{self, FULL_SPLIT_BLOCKS, Stopped, on_both};
use crate::load::{
    Action, BLOCK_BYTES, Content, Endpoint, Load, Pattern, Record, Spec, Tag, check, now, scatter,
};
use crate::plot;
use crate::report::Measure::{self, Higher, Lower};
use crate::report::Report;
use crate::setup::{
    DEPOT_RATE, Depot, FOREWARNING, LONG, Subject, VOLUME_BLOCKS, VOLUME_BYTES, bytes_of, copy_on,
    mib,
};

pub(crate) const BLOCKS: Measure = Higher("blocks a side");
pub(crate) const HOLD: Measure = Lower("at the switch");
pub(crate) const MOVED: Measure = Lower("moved, MiB");

const SAMPLE: u32 = 4096;
/// Of steady load before the link returns, and again before the switch is set off.
const LEAD_IN: Duration = Duration::from_secs(2);
/// The checkpoint files reserve this for each slot, hole or not.
const DISK_BYTES_PER_SLOT: u64 = 48;
/// Places of [`scatter`], beyond the split's. Each is written once, so no write can hide a loss.
const TINY_SPLIT: [Range<u64>; 2] = [300_000_000..300_001_000, 300_001_000..300_002_000];
const LOADS: [Range<u64>; 2] = [400_000_000..700_000_000, 700_000_000..1_000_000_000];
pub(super) const RESOLVE: [&str; 5] = ["--merge", "--winner", "a", "--keep-clients", "--yes"];
/// In the daemon's log.
const SWITCHED: &str = "the replica is now the volume";

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub(crate) enum Case {
    /// Only a wrote, and b switches by itself once its replica is whole
    Switch,
    /// Both wrote, and a wins
    Resolve,
    /// Both wrote, and a wins only the 1% of blocks that overlap
    Merge,
}

impl Case {
    pub(crate) fn name(self) -> &'static str {
        ["switch", "resolve", "merge"][self as usize]
    }

    fn writers(self) -> &'static [Side] {
        if self == Case::Switch { &[Side::A] } else { &Side::BOTH }
    }
}

#[derive(clap::Args, Clone, Debug)]
pub(crate) struct Args {
    /// Blocks that each writing side has changed
    #[arg(long, default_value_t = FULL_SPLIT_BLOCKS)]
    #[arg(value_parser = clap::value_parser!(u64).range(1..=1 << 27))]
    pub blocks: u64,
    /// Write and fetch them all for real, which stores each block twice
    #[arg(long)]
    pub real: bool,
    /// Writes a second, half of them through each node
    #[arg(long, default_value_t = DEPOT_RATE)]
    pub rate: u32,
    /// Seconds of load after the switch, while the nodes sweep their maps
    #[arg(long, default_value = "20", value_parser = seconds)]
    pub after: Duration,
    #[arg(long, value_enum, value_delimiter = ',', default_value = "switch,resolve,merge")]
    pub cases: Vec<Case>,
}

/// What the two sides wrote before the measurement, as places of [`scatter`].
struct Split {
    case: Case,
    is_real: bool,
    /// By side. They overlap by 1%.
    places: [Range<u64>; 2],
    tags: [Tag; 2],
    /// What a synthetic split overwrote. A real one falls on zeros.
    older: Tag,
}

#[expect(clippy::cast_possible_truncation, reason = "a volume has fewer than 2^32 blocks")]
fn block_at(place: u64) -> u32 {
    scatter(place, VOLUME_BLOCKS) as u32
}

impl Split {
    fn new(case: Case, args: &Args) -> Split {
        let second = args.blocks - args.blocks / 100;
        let of_b = if case == Case::Switch { 0..0 } else { second..second + args.blocks };
        Split {
            case,
            is_real: args.real,
            places: [0..args.blocks, of_b],
            tags: [Tag::fresh(), Tag::fresh()],
            older: if args.real { Tag::ZEROS } else { Tag::fresh() },
        }
    }

    fn all(&self) -> Range<u64> {
        0..self.places[0].end.max(self.places[1].end)
    }

    /// What only one side overwrote, so that a node with a replica still holds the older data.
    fn overwritten(&self) -> [Range<u64>; 2] {
        let [a, b] = self.places.clone();
        if b.is_empty() { [a, b] } else { [a.start..b.start, a.end..b.end] }
    }

    /// On a node with a replica.
    fn slots(&self) -> u64 {
        let older = self.overwritten().into_iter().filter(|_| !self.is_real);
        older.chain(self.places.clone()).map(|places| places.end - places.start).sum()
    }

    /// The blocks that hold data, in a version that has these sides' writes. The first side wins.
    fn contents(&self, sides: &[Side]) -> Vec<(u64, Tag)> {
        let tag_at = |place| {
            let writer = sides.iter().find(|side| self.places[side.index()].contains(&place));
            writer.map_or(self.older, |side| self.tags[side.index()])
        };
        let has_data = |place: &u64| self.is_real || block_at(*place).is_multiple_of(SAMPLE);
        self.all().filter(has_data).map(|place| (block_at(place).into(), tag_at(place))).collect()
    }

    /// Leaves both nodes running, and separated.
    fn make(&self, depot: &Depot) -> Result<()> {
        let pair = &depot.pair;
        pair.separate();
        let written = if self.is_real { &self.places } else { &TINY_SPLIT };
        on_both(|side| match self.case.writers().contains(&side) {
            true => self.write(depot, side, &written[side.index()]),
            false => Ok(()),
        })?;
        if self.case == Case::Switch {
            meet_but_do_not_switch(depot);
        } else {
            pair.link().heal();
            depot.reach_whole_replicas(None);
        }
        pair.separate();
        if self.is_real {
            return Ok(());
        }
        forged::forge(depot, |side, store| self.forgery(side, store))?;
        let slots = pair.b.count("used_bytes") / bytes_of(1);
        ensure!(slots >= self.slots(), "b uses only {slots} of {} slots", self.slots());
        Ok(())
    }

    fn write(&self, depot: &Depot, side: Side, places: &Range<u64>) -> Result<()> {
        let spec = Spec::in_flight(4, 128).pattern(Pattern::Scattered(places.clone()));
        let spec = spec.action(Action::WriteTagged(self.tags[side.index()]));
        spec.run_to_end(&Endpoint::volume_of(depot.pair.node(side))).map(drop)
    }

    fn forgery(&self, side: Side, store: &Stopped) -> Result<Forgery> {
        let (mut forgery, replica) = (Forgery::default(), store.others.first().copied());
        let older = self.overwritten().into_iter().filter(|_| replica.is_some());
        let mut runs = Vec::from_iter(older.map(|places| (None, places, self.older)));
        for &writer in self.case.writers() {
            let version =
                if writer == side { store.volume } else { replica.context("no replica")? };
            let (places, tag) = (self.places[writer.index()].clone(), self.tags[writer.index()]);
            runs.push((Some(version), places, tag));
        }
        for (owner, places, tag) in runs {
            let mut blocks = Vec::from_iter(places.map(block_at));
            blocks.sort_unstable();
            for &block in blocks.iter().filter(|it| it.is_multiple_of(SAMPLE)) {
                let mut data = vec![0; BLOCK_BYTES];
                Content::of_this_process().fill(tag, bytes_of(block.into()), &mut data);
                forgery.data.entry(block).or_default().insert(owner, data.into());
            }
            let blocks = BlockSet::from_iter(blocks);
            if let Some(version) = owner {
                forgery.marks.push((Set::Changed(version), blocks.clone()));
                forgery.own.push((version, blocks));
            } else {
                forgery.common.union_with(&blocks);
            }
        }
        Ok(forgery)
    }
}

/// Returns the link to a pair of which only a wrote, with the resync paused.
pub(super) fn meet_but_do_not_switch(depot: &Depot) {
    for node in depot.pair.nodes() {
        node.run("resync", &["--pause"]).ok();
    }
    depot.pair.link().heal();
    depot.pair.wait_for("resyncing");
}

/// When things happened, in this order.
struct Times {
    loaded: Duration,
    healed: Duration,
    met: Duration,
    /// The resync was resumed, or `resolve` was run.
    asked: Duration,
    level: Duration,
    ended: Duration,
}

pub(crate) fn run(args: &Args, subject: &Subject, report: &mut Report) -> Result<()> {
    for &case in &args.cases {
        let split = Split::new(case, args);
        let per_slot = if args.real { bytes_of(1) } else { DISK_BYTES_PER_SLOT };
        let writes = (args.after + 6 * LEAD_IN).as_secs() * u64::from(args.rate);
        let depot = subject.depot(VOLUME_BYTES, split.slots() * per_slot + bytes_of(writes))?;
        if depot.pair.a.status()["freshness"].is_null() {
            eprintln!("{} is from before nodes switched, so it is left out", subject.name);
            return Ok(());
        }
        split.make(&depot)?;
        eprintln!("{:4} s: {}: the split is made", now().as_secs(), case.name());
        measure(args, &split, &depot, subject, report).context(case.name())?;
    }
    Ok(())
}

fn measure(
    args: &Args,
    split: &Split,
    depot: &Depot,
    subject: &Subject,
    report: &mut Report,
) -> Result<()> {
    let (case, pair) = (split.case, &depot.pair);
    let start_load = |side: Side| {
        let spec = Spec::per_second(args.rate / 2).connections(2).remembered();
        let spec = spec.pattern(Pattern::Scattered(LOADS[side.index()].clone()));
        spec.start(&Endpoint::volume_of(pair.node(side)))
    };
    let splits = || pair.nodes().map(|node| node.count("separations_total"));
    let splits_before = splits();
    let mut loads: Vec<Load> =
        case.writers().iter().map(|side| start_load(*side)).collect::<Result<_>>()?;
    let loaded = now();
    sleep(LEAD_IN);
    let healed = now();
    if case == Case::Switch {
        meet_but_do_not_switch(depot);
        loads.push(start_load(Side::B)?);
    } else {
        pair.link().heal();
        pair.wait_for("diverged");
    }
    let met = now() + FOREWARNING;
    if case != Case::Switch {
        depot.reach_whole_replicas(loads.first());
    }
    sleep(LEAD_IN);

    let (moved, carried) = (depot.moved_bytes(), depot.link_bytes()?);
    let asked = now();
    let switched = set_off_and_watch(case, depot)?;
    depot.reach("connected", loads.first());
    let level = now();
    let carried = depot.link_bytes()? - carried;
    let moved = depot.moved_bytes() - moved;
    sleep(args.after);
    let times = Times { loaded, healed, met, asked, level, ended: now() };
    let records: Vec<Record> = loads.into_iter().map(Load::finish).collect::<Result<_>>()?;
    let peak_rss_mib = depot.peak_rss_mib();
    let checked = read_back(split, depot, &records, &times)?;

    let record = Record::merged(records);
    let hold = switched - FOREWARNING..level + FOREWARNING;
    let phases = [
        ("apart", times.loaded..times.healed),
        ("meeting", times.healed..times.met),
        ("preparing", times.met..hold.start),
        ("switch", hold.clone()),
        ("after", hold.end..times.ended),
    ];
    let title = format!("Latency of {} writes a second through a {}", args.rate, case.name());
    let file = subject.out.join(format!("switch-{}-{}.svg", subject.name, case.name()));
    std::fs::write(file, plot::latency_over_time(&title, &record, &phases))?;
    let sheet = &mut report.sheet(&subject.name, "switch, by phase");
    for (name, window) in &phases {
        phase(&format!("{}: {name}", case.name()), window.clone(), &record, sheet);
    }

    let (sheet, row) = (&mut report.sheet(&subject.name, "longest wait, ms"), case.name());
    for (name, window) in phases {
        match name {
            "switch" => sheet.put(row, HOLD, record.longest_wait(window).as_secs_f64() * 1e3),
            _ => sheet.put(row, Lower(name), record.latency(window).max / 1e3),
        }
    }
    let sheet = &mut report.sheet(&subject.name, "its cost");
    let mirrored = bytes_of(record.latency(asked..level).count as u64);
    sheet.put(row, BLOCKS, args.blocks as f64);
    sheet.put(row, Lower("asked to level, s"), (level - asked).as_secs_f64());
    sheet.put(row, MOVED, mib(moved));
    sheet.put(row, Lower("link less writes, MiB"), mib(carried) - mib(mirrored));
    sheet.put(row, Lower("peak RSS, MiB"), peak_rss_mib);
    sheet.put(row, Higher("read back right"), checked as f64);
    ensure!(splits() == splits_before, "the pair split on the way");
    Ok(())
}

/// Returns when the first switch was logged. Asking for the status would disturb the nodes.
fn set_off_and_watch(case: Case, depot: &Depot) -> Result<Duration> {
    let switches = || {
        let in_log = |node: &Node| node.log().matches(SWITCHED).count();
        depot.pair.nodes().into_iter().map(in_log).sum::<usize>()
    };
    let before = switches();
    thread::scope(|scope| {
        let command = scope.spawn(|| match case {
            Case::Switch => depot.pair.a.run("resync", &["--resume"]),
            Case::Resolve => depot.pair.a.run("resolve", &RESOLVE[1..]),
            Case::Merge => depot.pair.a.run("resolve", &RESOLVE),
        });
        let has_ended = || case != Case::Switch && command.is_finished();
        twinvol_rig::within(LONG, || switches() > before || has_ended());
        let switched = now();
        join(command).ok();
        ensure!(switches() > before, "no node logged a switch");
        Ok(switched)
    })
}

/// Reads the volume and the copy on both nodes, and returns the number of blocks.
fn read_back(split: &Split, depot: &Depot, records: &[Record], times: &Times) -> Result<usize> {
    let (of_a, of_b) = (&records[0], &records[1]);
    let kept = if split.case == Case::Merge { &Side::BOTH[..] } else { &[Side::A] };
    let mut volume = split.contents(kept);
    volume.extend(of_a.contents());
    let mut copy = Vec::new();
    if split.case != Case::Switch {
        copy = split.contents(&[Side::B]);
    }
    // The loser's client stays. Each of its writes belongs on one side of the switch, and for
    // those near it the first node's volume says which.
    let mut client = Endpoint::volume_of(&depot.pair.a).connect()?;
    for (&block, write) in of_b.ledger.acknowledged() {
        let is_in_volume = split.case != Case::Resolve
            || write.sent > times.level
            || (write.answered > times.asked && client.read(bytes_of(block), 4096)? != [0; 4096]);
        volume.push((block, if is_in_volume { write.tag } else { Tag::ZEROS }));
        if split.case == Case::Resolve {
            copy.push((block, if is_in_volume { Tag::ZEROS } else { write.tag }));
        }
    }
    let mut checked = 0;
    for node in depot.pair.nodes() {
        let (name, endpoint) = (&node.settings.name, Endpoint::volume_of(node));
        checked += check(&format!("{name}'s volume"), &endpoint, volume.iter().copied())?;
        if !copy.is_empty() {
            checked +=
                check(&format!("the copy on {name}"), &copy_on(node)?, copy.iter().copied())?;
        }
    }
    Ok(checked)
}
