//! The paged store by itself, on a disk in memory.

mod damage;
mod disk;
mod faults;
mod formats;
mod model;
mod owner;
mod parking;
mod rig;
mod space;
mod sweeping;
