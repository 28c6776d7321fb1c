//! Commands that need a level pair, and outlast a flap of its link.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use twinvol_admin::control::Query;
use twinvol_admin::control::client::Daemon;
use twinvol_admin::report::Report;
use twinvol_mirror::{Refusal, State};
use twinvol_service::Refusal as ServiceRefusal;

/// A count, and no time, since a service's units may take minutes to stop and start.
const MOST_FLAPS: u32 = 10;
/// The only writer leaves a peer that is a few milliseconds late, and the two are level again within this.
const HICCUP: Duration = Duration::from_secs(5);
pub(crate) const PATIENCE: Duration = Duration::from_secs(30);

/// For a query that names the outcome, and so may be repeated.
pub(crate) fn ask(node: &impl Daemon, query: &Query) -> Result<()> {
    let cut_short = [Refusal::Interrupted.to_string(), ServiceRefusal::LinkLost.to_string()];
    let not_begun = [
        Refusal::NotLevel.to_string(),
        Refusal::CannotGrowApart.to_string(),
        ServiceRefusal::NotLevel.to_string(),
    ];
    let mut flaps = 0..MOST_FLAPS;
    while let Err(error) = node.ask(query) {
        let patience = match error.to_string() {
            reason if cut_short.contains(&reason) => PATIENCE,
            reason if not_begun.contains(&reason) => HICCUP,
            _ => return Err(error),
        };
        ensure!(flaps.next().is_some() && await_connected(node, patience)?.is_some(), error);
    }
    Ok(())
}

pub(crate) fn await_connected(node: &impl Daemon, patience: Duration) -> Result<Option<Report>> {
    await_report(node, patience, |it| it.status.state == State::Connected)
}

/// `None` if no such report has come in time.
pub(crate) fn await_report(
    node: &impl Daemon,
    patience: Duration,
    fits: impl Fn(&Report) -> bool,
) -> Result<Option<Report>> {
    let began = Instant::now();
    while began.elapsed() < patience {
        let report = node.report()?;
        if fits(&report) {
            return Ok(Some(report));
        }
        std::thread::sleep(Duration::from_millis(100));
    }
    Ok(None)
}
