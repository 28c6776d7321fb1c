//! Power losses, timed to strike where the most is at stake. `disk` explains their four steps.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::{self};
use std::time::Duration;

use anyhow::Result;
use twinvol_rig::nbd::{self, Client, Request};
use twinvol_rig::{PATIENCE, RaiseOnDrop};

use super::{Condition, Stage};
use crate::depot::Depot;
use crate::disk::{Disk, Health, Unflushed};
use crate::record::{NEVER, Node, State, Time, What, peer};

fn write_much_data(client: &mut Client, offset: u64) -> nbd::Result<()> {
    client.write(offset, &vec![1; 1 << 20])
}

/// A snapshot is due once the journal is long, and data alone would take a GiB for that.
fn write_many_records(client: &mut Client, first: u64) -> nbd::Result<()> {
    write_much_data(client, first)?;
    let ((sender, receiver), blocks) = (client.halves(), (0..256).step_by(2));
    for _ in 0..8 {
        for block in blocks.clone() {
            sender.queue(
                block,
                Request::WriteZeroes { offset: first + block * 4096, length: 4096 },
            )?;
        }
        sender.push()?;
        blocks.clone().try_for_each(|_| receiver.receive().map(drop))?;
    }
    Ok(())
}

impl Stage<'_> {
    /// The nodes lose power together, mostly in the middle of a flush. They are left stopped.
    pub(crate) fn power_loss(&self, nodes: &[Node]) -> Result<()> {
        for &node in nodes {
            self.ensure_alive(node)?;
            let state = (self.condition(node) == Condition::Up).then(|| self.sample(node));
            let state = state.flatten().map_or("unresponsive".into(), |s| format!("{:?}", s.state));
            self.reach(format!("power losses while {}", state.to_lowercase()));
        }
        let first = nodes[self.below(nodes.len())];
        if self.condition(first) == Condition::Up && !self.one_in(4) {
            let flushes = self.rng.borrow_mut().u32(..4);
            self.depot.disks[first].hang_in_flush(flushes, Duration::from_millis(20));
        }
        self.cut_power(nodes)
    }

    /// After [`Self::move_data`]. One of `victim`'s disks never ends its sync of a write, and
    /// the other has time for its own.
    pub(crate) fn power_loss_between_syncs(&self, victim: Node, in_memos_sync: bool) -> Result<()> {
        let (recorder, mut session) = (self.recorder, self.session(victim)?);
        for _ in 0..self.below(4) {
            recorder.burst(&mut session, &[self.any_write()]);
        }
        let order = self.any_write();
        thread::scope(|scope| {
            let data = self.depot.data_disk(victim);
            let disk =
                data.as_ref().filter(|_| !in_memos_sync).unwrap_or(&self.depot.disks[victim]);
            disk.set_health(Health::HangsAfterFlushes(0));
            scope.spawn(move || recorder.burst(&mut session, &[order]));
            self.reach(match (disk.wait_until_hung(Duration::from_millis(300)), in_memos_sync) {
                (true, true) => "power losses in the memo's sync alone",
                (true, false) => "power losses in the data's sync alone",
                (false, _) => "power losses that waited in vain for a sync",
            });
            drop(data);
            self.linger(10..40);
            self.cut_power(&[victim])
        })
    }

    /// Starts a node and takes its power within its first few flushes, or even before them.
    pub(crate) fn power_loss_in_recovery(&self, node: Node) -> Result<()> {
        let disk = &self.depot.disks[node];
        let log_bytes = self.depot.node(node).log().len();
        disk.set_health(Health::HangsAfterFlushes(self.rng.borrow_mut().u32(..4)));
        self.start(node);
        disk.wait_until_hung(Duration::from_millis(self.rng.borrow_mut().u64(5..150)));
        let served = self.depot.node(node).log()[log_bytes..].contains("opened the store");
        self.reach(format!(
            "power losses {} recovery",
            if served { "just after" } else { "during" }
        ));
        self.ensure_alive(node)?;
        self.cut_power(&[node])
    }

    /// Makes `writer` write as fast as it can, and takes `victim`'s power as it writes a checkpoint
    /// file: at the start for a `snapshot`, else anywhere, which is mostly the journal.
    pub(crate) fn power_loss_in_checkpoint(
        &self,
        writer: Node,
        victim: Node,
        snapshot: bool,
    ) -> Result<()> {
        let (disk, data) = (&self.depot.disks[victim], self.depot.data_dir(victim));
        let files = ["checkpoint-a", "checkpoint-b"].map(|name| data.join(name));
        let (client, flushes) = (self.client(writer)?, self.rng.borrow_mut().u32(..3));
        disk.hang_after_write_to(&files, 0..if snapshot { 1 } else { u64::MAX }, flushes)?;
        let aim = if snapshot { "a checkpoint's snapshot" } else { "a checkpoint's journal" };
        let flood = if snapshot { write_many_records } else { write_much_data };
        self.flood_until_power_loss(client, flood, victim, aim)
    }

    /// The same within a few flushes of a write by its sweep: before that is synced, before it is
    /// recorded, or as what it has freed is used again.
    pub(crate) fn power_loss_in_sweep(&self, writer: Node, victim: Node) -> Result<()> {
        let (client, data) = (self.client(writer)?, self.depot.data_dir(victim));
        let (to_map, most) = (self.one_in(2), [2, 6, 20][self.below(3)]);
        let flushes = self.rng.borrow_mut().u32(..most);
        self.depot.disks[victim].hang_after_sweep(&data, to_map, flushes)?;
        let aim = if to_map { "the sweep's map" } else { "the sweep's data" };
        self.flood_until_power_loss(client, write_much_data, victim, aim)
    }

    /// `victim`'s disk is set to hang.
    fn flood_until_power_loss(
        &self,
        mut client: Client,
        flood: fn(&mut Client, u64) -> nbd::Result<()>,
        victim: Node,
        aim: &str,
    ) -> Result<()> {
        let (disk, offset) = (&self.depot.disks[victim], self.depot.area.spare().start);
        let done = &AtomicBool::new(false);
        thread::scope(|scope| {
            let _stop = RaiseOnDrop(done);
            scope.spawn(move || while !done.load(Relaxed) && flood(&mut client, offset).is_ok() {});
            let hit = disk.wait_until_hung(PATIENCE / 3);
            done.store(true, Relaxed);
            self.reach(match hit {
                true => format!("power losses in {aim}"),
                false => format!("power losses that waited in vain for {aim}"),
            });
            self.ensure_alive(victim)?;
            self.cut_power(&[victim])
        })
    }

    /// From when the replies of a node that was linked at `linked`, and has since lost power, may have
    /// been given alone. A starved machine can make the link time out, and so can the time that it
    /// takes to stop a node whose link is already silent.
    pub(crate) fn maybe_alone_from(&self, node: Node, linked: Time) -> Time {
        const UNDER_THE_LINK_TIMEOUT: Time = 400_000;
        let after_loss = self.power_lost_at(node, linked).saturating_add(UNDER_THE_LINK_TIMEOUT);
        self.last_parting(node, linked).unwrap_or(after_loss)
    }

    fn power_lost_at(&self, node: Node, after: Time) -> Time {
        let round = self.recorder.round();
        let loss = round.events.iter().find(|e| e.start > after && e.what == What::PowerLoss(node));
        loss.map_or(NEVER, |event| event.start)
    }

    /// When such a node was last seen to be mirrored, if it has parted from its peer since.
    pub(crate) fn last_parting(&self, node: Node, linked: Time) -> Option<Time> {
        let lost = self.power_lost_at(node, linked);
        let round = self.recorder.round();
        let samples = || round.samples.iter().filter(|s| s.node == node && s.end < lost);
        let mirrored = samples().rfind(|s| {
            s.start <= linked
                || s.state == State::Connected
                || (s.state == State::Diverged && s.unmirrored_blocks == Some(0))
        });
        let since = mirrored.map_or(linked, |it| it.start.max(linked));
        // The only writer may leave and be back between two samples.
        let has_parted = samples().filter(|s| s.start > since).any(|s| {
            s.state == State::Separated || mirrored.is_some_and(|it| s.separations > it.separations)
        });
        has_parted.then(|| {
            self.reach("links that timed out by themselves");
            since
        })
    }

    /// Takes the power at once, and mounts what is left on the disks.
    pub(crate) fn cut_power(&self, nodes: &[Node]) -> Result<()> {
        let Depot { disks, pair, .. } = self.depot;
        let start = self.recorder.now();
        for &node in nodes.iter().filter(|&&node| self.condition(node) != Condition::DiskFaulty) {
            disks[node].set_health(Health::Hung);
            self.depot.data_disk(node).iter().for_each(|disk| disk.set_health(Health::Hung));
        }
        // A server without power does not close its connections. Hiding that takes a while, so it
        // is not always done.
        let silent = self.link_whole.get() && self.one_in(3);
        if silent {
            pair.link().cut();
        }
        // If the survivor still says `connected`, all it has acknowledged must be on the dead disk.
        if let &[node] = nodes
            && self.condition(peer(node)) == Condition::Up
        {
            self.sample(peer(node));
        }
        nodes.iter().for_each(|&node| self.depot.node(node).begin_kill());
        for &node in nodes {
            self.recorder.event_since(start, What::PowerLoss(node), || {
                let rng = &mut self.rng.borrow_mut();
                let unflushed = Unflushed::any(rng);
                let data = self.depot.data_disk(node);
                let all = data.iter().chain([&disks[node]]);
                if all.map(|disk| disk.lose_power(unflushed, rng)).sum::<usize>() > 0 {
                    self.reach("power losses with unflushed writes at stake");
                }
                self.depot.node(node).kill();
            });
            self.conditions[node].set(Condition::Down);
            self.reach("power losses");
            if nodes.len() == 2 {
                self.reach("power losses together with the peer");
            }
        }
        for &node in nodes {
            // A data disk is mounted inside the other.
            let data = self.depot.data_disk(node);
            data.iter().try_for_each(Disk::unmount)?;
            disks[node].power_on()?;
            data.iter().try_for_each(Disk::power_on)?;
        }
        if silent {
            pair.link().heal();
        }
        if self.depot.brief {
            return Ok(());
        }
        nodes.iter().try_for_each(|&node| self.audit_after_power_loss(node))
    }
}
