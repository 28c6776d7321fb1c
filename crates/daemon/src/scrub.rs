//! Saves how far the scrub has come, so that a crash does not send it back to its start.

use std::time::Duration;

use crate::handle::{Call, Handle};

const INTERVAL: Duration = Duration::from_secs(600);

pub(super) fn save_now_and_then(handle: Handle) {
    let _it_ends_with_the_daemon = handle.apart.clone().spawn("scrub", move || {
        loop {
            std::thread::sleep(INTERVAL);
            let Ok(report) = handle.call(Call::Report).wait() else { return };
            if let Some(Err(error)) =
                report.status.scrub.map(|it| handle.directory.set_scrub_progress(&it))
            {
                log!("WARNING: a restart would set the scrub back: {error:#}");
            }
        }
    });
}
