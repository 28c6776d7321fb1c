//! The way of a record: into a `commit` in the ring, from there into a `checkpoint`, and back
//! into memory by `recovery`.

pub(crate) mod checkpoint;
pub(crate) mod commit;
pub(crate) mod recovery;
