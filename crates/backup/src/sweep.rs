//! Goes through any number of layers at once, in the order of their blocks, and loads each pack once.

use std::borrow::Cow;
use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap};
use std::ffi::OsString;
use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;

use anyhow::{Context, Result, ensure};

use crate::format::{self, BLOCK, Layer, MOST_HEAD_BYTES, Pack, Run, SUM};
use crate::objects::MOST_PACK_BYTES;
use crate::store::{Damaged, Store};

/// Each layer has one pack at hand. What exceeds this waits in a temporary file.
const MEMORY_BYTES: usize = if cfg!(test) { 64 << 10 } else { 256 << 20 };
/// A layer's place in that file, which is sparse.
const SLOT_BYTES: u64 = MOST_PACK_BYTES;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Reading {
    Data,
    Sums,
    /// The sums, worked out from the data. A damaged pack is noted and passed over.
    Check,
}

struct Cursor {
    packs: std::vec::IntoIter<Pack>,
    run: Option<Run>,
    /// The part of the pack after that run. Runs are read one by one, since a pack may have a million.
    rest: Range<usize>,
    /// `None` if it is in the file.
    pack: Option<Vec<u8>>,
}

pub(crate) struct Sweep<'a> {
    store: &'a Store,
    reading: Reading,
    cursors: Vec<Cursor>,
    position: u64,
    /// For each layer, the next block at which a run of it begins or ends.
    edges: BinaryHeap<Reverse<(u64, usize)>>,
    /// The layers that have the present stretch, by their places.
    pub(crate) covering: BTreeSet<usize>,
    pub(crate) damage: Vec<(usize, Damaged)>,
    memory_bytes: usize,
    spool: Option<File>,
}

impl<'a> Sweep<'a> {
    pub(crate) fn new(store: &'a Store, layers: Vec<Layer>, reading: Reading) -> Sweep<'a> {
        let cursor =
            |it: Layer| Cursor { packs: it.packs.into_iter(), run: None, rest: 0..0, pack: None };
        Sweep {
            store,
            reading,
            position: 0,
            edges: (0..layers.len()).map(|layer| Reverse((0, layer))).collect(),
            cursors: layers.into_iter().map(cursor).collect(),
            covering: BTreeSet::new(),
            damage: Vec::new(),
            memory_bytes: 0,
            spool: None,
        }
    }

    /// The next blocks that some layer has, and that each has all or none of.
    pub(crate) fn next_stretch(&mut self) -> Result<Option<Range<u64>>> {
        while let Some(&Reverse((edge, layer))) = self.edges.peek() {
            if edge > self.position && !self.covering.is_empty() {
                return Ok(Some(std::mem::replace(&mut self.position, edge)..edge));
            }
            self.edges.pop();
            self.position = edge;
            if self.covering.remove(&layer) {
                self.cursors[layer].run = None;
            }
            while self.cursors[layer].run.is_none() && self.advance(layer)? {}
            let Some(Run { blocks, .. }) = &self.cursors[layer].run else { continue };
            if blocks.start == edge {
                self.covering.insert(layer);
            }
            let next = if blocks.start == edge { blocks.end } else { blocks.start };
            self.edges.push(Reverse((next, layer)));
        }
        Ok(None)
    }

    /// What a covering layer has in the present stretch. `None` for zeros.
    pub(crate) fn of(&self, layer: usize, stretch: &Range<u64>) -> Result<Option<Cow<'_, [u8]>>> {
        let Some(Run { blocks, at: Some(at) }) = &self.cursors[layer].run else { return Ok(None) };
        let start = at + usize::try_from(stretch.start - blocks.start)? * self.unit();
        let length = usize::try_from(stretch.end - stretch.start)? * self.unit();
        self.bytes(layer, start, length).map(Some)
    }

    fn bytes(&self, layer: usize, start: usize, length: usize) -> Result<Cow<'_, [u8]>> {
        if let Some(pack) = &self.cursors[layer].pack {
            return Ok(pack[start..][..length].into());
        }
        let (spool, mut bytes) = (self.spool.as_ref().expect("the pack is there"), vec![0; length]);
        spool.read_exact_at(&mut bytes, layer as u64 * SLOT_BYTES + start as u64)?;
        Ok(bytes.into())
    }

    /// The same of the first layer that has it.
    pub(crate) fn top(&self, stretch: &Range<u64>) -> Result<Option<Cow<'_, [u8]>>> {
        self.of(*self.covering.first().expect("some layer has it"), stretch)
    }

    fn unit(&self) -> usize {
        if self.reading == Reading::Data { BLOCK } else { SUM }
    }

    /// To its next run, or else its next pack. False at the layer's end.
    fn advance(&mut self, layer: usize) -> Result<bool> {
        let rest = self.cursors[layer].rest.clone();
        if rest.is_empty() {
            return self.load_next(layer);
        }
        let head = self.bytes(layer, rest.start, rest.len().min(MOST_HEAD_BYTES))?;
        let (run, next) =
            format::run_at(&head, rest.start, self.unit()).expect("`load` has read it");
        (self.cursors[layer].run, self.cursors[layer].rest.start) = (Some(run), next);
        Ok(true)
    }

    fn load_next(&mut self, layer: usize) -> Result<bool> {
        self.memory_bytes -= self.cursors[layer].pack.take().map_or(0, |it| it.len());
        let Some(pack) = self.cursors[layer].packs.next() else { return Ok(false) };
        let bytes = match Damaged::catch(self.load(&pack))? {
            Err(damage) if self.reading == Reading::Check => {
                self.damage.push((layer, damage));
                return Ok(true);
            }
            loaded => loaded?,
        };
        self.cursors[layer].rest = 0..bytes.len();
        if self.memory_bytes + bytes.len() <= MEMORY_BYTES {
            self.memory_bytes += bytes.len();
            self.cursors[layer].pack = Some(bytes);
            return Ok(true);
        }
        let spool = self.spool.take().map_or_else(temporary_file, Ok)?;
        let written = self.spool.insert(spool).write_all_at(&bytes, layer as u64 * SLOT_BYTES);
        written.with_context(lacks_room).map(|()| true)
    }

    fn load(&self, pack: &Pack) -> Result<Vec<u8>> {
        let load = |key, unit| {
            let bytes = self.store.load(key, MOST_PACK_BYTES)?;
            let runs = format::runs(&bytes, unit, &pack.blocks);
            anyhow::Ok((bytes, runs.ok_or_else(|| Damaged::contents(key))?))
        };
        match self.reading {
            Reading::Data => Ok(load(&pack.data, BLOCK)?.0),
            Reading::Sums => Ok(load(&pack.sums, SUM)?.0),
            Reading::Check => {
                let ((data, runs), sums) = (load(&pack.data, BLOCK)?, load(&pack.sums, SUM)?.0);
                ensure!(format::sums_of(&data, &runs).0 == sums, Damaged::contents(&pack.data));
                Ok(sums)
            }
        }
    }
}

pub(crate) fn temporary_folder() -> OsString {
    std::env::var_os("TMPDIR").unwrap_or("/var/tmp".into())
}

pub(crate) fn lacks_room() -> String {
    format!("cannot use {}; set TMPDIR to a folder with room", temporary_folder().display())
}

fn temporary_file() -> Result<File> {
    tempfile::tempfile_in(temporary_folder()).with_context(lacks_room)
}
