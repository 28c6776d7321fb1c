//! Taking nodes down without warning: by SIGKILL on a real disk, or by a power loss on the drill's disks,
//! which forget what was not flushed.

use std::process::Child;
use std::sync::OnceLock;

use anyhow::Result;
use tempfile::TempDir;
use twinvol_drill::disk::{Disk, FileSystem, Unflushed, make_mounts_private};
use twinvol_load::Content;
use twinvol_rig::{PATIENCE, Pair, Side};

use crate::setup::{FOREWARNING, Subject};

/// It must outlive the pair.
#[derive(Default)]
pub(crate) struct Power(Option<([Disk; 2], TempDir)>);

impl Power {
    /// Moves the subject to two disks of that size which can lose it. Their images are where it was.
    /// `is_compact`: they take next to no room for the load's blocks.
    pub(crate) fn supply(subject: &mut Subject, bytes: u64, is_compact: bool) -> Result<Power> {
        // Only once, since the rig's thread that starts the daemons would stay in the first namespace.
        static KEEPER: OnceLock<Child> = OnceLock::new();
        if KEEPER.get().is_none() {
            let _this_is_the_only_thread_here = KEEPER.set(make_mounts_private()?);
        }
        let mounts = tempfile::tempdir()?;
        let [a, b] = Side::BOTH.map(|side| {
            let dir = &mut subject.dirs[side.index()];
            std::fs::create_dir_all(&dir)?;
            let image = tempfile::tempfile_in(&dir)?;
            *dir = mounts.path().join(side.name());
            let disk = Disk::with_size(FileSystem::Ext4, dir, dir.with_extension("img"), bytes)?;
            disk.keep_in(image, is_compact.then(Content::of_this_process)).map(|()| disk)
        });
        Ok(Power(Some(([a?, b?], mounts))))
    }

    /// Returns when they run again.
    pub(crate) fn fail(&self, pair: &Pair, sides: &[Side]) -> Result<()> {
        let nodes = || sides.iter().map(|&side| pair.node(side));
        let disks = || self.0.iter().flat_map(|it| sides.iter().map(|side| &it.0[side.index()]));
        disks().for_each(|disk| disk.hang_in_flush(0, FOREWARNING));
        nodes().for_each(|node| node.begin_kill());
        for disk in disks() {
            disk.lose_power(Unflushed::SectorsKept(0.5), &mut fastrand::Rng::new());
        }
        nodes().for_each(|node| node.kill());
        disks().try_for_each(Disk::power_on)?;
        nodes().for_each(|node| node.spawn());
        nodes().for_each(|node| _ = node.wait_until("its start", 10 * PATIENCE, |_| true));
        Ok(())
    }
}
