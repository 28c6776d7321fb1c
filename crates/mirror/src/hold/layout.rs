//! Recognising what only one host may use at a time: a file system, a partition table, LVM, LUKS or a member of a RAID.
//!
//! Each test asks for a structure, not just a magic number. The weakest, for an MBR, passes one block
//! of random bytes in 2^44, and only the volume's first block is put to it.

use twinvol_store::disk::Disk;
use twinvol_store::{BLOCK_BYTES, Contents, offset_of, read_now};

use crate::change::{Body, Span};

/// The blocks that [`recognise`] looks at.
pub(crate) const TELLING_BLOCKS: [u32; 3] = [0, 1, 16];

const SECTOR_BYTES: usize = 512;

/// The rest of a block that it writes only in part is not known yet.
pub(super) fn may_make_layout(span: &Span) -> bool {
    let Body::Data(data) = &span.body else { return false };
    TELLING_BLOCKS.into_iter().filter(|it| span.blocks().contains(it)).any(|block| {
        let at = offset_of(block).checked_sub(span.offset).and_then(|it| usize::try_from(it).ok());
        at.and_then(|at| data[at..].first_chunk()).is_none_or(|it| recognise(block, it).is_some())
    })
}

fn has(data: &[u8], at: usize, bytes: &[u8]) -> bool {
    data[at..].starts_with(bytes)
}

fn le32(data: &[u8], at: usize) -> u32 {
    u32::from_le_bytes(*data[at..].first_chunk().expect("it is inside the block"))
}

fn is_ext(superblock: &[u8]) -> bool {
    let [inodes, log_block_size, blocks_per_group, revision] =
        [0, 24, 32, 76].map(|at| le32(superblock, at));
    has(superblock, 56, &[0x53, 0xef])
        && inodes > 0
        && log_block_size <= 6
        && blocks_per_group > 0
        && revision <= 1
}

fn is_xfs(data: &[u8]) -> bool {
    let (block_size, its_log) = (le32(data, 4).swap_bytes(), data[120]);
    has(data, 0, b"XFSB") && (9..=16).contains(&its_log) && block_size == 1 << its_log
}

fn is_mbr(data: &[u8]) -> bool {
    let entries = data[446..510].as_chunks::<16>().0;
    let is_used = |entry: &[u8; 16]| entry[4] != 0 && le32(entry, 8) > 0 && le32(entry, 12) > 0;
    entries.iter().any(is_used)
        && entries.iter().all(|entry| entry[0] & 0x7f == 0 && (is_used(entry) || entry[4] == 0))
}

/// What a volume holds, if it has `data` in this block.
pub(crate) fn recognise(block: u32, data: &[u8; BLOCK_BYTES]) -> Option<&'static str> {
    // Its metadata 1.1 and 1.2 name the sector that they are in. The others lie at the end, behind a file system.
    let sector = u64::from(block) * (BLOCK_BYTES / SECTOR_BYTES) as u64;
    if has(data, 0, &[0xfc, 0x4e, 0x2b, 0xa9, 1, 0, 0, 0]) && has(data, 144, &sector.to_le_bytes())
    {
        return Some("a member of an md RAID");
    }
    if block == 1 {
        let magics =
            [0xc685_73f6_4e1a_45ca_8265_f57f_48ba_6d81, 0xc685_73f6_66ce_90a9_d96a_60cf_803d_f7ef];
        let is_bcache = magics.into_iter().any(|it: u128| has(data, 24, &it.to_be_bytes()));
        return is_bcache.then_some("a bcachefs file system or a bcache device");
    }
    if block != 0 {
        let is_btrfs = has(data, 64, b"_BHRfS_M")
            && u64::from(le32(data, 48)) == twinvol_store::offset_of(block);
        return is_btrfs.then_some("a Btrfs file system");
    }
    let is_boot_sector = has(data, 510, &[0x55, 0xaa]);
    let is_fat = [(54, b"FAT12   "), (54, b"FAT16   "), (82, b"FAT32   "), (3, b"EXFAT   ")];
    let mut sectors = data.as_chunks::<SECTOR_BYTES>().0.iter().take(4);
    let tests = [
        (is_ext(&data[1024..]), "an ext2, ext3 or ext4 file system"),
        (is_xfs(data), "an XFS file system"),
        (le32(data, 1024) == 0xf2f5_2010 && le32(data, 1040) == 12, "an F2FS file system"),
        (is_boot_sector && has(data, 3, b"NTFS    "), "an NTFS file system"),
        (
            is_boot_sector && is_fat.iter().any(|(at, name)| has(data, *at, *name)),
            "a FAT file system",
        ),
        (
            has(data, SECTOR_BYTES, b"EFI PART\0\0\x01\0") || (is_boot_sector && is_mbr(data)),
            "a partition table",
        ),
        (
            sectors.any(|sector| has(sector, 0, b"LABELONE") && has(sector, 24, b"LVM2 001")),
            "an LVM volume",
        ),
        (has(data, 0, b"LUKS\xba\xbe\0") && matches!(data[7], 1 | 2), "a LUKS volume"),
    ];
    tests.into_iter().find_map(|(passes, name)| passes.then_some(name))
}

/// What any version in a store holds, since each may become the volume. The memo may be a new machine's,
/// and a partition table is never written again.
pub(crate) fn find_in_store(disk: &mut dyn Disk, contents: &Contents) -> Option<&'static str> {
    let versions = [contents.volume()].into_iter().chain(contents.versions());
    let mut seen = std::collections::BTreeSet::new();
    let mut telling = versions.flat_map(|version| TELLING_BLOCKS.map(|block| (version, block)));
    telling.find_map(|(version, block)| {
        let mut entries = contents.load_now(disk, block..block + 1).slots(version);
        entries.retain(|(_, entry)| !seen.contains(&(block, entry.checksum)));
        let read = read_now(disk, entries).0.pop()?;
        let data = read.data?;
        seen.insert((block, read.entry.checksum));
        recognise(block, data.first_chunk()?)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Real ones are made, by the real tools, in the daemon's tests.
    #[test]
    fn random_data_is_nothing_even_with_the_short_magic_numbers_in_place() {
        let (mut rng, mut data) = (fastrand::Rng::with_seed(1), [0; BLOCK_BYTES]);
        assert_eq!(recognise(0, &data), None);
        for _ in 0..200_000 {
            rng.fill(&mut data);
            data[..4].copy_from_slice(b"XFSB");
            data[510..512].copy_from_slice(&[0x55, 0xaa]);
            data[1024..1028].copy_from_slice(&0xf2f5_2010_u32.to_le_bytes());
            data[1080..1082].copy_from_slice(&[0x53, 0xef]);
            assert_eq!(TELLING_BLOCKS.map(|block| recognise(block, &data)), [None; 3]);
        }
    }
}
