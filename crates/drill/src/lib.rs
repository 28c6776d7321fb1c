//! Checks twinvol's promises from the outside, through NBD and the command line alone.
//!
//! The drill runs in rounds. In each, `load` writes and reads on both nodes while a scenario
//! applies faults, and everything goes into a [`record::Round`]. [`check`] is a pure function of
//! that record, so a saved round can be checked again. `PROMISES.md` lists what is checked.

pub mod area;
pub mod campaign;
pub mod check;
pub mod content;
mod depot;
pub mod disk;
mod load;
mod logbook;
mod operator;
pub mod promise;
pub mod record;
mod recorder;
pub mod remote;
mod scenario;
mod stage;
mod tickets;
