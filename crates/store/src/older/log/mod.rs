//! The way of a record: into a `commit` in the ring, from there into a `checkpoint`, and back
//! into memory by `recovery`. `hand_out` lets a commit take a second way, beside the disk.

pub(crate) mod checkpoint;
pub(crate) mod commit;
mod hand_out;
pub(crate) mod recovery;
