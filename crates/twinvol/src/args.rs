//! The command line's grammar. The comments here are its help text.

use std::path::PathBuf;

use clap::builder::{PossibleValuesParser, TypedValueParser};
use clap::{Args, Parser, Subcommand};
use twinvol_host::directory::keys::PublicKey;
use twinvol_host::directory::settings::{self, HostPort, NbdAddress, Size};
use twinvol_mirror::{Access, CopyId, LosersClients, Resolution};

use super::fleet::FleetCommand;
use super::operators::OperatorCommand;
use super::service::ServiceCommand;

/// Two-node mirrored block storage, served over NBD. Both nodes stay writable when the link is
/// cut, and what either wrote is never silently discarded.
#[derive(Parser)]
#[command(name = "twinvol", version = crate::version::VERSION.as_str())]
#[command(after_help = "Exit status: 0 done, 1 failed or refused, 2 bad usage.")]
pub(crate) struct Cli {
    #[command(subcommand)]
    pub(super) command: Command,
}

#[derive(Args)]
pub(super) struct Node {
    /// The node's directory; NAME alone stands for an existing /var/lib/twinvol/NAME
    #[arg(value_hint = clap::ValueHint::DirPath)]
    pub(super) dir: PathBuf,
}

#[derive(Subcommand)]
pub(super) enum Command {
    /// Create a node, and print its public key; what its old data disk holds is kept
    Init(Box<Init>),
    /// Accept the other node's public key
    Trust {
        #[command(flatten)]
        node: Node,
        /// As `init` or `key` printed it on the other node
        key: PublicKey,
    },
    /// Run the node, in the foreground
    Serve(Node),
    /// Mount the volume and run its units on one node, and on the other if that fails
    #[command(subcommand)]
    Service(ServiceCommand),
    /// Show the node's state, what it means and what to do next
    Status {
        #[command(flatten)]
        node: Node,
        /// Print JSON
        #[arg(long)]
        json: bool,
        /// Show it again every second; with --json, as one line each time
        #[arg(long)]
        watch: bool,
    },
    /// Print one line for a monitoring system; exit 0 OK, 1 warning, 2 critical, 3 unknown
    Health(Node),
    /// Print the state, an end marker, and then each change, as lines of JSON
    Events {
        #[command(flatten)]
        node: Node,
        /// Stop at the end marker
        #[arg(long)]
        now: bool,
    },
    /// Print the audit log and verify it, with the daemon running or stopped; exit 0 if it is intact
    Audit(Audit),
    /// Show who holds an exclusive volume, or take the hold from a client that is gone or hung
    ///
    /// A client takes the hold when it opens the volume. The read-only export, NAME.ro, always opens
    /// and takes nothing. A planned move needs no command: unmount and disconnect on one node, and
    /// mount on the other. A client that loses the hold by this command is disconnected and fenced,
    /// so that it cannot write there until --unfence, even if it reconnects by itself.
    Hold(Hold),
    /// Show when and where each side wrote, what overlaps, and the ways to decide
    ///
    /// Amounts are given by partition if the volume has a GPT or an MBR. On a node that is merely
    /// separated, it shows that node's own writes.
    Diff {
        #[command(flatten)]
        node: Node,
        /// Print JSON
        #[arg(long)]
        json: bool,
        /// The most ranges in each list [default: 5, or 10000 with --json]
        #[arg(long, value_name = "COUNT")]
        ranges: Option<usize>,
    },
    /// Choose the winner of a divergence; the loser's writes are kept as a divergence copy
    ///
    /// It first waits, for as long as that takes, until both versions are whole on both nodes.
    /// Until then, interrupting it withdraws the decision, and so does --withdraw on either node.
    Resolve(Resolve),
    /// List the copies, oldest first, and the other node's replica while it is away
    ///
    /// Each goes to both nodes. A divergence copy is a whole volume. A copy of writes in flight
    /// holds only their blocks, and raises no alarm. Each stays until it is released.
    Copies {
        #[command(flatten)]
        node: Node,
        /// Print JSON
        #[arg(long)]
        json: bool,
    },
    /// Destroy a copy on both nodes
    Release {
        #[command(flatten)]
        node: Node,
        /// As `copies` lists it
        #[arg(value_parser = copy_id)]
        id: CopyId,
        /// Do not ask
        #[arg(long)]
        yes: bool,
    },
    /// Compare the two nodes' contents, online; exit 0 if they are equal
    Verify(Node),
    /// Write the volume or a copy as a raw image, to a sparse file or a pipe, with the daemon running or stopped
    ///
    /// A node that may lack the other's latest writes replaces no image and fills no pipe without
    /// --salvage. That is one that is stopped, or that is cut off and was not the one in use.
    Export(Export),
    /// Cap, pause or resume this pair's resync, until the next such order, or until both daemons are down
    Resync {
        #[command(flatten)]
        node: Node,
        #[command(flatten)]
        pace: Pace,
    },
    /// Make a copy the volume on this node, and keep the volume as a copy
    ///
    /// Use it when the other node's disk is gone, and its replica here has the writes that count.
    /// Clients are disconnected. If the other node has writes that the copy lacks, the pair is then
    /// diverged.
    Promote {
        #[command(flatten)]
        node: Node,
        /// As `copies` lists it
        #[arg(value_parser = copy_id)]
        id: CopyId,
        /// Even if the copy is partial, and so a mix of older and newer blocks
        #[arg(long)]
        force: bool,
        #[command(flatten)]
        consent: Consent,
    },
    /// Accept, on the record, that writes which only the other node had are or may be lost
    ///
    /// It shows what is being accepted, and then asks. Use it when the other node's disk is gone for
    /// good: to end the alarm about a loss, or about a node that was down, or to let an outdated node or
    /// a restored backup serve what it has. On a node whose disk is out, it lets clients be served
    /// through a peer that lacks this node's writes. If what it showed has changed by the time you
    /// answer, it does nothing.
    Accept {
        #[command(flatten)]
        node: Node,
        /// Give up the whole volume, and start a blank one on this node's empty disk. Refused while
        /// the other node is linked and has data
        #[arg(long)]
        blank: bool,
        #[command(flatten)]
        consent: Consent,
    },
    /// Throw away a volume that has no room to catch up, and fill it again from the other node
    ///
    /// It is refused unless this node's disk is full, it holds no divergence copies, and the other
    /// node is linked, has every write in this volume, and holds no more than fits here.
    Empty {
        #[command(flatten)]
        node: Node,
        #[command(flatten)]
        consent: Consent,
    },
    /// Give a running node whatever is now in DIR/data, in place of a disk that is out of service
    ///
    /// If that directory is empty or absent, the node is filled from the other. Otherwise the store
    /// there is recovered, as at a start. Clients that are being served through the other node
    /// stay connected. It is refused if a disk belongs there, and none is mounted.
    Attach {
        #[command(flatten)]
        node: Node,
        /// Print JSON
        #[arg(long)]
        json: bool,
    },
    /// Print this node's public key
    Key(Node),
    /// Stop accepting a key; a link that uses it is closed
    Untrust {
        #[command(flatten)]
        node: Node,
        /// One of `trusted_keys` in twinvol.toml
        key: PublicKey,
    },
    /// Replace this node's key, without separating the pair
    ///
    /// First run it plain, which prints a new key. Trust that key on the other node. Then run it
    /// with --finish, and untrust the old key on the other node.
    RotateKey {
        #[command(flatten)]
        node: Node,
        /// Start using the new key. Refused unless the other node answers that it trusts it
        #[arg(long)]
        finish: bool,
        /// Finish without asking the other node. Until it trusts the new key, no cut will heal
        #[arg(long, requires = "finish")]
        force: bool,
    },
    /// Write the man pages and the completions for bash, zsh and fish
    Manuals {
        /// Where to put them, such as /usr/local/share
        share: PathBuf,
    },
    /// Let an operator's key use this node's admin API, or stop it
    #[command(subcommand)]
    Operator(OperatorCommand),
    /// See and act on many pairs at once, through their admin API
    #[command(subcommand)]
    Fleet(FleetCommand),
    /// Watch a temporary pair mirror, be cut, resync, diverge, lose a disk and keep every sale
    Demo {
        /// Afterwards leave the pair running, and print its NBD URIs
        #[arg(long)]
        keep: bool,
    },
}

#[derive(Args)]
pub(super) struct Init {
    #[command(flatten)]
    pub(super) directory: Node,
    /// The volume's name, the same on both nodes
    #[arg(long, value_name = "NAME", value_parser = settings::check_name)]
    pub(super) volume: String,
    /// This node's name, which must differ from the other's
    #[arg(long, value_name = "NAME", value_parser = settings::check_name)]
    pub(super) node: String,
    /// The volume's size, like 4TiB; disk space is taken only as it is written
    #[arg(long, value_parser = volume_size)]
    pub(super) size: Size,
    /// Where this node listens for the other
    #[arg(long, value_name = "HOST:PORT")]
    pub(super) listen: HostPort,
    /// Where the other node listens
    #[arg(long, value_name = "HOST:PORT")]
    pub(super) peer: HostPort,
    /// Where clients connect; beyond loopback this needs TLS or --nbd-insecure
    #[arg(long, value_name = "HOST:PORT|unix:PATH")]
    pub(super) nbd: NbdAddress,
    /// Where to serve /metrics and a read-only status page
    #[arg(long, value_name = "HOST:PORT")]
    pub(super) http: Option<HostPort>,
    /// Where to serve the admin API, for `twinvol fleet`; only operators' keys are let in
    #[arg(long, value_name = "HOST:PORT")]
    pub(super) admin: Option<HostPort>,
    /// Require TLS of NBD clients, and show them this certificate
    #[arg(long, value_name = "PEM", requires_all = ["nbd_tls_key", "nbd_tls_client_ca"])]
    pub(super) nbd_tls_certificate: Option<PathBuf>,
    /// That certificate's private key
    #[arg(long, value_name = "PEM", requires = "nbd_tls_certificate")]
    pub(super) nbd_tls_key: Option<PathBuf>,
    /// Admit only NBD clients with a certificate from this authority
    #[arg(long, value_name = "PEM", requires = "nbd_tls_certificate")]
    pub(super) nbd_tls_client_ca: Option<PathBuf>,
    /// Let anyone who can reach the NBD address read and overwrite the volume
    #[arg(long, conflicts_with = "nbd_tls_certificate")]
    pub(super) nbd_insecure: bool,
    /// Who may write while the nodes are linked; auto, the default, is shared until the volume holds
    /// a file system, a partition table, LVM or LUKS
    #[arg(long, value_parser = access())]
    pub(super) access: Option<Access>,
    /// Merge a divergence without an operator when nothing overlaps. Set it on both nodes, and
    /// only where each writes its own partition
    #[arg(long)]
    pub(super) auto_merge: bool,
}

#[derive(Args)]
pub(super) struct Hold {
    #[command(flatten)]
    pub(super) node: Node,
    /// Take the hold from the other node's client, so that a client here can open the volume
    #[arg(long, group = "action")]
    pub(super) take: bool,
    /// Take the hold from this node's client
    #[arg(long, group = "action")]
    pub(super) release: bool,
    /// Let this node's fenced clients open the volume again; stop or unmount them first
    #[arg(long, group = "action")]
    pub(super) unfence: bool,
    #[command(flatten)]
    pub(super) consent: Consent,
}

#[derive(Args)]
pub(super) struct Resolve {
    #[command(flatten)]
    pub(super) node: Node,
    /// The node whose version becomes the volume
    #[arg(long, value_name = "NODE", required_unless_present = "withdraw")]
    pub(super) winner: Option<String>,
    /// Take back a resolve that is still waiting, on either node
    #[arg(long, conflicts_with_all = ["winner", "Terms", "dry_run"])]
    pub(super) withdraw: bool,
    #[command(flatten)]
    pub(super) terms: Terms,
    /// Only say what would happen
    #[arg(long)]
    pub(super) dry_run: bool,
    /// Do not ask
    #[arg(long)]
    pub(super) yes: bool,
}

// What `resolve` and `fleet resolve` both take.
#[derive(Args)]
pub(super) struct Terms {
    /// Keep both sides' blocks; the winner's stay where they overlap. Never for one file system
    #[arg(long)]
    merge: bool,
    /// Merge even an exclusive volume, although that corrupts a file system that both sides wrote to
    #[arg(long, requires = "merge")]
    force: bool,
    /// Leave the loser's clients connected, although the volume changes under them
    #[arg(long, conflicts_with = "disconnect_clients")]
    keep_clients: bool,
    /// Close the loser's clients first, and fence any client whose hold is in the way
    #[arg(long)]
    disconnect_clients: bool,
}

impl Terms {
    pub(super) fn resolution(&self, winner: String) -> Resolution {
        let clients = match (self.keep_clients, self.disconnect_clients) {
            (true, _) => LosersClients::Keep,
            (_, true) => LosersClients::Disconnect,
            _ => LosersClients::Refuse,
        };
        Resolution { winner, merge: self.merge, force: self.force, clients }
    }
}

#[derive(Args)]
pub(super) struct Consent {
    /// Do not ask
    #[arg(long)]
    pub(super) yes: bool,
    /// Print the result as JSON
    #[arg(long)]
    pub(super) json: bool,
}

#[derive(Args)]
pub(super) struct Audit {
    #[command(flatten)]
    pub(super) node: Node,
    /// Print JSON
    #[arg(long)]
    pub(super) json: bool,
    /// Print only the result and the head
    #[arg(long, conflicts_with = "json")]
    pub(super) quiet: bool,
    /// A head from an earlier audit, which the log must still contain
    #[arg(long, value_name = "HASH", value_parser = head_hash)]
    pub(super) pin: Option<[u8; 32]>,
}

#[derive(Args)]
pub(super) struct Export {
    #[command(flatten)]
    pub(super) node: Node,
    /// The image to create, a pipe, or - for standard output
    pub(super) file: PathBuf,
    /// Export this copy instead of the volume
    #[arg(long, value_name = "ID", value_parser = copy_id)]
    pub(super) copy: Option<CopyId>,
    /// Replace FILE even if it holds something
    #[arg(long)]
    pub(super) overwrite: bool,
    /// Put zeros for blocks that are damaged or lost, instead of failing
    #[arg(long)]
    pub(super) zero_unreadable: bool,
    /// Take what this node has, and replace FILE or fill a pipe with it, even if it may lack writes
    /// or is partial. It includes --zero-unreadable
    #[arg(long)]
    pub(super) salvage: bool,
}

#[derive(Args)]
#[group(required = true, multiple = false)]
pub(super) struct Pace {
    /// Move at most this much a second in each direction, like 50MiB
    #[arg(long, value_name = "SIZE")]
    pub(super) limit: Option<Size>,
    /// Fetch nothing; new writes are still mirrored
    #[arg(long)]
    pub(super) pause: bool,
    /// Lift the limit or the pause
    #[arg(long)]
    pub(super) resume: bool,
}

fn access() -> impl TypedValueParser<Value = Access> {
    PossibleValuesParser::new(["auto", "exclusive", "shared"])
        .try_map(|name| serde_json::from_value::<Access>(name.into()))
}

/// A size as it is printed on a disk, such as 100GB, is rounded up to whole blocks.
fn volume_size(text: &str) -> Result<Size, String> {
    let Size(bytes) = text.parse()?;
    let rounded = bytes.checked_next_multiple_of(twinvol_host::units::block_bytes(1));
    settings::check_volume_size(
        rounded.filter(|_| bytes.is_multiple_of(1_000_000)).unwrap_or(bytes),
    )
}

fn head_hash(text: &str) -> Result<[u8; 32], &'static str> {
    hex::FromHex::from_hex(text).map_err(|_| "give all 64 digits that `twinvol audit` printed")
}

pub(super) fn copy_id(text: &str) -> Result<CopyId, &'static str> {
    let digits = text.strip_prefix(settings::COPY_EXPORT_PREFIX).unwrap_or(text);
    digits.parse().map_err(|_| "this is not a copy's id; `twinvol copies DIR` lists them")
}

#[cfg(test)]
mod tests {
    #[test]
    fn the_grammar_is_consistent() {
        <super::Cli as clap::CommandFactory>::command().debug_assert();
    }
}

#[cfg(test)]
mod size_tests {
    use super::volume_size;

    #[test]
    fn a_decimal_size_is_rounded_up_and_any_other_odd_one_is_told_the_next() {
        assert_eq!(volume_size("100GB").unwrap().0, 100_000_002_048);
        assert!(volume_size("10737418752").unwrap_err().ends_with("the next is 10485764KiB"));
    }
}
