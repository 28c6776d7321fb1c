//! Aligned memory for direct I/O, reused so that it is neither faulted in nor zeroed each time.

use std::sync::{Arc, Mutex, MutexGuard};

use twinvol_store::{BLOCK_BYTES, HASH_BYTES, hashes};

/// Shelf `n` holds buffers of `BLOCK_BYTES << n`, up to 4 MiB. Larger ones are rare.
const SHELVES: usize = 11;
const MAX_SHELVED_BYTES: usize = 32 << 20;

#[derive(Clone, Default)]
pub(super) struct Pool(Arc<Mutex<Shelves>>);

#[derive(Default)]
struct Shelves {
    shelves: [Shelf; SHELVES],
    bytes: usize,
}

#[derive(Default)]
struct Shelf {
    free: Vec<Vec<u8>>,
    /// The fewest that were free at any time since the last shrink.
    unneeded: usize,
}

impl Pool {
    /// The contents are whatever its last user left.
    pub(super) fn take(&self, length: usize) -> Buffer {
        let blocks = length.div_ceil(BLOCK_BYTES);
        let index = blocks.next_power_of_two().ilog2() as usize;
        let blocks = if index < SHELVES { 1 << index } else { blocks };
        let reused = self.lock().take(index);
        let memory =
            reused.unwrap_or_else(|| vec![0; blocks * (BLOCK_BYTES + HASH_BYTES) + BLOCK_BYTES]);
        let start = memory.as_ptr().addr().wrapping_neg() % BLOCK_BYTES;
        Buffer { memory, start, length, index, pool: self.clone() }
    }

    /// Returns whether it has freed any.
    pub(super) fn shrink(&self) -> bool {
        let Shelves { shelves, bytes } = &mut *self.lock();
        let before = *bytes;
        for shelf in shelves {
            *bytes -= shelf.free.drain(..shelf.unneeded).map(|memory| memory.len()).sum::<usize>();
            shelf.unneeded = shelf.free.len();
        }
        *bytes < before
    }

    fn lock(&self) -> MutexGuard<'_, Shelves> {
        self.0.lock().expect("nothing panics while it holds the pool")
    }
}

impl Shelves {
    fn take(&mut self, index: usize) -> Option<Vec<u8>> {
        let shelf = self.shelves.get_mut(index)?;
        let memory = shelf.free.pop()?;
        shelf.unneeded = shelf.unneeded.min(shelf.free.len());
        self.bytes -= memory.len();
        Some(memory)
    }
}

/// Its bytes stay where they are when it is moved.
pub(super) struct Buffer {
    memory: Vec<u8>,
    start: usize,
    length: usize,
    index: usize,
    pool: Pool,
}

impl Buffer {
    pub(super) fn append_hashes(&mut self) {
        let (blocks, room) = self.memory[self.start..].split_at_mut(self.length);
        for (place, hash) in room.as_chunks_mut().0.iter_mut().zip(hashes(blocks)) {
            *place = hash;
            self.length += HASH_BYTES;
        }
    }
}

impl AsRef<[u8]> for Buffer {
    fn as_ref(&self) -> &[u8] {
        &self.memory[self.start..][..self.length]
    }
}

impl AsMut<[u8]> for Buffer {
    fn as_mut(&mut self) -> &mut [u8] {
        &mut self.memory[self.start..][..self.length]
    }
}

impl Drop for Buffer {
    fn drop(&mut self) {
        let mut pool = self.pool.lock();
        if self.index < SHELVES && pool.bytes + self.memory.len() <= MAX_SHELVED_BYTES {
            pool.bytes += self.memory.len();
            pool.shelves[self.index].free.push(std::mem::take(&mut self.memory));
        }
    }
}
