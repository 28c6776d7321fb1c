//! Volumes whose blocks lie in no order, so that the stores move all their data while the faults strike.

use std::time::Duration;

use fastrand::Rng;

use super::{MOST_OUTSTANDING, Schedule, pick};
use crate::content::CELLS;
use crate::{Layout, Setup};

pub(super) fn choose(setup: &mut Setup, rng: &mut Rng) {
    if setup.layout.volume_blocks < 32 {
        setup.layout = Layout::dense(pick(rng, &[12, 32, 48]));
    }
    let paging = &mut setup.config.store.paging;
    paging.breaks_borne = 0;
    paging.count_breaks_every = Duration::from_millis(pick(rng, &[20, 300, 3000]));
    paging.homecomings /= pick(rng, &[1, 4]);
}

impl Schedule {
    /// The sweep sorts what it finds in the log, so each lot is swept before the next is written.
    pub(super) fn scatter(&mut self) {
        let mut blocks = Vec::from_iter(0..self.world.layout().blocks.len().min(64));
        self.rng.shuffle(&mut blocks);
        let side = self.side(self.writes_on_a);
        for lot in blocks.chunks(blocks.len().div_ceil(3).min(MOST_OUTSTANDING)) {
            for block in lot {
                self.world.start_write(side, block * CELLS..(block + 1) * CELLS);
            }
            self.world.run_until(Duration::from_millis(700), |_| false);
        }
    }
}
