//! The short form of `make database-drill`. Needs root.

use std::path::Path;
use std::process::Command;

use twinvol_rig::{Output, build_daemon, run};

fn drill(name: &str, arguments: &[&str]) -> Output {
    let mut drill = Command::new(env!("CARGO_BIN_EXE_twinvol-database-drill"));
    drill.args(arguments).arg("--twinvol").arg(build_daemon());
    run(drill.arg("--evidence").arg(Path::new(env!("CARGO_TARGET_TMPDIR")).join(name)))
}

#[test]
fn no_sale_is_lost_in_any_scenario() {
    drill("database-drill", &["--rounds=17", "--pairs=2"]).ok();
}

#[test]
fn recover_lists_what_the_loser_did_in_both_databases() {
    drill("database-drill-recover", &["--only=recover", "--rounds=1"]).ok();
}

#[test]
fn recover_puts_back_only_what_fits_odd_schemas() {
    drill("database-drill-oddities", &["--only=recover-oddities", "--rounds=1"]).ok();
}

#[test]
fn recover_applies_the_voids_of_a_loser_that_wrote_nothing_else() {
    drill("database-drill-voids", &["--only=recover-voids", "--rounds=1"]).ok();
}

/// Without the hold, two mounts destroy each other's sales, and the drill must notice.
#[test]
fn sales_are_found_to_be_lost_on_a_shared_volume() {
    let arguments = ["--access=shared", "--only=two-mounts,idle-mount", "--rounds=4"];
    let Output { code, stdout, stderr, .. } = drill("database-drill-shared", &arguments);
    assert!(code == Some(1) && stdout.contains("are not in the volume or any copy"), "{stderr}");
}
