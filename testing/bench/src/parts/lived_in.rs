//! A [lived-in](crate::lived_in) volume against a fresh one: latency, saturation and bytes written. Then
//! what only a full one has: cold reads, and what it does when idle.

use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::ValueEnum;
use twinvol_rig::Side;

use super::{Traffic, seconds};
use crate::device::Sent;
use crate::load::{BLOCK_BYTES, DATABASE_BLOCKS, Endpoint, Spec, check, now, scatter};
use crate::report::Measure::{self, Lower};
use crate::report::{P99, P999, RATE, Report, Sheet};
use crate::setup::{DEPOT_RATE, Depot, Meter, Subject, VOLUME_BYTES, bytes_of};
use crate::{lived_in, plot};

pub(crate) const P99_RATIO: Measure = Lower("p99 / fresh");
pub(crate) const P999_RATIO: Measure = Lower("p99.9 / fresh");
pub(crate) const COLD_RATIO: Measure = Lower("a cold read / the disk's own");
pub(crate) const IDLE_BYTES: Measure = Lower("bytes that an idle, full node writes in 3 s");
pub(crate) const BEYOND_SIZE: Measure = Lower("the files beyond the volume's size, %");
const CHECKED_BLOCKS: usize = 20_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub(crate) enum Case {
    /// 15,000 writes a second, all over the volume
    Even,
    /// A database's traffic at that rate
    Database,
    /// 4 connections with 32 writes in flight on each, all over the volume
    Saturated,
}

impl Case {
    pub(crate) fn row(self, volume: &str) -> String {
        format!("{volume}, {}", ["even", "database", "saturated"][self as usize])
    }

    fn spec(self) -> Result<Spec> {
        match self {
            Case::Even => Traffic::Uniform.per_second(DEPOT_RATE),
            Case::Database => Traffic::Database.per_second(DEPOT_RATE),
            Case::Saturated => Ok(Spec::saturating()),
        }
    }
}

#[derive(clap::Args, Clone, Debug)]
pub(crate) struct Loads {
    #[arg(long, value_enum, value_delimiter = ',', default_value = "database,even,saturated")]
    pub loads: Vec<Case>,
    /// Seconds of each load before it is measured, in which the sweep picks up its pace
    #[arg(long, default_value = "24", value_parser = seconds)]
    pub lead_in: Duration,
    /// Seconds for which each load is measured
    #[arg(long, default_value = "16", value_parser = seconds)]
    pub seconds: Duration,
}

impl Loads {
    pub(crate) fn run(
        &self,
        volume: &str,
        depot: &Depot,
        subject: &Subject,
        sheet: &mut Sheet,
    ) -> Result<()> {
        let pair = &depot.pair;
        for case in &self.loads {
            let (row, spec) = (case.row(volume), depot.fit(case.spec()?).remembered());
            let splits = pair.a.count("separations_total");
            let load = spec.start(&Endpoint::volume_of(&pair.a))?;
            // At four times the rate, the sweep would leave the real data behind.
            let haste = if *case == Case::Saturated { 4 } else { 1 };
            sleep(self.lead_in / haste);
            let sent = || Sent::to_disk_of(&pair.a.settings.dir.join("data")).ok();
            let before = (Meter::read(pair, Side::A), sent());
            sleep(self.seconds / haste);
            let after = (Meter::read(pair, Side::A), sent());
            let (record, window) = (load.finish()?, before.0.at..after.0.at);
            let answered = record.answered_in(window.clone()) as f64;
            sheet.put(&row, RATE, answered / (window.end - window.start).as_secs_f64());
            sheet.latency(&row, record.latency(window.clone()));
            after.0.report_since(&before.0, &row, sheet);
            if let Some((before, after)) = before.1.zip(after.1) {
                sheet.put(
                    &row,
                    Lower("device B/write"),
                    (after.bytes - before.bytes) as f64 / answered,
                );
            }
            sheet.put(&row, Lower("splits"), (pair.a.count("separations_total") - splits) as f64);
            for (kind, timings) in record.apart() {
                sheet.latency(&format!("{row}, {kind}"), timings.latency(window.clone()));
            }
            let file = subject.out.join(format!("{}-{}.svg", subject.name, row.replace(", ", "-")));
            std::fs::write(file, plot::latency_over_time(&row, &record, &[]))?;
            depot.reach("connected", None);
            for node in pair.nodes() {
                check(&row, &Endpoint::volume_of(node), record.sample(CHECKED_BLOCKS))?;
            }
        }
        Ok(())
    }
}

#[derive(clap::Args, Clone, Debug)]
pub(crate) struct Args {
    /// The volume's size
    #[arg(long, default_value_t = VOLUME_BYTES >> 30)]
    pub gib: u64,
    #[command(flatten)]
    pub loads: Loads,
    /// Leaves out the fresh volume
    #[arg(long, conflicts_with = "fresh")]
    pub alone: bool,
}

pub(crate) fn run(args: &Args, subject: &Subject, report: &mut Report) -> Result<()> {
    let (subject, size_bytes, table) = (&subject.with_a_disk_each(), args.gib << 30, "lived-in");
    let lasts = (args.loads.lead_in + args.loads.seconds).as_secs() * args.loads.loads.len() as u64;
    let data_bytes = bytes_of(lasts * u64::from(DEPOT_RATE));
    if !args.alone {
        let depot = subject.depot(size_bytes, data_bytes)?;
        args.loads.run("fresh", &depot, subject, &mut report.sheet(&subject.name, table))?;
    }
    if subject.volume.fresh {
        return Ok(());
    }
    let depot = lived_in::level(subject, size_bytes, data_bytes)?;
    let sheet = &mut report.sheet(&subject.name, table);
    idle(&depot, sheet);
    cold_reads(&depot, sheet)?;
    args.loads.run("lived-in", &depot, subject, sheet)?;
    sheet.key(Lower("peak RSS, lived-in and level, MiB"), depot.peak_rss_mib());
    sheet.key(BEYOND_SIZE, depot.percent_beyond_size());
    for case in &args.loads.loads {
        for (of, ratio) in [(P99, P99_RATIO), (P999, P999_RATIO)] {
            let figure = |volume| report.latest(&subject.name, table, &case.row(volume), of);
            if let Some((lived_in, fresh)) = figure("lived-in").zip(figure("fresh")) {
                let sheet = &mut report.sheet(&subject.name, "lived-in over fresh");
                sheet.put(&case.row("lived-in"), ratio, lived_in / fresh);
            }
        }
    }
    Ok(())
}

fn idle(depot: &Depot, sheet: &mut Sheet) {
    const WATCHED: Duration = Duration::from_secs(3);
    let node = &depot.pair.a;
    depot.rest(Duration::from_secs(1));
    let (written, cpu) = (node.count("disk_written_bytes_total"), node.usage().cpu);
    sleep(WATCHED);
    let share = (node.usage().cpu - cpu).div_duration_f64(WATCHED);
    sheet.key(Lower("an idle, full node's % of a core, with its scrub"), 100.0 * share);
    sheet.key(IDLE_BYTES, (node.count("disk_written_bytes_total") - written) as f64);
}

/// Each read is the first in its page of the map. Its neighbour then is a warm one.
fn cold_reads(depot: &Depot, sheet: &mut Sheet) -> Result<()> {
    const PAGE_BLOCKS: u64 = 1024;
    #[repr(align(4096))]
    struct Aligned([u8; BLOCK_BYTES]);

    let mut client = Endpoint::volume_of(&depot.pair.a).connect()?;
    let direct = rustix::fs::OFlags::DIRECT.bits().cast_signed();
    let path = depot.pair.a.settings.dir.join("data/blocks");
    let file = std::fs::File::options().read(true).custom_flags(direct).open(path)?;
    let (mut buffer, mut times) = (Aligned([0; BLOCK_BYTES]), [const { Vec::new() }; 3]);
    let pages = DATABASE_BLOCKS / PAGE_BLOCKS;
    for first in (0..pages).map(|it| scatter(it, pages) * PAGE_BLOCKS) {
        for (index, offset) in [0, 64, 128].map(|it| bytes_of(first + it)).into_iter().enumerate() {
            let began = now();
            if index < 2 {
                ensure!(client.read(offset, 4096)? == [0; BLOCK_BYTES], "a forged block has data");
            } else {
                file.read_exact_at(&mut buffer.0, offset)?;
            }
            times[index].push(now() - began);
        }
    }
    let [cold, warm, own] = times.map(|mut it| {
        it.sort_unstable();
        it[it.len() / 2].as_secs_f64() * 1e6
    });
    sheet.key(Lower("a cold read, us"), cold);
    sheet.key(Lower("with its page in memory, us"), warm);
    sheet.key(Lower("the disk's own, us"), own);
    sheet.key(COLD_RATIO, cold / own);
    Ok(())
}
