//! Whether the memo's disk is what sales wait for.

use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::{Duration, Instant};

use twinvol_memo_file::PAGE_BYTES;

/// A disk that is quicker than this is not worth an operator's time.
const NOTICEABLE: Duration = Duration::from_millis(1);
/// How many of the data disk's syncs one save may take.
const FAIR_SYNCS: u32 = 3;
const WINDOW_SAVES: usize = 256;
const PROBE_WRITES: usize = 10;

/// The time that nine in ten saves exceed. A busy machine or a passing stall hardly moves that.
#[derive(Default)]
pub struct Pace {
    window: Vec<Duration>,
    last: Duration,
}

impl Pace {
    pub fn record(&mut self, took: Duration) {
        self.window.push(took);
        if self.window.len() == WINDOW_SAVES {
            self.last = *self.window.select_nth_unstable(WINDOW_SAVES / 10).1;
            self.window.clear();
        }
    }

    pub fn warning(&self, data_sync: Duration) -> Option<String> {
        warning(self.last, data_sync)
    }
}

/// The same warning for a node that has yet to run, from a few writes in each directory.
pub(crate) fn probe(memo: &Path, data: &Path) -> Option<String> {
    warning(quickest_write(memo)?, quickest_write(data)?)
}

fn quickest_write(directory: &Path) -> Option<Duration> {
    let file = tempfile::tempfile_in(directory).ok()?;
    let write = |_| {
        let began = Instant::now();
        file.write_all_at(&[1; PAGE_BYTES], 0).and_then(|()| file.sync_data()).ok()?;
        Some(began.elapsed())
    };
    (0..PROBE_WRITES).map(write).min()?
}

fn warning(memo: Duration, data: Duration) -> Option<String> {
    let [memo_ms, data_ms] = [memo, data].map(|it| it.as_secs_f64() * 1e3);
    (memo > NOTICEABLE && memo > FAIR_SYNCS * data).then(|| {
        format!(
            "each write waits {memo_ms:.1} ms for the memo's disk, though the data's takes only \
             {data_ms:.1} ms; move the memo to a faster disk, as the runbook says under \"The memo \
             is slow\""
        )
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_disk_that_is_nearly_always_much_slower_than_the_datas_is_reported() {
        let mut pace = Pace::default();
        let mut warns = |micros: &[u64], data_micros| {
            let saves = micros.iter().cycle().take(WINDOW_SAVES);
            saves.for_each(|&it| pace.record(Duration::from_micros(it)));
            pace.warning(Duration::from_micros(data_micros)).is_some()
        };
        assert!(warns(&[2000], 200));
        assert!(!warns(&[200, 90_000, 90_000, 90_000], 200));
        assert!(!warns(&[8000], 4000));
        assert!(!warns(&[800], 10));
    }
}
