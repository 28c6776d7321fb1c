//! The device follows the volume's size, which NBD has no way to announce.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};

use crate::kernel::{self, Kernel};
use crate::tool::go_on;
use crate::worker::label;

const PATIENCE: Duration = Duration::from_secs(10);

/// The kernel may wait for the device's requests, so this has a thread of its own.
pub(crate) fn follow(name: &str, size_bytes: u64) {
    let label = label(name);
    let resize = move || {
        for index in kernel::devices_of(&label) {
            if kernel::size_bytes(index)? < size_bytes {
                Kernel::open()?.resize(index, &label, size_bytes)?;
                eprintln!("/dev/nbd{index} has grown to {size_bytes} bytes");
            }
        }
        Ok(())
    };
    thread::spawn(move || go_on(resize()));
}

/// Returns the service's device once that is so large, or `None` if this machine has none.
pub fn await_size(name: &str, size_bytes: u64) -> Result<Option<String>> {
    let began = Instant::now();
    while let Some(index) = kernel::devices_of(&label(name)).pop() {
        if kernel::size_bytes(index)? >= size_bytes {
            return Ok(Some(format!("/dev/nbd{index}")));
        }
        ensure!(
            began.elapsed() < PATIENCE,
            "the volume has grown, but /dev/nbd{index} has not; see `journalctl -u {}`, or move the service",
            label(name)
        );
        thread::sleep(Duration::from_millis(20));
    }
    Ok(None)
}
