//! Comparing the two nodes' contents while clients write.
//!
//! The leader reads a stretch of the volume and sends a marker among the writes. The follower
//! reads the same stretch when it reaches the marker. Both then see the same writes, so any
//! difference is real.

use std::collections::BTreeMap;
use std::ops::Range;

use twinvol_store::Block;

use crate::api::{Answer, CommandId, Lane, LinkLoss, Refusal, Verification};
use crate::feed::Outbound;
use crate::out::Out;
use crate::reader::{Job, Reader, SessionJob};
use crate::versions::Versions;
use crate::wire::{Hash, Ordered, VerifyMessage, hash};

const MAX_EXAMPLES: usize = 16;
/// The follower reads no more than this of one stretch. If it has more, they differ anyway.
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
pub(super) struct Verifier {
    commands: Vec<CommandId>,
    run: Option<Run>,
}

impl Verifier {
    /// A command that finds a comparison running shares its result.
    pub(super) fn start(&mut self, out: &mut Out, leads: bool, command: CommandId) {
        self.commands.push(command);
        if leads {
            self.running();
        } else {
            out.send(Lane::Control, VerifyMessage::Start);
        }
    }

    fn running(&mut self) -> &mut Run {
        self.run.get_or_insert_with(|| Run { next_block: Some(0), ..Run::default() })
    }

    pub(super) fn receive(
        &mut self,
        out: &mut Out,
        leads: bool,
        message: VerifyMessage,
    ) -> Result<(), LinkLoss> {
        match (message, leads) {
            (VerifyMessage::Start, true) => self.running().peer_asked = true,
            (VerifyMessage::Checked { start, hashes, repaired }, true) => {
                self.compare(start, hashes, repaired)
            }
            (VerifyMessage::Finished(result), false) => self.answer(out, &result.into()),
            _ => return Err(LinkLoss::BadMessage),
        }
        Ok(())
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
        while let Some(start) = run.next_block.filter(|_| run.stretches.len() < at_once) {
            let (entries, next) = versions.contents().page(versions.volume(), start, blocks);
            run.next_block = next.filter(|&next| next < versions.volume_blocks());
            run.stretches.insert(start, None);
            feed.send_in_order(Ordered::Check(
                start..run.next_block.unwrap_or(versions.volume_blocks()),
            ));
            reader.start(versions, entries, Job::Session(out.link, SessionJob::Verify(start)));
        }
        if let Some(run) = self.run.take_if(|run| run.stretches.is_empty()) {
            self.answer(out, &run.result);
            if run.peer_asked {
                out.send(Lane::Control, VerifyMessage::Finished(run.result.into()));
            }
        }
    }

    /// The follower has reached the marker.
    pub(super) fn check(
        versions: &mut Versions,
        out: &Out,
        reader: &mut Reader,
        blocks: Range<u32>,
    ) {
        let mut entries = versions.contents().slots_in(versions.volume(), blocks.clone());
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
            if !same && result.examples.len() < MAX_EXAMPLES {
                result.examples.push(block);
            }
        }
    }

    fn answer(&mut self, out: &mut Out, result: &Verification) {
        self.commands.drain(..).for_each(|id| out.answer(id, Ok(Answer::Verified(result.clone()))));
    }

    pub(super) fn end(self, out: &mut Out) {
        self.commands.into_iter().for_each(|id| out.answer(id, Err(Refusal::Interrupted)));
    }
}
