//! A qcow2 backup: where each block goes, in a file or a stream.

use std::io;

use twinvol_admin::report::Range;
use twinvol_store::BLOCK_BYTES;

use super::qcow2::{Label, Layout};

/// Takes bytes of the file, with their offset.
pub(super) type Write<'a> = &'a mut dyn FnMut(u64, &[u8]) -> io::Result<()>;

pub(super) struct Overlay {
    label: Label,
    layout: Layout,
    /// A stream's header comes first, from a pass without the data. That is the header once it is sent.
    rehearsal: Option<Layout>,
    sent_header: Option<Vec<u8>>,
}

fn blocks_of(Range { offset, length }: Range) -> impl Iterator<Item = u64> {
    (offset..offset + length).step_by(BLOCK_BYTES)
}

impl Overlay {
    pub(super) fn new(label: Label, size_bytes: u64, is_stream: bool) -> Overlay {
        let rehearsal = is_stream.then(|| Layout::new(size_bytes));
        Overlay { label, layout: Layout::new(size_bytes), rehearsal, sent_header: None }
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
        write(0, self.sent_header.insert(layout.header(&self.label)))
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
    pub(super) fn finish(mut self, has_gaps: bool, write: Write) -> io::Result<u64> {
        self.send_header(write)?;
        let (table, header) = (self.layout.end_table(), self.layout.header(&self.label));
        match self.sent_header {
            Some(sent) if sent == header => {}
            Some(_) => return Err(io::Error::other("the changes were not as announced")),
            None => write(0, &header)?,
        }
        table
            .into_iter()
            .chain(self.layout.rest(has_gaps))
            .try_for_each(|(at, it)| write(at, &it))?;
        Ok(self.layout.file_bytes())
    }
}
