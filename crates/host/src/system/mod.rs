//! What twinvol needs of Linux. Nothing here knows about mirroring.

pub mod apart;
pub mod clock;
pub mod control_groups;
pub mod cores;
pub mod lifeline;
pub mod memory;
pub mod net;
pub mod on_call;
pub mod priority;
pub mod process;
pub mod queue;
pub mod service;
pub mod tcp_table;
pub mod unforked;
pub mod vigil;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

pub fn raise_open_file_limit() {
    let limit = getrlimit(Resource::Nofile);
    // If it stays low, clients beyond it wait, and the listener says why.
    let _ = setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit });
}
