//! Gives each running sync of the log or its twin, durable writes included, a descriptor of its own.
//!
//! Linux reports a page that it could not write once to each *open* of the file. If two syncs
//! shared one, either might take the error, and the other succeed over a lost commit. Direct I/O
//! does not rule that out: some file systems accept it, and use their cache all the same.

use twinvol_store::disk::{File, LOG_WRITERS, Op, OpId, Outcome};

use super::buffer::Pool;
use super::job::Job;

/// The store syncs each other file only once at a time.
#[derive(Default)]
pub(super) struct Syncs([Writers; File::LOGS.len()]);

#[derive(Default)]
struct Writers {
    /// By descriptor. It is free again only once the store is told the outcome.
    running: [Option<OpId>; LOG_WRITERS],
    /// Those that may have an error to report. Better now than on a healthy disk next week.
    suspect: [bool; LOG_WRITERS],
}

impl Syncs {
    pub(super) fn job(&mut self, id: OpId, op: Op, pool: &Pool) -> Job {
        let log = match op {
            Op::Sync { file } | Op::WriteDurably { file, .. } => {
                File::LOGS.iter().position(|&it| it == file)
            }
            _ => None,
        };
        let mut job = Job::with_hashes(op, pool);
        job.log_writer = log.map_or(0, |it| self.0[it].take(id));
        job
    }

    pub(super) fn finished(&mut self, id: OpId, outcome: &Outcome) {
        self.0.iter_mut().for_each(|it| it.finished(id, outcome));
    }
}

impl Writers {
    fn take(&mut self, id: OpId) -> usize {
        let free = (0..LOG_WRITERS).filter(|&it| self.running[it].is_none());
        let chosen = free.min_by_key(|&it| !self.suspect[it]).expect("the store runs no more");
        self.running[chosen] = Some(id);
        chosen
    }

    fn finished(&mut self, id: OpId, outcome: &Outcome) {
        let Some(used) = self.running.iter().position(|&sync| sync == Some(id)) else { return };
        if outcome.is_err() && !self.suspect[used] {
            self.suspect = [true; LOG_WRITERS];
        }
        (self.running[used], self.suspect[used]) = (None, false);
    }
}
