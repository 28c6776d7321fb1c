//! Tables that no tool would write. Those that `sfdisk` writes are in the incidents.

use gpt_disk_types::{
    BlockSize, GptHeader, GptPartitionEntry, GptPartitionEntryArray, GptPartitionType, LbaLe,
    MasterBootRecord, U32Le,
};

use super::*;

const SIZE: usize = 1 << 20;

/// Reads an image, and checks what holds for every table.
fn read_image(image: &[u8]) -> Result<Option<Table>, Damage> {
    let mut reads = 0;
    let result = read(SIZE as u64, &mut |block| {
        reads += 1;
        Some(Bytes::copy_from_slice(&image[block as usize * BLOCK_BYTES..][..BLOCK_BYTES]))
    });
    assert!(reads <= MAX_BLOCKS);
    for Partition { bytes, name, .. } in result.iter().flatten().flat_map(|t| &t.partitions) {
        assert!(bytes.start < bytes.end && bytes.end <= SIZE as u64);
        assert!(!name.contains(char::is_control));
    }
    result
}

/// A GPT with one partition and no backup, whose checksums are right whatever `edit` does.
fn gpt(sector: BlockSize, edit: impl FnOnce(&mut GptHeader, &mut GptPartitionEntry)) -> Vec<u8> {
    let (mut image, sector_bytes) = (vec![0; SIZE], sector.to_usize().unwrap());
    let mut header = GptHeader {
        my_lba: LbaLe::from_u64(1),
        partition_entry_lba: LbaLe::from_u64(2),
        number_of_partition_entries: U32Le::from_u32(128),
        ..GptHeader::default()
    };
    let mut entry = GptPartitionEntry {
        partition_type_guid: GptPartitionType::BASIC_DATA,
        starting_lba: LbaLe::from_u64(40),
        ending_lba: LbaLe::from_u64(49),
        name: "north".parse().unwrap(),
        ..GptPartitionEntry::default()
    };
    edit(&mut header, &mut entry);
    image[..512].copy_from_slice(bytemuck::bytes_of(&MasterBootRecord::protective_mbr(2048)));
    let entries = &mut image[2 * sector_bytes..];
    entries[..128].copy_from_slice(bytemuck::bytes_of(&entry));
    if let Ok(layout) = header.get_partition_entry_array_layout()
        && let Ok(entries) = GptPartitionEntryArray::new(layout, sector, entries)
    {
        header.partition_entry_array_crc32 = entries.calculate_crc32();
    }
    header.update_header_crc32();
    image[sector_bytes..][..size_of::<GptHeader>()].copy_from_slice(bytemuck::bytes_of(&header));
    image
}

fn put_record(image: &mut [u8], sector: usize, index: usize, kind: u8, start: u32, count: u32) {
    let sector = &mut image[sector * 512..][..512];
    let record = [[0; 4], [kind, 0, 0, 0], start.to_le_bytes(), count.to_le_bytes()];
    sector[446 + 16 * index..][..16].copy_from_slice(record.as_flattened());
    sector[510..].copy_from_slice(&[0x55, 0xaa]);
}

#[test]
fn a_gpt_is_found_with_either_sector_size_and_its_names_cannot_drive_a_terminal() {
    for sector in [BlockSize::BS_512, BlockSize::BS_4096] {
        let image = gpt(sector, |_, entry| entry.name = "\x1b[2Jnörth\n\u{202e}".parse().unwrap());
        let bytes = 40 * sector.to_u64()..50 * sector.to_u64();
        let expected = [Partition { number: 1, name: "?[2Jnörth??".into(), bytes }];
        assert_eq!(read_image(&image).unwrap().unwrap().partitions, expected);
    }
}

#[test]
fn a_hostile_gpt_is_refused() {
    let refusal = |edit: fn(&mut GptHeader, &mut GptPartitionEntry)| {
        read_image(&gpt(BlockSize::BS_512, edit)).unwrap_err()
    };
    use Damage::*;
    assert_eq!(refusal(|h, _| h.number_of_partition_entries.set(u32::MAX)), TooLong);
    assert_eq!(refusal(|h, _| h.size_of_partition_entry.set(4096)), TooLong);
    assert_eq!(refusal(|h, _| h.size_of_partition_entry.set(1 << 31)), OutOfRange);
    assert_eq!(refusal(|h, _| h.size_of_partition_entry.set(0)), Malformed);
    assert_eq!(refusal(|h, _| h.partition_entry_lba.0.set(u64::MAX)), OutOfRange);
    assert_eq!(refusal(|_, e| e.ending_lba.0.set(u64::MAX)), OutOfRange);
    assert_eq!(refusal(|_, e| e.ending_lba.0.set(3)), Malformed);

    let mut image = gpt(BlockSize::BS_512, |_, _| {});
    image[1024 + 40] ^= 1;
    assert_eq!(read_image(&image), Err(Checksum));
    assert_eq!(read(SIZE as u64, &mut |_| None), Err(Unreadable));
}

#[test]
fn a_chain_of_logical_partitions_that_never_ends_is_refused() {
    let mut image = vec![0; SIZE];
    assert_eq!(read_image(&image), Ok(None));
    put_record(&mut image, 0, 0, 0x05, 8, 2000);
    put_record(&mut image, 8, 0, 0x83, 1, 7);
    assert_eq!(read_image(&image).unwrap().unwrap().partitions[0].bytes, 9 * 512..16 * 512);
    put_record(&mut image, 8, 1, 0x05, 0, 8);
    assert_eq!(read_image(&image), Err(Damage::TooLong));
    for link in 1..200 {
        put_record(&mut image, 8 * link as usize, 1, 0x05, 8 * link, 8);
    }
    assert_eq!(read_image(&image), Err(Damage::TooLong));
}

#[test]
fn random_fields_behind_right_checksums_do_no_harm() {
    let mut rng = fastrand::Rng::with_seed(1);
    let mut scramble = |bytes: &mut [u8]| {
        for _ in 0..rng.usize(..6) {
            let any = rng.u8(..);
            bytes[rng.usize(..bytes.len())] = rng.choice([0, 1, 5, 0x80, 0xff, any]).unwrap();
        }
    };
    let mut tables = 0;
    for _ in 0..2000 {
        let mut image = gpt(BlockSize::BS_512, |header, entry| {
            scramble(bytemuck::bytes_of_mut(header));
            scramble(bytemuck::bytes_of_mut(entry));
        });
        tables += usize::from(read_image(&image).is_ok());
        put_record(&mut image, 0, 0, 0x05, 8, 2000);
        put_record(&mut image, 8, 0, 0x83, 1, 7);
        scramble(&mut image[446..510]);
        scramble(&mut image[8 * 512..][446..480]);
        _ = read_image(&image);
    }
    assert!((100..1900).contains(&tables), "{tables}");
}
