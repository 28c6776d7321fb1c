//! A short form of `make sim`.

use twinvol_sim::search::Search;
use twinvol_sim::{runner, schedule};

/// In every fourth, a full disk refuses even reserved space. That leaves 3,000 in which it does not.
const SEEDS: std::ops::Range<u64> = 0..4000;

fn threads() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from).min(8)
}

#[test]
fn random_schedules_keep_every_promise() {
    let report = runner::run(SEEDS, threads(), |seed| schedule::run(seed, false));
    let failures = report.describe_failures(|seed| format!("replay {seed} --trace"));
    assert!(failures.is_empty(), "{failures}");
}

/// Seeds that once failed. A change to the schedules or the disk operations gives them other runs,
/// so each that showed a bug in the system has a named test too.
#[test]
fn so_do_the_seeds_that_once_failed() {
    for seed in
        [14695, 110273572, 300646388, 400287915, 571008062, 600841305, 800390146, 1101173448]
    {
        schedule::run(seed, false);
    }
    for seed in
        [210132211, 210270429, 220061167, 220434379, 221078374, 410175955, 510972630, 550807889]
    {
        schedule::run_with_restores(seed, false);
    }
    for seed in [84723, 320299716, 620006910, 620022636] {
        schedule::run_with_debts(seed, false);
    }
}

#[test]
fn so_do_schedules_full_of_restores() {
    let report = runner::run(SEEDS, threads(), |seed| schedule::run_with_restores(seed, false));
    let failures = report.describe_failures(|seed| format!("replay {seed} --trace --restores"));
    assert!(failures.is_empty(), "{failures}");
}

/// These are long, so there are fewer.
#[test]
fn so_do_schedules_full_of_debts() {
    let report = runner::run(0..600, threads(), |seed| schedule::run_with_debts(seed, false));
    let failures = report.describe_failures(|seed| format!("replay {seed} --trace --debts"));
    assert!(failures.is_empty(), "{failures}");
}

#[test]
fn no_fault_at_any_step_of_a_meeting_breaks_a_promise() {
    let search = Search::new(1);
    let report = runner::run(0..search.cases(), threads(), |case| search.run(case, false));
    let failures = report.describe_failures(|case| format!("replay {case} --trace --faults 1"));
    assert!(failures.is_empty(), "{failures}");
}

#[test]
fn a_seed_always_gives_the_same_run() {
    for seed in 0..20 {
        assert_eq!(schedule::run(seed, false).to_string(), schedule::run(seed, false).to_string());
    }
}
