//! Bringing an existing disk in, with the guide's command.

use std::fs::File;
use std::os::unix::fs::FileExt;

use tempfile::NamedTempFile;

use crate::support::*;

#[test]
fn an_imported_image_arrives_on_both_nodes_and_its_holes_and_zeros_take_no_space() {
    const SIZE: u64 = 16 << 30;
    let pair = depot().size_bytes(SIZE).start();
    let image = NamedTempFile::with_prefix("twinvol-image-").unwrap();
    let file: &File = image.as_file();
    file.set_len(SIZE).unwrap();
    // Zeros that were written, as on a block device, which has no holes.
    file.write_all_at(&vec![0; 64 << 20], 0).unwrap();
    for offset in [0, 32 * MIB, SIZE - BLOCK] {
        file.write_all_at(b"a sale", offset).unwrap();
    }

    let (image, [a, b]) = (text(image.path()), pair.nodes().map(|node| node.uri().to_string()));
    tool("qemu-img", &["convert", "-n", "-W", "-f", "raw", "-O", "raw", image, &a]);
    tool("qemu-img", &["compare", "-f", "raw", "-F", "raw", image, &b]);
    for node in pair.nodes() {
        assert!(node.count("used_bytes") < MIB, "{}", node.status());
    }
}
