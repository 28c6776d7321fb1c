//! `twinvol fleet audit`.

use anyhow::{Context, Result, ensure};
use twinvol_admin::fleet::audit::{Archive, FleetAudit, Standing};
use twinvol_admin::http::page;
use twinvol_host::system::process;

use super::args::Audit;
use super::tables;
use crate::{confirm, print_json};

pub(super) fn audit(args: &Audit) -> Result<()> {
    let (inventory, key) = (args.fleet.inventory(&args.pairs)?, args.fleet.secret_key()?);
    let archive = Archive::open(&args.archive)?;
    let pairs = args.fleet.survey(inventory, &key)?;
    let mut audit = FleetAudit::of(&pairs, args.all, &archive, &key)?;
    if let Some(reason) = &args.accept {
        let unexplained = audit.cases.iter().filter(|it| it.standing == Standing::Unexplained);
        ensure!(
            unexplained.clone().count() > 0,
            "no case is unexplained, so there is nothing to accept"
        );
        let warning = "These will count as closed in every later audit.";
        confirm(&format!("{}\n{warning}", tables::cases(unexplained)), args.yes)?;
        let uid = rustix::process::getuid().as_raw();
        let user = process::user_names().remove(&uid).unwrap_or_else(|| uid.to_string());
        audit.accept(&archive, &format!("{user} (key {})", key.public()), reason)?;
    }
    if let Some(since) = &args.since {
        audit.cases.retain(|case| !case.was_closed_before(since));
    }
    if args.json {
        print_json(&audit)?;
    } else if audit.cases.is_empty() {
        say!("{}", audit.headline());
    } else {
        say!("{}\n\n{}", audit.headline(), tables::cases(audit.cases.iter()));
    }
    if let Some(path) = &args.html {
        let written = std::fs::write(path, page::audit(&audit, args.since.as_deref()));
        written.with_context(|| format!("cannot write {}", path.display()))?;
    }
    let count = audit.open_cases();
    ensure!(
        count == 0,
        "{count} case(s) are not closed; deal with the open ones at the depot, and once you have \
         looked into an unexplained one, close it with --accept"
    );
    Ok(())
}
