//! The way of a change: into a `commit` in the log, laid out as `layout` says, and from there into a
//! `checkpoint`, which is made of the pieces in `dump`.

pub(crate) mod checkpoint;
pub(crate) mod commit;
pub(crate) mod dump;
mod flood;
pub(crate) mod layout;
