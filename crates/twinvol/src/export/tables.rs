//! Finding the volume's blocks in one qcow2 file, whoever has written or rewritten it.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;

use super::qcow2::{HAS_SUBCLUSTERS, READS_AS_ZEROS, long, word};

const OFFSET: u64 = 0x00ff_ffff_ffff_fe00;
const COMPRESSED: u64 = 1 << 62;
const SUBCLUSTERS: u64 = 32;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Place {
    /// In the older backup.
    Below,
    Zeros,
    At(u64),
    Compressed,
}

pub(super) struct Tables {
    pub(super) size_bytes: u64,
    cluster_bytes: u64,
    has_subclusters: bool,
    l1_offset: u64,
    /// The one that was read last, with its index. It is empty if the file has none there.
    l2: Option<(u64, Vec<u8>)>,
}

impl Tables {
    pub(super) fn of(file: &File) -> io::Result<Tables> {
        let mut header = [0; 80];
        file.read_exact_at(&mut header, 0)?;
        let bits = word(&header, 20).filter(|it| (9..=21).contains(it));
        let [size_bytes, l1_offset, features] =
            [24, 40, 72].map(|at| long(&header, at).unwrap_or(0));
        Ok(Tables {
            size_bytes,
            cluster_bytes: 1 << bits.ok_or(ErrorKind::InvalidData)?,
            has_subclusters: word(&header, 4) >= Some(3) && features & HAS_SUBCLUSTERS != 0,
            l1_offset,
            l2: None,
        })
    }

    fn load(&mut self, file: &File, index: u64) -> io::Result<&[u8]> {
        if self.l2.as_ref().is_none_or(|it| it.0 != index) {
            let mut entry = [0; 8];
            read_padded(file, &mut entry, self.l1_offset.saturating_add(index * 8))?;
            let at = u64::from_be_bytes(entry) & OFFSET;
            let mut table = vec![0; if at == 0 { 0 } else { narrow(self.cluster_bytes) }];
            read_padded(file, &mut table, at)?;
            self.l2 = Some((index, table));
        }
        Ok(self.l2.as_ref().map_or(&[], |it| &it.1))
    }

    /// Where that byte is, and the end of the run that is placed like it.
    pub(super) fn find(&mut self, file: &File, offset: u64) -> io::Result<(Place, u64)> {
        let (cluster, has_subclusters) = (self.cluster_bytes, self.has_subclusters);
        let (entry_bytes, unit) =
            if has_subclusters { (16, cluster / SUBCLUSTERS) } else { (8, cluster) };
        let span = cluster / entry_bytes * cluster;
        let (table, at) =
            (self.load(file, offset / span)?, narrow(offset % span / cluster * entry_bytes));
        let Some(entry) = long(table, at) else {
            return Ok((Place::Below, (offset + 1).next_multiple_of(span)));
        };
        let (has_data, is_zero) = if has_subclusters {
            let bits = long(table, at + 8).unwrap_or(0) >> (offset % cluster / unit);
            (bits & 1 != 0, bits >> SUBCLUSTERS & 1 != 0)
        } else {
            (entry & OFFSET != 0, entry & READS_AS_ZEROS != 0)
        };
        let place = match () {
            () if entry & COMPRESSED != 0 => Place::Compressed,
            () if is_zero => Place::Zeros,
            () if has_data => Place::At((entry & OFFSET) + offset % cluster),
            () => Place::Below,
        };
        Ok((place, (offset + 1).next_multiple_of(unit)))
    }
}

/// QEMU reads zeros beyond a file's end.
pub(super) fn read_padded(file: &File, mut bytes: &mut [u8], mut at: u64) -> io::Result<()> {
    while !bytes.is_empty() {
        match file.read_at(bytes, at) {
            Ok(0) => break,
            Ok(count) => (bytes, at) = (&mut bytes[count..], at + count as u64),
            Err(error) if error.kind() == ErrorKind::Interrupted => {}
            Err(error) => return Err(error),
        }
    }
    bytes.fill(0);
    Ok(())
}

fn narrow(bytes: u64) -> usize {
    usize::try_from(bytes).expect("a cluster bounds it")
}
