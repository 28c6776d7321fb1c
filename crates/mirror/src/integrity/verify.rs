//! Comparing the two nodes' contents while clients write.
//!
//! The first node reads a stretch of the volume and sends a marker among the writes. The second
//! reads the same stretch when it reaches the marker. Both then see the same writes, so any
//! difference is real.

use std::collections::BTreeMap;
use std::ops::Range;

use twinvol_store::{Block, View};

use super::reader::{Job, Reader, SessionJob};
use crate::local::Local;
use crate::seat::Seat;
use crate::wire::{Hash, VerifyMessage, hash};
use crate::{Answer, CommandId, Lane, LinkLoss, Refusal, Verification};

const MAX_EXAMPLES: usize = 16;
/// The second node reads no more than this of one stretch. If it has more, they differ anyway.
const MAX_STRETCH_BLOCKS: usize = 4096;

/// `None` for a block that cannot be read.
type Hashes = Vec<(u32, Option<Hash>)>;

#[derive(Default)]
struct Run {
    next_block: Option<u32>,
    /// By first block: whichever node's hashes came first.
    stretches: BTreeMap<u32, Option<Hashes>>,
    result: Verification,
    peer_asked: bool,
}

#[derive(Default)]
pub(crate) struct Verifier {
    commands: Vec<CommandId>,
    run: Option<Run>,
}

impl Verifier {
    /// A command that finds a comparison running shares its result.
    pub(crate) fn start(&mut self, local: &mut Local, seat: Seat, command: CommandId) {
        self.commands.push(command);
        match seat {
            Seat::First => _ = self.running(),
            Seat::Second => local.send(Lane::Control, VerifyMessage::Start),
        }
    }

    fn running(&mut self) -> &mut Run {
        self.run.get_or_insert_with(|| Run { next_block: Some(0), ..Run::default() })
    }

    pub(crate) fn receive(
        &mut self,
        local: &mut Local,
        seat: Seat,
        message: VerifyMessage,
    ) -> Result<(), LinkLoss> {
        match (message, seat) {
            (VerifyMessage::Start, Seat::First) => self.running().peer_asked = true,
            (VerifyMessage::Checked { start, hashes, repaired }, Seat::First) => {
                self.compare(start, hashes, repaired)
            }
            (VerifyMessage::Finished(result), Seat::Second) => self.answer(local, &result),
            _ => return Err(LinkLoss::BadMessage),
        }
        Ok(())
    }

    pub(crate) fn poll(
        &mut self,
        local: &mut Local,
        reader: &mut Reader,
        clients_are_writing: bool,
    ) {
        let Some(run) = &mut self.run else { return };
        let (at_once, blocks) = if clients_are_writing { (1, 64) } else { (8, 256) };
        while let Some(start) = run.next_block.filter(|_| run.stretches.len() < at_once) {
            let (entries, next) = local.contents().page(View::Volume, start, blocks);
            run.next_block = next.filter(|&next| next < local.volume_blocks);
            run.stretches.insert(start, None);
            local.send(
                Lane::Writes,
                VerifyMessage::Check(start..run.next_block.unwrap_or(local.volume_blocks)),
            );
            reader.start(local, entries, Job::Session(local.link, SessionJob::Verify(start)));
        }
        if let Some(run) = self.run.take_if(|run| run.stretches.is_empty()) {
            self.answer(local, &run.result);
            if run.peer_asked {
                local.send(Lane::Control, VerifyMessage::Finished(run.result));
            }
        }
    }

    /// The second node has reached the marker.
    pub(crate) fn check(local: &mut Local, reader: &mut Reader, blocks: Range<u32>) {
        let mut entries = Vec::new();
        local.contents().slots_in(View::Volume, blocks.clone(), &mut entries);
        entries.truncate(MAX_STRETCH_BLOCKS);
        reader.start(local, entries, Job::Session(local.link, SessionJob::Verify(blocks.start)));
    }

    pub(crate) fn read(
        &mut self,
        local: &mut Local,
        seat: Seat,
        start: u32,
        blocks: &[Block],
        repaired: u64,
    ) {
        let hashes =
            blocks.iter().map(|block| (block.number, block.data.as_deref().map(hash))).collect();
        match seat {
            Seat::First => self.compare(start, hashes, repaired),
            Seat::Second => {
                local.send(Lane::Bulk, VerifyMessage::Checked { start, hashes, repaired })
            }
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
            if !same && result.examples.len() < MAX_EXAMPLES {
                result.examples.push(block);
            }
        }
    }

    fn answer(&mut self, local: &mut Local, result: &Verification) {
        self.commands
            .drain(..)
            .for_each(|id| local.answer(id, Ok(Answer::Verified(result.clone()))));
    }

    pub(crate) fn end(self, local: &mut Local) {
        self.commands.into_iter().for_each(|id| local.answer(id, Err(Refusal::Interrupted)));
    }
}
