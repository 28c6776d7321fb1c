//! A read sees the blocks as they are when it starts, and is answered only once all that it saw
//! could be acknowledged. So no crash or cut can take back what a client has read.
//!
//! A node that is behind has its peer answer instead. If the link then fails, its own volume is
//! older than what a client may have read. Such a client is *ahead*, and is never served from it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use twinvol_history::Tip;
use twinvol_store::{BLOCK_BYTES, Block, BlockSet, Set, Ticket, VersionId, offset_of, zeros};

use crate::api::{
    ClientId, CopyId, Export, Extent, Lane, LinkLoss, MAX_REQUEST_BYTES, Refusal, Reply,
    RequestError,
};
use crate::change::{blocks_of, overlap};
use crate::changes;
use crate::meeting::Met;
use crate::origin::Origin;
use crate::out::{Out, Work};
use crate::reader::{Job, Reader};
use crate::versions::Versions;
use crate::wire::{ClientMessage, require, twins};
use crate::writes::{Waiting, Writes};

/// Bounds the work of one request for extents. The client asks again for the rest.
const MAX_EXTENTS: usize = 2048;
/// Each may still take milliseconds, and a client may send a thousand at once.
const SURVEYS_PER_TURN: usize = 2;
/// No further read goes to the peer while so much is awaited. Its sales queue behind the answers.
const MOST_FORWARDED_BYTES: usize = 4 << 20;
/// For the same reason, a longer read goes there in pieces, one after another.
const LONG_BYTES: usize = 1 << 20;
const PIECE_BYTES: u64 = 256 << 10;
/// A piece is as long again for each of these in a round trip, which it must wait for in any case.
const PIECE_TIME: Duration = Duration::from_millis(20);

#[derive(PartialEq, Eq)]
pub(crate) enum Wants {
    Data,
    /// Only where the data is.
    Extents,
    /// See [`Request::Changes`](crate::Request::Changes).
    Changes {
        since: Vec<CopyId>,
        with_extents: bool,
    },
}

/// Where a read is answered.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Source {
    Local(VersionId),
    Peer,
    /// Nowhere yet.
    Wait,
    Fail(RequestError),
}

pub(crate) struct Read {
    pub(crate) origin: Origin,
    pub(crate) export: Export,
    pub(crate) offset: u64,
    pub(crate) length: u32,
    pub(crate) arrived: Duration,
    pub(crate) wants: Wants,
}

struct Started {
    read: Read,
    /// The reply waits until so many writes have completed,
    writes: u64,
    /// and until this commit is durable, which made the version what it is.
    made: Ticket,
    result: Option<Result<Reply, RequestError>>,
}

/// How far the peer has answered a read.
#[derive(Default)]
struct Gathered {
    parts: Vec<Bytes>,
    bytes: u32,
    /// Of the piece that is under way.
    asked_bytes: u32,
    /// Than this node's volume. That counts only once the client is shown it.
    may_be_newer: bool,
}

struct PeersAnswer {
    token: u64,
    result: Result<Reply, RequestError>,
    is_changed: bool,
}

const MAX_SEEN: usize = 1 << 16;

#[derive(Default)]
pub(crate) struct Reads {
    waiting: Vec<Read>,
    /// They found a block that the peer could not repair.
    damaged: Vec<Read>,
    /// Both by token.
    on_disk: BTreeMap<u64, Box<Started>>,
    forwarded: BTreeMap<u64, Read>,
    /// For each of `forwarded`.
    gathered: BTreeMap<u64, Gathered>,
    tokens: u64,
    /// The link's shortest.
    pub(crate) round_trip: Duration,
    /// Those of `forwarded` that wait only for the map.
    answers: Vec<PeersAnswer>,
    /// They have their result, and wait until it is safe to show.
    #[expect(clippy::vec_box, reason = "they come from `on_disk`")]
    finished: Vec<Box<Started>>,
    ahead: BTreeSet<ClientId>,
    /// The peer's writes that they may have seen.
    seen: Tip,
    /// The writes in doubt that each client may have read here. One of them may have been acknowledged.
    doubtful: BTreeMap<ClientId, Tip>,
}

impl Read {
    pub(crate) fn blocks(&self) -> Range<u32> {
        blocks_of(self.offset, self.length.into())
    }

    /// Only for a client's read of the volume. Nobody goes on alone for the sake of a copy.
    fn waiting(&self) -> Option<Waiting> {
        let (Origin::Client(caller), Export::Volume) = (self.origin, self.export) else {
            return None;
        };
        Some(Waiting { since: caller.sent_after, bytes: self.bytes() })
    }

    fn bytes(&self) -> usize {
        if self.wants == Wants::Data { self.length as usize } else { 0 }
    }

    /// The offset and the length that the peer is asked for next.
    fn piece(&self, gathered: &Gathered, round_trip: Duration) -> (u64, u32) {
        let (offset, left) =
            (self.offset + u64::from(gathered.bytes), self.length - gathered.bytes);
        let most = u128::from(PIECE_BYTES) * (1 + round_trip.as_micros() / PIECE_TIME.as_micros());
        let most = u32::try_from(most - u128::from(offset % PIECE_BYTES)).unwrap_or(u32::MAX);
        (offset, if self.bytes() > LONG_BYTES { left.min(most) } else { left })
    }

    /// Whether the result is one that the peer could rightly have given.
    fn fits(&self, reply: &Reply, gathered: &Gathered) -> bool {
        match (reply, &self.wants) {
            (Reply::Data(parts), Wants::Data) => {
                parts.iter().map(Bytes::len).sum::<usize>() == gathered.asked_bytes as usize
            }
            (Reply::Extents(extents), Wants::Extents) => {
                let length: u64 = extents.iter().map(|extent| u64::from(extent.length)).sum();
                (1..=self.length.into()).contains(&length) && extents.iter().all(|it| it.length > 0)
            }
            _ => false,
        }
    }

    fn fail(self, out: &mut Out, error: RequestError) {
        self.reply(out, Err(error), false);
    }

    fn reply(self, out: &mut Out, result: Result<Reply, RequestError>, is_changed: bool) {
        out.counters.client_reads_total +=
            u64::from(result.is_ok() && self.origin.client().is_some());
        self.origin.reply_to_read(out, result, is_changed);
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

    /// Unknown and missing blocks count as data, so that no client skips them as zeros. `None`: later.
    fn extents(&self, versions: &Versions, version: VersionId) -> Option<Vec<Extent>> {
        let (contents, mut blocks) = (versions.contents(), self.blocks());
        let (changed, end) = versions.map().changed_from(version, blocks.start)?;
        let slice_end = contents.end_of_slice(version, blocks.start, MAX_EXTENTS);
        blocks.end = blocks.end.min(end).min(slice_end.unwrap_or(u32::MAX));
        let slots = versions.map().load(blocks.clone())?.slots(version);
        let part = |set| contents.set(set).within(blocks.clone());
        let data: BlockSet = slots.into_iter().map(|(block, _)| block).collect();
        let data = data.union(&part(Set::Unknown(version))).union(&part(Set::Missing(version)));
        for set in [&data, &changed.within(blocks.clone())] {
            let first_too_many = set.ranges().nth(MAX_EXTENTS);
            blocks.end = blocks.end.min(first_too_many.map_or(u32::MAX, |run| run.start));
        }
        let all = BlockSet::from(blocks.clone());
        // Until a copy's map has come from the peer, any of its blocks may be a changed one.
        let mut copies = versions.catalogue().copies().iter();
        let changed = match copies.any(|it| it.lacks_map && it.version == Some(version)) {
            true => all.clone(),
            false => changed.within(blocks.clone()),
        };
        let zeros = all.without(&data);
        let extents = changes::extents(self.offset, self.length, blocks, &zeros, &changed);
        Some(extents.take(MAX_EXTENTS).collect())
    }

    /// For one that wants no data. `None`: later.
    fn describe(
        &self,
        versions: &Versions,
        version: VersionId,
    ) -> Option<Result<Reply, RequestError>> {
        let Wants::Changes { since, with_extents } = &self.wants else {
            return Some(Ok(Reply::Extents(self.extents(versions, version)?)));
        };
        let is_gone = |&id| versions.snapshots().get(id).is_none_or(|it| it.is_given_up);
        if since.iter().any(is_gone) {
            return Some(Err(RequestError::NoSuchExport));
        }
        let older: Option<Vec<_>> = since.iter().map(|&id| versions.whole_snapshot(id)).collect();
        let is_whole = versions.is_whole(version) && !versions.contents().is_excerpt(version);
        let Some(older) = older.filter(|_| is_whole) else {
            return Some(Err(RequestError::Unavailable));
        };
        let extents = if *with_extents { self.extents(versions, version)? } else { Vec::new() };
        let since = |it| changes::describe(versions, [version, it], self.offset, self.length);
        let changes = older.into_iter().map(since).collect::<Option<_>>()?;
        Some(Ok(Reply::Changes { extents, changes }))
    }
}

impl Reads {
    /// `None` if it needs no serving, and has had its reply.
    fn checked(versions: &Versions, out: &mut Out, read: Read) -> Option<Read> {
        let end = read.offset.checked_add(read.length.into());
        let too_long = read.wants == Wants::Data && read.length as usize > MAX_REQUEST_BYTES;
        let result = match read.wants {
            _ if too_long || end.is_none_or(|end| end > offset_of(versions.volume_blocks())) => {
                Err(RequestError::OutOfRange)
            }
            _ if read.length > 0 => return Some(read),
            Wants::Data => Ok(Reply::Data(Vec::new())),
            Wants::Extents => Ok(Reply::Extents(Vec::new())),
            Wants::Changes { .. } => Err(RequestError::OutOfRange),
        };
        read.reply(out, result, false);
        None
    }

    pub(crate) fn push(&mut self, versions: &Versions, out: &mut Out, read: Read) {
        self.waiting.extend(Reads::checked(versions, out, read));
    }

    /// For a look at the peer's own version.
    pub(crate) fn ask_peer(&mut self, versions: &Versions, out: &mut Out, read: Read) {
        Reads::checked(versions, out, read).into_iter().for_each(|read| self.forward(out, read));
    }

    pub(crate) fn is_idle(&self) -> bool {
        self.waiting.is_empty()
            && self.damaged.is_empty()
            && self.on_disk.is_empty()
            && self.forwarded.is_empty()
            && self.finished.is_empty()
    }

    /// Of this node's own clients. `is_held`: those that have not started wait for the peer, and
    /// `is_unconfirmed`: so do the writes that the finished ones have seen.
    pub(crate) fn waiting_for_peer(&self, is_held: bool, is_unconfirmed: bool) -> Option<Waiting> {
        let held = self.waiting.iter().filter(|_| is_held);
        let finished = self.finished.iter().filter(|_| is_unconfirmed).map(|it| &it.read);
        self.forwarded.values().chain(held).chain(finished).find_map(Read::waiting)
    }

    pub(crate) fn waiting_clients(&self) -> impl Iterator<Item = ClientId> {
        self.waiting
            .iter()
            .filter(|read| read.export == Export::Volume)
            .filter_map(|read| read.origin.client())
    }

    /// Some read of these blocks of the volume has yet to start, and is not `client`'s own.
    pub(crate) fn others_wait_for(&self, blocks: &Range<u32>, client: Option<ClientId>) -> bool {
        (self.waiting.iter())
            .filter(|read| read.export == Export::Volume && read.origin.client() != client)
            .any(|read| overlap(&read.blocks(), blocks))
    }

    pub(crate) fn run(
        &mut self,
        versions: &mut Versions,
        out: &mut Out,
        reader: &mut Reader,
        writes: &Writes,
        source: impl Fn(&Versions, &Read) -> Source,
    ) {
        let (mut surveys, mut forwarded) =
            (0, self.forwarded.values().map(Read::bytes).sum::<usize>());
        for read in std::mem::take(&mut self.waiting) {
            match source(versions, &read) {
                Source::Fail(error) => read.fail(out, error),
                Source::Wait => self.waiting.push(read),
                _ if read.export == Export::Volume && writes.is_interrupted(&read.blocks()) => {
                    self.waiting.push(read)
                }
                Source::Local(_) if read.wants != Wants::Data && surveys == SURVEYS_PER_TURN => {
                    out.resume(Work::Reads);
                    self.waiting.push(read);
                }
                Source::Local(version) => {
                    let is_survey = read.wants != Wants::Data;
                    match self.start(versions, reader, writes, read, version) {
                        Ok(()) => surveys += usize::from(is_survey),
                        Err(read) => self.waiting.push(read),
                    }
                }
                Source::Peer
                    if read.origin.token().is_some()
                        || matches!(read.wants, Wants::Changes { .. }) =>
                {
                    read.fail(out, RequestError::Unavailable)
                }
                Source::Peer if forwarded >= MOST_FORWARDED_BYTES => self.waiting.push(read),
                Source::Peer => {
                    forwarded += read.bytes();
                    self.forward(out, read);
                }
            }
        }
    }

    fn forward(&mut self, out: &mut Out, read: Read) {
        self.forward_piece(out, read, Gathered::default());
    }

    fn forward_piece(&mut self, out: &mut Out, read: Read, gathered: Gathered) {
        self.tokens += 1;
        let (offset, length) = read.piece(&gathered, self.round_trip);
        self.gathered.insert(self.tokens, Gathered { asked_bytes: length, ..gathered });
        let export =
            twins::Export(if let Export::Copy(id) = read.export { Some(id) } else { None });
        let (token, extents) = (self.tokens, read.wants == Wants::Extents);
        out.send(Lane::Writes, ClientMessage::Read { token, export, offset, length, extents });
        self.forwarded.insert(token, read);
    }

    pub(crate) fn answered(
        &mut self,
        token: u64,
        result: Result<Reply, RequestError>,
        is_changed: bool,
    ) -> Result<(), LinkLoss> {
        let read = self.forwarded.get(&token).ok_or(LinkLoss::BadMessage)?;
        require(result.as_ref().ok().is_none_or(|reply| read.fits(reply, &self.gathered[&token])))?;
        require(self.answers.iter().all(|it| it.token != token))?;
        // The peer may have yet to hear of a copy that this node lists.
        let result = result.map_err(|it| {
            if it == RequestError::NoSuchExport { RequestError::Unavailable } else { it }
        });
        self.answers.push(PeersAnswer { token, result, is_changed });
        Ok(())
    }

    /// `is_newer` says whether this node's volume may be older in some blocks, once it can tell.
    pub(crate) fn pass_answers_on(
        &mut self,
        out: &mut Out,
        is_newer: impl Fn(&Read, bool) -> Option<bool>,
    ) {
        for answer in std::mem::take(&mut self.answers) {
            let read = &self.forwarded[&answer.token];
            if answer.result.is_ok() && read.export == Export::Volume {
                let Some(is_newer) = is_newer(read, answer.is_changed) else {
                    self.answers.push(answer);
                    continue;
                };
                self.gathered.entry(answer.token).and_modify(|it| it.may_be_newer |= is_newer);
            }
            self.gather(out, answer);
        }
    }

    fn gather(&mut self, out: &mut Out, answer: PeersAnswer) {
        let PeersAnswer { token, mut result, .. } = answer;
        let (read, mut gathered) =
            self.forwarded.remove(&token).zip(self.gathered.remove(&token)).expect("it is awaited");
        if let Ok(Reply::Data(parts)) = &mut result {
            gathered.bytes += gathered.asked_bytes;
            gathered.parts.append(parts);
            if gathered.bytes < read.length {
                return self.forward_piece(out, read, gathered);
            }
            *parts = gathered.parts;
        }
        self.ahead.extend(read.origin.client().filter(|_| gathered.may_be_newer && result.is_ok()));
        read.reply(out, result, false);
    }

    /// False if that makes more generations than any one session writes in.
    pub(crate) fn may_have_seen(&mut self, writes: &Tip) -> bool {
        writes.write_numbers().for_each(|write_number| self.seen.add(write_number));
        self.seen.write_numbers().count() <= MAX_SEEN
    }

    /// At a meeting, after which they may see all that the peer has. Those who are still ahead have
    /// seen nothing else, or they would have been closed.
    pub(crate) fn follow(&mut self, peers_tip: &Tip, lacks_some: bool) {
        let matters = lacks_some || !self.ahead.is_empty();
        self.seen = if matters { peers_tip.clone() } else { Tip::default() };
    }

    /// The clients that would see a block go back if `tip` served them.
    pub(crate) fn ahead_of(&self, versions: &Versions, tip: &Tip) -> BTreeSet<ClientId> {
        let is_safe = self.ahead.is_empty() || versions.history().contains(tip, &self.seen);
        if is_safe { BTreeSet::new() } else { self.ahead.clone() }
    }

    /// The clients that have read a write in doubt which the peer lacks, and which may have been
    /// acknowledged. One that the peer's own node took back at a cut has not.
    pub(crate) fn doubting(&self, versions: &Versions, met: &Met) -> BTreeSet<ClientId> {
        let may_go = |read: &Tip| {
            let lacking = versions.history().lacking(&met.peers_tip, read);
            lacking.write_numbers().any(|write| Some(write.generation) != met.made_again)
        };
        self.doubtful.iter().filter(|(_, read)| may_go(read)).map(|(&client, _)| client).collect()
    }

    /// Nobody is ahead once the disk has a volume with all that they have read.
    pub(crate) fn catch_up(&mut self, versions: &Versions) {
        if versions.doubt().is_empty() {
            self.doubtful.clear();
        }
        if !self.ahead.is_empty() && versions.is_durable(versions.last_switch()) {
            self.ahead = self.ahead_of(versions, versions.tip());
        }
    }

    /// Gives the read back if the map says "later".
    fn start(
        &mut self,
        versions: &mut Versions,
        reader: &mut Reader,
        writes: &Writes,
        read: Read,
        version: VersionId,
    ) -> Result<(), Read> {
        let (blocks, mut entries) = (read.blocks(), Vec::new());
        let result = if read.wants == Wants::Data {
            let Some(view) = versions.map().load(blocks.clone()) else { return Err(read) };
            if versions.set(Set::Unknown(version)).intersects(blocks.clone()) {
                Some(Err(RequestError::Unavailable))
            } else {
                entries = view.slots(version);
                entries.is_empty().then(|| read.assemble(Vec::new()))
            }
        } else {
            let Some(result) = read.describe(versions, version) else { return Err(read) };
            Some(result)
        };
        let (writes, made) = match read.export {
            Export::Volume => (writes.needed_for(&blocks), versions.last_switch()),
            Export::Copy(_) | Export::Frozen(_) | Export::Now => (0, versions.ticket()),
        };

        if let (Export::Volume, Some(client)) = (read.export, read.origin.client()) {
            for write in versions.doubt_index().overlapping(&blocks) {
                self.doubtful.entry(client).or_default().add(write);
            }
        }
        let started = Box::new(Started { read, writes, made, result });
        if started.result.is_some() {
            self.finished.push(started);
        } else {
            self.tokens += 1;
            reader.start(versions, entries, Job::Client(self.tokens));
            self.on_disk.insert(self.tokens, started);
        }
        Ok(())
    }

    pub(crate) fn data_read(&mut self, versions: &Versions, token: u64, blocks: Vec<Block>) {
        let Some(mut started) = self.on_disk.remove(&token) else { return };
        let mut damaged = blocks.iter().filter(|block| block.data.is_none()).peekable();
        let is_overwritten = |block: &Block| !versions.map().shows(versions.volume(), block);
        if damaged.peek().is_none() || started.read.export != Export::Volume {
            started.result = Some(started.read.assemble(blocks));
            self.finished.push(started);
        } else if damaged.any(is_overwritten) {
            self.waiting.push(started.read);
        } else {
            self.damaged.push(started.read);
        }
    }

    /// A leader may lack our version of a damaged block only because a newer one is on its way here.
    pub(crate) fn give_up_damaged(&mut self, out: &mut Out, follows: bool) {
        for read in std::mem::take(&mut self.damaged) {
            if follows && read.origin.token().is_none() {
                self.forward(out, read);
            } else {
                read.fail(out, RequestError::Unavailable);
            }
        }
    }

    /// Replies to the reads whose result nothing can take back.
    pub(crate) fn complete(&mut self, versions: &Versions, out: &mut Out, writes: &Writes) {
        let is_safe = |read: &mut Box<Started>| {
            read.writes <= writes.completed() && versions.is_durable(read.made)
        };
        for started in self.finished.extract_if(.., is_safe) {
            let Started { read, result, .. } = *started;
            let is_changed =
                read.origin.token().is_some() && versions.may_have_changed(read.blocks());
            read.reply(out, result.expect("it has finished"), is_changed);
        }
    }

    /// What reads saw may include writes that are now interrupted, or their disk may never answer.
    /// So they start again.
    pub(crate) fn restart(&mut self) {
        let started =
            std::mem::take(&mut self.on_disk).into_values().chain(self.finished.drain(..));
        self.waiting.extend(started.map(|started| started.read));
    }

    /// The session has ended.
    pub(crate) fn interrupt(&mut self, out: &mut Out) {
        self.restart();
        self.gathered.clear();
        self.answers.clear();
        self.waiting.retain(|read| read.origin.token().is_none());
        for read in std::mem::take(&mut self.forwarded).into_values() {
            match read.origin {
                Origin::Operator(id) => out.answer(id, Err(Refusal::NoLink)),
                Origin::Client(_) | Origin::Peer(_) => self.waiting.push(read),
            }
        }
    }

    /// Fails the clients' reads of the volume that are this node's to answer: all, or one client's.
    pub(crate) fn fail(&mut self, out: &mut Out, client: Option<ClientId>, error: RequestError) {
        let is_meant = |read: &Read| {
            read.export == Export::Volume
                && read.origin.client().is_some_and(|it| client.is_none_or(|meant| it == meant))
        };
        let on_disk = self
            .on_disk
            .extract_if(.., |_, started| is_meant(&started.read))
            .map(|(_, started)| started);
        let started =
            on_disk.chain(self.finished.extract_if(.., |started| is_meant(&started.read)));
        let reads = started
            .map(|started| started.read)
            .chain(self.waiting.extract_if(.., |read| is_meant(read)));
        reads.for_each(|read| read.fail(out, error));
        self.ahead.retain(|&it| client.is_some_and(|meant| it != meant));
        self.doubtful.retain(|&it, _| client.is_some_and(|meant| it != meant));
    }
}
