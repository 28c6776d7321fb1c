//! A stopped node's store, opened directly, so that `large` and `switch` can give it a synthetic map.

use std::fs;
use std::os::unix::fs::FileExt;

use anyhow::{Context, Result};
use bytes::Bytes;
use twinvol_rig::Node;
use twinvol_store::Tuning;
use twinvol_store::disk::{Disk, DiskError, File, Op, Outcome};
use twinvol_store::synthetic::{self, Shape};

/// In the order of [`File::ALL`].
pub(crate) struct StoreFiles(Vec<fs::File>);

impl StoreFiles {
    pub(crate) fn of(node: &Node) -> Result<StoreFiles> {
        let open = |file: File| {
            let path = node.settings.dir.join("data").join(file.name());
            let opened = fs::File::options().read(true).write(true).open(&path);
            opened.with_context(|| format!("cannot open {}", path.display()))
        };
        File::ALL.into_iter().map(open).collect::<Result<_>>().map(StoreFiles)
    }

    pub(crate) fn fill(mut self, shape: Shape) -> Result<()> {
        synthetic::fill(&mut self, shape, &Tuning::default())?;
        self.forget_pages()
    }

    /// Direct writes would have to evict them one by one.
    pub(crate) fn forget_pages(&self) -> Result<()> {
        let forget = |file| rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed);
        Ok(self.0.iter().try_for_each(forget)?)
    }

    pub(crate) fn checkpoint_bytes(&self) -> Result<u64> {
        self.0[1..].iter().map(|file| Ok(file.metadata()?.len())).sum()
    }

    pub(crate) fn try_run(&self, op: Op) -> std::io::Result<Bytes> {
        match op {
            Op::Read { file, offset, bytes } => {
                let mut data = vec![0; bytes];
                self.0[file as usize].read_exact_at(&mut data, offset)?;
                return Ok(data.into());
            }
            Op::Write { file, offset, parts } => {
                self.0[file as usize].write_all_at(&parts.concat(), offset)?
            }
            Op::WriteDurably { file, offset, parts } => {
                self.try_run(Op::Write { file, offset, parts })?;
                self.try_run(Op::Sync { file })?;
            }
            Op::Sync { file } => self.0[file as usize].sync_data()?,
            Op::Refill { .. } => {}
            Op::Punch { .. } => return Err(std::io::ErrorKind::StorageFull.into()),
            Op::Reserve { file, offset, bytes } => {
                let flags = rustix::fs::FallocateFlags::empty();
                rustix::fs::fallocate(&self.0[file as usize], flags, offset, bytes)?
            }
        }
        Ok(Bytes::new())
    }
}

impl Disk for StoreFiles {
    fn length(&mut self, file: File) -> Result<u64, DiskError> {
        let metadata = self.0[file as usize].metadata();
        metadata.map(|found| found.len()).map_err(|error| DiskError::Io(error.to_string()))
    }

    fn run(&mut self, op: Op) -> Outcome {
        self.try_run(op).map_err(|error| DiskError::Io(error.to_string()))
    }
}
