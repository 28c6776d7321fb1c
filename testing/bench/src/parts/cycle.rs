//! The main job under one unbroken open-loop load: connected, cut, separated, resync, divergence,
//! the fetch of both replicas, resolve, and a peer that dies. Then two resyncs with no load,
//! the second with a crash.

use std::ops::Range;
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, Result};
use twinvol_rig::{Node, Pair, Side};

use super::{Through, Traffic, seconds};
use crate::load::{
    Action, DATABASE_BLOCKS, Endpoint, Load, Pattern, Record, Spec, Tag, check, now, scatter,
};
use crate::report::Measure::{self, Higher, Lower};
use crate::report::{Report, Sheet};
use crate::setup::{
    DEPOT_RATE, Depot, FOREWARNING, Meter, Subject, VOLUME_BLOCKS, VOLUME_BYTES, bytes_of, copy_on,
    disk_usage, mib,
};
use crate::{lived_in, plot};

pub(crate) const CONNECTED: &str = "connected";
const CUT: &str = "cut";
pub(crate) const SEPARATED: &str = "separated";
const RECONNECT: &str = "reconnect";
pub(crate) const RESYNC: &str = "resync";
pub(crate) const LEVEL: &str = "level";
const SECOND_CUT: &str = "second cut";
pub(crate) const BOTH_WRITE: &str = "both write";
pub(crate) const FETCH: &str = "fetch replicas";
pub(crate) const DIVERGED: &str = "diverged";
const RESOLVE: &str = "resolve";
pub(crate) const COPY_HELD: &str = "copy held";
const PEER_KILLED: &str = "peer killed";
const PEER_BACK: &str = "peer back";

pub(crate) const IDLE_RSS: Measure = Lower("idle fresh node, RSS MiB");
pub(crate) const IDLE_DISK: Measure = Lower("idle fresh node, disk MiB");
pub(crate) const CUT_STALL: Measure = Lower("stall at a silent cut, ms");
pub(crate) const KILL_STALL: Measure = Lower("stall when the peer is killed, ms");
pub(crate) const RECONNECT_STALL: Measure = Lower("stall at reconnect, ms");
pub(crate) const RESOLVE_STALL: Measure = Lower("stall at resolve, ms");
pub(crate) const RESOLVE_MOVED: Measure = Lower("data moved by resolve, MiB");
pub(crate) const LEVEL_SHARE: Measure = Lower("time to level / length of split");
pub(crate) const RESYNC_RATIO: Measure = Lower("resync bytes / bytes changed");
pub(crate) const CRASH_EXTRA: Measure = Lower("extra resync after a crash, MiB");
pub(crate) const RESUME_EXTRA: Measure = Lower("extra resync after a crash halfway, MiB");
pub(crate) const IDLE_RESYNC: Measure = Higher("idle resync, MiB/s");
pub(crate) const FALSE_SPLITS: Measure = Lower("false splits beside a resync");
pub(crate) const DIVERGED_SPLITS: Measure = Lower("false splits in a divergence");

/// How long after a node has noticed a fault its backlog still counts towards the fault.
const AFTERMATH: Duration = Duration::from_millis(500);
const SENT: &str = "resync_bytes_sent_total";

#[derive(clap::Args, Clone, Debug)]
pub(crate) struct Args {
    /// Writes a second
    #[arg(long, default_value_t = DEPOT_RATE)]
    pub rate: u32,
    #[arg(long, value_enum, default_value = "a")]
    pub through: Through,
    #[arg(long, value_enum, default_value = "uniform")]
    pub traffic: Traffic,
    /// Seconds in each steady phase
    #[arg(long, default_value = "4", value_parser = seconds)]
    pub phase: Duration,
    /// Seconds that the first split lasts
    #[arg(long, default_value = "12", value_parser = seconds)]
    pub split: Duration,
    /// Blocks for the resyncs without load; 0 skips it
    #[arg(long, default_value_t = 250_000)]
    pub idle_blocks: u64,
    /// Only connected, separated, the resync and level
    #[arg(long, conflicts_with = "idle_blocks")]
    pub short: bool,
}

impl Args {
    fn variant(&self) -> String {
        format!("{} through {}", self.traffic.name(), self.through.side().name())
    }

    pub(crate) fn table(&self) -> String {
        format!("cycle, {}", self.variant())
    }
}

/// The row of a database's commits or reads.
pub(crate) fn row_apart(phase: &str, kind: &str) -> String {
    format!("{phase}, {kind}")
}

/// The phases so far, each with the pair's counters at its start.
struct Phases<'a> {
    pair: &'a Pair,
    writer: Side,
    starts: Vec<(&'static str, Meter)>,
    /// From the return of the link or the peer until the nodes had met.
    meetings: Vec<Range<Duration>>,
}

impl Phases<'_> {
    fn begin(&mut self, name: &'static str) -> Duration {
        let meter = Meter::read(self.pair, self.writer);
        self.starts.push((name, meter));
        meter.at
    }

    fn windows(&self) -> Vec<(&'static str, Range<Duration>)> {
        self.starts.windows(2).map(|two| (two[0].0, two[0].1.at..two[1].1.at)).collect()
    }

    fn report(&self, record: &Record, sheet: &mut Sheet) {
        for two in self.starts.windows(2) {
            let ((name, start), (_, end)) = (&two[0], &two[1]);
            let latency = record.latency(start.at..end.at);
            if latency.count > 0 {
                sheet.put(name, Lower("seconds"), (end.at - start.at).as_secs_f64());
                sheet.latency(name, latency);
                end.report_since(start, name, sheet);
            }
        }
        for (kind, timings) in record.apart() {
            for (name, window) in self.windows() {
                let latency = timings.latency(window);
                if latency.count > 0 {
                    sheet.latency(&row_apart(name, kind), latency);
                }
            }
        }
        let faults: [(_, &[&str]); 3] = [
            (CUT_STALL, &[CUT, SECOND_CUT]),
            (KILL_STALL, &[PEER_KILLED]),
            (RESOLVE_STALL, &[RESOLVE]),
        ];
        for (stall, names) in faults {
            let windows = self.windows().into_iter().filter(|(name, _)| names.contains(name));
            if let Some(longest) = windows.map(|(_, at)| record.latency(at).max).reduce(f64::max) {
                sheet.key(stall, longest.max(0.0) / 1e3);
            }
        }
        let held =
            self.meetings.iter().map(|at| record.latency(at.start..at.end + FOREWARNING).max);
        sheet.key(RECONNECT_STALL, held.fold(0.0, f64::max) / 1e3);
    }
}

struct Cycle<'a> {
    args: &'a Args,
    depot: &'a Depot,
    writer: &'a Node,
    peer: &'a Node,
    spec: Spec,
    load: Load,
    phases: Phases<'a>,
}

/// What the losing side wrote, and when its cut began.
struct Divergence {
    cut_at: Duration,
    record: Record,
}

pub(crate) fn run(args: &Args, subject: &Subject, report: &mut Report) -> Result<()> {
    let side = args.through.side();
    let variant = args.variant();
    let sheet = &mut report.sheet(&subject.name, &args.table());
    let lasts = args.split + args.phase * 11 + Duration::from_secs(10);
    let new = subject.depot(VOLUME_BYTES, 0)?;
    sheet.key(IDLE_RSS, mib(new.pair.a.usage().rss_bytes));
    sheet.key(IDLE_DISK, mib(disk_usage(&new.pair.a.settings.dir)?));
    drop(new);
    let mut data_bytes = bytes_of(lasts.as_secs() * u64::from(args.rate));
    if subject.volume.fresh && matches!(args.traffic, Traffic::Database) {
        // A volume, a replica, a base and the log.
        data_bytes = data_bytes.min(bytes_of(4 * DATABASE_BLOCKS));
    }
    let depot = lived_in::level(subject, VOLUME_BYTES, data_bytes)?;
    let (writer, peer) = (depot.pair.node(side), depot.pair.node(side.other()));

    let spec = depot.fit(args.traffic.per_second(args.rate)?).remembered();
    let mut phases =
        Phases { pair: &depot.pair, writer: side, starts: Vec::new(), meetings: Vec::new() };
    phases.begin(CONNECTED);
    let load = spec.start(&Endpoint::volume_of(writer))?;
    let mut cycle = Cycle { args, depot: &depot, writer, peer, spec, load, phases };
    sleep(args.phase * 2);
    cycle.one_side_writes(sheet);
    let divergence = (!args.short).then(|| cycle.both_sides_write(sheet)).transpose()?;
    sheet.key(Lower("peak RSS, MiB"), depot.peak_rss_mib());
    if !args.short {
        cycle.peer_dies(sheet);
    }
    cycle.phases.begin("end");
    let record = cycle.load.finish()?;

    cycle.phases.report(&record, sheet);
    depot.explain(side, &cycle.phases.windows(), &record, sheet)?;
    let title = format!("Latency of {} durable writes a second, {variant}", args.rate);
    let file =
        subject.out.join(format!("cycle-{}-{}.svg", subject.name, variant.replace(' ', "-")));
    std::fs::write(&file, plot::latency_over_time(&title, &record, &cycle.phases.windows()))
        .with_context(|| format!("cannot write {}", file.display()))?;
    eprintln!("plot: {}", file.display());
    let checked = match &divergence {
        Some(divergence) => verify(&depot, &record, divergence)?,
        None => check_volumes(&depot, record.contents())?,
    };
    sheet.key(Higher("blocks read back and right"), checked as f64);
    if record.reads.count() > 0 {
        sheet.key(Higher("reads under load, all right"), record.reads.count() as f64);
    }

    drop(depot);
    if args.idle_blocks > 0 && !args.short {
        idle_resync(args, subject, sheet)?;
    }
    Ok(())
}

impl Cycle<'_> {
    fn cut(&mut self, name: &'static str) -> Duration {
        self.phases.begin(name);
        sleep(FOREWARNING);
        let cut_at = now();
        self.depot.pair.separate();
        sleep(AFTERMATH);
        cut_at
    }

    fn one_side_writes(&mut self, sheet: &mut Sheet) {
        let cut_at = self.cut(CUT);
        self.phases.begin(SEPARATED);
        sleep((cut_at + self.args.split).saturating_sub(now()));

        let (sent, separations) = (self.writer.count(SENT), self.separations());
        let healed_at = self.phases.begin(RECONNECT);
        let changed = self.meet(|| self.depot.pair.link().heal());
        self.phases.begin(RESYNC);
        self.depot.reach("connected", Some(&self.load));
        let to_level = self.phases.begin(LEVEL) - healed_at;
        sheet.key(Lower("time to level, s"), to_level.as_secs_f64());
        sheet.key(LEVEL_SHARE, to_level.div_duration_f64(healed_at - cut_at));
        sheet.key(RESYNC_RATIO, mib(self.writer.count(SENT) - sent) / mib(bytes_of(changed)));
        sleep(self.args.phase);
        sheet.key(FALSE_SPLITS, (self.separations() - separations) as f64);
    }

    fn both_sides_write(&mut self, sheet: &mut Sheet) -> Result<Divergence> {
        let cut_at = self.cut(SECOND_CUT);
        self.phases.begin(BOTH_WRITE);
        let rival = self.spec.start(&Endpoint::volume_of(self.peer))?;
        sleep(self.args.phase);
        let separations = self.separations();
        self.phases.begin(FETCH);
        self.meet(|| self.depot.pair.link().heal());
        self.depot.reach_whole_replicas(Some(&self.load));
        self.phases.begin(DIVERGED);
        sleep(self.args.phase);
        let record = rival.finish()?;
        sheet.key(DIVERGED_SPLITS, (self.separations() - separations) as f64);

        let moved = self.depot.moved_bytes();
        let asked_at = self.phases.begin(RESOLVE);
        self.depot.resolve(self.args.through.side());
        self.depot.reach("connected", Some(&self.load));
        let to_level = self.phases.begin(COPY_HELD) - asked_at;
        sheet.key(Lower("resolve to level, s"), to_level.as_secs_f64());
        sheet.key(RESOLVE_MOVED, mib(self.depot.moved_bytes() - moved));
        sleep(self.args.phase);
        Ok(Divergence { cut_at, record })
    }

    fn peer_dies(&mut self, sheet: &mut Sheet) {
        let sent = self.writer.count(SENT);
        self.phases.begin(PEER_KILLED);
        sleep(FOREWARNING);
        self.peer.kill();
        self.writer.wait_for("separated");
        sleep(AFTERMATH * 3);
        self.phases.begin(PEER_BACK);
        let changed = self.meet(|| self.peer.spawn());
        self.depot.reach("connected", Some(&self.load));
        sleep(AFTERMATH);
        sheet.key(CRASH_EXTRA, mib(self.writer.count(SENT) - sent) - mib(bytes_of(changed)));
    }

    /// Returns the blocks that the writer had changed when last seen separated: up to one poll's
    /// worth too few, which counts against the resync.
    fn meet(&mut self, reunite: impl FnOnce()) -> u64 {
        let changed = std::cell::Cell::new(self.writer.count("changed_blocks"));
        let began = now();
        reunite();
        self.writer.wait_until("the nodes meet", twinvol_rig::PATIENCE, |status| {
            changed.set(changed.get().max(status["changed_blocks"].as_u64().unwrap_or(0)));
            status["state"] != "separated"
        });
        self.phases.meetings.push(began..now());
        changed.get()
    }

    fn separations(&self) -> u64 {
        self.writer.count("separations_total")
    }
}

/// On each node: the volume is the winner's and holds nothing of the loser's; the copy holds all
/// of the loser's, on top of what the two shared before the cut.
fn verify(depot: &Depot, winner: &Record, loser: &Divergence) -> Result<usize> {
    let only_losers = loser.record.contents().filter(|(block, _)| !winner.has_written(*block));
    let volume = winner.contents().chain(only_losers.map(|(block, _)| (block, Tag::ZEROS)));
    let shared = winner.ledger.acknowledged().iter().filter(|(block, written)| {
        written.answered < loser.cut_at && !loser.record.has_written(**block)
    });
    let copy = loser.record.contents().chain(shared.map(|(block, write)| (*block, write.tag)));
    let mut checked = check_volumes(depot, volume)?;
    for node in depot.pair.nodes() {
        let name = &node.settings.name;
        checked += check(&format!("the copy on {name}"), &copy_on(node)?, copy.clone())?;
    }
    Ok(checked)
}

fn check_volumes(
    depot: &Depot,
    expected: impl Iterator<Item = (u64, Tag)> + Clone + Send,
) -> Result<usize> {
    let check_on = |node: &Node| {
        let what = format!("{}'s volume", node.settings.name);
        check(&what, &Endpoint::volume_of(node), expected.clone())
    };
    depot.pair.nodes().into_iter().map(check_on).sum()
}

fn idle_resync(args: &Args, subject: &Subject, sheet: &mut Sheet) -> Result<()> {
    let (side, blocks, tag) = (args.through.side(), args.idle_blocks, Tag::fresh());
    let depot = subject.depot(VOLUME_BYTES, bytes_of(2 * blocks))?;
    let (source, target) = (depot.pair.node(side), depot.pair.node(side.other()));
    let split_and_meet = |places| {
        depot.pair.separate();
        let fill = Spec::saturating().pattern(Pattern::Scattered(places));
        fill.action(Action::WriteTagged(tag)).run_to_end(&Endpoint::volume_of(source))?;
        depot.pair.link().heal();
        source.wait_until("the nodes meet", twinvol_rig::PATIENCE, |s| s["state"] != "separated");
        anyhow::Ok(now())
    };

    let met_at = split_and_meet(0..blocks)?;
    depot.reach("connected", None);
    sheet.key(IDLE_RESYNC, mib(bytes_of(blocks)) / (now() - met_at).as_secs_f64());

    let sent = source.count(SENT);
    split_and_meet(blocks..2 * blocks)?;
    if depot.reach_halfway(side.other(), blocks) > 0 {
        target.kill();
        target.start();
        depot.reach("connected", None);
        sheet.key(RESUME_EXTRA, mib(source.count(SENT) - sent) - mib(bytes_of(blocks)));
    }
    let expected = (0..2 * blocks).map(|index| (scatter(index, VOLUME_BLOCKS), tag));
    check("the idle resyncs' target", &Endpoint::volume_of(target), expected).map(drop)
}
