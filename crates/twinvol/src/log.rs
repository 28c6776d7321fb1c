//! The daemon's log: one readable line per event, on standard error.

use std::io::Write;
use std::sync::LazyLock;
use std::time::{Duration, SystemTime};

macro_rules! log {
    ($($format:tt)*) => { $crate::log::line(format_args!($($format)*)) };
}

pub(crate) fn line(message: std::fmt::Arguments<'_>) {
    static HAS_OWN_TIMES: LazyLock<bool> = LazyLock::new(crate::system::service::stderr_is_journal);
    let line = if *HAS_OWN_TIMES {
        format!("{message}\n")
    } else {
        format!("{} {message}\n", humantime::format_rfc3339_millis(SystemTime::now()))
    };
    // Losing the log is no reason to stop serving.
    let _ = std::io::stderr().write_all(line.as_bytes());
}

/// Keeps something that strangers can repeat at will from flooding the log.
#[derive(Default)]
pub(crate) struct Throttle {
    quiet_until: Duration,
}

impl Throttle {
    const QUIET: Duration = Duration::from_secs(30);

    pub(crate) fn allows(&mut self, now: Duration) -> bool {
        let allowed = now >= self.quiet_until;
        if allowed {
            self.quiet_until = now + Self::QUIET;
        }
        allowed
    }
}
