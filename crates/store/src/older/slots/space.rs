//! Growing the files ahead of need, so that running out of space refuses a write instead of
//! failing one. While commits are small, fresh space is also *warmed*: written with zeros ahead of
//! use, so that no client waits for the file system to convert it.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use crate::disk::{File, Op};
use crate::older::io::{Io, Purpose};
use crate::older::log::checkpoint::journal_for;
use crate::older::slots::Slots;
use crate::older::slots::give_back::GiveBack;
use crate::older::slots::refill::Refill;
use crate::{BLOCK_BYTES, Tuning, offset_of, zeros};

/// 256 MiB. Reserving locks the file for a moment, so large stores do it rarely.
const MAX_GROWTH_BLOCKS: u32 = 1 << 16;
const ENTRY_BYTES: u64 = 10;
/// For a few marks, and the journal. Neither keeps up with a large map: sets become bitmaps, and
/// the journal is a sixty-fourth of the dump.
const EXTRA_BYTES_PER_SLOT: u64 = 14;
const MAX_EXTRA_BYTES: u64 = 1 << 30;
/// For the notes, which a dump holds however few slots there are, and small frames' parity.
const NOTES_BYTES: u64 = 96 << 10;
const RETRY_AFTER: Duration = Duration::from_millis(250);

struct Growth {
    steps: VecDeque<Op>,
    end: u32,
    checkpoint_bytes: u64,
}

/// The versions' layers, which a dump holds beside the home.
#[derive(Clone, Copy, Default)]
pub(crate) struct LayerSizes {
    pub(crate) count: u64,
    pub(crate) entries: u64,
}

impl LayerSizes {
    /// What they may take once so many more slots are used. A write gives an entry to each layer but
    /// the volume's, unless it frees as many slots as it takes.
    fn bytes_with(self, slots: u32) -> u64 {
        let bytes = (self.entries + self.count.saturating_sub(1) * u64::from(slots)) * ENTRY_BYTES;
        bytes + journal_for(bytes)
    }
}

#[derive(Default)]
pub(crate) struct Space {
    growth: Option<Growth>,
    /// The last attempt was refused, so the next asks for the least.
    cautious: bool,
    /// Even the least was refused. Holds the time of the next attempt.
    refused: Option<Duration>,
    /// The refusal came since the last poll. No write fails on an older one: there may be room now.
    just_refused: bool,
    /// The most slots that a write has waited for since the last poll.
    pub(crate) wanted: u32,
    /// The last such wish, while growth is refused. To forget it would be to say that there is room,
    /// and a node would rejoin its peer for ever, only to be refused the same batch.
    unmet: u32,
    holding_writes: bool,
    warming: bool,
    checkpoint_bytes: u64,
    /// The length of the shorter checkpoint file at the start. `refill` sees to its holes.
    pub(crate) found_bytes: u64,
    pub(crate) refill: Refill,
    pub(crate) give_back: GiveBack,
    pub(crate) layers: LayerSizes,
    /// The checkpoints alone were refused more room, and ask again then.
    top_up_after: Duration,
}

/// What each checkpoint file reserves for a `blocks` file that ends here. Without it, slots
/// could take the last of the disk, and nothing could be recorded to free them.
pub(crate) fn checkpoint_bytes(end: u32, tuning: &Tuning) -> u64 {
    let extra = (u64::from(end) * EXTRA_BYTES_PER_SLOT).min(MAX_EXTRA_BYTES);
    (u64::from(end) * ENTRY_BYTES + extra + NOTES_BYTES + 2 * tuning.min_journal_bytes)
        .next_multiple_of(BLOCK_BYTES as u64)
}

impl Space {
    pub(crate) fn is_refused(&self) -> bool {
        self.refused.is_some()
    }

    pub(crate) fn was_just_refused(&self) -> bool {
        self.just_refused
    }

    /// A write is waiting for a disk operation that has been issued.
    pub(crate) fn is_holding_writes(&self) -> bool {
        self.holding_writes
    }

    pub(crate) fn is_warming(&self) -> bool {
        self.warming
    }

    pub(crate) fn deadline(&self) -> Option<Duration> {
        self.refused.filter(|_| self.growth.is_none())
    }

    /// `busy`: commits are large, so converting fresh space costs each write little, and writing
    /// it twice would cost bandwidth.
    pub(crate) fn poll(
        &mut self,
        now: Duration,
        slots: &mut Slots,
        busy: bool,
        tuning: &Tuning,
        io: &mut Io,
    ) {
        self.refill.poll(now, io);
        let usual = (slots.end() / 8).clamp(tuning.growth_blocks, MAX_GROWTH_BLOCKS);
        let step = if self.cautious { tuning.growth_blocks } else { usual };
        let wanted = std::mem::take(&mut self.wanted);
        if wanted > 0 || self.refused.is_none() {
            self.unmet = wanted;
        }
        let short = slots.available() < self.unmet.max(step / 2);
        // Room for slack is welcome, but the disk is not full without it.
        let wants_slack = !self.cautious && slots.before_cold() + slots.cold() < step / 2;
        let ask_again = !std::mem::take(&mut self.just_refused) && wanted > 0;
        if self.growth.is_none() && self.refused.is_none_or(|retry| ask_again || now >= retry) {
            if short || wants_slack {
                self.grow(
                    now,
                    slots,
                    step.max(self.unmet.saturating_sub(slots.available())),
                    tuning,
                    io,
                );
            } else {
                self.refused = None;
            }
        }
        // A new copy, or a trim beside one, needs more of a dump and no more slots.
        if self.growth.is_none()
            && now >= self.top_up_after
            && self.checkpoint_bytes < self.needed(slots, 0, tuning)
            && self.layers.count > 1
            && wanted == 0
        {
            self.grow(now, slots, 0, tuning, io);
        }
        if !self.warming && !busy && wanted == 0 && slots.before_cold() < tuning.growth_blocks / 4 {
            let cold = slots.take_cold(tuning.warm_blocks);
            if !cold.is_empty() {
                self.warming = true;
                let (offset, parts) = (offset_of(cold.start), zeros(cold.len()).collect());
                io.submit(Purpose::Warm(cold), Op::Write { file: File::Blocks, offset, parts });
            }
        }
        self.holding_writes = wanted > 0 && (self.growth.is_some() || self.warming);
    }

    /// What each checkpoint file should reserve if `blocks` grew by so much.
    fn needed(&self, slots: &Slots, blocks: u32, tuning: &Tuning) -> u64 {
        let layers = self.layers.bytes_with(slots.available().saturating_add(blocks));
        // In steps, or each trim would ask again.
        let step = layers.next_power_of_two() / 8;
        let layers = layers.next_multiple_of(step.max(1)) / BLOCK_BYTES as u64 * BLOCK_BYTES as u64;
        checkpoint_bytes(slots.end() + blocks, tuning) + layers
    }

    fn grow(&mut self, now: Duration, slots: &Slots, blocks: u32, tuning: &Tuning, io: &mut Io) {
        let from = slots.end();
        let Some(end) = from.checked_add(blocks) else {
            return self.refuse(now);
        };
        let reserve = |file, bytes: Range<u64>| {
            (!bytes.is_empty()).then(|| Op::Reserve {
                file,
                offset: bytes.start,
                bytes: bytes.end - bytes.start,
            })
        };
        let checkpoint_bytes = self.needed(slots, blocks, tuning).max(self.checkpoint_bytes);
        let checkpoint = self.checkpoint_bytes..checkpoint_bytes;
        let steps = [
            reserve(File::CheckpointA, checkpoint.clone()),
            reserve(File::CheckpointB, checkpoint),
            reserve(File::Blocks, offset_of(from)..offset_of(end)),
        ];
        let mut steps = steps.into_iter().flatten().collect();
        io.step(Purpose::Growth, &mut steps);
        self.growth = Some(Growth { steps, end, checkpoint_bytes });
    }

    pub(crate) fn grew(&mut self, slots: &mut Slots, io: &mut Io) {
        let growth = self.growth.as_mut().expect("a step was outstanding");
        if !io.step(Purpose::Growth, &mut growth.steps) {
            if growth.end > slots.end() {
                (self.cautious, self.refused) = (false, None);
            }
            slots.grow_to(growth.end);
            self.checkpoint_bytes = growth.checkpoint_bytes;
            self.growth = None;
        }
    }

    pub(crate) fn could_not_grow(&mut self, now: Duration, slots: &Slots) {
        if let Some(top_up) = self.growth.take().filter(|growth| growth.end == slots.end()) {
            // A full XFS refuses to reserve even what a file has already.
            self.checkpoint_bytes = self.checkpoint_bytes.max(self.found_bytes);
            self.give_back.lacking_bytes =
                2 * top_up.checkpoint_bytes.saturating_sub(self.checkpoint_bytes);
            self.give_back.needed_bytes =
                (2 * self.layers.bytes_with(slots.available())).max(self.give_back.lacking_bytes);
            self.top_up_after = now + 4 * RETRY_AFTER;
            return;
        }
        if std::mem::replace(&mut self.cautious, true) {
            self.refuse(now);
        }
    }

    pub(crate) fn punched(&mut self) {
        self.give_back.punched();
        if !self.give_back.is_under_way() {
            self.top_up_after = Duration::ZERO;
        }
    }

    fn refuse(&mut self, now: Duration) {
        (self.refused, self.just_refused) = (Some(now + RETRY_AFTER), true);
    }

    pub(crate) fn warmed(&mut self, warm: Range<u32>, slots: &mut Slots) {
        self.warming = false;
        slots.add_warm(warm);
    }
}
