//! The command line's grammar. The comments here are its help text.

use std::path::PathBuf;

use clap::{Parser, Subcommand};
use twinvol_host::directory::changes::Assignment;
use twinvol_host::directory::keys::PublicKey;

use super::args::{Audit, Consent, Export, Hold, Init, Node, Pace, Resolve};
use super::backup::{BackupCommand, Restore};
use super::fleet::FleetCommand;
use super::import::Import;
use super::joining::{Invite, Join};
use super::mount::{Mount, Unmount};
use super::operators::OperatorCommand;
use super::recover::Recover;
use super::service::ServiceCommand;
use super::settle::Settle;

/// Two-node mirrored block storage, served over NBD. Both nodes stay writable when the link is
/// cut, and what either wrote is never silently discarded.
#[derive(Parser)]
#[command(name = "twinvol", version = crate::version::VERSION.as_str())]
#[command(after_help = "Exit status: 0 done, 1 failed or refused, 2 bad usage.")]
pub(crate) struct Cli {
    #[command(subcommand)]
    pub(super) command: Command,
}

#[derive(Subcommand)]
pub(super) enum Command {
    /// Create a node, and print its public key; what its old data disk holds is kept
    Init(Box<Init>),
    /// Print a token with which the other node joins this one; it works once, and expires
    Invite(Invite),
    /// Create a node from the other's token, in place of init and trust
    ///
    /// It gets the other node's volume, settings and operators. What its old data disk holds is kept.
    Join(Box<Join>),
    /// Accept the other node's public key
    Trust {
        #[command(flatten)]
        node: Node,
        /// As `init` or `key` printed it on the other node
        key: PublicKey,
    },
    /// Change settings in twinvol.toml; timeouts, rates and the reserve need no restart
    Set {
        #[command(flatten)]
        node: Node,
        /// Like scrub_per_second=4MiB; with nothing after the =, the default
        #[arg(value_name = "KEY=VALUE", required = true)]
        settings: Vec<Assignment>,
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
        /// Name the files that each side changed, in ext4 or XFS; this needs root
        #[arg(long, conflicts_with = "ranges")]
        files: bool,
        /// Only the files in this partition
        #[arg(long, value_name = "NUMBER", requires = "files")]
        partition: Option<u32>,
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
    /// Mount a copy, a snapshot or either side of a divergence, with its journal replayed
    ///
    /// It takes ext4 or XFS, and needs root. The mount can be written, so that a database there can
    /// recover. Those writes go to an overlay in $TMPDIR or /var/tmp, and the version never changes.
    Mount(Mount),
    /// Undo a `mount`, and forget all that was written there
    Unmount(Unmount),
    /// List what the losing side did to a database, row by row, with SQL to put it back
    ///
    /// It compares the loser and the winner with their base, on overlays, and never writes to the live
    /// database. It needs root, and also works before `resolve`. If the list has gaps, it exits 1.
    Recover(Recover),
    /// Record, on both nodes, that a copy's sales have been dealt with
    ///
    /// Until then the fleet lists the pair as unsettled, and `fleet release` skips the copy.
    Settle(Settle),
    /// Keep the volume as it is now, on both nodes, and print that snapshot's NBD URI
    ///
    /// It holds up no sale, and takes room only as the volume is overwritten. One that is taken in a
    /// cut reaches the other node afterwards. A full disk gives up the oldest before a write fails.
    Snapshot {
        #[command(flatten)]
        node: Node,
        /// Up to 63 letters, digits, dots, dashes and underscores, and not `now`
        name: String,
    },
    /// List the snapshots, oldest first
    Snapshots {
        #[command(flatten)]
        node: Node,
        /// Print JSON
        #[arg(long)]
        json: bool,
    },
    /// Destroy a copy or a snapshot on both nodes
    Release {
        #[command(flatten)]
        node: Node,
        /// A copy's id, or a snapshot's name
        #[arg(value_name = "ID|NAME")]
        id: String,
        /// Do not ask
        #[arg(long)]
        yes: bool,
    },
    /// Compare the two nodes' contents, online; exit 0 if they are equal
    Verify(Node),
    /// Write the volume, a snapshot or a copy as a raw image, to a sparse file or a pipe, with the daemon running or stopped
    ///
    /// A node that may lack the other's latest writes writes no image and fills no pipe without
    /// --salvage. That is one that is cut off and was not the one in use. A stopped one gives only
    /// a new file, and only if the other node is stopped too or has written nothing since.
    Export(Export),
    /// Make a raw image or a disk the volume, and keep the old volume as a copy
    ///
    /// It is refused while a client holds the volume. Nothing changes until all of the image has
    /// been read. Only blocks that differ are written, so import a disk once while it is in use, and
    /// again once it is unmounted. It returns when the other node has the image too, or is out of reach.
    Import(Import),
    /// Send backups to head office on a schedule, and list, check and prune them there
    #[command(subcommand)]
    Backup(BackupCommand),
    /// Make a backup the volume, and keep the old volume as a copy
    ///
    /// It works as `import` does: nothing changes until all of the backup has been read, and found equal
    /// to what the depot sent. The backup's audit log and settings go into DIR/restored.
    Restore(Restore),
    /// Cap, pause or resume this pair's resync, until the next such order, or until both daemons are down
    Resync {
        #[command(flatten)]
        node: Node,
        #[command(flatten)]
        pace: Pace,
    },
    /// Make a copy or a snapshot the volume on this node, and keep the volume as a copy
    ///
    /// Use it when the other node's disk is gone, and its replica here has the writes that count.
    /// Clients are disconnected. If the other node has writes that the copy lacks, the pair is then
    /// diverged.
    Promote {
        #[command(flatten)]
        node: Node,
        /// A copy's id, or a snapshot's name
        #[arg(value_name = "ID|NAME")]
        id: String,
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
        /// Accept only this: the other node is gone or gives no backups, so this node's go on
        /// without it, until the two meet or this node is down. That rests on your word
        #[arg(long, conflicts_with = "blank")]
        backups: bool,
        #[command(flatten)]
        consent: Consent,
    },
    /// Make the volume larger, on both nodes, while it is in use
    ///
    /// The pair must be connected, and each data disk must have room for a full volume of that size.
    /// Copies and snapshots keep their size. A volume cannot shrink again. Afterwards, grow the file
    /// system on it, as with `resize2fs`.
    Grow {
        #[command(flatten)]
        node: Node,
        /// The new size, like 6TiB
        #[arg(value_parser = super::args::volume_size)]
        size: twinvol_host::directory::settings::Size,
        /// Print the result as JSON
        #[arg(long)]
        json: bool,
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
    /// Say what this release would stop on a node that has yet to be restarted; exit 0 if nothing
    CheckUpgrade(Node),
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
