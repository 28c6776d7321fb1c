//! Units that systemd calls active, and that do not serve: they fail their check, or were to open the
//! volume themselves and do not have it.
//!
//! Either raises the alarm. A failed check restarts the service only if it has passed in this run, so the
//! start is over and the command is right, and if the units do no work, so they are not just busy. Units
//! that only compute get far longer. Time in which the volume may have kept them waiting never counts.

use std::time::Duration;

use twinvol_mirror::{Act, Data, ServiceStep};

use super::state::Service;
use crate::runner::{FailedCheck, Stage, Task};

/// A check that has not passed for this long raises the alarm.
const CHECK_ALARM: Duration = Duration::from_secs(30);
/// So do units that have not had the volume open for this long.
const UNOPENED_ALARM: Duration = Duration::from_secs(4);
/// It leaves room for two tries of the check.
const HUNG: Duration = Duration::from_secs(60);
/// Units that compute for this long, and move no byte, spin.
const SPINNING: Duration = Duration::from_secs(600);
/// This is enough once an operator wants them stopped anyway.
const SEEMS_HUNG: Duration = Duration::from_secs(20);
/// Units without a mount wait this long for a disk or the link, which is about as long as a file system lasts.
const WITHOUT_VOLUME: Duration = Duration::from_secs(30);
const STRANDED: &str = "this node has neither a disk nor its link";

impl Service {
    /// `was_away`: this daemon has stood still. `was_written`: the volume has changed since the last turn.
    pub(super) fn note_signs_of_life(&mut self, was_away: bool, was_written: bool) {
        let has_mount = self.record.plan.as_ref().is_none_or(|it| !it.no_mount);
        let lacks_disk = self.outlook.data == Data::Unusable;
        let is_stranded = lacks_disk && self.theirs.is_none();
        // A file system fails by itself then, and ends its units.
        if was_away || has_mount || !is_stranded || !self.stage().is_up() {
            self.had_volume_at = self.now;
        }
        // A guest's writes through the peer are not seen here.
        let is_excused =
            was_away || self.is_detached() || is_stranded || (lacks_disk && !has_mount);
        // The volume also changes by the writes of a holder on the other node.
        let was_written =
            was_written && self.theirs.as_ref().is_none_or(|it| it.other_holder.is_none());
        let is_running = self.stage() == Stage::Running;
        if is_excused || !is_running || has_mount || was_written || self.outlook.holder.is_some() {
            self.opened_at = self.now;
        }
        // Under a mount the writer may be an optional unit, and the runner sees who it is.
        // A move that is refused changes nothing.
        let has_run = is_running || self.stage() == Stage::Stopping;
        if is_excused || !has_run || (was_written && !has_mount) {
            self.excused_at = self.now;
        }
    }

    fn failed_check(&self) -> Option<&FailedCheck> {
        self.runner.as_ref()?.failed_check.as_ref()
    }

    pub(super) fn unanswered(&self) -> Option<String> {
        if self.now >= self.had_volume_at + UNOPENED_ALARM {
            return Some(format!("{STRANDED}; see `twinvol status`"));
        }
        if self.now >= self.opened_at + UNOPENED_ALARM {
            return Some("no unit has the volume open; see the units' logs".into());
        }
        let check = self.failed_check().filter(|it| it.lasted >= CHECK_ALARM)?;
        let what = if check.has_passed { "fails" } else { "has not passed since the start" };
        Some(format!("the check {what}: {}", check.complaint))
    }

    /// Its symptom, if it has lasted so long.
    fn hang(&self, time: Duration) -> Option<String> {
        let lasts = |span: Duration, time| span >= time && self.now >= self.excused_at + time;
        let is_still = |it: &FailedCheck| lasts(it.idle, time) || lasts(it.fruitless, SPINNING);
        let is_hung = self.now >= self.opened_at + time
            || self.failed_check().is_some_and(|it| it.has_passed && is_still(it));
        self.unanswered().filter(|_| is_hung && self.stage() == Stage::Running)
    }

    /// Whoever answers the alarm with a move must not wait for systemd's limit, which may be an hour.
    pub(super) fn would_not_stop(&self) -> bool {
        self.hang(SEEMS_HUNG).is_some()
    }

    pub(super) fn end_hang(&mut self) {
        let reason = match self.hang(HUNG) {
            _ if self.now >= self.had_volume_at + WITHOUT_VOLUME + self.outlook.reprieve => {
                STRANDED.into()
            }
            Some(symptom) => format!("its units have hung for {} s, and {symptom}", HUNG.as_secs()),
            None => return,
        };
        self.count_failure(self.now, reason.clone());
        self.record.stop = Some(Act::Service { asker: None, step: ServiceStep::Fail, reason });
        self.give(Task::Abort);
    }
}
