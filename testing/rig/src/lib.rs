//! Real twinvol processes, and the faults that befall them, for tests, drills and benchmarks.
//!
//! The rig treats twinvol as a black box: it knows only its command line and NBD.
//! What should always work panics when it does not, and the logs are then shown and kept.
//!
//! ```no_run
//! use twinvol_rig::Pair;
//!
//! let pair = Pair::builder("target/release/twinvol").cuttable().start();
//! pair.link().cut();
//! pair.a.client().write(0, b"a sale").unwrap();
//! pair.link().heal();
//! pair.wait_for("connected");
//! assert_eq!(pair.b.client().read(0, 6).unwrap(), b"a sale");
//! ```
//!
//! Pairs share no name, address or port, so any number can run at once. Processes and network
//! namespaces end with the program that made them, even if it is killed. Files go under `$TMPDIR`.

mod build;
mod link;
mod node;
mod pair;
pub mod plot;
mod process;
mod stamps;
mod threads;
mod twins;
mod usage;

use std::time::{Duration, Instant};

pub use build::build_daemon;
pub use link::{Link, Namespace};
pub use node::{Node, Settings};
pub use pair::{Builder, Pair, Side, unused_address};
pub use process::{Output, Process, run, tied_command};
pub use threads::{RaiseOnDrop, join};
pub use twins::{Twin, is_twin};
pub use twinvol_nbd_client as nbd;
pub use usage::Usage;

/// How long anything may take before the rig calls it stuck.
pub const PATIENCE: Duration = Duration::from_secs(60);

/// Polls until `condition` holds, and says whether it did within `limit`.
pub fn within(limit: Duration, condition: impl FnMut() -> bool) -> bool {
    within_polling(limit, Duration::from_millis(20), condition)
}

fn within_polling(
    limit: Duration,
    interval: Duration,
    mut condition: impl FnMut() -> bool,
) -> bool {
    let start = Instant::now();
    while !condition() {
        if start.elapsed() > limit {
            return false;
        }
        std::thread::sleep(interval);
    }
    true
}

/// Polls until `condition` holds, and panics if that takes longer than [`PATIENCE`].
#[track_caller]
pub fn wait_until(what: &str, condition: impl FnMut() -> bool) {
    assert!(within(PATIENCE, condition), "gave up waiting until {what}");
}
