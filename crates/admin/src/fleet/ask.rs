//! Asking hundreds of nodes at once, within one timeout.

use std::sync::mpsc;
use std::time::{Duration, Instant};

use twinvol_host::directory::keys::SecretKey;

use crate::control::admin::client::{self, Endpoint, Failure};
use crate::control::{Query, Response};

type Question = (Endpoint, Query);
type Answer = Result<Response, Failure>;

const MORE_ROUNDS: usize = 3;
const STACK_BYTES: usize = 512 << 10;
/// Lets a thread that has just run out of time say what it was waiting for.
const GRACE: Duration = Duration::from_millis(100);

/// Asks all at once, and returns their answers in the same order within `timeout`.
pub(super) fn ask_all(key: &SecretKey, questions: Vec<Question>, timeout: Duration) -> Vec<Answer> {
    Round::run(key, questions, timeout).answers
}

/// The same, for questions that change nothing. If answers were still pouring in when the time ran
/// out, this machine or its network was too busy, and silence proves nothing: so it asks again.
pub(super) fn ask_all_fairly(
    key: &SecretKey,
    questions: &[Question],
    timeout: Duration,
) -> Vec<Answer> {
    let Round { mut answers, mut was_crowded } = Round::run(key, questions.to_vec(), timeout);
    for _ in 0..MORE_ROUNDS {
        if !was_crowded {
            break;
        }
        let is_late = |&at: &usize| answers[at].as_ref().is_err_and(Failure::is_silence);
        let late: Vec<_> = (0..answers.len()).filter(is_late).collect();
        let round =
            Round::run(key, late.iter().map(|&at| questions[at].clone()).collect(), timeout);
        late.into_iter().zip(round.answers).for_each(|(at, answer)| answers[at] = answer);
        was_crowded = round.was_crowded;
    }
    answers
}

struct Round {
    answers: Vec<Answer>,
    /// Answers were still coming in the last tenth of the time, or a thread did not get to run.
    was_crowded: bool,
}

/// How far one node's thread has come.
enum Progress {
    NotStarted,
    LookingUp,
    Asking,
    Finished(Answer, Instant),
}

impl Round {
    /// Each node has a thread, so silent ones cost one timeout in all. A thread that is stuck
    /// looking up a name cannot be interrupted: it is left to end when the resolver gives up.
    fn run(key: &SecretKey, questions: Vec<Question>, timeout: Duration) -> Round {
        let deadline = Instant::now() + timeout;
        let (sender, receiver) = mpsc::channel();
        let mut threads = Vec::new();
        for (at, (node, query)) in questions.into_iter().enumerate() {
            let (sender, key) = (sender.clone(), key.clone());
            let ask = move || {
                let tell = |progress| drop(sender.send((at, progress)));
                if node.address.literal().is_none() {
                    tell(Progress::LookingUp);
                }
                let addresses = node.address.resolve().map_err(|_| Failure::NoSuchName);
                let answer = addresses.and_then(|addresses| {
                    tell(Progress::Asking);
                    client::ask(&addresses, node.key, &key, &query, deadline)
                });
                tell(Progress::Finished(answer, Instant::now()));
            };
            threads.push(match std::thread::Builder::new().stack_size(STACK_BYTES).spawn(ask) {
                Ok(_) => Progress::NotStarted,
                Err(error) => Progress::Finished(Err(Failure::Unreachable(error)), deadline),
            });
        }
        drop(sender);
        let left = || (deadline + GRACE).saturating_duration_since(Instant::now());
        while let Ok((at, progress)) = receiver.recv_timeout(left()) {
            threads[at] = progress;
        }
        let was_crowded = threads.iter().any(|thread| match thread {
            Progress::NotStarted | Progress::Asking => true,
            Progress::LookingUp => false,
            Progress::Finished(Ok(_), when) => *when + timeout / 10 > deadline,
            Progress::Finished(Err(_), when) => *when > deadline + GRACE,
        });
        let answers = threads.into_iter().map(|thread| match thread {
            Progress::NotStarted => Err(Failure::NoConnection),
            Progress::LookingUp => Err(Failure::NoSuchName),
            Progress::Asking => Err(Failure::Slow),
            Progress::Finished(answer, _) => answer,
        });
        Round { answers: answers.collect(), was_crowded }
    }
}
