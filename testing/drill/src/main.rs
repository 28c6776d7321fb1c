use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use clap::Parser;
use twinvol_drill::promise::Tally;
use twinvol_drill::record::Round;
use twinvol_drill::{campaign, check, converted, disk, remote};

/// Checks twinvol's promises from the outside. Exits with 1 if one is broken, and with 2 if the
/// drill itself could not run.
#[derive(Parser)]
enum Command {
    /// Start pairs on this machine, apply faults under load, and check every round. Needs root
    Run(campaign::Plan),
    /// Cut the power while an older release's store is converted and put in order. Needs root
    Converted(converted::Plan),
    /// Check a kept round again
    Check {
        round: PathBuf,
        /// Also list every request that touched this sector
        #[arg(long)]
        sector: Option<u32>,
    },
    /// Record load on a pair elsewhere, while someone else applies faults
    Load(remote::LoadPlan),
    /// Check that recording against the volume and the copies, once the pair is level
    Audit(remote::AuditPlan),
}

fn main() -> ExitCode {
    match execute(Command::parse()) {
        Ok(None) => ExitCode::SUCCESS,
        Ok(Some(tally)) => {
            println!("{tally}");
            ExitCode::from(u8::from(!tally.broken().is_empty()))
        }
        Err(error) => {
            eprintln!("twinvol-drill: {error:#}");
            ExitCode::from(2)
        }
    }
}

fn execute(command: Command) -> Result<Option<Tally>> {
    match command {
        Command::Run(plan) => {
            let _keeper = disk::make_mounts_private()?;
            campaign::run(&plan).map(Some)
        }
        Command::Converted(plan) => {
            let _keeper = disk::make_mounts_private()?;
            converted::run(&plan).map(|()| None)
        }
        Command::Check { round, sector } => {
            let round = Round::load(&round)?;
            println!("{round}");
            if let Some(sector) = sector {
                let touching = round.requests.iter().filter(|r| r.span().contains(&sector));
                touching.for_each(|request| println!("{}", request.describe(sector)));
            }
            Ok(Some(check::check(&round)))
        }
        Command::Load(plan) => remote::load(&plan).map(Some),
        Command::Audit(plan) => remote::audit(&plan).map(Some),
    }
}
