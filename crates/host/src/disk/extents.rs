//! Which parts of a file share their space with another file, as after `cp --reflink` or a snapshot,
//! which are only reserved, and where they lie.

#![allow(unsafe_code)]

use std::fs::File;
use std::io;
use std::ops::Range;

use rustix::ioctl::{Opcode, Updater, opcode};

/// These are from `linux/fiemap.h`.
const FS_IOC_FIEMAP: Opcode = opcode::read_write::<Header>(b'f', 11);
/// Unknown, delayed, encoded or not aligned.
const EXTENT_UNPLACED: u32 = 0x2 | 0x4 | 0x8 | 0x100;
const EXTENT_UNWRITTEN: u32 = 0x800;
const EXTENT_SHARED: u32 = 0x2000;
/// They lie on the stack, of which a thread that writes has touched only a little.
const EXTENTS_PER_CALL: u32 = 32;

#[repr(C)]
#[derive(Default)]
struct Header {
    start: u64,
    length: u64,
    flags: u32,
    mapped_extents: u32,
    extent_count: u32,
    reserved: u32,
}

#[repr(C)]
#[derive(Clone, Copy, Default)]
struct Extent {
    logical: u64,
    physical: u64,
    length: u64,
    reserved64: [u64; 2],
    flags: u32,
    reserved: [u32; 3],
}

#[repr(C)]
struct Map {
    header: Header,
    extents: [Extent; EXTENTS_PER_CALL as usize],
}

/// Bytes of a file that lie in one piece, from there on.
#[derive(Clone, PartialEq)]
pub(super) struct Placed {
    pub(super) bytes: Range<u64>,
    pub(super) on_device: u64,
}

/// All of a file's extents, with their flags.
pub(super) type Layout = Vec<(Placed, u32)>;

pub(super) fn layout(file: &File) -> io::Result<Layout> {
    let mut found = Vec::new();
    walk(file, 0..u64::MAX, |it, flags| found.push((it, flags)))?;
    Ok(found)
}

/// In order, and joined where they touch.
pub fn shared_ranges(file: &File) -> io::Result<Vec<Range<u64>>> {
    ranges_with(EXTENT_SHARED, file, 0..u64::MAX)
}

/// The same, within these bytes.
pub fn shared_within(file: &File, bytes: Range<u64>) -> io::Result<Vec<Range<u64>>> {
    ranges_with(EXTENT_SHARED, file, bytes)
}

/// What has its space, and has never been written.
pub(super) fn reserved_ranges(file: &File) -> io::Result<Vec<Range<u64>>> {
    ranges_with(EXTENT_UNWRITTEN, file, 0..u64::MAX)
}

/// Where these bytes lie, in order, as far as they have a place of their own.
pub(super) fn placed_within(file: &File, bytes: Range<u64>) -> io::Result<Vec<Placed>> {
    let mut found = Vec::new();
    walk(file, bytes, |it, flags| found.extend((flags & EXTENT_UNPLACED == 0).then_some(it)))?;
    Ok(found)
}

fn ranges_with(flag: u32, file: &File, bytes: Range<u64>) -> io::Result<Vec<Range<u64>>> {
    let mut found = Vec::<Range<u64>>::new();
    walk(file, bytes, |Placed { bytes, .. }, flags| match found.last_mut() {
        _ if flags & flag == 0 => {}
        Some(last) if last.end == bytes.start => last.end = bytes.end,
        _ => found.push(bytes),
    })?;
    Ok(found)
}

fn walk(file: &File, bytes: Range<u64>, mut visit: impl FnMut(Placed, u32)) -> io::Result<()> {
    let Range { mut start, end } = bytes;
    while start < end {
        let (length, extent_count) = (end - start, EXTENTS_PER_CALL);
        let header = Header { start, length, extent_count, ..Header::default() };
        let mut map = Map { header, extents: [Extent::default(); _] };
        // SAFETY: `Map` has the kernel's layout, and room for as many extents as its header says.
        unsafe { rustix::ioctl::ioctl(file, Updater::<FS_IOC_FIEMAP, _>::new(&mut map)) }?;
        for extent in &map.extents[..map.header.mapped_extents as usize] {
            let bytes = extent.logical.max(start)..end.min(extent.logical + extent.length);
            let on_device = extent.physical + (bytes.start - extent.logical);
            start = bytes.end;
            visit(Placed { bytes, on_device }, extent.flags);
        }
        if map.header.mapped_extents < EXTENTS_PER_CALL {
            break;
        }
    }
    Ok(())
}
