//! How fast a resync of real data goes: alone, beside a depot's peak, and beside clients that take all
//! they can get. Each is compared with what fio copies between the same two disks.

use std::ops::Range;
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::ValueEnum;
use twinvol_rig::Side;

use super::{phase, seconds};
use crate::load::{Action, Endpoint, Load, Pattern, Record, Spec, Tag, check, now, scatter};
use crate::report::Measure::{self, Higher, Lower};
use crate::report::{Report, Sheet};
use crate::setup::{
    DEPOT_RATE, Depot, LONG, Subject, VOLUME_BLOCKS, VOLUME_BYTES, bytes_of, mib, scratch,
};
use crate::yardsticks::{Copying, fio_copying, prewrite};

pub(crate) const OF_FIO: Measure = Higher("share of fio's");
pub(crate) const OF_SPLIT: Measure = Lower("time to level / split at 15000/s");
pub(crate) const OF_CONNECTED: Measure = Lower("p99 / connected");
const OF_MOVED: Measure = Lower("b wrote until level / moved");
const WRITTEN: &str = "disk_written_bytes_total";

const FILE_BYTES: u64 = 1 << 30;
const FILL_REQUEST_BYTES: usize = 256 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub(crate) enum Case {
    /// Scattered blocks, and no client
    Idle,
    /// The same beside 15,000 writes a second
    Loaded,
    /// The same beside clients that saturate the node
    Crowded,
    /// A new disk takes a whole volume, with no client
    Fill,
}

impl Case {
    pub(crate) fn name(self) -> &'static str {
        ["idle resync", "loaded resync", "crowded resync", "filling a disk"][self as usize]
    }

    fn yardstick(self) -> Copying {
        match self {
            Case::Idle | Case::Crowded => Copying::Scattered,
            Case::Loaded => Copying::ScatteredBeside(DEPOT_RATE),
            Case::Fill => Copying::InOrder,
        }
    }

    /// Its blocks lie beyond the split's, since writes that overtook the resync would shorten it.
    fn clients(self, blocks: u64) -> Option<Spec> {
        let spec = match self {
            Case::Idle | Case::Fill => return None,
            Case::Loaded => Spec::per_second(DEPOT_RATE),
            Case::Crowded => Spec::saturating(),
        };
        Some(spec.pattern(Pattern::WorkingSet(blocks..blocks + 50_000)).remembered())
    }
}

#[derive(clap::Args, Clone, Debug)]
pub(crate) struct Args {
    /// Blocks to move
    #[arg(long, default_value_t = 500_000)]
    #[arg(value_parser = clap::value_parser!(u64).range(10_000..=1 << 29))]
    pub blocks: u64,
    /// Seconds of each run of fio, of the connected load, and between the split's writes and the meeting
    #[arg(long, default_value = "3", value_parser = seconds)]
    pub phase: Duration,
    #[arg(long, value_enum, value_delimiter = ',', default_value = "idle,loaded,crowded,fill")]
    pub cases: Vec<Case>,
}

pub(crate) fn run(args: &Args, subject: &Subject, report: &mut Report) -> Result<()> {
    for &case in &args.cases {
        let fio = yardstick(case, args, subject)?;
        let sheet = &mut report.sheet(&subject.name, "resync");
        let (bytes, time) = match case {
            Case::Fill => fill(args, subject, sheet),
            _ => catch_up(case, args, subject, sheet),
        }
        .context(case.name())?;
        let rate = mib(bytes) / time.as_secs_f64();
        sheet.put(case.name(), Higher("MiB/s"), rate);
        sheet.put(case.name(), Higher("fio's"), fio);
        sheet.put(case.name(), OF_FIO, rate / fio);
    }
    Ok(())
}

fn yardstick(case: Case, args: &Args, subject: &Subject) -> Result<f64> {
    let dirs = [scratch(&subject.dirs[0], FILE_BYTES)?, scratch(&subject.dirs[1], FILE_BYTES)?];
    let [from, to] = dirs.each_ref().map(|dir| dir.path().join("file"));
    [&from, &to].into_iter().for_each(|file| prewrite(file, FILE_BYTES));
    fio_copying(case.yardstick(), &from, &to, args.phase)
}

/// From the first claim until the pair is level. It reads a's log, since asking would disturb the nodes.
fn time_resync(depot: &Depot, load: Option<&Load>, reunite: impl FnOnce()) -> Range<Duration> {
    let earlier = depot.pair.a.log().len();
    let logged = |words| {
        let is_there = || depot.pair.a.log()[earlier..].contains(words);
        twinvol_rig::within(LONG, || is_there() || load.is_some_and(Load::has_ended));
        now()
    };
    reunite();
    let window = logged(" to send")..logged("level with the other node");
    depot.reach("connected", load);
    window
}

/// Returns the bytes that moved, and how long that took.
fn fill(args: &Args, subject: &Subject, sheet: &mut Sheet) -> Result<(u64, Duration)> {
    let (bytes, tag) = (bytes_of(args.blocks).next_multiple_of(1 << 20), Tag::fresh());
    let mut depot = subject.depot(bytes, bytes)?;
    depot.pair.b.kill();
    let spec = Spec::in_flight(1, 16).pattern(Pattern::Sequential);
    let spec = spec.request_bytes(FILL_REQUEST_BYTES).action(Action::WriteTagged(tag));
    spec.run_to_end(&Endpoint::volume_of(&depot.pair.a))?;
    depot.pair.replace_disk(Side::B);
    sleep(args.phase);
    let window = time_resync(&depot, None, || depot.pair.b.spawn());
    sheet.put(Case::Fill.name(), OF_MOVED, depot.pair.b.count(WRITTEN) as f64 / bytes as f64);
    let expected = (0..bytes / bytes_of(1)).map(|block| (block, tag));
    check("the new disk", &Endpoint::volume_of(&depot.pair.b), expected)?;
    Ok((bytes, window.end - window.start))
}

/// The same for a split. The clients' latency is reported too.
fn catch_up(
    case: Case,
    args: &Args,
    subject: &Subject,
    sheet: &mut Sheet,
) -> Result<(u64, Duration)> {
    let (depot, tag) = (subject.depot(VOLUME_BYTES, bytes_of(args.blocks))?, Tag::fresh());
    let (endpoint, clients) = (Endpoint::volume_of(&depot.pair.a), case.clients(args.blocks));
    let connected = clients.as_ref().map(|it| it.run_for(&endpoint, args.phase)).transpose()?;
    depot.pair.separate();
    let split = Spec::in_flight(4, 128).pattern(Pattern::Scattered(0..args.blocks));
    split.action(Action::WriteTagged(tag)).run_to_end(&endpoint)?;
    let load = clients.map(|it| it.start(&endpoint)).transpose()?;
    sleep(args.phase);

    let (moved, splits) = (depot.moved_bytes(), depot.pair.a.count("separations_total"));
    let (written, healed_at) = (depot.pair.b.count(WRITTEN), now());
    let window = time_resync(&depot, load.as_ref(), || depot.pair.link().heal());
    let record = load.map(Load::finish).transpose()?;
    let (moved, row) = (depot.moved_bytes() - moved, case.name());
    sheet.put(row, OF_MOVED, (depot.pair.b.count(WRITTEN) - written) as f64 / moved as f64);
    if let Some((record, connected)) = record.as_ref().zip(connected) {
        let (latency, time) = (record.latency(window.clone()), window.end - window.start);
        phase(row, window.clone(), record, sheet);
        sheet.put(row, Higher("clients' writes/s"), latency.count as f64 / time.as_secs_f64());
        sheet.put(row, OF_CONNECTED, latency.p99 / connected.overall().p99);
        let split_seconds = moved as f64 / bytes_of(DEPOT_RATE.into()) as f64;
        sheet.put(row, OF_SPLIT, (window.end - healed_at).as_secs_f64() / split_seconds);
        let splits = depot.pair.a.count("separations_total") - splits;
        sheet.put(row, Lower("false splits"), splits as f64);
    }
    let written = Vec::from_iter(record.iter().flat_map(Record::contents));
    let expected = (0..args.blocks).map(|place| (scatter(place, VOLUME_BLOCKS), tag));
    check("b's volume", &Endpoint::volume_of(&depot.pair.b), expected.chain(written))?;
    Ok((moved, window.end - window.start))
}
