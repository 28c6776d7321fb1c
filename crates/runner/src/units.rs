//! The service's systemd units, and the guards that keep them from starting in any other way.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};

use crate::settings::{remove_file, write_file};
use crate::tool;

const CONFIGURATION: &str = "/etc/systemd/system";

pub(crate) fn systemctl(command: &[&str], units: &[String]) -> Result<String> {
    if units.is_empty() {
        return Ok(String::new());
    }
    let units = units.iter().map(String::as_str);
    tool::run("systemctl", command.iter().copied().chain(["--"]).chain(units))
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
    Ok(units)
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

pub(crate) fn start(name: &str, units: &[String]) -> Result<()> {
    write_file(&permit(name), "", 0o644)?;
    systemctl(&["start"], units).and_then(|_| check(units)).inspect_err(|_| {
        // Or systemd's own limit on starts would refuse the next try.
        let _ = systemctl(&["reset-failed"], units);
    })
}

pub(crate) fn stop(name: &str, units: &[String]) -> Result<()> {
    remove_file(&permit(name))?;
    systemctl(&["stop"], units).map(drop)
}

/// One that systemd is restarting has not failed yet.
pub(crate) fn check(units: &[String]) -> Result<()> {
    for unit in Properties::of(units, "ActiveState,Type,Job")? {
        let (id, state) = (unit.get("Id"), unit.get("ActiveState"));
        let has_ended = state == "failed" || (state == "inactive" && unit.get("Type") != "oneshot");
        ensure!(
            !has_ended || !unit.get("Job").is_empty(),
            "{id} is {state}; see `journalctl -u {id}`"
        );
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
