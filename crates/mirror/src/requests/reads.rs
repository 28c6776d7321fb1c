//! A read sees the blocks as they are when it starts, and is answered only once all that it saw
//! could be acknowledged. So no crash or cut can take back what a client has read.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use twinvol_store::{BLOCK_BYTES, Block, BlockSet, ImageId, Set, Ticket, View, offset_of, zeros};

use super::{Fetch, Gate, Writes, blocks_of, reply};
use crate::integrity::reader::{Job, Reader};
use crate::local::Local;
use crate::session::Session;
use crate::wire::Target;
use crate::{Export, Extent, MAX_REQUEST_BYTES, Reply, RequestError, RequestId};

/// Bounds the work of one request for extents. The client asks again for the rest.
const MAX_EXTENTS: usize = 2048;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Wants {
    Data,
    /// Only where the data is.
    Extents,
}

pub(crate) struct Read {
    id: RequestId,
    export: Export,
    offset: u64,
    length: u32,
    wants: Wants,
    fetch: Fetch,
}

struct Started {
    read: Read,
    /// The reply waits until so many writes have completed,
    writes: u64,
    /// and until this commit is durable, which may say that the newer data has been used.
    ledger: Ticket,
    result: Option<Result<Reply, RequestError>>,
}

#[derive(Default)]
pub(crate) struct Reads {
    /// For the gate, an interrupted write or missing blocks.
    waiting: Vec<Read>,
    /// By token.
    on_disk: BTreeMap<u64, Started>,
    tokens: u64,
    /// They have their result, and wait until it is safe to show.
    finished: Vec<Started>,
}

impl Read {
    pub(crate) fn new(
        id: RequestId,
        export: Export,
        offset: u64,
        length: u32,
        wants: Wants,
    ) -> Read {
        Read { id, export, offset, length, wants, fetch: Fetch::default() }
    }

    fn blocks(&self) -> Range<u32> {
        blocks_of(self.offset, self.length.into())
    }

    /// The view to read, or `None` if the read has to wait.
    fn view(
        &mut self,
        local: &mut Local,
        session: Option<&Session>,
    ) -> Result<Option<View>, RequestError> {
        if let Export::Copy(id) = self.export
            && let Some(image) = local.ledger.precautions.doubt_copy(id)
        {
            return Ok(Some(View::Image(image)));
        }
        let (view, target) = match self.export {
            Export::Volume if session.is_some() => (View::Volume, Target::Volume),
            Export::Volume => (local.ledger.view_alone(), Target::Volume),
            Export::Frozen(number) => {
                let image = local.contents().images().find(|&image| image == ImageId(number));
                (View::Image(image.ok_or(RequestError::NoSuchExport)?), Target::Volume)
            }
            Export::Copy(id) if local.ledger.copy(id).is_some_and(|copy| copy.lost) => {
                return Err(RequestError::Unavailable);
            }
            Export::Copy(id) => {
                match local.ledger.copy(id).ok_or(RequestError::NoSuchExport)?.image {
                    Some(image) => (View::Image(image), Target::Copy(id)),
                    None => {
                        return self
                            .fetch
                            .wait(local, session, Target::Copy(id), &[])
                            .map(|()| None);
                    }
                }
            }
        };
        if self.wants == Wants::Extents {
            return Ok(Some(view));
        }
        if matches!(view, View::Image(image) if local.set(Set::Lost(image)).intersects(self.blocks()))
        {
            return Err(RequestError::Unavailable);
        }
        if local.set(Set::Missing(view)).intersects(self.blocks()) {
            let blocks = self.blocks();
            return self.fetch.wait(local, session, target, &[blocks]).map(|()| None);
        }
        Ok(Some(view))
    }

    /// The bytes asked for, from those of their blocks that are not zeros.
    fn assemble(&self, blocks: Vec<Block>) -> Result<Reply, RequestError> {
        let (mut parts, wanted) = (Vec::with_capacity(blocks.len() + 1), self.blocks());
        let mut next = wanted.start;
        for block in blocks {
            parts.extend(zeros((block.number - next) as usize));
            parts.push(block.data.ok_or(RequestError::Unavailable)?);
            next = block.number + 1;
        }
        parts.extend(zeros((wanted.end - next) as usize));
        let within_block = |bytes: u64| usize::try_from(bytes).expect("less than a block");
        if let Some(last) = parts.last_mut() {
            let end = self.offset + u64::from(self.length);
            last.truncate(last.len() - within_block(offset_of(wanted.end) - end));
            parts[0] = Bytes::slice(&parts[0], within_block(self.offset % BLOCK_BYTES as u64)..);
        }
        Ok(Reply::Data(parts))
    }

    /// Missing and lost blocks count as data, so that no client skips them as zeros.
    fn describe(&self, local: &Local, view: View) -> Reply {
        let (contents, mut blocks) = (local.contents(), self.blocks());
        let (entries, next) = contents.page(view, blocks.start, MAX_EXTENTS);
        blocks.end = blocks.end.min(next.unwrap_or(u32::MAX));
        let part = |set| contents.set(set).within(blocks.clone());
        let mut data: BlockSet =
            entries.iter().map(|&(block, _)| block).filter(|b| *b < blocks.end).collect();
        data.union_with(&part(Set::Missing(view)));
        let changed = match view {
            View::Volume => part(Set::Changed),
            View::Image(image) => {
                data.union_with(&part(Set::Lost(image)));
                part(Set::Own(image))
            }
        };
        let runs = data.ranges().take(MAX_EXTENTS).chain(changed.ranges().take(MAX_EXTENTS));
        let mut ends: Vec<_> =
            runs.flat_map(|run| [run.start, run.end]).chain([blocks.end]).collect();
        ends.sort_unstable();
        ends.dedup();
        let (mut start, limit) = (self.offset, self.offset + u64::from(self.length));
        let extents =
            ends.into_iter().filter(|&end| end > blocks.start).take(MAX_EXTENTS).map(|end| {
                let from = std::mem::replace(&mut start, offset_of(end).min(limit));
                let length = u32::try_from(start - from).expect("a part of the request");
                Extent { length, zero: !data.contains(end - 1), changed: changed.contains(end - 1) }
            });
        Reply::Extents(extents.collect())
    }
}

impl Reads {
    pub(crate) fn push(&mut self, local: &mut Local, read: Read) {
        let end = read.offset.checked_add(read.length.into());
        let too_long = read.wants == Wants::Data && read.length as usize > MAX_REQUEST_BYTES;
        if too_long || end.is_none_or(|end| end > offset_of(local.volume_blocks)) {
            reply(local, read.id, Err(RequestError::OutOfRange));
        } else if read.length == 0 {
            reply(
                local,
                read.id,
                Ok(match read.wants {
                    Wants::Data => Reply::Data(Vec::new()),
                    Wants::Extents => Reply::Extents(Vec::new()),
                }),
            );
        } else {
            self.waiting.push(read);
        }
    }

    pub(crate) fn is_idle(&self) -> bool {
        self.waiting.is_empty() && self.on_disk.is_empty() && self.finished.is_empty()
    }

    /// `gate` is for the volume. Copies never change, so they need none.
    pub(crate) fn run(
        &mut self,
        local: &mut Local,
        reader: &mut Reader,
        writes: &Writes,
        session: Option<&Session>,
        gate: Gate,
    ) {
        for mut read in std::mem::take(&mut self.waiting) {
            let of_volume = read.export == Export::Volume;
            let view = match gate {
                Gate::Fail(error) if of_volume => Err(error),
                Gate::Hold if of_volume => Ok(None),
                Gate::Open if of_volume && writes.is_interrupted(&read.blocks()) => Ok(None),
                _ => read.view(local, session),
            };
            match view {
                Ok(Some(view)) => self.start(local, reader, writes, read, view),
                Ok(None) => self.waiting.push(read),
                Err(error) => reply(local, read.id, Err(error)),
            }
        }
    }

    fn start(
        &mut self,
        local: &mut Local,
        reader: &mut Reader,
        writes: &Writes,
        read: Read,
        view: View,
    ) {
        let blocks = read.blocks();
        // Once a client has seen a block that is newer than the last whole image, going back to
        // that image would take it away again.
        if let (View::Volume, View::Image(whole)) = (view, local.ledger.view_alone())
            && !local.contents().replaced(whole, blocks.clone()).is_empty()
        {
            local.note_newer_data_used();
        }
        let writes = if read.export == Export::Volume { writes.needed_for(&blocks) } else { 0 };
        let mut entries = Vec::new();
        let result = if read.wants == Wants::Extents {
            Some(Ok(read.describe(local, view)))
        } else {
            local.contents().slots_in(view, blocks, &mut entries);
            entries.is_empty().then(|| read.assemble(Vec::new()))
        };
        let started = Started { read, writes, ledger: local.ledger_saved, result };
        if started.result.is_some() {
            self.finished.push(started);
        } else {
            self.tokens += 1;
            reader.start(local, entries, Job::Client(self.tokens));
            self.on_disk.insert(self.tokens, started);
        }
    }

    pub(crate) fn data_read(&mut self, token: u64, blocks: Vec<Block>) {
        if let Some(mut started) = self.on_disk.remove(&token) {
            started.result = Some(started.read.assemble(blocks));
            self.finished.push(started);
        }
    }

    /// Replies to the reads whose result nothing can take back.
    pub(crate) fn complete(&mut self, local: &mut Local, writes: &Writes) {
        let durable = local.store.durable();
        let is_safe =
            |read: &mut Started| read.writes <= writes.completed() && read.ledger <= durable;
        for Started { read, result, .. } in self.finished.extract_if(.., is_safe) {
            local.counters.client_reads_total += 1;
            reply(local, read.id, result.expect("it has finished"));
        }
    }

    /// The link is lost. What reads saw may include writes that are now interrupted, so they start
    /// again.
    pub(crate) fn restart(&mut self) {
        let started =
            std::mem::take(&mut self.on_disk).into_values().chain(self.finished.drain(..));
        self.waiting.extend(started.map(|started| started.read));
    }

    pub(crate) fn fail(
        &mut self,
        local: &mut Local,
        error: RequestError,
        which: impl Fn(Export) -> bool,
    ) {
        self.restart();
        for read in self.waiting.extract_if(.., |read| which(read.export)) {
            reply(local, read.id, Err(error));
        }
    }
}
