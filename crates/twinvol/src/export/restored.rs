//! Compares a snapshot with what a chain of backups would restore, by reading the chain as QEMU does.

use std::fs::File;
use std::io;
use std::ops::Range;

use anyhow::Result;
use rustix::fs::{SeekFrom, seek};
use rustix::io::Errno;
use twinvol_admin::report::snapshots::SnapshotReport;
use twinvol_mirror::CopyId;
use twinvol_store::BLOCK_BYTES;

use super::qcow2::Format;
use super::tables::{Place, Tables, read_padded};

/// Takes an offset and the data there, or `None` for a block that cannot be read.
pub(super) type Visit<'a> = dyn FnMut(u64, Option<&[u8]>) -> io::Result<()> + 'a;
/// Visits all of a snapshot but its holes, in order.
pub(super) type ReadSnapshot<'a> = &'a mut dyn FnMut(CopyId, &mut Visit) -> Result<()>;

const MOST_BYTES_AT_ONCE: u64 = 1 << 20;

/// The worst part decides for the whole.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Likeness {
    Equal,
    /// All that can be read is equal. The rest is compressed, or in a file that is not at hand.
    EqualSoFar,
    Different,
}

pub(super) struct Comparison {
    /// Of the blocks that the snapshot gave.
    pub(super) likeness: Likeness,
    /// Some could not be read, and the chain may have anything in their place.
    pub(super) has_unreadable: bool,
}

pub(super) struct Layer {
    file: File,
    /// If it is a qcow2 image.
    tables: Option<Tables>,
    size_bytes: u64,
}

/// The files that are at hand, newest first.
pub(super) struct Restored {
    pub(super) layers: Vec<Layer>,
    pub(super) lacks_base: bool,
}

impl Layer {
    pub(super) fn new(file: File, format: Format) -> io::Result<Layer> {
        let tables = (format == Format::Qcow2).then(|| Tables::of(&file)).transpose()?;
        let size_bytes = tables.as_ref().map_or(file.metadata()?.len(), |it| it.size_bytes);
        Ok(Layer { file, tables, size_bytes })
    }

    /// Where that byte is, and the end of the run that is placed like it.
    fn find(&mut self, offset: u64) -> io::Result<(Place, u64)> {
        if offset >= self.size_bytes {
            return Ok((Place::Zeros, u64::MAX));
        }
        let (place, end) = match &mut self.tables {
            Some(tables) => tables.find(&self.file, offset)?,
            None => match seek(&self.file, SeekFrom::Data(offset)) {
                Err(Errno::NXIO) => (Place::Zeros, u64::MAX),
                Ok(data) if data > offset => (Place::Zeros, data),
                _ => (Place::At(offset), offset + MOST_BYTES_AT_ONCE),
            },
        };
        Ok((place, end.min(self.size_bytes)))
    }
}

impl Restored {
    pub(super) fn compare(
        mut self,
        snapshot: &SnapshotReport,
        read: ReadSnapshot,
    ) -> Result<Comparison> {
        if self.layers.first().is_some_and(|it| it.size_bytes != snapshot.size_bytes) {
            return Ok(Comparison { likeness: Likeness::Different, has_unreadable: false });
        }
        let (mut likeness, mut compared, mut has_unreadable) = (Likeness::Equal, 0, false);
        read(snapshot.copy_id()?, &mut |offset, data| {
            let end = offset + data.map_or(BLOCK_BYTES, <[u8]>::len) as u64;
            self.compare_range(compared..offset, None, &mut likeness)?;
            compared = end;
            has_unreadable |= data.is_none();
            data.map_or(Ok(()), |_| self.compare_range(offset..end, data, &mut likeness))
        })?;
        self.compare_range(compared..snapshot.size_bytes, None, &mut likeness)?;
        Ok(Comparison { likeness, has_unreadable })
    }

    pub(super) fn is_blank(&mut self) -> io::Result<bool> {
        let mut likeness = Likeness::Equal;
        self.compare_range(0..u64::MAX, None, &mut likeness)?;
        Ok(likeness == Likeness::Equal)
    }

    /// With that data, or else with zeros.
    fn compare_range(
        &mut self,
        range: Range<u64>,
        data: Option<&[u8]>,
        likeness: &mut Likeness,
    ) -> io::Result<()> {
        let is_blank = |bytes: &[u8]| bytes.iter().all(|&it| it == 0);
        let narrow = |bytes| usize::try_from(bytes).expect("a run or a buffer bounds it");
        let mut from = range.start;
        while from < range.end && *likeness != Likeness::Different {
            let (mut found, mut end) = (None, range.end);
            for layer in &mut self.layers {
                let (place, its_end) = layer.find(from)?;
                end = end.min(its_end);
                if place != Place::Below {
                    found = Some((place, &layer.file));
                    break;
                }
            }
            let wanted = data.map(|it| &it[narrow(from - range.start)..][..narrow(end - from)]);
            let is_equal = match found {
                None if self.lacks_base => None,
                Some((Place::Compressed, _)) => None,
                Some((Place::At(at), file)) => {
                    let mut bytes = vec![0; narrow(end - from)];
                    read_padded(file, &mut bytes, at)?;
                    Some(wanted.map_or_else(|| is_blank(&bytes), |it| it == bytes))
                }
                None | Some((Place::Zeros | Place::Below, _)) => Some(wanted.is_none_or(is_blank)),
            };
            *likeness = (*likeness).max(match is_equal {
                Some(true) => Likeness::Equal,
                None => Likeness::EqualSoFar,
                Some(false) => Likeness::Different,
            });
            from = end;
        }
        Ok(())
    }
}
