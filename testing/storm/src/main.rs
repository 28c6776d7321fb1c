//! The flap storm. `docs/storm.md` says how to run it and what its figures mean.
//!
//! Nothing directs a storm. Each [`room`] holds one node and its load, works out its part from
//! the [`plan`], follows the [`clock`], and leaves an [`outcome`], which [`report`] merges with the
//! others. The rooms behind one address are a [`hall`], whose [`witness`] records the stalls that are
//! not the nodes' doing. [`local`] runs two halls on one machine, and [`machine`] runs one. The
//! [`office`] only looks on.

mod acknowledgements;
mod clock;
mod firewall;
mod hall;
mod histogram;
mod local;
mod machine;
mod meter;
mod office;
mod outcome;
mod plan;
mod report;
mod room;
mod side_channel;
mod witness;

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use clap::Parser;
use nix::sys::resource::{Resource, getrlimit, setrlimit};

/// Cuts many pairs together, again and again, under load, and then reads everything back.
#[derive(Parser)]
#[command(after_help = "Exit status: 0 every promise held, 1 one was broken, 2 bad usage or the \
    storm could not run, 3 none was broken but some nodes could not be checked.")]
enum Cli {
    /// The whole storm on this machine, in two network namespaces. Needs root
    Local(local::Args),
    /// This machine's part of a storm on many. Needs root
    Machine(machine::Args),
    /// Watches a storm on many machines with `twinvol fleet status`
    Office(office::Args),
    /// Merges the machines' results into a table and a plot
    Report {
        /// Searched for the *.outcome files of one storm
        results: PathBuf,
        /// Where report.md, pairs.csv and storm.svg go
        #[arg(long, default_value = "out/storm")]
        out: PathBuf,
    },
}

fn run(cli: Cli) -> Result<ExitCode> {
    match cli {
        Cli::Local(args) => local::run(&args),
        Cli::Machine(args) => machine::run(&args),
        Cli::Office(args) => office::run(&args),
        Cli::Report { results, out } => {
            let outcomes = outcome::load_all(&results, outcome::EXTENSION)?;
            let surveys: Vec<Vec<_>> = outcome::load_all(&results, office::EXTENSION)?;
            report::publish(&outcomes, surveys.first().map_or(&[], Vec::as_slice), &out)
        }
    }
}

/// Each room has several files open.
fn raise_open_file_limit() -> Result<()> {
    let (_, most) = getrlimit(Resource::RLIMIT_NOFILE)?;
    Ok(setrlimit(Resource::RLIMIT_NOFILE, most, most)?)
}

fn main() -> ExitCode {
    let cli = Cli::parse();
    raise_open_file_limit().and_then(|()| run(cli)).unwrap_or_else(|error| {
        eprintln!("twinvol-storm: {error:#}");
        ExitCode::from(2)
    })
}
