//! For `experiments/long-turns`: `forge DATA NODE` fills the map of a stopped, diverged node that has a
//! copy and a replica. An eighth of the copy differs from the volume, and each side has written a
//! sixty-fourth of that alone. `NODE` is `a` or `b`.
//!
//! For `experiments/long-meeting`: `forge DATA MILLIONS` marks so many scattered blocks as written alone.

use std::fs::{self, OpenOptions};
use std::os::unix::fs::FileExt;

use bytes::Bytes;
use twinvol_store::disk::{Disk, DiskError, File, Op, Outcome};
use twinvol_store::synthetic::{Forgery, SeenBy};
use twinvol_store::{CHUNK_BLOCKS, Mark, Tuning};

/// The real writes lie below.
const FIRST_BLOCK: u32 = 1024;
const BATCH_BLOCKS: u32 = 1 << 26;

struct Files([fs::File; 3]);

impl Disk for Files {
    fn length(&mut self, file: File) -> Result<u64, DiskError> {
        Ok(self.0[file as usize].metadata().unwrap().len())
    }

    fn run(&mut self, op: Op) -> Outcome {
        match op {
            Op::Read { file, offset, bytes } => {
                let mut found = vec![0; bytes];
                self.0[file as usize].read_at(&mut found, offset).unwrap();
                return Ok(found.into());
            }
            Op::Write { file, offset, parts } => {
                self.0[file as usize].write_all_at(&parts.concat(), offset).unwrap();
            }
            _ => {}
        }
        Ok(Bytes::new())
    }
}

fn main() {
    let [_, data, node] = &Vec::from_iter(std::env::args())[..] else { panic!("forge DATA NODE") };
    let path = |file: File| format!("{data}/{}", file.name());
    let open = |file| OpenOptions::new().read(true).write(true).open(path(file)).unwrap();
    let mut files = Files(File::RESIDENT.map(open));
    let end = twinvol_store::recover(&mut files).unwrap().volume_blocks();
    let mut forgery = Forgery::open(&mut files).unwrap();
    if let Ok(millions) = node.parse::<u32>() {
        for first in (0..end).step_by(CHUNK_BLOCKS as usize) {
            let blocks = first..end.min(first + CHUNK_BLOCKS);
            let is_marked = |_: &u32| fastrand::u32(..end) < millions * 1_000_000;
            forgery.mark_alone(&blocks.filter(is_marked).collect());
        }
        return forgery.save(&Tuning::default()).unwrap();
    }
    let volume = forgery.contents().volume();
    let mut others = forgery.contents().versions().into_iter().filter(|&it| it != volume);
    let (copy, replica) = (others.next().unwrap(), others.next().unwrap());
    let (of_a, of_b) = if node == "a" { (volume, replica) } else { (replica, volume) };
    for (seen_by, step, remainder) in [
        (SeenBy::All, 1, 0),
        (SeenBy::Only(copy, Mark::Changed), 16, 0),
        (SeenBy::Only(copy, Mark::Fetched), 16, 8),
        (SeenBy::Only(of_a, Mark::Changed), 64, 1),
        (SeenBy::Only(of_b, Mark::Changed), 64, 2),
    ] {
        for first in (FIRST_BLOCK..end).step_by(BATCH_BLOCKS as usize) {
            let blocks = (first + remainder..end.min(first + BATCH_BLOCKS)).step_by(step);
            forgery.write(seen_by, &Vec::from_iter(blocks), |_| None).unwrap();
        }
    }
    forgery.save(&Tuning::default()).unwrap();
}
