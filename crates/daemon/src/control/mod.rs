//! Answers the [control protocol](twinvol_admin::control), from threads of its own: `server` on the
//! node's socket, and `admin` for operators elsewhere.

pub(crate) mod admin;
mod caller;
mod events;
mod export;
mod import;
mod open;
mod places;
pub(crate) mod server;
mod service;
pub(crate) mod settings;
mod tills;
mod verify;
pub(crate) mod warrant;
