//! The slow half of `twinvol attach`, which runs on a thread of its own: opening whatever is now in
//! the data directory. The event loop then swaps it in.

use std::io;
use std::os::unix::fs::MetadataExt;
use std::sync::{Arc, Mutex};

use anyhow::{Context, Result, ensure};
use mio::{Registry, Waker};
use twinvol_host::directory::Lock;
use twinvol_host::directory::settings::Reserve;
use twinvol_host::disk::{self, DiskEngine, Engine, Files};
use twinvol_mirror::{Asker, Config, Identity, Opened};

use super::gauge::Gauge;
use super::handle::{Call, Handle};
use super::place::DISPLACED;
use super::token;

pub(super) const NOT_NEEDED: &str = "this node's disk is still in service, so there is \
    nothing to replace; see `twinvol status`";

/// What it takes to open a store for this node. Its descriptors are the same in every table.
pub(super) struct Opener {
    pub(super) starter: Starter,
    pub(super) lock: Arc<Lock>,
    pub(super) attempts: Mutex<Attempts>,
    pub(super) identity: Identity,
    pub(super) config: Config,
    pub(super) reserve: Reserve,
}

/// What it takes to put a store's files into service.
#[derive(Clone)]
pub(super) struct Starter {
    pub(super) choice: DiskEngine,
    pub(super) registry: Arc<Registry>,
    pub(super) waker: Arc<Waker>,
}

impl Starter {
    /// For the thread that has opened the files. See [`apart`](twinvol_host::system::apart).
    pub(super) fn engine(&self, files: Files) -> io::Result<Box<dyn Engine>> {
        disk::engine(self.choice, files, &self.registry, token::DISK, self.waker.clone())
    }
}

/// The directory of each attach that is under way, by device and inode, and the latest last. One that
/// is stuck on a hung disk must not keep another disk out.
pub(super) type Attempts = Vec<Arc<Option<(u64, u64)>>>;

pub(super) struct NewDisk {
    pub(super) store: Opened,
    pub(super) engine: Box<dyn Engine>,
    pub(super) gauge: Gauge,
    /// Tells these files from any others, and from copies of them.
    pub(super) home: Option<u64>,
    pub(super) memo_shares_disk: bool,
}

impl Handle {
    /// Returns whether the directory was empty, so that the node is now filled from its peer.
    pub fn attach(&self, asker: &Asker) -> Result<bool> {
        let (handle, asker) = (self.clone(), asker.clone());
        self.apart.spawn("attach", move || handle.attach_here(&asker)).wait()?
    }

    fn attach_here(&self, asker: &Asker) -> Result<bool> {
        let (directory, Opener { starter, lock, attempts, identity, config, reserve }) =
            (&self.directory, &*self.opener);
        let data = directory.data();
        log!("{asker} asks to attach {}", data.display());
        let attempts = || attempts.lock().expect("nothing panics with it");
        let attempt = Arc::new(data.metadata().ok().map(|found| (found.dev(), found.ino())));
        {
            let mut attempts = attempts();
            attempts.retain(|it| Arc::strong_count(it) > 1);
            ensure!(
                !attempts.contains(&attempt),
                "an earlier attach is still opening {}; wait, or check that disk",
                data.display()
            );
            attempts.push(attempt.clone());
        }
        let place = self.meter.lock().expect("nothing panics with it").place.clone();
        place.look();
        let may_attach = self.call(Call::MayAttach).wait()?;
        ensure!(may_attach, if place.is_displaced() { DISPLACED } else { NOT_NEEDED });

        directory.check_mount()?;
        let empty = !directory.has_store()?;
        if empty {
            directory.create_store(lock, identity)?;
        }
        // The files' locks keep this from the old disk while that still has writes under way.
        let mut files = directory.open_store(lock, true)?;
        let config = Config { home: files.home(), ..config.clone() };
        let store = Opened::open(&mut files, &config)
            .with_context(|| format!("cannot open the store in {}", data.display()))?;
        let gauge = Gauge::start(data, &files, *reserve, self.waker.clone())?;
        let memo_shares_disk = directory.memo_shares_disk();
        let is_latest = attempts().last().is_some_and(|it| Arc::ptr_eq(it, &attempt));
        ensure!(is_latest, "a later attach has taken this one's place; see `twinvol status`");
        let meter = gauge.meter.clone();
        let engine = starter.engine(files)?;
        let disk = Box::new(NewDisk { store, engine, gauge, home: config.home, memo_shares_disk });
        self.call(|answer| Call::Attach(disk, answer)).wait()??;
        *self.meter.lock().expect("nothing panics with it") = meter;
        directory.note_mount();
        // This waits for a commit. Until then, the audit entries that the old store left are only in memory.
        self.call(Call::MayAttach).wait()?;
        Ok(empty)
    }
}
