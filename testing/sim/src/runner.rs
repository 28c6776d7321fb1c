//! Runs numbered cases on several threads, and collects their failures.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};

use crate::Coverage;
use crate::failure::{self, Failure, Grade};

#[derive(Default)]
pub struct Report {
    pub coverage: Coverage,
    /// By case. One case may have several.
    pub failures: Vec<(u64, Failure)>,
}

pub fn run(cases: Range<u64>, threads: usize, case: impl Fn(u64) -> Coverage + Sync) -> Report {
    let (next, report) = (AtomicU64::new(cases.start), Mutex::new(Report::default()));
    let work = || {
        let numbers = std::iter::repeat_with(|| next.fetch_add(1, Ordering::Relaxed));
        for number in numbers.take_while(|number| *number < cases.end) {
            let (coverage, failures) = failure::judge(|| case(number));
            let mut report = report.lock().expect("no case runs under the lock");
            report.coverage.add(coverage.unwrap_or_default());
            report.failures.extend(failures.into_iter().map(|failure| (number, failure)));
        }
    };
    std::thread::scope(|scope| (0..threads).for_each(|_| drop(scope.spawn(work))));
    let mut report = report.into_inner().expect("no case runs under the lock");
    report.failures.sort();
    report
}

impl Report {
    /// How many cases had a grave failure, and how many had only lesser ones.
    pub fn grave_and_lesser(&self) -> (usize, usize) {
        let grave = self.failures.iter().filter(|(_, it)| it.grade == Grade::Grave);
        let grave = BTreeSet::from_iter(grave.map(|(case, _)| case)).len();
        let failed = BTreeSet::from_iter(self.failures.iter().map(|(case, _)| case)).len();
        (grave, failed - grave)
    }

    /// The first few failures of each kind, each with the command that replays it.
    pub fn describe_failures(&self, replay: impl Fn(u64) -> String) -> String {
        let mut kinds = BTreeMap::<_, Vec<_>>::new();
        for (case, it) in &self.failures {
            kinds.entry((it.grade, &it.kind, &it.place)).or_default().push((*case, &it.message));
        }
        let mut text = String::new();
        for ((grade, kind, place), failures) in kinds {
            text += &format!("{} {grade}: {kind} ({place})\n", failures.len());
            for (case, message) in failures.into_iter().take(4) {
                let command = "cargo run --profile sim -p twinvol-sim --";
                text += &format!("    {message}\n        {command} {}\n", replay(case));
            }
        }
        text
    }
}
