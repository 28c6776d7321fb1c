//! Faults of the link, of a node and of a disk, and what each means for the ledger.

use std::fs;
use std::time::Duration;

use anyhow::Result;
use twinvol_drill::disk::{Disk, FileSystem, Health, Platter, Unflushed};
use twinvol_rig::Side;

use super::{Depot, Scratch};
use crate::ledger::Sales;
use crate::score::Promise;
use crate::shell::{command, succeed};

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Condition {
    Up,
    Paused,
    DiskHung,
    Down,
}

/// A snapshot of a node's disk.
pub(crate) struct Backup {
    platter: Platter,
    sales: Sales,
}

pub(super) fn new_disk(file_system: FileSystem, scratch: &Scratch, side: Side) -> Result<Disk> {
    let name = side.name();
    Disk::with(
        file_system,
        &scratch.join(&format!("{name}/data")),
        scratch.join(&format!("{name}.img")),
    )
}

impl Depot {
    pub(crate) fn condition(&self, side: Side) -> Condition {
        self.conditions[side.index()]
    }

    fn befall(&mut self, side: Side, condition: Condition, what: &str) {
        self.note(&format!("{}: {what}", side.name()));
        self.score.reach(what, 1);
        self.conditions[side.index()] = condition;
    }

    pub(crate) fn cut(&mut self) {
        self.reach("cuts");
        self.link_whole = false;
        match self.one_in(4).then(|| self.any_side()) {
            Some(sender) => self.pair.link().cut_from(sender),
            None => self.pair.link().cut(),
        }
    }

    /// Cuts the link, and waits until both nodes have noticed.
    pub(crate) fn separate(&mut self) -> Result<()> {
        self.cut();
        Side::BOTH.into_iter().try_for_each(|side| self.await_state(side, "separated").map(drop))
    }

    pub(crate) fn heal(&mut self) {
        if !std::mem::replace(&mut self.link_whole, true) {
            self.note("the link heals");
            self.pair.link().heal();
        }
    }

    pub(crate) fn pause(&mut self, side: Side) {
        self.befall(side, Condition::Paused, "pauses");
        // One that has ended does not stop, and that is noticed when it is next asked.
        let _ = self.node(side).pause();
    }

    pub(crate) fn hang_disk(&mut self, side: Side) {
        self.befall(side, Condition::DiskHung, "hung disks");
        self.disks[side.index()].set_health(Health::Hung);
    }

    /// Ends whatever ails the node.
    pub(crate) fn revive(&mut self, side: Side) -> Result<()> {
        let condition = std::mem::replace(&mut self.conditions[side.index()], Condition::Up);
        match condition {
            Condition::Up => return Ok(()),
            Condition::Paused => self.node(side).resume(),
            Condition::DiskHung => self.disks[side.index()].set_health(Health::Working),
            Condition::Down => self.node(side).spawn(),
        }
        self.note(&format!("{} is no longer {condition:?}", side.name()));
        self.await_status(side, "anything", |_| true).map(drop)
    }

    /// Says whether the daemon runs. It may rightly refuse to.
    pub(crate) fn try_start(&mut self, side: Side) -> bool {
        let started = self.node(side).try_start().is_ok();
        self.note(&format!("{} starts: {started}", side.name()));
        self.conditions[side.index()] = if started { Condition::Up } else { Condition::Down };
        started
    }

    pub(crate) fn stop(&mut self, side: Side) {
        self.befall(side, Condition::Down, "clean stops");
        self.node(side).stop();
    }

    /// Restarts the nodes of a level pair in turn, with this added to the drill's own configuration.
    pub(crate) fn reconfigure(&mut self, toml: &str) -> Result<()> {
        for side in Side::BOTH {
            self.stop(side);
            let node = self.node(side);
            node.settings.config.iter().for_each(|toml| node.configure(toml));
            node.configure(toml);
            self.revive(side)?;
            self.await_level()?;
        }
        Ok(())
    }

    /// Only the daemon dies. An office stays, with its cache.
    pub(crate) fn kill(&mut self, side: Side) {
        self.note_if_mirrored(side);
        self.check_alive(side);
        self.befall(side, Condition::Down, "kills");
        self.node(side).kill();
    }

    /// The servers lose power together, with their offices and whatever their disks have not flushed.
    pub(crate) fn power_loss(&mut self, sides: &[Side]) -> Result<()> {
        let mut mirrored = Vec::new();
        if self.aims_at_sweep && self.condition(sides[0]) == Condition::Up {
            self.hang_in_sweep(sides[0])?;
        }
        for &side in sides {
            self.check_alive(side);
            self.disks[side.index()].set_health(Health::Hung);
        }
        // A node whose disk hangs can confirm nothing more alone. So if it says `connected` now, even
        // the sales whose replies are still on their way are in the other volume.
        for &side in sides {
            if self.condition(side) == Condition::Up {
                self.conditions[side.index()] = Condition::DiskHung;
                mirrored.extend((self.status(side)["state"] == "connected").then_some(side));
            }
        }
        // A server without power does not close its connections.
        let silent = self.link_whole && self.one_in(2);
        if silent {
            self.pair.link().cut();
        }
        sides.iter().for_each(|&side| self.node(side).begin_kill());
        for &side in sides {
            self.befall(side, Condition::Down, "power losses");
            let unflushed = match self.rng.u8(..4) {
                0 | 1 => Unflushed::AllLost,
                2 => Unflushed::PagesKept(self.rng.f64().sqrt()),
                _ => Unflushed::SectorsKept(1.0 - self.rng.f64().powi(4)),
            };
            self.disks[side.index()].lose_power(unflushed, &mut self.rng.fork());
            self.node(side).kill();
        }
        sides.iter().for_each(|side| self.offices[side.index()] = None);
        for side in mirrored {
            let sales = self.ledger.lock().volume(side).clone();
            self.ledger.lock().volume(side.other()).extend(sales);
        }
        if silent {
            self.pair.link().heal();
        }
        sides.iter().try_for_each(|side| self.disks[side.index()].power_on())
    }

    fn hang_in_sweep(&mut self, side: Side) -> Result<()> {
        let (disk, data) = (&self.disks[side.index()], self.node(side).settings.dir.join("data"));
        disk.hang_after_sweep(&data, self.rng.bool(), self.rng.u32(..6))?;
        if disk.wait_until_hung(Duration::from_secs(15)) {
            self.reach("power losses in the sweep");
        }
        Ok(())
    }

    fn check_alive(&mut self, side: Side) {
        let exit = self.node(side).exit_status();
        self.check(Promise::Settles, exit.is_none(), || format!("{} ended: {exit:?}", side.name()));
    }

    pub(crate) fn back_up(&mut self, side: Side) -> Backup {
        self.note(&format!("{}'s disk is backed up", side.name()));
        let sales = self.ledger.lock().volume(side).clone();
        Backup { platter: self.disks[side.index()].backup(), sales }
    }

    /// On a stopped node, all of whose sales are mirrored.
    pub(crate) fn restore(&mut self, side: Side, backup: Backup, by_copying: bool) -> Result<()> {
        self.reach(if by_copying { "backups copied back" } else { "disks rolled back" });
        self.disks[side.index()].restore(backup.platter)?;
        *self.ledger.lock().volume(side) = backup.sales;
        if by_copying {
            let peer_was_down = self.conditions[side.other().index()] == Condition::Down;
            self.copied_back = Some(super::CopiedBack { side, peer_was_down, was_shown: false });
            let script = r#"cp -a --sparse=always "$0" "$1" && rm -r "$0"/* &&
                cp -a "$1"/* "$0" && sync -f "$0" && rm -r "$1""#;
            let (data, tape) = (self.node(side).settings.dir.join("data"), self.fresh_path("tape"));
            succeed(command!("sh", "-c", script, data, tape))?;
        }
        Ok(())
    }

    /// Puts a blank disk in a stopped node.
    pub(crate) fn replace_disk(&mut self, side: Side) -> Result<()> {
        self.reach("disks destroyed");
        self.disks[side.index()].power_on()?;
        let data = self.node(side).settings.dir.join("data");
        succeed(command!("sh", "-c", r#"rm -r "$0"/* && sync -f "$0""#, data))?;
        self.ledger.lock().volume(side).clear();
        Ok(())
    }

    /// Leaves a stopped node with the empty directory that lies under its disk.
    pub(crate) fn unmount_disk(&mut self, side: Side) -> Result<()> {
        self.reach("data directories left empty");
        self.disks[side.index()].unmount()
    }

    pub(crate) fn remount_disk(&mut self, side: Side) -> Result<()> {
        self.note(&format!("{}'s disk is mounted again", side.name()));
        fs::read_dir(self.node(side).settings.dir.join("data"))?
            .try_for_each(|stray| fs::remove_file(stray?.path()))?;
        self.disks[side.index()].power_on()
    }
}
