//! Clients that come and go on an exclusive volume, and operators who take it from them.

use std::time::Duration;

use fastrand::Rng;
use twinvol_mirror::{Access, Command, Whose};

use super::faults::Mend;
use super::{Act, Schedule, pick};
use crate::{CELLS, Setup, Side};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum HoldAct {
    Leave,
    EndProcess,
    Take,
    Release,
    Unfence,
    Format,
    /// Nothing happens for longer than a grace period, or than news can take.
    Idle,
    /// The service is unmounted on one node, and mounted on the other.
    Move,
    /// A mount is idle through a cut, while the other node's clients write.
    IdleMount,
    /// A client opens the volume for writing, and does not write yet.
    Mount,
    /// A mount is idle while the other node's clients write more than its disk has room for.
    EmptyUnderMount,
    /// A mount opens a volume that lacks what earlier clients of its own node wrote.
    MountOldVolume,
}

/// Chooses the settings for such a run, and what it will have besides the usual acts.
pub(super) fn choose(setup: &mut Setup, rng: &mut Rng) -> Vec<(Act, u32)> {
    setup.config.access = pick(rng, &[Access::Exclusive, Access::Exclusive, Access::Auto]);
    setup.config.hold_grace = Duration::from_millis(pick(rng, &[200, 1500, 1500, 30_000]));
    setup.known_by_address = rng.u8(..4) == 0;
    setup.programs = pick(rng, &[[0, 0, 0], [0, 0, 1], [0, 1, 2]]);
    setup.has_rivals = setup.config.access == Access::Exclusive && setup.seed.is_multiple_of(3);
    // Each with the percentage of seeds that have it, and its greatest weight.
    let acts = [
        (Act::Hold(HoldAct::Leave), 80, 40),
        (Act::Hold(HoldAct::EndProcess), 50, 12),
        (Act::GiveUp, 40, 12),
        (Act::Hold(HoldAct::Take), 45, 10),
        (Act::Hold(HoldAct::Release), 35, 8),
        (Act::Hold(HoldAct::Unfence), 40, 12),
        (Act::Hold(HoldAct::Format), if setup.config.access == Access::Auto { 100 } else { 0 }, 12),
        (Act::Hold(HoldAct::Idle), 25, 4),
        (Act::Hold(HoldAct::Move), 40, 12),
        (Act::Hold(HoldAct::IdleMount), 40, 8),
        (Act::Hold(HoldAct::Mount), 30, 8),
        (Act::Hold(HoldAct::EmptyUnderMount), 5, 12),
        (Act::Hold(HoldAct::MountOldVolume), 15, 6),
        (Act::FlapInResync, 10, 6),
        (Act::CutDecision, 15, 6),
        (Act::LoseDisk, 15, 4),
    ];
    let chosen = |(act, percent, most)| (rng.u8(..100) < percent).then(|| (act, rng.u32(1..=most)));
    acts.into_iter().filter_map(chosen).collect()
}

impl Schedule {
    pub(super) fn act_on_hold(&mut self, act: HoldAct) {
        let side = self.side(50);
        match act {
            HoldAct::Leave => self.world.leave(side),
            HoldAct::EndProcess => self.world.end_process(side),
            HoldAct::Take => self.world.start_command(side, Command::Evict(Whose::Peers)),
            HoldAct::Release => self.world.start_command(side, Command::Evict(Whose::Own)),
            HoldAct::Unfence => self.world.start_command(side, Command::Unfence),
            HoldAct::Format => _ = self.world.start_format(side),
            HoldAct::Idle => self.wait_for(Duration::from_secs(4)),
            HoldAct::Move => {
                self.unmount(side);
                self.steps(0..12);
                self.ask(side.peer(), &[Act::Write, Act::Read], 1..4);
            }
            HoldAct::Mount => _ = self.world.connect(side),
            HoldAct::IdleMount => self.idle_mount(),
            HoldAct::EmptyUnderMount => self.empty_under_mount(),
            HoldAct::MountOldVolume => self.mount_old_volume(),
        }
    }

    fn unmount(&mut self, side: Side) {
        self.wait_until(|world| world.oracle.unanswered(side).is_none());
        for client in 0..self.clients {
            self.world.use_client(side, client);
            self.world.leave(side);
        }
    }

    /// Returns the side that has the only mount, which has written.
    fn begin_with_mount(&mut self) -> Side {
        let side = self.begin();
        self.unmount(side.peer());
        self.wait_for(Duration::from_millis(50));
        self.ask(side, &[Act::Write], 1..3);
        self.wait_until(|world| world.oracle.unanswered(side).is_none());
        side
    }

    fn empty_under_mount(&mut self) {
        let side = self.begin_with_mount();
        for copy in self.recent_copies() {
            self.world.start_command(side, Command::Release(copy));
        }
        self.wait_for(Duration::from_millis(50));
        self.separate();
        let cells = self.world.layout().contiguous(0..64 * CELLS);
        self.world.start_write(side.peer(), cells);
        self.world.limit_disk(side, Some(0));
        self.unmount(side.peer());
        self.heal_until_full(side);
        self.world.start_command(side, Command::Empty);
        self.steps(0..80);
        self.ask(side, &[Act::Read, Act::Write], 1..5);
        self.later(&[Mend::Room(side)]);
    }

    fn mount_old_volume(&mut self) {
        let side = self.begin_with_mount();
        let backup = self.rng.bool().then(|| self.world.back_up(side));
        if backup.is_none() {
            self.world.break_disk(side);
        }
        self.ask(side, &[Act::Write], 2..4);
        self.unmount(side);
        self.separate();
        match backup {
            Some(backup) => {
                self.world.kill(side);
                self.world.restore(backup, false);
                self.world.start(side);
            }
            None => _ = self.world.attach(side, false),
        }
        self.world.run_for(self.world.setup.config.peer_search);
        self.world.start_command(side, Command::Accept);
        self.steps(0..40);
        self.world.connect(side);
        self.ask(side, &[Act::Read], 1..3);
        self.wait_until(|world| world.oracle.unanswered(side).is_none());
        self.world.heal_link();
        self.world.run_for(Duration::from_millis(300));
        self.ask(side, &[Act::Read, Act::Write], 1..5);
    }

    fn idle_mount(&mut self) {
        let side = self.begin_with_mount();
        let fault =
            pick(&mut self.rng, &[Act::Cut, Act::Cut, Act::Kill, Act::Pause, Act::BreakDisk]);
        self.inflict(fault, side);
        self.separate();
        self.ask(side.peer(), &[Act::Write, Act::PartialWrite], 1..4);
        if self.rng.bool() {
            self.unmount(side.peer());
        }
        self.world.heal_link();
        self.steps(0..80);
        self.ask(side, &[Act::Read, Act::Read, Act::Read, Act::Write], 0..5);
    }
}
