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
    /// What the store's blocks could take in all, by that measurement.
    capacity_bytes: u64,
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
        let taken = machine.node.as_ref().map_or(0, |it| it.used_bytes() + it.spare_bytes());
        machine.space.capacity_bytes = available_bytes + taken;
        Some(Event::Space { available_bytes, reserve_bytes })
    }

    /// Whether one batch of a fetch would reach into the reserve.
    pub(super) fn is_at_reserve(&self, side: Side) -> bool {
        let (machine, setup) = (&self.machines[side], &self.setup);
        let (Some(node), Some(reserve)) = (&machine.node, setup.reserve_blocks) else {
            return false;
        };
        let batch = (setup.layout.blocks.len() as u64).min(setup.config.resync_batch_blocks as u64);
        let needed = node.used_bytes() + (batch + u64::from(reserve)) * BLOCK_BYTES as u64;
        machine.space.showed_limit && needed > machine.space.capacity_bytes
    }
}
