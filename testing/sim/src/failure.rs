//! Failures come in two grades, and either fails a run.
//!
//! A *grave* one is a lost write, a wrong read, a loss that is not reported or a false claim to be
//! mirrored. It is a panic, and so is whatever else keeps a run from reaching its end. A false loss, a
//! false divergence, an unanswered request and an endless meeting are grave too, but the run goes on.
//! A *lesser* one is a needless error, close, copy or alarm. The run goes on after it, to show that
//! it is only that.

use std::cell::RefCell;
use std::fmt;
use std::panic::{self, AssertUnwindSafe, Location};
use std::sync::Once;

/// `assert!` for a failure of this grade, after which the run goes on.
macro_rules! check {
    ($grade:ident, $holds:expr, $($message:tt)+) => {
        if !$holds {
            $crate::failure::note_and_go_on($crate::failure::Grade::$grade, format!($($message)+));
        }
    };
}

macro_rules! grave {
    ($($check:tt)+) => { check!(Grave, $($check)+) };
}

macro_rules! lesser {
    ($($check:tt)+) => { check!(Lesser, $($check)+) };
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Grade {
    Grave,
    Lesser,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Failure {
    pub grade: Grade,
    /// The message without its nodes, numbers and details: the same for each case of one check.
    pub kind: String,
    pub message: String,
    /// The file and line of the check.
    pub place: String,
}

thread_local! {
    /// The failures so far, while [`judge`] runs a case on this thread.
    static FAILURES: RefCell<Option<Vec<Failure>>> = const { RefCell::new(None) };
}

/// Runs a case. Returns its result unless it panicked, and its first failure of each kind, with the
/// grave one first.
pub fn judge<T>(case: impl FnOnce() -> T) -> (Option<T>, Vec<Failure>) {
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let usual = panic::take_hook();
        panic::set_hook(Box::new(move |info| {
            if !note(Grade::Grave, info.payload_as_str().unwrap_or("a panic"), info.location()) {
                usual(info);
            }
        }));
    });
    let outer = FAILURES.replace(Some(Vec::new()));
    let result = panic::catch_unwind(AssertUnwindSafe(case)).ok();
    let mut failures = FAILURES.replace(outer).expect("it was set above");
    failures.sort_by_key(|failure| failure.grade);
    assert!(result.is_some() || !failures.is_empty(), "another hook has taken a panic");
    (result, failures)
}

/// Outside [`judge`], as in a scripted test, nobody would look at a record, so this panics.
#[track_caller]
pub(crate) fn note_and_go_on(grade: Grade, message: String) {
    if std::env::var_os("TWINVOL_SIM_TRACE").is_some() {
        println!("{grade}: {message}");
    }
    assert!(note(grade, &message, Some(Location::caller())), "{message}");
}

/// Returns whether a case is being judged.
fn note(grade: Grade, message: &str, place: Option<&Location>) -> bool {
    FAILURES.with_borrow_mut(|failures| {
        let Some(failures) = failures else { return false };
        let kind = kind_of(message);
        if !failures.iter().any(|it| it.grade == grade && it.kind == kind) {
            let place = place.map_or(String::new(), |it| format!("{}:{}", it.file(), it.line()));
            failures.push(Failure { grade, kind, message: message.replace('\n', " "), place });
        }
        true
    })
}

fn kind_of(message: &str) -> String {
    let head = message.split(['\n', '{', '[']).next().unwrap_or_default();
    let mut words = Vec::from_iter(head.split_whitespace().map(|word| {
        let bare = word.trim_end_matches([',', ':']).trim_end_matches("'s");
        let varies = matches!(bare, "A" | "B") || word.contains(|c: char| c.is_ascii_digit());
        if varies { "_" } else { word }
    }));
    words.dedup();
    words.join(" ")
}

impl fmt::Display for Grade {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(if *self == Grade::Grave { "grave" } else { "lesser" })
    }
}

impl fmt::Display for Failure {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}: {} ({})", self.grade, self.message, self.place)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lesser_failure_does_not_hide_a_grave_one_after_it() {
        let (_, failures) = judge(|| {
            lesser!(false, "A closes connection 7");
            lesser!(false, "B closes connection 12");
            panic!("B's disk has lost w3 w4");
        });
        let kinds = Vec::from_iter(failures.iter().map(|it| (it.grade, &it.kind[..])));
        let expected =
            [(Grade::Grave, "_ disk has lost _"), (Grade::Lesser, "_ closes connection _")];
        assert_eq!(kinds, expected);
    }

    #[test]
    #[should_panic = "a needless copy"]
    fn a_lesser_failure_fails_a_scripted_test() {
        lesser!(false, "a needless copy");
    }
}
