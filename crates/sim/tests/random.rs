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

#[test]
fn so_do_schedules_full_of_restores() {
    let report = runner::run(SEEDS, threads(), |seed| schedule::run_with_restores(seed, false));
    let failures = report.describe_failures(|seed| format!("replay {seed} --trace --restores"));
    assert!(failures.is_empty(), "{failures}");
}

/// These are long, so there are fewer.
#[test]
fn so_do_schedules_full_of_switches() {
    let report = runner::run(0..600, threads(), |seed| schedule::run_with_switches(seed, false));
    let failures = report.describe_failures(|seed| format!("replay {seed} --trace --switches"));
    assert!(failures.is_empty(), "{failures}");
}

#[test]
fn so_do_schedules_on_an_exclusive_volume() {
    let report = runner::run(0..2000, threads(), |seed| schedule::run_with_holds(seed, false));
    let failures = report.describe_failures(|seed| format!("replay {seed} --trace --holds"));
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
