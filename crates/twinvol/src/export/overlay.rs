//! An incremental backup: which file it lies over, and where each changed block goes.

use std::fs::File;
use std::io::{self, Read};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use twinvol_admin::report::Range;
use twinvol_admin::report::snapshots::SnapshotReport;
use twinvol_store::BLOCK_BYTES;

use super::qcow2::{Backing, Layout, MAGIC, MAX_BACKING_NAME_BYTES};
use crate::args;

/// Takes bytes of the file, with their offset.
pub(super) type Write<'a> = &'a mut dyn FnMut(u64, &[u8]) -> io::Result<()>;

pub(super) struct Overlay {
    backing: Backing,
    layout: Layout,
    /// A stream's header comes first, from a pass without the data. That is the header once it is sent.
    rehearsal: Option<Layout>,
    sent_header: Option<Vec<u8>>,
}

fn blocks_of(Range { offset, length }: Range) -> impl Iterator<Item = u64> {
    (offset..offset + length).step_by(BLOCK_BYTES)
}

/// It is always named, or QEMU would take every block that has not changed for zeros.
fn backing(args: &args::Export, since: &str, since_bytes: u64) -> Result<Backing> {
    let beside = |name: &Path| args.file.with_file_name(".").join(name);
    let identity = |path: &Path| path.metadata().ok().map(|it| (it.dev(), it.ino()));
    let is_itself = |name: &Path| match identity(&beside(name)) {
        None => args.file.file_name() == Some(name.as_os_str()),
        found => found == identity(&args.file),
    };
    let likely = [".qcow2", ".img", ".raw", ""].map(|it| PathBuf::from(format!("{since}{it}")));
    let found = likely.iter().find(|it| beside(it).is_file());
    let name = args.backing.as_ref().or(found).unwrap_or(&likely[0]);
    ensure!(
        !is_itself(name),
        "the changes need the backup of {since}, so they cannot take its place; choose another name"
    );
    ensure!(
        (1..=MAX_BACKING_NAME_BYTES).contains(&name.as_os_str().len()),
        "the path after --backing must have 1 to {MAX_BACKING_NAME_BYTES} bytes; use a relative one"
    );
    let is_named_so = name.extension().is_some_and(|it| it == "qcow2");
    let is_qcow2 = match beside(name).metadata().ok().filter(|it| it.is_file()) {
        // A raw image may well begin with those bytes.
        Some(found) => has_magic(&beside(name)) && (is_named_so || found.len() != since_bytes),
        None => {
            eprintln!(
                "It lies over {}. If the backup of {since} has another name: qemu-img rebase -u -b \
                 OLDER -F raw|qcow2 FILE",
                name.display()
            );
            is_named_so
        }
    };
    let format = if is_qcow2 { "qcow2" } else { "raw" };
    Ok(Backing { name: name.as_os_str().as_bytes().into(), format })
}

fn has_magic(path: &Path) -> bool {
    let mut first = [0; MAGIC.len()];
    File::open(path).and_then(|mut it| it.read_exact(&mut first)).is_ok() && first == MAGIC
}

impl Overlay {
    pub(super) fn new(
        args: &args::Export,
        since: &SnapshotReport,
        size_bytes: u64,
        is_stream: bool,
    ) -> Result<Overlay> {
        Ok(Overlay {
            backing: backing(args, &since.name, since.size_bytes)?,
            layout: Layout::new(size_bytes),
            rehearsal: is_stream.then(|| Layout::new(size_bytes)),
            sent_header: None,
        })
    }

    /// All changes are foreseen, if any is, before the first is put.
    pub(super) fn foresee(&mut self, range: Range, is_zero: bool) {
        if let Some(layout) = &mut self.rehearsal {
            blocks_of(range).for_each(|offset| _ = layout.place(offset, is_zero));
        }
    }

    fn send_header(&mut self, write: Write) -> io::Result<()> {
        let Some(mut layout) = self.rehearsal.take() else { return Ok(()) };
        layout.end_table();
        write(0, self.sent_header.insert(layout.header(&self.backing)))
    }

    /// Whole blocks, in order. Without data they have become zeros.
    pub(super) fn put(
        &mut self,
        range: Range,
        data: Option<&[u8]>,
        write: Write,
    ) -> io::Result<()> {
        self.send_header(write)?;
        let mut blocks = data.unwrap_or_default().chunks(BLOCK_BYTES);
        for offset in blocks_of(range) {
            let (table, at) = self.layout.place(offset, data.is_none());
            table.into_iter().try_for_each(|(at, table)| write(at, &table))?;
            blocks.next().into_iter().try_for_each(|block| write(at, block))?;
        }
        Ok(())
    }

    /// Returns the file's length.
    pub(super) fn finish(mut self, write: Write) -> io::Result<u64> {
        self.send_header(write)?;
        let (table, header) = (self.layout.end_table(), self.layout.header(&self.backing));
        match self.sent_header {
            Some(sent) if sent == header => {}
            Some(_) => return Err(io::Error::other("the changes were not as announced")),
            None => write(0, &header)?,
        }
        table.into_iter().chain(self.layout.rest()).try_for_each(|(at, it)| write(at, &it))?;
        Ok(self.layout.file_bytes())
    }
}
