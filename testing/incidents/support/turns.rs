//! Bounds how many incidents run at once. Each has two daemons and their clients, on one disk.

use std::cell::OnceCell;
use std::sync::{Condvar, Mutex};

static RUNNING: Mutex<usize> = Mutex::new(0);
static FINISHED: Condvar = Condvar::new();

struct Turn;

thread_local! {
    /// Each test has a thread of its own, so the turn ends with the test.
    static TURN: OnceCell<Turn> = const { OnceCell::new() };
}

pub(crate) fn wait_for_turn() {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let limit = (cores / 4).clamp(2, 6);
    TURN.with(|turn| {
        turn.get_or_init(|| {
            *FINISHED.wait_while(RUNNING.lock().unwrap(), |count| *count >= limit).unwrap() += 1;
            Turn
        });
    });
}

impl Drop for Turn {
    fn drop(&mut self) {
        *RUNNING.lock().unwrap() -= 1;
        FINISHED.notify_one();
    }
}
