//! Why a client may not open the volume, or write. Few clients show that, so the log says it too.

use std::time::Duration;

use twinvol_admin::report::access;
use twinvol_mirror::{Node, RequestError};

const REPEAT: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct Refusals {
    /// A status is too dear to make for each of a turn's writes.
    cached: Option<(Duration, RequestError, String)>,
    /// A client that reconnects in a loop gets one line a minute.
    last_logged: String,
    quiet_until: Duration,
}

impl Refusals {
    /// Ends with the next step.
    pub(super) fn explain(&mut self, now: Duration, node: &Node, error: RequestError) -> &str {
        self.cached.take_if(|(made, of, _)| (*made, *of) != (now, error));
        let make = || (now, error, access::explain_refusal(&node.status(), error));
        &self.cached.get_or_insert_with(make).2
    }

    pub(super) fn log(&mut self, now: Duration, what: &str, explanation: &str) {
        let line = format!("WARNING: refused {what}: {explanation}").replace(char::is_control, "?");
        if line != self.last_logged || now >= self.quiet_until {
            log!("{line}");
            (self.last_logged, self.quiet_until) = (line, now + REPEAT);
        }
    }
}
