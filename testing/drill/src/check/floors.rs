//! How old a sector's content may be.
//!
//! A promise makes a write *binding* from some time on. From then, the sector may not hold anything
//! that was finished before that write was even sent. The write's start is the sector's *floor*.

use super::writes::{Write, Writes};
use crate::record::{NEVER, Time};

pub(super) struct Floors {
    /// `(sector, binding from, floor)`, in that order, the floor rising within each sector.
    steps: Vec<(u32, Time, Time)>,
}

impl Floors {
    /// `binding` gives the time from which an acknowledged write binds, or [`NEVER`].
    pub(super) fn new(writes: &Writes, binding: impl Fn(&Write) -> Time) -> Floors {
        let mut steps = Vec::new();
        for write in writes.all.iter().filter(|write| write.acknowledged.is_some()) {
            let from = binding(write);
            if from != NEVER {
                steps.extend(write.span.clone().map(|sector| (sector, from, write.start)));
            }
        }
        Floors::from_steps(steps)
    }

    pub(super) fn from_steps(mut steps: Vec<(u32, Time, Time)>) -> Floors {
        steps.sort_unstable();
        for index in 1..steps.len() {
            if steps[index].0 == steps[index - 1].0 {
                steps[index].2 = steps[index].2.max(steps[index - 1].2);
            }
        }
        Floors { steps }
    }

    pub(super) fn at(&self, sector: u32, time: Time) -> Option<Time> {
        let next = self.steps.partition_point(|&(s, from, _)| (s, from) < (sector, time));
        self.steps[..next].last().filter(|step| step.0 == sector).map(|step| step.2)
    }
}
