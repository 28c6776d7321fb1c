//! Checks twinvol's promises from the outside, through NBD and the command line alone.
//!
//! The drill runs in rounds. In each, `load` writes and reads on both nodes while a scenario
//! applies faults, and everything goes into a [`record::Round`]. [`check`] is a pure function of
//! that record, so a saved round can be checked again. `PROMISES.md` lists what is checked.
//!
//! | Module | What it is for |
//! |---|---|
//! | [`campaign`] | Draws scenarios, plays each as a round, and keeps what fails. Start here |
//! | `scenario` | What befalls the pair in a round, told with the faults and commands of `stage` |
//! | `depot`, [`disk`] | The pair under test, and its disks, which can lose power |
//! | `load`, `booth` | The clients. They write to the [`area`], or beside it |
//! | `recorder`, [`record`] | All that was sent and seen |
//! | [`check`], [`promise`] | The rules for that record, and the score |
//! | [`remote`] | Only the load and the check, for nodes on other machines |
//! | [`converted`] | A drill of its own, for a store that an older release wrote |

pub mod area;
mod booth;
pub mod campaign;
pub mod check;
pub mod converted;
mod depot;
pub mod disk;
mod load;
pub mod promise;
pub mod record;
mod recorder;
pub mod remote;
mod scenario;
mod stage;
