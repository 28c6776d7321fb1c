//! The sending side of a resync.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use twinvol_store::{BLOCK_BYTES, Block, BlockSet, Set};

use super::echo::{Echo, Traffic};
use super::pacer::Pacer;
use super::stream::{Picked, Stream};
use crate::integrity::reader::{Job, Reader, SessionJob};
use crate::local::Local;
use crate::wire::{Batch, Hash, ResyncMessage, Target, hash, require};
use crate::{CopyId, Lane, LinkLoss, MAX_REQUEST_BLOCKS};

struct UnderWay {
    /// `None` once it has been sent.
    batch: Option<Batch>,
    lane: Lane,
}

pub(crate) struct Sender {
    /// The volume comes first, then the copies.
    streams: BTreeMap<Target, Stream>,
    under_way: BTreeMap<u64, UnderWay>,
    batches: u64,
    by_hash: bool,
    echo: Echo,
    pub(crate) pacer: Pacer,
}

impl Sender {
    pub(crate) fn new(local: &Local, owed: BlockSet, urgent: BlockSet, by_hash: bool) -> Sender {
        let mut stream = Stream::default();
        stream.owed = owed;
        stream.start(urgent);
        let streams = BTreeMap::from([(Target::Volume, stream)]);
        let (echo, pacer) = (Echo::default(), Pacer::new(local.now, &local.tail));
        Sender { streams, under_way: BTreeMap::new(), batches: 0, by_hash, echo, pacer }
    }

    /// A mirrored write will bring the peer these blocks.
    pub(crate) fn overwritten(&mut self, blocks: Range<u32>) {
        self.pacer.write_started();
        if let Some(stream) = self.streams.get_mut(&Target::Volume)
            && stream.owed.intersects(blocks.clone())
        {
            stream.spared.insert_range(blocks);
        }
    }

    /// The peer asks for these blocks of a copy. Sending starts after the `last` slice of them.
    pub(crate) fn claim(
        &mut self,
        local: &Local,
        copy: CopyId,
        blocks: &BlockSet,
        last: bool,
    ) -> Result<(), LinkLoss> {
        require(local.is_in_volume(blocks))?;
        let Some(copy) = local.ledger.copy(copy) else { return Ok(()) };
        let stream = self.streams.entry(Target::Copy(copy.listing.id)).or_default();
        stream.owed.union_with(blocks);
        if last {
            // The loser's own blocks exist on one disk only, so they go before their surroundings.
            stream.start(
                copy.image.map(|image| local.set(Set::Own(image)).clone()).unwrap_or_default(),
            );
        }
        Ok(())
    }

    /// A client of the peer is waiting for these, so they go at once and unpaced.
    pub(crate) fn hurry(
        &mut self,
        local: &mut Local,
        reader: &mut Reader,
        target: Target,
        mut wanted: BlockSet,
    ) -> Result<(), LinkLoss> {
        require(local.is_in_volume(&wanted) && wanted.len() <= MAX_REQUEST_BLOCKS as u64)?;
        match self.streams.get_mut(&target) {
            Some(stream) => {
                // What was spared is on its way already, in a write or in an earlier answer.
                wanted.subtract(&stream.spared);
                stream.spared.union_with(&wanted);
            }
            None if target == Target::Volume => return Ok(()),
            None => {}
        }
        let mut picked = Picked::default();
        match local.view_of(target) {
            Some(view) => wanted.ranges().for_each(|run| picked.add(local.contents(), view, run)),
            None => picked.unavailable = wanted,
        }
        self.start(local, reader, target, picked, Lane::Control);
        Ok(())
    }

    /// The batches that count against the window, if there are more to send.
    fn in_bulk(&self) -> Option<usize> {
        let in_bulk = || self.under_way.values().filter(|batch| batch.lane == Lane::Bulk).count();
        self.streams.values().any(Stream::has_work).then(in_bulk)
    }

    pub(crate) fn deadline(&self, local: &Local) -> Option<Duration> {
        let in_bulk = self.in_bulk().filter(|_| !local.share.resync_waits)?;
        self.pacer.next_batch(local.now, in_bulk, local.resync_limit)
    }

    /// Starts one batch, or sorts one slice, so that clients get their turn before the next.
    pub(crate) fn poll(&mut self, local: &mut Local, reader: &mut Reader) {
        let in_bulk = self.in_bulk();
        let is_held = local.share.resync_waits || local.resync_limit == Some(0);
        if self.echo.start(local.now, in_bulk.is_some() && !is_held) {
            local.send(Lane::Control, ResyncMessage::Ping);
        }
        let Some(in_bulk) = in_bulk else { return };
        self.pacer.adjust(local.now, in_bulk, &mut local.tail);
        if self.deadline(local).is_none_or(|due| local.now < due) {
            return;
        }
        let Some((&target, stream)) = self.streams.iter_mut().find(|(_, s)| s.has_work()) else {
            return;
        };
        let most = self.pacer.batch_blocks(local.now).min(local.config.resync_batch_blocks);
        let picked = match local.view_of(target) {
            Some(view) => stream.pick(local.contents(), view, most),
            None => stream.pick_unavailable(),
        };
        self.pacer.started(local.now, picked.entries.len(), local.resync_limit);
        local.share.resync_bytes += (picked.entries.len() * BLOCK_BYTES) as u64;
        self.start(local, reader, target, picked, Lane::Bulk);
    }

    fn start(
        &mut self,
        local: &mut Local,
        reader: &mut Reader,
        target: Target,
        picked: Picked,
        lane: Lane,
    ) {
        if picked.is_empty() {
            return;
        }
        self.batches += 1;
        let (id, Picked { entries, zeros, unavailable }) = (self.batches, picked);
        let batch = Some(Batch {
            id,
            target,
            data: Vec::new(),
            zeros,
            unavailable,
            unread: BlockSet::new(),
        });
        self.under_way.insert(id, UnderWay { batch, lane });
        reader.start(local, entries, Job::Session(local.link, SessionJob::Batch(id)));
    }

    /// The disk has read a batch. After an old disk, its hashes go first, and [`Self::wanted`]
    /// follows.
    pub(crate) fn batch_read(&mut self, local: &mut Local, id: u64, blocks: Vec<Block>) {
        let Some(UnderWay { batch: Some(batch), lane }) = self.under_way.get_mut(&id) else {
            return;
        };
        for block in blocks {
            match block.data {
                Some(data) => batch.data.push((block.number, data)),
                None => batch.unread.insert(block.number),
            }
        }
        batch.unavailable.union_with(&batch.unread);
        if self.by_hash && batch.target == Target::Volume && !batch.data.is_empty() {
            let hashes: Vec<_> =
                batch.data.iter().map(|(block, data)| (*block, hash(data))).collect();
            local.counters.resync_bytes_sent_total +=
                (hashes.len() * size_of::<(u32, Hash)>()) as u64;
            local.send(*lane, ResyncMessage::Hashes { batch: id, hashes });
        } else {
            self.send(local, id);
        }
    }

    /// Sends those blocks of a batch whose hashes differed.
    pub(crate) fn wanted(
        &mut self,
        local: &mut Local,
        id: u64,
        blocks: &BlockSet,
    ) -> Result<(), LinkLoss> {
        let batch = self.under_way.get_mut(&id).and_then(|under_way| under_way.batch.as_mut());
        batch.ok_or(LinkLoss::BadMessage)?.data.retain(|(block, _)| blocks.contains(*block));
        self.send(local, id);
        Ok(())
    }

    fn send(&mut self, local: &mut Local, id: u64) {
        let under_way = self.under_way.get_mut(&id).expect("the caller saw it");
        let batch = under_way.batch.take().expect("the caller saw it");
        let counter = match batch.target {
            Target::Volume => &mut local.counters.resync_bytes_sent_total,
            Target::Copy(_) => &mut local.counters.copy_bytes_sent_total,
        };
        *counter += (batch.data.len() * BLOCK_BYTES) as u64;
        local.send(under_way.lane, ResyncMessage::Batch(Box::new(batch)));
    }

    pub(crate) fn write_took(&mut self, local: &mut Local, latency: Duration, is_level: bool) {
        self.pacer.write_took(local.now, latency);
        if is_level {
            local.tail.learn(latency);
        } else if self.streams.values().any(Stream::has_work) {
            self.pacer.judge_write(latency, &mut local.tail);
        }
    }

    pub(crate) fn echoed(&mut self, local: &mut Local, is_level: bool) -> Result<(), LinkLoss> {
        let traffic = match (is_level, self.pacer.stands_aside()) {
            (true, _) => Traffic::Level,
            (false, true) => Traffic::Aside,
            (false, false) => Traffic::Resync,
        };
        let met_a_queue = self.echo.finish(local.now, &mut local.usual_round_trip, traffic);
        self.pacer.echoed(met_a_queue.ok_or(LinkLoss::BadMessage)?);
        Ok(())
    }

    pub(crate) fn received(&mut self, id: u64, held_back: bool) -> Result<(), LinkLoss> {
        if held_back {
            self.pacer.peer_held_back();
        }
        require(self.under_way.remove(&id).is_some_and(|under_way| under_way.batch.is_none()))
    }

    /// The pair is level, so the memory can go.
    pub(crate) fn finish(&mut self) {
        self.streams.clear();
    }
}
