pub mod disk;
pub const BLOCK_BYTES: usize = 4096;
