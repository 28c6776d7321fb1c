//! A file that takes a disk's flushed pages, so that the disk can hold more than memory does.

use std::collections::HashMap;
use std::fs::File;
use std::os::unix::fs::FileExt;

use twinvol_load::{BLOCK_BYTES, Content, Tag};

const NAMES_IN_CHUNK: usize = 256;

/// A write's tag and the volume's block, from which [`Content`] makes the same bytes again.
type Name = (Tag, u32);

pub(super) struct Image {
    file: File,
    /// A page that is a block of this content is kept by its name, in eight bytes, and not in the file.
    content: Option<Content>,
    /// [`Tag::ZEROS`] stands for a page that is in the file.
    names: HashMap<usize, Box<[Name; NAMES_IN_CHUNK]>>,
}

impl Image {
    pub(super) fn new(file: File, content: Option<Content>) -> Image {
        Image { file, content, names: HashMap::new() }
    }

    pub(super) fn write(&mut self, index: usize, page: &[u8; BLOCK_BYTES]) {
        let name = self.content.and_then(|it| it.name_of_block(page));
        let (chunk, within) = (index / NAMES_IN_CHUNK, index % NAMES_IN_CHUNK);
        if let Some(name) = name {
            let blank = || Box::new([(Tag::ZEROS, 0); NAMES_IN_CHUNK]);
            self.names.entry(chunk).or_insert_with(blank)[within] = name;
        } else {
            self.names.entry(chunk).and_modify(|it| it[within].0 = Tag::ZEROS);
            self.file.write_all_at(page, (index * BLOCK_BYTES) as u64).expect("it has room");
        }
    }

    pub(super) fn read(&self, index: usize, page: &mut [u8; BLOCK_BYTES]) {
        let name = self.names.get(&(index / NAMES_IN_CHUNK)).map(|it| it[index % NAMES_IN_CHUNK]);
        match self.content.zip(name.filter(|it| it.0 != Tag::ZEROS)) {
            Some((content, (tag, block))) => {
                content.fill(tag, u64::from(block) * BLOCK_BYTES as u64, page)
            }
            None => {
                self.file.read_exact_at(page, (index * BLOCK_BYTES) as u64).expect("it is sound")
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::MetadataExt;

    use super::*;

    #[test]
    fn a_clients_block_takes_no_room_and_one_wrong_bit_is_kept() {
        let (content, file) = (Content { salt: 7 }, tempfile::tempfile().unwrap());
        file.set_len(1 << 30).unwrap();
        let mut image = Image::new(file, Some(content));
        let (mut page, mut found) = ([0; BLOCK_BYTES], [0; BLOCK_BYTES]);
        content.fill(Tag(5), 3 << 40, &mut page);
        for is_whole in [true, false] {
            page[4000] ^= u8::from(!is_whole);
            image.write(1000, &page);
            image.read(1000, &mut found);
            assert!(found == page);
            assert_eq!(image.file.metadata().unwrap().blocks() == 0, is_whole);
        }
    }
}
