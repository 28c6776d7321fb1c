//! `twinvol retire`.

use anyhow::{Result, ensure};
use clap::Args;
use serde_json::json;
use twinvol_admin::control::client::{self, Connection, unexpected};
use twinvol_admin::control::{Query, Response};
use twinvol_mirror::RetireStep;

use super::args::Node;
use super::{flaps, print_json};

#[derive(Args)]
pub(super) struct Retire {
    #[command(flatten)]
    place: Node,
    /// The name of the node that is to go
    #[arg(value_name = "NODE")]
    name: String,
    /// Only say whether it would be refused, without reading the disks
    #[arg(long)]
    dry_run: bool,
    /// Let a retired node serve again; this needs the link too
    #[arg(long, conflicts_with = "dry_run")]
    undo: bool,
    /// Print the result as JSON
    #[arg(long)]
    json: bool,
    /// It asks nothing, since it loses nothing and can be undone; scripts may pass this as to other decisions
    #[arg(long, short, hide = true)]
    yes: bool,
}

pub(super) fn retire(Retire { place, name, dry_run, undo, json, .. }: &Retire) -> Result<()> {
    let directory = &place.directory();
    let ask = |step| flaps::ask(directory, &Query::Retire(name.clone(), step));
    let was_retired =
        Connection::require(directory)?.report()?.status.retired.as_ref() == Some(name);
    ask(if *undo { RetireStep::Undo } else { RetireStep::Check })?;
    if !(*undo || *dry_run) {
        // A block may have rotted unread on the disk that is to be the only one.
        eprintln!("Comparing both disks first. Sales go on meanwhile.");
        let Response::Verified(found) = client::ask(directory, &Query::Verify)? else {
            return Err(unexpected());
        };
        ensure!(
            found.differing_blocks + found.damaged_copy_blocks == 0,
            "{name} is not retired, since some blocks differ or are damaged; run `twinvol verify`"
        );
        ask(RetireStep::Retire)?;
    }
    let is_retired = if *dry_run { was_retired } else { !undo };
    if *json {
        let changed = is_retired != was_retired;
        return print_json(&json!({ "node": name, "retired": is_retired, "changed": changed }));
    }
    match (was_retired, is_retired) {
        (false, false) if *dry_run => say!("{name} can be retired. Nothing was changed."),
        (false, false) => say!("{name} is not retired. Nothing was changed."),
        (true, false) => say!("{name} is no longer retired, and may serve again."),
        (true, true) => say!("{name} is retired already."),
        (false, true) => say!("{name} is retired, and lets no client write."),
    }
    if is_retired {
        say!(
            "Switch it off while the other node runs. Then run `twinvol invite` on that, and `twinvol join` \
             on the new server."
        );
    }
    Ok(())
}
