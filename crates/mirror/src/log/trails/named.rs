//! The mirrored writes that the driver's copy of the memo may name. Each gets a [pin](super::pins) only
//! if its trail drops it first, so a memo that keeps up costs the store nothing.

use std::collections::{BTreeMap, VecDeque};

use twinvol_history::{GenerationId, WriteNumber};
use twinvol_memo::{Digest, Unsent};

#[derive(Default)]
pub(crate) struct Named {
    digests: BTreeMap<(GenerationId, u64), Digest>,
    /// What each of the last saves names beyond its note, oldest first.
    saves: VecDeque<Vec<Unsent>>,
}

impl Named {
    pub(crate) fn add(&mut self, write: WriteNumber, digest: Digest) {
        self.digests.insert((write.generation, write.count), digest);
    }

    /// The driver has been given a save. With that one, so many are not yet durable.
    pub(crate) fn saving(&mut self, named: Vec<Unsent>, outstanding: u64) {
        self.saves.push_back(named);
        while self.saves.len() as u64 > outstanding {
            for durable in self.saves.pop_front().into_iter().flatten() {
                self.take_before(durable.write).for_each(drop);
            }
        }
    }

    /// The earlier ones of that write's generation.
    pub(crate) fn take_before(
        &mut self,
        WriteNumber { generation, count }: WriteNumber,
    ) -> impl Iterator<Item = (WriteNumber, Digest)> {
        let earlier = self.digests.extract_if((generation, 0)..(generation, count), |_, _| true);
        earlier.map(|((generation, count), digest)| (WriteNumber { generation, count }, digest))
    }
}
