//! Runs numbered cases on several threads, and collects their failures.

use std::cell::RefCell;
use std::ops::Range;
use std::panic::{self, AssertUnwindSafe};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Mutex, Once};

use crate::Coverage;

#[derive(Default)]
pub struct Report {
    pub coverage: Coverage,
    /// Each failed case with its panic, in order.
    pub failures: Vec<(u64, String)>,
}

thread_local! {
    /// Set on the runner's threads, whose panics are reported rather than printed.
    static LAST_PANIC: RefCell<Option<String>> = const { RefCell::new(None) };
}

fn capture_panics() {
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let usual = panic::take_hook();
        panic::set_hook(Box::new(move |info| {
            LAST_PANIC.with_borrow_mut(|last| match last {
                Some(last) => *last = info.to_string().replace('\n', " "),
                None => usual(info),
            });
        }));
    });
    LAST_PANIC.set(Some(String::new()));
}

pub fn run(cases: Range<u64>, threads: usize, case: impl Fn(u64) -> Coverage + Sync) -> Report {
    let (next, report) = (AtomicU64::new(cases.start), Mutex::new(Report::default()));
    let work = || {
        capture_panics();
        let numbers = std::iter::repeat_with(|| next.fetch_add(1, Ordering::Relaxed));
        for number in numbers.take_while(|number| *number < cases.end) {
            let outcome = panic::catch_unwind(AssertUnwindSafe(|| case(number)));
            let mut report = report.lock().expect("no case runs under the lock");
            match outcome {
                Ok(coverage) => report.coverage.add(coverage),
                Err(_) => {
                    let message = LAST_PANIC.with_borrow(Clone::clone).unwrap_or_default();
                    report.failures.push((number, message));
                }
            }
        }
    };
    std::thread::scope(|scope| (0..threads).for_each(|_| drop(scope.spawn(work))));
    let mut report = report.into_inner().expect("no case runs under the lock");
    report.failures.sort();
    report
}

impl Report {
    /// The first few failures of each kind, each with the command that replays it.
    pub fn describe_failures(&self, replay: impl Fn(u64) -> String) -> String {
        let mut kinds = std::collections::BTreeMap::<_, Vec<_>>::new();
        for (case, message) in &self.failures {
            let place = message.split_once(": ").map_or(&message[..], |(place, _)| place);
            kinds.entry(place).or_default().push((*case, message));
        }
        let mut text = String::new();
        for (place, failures) in kinds {
            text += &format!("{} {place}\n", failures.len());
            for (case, message) in failures.into_iter().take(8) {
                let what = message[place.len()..].trim_start_matches(": ");
                let command = "cargo run --profile sim -p twinvol-sim --";
                text += &format!("    {what}\n        {command} {}\n", replay(case));
            }
        }
        text
    }
}
