//! Starts and stops the service's units, and guards them from starting in any other way.

use std::cell::RefCell;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use rustix::process::{Pid, Signal, kill_process};
use twinvol_host::system::control_groups;

use crate::files::{remove_file, write_file};
use crate::settings::Settings;
use crate::systemd::{self, Properties, systemctl_unless};
use crate::tool::go_on;
use crate::work::Patience;
use crate::{members, tool, watch};

const CONFIGURATION: &str = "/etc/systemd/system";
/// How long a unit that is optional, or has hung, may take to stop.
const STOP_LIMIT: Duration = Duration::from_secs(10);
/// After so many, what is left waits in the kernel, and no signal ends it.
const KILLS: u32 = 6;
/// How long a process that has been killed may take to close its files.
const DYING_LIMIT: Duration = Duration::from_secs(2);

pub(crate) fn runner(name: &str) -> String {
    format!("twinvol-service@{name}.service")
}

/// The units can start only while this exists, which is only while the volume is mounted.
fn permit(name: &str) -> PathBuf {
    format!("/run/twinvol-service/{name}.serving").into()
}

/// Guards just these units, and no others. Returns whether that has changed anything.
pub(crate) fn guard(name: &str, units: &[String]) -> Result<bool> {
    let changes = wrong_guards(name, units)?;
    for (path, text) in &changes {
        text.as_ref().map_or_else(|| remove_file(path), |text| write_file(path, text, 0o644))?;
    }
    Ok(!changes.is_empty())
}

/// Each with the text that it should have, unless it should go.
pub(crate) fn wrong_guards(name: &str, units: &[String]) -> Result<Vec<(PathBuf, Option<String>)>> {
    let file = format!("twinvol-service-{name}.conf");
    let path = |unit: &str| Path::new(CONFIGURATION).join(format!("{unit}.d/{file}"));
    let mut wrong = Vec::new();
    for (unit, shown) in units.iter().zip(Properties::of(units, "FragmentPath,SourcePath")?) {
        let text = guard_text(name, &shown);
        if !fs::read_to_string(path(unit)).is_ok_and(|it| it.trim_end() == text) {
            wrong.push((path(unit), Some(text)));
        }
    }
    for directory in fs::read_dir(CONFIGURATION)? {
        let guard = directory?.path().join(&file);
        if guard.exists() && !units.iter().any(|it| path(it) == guard) {
            wrong.push((guard, None));
        }
    }
    Ok(wrong)
}

pub(crate) fn reload() -> Result<()> {
    tool::run("systemctl", ["daemon-reload"]).map(drop)
}

/// A package starts its unit at each update, and is left half installed if that gives an error. So such
/// a unit is skipped quietly. Any other start is a person's mistake, and is refused aloud.
fn guard_text(name: &str, unit: &Properties) -> String {
    let is_in = |place: &str| unit.get("FragmentPath").starts_with(place);
    let is_packaged =
        is_in("/lib/") || is_in("/usr/lib/") || unit.get("SourcePath").starts_with("/etc/init.d/");
    let test = if is_packaged && !unit.id().contains('@') { "Condition" } else { "Assert" };
    format!(
        "# Written by `twinvol service set`: this unit runs only where twinvol has mounted {name}.\n\
         [Unit]\n{test}PathExists={}\nAfter={}",
        permit(name).display(),
        runner(name)
    )
}

/// If it is called off, systemd's jobs go on until [`stop`] replaces them.
pub(crate) fn start(settings: &Settings, is_called_off: &dyn Fn() -> bool) -> Result<()> {
    write_file(&permit(&settings.name), "", 0o644)?;
    let started = systemctl_unless(&["start"], &settings.vital_units(), is_called_off);
    started.and_then(|_| watch::check_start(settings)).inspect_err(|_| {
        // Or systemd's own limit on starts would refuse the next try.
        let _ = systemd::ask(&["reset-failed"], &settings.plan.units);
    })
}

/// Units that are at work get time to stop, unless they or systemd `have_hung`.
pub(crate) fn stop(settings: &Settings, have_hung: bool) -> Result<()> {
    let Settings { name, plan, .. } = settings;
    remove_file(&permit(name))?;
    // Side by side, since systemd may keep the others waiting for an optional one.
    std::thread::scope(|scope| {
        scope.spawn(|| go_on(stop_or_kill(&plan.optional)));
        if have_hung {
            return stop_or_kill(&plan.units);
        }
        let patience = RefCell::new(Patience::new(settings, Instant::now()));
        stop_until(&plan.units, &|| {
            patience.borrow_mut().is_over(Instant::now(), members::with_dependents)
        })
    })
}

pub(crate) fn stop_or_kill(units: &[String]) -> Result<()> {
    let began = Instant::now();
    stop_until(units, &|| began.elapsed() >= STOP_LIMIT)
}

/// Nothing of theirs is left, whatever their `KillMode=` is, and even if systemd cannot be asked.
fn stop_until(units: &[String], is_late: &dyn Fn() -> bool) -> Result<()> {
    let mut stopped = systemctl_unless(&["stop"], units, is_late);
    let mut was_late = stopped.is_err() && is_late();
    // Each of a unit's commands for its stop may hang in turn.
    for _ in 0..KILLS {
        kill(units);
        if !was_late {
            break;
        }
        let began = Instant::now();
        let is_late = || began.elapsed() >= STOP_LIMIT;
        stopped = systemctl_unless(&["stop"], units, &is_late);
        // With nothing left of them, it is systemd that does not get on.
        was_late = stopped.is_err() && is_late() && processes_of(units).into_iter().any(lives);
    }
    ensure!(!was_late, "{} did not end when killed; restart this machine", units.join(" "));
    // They have ended all the same, and so the service can move.
    go_on(stopped.map(drop));
    Ok(())
}

fn lives(process: Pid) -> bool {
    let status = fs::read_to_string(format!("/proc/{}/status", process.as_raw_nonzero()));
    status.is_ok_and(|it| !it.contains("(zombie)"))
}

/// At once, and systemd does not start them again.
pub(crate) fn end(Settings { name, plan, .. }: &Settings) {
    go_on(remove_file(&permit(name)));
    kill(&plan.all_units());
}

/// It runs no program, since the system's disk may be dead.
fn kill(units: &[String]) {
    let began = Instant::now();
    let mut left = processes_of(units);
    if !left.is_empty() {
        eprintln!("killing what is left of {}", units.join(" "));
    }
    while !left.is_empty() && began.elapsed() < DYING_LIMIT {
        left.into_iter().for_each(|it| _ = kill_process(it, Signal::KILL));
        std::thread::sleep(Duration::from_millis(20));
        left = processes_of(units);
    }
}

fn processes_of(units: &[String]) -> Vec<Pid> {
    let is_theirs = |line: &str| {
        let unit = line.splitn(3, ':').nth(2).and_then(control_groups::unit_of);
        units.iter().any(|it| Some(it.as_str()) == unit)
    };
    let processes =
        fs::read_dir("/proc").into_iter().flatten().flatten().filter(|_| !units.is_empty());
    let theirs = processes.filter_map(|it| {
        let pid = Pid::from_raw(it.file_name().to_str()?.parse().ok()?)?;
        fs::read_to_string(it.path().join("cgroup")).ok()?.lines().any(is_theirs).then_some(pid)
    });
    theirs.collect()
}

pub(crate) fn running(units: &[String]) -> Result<Vec<String>> {
    let units = Properties::of(units, "SubState")?.into_iter();
    Ok(units.filter(|it| it.get("SubState") == "running").map(|it| it.id().to_owned()).collect())
}

/// A unit's process, in a tree of control groups that only tests use. That takes root.
#[cfg(test)]
pub(crate) struct Member {
    pub(crate) unit: String,
    process: std::process::Child,
    tree: tempfile::TempDir,
}

#[cfg(test)]
impl Member {
    pub(crate) fn start() -> Member {
        let tree = tempfile::TempDir::with_prefix("twinvol-test-").unwrap();
        let name = tree.path().file_name().unwrap().to_str().unwrap();
        // The kernel may keep a tree after its unmount, so all runs share one.
        let (unit, options) = (format!("{name}.service"), "none,name=twinvol-test");
        tool::run("mount", ["-t", "cgroup", "-o", options, "none", tree.path().to_str().unwrap()])
            .unwrap();
        let process = std::process::Command::new("sleep").arg("100").spawn().unwrap();
        fs::create_dir(tree.path().join(&unit)).unwrap();
        let member = Member { unit, process, tree };
        member.adopt(&member.process);
        member
    }

    pub(crate) fn adopt(&self, process: &std::process::Child) {
        let list = self.tree.path().join(&self.unit).join("cgroup.procs");
        fs::write(list, process.id().to_string()).unwrap();
    }

    pub(crate) fn runs(&self) -> bool {
        let status = fs::read_to_string(format!("/proc/{}/status", self.process.id())).unwrap();
        let is_killed = |it: &str| it.starts_with("ShdPnd:") && it.ends_with("100");
        !status.contains("(zombie)") && !status.lines().any(is_killed)
    }
}

#[cfg(test)]
impl Drop for Member {
    fn drop(&mut self) {
        let _ = (self.process.kill(), self.process.wait());
        let _ = fs::remove_dir(self.tree.path().join(&self.unit));
        let _ = crate::mount::abandon(self.tree.path().to_str().unwrap());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Q75. No systemd knows these units, so their stop kills nothing, as with `KillMode=process`.
    #[test]
    fn a_stop_leaves_no_process_of_its_units_and_ends_no_other() {
        let (job, other) = (Member::start(), Member::start());
        stop_until(std::slice::from_ref(&job.unit), &|| false).unwrap();
        assert!(!job.runs() && other.runs());
    }

    #[test]
    fn only_a_unit_that_a_package_starts_is_kept_back_without_an_error() {
        for (id, folder, test) in [
            ("postgresql.service", "/lib", "Condition"),
            ("postgresql@15-main.service", "/lib", "Assert"),
            ("till.service", "/etc", "Assert"),
        ] {
            let shown = format!("Id={id}\nFragmentPath={folder}/systemd/system/{id}");
            let text = guard_text("depot", &Properties::parse(&shown)[0]);
            assert!(text.contains(&format!("\n{test}PathExists=/run/twinvol-service/")), "{text}");
        }
    }
}
