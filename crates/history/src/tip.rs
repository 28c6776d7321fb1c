//! A few write numbers, which stand for all of a version's writes.

use std::collections::BTreeMap;
use std::fmt;

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::{GenerationId, MAX_NUMBER, WriteNumber};

/// At most one of each generation, oldest first. Each write and each turn makes several tips, so the usual
/// ones need no allocation. On a disk and on the link it is a map from generation to count.
#[derive(Default, PartialEq, Eq, Deserialize)]
#[serde(from = "BTreeMap<GenerationId, u64>")]
pub struct Tip(SmallVec<[WriteNumber; 2]>);

impl Tip {
    pub fn write_numbers(&self) -> impl DoubleEndedIterator<Item = WriteNumber> + '_ {
        self.0.iter().copied()
    }

    fn pairs(&self) -> impl Iterator<Item = (GenerationId, u64)> {
        self.write_numbers().map(|it| (it.generation, it.count))
    }

    fn find(&self, generation: GenerationId) -> Result<usize, usize> {
        self.0.binary_search_by_key(&generation, |it| it.generation)
    }

    pub fn add(&mut self, write_number: WriteNumber) {
        match self.find(write_number.generation) {
            Ok(at) => self.0[at].count = write_number.count.max(self.0[at].count),
            Err(at) => self.0.insert(at, write_number),
        }
    }

    pub fn union(&self, other: &Tip) -> Tip {
        self.write_numbers().chain(other.write_numbers()).collect()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// How many writes of this generation it names itself.
    pub fn count_of(&self, generation: GenerationId) -> u64 {
        self.find(generation).map_or(0, |at| self.0[at].count)
    }

    /// This needs no walk through the history, and is the usual case.
    pub(crate) fn names_all(&self, part: &Tip) -> bool {
        part.write_numbers().all(|it| self.count_of(it.generation) >= it.count)
    }

    pub fn newest(&self) -> Option<GenerationId> {
        self.0.last().map(|it| it.generation)
    }

    pub(crate) fn pop_newest(&mut self) -> Option<WriteNumber> {
        self.0.pop()
    }

    /// It may be left with a count of 0.
    pub(crate) fn cut_before(&mut self, write: WriteNumber) {
        if let Ok(at) = self.find(write.generation) {
            self.0[at].count = self.0[at].count.min(write.count - 1);
        }
    }

    /// The depth of a generation that comes after it.
    pub fn next_depth(&self) -> u64 {
        self.newest().map_or(0, |newest| newest.depth + 1)
    }

    pub fn is_sound(&self) -> bool {
        let is_sound =
            |s: WriteNumber| s.generation.depth < MAX_NUMBER && (1..MAX_NUMBER).contains(&s.count);
        self.write_numbers().all(is_sound)
    }
}

impl Clone for Tip {
    fn clone(&self) -> Tip {
        Tip(SmallVec::from_slice(&self.0))
    }
}

/// To insert a write number moves all the later ones, so many are sorted instead.
const MOST_INSERTED: usize = 16;

impl FromIterator<WriteNumber> for Tip {
    fn from_iter<I: IntoIterator<Item = WriteNumber>>(write_numbers: I) -> Tip {
        let (mut tip, mut write_numbers) = (Tip::default(), write_numbers.into_iter());
        while tip.0.len() < MOST_INSERTED {
            let Some(next) = write_numbers.next() else { return tip };
            tip.add(next);
        }
        tip.0.extend(write_numbers);
        tip.0.sort_by_key(|it| (it.generation, std::cmp::Reverse(it.count)));
        tip.0.dedup_by_key(|it| it.generation);
        tip
    }
}

impl From<BTreeMap<GenerationId, u64>> for Tip {
    fn from(counts: BTreeMap<GenerationId, u64>) -> Tip {
        Tip(counts
            .into_iter()
            .map(|(generation, count)| WriteNumber { generation, count })
            .collect())
    }
}

impl fmt::Debug for Tip {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.debug_tuple("Tip").field(&BTreeMap::from_iter(self.pairs())).finish()
    }
}

impl Serialize for Tip {
    fn serialize<S: serde::Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.collect_map(self.pairs())
    }
}

impl<C> Encode<C> for Tip {
    fn encode<W: minicbor::encode::Write>(
        &self,
        to: &mut minicbor::Encoder<W>,
        _: &mut C,
    ) -> Result<(), minicbor::encode::Error<W::Error>> {
        to.encode(BTreeMap::from_iter(self.pairs())).map(drop)
    }
}

/// Its tagged form comes only from the peer, and is checked. Only the message's length limits its own.
/// Each cut can add to a saved tip, and a node that refused that would never meet its peer again.
impl<C> Decode<'_, C> for Tip {
    fn decode(from: &mut minicbor::Decoder, _: &mut C) -> Result<Tip, minicbor::decode::Error> {
        let tip = Some(Tip::from(from.decode::<BTreeMap<_, _>>()?)).filter(Tip::is_sound);
        tip.ok_or_else(|| minicbor::decode::Error::message("a tip's numbers are out of range"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_has_the_highest_count_of_each_generation_in_order_however_many_there_are() {
        let mut random = fastrand::Rng::with_seed(1);
        for length in 0..200 {
            let mut draw = |_| {
                let generation =
                    GenerationId { depth: random.u64(0..20), random: random.u64(0..3) };
                WriteNumber { generation, count: random.u64(1..9) }
            };
            let writes = Vec::from_iter((0..length).map(&mut draw));
            let mut highest = BTreeMap::new();
            for it in &writes {
                let count = highest.entry(it.generation).or_insert(0);
                *count = it.count.max(*count);
            }
            assert!(Tip::from_iter(writes).pairs().eq(highest));
        }
    }
}
