//! What passes between a node and its *driver*: the daemon or the simulator, which owns the
//! sockets, the disk and the clock.

mod config;
mod event;
mod notice;
mod share;

pub use self::config::{Config, Identity};
pub use self::event::*;
pub use self::notice::{LinkLoss, Notice};
pub use self::share::Share;
