//! A pair laid out as in the guide: each node's directory on one disk, and another mounted at `data`.

use std::ops::Deref;
use std::path::Path;

use serde_json::json;
use twinvol_drill::disk::{Disk, Health, Platter, Unflushed};
use twinvol_rig::{Builder, Node, PATIENCE, Pair, Side};

use super::{Record, copy_dir, data_dir};

/// All four disks can fail, hang, be rolled back, and lose what was not flushed.
pub(crate) struct Servers {
    // Dropped in this order: a disk is unmounted before the one that it is mounted on.
    data: [Disk; 2],
    system: [Disk; 2],
    pair: Pair,
    /// A new disk, freshly formatted.
    blank: Platter,
}

impl Servers {
    /// Running and connected, with a link that can be cut.
    pub(crate) fn start(builder: Builder) -> Servers {
        let pair = builder.cuttable().init();
        let disk = |node: &Node, role: &str, mount_point: &Path| {
            let device = pair.scratch().join(format!("{}-{role}.img", node.settings.name));
            Disk::with_file(mount_point, device).unwrap()
        };
        let system = pair.nodes().map(|node| {
            let files = pair.scratch().join(format!("{}-files", node.settings.name));
            std::fs::rename(&node.settings.dir, &files).unwrap();
            let system = disk(node, "system", &node.settings.dir);
            let _ = std::fs::remove_dir_all(files.join("data"));
            copy_dir(&files, &node.settings.dir);
            system
        });
        let data = pair.nodes().map(|node| disk(node, "data", &data_dir(node)));
        for node in pair.nodes() {
            super::tool("sync", &["--file-system", super::text(&node.settings.dir)]);
        }
        let servers = Servers { blank: data[0].backup(), data, system, pair };
        servers.pair.start();
        servers.wait_for("connected");
        servers
    }

    pub(crate) fn data_disk(&self, side: Side) -> &Disk {
        &self.data[side.index()]
    }

    /// The one with the node's directory.
    pub(crate) fn system_disk(&self, side: Side) -> &Disk {
        &self.system[side.index()]
    }

    /// Fails the data disk, and has the node notice by a write to a block that no test checks.
    #[track_caller]
    pub(crate) fn fail_disk(&self, side: Side) {
        let mut client = self.node(side).client();
        self.data_disk(side).set_health(Health::Failing);
        let _ = Record::default().try_write(&mut client, [Servers::SPARE_BLOCK]);
        let _ = client.disconnect();
        self.node(side).wait_for("failed");
    }

    const SPARE_BLOCK: u64 = 9999;

    /// Mounts the same data disk afresh, working, with all that it had flushed.
    pub(crate) fn mend_disk(&self, side: Side) {
        self.data_disk(side).power_on().unwrap();
    }

    /// Mounts a new, empty data disk.
    pub(crate) fn fit_new_disk(&self, side: Side) {
        self.data_disk(side).restore(self.blank.clone()).unwrap();
    }

    /// These servers lose power at one moment, and `meanwhile` happens in that moment too.
    /// Their disks are mounted again, with what was flushed, and their daemons are left stopped.
    pub(crate) fn lose_power(&self, sides: &[Side], meanwhile: impl FnOnce()) {
        let disks =
            || sides.iter().flat_map(|&side| [self.data_disk(side), self.system_disk(side)]);
        // So that no daemon is told of a flush that will not count.
        disks().for_each(|disk| disk.set_health(Health::Hung));
        meanwhile();
        sides.iter().for_each(|&side| self.node(side).begin_kill());
        for disk in disks() {
            disk.lose_power(Unflushed::AllLost, &mut fastrand::Rng::with_seed(0));
        }
        for &side in sides {
            self.node(side).kill();
            self.data_disk(side).unmount().unwrap();
            self.system_disk(side).power_on().unwrap();
            self.data_disk(side).power_on().unwrap();
        }
    }
}

impl Deref for Servers {
    type Target = Pair;

    fn deref(&self) -> &Pair {
        &self.pair
    }
}

impl Drop for Servers {
    fn drop(&mut self) {
        self.data.iter().chain(&self.system).for_each(|disk| disk.set_health(Health::Working));
        self.nodes().iter().for_each(|node| node.kill());
    }
}

/// The pair becomes level, and neither node has anything to say to an operator.
#[track_caller]
pub(crate) fn assert_healthy(pair: &Pair) {
    pair.wait_for("connected");
    for node in pair.nodes() {
        let status =
            node.wait_until("health is OK", PATIENCE / 6, |status| status["health"] == "ok");
        assert_eq!(status["losses"], json!([]));
    }
}
