//! Many pairs at once, from an operator's machine, through the [admin API](crate::admin).
//!
//! Nothing is remembered between runs: there is the [`inventory`], and what the nodes say now.
//! Whatever goes wrong with one node stays with that node.
//!
//! - [`survey`] asks every node for its status, and [`danger`] ranks the pairs.
//! - [`steps`] plans resolutions and releases, and carries out exactly what was planned.
//! - [`site`] serves the survey as a page.

pub(crate) mod danger;
pub(crate) mod inventory;
pub(crate) mod key_file;
pub(crate) mod site;
pub(crate) mod steps;
pub(crate) mod survey;

use std::sync::mpsc;
use std::time::{Duration, Instant};

use crate::admin::client::{self, Endpoint, Failure};
use crate::control::{Query, Response};
use crate::keys::SecretKey;

const STACK_BYTES: usize = 512 << 10;
/// Lets a thread that has just run out of time say what it was waiting for.
const GRACE: Duration = Duration::from_millis(100);

/// Asks all at once, and returns their answers in the same order within `timeout`.
///
/// Each has a thread, so silent nodes cost one timeout in all. A thread that is stuck looking up a
/// name cannot be interrupted, so it is left behind, to end when the resolver gives up.
pub(crate) fn ask_all(
    key: &SecretKey,
    questions: Vec<(Endpoint, Query)>,
    timeout: Duration,
) -> Vec<Result<Response, Failure>> {
    let deadline = Instant::now() + timeout;
    let (sender, receiver) = mpsc::channel();
    let mut answers = Vec::new();
    for (at, (node, query)) in questions.into_iter().enumerate() {
        let (sender, key) = (sender.clone(), key.clone());
        let stuck = node.address.literal().map_or(Failure::NoSuchName, |_| Failure::NoConnection);
        let ask = move || {
            let Ok(addresses) = node.address.resolve() else {
                return drop(sender.send((at, Err(Failure::NoSuchName))));
            };
            // What to report if this thread is not heard from again.
            let _ = sender.send((at, Err(Failure::Slow)));
            let _ = sender.send((at, client::ask(&addresses, node.key, &key, &query, deadline)));
        };
        let spawned = std::thread::Builder::new().stack_size(STACK_BYTES).spawn(ask);
        answers.push(Err(spawned.map_or_else(Failure::Unreachable, |_| stuck)));
    }
    drop(sender);
    let left = || (deadline + GRACE).saturating_duration_since(Instant::now());
    while let Ok((at, answer)) = receiver.recv_timeout(left()) {
        answers[at] = answer;
    }
    answers
}
