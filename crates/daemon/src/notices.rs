//! The node's notices, as lines for the log.

use twinvol_admin::audit::words::{loss, snapshot_step};
use twinvol_admin::report::access::{lost_writes, unheard_writes};
use twinvol_host::units::{blocks, size};
use twinvol_mirror::{Command, Notice, SnapshotStep, Whose};

/// Completes "... asks to".
pub(super) fn wish(command: &Command) -> String {
    match command {
        Command::Resolve(resolution) | Command::ResolveExactly(resolution, _) => {
            format!("resolve with {}", serde_json::to_string(resolution).unwrap_or_default())
        }
        Command::Release(copy) => format!("release copy {copy}"),
        Command::Snapshot(name) => format!("take the snapshot {name:?}"),
        Command::Settle(copy, _) => format!("settle copy {copy}"),
        Command::Draft(..) => "make an image the volume".to_owned(),
        Command::Withdraw => "withdraw the resolve that is waiting".to_owned(),
        Command::Verify(_) => "verify the pair".to_owned(),
        Command::Promote { copy, force: false }
        | Command::PromoteExactly { copy, force: false, .. } => {
            format!("make copy {copy} the volume")
        }
        Command::Promote { copy, force: true }
        | Command::PromoteExactly { copy, force: true, .. } => {
            format!("make copy {copy} the volume, by force")
        }
        Command::Accept | Command::AcceptExactly(_) => "accept what this node lacks".to_owned(),
        Command::Evict(Whose::Peers) | Command::EvictExactly(Whose::Peers, _) => {
            "take the hold from the other node's clients".to_owned()
        }
        Command::Evict(Whose::Own) | Command::EvictExactly(Whose::Own, _) => {
            "take the hold from this node's clients".to_owned()
        }
        Command::TakeBackups { .. } => "give backups without the other node".into(),
        Command::Unfence | Command::UnfenceExactly(_) => {
            "let this node's fenced clients write again".to_owned()
        }
        Command::Grow { size_bytes } => format!("grow the volume to {}", size(*size_bytes)),
        Command::Empty => "empty this volume".to_owned(),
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
        Notice::PutBack { commits } => format!(
            "put back {commits} commit(s) from the memo: this node stopped while writing them, or its \
             data disk has gone back; nothing was lost"
        ),
        Notice::TakenBack { writes } => format!(
            "the peer went down within {writes} write(s) that it never answered; this node has taken them back"
        ),
        Notice::MetadataDamaged { blocks: 0, mended } => {
            format!("{mended} damaged block(s) of metadata have been rewritten; nothing was lost")
        }
        Notice::MetadataDamaged { blocks, mended: 0 } => {
            format!("WARNING: {blocks} block(s) of the store's metadata are damaged; check the disk")
        }
        Notice::MetadataDamaged { blocks, mended } => format!(
            "WARNING: {blocks} block(s) of the store's metadata were damaged, and {mended} have been \
             rewritten; nothing was lost, but check the disk"
        ),
        Notice::LinkLost { cause, was_mirroring: true, writes_in_flight } => {
            format!("separated, with {writes_in_flight} write(s) in flight: {}", loss(*cause))
        }
        Notice::LinkLost { cause, .. } => format!("lost the link: {}", loss(*cause)),
        Notice::WritingAlone { generation } => format!("writing alone, in generation {generation}"),
        Notice::Judged { rule } => format!("verdict: {rule}"),
        Notice::Outdated => {
            "this disk is outdated; serving nothing without the other node until it has caught up"
                .into()
        }
        Notice::Sending { blocks: count } => format!("resync: {} to send", blocks(*count)),
        Notice::TookLead => "only this node's clients write, so it orders the writes from now on".into(),
        Notice::Mirroring => "mirroring".into(),
        Notice::ServingThroughPeer => {
            "WARNING: serving through the other node; writes are on its disk only".into()
        }
        Notice::Switched { generation } => {
            format!("the replica is now the volume, at generation {generation}")
        }
        Notice::Level => "level with the other node".into(),
        Notice::LateWritesRefused => {
            "WARNING: failed writes that waited while this node stood still, since the other node \
             has written the same blocks"
                .into()
        }
        Notice::Exclusive { layout } => {
            format!("the volume holds {layout}, so it is exclusive from now on")
        }
        Notice::SwitchWaits => {
            "WARNING: the other node wrote while a client here held the volume; the switch waits until \
             that client leaves, so see `twinvol hold`"
                .into()
        }
        Notice::HoldLapsed { client } => {
            format!("{client} did not come back within hold_grace, and no longer holds the volume")
        }
        Notice::Evicted { clients } => format!("WARNING: took the hold from {}", clients.join(", ")),
        Notice::WritesLost { node, blocks, since_unix_seconds } => format!(
            "ERROR: {} are lost; see `twinvol status`",
            lost_writes(node, *blocks, *since_unix_seconds)
        ),
        Notice::WritesMayBeLost { node, since_unix_seconds } => format!(
            "ERROR: {} is gone with its server; see `twinvol status`",
            unheard_writes(node, *since_unix_seconds)
        ),
        Notice::CopyMade { id, node, changed_blocks } => {
            format!("divergence copy {id} keeps {node}'s version of {}", blocks(*changed_blocks))
        }
        Notice::DoubtCopyMade { id, blocks: kept } => format!(
            "copy {id} keeps {} that were in flight, and are now replaced",
            blocks(*kept)
        ),
        Notice::OlderBlocksKept { id, blocks: kept } => format!(
            "copy {id} keeps the older data of {} whose newest write cannot be read",
            blocks(*kept)
        ),
        Notice::CopyReleased { id } => format!("released copy {id}"),
        Notice::Snapshot { name, step: step @ (SnapshotStep::Take | SnapshotStep::Release) } => {
            snapshot_step(*step, name)
        }
        Notice::Snapshot { name, step } => format!("WARNING: {}", snapshot_step(*step, name)),
        Notice::ClientsClosed { connections } => format!(
            "WARNING: closed {connections} connection(s) that had seen writes which this volume \
             lacks; unmount there, and see `twinvol status` before you mount again"
        ),
        Notice::MemoLate => "WARNING: the memo was not saved in time, so a loss of this disk might go \
             unreported; check the disk that holds this node's directory".into(),
        Notice::Damaged { block, repaired: true } => {
            format!("WARNING: block {block} was damaged, and is repaired; check this disk")
        }
        Notice::Damaged { block, repaired: false } => {
            format!("ERROR: block {block} is damaged, and is not repaired; check this disk")
        }
        Notice::DiskFull => "ERROR: the disk is full; make room, and writes will resume".into(),
        Notice::DiskBlocked { operation } => format!(
            "ERROR: the disk is full, and refused {operation}; make room, and this node rejoins \
             by itself"
        ),
        Notice::DiskHasRoom => "the disk has room again".into(),
        Notice::DiskHung => "ERROR: the disk has stopped answering; requests wait for it, up to `last_disk_timeout`, unless the other node can serve them".into(),
        Notice::Grown { size_bytes } => format!("the volume has grown to {}", size(*size_bytes)),
        Notice::DiskAttached => "attached the disk".into(),
        Notice::DiskFailed { error } => format!(
            "ERROR: the disk has failed ({error}); repair or replace it, then run `twinvol attach`"
        ),
    }
}
