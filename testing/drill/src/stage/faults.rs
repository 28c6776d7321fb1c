//! Faults of the link, of a process and of a disk. Each goes into the record.

use std::path::PathBuf;

use anyhow::Result;
use twinvol_load::{SECTOR_BYTES, SECTORS_PER_BLOCK, Tag};
use twinvol_rig::Side;

use super::operator::require;
use super::{Condition, Stage, Stuck};
use crate::disk::{Disk, Health};
use crate::promise::Promise;
use crate::record::{NODES, Node, State, What};

/// The link.
impl Stage<'_> {
    pub(crate) fn cut(&self) {
        self.cut_from(self.one_in(3).then(|| Side::BOTH[self.below(2)]));
    }

    pub(crate) fn cut_both_ways(&self) {
        self.cut_from(None);
    }

    fn cut_from(&self, sender: Option<Side>) {
        let link = self.depot.pair.link();
        self.reach(if sender.is_some() { "cuts, one way" } else { "cuts, both ways" });
        self.recorder.event(What::Cut, || sender.map_or_else(|| link.cut(), |s| link.cut_from(s)));
        self.link_whole.set(false);
    }

    pub(crate) fn lose_packets(&self) {
        let percent = self.rng.borrow_mut().u8(1..40);
        self.reach("lossy links");
        self.recorder.event(What::Lossy, || self.depot.pair.link().lose(percent));
        self.link_whole.set(false);
    }

    pub(crate) fn narrow_link(&self, kilobytes_per_second: u32) {
        self.reach("narrow links");
        self.recorder.event(What::Lossy, || self.depot.pair.link().narrow(kilobytes_per_second));
        self.link_whole.set(false);
    }

    pub(crate) fn heal(&self) {
        if !self.link_whole.replace(true) {
            self.recorder.event(What::Heal, || self.depot.pair.link().heal());
        }
    }
}

/// Processes and disks.
impl Stage<'_> {
    pub(crate) fn kill(&self, node: Node) -> Result<()> {
        self.ensure_alive(node)?;
        self.reach("kills");
        self.recorder.event(What::Kill(node), || self.depot.node(node).kill());
        self.conditions[node].set(Condition::Down);
        Ok(())
    }

    pub(crate) fn start(&self, node: Node) {
        self.start_with(node, &[]);
    }

    pub(crate) fn start_with(&self, node: Node, environment: &[(&str, PathBuf)]) {
        self.recorder.event(What::Start(node), || self.depot.node(node).spawn_with(environment));
        self.conditions[node].set(Condition::Up);
    }

    pub(crate) fn start_and_await(&self, node: Node) -> Result<()> {
        self.start(node);
        let what = format!("node {node} to start");
        self.insist(Promise::NeverCrashes, &what, || self.sample(node)).map(drop)
    }

    pub(crate) fn pause(&self, node: Node) {
        self.reach("pauses");
        self.recorder.event(What::Pause(node), || {
            // A daemon that has ended, or is stuck on a hung disk, does not stop.
            let _ = self.depot.node(node).pause();
        });
        self.conditions[node].set(Condition::Paused);
    }

    pub(crate) fn resume(&self, node: Node) {
        self.recorder.event(What::Resume(node), || self.depot.node(node).resume());
        self.conditions[node].set(Condition::Up);
    }

    /// This lasts until [`Self::free_disk`] or a power loss.
    pub(crate) fn break_disk(&self, node: Node, health: Health) {
        self.reach(format!("disks {health:?}").to_lowercase());
        self.conditions[node].set(Condition::DiskFaulty);
        self.recorder.event(What::OnlyDisk(node), || ());
        let what = if health == Health::Hung { What::DiskHang } else { What::DiskFault };
        self.recorder.event(what(node), || self.depot.disks[node].set_health(health));
    }

    /// A disk that hung answers again.
    pub(crate) fn free_disk(&self, node: Node) {
        let disk = &self.depot.disks[node];
        self.recorder.event(What::DiskBack(node), || disk.set_health(Health::Working));
        self.conditions[node].set(Condition::Up);
    }

    /// Restarts a node of a level pair, with `data/` on a disk of its own or back with the rest.
    pub(crate) fn move_data(&self, node: Node, to_own_disk: bool) -> Result<()> {
        self.kill(node)?;
        self.depot.move_data(node, to_own_disk)?;
        self.start_and_await(node)?;
        self.await_state(node, &[State::Connected])?;
        self.accept_move(node)
    }

    /// After [`Self::move_data`].
    pub(crate) fn break_data_disk(&self, node: Node, health: Health) {
        self.reach(format!("disks {health:?}").to_lowercase());
        let what = if health == Health::Hung { What::DiskHang } else { What::DiskFault };
        let fail = || self.depot.data_disk(node).iter().for_each(|disk| disk.set_health(health));
        self.recorder.event(what(node), fail);
    }

    /// Gives the running node that disk again with what was safe on it, or else a blank one.
    pub(crate) fn attach_data_disk(&self, node: Node, repaired: bool) -> Result<()> {
        self.reach(if repaired { "disks attached after a repair" } else { "disks attached blank" });
        self.recorder.event(What::DiskBack(node), || {
            let mounted = match repaired {
                true => self.depot.data_disk(node).iter().try_for_each(Disk::power_on),
                false => self.depot.change_data_disk(node, true),
            };
            // The node must have let go of it.
            mounted.map_err(|error| Stuck(Promise::DeadDiskCostsNothing, format!("{error:#}")))?;
            require(Promise::DeadDiskCostsNothing, &self.depot.node(node).run("attach", &[]))
        })
    }

    /// Damages blocks that the node holds at the opening, and reads them.
    pub(crate) fn flip_bits(&self, node: Node) -> Result<()> {
        let image = self.recorder.round().opening.image.clone();
        let blocks: Vec<Vec<u8>> = (0..40)
            .map(|_| self.rng.borrow_mut().u32(..self.depot.area.sectors()) & !7)
            .filter(|&first| image[first as usize] != Tag::ZEROS)
            .map(|first| {
                let area = &self.depot.area;
                let make =
                    |at| area.content.make(image[at as usize], area.offset(at), SECTOR_BYTES);
                (first..first + SECTORS_PER_BLOCK).flat_map(make).collect()
            })
            .collect();
        let flipped = self.depot.disks[node].flip_bits(&blocks, &mut self.rng.borrow_mut());
        self.reached.borrow_mut().reach("blocks with a flipped bit", flipped as u64);
        self.depot.memory().bits_flipped |= flipped > 0;
        let found = self.recorder.read_image(&mut self.session(node)?);
        if flipped > 0 {
            let repaired = found.as_ref().is_ok_and(|found| *found == image);
            self.recorder
                .inspect(Promise::RepairsDamage, repaired, || format!("{:?}", found.err()));
        }
        Ok(())
    }

    /// Ends every fault.
    pub(crate) fn end_faults(&self) -> Result<()> {
        self.heal();
        for node in NODES {
            match self.condition(node) {
                Condition::Up | Condition::Down => {}
                Condition::Paused => self.resume(node),
                Condition::DiskFaulty => self.power_loss(&[node])?,
            }
        }
        let paced = self.paced.take();
        for node in NODES {
            if self.condition(node) == Condition::Down {
                self.start(node);
            } else if paced {
                self.pace_resync(node, "--resume")?;
            }
        }
        Ok(())
    }

    /// Frees every client that waits for a node, after noting what the nodes had to say.
    pub(crate) fn abandon(&self) {
        for node in NODES {
            self.depot.data_disk(node).iter().for_each(|disk| disk.set_health(Health::Working));
            self.depot.disks[node].set_health(Health::Working);
            if self.condition(node) == Condition::Up {
                self.sample(node);
            }
        }
        for node in NODES {
            self.recorder.event(What::Kill(node), || self.depot.node(node).kill());
        }
    }
}
