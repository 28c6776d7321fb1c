//! The writes in doubt, by block. A cut under load leaves thousands of them for a whole divergence, and
//! each read and each save asks about them.

use std::ops::Range;

use twinvol_history::WriteNumber;

use super::progress::Doubt;
use crate::change::overlap;

pub(crate) struct DoubtIndex {
    /// In the order of their first blocks.
    writes: Vec<Entry>,
    blocks: u64,
}

struct Entry {
    blocks: Range<u32>,
    /// The furthest end of this write and all before it.
    reach: u32,
    write_number: WriteNumber,
}

impl DoubtIndex {
    pub(super) fn of(doubt: &[Doubt]) -> DoubtIndex {
        let mut sorted = Vec::from_iter(doubt);
        sorted.sort_unstable_by_key(|it| it.blocks.start);
        let writes = sorted.into_iter().scan(0, |reach, it| {
            *reach = it.blocks.end.max(*reach);
            Some(Entry { blocks: it.blocks.clone(), reach: *reach, write_number: it.write_number })
        });
        let blocks = doubt.iter().map(|it| it.blocks.len() as u64).sum();
        DoubtIndex { writes: writes.collect(), blocks }
    }

    /// A block counts once for each write that has it.
    pub(crate) fn blocks(&self) -> u64 {
        self.blocks
    }

    pub(crate) fn overlapping(&self, blocks: &Range<u32>) -> impl Iterator<Item = WriteNumber> {
        let first = self.writes.partition_point(|it| it.reach <= blocks.start);
        let near = self.writes[first..].iter().take_while(|it| it.blocks.start < blocks.end);
        near.filter(|it| overlap(&it.blocks, blocks)).map(|it| it.write_number)
    }
}

#[cfg(test)]
mod tests {
    use twinvol_history::GenerationId;

    use super::*;
    use crate::log::Finding;

    #[test]
    fn it_finds_what_a_search_of_all_would() {
        let mut random = fastrand::Rng::with_seed(1);
        let mut range = |longest| {
            let start = random.u32(..400);
            start..start + random.u32(..longest)
        };
        let generation = GenerationId { depth: 1, random: 1 };
        let doubt = Vec::from_iter((1..200).map(|count| Doubt {
            write_number: WriteNumber { generation, count },
            blocks: range(if count % 50 == 0 { 100 } else { 4 }),
            common: true,
            finding: Finding::None,
        }));
        let index = DoubtIndex::of(&doubt);
        for blocks in std::iter::repeat_with(|| range(8)).take(2000) {
            let mut found = Vec::from_iter(index.overlapping(&blocks).map(|it| it.count));
            found.sort_unstable();
            let all = doubt.iter().filter(|it| overlap(&it.blocks, &blocks));
            assert_eq!(found, Vec::from_iter(all.map(|it| it.write_number.count)));
        }
    }
}
