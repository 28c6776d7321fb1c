//! Takes an image of the volume or a copy, lets it recover, and checks it.

use std::fs;
use std::path::Path;

use anyhow::{Error, Result};
use twinvol_rig::PATIENCE;

use crate::databases::{Database, Databases};
use crate::ledger::Sales;
use crate::mount::Mount;
use crate::shell::{command, succeed};

#[derive(Default)]
pub(crate) struct Findings {
    /// Those that a database could list, whatever else is wrong.
    pub(crate) sales: Sales,
    pub(crate) faults: Vec<Error>,
}

/// `dir` is made, and left with the image as it was before its recovery.
pub(crate) fn inspect(uri: &str, dir: &Path) -> Findings {
    let mut findings = Findings::default();
    let outcome = recover_and_check(uri, dir, &mut findings);
    findings.faults.extend(outcome.err());
    findings
}

fn recover_and_check(uri: &str, dir: &Path, findings: &mut Findings) -> Result<()> {
    fs::create_dir(dir)?;
    let (original, image) = (dir.join("image"), dir.join("recovered"));
    succeed(command!("nbdcopy", uri, &original))?;
    succeed(command!("cp", "--sparse=always", &original, &image))?;
    // Only the journal is replayed. Anything else that e2fsck would mend is a fault.
    let replayed = succeed(command!("e2fsck", "-p", "-E", "journal_only", &image));
    findings.faults.extend(replayed.and(succeed(command!("e2fsck", "-f", "-n", &image))).err());
    let mount = Mount::prepare(&image, dir)?;
    mount.mount("rw", PATIENCE)?;
    let mut databases = Databases::start(&mount.path, dir, PATIENCE)?;
    for database in [Database::Postgres, Database::Sqlite] {
        match databases.sales(database, PATIENCE) {
            Ok(sales) => findings.sales.extend(sales),
            Err(fault) => findings.faults.push(fault),
        }
    }
    databases.check()
}
