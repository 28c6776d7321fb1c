//! Starts and stops the service's units, and guards them from starting in any other way.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::Result;

use crate::files::{remove_file, write_file};
use crate::settings::Settings;
use crate::systemd::{Properties, systemctl, systemctl_unless};
use crate::tool::go_on;
use crate::{tool, watch};

const CONFIGURATION: &str = "/etc/systemd/system";
/// How long a unit that is optional, or has hung, may take to stop.
const STOP_LIMIT: Duration = Duration::from_secs(10);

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
        let _ = systemctl(&["reset-failed"], &settings.plan.units);
    })
}

pub(crate) fn stop(Settings { name, plan, .. }: &Settings, have_hung: bool) -> Result<()> {
    remove_file(&permit(name))?;
    // Side by side, since systemd may keep the others waiting for an optional one.
    std::thread::scope(|scope| {
        scope.spawn(|| go_on(stop_or_kill(&plan.optional)));
        if have_hung {
            stop_or_kill(&plan.units)
        } else {
            systemctl(&["stop"], &plan.units).map(drop)
        }
    })
}

pub(crate) fn stop_or_kill(units: &[String]) -> Result<()> {
    loop {
        let began = Instant::now();
        let is_late = || began.elapsed() >= STOP_LIMIT;
        match systemctl_unless(&["stop"], units, &is_late) {
            Err(_) if is_late() => eprintln!("killing what is left of {}", units.join(" ")),
            stopped => return stopped.map(drop),
        }
        go_on(systemctl(&["kill", "--signal=KILL"], units).map(drop));
    }
}

pub(crate) fn running(units: &[String]) -> Result<Vec<String>> {
    let units = Properties::of(units, "SubState")?.into_iter();
    Ok(units.filter(|it| it.get("SubState") == "running").map(|it| it.id().to_owned()).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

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
