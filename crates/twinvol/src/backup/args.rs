//! The grammar of `twinvol backup` and `twinvol restore`. The comments here are their help text.

use std::time::Duration;

use clap::{Args, Subcommand};
use twinvol_backup::retention::Keep;
use twinvol_backup::store::Target;
use twinvol_host::directory::settings::Size;

use crate::args::{Consent, Node};

#[derive(Subcommand)]
pub(crate) enum BackupCommand {
    /// Say where backups go, and how often; do the same on both nodes
    ///
    /// For S3 it saves AWS_ENDPOINT_URL, AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY and AWS_REGION from the
    /// environment, and keeps the saved value of any that is not set. Give each pair a prefix of its own.
    Set(Set),
    /// Send no more backups from this node; those at the target stay
    Unset(Node),
    /// Send a backup now, and print its name once it is whole at the target
    Run {
        #[command(flatten)]
        node: Node,
        /// Send every block, as after `check` has found damage
        #[arg(long)]
        full: bool,
        /// This volume replaces whatever the target has backups of. Those are kept
        #[arg(long)]
        adopt: bool,
    },
    /// Send each backup when it is due, in the foreground; twinvol-backup@NAME runs this
    Schedule(Node),
    /// List the whole backups, oldest first
    List {
        #[command(flatten)]
        place: Place,
        /// Print JSON
        #[arg(long)]
        json: bool,
    },
    /// Restore every backup in passing, and compare it with what the depot read; exit 0 if all are whole
    Check(Place),
    /// Remove old backups, at head office; the depot may be sending meanwhile
    ///
    /// The newest backup stays, and so do the last of each side of a divergence, and every copy. Nothing is
    /// removed until all that stays has been checked. Any rule but a bare number, 1h or 1d also keeps each
    /// backup until three days after the next one arrived.
    Prune(Prune),
}

#[derive(Args)]
pub(crate) struct Set {
    #[command(flatten)]
    pub(super) node: Node,
    /// s3://BUCKET/PREFIX or file:///PATH
    #[arg(long, value_name = "URL")]
    pub(super) to: Target,
    /// How often, like 15m
    #[arg(long, value_name = "TIME", default_value = "1h", value_parser = humantime::parse_duration)]
    pub(super) every: Duration,
    /// The most that is sent in a second, like 2MiB
    #[arg(long, value_name = "RATE", value_parser = rate)]
    pub(super) limit: Option<Size>,
}

fn rate(text: &str) -> Result<Size, String> {
    text.strip_suffix("/s").unwrap_or(text).parse()
}

#[derive(Args)]
pub(crate) struct Place {
    /// s3://BUCKET/PREFIX or file:///PATH; S3 needs AWS_ENDPOINT_URL, AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY
    #[arg(value_name = "URL")]
    pub(super) target: Target,
}

#[derive(Args)]
pub(crate) struct Prune {
    #[command(flatten)]
    pub(super) place: Place,
    /// Like 7d,12m: the first backup of each of the last 7 days and 12 months that have one. There are
    /// also h, w and y, and a bare number keeps so many of the last
    #[arg(long, value_name = "RULES")]
    pub(super) keep: Keep,
    /// Remove this backup or copy too, even if it is not whole or no other has its writes; may be repeated
    #[arg(long, value_name = "NAME")]
    pub(super) drop: Vec<String>,
    /// Only say which would be removed
    #[arg(long)]
    pub(super) dry_run: bool,
    /// Go on after a prune that was killed; never while one still runs
    #[arg(long)]
    pub(super) unlock: bool,
}

#[derive(Args)]
pub(crate) struct Restore {
    #[command(flatten)]
    pub(super) node: Node,
    /// s3://BUCKET/PREFIX or file:///PATH
    #[arg(long, value_name = "URL")]
    pub(super) from: Target,
    /// As `twinvol backup list` names it [default: the newest]
    #[arg(long, value_name = "NAME")]
    pub(super) backup: Option<String>,
    #[command(flatten)]
    pub(super) consent: Consent,
}
