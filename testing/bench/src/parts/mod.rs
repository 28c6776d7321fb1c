//! One module for each subcommand. Each names the figures that `targets` judges.

pub(crate) mod aged;
pub(crate) mod cycle;
pub(crate) mod full;
pub(crate) mod large;
pub(crate) mod lived_in;
pub(crate) mod load;
pub(crate) mod meeting;
pub(crate) mod peak;
pub(crate) mod peers;
pub(crate) mod resync;
pub(crate) mod snapshots;
pub(crate) mod stall;
pub(crate) mod steady;
pub(crate) mod switch;
pub(crate) mod write_path;

use std::ops::Range;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use clap::ValueEnum;
use twinvol_rig::Side;

use crate::load::{Pattern, Record, Spec};
use crate::report::Measure::Lower;
use crate::report::Sheet;

/// The node that takes the writes. One of the two numbers them, and the other forwards to it.
#[derive(Clone, Copy, Debug, ValueEnum)]
pub(crate) enum Through {
    A,
    B,
}

impl Through {
    pub(crate) fn side(self) -> Side {
        Side::BOTH[self as usize]
    }
}

#[derive(Clone, Copy, Debug, ValueEnum)]
pub(crate) enum Traffic {
    Uniform,
    /// Zipf 1.1
    Skewed,
    /// A commit log, skewed pages of 4 to 64 KiB, reads, and checkpoints that double the writes
    Database,
}

impl Traffic {
    /// For a closed loop.
    fn pattern(self) -> Result<Pattern> {
        match self {
            Traffic::Uniform => Ok(Pattern::Uniform),
            Traffic::Skewed => Ok(Pattern::Skewed),
            Traffic::Database => {
                bail!("a database's traffic needs a rate: use `cycle` or `load --rate`")
            }
        }
    }

    fn per_second(self, rate: u32) -> Result<Spec> {
        ensure!(rate > 0, "the rate must be above zero");
        Ok(match self {
            Traffic::Database => Spec::database(rate),
            _ => Spec::per_second(rate).pattern(self.pattern()?),
        })
    }

    fn name(self) -> &'static str {
        ["uniform", "skewed", "database"][self as usize]
    }
}

/// Parses a number of seconds, which may have a fraction.
fn seconds(text: &str) -> Result<Duration> {
    Ok(Duration::try_from_secs_f64(text.parse()?)?)
}

/// Reports how long a phase took, and the latency of the writes that were due in it.
fn phase(row: &str, window: Range<Duration>, record: &Record, sheet: &mut Sheet) {
    sheet.put(row, Lower("seconds"), (window.end - window.start).as_secs_f64());
    sheet.latency(row, record.latency(window));
}
