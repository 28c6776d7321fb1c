//! The GUID partition table.

use gpt_disk_types::{BlockSize, GptHeader, GptPartitionEntryArray};

use super::{Damage, MAX_PARTITIONS, Partition, Volume};

/// The client chooses the sector size, so the only way to know it is to find the header.
const SECTOR_SIZES: [BlockSize; 2] = [BlockSize::BS_512, BlockSize::BS_4096];

/// From the primary table, or if that is damaged, from the backup at the end of the volume.
pub(super) fn partitions(volume: &mut Volume) -> Result<Vec<Partition>, Damage> {
    let mut damage = None;
    for backup in [false, true] {
        for sector in SECTOR_SIZES {
            let lba = if backup { volume.size_bytes / sector.to_u64() - 1 } else { 1 };
            match table_at(volume, lba, sector) {
                Ok(Some(partitions)) => return Ok(partitions),
                Ok(None) => {}
                Err(found) => damage = damage.or(Some(found)),
            }
        }
    }
    Err(damage.unwrap_or(Damage::Malformed))
}

fn table_at(
    volume: &mut Volume,
    lba: u64,
    sector: BlockSize,
) -> Result<Option<Vec<Partition>>, Damage> {
    let bytes = volume.read(volume.span(lba, 1, sector.to_u64())?)?;
    let header: GptHeader = bytemuck::pod_read_unaligned(&bytes[..size_of::<GptHeader>()]);
    if !header.is_signature_valid() || header.my_lba.to_u64() != lba {
        return Ok(None);
    }
    if header.calculate_header_crc32() != { header.header_crc32 } {
        return Err(Damage::Checksum);
    }
    let layout = header.get_partition_entry_array_layout().map_err(|_| Damage::Malformed)?;
    if layout.num_entries > MAX_PARTITIONS {
        return Err(Damage::TooLong);
    }
    let sectors = layout.num_blocks(sector).ok_or(Damage::TooLong)?;
    let mut bytes =
        volume.read(volume.span(layout.start_lba.to_u64(), sectors, sector.to_u64())?)?;
    let entries =
        GptPartitionEntryArray::new(layout, sector, &mut bytes).map_err(|_| Damage::Malformed)?;
    if entries.calculate_crc32() != { header.partition_entry_array_crc32 } {
        return Err(Damage::Checksum);
    }

    let mut partitions = Vec::new();
    for index in 0..layout.num_entries {
        let entry = *entries.get_partition_entry(index).ok_or(Damage::Malformed)?;
        if entry.is_used() {
            let (first, last) = (entry.starting_lba.to_u64(), entry.ending_lba.to_u64());
            let count = last.checked_sub(first).ok_or(Damage::Malformed)?.saturating_add(1);
            partitions.push(Partition {
                number: index + 1,
                name: entry.name.chars().map(printable).collect(),
                bytes: volume.span(first, count, sector.to_u64())?,
            });
        }
    }
    Ok(Some(partitions))
}

/// A name ends up on the operator's terminal, where an escape sequence could forge the report.
fn printable(letter: char) -> char {
    if letter.is_alphanumeric() || letter.is_ascii_graphic() || letter == ' ' {
        letter
    } else {
        '?'
    }
}
