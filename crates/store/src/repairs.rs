//! Rewriting damaged data in place, which mends every version that shares it.
//!
//! The data may have moved since it was read. So a repair waits until no visit has its block, keeps
//! visits away, looks the block up again, and writes wherever it should be and is not.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;

use super::entry::{Address, Source};
use super::io::{Io, Reader, Writer, write_durably};
use super::map::Map;
use super::reads::Reads;
use super::rules::Rule;
use crate::ReadId;
use crate::disk::Outcome;

struct Repair {
    block: u32,
    checksum: u32,
    data: Bytes,
    /// See [`Reads::hold`]. It has one once it has begun.
    hold: Option<ReadId>,
    places: Vec<Address>,
    writes_left: usize,
}

#[derive(Default)]
pub(crate) struct Repairs(BTreeMap<ReadId, Repair>);

impl Repairs {
    pub(crate) fn add(&mut self, id: ReadId, block: u32, checksum: u32, data: Bytes) {
        let places = Vec::new();
        self.0.insert(id, Repair { block, checksum, data, hold: None, places, writes_left: 0 });
    }

    pub(crate) fn is_idle(&self) -> bool {
        self.0.is_empty()
    }

    pub(crate) fn any_within(&self, blocks: &Range<u32>) -> bool {
        self.0.values().any(|it| blocks.contains(&it.block))
            && !Rule::RepairBetweenVisits.is_broken()
    }

    pub(crate) fn poll(
        &mut self,
        map: Map,
        is_visited: impl Fn(u32) -> bool,
        reads: &mut Reads,
        io: &mut Io,
    ) {
        self.0.retain(|&id, repair| {
            let must_wait = is_visited(repair.block) && !Rule::RepairBetweenVisits.is_broken();
            if repair.hold.is_some() || must_wait {
                return true;
            }
            let Some(places) = repair.look_up(map) else { return true };
            if places.is_empty() {
                reads.finished.push((id, Vec::new()));
                return false;
            }
            io.gather(Reader::Repair(id), places.clone());
            (repair.hold, repair.places) = (Some(reads.hold()), places);
            true
        });
    }

    pub(crate) fn checked(
        &mut self,
        id: ReadId,
        found: Vec<Outcome>,
        reads: &mut Reads,
        io: &mut Io,
    ) {
        let Some(repair) = self.0.get_mut(&id) else { return };
        for (&place, _) in
            repair.places.iter().zip(found).filter(|it| it.1.as_ref() != Ok(&repair.data))
        {
            io.insist(Writer::Repair(id), write_durably(place, vec![repair.data.clone()]));
            repair.writes_left += 1;
        }
        if repair.writes_left == 0 {
            self.finish(id, reads);
        }
    }

    pub(crate) fn written(&mut self, id: ReadId, reads: &mut Reads) {
        let repair = self.0.get_mut(&id).expect("it had a write left");
        repair.writes_left -= 1;
        if repair.writes_left == 0 {
            self.finish(id, reads);
        }
    }

    fn finish(&mut self, id: ReadId, reads: &mut Reads) {
        self.0.remove(&id).and_then(|it| it.hold).into_iter().for_each(|hold| reads.let_go(hold));
        reads.finished.push((id, Vec::new()));
    }
}

impl Repair {
    /// `None` while a page has yet to be read, or the data to be written.
    fn look_up(&self, map: Map) -> Option<Vec<Address>> {
        let view = map.load(self.block..self.block + 1)?;
        let alike = view.entries_of(self.block).filter(|it| it.checksum == self.checksum);
        let places = alike.map(|entry| match entry.source {
            Source::Disk(address) => Some(address),
            _ => None,
        });
        let mut places = places.collect::<Option<Vec<_>>>()?;
        places.sort_unstable();
        places.dedup();
        Some(places)
    }
}
