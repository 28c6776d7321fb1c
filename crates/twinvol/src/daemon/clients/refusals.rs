//! Why a client may not write. Most clients show only the errno, so the log says it too.

use std::time::Duration;

use twinvol_mirror::{Node, RequestError};

use crate::report::access;

#[derive(Default)]
pub(super) struct Refusals {
    /// A status is too dear to make for each of a turn's writes.
    cached: Option<(Duration, RequestError, String)>,
    /// A client that reconnects in a loop gets one line.
    last_logged: String,
}

impl Refusals {
    /// Ends with the next step.
    pub(super) fn explain(&mut self, now: Duration, node: &Node, error: RequestError) -> &str {
        self.cached.take_if(|(made, of, _)| (*made, *of) != (now, error));
        let make = || (now, error, access::explain_refusal(&node.status(), error));
        &self.cached.get_or_insert_with(make).2
    }

    pub(super) fn log(&mut self, client: &str, explanation: &str) {
        let client = client.replace(char::is_control, "?");
        let line = format!("WARNING: refused the writes of {client}: {explanation}");
        if line != self.last_logged {
            log!("{line}");
            self.last_logged = line;
        }
    }
}
