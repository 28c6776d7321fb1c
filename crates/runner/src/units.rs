//! The service's systemd units, and the guards that keep them from starting in any other way.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};

use crate::settings::{remove_file, write_file};
use crate::tool;

const CONFIGURATION: &str = "/etc/systemd/system";
/// How `systemctl` says that it has lost systemd, as it does at a `daemon-reexec`.
const UNANSWERED: [&str; 6] = [
    "Transport endpoint is not connected",
    "Connection reset by peer",
    "Connection refused",
    "Failed to connect to",
    "connection terminated",
    "disconnected from message bus",
];
const ANSWER_LIMIT: Duration = Duration::from_secs(20);
/// Restarts that go on for this long are a failure, and a calm of this length ends them.
const RESTARTS_LIMIT: Duration = Duration::from_secs(30);
/// So many crashes without such a calm are a loop, in which a unit that is up does not count as serving.
const LOOP: u32 = 3;

pub(crate) fn systemctl(command: &[&str], units: &[String]) -> Result<String> {
    systemctl_unless(command, units, &|| false)
}

fn systemctl_unless(
    command: &[&str],
    units: &[String],
    is_called_off: &dyn Fn() -> bool,
) -> Result<String> {
    if units.is_empty() {
        return Ok(String::new());
    }
    let arguments = command.iter().copied().chain(["--"]).chain(units.iter().map(String::as_str));
    let mut lost_at = None;
    loop {
        let outcome = tool::finish(
            Command::new("systemctl").args(arguments.clone()).env("LC_ALL", "C"),
            is_called_off,
        );
        let is_lost =
            |error: &anyhow::Error| UNANSWERED.iter().any(|it| error.to_string().contains(it));
        if !outcome.as_ref().is_err_and(is_lost)
            || lost_at.get_or_insert_with(Instant::now).elapsed() >= ANSWER_LIMIT
        {
            return outcome;
        }
        std::thread::sleep(Duration::from_millis(200));
    }
}

pub(crate) fn runner(name: &str) -> String {
    format!("twinvol-service@{name}.service")
}

struct Properties(BTreeMap<String, String>);

impl Properties {
    fn of(units: &[String], names: &str) -> Result<Vec<Properties>> {
        let pair = |line: &str| line.split_once('=').map(|(name, is)| (name.into(), is.into()));
        let shown = systemctl(&["show", "--property=Id", "--property", names], units)?;
        let each = shown.split_terminator("\n\n");
        Ok(each.map(|lines| Properties(lines.lines().filter_map(pair).collect())).collect())
    }

    fn get(&self, name: &str) -> &str {
        self.0.get(name).map_or("", String::as_str)
    }
}

/// These, and all that the given properties lead to.
fn closure(units: &[String], properties: &str) -> Result<Vec<String>> {
    let (mut all, mut seen) = (units.to_vec(), 0);
    while seen < all.len() {
        for unit in Properties::of(&all[std::mem::replace(&mut seen, all.len())..], properties)? {
            for other in properties.split(',').flat_map(|it| unit.get(it).split_whitespace()) {
                if !all.iter().any(|it| it == other) {
                    all.push(other.to_owned());
                }
            }
        }
    }
    Ok(all)
}

/// Their full names, and those of their parts. Debian's `postgresql` does nothing itself, and its parts
/// are the databases.
pub(crate) fn resolve(names: &[String]) -> Result<Vec<String>> {
    let mut units = Vec::new();
    for name in names {
        let is_plain = name.chars().all(|c| c.is_ascii_alphanumeric() || r":-_.@\".contains(c));
        let found = Properties::of(std::slice::from_ref(name), "LoadState").unwrap_or_default();
        let unit = found.first().filter(|it| is_plain && it.get("LoadState") == "loaded");
        let unit = unit.with_context(|| {
            format!(
                "systemd has no unit {name:?} that it could start; see `systemctl list-unit-files`"
            )
        })?;
        let id = unit.get("Id");
        let is_ours = id.starts_with("twinvol@") || id.starts_with("twinvol-service@");
        ensure!(!is_ours, "{id} must run on both nodes; name the units that use the volume");
        units.push(id.to_owned());
    }
    units = closure(&units, "ConsistsOf")?;
    units.sort();
    units.dedup();
    check_kinds(&units)?;
    Ok(units)
}

/// A socket, timer or path starts programs that do not stop with it. These and mounts also come early in
/// a boot, so that a guard's `After=` would make a cycle.
pub(crate) fn check_kinds(units: &[String]) -> Result<()> {
    for unit in units {
        ensure!(
            unit.ends_with(".service") || unit.ends_with(".target"),
            "{unit} is neither a service nor a target, so twinvol cannot start and stop it safely; \
             run `twinvol service set` without it, and without any unit that it is `PartOf=`"
        );
    }
    Ok(())
}

/// With those that systemd stops along with them.
pub(crate) fn with_dependents(units: &[String]) -> Result<Vec<String>> {
    closure(units, "ConsistsOf,BoundBy,RequiredBy")
}

/// The units can start only while this exists, which is only while the volume is mounted.
fn permit(name: &str) -> PathBuf {
    format!("/run/twinvol-service/{name}.serving").into()
}

/// Guards just these units, and no others.
pub(crate) fn guard(name: &str, units: &[String]) -> Result<()> {
    let file = format!("twinvol-service-{name}.conf");
    let guards = Vec::from_iter(
        units.iter().map(|it| Path::new(CONFIGURATION).join(format!("{it}.d/{file}"))),
    );
    let text = format!(
        "# Written by `twinvol service set`: this unit runs only where twinvol has mounted {name}.\n\
         [Unit]\nAssertPathExists={}\nAfter={}",
        permit(name).display(),
        runner(name)
    );
    guards.iter().try_for_each(|guard| write_file(guard, &text, 0o644))?;
    for directory in fs::read_dir(CONFIGURATION)? {
        let guard = directory?.path().join(&file);
        if !guards.contains(&guard) {
            remove_file(&guard)?;
        }
    }
    tool::run("systemctl", ["daemon-reload"]).map(drop)
}

/// If it is called off, systemd's jobs go on until [`stop`] replaces them.
pub(crate) fn start(name: &str, units: &[String], is_called_off: &dyn Fn() -> bool) -> Result<()> {
    write_file(&permit(name), "", 0o644)?;
    let states = systemctl_unless(&["start"], units, is_called_off).and_then(|_| states(units));
    states.and_then(|it| check(&it)).inspect_err(|_| {
        // Or systemd's own limit on starts would refuse the next try.
        let _ = systemctl(&["reset-failed"], units);
    })
}

pub(crate) fn stop(name: &str, units: &[String]) -> Result<()> {
    remove_file(&permit(name))?;
    systemctl(&["stop"], units).map(drop)
}

fn states(units: &[String]) -> Result<Vec<Properties>> {
    Properties::of(units, "ActiveState,SubState,Type,Job,NRestarts,Result")
}

/// Fails if a unit has. No answer from systemd says nothing about them.
pub(crate) fn watch(units: &[String], restarts: &mut Restarts) -> Result<()> {
    let states = states(units).inspect_err(|error| eprintln!("{error:#}")).unwrap_or_default();
    let noted = states.iter().try_for_each(|unit| restarts.note(unit, Instant::now()));
    check(&states).and(noted)
}

/// What has been seen of each unit's crashes, whether systemd restarts it or the service is restarted.
#[derive(Default)]
pub(crate) struct Restarts {
    counts: BTreeMap<String, String>,
    series: BTreeMap<String, Series>,
}

struct Series {
    /// When it was first and last seen, since the service was started.
    first: Instant,
    last: Instant,
    crashes: u32,
    /// The unit waits for its restart, and not just for a moment.
    is_down: bool,
}

impl Restarts {
    /// After each start or stop, however long that took. The units have yet to show that they last.
    pub(crate) fn resume(&mut self, units: &[String], now: Instant) {
        self.counts.clear();
        self.series.retain(|id, _| units.contains(id));
        self.series.values_mut().for_each(|it| (it.first, it.last) = (now, now));
    }

    /// While the service does not run here. A retry comes sooner than this.
    pub(crate) fn forget_old(&mut self) {
        self.series.retain(|_, it| it.last.elapsed() < RESTARTS_LIMIT * 2);
    }

    /// Why the service does not count as serving, though it has not failed yet.
    pub(crate) fn lapse(&self) -> Option<String> {
        let (id, _) = self.series.iter().find(|(_, it)| it.is_down || it.crashes >= LOOP)?;
        Some(format!("{id} has crashed, and does not run steadily yet; see `journalctl -u {id}`"))
    }

    fn note(&mut self, unit: &Properties, now: Instant) -> Result<()> {
        let (id, count) = (unit.get("Id"), unit.get("NRestarts"));
        let has_risen = self.counts.insert(id.into(), count.into()).is_some_and(|it| it != count);
        let has_crashed = has_risen || has_ended(unit);
        let awaits_restart = unit.get("SubState").starts_with("auto-restart");
        if awaits_restart && unit.get("Result") == "success" {
            // It has done its work, and is run again and again.
            self.counts.remove(id);
            self.series.remove(id);
        } else if has_crashed || awaits_restart {
            let new = Series { first: now, last: now, crashes: 0, is_down: false };
            let series = self.series.entry(id.into()).or_insert(new);
            series.crashes = series.crashes.saturating_add(has_crashed.into());
            (series.last, series.is_down) = (now, awaits_restart && series.first < now);
            ensure!(
                now < series.first + RESTARTS_LIMIT,
                "{id} keeps restarting; see `journalctl -u {id}`"
            );
        } else if matches!(unit.get("ActiveState"), "active" | "inactive") {
            self.series.entry(id.into()).and_modify(|it| it.is_down = false);
            self.series.retain(|name, it| name != id || now < it.last + RESTARTS_LIMIT);
        }
        Ok(())
    }
}

/// One that systemd is restarting has not.
fn has_ended(unit: &Properties) -> bool {
    let state = unit.get("ActiveState");
    let is_over = state == "failed" || (state == "inactive" && unit.get("Type") != "oneshot");
    is_over && unit.get("Job").is_empty()
}

fn check(units: &[Properties]) -> Result<()> {
    for unit in units {
        let (id, state) = (unit.get("Id"), unit.get("ActiveState"));
        ensure!(!has_ended(unit), "{id} is {state}; see `journalctl -u {id}`");
    }
    Ok(())
}

pub(crate) fn running(units: &[String]) -> Result<Vec<String>> {
    let units = Properties::of(units, "SubState")?.into_iter();
    Ok(units
        .filter(|it| it.get("SubState") == "running")
        .map(|it| it.get("Id").to_owned())
        .collect())
}

pub(crate) fn machine_is_shutting_down() -> bool {
    tool::run("systemctl", ["show", "--value", "--property=SystemState"])
        .is_ok_and(|it| it == "stopping")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_services_and_targets_are_taken() {
        check_kinds(&["till.service".into(), "till.target".into()]).unwrap();
        for kind in ["socket", "timer", "path", "mount", "automount"] {
            assert!(check_kinds(&[format!("till.{kind}")]).is_err(), "{kind}");
        }
    }

    /// The seconds at which a unit passes for sound that lives and waits for these times, again and again.
    fn sound_at(lives: u64, waits: u64) -> Vec<u64> {
        let (mut restarts, began, mut started) = (Restarts::default(), Instant::now(), 0);
        let is_sound = |&second: &u64| {
            let (now, age) = (began + Duration::from_secs(second), second - started);
            let count = (age / (lives + waits)).to_string();
            let state = match age % (lives + waits) < lives {
                true => ("ActiveState", "active"),
                false => ("SubState", "auto-restart"),
            };
            let shown = [("Id", "till.service"), state, ("NRestarts", &count)];
            let unit = Properties(shown.map(|(name, is)| (name.into(), is.into())).into());
            if restarts.note(&unit, now).is_err() {
                restarts.resume(&["till.service".into()], now);
                started = second;
            }
            restarts.lapse().is_none()
        };
        (2..600).step_by(2).filter(is_sound).collect()
    }

    #[test]
    fn a_crash_loop_does_not_pass_for_sound_after_each_start() {
        assert_eq!(sound_at(0, 5), [2]);
        assert_eq!(sound_at(10, 0).last(), Some(&28));
        assert_eq!(sound_at(100, 1).len(), 299);
    }

    #[test]
    fn a_crash_loop_is_a_failure_and_a_rare_restart_is_not() {
        let fails_at = |period: u64| {
            let (mut restarts, began) = (Restarts::default(), Instant::now());
            (0..600).step_by(2).find(|second| {
                let count = (second / period).to_string();
                let shown =
                    [("Id", "till.service"), ("ActiveState", "active"), ("NRestarts", &count)];
                let unit = Properties(shown.map(|(name, is)| (name.into(), is.into())).into());
                restarts.note(&unit, began + Duration::from_secs(*second)).is_err()
            })
        };
        assert_eq!((fails_at(6), fails_at(100)), (Some(36), None));
    }
}
