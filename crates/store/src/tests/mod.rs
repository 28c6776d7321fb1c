//! The store by itself, on a disk in memory.

mod bursts;
mod conversion;
mod damage;
mod disk;
mod faults;
mod fetches;
mod floods;
mod format_7;
mod formats;
mod model;
mod no_room;
mod older;
mod older_bytes;
mod owner;
mod pace;
mod parking;
mod peak;
mod read_errors;
mod rig;
mod space;
mod sparse;
mod starts;
mod stock;
mod strangers;
mod stretches;
mod sweeping;
