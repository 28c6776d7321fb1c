//! How long each reader tries before it acts on a read that has failed, or has given wrong bytes.
//! See [`Rule::FailedReadSaysNothing`](crate::rules::Rule::FailedReadSaysNothing).
//!
//! | What stays bad | What then happens |
//! |---|---|
//! | Data that the owner reads | The owner repairs or reports it, and reads it again later |
//! | Data that the sweep moves | It is kept where it is: see [`unmoved`](crate::unmoved) |
//! | A page or a lot that is needed, beyond its parity | The store fails, and overwrites nothing |
//! | Anything at a start | See [`start`](crate::start) |

use std::time::Duration;

use crate::disk::Outcome;

/// For so long, a running store takes a read error for one that may pass.
pub(crate) const READ_PATIENCE: Duration = Duration::from_secs(60);
/// Wrong bytes seldom pass.
const PATIENCE_WITH_WRONG_BYTES: Duration = Duration::from_secs(2);
/// A store that is not running has no clock, and counts instead.
const ATTEMPTS: usize = 12;

/// Whether metadata that has been bad `since` then, and for which this was `found`, is worth another read.
pub(crate) fn may_pass(now: Duration, since: Duration, found: &[Outcome]) -> bool {
    let has_failed = found.iter().any(Result::is_err);
    now < since + if has_failed { READ_PATIENCE } else { PATIENCE_WITH_WRONG_BYTES }
}

/// For a store that is not running. Returns the first result that is good, or else the last.
pub fn reread<T>(mut read: impl FnMut() -> T, is_good: impl Fn(&T) -> bool) -> T {
    (1..ATTEMPTS).map(|_| read()).find(is_good).unwrap_or_else(read)
}
