//! The faults that a schedule inflicts, and their ends.

use std::time::Duration;

use twinvol_mirror::{Command, State};
use twinvol_store::STRETCH_BLOCKS;
use twinvol_store::disk::File;

use super::{Act, Kind, Schedule, pick, swarm};
use crate::{Extra, Side};

/// The end of a fault.
#[derive(Clone, Copy)]
pub(super) enum Mend {
    Link(Side),
    Restart(Side),
    Resume(Side),
    Disk(Side),
    /// A restart, or a disk for the running node.
    Repair(Side),
    Room(Side),
    Memo(Side),
    Reads(Side),
}

impl Schedule {
    pub(super) fn inflict(&mut self, act: Act, side: Side) {
        let (world, rng) = (&mut self.world, &mut self.rng);
        let spare_disk = self.reckless || !world.oracle.depends_on_one_disk();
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
                &[
                    pick(&mut self.rng, &[Mend::Disk(side), Mend::Disk(side), Mend::Repair(side)]),
                    Mend::Disk(side),
                ]
            }
            Act::HangMemo => {
                match rng.u8(..4) {
                    0 => world.fail_memo(side, true),
                    1 => world.hang_memos_syncs(side, true),
                    _ => world.hang_memo(side, true),
                }
                &[Mend::Memo(side)]
            }
            Act::Withdraw => {
                world.start_command(side, Command::Withdraw);
                &[]
            }
            Act::FailDisk => {
                world.fail_disk(side, Some(rng.u32(..8)));
                &[Mend::Repair(side)]
            }
            Act::FailReads if self.extras.contains(&Extra::BadReads) => {
                match rng.bool() {
                    true => world.fail_some_reads(side, pick(rng, &[5, 30]), rng.bool()),
                    false => world.fail_reads_in_log(side, rng.usize(..80), pick(rng, &[1, 4, 40])),
                }
                &[Mend::Reads(side), Mend::Restart(side)]
            }
            Act::FailReads => {
                world.fail_reads(side, true);
                &[Mend::Reads(side)]
            }
            Act::BreakDisk => {
                world.break_disk(side);
                &[Mend::Repair(side)]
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
            Act::BadSector => {
                let block = pick(rng, &world.layout().blocks);
                world.make_unreadable(side, block, rng.bool());
                &[]
            }
            Act::BadStretch => {
                let file =
                    if rng.bool() { File::Log as usize } else { rng.usize(..File::ALL.len()) };
                let (percent, pages) =
                    (rng.usize(..130).saturating_sub(30), pick(rng, &[2, 20, STRETCH_BLOCKS]));
                world.ruin_stretch(
                    side,
                    file,
                    percent,
                    pages,
                    pick(rng, &[None, Some(0), Some(0xd5)]),
                );
                if world.state(side).is_none() { &[Mend::Restart(side)] } else { &[] }
            }
            Act::DamageRecords if spare_disk => {
                world.damage_records(side);
                &[]
            }
            Act::BackUpOrRestore => {
                let shelf = &mut self.shelf[side];
                let wanted = spare_disk && !shelf.is_empty() && rng.u8(..4) > 0;
                let chosen = wanted
                    .then(|| if rng.bool() { shelf.len() - 1 } else { rng.usize(..shelf.len()) });
                // The disk that comes out may be put back later.
                if wanted {
                    world.kill(side);
                }
                shelf.push(world.back_up(side));
                match chosen {
                    None => return,
                    Some(n) => world.restore(shelf[n], rng.u8(..4) == 0),
                }
                &[Mend::Restart(side)]
            }
            Act::EmptyDisk if spare_disk => {
                world.kill(side);
                self.shelf[side].push(world.back_up(side));
                match rng.u8(..24) {
                    mistake @ 0..3 => world.misname_disk(side, mistake),
                    _ => world.empty_disk(side),
                }
                &[Mend::Restart(side)]
            }
            Act::Clients => {
                world.set_clients(side, rng.u32(..3));
                &[]
            }
            Act::GiveUp => {
                world.close_connection(side);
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
        let side = Side::any(&mut self.rng);
        self.shelf[side].push(self.world.back_up(side));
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
        let mut most_millis = pick(&mut self.rng, &[2, 100, 600, 1500, 1500, 1500, 4000, 12_000]);
        if self.kind == Kind::Swarm {
            most_millis = swarm::shorten(&mut self.rng, most_millis);
        }
        let at = self.world.now() + Duration::from_micros(self.rng.u64(..most_millis * 1000));
        self.mends.extend(mends.iter().map(|&mend| (at, mend)));
    }

    pub(super) fn mend(&mut self, mend: Mend) {
        let world = &mut self.world;
        match mend {
            Mend::Link(side) => world.block_towards(side, false),
            Mend::Resume(side) => world.pause(side, false),
            Mend::Disk(side) => world.hang_disk(side, false),
            Mend::Memo(side) => {
                world.hang_memo(side, false);
                world.fail_memo(side, false);
                world.hang_memos_syncs(side, false);
            }
            Mend::Reads(side) => world.fail_reads(side, false),
            Mend::Room(side) => world.limit_disk(side, None),
            Mend::Repair(side) if self.rng.u8(..3) > 0 => {
                let spare_disk = self.reckless || !world.oracle.depends_on_one_disk();
                if !world.attach(side, spare_disk && self.rng.u8(..3) == 0) {
                    self.mend(Mend::Restart(side));
                }
            }
            Mend::Restart(side) | Mend::Repair(side) => {
                let has_failed =
                    world.state(side) == Some(State::Failed) || world.disk_is_broken(side);
                if has_failed || world.is_stopping(side) {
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
