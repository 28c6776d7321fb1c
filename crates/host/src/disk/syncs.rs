//! Gives each running sync of `blocks` a descriptor of its own.
//!
//! Linux reports a page that it could not write once to each *open* of the file. If two syncs
//! shared one, either might take the error, and the other succeed over a lost commit. Direct I/O
//! does not rule that out: some file systems accept it, and use their cache all the same.

use twinvol_store::disk::{File, Op, OpId, Outcome};

use super::buffer::Pool;
use super::job::Job;

/// The store runs two syncs of `blocks` at most: one for commits and one for a superblock.
#[derive(Default)]
pub(super) struct Syncs {
    /// By descriptor. It is free again only once the store is told the outcome.
    running: [Option<OpId>; 2],
    preferred: usize,
}

impl Syncs {
    pub(super) fn job(&mut self, id: OpId, op: Op, pool: &Pool) -> Job {
        let is_ours = matches!(op, Op::Sync { file: File::Blocks });
        let mut job = Job::new(op, pool);
        if is_ours {
            let free = self.preferred ^ usize::from(self.running[self.preferred].is_some());
            assert!(self.running[free].replace(id).is_none(), "three syncs at once");
            job.uses_spare = free == 1;
        }
        job
    }

    pub(super) fn finished(&mut self, id: OpId, outcome: &Outcome) {
        let Some(used) = self.running.iter().position(|&sync| sync == Some(id)) else { return };
        self.running[used] = None;
        // The other one has the same error to report. Better now than on a healthy disk next week.
        if outcome.is_err() {
            self.preferred = used ^ 1;
        }
    }
}
