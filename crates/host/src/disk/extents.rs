//! Which parts of a file share their space with another file, as after `cp --reflink` or a snapshot.

#![allow(unsafe_code)]

use std::fs::File;
use std::io;
use std::ops::Range;

use rustix::ioctl::{Opcode, Updater, opcode};

/// These are from `linux/fiemap.h`.
const FS_IOC_FIEMAP: Opcode = opcode::read_write::<Header>(b'f', 11);
const EXTENT_SHARED: u32 = 0x2000;
const EXTENTS_PER_CALL: u32 = 256;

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

/// In order, and joined where they touch.
pub fn shared_ranges(file: &File) -> io::Result<Vec<Range<u64>>> {
    let (mut shared, mut start) = (Vec::<Range<u64>>::new(), 0);
    loop {
        let header =
            Header { start, length: u64::MAX, extent_count: EXTENTS_PER_CALL, ..Header::default() };
        let mut map = Map { header, extents: [Extent::default(); _] };
        // SAFETY: `Map` has the kernel's layout, and room for as many extents as its header says.
        unsafe { rustix::ioctl::ioctl(file, Updater::<FS_IOC_FIEMAP, _>::new(&mut map)) }?;
        for extent in &map.extents[..map.header.mapped_extents as usize] {
            let range = extent.logical.max(start)..extent.logical + extent.length;
            start = range.end;
            match shared.last_mut() {
                _ if extent.flags & EXTENT_SHARED == 0 => {}
                Some(last) if last.end == range.start => last.end = range.end,
                _ => shared.push(range),
            }
        }
        if map.header.mapped_extents < EXTENTS_PER_CALL {
            return Ok(shared);
        }
    }
}
