//! Saves how far the scrub has come, so that a crash does not send it back to its start.

use std::time::Duration;

use twinvol_host::directory::Directory;
use twinvol_host::system::apart::Apart;
use twinvol_host::system::on_call::OnCall;
use twinvol_mirror::ScrubProgress;

const INTERVAL: Duration = Duration::from_secs(600);

pub(super) struct ScrubSaver {
    saves: OnCall<ScrubProgress>,
    due: Duration,
}

impl ScrubSaver {
    pub(super) fn new(directory: Directory, apart: &Apart) -> ScrubSaver {
        let saves = OnCall::new(apart, "scrub", move |progress, _| {
            if let Err(error) = directory.set_scrub_progress(&progress) {
                log!("WARNING: a restart would set the scrub back: {error:#}");
            }
        });
        ScrubSaver { saves, due: INTERVAL }
    }

    pub(super) fn note(&mut self, now: Duration, progress: impl FnOnce() -> Option<ScrubProgress>) {
        if now >= self.due {
            self.due = now + INTERVAL;
            progress().into_iter().for_each(|it| self.saves.send(it));
        }
    }
}
