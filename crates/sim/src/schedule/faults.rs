//! The faults that a schedule inflicts, and their ends.

use std::time::Duration;

use twinvol_mirror::State;

use super::{Act, Schedule, pick};
use crate::Side;

/// The end of a fault.
#[derive(Clone, Copy)]
pub(super) enum Mend {
    Link(Side),
    Restart(Side),
    Resume(Side),
    Disk(Side),
    Room(Side),
}

impl Schedule {
    pub(super) fn inflict(&mut self, act: Act, side: Side) {
        let (world, rng) = (&mut self.world, &mut self.rng);
        // Nothing survives the loss of both disks.
        let spare_disk = !world.oracle.depends_on_one_disk();
        let mends: &[Mend] = match act {
            Act::Cut => {
                world.cut_link();
                &Side::BOTH.map(Mend::Link)
            }
            Act::CutOneWay => {
                world.block_towards(side, true);
                &[Mend::Link(side)]
            }
            Act::Reset => {
                world.reset_link();
                &[]
            }
            Act::Kill => {
                world.kill(side);
                &[Mend::Restart(side)]
            }
            Act::PowerLoss => {
                world.lose_power(side);
                &[Mend::Restart(side)]
            }
            Act::Blackout => {
                return Side::BOTH.into_iter().for_each(|s| self.inflict(Act::PowerLoss, s));
            }
            Act::Pause => {
                world.pause(side, true);
                &[Mend::Resume(side)]
            }
            Act::HangDisk => {
                world.hang_disk(side, true);
                if rng.u8(..8) == 0 {
                    // Long enough to be noticed.
                    self.write(Act::Write);
                    self.world.run_for(self.world.setup.config.disk_timeout);
                }
                &[Mend::Disk(side)]
            }
            Act::FailDisk => {
                world.fail_disk(side, Some(rng.u32(..8)));
                &[Mend::Restart(side)]
            }
            Act::FillDisk => {
                world.limit_disk(side, Some(pick(rng, &[0, 0, 3, 20])));
                if world.setup.seed % 4 == 1 {
                    world.refuse_on_disk(side, pick(rng, &[3, 10, 30, 100]));
                }
                if rng.bool() { &[Mend::Room(side)] } else { &[] }
            }
            Act::DamageBlock => {
                let block = pick(rng, &world.layout().blocks);
                world.damage_block(side, block, rng.bool());
                &[]
            }
            Act::DamageRecords if spare_disk => {
                world.damage_records(side);
                &[]
            }
            Act::BackUpOrRestore => match &self.backups[side] {
                Some(backup) if spare_disk && rng.u8(..4) > 0 => {
                    if world.setup.seed.is_multiple_of(4) {
                        world.restore_by_copying(backup);
                    } else {
                        world.restore(backup);
                    }
                    &[Mend::Restart(side)]
                }
                _ if spare_disk => {
                    self.backups[side] = Some(world.back_up(side));
                    &[]
                }
                _ => &[],
            },
            Act::EmptyDisk if spare_disk => {
                let mut identity = world.identity(side);
                match rng.u8(..24) {
                    0 => identity.volume = "cameras".into(),
                    1 => identity.node = side.peer().name().into(),
                    2 => identity.size_bytes += 4096,
                    _ => {}
                }
                world.replace_disk(side, &identity);
                &[Mend::Restart(side)]
            }
            Act::Clients => {
                world.set_clients(side, rng.u32(..3));
                &[]
            }
            _ => &[],
        };
        self.later(mends);
    }

    pub(super) fn split(&mut self) {
        self.world.reset_link();
        self.world.run_for(self.world.setup.link_latency * 2);
        self.world.cut_link();
        self.world.run_for(Duration::from_millis(220));
        for _ in 0..self.rng.u8(..8) {
            let act = pick(
                &mut self.rng,
                &[Act::Write, Act::Write, Act::Write, Act::PartialWrite, Act::Zero, Act::Read],
            );
            self.act(act);
        }
        let end = self.world.now() + Duration::from_millis(self.rng.u64(..50));
        self.mends.extend(Side::BOTH.map(|side| (end, Mend::Link(side))));
        // What comes next lands in the meeting, or just after it.
        self.wait_for(Duration::from_millis(150));
    }

    pub(super) fn roll_back(&mut self) {
        if self.world.oracle.depends_on_one_disk() {
            return;
        }
        let side = Side::any(&mut self.rng);
        self.backups[side] = Some(self.world.back_up(side));
        (0..self.rng.u8(1..4)).for_each(|_| self.write(Act::Write));
        let round = self.world.setup.link_latency + self.world.setup.disk_latency[side];
        let time = round * self.rng.u32(..600) / 100;
        self.wait_for(time);
        self.inflict(Act::Cut, side);
        if self.rng.bool() {
            self.inflict(Act::PowerLoss, side.peer());
        }
        self.inflict(Act::BackUpOrRestore, side);
    }

    pub(super) fn share_machines(&mut self) {
        if let Some(rng) = &mut self.neighbours
            && rng.u8(..6) == 0
        {
            self.world.use_up_budget(Side::any(rng), rng.bool(), rng.bool());
        }
    }

    /// Faults last from a blip to longer than any timeout.
    pub(super) fn later(&mut self, mends: &[Mend]) {
        let most_millis = pick(&mut self.rng, &[2, 100, 600, 1500, 1500, 1500, 4000, 12_000]);
        let at = self.world.now() + Duration::from_micros(self.rng.u64(..most_millis * 1000));
        self.mends.extend(mends.iter().map(|&mend| (at, mend)));
    }

    pub(super) fn mend(&mut self, mend: Mend) {
        let world = &mut self.world;
        match mend {
            Mend::Link(side) => world.block_towards(side, false),
            Mend::Resume(side) => world.pause(side, false),
            Mend::Disk(side) => world.hang_disk(side, false),
            Mend::Room(side) => world.limit_disk(side, None),
            Mend::Restart(side) => {
                if world.state(side) == Some(State::Failed) || world.is_stopping(side) {
                    world.kill(side);
                }
                while self.rng.u8(..5) == 0 {
                    world.lose_power_while_starting(side);
                }
                world.start(side);
            }
        }
    }
}
