//! A database's traffic: what its pages and its commit log ask of the volume, and when.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use twinvol_load::{BLOCK_BYTES, Job, Kind, Tag};

use super::record::Due;

/// Of the writes that fall due between checkpoints. The rest are pages.
pub(super) const COMMIT_SHARE: f64 = 0.1;
/// Reads come on top of the writes: this many for each, between checkpoints.
const READ_SHARE: f64 = 0.25;
const CHECKPOINT_EVERY_SECONDS: u64 = 8;
const CHECKPOINT_SECONDS: Range<u64> = 1..3;

/// Each place has room for the largest page.
pub(super) const PLACE_BLOCKS: usize = 16;
/// 2 GiB, so that most writes soon replace a page, and the store ages within a run.
pub(super) const PAGE_PLACES: u64 = 1 << 15;
/// The log is a ring of 16 MiB, at the end of the volume.
pub(super) const LOG_PLACES: u64 = 256;
const LOG_BYTES: u64 = LOG_PLACES * (PLACE_BLOCKS * BLOCK_BYTES) as u64;
const COMMIT_BYTES: Range<u64> = 100..1100;
const LONGEST_LOG_WRITE_BYTES: u64 = 1 << 20;

/// What falls due on the pages' connections, in multiples of the load's rate.
#[derive(Clone, Copy)]
pub(super) struct Mix {
    writes: f64,
}

impl Mix {
    /// A checkpoint's pages double the writes.
    pub(super) fn after(elapsed: Duration) -> Mix {
        let is_checkpoint =
            CHECKPOINT_SECONDS.contains(&(elapsed.as_secs() % CHECKPOINT_EVERY_SECONDS));
        Mix { writes: if is_checkpoint { 2.0 } else { 1.0 } - COMMIT_SHARE }
    }

    /// Draws whether a request is a checkpoint's. That writes each page once, however busy it is.
    pub(super) fn draws_checkpoint(self) -> bool {
        fastrand::f64() * self.requests() < self.writes + COMMIT_SHARE - 1.0
    }

    pub(super) fn requests(self) -> f64 {
        self.writes + READ_SHARE
    }
}

/// The pages that one connection has written, and so the only ones that it can check.
#[derive(Default)]
pub(super) struct Pages {
    /// A tree, because a hash table would pause the connection whenever it grew.
    written: BTreeMap<u64, Tag>,
}

impl Pages {
    /// A read of a place that was never written goes to the next that was, since holes cost nothing.
    pub(super) fn draw(&self, due: Duration, block: u64, mix: Mix) -> (Job, Due) {
        let blocks = match fastrand::u8(..100) {
            ..60 => 1,
            60..86 => 2,
            86..98 => 4,
            _ => PLACE_BLOCKS,
        };
        let is_read = fastrand::f64() * mix.requests() < READ_SHARE;
        match is_read.then(|| self.written.range(block..).next()).flatten() {
            Some((&block, _)) => {
                let tags = (block..).take(blocks).map_while(|block| self.written.get(&block));
                let tags = Vec::from_iter(tags.copied());
                (Job::of_blocks(Kind::Read, block, tags.len()), Due::Read(due, tags))
            }
            None => (Job::of_blocks(Kind::Write(Tag::fresh()), block, blocks), Due::Request(due)),
        }
    }

    pub(super) fn note_sent(&mut self, job: &Job) {
        self.written.extend(job.written());
    }
}

/// Commits are appended, and each write begins with the block in which the last one ended.
pub(super) struct Log {
    first_block: u64,
    /// The bytes of the ring that have been appended and not yet sent.
    unsent: Range<u64>,
}

impl Log {
    pub(super) fn at(place: u64) -> Log {
        Log { first_block: place * PLACE_BLOCKS as u64, unsent: 0..0 }
    }

    /// Whether the next write can take another commit.
    pub(super) fn has_room(&self) -> bool {
        self.unsent.end + COMMIT_BYTES.end
            <= LOG_BYTES.min(self.unsent.start + LONGEST_LOG_WRITE_BYTES)
    }

    pub(super) fn append_commit(&mut self) {
        self.unsent.end += fastrand::u64(COMMIT_BYTES);
    }

    pub(super) fn next_write(&mut self) -> Job {
        let Range { start, end } = self.unsent;
        self.unsent = end..end;
        if !self.has_room() {
            self.unsent = 0..0;
        }
        let blocks = start / BLOCK_BYTES as u64..end.div_ceil(BLOCK_BYTES as u64);
        Job::of_blocks(Kind::Write(Tag::fresh()), self.first_block + blocks.start, blocks.count())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::load::{Spec, check};
    use crate::yardsticks::Server;

    fn nbdkit(arguments: &str) -> Server {
        let line: Vec<&str> = ["nbdkit"].into_iter().chain(arguments.split(' ')).collect();
        Server::start(&line, "/".as_ref()).unwrap()
    }

    #[test]
    fn the_commit_log_rewrites_its_tail_and_stays_in_its_ring() {
        let mut log = Log::at(1);
        let ring = log.first_block..log.first_block + LOG_BYTES / BLOCK_BYTES as u64;
        let (mut tail, mut rewrites, mut laps) = (ring.start, 0, 0);
        for _ in 0..40_000 {
            assert!(log.has_room());
            log.append_commit();
            let blocks: Vec<u64> = log.next_write().written().map(|(block, _)| block).collect();
            assert!(blocks.iter().all(|block| ring.contains(block)), "{blocks:?}");
            rewrites += u32::from(blocks[0] == tail);
            laps += u32::from(blocks[0] < tail);
            tail = blocks[blocks.len() - 1];
        }
        assert!(rewrites > 39_900 && laps == 1, "{rewrites} rewrites and {laps} laps");
    }

    #[test]
    fn a_checkpoint_doubles_the_writes_for_two_seconds_in_eight() {
        let writes = |second| Mix::after(Duration::from_secs(second)).writes + COMMIT_SHARE;
        assert_eq!([0, 1, 2, 3, 8, 9].map(writes), [1.0, 2.0, 2.0, 1.0, 1.0, 2.0]);
    }

    #[test]
    fn a_databases_pages_and_log_read_back_right() {
        let server = nbdkit("memory 1G");
        let spec = Spec::database(10_000).at_most(5000).remembered();
        let record = spec.run_to_end(&server.endpoint).unwrap();
        assert_eq!(record.commits.count(), 1000);
        assert_eq!(record.count() + record.reads.count(), 4000);
        assert!(record.reads.count() > 0);
        assert_eq!(
            check("it", &server.endpoint, record.contents()).unwrap(),
            record.contents().len()
        );
    }

    #[test]
    fn a_databases_reads_find_out_a_server_that_drops_writes() {
        let server = nbdkit("null 1G");
        let outcome = Spec::database(10_000).at_most(5000).run_to_end(&server.endpoint);
        let error = outcome.map(drop).unwrap_err();
        assert!(format!("{error:#}").contains("WRONG DATA"), "{error:#}");
    }
}
