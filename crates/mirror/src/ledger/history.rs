//! Generations: the names of the versions that a node's data has been through.

use std::fmt;

use serde::{Deserialize, Serialize};

/// A disk that is further behind than this is still recognised as old, by its base's ordinal. But
/// nothing then shows that its lone writes were ever reconciled, so an operator decides.
pub(crate) const MAX_GENERATIONS: usize = 32;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct GenerationId(pub(crate) u64);

impl fmt::Display for GenerationId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Generation {
    pub(crate) id: GenerationId,
    pub(crate) parent: Option<GenerationId>,
    pub(crate) kind: Kind,
    pub(crate) began_unix_seconds: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Kind {
    /// Adopted by both nodes at a meeting.
    Shared(Base),
    /// Begun by this node at its first lone write after a cut or a restart.
    Lone { node: String },
}

/// A shared generation's place in the life of the pair.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Base {
    pub(crate) id: GenerationId,
    /// The pair's first generation.
    pub(crate) lineage: GenerationId,
    /// How many shared generations came before it.
    pub(crate) ordinal: u64,
}

/// Oldest first. The base is pinned: no number of lone generations evicts it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct History(Vec<Generation>);

impl History {
    pub(crate) fn iter(&self) -> impl Iterator<Item = &Generation> {
        self.0.iter()
    }

    fn shared(&self) -> impl DoubleEndedIterator<Item = Base> {
        self.0.iter().filter_map(|generation| match generation.kind {
            Kind::Shared(base) => Some(base),
            Kind::Lone { .. } => None,
        })
    }

    /// The last shared generation. A node without one is new.
    pub(crate) fn base(&self) -> Option<Base> {
        self.shared().next_back()
    }

    pub(crate) fn tip(&self) -> Option<GenerationId> {
        self.0.last().map(|generation| generation.id)
    }

    pub(crate) fn contains(&self, id: GenerationId) -> bool {
        self.0.iter().any(|generation| generation.id == id)
    }

    /// Whether `other` is an earlier base of this lineage, as far as this history can tell.
    pub(crate) fn has_passed(&self, other: Base) -> bool {
        let (Some(oldest), Some(base)) = (self.shared().next(), self.base()) else { return false };
        other.lineage == base.lineage
            && other.id != base.id
            && (self.contains(other.id) || other.ordinal < oldest.ordinal)
    }

    /// The lone generations since the base.
    pub(crate) fn since_base(&self) -> &[Generation] {
        let is_shared = |generation: &Generation| matches!(generation.kind, Kind::Shared(_));
        &self.0[self.0.iter().rposition(is_shared).map_or(0, |base| base + 1)..]
    }

    /// Forgets the lone generations of every node but `own`. Their writes may be gone from this
    /// node, so a backup that holds them must not pass for one that has nothing to add.
    pub(crate) fn disown_others(&mut self, own: &str) {
        self.0.retain(|generation| !matches!(&generation.kind, Kind::Lone { node } if node != own));
    }

    pub(crate) fn push(&mut self, generation: Generation) {
        self.0.push(generation);
        if self.0.len() > MAX_GENERATIONS {
            // Once the base is the oldest, the first lone generation is spared as well: it says
            // when this side began to write.
            let base_is_oldest = self.base().is_some_and(|base| base.id == self.0[0].id);
            self.0.remove(if base_is_oldest { 2 } else { 0 });
        }
    }
}
