//! Short storms, on one machine and on "machines" that are network namespaces. Needs root.

use std::path::Path;
use std::process::Command;
use std::time::{SystemTime, UNIX_EPOCH};

use tempfile::TempDir;
use twinvol_rig::{Link, Output, PATIENCE, Process, Side, build_daemon, run};

const STORM: &str = env!("CARGO_BIN_EXE_twinvol-storm");
const SHORT: &str = "--flaps 6 --storm-seconds 18 --calm-seconds 2 --idle-seconds 2";

/// A number from the report's first table.
fn figure(report: &Output, name: &str) -> u64 {
    let cells = |line| Vec::from_iter(str::split(line, '|').map(str::trim));
    let row = report.stdout.lines().map(cells).find(|row| row.get(1) == Some(&name));
    row.and_then(|row| row[2].parse().ok()).unwrap_or_else(|| panic!("no figure for {name}"))
}

fn assert_ends(report: &Output, code: i32, summary: &str) {
    println!("{}{}", report.stderr, report.stdout);
    assert_eq!(report.code, Some(code));
    assert!(report.stdout.lines().last().is_some_and(|line| line.starts_with(summary)));
}

#[test]
fn every_promise_holds_through_a_small_storm() {
    let mut storm = Command::new(STORM);
    storm.args(["local", "--pairs", "9", "--writes-per-second", "1000"]).args(SHORT.split(' '));
    storm.arg("--out").arg(Path::new(env!("CARGO_TARGET_TMPDIR")).join("storm"));
    let report = run(storm.arg("--twinvol").arg(build_daemon()));
    assert_ends(&report, 0, "storm: PASS");
    for name in ["Resyncs", "Kills", "- diverged, and resolved", "Reads checked under load"] {
        assert!(figure(&report, name) > 0, "{name}");
    }
}

#[test]
fn machines_need_only_a_clock_and_one_that_never_comes_up_is_reported() {
    let (daemon, scratch) = (build_daemon(), TempDir::new().unwrap());
    let links = [Link::new(), Link::new()];
    let hosts = [Link::HOSTS[0], Link::HOSTS[0], Link::HOSTS[1], Link::HOSTS[1]].join(",");
    let start = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_secs() + 8;
    let machines = [0, 1, 2].map(|index| {
        let mut machine = links[index % 2].namespace(Side::BOTH[index / 2]).command(STORM);
        machine.args(["machine", "--hosts", &hosts, "--index", &index.to_string()]);
        machine.args(["--start", &start.to_string(), "--busy-writes-per-second", "200"]);
        machine.args(SHORT.split(' ')).arg("--twinvol").arg(&daemon);
        machine.arg("--dir").arg(scratch.path()).arg("--out").arg(scratch.path());
        Process::spawn(machine)
    });
    let codes = machines.map(|mut machine| machine.wait(4 * PATIENCE).and_then(|end| end.code()));
    let mut merge = Command::new(STORM);
    let report = run(merge.arg("report").arg(scratch.path()).arg("--out").arg(scratch.path()));
    assert_ends(&report, 3, "storm: INCOMPLETE, 2 node(s)");
    assert_eq!(codes, [Some(0), Some(3), Some(0)]);
    assert!(report.stdout.contains("never came up") && report.stdout.contains("1b: no result"));
    assert_eq!(figure(&report, "Pairs checked"), 1);
    assert!(figure(&report, "Resyncs") > 0);
}

#[test]
fn two_machines_carry_several_pairs_and_the_office_sees_them_all() {
    let (daemon, scratch, link) = (build_daemon(), TempDir::new().unwrap(), Link::new());
    let start = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_secs() + 20;
    let part = |side: Side, name: &str| {
        let mut part = link.namespace(side).command(STORM);
        part.args([name, "--start", &start.to_string()]).arg("--twinvol").arg(&daemon);
        part.arg("--out").arg(scratch.path());
        part
    };
    let [a, b] = Side::BOTH.map(|side| {
        let mut machine = part(side, "machine");
        machine.args(["--hosts", &Link::HOSTS.join(","), "--index", &side.index().to_string()]);
        machine.args(["--pairs", "4", "--cut-percent", "75", "--office", Link::HOSTS[0]]);
        machine.args(["--writes-per-second", "50", "--busy-writes-per-second", "200"]);
        machine.args(SHORT.split(' ')).arg("--dir").arg(scratch.path());
        machine
    });
    let parts = [a, b, part(Side::A, "office")].map(Process::spawn);
    let codes = parts.map(|mut part| part.wait(4 * PATIENCE).and_then(|end| end.code()));
    let mut merge = Command::new(STORM);
    let report = run(merge.arg("report").arg(scratch.path()).arg("--out").arg(scratch.path()));
    assert_ends(&report, 0, "storm: PASS");
    assert_eq!(codes, [Some(0); 3]);
    assert_eq!([figure(&report, "Pairs checked"), figure(&report, "- nodes in each")], [4, 8]);
    assert!(!report.stdout.contains("did not list it"));
}
