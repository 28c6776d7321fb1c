//! What the start of an image says about all of it.

use bytes::Bytes;
use twinvol_admin::report::partitions::{self, Scheme, Table};
use twinvol_store::BLOCK_BYTES;

const UNPACK: &str = "unpack it into the command, as in";
const CONVERT: &str = "make a raw image of it first, with";

/// Why it is no raw image, and what to do.
pub(super) fn packaging(head: &[u8]) -> Option<String> {
    let convert = "qemu-img convert -O raw FILE RAW";
    let kinds: [(usize, &[u8], _, _, _); 13] = [
        (0, b"QFI\xfb", "a qcow2 image", CONVERT, convert),
        (0, b"KDMV", "a VMDK image", CONVERT, convert),
        (0, b"vhdxfile", "a VHDX image", CONVERT, convert),
        (0, b"conectix", "a VHD image", CONVERT, convert),
        (64, b"\x7f\x10\xda\xbe", "a VDI image", CONVERT, convert),
        (0, b"\x1f\x8b\x08", "compressed with gzip", UNPACK, "zcat FILE"),
        (0, b"\xfd7zXZ\0", "compressed with xz", UNPACK, "xzcat FILE"),
        (0, b"\x28\xb5\x2f\xfd", "compressed with zstd", UNPACK, "zstdcat FILE"),
        (0, b"\x50\x2a\x4d\x18", "compressed with zstd", UNPACK, "zstdcat FILE"),
        (0, b"\x04\x22\x4d\x18", "compressed with lz4", UNPACK, "lz4cat FILE"),
        (4, b"1AY&SY", "compressed with bzip2", UNPACK, "bzcat FILE"),
        (0, b"PK\x03\x04", "a zip archive", UNPACK, "unzip -p FILE"),
        (257, b"ustar", "a tar archive", UNPACK, "tar -xOf FILE"),
    ];
    let (_, _, kind, remedy, command) = kinds.into_iter().find(|it| has(head, it.0, it.1))?;
    let pipe = if remedy == UNPACK { " | twinvol import DIR - --yes" } else { "" };
    Some(format!("{kind}, and no raw image; {remedy} `{command}{pipe}`"))
}

/// A file system or a partition table.
pub(super) struct Layout {
    pub(super) name: &'static str,
    /// A whole image has at least so many.
    pub(super) bytes: u64,
    /// It tells this one from any other.
    pub(super) id: Vec<u8>,
}

fn has(head: &[u8], at: usize, magic: &[u8]) -> bool {
    head.get(at..).is_some_and(|it| it.starts_with(magic))
}

impl Layout {
    /// A tool that makes a partition table may leave an old file system's signature beside it.
    pub(super) fn of(head: &[u8]) -> Option<Layout> {
        Layout::of_table(head)
            .into_iter()
            .chain(Layout::of_file_system(head))
            .max_by_key(|it| it.bytes)
    }

    fn of_table(head: &[u8]) -> Option<Layout> {
        let mut block =
            |it| head.chunks_exact(BLOCK_BYTES).nth(it as usize).map(Bytes::copy_from_slice);
        let Table { scheme, partitions } = partitions::read(u64::MAX, &mut block).ok()??;
        let start = partitions.iter().map(|it| it.bytes.start).min()?;
        let has_file_system_at = |at| {
            usize::try_from(at)
                .ok()
                .and_then(|at| Layout::of_file_system(head.get(at..)?))
                .is_some()
        };
        // An MBR does not say that its sectors have 4 KiB. But a first partition begins at 1 MiB, as a rule.
        let has_large_sectors = scheme == Scheme::Mbr
            && !has_file_system_at(start)
            && (8 * start == 1 << 20 || has_file_system_at(8 * start));
        let end = partitions.iter().map(|it| it.bytes.end).max()?;
        let id = if has(head, 512, b"EFI PART") { 568..584 } else { 440..444 };
        let bytes = if has_large_sectors { 8 * end } else { end };
        Some(Layout { name: "partition table", bytes, id: head.get(id)?.to_vec() })
    }

    fn of_file_system(head: &[u8]) -> Option<Layout> {
        let number =
            |bytes: &mut dyn Iterator<Item = &u8>| bytes.fold(0, |n, &it| n << 8 | u64::from(it));
        let big = |at, length| Some(number(&mut head.get(at..at + length)?.iter()));
        let little = |at, length| Some(number(&mut head.get(at..at + length)?.iter().rev()));
        let (name, bytes, id) = if has(head, 1080, b"\x53\xef") && little(1048, 4)? <= 6 {
            let high = if little(1120, 4)? & 0x80 == 0 { 0 } else { little(1360, 4)? };
            let blocks = high << 32 | little(1028, 4)?;
            ("ext4 file system", blocks.saturating_mul(1024 << little(1048, 4)?), 1128..1144)
        } else if has(head, 0, b"XFSB") {
            ("XFS file system", big(8, 8)?.saturating_mul(big(4, 4)?), 32..48)
        } else if has(head, 0x10040, b"_BHRfS_M") {
            ("Btrfs file system", little(0x100d1, 8)?, 0x10020..0x10030)
        } else {
            return None;
        };
        Some(Layout { name, bytes, id: head.get(id)?.to_vec() })
    }
}
