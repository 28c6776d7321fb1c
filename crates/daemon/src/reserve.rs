//! The setting `reserve`, as the threads that measure a disk see it.

use std::sync::{Arc, Mutex};

use twinvol_host::directory::settings::Reserve;

#[derive(Clone)]
pub(crate) struct SharedReserve(Arc<Mutex<Reserve>>);

impl SharedReserve {
    pub(crate) fn new(reserve: Reserve) -> SharedReserve {
        SharedReserve(Arc::new(Mutex::new(reserve)))
    }

    pub(crate) fn set(&self, reserve: Reserve) {
        *self.0.lock().expect("nothing panics with it") = reserve;
    }

    pub(crate) fn bytes_of(&self, disk_bytes: u64) -> u64 {
        self.0.lock().expect("nothing panics with it").bytes_of(disk_bytes)
    }
}
