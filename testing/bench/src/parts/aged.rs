//! A store that was filled and then overwritten twice at random, so that its free space and each
//! run of neighbouring blocks are scattered. The volume is small so that it can be filled.

use std::path::Path;
use std::time::Duration;

use anyhow::Result;

use super::{Through, seconds};
use crate::load::{Action, BLOCK_BYTES, Endpoint, Pattern, Spec, check};
use crate::report::Measure::{self, Higher, Lower};
use crate::report::{P99, RATE, Report, Sheet};
use crate::setup::{DEPOT_RATE, Meter, Subject, disk_usage, mib, scratch};
use crate::yardsticks::{Server, fio_beside_twin, prewrite};

pub(crate) const SHARE_OF_FIO: Measure = Higher("aged 4 KiB writes / fio beside its twin");

const MIB: usize = 1 << 20;

#[derive(clap::Args, Clone, Debug)]
pub(crate) struct Args {
    /// The volume's size
    #[arg(long, default_value_t = 2048)]
    pub mib: u64,
    #[arg(long, value_enum, default_value = "a")]
    pub through: Through,
    /// Seconds for each row
    #[arg(long, default_value = "2", value_parser = seconds)]
    pub seconds: Duration,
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

fn reads(name: &str, endpoint: &Endpoint, limit: Duration, sheet: &mut Sheet) -> Result<()> {
    for (row, spec) in [
        ("4 KiB random reads, 4x32", Spec::saturating()),
        ("4 KiB random reads, one", Spec::in_flight(1, 1)),
        ("1 MiB sequential reads", streaming()),
    ] {
        measure(&format!("{name}: {row}"), &spec.action(Action::Read), endpoint, limit, sheet)?;
    }
    Ok(())
}

pub(crate) fn run(args: &Args, subject: &Subject, report: &mut Report) -> Result<()> {
    let sheet = &mut report.sheet(&subject.name, "aged");
    let (size_bytes, side) = (args.mib << 20, args.through.side());
    let floor = {
        let dir = scratch(&subject.dirs[0], 2 * size_bytes)?;
        let files = ["first", "second"].map(|name| dir.path().join(name));
        files.iter().for_each(|file| prewrite(file, size_bytes));
        fio_beside_twin(&files, args.seconds)?.0
    };
    let depot = subject.depot(size_bytes, size_bytes + size_bytes / 2)?;
    let node = depot.pair.node(side);
    let endpoint = Endpoint::volume_of(node);

    measure("fresh: 1 MiB sequential writes", &streaming(), &endpoint, Duration::MAX, sheet)?;
    reads("fresh", &endpoint, args.seconds, sheet)?;
    let twice = Spec::saturating().at_most(2 * size_bytes / BLOCK_BYTES as u64);
    measure("ageing: 4 KiB random writes, 4x32", &twice, &endpoint, Duration::MAX, sheet)?;

    let row = "aged: 4 KiB random writes, 4x32";
    let before = Meter::read(&depot.pair, side);
    let rate = measure(row, &Spec::saturating(), &endpoint, args.seconds, sheet)?;
    Meter::read(&depot.pair, side).report_since(&before, row, sheet);
    let row = "aged: 4 KiB random writes, 15000/s";
    let record = Spec::per_second(DEPOT_RATE).remembered().run_for(&endpoint, args.seconds)?;
    sheet.put(row, P99, record.overall().p99);
    check(row, &Endpoint::volume_of(depot.pair.node(side.other())), record.contents())?;
    reads("aged", &endpoint, args.seconds, sheet)?;
    measure("aged: 1 MiB sequential writes", &streaming(), &endpoint, args.seconds, sheet)?;

    sheet.key(
        Lower("disk used / volume size"),
        mib(disk_usage(&node.settings.dir)?) / mib(size_bytes),
    );
    sheet.key(Higher("fio beside its twin, writes/s"), floor);
    sheet.key(SHARE_OF_FIO, rate / floor);
    Ok(())
}

/// One copy only, in a flat pre-written file, which overwriting does not age.
pub(crate) fn run_qemu(args: &Args, dir: &Path, report: &mut Report) -> Result<()> {
    let sheet = &mut report.sheet("", "a flat file, one copy");
    let dir = scratch(dir, args.mib << 20)?;
    let server = Server::qemu_nbd(dir.path(), args.mib << 20)?;
    let (endpoint, limit) = (&server.endpoint, args.seconds);
    measure("qemu-nbd: 1 MiB sequential writes", &streaming(), endpoint, limit, sheet)?;
    measure("qemu-nbd: 4 KiB random writes, 4x32", &Spec::saturating(), endpoint, limit, sheet)?;
    reads("qemu-nbd", endpoint, limit, sheet)
}
