//! Reserving again what a copy of the files has lost. It has holes where they were only reserved,
//! or held zeros, and a full disk would refuse a write to one. Every start looks for holes, and tries
//! to fill them until it can.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use super::Slots;
use crate::disk::{Disk, File, Op};
use crate::offset_of;
use crate::older::io::{Io, Purpose};

const RETRY_AFTER: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Refill {
    holes: VecDeque<(File, Range<u64>)>,
    under_way: Option<(File, Range<u64>)>,
    retry_at: Duration,
}

impl Refill {
    /// The ring and the checkpoints come first, since without them no write is possible. A slot in
    /// use has data, and one that was given back is meant to be a hole.
    pub(crate) fn of(disk: &mut dyn Disk, first_slot: u32, slots: &Slots) -> Refill {
        let in_blocks = disk.holes(File::Blocks);
        let among = |run: Range<u32>| {
            let run = offset_of(run.start)..offset_of(run.end);
            let first = in_blocks.partition_point(|hole| hole.end <= run.start);
            let holes = in_blocks[first..].iter().take_while(move |hole| hole.start < run.end);
            holes.map(move |hole| (File::Blocks, hole.start.max(run.start)..hole.end.min(run.end)))
        };
        let mut holes = VecDeque::from_iter(among(0..first_slot));
        for file in [File::CheckpointA, File::CheckpointB] {
            holes.extend(disk.holes(file).into_iter().map(|hole| (file, hole)));
        }
        let mut free = slots.free.iter();
        let free = std::iter::from_fn(|| free.next_range()).map(|run| *run.start()..*run.end() + 1);
        holes.extend(free.chain([slots.cold.clone()]).flat_map(among));
        holes.retain(|(_, hole)| !hole.is_empty());
        Refill { holes, ..Refill::default() }
    }

    pub(crate) fn poll(&mut self, now: Duration, io: &mut Io) {
        if self.under_way.is_none()
            && now >= self.retry_at
            && let Some((file, hole)) = self.holes.pop_front()
        {
            let (offset, bytes) = (hole.start, hole.end - hole.start);
            io.submit(Purpose::Refill, Op::Refill { file, offset, bytes });
            self.under_way = Some((file, hole));
        }
    }

    pub(crate) fn filled(&mut self) {
        self.under_way = None;
    }

    /// The others have their turn first: a full XFS refuses even what is reserved already.
    pub(crate) fn found_no_space(&mut self, now: Duration) {
        self.holes.extend(self.under_way.take());
        self.retry_at = now + RETRY_AFTER;
    }
}
