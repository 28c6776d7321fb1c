//! One request, and what became of it.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use twinvol_rig::nbd;

use crate::{BLOCK_BYTES, SECTORS_PER_BLOCK, Tag};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Kind {
    Read,
    /// A read whose data is not looked at, so that only the server's speed counts.
    UncheckedRead,
    Write(Tag),
    Trim,
    WriteZeroes,
}

impl Kind {
    /// What it leaves in its range, unless it is a read.
    pub fn leaves(self) -> Option<Tag> {
        match self {
            Kind::Read | Kind::UncheckedRead => None,
            Kind::Write(tag) => Some(tag),
            Kind::Trim | Kind::WriteZeroes => Some(Tag::ZEROS),
        }
    }
}

/// A request for whole sectors.
#[derive(Clone, Copy, Debug)]
pub struct Job {
    pub kind: Kind,
    pub offset: u64,
    pub bytes: u32,
}

impl Job {
    pub fn of_blocks(kind: Kind, first: u64, count: usize) -> Job {
        let bytes = u32::try_from(count * BLOCK_BYTES).expect("a request is under 4 GiB");
        Job { kind, offset: first * BLOCK_BYTES as u64, bytes }
    }

    pub fn first_block(&self) -> u64 {
        self.offset / BLOCK_BYTES as u64
    }

    fn blocks(&self) -> impl Iterator<Item = u64> + use<> {
        let is_aligned = (self.offset | u64::from(self.bytes)).is_multiple_of(BLOCK_BYTES as u64);
        assert!(is_aligned, "{self:?} is not of whole blocks");
        (self.first_block()..).take(self.bytes as usize / BLOCK_BYTES)
    }

    /// Each block that it changes, and to what.
    pub fn written(&self) -> impl Iterator<Item = (u64, Tag)> + use<> {
        let tag = self.kind.leaves();
        self.blocks().map_while(move |block| Some((block, tag?)))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Outcome {
    Acknowledged,
    /// The server replied with this NBD error.
    Refused(u32),
    /// The connection ended before a reply.
    Lost,
    /// The client closed the connection, and did not wait for a reply.
    Abandoned,
    TimedOut,
}

impl Outcome {
    /// Of the requests that were in flight when their connection failed.
    pub fn after(error: &nbd::Error) -> Outcome {
        if matches!(error, nbd::Error::TimedOut) { Outcome::TimedOut } else { Outcome::Lost }
    }

    /// Fails unless it was acknowledged.
    pub fn ok(self) -> nbd::Result<()> {
        match self {
            Outcome::Acknowledged => Ok(()),
            Outcome::Refused(errno) => Err(nbd::Error::Failed(errno)),
            Outcome::TimedOut => Err(nbd::Error::TimedOut),
            Outcome::Lost | Outcome::Abandoned => {
                Err(nbd::Error::Connection(std::io::ErrorKind::UnexpectedEof.into()))
            }
        }
    }
}

/// A job that has ended. Its times are those of [`now`](crate::now).
pub struct Exchange<Note> {
    pub job: Job,
    /// Whatever its sender wanted to know again.
    pub note: Note,
    pub sent: Duration,
    pub ended: Duration,
    pub outcome: Outcome,
    /// What each sector held, for an acknowledged [`Kind::Read`].
    pub sectors: Vec<Tag>,
}

impl<Note> Exchange<Note> {
    /// What each block held, for an acknowledged [`Kind::Read`].
    pub fn found(&self) -> impl Iterator<Item = (u64, Tag)> {
        self.job.blocks().zip(self.sectors.chunks(SECTORS_PER_BLOCK as usize).map(Tag::of_block))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_block_with_sectors_of_two_writes_is_garbage() {
        let mut sectors = vec![Tag(1); 16];
        sectors[15] = Tag(2);
        let (job, outcome) = (Job::of_blocks(Kind::Read, 7, 2), Outcome::Acknowledged);
        let (sent, ended) = Default::default();
        let read = Exchange { job, note: (), sent, ended, outcome, sectors };
        assert_eq!(Vec::from_iter(read.found()), [(7, Tag(1)), (8, Tag::GARBAGE)]);
    }
}
