//! A flat image behind a write-ahead journal.
//!
//! A commit is one sequential write and one sync: a header page that names the blocks, then their
//! data. The header is also the change mark. The journal is a ring of segments; a full one is
//! applied in the background, sorted, without its overwritten versions, one thread per shard.
//! Then the bitmap is saved and the segment is free. A restart only indexes what was not applied.

use std::collections::{BTreeMap, VecDeque};
use std::fs::File;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Condvar, Mutex};
use std::thread;

use roaring::RoaringBitmap;

use crate::disk::{self, Page, Ring, checksum};
use crate::{Store, image::Image};

const SEGMENTS: u64 = 4;
const SEGMENT_PAGES: usize = 16_384;

// The words of a header. The checksum covers the rest of the header and the data.
const CHECKSUM: usize = 0;
const SEGMENT: usize = 1;
const COUNT: usize = 2;
const BLOCKS: usize = 3;

struct Segment {
    number: u64,
    pages: Vec<Page>,
    /// Where in `pages` each block's newest version is.
    index: BTreeMap<u32, usize>,
}

impl Segment {
    fn new(number: u64) -> Segment {
        Segment { number, pages: Vec::with_capacity(SEGMENT_PAGES), index: BTreeMap::new() }
    }

    fn first_page(&self) -> u64 {
        self.number % SEGMENTS * SEGMENT_PAGES as u64
    }

    fn recover(file: &File, ring: &mut Ring, number: u64) -> io::Result<Option<Segment>> {
        let mut segment = Segment::new(number);
        let mut first = Page::ZERO;
        ring.read([(file, segment.first_page(), &mut first)])?;
        if first.0[SEGMENT] != number || first.0[COUNT] == 0 {
            return Ok(None);
        }
        segment.pages.resize(SEGMENT_PAGES, Page::ZERO);
        ring.read(
            (segment.first_page()..).zip(&mut segment.pages).map(|(at, page)| (file, at, page)),
        )?;
        let mut at = 0;
        while let Some(header) = segment.pages.get(at).filter(|page| page.0[SEGMENT] == number) {
            let count = header.0[COUNT].min(crate::MAX_BATCH as u64) as usize;
            if segment.pages.get(at..=at + count).map(record_checksum) != Some(header.0[CHECKSUM]) {
                break;
            }
            segment
                .index
                .extend(header.0[BLOCKS..][..count].iter().map(|&b| b as u32).zip(at + 1..));
            at += 1 + count;
        }
        Ok((at > 0).then_some(segment))
    }
}

fn record_checksum(record: &[Page]) -> u64 {
    checksum(&bytemuck::cast_slice::<_, u64>(record)[CHECKSUM + 1..])
}

struct Shared {
    image: Image,
    /// Full segments that are not yet applied, oldest first.
    backlog: Mutex<VecDeque<Arc<Segment>>>,
    backlog_changed: Condvar,
    /// The buffers of applied segments: fresh ones would cost a page fault per write.
    spare: Mutex<Vec<Vec<Page>>>,
    marks: Mutex<RoaringBitmap>,
}

pub struct Journaled {
    file: File,
    ring: Ring,
    filling: Segment,
    shared: Arc<Shared>,
}

impl Journaled {
    pub fn open(dir: &Path, blocks: u64) -> io::Result<Journaled> {
        let file = disk::open_direct(&dir.join("journal"), SEGMENTS * SEGMENT_PAGES as u64)?;
        let (mut ring, checkpoint) = (Ring::new()?, dir.join("checkpoint"));
        let (mut next, marks) = match disk::load(&checkpoint)? {
            Some(mut saved) => {
                (disk::read_u64(&mut saved)?, RoaringBitmap::deserialize_from(saved)?)
            }
            None => (0, RoaringBitmap::new()),
        };
        let mut backlog = VecDeque::new();
        while let Some(segment) = Segment::recover(&file, &mut ring, next)? {
            backlog.push_back(Arc::new(segment));
            next += 1;
        }
        let shared = Arc::new(Shared {
            image: Image::open(dir, blocks)?,
            backlog: Mutex::new(backlog),
            backlog_changed: Condvar::new(),
            spare: Mutex::default(),
            marks: Mutex::new(marks),
        });
        let applier = shared.clone();
        thread::spawn(move || applier.apply_for_ever(checkpoint).expect("applying the journal"));
        Ok(Journaled { file, ring, filling: Segment::new(next), shared })
    }

    fn seal(&mut self) {
        let mut next = Segment::new(self.filling.number + 1);
        if let Some(pages) = self.shared.spare.lock().unwrap().pop() {
            next.pages = pages;
        }
        let full = std::mem::replace(&mut self.filling, next);
        self.shared.backlog.lock().unwrap().push_back(Arc::new(full));
        self.shared.backlog_changed.notify_all();
    }

    fn wait_for_backlog_below(&self, segments: usize) {
        let backlog = self.shared.backlog.lock().unwrap();
        drop(self.shared.backlog_changed.wait_while(backlog, |backlog| backlog.len() >= segments));
    }
}

impl Shared {
    fn apply_for_ever(&self, checkpoint: PathBuf) -> io::Result<()> {
        let mut rings =
            self.image.shards.iter().map(|_| Ring::new()).collect::<io::Result<Vec<_>>>()?;
        let gentle = crate::setting("GENTLE_DEPTH", 1) as usize;
        let hurried = crate::setting("HURRIED_DEPTH", 256) as usize / rings.len();
        loop {
            let backlog = self.backlog.lock().unwrap();
            let backlog = self.backlog_changed.wait_while(backlog, |b| b.is_empty()).unwrap();
            // While it keeps up, the applier leaves room in the disk's queue for commits.
            let depth = if backlog.len() == 1 { gentle } else { hurried };
            let segment = backlog[0].clone();
            drop(backlog);
            thread::scope(|scope| {
                for (shard, ring) in rings.iter_mut().enumerate() {
                    ring.depth = depth;
                    let segment = &segment;
                    scope.spawn(move || self.apply(segment, shard, ring).expect("writing a shard"));
                }
            });
            let mut marks = self.marks.lock().unwrap();
            marks.extend(segment.index.keys());
            disk::save(&checkpoint, |out| {
                out.write_all(&(segment.number + 1).to_le_bytes())?;
                marks.serialize_into(out)
            })?;
            drop(marks);
            self.backlog.lock().unwrap().pop_front();
            if let Some(Segment { mut pages, .. }) = Arc::into_inner(segment) {
                pages.clear();
                self.spare.lock().unwrap().push(pages);
            }
            self.backlog_changed.notify_all();
        }
    }

    fn apply(&self, segment: &Segment, shard: usize, ring: &mut Ring) -> io::Result<()> {
        let ours = segment.index.iter().filter(|(block, _)| self.image.shard_of(**block) == shard);
        self.image.write(ring, ours.map(|(&block, &at)| (block, &segment.pages[at])))?;
        self.image.shards[shard].sync_data()
    }
}

impl Store for Journaled {
    fn commit(&mut self, blocks: &[u32], data: &[Page]) -> io::Result<()> {
        if self.filling.pages.len() + 1 + blocks.len() > SEGMENT_PAGES {
            self.seal();
        }
        self.wait_for_backlog_below(SEGMENTS as usize);
        let segment = &mut self.filling;
        let start = segment.pages.len();
        let mut header = Page::ZERO;
        (header.0[SEGMENT], header.0[COUNT]) = (segment.number, blocks.len() as u64);
        for (position, &block) in blocks.iter().enumerate() {
            header.0[BLOCKS + position] = block.into();
            segment.index.insert(block, start + 1 + position);
        }
        segment.pages.push(header);
        segment.pages.extend_from_slice(data);
        segment.pages[start].0[CHECKSUM] = record_checksum(&segment.pages[start..]);
        let record = (segment.first_page() + start as u64..).zip(&segment.pages[start..]);
        self.ring.write(record.map(|(at, page)| (&self.file, at, page)))?;
        self.file.sync_data()
    }

    fn settle(&mut self) {
        if !self.filling.pages.is_empty() {
            self.seal();
        }
        self.wait_for_backlog_below(1);
    }

    fn read(&mut self, blocks: &[u32], data: &mut [Page]) -> io::Result<()> {
        let backlog = self.shared.backlog.lock().unwrap().clone();
        let mut from_image = Vec::new();
        for (&block, page) in blocks.iter().zip(data) {
            let mut newest_first =
                [&self.filling].into_iter().chain(backlog.iter().rev().map(|s| &**s));
            match newest_first.find_map(|s| Some(&s.pages[*s.index.get(&block)?])) {
                Some(journaled) => *page = *journaled,
                None => from_image.push((block, page)),
            }
        }
        self.shared.image.read(&mut self.ring, from_image.into_iter())
    }

    fn marks(&self) -> RoaringBitmap {
        let backlog = self.shared.backlog.lock().unwrap().clone();
        let mut marks = self.shared.marks.lock().unwrap().clone();
        marks.extend(backlog.iter().flat_map(|s| s.index.keys()).chain(self.filling.index.keys()));
        marks
    }
}
