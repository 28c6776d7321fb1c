//! Writes a layer. The same blocks always give the same packs, so a second try finds the first one's.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Mutex;
use std::sync::mpsc::{self, SyncSender};

use anyhow::{Result, ensure};

use crate::format::{self, BLOCK, Digest, Layer, Pack};
use crate::store::Store;

const PACK_BYTES: usize = 8 << 20;
/// A kill wastes the pack of each.
const SENDERS: usize = 6;

pub(crate) struct Packer<'a> {
    /// Over nothing, zeros need no mention.
    has_base: bool,
    pack: Vec<u8>,
    /// The run that may still grow, and its data unless it is zeros.
    run: Range<u64>,
    data: Vec<u8>,
    senders: SyncSender<Vec<u8>>,
    failure: &'a Mutex<Option<anyhow::Error>>,
}

/// Returns the layer, and the total of its blocks' sums.
pub(crate) fn write_layer(
    store: &Store,
    folder: &str,
    has_base: bool,
    fill: impl FnOnce(&mut Packer) -> Result<()>,
) -> Result<(Layer, Digest)> {
    let present = HashMap::from_iter(store.list(folder)?.into_iter().map(|it| (it.key, it.bytes)));
    let (senders, jobs) = mpsc::sync_channel::<Vec<u8>>(0);
    let (jobs, failure, sent) = (Mutex::new(jobs), Mutex::new(None), Mutex::new(Vec::new()));
    let next_job = || jobs.lock().expect("nothing panics with it").recv().ok();
    let filled = std::thread::scope(|scope| {
        for _ in 0..SENDERS {
            scope.spawn(|| {
                while let Some(pack) = next_job() {
                    if failure.lock().expect("nothing panics with it").is_some() {
                        continue;
                    }
                    match send(store, folder, &present, pack) {
                        Ok(pack) => sent.lock().expect("nothing panics with it").push(pack),
                        Err(error) => {
                            *failure.lock().expect("nothing panics with it") = Some(error)
                        }
                    }
                }
            });
        }
        let (pack, data) = Default::default();
        let mut packer = Packer { has_base, pack, run: 0..0, data, senders, failure: &failure };
        fill(&mut packer).and_then(|()| packer.end_pack())
    });
    failure.into_inner().expect("nothing panics with it").map_or(filled, Err)?;
    let (mut packs, totals): (Vec<Pack>, Vec<_>) =
        sent.into_inner().expect("nothing panics with it").into_iter().unzip();
    packs.sort_by_key(|it| it.blocks.start);
    Ok((Layer { packs }, totals.into_iter().fold(Digest(0), Digest::plus)))
}

fn send(
    store: &Store,
    folder: &str,
    present: &HashMap<String, u64>,
    pack: Vec<u8>,
) -> Result<(Pack, Digest)> {
    let runs = format::runs(&pack, BLOCK, &(0..u64::MAX)).expect("the blocks came in order");
    let (sums, total) = format::sums_of(&pack, &runs);
    let mut bytes = 0;
    let mut save = |contents: Vec<u8>| {
        let key = format::key_of(folder, &contents);
        if let Some(known) = present.get(&key) {
            bytes += known;
            return anyhow::Ok(key);
        }
        let stored = format::compress(&contents)?;
        drop(contents);
        store.save_compressed(&key, &stored)?;
        bytes += stored.len() as u64;
        Ok(key)
    };
    let (data, sums) = (save(pack)?, save(sums)?);
    let blocks = runs[0].blocks.start..runs[runs.len() - 1].blocks.end;
    Ok((Pack { blocks, data, sums, bytes }, total))
}

impl Packer<'_> {
    /// Whole blocks, beyond all that it has been given.
    pub(crate) fn put(&mut self, first: u64, data: &[u8]) -> Result<()> {
        for (number, block) in (first..).zip(data.chunks(BLOCK)) {
            if format::is_zero(block) {
                self.zero(number..number + 1)?;
                continue;
            }
            self.extend_run(number..number + 1, true)?;
            self.data.extend_from_slice(block);
        }
        Ok(())
    }

    pub(crate) fn zero(&mut self, blocks: Range<u64>) -> Result<()> {
        if self.has_base && !blocks.is_empty() { self.extend_run(blocks, false) } else { Ok(()) }
    }

    fn extend_run(&mut self, blocks: Range<u64>, has_data: bool) -> Result<()> {
        ensure!(blocks.start >= self.run.end, "the blocks came out of order");
        if self.pack.len() + self.data.len() >= PACK_BYTES {
            self.end_pack()?;
        }
        if blocks.start != self.run.end || has_data == self.data.is_empty() {
            self.end_run();
            self.run.start = blocks.start;
        }
        self.run.end = blocks.end;
        Ok(())
    }

    fn end_run(&mut self) {
        if !self.run.is_empty() {
            format::write_head(&mut self.pack, &self.run, !self.data.is_empty());
            self.pack.append(&mut self.data);
            self.run.start = self.run.end;
        }
    }

    pub(crate) fn end_pack(&mut self) -> Result<()> {
        self.end_run();
        let has_failed = self.failure.lock().expect("nothing panics with it").is_some();
        ensure!(!has_failed, "a pack was not sent");
        if !self.pack.is_empty() {
            self.senders.send(std::mem::take(&mut self.pack))?;
        }
        Ok(())
    }
}
