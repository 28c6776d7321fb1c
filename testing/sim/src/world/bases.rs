//! Bases are read from the disks, since no client of the volume knows them.

use twinvol_mirror::{BaseInfo, Export, Offline, State};

use super::World;
use crate::settle::PATIENCE;
use crate::{Side, WriteId};

impl World {
    /// The write that each block holds, as a stopped node would export it.
    pub fn image_on_disk(&self, side: Side, export: Export) -> Vec<WriteId> {
        let mut disk = self.machines[side].disk.clone();
        let offline = Offline::open(&mut disk).expect("it can be opened");
        let blocks = self.oracle.export(side, &offline, &mut disk, export);
        blocks.into_iter().map(|it| it.expect("it can be read")[0]).collect()
    }

    pub fn versions_on_disk(&self, side: Side) -> usize {
        let mut disk = self.machines[side].disk.clone();
        let found = twinvol_store::recover_through(&mut disk, None).expect("it can be opened");
        found.contents.versions().len()
    }

    /// Just after a meeting a node may still name that of an older replica.
    pub(crate) fn check_sides_have_one_base(&mut self) {
        let names = |world: &World| {
            Side::BOTH.map(|it| match world.node(it)?.base_of_sides()? {
                BaseInfo::Whole(id) | BaseInfo::Arriving(id) | BaseInfo::Lacking(id) => Some(id),
                BaseInfo::GivenUp | BaseInfo::NeverHad => None,
            })
        };
        let differ = |world: &World| {
            world.both_are(State::Diverged) && matches!(names(world), [Some(a), Some(b)] if a != b)
        };
        if differ(self) {
            self.run_until(PATIENCE, |world| !differ(world));
            assert!(!differ(self), "a diverged pair names two bases: {:?}", names(self));
        }
    }

    /// On a level pair. The audits that follow check what they hold.
    pub(crate) fn check_bases_are_kept(&mut self) {
        let [ours, theirs] = Side::BOTH.map(|it| self.node(it).expect("it is connected").copies());
        for (ours, theirs) in ours.iter().zip(theirs) {
            self.coverage
                .count("base", self.oracle.check_base_is_kept(ours.id, [ours.base, theirs.base]));
        }
    }
}
