//! A long heavy load on a healthy link. A busy peer must not be taken for a dead one.

use std::time::Duration;

use anyhow::Result;

use super::{Through, seconds};
use crate::load::{Endpoint, Pattern, Spec, check};
use crate::plot;
use crate::report::Measure::{self, Higher, Lower};
use crate::report::{RATE, Report};
use crate::setup::{Meter, Subject, VOLUME_BYTES, bytes_of, disk_usage, mib};

pub(crate) const FALSE_SPLITS: Measure = Lower("false splits under steady load");
pub(crate) const MINUTES: Measure = Higher("minutes");

#[derive(clap::Args, Clone, Debug)]
pub(crate) struct Args {
    #[arg(long, default_value = "30", value_parser = minutes)]
    pub minutes: Duration,
    /// Writes a second
    #[arg(long, default_value_t = 60_000)]
    pub rate: u32,
    /// Blocks, scattered over 4 TiB, that the writes fall on
    #[arg(long, default_value_t = 500_000)]
    pub working_set: u64,
    #[arg(long, value_enum, default_value = "a")]
    pub through: Through,
}

fn minutes(text: &str) -> Result<Duration> {
    Ok(seconds(text)? * 60)
}

pub(crate) fn run(args: &Args, subject: &Subject, report: &mut Report) -> Result<()> {
    let sheet = &mut report.sheet(&subject.name, "steady");
    let depot = subject.depot(VOLUME_BYTES, bytes_of(args.working_set + args.working_set / 2))?;
    let (side, row) = (args.through.side(), format!("{}/s", args.rate));
    let writer = depot.pair.node(side);
    let spec = Spec::per_second(args.rate).pattern(Pattern::WorkingSet(0..args.working_set));

    let before = Meter::read(&depot.pair, side);
    let record = spec.remembered().run_for(&Endpoint::volume_of(writer), args.minutes)?;
    sheet.put(&row, RATE, record.per_second());
    sheet.latency(&row, record.overall());
    Meter::read(&depot.pair, side).report_since(&before, &row, sheet);
    let title = format!("Latency of {} durable 4 KiB writes a second, connected", args.rate);
    let file = subject.out.join(format!("steady-{}.svg", subject.name));
    std::fs::write(file, plot::latency_over_time(&title, &record, &[]))?;

    depot.reach("connected", None);
    for node in depot.pair.nodes() {
        check(&node.settings.name, &Endpoint::volume_of(node), record.contents())?;
    }
    let used =
        mib(disk_usage(&writer.settings.dir)?) / mib(bytes_of(record.contents().len() as u64));
    sheet.key(Lower("disk used / data held"), used);
    sheet.key(Lower("peak RSS, MiB"), depot.peak_rss_mib());
    sheet.key(Higher("checkpoints"), writer.count("checkpoints_total") as f64);
    sheet.key(MINUTES, args.minutes.as_secs_f64() / 60.0);
    let splits = depot.pair.nodes().map(|node| node.count("separations_total"));
    sheet.key(FALSE_SPLITS, splits[0].max(splits[1]) as f64);
    Ok(())
}
