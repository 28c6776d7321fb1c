//! Bits that flip on a disk.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;

use twinvol_rig::Node;

use super::{Record, data_dir};

pub(crate) fn flip_bit(path: &Path, offset: u64) {
    let file = File::options().read(true).write(true).open(path).unwrap();
    let mut byte = [0];
    file.read_exact_at(&mut byte, offset).unwrap();
    file.write_all_at(&[byte[0] ^ 0x10], offset).unwrap();
    file.sync_all().unwrap();
}

/// The offsets of the 4 KiB pages of a file that satisfy `wanted`.
pub(crate) fn pages(path: &Path, wanted: impl Fn(&[u8]) -> bool) -> Vec<u64> {
    let bytes = fs::read(path).unwrap();
    let pages = (0..).step_by(4096).zip(bytes.chunks(4096));
    pages.filter(|(_, page)| wanted(page)).map(|(offset, _)| offset).collect()
}

/// Flips a bit wherever the node's disk holds this block's content.
pub(crate) fn rot(node: &Node, record: &Record, block: u64) {
    let (content, mut flipped) = (record.content(block), 0);
    // In the order in which the sweep moves it.
    for path in ["log", "blocks"].map(|name| data_dir(node).join(name)) {
        let found = pages(&path, |page| page == content);
        found.iter().for_each(|offset| flip_bit(&path, offset + 2000));
        flipped += found.len();
    }
    assert!(flipped > 0, "block {block} is not on {}'s disk", node.settings.name);
}
