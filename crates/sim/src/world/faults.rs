//! What can happen to a machine.

use std::time::Duration;

use twinvol_mirror::{Config, Identity, Node};
use twinvol_store::BLOCK_BYTES;

use super::{Due, World};
use crate::Side;
use crate::disk::{Doomed, SimDisk};
use crate::oracle::Expectation;

/// A disk as it was at one moment, as a snapshot of its file system would have it.
#[derive(Clone)]
pub struct Backup {
    side: Side,
    disk: SimDisk,
    home: u64,
    expectation: Expectation,
}

impl World {
    /// What `side` is meant to be initialised as.
    pub fn identity(&self, side: Side) -> Identity {
        let size_bytes = u64::from(self.layout().volume_blocks) * BLOCK_BYTES as u64;
        Identity { volume: "tickets".into(), node: side.name().into(), size_bytes }
    }

    pub(super) fn format(&mut self, side: Side, identity: &Identity) {
        let disk = &mut self.machines[side].disk;
        *disk = SimDisk::default();
        Node::create(disk, identity, &self.setup.config.store, self.rng.u64(..))
            .expect("there is room");
    }

    /// Starts the process, unless it is running. It stays down if its records are damaged.
    pub fn start(&mut self, side: Side) {
        let machine = &mut self.machines[side];
        if machine.node.is_some() {
            return;
        }
        (machine.powered, machine.started) = (true, self.now);
        let config = Config { home: Some(machine.home), ..self.setup.config.clone() };
        match Node::open(&mut machine.disk, config, self.rng.u64(..)) {
            Ok(node) => {
                machine.wake = Some(self.now);
                self.trace(format_args!("{side} starts"));
                self.oracle.started(side, &node);
                self.machines[side].node = Some(node);
                self.check_marks();
            }
            Err(error) => {
                self.trace(format_args!("{side} refuses to start: {error}"));
                self.coverage.count("recovery", "refused");
                assert!(self.oracle.may_refuse_to_open(side), "{side} cannot start: {error}");
            }
        }
    }

    /// Starts the process, and cuts its power again somewhere in its recovery.
    pub fn lose_power_while_starting(&mut self, side: Side) {
        if self.node(side).is_none() {
            self.trace(format_args!("{side} loses power while starting"));
            let mut disk =
                Doomed { disk: &mut self.machines[side].disk, changes_left: self.rng.u32(..6) };
            if Node::open(&mut disk, self.setup.config.clone(), self.rng.u64(..)).is_err() {
                self.coverage.count("recovery", "interrupted");
            }
            self.machines[side].disk.lose_power(&mut self.rng);
        }
    }

    /// SIGKILL: what the process wrote is still there, and still unsynced.
    pub fn kill(&mut self, side: Side) {
        self.trace(format_args!("{side} is killed"));
        self.hang_up(side, None, true);
        self.stop(side);
    }

    /// A SIGKILL that no operation in flight survives. An ordinary one leaves that to chance.
    pub fn kill_with_all_in_flight(&mut self, side: Side) {
        self.machines[side].outstanding.clear();
        self.kill(side);
    }

    pub fn lose_power(&mut self, side: Side) {
        self.trace(format_args!("{side} loses power"));
        self.hang_up(side, None, false);
        self.stop(side);
        self.machines[side].powered = false;
        self.machines[side].disk.lose_power(&mut self.rng);
    }

    /// A power loss that nothing in flight survives. An ordinary one leaves that to chance.
    pub fn lose_power_and_all_in_flight(&mut self, side: Side) {
        self.machines[side].outstanding.clear();
        self.lose_power(side);
    }

    fn stop(&mut self, side: Side) {
        let machine = &mut self.machines[side];
        if machine.node.take().is_none() {
            return;
        }
        let mut outstanding: Vec<_> =
            std::mem::take(&mut machine.outstanding).into_values().collect();
        self.rng.shuffle(&mut outstanding);
        for (_, op, issued) in outstanding {
            machine.disk.abandon(op, issued, &mut self.rng);
        }
        machine.disk.forget_dropped();
        machine.inbox.clear();
        (machine.paused, machine.wanted_link, machine.wake) = (false, false, None);
        (machine.hung, machine.fails_after, machine.stopping) = (None, None, false);
        self.oracle.stopped(side);
    }

    /// SIGSTOP and SIGCONT. The clock, the disk and the link go on.
    pub fn pause(&mut self, side: Side, paused: bool) {
        self.trace(format_args!("{side} paused: {paused}"));
        let machine = &mut self.machines[side];
        if machine.node.is_some() {
            (machine.paused, machine.wake) = (paused, Some(self.now));
        }
    }

    /// The machine's budget for resyncs, or for scrubs, is used up by other nodes or is back.
    pub fn use_up_budget(&mut self, side: Side, resync: bool, scrub: bool) {
        let machine = &mut self.machines[side];
        let Some(share) = machine.node.as_mut().map(Node::share) else { return };
        if (share.resync_waits, share.scrub_waits) != (resync, scrub) {
            (share.resync_waits, share.scrub_waits) = (resync, scrub);
            machine.wake = Some(self.now);
            self.trace(format_args!("{side}'s resync waits: {resync}, and its scrub: {scrub}"));
        }
    }

    pub fn hang_disk(&mut self, side: Side, hung: bool) {
        self.trace(format_args!("{side}'s disk hangs: {hung}"));
        if hung {
            self.oracle.disk_hung(side);
            self.machines[side].hung.get_or_insert_default();
        } else {
            for key in self.machines[side].hung.take().unwrap_or_default() {
                let latency = self.delay(self.setup.disk_latency[side]);
                self.schedule(latency, Due::Disk(side, key));
            }
        }
    }

    pub fn set_disk_latency(&mut self, side: Side, typical: Duration) {
        self.trace(format_args!("{side}'s disk now takes {typical:?}"));
        self.oracle.disk_hung(side);
        self.setup.disk_latency[side] = typical;
    }

    /// The operation after `after` more ends in EIO.
    pub fn fail_disk(&mut self, side: Side, after: Option<u32>) {
        self.trace(format_args!("{side}'s disk will fail after {after:?} operations"));
        self.machines[side].fails_after = after;
    }

    /// Lets the files grow by only so many more blocks, or freely.
    pub fn limit_disk(&mut self, side: Side, room_blocks: Option<usize>) {
        self.trace(format_args!("{side}'s disk has room for {room_blocks:?}"));
        self.machines[side].disk.limit(room_blocks);
    }

    /// Refuses this share of all writes and syncs for lack of room, until the limit next changes.
    pub fn refuse_on_disk(&mut self, side: Side, percent: u8) {
        self.trace(format_args!("{side}'s disk has no room for {percent}% of its operations"));
        self.machines[side].disk.refused_percent = percent;
    }

    /// Flips a bit in one stored version of `block`, or in all of them. Returns whether it did.
    ///
    /// Damage to the last commit cannot be told from a torn write, so a bit flips only while the
    /// store is at rest and has vouched for everything.
    pub fn damage_block(&mut self, side: Side, block: u32, every_version: bool) -> bool {
        let index = self.layout().index_of(block);
        self.damage(side, every_version, |owner| owner.is_some() && owner == index)
    }

    /// Flips a bit in the superblocks, the ring or a checkpoint.
    pub fn damage_records(&mut self, side: Side) -> bool {
        self.damage(side, false, |owner| owner.is_none())
    }

    fn damage(&mut self, side: Side, all: bool, aim: impl Fn(Option<usize>) -> bool) -> bool {
        if !self.node(side).is_some_and(|node| node.inspect().is_at_rest()) {
            return false;
        }
        let mut pages = self.machines[side].disk.synced_pages();
        pages.retain(|&(_, _, owner)| aim(owner));
        self.rng.shuffle(&mut pages);
        pages.truncate(if all { usize::MAX } else { 1 });
        for &(file, index, owner) in &pages {
            self.trace(format_args!("{side}: a bit flips in page {index} of {file:?} ({owner:?})"));
            self.machines[side].disk.flip_bit(file, index, &mut self.rng);
            self.oracle.bit_flipped(side, owner);
        }
        !pages.is_empty()
    }

    pub fn back_up(&mut self, side: Side) -> Backup {
        self.trace(format_args!("{side} is backed up"));
        let mut disk = self.machines[side].disk.clone();
        disk.limit(None);
        disk.forget_dropped();
        Backup {
            side,
            disk,
            home: self.machines[side].home,
            expectation: self.oracle.back_up(side),
        }
    }

    /// Kills the node and rolls its disk back to the backup, which leaves no trace.
    pub fn restore(&mut self, backup: &Backup) {
        let side = backup.side;
        self.kill(side);
        self.trace(format_args!("{side} is restored from a backup"));
        (self.machines[side].disk, self.machines[side].home) = (backup.disk.clone(), backup.home);
        self.oracle.replaced(side, Some(backup.expectation.clone()));
    }

    /// Kills the node and replaces its files with copies from the backup.
    pub fn restore_by_copying(&mut self, backup: &Backup) {
        self.restore(&Backup { home: self.polls + 1, ..backup.clone() });
        self.oracle.files_were_copied();
    }

    /// Kills the node and gives it an empty disk.
    pub fn empty_disk(&mut self, side: Side) {
        self.replace_disk(side, &self.identity(side));
    }

    /// Kills the node and initialises it anew, perhaps wrongly.
    pub fn replace_disk(&mut self, side: Side, identity: &Identity) {
        self.kill(side);
        self.trace(format_args!("{side} gets an empty disk"));
        self.format(side, identity);
        self.oracle.replaced(side, None);
    }

    /// Kills the node and gives it a copy of its peer's directory.
    pub fn clone_peers_disk(&mut self, side: Side) {
        let theirs = self.back_up(side.peer());
        self.restore(&Backup { side, ..theirs });
    }
}
