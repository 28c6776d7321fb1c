//! A save in one call that passes the cache. A disk with FUA then needs no flush for it.

use std::fs::File;
use std::io::{self, IoSlice};
use std::os::unix::fs::FileExt;

use rustix::fs::{OFlags, fcntl_setfl};
use rustix::io::{Errno, ReadWriteFlags, pwritev2};
use twinvol_memo_file::{PAGE_BYTES, Pages};

use crate::disk::{DiskEngine, Ring};
use crate::system::vigil;

/// Writes whole pages, so that none has to be read first.
#[derive(Default)]
pub(super) struct PageWriter {
    memory: Vec<u8>,
    is_refused: bool,
    suits_ring: bool,
    ring: Option<Ring>,
}

impl PageWriter {
    pub(super) fn use_ring(&mut self, suits: bool) {
        self.suits_ring = suits;
        Ring::keep_if(suits && DiskEngine::has_rings(), &mut self.ring);
    }

    /// A page at a time, or the cache keeps them in one piece, which each sync then writes whole.
    pub(super) fn write_to_cache(&mut self, file: &File, pages: &Pages) -> io::Result<()> {
        pages
            .iter()
            .try_for_each(|(at, page)| file.write_all_at(aligned(&mut self.memory, &[page]), *at))
    }

    /// False if that cannot be done in one call.
    pub(super) fn write_durably(&mut self, file: &File, pages: &Pages) -> io::Result<bool> {
        let is_one_run = pages.windows(2).all(|it| it[0].0 + PAGE_BYTES as u64 == it[1].0);
        let Some(&(at, _)) = pages.first().filter(|_| is_one_run && !self.is_refused) else {
            return Ok(false);
        };
        self.use_ring(self.suits_ring);
        let bytes =
            aligned(&mut self.memory, &Vec::from_iter(pages.iter().map(|(_, page)| &page[..])));
        let written = fcntl_setfl(file, OFlags::DIRECT).and_then(|()| match &mut self.ring {
            // Only for the write, since a sync that hangs must not keep the next daemon out.
            Some(ring) if vigil::wants_ring() && file.try_lock().is_ok() => {
                let written = ring.write_durably(file, bytes, at);
                let errno = |error| Errno::from_io_error(&error).unwrap_or(Errno::IO);
                file.unlock().and(written).map_err(errno)
            }
            _ => pwritev2(file, &[IoSlice::new(bytes)], at, ReadWriteFlags::DSYNC),
        });
        let is_whole = written.map(|count| count == bytes.len());
        fcntl_setfl(file, OFlags::empty())?;
        self.is_refused = matches!(is_whole, Err(Errno::INVAL | Errno::OPNOTSUPP | Errno::NOSYS));
        Ok(!self.is_refused && is_whole?)
    }
}

fn aligned<'a>(memory: &'a mut Vec<u8>, pages: &[&[u8]]) -> &'a [u8] {
    memory.clear();
    memory.resize((pages.len() + 1) * PAGE_BYTES, 0);
    let start = memory.as_ptr().addr().wrapping_neg() % PAGE_BYTES;
    let aligned = &mut memory[start..][..pages.len() * PAGE_BYTES];
    for (place, page) in aligned.chunks_mut(PAGE_BYTES).zip(pages) {
        place[..page.len()].copy_from_slice(page);
    }
    aligned
}
