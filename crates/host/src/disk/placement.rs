//! Keeping the two copies of each record more than a stretch apart on the device.
//!
//! The file system chooses the sectors, and likes to put one file right after another. So it is asked where they
//! lie, and blocks that are too near are given back, and taken again elsewhere.
//!
//! Only a twin is moved, or space that the log does not use yet. So a crash within a move leaves no more than
//! damage to a twin, which the store survives and mends.

use std::fs;
use std::io;
use std::ops::Range;
use std::sync::RwLock;

use rustix::fs::{FallocateFlags, fallocate};
use twinvol_store::disk::{DiskError, File, Op};
use twinvol_store::{BLOCK_BYTES, STRETCH_BLOCKS};

use super::extents::{Placed, placed_within};
use super::files::Files;
use super::identity::path_of;
use super::job::{Job, disk_error};
use super::placement_checks::{ALL, Check, everything};

const STRETCH_BYTES: u64 = (STRETCH_BLOCKS * BLOCK_BYTES) as u64;
/// With less, the disk may have no place that is far enough from a block.
const LEAST_FREE_BYTES: u64 = 2 * STRETCH_BYTES;
const MOST_TRIES: usize = 24;
/// XFS keeps handing out the small gaps that are nearest. A longer piece fits none of them, so the blocks move
/// with so many stretches on each side.
const WIDENINGS: [u64; 6] = [0, 1, 2, 3, 4, 8];

/// The parts of `own` that one stretch could take together with the same offsets of `other`.
fn near_their_twins(own: &[Placed], other: &[Placed]) -> Vec<Range<u64>> {
    let pairs = own.iter().flat_map(|own| {
        let first = other.partition_point(|it| it.bytes.end <= own.bytes.start);
        let overlapping = other[first..].iter().take_while(|it| it.bytes.start < own.bytes.end);
        overlapping.map(move |other| (own, other))
    });
    let near = pairs.filter_map(|(own, other)| {
        let both = own.bytes.start.max(other.bytes.start)..own.bytes.end.min(other.bytes.end);
        let place = |it: &Placed| it.on_device + both.start - it.bytes.start;
        (place(own).abs_diff(place(other)) <= STRETCH_BYTES).then_some(both)
    });
    near.collect()
}

/// The same with any part of `other`. They may overlap.
fn near_any(own: &[Placed], other: &[Placed]) -> Vec<Range<u64>> {
    let end = |it: &Placed| it.on_device + (it.bytes.end - it.bytes.start);
    let pairs = own.iter().flat_map(|own| other.iter().map(move |other| (own, other)));
    let near = pairs.filter_map(|(own, other)| {
        let from = own.on_device.max(other.on_device.saturating_sub(STRETCH_BYTES));
        let until = end(own).min(end(other) + STRETCH_BYTES);
        let offset = |place| own.bytes.start + place - own.on_device;
        (from < until).then(|| offset(from)..offset(until))
    });
    near.collect()
}

/// It keeps so much of the disk from being handed out, until it is dropped or its process ends.
fn decoy(beside: &fs::File, bytes: u64) -> io::Result<fs::File> {
    let path = fs::read_link(path_of(beside))?;
    let decoy = tempfile::tempfile_in(path.parent().ok_or(io::ErrorKind::NotFound)?)?;
    fallocate(&decoy, FallocateFlags::empty(), 0, bytes)?;
    Ok(decoy)
}

/// A punch frees nothing of what a snapshot shares, so the room for these bytes must be there besides.
fn has_room(file: &fs::File, bytes: u64) -> bool {
    rustix::fs::fstatvfs(file)
        .is_ok_and(|it| it.f_bavail.saturating_mul(it.f_frsize) >= bytes + LEAST_FREE_BYTES)
}

impl Files {
    /// For a store that has started, and whose files may be copies. No operation may be under way.
    pub fn keep_twins_apart(&self) -> Result<(), DiskError> {
        self.placement.begins_review();
        self.keep_apart(everything())
    }

    /// After an error, a twin may lack a stretch.
    pub(super) fn keep_apart(&self, checks: Vec<Check>) -> Result<(), DiskError> {
        for check in checks {
            let (file, near) = (check.file, self.too_near(&check));
            let stretches = near.into_iter().flat_map(|Range { start, end }| {
                let starts = (start..end).step_by(STRETCH_BLOCKS * BLOCK_BYTES);
                starts.map(move |it| it..end.min(it + STRETCH_BYTES))
            });
            'stretches: for Range { start, end } in stretches {
                for around in WIDENINGS.map(|it| it * STRETCH_BYTES) {
                    let from = check.bytes.start.max(start.saturating_sub(around));
                    let bytes = from..check.bytes.end.min(end + around);
                    if has_room(self.get(file), bytes.end - bytes.start)
                        && self.move_away(Check { file, bytes }, around > 0)?
                    {
                        continue 'stretches;
                    }
                }
                // The disk has no such place now. The next review tries again.
                break;
            }
        }
        Ok(())
    }

    /// Nothing, if the file system does not say where blocks lie.
    fn too_near(&self, Check { file, bytes }: &Check) -> Vec<Range<u64>> {
        let placed = |file, bytes| placed_within(self.get(file), bytes).unwrap_or_default();
        let own = placed(*file, bytes.clone());
        match File::MAIN.into_iter().find(|it| it.twin() == Some(*file)) {
            _ if own.is_empty() => Vec::new(),
            Some(main) => near_their_twins(&own, &placed(main, bytes.clone())),
            None if *file == File::Log => near_any(&own, &placed(File::LogTwin, ALL)),
            None => {
                let superblocks = placed(File::Blocks, 0..2 * BLOCK_BYTES as u64);
                let third = placed(*file, bytes.start..bytes.end.min(BLOCK_BYTES as u64));
                [near_any(&third, &superblocks), near_any(&own, &placed(File::Log, ALL))].concat()
            }
        }
    }

    /// Says whether it has found a place. It may move the blocks that lie well too, `as_one` with the others.
    fn move_away(&self, check: Check, as_one: bool) -> Result<bool, DiskError> {
        let Check { file, bytes: Range { start: offset, end } } = check;
        let _alone = self.placement.lock_of(file).map(RwLock::write);
        let (run, mut near) = (|op| self.finish(Job::new(op, &self.pool)), self.too_near(&check));
        let bytes = usize::try_from(end - offset).expect("it is a few stretches");
        // What cannot be read is for the store to find and mend.
        let Some(Ok(data)) = (!near.is_empty()).then(|| run(Op::Read { file, offset, bytes }))
        else {
            return Ok(true);
        };
        // Nor may the only instance be at stake.
        let main = File::MAIN.into_iter().find(|it| it.twin() == Some(file));
        if main.is_some_and(|file| run(Op::Read { file, offset, bytes }).is_err()) {
            return Ok(true);
        }
        if as_one {
            let placed = placed_within(self.get(file), offset..end).unwrap_or_default();
            let runs = placed.chunk_by(|one, next| one.bytes.end == next.bytes.start);
            near = runs.map(|it| it[0].bytes.start..it[it.len() - 1].bytes.end).collect();
        }
        let (mut decoys, mut moved) = (Vec::new(), end..offset);
        let mut reserved = Ok(());
        'tries: for tries in 0..MOST_TRIES {
            for Range { start, end } in near {
                moved = moved.start.min(start)..moved.end.max(end);
                let punch = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
                let is_punched = fallocate(self.get(file), punch, start, end - start).is_ok();
                // Most file systems hand out no block that was freed a moment ago. Others need a decoy.
                if is_punched && tries > 0 && has_room(self.get(file), end - start) {
                    decoys.extend(decoy(self.get(file), STRETCH_BYTES));
                }
                let reserve =
                    || fallocate(self.get(file), FallocateFlags::KEEP_SIZE, start, end - start);
                reserved = reserve().or_else(|_| (decoys.clear(), reserve()).1);
                if !is_punched || reserved.is_err() {
                    break 'tries;
                }
            }
            near = self.too_near(&check);
            if near.is_empty() {
                break;
            }
        }
        drop(decoys);
        // The log's new space is not worth writing, if it is blank.
        if !moved.is_empty() && (file != File::Log || data.iter().any(|&it| it != 0)) {
            let index = |it| usize::try_from(it - offset).expect("it is a few stretches");
            let parts = vec![data.slice(index(moved.start)..index(moved.end))];
            run(Op::WriteDurably { file, offset: moved.start, parts })?;
        } else {
            reserved.map_err(|error| disk_error(file, &error.into()))?;
        }
        Ok(self.too_near(&check).is_empty())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: u64 = STRETCH_BYTES;

    fn at(bytes: Range<u64>, on_device: u64) -> Placed {
        Placed { bytes, on_device }
    }

    #[test]
    fn a_block_is_near_its_twin_up_to_a_whole_stretch() {
        let main = [at(0..MIB, 10 * MIB), at(MIB..3 * MIB, 20 * MIB)];
        let twin = [at(0..2 * MIB, 11 * MIB), at(2 * MIB..3 * MIB, 22 * MIB + 4096)];
        assert_eq!(near_their_twins(&twin, &main), Vec::from_iter(Some(0..MIB)));
    }

    #[test]
    fn the_ring_is_near_the_log_at_both_its_ends() {
        let log = [at(0..MIB, 9 * MIB), at(MIB..2 * MIB, 13 * MIB + 4096)];
        let near = near_any(&[at(0..3 * MIB, 10 * MIB)], &log);
        assert_eq!(near, [0..MIB, 2 * MIB + 4096..3 * MIB]);
    }
}
