//! How long requests and syncs take. Recording is two additions, with times that the turn has anyway.

use std::time::Duration;

use twinvol_mirror::Request;
use twinvol_store::disk::{Op, OpId};

/// The buckets' upper bounds. The targets of 10 ms and 1 s are among them.
pub(crate) const BOUNDS_MICROS: [u64; 16] = [
    100, 250, 500, 1_000, 2_500, 5_000, 10_000, 25_000, 50_000, 100_000, 250_000, 500_000,
    1_000_000, 2_500_000, 5_000_000, 10_000_000,
];

#[derive(Clone, Debug, Default)]
pub struct Histogram {
    /// For each bound, and then for all that is slower. Not cumulative.
    pub counts: [u64; BOUNDS_MICROS.len() + 1],
    pub sum: Duration,
}

impl Histogram {
    fn record(&mut self, took: Duration) {
        let micros = took.as_micros();
        self.counts[BOUNDS_MICROS.partition_point(|&bound| u128::from(bound) < micros)] += 1;
        self.sum += took;
    }
}

#[derive(Clone, Copy)]
pub enum Operation {
    Read,
    Write,
    Zero,
    Extents,
}

impl Operation {
    /// In the order of the variants.
    pub(crate) const NAMES: [&str; 4] = ["read", "write", "zero", "block_status"];

    pub fn is_change(self) -> bool {
        matches!(self, Operation::Write | Operation::Zero)
    }

    pub fn of(request: &Request) -> Operation {
        match request {
            Request::Read { .. } => Operation::Read,
            Request::Write { .. } => Operation::Write,
            Request::Zero { .. } | Request::Discard { .. } | Request::Allocate { .. } => {
                Operation::Zero
            }
            Request::Extents { .. } | Request::Changes { .. } => Operation::Extents,
        }
    }
}

/// Clients' requests, by operation: from when one is read to when its reply is ready.
#[derive(Clone, Debug, Default)]
pub struct Requests {
    pub took: [Histogram; 4],
    /// Writes of clients that may not write. They are in neither of the other two.
    pub refused: u64,
    pub refused_openings: u64,
    pub failed: [u64; 4],
}

impl Requests {
    pub fn record(&mut self, operation: Operation, took: Duration, failed: bool) {
        self.took[operation as usize].record(took);
        self.failed[operation as usize] += u64::from(failed);
    }
}

/// The store's syncs and commits, which tell a slow disk from a slow link.
#[derive(Default)]
pub struct Syncs {
    /// A few at most.
    under_way: Vec<(OpId, Duration)>,
    pub took: Histogram,
}

impl Syncs {
    pub fn began(&mut self, now: Duration, id: OpId, op: &Op) {
        if let Op::Sync { .. } | Op::WriteDurably { .. } = op {
            self.under_way.push((id, now));
        }
    }

    /// Their disk has been replaced.
    pub fn forget_running(&mut self) {
        self.under_way.clear();
    }

    pub fn ended(&mut self, now: Duration, id: OpId) {
        if let Some(at) = self.under_way.iter().position(|(sync, _)| *sync == id) {
            self.took.record(now.saturating_sub(self.under_way.swap_remove(at).1));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bound_belongs_to_its_own_bucket() {
        let mut histogram = Histogram::default();
        [0, 100, 101, 10_000_001]
            .map(Duration::from_micros)
            .into_iter()
            .for_each(|it| histogram.record(it));
        assert_eq!((histogram.counts[0], histogram.counts[1], histogram.counts[16]), (2, 1, 1));
    }
}
