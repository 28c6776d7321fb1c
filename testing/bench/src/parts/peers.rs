//! The yardsticks: the bare disk, a server that stores nothing, and QEMU's mirror at its best.

use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use clap::ValueEnum;

use super::seconds;
use crate::load::{Spec, check};
use crate::report::Measure::{self, Higher, Lower};
use crate::report::{CPU, RATE, Report, Sheet};
use crate::setup::{DEPOT_RATE, VOLUME_BYTES, scratch};
use crate::yardsticks::{Server, fio, fio_beside_twin, fio_copy, prewrite};

pub(crate) const DISK_ONE: &str = "disk, one in flight";
pub(crate) const DISK_SHARED: &str = "disk, 32 in flight, each of two jobs";
pub(crate) const DISK_STREAM: Measure = Higher("disk, 1 MiB writes beside 1 MiB reads, MiB/s");
pub(crate) const QEMU_SATURATED: &str = "QEMU mirror, 4x32";
pub(crate) const QEMU_ONE: &str = "QEMU mirror, one in flight";

const FILE_BYTES: u64 = 2 << 30;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub(crate) enum Yardstick {
    Disk,
    Null,
    Qemu,
}

#[derive(clap::Args, Clone, Debug)]
pub(crate) struct Args {
    #[arg(long, value_enum, value_delimiter = ',', default_value = "disk,null,qemu")]
    pub only: Vec<Yardstick>,
    /// Seconds for each row
    #[arg(long, default_value = "3", value_parser = seconds)]
    pub seconds: Duration,
}

pub(crate) fn run(args: &Args, dir: &Path, report: &mut Report) -> Result<()> {
    let sheet = &mut report.sheet("", "peers");
    for yardstick in &args.only {
        let dir = scratch(dir, 2 * FILE_BYTES)?;
        match yardstick {
            Yardstick::Disk => disk(dir.path(), args.seconds, sheet)?,
            Yardstick::Null => {
                serve("nbdkit null", &Server::nbdkit_null(VOLUME_BYTES)?, args.seconds, sheet)?;
            }
            Yardstick::Qemu => {
                let mirror = Server::qemu_mirror(dir.path(), FILE_BYTES)?;
                serve("QEMU mirror", &mirror, args.seconds, sheet)?;
            }
        }
    }
    Ok(())
}

fn disk(dir: &Path, time: Duration, sheet: &mut Sheet) -> Result<()> {
    let files = ["first", "second"].map(|name| dir.join(name));
    files.iter().for_each(|file| prewrite(file, FILE_BYTES));
    let shared = fio_beside_twin(&files, time)?;
    let alone = [fio(&files[0], 1, time)?, fio(&files[0], 32, time)?];
    let rows = [DISK_ONE, "disk, 32 in flight", DISK_SHARED];
    for (row, (rate, latency)) in rows.into_iter().zip(alone.into_iter().chain([shared])) {
        sheet.put(row, RATE, rate);
        sheet.latency(row, latency);
    }
    sheet.key(DISK_STREAM, fio_copy(&files[0], &files[1], time)?);
    Ok(())
}

fn serve(name: &str, server: &Server, time: Duration, sheet: &mut Sheet) -> Result<()> {
    let loads = [
        ("4x32".to_owned(), Spec::saturating()),
        ("one in flight".to_owned(), Spec::in_flight(1, 1)),
        (format!("{DEPOT_RATE}/s"), Spec::per_second(DEPOT_RATE)),
    ];
    for (load, spec) in loads {
        let row = format!("{name}, {load}");
        let before = server.cpu()?;
        let record = spec.remembered().run_for(&server.endpoint, time)?;
        sheet.put(&row, RATE, record.per_second());
        sheet.latency(&row, record.overall());
        sheet.put(&row, CPU, (server.cpu()? - before).as_secs_f64() * 1e6 / record.count() as f64);
        sheet.put(&row, Lower("sent late p99 us"), record.lateness().p99);
        if let Some(remote) = &server.remote {
            check(&row, remote, record.sample(1000))?;
        }
    }
    Ok(())
}
