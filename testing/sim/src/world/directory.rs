//! What the driver keeps and measures for a node besides its store: the memo, and the free space.

use std::time::Duration;

use bytes::Bytes;
use twinvol_mirror::{BLOCK_BYTES, Event};

use super::{Due, World};
use crate::Side;

const MEMO_LATENCY: Duration = Duration::from_micros(400);

#[derive(Default)]
pub(super) struct Directory {
    pub(super) memo: Option<Bytes>,
    /// The latest that the node has asked for, until it is saved.
    unsaved: Option<(u64, Bytes)>,
    is_hung: bool,
    is_failing: bool,
    /// While syncs hang and writes do not: the memo that a power loss would leave.
    synced: Option<Option<Bytes>>,
    measured_at: Option<Duration>,
    /// The last measurement showed a limit, so the node may find its disk full without filling it.
    pub(super) showed_limit: bool,
}

impl Directory {
    fn is_out(&self) -> bool {
        self.is_hung || self.is_failing || self.synced.is_some()
    }

    pub(super) fn lose_power(&mut self) {
        self.synced.iter().for_each(|synced| self.memo.clone_from(synced));
    }

    /// The node has another directory.
    pub(super) fn replace_memo(&mut self, memo: Option<Bytes>) {
        self.synced.iter_mut().for_each(|synced| synced.clone_from(&memo));
        self.memo = memo;
    }
}

impl World {
    pub(super) fn save_memo(&mut self, side: Side, number: u64, bytes: Bytes) {
        let directory = &mut self.machines[side].directory;
        if directory.unsaved.replace((number, bytes)).is_none() || directory.is_out() {
            let latency = self.delay(MEMO_LATENCY);
            self.schedule(latency, Due::Memo(side));
        }
    }

    pub(super) fn memo_saved(&mut self, side: Side) {
        let directory = &mut self.machines[side].directory;
        let Some((number, bytes)) = directory.unsaved.clone().filter(|_| !directory.is_hung) else {
            return;
        };
        if directory.is_failing {
            return self.deliver(side, Event::MemoFailed(number));
        }
        directory.memo = Some(bytes);
        if directory.synced.is_some() {
            return self.deliver(side, Event::MemoWritten(number));
        }
        directory.unsaved = None;
        self.oracle.memo_saved(side);
        self.deliver(side, Event::MemoSaved(number));
    }

    /// The disk of the node's directory stops answering, or is back.
    pub fn hang_memo(&mut self, side: Side, hung: bool) {
        if std::mem::replace(&mut self.machines[side].directory.is_hung, hung) != hung {
            self.trace(format_args!("{side}'s memo hangs: {hung}"));
            self.memo_disk_changed(side);
        }
    }

    /// It gives errors, or works again.
    pub fn fail_memo(&mut self, side: Side, fails: bool) {
        if std::mem::replace(&mut self.machines[side].directory.is_failing, fails) != fails {
            self.trace(format_args!("{side}'s memo fails: {fails}"));
            self.memo_disk_changed(side);
        }
    }

    /// It finishes no sync, though the machine's cache still takes writes.
    pub fn hang_memos_syncs(&mut self, side: Side, hung: bool) {
        let directory = &mut self.machines[side].directory;
        if directory.synced.is_some() != hung {
            directory.synced = hung.then(|| directory.memo.clone());
            self.trace(format_args!("{side}'s memo's syncs hang: {hung}"));
            self.memo_disk_changed(side);
        }
    }

    fn memo_disk_changed(&mut self, side: Side) {
        self.memo_saved(side);
        let directory = &self.machines[side].directory;
        self.oracle.memo_hung(side, directory.is_out(), directory.is_failing, self.now);
    }

    /// The process has ended, and a save that was under way may or may not have.
    pub(super) fn close_directory(&mut self, side: Side) {
        let directory = &mut self.machines[side].directory;
        if let Some((_, bytes)) =
            directory.unsaved.take().filter(|_| !directory.is_out() && self.rng.bool())
        {
            directory.memo = Some(bytes);
        }
        self.measure_soon(side);
    }

    pub(super) fn measure_soon(&mut self, side: Side) {
        self.machines[side].directory.measured_at = None;
    }

    /// Once a second.
    pub(super) fn measure_space(&mut self, side: Side) -> Option<Event> {
        let machine = &mut self.machines[side];
        let reserve_bytes = u64::from(self.setup.reserve_blocks?) * BLOCK_BYTES as u64;
        let measured_at = &mut machine.directory.measured_at;
        measured_at.is_none_or(|at| self.now >= at + Duration::from_secs(1)).then_some(())?;
        *measured_at = Some(self.now);
        machine.directory.showed_limit = machine.disk.room_pages().is_some();
        let available_bytes =
            machine.disk.room_pages().map_or(1 << 60, |pages| (pages * BLOCK_BYTES) as u64);
        Some(Event::Space { available_bytes, reserve_bytes })
    }
}
