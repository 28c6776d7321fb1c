//! Asks systemd, through `systemctl`.

use std::collections::BTreeMap;
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};

use crate::tool;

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
/// A little more than `systemctl` allows a call. It waits far longer for a systemd that does not even greet it.
const QUESTION_LIMIT: Duration = Duration::from_secs(30);

pub(crate) fn systemctl(command: &[&str], units: &[String]) -> Result<String> {
    systemctl_unless(command, units, &|| false)
}

/// For a command that waits for no unit.
pub(crate) fn ask(command: &[&str], units: &[String]) -> Result<String> {
    let began = Instant::now();
    let is_late = || began.elapsed() >= QUESTION_LIMIT;
    let answer = systemctl_unless(command, units, &is_late);
    ensure!(answer.is_ok() || !is_late(), "systemd does not answer");
    answer
}

pub(crate) fn systemctl_unless(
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

pub(crate) fn machine_is_shutting_down() -> bool {
    let (began, mut command) = (Instant::now(), Command::new("systemctl"));
    command.args(["show", "--value", "--property=SystemState"]);
    tool::finish(&mut command, &|| began.elapsed() >= QUESTION_LIMIT)
        .is_ok_and(|it| it == "stopping")
}

/// Some of one unit's.
#[derive(Clone)]
pub(crate) struct Properties(BTreeMap<String, String>);

impl Properties {
    /// `names` are separated by commas, here and below.
    pub(crate) fn of(units: &[String], names: &str) -> Result<Vec<Properties>> {
        let shown = ask(&["show", "--property=Id", "--property", names], units)?;
        Ok(Properties::parse(&shown))
    }

    pub(crate) fn parse(shown: &str) -> Vec<Properties> {
        let pair = |line: &str| line.split_once('=').map(|(name, is)| (name.into(), is.into()));
        let each = shown.split_terminator("\n\n");
        each.map(|lines| Properties(lines.lines().filter_map(pair).collect())).collect()
    }

    pub(crate) fn get(&self, name: &str) -> &str {
        self.0.get(name).map_or("", String::as_str)
    }

    pub(crate) fn id(&self) -> &str {
        self.get("Id")
    }

    /// The units that these properties list. A name that has a backslash is shown in quotes.
    pub(crate) fn units(&self, names: &str) -> Vec<String> {
        let words = names.split(',').flat_map(|name| self.get(name).split_whitespace());
        let unquoted = |word: &str| match word.strip_prefix('"') {
            Some(quoted) => quoted.trim_end_matches('"').replace(r"\\", r"\"),
            None => word.to_owned(),
        };
        words.map(unquoted).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_escaped_name_in_a_list_is_read_as_the_unit_has_it() {
        let shown = Properties::parse(r#"ConsistsOf=till.service "gate@north\\x2dside.service""#);
        assert_eq!(shown[0].units("ConsistsOf"), ["till.service", r"gate@north\x2dside.service"]);
    }
}
