//! What snapshots cost the sales, and how fast backups are.

use std::thread::sleep;
use std::time::Duration;

use anyhow::Result;
use clap::ValueEnum;
use twinvol_rig::{Node, Side};

use super::{Traffic, seconds};
use crate::forged::{self, Past, Split};
use crate::load::{Endpoint, Pattern, Spec, check, now};
use crate::report::Measure::{Higher, Lower};
use crate::report::{RATE, Report, Sheet};
use crate::setup::{DEPOT_RATE, Depot, Meter, Subject, VOLUME_BYTES, bytes_of, mib, scratch};
use crate::yardsticks::{fio_copy, prewrite};

const SNAPSHOTS: u64 = 32;
const CHECKED_BLOCKS: usize = 5000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub(crate) enum Case {
    /// Taking them of a forged full volume, at a depot's rate, and exporting the changes between two
    Take,
    /// Saturated writes with 32 of them and with none
    Cost,
    /// `export` of a filled volume, against fio copying as much
    Export,
}

#[derive(clap::Args, Clone, Debug)]
pub(crate) struct Args {
    #[arg(long, value_enum, value_delimiter = ',', default_value = "take,cost,export")]
    pub cases: Vec<Case>,
    /// The forged volume's size
    #[arg(long, default_value_t = VOLUME_BYTES >> 30)]
    pub gib: u64,
    /// The filled volume's size
    #[arg(long, default_value_t = 2048)]
    pub mib: u64,
    /// For the cost: the writes between two snapshots
    #[arg(long, default_value_t = 8000)]
    pub between: u64,
    #[arg(long, value_enum, value_delimiter = ',', default_value = "uniform,skewed")]
    pub traffic: Vec<Traffic>,
    /// And for how long the writes after the last are measured
    #[arg(long, default_value = "10", value_parser = seconds)]
    pub seconds: Duration,
}

pub(crate) fn run(args: &Args, subject: &Subject, report: &mut Report) -> Result<()> {
    let (subject, sheet) =
        (&subject.with_a_disk_each(), &mut report.sheet(&subject.name, "snapshots"));
    args.cases.iter().try_for_each(|case| match case {
        Case::Take => take(args, subject, sheet),
        Case::Cost => args.traffic.iter().try_for_each(|&traffic| {
            let none = cost(args, traffic, false, subject, sheet)?;
            let share = cost(args, traffic, true, subject, sheet)? / none;
            sheet.put(&format!("{}, 32", traffic.name()), Higher("/ none"), share);
            Ok(())
        }),
        Case::Export => export(args, subject, sheet),
    })
}

fn snapshot(node: &Node, number: u64) -> Result<Endpoint> {
    let uri = node.run("snapshot", &[&number.to_string()]).ok().trim().parse()?;
    Ok(Endpoint { uri, ..Endpoint::volume_of(node) })
}

fn seconds_to_export(node: &Node, arguments: &[&str]) -> f64 {
    let began = now();
    node.run("export", arguments).ok();
    (now() - began).as_secs_f64()
}

fn spread(row: &str, mut times: Vec<Duration>, sheet: &mut Sheet) {
    times.sort_unstable();
    sheet.put(row, Lower("median, ms"), times[times.len() / 2].as_secs_f64() * 1e3);
    sheet.put(row, Lower("worst, ms"), times[times.len() - 1].as_secs_f64() * 1e3);
}

fn take(args: &Args, subject: &Subject, sheet: &mut Sheet) -> Result<()> {
    let depot = forged::depot(subject, args.gib << 30, 2 << 30, &Past::of(Split::Level))?;
    let pair = &depot.pair;
    pair.link().heal();
    depot.reach("connected", None);
    let load = Spec::per_second(DEPOT_RATE).start(&Endpoint::volume_of(&pair.a))?;
    let mut commands = Vec::new();
    for (number, node) in (0..SNAPSHOTS).zip(pair.nodes().into_iter().cycle()) {
        sleep(Duration::from_millis(if number == 0 { 2000 } else { 200 }));
        let began = now();
        snapshot(node, number)?;
        commands.push(began..now());
    }
    let record = load.finish()?;
    for (row, earlier) in [("while one is taken", 0), ("as long, between two", 100)] {
        let earlier = Duration::from_millis(earlier);
        let waits =
            commands.iter().map(|it| record.longest_wait(it.start - earlier..it.end - earlier));
        spread(&format!("the longest write {row}"), waits.collect(), sheet);
    }
    spread("the command", commands.iter().map(|it| it.end - it.start).collect(), sheet);
    let dir = scratch(&subject.dirs[0], 2 << 30)?;
    for (row, newer, older) in [("of one interval", "16", "15"), ("of all", "31", "0")] {
        let (row, file) = (format!("the changes {row}"), dir.path().join(format!("{newer}.qcow2")));
        let arguments = ["--snapshot", newer, "--since", older, &file.to_string_lossy()];
        sheet.put(&row, Lower("s"), seconds_to_export(&pair.a, &arguments));
        sheet.put(&row, Lower("MiB"), mib(file.metadata()?.len()));
    }
    Ok(())
}

fn filled(args: &Args, subject: &Subject) -> Result<Depot> {
    let depot =
        subject.depot(args.mib << 20, (args.mib << 21) + bytes_of(SNAPSHOTS * args.between))?;
    let fill = Spec::in_flight(1, 8).request_bytes(1 << 20).pattern(Pattern::Sequential);
    fill.run_to_end(&Endpoint::volume_of(&depot.pair.a))?;
    Ok(depot)
}

/// Returns the writes a second.
fn cost(
    args: &Args,
    traffic: Traffic,
    takes: bool,
    subject: &Subject,
    sheet: &mut Sheet,
) -> Result<f64> {
    let (depot, spec) = (filled(args, subject)?, Spec::saturating().pattern(traffic.pattern()?));
    let (pair, endpoint) = (&depot.pair, Endpoint::volume_of(&depot.pair.a));
    let row = format!("{}, {}", traffic.name(), if takes { "32" } else { "none" });
    let mut taken = Vec::new();
    for number in 0..SNAPSHOTS {
        let record = spec.clone().at_most(args.between).remembered().run_to_end(&endpoint)?;
        if takes {
            taken.push((snapshot(&pair.b, number)?, record));
        }
    }
    let before = Meter::read(pair, Side::A);
    let record = spec.run_for(&endpoint, args.seconds)?;
    Meter::read(pair, Side::A).report_since(&before, &row, sheet);
    sheet.put(&row, RATE, record.per_second());
    sheet.latency(&row, record.overall());
    sheet.put(&row, Lower("peak RSS, MiB"), depot.peak_rss_mib());
    for (snapshot, record) in taken {
        check(&row, &snapshot, record.sample(CHECKED_BLOCKS))?;
    }
    Ok(record.per_second())
}

fn export(args: &Args, subject: &Subject, sheet: &mut Sheet) -> Result<()> {
    let (depot, dir) = (filled(args, subject)?, scratch(&subject.dirs[0], args.mib << 21)?);
    let [image, copy] = ["image", "copy"].map(|it| dir.path().join(it));
    prewrite(&copy, args.mib << 20);
    depot.rest(Duration::from_secs(3));
    let rate = |file: &str| args.mib as f64 / seconds_to_export(&depot.pair.a, &[file]);
    sheet.key(Higher("export to /dev/null, MiB/s"), rate("/dev/null"));
    let (to_file, fio) =
        (rate(&image.to_string_lossy()), fio_copy(&image, &copy, Duration::from_secs(3))?);
    sheet.key(Higher("export to a file on the same disk, MiB/s"), to_file);
    sheet.key(Higher("fio copying that file, MiB/s"), fio);
    sheet.key(Higher("export / fio"), to_file / fio);
    Ok(())
}
