//! Telling the two nodes apart in a way that both agree on.
//!
//! A `[T; 2]` that holds something for each node is in this order, and is indexed by [`Seat`].

use std::ops::{Index, IndexMut};

use serde::{Deserialize, Serialize};

/// The nodes in the order of their names. The first leads meetings and numbers writes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Seat {
    First,
    Second,
}

impl Seat {
    pub(crate) fn other(self) -> Seat {
        match self {
            Seat::First => Seat::Second,
            Seat::Second => Seat::First,
        }
    }

    /// Seats `ours` here and `theirs` opposite.
    pub(crate) fn pair<T>(self, ours: T, theirs: T) -> [T; 2] {
        match self {
            Seat::First => [ours, theirs],
            Seat::Second => [theirs, ours],
        }
    }
}

impl<T> Index<Seat> for [T; 2] {
    type Output = T;

    fn index(&self, seat: Seat) -> &T {
        &self[seat as usize]
    }
}

impl<T> IndexMut<Seat> for [T; 2] {
    fn index_mut(&mut self, seat: Seat) -> &mut T {
        &mut self[seat as usize]
    }
}
