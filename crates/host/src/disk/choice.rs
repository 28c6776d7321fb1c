//! Whether this process uses io_uring. Each thread asks before each transfer, so it can change at any time.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use serde::{Deserialize, Serialize};

use super::ring::Ring;

static USES_ONLY_THREADS: AtomicBool = AtomicBool::new(false);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DiskEngine {
    #[default]
    IoUring,
    Threads,
}

impl DiskEngine {
    pub fn choose(self) {
        USES_ONLY_THREADS.store(self == DiskEngine::Threads, Relaxed);
    }

    pub(crate) fn uses_only_threads() -> bool {
        USES_ONLY_THREADS.load(Relaxed)
    }

    pub(crate) fn has_rings() -> bool {
        static KERNEL_ALLOWS: OnceLock<bool> = OnceLock::new();
        let complain = |error: &_| {
            log!("io_uring is not available ({error}); using only threads for the disk")
        };
        !Self::uses_only_threads()
            && *KERNEL_ALLOWS.get_or_init(|| Ring::open().inspect_err(complain).is_ok())
    }
}
