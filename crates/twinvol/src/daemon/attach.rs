//! The slow half of `twinvol attach`, which runs on the caller's thread: opening whatever is now in
//! the data directory. The event loop then swaps it in.

use std::sync::Mutex;

use anyhow::{Context, Result, anyhow, ensure};
use twinvol_mirror::{Asker, Config, Identity, Opened};

use super::gauge::Gauge;
use super::handle::{Call, Handle};
use crate::directory::Lock;
use crate::directory::settings::Reserve;
use crate::disk::Files;

pub(super) const NOT_NEEDED: &str = "this node's disk is still in service, so there is \
    nothing to replace; see `twinvol status`";

/// What it takes to open a store for this node.
pub(super) struct Opener {
    /// Held throughout an attach, so that there is one at a time.
    pub(super) lock: Mutex<Lock>,
    pub(super) identity: Identity,
    pub(super) config: Config,
    pub(super) reserve: Reserve,
}

pub(super) struct NewDisk {
    pub(super) store: Opened,
    pub(super) files: Files,
    pub(super) gauge: Gauge,
    /// Tells these files from any others, and from copies of them.
    pub(super) home: Option<u64>,
    pub(super) memo_shares_disk: bool,
}

impl Handle {
    /// Returns whether the directory was empty, so that the node is now filled from its peer.
    pub fn attach(&self, asker: &Asker) -> Result<bool> {
        let (directory, Opener { lock, identity, config, reserve }) =
            (&self.directory, &*self.opener);
        let data = directory.data();
        log!("{asker} asks to attach {}", data.display());
        let lock = lock.try_lock().map_err(|_| {
            anyhow!(
                "an earlier attach is still opening {}; wait, or check that disk",
                data.display()
            )
        })?;
        ensure!(self.call(Call::MayAttach).wait()?, NOT_NEEDED);

        directory.check_mount()?;
        let empty = !directory.has_store()?;
        if empty {
            directory.create_store(&lock, identity)?;
        }
        // The files' locks keep this from the old disk while that still has writes under way.
        let mut files = directory.open_store(&lock, true)?;
        let config = Config { home: files.home(), ..config.clone() };
        let store = Opened::open(&mut files, &config)
            .with_context(|| format!("cannot open the store in {}", data.display()))?;
        let gauge = Gauge::start(data, *reserve, self.waker.clone())?;
        let memo_shares_disk = directory.memo_shares_disk();
        let disk = Box::new(NewDisk { store, files, gauge, home: config.home, memo_shares_disk });
        self.call(|answer| Call::Attach(disk, answer)).wait()??;
        directory.note_mount();
        Ok(empty)
    }
}
