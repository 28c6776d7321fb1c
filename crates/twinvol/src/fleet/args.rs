//! The grammar of `twinvol fleet`. The comments here are its help text.

use std::path::PathBuf;
use std::time::Duration;

use clap::builder::{NonEmptyStringValueParser, Resettable};
use clap::{Args, Id, Subcommand};
use twinvol_host::directory::settings::{HostPort, check_name};
use twinvol_mirror::CopyId;

use crate::args::{Consent, Node, Terms, copy_id};

#[derive(Subcommand)]
pub(crate) enum FleetCommand {
    /// Make your operator's key, unless you have one, and print its public half
    Keygen(KeyFile),
    /// On a node: print its line for the inventory
    Line {
        #[command(flatten)]
        node: Node,
        /// What to call the pair, which no other may share [default: the volume's name]
        #[arg(long, value_name = "NAME", value_parser = check_name)]
        pair: Option<String>,
        /// Where operators reach it [default: its `admin` setting, with this machine's name for
        /// 0.0.0.0]
        #[arg(long, value_name = "HOST:PORT")]
        address: Option<HostPort>,
    },
    /// Show every pair, the endangered first; exit 1 if a node could not be asked
    Status {
        #[command(flatten)]
        fleet: Fleet,
        /// Only these pairs; * and ? are wildcards
        #[arg(value_name = "PAIR")]
        pairs: Vec<String>,
        /// Leave out the pairs with which all is well
        #[arg(long)]
        problems: bool,
        /// Print JSON
        #[arg(long)]
        json: bool,
    },
    /// Archive and check every audit log, and list each divergence and loss; exit 1 if any is not closed
    Audit(Audit),
    /// Choose the winner in many diverged pairs; each loser's writes are kept as a copy
    Resolve(Resolve),
    /// Destroy settled copies in many pairs
    Release {
        #[command(flatten)]
        action: Action,
        /// Only copies that both nodes have had for at least this long, like 30d
        #[arg(long, value_name = "AGE", value_parser = humantime::parse_duration)]
        older_than: Option<Duration>,
        /// Only this copy, even if it is unsettled or may hold a sale; may be repeated
        #[arg(long, value_name = "ID", value_parser = copy_id)]
        copy: Vec<CopyId>,
        /// Copies of writes in flight, which are otherwise left out; not those that may hold a sale
        #[arg(long, conflicts_with = "copy")]
        in_flight: bool,
    },
    /// Change timeouts, rates or the reserve on both nodes of many pairs, with no restart
    ///
    /// Give each as KEY=VALUE, beside the pairs: twinvol fleet set 'york*' scrub_per_second=4MiB
    #[command(mut_arg("all", |all| all.conflicts_with(Resettable::<Id>::Reset)))]
    #[command(mut_arg("pairs", |pairs| pairs.value_name("PAIR|KEY=VALUE")))]
    Set(Action),
    #[command(flatten)]
    OnePair(OnePair),
    /// Serve a read-only page of the fleet and its metrics, in the foreground; a read-only key is enough
    Serve {
        #[command(flatten)]
        fleet: Fleet,
        /// Anyone who can reach this sees the page
        #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:7780")]
        http: HostPort,
    },
}

#[derive(Subcommand)]
pub(crate) enum OnePair {
    /// Show what each side of one pair wrote
    Diff {
        #[command(flatten)]
        target: Target,
        /// Print JSON
        #[arg(long)]
        json: bool,
    },
    /// Accept one pair's loss, or an old volume, as `twinvol accept` does
    Accept {
        #[command(flatten)]
        target: Target,
        #[command(flatten)]
        consent: Consent,
    },
    /// Record that a copy's sales have been dealt with
    Settle {
        #[command(flatten)]
        target: Target,
        /// As `fleet status` lists it
        #[arg(value_parser = copy_id)]
        id: CopyId,
        /// The folder that `recover` made of this copy, or else a file that lists its sales. Only a hash is kept
        #[arg(long, value_name = "CASE|FILE")]
        evidence: PathBuf,
    },
    /// Move one pair's service
    #[command(subcommand)]
    Service(ServiceCommand),
}

#[derive(Subcommand)]
pub(crate) enum ServiceCommand {
    /// Stop it on one node, and start it on the other
    Move {
        #[command(flatten)]
        target: Target,
        /// The node that is to serve
        #[arg(value_name = "NODE")]
        to: String,
    },
}

#[derive(Args)]
pub(crate) struct Target {
    #[command(flatten)]
    pub(super) fleet: Fleet,
    /// As the inventory names it
    pub(super) pair: String,
    /// The node to ask, which matters while the two are apart
    #[arg(long, value_name = "NAME")]
    pub(super) node: Option<String>,
}

#[derive(Args)]
pub(crate) struct KeyFile {
    /// Your operator's key [default: ~/.config/twinvol/operator.key]
    #[arg(long, value_name = "FILE")]
    pub(super) key: Option<PathBuf>,
}

#[derive(Args)]
pub(crate) struct Fleet {
    /// One line for each node, as `fleet line` prints it [default: ~/.config/twinvol/inventory]
    #[arg(long, short, value_name = "FILE")]
    pub(super) inventory: Option<PathBuf>,
    #[command(flatten)]
    pub(super) key: KeyFile,
    /// How long to wait for the nodes' status, in all
    #[arg(long, value_name = "TIME", default_value = "1500ms", value_parser = timeout)]
    pub(super) timeout: Duration,
}

#[derive(Args)]
pub(crate) struct Action {
    #[command(flatten)]
    pub(super) fleet: Fleet,
    /// The pairs to act on, unless --all or --plan is given; * and ? are wildcards
    #[arg(value_name = "PAIR", required_unless_present_any = ["all", "plan"])]
    pub(super) pairs: Vec<String>,
    /// Act on every pair
    #[arg(long, conflicts_with = "pairs")]
    pub(super) all: bool,
    /// Do nothing that is not in this saved output of --dry-run --json
    #[arg(long, value_name = "FILE")]
    pub(super) plan: Option<PathBuf>,
    /// Only say what would happen
    #[arg(long)]
    pub(super) dry_run: bool,
    /// Do not ask
    #[arg(long)]
    pub(super) yes: bool,
    /// Print JSON
    #[arg(long)]
    pub(super) json: bool,
}

#[derive(Args)]
pub(crate) struct Audit {
    #[command(flatten)]
    pub(super) fleet: Fleet,
    /// The pairs to audit, unless --all is given; * and ? are wildcards
    #[arg(value_name = "PAIR", required_unless_present = "all")]
    pub(super) pairs: Vec<String>,
    /// Audit every pair, and report any that only the archive has
    #[arg(long, conflicts_with = "pairs")]
    pub(super) all: bool,
    /// Where the logs are kept from one audit to the next
    #[arg(long, value_name = "FOLDER")]
    pub(super) archive: PathBuf,
    /// Leave out the cases that were closed before this day, like 2027-01-31
    #[arg(long, value_name = "DATE", value_parser = day)]
    pub(super) since: Option<String>,
    /// Also write the report as a web page
    #[arg(long, value_name = "FILE")]
    pub(super) html: Option<PathBuf>,
    /// Close the unexplained cases for good, and say why
    #[arg(long, value_name = "REASON", value_parser = NonEmptyStringValueParser::new())]
    pub(super) accept: Option<String>,
    /// Do not ask before accepting
    #[arg(long, requires = "accept")]
    pub(super) yes: bool,
    /// Print JSON
    #[arg(long)]
    pub(super) json: bool,
}

#[derive(Args)]
pub(crate) struct Resolve {
    #[command(flatten)]
    pub(super) action: Action,
    /// The node whose version becomes the volume, like a or '*-north'; it must match one in a pair
    #[arg(long, value_name = "NODE")]
    pub(super) winner: String,
    #[command(flatten)]
    pub(super) terms: Terms,
}

/// Its start in UTC, as the audit log would write that.
fn day(text: &str) -> Result<String, &'static str> {
    let start = format!("{text}T00:00:00.000Z");
    humantime::parse_rfc3339(&start).map(|_| start).map_err(|_| "write a day like 2027-01-31")
}

fn timeout(text: &str) -> Result<Duration, &'static str> {
    let sensible = Duration::from_millis(1)..=Duration::from_secs(3600);
    let time = humantime::parse_duration(text).ok().filter(|time| sensible.contains(time));
    time.ok_or("write a time of up to an hour, like 5s")
}
