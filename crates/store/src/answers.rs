//! The small values with which a running store answers its owner.

/// Numbers a commit, since the store was opened. Work that must wait for the disk keeps one, and
/// goes on once [`Store::durable`](crate::Store::durable) has reached it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Ticket(pub(crate) u64);

impl Ticket {
    pub fn number(self) -> u64 {
        self.0
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct ReadId(pub(crate) u64);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct DepositId(pub(crate) u64);

/// Whether more may be written now.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Room {
    Yes,
    /// Ask again after the next disk operation completes.
    Later,
    /// The disk is full.
    No,
}

/// Since the store was opened.
#[derive(Clone, Copy, Debug)]
pub struct Totals {
    pub syncs: u64,
    pub written_bytes: u64,
    pub dumps: u64,
}

/// How fetched blocks go to the disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Way {
    Deposit,
    Log,
    /// The sweep is too far behind.
    Later,
}
