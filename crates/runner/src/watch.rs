//! Judges the units of a service that runs. Only the states that [`judge`] lists count as serving.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};

use crate::members::Family;
use crate::settings::Settings;
use crate::systemd::{self, Properties};
use crate::tool::go_on;

const STATE: &str = "ActiveState,SubState,FreezerState,Type,RemainAfterExit,Job,NRestarts,Result,\
                     MainPID,PartOf,ConditionResult,ConditionTimestampMonotonic";
/// Restarts that go on for this long are a failure, and a calm of this length ends them.
const RESTARTS_LIMIT: Duration = Duration::from_secs(30);
/// So many crashes without such a calm are a loop, in which a unit that is up does not count as serving.
const LOOP: u32 = 3;
/// What the units pull in is asked again this often, since their files may change.
const FAMILY_INTERVAL: Duration = Duration::from_secs(30);
/// A unit without which the service goes on is started again at most this often.
const REVIVAL_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Role {
    /// It is only wanted, and is no member. Whoever stops it has meant to.
    Shared,
    /// The service goes on without it, and counts as serving.
    Optional,
    /// The service goes on without it, but does not count as serving.
    Minor,
    /// If it ends, the whole service is restarted.
    Vital,
    /// The operator has asked for it, so systemd may not skip it either, unless it is a one-off job.
    Named,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Verdict {
    Well,
    /// It does not serve, but systemd is not done with it.
    Unwell,
    Ended,
}

fn judge(unit: &Properties, role: Role) -> Verdict {
    let is_oneshot = unit.get("Type") == "oneshot";
    let is_task = is_oneshot && unit.get("RemainAfterExit") != "yes";
    let has_succeeded = unit.get("Result") == "success";
    let is_skipped = unit.get("Result") == "exec-condition"
        || (unit.get("ConditionResult") == "no" && unit.get("ConditionTimestampMonotonic") != "0");
    match unit.get("ActiveState") {
        "active" | "reloading" | "refreshing" if unit.get("FreezerState") != "frozen" => {
            Verdict::Well
        }
        "inactive" if is_skipped && (is_oneshot || role != Role::Named) => Verdict::Well,
        "inactive" if is_task || role == Role::Shared => Verdict::Well,
        "activating" | "deactivating" if is_task && has_succeeded => Verdict::Well,
        // It has done its work, and is run again and again.
        _ if unit.get("SubState").starts_with("auto-restart") && has_succeeded => Verdict::Well,
        "failed" | "inactive" if unit.get("Job").is_empty() => Verdict::Ended,
        _ => Verdict::Unwell,
    }
}

fn role(unit: &Properties, settings: &Settings, family: &Family) -> Role {
    let is_in = |units: &[String]| units.iter().any(|it| it == unit.id());
    if is_in(&settings.vital_units()) {
        let is_part = !unit.get("PartOf").is_empty();
        let is_named = settings.named.as_deref().map_or(!is_part, is_in);
        if is_named { Role::Named } else { Role::Vital }
    } else if family.members.contains(unit.id()) || family.needed.contains(unit.id()) {
        Role::Minor
    } else {
        Role::Shared
    }
}

fn complaint(unit: &Properties) -> String {
    let id = unit.id();
    let state =
        if unit.get("FreezerState") == "frozen" { "frozen" } else { unit.get("ActiveState") };
    format!("{id} is {state}; see `journalctl -u {id}`")
}

fn unsteady(id: &str) -> String {
    format!("{id} has crashed, and does not run steadily yet; see `journalctl -u {id}`")
}

/// Does not wait for them, and cannot fail.
pub(crate) fn start_optional(units: &[String]) {
    let _it_has_not_failed = systemd::ask(&["reset-failed"], units);
    go_on(systemd::ask(&["start", "--no-block"], units).map(drop));
}

/// Fails if a unit that the service needs has ended already.
pub(crate) fn check_start(settings: &Settings) -> Result<()> {
    for unit in Properties::of(&settings.vital_units(), STATE)? {
        let role = role(&unit, settings, &Family::default());
        ensure!(judge(&unit, role) != Verdict::Ended, complaint(&unit));
    }
    Ok(())
}

#[derive(Default)]
pub(crate) struct Watch {
    family: Family,
    family_at: Option<Instant>,
    restarts: Restarts,
    /// Since when each unit has not been well.
    unwell: BTreeMap<String, Instant>,
    /// About one that has not been well for two looks in a row.
    complaint: Option<String>,
    revived_at: Option<Instant>,
    /// When the first question was asked that systemd has not answered, since it last did.
    unanswered_since: Option<Instant>,
}

/// What a look has found to do.
#[derive(Debug, Default, PartialEq, Eq)]
struct Remedies {
    start: Vec<String>,
    kill: Vec<String>,
}

impl Watch {
    /// Fails if the service must be restarted. No answer from systemd says nothing about the units.
    pub(crate) fn look(&mut self, settings: &Settings) -> Result<()> {
        let asked_at = Instant::now();
        let Ok(units) = self.ask(settings).inspect_err(|error| eprintln!("{error:#}")) else {
            self.unanswered_since.get_or_insert(asked_at);
            return Ok(());
        };
        self.unanswered_since = None;
        let units = Vec::from_iter(units.iter().map(|it| (it, role(it, settings, &self.family))));
        let Remedies { start, kill } = self.note(&units, Instant::now())?;
        start.iter().for_each(|unit| eprintln!("starting {unit} again"));
        go_on(systemd::ask(&["start", "--no-block"], &start).map(drop));
        kill.iter().for_each(|unit| eprintln!("killing what the crash of {unit} has left"));
        go_on(systemd::ask(&["kill", "--signal=KILL"], &kill).map(drop));
        Ok(())
    }

    /// How long systemd has not answered, if it did not at the last look.
    pub(crate) fn unanswered(&self) -> Option<Duration> {
        self.unanswered_since.map(|it| it.elapsed())
    }

    /// For a second watch, which has only these, and can only warn.
    pub(crate) fn look_at_optional(&mut self, optional: &[String]) -> Result<()> {
        let shown = Properties::of(optional, STATE)?;
        let units = Vec::from_iter(shown.iter().map(|it| (it, Role::Optional)));
        let Remedies { start, .. } = self.note(&units, Instant::now())?;
        start.iter().for_each(|unit| eprintln!("starting {unit} again"));
        start_optional(&start);
        Ok(())
    }

    /// Unlike a lapse, it takes only one crash.
    pub(crate) fn warning(&self) -> Option<String> {
        self.restarts.series.keys().next().map(|id| unsteady(id)).or_else(|| self.complaint.clone())
    }

    /// The settings have changed under a service that runs on.
    pub(crate) fn forget_family(&mut self) {
        self.family_at = None;
    }

    fn ask(&mut self, settings: &Settings) -> Result<Vec<Properties>> {
        let is_old = self.family_at.is_none_or(|at| at.elapsed() >= FAMILY_INTERVAL);
        if is_old && self.unanswered_since.is_none() {
            // The vital units can be judged without it.
            go_on(
                settings
                    .family()
                    .map(|it| (self.family, self.family_at) = (it, Some(Instant::now()))),
            );
        }
        let mut units = self.family.pulled_in.clone();
        units.extend(settings.vital_units());
        Properties::of(&Vec::from_iter(units), STATE)
    }

    fn note(&mut self, units: &[(&Properties, Role)], now: Instant) -> Result<Remedies> {
        let (earlier, mut remedies) = (std::mem::take(&mut self.unwell), Remedies::default());
        let may_revive = self.revived_at.is_none_or(|at| now >= at + REVIVAL_INTERVAL);
        self.complaint = None;
        self.restarts.series.retain(|id, _| units.iter().any(|(unit, _)| unit.id() == id));
        for &(unit, role) in units {
            let is_oneshot = unit.get("Type") == "oneshot";
            // Such as a wait for the network. It has had its effect, or never will.
            if role == Role::Shared && is_oneshot {
                continue;
            }
            let (id, verdict) = (unit.id(), judge(unit, role));
            let steady = self.restarts.note(unit, verdict == Verdict::Ended, now);
            if role >= Role::Vital {
                ensure!(verdict != Verdict::Ended, complaint(unit));
                steady?;
            }
            if verdict == Verdict::Well {
                continue;
            }
            let since = earlier.get(id).copied().unwrap_or(now);
            self.unwell.insert(id.to_owned(), since);
            if since < now {
                self.complaint.get_or_insert_with(|| complaint(unit));
            }
            let has_failed = verdict == Verdict::Ended
                && (unit.get("ActiveState") == "failed" || role == Role::Optional);
            // A job that has failed half way may not be safe to repeat.
            if has_failed && !is_oneshot && may_revive {
                remedies.start.push(id.to_owned());
                self.revived_at = Some(now);
            }
            if role >= Role::Vital && is_stuck_after_a_crash(unit) && now >= since + RESTARTS_LIMIT
            {
                remedies.kill.push(id.to_owned());
            }
        }
        Ok(remedies)
    }

    /// After each start or stop, however long that took. The units have yet to show that they last.
    pub(crate) fn resume(&mut self, settings: &Settings) {
        let mut restarts = std::mem::take(&mut self.restarts);
        restarts.resume(&settings.plan.units, Instant::now());
        *self = Watch { restarts, ..Watch::default() };
    }

    /// While the service does not run here. A retry comes sooner than this.
    pub(crate) fn forget_old(&mut self) {
        self.restarts.series.retain(|_, it| it.last.elapsed() < RESTARTS_LIMIT * 2);
    }

    /// Why the service does not count as serving, though it has not failed yet.
    pub(crate) fn lapse(&self) -> Option<String> {
        self.restarts.lapse().or_else(|| self.complaint.clone())
    }
}

/// systemd would wait for its other processes until `TimeoutStopSec`, which may be an hour.
fn is_stuck_after_a_crash(unit: &Properties) -> bool {
    matches!(unit.get("SubState"), "stop-sigterm" | "final-sigterm")
        && unit.get("MainPID") == "0"
        && unit.get("Result") != "success"
}

/// What has been seen of each unit's crashes, whether systemd restarts it or the service is restarted.
#[derive(Default)]
struct Restarts {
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
    fn resume(&mut self, units: &[String], now: Instant) {
        self.counts.clear();
        self.series.retain(|id, _| units.contains(id));
        self.series.values_mut().for_each(|it| (it.first, it.last) = (now, now));
    }

    fn lapse(&self) -> Option<String> {
        let (id, _) = self.series.iter().find(|(_, it)| it.is_down || it.crashes >= LOOP)?;
        Some(unsteady(id))
    }

    fn note(&mut self, unit: &Properties, has_ended: bool, now: Instant) -> Result<()> {
        let (id, count) = (unit.id(), unit.get("NRestarts"));
        let has_risen = self.counts.insert(id.into(), count.into()).is_some_and(|it| it != count);
        let has_crashed = has_risen || has_ended;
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

#[cfg(test)]
mod tests {
    use super::*;

    fn unit(shown: &[(&str, &str)]) -> Properties {
        let lines = shown.iter().map(|(name, is)| format!("{name}={is}\n"));
        Properties::parse(&String::from_iter(lines)).remove(0)
    }

    fn till(state: &str) -> Properties {
        let shown = format!("Id=till.service Result=success {state}").replace(' ', "\n");
        Properties::parse(&shown).remove(0)
    }

    /// The lapse and the remedies, once it has been in that state for so long.
    fn after(seconds: u64, state: &str, role: Role) -> Result<(Option<String>, Remedies)> {
        let (mut watch, began, unit) = (Watch::default(), Instant::now(), till(state));
        let mut remedies = Remedies::default();
        for second in (0..=seconds).step_by(2) {
            remedies = watch.note(&[(&unit, role)], began + Duration::from_secs(second))?;
        }
        Ok((watch.lapse(), remedies))
    }

    #[test]
    fn a_unit_that_stays_out_of_the_good_states_does_not_pass_for_serving() {
        for state in [
            "ActiveState=deactivating SubState=stop-sigterm MainPID=0 Result=signal",
            "ActiveState=activating SubState=start",
            "ActiveState=activating Type=oneshot RemainAfterExit=yes",
            "ActiveState=inactive Job=17",
            "ActiveState=active FreezerState=frozen",
            "ActiveState=maintenance",
            "ActiveState=one-of-a-later-systemd",
        ] {
            let (lapse, _) = after(2, state, Role::Named).unwrap();
            assert!(lapse.is_some_and(|it| it.starts_with("till.service is ")), "{state}");
        }
        for state in ["active", "reloading", "inactive Type=oneshot", "activating Type=oneshot"] {
            let (lapse, _) = after(60, &format!("ActiveState={state}"), Role::Named).unwrap();
            assert_eq!(lapse, None, "{state}");
        }
    }

    #[test]
    fn what_a_crash_has_left_is_killed_and_a_slow_stop_is_waited_for() {
        let killed = |seconds, result: &str| {
            let state =
                format!("ActiveState=deactivating SubState=stop-sigterm MainPID=0 {result}");
            after(seconds, &state, Role::Vital).unwrap().1.kill.len()
        };
        let (crashed, stopped) = ("Result=signal", "Result=success");
        assert_eq!([killed(28, crashed), killed(30, crashed), killed(90, stopped)], [0, 1, 0]);
    }

    #[test]
    fn a_skipped_unit_is_a_failure_only_if_the_operator_has_named_it() {
        for why in ["ConditionResult=no ConditionTimestampMonotonic=7", "Result=exec-condition"] {
            let state = format!("ActiveState=inactive {why}");
            assert_eq!(after(60, &state, Role::Vital).unwrap().0, None, "{why}");
            assert!(after(0, &state, Role::Named).is_err(), "{why}");
            let first_time_only = format!("{state} Type=oneshot RemainAfterExit=yes");
            assert_eq!(after(60, &first_time_only, Role::Named).unwrap().0, None, "{why}");
        }
        let never_tried = "ActiveState=inactive ConditionResult=no ConditionTimestampMonotonic=0";
        assert!(after(0, never_tried, Role::Vital).is_err());
    }

    #[test]
    fn a_minor_or_shared_unit_that_fails_is_started_alone_and_raises_the_alarm() {
        for role in [Role::Minor, Role::Shared] {
            let (lapse, remedies) = after(60, "ActiveState=failed Result=signal", role).unwrap();
            assert!(lapse.is_some() && remedies.start == ["till.service"], "{role:?}");
        }
        let (lapse, remedies) = after(60, "ActiveState=failed Type=oneshot", Role::Minor).unwrap();
        assert!(lapse.is_some() && remedies.start.is_empty());
        let stopped = |role| after(60, "ActiveState=inactive", role).unwrap();
        assert_eq!(stopped(Role::Shared), (None, Remedies::default()));
        assert!(stopped(Role::Minor).0.is_some());
    }

    #[test]
    fn an_optional_unit_that_ends_is_started_alone_and_warned_of_until_it_is_steady() {
        for ended in ["ActiveState=failed Result=signal", "ActiveState=inactive"] {
            let (mut watch, began) = (Watch::default(), Instant::now());
            let mut look = |second, state| {
                let now = began + Duration::from_secs(second);
                let remedies = watch.note(&[(&till(state), Role::Optional)], now).unwrap();
                (!remedies.start.is_empty(), watch.warning().is_some())
            };
            for second in (0..300).step_by(2) {
                assert_eq!(look(second, ended), (second % 10 == 0, true), "{ended}");
            }
            assert_eq!(look(300, "ActiveState=active"), (false, true));
            assert_eq!(look(330, "ActiveState=active"), (false, false));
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
            let unit = unit(&shown);
            if restarts.note(&unit, false, now).is_err() {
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
                let unit = unit(&shown);
                restarts.note(&unit, false, began + Duration::from_secs(*second)).is_err()
            })
        };
        assert_eq!((fails_at(6), fails_at(100)), (Some(36), None));
    }
}
