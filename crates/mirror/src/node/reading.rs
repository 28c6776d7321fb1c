//! Which version serves each read, on which node.

use twinvol_store::Set;

use super::state::{Node, Phase};
use crate::api::{Awaited, Export, RequestError};
use crate::origin::Origin;
use crate::parts::Parts;
use crate::reads::{Read, Source, Wants};
use crate::session::Session;
use crate::versions::Versions;

impl Node {
    pub(super) fn run_reads(&mut self) {
        // Only writes wait for the feed's start, which follows all of the peer's marks.
        let is_behind = self.phase.session().is_some_and(Session::serves_through_peer);
        let volume =
            if is_behind && self.stopping.is_none() { Source::Peer } else { self.source() };
        let (unusable, peer_has_disk) =
            (self.disk.error().map(Source::Fail), self.phase.peer_has_disk());
        // They have not been closed, since there is hope that the peer will serve them.
        let held = if let Source::Local(_) = volume {
            self.parts.reads.ahead_of(&self.parts.versions, self.parts.versions.tip())
        } else {
            Default::default()
        };
        let (wait, is_fed) = (
            Source::from(self.position().wait(Awaited::Verdict)),
            self.phase.session().is_some_and(|session| session.is_fed()),
        );
        // What this disk cannot give, the peer's may in a moment.
        let expects_peer = match self.phase {
            Phase::Alone => self.timers.looking_until.is_some(),
            Phase::Meeting(_) => true,
            Phase::Strangers(_) | Phase::Session(_) => false,
        };
        let is_pinned = self.phase.session().is_some_and(|session| session.is_pinned(&self.parts));
        let lease = self.needs_lease().then_some(&self.lease);
        let (may_prove_behind, reprieve) = (self.may_prove_behind(), self.reprieve_for_disk());
        let may_be_old = |read: &Read| {
            read.origin.client().is_some()
                && (may_prove_behind || lease.is_some_and(|it| !it.covers(read.arrived)))
        };
        let Parts { versions, out, reader, writes, reads, hold, .. } = &mut self.parts;
        let source = |versions: &Versions, read: &Read| match read.export {
            Export::Volume if read.origin.client().is_some_and(|it| held.contains(&it)) => wait,
            Export::Volume if read.origin.client().is_some_and(|it| hold.is_unnoted(it)) => wait,
            Export::Volume if may_be_old(read) => wait,
            Export::Volume
                if is_pinned && read.origin.client().is_some_and(|it| hold.is_holder(it)) =>
            {
                Source::Local(versions.volume())
            }
            // An operator who peeks means this node's own volume, even while clients get the peer's.
            Export::Volume
                if volume == Source::Peer && matches!(read.origin, Origin::Operator(_)) =>
            {
                let own =
                    Some(Source::Local(versions.volume())).filter(|_| !versions.ledger().empty);
                unusable.or(own).unwrap_or(Source::Fail(RequestError::Unavailable))
            }
            Export::Volume => volume,
            Export::Frozen(_) | Export::Now => {
                let version = self.instants.version(versions, read.export, read.origin.client());
                let version = version.map(Source::Local);
                unusable.or(version).unwrap_or(Source::Fail(RequestError::NoSuchExport))
            }
            Export::Copy(id) if versions.is_snapshot_or_base(id) => {
                let version = versions.fillable_copy(id).map(|it| it.version());
                let is_here = |&it: &_| !versions.set(Set::Missing(it)).intersects(read.blocks());
                match (version.filter(is_here), unusable) {
                    (Some(version), None) => Source::Local(version),
                    _ if peer_has_disk => Source::Peer,
                    _ if expects_peer => wait,
                    _ => unusable.unwrap_or(Source::Fail(RequestError::Unavailable)),
                }
            }
            Export::Copy(id) => {
                let replica = versions.replica_named(id).filter(|_| !is_fed);
                let replica = replica.or(versions.former_replica(id));
                let Some(copy) = versions.catalogue().get(id) else {
                    // A new disk has yet to hear of the snapshots and the copies.
                    let is_new = versions.ledger().empty && read.origin.client().is_some();
                    if is_new
                        && versions.replica_named(id).is_none()
                        && (peer_has_disk || expects_peer)
                    {
                        return if peer_has_disk { Source::Peer } else { wait };
                    }
                    let cut = || versions.bases().named_cut().filter(|it| it.0 == id);
                    return unusable
                        .or(replica.or_else(|| Some(cut()?.1)).map(Source::Local))
                        .unwrap_or(Source::Fail(RequestError::NoSuchExport));
                };
                let is_here = |&version: &_| {
                    let map = versions.set(Set::Changed(version));
                    let is_branch = copy.listing.doubt && !versions.contents().is_excerpt(version);
                    !versions.set(Set::Missing(version)).intersects(read.blocks())
                        && (!is_branch || read.blocks().all(|block| map.contains(block)))
                };
                match (copy.version.filter(is_here), unusable) {
                    (Some(version), None) => Source::Local(version),
                    _ if peer_has_disk && !copy.lost => Source::Peer,
                    _ if expects_peer && !copy.lost => wait,
                    // A salvage must still be able to find the blocks that are here.
                    _ => unusable
                        .or(copy
                            .version
                            .filter(|_| read.wants == Wants::Extents)
                            .map(Source::Local))
                        .unwrap_or(Source::Fail(RequestError::Unavailable)),
                }
            }
        };
        let is_spared =
            |read: &Read| read.origin.client().is_some() && reprieve.covers(read.arrived);
        reads.run(versions, out, reader, writes, |versions, read| match source(versions, read) {
            Source::Fail(RequestError::DiskFailed) if is_spared(read) => Source::Wait,
            source => source,
        });
        reads.complete(versions, out, writes);
    }
}
