//! The simulator's command line. Build it with the `sim` profile, which survives a failed seed.

use std::process::ExitCode;
use std::time::Instant;

use clap::{Parser, Subcommand};
use twinvol_sim::runner::{self, Report};
use twinvol_sim::search::Search;
use twinvol_sim::{Coverage, schedule};

/// Runs a real pair on a seeded disk, link and clock, and checks every promise.
#[derive(Parser)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
    /// Defaults to one for each core.
    #[arg(long, global = true)]
    threads: Option<usize>,
    /// Fills the schedules of `run` and `replay` with restores from backups.
    #[arg(long, global = true)]
    restores: bool,
    /// Fills them with resyncs and decisions that are cut short, lost disks and late writes.
    #[arg(long, global = true, conflicts_with = "restores")]
    switches: bool,
    /// Makes their volume exclusive, with clients that come and go, and operators who evict them.
    #[arg(long, global = true, conflicts_with_all = ["restores", "switches"])]
    holds: bool,
}

#[derive(Subcommand)]
enum Command {
    /// Runs random schedules of clients, operators and faults.
    Run {
        #[arg(long, default_value_t = 10_000)]
        seeds: u64,
        #[arg(long, default_value_t = 0)]
        first: u64,
    },
    /// Tries every fault at every step of every kind of meeting.
    Search {
        /// How many faults to combine in one meeting.
        #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u8).range(1..=2))]
        faults: u8,
    },
    /// Runs one seed of `run`, or one case of `search`.
    Replay {
        number: u64,
        /// The number is a case of `search` with this many faults.
        #[arg(long)]
        faults: Option<u8>,
        /// Prints everything that happens.
        #[arg(long)]
        trace: bool,
    },
}

fn main() -> ExitCode {
    let Arguments { command, threads, restores, switches, holds } = Arguments::parse();
    let (run, flag): (fn(u64, bool) -> Coverage, _) = match (restores, switches) {
        (true, _) => (schedule::run_with_restores, " --restores"),
        (_, true) => (schedule::run_with_switches, " --switches"),
        _ if holds => (schedule::run_with_holds, " --holds"),
        _ => (schedule::run, ""),
    };
    let cores = || std::thread::available_parallelism().map_or(1, usize::from);
    let (threads, began) = (threads.unwrap_or_else(cores), Instant::now());
    let conclude = |report: Report, cases: u64, flags: &str| {
        print!("{}", report.coverage);
        print!("{}", report.describe_failures(|case| format!("replay {case} --trace{flags}")));
        let (failed, seconds) = (report.failures.len(), began.elapsed().as_secs_f64());
        println!("{failed} of {cases} failed, in {seconds:.1} s on {threads} threads");
        if failed == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
    };
    match command {
        Command::Run { seeds, first } => {
            let report = runner::run(first..first + seeds, threads, |seed| run(seed, false));
            conclude(report, seeds, flag)
        }
        Command::Search { faults } => {
            let search = Search::new(faults);
            eprintln!("{} cases", search.cases());
            let report = runner::run(0..search.cases(), threads, |case| search.run(case, false));
            conclude(report, search.cases(), &format!(" --faults {faults}"))
        }
        Command::Replay { number, faults, trace } => {
            match faults {
                Some(faults) => Search::new(faults).run(number, trace),
                None => run(number, trace),
            };
            println!("every promise held");
            ExitCode::SUCCESS
        }
    }
}
