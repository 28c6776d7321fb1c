//! A node's report in the OpenMetrics text format. Names need no escaping: they are plain.

use twinvol_mirror::State;

use crate::control::Report;
use crate::summary::state_name;
use crate::units::block_bytes;

const STATES: [State; 6] = [
    State::Joining,
    State::Connected,
    State::Resyncing,
    State::Separated,
    State::Diverged,
    State::Failed,
];

#[rustfmt::skip]
fn gauges(report: &Report) -> impl IntoIterator<Item = (&'static str, u64, &'static str)> {
    let status = &report.status;
    let copy_blocks = report.copies.iter().map(|copy| copy.changed_blocks).sum();
    [
        ("linked", status.linked.into(), "Whether the link to the other node is up"),
        ("problems", status.problems.len() as u64, "Things that need an operator"),
        ("clients", status.clients.into(), "NBD connections that have the volume open"),
        ("size_bytes", status.size_bytes, "The size of the volume"),
        ("used_bytes", status.used_bytes, "Data held for the volume and its frozen images"),
        ("changed_bytes", block_bytes(status.changed_blocks), "Written alone, and not mirrored yet"),
        ("missing_bytes", block_bytes(status.missing_blocks), "Still owed by the other node"),
        ("resync_remaining_bytes", block_bytes(status.resync_remaining_blocks), "Left to move, in both directions"),
        ("generations", status.history.len() as u64, "Entries in the generation history"),
        ("copies", report.copies.len() as u64, "Divergence copies that await release"),
        ("copy_changed_bytes", block_bytes(copy_blocks), "Writes that only divergence copies hold"),
    ]
}

#[rustfmt::skip]
fn counters(report: &Report) -> impl IntoIterator<Item = (&'static str, u64, &'static str)> {
    let counters = &report.status.counters;
    [
        ("client_writes", counters.client_writes_total, "Write requests from clients"),
        ("client_reads", counters.client_reads_total, "Read requests from clients"),
        ("resync_sent_bytes", counters.resync_bytes_sent_total, "Sent by resyncs"),
        ("resync_received_bytes", counters.resync_bytes_received_total, "Received by resyncs"),
        ("copy_sent_bytes", counters.copy_bytes_sent_total, "Sent to replicate divergence copies"),
        ("separations", counters.separations_total, "Times that the pair was separated"),
        ("damaged_blocks", counters.damaged_blocks_total, "Blocks that failed their checksum"),
        ("repaired_blocks", counters.repaired_blocks_total, "Damaged blocks replaced from the other node"),
        ("disk_syncs", counters.disk_syncs_total, "Syncs of the disk"),
        ("disk_written_bytes", counters.disk_written_bytes_total, "Written to the disk, metadata included"),
        ("checkpoints", counters.checkpoints_total, "Checkpoints of the block map"),
    ]
}

pub(super) fn render(report: &Report) -> String {
    let status = &report.status;
    let labels = format!("volume=\"{}\",node=\"{}\"", status.volume, status.node);
    let family =
        |name, kind, help| format!("# TYPE twinvol_{name} {kind}\n# HELP twinvol_{name} {help}.\n");

    let mut text = family("state", "gauge", "1 for the state that the node is in");
    for state in STATES {
        let (name, value) = (state_name(state), u8::from(state == status.state));
        text += &format!("twinvol_state{{{labels},state=\"{name}\"}} {value}\n");
    }
    for (name, value, help) in gauges(report) {
        text += &family(name, "gauge", help);
        text += &format!("twinvol_{name}{{{labels}}} {value}\n");
    }
    for (name, value, help) in counters(report) {
        text += &family(name, "counter", help);
        text += &format!("twinvol_{name}_total{{{labels}}} {value}\n");
    }
    text + "# EOF\n"
}
