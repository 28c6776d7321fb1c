//! How a node's volume is related to the backups at its target.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use twinvol_admin::control::Lineage;
use twinvol_admin::report::Report;
use twinvol_admin::report::snapshots::SnapshotReport;
use twinvol_history::WriteNumber;
use twinvol_mirror::{BackupFlaw, State};

use super::{node, send};
use crate::catalogue::Catalogue;
use crate::format::{Kind, Plan, Record};

pub(super) struct Standing<'a> {
    /// The latest backups all of whose writes the volume has. The newest comes first.
    pub(super) follows: Vec<&'a Record>,
    /// Heads that it lacks writes of: those that have been decided against, and the others.
    pub(super) sets_aside: Vec<&'a Record>,
    pub(super) rivals: Vec<&'a Record>,
    /// Nothing shows that any of them is of this volume.
    pub(super) is_stranger: bool,
}

pub(super) fn snapshot_of<'a>(report: &'a Report, plan: &Plan) -> Option<&'a SnapshotReport> {
    let is_meant =
        |it: &&SnapshotReport| it.id == plan.source && node::number(it) == Some(plan.number());
    report.snapshots.iter().find(is_meant)
}

/// This node can read all of it.
pub(super) fn has_source(report: &Report, plan: &Plan) -> bool {
    match plan.kind {
        Kind::Volume => snapshot_of(report, plan).is_some_and(|it| it.complete && !it.given_up),
        Kind::Copy => report.copies.iter().any(|it| it.id == plan.source && it.complete),
    }
}

/// It has writes that the other node lacks, and is not about to get.
pub(super) fn has_own_side(Report { status, .. }: &Report) -> bool {
    status.state == State::Diverged || (!status.linked && status.changed_blocks > 0)
}

/// Neither node can finish it.
pub(super) fn is_dead(catalogue: &Catalogue, report: &Report, plan: &Plan) -> bool {
    let status = &report.status;
    let is_listed = snapshot_of(report, plan).is_some_and(|it| !it.given_up || status.linked)
        || report.copies.iter().any(|it| plan.kind == Kind::Copy && it.id == plan.source);
    let would_know = status.state == State::Connected || plan.node == status.node;
    (would_know && !is_listed)
        || !send::is_viable(catalogue, plan)
        || catalogue.has_later_copy(plan)
}

/// The snapshots that were taken after the last whole backup's.
pub(super) fn since_last_backup<'a>(
    report: &'a Report,
    catalogue: &Catalogue,
) -> &'a [SnapshotReport] {
    let whole = catalogue.of_kind(Kind::Volume).into_iter();
    let whole =
        BTreeSet::from_iter(whole.filter_map(|it| Some(&snapshot_of(report, &it.plan)?.id)));
    report.snapshots.rsplit(|it| whole.contains(&it.id)).next().unwrap_or_default()
}

impl<'a> Standing<'a> {
    pub(super) fn of(
        catalogue: &'a Catalogue,
        report: &Report,
        lineage: impl Fn(&[WriteNumber]) -> Result<Lineage>,
    ) -> Result<Standing<'a>> {
        let status = &report.status;
        // Both nodes have this one volume, so whatever else they know of has been decided against.
        let is_agreed = status.state == State::Connected && status.backup_flaw.is_none();
        let mut recent = since_last_backup(report, catalogue).iter().rev();
        let note = recent.find_map(|it| Some((node::restored_from(it)?, &it.node)));
        let (mut follows, mut highest_then) = (Vec::new(), None);
        if let Some((restored, node)) = note.filter(|it| catalogue.has_heard_of(it.0.backup)) {
            let found = restored.write.map(|it| lineage(&[it])).transpose()?;
            let has_data = found.is_some_and(|it| it.has_all && !it.is_replaced);
            highest_then =
                (has_data || is_agreed || *node == status.node).then_some(restored.highest);
            let backup = catalogue.get(restored.backup);
            follows.extend(backup.filter(|it| has_data && it.plan.kind == Kind::Volume));
        }

        let is_own = |plan: &Plan, found: &Lineage| {
            found.has_any
                || snapshot_of(report, plan).is_some()
                || (found.id.is_some() && found.id == plan.lineage)
        };
        let heads = catalogue.heads();
        let mut is_stranger = !heads.is_empty();
        if heads.is_empty() {
            // A first backup may take days.
            for plan in catalogue.unfinished().filter(|it| !it.tip.is_empty()) {
                is_stranger = !is_own(plan, &lineage(&plan.tip)?);
                if !is_stranger {
                    break;
                }
            }
        }
        is_stranger &= highest_then.is_none();
        let (mut next, mut seen, mut replaced) =
            (catalogue.ends(), BTreeSet::new(), BTreeSet::new());
        while let Some(record @ Record { plan, .. }) = next.pop() {
            if !seen.insert(&plan.name) {
                continue;
            }
            let found = lineage(&plan.tip)?;
            is_stranger &= !is_own(plan, &found);
            match found {
                Lineage { is_replaced: true, .. } => drop(replaced.insert(&plan.name)),
                Lineage { has_all: true, .. } => follows.push(record),
                _ => next.extend(plan.follows.iter().filter_map(|it| catalogue.get(it))),
            }
        }
        let implied = catalogue.reach(follows.iter().flat_map(|it| &it.plan.follows), |_| true);
        follows.retain(|it| !implied.contains(&it.plan.name));
        follows.sort_by_key(|it| std::cmp::Reverse((it.plan.number(), &it.plan.name)));
        follows.dedup_by_key(|it| &it.plan.name);
        let is_lacked = |head: &&Record| follows.iter().all(|it| it.plan.name != head.plan.name);
        let (sets_aside, rivals) = heads.into_iter().filter(is_lacked).partition(|it| {
            // Whoever restored did not know of a later backup, such as the other node's during a cut.
            Some(it.plan.number()) <= highest_then
                || replaced.contains(&it.plan.name)
                || (is_agreed && snapshot_of(report, &it.plan).is_some())
        });
        Ok(Standing { follows, sets_aside, rivals, is_stranger })
    }

    /// The other node has gone on, and this one has nothing of its own to save.
    fn outrun_by(&self, Report { status, .. }: &Report) -> Option<&'a Record> {
        let own = self.follows.first().map(|it| it.plan.number());
        // Mirrored writes are not counted as changed, so a connected pair is never passive.
        let is_apart =
            !status.linked || (status.state != State::Connected && status.backup_flaw.is_some());
        let is_passive = is_apart && status.changed_blocks == 0 && !status.promoted;
        self.rivals.last().copied().filter(|it| is_passive && Some(it.plan.number()) >= own)
    }

    /// One that the volume follows, and that is or follows one for which this holds.
    pub(super) fn that_has(
        &self,
        catalogue: &Catalogue,
        holds: impl Fn(&Plan) -> bool,
    ) -> Option<&'a Record> {
        self.follows.iter().copied().find(|record| {
            let line = catalogue.reach([&record.plan.name], |_| true);
            line.into_iter().filter_map(|it| catalogue.get(it)).any(|it| holds(&it.plan))
        })
    }

    /// The backup whose age counts for this node.
    pub(super) fn latest(&self, catalogue: &'a Catalogue, report: &Report) -> Option<&'a Record> {
        if !has_own_side(report) {
            let outrun = self.outrun_by(report).filter(|_| !self.is_stranger);
            return outrun.or(self.follows.first().copied());
        }
        // However new the other node's are, those that it took by itself lack this side.
        let line = catalogue.reach(self.follows.iter().map(|it| &it.plan.name), |_| true);
        let line = line.into_iter().filter_map(|it| catalogue.get(it));
        line.filter(|it| it.plan.node == report.status.node || has_source(report, &it.plan))
            .max_by_key(|it| it.plan.number())
    }

    pub(super) fn check_fit(&self, report: &Report, adopts: bool) -> Result<()> {
        ensure!(
            !report.status.outdated,
            "this node's disk is an old one, so it sends no backup; run this on the other node"
        );
        ensure!(
            report.status.backup_flaw != Some(BackupFlaw::Behind) || adopts,
            "{}, so nothing was sent; run this there",
            BackupFlaw::Behind
        );
        ensure!(
            report.status.lost_blocks == 0,
            "some of the volume is unreadable, so it gives no whole backup; see `twinvol status`"
        );
        ensure!(
            !self.is_stranger || adopts,
            "the target has the backups of another volume; give each pair a prefix of its own. If this \
             pair replaces that one, run `twinvol restore` first, or pass --adopt to `twinvol backup run`"
        );
        match self.outrun_by(report) {
            Some(Record { plan, .. }) if !adopts => anyhow::bail!(
                "backup {} from node {} is newer than this node's volume, so nothing was sent; run this there",
                plan.name,
                plan.node
            ),
            _ => Ok(()),
        }
    }

    /// One whose snapshot is here if possible, since any other takes a reading of the whole source.
    pub(super) fn base(
        &self,
        catalogue: &'a Catalogue,
        report: &Report,
        size_bytes: u64,
    ) -> Option<&'a Record> {
        let others = catalogue.of_kind(Kind::Volume).into_iter().rev();
        let all = self.follows.iter().copied().chain(others);
        let mut all = all.filter(|it| it.plan.size_bytes <= size_bytes);
        let is_sound = |it: &&Record| catalogue.chain(&it.plan.name).is_ok();
        let first = all.find(is_sound)?;
        let mut near = self.follows.iter().copied().filter(|it| it.plan.size_bytes <= size_bytes);
        near.find(|it| has_source(report, &it.plan) && is_sound(it)).or(Some(first))
    }
}
