//! Ties the copy that is settled to the version that was mounted.
//!
//! A copy may have been read in other ways, so it is refused only on a sign that another was read in its place.

use anyhow::{Result, ensure};
use twinvol_admin::control::client::{self, unexpected};
use twinvol_admin::control::{Query, Response, Subject};
use twinvol_admin::report::CopyReport;
use twinvol_host::directory::Directory;
use twinvol_host::directory::readings::Reading;
use twinvol_mirror::{CopyId, EvidenceFile};

pub(super) fn fingerprint(directory: &Directory, subject: Subject) -> Result<Option<String>> {
    match client::ask(directory, &Query::Fingerprint(subject))? {
        Response::Fingerprint(it) => Ok(it.map(|it| format!("{it:016x}"))),
        _ => Err(unexpected()),
    }
}

pub(super) fn note_mount(
    directory: &Directory,
    fingerprint: String,
    side: Option<String>,
) -> Result<()> {
    let mut readings = directory.readings()?;
    readings.push(Reading { fingerprint, side, evidence: None });
    directory.set_readings(readings)
}

/// Fails if the evidence seems to be of another version.
pub(crate) fn note_evidence(
    directory: &Directory,
    id: CopyId,
    copy: &CopyReport,
    evidence: &EvidenceFile,
) -> Result<()> {
    let mut readings = directory.readings()?;
    // A copy with holes cannot be mounted.
    if readings.is_empty() || (copy.complete && copy.unreadable_blocks > 0) {
        return Ok(());
    }
    let Some(fingerprint) = fingerprint(directory, Subject::Copy(id))? else { return Ok(()) };
    let (node, sha256) = (&copy.node, Some(evidence.sha256.clone()));
    if readings.iter().any(|it| it.fingerprint == fingerprint) {
        readings.iter_mut().for_each(|it| _ = it.side.take_if(|side| side == node));
        readings.push(Reading { fingerprint, side: None, evidence: sha256 });
        return directory.set_readings(readings);
    }
    let advice = format!("mount copy {id} by its id, and list its sales");
    ensure!(
        readings.iter().all(|it| it.side.as_ref() != Some(node)),
        "nothing was settled, since {node}'s version had other writes when it was mounted; {advice}"
    );
    ensure!(
        readings.iter().all(|it| it.evidence != sha256),
        "nothing was settled, since that is the evidence of a copy with other writes; {advice}"
    );
    Ok(())
}
