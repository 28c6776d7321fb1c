//! What it takes to put a store into service, at a start or by `twinvol attach`.

use std::sync::{Arc, Mutex};

use mio::Waker;
use twinvol_host::directory::Lock;
use twinvol_host::disk::Engine;
use twinvol_mirror::{Config, Identity, Opened};

use super::gauge::Gauge;
use super::reserve::SharedReserve;

/// What it takes to open a store for this node. Its descriptors are the same in every table.
pub(super) struct Opener {
    pub(super) waker: Arc<Waker>,
    pub(super) lock: Arc<Lock>,
    pub(super) attempts: Mutex<Attempts>,
    pub(super) identity: Identity,
    pub(super) config: Config,
    pub(super) reserve: SharedReserve,
}

/// The directory of each attach that is under way, by device and inode, and the latest last. One that
/// is stuck on a hung disk must not keep another disk out.
pub(super) type Attempts = Vec<Arc<Option<(u64, u64)>>>;

pub(super) struct NewDisk {
    pub(super) store: Opened,
    pub(super) engine: Engine,
    pub(super) gauge: Gauge,
    /// Tells these files from any others, and from copies of them.
    pub(super) home: Option<u64>,
    pub(super) memo_shares_disk: bool,
}
