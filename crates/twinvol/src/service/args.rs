//! The grammar of `twinvol service`. The comments here are its help text.

use std::path::PathBuf;

use clap::{Args, Subcommand};
use twinvol_runner::Address;

#[derive(Subcommand)]
pub(crate) enum ServiceCommand {
    /// Say what to mount, which units to start and which address to hold; do the same on both nodes
    Set(Box<Set>),
    /// Show where the service runs, or why it does not
    Status {
        #[command(flatten)]
        node: Place,
        /// Print JSON
        #[arg(long)]
        json: bool,
    },
    /// Stop it on one node, and start it on the other; on either node
    Move {
        #[command(flatten)]
        node: Place,
        /// The node that is to serve
        #[arg(value_name = "NODE")]
        to: String,
    },
    /// Stop it until the next `start`, even through a power cut; on either node
    Stop(Place),
    /// Start it again; on either node
    Start {
        #[command(flatten)]
        node: Place,
        /// If the other node is out of reach, start here at once, even if this node lacks sales
        #[arg(long)]
        force: bool,
    },
    /// Accept, on the record, that sales may be missing after an unplanned takeover
    Accept(Place),
    /// Remove the service from this node, and hand it to the other if it runs here
    Unset(Place),
    /// What the unit twinvol-service@NAME runs
    #[command(hide = true)]
    Run { name: String },
    /// What that starts for each device
    #[command(hide = true)]
    Attach { label: String, export: String, socket: PathBuf },
}

#[derive(Args)]
pub(crate) struct Place {
    /// The node's directory; NAME alone stands for an existing /var/lib/twinvol/NAME
    #[arg(value_hint = clap::ValueHint::DirPath)]
    pub(super) dir: PathBuf,
}

#[derive(Args)]
pub(crate) struct Set {
    #[command(flatten)]
    pub(super) node: Place,
    /// An empty directory on which to mount the volume
    #[arg(long, value_name = "PATH", value_hint = clap::ValueHint::DirPath, required_unless_present = "no_mount")]
    pub(super) mount: Option<String>,
    /// Mount nothing, since a unit opens the volume's socket itself, as QEMU does
    #[arg(long, conflicts_with_all = ["mount", "mkdir", "format"], requires = "start")]
    pub(super) no_mount: bool,
    /// Make that directory, if it is missing
    #[arg(long)]
    pub(super) mkdir: bool,
    /// A systemd unit that uses it, and can then start in no other way; may be repeated
    #[arg(long, value_name = "UNIT")]
    pub(super) start: Vec<String>,
    /// Such a unit that is restarted alone if it fails, and never stops or moves the service; may be repeated
    #[arg(long, value_name = "UNIT")]
    pub(super) optional: Vec<String>,
    /// A shell command that succeeds while the units answer; units that fail it and do no work for 60s are restarted
    #[arg(long, value_name = "COMMAND", value_parser = command)]
    pub(super) check: Option<String>,
    /// An IPv4 address that goes with the service, like 192.0.2.10/24; the standby waits while it answers
    #[arg(long, value_name = "CIDR")]
    pub(super) address: Option<Address>,
    /// The silence after which the standby starts [default: 30s with --address or a second path, 5s with --fence]
    #[arg(long, value_name = "TIME|never", value_parser = wait)]
    pub(super) takeover: Option<Wait>,
    /// After a boot, how long the node that served last waits for the other; a standby waits ten times that
    #[arg(long, value_name = "TIME|never", value_parser = wait, default_value = "60s")]
    pub(super) alone_after: Wait,
    /// A shell command that switches the other node off; a takeover waits until it has succeeded
    #[arg(long, value_name = "COMMAND", value_parser = command)]
    pub(super) fence: Option<String>,
    /// Make this file system first, if the volume has never been written
    #[arg(long, value_name = "TYPE", value_parser = ["ext4", "xfs"])]
    pub(super) format: Option<String>,
    /// Check it and say what would change, but change nothing
    #[arg(long)]
    pub(super) dry_run: bool,
    /// Do not ask before taking a unit, the mount or the address away from the service
    #[arg(long)]
    pub(super) yes: bool,
}

/// In seconds. `None` is never.
#[derive(Clone, Copy)]
pub(super) struct Wait(pub(super) Option<u32>);

fn wait(text: &str) -> Result<Wait, &'static str> {
    let time = humantime::parse_duration(text).ok().filter(|it| it.subsec_nanos() == 0);
    match time.and_then(|it| u32::try_from(it.as_secs()).ok()) {
        Some(seconds @ 1..) => Ok(Wait(Some(seconds))),
        _ if text == "never" => Ok(Wait(None)),
        _ => Err("write a time of at least 1s in whole seconds, like 30s or 10min, or else never"),
    }
}

fn command(text: &str) -> Result<String, &'static str> {
    if text.trim().is_empty() { Err("an empty command does nothing") } else { Ok(text.into()) }
}
