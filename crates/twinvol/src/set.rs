//! `twinvol set`.

use anyhow::Result;
use twinvol_admin::control::client::Connection;
use twinvol_host::directory::Directory;
use twinvol_host::directory::changes::Assignment;

use super::setup::reload;

pub(super) fn set(directory: &Directory, assignments: &[Assignment]) -> Result<()> {
    directory.assign(assignments)?;
    reload(directory)?;
    let is_running = Connection::open(directory)?.is_some();
    for assignment in assignments {
        match is_running && assignment.is_live() {
            true => say!("{assignment} is in effect."),
            false => say!("{assignment} is saved, and takes effect at the next start."),
        }
    }
    Ok(())
}
