//! A qcow2 image: a full backup, or the changes that lie over an older one. It is laid out in one pass,
//! so that it can go to a pipe:
//!
//! ```text
//! | header | data ... | its L2 table | ... | reference counts | their table | L1 | an empty bitmap |
//! ```
//!
//! Only the header depends on what follows, and on no more than its length.
//!
//! QEMU reads zeros beyond a file's end, and zeros in a table mean "as in the older backup". But it
//! refuses a file whose directory of bitmaps is zeros. So that comes last, and none that is cut short opens.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use twinvol_mirror::CopyId;
use twinvol_store::BLOCK_BYTES;

const MAGIC: [u8; 4] = *b"QFI\xfb";
pub(super) const MAX_BACKING_NAME_BYTES: usize = 1023;
const BACKING_FORMAT: u32 = 0xe279_2aca;
/// An extension of our own, which QEMU passes over.
const SNAPSHOT: u32 = u32::from_be_bytes(*b"twin");
const FEATURE_NAMES: u32 = 0x6803_f857;
const BITMAPS: u32 = 0x2385_2875;
const BITMAP_NAME: [u8; 8] = *b"complete";
/// Its name if zeros stand in for unreadable blocks. A stream's header has gone before that is known.
const GAPS_NAME: [u8; 8] = *b"has-gaps";
const BITMAP_ENTRY_BYTES: u64 = 32;
/// After these come the extensions, the end of those, and the backing file's name.
const FIXED_BYTES: usize = 104;
const HAS_BITMAPS: u64 = 1;
pub(super) const HAS_SUBCLUSTERS: u64 = 1 << 4;
/// In an entry: nothing else refers to its cluster.
const COPIED: u64 = 1 << 63;
pub(super) const READS_AS_ZEROS: u64 = 1;
/// QEMU bounds the L1 table. So a larger volume needs clusters of several blocks, with *subclusters*.
const MOST_BYTES_IN_SMALL_CLUSTERS: u64 = 7 << 40;

/// Some bytes of the file, with their offset.
pub(super) type Piece = (u64, Vec<u8>);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Format {
    Raw,
    Qcow2,
}

/// What a header says of the image's place in a chain.
pub(super) struct Label {
    /// The older backup, as QEMU is to find it. A full one has none.
    pub(super) backing: Vec<u8>,
    pub(super) format: Format,
    /// The one that this is the backup of.
    pub(super) snapshot: Option<CopyId>,
    /// The one that the older backup is of, and its size. 0.2.0 did not record them.
    pub(super) since: Option<(CopyId, u64)>,
}

/// Of any qcow2 image, whoever has written or rewritten it.
pub(super) struct Header {
    pub(super) label: Label,
    /// A shorter file lacks something that the header points to.
    pub(super) least_file_bytes: u64,
    directory_end: u64,
    /// QEMU writes the header anew, with fields or extensions of its own, whenever it opens the file to write.
    pub(super) is_as_exported: bool,
}

impl Label {
    pub(super) fn full(snapshot: Option<CopyId>) -> Label {
        Label { backing: Vec::new(), format: Format::Raw, snapshot, since: None }
    }
}

impl Format {
    pub(super) fn by_name(file: &Path) -> Option<Format> {
        match file.extension()?.to_str()? {
            "qcow2" => Some(Format::Qcow2),
            "img" | "raw" => Some(Format::Raw),
            _ => None,
        }
    }

    pub(super) fn name(self) -> &'static str {
        ["raw", "qcow2"][self as usize]
    }
}

pub(super) fn word(bytes: &[u8], at: usize) -> Option<u32> {
    Some(u32::from_be_bytes(*bytes.get(at..)?.first_chunk()?))
}

pub(super) fn long(bytes: &[u8], at: usize) -> Option<u64> {
    Some(u64::from_be_bytes(*bytes.get(at..)?.first_chunk()?))
}

fn find_extension(header: &[u8], kind: u32) -> Option<&[u8]> {
    let mut at = if word(header, 4)? < 3 { 72 } else { word(header, 100)? as usize };
    loop {
        let length = word(header, at + 4)? as usize;
        if word(header, at).filter(|&it| it != 0)? == kind {
            return header.get(at + 8..)?.get(..length);
        }
        at += 8 + length.next_multiple_of(8);
    }
}

fn extension(kind: u32, data: &[u8]) -> Vec<u8> {
    let length: u32 = small(data.len() as u64);
    let mut bytes = [&kind.to_be_bytes(), &length.to_be_bytes(), data].concat();
    bytes.resize(bytes.len().next_multiple_of(8), 0);
    bytes
}

impl Header {
    pub(super) fn read(header: &[u8]) -> Option<Header> {
        header.starts_with(&MAGIC).then_some(())?;
        let [format, ours, bitmaps] = [BACKING_FORMAT, SNAPSHOT, BITMAPS]
            .map(|kind| find_extension(header, kind).unwrap_or_default());
        let id = |at| word(ours, at + 4).filter(|_| word(ours, at) == Some(1)).map(CopyId);
        let name = header.get(usize::try_from(long(header, 8)?).ok()?..)?;
        let label = Label {
            backing: name.get(..word(header, 16)? as usize)?.into(),
            format: if format == b"raw" { Format::Raw } else { Format::Qcow2 },
            snapshot: id(0),
            since: id(8).zip(ours.last_chunk().copied().map(u64::from_be_bytes)),
        };
        let l1_end = long(header, 40)?.saturating_add(u64::from(word(header, 36)?) * 8);
        let directory = long(bitmaps, 16).zip(long(bitmaps, 8));
        let directory_end = directory.map_or(0, |(at, length)| at.saturating_add(length));
        let is_as_exported = word(header, 100) == Some(small(FIXED_BYTES as u64))
            && find_extension(header, FEATURE_NAMES).is_none()
            && !bitmaps.is_empty();
        let least_file_bytes = l1_end.max(directory_end);
        Some(Header { label, least_file_bytes, directory_end, is_as_exported })
    }

    /// Whether zeros stand in for unreadable blocks in the whole file that has this header.
    pub(super) fn has_gaps(&self, file: &File) -> io::Result<bool> {
        let mut name = [0; GAPS_NAME.len()];
        file.read_exact_at(&mut name, self.directory_end.saturating_sub(GAPS_NAME.len() as u64))?;
        Ok(name == GAPS_NAME)
    }
}

pub(super) struct Layout {
    size_bytes: u64,
    cluster_bytes: u64,
    /// Of the file so far.
    length: u64,
    /// Where each L2 table is, by its index.
    l1: Vec<(u64, u64)>,
    /// The one that is being filled.
    l2: Option<(u64, Vec<u64>)>,
}

/// Where the parts after the last L2 table begin, and where they end.
struct Tail {
    counts: u64,
    count_table: u64,
    l1: u64,
    bitmap_table: u64,
    bitmap_directory: u64,
    end: u64,
}

fn bytes_of(entries: impl IntoIterator<Item = u64>) -> Vec<u8> {
    entries.into_iter().flat_map(u64::to_be_bytes).collect()
}

fn small<T: TryFrom<u64>>(number: u64) -> T {
    T::try_from(number).ok().expect("the volume's size bounds it")
}

impl Layout {
    pub(super) fn new(size_bytes: u64) -> Layout {
        let blocks = if size_bytes > MOST_BYTES_IN_SMALL_CLUSTERS { 4 } else { 1 };
        let cluster_bytes = blocks * BLOCK_BYTES as u64;
        Layout { size_bytes, cluster_bytes, length: cluster_bytes, l1: Vec::new(), l2: None }
    }

    fn has_subclusters(&self) -> bool {
        self.cluster_bytes > BLOCK_BYTES as u64
    }

    /// Of the volume, for each L2 table.
    fn span(&self) -> u64 {
        self.cluster_bytes * self.cluster_bytes / if self.has_subclusters() { 16 } else { 8 }
    }

    /// Takes the next block that has changed. Returns a table that is finished, and where its data goes.
    pub(super) fn place(&mut self, offset: u64, is_zero: bool) -> (Option<Piece>, u64) {
        let (index, has_subclusters) = (offset / self.span(), self.has_subclusters());
        let cluster: usize = small(offset % self.span() / self.cluster_bytes);
        let is_elsewhere = self.l2.as_ref().is_some_and(|it| it.0 != index);
        let finished = if is_elsewhere { self.end_table() } else { None };
        let (_, table) =
            self.l2.get_or_insert_with(|| (index, vec![0; small(self.cluster_bytes / 8)]));
        let (entry, within) =
            (cluster << usize::from(has_subclusters), offset % self.cluster_bytes);
        if has_subclusters {
            // A bit for each 512 bytes that hold data, and above those one for each that are zeros.
            table[entry + 1] |= 0xff << (within / 512 + 32 * u64::from(is_zero));
        } else if is_zero {
            table[entry] = READS_AS_ZEROS;
        }
        if !is_zero && table[entry] == 0 {
            table[entry] = self.length | COPIED;
            self.length += self.cluster_bytes;
        }
        (finished, (table[entry] & !COPIED) + within)
    }

    pub(super) fn end_table(&mut self) -> Option<Piece> {
        let ((index, table), at) = (self.l2.take()?, self.length);
        self.l1.push((index, at));
        self.length += self.cluster_bytes;
        Some((at, bytes_of(table)))
    }

    fn tail(&self) -> Tail {
        assert!(self.l2.is_none(), "the last table has been ended");
        let whole = |bytes: u64| bytes.next_multiple_of(self.cluster_bytes);
        let (counts, l1_bytes) = (self.length, whole(self.size_bytes.div_ceil(self.span()) * 8));
        let mut end = counts + l1_bytes;
        // The counts count their own clusters too.
        loop {
            let count_table = counts + whole(end / self.cluster_bytes * 2);
            let l1 = count_table + whole((count_table - counts) / self.cluster_bytes * 8);
            let (bitmap_table, bitmap_directory) =
                (l1 + l1_bytes, l1 + l1_bytes + self.cluster_bytes);
            if std::mem::replace(&mut end, bitmap_directory + self.cluster_bytes) == end {
                return Tail { counts, count_table, l1, bitmap_table, bitmap_directory, end };
            }
        }
    }

    pub(super) fn file_bytes(&self) -> u64 {
        self.tail().bitmap_directory + BITMAP_ENTRY_BYTES
    }

    /// All that follows the last table, in order.
    pub(super) fn rest(&self, has_gaps: bool) -> impl Iterator<Item = Piece> {
        let Tail { counts, count_table, l1, bitmap_table, bitmap_directory, end } = self.tail();
        let cluster = self.cluster_bytes;
        let places = (counts..count_table).step_by(small(cluster));
        let ones = places.clone().map(move |at| {
            let left = end / cluster - (at - counts) / 2;
            (at, 1u16.to_be_bytes().repeat(small(left.min(cluster / 2))))
        });
        let entries =
            self.l1.iter().map(move |(index, at)| (l1 + index * 8, bytes_of([at | COPIED])));
        // One entry in its table, no flags, of dirty blocks, a bit for each GiB, and the name's length.
        let fields = [0, 0, 0, 1, 0, 0, 0, 0, 1, 30, 0, 8, 0, 0, 0, 0];
        let name = if has_gaps { GAPS_NAME } else { BITMAP_NAME };
        let bitmap = [&bitmap_table.to_be_bytes()[..], &fields, &name].concat();
        ones.chain([(count_table, bytes_of(places))])
            .chain(entries)
            .chain([(bitmap_directory, bitmap)])
    }

    pub(super) fn header(
        &self,
        Label { backing: name, format, snapshot, since }: &Label,
    ) -> Vec<u8> {
        let Tail { count_table, l1, bitmap_directory, .. } = self.tail();
        let id = |it: Option<CopyId>| it.map_or(0, |it| 1 << 32 | u64::from(it.0));
        let (since, since_bytes) = since.unzip();
        // The guard of 0.2.0 reads the older backup's name at a fixed place, which is just after these ids.
        let ids = bytes_of([id(*snapshot), id(since)]);
        let ours = [ids, name.clone(), bytes_of([since_bytes.unwrap_or(0)])];
        let extensions = [
            if name.is_empty() {
                Vec::new()
            } else {
                extension(BACKING_FORMAT, format.name().as_bytes())
            },
            extension(SNAPSHOT, &ours.concat()),
            extension(BITMAPS, &bytes_of([1 << 32, BITMAP_ENTRY_BYTES, bitmap_directory])),
            extension(0, &[]),
        ]
        .concat();
        let name_offset = if name.is_empty() { 0 } else { FIXED_BYTES + extensions.len() };
        let short = |number: u64| small::<u32>(number).to_be_bytes();
        [
            &MAGIC[..],
            &short(3),
            &(name_offset as u64).to_be_bytes(),
            &short(name.len() as u64),
            &self.cluster_bytes.ilog2().to_be_bytes(),
            &self.size_bytes.to_be_bytes(),
            // No encryption.
            &[0; 4],
            &short(self.size_bytes.div_ceil(self.span())),
            &l1.to_be_bytes(),
            &count_table.to_be_bytes(),
            &short((l1 - count_table) / self.cluster_bytes),
            // No snapshots of QEMU's own.
            &[0; 12],
            &(HAS_SUBCLUSTERS * u64::from(self.has_subclusters())).to_be_bytes(),
            &[0; 8],
            &HAS_BITMAPS.to_be_bytes(),
            // A count has 2^4 bits.
            &short(4),
            &short(FIXED_BYTES as u64),
            &extensions,
            name,
        ]
        .concat()
    }
}
