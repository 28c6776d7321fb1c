//! Notes which versions have been mounted, for `settle`.

use anyhow::Result;
use twinvol_admin::control::client::{Daemon, unexpected};
use twinvol_admin::control::{Query, Response, Subject};
use twinvol_admin::report::CopyReport;
use twinvol_host::directory::Directory;
use twinvol_host::directory::readings::Reading;
use twinvol_host::units::unix_millis;

pub(crate) fn fingerprint(node: &impl Daemon, subject: Subject) -> Result<Option<String>> {
    match node.ask(&Query::Fingerprint(subject))? {
        Response::Fingerprint(it) => Ok(it.map(twinvol_admin::evidence::spell)),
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
