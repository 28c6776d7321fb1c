//! One pair under test, on forgetful disks, and what the drill remembers of it between rounds.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Mutex;

use anyhow::{Result, ensure};
use tempfile::TempDir;
use twinvol_rig::{Pair, Side};

use crate::area::Area;
use crate::campaign::Plan;
use crate::disk::{Disk, FileSystem, Platter};
use crate::record::{Image, NODES, Node, peer};
use crate::scenario::Scenario;
use crate::stage::{ExpectedLogs, KnownCopies};

/// The oldest is kept for good, so that some restores reach beyond the nodes' histories.
const BACKUPS_KEPT: usize = 3;

pub(crate) struct Depot {
    // Dropped in this order: the nodes, their disks, the mount points.
    pub(crate) pair: Pair,
    /// A node's `data/`, for as long as a scenario wants it to fail apart from the rest.
    data_disks: [Mutex<Option<Disk>>; 2],
    pub(crate) disks: [Disk; 2],
    scratch: TempDir,
    file_system: FileSystem,
    pub(crate) area: Area,
    pub(crate) memory: Mutex<Memory>,
    expected_logs: Mutex<ExpectedLogs>,
    pub(crate) merges_by_itself: bool,
    pub(crate) brief: bool,
}

#[derive(Default)]
pub(crate) struct Memory {
    keys: [String; 2],
    pub(crate) backups: Vec<Backup>,
    pub(crate) copies: KnownCopies,
    /// A node may come upon the damage in any later round.
    pub(crate) bits_flipped: bool,
}

/// Both disks of a level, idle pair.
pub(crate) struct Backup {
    pub(crate) platters: [Platter; 2],
    pub(crate) image: Image,
}

impl Depot {
    pub(crate) fn new(plan: &Plan, salt: u64, first: &Scenario) -> Result<Depot> {
        let file_system = first.file_system.unwrap_or(plan.file_system);
        let scratch = TempDir::with_prefix("twinvol-drill-")?;
        let mount_point = |side: Side| scratch.path().join(side.name());
        let disk = |at: PathBuf| Disk::with(file_system, &at, at.with_extension("img"));
        let disks = [disk(mount_point(Side::A))?, disk(mount_point(Side::B))?];
        let volume_bytes = plan.volume_gib << 30;
        let mut builder = Pair::builder(&plan.twinvol).cuttable().size_bytes(volume_bytes);
        for side in Side::BOTH {
            builder = builder.dir(side, mount_point(side).join("node"));
        }
        // Or no round would last until a hung disk gives errors.
        builder = builder.config("last_disk_timeout = '6s'");
        for toml in &plan.config {
            builder = builder.config(toml);
        }
        if plan.auto_merge {
            builder = builder.config("auto_merge = true");
        }
        if first.exclusive {
            builder = builder.config("access = 'exclusive'");
        }
        let pair = builder.init();
        let area = Area::new(plan.area_mib, volume_bytes, salt)?;
        let (memory, expected_logs) = Default::default();
        let (merges_by_itself, brief) = (plan.auto_merge, plan.brief);
        let depot = Depot {
            pair,
            disks,
            scratch,
            file_system,
            data_disks: Default::default(),
            area,
            memory,
            expected_logs,
            merges_by_itself,
            brief,
        };
        depot.memory().keys = Side::BOTH.map(|side| depot.pair.key(side).to_owned());
        NODES.into_iter().for_each(|node| depot.sync_configuration(node));
        depot.pair.start();
        depot.pair.wait_for("connected");
        Ok(depot)
    }

    pub(crate) fn node(&self, node: Node) -> &twinvol_rig::Node {
        self.pair.node(Side::BOTH[node])
    }

    pub(crate) fn memory(&self) -> std::sync::MutexGuard<'_, Memory> {
        self.memory.lock().expect("one thread plays the operator")
    }

    pub(crate) fn expected_logs(&self) -> std::sync::MutexGuard<'_, ExpectedLogs> {
        self.expected_logs.lock().expect("one thread plays the auditor")
    }

    /// Makes a stopped node's data the result of emptying `data/` and copying the files in.
    pub(crate) fn copy_data_in(&self, node: Node) -> Result<()> {
        self.copy_data(node, || Ok(()))
    }

    /// Moves a stopped node's `data/` to a disk of its own, or back to the one with all the rest.
    pub(crate) fn move_data(&self, node: Node, to_own_disk: bool) -> Result<()> {
        self.copy_data(node, || self.change_data_disk(node, to_own_disk))?;
        if !to_own_disk {
            // As the node tells an operator to, or it would take its disk for one that is not mounted.
            let dir = &self.node(node).settings.dir;
            fs::remove_file(dir.join("data-mount"))?;
            fs::File::open(dir)?.sync_all()?;
        }
        Ok(())
    }

    /// Unmounts the disk at `data/`, if there is one, and mounts a blank one if `wanted`.
    pub(crate) fn change_data_disk(&self, node: Node, wanted: bool) -> Result<()> {
        let disk = &mut *self.data_disk(node);
        disk.take().as_ref().map(Disk::unmount).transpose()?;
        let file = self.scratch.path().join(format!("data-{node}.img"));
        *disk =
            wanted.then(|| Disk::with(self.file_system, &self.data_dir(node), file)).transpose()?;
        Ok(())
    }

    pub(crate) fn data_disk(&self, node: Node) -> std::sync::MutexGuard<'_, Option<Disk>> {
        self.data_disks[node].lock().expect("one thread plays the operator")
    }

    pub(crate) fn data_dir(&self, node: Node) -> PathBuf {
        self.node(node).settings.dir.join("data")
    }

    fn copy_data(&self, node: Node, meanwhile: impl FnOnce() -> Result<()>) -> Result<()> {
        let (data, tape) = (self.data_dir(node), TempDir::new()?);
        let run = |script: &str| {
            let mut shell = Command::new("sh");
            let output = shell.args(["-c", script]).arg(&data).arg(tape.path()).output()?;
            ensure!(output.status.success(), "cannot copy the data: {output:?}");
            Ok(())
        };
        run(r#"cp -a --sparse=always "$0"/. "$1" && rm -rf "$1"/lost+found"#)?;
        meanwhile()?;
        run(r#"rm -rf "$0"/* && cp -a "$1"/* "$0" && sync -f "$0""#)
    }

    /// The rig edits this one file without a sync. What `twinvol` writes, it must sync itself.
    fn sync_configuration(&self, node: Node) {
        let node = self.node(node);
        if !node.settings.config.is_empty() {
            let file = fs::File::open(node.config_file());
            file.and_then(|file| file.sync_all()).expect("the disk works");
        }
    }

    pub(crate) fn back_up(&self, image: &Image) {
        let backups = &mut self.memory().backups;
        if backups.len() == BACKUPS_KEPT {
            backups.remove(1);
        }
        backups.push(Backup {
            platters: self.disks.each_ref().map(Disk::backup),
            image: image.clone(),
        });
    }

    /// The new node has a new key, so every backup now trusts or is the wrong one.
    pub(crate) fn replace_with_empty_disk(&self, node: Node) {
        let (emptied, other) = (self.node(node), self.node(peer(node)));
        emptied.wipe();
        self.expected_logs().disk_replaced(node);
        let mut memory = self.memory();
        memory.keys[node] = emptied.init();
        self.sync_configuration(node);
        other.trust(&memory.keys[node]);
        emptied.trust(&memory.keys[peer(node)]);
        memory.backups.clear();
    }

    /// Stops both nodes, and copies their logs and directories to `dir`.
    pub(crate) fn keep_evidence(&self, dir: &Path) -> Result<()> {
        for node in self.pair.nodes() {
            node.kill();
            let name = &node.settings.name;
            fs::write(dir.join(format!("{name}.log")), node.log())?;
            let space = Command::new("df").arg("-h").arg(&node.settings.dir).output()?;
            fs::write(dir.join(format!("{name}.df")), space.stdout)?;
            let mut copy = Command::new("cp");
            copy.args(["-a", "--sparse=always"])
                .arg(&node.settings.dir)
                .arg(dir.join(name))
                .output()?;
        }
        Ok(())
    }
}
