//! The tests run in format 8, and these run them again in format 7, which a node beside 0.3.0 still writes.
//! `TWINVOL_STORE_FORMAT=7` does that for any one of them.

use std::process::Command;

const VARIABLE: &str = "TWINVOL_STORE_FORMAT";

/// Whether the format under test is 8.
pub(super) fn has_twins() -> bool {
    std::env::var_os(VARIABLE).is_none_or(|it| it != "7")
}

fn run_again(prefixes: &[&str]) {
    for prefix in prefixes {
        let mut tests = Command::new(std::env::current_exe().unwrap());
        tests.env(VARIABLE, "7").args(["--test-threads=1", &format!("tests::{prefix}")]);
        let output = tests.output().unwrap();
        let text = String::from_utf8_lossy(&output.stdout);
        assert!(output.status.success() && !text.contains(" 0 passed"), "{text}");
    }
}

#[test]
fn damage_and_starts() {
    run_again(&["damage::", "read_errors::", "starts::"]);
}

#[test]
fn full_disks() {
    run_again(&["no_room::", "space::"]);
}

#[test]
fn the_sweep_and_large_sets() {
    run_again(&["floods::", "pace::", "parking::", "sparse::", "sweeping::"]);
    run_again(&["bursts::"]);
}

#[test]
fn the_model() {
    run_again(&["faults::a_store_agrees", "faults::a_store_with_deposits", "faults::ordering"]);
}

#[test]
fn the_rules() {
    run_again(&["faults::breaking"]);
}
