//! The incidents are told of nodes that wait for each other. Their twins have the short patience, or the
//! shipped one.

use std::process::Command;
use std::time::Duration;

use twinvol_sim::TWIN;

use crate::millis;

/// These are about how long a node waits. `impatience` has the only writer's side of that.
const ABOUT_WAITING: &[&str] = &[
    "patience::",
    "long_waits::",
    "leases::a_read_waits_only_for_a_round_trip",
    "mirroring::a_peer_whose_disk_",
    "costs::a_mirrored_write_costs_one_round_trip",
];

/// The writer is so quick that the link heals before the peer has let go of it, and delivers the write.
const END_OTHERWISE: &[&str] =
    &["memo::accept_lets_a_guest_serve_although_it_had_a_write_in_flight_at_the_cut"];

/// Together they take ten times as long as the rest, so `make sim` runs their twins, but for the two longest.
const LONG: &[&str] = &[
    "every_step::",
    "history::",
    "long_faults::",
    "other_systems::s10_",
    "own_partitions::",
    "passing_errors::",
    "reused_numbers::",
    "short_turns::",
];

/// Those among them that keep a write in flight.
const IN_FLIGHT: &[&str] = &[
    "long_faults::a_copy_of_trims_that_were_in_flight_fits_on_a_small_disk",
    "reused_numbers::a_sale_that_a_restored_machine_had_acknowledged",
];

pub(crate) fn is_twin() -> bool {
    std::env::var_os(TWIN).is_some()
}

/// A write stays in flight through this much of a cut,
pub(crate) fn short_cut() -> Duration {
    millis(if is_twin() { 15 } else { 100 })
}

/// and through this much of a hang of the peer's disk.
pub(crate) fn short_hang() -> Duration {
    millis(if is_twin() { 200 } else { 2000 })
}

fn run_twins<'a>(patience: &str, filters: impl IntoIterator<Item = &'a str>) {
    let mut tests = Command::new(std::env::current_exe().unwrap());
    let output =
        tests.env(TWIN, patience).args(["-q", "--test-threads=4"]).args(filters).output().unwrap();
    assert!(
        output.status.success(),
        "with {TWIN}={patience}: {}",
        String::from_utf8_lossy(&output.stdout)
    );
}

fn run_most_twins(patience: &str) {
    let skipped = [&["twins::"], ABOUT_WAITING, END_OTHERWISE, LONG].concat();
    run_twins(patience, skipped.into_iter().flat_map(|name| ["--skip", name]));
    run_twins(patience, IN_FLIGHT.iter().copied());
}

#[test]
fn the_incidents_end_the_same_when_the_only_writer_is_impatient() {
    run_most_twins("short");
}

#[test]
fn the_incidents_end_the_same_with_the_shipped_patience() {
    run_most_twins("shipped");
}

/// Each is now and then ten times as slow as usual.
#[test]
fn the_only_writer_stays_beside_a_jittery_link_or_disk() {
    run_twins(
        "short",
        [
            "patience::a_distant_link_",
            "patience::a_link_with_room_for_several_times_its_load",
            "patience::a_link_that_is_both_distant_and_modest",
            "patience::two_disks_that_are_both_slow",
        ],
    );
}
