//! `twinvol audit`: prints the audit log and verifies it.

use anyhow::{Context, Result, bail, ensure};
use twinvol_admin::audit::{Audit, words};
use twinvol_admin::control::client::{Connection, unexpected};
use twinvol_admin::control::{Query, Response};
use twinvol_host::directory::Directory;
use twinvol_mirror::{Offline, Witness};

use super::args;
use super::print_json;

pub(super) fn audit(args: &args::Audit) -> Result<()> {
    let directory = args.node.directory();
    let path = directory.audit_log();
    let failed =
        || format!("cannot read {}; run this as the daemon's user or as root", path.display());
    if !path.try_exists().with_context(failed)? {
        // A wrong directory is the more useful thing to hear about.
        directory.settings()?;
    }
    // A dead disk is just when the log is wanted.
    let witness = witness(&directory)
        .inspect_err(|error| eprintln!("twinvol: checking the log without the store: {error:#}"));
    let mut audit = Audit::of(&path, witness.ok(), args.pin).with_context(failed)?;
    audit.check_end(&directory).with_context(failed)?;
    if args.json {
        print_json(&audit)?;
    } else {
        print(&audit, args.quiet)?;
    }
    if !audit.intact {
        bail!(
            "the audit log does not verify; keep a copy of what is left of {}, and compare it with \
             the other node's, which records the same decisions. Once a break is recorded and you \
             have looked into it, `--pin HEAD` accepts it",
            path.display()
        );
    }
    Ok(())
}

fn witness(directory: &Directory) -> Result<Witness> {
    if let Some(mut daemon) = Connection::open(directory)? {
        let Response::Witness(witness) = daemon.ask(&Query::Witness)? else {
            return Err(unexpected());
        };
        return Ok(witness);
    }
    ensure!(directory.has_store()?, "{} has no data directory", directory.path().display());
    let lock = directory.lock_to_read(crate::give_way)?;
    Ok(Offline::open(&mut directory.open_store(&lock, false)?)?.witness())
}

fn print(audit: &Audit, quiet: bool) -> Result<()> {
    if !quiet {
        for entry in &audit.entries {
            say!("{:>6}  {}", entry.number, words::line(&entry.event));
        }
        for event in &audit.waiting {
            say!("{:>6}  {}", "-", words::line(event));
        }
        say!("");
    }
    if !audit.waiting.is_empty() {
        let count = audit.waiting.len();
        say!("{count} more took effect, and wait in the store until the daemon can log them.");
    }
    if audit.torn_bytes > 0 {
        let bytes = audit.torn_bytes;
        say!(
            "The last {bytes} bytes are an unfinished write, as a crash leaves; that is no fault."
        );
    }
    for fault in &audit.faults {
        say!("FAULT: {}.", fault.replace(char::is_control, "?"));
    }
    if audit.intact {
        let store = if audit.checked_against_store { ", and agrees with the store" } else { "" };
        say!("The chain of {} entries is intact{store}.", audit.entries.len());
    }
    if let Some(number) = audit.pinned_entry {
        say!("The pinned hash is that of entry {number}.");
    }
    say!("Head: {}", audit.head);
    Ok(())
}
