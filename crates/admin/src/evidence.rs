//! Ties the copy that is settled with a file to the version that was mounted on its node.
//!
//! A copy may have been read in other ways, so it is refused only on a sign that another was read in its place.

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use twinvol_host::directory::Directory;
use twinvol_host::directory::readings::Reading;
use twinvol_mirror::EvidenceFile;

use crate::report::CopyReport;

/// In front of the name of evidence that may lack sales.
pub const INCOMPLETE: &str = "INCOMPLETE, ";

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Evidence {
    pub file: EvidenceFile,
    /// `None` for a pipe.
    pub written_unix_millis: Option<u64>,
}

/// Fails if the evidence seems to be of another version. `fingerprint` is the copy's.
pub fn note(
    directory: &Directory,
    copy: &CopyReport,
    evidence: &Evidence,
    fingerprint: impl FnOnce() -> Result<Option<String>>,
) -> Result<()> {
    let mut readings = directory.readings()?;
    // A copy with holes cannot be mounted.
    if readings.is_empty() || (copy.complete && copy.unreadable_blocks > 0) {
        return Ok(());
    }
    let Some(fingerprint) = fingerprint()? else { return Ok(()) };
    let (node, sha256) = (&copy.node, Some(evidence.file.sha256.clone()));
    let is_its_side =
        |it: &Reading| it.side.as_ref() == Some(node) && !it.older_copies.contains(&copy.id);
    let mounts = readings.iter().filter(|it| it.fingerprint == fingerprint);
    let mut times = mounts.filter_map(|it| it.mounted_unix_millis);
    if times.any(|mounted| evidence.written_unix_millis.is_none_or(|it| it >= mounted)) {
        readings
            .iter_mut()
            .filter(|it| copy.is_volume() && is_its_side(it))
            .for_each(|it| it.side = None);
        readings.push(Reading { fingerprint, evidence: sha256, ..Reading::default() });
        return directory.set_readings(readings);
    }
    let advice = format!("mount copy {} by its id, and list its sales", copy.id);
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

/// As it is stored.
pub fn spell(fingerprint: u64) -> String {
    format!("{fingerprint:016x}")
}
