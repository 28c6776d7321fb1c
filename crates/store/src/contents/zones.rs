//! Positions in the log never wrap. Each stretch of them is given a zone of the file when the log gets
//! there. So the log can grow and shrink at any moment, and its zones need not be freed in order.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};

use crate::BlockSet;
use crate::disk::File;
use crate::entry::{Address, narrow};
use crate::tuning::Geometry;

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Stretch {
    /// `None` before it has one, and once it has given it up.
    zone: Option<u32>,
    /// How many recent changes have their data in it.
    #[serde(skip)]
    uses: u32,
    /// Once this position is vouched for, so is the last change that ended a use.
    #[serde(skip)]
    needed_until: u64,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Zones {
    pub(crate) geometry: Geometry,
    /// The number of the first of `stretches`, and of the first that has yet to get a zone.
    first: u64,
    next: u64,
    stretches: VecDeque<Stretch>,
    /// Those before this one are needed only for their data.
    #[serde(skip)]
    journaled: u64,
    /// Those of them that have lost their last use.
    #[serde(skip)]
    emptied: Vec<u64>,
    /// The start of the commit whose changes are being applied.
    #[serde(skip)]
    pub(super) commit: u64,
}

impl Zones {
    pub(crate) fn new(geometry: Geometry, position: u64) -> Zones {
        let (first, stretches) = (geometry.zone_of(position), VecDeque::new());
        Zones {
            geometry,
            first,
            next: first,
            stretches,
            journaled: 0,
            emptied: Vec::new(),
            commit: 0,
        }
    }

    fn index(&self, number: u64) -> Option<usize> {
        usize::try_from(number.checked_sub(self.first)?).ok()
    }

    fn stretch(&mut self, number: u64) -> &mut Stretch {
        let index = self.index(number).expect("nothing names a stretch that is gone");
        if index >= self.stretches.len() {
            self.stretches.resize(index + 1, Stretch::default());
        }
        &mut self.stretches[index]
    }

    /// Positions from here on have no zone yet.
    pub(crate) fn end(&self) -> u64 {
        self.next * u64::from(self.geometry.zone_blocks)
    }

    pub(crate) fn address(&self, position: u64) -> Option<Address> {
        let zone = self.stretches.get(self.index(self.geometry.zone_of(position))?)?.zone?;
        let (length, file) = (self.geometry.zone_blocks, File::Log);
        let block = zone.checked_mul(length)?.checked_add(narrow(position % u64::from(length)))?;
        Some(Address { file, block })
    }

    pub(crate) fn extend(&mut self, zones: &[u32]) {
        for &zone in zones {
            self.stretch(self.next).zone = Some(zone);
            self.next += 1;
        }
    }

    pub(super) fn add_use(&mut self, position: u64) {
        self.stretch(self.geometry.zone_of(position)).uses += 1;
    }

    pub(super) fn end_use(&mut self, position: u64) {
        let number = self.geometry.zone_of(position);
        let (needed_until, stretch) = (self.commit + 1, self.stretch(number));
        (stretch.uses, stretch.needed_until) = (stretch.uses - 1, needed_until);
        if stretch.uses == 0 && number < self.journaled {
            self.emptied.push(number);
        }
    }

    /// Gives up the zones that hold no needed data, now that a checkpoint has all before `through`.
    /// They come by the position that must first be vouched for.
    pub(crate) fn take_unused(&mut self, through: u64) -> BTreeMap<u64, BlockSet> {
        let newly = self.journaled.max(self.first)..self.geometry.zone_of(through);
        self.journaled = newly.end;
        let mut unused = BTreeMap::<u64, BlockSet>::new();
        for number in std::mem::take(&mut self.emptied).into_iter().chain(newly) {
            let stretch = self.stretch(number);
            if let Some(zone) = stretch.zone.take_if(|_| stretch.uses == 0) {
                unused.entry(stretch.needed_until).or_default().insert(zone);
            }
        }
        while self.first < self.journaled
            && self.stretches.pop_front_if(|it| it.zone.is_none() && it.uses == 0).is_some()
        {
            self.first += 1;
        }
        unused
    }

    /// Giving a zone up is not logged, so a replay leaves it with every stretch that has had it. Nor do
    /// the uses tell: whether a write displaces an older one, or only hides it, depends on the buckets.
    pub(crate) fn end_replay(&mut self, through: u64, reserved: &BlockSet) {
        let mut unclaimed = reserved.clone();
        for stretch in self.stretches.iter_mut().rev() {
            stretch.zone.take_if(|zone| !unclaimed.remove(*zone));
        }
        self.take_unused(through);
    }

    /// Whether [`Self::end_replay`] will leave the log all its zones from this position on.
    pub(crate) fn can_go_on(&self, position: u64, reserved: &BlockSet) -> bool {
        let mut unclaimed = reserved.clone();
        self.since(position).all(|zone| unclaimed.remove(zone))
    }

    pub(super) fn covers(&self, position: u64) -> bool {
        (self.first..self.next).contains(&self.geometry.zone_of(position))
    }

    /// The zones of the log from this position on.
    pub(crate) fn since(&self, position: u64) -> impl Iterator<Item = u32> + '_ {
        let passed = self.index(self.geometry.zone_of(position)).unwrap_or(0);
        self.stretches.iter().skip(passed).filter_map(|it| it.zone)
    }

    pub(crate) fn in_use(&self) -> impl Iterator<Item = u32> + '_ {
        self.since(0)
    }

    pub(crate) fn is_sound(&self) -> bool {
        self.geometry.is_sound()
            && self.next < 1 << 52
            && self.next.checked_sub(self.first) == Some(self.stretches.len() as u64)
    }
}
