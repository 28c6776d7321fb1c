//! A full disk may give up its volume or its replica, since the peer has their writes. But a block may
//! have rotted there unread, and nothing scrubs a pair that is not level. So the peer first reads its
//! volume wherever this disk is about to drop data, and mends it from here.

use std::time::Duration;

use twinvol_store::{Block, BlockSet};

use crate::api::{Asker, CommandId, Lane, LinkLoss, Refusal};
use crate::out::Out;
use crate::reader::{Job, Reader, SessionJob};
use crate::versions::Versions;
use crate::wire::{ReadableMessage, require};

/// About so many blocks go into one question, and at most so many into one read.
const BLOCKS_ASKED: usize = 4096;
const BLOCKS_READ: u64 = 256;

/// On the node whose disk is full.
struct Asking {
    since: Duration,
    /// The blocks from which each version has yet to be asked about.
    volume_from: Option<u32>,
    replica_from: Option<u32>,
    awaits_peer: bool,
    is_readable: bool,
    /// Each is an `empty`. Without any, a write wants the replica's room.
    commands: Vec<(CommandId, Option<Asker>)>,
}

/// On its peer.
struct Reading {
    left: BlockSet,
    is_under_way: bool,
    is_readable: bool,
}

/// The peer can read, durably, all that it was asked about.
pub(crate) enum MayDrop {
    Replica,
    Both(Vec<(CommandId, Option<Asker>)>),
}

#[derive(Default)]
pub(crate) struct Readable {
    asking: Option<Asking>,
    reading: Option<Reading>,
    /// No write waits for another try before then.
    failed_until: Duration,
}

impl Asking {
    fn next_blocks(&mut self, versions: &Versions) -> Option<BlockSet> {
        let (contents, volume) = (versions.contents(), versions.volume());
        if let Some(from) = self.volume_from {
            let entries;
            (entries, self.volume_from) = contents.page(volume, from, BLOCKS_ASKED);
            return Some(entries.into_iter().map(|(block, _)| block).collect());
        }
        let (from, replica) = (self.replica_from?, versions.replica()?);
        self.replica_from = contents.reach_of_differences([replica, volume], from, BLOCKS_ASKED);
        let to = self.replica_from.unwrap_or(u32::MAX).min(versions.volume_blocks());
        Some(contents.differences(replica, volume, from.min(to)..to))
    }
}

impl Readable {
    pub(crate) fn ask_about_replica(&mut self, out: &mut Out) -> &mut Self {
        out.goes_on |= self.asking.is_none();
        self.asking.get_or_insert(Asking {
            since: out.now,
            volume_from: None,
            replica_from: Some(0),
            awaits_peer: false,
            is_readable: true,
            commands: Vec::new(),
        });
        self
    }

    /// A command that finds another waiting shares its outcome.
    pub(crate) fn ask_about_both(&mut self, out: &mut Out, id: CommandId, asker: Option<Asker>) {
        let asking = self.ask_about_replica(out).asking.as_mut().expect("it has just begun");
        if asking.commands.is_empty() {
            asking.volume_from = Some(0);
        }
        asking.commands.push((id, asker));
    }

    /// Whether a write that needs the replica's room should wait for the answer. The asking goes on without it.
    pub(super) fn is_worth_a_wait(&self, versions: &Versions, now: Duration) -> bool {
        now >= self.failed_until
            && self.asking.as_ref().is_none_or(|it| now < it.since + versions.config().peer_search)
    }

    /// The peer's pulse has holes, and will show when those are mended.
    pub(super) fn peer_has_holes(&mut self) {
        self.failed_until = Duration::ZERO;
    }

    pub(super) fn receive(
        &mut self,
        versions: &Versions,
        message: ReadableMessage,
    ) -> Result<(), LinkLoss> {
        match message {
            ReadableMessage::Ask(left) => {
                require(self.reading.is_none() && versions.is_in_volume(&left))?;
                self.reading = Some(Reading { left, is_under_way: false, is_readable: true });
            }
            ReadableMessage::Answer { is_readable } => {
                let asking = self.asking.as_mut().filter(|it| it.awaits_peer);
                let asking = asking.ok_or(LinkLoss::BadMessage)?;
                (asking.awaits_peer, asking.is_readable) = (false, is_readable);
            }
        }
        Ok(())
    }

    /// Asks the next question, if there is one.
    pub(crate) fn poll_asking(&mut self, versions: &Versions, out: &mut Out) -> Option<MayDrop> {
        let asking = self.asking.as_mut().filter(|it| !it.awaits_peer)?;
        if let Some(blocks) = asking.next_blocks(versions).filter(|_| asking.is_readable) {
            asking.awaits_peer = !blocks.is_empty();
            match asking.awaits_peer {
                true => out.send(Lane::Control, ReadableMessage::Ask(blocks)),
                false => out.goes_on = true,
            }
            return None;
        }
        let Asking { is_readable, commands, .. } = self.asking.take()?;
        if !is_readable {
            self.failed_until = out.now + versions.config().disk_timeout;
            commands.into_iter().for_each(|(id, _)| out.answer(id, Err(Refusal::PeerHasHoles)));
            return None;
        }
        Some(if commands.is_empty() { MayDrop::Replica } else { MayDrop::Both(commands) })
    }

    pub(super) fn poll_reading(
        &mut self,
        versions: &mut Versions,
        out: &mut Out,
        reader: &mut Reader,
    ) {
        let Some(reading) = self.reading.as_mut().filter(|it| !it.is_under_way) else { return };
        if !reading.left.is_empty() {
            let (blocks, volume) = (reading.left.take_front(BLOCKS_READ), versions.volume());
            let entries = blocks.ranges().flat_map(|run| versions.contents().slots_in(volume, run));
            let entries = Vec::from_iter(entries);
            reading.is_under_way = !entries.is_empty();
            match reading.is_under_way {
                true => {
                    reader.start(versions, entries, Job::Session(out.link, SessionJob::Readable))
                }
                false => out.goes_on = true,
            }
        // A power loss would undo a repair that is not yet durable.
        } else if !reader.is_mending() {
            out.send(Lane::Control, ReadableMessage::Answer { is_readable: reading.is_readable });
            self.reading = None;
        }
    }

    /// The reader has repaired what it could.
    pub(super) fn read(&mut self, blocks: &[Block]) {
        let Some(reading) = &mut self.reading else { return };
        reading.is_under_way = false;
        reading.is_readable &= blocks.iter().all(|block| block.data.is_some());
    }

    pub(super) fn end(self, out: &mut Out) {
        let commands = self.asking.into_iter().flat_map(|it| it.commands);
        commands.for_each(|(id, _)| out.answer(id, Err(Refusal::Interrupted)));
    }
}
