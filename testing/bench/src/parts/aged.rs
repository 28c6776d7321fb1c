//! A volume that is really filled and then overwritten twice at random, and so is small. Nothing is
//! forged, so this measures any binary.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Result;
use clap::ValueEnum;
use twinvol_rig::{Node, Side};

use super::lived_in::Loads;
use crate::load::{Action, BLOCK_BYTES, Endpoint, Pattern, Spec, now};
use crate::report::Measure::{self, Higher, Lower};
use crate::report::{P99, RATE, Report, Sheet};
use crate::setup::{Depot, LONG, Subject, disk_usage, mib, scratch};
use crate::yardsticks::{Server, fio, prewrite};

pub(crate) const SHARE_OF_FIO: Measure = Higher("ageing 4 KiB writes / fio");
pub(crate) const AGED_READS: Measure = Higher("sequential reads, aged / fresh");
pub(crate) const RELEASED_READS: Measure = Higher("sequential reads, after a release / fresh");
pub(crate) const TRIM_SECONDS: Measure = Lower("from a trim until its space is back, s");

const MIB: usize = 1 << 20;
/// For each row of reads.
const LIMIT: Duration = Duration::from_secs(2);
/// A node that has written nothing for so long has no more to do.
const QUIET: Duration = Duration::from_secs(12);

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub(crate) enum Case {
    /// fio and qemu-nbd
    Yardsticks,
    /// Those of `--loads`
    Loads,
    /// Reads, fresh and aged, and writes of 1 MiB
    Reads,
    /// Reads with a copy that differs in a third of the blocks, and after its release
    Release,
    /// A trim of everything
    Trim,
}

#[derive(clap::Args, Clone, Debug)]
pub(crate) struct Args {
    /// The volume's size
    #[arg(long, default_value_t = 2064)]
    pub mib: u64,
    #[arg(long, value_enum, value_delimiter = ',', default_values_t = Case::value_variants().to_vec())]
    pub cases: Vec<Case>,
    #[command(flatten)]
    pub loads: Loads,
    /// An older twinvol, which ages the volume. The one that is measured then converts it
    #[arg(long, value_name = "PATH")]
    pub aged_by: Option<PathBuf>,
}

fn streaming() -> Spec {
    Spec::in_flight(1, 8).request_bytes(MIB).pattern(Pattern::Sequential)
}

fn measure(
    row: &str,
    spec: &Spec,
    endpoint: &Endpoint,
    limit: Duration,
    sheet: &mut Sheet,
) -> Result<f64> {
    let record = spec.run_for(endpoint, limit)?;
    sheet.put(row, RATE, record.per_second());
    sheet.put(row, Higher("MiB/s"), record.per_second() * mib(spec.bytes_each()));
    sheet.put(row, P99, record.overall().p99);
    Ok(record.per_second())
}

/// The best of three, since one pass takes only a second.
fn read_through(name: &str, endpoint: &Endpoint, sheet: &mut Sheet) -> Result<f64> {
    let pass =
        || streaming().action(Action::Read).run_for(endpoint, LIMIT).map(|it| it.per_second());
    let rate = pass()?.max(pass()?).max(pass()?);
    sheet.put(&format!("{name}: 1 MiB sequential reads"), Higher("MiB/s"), rate);
    Ok(rate)
}

fn random_reads(name: &str, endpoint: &Endpoint, sheet: &mut Sheet) -> Result<()> {
    for (row, spec) in [("4x32", Spec::saturating()), ("one", Spec::in_flight(1, 1))] {
        let row = format!("{name}: 4 KiB random reads, {row}");
        measure(&row, &spec.action(Action::Read), endpoint, LIMIT / 2, sheet)?;
    }
    Ok(())
}

pub(crate) fn run(args: &Args, subject: &Subject, report: &mut Report) -> Result<()> {
    let (subject, size_bytes) = (&subject.with_a_disk_each(), args.mib << 20);
    let (sheet, has) =
        (&mut report.sheet(&subject.name, "aged"), |case| args.cases.contains(&case));
    let binary =
        args.aged_by.as_ref().map_or(Ok(subject.binary.clone()), |it| it.canonicalize())?;
    let mut depot = Subject { binary, ..subject.clone() }.depot(size_bytes, 2 * size_bytes)?;
    let endpoint = Endpoint::volume_of(&depot.pair.a);

    measure("fresh: 1 MiB sequential writes", &streaming(), &endpoint, LONG, sheet)?;
    let mut fresh = f64::NAN;
    if has(Case::Reads) || has(Case::Release) {
        depot.rest(QUIET / 4);
        fresh = read_through("fresh", &endpoint, sheet)?;
        random_reads("fresh", &endpoint, sheet)?;
    }
    let twice = Spec::saturating().at_most(2 * size_bytes / BLOCK_BYTES as u64);
    let rate = measure("ageing: 4 KiB random writes, 4x32", &twice, &endpoint, LONG, sheet)?;
    if args.aged_by.is_some() {
        depot.pair.nodes().into_iter().for_each(Node::stop);
        depot.pair.a.settings.binary.clone_from(&subject.binary);
        depot.pair.b.settings.binary.clone_from(&subject.binary);
        depot.pair.start();
    }
    depot.reach("connected", None);
    if has(Case::Loads) {
        args.loads.run("aged", &depot, subject, sheet)?;
    }
    if has(Case::Reads) {
        read_through("aged, at once", &endpoint, sheet)?;
        sheet.key(Lower("from then until it rests, s"), depot.rest(QUIET).as_secs_f64());
        let aged = read_through("aged", &endpoint, sheet)?;
        sheet.key(AGED_READS, aged / fresh);
        random_reads("aged", &endpoint, sheet)?;
        measure("aged: 1 MiB sequential writes", &streaming(), &endpoint, LONG, sheet)?;
    }
    if has(Case::Release) {
        let released = release(size_bytes, &depot, sheet)?;
        sheet.key(RELEASED_READS, released / fresh);
    }
    if has(Case::Trim) {
        trim(size_bytes, &depot.pair.a, sheet)?;
    }
    drop(depot);
    if has(Case::Yardsticks) {
        let dir = scratch(&subject.dirs[0], size_bytes)?;
        prewrite(&dir.path().join("flat"), size_bytes);
        let floor = fio(&dir.path().join("flat"), 32, LIMIT)?.0;
        sheet.key(Higher("fio, writes/s"), floor);
        sheet.key(SHARE_OF_FIO, rate / floor);
    }
    Ok(())
}

/// Node a loses, so its copy has the homes of all that b wrote.
fn release(size_bytes: u64, depot: &Depot, sheet: &mut Sheet) -> Result<f64> {
    let (pair, endpoint) = (&depot.pair, Endpoint::volume_of(&depot.pair.a));
    pair.separate();
    endpoint.connect()?.write(MIB as u64, &[1; BLOCK_BYTES])?;
    let some = Spec::saturating().at_most(size_bytes / BLOCK_BYTES as u64 * 2 / 5);
    some.run_to_end(&Endpoint::volume_of(&pair.b))?;
    pair.link().heal();
    depot.reach_whole_replicas(None);
    depot.resolve(Side::B);
    depot.reach("connected", None);
    depot.rest(QUIET / 4);
    read_through("with a copy", &endpoint, sheet)?;
    for copy in pair.a.copies() {
        pair.a.run("release", &[copy["id"].as_str().unwrap_or_default(), "--yes"]).ok();
    }
    sheet.key(Lower("from a release until it rests, s"), depot.rest(QUIET).as_secs_f64());
    read_through("after its release", &endpoint, sheet)
}

fn trim(size_bytes: u64, node: &Node, sheet: &mut Sheet) -> Result<()> {
    /// An empty volume keeps some slots ready.
    const KEPT_BYTES: u64 = 32 << 20;
    const WATCHED: Duration = Duration::from_secs(61);
    let mut client = Endpoint::volume_of(node).connect()?;
    (0..size_bytes).step_by(MIB).try_for_each(|offset| client.trim(offset, 1 << 20))?;
    let (began, slots) = (now(), node.settings.dir.join("data/blocks"));
    twinvol_rig::within(WATCHED, || {
        slots.metadata().is_ok_and(|it| it.blocks() * 512 < KEPT_BYTES)
    });
    sheet.key(TRIM_SECONDS, (now() - began).as_secs_f64());
    sheet.key(Lower("the node's files then, MiB"), mib(disk_usage(&node.settings.dir)?));
    Ok(())
}

/// One copy only, in a flat pre-written file, which overwriting does not age.
pub(crate) fn run_qemu(args: &Args, dir: &Path, report: &mut Report) -> Result<()> {
    if !args.cases.contains(&Case::Yardsticks) {
        return Ok(());
    }
    let sheet = &mut report.sheet("", "a flat file, one copy");
    let dir = scratch(dir, args.mib << 20)?;
    let server = Server::qemu_nbd(dir.path(), args.mib << 20)?;
    let (endpoint, limit) = (&server.endpoint, LIMIT);
    measure("qemu-nbd: 1 MiB sequential writes", &streaming(), endpoint, limit, sheet)?;
    measure("qemu-nbd: 4 KiB random writes, 4x32", &Spec::saturating(), endpoint, limit, sheet)?;
    read_through("qemu-nbd", endpoint, sheet)?;
    random_reads("qemu-nbd", endpoint, sheet)
}
