//! Runs two real [`Node`](twinvol_mirror::Node)s on a seeded disk, link and clock.
//!
//! A [`World`] plays the driver's part and can inflict any fault. An oracle watches everything that
//! clients send and get back, and reports each [`failure`]. Five things drive a world:
//!
//! - a scripted [`Pair`], for tests that read as incidents;
//! - a random [`schedule`], in which each seed picks its own workload and faults;
//! - a [`story`], which is a failing schedule that has been shrunk to a few lines of text;
//! - a bounded [`search`], which tries each fault at every step of a meeting;
//! - a depot, in which the [`service`] decides which node has a client.
//!
//! `TWINVOL_SIM_SHIFT=N` plays every incident with other seeds.
//!
//! The same seed always gives the same run. Set `TWINVOL_SIM_TRACE` to see it, or set it to `io` to
//! see messages and disk operations too. With `TWINVOL_SIM_AUDIT`, a loss is noticed at once.

#[macro_use]
pub mod failure;

mod content;
mod coverage;
mod disk;
mod extras;
mod memo_disk;
mod oracle;
mod pair;
pub mod runner;
pub mod schedule;
pub mod search;
pub mod service;
mod settle;
pub mod story;
mod world;

use std::fmt;
use std::ops::{Index, IndexMut};

pub use content::{CELLS, Layout, WriteId};
pub use coverage::Coverage;
pub use extras::Extra;
pub use pair::Pair;
pub use world::{Backup, CLIENTS, Outcome, Setup, TWIN, World};

/// One of the two nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Side {
    A,
    B,
}

impl Side {
    pub const BOTH: [Side; 2] = [Side::A, Side::B];

    pub fn peer(self) -> Side {
        [Side::B, Side::A][self]
    }

    /// The node's name, as operators give it.
    pub fn name(self) -> &'static str {
        ["a", "b"][self]
    }

    fn named(name: &str) -> Side {
        Side::BOTH.into_iter().find(|side| side.name() == name).expect("a node's name")
    }

    fn any(rng: &mut fastrand::Rng) -> Side {
        Side::BOTH[rng.usize(..2)]
    }
}

impl fmt::Display for Side {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Debug::fmt(self, f)
    }
}

impl<T> Index<Side> for [T; 2] {
    type Output = T;

    fn index(&self, side: Side) -> &T {
        &self[side as usize]
    }
}

impl<T> IndexMut<Side> for [T; 2] {
    fn index_mut(&mut self, side: Side) -> &mut T {
        &mut self[side as usize]
    }
}

/// The daemon's. With the C library's, a seventh of a run goes on allocating.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;
