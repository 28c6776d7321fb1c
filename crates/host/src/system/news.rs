//! How the threads of a commit and of its save wake the event loop. Each turn of a quiet node finds
//! the caches cold, so the loop may ask to sleep through news that is of no use by itself.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use mio::Waker;

static SKIPS_NEXT: AtomicBool = AtomicBool::new(false);

/// For the event loop, which takes this back before it next looks for their news.
pub fn sleep_through_next(skips: bool) {
    SKIPS_NEXT.store(skips, SeqCst);
}

pub fn announce(waker: &Waker) -> io::Result<()> {
    if SKIPS_NEXT.swap(false, SeqCst) { Ok(()) } else { waker.wake() }
}
