//! The master boot record, and its chain of logical partitions.

use gpt_disk_types::{MasterBootRecord, MbrPartitionRecord};

use super::{Damage, MAX_PARTITIONS, Partition, Volume};

/// An MBR does not say what a sector is. This is what NBD clients and loop devices default to.
const SECTOR_BYTES: u64 = 512;
const SIGNATURE: [u8; 2] = [0x55, 0xaa];
const PROTECTS_GPT: u8 = 0xee;
const EXTENDED: [u8; 3] = [0x05, 0x0f, 0x85];
const FIRST_LOGICAL: u32 = 5;

type Records = [MbrPartitionRecord; 4];

pub(super) enum Found {
    Nothing,
    Protective,
    Primary(Records),
}

pub(super) fn first_sector(volume: &mut Volume) -> Result<Found, Damage> {
    let Some(records) = records_at(volume, 0)? else { return Ok(Found::Nothing) };
    // The boot sector of FAT or NTFS has the same signature, and code where the records would be.
    let is_a_table = records.iter().all(|record| matches!(record.boot_indicator, 0 | 0x80))
        && records.iter().any(is_used);
    Ok(if records.iter().any(|record| record.os_indicator == PROTECTS_GPT) {
        Found::Protective
    } else if is_a_table {
        Found::Primary(records)
    } else {
        Found::Nothing
    })
}

pub(super) fn partitions(volume: &mut Volume, primary: &Records) -> Result<Vec<Partition>, Damage> {
    let mut partitions = Vec::new();
    for (record, number) in primary.iter().zip(1..) {
        if is_used(record) && !is_extended(record) {
            partitions.push(partition(volume, number, 0, record)?);
        }
    }
    let Some(extended) = primary.iter().find(|record| is_extended(record)) else {
        return Ok(partitions);
    };
    // Each link holds one partition, counted from the link, and the next link, counted from the first.
    let (mut link, mut number) = (start(extended), FIRST_LOGICAL);
    for _ in 0..MAX_PARTITIONS {
        let [logical, next, ..] = records_at(volume, link)?.ok_or(Damage::Malformed)?;
        if is_used(&logical) {
            partitions.push(partition(volume, number, link, &logical)?);
            number += 1;
        }
        if !is_extended(&next) {
            return Ok(partitions);
        }
        link = start(extended) + start(&next);
    }
    Err(Damage::TooLong)
}

fn records_at(volume: &mut Volume, sector: u64) -> Result<Option<Records>, Damage> {
    let bytes = volume.read(volume.span(sector, 1, SECTOR_BYTES)?)?;
    let record: MasterBootRecord = bytemuck::pod_read_unaligned(&bytes);
    Ok((record.signature == SIGNATURE).then_some(record.partitions))
}

fn partition(
    volume: &Volume,
    number: u32,
    origin: u64,
    record: &MbrPartitionRecord,
) -> Result<Partition, Damage> {
    let sectors = record.size_in_lba.to_u32().into();
    let bytes = volume.span(origin + start(record), sectors, SECTOR_BYTES)?;
    Ok(Partition { number, name: String::new(), bytes })
}

fn start(record: &MbrPartitionRecord) -> u64 {
    record.starting_lba.to_u32().into()
}

fn is_used(record: &MbrPartitionRecord) -> bool {
    record.os_indicator != 0 && record.size_in_lba.to_u32() != 0
}

fn is_extended(record: &MbrPartitionRecord) -> bool {
    is_used(record) && EXTENDED.contains(&record.os_indicator)
}
