//! Precautions against a disk that has been restored from a backup, where the histories alone
//! would let an acknowledged write be overwritten.
//!
//! | The backup | What gives it away | What follows |
//! |---|---|---|
//! | lacks only a session's last writes | an earlier meeting, or files in another `home` | it is an old disk |
//! | ... and was rolled back in place | nothing: a crash leaves the same bytes | a [`DoubtCopy`] |
//! | holds writes that the pair has since lost | a [`WriteOff`] | an operator decides |

use serde::{Deserialize, Serialize};
use twinvol_store::{BlockSet, Contents, ImageId, Record, Set};

use super::history::GenerationId;
use crate::local::Local;
use crate::meeting::plan::Marks;
use crate::meeting::verdict::{Flags, Relation, Standing, relate};
use crate::seat::Seat;
use crate::{Act, CopyId, DoubtCopyInfo, Notice};

/// Ordinary crashes make them too, so the oldest gives way instead of waiting for an operator.
pub const MAX_DOUBT_COPIES: usize = 8;
/// 256 MiB. Only large trims put more than this in flight.
pub(super) const MAX_IN_FLIGHT_BLOCKS: u64 = 1 << 16;
/// One for each name that a node of the pair has had.
const MAX_WRITE_OFFS: usize = 8;

/// A part of the ledger.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Precautions {
    /// [`Config::home`](crate::Config::home) at the last adoption, or else at the first start.
    pub(crate) home: Option<u64>,
    /// What that was before, in case the adoption is undone.
    sealed_home: Option<u64>,
    /// Oldest first.
    pub(crate) doubt_copies: Vec<DoubtCopy>,
    /// While blocks are missing or forgone: the ordinal of the first shared generation in which the
    /// peer's disk had them.
    pub(crate) owed_since: u64,
    pub(crate) write_offs: Vec<WriteOff>,
}

/// This node's version of blocks that were in doubt, and that an adoption replaced although they
/// may have been acknowledged. It holds those blocks alone, and only this node has it.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct DoubtCopy {
    pub(crate) id: CopyId,
    pub(crate) image: ImageId,
    adoption: GenerationId,
    created_unix_seconds: u64,
}

/// The pair went on without blocks that this node's disk still owed, because that disk was
/// replaced. A backup of it from one of these shared generations is all that has them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct WriteOff {
    node: String,
    first_ordinal: u64,
    last_ordinal: u64,
}

impl Precautions {
    pub(crate) fn doubt_copy(&self, id: CopyId) -> Option<ImageId> {
        self.doubt_copies.iter().find(|copy| copy.id == id).map(|copy| copy.image)
    }

    pub(crate) fn doubt_copy_infos(&self, contents: &Contents) -> Vec<DoubtCopyInfo> {
        let info = |copy: &DoubtCopy| DoubtCopyInfo {
            id: copy.id.to_string(),
            blocks: contents.set(Set::Own(copy.image)).len(),
            created_unix_seconds: copy.created_unix_seconds,
        };
        self.doubt_copies.iter().map(info).collect()
    }

    /// Widening one is safe: it can only send another backup to an operator.
    fn write_off(&mut self, new: &WriteOff) {
        if let Some(old) = self.write_offs.iter_mut().find(|old| old.node == new.node) {
            old.first_ordinal = old.first_ordinal.min(new.first_ordinal);
            old.last_ordinal = old.last_ordinal.max(new.last_ordinal);
        } else if self.write_offs.len() < MAX_WRITE_OFFS && new.node.len() < 256 {
            self.write_offs.push(new.clone());
        }
    }
}

/// Whether the disk at `old`, which is an old one, holds writes that the pair has written off.
pub(crate) fn is_written_off(nodes: &[Standing; 2], old: Seat) -> bool {
    let (node, Some(base)) = (&nodes[old].identity.node, nodes[old].history.base()) else {
        return false;
    };
    nodes[old.other()].write_offs.iter().any(|off| {
        off.node == *node && (off.first_ordinal..=off.last_ordinal).contains(&base.ordinal)
    })
}

impl Local {
    /// The store's files are not the ones that last mirrored, but copies of them.
    pub(crate) fn has_moved(&self) -> bool {
        let homes = self.ledger.precautions.home.zip(self.config.home);
        homes.is_some_and(|(then, now)| then != now)
    }

    /// What the pair would lose if the peer's disk turned out to have been replaced: the writes
    /// that this node went back on exist only there.
    pub(crate) fn forgone(&self) -> Option<WriteOff> {
        (!self.set(Set::Forgone).is_empty()).then_some(())?;
        Some(WriteOff {
            node: self.ledger.peer.clone()?,
            first_ordinal: self.ledger.precautions.owed_since,
            last_ordinal: self.ledger.history.base()?.ordinal,
        })
    }

    /// A standing tells how far the peer's durable log reaches, so it confirms writes just as a
    /// session does. If this meeting comes to nothing, a backup that lacks them is still recognised
    /// at the next.
    pub(crate) fn note_peers_log(&mut self, nodes: &[Standing; 2], seat: Seat) {
        let reached = nodes[seat.other()].last_write.min(self.contents().last_write());
        if relate(nodes) == Relation::SameBase && reached > self.contents().confirmed() {
            self.store.log(Record::Confirm(reached));
        }
    }

    /// Notes where the files are, and writes off what a replaced disk has taken with it. Part of an
    /// adoption, before that changes the sets or the history.
    pub(crate) fn take_precautions(
        &mut self,
        nodes: &[Standing; 2],
        flags: &[Flags; 2],
        seat: Seat,
    ) {
        let (relation, precautions) = (relate(nodes), &mut self.ledger.precautions);
        precautions.sealed_home = std::mem::replace(&mut precautions.home, self.config.home);
        nodes[seat.other()].write_offs.iter().for_each(|off| precautions.write_off(off));
        if let Relation::New(replaced) | Relation::Old(replaced) = relation
            && let Some(forgone) = &nodes[replaced.other()].forgone
        {
            // A backup brings back all that was owed up to its own base.
            let beyond = nodes[replaced].history.base().map_or(0, |b| b.ordinal.saturating_add(1));
            let first_ordinal = forgone.first_ordinal.max(beyond);
            if first_ordinal <= forgone.last_ordinal {
                precautions.write_off(&WriteOff { first_ordinal, ..forgone.clone() });
            }
        }
        // A node that is owed nothing so far can only be owed blocks from the new generation on.
        if let Some(base) = nodes[seat].history.base()
            && !(flags[seat].incomplete || flags[seat].forked)
        {
            // An old disk lacks writes from its own base on.
            let is_current = relation != Relation::Old(seat);
            precautions.owed_since = base.ordinal.saturating_add(is_current.into());
        }
    }

    /// Makes a doubt copy, if the peer could be a backup that passes for a node which crashed.
    /// Writes that seem to have been in flight may then have been acknowledged. Part of an
    /// adoption, before `replaced` becomes missing.
    pub(crate) fn keep_doubt(
        &mut self,
        adoption: GenerationId,
        nodes: &[Standing; 2],
        seat: Seat,
        peers: &Marks,
        replaced: &BlockSet,
    ) {
        if relate(nodes) != Relation::SameBase {
            return;
        }
        let (ours, theirs, mut suspect) = (&nodes[seat], &nodes[seat.other()], BlockSet::new());
        // The peer has restarted, and lacks our last writes.
        if !theirs.stayed_up && theirs.last_write < ours.last_write {
            suspect.union_with(self.set(Set::Doubt));
        }
        // If the peer has doubt but no write in this base, its doubt is from an earlier one: it was
        // to receive those blocks from us, and went back to its last whole image instead.
        if theirs.last_write == 0 {
            // A `revert` also puts its own lone writes in doubt, and there may be millions. Blocks
            // that it has written itself are the ones whose older version matters least.
            if peers.doubt.len() > MAX_IN_FLIGHT_BLOCKS {
                suspect.union_with(&peers.doubt.clone().without(&peers.changed));
            } else {
                suspect.union_with(&peers.doubt);
            }
        }
        let blocks = suspect.intersection(replaced).without(self.missing());
        if blocks.is_empty() {
            return;
        }
        let (id, count) = (CopyId(self.rng.u32(..)), blocks.len());
        let (image, created_unix_seconds) = (self.store.excerpt(blocks), self.unix_seconds());
        let copy = DoubtCopy { id, image, adoption, created_unix_seconds };
        self.ledger.precautions.doubt_copies.push(copy);
        self.audit(Act::DoubtCopy { copy: id.to_string(), copy_blocks: count });
        self.notice(Notice::DoubtCopyMade { id: id.to_string(), blocks: count });
    }

    /// The adoption of the base is being undone. Its write-offs stay, which errs on the safe side.
    pub(crate) fn undo_precautions(&mut self) {
        self.ledger.precautions.home = self.ledger.precautions.sealed_home;
        let base = self.ledger.history.base().map(|base| base.id);
        let copies = &mut self.ledger.precautions.doubt_copies;
        if let Some(copy) = copies.pop_if(|copy| Some(copy.adoption) == base) {
            self.store.log(Record::Drop(copy.image));
        }
    }

    /// Only once an adoption is settled, so that one which is undone costs no older copy.
    pub(crate) fn drop_oldest_doubt_copies(&mut self) {
        while self.ledger.precautions.doubt_copies.len() > MAX_DOUBT_COPIES {
            let oldest = self.ledger.precautions.doubt_copies.remove(0);
            self.store.log(Record::Drop(oldest.image));
        }
    }
}
