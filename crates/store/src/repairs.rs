//! Rewriting damaged data in place, which mends every version that shares it.
//!
//! The data may have moved since it was read. So a repair waits until no visit has its block, keeps
//! visits away, looks the block up again, and writes wherever it should be and fails its checksum.
//!
//! A slot that a visit has [left without its data](crate::unmoved) is written even if it reads right. An earlier
//! try of that visit may have written it, and a refused sync may have left that write only in the cache.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use bytes::Bytes;

use super::entry::{Address, Name, Source};
use super::io::{Io, Reader, Writer, write_durably};
use super::map::Map;
use super::reads::Reads;
use super::rules::Rule;
use crate::disk::{File, Outcome};
use crate::{ReadId, checksum};

struct Repair {
    block: u32,
    checksum: u32,
    /// What the owner offers. Without any, it looks where [visits have left the data](crate::unmoved).
    offers: Vec<Bytes>,
    /// See [`Reads::hold`]. It has one once it has begun.
    hold: Option<ReadId>,
    places: Vec<Address>,
    is_unmoved: bool,
    writes_left: usize,
}

#[derive(Default)]
pub(crate) struct Repairs {
    pending: BTreeMap<ReadId, Repair>,
    /// Each version that has this data now has it where the map says.
    pub(crate) whole: Vec<Name>,
}

impl Repairs {
    pub(crate) fn add(&mut self, id: ReadId, (block, checksum): Name, offers: Vec<Bytes>) {
        let (hold, places, is_unmoved, writes_left) = Default::default();
        let repair = Repair { block, checksum, offers, hold, places, is_unmoved, writes_left };
        self.pending.insert(id, repair);
    }

    pub(crate) fn is_idle(&self) -> bool {
        self.pending.is_empty()
    }

    pub(crate) fn any_within(&self, blocks: &Range<u32>) -> bool {
        self.pending.values().any(|it| blocks.contains(&it.block))
            && !Rule::RepairBetweenVisits.is_broken()
    }

    pub(crate) fn poll(
        &mut self,
        map: Map,
        is_visited: impl Fn(u32) -> bool,
        reads: &mut Reads,
        io: &mut Io,
    ) {
        let mut needless = Vec::new();
        for (&id, repair) in &mut self.pending {
            let must_wait = is_visited(repair.block) && !Rule::RepairBetweenVisits.is_broken();
            if repair.hold.is_some() || must_wait {
                continue;
            }
            let Some(places) = repair.look_up(map) else { continue };
            if places.is_empty() {
                needless.push(id);
                continue;
            }
            let (mut addresses, left) =
                (places.clone(), map.contents.left_at((repair.block, repair.checksum)));
            repair.is_unmoved = !left.is_empty();
            if repair.offers.is_empty() {
                addresses.extend(left);
            }
            io.gather(Reader::Repair(id), addresses);
            (repair.hold, repair.places) = (Some(reads.hold()), places);
        }
        needless.into_iter().for_each(|id| self.finish(id, true, reads));
    }

    pub(crate) fn checked(
        &mut self,
        id: ReadId,
        found: Vec<Outcome>,
        reads: &mut Reads,
        io: &mut Io,
    ) {
        let Some(repair) = self.pending.get_mut(&id) else { return };
        let is_right = |it: &&Bytes| checksum(repair.block, it) == repair.checksum;
        let (found, left) = found.split_at(repair.places.len());
        let sound = Vec::from_iter(found.iter().flatten().filter(is_right));
        let mut offers =
            BTreeSet::from_iter(repair.offers.iter().chain(left.iter().flatten().filter(is_right)));
        // Two versions may differ, and have one checksum. The damaged one is not the one that can be read.
        if offers.len() > 1 {
            offers.retain(|it| !sound.contains(it));
        }
        let offer = offers.pop_first().filter(|_| offers.is_empty());
        if offer.is_none() && sound.len() < found.len() {
            return self.finish(id, false, reads);
        }
        for (&place, found) in repair.places.iter().zip(found) {
            let data = match found.iter().find(is_right) {
                None => offer,
                own => own.filter(|_| repair.is_unmoved && place.file != File::Log),
            };
            let Some(data) = data else { continue };
            io.insist(Writer::Repair(id), write_durably(place, vec![data.clone()]));
            repair.writes_left += 1;
        }
        if repair.writes_left == 0 {
            self.finish(id, true, reads);
        }
    }

    pub(crate) fn written(&mut self, id: ReadId, reads: &mut Reads) {
        let repair = self.pending.get_mut(&id).expect("it had a write left");
        repair.writes_left -= 1;
        if repair.writes_left == 0 {
            self.finish(id, true, reads);
        }
    }

    fn finish(&mut self, id: ReadId, is_whole: bool, reads: &mut Reads) {
        let repair = self.pending.remove(&id).expect("it finishes once");
        repair.hold.into_iter().for_each(|hold| reads.let_go(hold));
        self.whole.extend(is_whole.then_some((repair.block, repair.checksum)));
        reads.finished.extend(repair.offers.first().map(|_| (id, Vec::new())));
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
