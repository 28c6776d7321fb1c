//! What a node says of itself once it has taken in its peer's hello.

use twinvol_history::{GenerationId, Tip};

use super::settling::Hellos;
use crate::hold::Hold;
use crate::versions::Versions;
use crate::wire::{DiskState, FirstWrite, Fitness, ResyncLimit, Standing};

/// `had_volume` is as of this node's hello.
pub(super) fn standing(
    hellos: &Hellos,
    versions: &Versions,
    hold: &Hold,
    had_volume: bool,
    resync_limit: ResyncLimit,
) -> Standing {
    let (Hellos { ours, theirs, .. }, peer) = (hellos, hellos.peer());
    let tip = peer.tip;
    let first_write = |id: GenerationId| FirstWrite {
        // The ids are random, so half of one will do.
        generation: ((id.random >> 32) as u32) ^ versions.ledger().adoption,
        unix_seconds: versions.history().get(id).map(|it| it.began_unix_seconds),
    };
    let undecided = versions.tip().newest().filter(|_| versions.has_unsaved_decision());
    let mut wrote = versions.first_own_write(&peer).or(undecided);
    // It serves through the peer only if that has its watermark, or an operator has given that up.
    if ours.disk == DiskState::Out {
        let watermark = versions.watermark();
        wrote =
            wrote.filter(|_| undecided.is_some() || versions.memo().misses(tip, versions.tip()));
        wrote =
            wrote.or(watermark.newest().filter(|_| !versions.history().contains(tip, &watermark)));
    }
    let fitness = match ours.identity.lineage {
        None if had_volume => Fitness::Emptied,
        None => Fitness::New,
        Some(_) if versions.ledger().empty => Fitness::Filling,
        Some(_) if versions.is_outdated() => Fitness::Outdated,
        Some(_) => Fitness::Current,
    };
    // The peer has left what it was seen with by a decision, if it has kept that as a copy.
    let has_kept = |tip: &Tip| versions.history().contains(tip, versions.seen_on_peer());
    let has_lost_decision = versions.is_promoted()
        && hellos
            .copies
            .whole()
            .any(|it| it.node == theirs.identity.name() && it.tip.iter().any(has_kept));
    Standing {
        disk: ours.disk,
        fitness,
        has_moved: versions.has_moved(),
        wrote: wrote.map(first_write),
        saw_more: versions.saw_more_than(tip) && !has_lost_decision,
        has_more: !versions.history().contains(tip, versions.tip()),
        changed_covers_volume: versions.changed_covers(tip),
        changed_covers_replica: peer.replica.is_some_and(|tip| versions.changed_covers(tip)),
        unsent_covers_replica: peer.replica.is_some_and(|tip| versions.unsent_covers(tip)),
        has_replica: versions.replica().is_some(),
        has_clients: hold.clients() > 0,
        claim: hold.claim(),
        is_superseded: hold.is_superseded_by(versions, &peer),
        evicts: hold.saved().evicts_peer,
        auto_merge: versions.config().auto_merge
            && !hold.is_exclusive()
            && !versions.lone_imports(tip).contains(&true),
        changed_blocks: versions.changed_blocks(),
        resync_limit,
        spare_blocks: Some(versions.spare_blocks()),
    }
}
