//! The short form of `make drill`: all but the long scenarios once, on one pair. Needs root.

use std::path::Path;
use std::process::{Command, Stdio};

use twinvol_rig::build_daemon;

#[test]
fn every_promise_holds_through_every_scenario() {
    let mut drill = Command::new(env!("CARGO_BIN_EXE_twinvol-drill"));
    drill
        .args(["run", "--brief", "--flaps", "4", "--area-mib", "16", "--twinvol"])
        .arg(build_daemon());
    drill.arg("--evidence").arg(Path::new(env!("CARGO_TARGET_TMPDIR")).join("drill"));
    let output = drill.stderr(Stdio::inherit()).output().unwrap();
    // Last, since the end of a log is what is kept, and the report ends with each breach.
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stdout));
}
