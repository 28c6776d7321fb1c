//! The way of a change: into a `commit` in the log, laid out as `layout` says, and from there into a
//! `checkpoint`, which is made of the pieces in `dump`. Until then, its records are also among the `echoes`.

pub(crate) mod checkpoint;
pub(crate) mod commit;
pub(crate) mod dump;
pub(crate) mod echoes;
mod flood;
pub(crate) mod layout;
