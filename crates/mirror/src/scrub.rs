//! Reading everything slowly, so that damage is found while the peer can still repair it.

use std::time::Duration;

use twinvol_store::{BLOCK_BYTES, Slice};

use crate::api::ScrubProgress;
use crate::out::Out;
use crate::reader::{Job, Reader};
use crate::versions::Versions;

/// Keeps a small volume from being read without end.
const REST_BETWEEN_PASSES: Duration = Duration::from_secs(60);

pub(crate) struct Scrub {
    /// The volume comes first. All other versions follow in one walk, since they come and go.
    pub(crate) progress: ScrubProgress,
    /// This pass began in an earlier run, so the next follows with no rest.
    is_resumed: bool,
    /// `None` while a read is under way.
    due: Option<Duration>,
    pause: Duration,
}

impl Scrub {
    pub(crate) fn new() -> Scrub {
        let (progress, due) = (ScrubProgress::default(), Some(Duration::ZERO));
        Scrub { progress, is_resumed: false, due, pause: Duration::ZERO }
    }

    pub(crate) fn resume(&mut self, progress: ScrubProgress) {
        (self.progress, self.is_resumed) = (progress, progress.read_bytes > 0);
    }

    /// Its pause may be that of another rate.
    pub(crate) fn hurry(&mut self) {
        (self.due, self.pause) = (self.due.map(|_| Duration::ZERO), Duration::ZERO);
    }

    pub(crate) fn deadline(&self, versions: &Versions, out: &Out) -> Option<Duration> {
        self.due.filter(|_| versions.config().scrub_bytes_per_second > 0 && !out.share.scrub_waits)
    }

    /// Only while the pair is level.
    pub(crate) fn poll(
        &mut self,
        versions: &mut Versions,
        out: &mut Out,
        reader: &mut Reader,
        clients_are_writing: bool,
    ) {
        if self.deadline(versions, out).is_none_or(|due| out.now < due) {
            return;
        }
        // Small sips do not show in the clients' latency, and large ones save an idle node's
        // wake-ups.
        let blocks = if clients_are_writing { 4 } else { 128 };
        let (map, progress) = (versions.map(), &mut self.progress);
        let is_in_volume = progress.finished_versions == 0;
        let slice = match is_in_volume {
            true => map.slice(versions.volume(), progress.next_block, blocks),
            false => map.slice_beside_volume(progress.next_block, blocks),
        };
        let Some(Slice { entries, next }) = slice else { return };
        // A slice may have no entries, and so would give no pause.
        let passed = entries.len().max(if next.is_some() { blocks } else { 0 });
        let bytes = (passed * BLOCK_BYTES) as u64;
        self.pause =
            Duration::from_micros(bytes * 1_000_000 / versions.config().scrub_bytes_per_second);
        progress.next_block = next.unwrap_or(0);
        progress.read_bytes += (entries.len() * BLOCK_BYTES) as u64;
        if next.is_none() {
            progress.finished_versions = 1;
            if !is_in_volume || versions.contents().versions().len() == 1 {
                let last_pass_unix_seconds = Some(versions.unix_time().as_secs());
                *progress = ScrubProgress { last_pass_unix_seconds, ..ScrubProgress::default() };
                if !std::mem::take(&mut self.is_resumed) {
                    self.pause += REST_BETWEEN_PASSES;
                }
            }
        }
        self.due = None;
        out.share.scrub_bytes += (entries.len() * BLOCK_BYTES) as u64;
        reader.start(versions, entries, Job::Scrub);
    }

    /// The reader has repaired what it could.
    pub(crate) fn read(&mut self, now: Duration) {
        self.due = Some(now + self.pause);
    }
}
