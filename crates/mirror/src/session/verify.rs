//! Comparing the two nodes' contents while clients write.
//!
//! The leader reads a stretch of the volume and sends a marker among the writes. The follower
//! reads the same stretch when it reaches the marker. Both then see the same writes, so any
//! difference is real.
//!
//! Meanwhile each node reads what its copies do not share with its volume, so that damage to those is
//! repaired too. Copies never change, and their checksums show that they are what was set aside.

use std::collections::BTreeMap;
use std::ops::Range;

use twinvol_store::{Block, Entry, Set, Slice, VersionId};

use crate::api::{Answer, CommandId, Lane, LinkLoss, Refusal, Verification};
use crate::feed::Outbound;
use crate::out::{Out, Work};
use crate::reader::{Job, Reader, SessionJob};
use crate::versions::Versions;
use crate::wire::{Hash, Ordered, VerifyMessage, hash};

const ALL: Range<u32> = 0..u32::MAX;
/// The follower reads no more than this of one stretch. If it has more, they differ anyway.
const MAX_STRETCH_BLOCKS: usize = 4096;

/// `None` for a block that cannot be read.
type Hashes = Vec<(u32, Option<Hash>)>;

#[derive(Default)]
struct Run {
    blocks: Range<u32>,
    next_block: Option<u32>,
    /// By first block: whichever node's hashes came first.
    stretches: BTreeMap<u32, Option<Hashes>>,
    result: Verification,
    peer_asked: bool,
    /// How many of the two nodes have read their copies.
    copies_read: u8,
}

/// One node's pass over its copies.
#[derive(Default)]
struct Copies {
    blocks: Range<u32>,
    version: VersionId,
    next_block: u32,
    is_reading: bool,
    repaired: u64,
    damaged: u64,
}

impl Copies {
    fn of(blocks: Range<u32>) -> Copies {
        Copies { next_block: blocks.start, blocks, ..Copies::default() }
    }

    /// The next few blocks that are in a slot which the volume does not have, if any are known yet.
    /// `None` at the end.
    fn next_entries(&mut self, versions: &Versions, enough: usize) -> Option<Vec<(u32, Entry)>> {
        let (contents, volume) = (versions.contents(), versions.volume());
        let version = versions.catalogue().versions().filter(|&it| it >= self.version).min()?;
        let from = if version == self.version { self.next_block } else { self.blocks.start };
        let last = self.blocks.end.min(versions.volume_blocks());
        if from >= last {
            return None;
        }
        let reach = contents.reach_of_differences([version, volume], from, enough);
        let reach = reach.filter(|_| !contents.is_excerpt(version));
        let blocks = from..reach.unwrap_or(u32::MAX).min(last);
        let map = versions.map();
        let entries = match contents.is_excerpt(version) {
            // It has few blocks, so the first part reads them all.
            true if from > 0 => Some(Vec::new()),
            true => map.slots_among(version, contents.set(Set::Changed(version))),
            false => map
                .differences([version, volume], blocks.clone())
                .and_then(|differing| map.slots_among(version, &differing)),
        };
        let Some(entries) = entries else { return Some(Vec::new()) };
        (self.version, self.next_block) = match blocks.end {
            end if end < last => (version, end),
            _ => (VersionId(version.0 + 1), self.blocks.start),
        };
        Some(entries)
    }
}

#[derive(Default)]
pub(super) struct Verifier {
    commands: Vec<(CommandId, Range<u32>)>,
    run: Option<Run>,
    copies: Option<Copies>,
    /// Once [`Self::has_run`] has been asked: its answer.
    has_run: Option<bool>,
}

impl Verifier {
    /// A command that finds the same comparison running shares its result, and waits for any other.
    pub(super) fn start(&mut self, out: &mut Out, leads: bool, id: CommandId, blocks: Range<u32>) {
        self.commands.push((id, blocks.clone()));
        self.ask(out, leads, blocks);
    }

    /// One is running, or somebody on this node waits for one.
    pub(super) fn is_wanted(&self) -> bool {
        self.has_work() || !self.commands.is_empty() || self.has_run == Some(false)
    }

    /// Whether a comparison has ended since the first call, which starts one.
    pub(super) fn has_run(&mut self, out: &mut Out, leads: bool) -> bool {
        if self.has_run.is_none() {
            self.ask(out, leads, ALL);
        }
        *self.has_run.get_or_insert(false)
    }

    /// The next call of [`Self::has_run`] is a first one again.
    pub(super) fn forget_run(&mut self) {
        self.has_run = None;
    }

    fn ask(&mut self, out: &mut Out, leads: bool, blocks: Range<u32>) {
        if leads {
            self.running(out, blocks);
        } else {
            out.send(Lane::Control, VerifyMessage::Start(blocks));
        }
    }

    fn running(&mut self, out: &mut Out, blocks: Range<u32>) -> &mut Run {
        let next_block = blocks.start;
        if self.run.is_none() {
            out.send(Lane::Control, VerifyMessage::ReadCopies(blocks.clone()));
            self.copies = Some(Copies::of(blocks.clone()));
        }
        self.run.get_or_insert_with(|| Run {
            blocks,
            next_block: Some(next_block),
            ..Run::default()
        })
    }

    pub(super) fn receive(
        &mut self,
        out: &mut Out,
        leads: bool,
        message: VerifyMessage,
    ) -> Result<(), LinkLoss> {
        match (message, leads) {
            (VerifyMessage::Start(blocks), true) => self.running(out, blocks).peer_asked = true,
            (VerifyMessage::ReadCopies(blocks), false) if self.copies.is_none() => {
                self.copies = Some(Copies::of(blocks))
            }
            (VerifyMessage::CopiesRead { repaired, damaged }, true) => {
                self.count_copies(repaired, damaged)
            }
            (VerifyMessage::Checked { start, hashes, repaired }, true) => {
                self.compare(start, hashes, repaired)
            }
            (VerifyMessage::Finished(result, blocks), false) => {
                self.finish(out, false, &blocks, &result)
            }
            _ => return Err(LinkLoss::BadMessage),
        }
        Ok(())
    }

    /// On either node: reads one more slice of its copies.
    pub(super) fn poll_copies(
        &mut self,
        versions: &mut Versions,
        out: &mut Out,
        reader: &mut Reader,
        leads: bool,
        clients_are_writing: bool,
    ) {
        let Some(copies) = self.copies.as_mut().filter(|it| !it.is_reading) else { return };
        match copies.next_entries(versions, if clients_are_writing { 64 } else { 256 }) {
            Some(entries) if entries.is_empty() => {
                out.resume_if(!versions.map().is_loading(), Work::Verify)
            }
            Some(entries) => {
                copies.is_reading = true;
                reader.start(versions, entries, Job::Session(out.link, SessionJob::VerifyCopy));
            }
            None => {
                let Copies { repaired, mut damaged, blocks, .. } =
                    self.copies.take().expect("it was just seen");
                // These have no slot to read. The first part counts them all.
                if blocks.start == 0 {
                    damaged += versions.gone_from_copies();
                }
                if leads {
                    self.count_copies(repaired, damaged);
                } else {
                    out.send(Lane::Control, VerifyMessage::CopiesRead { repaired, damaged });
                }
            }
        }
    }

    pub(super) fn copy_read(&mut self, blocks: &[Block], repaired: u64) {
        let Some(copies) = &mut self.copies else { return };
        copies.is_reading = false;
        copies.repaired += repaired;
        copies.damaged += blocks.iter().filter(|block| block.data.is_none()).count() as u64;
    }

    /// What one node could not repair, the other has not either. So that is counted once.
    fn count_copies(&mut self, repaired: u64, damaged: u64) {
        let Some(Run { result, copies_read, .. }) = &mut self.run else { return };
        *copies_read = copies_read.saturating_add(1);
        result.repaired_blocks = result.repaired_blocks.saturating_add(repaired);
        result.damaged_copy_blocks = result.damaged_copy_blocks.max(damaged);
    }

    /// If not, [`Self::poll`] and [`Self::poll_copies`] would do nothing.
    pub(super) fn has_work(&self) -> bool {
        self.run.is_some() || self.copies.is_some()
    }

    pub(super) fn poll(
        &mut self,
        versions: &mut Versions,
        out: &mut Out,
        reader: &mut Reader,
        feed: &mut Outbound,
        clients_are_writing: bool,
    ) {
        let Some(run) = &mut self.run else { return };
        let (at_once, blocks) = if clients_are_writing { (1, 64) } else { (8, 256) };
        let end = run.blocks.end.min(versions.volume_blocks());
        while let Some(start) =
            run.next_block.filter(|&it| it < end && run.stretches.len() < at_once)
        {
            let slice = versions.map().slice(versions.volume(), start, blocks);
            let Some(Slice { mut entries, next }) = slice else { return };
            entries.retain(|(block, _)| *block < end);
            run.next_block = next.filter(|&next| next < end);
            run.stretches.insert(start, None);
            feed.send_in_order(Ordered::Check(start..run.next_block.unwrap_or(end)));
            reader.start(versions, entries, Job::Session(out.link, SessionJob::Verify(start)));
        }
        if let Some(run) = self.run.take_if(|run| run.stretches.is_empty() && run.copies_read >= 2)
        {
            if run.peer_asked {
                out.send(
                    Lane::Control,
                    VerifyMessage::Finished(run.result.clone(), run.blocks.clone()),
                );
            }
            self.finish(out, true, &run.blocks, &run.result);
        }
    }

    /// The follower has reached the marker, and has loaded its part of the map.
    pub(super) fn check(
        versions: &mut Versions,
        out: &Out,
        reader: &mut Reader,
        blocks: Range<u32>,
    ) {
        let view = versions.map().load(blocks.clone()).expect("the caller has loaded it");
        let mut entries = view.slots(versions.volume());
        entries.truncate(MAX_STRETCH_BLOCKS);
        reader.start(versions, entries, Job::Session(out.link, SessionJob::Verify(blocks.start)));
    }

    pub(super) fn read(
        &mut self,
        out: &mut Out,
        leads: bool,
        start: u32,
        blocks: &[Block],
        repaired: u64,
    ) {
        let hashes =
            blocks.iter().map(|block| (block.number, block.data.as_deref().map(hash))).collect();
        if leads {
            self.compare(start, hashes, repaired);
        } else {
            out.send(Lane::Bulk, VerifyMessage::Checked { start, hashes, repaired });
        }
    }

    fn compare(&mut self, start: u32, hashes: Hashes, repaired: u64) {
        let Some(Run { stretches, result, .. }) = &mut self.run else { return };
        let Some(stretch) = stretches.get_mut(&start) else { return };
        result.repaired_blocks = result.repaired_blocks.saturating_add(repaired);
        let Some(others) = stretch.take() else {
            *stretch = Some(hashes);
            return;
        };
        stretches.remove(&start);
        let mut others: BTreeMap<_, _> = others.into_iter().collect();
        let matched: Vec<_> = hashes
            .into_iter()
            .map(|(block, hash)| (block, others.remove(&block) == Some(hash) && hash.is_some()))
            .collect();
        for (block, same) in
            matched.into_iter().chain(others.into_keys().map(|block| (block, false)))
        {
            result.compared_blocks += 1;
            result.differing_blocks += u64::from(!same);
            if !same && result.examples.len() < Verification::MAX_EXAMPLES {
                result.examples.push(block);
            }
        }
    }

    /// Answers those who asked for these blocks, and begins on what is still asked for.
    fn finish(&mut self, out: &mut Out, leads: bool, blocks: &Range<u32>, result: &Verification) {
        if self.has_run == Some(false) && *blocks == ALL {
            self.has_run = Some(true);
            out.resume(Work::Verify);
        }
        for (id, _) in self.commands.extract_if(.., |it| it.1 == *blocks) {
            out.answer(id, Ok(Answer::Verified(result.clone())));
        }
        let whole = (self.has_run == Some(false)).then_some(ALL);
        if let Some(next) = whole.or(self.commands.first().map(|it| it.1.clone())) {
            self.ask(out, leads, next);
            out.resume(Work::Verify);
        }
    }

    pub(super) fn end(self, out: &mut Out) {
        self.commands.into_iter().for_each(|(id, _)| out.answer(id, Err(Refusal::Interrupted)));
    }
}
