//! Whether a node needs an operator: OK, WARN or ERR, and why.
//!
//! Scripts and alerts rely on the identifiers: add to them, and never rename one. Each is
//! explained in docs/monitoring.md.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use twinvol_host::units::{blocks, size};
use twinvol_mirror::{Freshness, Problem, Rule, State, Status};

use super::{Damage, Report};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Health {
    #[default]
    Ok,
    /// Clients are served, but with less safety, or something awaits an operator.
    Warn,
    /// Requests fail or wait, acknowledged writes are or may be missing from the volume, or the pair
    /// will not mirror again without an operator.
    Err,
}

impl Health {
    pub const ALL: [Health; 3] = [Health::Ok, Health::Warn, Health::Err];

    pub fn name(self) -> &'static str {
        match self {
            Health::Ok => "OK",
            Health::Warn => "WARN",
            Health::Err => "ERR",
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Finding {
    pub id: String,
    pub severity: Health,
    /// Ends with the next step.
    pub message: String,
}

/// A kind of finding.
#[derive(Clone, Copy)]
pub struct Check {
    pub id: &'static str,
    pub(crate) severity: Health,
}

impl Check {
    pub fn finding(self, message: impl Into<String>) -> Finding {
        Finding { id: self.id.to_owned(), severity: self.severity, message: message.into() }
    }
}

macro_rules! checks {
    ($($id:ident: $severity:ident,)*) => {
        $(pub const $id: Check = Check { id: stringify!($id), severity: Health::$severity };)*
        pub(crate) const CHECKS: &[Check] = &[$($id),*];
    };
}

checks! {
    DISK_FAILED: Err,
    DISK_HUNG: Err,
    DISK_DISPLACED: Err,
    DISK_FULL: Err,
    PEER_DISK_FULL: Err,
    PEER_DISK_FAILED: Err,
    OLD_DISK: Err,
    JOINING: Err,
    DIVERGED: Err,
    MIRRORING_REFUSED: Err,
    LINK_REFUSED: Err,
    BLOCKS_LOST: Err,
    TOO_MANY_COPIES: Err,
    WRITES_LOST: Err,
    WRITES_MAY_BE_LOST: Err,
    WRITES_OUT_OF_REACH: Err,
    REPLICA_HELD: Err,
    SERVING_OLD_IMAGE: Err,
    WAS_DOWN: Err,
    MEMO_LOST: Err,
    SWITCH_WAITS: Err,
    NOT_SERVING: Err,
    SERVICE_UNREACHABLE: Err,
    UNPLANNED_TAKEOVER: Err,
    NO_NBD_SOCKET: Err,
    CERTIFICATE_INVALID: Err,
    PEER_SLOW: Warn,
    PEER_LAGS: Warn,
    PEER_BLOCKS_LOST: Warn,
    SEPARATED: Warn,
    RESYNCING: Warn,
    RESYNC_PAUSED: Warn,
    RESYNC_STALLED: Warn,
    COPIES_HELD: Warn,
    COPIES_PILE_UP: Warn,
    COPY_OUTGROWS_DISK: Warn,
    COPY_UNREADABLE: Warn,
    CLIENT_FENCED: Warn,
    DAMAGE_SEEN: Warn,
    SPACE_LOW: Warn,
    NO_RESERVE: Warn,
    NOT_LISTENING: Warn,
    PATH_DOWN: Warn,
    SMALL_PACKETS: Warn,
    LONG_ROUND_TRIP: Warn,
    CERTIFICATE_DUE: Warn,
    MEMO_LATE: Warn,
    MEMO_SLOW: Warn,
    AUDIT_LOG_BEHIND: Warn,
    AUDIT_LOG_BROKEN: Warn,
    SERVICE_STOPPED: Warn,
    SERVICE_DIFFERS: Warn,
    SERVICE_UNSAFE: Warn,
    NO_STANDBY: Warn,
    UNIT_FAILED: Warn,
    BACKUP_OLD: Warn,
}

/// Findings that say no more than the state does.
pub(crate) const OF_STATES: [Check; 6] =
    [JOINING, DIVERGED, SEPARATED, SERVING_OLD_IMAGE, RESYNCING, RESYNC_PAUSED];

pub fn of_problem((problem, sentence): (Problem, String)) -> Finding {
    let check = match problem {
        Problem::DiskFailed => DISK_FAILED,
        Problem::DiskHung => DISK_HUNG,
        Problem::DiskFull => DISK_FULL,
        Problem::PeerDiskFull => PEER_DISK_FULL,
        Problem::OldDisk => OLD_DISK,
        Problem::MirroringRefused => MIRRORING_REFUSED,
        Problem::PeerDiskFailed => PEER_DISK_FAILED,
        Problem::PeerSlow => PEER_SLOW,
        Problem::PeerLags => PEER_LAGS,
        Problem::TooManyCopies => TOO_MANY_COPIES,
        Problem::BlocksLost => BLOCKS_LOST,
        Problem::PeerBlocksLost => PEER_BLOCKS_LOST,
        Problem::CopyUnreadable => COPY_UNREADABLE,
        Problem::WritesLost => WRITES_LOST,
        Problem::WritesMayBeLost => WRITES_MAY_BE_LOST,
        Problem::WritesOutOfReach => WRITES_OUT_OF_REACH,
        Problem::WasDown => WAS_DOWN,
        Problem::SwitchWaits => SWITCH_WAITS,
        Problem::MemoLate => MEMO_LATE,
        Problem::MemoLost => MEMO_LOST,
        Problem::CopiesPileUp => COPIES_PILE_UP,
    };
    check.finding(sentence)
}

pub(crate) const OF_SERVICE: [Check; 8] = [
    NOT_SERVING,
    SERVICE_UNREACHABLE,
    UNPLANNED_TAKEOVER,
    SERVICE_UNSAFE,
    SERVICE_STOPPED,
    SERVICE_DIFFERS,
    NO_STANDBY,
    UNIT_FAILED,
];

pub fn of_service((problem, sentence): (twinvol_service::Problem, String)) -> Finding {
    use twinvol_service::Problem;
    let check = match problem {
        Problem::NotServing => NOT_SERVING,
        Problem::UnplannedTakeover => UNPLANNED_TAKEOVER,
        Problem::Stopped => SERVICE_STOPPED,
        Problem::SettingsDiffer => SERVICE_DIFFERS,
        Problem::NoStandby => NO_STANDBY,
        Problem::Unreachable => SERVICE_UNREACHABLE,
        Problem::Unsafe => SERVICE_UNSAFE,
        Problem::UnitFailed => UNIT_FAILED,
    };
    check.finding(sentence)
}

/// Adds what follows from the report's own figures, and sums up.
pub fn assess(report: &mut Report) {
    let replica_held = |it: &Report| replica_held(&it.status, it.replica());
    let more = [
        of_state,
        resync_stalled,
        copy_outgrows_disk,
        copies_held,
        replica_held,
        damage_seen,
        space_low,
    ]
    .map(|of| of(report));
    report.findings.extend(more.into_iter().flatten());
    report.findings.extend(report.backup.as_ref().and_then(|it| it.finding()));
    report.findings.sort_by_key(|finding| std::cmp::Reverse(finding.severity));
    report.health = report.findings.first().map_or(Health::Ok, |worst| worst.severity);
}

fn of_state(Report { status, .. }: &Report) -> Option<Finding> {
    Some(match status.state {
        // A failed node has a finding that says why.
        State::Connected | State::Failed => return None,
        State::Joining if are_both_emptied(status) => JOINING.finding(
            "both nodes are empty, and serve nobody; check that DIR/data is mounted on each",
        ),
        State::Joining => JOINING.finding(
            "this node is empty, and serves nobody; start the other node, and check the keys",
        ),
        State::Diverged => DIVERGED.finding(
            "both nodes wrote while apart; see `twinvol diff`, and choose with `twinvol resolve`",
        ),
        State::Separated if serves_old_data(status) => SERVING_OLD_IMAGE.finding(
            "this node is behind, and serves a volume that is older than the other node's; restore \
             the link, or that node's disk",
        ),
        State::Separated => {
            SEPARATED.finding("writes go to one disk only; restore the link or the other node")
        }
        State::Resyncing if status.resync_limit_bytes_per_second == Some(0) => {
            RESYNC_PAUSED.finding("the resync is paused; run `twinvol resync --resume`")
        }
        State::Resyncing => {
            RESYNCING.finding("some blocks are on one disk only; wait for the resync to finish")
        }
    })
}

fn resync_stalled(report: &Report) -> Option<Finding> {
    report.resync_is_stalled.then(|| {
        RESYNC_STALLED.finding(
            "the resync has made no headway for five minutes; look for flaps in `twinvol audit`, \
             and at the other node's disk",
        )
    })
}

pub(crate) fn are_both_emptied(status: &Status) -> bool {
    status.state == State::Joining && status.linked && status.rule == Some(Rule::BothEmptied)
}

/// It knows that the other node has newer data, and cannot reach that.
pub fn serves_old_data(status: &Status) -> bool {
    status.freshness == Freshness::Behind && !status.serving_through_peer && !status.outdated
}

fn replica_held(status: &Status, replica: Option<&super::CopyReport>) -> Option<Finding> {
    // A node with no room lists its replica too, though the source is there and has it all.
    let replica = replica.filter(|_| !status.serving_through_peer);
    // Without changed blocks it adds only writes that were in flight.
    replica.filter(|it| it.changed_blocks > 0).map(|replica| {
        let advice = match status.state {
            State::Failed => "see to this node's disk first",
            _ if status.linked => "see to the disk that is full or out of service; if the other node's is gone for good, see `twinvol copies` and `twinvol promote`",
            _ => "bring that node back, or if it is gone for good, see `twinvol copies` and `twinvol promote`",
        };
        REPLICA_HELD.finding(format!(
            "replica {} has {}{} of {}'s volume that this volume lacks; {advice}",
            replica.id,
            if replica.partial { "only part of the " } else { "" },
            blocks(replica.changed_blocks),
            replica.node
        ))
    })
}

fn copies_held(report: &Report) -> Option<Finding> {
    let copies = Vec::from_iter(report.unsettled_copies());
    let held = copies.iter().map(|it| it.changed_blocks).fold(0, u64::saturating_add);
    let pins =
        |it: &&super::CopyReport| format!("{} pins {}", it.id, size(report.pinned_bytes(it)));
    (!copies.is_empty()).then(|| {
        COPIES_HELD.finding(format!(
            "{} keep{} {} that the volume lacks ({}); see `twinvol copies`, recover what is needed, \
             then `twinvol settle` and `twinvol release`",
            if copies.len() == 1 {
                "a divergence copy".into()
            } else {
                format!("{} divergence copies", copies.len())
            },
            if copies.len() == 1 { "s" } else { "" },
            blocks(held),
            Vec::from_iter(copies.iter().map(pins)).join(", ")
        ))
    })
}

fn copy_outgrows_disk(report: &Report) -> Option<Finding> {
    super::growth::warning(report).map(|warning| COPY_OUTGROWS_DISK.finding(warning))
}

fn damage_seen(report: &Report) -> Option<Finding> {
    let Damage { damaged_blocks: damaged, repaired_blocks: repaired } = report.damage;
    (damaged > 0).then(|| {
        DAMAGE_SEEN.finding(format!(
            "{damaged} block(s) of this disk failed their checksum since this node started, and \
             {repaired} were repaired; run `twinvol verify`, and check the disk"
        ))
    })
}

/// Under a tenth of the disk, unless that would still hold the volume and one whole copy of it.
fn space_low(report: &Report) -> Option<Finding> {
    let space = report.space?;
    let enough = (space.disk_bytes / 10).min(report.status.size_bytes.saturating_mul(2));
    (space.room_bytes < enough).then(|| {
        SPACE_LOW.finding(format!(
            "there is room for only {} more; free space on this disk, or release a divergence copy",
            size(space.room_bytes)
        ))
    })
}

/// A writer that waits for each reply makes one write in a round trip.
pub fn of_round_trip(round_trip: Duration) -> Option<Finding> {
    const LONG: Duration = Duration::from_millis(10);
    (round_trip >= LONG).then(|| {
        LONG_ROUND_TRIP.finding(format!(
            "the link's round trip is {} ms, so a client that waits for each write makes at most {:.0} a \
             second; check the route between the nodes",
            round_trip.as_millis(),
            round_trip.as_secs_f64().recip()
        ))
    })
}

#[cfg(test)]
mod tests {
    /// T164.
    #[test]
    fn a_replica_with_no_changed_block_raises_no_alarm() {
        for blocks in [0, 1] {
            let replica = serde_json::from_value(serde_json::json!({
                "id": "00000001", "node": "b", "changed_blocks": blocks, "uri": "",
                "created_unix_seconds": 1, "complete": false, "unreadable_blocks": 1,
                "partial": true, "replica": true, "in_flight": false, "on_one_disk": false,
            }));
            let finding = super::replica_held(&Default::default(), Some(&replica.unwrap()));
            assert_eq!(finding.is_some(), blocks > 0);
        }
    }

    #[test]
    fn every_identifier_is_documented_with_its_severity() {
        let manual = include_str!("../../../../docs/monitoring.md");
        for check in super::CHECKS {
            let row = format!("| `{}` | {} |", check.id, check.severity.name());
            assert!(manual.contains(&row), "docs/monitoring.md lacks {row}");
        }
    }
}
