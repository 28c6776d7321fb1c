//! Where two whole versions differ. That takes a walk through the map, so the answer may be "later".
//!
//! Each question takes the walk one step further. Writes keep current what has been found, so the
//! caller asks in each turn, and acts in the one that has the answer.

use std::time::Duration;

use twinvol_store::{BlockSet, Record, Room, Set, SetOp, VersionId};

use super::comparisons::{Comparison, STAGES};
use super::state::Versions;

/// A comparison that nobody has asked for is forgotten. It outlasts a flap of the link.
const KEPT_FOR: Duration = Duration::from_secs(10);

impl Versions {
    fn place_of_comparison(&self, other: VersionId) -> usize {
        usize::from(self.replica() != Some(other))
    }

    /// Exactly the blocks that a version does not share with the volume now. `None`: later.
    pub(crate) fn compare(&mut self, other: VersionId) -> Option<&BlockSet> {
        let (place, pair) = (self.place_of_comparison(other), [other, self.volume()]);
        let mut it =
            self.comparisons.0[place].take().filter(|it| it.is_of(pair)).unwrap_or_else(|| {
                let (differing, staged_to, stale, asked_at) = Default::default();
                let unexamined = (0..self.volume_blocks).into();
                Comparison {
                    pair,
                    unexamined,
                    differing,
                    alike: BlockSet::new(),
                    unchecked: BlockSet::new(),
                    staged_to,
                    stale,
                    stages_marks: place > 0,
                    asked_at,
                }
            });
        it.asked_at = self.now;
        self.take_differences(pair, &mut it.unexamined)
            .inspect(|step| it.note(&step.blocks, &step.found));
        let it = self.comparisons.0[place].insert(it);
        it.unexamined.is_empty().then_some(&it.differing)
    }

    /// The same, less those with equal checksums. Which blocks two versions share depends on how each came
    /// to this disk, so only this is the same on both nodes. It is for showing, and nothing is dropped by it.
    pub(crate) fn compare_checksums(&mut self, other: VersionId) -> Option<BlockSet> {
        self.compare(other)?;
        let place = self.place_of_comparison(other);
        let mut it = self.comparisons.0[place].take().expect("it was just asked for");
        if let Some(step) = self.take_alike(it.pair, &mut it.unchecked) {
            it.alike.union_with(&step.found);
        }
        let it = self.comparisons.0[place].insert(it);
        it.unchecked.is_empty().then(|| it.differing.clone().without(&it.alike))
    }

    /// Whether [`Self::mark_differences`] of this version and the volume may follow in this turn.
    pub(super) fn prepare_to_mark(&mut self, other: VersionId) -> bool {
        if self.compare(other).is_none() {
            return false;
        }
        let (place, most) = (self.place_of_comparison(other), self.config.slice_blocks);
        let it = self.comparisons.0[place].as_ref().expect("it was just asked for");
        let unstaged = |set: &BlockSet| set.count(it.staged_to..self.volume_blocks);
        let marks = if it.stages_marks { unstaged(self.changed()) } else { 0 };
        if it.stale.len() + unstaged(&it.differing).max(marks) <= most {
            return true;
        }
        // A full disk still takes records, or says soon that it does not.
        if self.log.store_mut().room(0) != Room::Later {
            self.stage_slice(place, most);
            self.goes_on.set(true);
        }
        false
    }

    fn stage_slice(&mut self, place: usize, most: u64) {
        let it = self.comparisons.0[place].as_mut().expect("the caller saw it");
        let marks =
            it.stages_marks.then(|| self.log.store().contents().set(Set::Changed(it.pair[1])));
        let sources = || marks.into_iter().chain([&it.differing]);
        let end_of_slice = |set: &BlockSet| {
            let mut rest = set.within(it.staged_to..self.volume_blocks);
            rest.take_front(most);
            rest.first()
        };
        let end = sources().filter_map(end_of_slice).min().unwrap_or(self.volume_blocks);
        let (stale, mut next, mut new) =
            (it.stale.take_front(most), BlockSet::new(), BlockSet::new());
        for set in sources() {
            next.union_with(&set.within(it.staged_to..end));
            new.union_with(&set.intersection(&stale));
        }
        if std::mem::replace(&mut it.staged_to, end) == 0 {
            self.clear(STAGES[place]);
        }
        self.edit(STAGES[place], SetOp::Subtract, stale.without(&new));
        self.edit(STAGES[place], SetOp::Union, next.union(&new));
    }

    /// The blocks in which `of` differs from `from` join its changed ones.
    pub(super) fn mark_differences(&mut self, of: VersionId, from: VersionId) {
        let is_ready = |it: &Comparison| it.is_of([of, from]) && it.unexamined.is_empty();
        let place = self.comparisons.0.iter().position(|it| it.as_ref().is_some_and(is_ready));
        let place = place.expect("a version is left only once it has been compared");
        self.stage_slice(place, u64::MAX);
        let (set, with) = (Set::Changed(of), STAGES[place]);
        let has_marks = |it: &Comparison| it.stages_marks && it.pair[1] == of;
        let op = match self.comparisons.0[place].as_ref().is_some_and(has_marks) {
            true => SetOp::Assign,
            false => SetOp::Union,
        };
        self.log.append(Record::Combine { set, op, with });
    }

    pub(super) fn forget_old_comparisons(&mut self) {
        for (place, stage) in STAGES.into_iter().enumerate() {
            if self.comparisons.0[place].take_if(|it| self.now > it.asked_at + KEPT_FOR).is_some() {
                self.clear(stage);
            }
        }
    }
}
