//! Each node is owed blocks by the other, the link is cut, and one or both go back to their last
//! whole images. That takes five or six faults in the right order, which chance does not provide.

use std::time::Duration;

use twinvol_mirror::{Command, State};

use super::{Act, Schedule, pick};
use crate::{Side, World};

impl Schedule {
    /// Any step may be left out or come to nothing, since other faults go on meanwhile.
    pub(super) fn entangle(&mut self) {
        let source = Side::any(&mut self.rng);
        if self.rng.u8(..4) > 0 {
            self.world.mend_machines();
            self.heal_and_decide();
            self.wait_until(|world| world.both_are(State::Connected));
        }
        self.separate();
        self.write_on(source, 1..6);
        if self.rng.u8(..3) == 0 {
            self.write_on(source.peer(), 1..4);
        }
        self.wait_for(Duration::from_millis(50));
        for _ in 0..self.rng.u8(1..3) {
            let bytes_per_second = Some(pick(&mut self.rng, &[0, 0, 0, 8 << 10]));
            for side in Side::BOTH {
                self.world.start_command(side, Command::LimitResync { bytes_per_second });
            }
            self.heal_and_decide();
            if self.rng.u8(..4) > 0 {
                let crashes = if self.rng.u8(..4) > 0 { source } else { source.peer() };
                self.crash_with_writes_only_on_peer(crashes);
            }
            self.separate();
            for _ in 0..self.rng.u8(..4) {
                let side = if self.rng.u8(..3) > 0 { source.peer() } else { source };
                match self.rng.u8(..5) {
                    0 | 1 => _ = self.world.start_command(side, Command::Revert),
                    _ => self.write_on(side, 1..2),
                }
                self.wait();
            }
        }
        self.heal_and_decide();
    }

    fn crash_with_writes_only_on_peer(&mut self, side: Side) {
        if self.rng.u8(..3) == 0 {
            self.write_on(side, 1..3);
            self.wait_for(Duration::from_millis(50));
        }
        self.world.hang_disk(side, true);
        self.write_on(side, 1..4);
        self.wait_for(Duration::from_millis(100));
        self.world.lose_power_and_all_in_flight(side);
        self.world.hang_disk(side, false);
        self.world.start(side);
        // It fetches those blocks at once, so the next cut must follow its adoption closely.
        self.wait_until(|world| world.node(side).is_some_and(|n| n.status().missing_blocks > 0));
        if self.rng.bool() {
            self.wait_until(|world| world.both_are(State::Resyncing));
        }
    }

    fn write_on(&mut self, side: Side, how_many: std::ops::Range<u8>) {
        let usual = std::mem::replace(&mut self.writes_on_a, [100, 0][side]);
        for _ in 0..self.rng.u8(how_many) {
            let act = pick(&mut self.rng, &[Act::Write, Act::Write, Act::PartialWrite, Act::Zero]);
            self.write(act);
        }
        self.writes_on_a = usual;
    }

    fn separate(&mut self) {
        self.world.cut_link();
        self.wait_until(|world| {
            Side::BOTH.iter().all(|&side| world.node(side).is_none_or(|node| node.wants_link()))
        });
        self.wait_for(Duration::from_millis(220));
    }

    fn heal_and_decide(&mut self) {
        let mirrors = |world: &World| {
            let state = |side| world.state(side);
            Side::BOTH
                .iter()
                .all(|&s| matches!(state(s), Some(State::Connected | State::Resyncing)))
        };
        self.world.heal_link();
        self.wait_until(|world| mirrors(world) || world.both_are(State::Diverged));
        for _ in 0..3 {
            if self.world.both_are(State::Diverged) {
                self.act(Act::Resolve);
                self.wait_until(mirrors);
            }
        }
    }

    /// Gives up after a while.
    fn wait_until(&mut self, done: impl Fn(&World) -> bool) {
        self.world.run_until(Duration::from_millis(1500), |world| done(world));
    }
}
