//! How far the work has got, for another thread to show.

use std::fmt;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

#[derive(Default)]
pub struct Progress {
    /// What is being done, and what is counted meanwhile.
    stage: Mutex<(&'static str, Option<&'static str>)>,
    count: AtomicU64,
}

impl Progress {
    pub fn begin(&self, stage: &'static str, unit: Option<&'static str>) {
        *self.stage.lock().expect("nothing panics with it") = (stage, unit);
        self.count.store(0, Relaxed);
    }

    pub(crate) fn count(&self) {
        self.count.fetch_add(1, Relaxed);
    }
}

impl fmt::Display for Progress {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self.stage.lock().expect("nothing panics with it") {
            (stage, Some(unit)) => write!(f, "{stage}: {} {unit}", self.count.load(Relaxed)),
            (stage, None) => f.write_str(stage),
        }
    }
}
