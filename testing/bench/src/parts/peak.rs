//! Closed-loop load: how many writes a pair takes, at what cost, and how fast a lone one is.

use std::time::Duration;

use anyhow::Result;
use clap::ValueEnum;
use twinvol_rig::Side;

use super::{Through, Traffic, seconds};
use crate::load::{Endpoint, Spec, check};
use crate::report::{RATE, Report};
use crate::setup::{DEPOT_RATE, Meter, Subject, VOLUME_BYTES, bytes_of};

/// Reading everything back would take longer than writing it. `cycle` and `full` do that.
const CHECKED_BLOCKS: usize = 20_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub(crate) enum Case {
    /// Connected, 4 connections with 32 writes in flight on each
    Saturated,
    /// Connected, 8 with 128
    Deep,
    /// Separated, 4 with 32
    Separated,
    /// Separated, 8 with 128
    SeparatedDeep,
    /// Separated, one write in flight
    SeparatedOne,
    /// Connected, one write in flight
    One,
    /// The same beside 15,000 writes a second
    Beside,
}

impl Case {
    pub(crate) fn row(self, side: Side) -> String {
        let name = match self {
            Case::Saturated => "connected 4x32",
            Case::Deep => "connected 8x128",
            Case::Separated => "separated 4x32",
            Case::SeparatedDeep => "separated 8x128",
            Case::SeparatedOne => "separated, one in flight",
            Case::One => "one in flight",
            Case::Beside => "one beside 15000/s",
        };
        format!("{name}, {}", side.name())
    }

    fn spec(self) -> Spec {
        match self {
            Case::Saturated | Case::Separated => Spec::saturating(),
            Case::Deep | Case::SeparatedDeep => Spec::in_flight(8, 128),
            Case::One | Case::SeparatedOne | Case::Beside => Spec::in_flight(1, 1),
        }
    }
}

#[derive(clap::Args, Clone, Debug)]
pub(crate) struct Args {
    #[arg(long, value_enum, value_delimiter = ',', default_value = "a,b")]
    pub through: Vec<Through>,
    #[arg(long, value_enum, value_delimiter = ',', default_values_t = Case::value_variants().to_vec())]
    pub cases: Vec<Case>,
    #[arg(long, value_enum, default_value = "uniform")]
    pub traffic: Traffic,
    /// Seconds for each case, on a fresh pair
    #[arg(long, default_value = "3", value_parser = seconds)]
    pub seconds: Duration,
    /// End a case early after this many writes, to bound the disk space
    #[arg(long, default_value_t = 1_000_000)]
    pub max_writes: u64,
}

pub(crate) fn run(args: &Args, subject: &Subject, report: &mut Report) -> Result<()> {
    let sheet = &mut report.sheet(&subject.name, &format!("peak, {}", args.traffic.name()));
    let pattern = args.traffic.pattern()?;
    for &case in &args.cases {
        let separated = matches!(case, Case::Separated | Case::SeparatedDeep | Case::SeparatedOne);
        // Apart, the two nodes do the same thing.
        for through in args.through.iter().take(if separated { 1 } else { 2 }) {
            let depot = subject.depot(VOLUME_BYTES, bytes_of(args.max_writes))?;
            let (side, row) = (through.side(), case.row(through.side()));
            let endpoint = Endpoint::volume_of(depot.pair.node(side));
            if separated {
                depot.pair.separate();
            }
            let background = (case == Case::Beside)
                .then(|| Spec::per_second(DEPOT_RATE).remembered().start(&endpoint))
                .transpose()?;

            let spec = case.spec().pattern(pattern.clone()).at_most(args.max_writes);
            let before = Meter::read(&depot.pair, side);
            let record = spec.remembered().run_for(&endpoint, args.seconds)?;
            let after = Meter::read(&depot.pair, side);
            let background = background.map(|load| load.finish()).transpose()?.unwrap_or_default();
            sheet.put(&row, RATE, record.per_second());
            sheet.latency(&row, record.overall());
            after.report_since(&before, &row, sheet);

            let splits = depot.pair.node(side).count("separations_total");
            anyhow::ensure!(separated || splits == 0, "{row}: the pair split under the load");
            let reader = depot.pair.node(if separated { side } else { side.other() });
            let ours = record.contents().filter(|(block, _)| !background.has_written(*block));
            let sample = fastrand::choose_multiple(ours, CHECKED_BLOCKS);
            check(&row, &Endpoint::volume_of(reader), sample.into_iter())?;
        }
    }
    Ok(())
}
