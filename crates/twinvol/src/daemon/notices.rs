//! The node's notices, as lines for the log.

use twinvol_mirror::{Command, LinkLoss, Notice};

use crate::units::{blocks, size};

/// Completes "... asks to".
pub(super) fn wish(command: &Command) -> String {
    match command {
        Command::Resolve(resolution) | Command::ResolveExactly(resolution, _) => {
            format!("resolve with {}", serde_json::to_string(resolution).unwrap_or_default())
        }
        Command::Release(copy) => format!("release divergence copy {copy}"),
        Command::Verify => "verify the pair".to_owned(),
        Command::Revert => "go back to the last whole image".to_owned(),
        Command::LimitResync { bytes_per_second: Some(limit) } => {
            format!("limit the resync to {}/s", size(*limit))
        }
        Command::LimitResync { bytes_per_second: None } => {
            "lift the limit on the resync".to_owned()
        }
        other => format!("{other:?}").to_lowercase(),
    }
}

pub(super) fn describe(notice: &Notice) -> String {
    match notice {
        Notice::Recovered { commits, torn_commits } => format!(
            "opened the store: replayed {commits} commit(s), dropped {torn_commits} unfinished"
        ),
        Notice::LinkLost { cause, was_mirroring: true, writes_in_flight } => {
            format!("separated, with {writes_in_flight} write(s) in flight: {}", loss(*cause))
        }
        Notice::LinkLost { cause, .. } => format!("lost the link: {}", loss(*cause)),
        Notice::WritingAlone { generation } => format!("writing alone, in generation {generation}"),
        Notice::Settled { undone: true } => {
            "undid an interrupted reconciliation that only one node had adopted".into()
        }
        Notice::Settled { undone: false } => {
            "both nodes had adopted the interrupted reconciliation, so it stands".into()
        }
        Notice::Judged { rule } => format!("verdict: {rule}"),
        Notice::Outdated => {
            "this disk is an old one; serving nothing until it has caught up".into()
        }
        Notice::JudgedAgain => "writes during the meeting changed the verdict".into(),
        Notice::Adopted { generation, missing_blocks, peer_missing_blocks, .. } => format!(
            "adopted generation {generation}: {} to receive, {} to send",
            blocks(*missing_blocks),
            blocks(*peer_missing_blocks)
        ),
        Notice::Mirroring => "mirroring".into(),
        Notice::Level => "level with the other node".into(),
        Notice::Used => {
            "a client used the volume during the resync, so this node stays on the new data".into()
        }
        Notice::Forked { behind, by_operator } => format!(
            "went back to the last whole image, {}{}",
            if *by_operator { "as an operator asked" } else { "to take a write without the peer" },
            if *behind { "; that image lacks writes that were acknowledged" } else { "" }
        ),
        Notice::CopyMade { id, node, changed_blocks } => {
            format!("divergence copy {id} keeps {} that {node} wrote", blocks(*changed_blocks))
        }
        Notice::DoubtCopyMade { id, blocks: kept } => format!(
            "doubt copy {id} keeps {} that were in flight and are now replaced; it matters only if \
             the other node was rolled back to a snapshot",
            blocks(*kept)
        ),
        Notice::CopyReleased { id } => format!("released divergence copy {id}"),
        Notice::SurroundingsGivenUp { id } => format!(
            "WARNING: for lack of space, divergence copy {id} now keeps only the blocks that its \
             node wrote"
        ),
        Notice::WholeImageGivenUp => {
            "WARNING: for lack of space, the last whole image was given up".into()
        }
        Notice::Damaged { block, repaired: true } => {
            format!("WARNING: block {block} was damaged, and is repaired; check this disk")
        }
        Notice::Damaged { block, repaired: false } => {
            format!("ERROR: block {block} is damaged, and is not repaired; check this disk")
        }
        Notice::DiskFull => "ERROR: the disk is full; make room, and writes will resume".into(),
        Notice::DiskBlocked { operation } => format!(
            "ERROR: the disk is full, and refused {operation}; this node serves nothing until \
             you make room, and then rejoins by itself"
        ),
        Notice::DiskHasRoom => "the disk has room again".into(),
        Notice::DiskFailed { error } => {
            format!("ERROR: the disk has failed ({error}); repair or replace it, then restart")
        }
    }
}

pub(crate) fn loss(cause: LinkLoss) -> &'static str {
    match cause {
        LinkLoss::Silent => "the other node fell silent",
        LinkLoss::Closed => "the connection was closed",
        LinkLoss::Paused => "this process was paused for longer than the other node waits",
        LinkLoss::DiskHung => "this node's disk is not responding",
        LinkLoss::DiskFull => "this node's disk is full",
        LinkLoss::DiskFailed => "this node's disk has failed",
        LinkLoss::Stuck => "the meeting stopped making progress",
        LinkLoss::Forked => "this node went back to its last whole image",
        LinkLoss::BadMessage => "the other node sent a message that makes no sense",
        LinkLoss::Stopping => "this node is stopping",
    }
}
