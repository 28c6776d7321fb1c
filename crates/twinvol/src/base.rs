//! Finds the base that `--base` means.

use anyhow::{Result, anyhow, ensure};
use twinvol_admin::control::Subject;
use twinvol_admin::report::Report;
use twinvol_admin::report::base::Absence;
use twinvol_mirror::{BaseInfo, CopyId, Offline, Refusal, State};

const NOT_DIVERGED: &str = "the pair has not diverged, so its sides have no base; name a copy, \
                            from `twinvol copies`";

fn absent(copy: Option<CopyId>, reason: Absence) -> anyhow::Error {
    let subject = copy.map_or("this divergence".into(), |id| format!("copy {id}"));
    anyhow!("{subject} has no base here: {reason}")
}

/// The id under which the base of a copy, or of either side of a divergence, is read like a copy.
pub(crate) fn of(report: &Report, subject: &Subject) -> Result<CopyId> {
    match *subject {
        Subject::Copy(id) => of_copy(report, Some(id)),
        Subject::OwnVolume | Subject::PeersVolume => of_copy(report, None),
    }
}

/// Without a copy, it is that of the two sides.
pub(crate) fn of_copy(report: &Report, copy: Option<CopyId>) -> Result<CopyId> {
    let base = match copy.map(|id| id.to_string()) {
        Some(id) => {
            ensure!(report.snapshots.iter().all(|it| it.id != id), "a snapshot has no base");
            &report.copies.iter().find(|it| it.id == id).ok_or(Refusal::NoSuchCopy)?.base
        }
        None => {
            let has_sides =
                report.status.state == State::Diverged || report.base.describe().is_some();
            ensure!(has_sides, NOT_DIVERGED);
            &report.base
        }
    };
    base.id().map_err(|reason| absent(copy, reason))
}

/// The same on a stopped node.
pub(crate) fn in_store(store: &Offline, copy: Option<CopyId>) -> Result<CopyId> {
    let is_meant = |id, is_replica| copy.map_or(is_replica, |it| it == id);
    let found = store.copies().into_iter().find(|it| is_meant(it.id, it.replica));
    let is_excerpt = || store.doubt_copies().iter().any(|it| it.id.parse().ok() == copy);
    let base = match found {
        Some(found) => found.base,
        None if copy.is_none() => return Err(anyhow!(NOT_DIVERGED)),
        None if is_excerpt() => BaseInfo::NeverHad,
        None => return Err(Refusal::NoSuchCopy.into()),
    };
    base.id().ok_or_else(|| absent(copy, Absence::of(base).unwrap_or(Absence::NotHere)))
}
