//! Checks at the user's level that a failover loses no sale. `testing/drill/PROMISES.md` lists what
//! is checked.
//!
//! | Module | What it is for |
//! |---|---|
//! | `campaign` | Deals out the rounds, and keeps what fails. Start here |
//! | `scenario` | What befalls the service in a round |
//! | `depot` | The pair, its faults, and what the operator does |
//! | `office` | The service on one server: a `mount`, the `databases`, and the clerks |
//! | `ledger` | Every sale that a database confirmed, and where it must be found |
//! | `bookings`, `oddities` | What each side does for `recover` to list |
//! | `inspection` | Recovers and checks an image, and lists its sales |
//! | `score` | The promises, and how they fared |

mod bookings;
mod campaign;
mod databases;
mod depot;
mod inspection;
mod ledger;
mod mount;
mod oddities;
mod office;
mod scenario;
mod score;
mod shell;

use std::process::ExitCode;

use clap::Parser;
use twinvol_drill::disk::make_mounts_private;

fn main() -> ExitCode {
    let plan = campaign::Plan::parse();
    match make_mounts_private().and_then(|_keeper| campaign::run(&plan)) {
        Ok(score) => {
            println!("{score}");
            ExitCode::from(u8::from(!score.passed()))
        }
        Err(error) => {
            eprintln!("twinvol-database-drill: {error:#}");
            ExitCode::from(2)
        }
    }
}
