//! Neighbouring bytes of an image, gathered into one write.

use twinvol_store::BLOCK_BYTES;

const RUN_BYTES: usize = 4 << 20;

pub(super) struct Run {
    pub(super) offset: u64,
    /// It never grows, so the bytes after the padding stay aligned for a direct write.
    buffer: Vec<u8>,
    padding: usize,
}

impl Run {
    pub(super) fn new() -> Run {
        let mut buffer = Vec::<u8>::with_capacity(RUN_BYTES + BLOCK_BYTES);
        let padding = buffer.as_ptr().align_offset(BLOCK_BYTES);
        buffer.resize(padding, 0);
        Run { offset: 0, buffer, padding }
    }

    pub(super) fn bytes(&self) -> &[u8] {
        &self.buffer[self.padding..]
    }

    pub(super) fn is_aligned(&self) -> bool {
        (self.offset | self.bytes().len() as u64).is_multiple_of(BLOCK_BYTES as u64)
    }

    pub(super) fn restart(&mut self, offset: u64) {
        self.offset = offset;
        self.buffer.truncate(self.padding);
    }

    /// Returns how many of these bytes it has taken.
    pub(super) fn take(&mut self, offset: u64, data: &[u8]) -> usize {
        let length = self.bytes().len();
        let room = if offset == self.offset + length as u64 { RUN_BYTES - length } else { 0 };
        self.buffer.extend_from_slice(&data[..data.len().min(room)]);
        data.len().min(room)
    }
}
