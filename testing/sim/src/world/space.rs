//! The driver measures the free space of the store's file system.

use std::time::Duration;

use twinvol_mirror::{BLOCK_BYTES, Event};

use super::World;
use crate::Side;

#[derive(Default)]
pub(super) struct Space {
    measured_at: Option<Duration>,
    /// The last measurement showed a limit, so the node may find its disk full without filling it.
    pub(super) showed_limit: bool,
}

impl World {
    pub(super) fn measure_soon(&mut self, side: Side) {
        self.machines[side].space.measured_at = None;
    }

    /// Once a second.
    pub(super) fn measure_space(&mut self, side: Side) -> Option<Event> {
        let machine = &mut self.machines[side];
        let reserve_bytes = u64::from(self.setup.reserve_blocks?) * BLOCK_BYTES as u64;
        let measured_at = &mut machine.space.measured_at;
        measured_at.is_none_or(|at| self.now >= at + Duration::from_secs(1)).then_some(())?;
        *measured_at = Some(self.now);
        machine.space.showed_limit = machine.disk.room_pages().is_some();
        let available_bytes =
            machine.disk.room_pages().map_or(1 << 60, |pages| (pages * BLOCK_BYTES) as u64);
        Some(Event::Space { available_bytes, reserve_bytes })
    }
}
