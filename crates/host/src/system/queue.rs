//! A bounded channel that the event loop may send to. `mpsc::sync_channel` can spin on a receiver
//! without ever yielding, which a real-time thread must not do: see [`lifeline`](super::lifeline).

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

pub struct Producer<T> {
    sender: mpsc::Sender<T>,
    room: Arc<AtomicUsize>,
}

pub struct Consumer<T> {
    receiver: mpsc::Receiver<T>,
    room: Arc<AtomicUsize>,
}

/// The queue is full, or its consumer has gone.
#[derive(Debug)]
pub struct Refused;

pub fn bounded<T>(capacity: usize) -> (Producer<T>, Consumer<T>) {
    let ((sender, receiver), room) = (mpsc::channel(), Arc::new(AtomicUsize::new(capacity)));
    (Producer { sender, room: room.clone() }, Consumer { receiver, room })
}

impl<T> Producer<T> {
    pub fn try_send(&self, value: T) -> Result<(), Refused> {
        let take_one = |room: usize| room.checked_sub(1);
        self.room
            .fetch_update(Ordering::Relaxed, Ordering::Relaxed, take_one)
            .map_err(|_| Refused)?;
        self.sender.send(value).map_err(|_| Refused)
    }
}

impl<T> Clone for Producer<T> {
    fn clone(&self) -> Self {
        Producer { sender: self.sender.clone(), room: self.room.clone() }
    }
}

impl<T> Consumer<T> {
    pub fn recv_timeout(&self, timeout: Duration) -> Result<T, RecvTimeoutError> {
        self.receiver
            .recv_timeout(timeout)
            .inspect(|_| _ = self.room.fetch_add(1, Ordering::Relaxed))
    }
}

/// It waits for each, and ends once the producers have gone.
impl<T> Iterator for Consumer<T> {
    type Item = T;

    fn next(&mut self) -> Option<T> {
        self.recv_timeout(Duration::MAX).ok()
    }
}
