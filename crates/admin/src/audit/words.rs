//! The log's events as sentences.

use twinvol_host::units::{blocks, exact_size, size};
use twinvol_mirror::{Act, Asker, Deed, LinkLoss, Means, Outcome, ServiceStep, SnapshotStep};

use super::Event;
use crate::report::access::{lost_writes, unheard_writes};

/// One line, safe for a terminal whatever has been done to the log.
pub fn line(event: &Event) -> String {
    format!("{}  {:<17}  {}", event.time, event.name, sentence(event))
        .replace(char::is_control, "?")
}

pub(crate) fn sentence(event: &Event) -> String {
    // Another version may have logged events or facts that this one has no words for.
    let (act, mut unknown) = (event.act(), event.facts.clone());
    if let Some(act) = &act {
        let known = Event::new(&Deed { unix_millis: 0, act: act.clone() }).facts;
        // The first design's `force` meant something else, and needed no merge.
        let is_old_force = matches!(act, Act::Resolve { merge: false, force: true, .. });
        unknown.retain(|name, _| !known.contains_key(name) || (is_old_force && name == "force"));
    }
    let unknown = (!unknown.is_empty()).then(|| serde_json::Value::from(unknown).to_string());
    Vec::from_iter(act.as_ref().map(describe).into_iter().chain(unknown)).join(" ")
}

fn describe(act: &Act) -> String {
    match act {
        Act::Start { changed_blocks, in_flight_blocks, missing_blocks } => {
            format!(
                "the daemon started{}",
                apart(*changed_blocks, *in_flight_blocks, *missing_blocks)
            )
        }
        Act::Stop {} => "the daemon stopped cleanly".into(),
        Act::Cut { cause, changed_blocks, in_flight_blocks, missing_blocks, .. } => {
            format!(
                "{}{}",
                loss(*cause),
                apart(*changed_blocks, *in_flight_blocks, *missing_blocks)
            )
        }
        Act::LoneGeneration { generation, .. } => format!("{generation}: began to write alone"),
        Act::Verdict { rule, outcome, changed_blocks, peer_changed_blocks } => format!(
            "{}: {rule}; this node wrote {}, the other {}",
            match outcome {
                Outcome::Automatic => "automatic",
                Outcome::Diverged => "diverged",
                Outcome::Refused => "refused",
            },
            blocks(*changed_blocks),
            blocks(*peer_changed_blocks)
        ),
        Act::Switch { generation, by, copy } => format!(
            "{generation} became the volume, {}{}",
            match by {
                Means::Resync => "at the end of a resync",
                Means::Resolve => "as an operator resolved",
                Means::AutoMerge => "merged without an operator, as nothing overlaps",
                Means::Promote => "as an operator promoted a copy",
            },
            left(copy.as_deref())
        ),
        Act::Level { moved_blocks } => format!("level, after moving {}", blocks(*moved_blocks)),
        Act::Resolve { asker, winner, loser, merge, force, copy, copy_blocks, .. }
        | Act::OldResolve { asker, winner, loser, merge, force, copy, copy_blocks } => format!(
            "{} {} {winner}{}",
            who(asker.as_ref()),
            match (merge, force) {
                (true, true) => "merged both sides by force, overlaps going to",
                (true, false) => "merged both sides, overlaps going to",
                (false, _) => "chose",
            },
            copy.as_ref().map_or(String::new(), |copy| {
                format!("; copy {copy} keeps {loser}'s version of {}", blocks(*copy_blocks))
            })
        ),
        Act::Promote { asker, promoted, force, copy } => format!(
            "{} made copy {promoted} the volume{}{}",
            who(asker.as_ref()),
            if *force { ", by force" } else { "" },
            left(copy.as_deref())
        ),
        Act::Import { asker, source, bytes, in_use, changed_blocks, copy } => format!(
            "{} imported {} from {source}{}, which changed {}{}",
            who(asker.as_ref()),
            size(*bytes),
            if *in_use { " while that was in use" } else { "" },
            blocks(*changed_blocks),
            left(copy.as_deref())
        ),
        Act::Settle { asker, copy, evidence } => format!(
            "{} settled copy {copy}; the evidence is {}, with SHA-256 {}",
            who(asker.as_ref()),
            evidence.name,
            evidence.sha256
        ),
        Act::Accept { asker } => {
            format!(
                "{} accepted this volume as it is, though it may lack writes",
                who(asker.as_ref())
            )
        }
        Act::Setting { asker, key, old, new } => {
            let [old, new] = [old, new].map(|it| it.as_deref().unwrap_or("the default"));
            format!("{} changed {key} from {old} to {new}", who(asker.as_ref()))
        }
        Act::TakeBackups { asker } => {
            format!("{} said that the other node gives no backups", who(asker.as_ref()))
        }
        Act::Exclusive { layout } => {
            format!("the volume holds {layout}, so only one node may write")
        }
        Act::Evict { asker: None, node, clients } => {
            format!("{} on node {node} lost the hold", names(clients))
        }
        Act::Evict { asker, node, clients } => {
            format!("{} took the hold from {} on node {node}", who(asker.as_ref()), names(clients))
        }
        Act::Unfence { asker, clients } => {
            format!("{} let {} write again", who(asker.as_ref()), names(clients))
        }
        Act::Loss { node, blocks: lost, since_unix_seconds: since } => {
            format!("{} are gone with its disk", lost_writes(node, *lost, *since))
        }
        Act::AcceptLoss { asker, node, blocks: lost, since_unix_seconds: since } => {
            format!(
                "{} accepted the loss of {}",
                who(asker.as_ref()),
                lost_writes(node, *lost, *since)
            )
        }
        Act::PossibleLoss { node, since_unix_seconds: since } => {
            format!("{} is gone with its server", unheard_writes(node, *since))
        }
        Act::AcceptPossibleLoss { asker, node, since_unix_seconds: since } => {
            format!("{} accepted the loss of {}", who(asker.as_ref()), unheard_writes(node, *since))
        }
        Act::Found { node, blocks: found, since_unix_seconds: since } => {
            format!("a disk came back with {}", lost_writes(node, *found, *since))
        }
        Act::MemoLost {} => {
            "the memo was damaged or missing, so a rollback of the data could go unnoticed".into()
        }
        Act::AcceptMemoLoss { asker } => {
            format!("{} accepted the loss of the memo", who(asker.as_ref()))
        }
        Act::Grow { asker, old_size_bytes, size_bytes } => {
            let sizes =
                format!("from {} to {}", exact_size(*old_size_bytes), exact_size(*size_bytes));
            match asker {
                Some(_) => format!("{} grew the volume {sizes}", who(asker.as_ref())),
                None => format!("this disk caught up with the volume's growth, {sizes}"),
            }
        }
        Act::Empty { asker } => {
            format!("{} emptied this volume, to be filled from the other node", who(asker.as_ref()))
        }
        Act::Attach { empty: true } => "an empty disk took the place of one that failed".into(),
        Act::Attach { empty: false } => "a disk with data took the place of one that failed".into(),
        Act::Copy { copy, writer, copy_blocks } => {
            format!("copy {copy} keeps {writer}'s version of {}", blocks(*copy_blocks))
        }
        Act::Release { asker, copy, writer, copy_blocks, .. }
        | Act::OldRelease { asker, copy, writer, copy_blocks } => format!(
            "{} destroyed copy {copy}, with {writer}'s version of {}",
            who(asker.as_ref()),
            blocks(*copy_blocks)
        ),
        Act::DoubtCopy { copy, copy_blocks } => {
            format!("copy {copy} keeps {} that were in flight", blocks(*copy_blocks))
        }
        Act::Expired { copy, copy_blocks } => {
            format!("doubt copy {copy} expired, with {}", blocks(*copy_blocks))
        }
        Act::GivenUp { copy } => {
            format!("for lack of space, copy {copy} now keeps only its writer's own blocks here")
        }
        Act::ReplicaGivenUp { blocks: held } => format!(
            "for lack of space, began to give up the replica, with {} that the other node's disk has",
            blocks(*held)
        ),
        Act::Service { asker, step, reason } => {
            let step = match step {
                ServiceStep::Start => "started the service",
                ServiceStep::Stop => "stopped the service",
                ServiceStep::Move => "stopped the service for a move",
                ServiceStep::Fail => "the service failed",
                ServiceStep::Fence => "fenced the other node",
                ServiceStep::Accept => "accepted an unplanned takeover",
            };
            let by = asker.as_ref().map(|it| format!("; asked by {}", who(Some(it))));
            format!("{step}: {reason}{}", by.unwrap_or_default())
        }
        Act::Snapshot { asker, step, snapshot, id } => {
            let by = asker.as_ref().map(|it| format!("; asked by {}", who(Some(it))));
            snapshot_step(*step, &format!("{snapshot} ({id})")) + &by.unwrap_or_default()
        }
        Act::Lost { blocks: lost } => format!("neither disk could read {}", blocks(*lost)),
        Act::Missed { entries } => {
            format!("{entries} entries were dropped while the log could not be written")
        }
        Act::Torn { bytes } => format!("cut off {bytes} bytes that a crash had left unfinished"),
        Act::Break { expected_entries, .. } => {
            format!(
                "the log was cut short, added to, replaced or removed; it had {expected_entries} entries"
            )
        }
    }
}

pub fn snapshot_step(step: SnapshotStep, name: &str) -> String {
    match step {
        SnapshotStep::Take => format!("snapshot {name} was taken"),
        SnapshotStep::Release => format!("released snapshot {name}"),
        SnapshotStep::GiveUp => format!("gave up snapshot {name} on this node, for lack of room"),
        SnapshotStep::Lose => {
            format!("snapshot {name} is gone: it left the other node before it had arrived here")
        }
        SnapshotStep::Rename => format!("two snapshots had one name, so one is now called {name}"),
    }
}

pub fn loss(cause: LinkLoss) -> &'static str {
    match cause {
        LinkLoss::Silent => "the other node fell silent",
        LinkLoss::Closed => "the connection was closed",
        LinkLoss::Paused => "this process was paused for longer than the other node waits",
        LinkLoss::DiskHung => "this node's disk is not responding",
        LinkLoss::DiskFull => "this node's disk is full",
        LinkLoss::DiskFailed => "this node's disk has failed",
        LinkLoss::Stuck => "the other node answers, but too slowly",
        LinkLoss::MeetAgain => "this node's disk or volume changed, so the two meet afresh",
        LinkLoss::BadMessage => "the other node sent a message that makes no sense",
        LinkLoss::Stopping => "this node is stopping",
    }
}

fn who(asker: Option<&Asker>) -> String {
    asker.map_or("somebody".into(), |asker| format!("{asker} on node {}", asker.node))
}

fn names(clients: &[String]) -> String {
    if clients.is_empty() { "any client".into() } else { clients.join(", ") }
}

fn left(copy: Option<&str>) -> String {
    copy.map(|copy| format!("; copy {copy} keeps the volume as it was")).unwrap_or_default()
}

fn apart(changed: u64, in_flight: u64, missing: u64) -> String {
    let counts = [(changed, "written alone"), (in_flight, "in flight"), (missing, "missing")];
    let counts = counts.into_iter().filter(|(count, _)| *count > 0);
    counts.map(|(count, what)| format!("; {} {what}", blocks(count))).collect()
}
