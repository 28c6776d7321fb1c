//! Which writes a node's volume and replica have.

use minicbor::{Decode, Encode};
use twinvol_history::{Tip, WriteNumber};

use super::generations::{Digests, Spans};
use crate::api::LinkLoss;
use crate::versions::{Unnamed, Versions};
use crate::wire::twins::Generation;

#[derive(Debug, Encode, Decode)]
#[cbor(map)]
pub(super) struct VolumePart {
    /// The ends of its history. The receiver adds the rest, by the `spans`. Tag 0 had all of it.
    #[n(7)]
    pub(super) generations: Vec<Generation>,
    #[n(1)]
    pub(super) tip: Tip,
    #[n(2)]
    pub(super) replica: Option<Tip>,
    #[n(3)]
    pub(super) replica_is_whole: bool,
    /// How many blocks with data its store has.
    #[n(4)]
    pub(super) used_blocks: u64,
    /// See [`Versions::base_of_replicas_marks`].
    #[n(5)]
    pub(super) replicas_base: Option<Tip>,
    #[n(6)]
    pub(super) spans: Digests,
    /// The volume that its last import made.
    #[n(8)]
    pub(super) import: Option<Tip>,
    /// See [`Unnamed`].
    #[n(9)]
    pub(super) unnamed: Option<(WriteNumber, u64)>,
    /// The volume that an import by an earlier release made, as it was told.
    #[n(10)]
    pub(super) noted_import: Option<Tip>,
}

impl VolumePart {
    pub(super) fn new(versions: &Versions, spans: &Spans) -> VolumePart {
        VolumePart {
            generations: spans.ends(),
            spans: spans.digests(),
            import: versions.own_import(),
            noted_import: versions.noted_import_of_peer(),
            unnamed: versions.unnamed().map(|it| (it.after, it.writes)),
            tip: versions.tip().clone(),
            replica: versions.replica_tip().cloned(),
            replica_is_whole: versions.replica_is_whole(),
            replicas_base: versions.base_of_replicas_marks().cloned(),
            used_blocks: versions.store().used_bytes() / crate::BLOCK_BYTES as u64,
        }
    }

    pub(super) fn unnamed(&self) -> Option<Unnamed> {
        self.unnamed.map(|(after, writes)| Unnamed { after, writes })
    }

    /// In either version.
    pub(super) fn writes(&self) -> Tip {
        self.replica.iter().fold(self.tip.clone(), |all, it| all.union(it))
    }

    /// `noted`: the writes that the peer's memo names.
    pub(super) fn hear_history(
        &self,
        versions: &mut Versions,
        noted: &Tip,
    ) -> Result<(), LinkLoss> {
        let generations = self.generations.iter().map(Generation::checked);
        versions
            .learn_all(&generations.collect::<Result<Vec<_>, _>>()?, &self.writes().union(noted));
        versions.hear_of_import(self.import.clone());
        self.noted_import.iter().for_each(|it| versions.hear_of_noted_import(it));
        Ok(())
    }
}
