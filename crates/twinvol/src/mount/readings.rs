//! Ties the copy that is settled to the version that was mounted.
//!
//! A copy may have been read in other ways, so it is refused only on a sign that another was read in its place.

use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Result, ensure};
use twinvol_admin::control::client::{Daemon, unexpected};
use twinvol_admin::control::{Query, Response, Subject};
use twinvol_admin::report::CopyReport;
use twinvol_host::directory::Directory;
use twinvol_host::directory::readings::Reading;
use twinvol_host::units::unix_millis;
use twinvol_mirror::{CopyId, EvidenceFile};

pub(crate) fn fingerprint(node: &impl Daemon, subject: Subject) -> Result<Option<String>> {
    match node.ask(&Query::Fingerprint(subject))? {
        Response::Fingerprint(it) => Ok(it.map(|it| format!("{it:016x}"))),
        _ => Err(unexpected()),
    }
}

pub(super) fn note_mount(
    directory: &Directory,
    fingerprint: String,
    side: Option<String>,
    copies: &[CopyReport],
) -> Result<()> {
    let mut readings = directory.readings()?;
    let older = copies.iter().filter(|it| side.is_some() && !it.replica && it.is_volume());
    let older_copies = older.map(|it| it.id.clone()).collect();
    let mounted_unix_millis = Some(unix_millis());
    readings.push(Reading { fingerprint, side, older_copies, mounted_unix_millis, evidence: None });
    directory.set_readings(readings)
}

/// Fails if the evidence seems to be of another version.
pub(crate) fn note_evidence(
    directory: &Directory,
    id: CopyId,
    copy: &CopyReport,
    evidence: &EvidenceFile,
    file: &Path,
) -> Result<()> {
    let mut readings = directory.readings()?;
    // A copy with holes cannot be mounted.
    if readings.is_empty() || (copy.complete && copy.unreadable_blocks > 0) {
        return Ok(());
    }
    let Some(fingerprint) = fingerprint(directory, Subject::Copy(id))? else { return Ok(()) };
    let (node, sha256) = (&copy.node, Some(evidence.sha256.clone()));
    let is_its_side =
        |it: &Reading| it.side.as_ref() == Some(node) && !it.older_copies.contains(&copy.id);
    let written = file.metadata().ok().filter(|it| it.is_file()).and_then(|it| it.modified().ok());
    let mounts = readings.iter().filter(|it| it.fingerprint == fingerprint);
    let mut times = mounts.filter_map(|it| it.mounted_unix_millis.map(Duration::from_millis));
    if times.any(|mounted| written.is_none_or(|it| it >= UNIX_EPOCH + mounted)) {
        readings
            .iter_mut()
            .filter(|it| copy.is_volume() && is_its_side(it))
            .for_each(|it| it.side = None);
        readings.push(Reading { fingerprint, evidence: sha256, ..Reading::default() });
        return directory.set_readings(readings);
    }
    let advice = format!("mount copy {id} by its id, and list its sales");
    ensure!(
        !readings.iter().any(is_its_side),
        "nothing was settled, since {node}'s version had other writes when it was mounted; {advice}"
    );
    ensure!(
        readings.iter().all(|it| it.evidence != sha256),
        "nothing was settled, since that is the evidence of a copy with other writes; {advice}"
    );
    Ok(())
}
