//! A node's report in the OpenMetrics text format, or in Prometheus's older one. Names need no escaping: they are plain.
//!
//! Dashboards rely on these names: add to them, and never rename one. docs/monitoring.md lists them.

use std::fmt::{Display, Write};

use twinvol_host::units::{self, block_bytes};
use twinvol_mirror::{Access, Freshness, Hindrance, State};

use super::server::{Reply, Request};
use crate::report::Report;
use crate::report::health::{CHECKS, Health};
use crate::report::latency::{BOUNDS_MICROS, Histogram, Operation};
use crate::report::summary::{freshness_name, state_name};

const STATES: [State; 6] = [
    State::Joining,
    State::Connected,
    State::Resyncing,
    State::Separated,
    State::Diverged,
    State::Failed,
];

const FRESHNESSES: [Freshness; 3] =
    [Freshness::Current, Freshness::Behind, Freshness::PossiblyBehind];

type Figure = (&'static str, u64, &'static str);

#[rustfmt::skip]
fn gauges(report: &Report, now: u64) -> impl IntoIterator<Item = Figure> {
    let status = &report.status;
    let oldest_copy = report.held_copies().map(|copy| copy.created_unix_seconds).min();
    let snapshots = || report.held_snapshots().map(|it| it.created_unix_seconds);
    let holds = |node: &String| status.holders.contains(node);
    // All that bounds a loss of unknown size is the volume.
    let whole = status.size_bytes / block_bytes(1);
    let lost = status.losses.iter().map(|it| it.blocks.unwrap_or(whole)).fold(0, u64::saturating_add);
    let peers_clients = status.client_list.iter().filter(|client| client.node != status.node);
    let age = |since: Option<u64>| since.map_or(0, |since| now.saturating_sub(since));
    [
        ("state_age_seconds", age(report.state_since_unix_seconds), "Since the state last changed, or the daemon started"),
        ("linked", status.linked.into(), "Whether the link to the other node is up"),
        ("serving_through_peer", status.serving_through_peer.into(), "Whether clients are served from the other node's volume"),
        ("problems", status.problems.len() as u64, "Things that need an operator"),
        ("clients", status.clients.into(), "NBD connections that have the volume open"),
        ("peer_clients", peers_clients.map(|client| u64::from(client.connections)).sum(), "The same on the other node, while it is linked"),
        ("exclusive", (status.access == Access::Exclusive).into(), "Whether only one node may write while the two are linked"),
        ("holds", holds(&status.node).into(), "Whether a client of this node holds the volume"),
        ("peer_holds", status.peer.as_ref().is_some_and(holds).into(), "The same for the other node, while it is linked"),
        ("fenced_clients", status.fenced.len() as u64, "Clients that have lost the hold, and may not write here"),
        ("unaccepted_loss_bytes", block_bytes(lost), "At most what went with a disk, until an operator accepts that"),
        ("size_bytes", status.size_bytes, "The size of the volume"),
        ("used_bytes", status.used_bytes, "Data held for the volume, the replica and the copies"),
        ("changed_bytes", block_bytes(status.changed_blocks), "Written here, and not in the other node's volume"),
        ("changed_age_seconds", age(status.first_change_unix_seconds), "Since the first of those writes"),
        ("missing_bytes", block_bytes(status.missing_blocks), "Yet to be fetched from the other node"),
        ("unmirrored_bytes", block_bytes(status.unmirrored_blocks), "Of this node's volume and its divergence copies, on this disk only"),
        ("peer_unmirrored_bytes", block_bytes(status.peer_unmirrored_blocks), "Of the other node's volume, on its disk only, as far as this node knows"),
        ("lost_bytes", block_bytes(status.lost_blocks), "Of the volume, and readable on neither disk"),
        ("resync_size_bytes", block_bytes(status.resync_total_blocks), "All that the present resync moves, in both directions"),
        ("resync_remaining_bytes", block_bytes(status.resync_remaining_blocks), "Left to move, in both directions"),
        ("generations", status.history.len() as u64, "Entries in the generation history"),
        ("copies", report.held_copies().count() as u64, "Divergence copies that await release"),
        ("unsettled_copies", report.copies.iter().filter(|it| it.is_unsettled()).count() as u64, "Copies whose sales nobody has dealt with"),
        ("copy_pinned_bytes", report.copy_pinned_bytes.values().sum(), "The most that releasing all divergence copies would free"),
        ("partial_copies", report.copies.iter().filter(|copy| copy.partial).count() as u64, "Listed copies that never arrived whole"),
        ("doubt_copies", status.doubt_copies.len() as u64, "Copies of writes that were in flight"),
        ("replica_changed_bytes", block_bytes(report.replica().map_or(0, |replica| replica.changed_blocks)), "Writes of the absent other node that the replica has, and the volume lacks"),
        ("copy_changed_bytes", block_bytes(report.blocks_in_copies()), "Writes that only divergence copies hold"),
        ("oldest_copy_age_seconds", age(oldest_copy), "Since the oldest divergence copy was made"),
        ("snapshots", report.held_snapshots().count() as u64, "Snapshots that this node has, or is fetching"),
        ("unmirrored_snapshots", report.held_snapshots().filter(|it| it.on_one_disk || !it.complete).count() as u64, "Those that are whole on one disk only"),
        ("oldest_snapshot_age_seconds", age(snapshots().min()), "Since the oldest was taken"),
        ("newest_snapshot_age_seconds", age(snapshots().max()), "Since the newest was taken"),
        ("audit_entries", report.audit.entries, "Entries synced in the audit log"),
        ("audit_waiting", report.audit.waiting, "Entries that the audit log has yet to sync"),
    ]
}

#[rustfmt::skip]
fn space(report: &Report) -> impl IntoIterator<Item = Figure> {
    report.space.into_iter().flat_map(|space| [
        ("disk_size_bytes", space.disk_bytes, "The size of the file system that holds the store"),
        ("store_size_bytes", space.store_bytes, "The size of the store's files"),
        ("room_bytes", space.room_bytes, "Free on that file system, plus free inside the store"),
    ])
}

#[rustfmt::skip]
fn counters(report: &Report) -> impl IntoIterator<Item = Figure> {
    let counters = &report.status.counters;
    [
        ("client_writes", counters.client_writes_total, "Write requests from clients"),
        ("client_reads", counters.client_reads_total, "Read requests from clients"),
        ("resync_sent_bytes", counters.resync_bytes_sent_total, "Sent by resyncs"),
        ("resync_received_bytes", counters.resync_bytes_received_total, "Received by resyncs"),
        ("copy_sent_bytes", counters.copy_bytes_sent_total, "Sent to replicate copies and snapshots"),
        ("separations", counters.separations_total, "Times that the pair was separated"),
        ("snapshots_given_up", counters.snapshots_given_up_total, "Snapshots that this node gave up for lack of room"),
        ("damaged_blocks", counters.damaged_blocks_total, "Blocks that failed their checksum"),
        ("repaired_blocks", counters.repaired_blocks_total, "Damaged blocks replaced from the other node, or from parity"),
        ("disk_syncs", counters.disk_syncs_total, "Syncs of the disk"),
        ("disk_written_bytes", counters.disk_written_bytes_total, "Written to the disk, metadata included"),
        ("checkpoints", counters.checkpoints_total, "Checkpoints of the block map"),
    ]
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Dialect {
    OpenMetrics,
    Plain,
}

pub(crate) const PLAIN: &str = "text/plain; version=0.0.4; charset=utf-8";

pub fn plain_lines(report: &Report) -> Vec<String> {
    render(report, Dialect::Plain).lines().map(str::to_owned).collect()
}

/// OpenMetrics, unless the caller likes plain text better.
pub fn reply(request: &Request<'_>, report: &Report) -> Reply {
    if request.liking("text/plain") > request.liking("application/openmetrics-text") {
        Reply::found(PLAIN, render(report, Dialect::Plain))
    } else {
        let kind = "application/openmetrics-text; version=1.0.0; charset=utf-8";
        Reply::found(kind, render(report, Dialect::OpenMetrics) + "# EOF\n")
    }
}

fn render(report: &Report, dialect: Dialect) -> String {
    let status = &report.status;
    let site = report.site.as_ref().map(|it| format!(",site=\"{it}\"")).unwrap_or_default();
    let labels = format!("volume=\"{}\",node=\"{}\"{site}", status.volume, status.node);
    let mut page = Page { text: String::new(), labels, family: "", dialect };

    page.family("build", "info", "The daemon's version");
    page.sample("_info", &[("version", &report.version)], 1);
    page.family("state", "gauge", "1 for the state that the node is in");
    for state in STATES {
        page.sample("", &[("state", state_name(state))], u8::from(state == status.state));
    }
    page.family("freshness", "gauge", "1 for what the node knows of its own volume");
    for freshness in FRESHNESSES {
        let applies = freshness == status.freshness;
        page.sample("", &[("freshness", freshness_name(freshness))], u8::from(applies));
    }
    page.family("hindrance", "gauge", "1 for what keeps this node's writes from the other node");
    for cause in Hindrance::ALL {
        page.sample("", &[("cause", cause.name())], u8::from(status.hindrance == Some(cause)));
    }
    page.family("hindrances", "counter", "Separations that the link or the other node caused");
    for cause in Hindrance::ALL {
        let times = status.counters.hindrances_total.get(&cause).copied().unwrap_or(0);
        page.sample("_total", &[("cause", cause.name())], times);
    }
    page.family("health", "gauge", "1 for the headline of `twinvol status`");
    for health in Health::ALL {
        let name = health.name().to_lowercase();
        page.sample("", &[("health", &name)], u8::from(health == report.health));
    }
    page.family("problem", "gauge", "1 for each problem that the node has");
    for check in CHECKS {
        let applies = report.has(*check);
        let level = check.severity.name().to_lowercase();
        page.sample("", &[("id", check.id), ("level", &level)], u8::from(applies));
    }
    page.family("path_up", "gauge", "Whether each path works, by its place in `peer`");
    for (place, path) in (1..).zip(&report.paths) {
        page.sample("", &[("path", &place.to_string())], u8::from(path.up));
    }
    page.family("path_in_use", "gauge", "The place of the path that this node sends on, or 0");
    page.sample("", &[], report.paths.iter().position(|it| it.in_use).map_or(0, |at| at + 1));

    let now = units::unix_time().as_secs();
    for (name, value, help) in gauges(report, now).into_iter().chain(space(report)) {
        page.family(name, "gauge", help);
        page.sample("", &[], value);
    }
    page.family("backup_configured", "gauge", "Whether this node has a target for backups");
    page.sample("", &[], u8::from(report.backup.is_some()));
    if let Some(backup) = &report.backup {
        page.family(
            "backup_age_seconds",
            "gauge",
            "Of the newest whole backup, or since the target was set",
        );
        page.sample("", &[], backup.age_seconds);
    }
    for (name, value, help) in counters(report) {
        page.family(name, "counter", help);
        page.sample("_total", &[], value);
    }

    page.family(
        "refused_writes",
        "counter",
        "Writes refused since the client is fenced, or the other node holds the volume",
    );
    page.sample("_total", &[], report.requests.refused);
    page.family("refused_openings", "counter", "Times that a client was not let open the volume");
    page.sample("_total", &[], report.requests.refused_openings);
    page.family("request_errors", "counter", "Clients' requests that failed");
    for (name, failed) in Operation::NAMES.into_iter().zip(report.requests.failed) {
        page.sample("_total", &[("operation", name)], failed);
    }
    page.family("request_duration_seconds", "histogram", "From reading a request to its reply");
    for (name, histogram) in Operation::NAMES.into_iter().zip(&report.requests.took) {
        page.histogram(&[("operation", name)], histogram);
    }
    page.family("disk_sync_duration_seconds", "histogram", "Syncs of this node's store");
    page.histogram(&[], &report.syncs);
    page.text
}

struct Page {
    text: String,
    /// Those that every sample has.
    labels: String,
    family: &'static str,
    dialect: Dialect,
}

impl Page {
    fn family(&mut self, name: &'static str, kind: &str, help: &str) {
        self.family = name;
        // The plain format has no families, and so describes the samples under their own name.
        let (suffix, kind) = match (self.dialect, kind) {
            (Dialect::Plain, "info") => ("_info", "gauge"),
            (Dialect::Plain, "counter") => ("_total", kind),
            _ => ("", kind),
        };
        let name = format!("twinvol_{name}{suffix}");
        let _ = writeln!(self.text, "# TYPE {name} {kind}\n# HELP {name} {help}.");
    }

    fn sample(&mut self, suffix: &str, more: &[(&str, &str)], value: impl Display) {
        let Page { text, labels, family, .. } = self;
        let more: String =
            more.iter().map(|(name, value)| format!(",{name}=\"{value}\"")).collect();
        let _ = writeln!(text, "twinvol_{family}{suffix}{{{labels}{more}}} {value}");
    }

    fn histogram(&mut self, labels: &[(&str, &str)], histogram: &Histogram) {
        let bounds = BOUNDS_MICROS.iter().map(|&micros| format!("{:?}", micros as f64 / 1e6));
        let mut count = 0;
        for (bound, more) in bounds.chain(["+Inf".to_owned()]).zip(histogram.counts) {
            count += more;
            self.sample("_bucket", &[labels, &[("le", &bound)]].concat(), count);
        }
        self.sample("_count", labels, count);
        self.sample("_sum", labels, histogram.sum.as_secs_f64());
    }
}
