//! The store's files during a start. The proof of a clean stop goes just before the first change to them,
//! so a start that is refused until then leaves it for the next.

use std::ops::Range;

use anyhow::Result;
use twinvol_host::directory::Directory;
use twinvol_host::disk::Files;
use twinvol_store::disk::{Disk, DiskError, File, Op, Outcome};

pub(super) struct StoppedStore<'a> {
    files: &'a mut Files,
    /// `None` once the proof is durably gone.
    proof_in: Option<&'a Directory>,
}

impl<'a> StoppedStore<'a> {
    pub(super) fn new(files: &'a mut Files, directory: &'a Directory) -> Self {
        StoppedStore { files, proof_in: Some(directory) }
    }

    pub(super) fn forget_stop(&mut self) -> Result<()> {
        self.proof_in.map(Directory::forget_stop).transpose()?;
        self.proof_in = None;
        Ok(())
    }
}

impl Disk for StoppedStore<'_> {
    fn length(&mut self, file: File) -> Result<u64, DiskError> {
        self.files.length(file)
    }

    fn run(&mut self, op: Op) -> Outcome {
        if !matches!(op, Op::Read { .. } | Op::Sync { .. }) {
            self.forget_stop().map_err(|error| DiskError::Io(format!("{error:#}")))?;
        }
        self.files.run(op)
    }

    fn holes(&mut self, file: File) -> Vec<Range<u64>> {
        self.files.holes(file)
    }
}
