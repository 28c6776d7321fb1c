//! Measures the free space for the store, off the event loop, since a file system may hang.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::time::Duration;
use std::{io, thread};

use mio::Waker;
use twinvol_mirror::Event;

use crate::directory::settings::Reserve;

const INTERVAL: Duration = Duration::from_secs(1);

/// Each disk has its own, so that one that hangs cannot hold up the readings of its successor.
pub(super) struct Gauge {
    readings: Receiver<Event>,
    requests: Sender<()>,
}

impl Gauge {
    /// It takes the first reading itself, so it is not for the event loop.
    pub(super) fn start(data: PathBuf, reserve: Reserve, waker: Arc<Waker>) -> io::Result<Gauge> {
        let ((sender, readings), (requests, requested)) = (mpsc::channel(), mpsc::channel());
        sender.send(measure(&data, reserve)?).expect("the receiver is here");
        thread::Builder::new().name("space".into()).spawn(move || {
            while requested.recv_timeout(INTERVAL) != Err(RecvTimeoutError::Disconnected) {
                // If this fails, so does the disk, and the node finds that out for itself.
                let Ok(reading) = measure(&data, reserve) else { continue };
                if sender.send(reading).is_err() {
                    return;
                }
                let _ = waker.wake();
            }
        })?;
        Ok(Gauge { readings, requests })
    }

    /// Asks for a reading now.
    pub(super) fn refresh(&self) {
        let _ = self.requests.send(());
    }

    /// The newest, if there is one that has not been taken.
    pub(super) fn reading(&self) -> Option<Event> {
        self.readings.try_iter().last()
    }
}

fn measure(data: &Path, reserve: Reserve) -> io::Result<Event> {
    let found = rustix::fs::statvfs(data)?;
    Ok(Event::Space {
        available_bytes: found.f_bavail.saturating_mul(found.f_frsize),
        reserve_bytes: reserve.bytes_of(found.f_blocks.saturating_mul(found.f_frsize)),
    })
}
