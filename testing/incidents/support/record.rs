//! What a volume must hold, given what its clients were told.

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::LazyLock;

use twinvol_load::{BLOCK_BYTES, Content, Exchange, Flight, Job, Kind, Ledger, Tag};
use twinvol_rig::Node;
use twinvol_rig::nbd::{self, Client};

use super::BLOCK;

const IN_FLIGHT: usize = 64;

/// Of all connections, since a test may leave a request in flight while it does other things.
static FLIGHT: LazyLock<Flight<()>> = LazyLock::new(|| Flight::new(Content::of_this_process()));

/// Clone it where the nodes part, to follow each side's version of the volume.
#[derive(Clone, Debug, Default)]
pub(crate) struct Record(Ledger);

fn send(client: &mut Client, jobs: impl IntoIterator<Item = Job>) -> nbd::Result<()> {
    let (sender, _) = client.halves();
    jobs.into_iter().try_for_each(|job| FLIGHT.queue(sender, job, ()))?;
    sender.push()
}

/// Takes so many replies. A refusal is returned only once all have come.
fn receive(
    client: &mut Client,
    count: usize,
    mut take: impl FnMut(Exchange<()>),
) -> nbd::Result<()> {
    let mut outcome = Ok(());
    for _ in 0..count {
        let exchange = FLIGHT.receive(client.halves().1)?;
        outcome = exchange.outcome.ok().and(outcome);
        take(exchange);
    }
    outcome
}

impl Record {
    /// Writes these blocks through `node`, and starts a record with them.
    #[track_caller]
    pub(crate) fn written(node: &Node, blocks: impl IntoIterator<Item = u64>) -> Record {
        let mut record = Record::default();
        record.write(node, blocks);
        record
    }

    #[track_caller]
    pub(crate) fn write(&mut self, node: &Node, blocks: impl IntoIterator<Item = u64>) {
        if let Err(error) = self.try_write(&mut node.client(), blocks) {
            panic!("writing on {}: {error}", node.settings.name);
        }
    }

    /// Writes new versions of distinct blocks, stopping at the first batch with an error.
    pub(crate) fn try_write(
        &mut self,
        client: &mut Client,
        blocks: impl IntoIterator<Item = u64>,
    ) -> nbd::Result<()> {
        for batch in Vec::from_iter(blocks).chunks(IN_FLIGHT) {
            self.send(client, batch.iter().copied())?;
            self.receive(client, batch.len())?;
        }
        Ok(())
    }

    /// Sends new versions of distinct blocks, and does not wait for the replies.
    pub(crate) fn send(
        &mut self,
        client: &mut Client,
        blocks: impl IntoIterator<Item = u64>,
    ) -> nbd::Result<()> {
        let write = |block| Job::of_blocks(Kind::Write(Tag::fresh()), block, 1);
        send(client, blocks.into_iter().map(write).inspect(|job| self.0.note_sent(job)))
    }

    /// Takes the replies to so many writes. A refusal is returned only once all have come.
    pub(crate) fn receive(&mut self, client: &mut Client, count: usize) -> nbd::Result<()> {
        receive(client, count, |exchange| self.0.note(&exchange))
    }

    #[track_caller]
    pub(crate) fn trim(&mut self, node: &Node, blocks: Range<u64>) {
        let mut client = node.client();
        send(&mut client, [Job::of_blocks(Kind::Trim, blocks.start, blocks.count())]).unwrap();
        self.receive(&mut client, 1).unwrap();
    }

    pub(crate) fn part(&self, blocks: Range<u64>) -> Record {
        Record(self.0.clone().only(|block| blocks.contains(block)))
    }

    /// As if every write that was sent had been acknowledged.
    pub(crate) fn landed(&self) -> Record {
        Record(self.0.clone().landed())
    }

    pub(crate) fn without(&self, blocks: &[u64]) -> Record {
        Record(self.0.clone().only(|block| !blocks.contains(block)))
    }

    /// Where both know a block, `later` is believed.
    pub(crate) fn add(&mut self, later: Record) {
        self.0.overlay(later.0);
    }

    /// The bytes last acknowledged for a block.
    pub(crate) fn content(&self, block: u64) -> Vec<u8> {
        Content::of_this_process().make(self.0.last_acknowledged(block), block * BLOCK, BLOCK_BYTES)
    }

    #[track_caller]
    pub(crate) fn assert_on(&self, node: &Node) {
        self.assert_in(&mut node.client(), &node.settings.name);
    }

    #[track_caller]
    pub(crate) fn assert_in(&self, client: &mut Client, place: &str) {
        if let Err(error) = self.try_read(client, self.0.blocks(), place) {
            panic!("reading {place}: {error}");
        }
    }

    /// Reads distinct blocks. A wrong answer panics; only no answer, or a refusal, is an `Err`.
    #[track_caller]
    pub(crate) fn try_read(
        &self,
        client: &mut Client,
        blocks: impl IntoIterator<Item = u64>,
        place: &str,
    ) -> nbd::Result<()> {
        for batch in Vec::from_iter(blocks).chunks(IN_FLIGHT) {
            send(client, batch.iter().map(|&block| Job::of_blocks(Kind::Read, block, 1)))?;
            let mut found = Vec::new();
            let outcome = receive(client, batch.len(), |read| found.extend(read.found()));
            for &(block, found) in &found {
                self.assert_block(block, found, place);
            }
            outcome?;
            assert_eq!(found.len(), batch.len(), "{place} replied to other requests");
        }
        Ok(())
    }

    #[track_caller]
    pub(crate) fn assert_in_image(&self, path: &Path) {
        let image = File::open(path).unwrap();
        let mut data = [0; BLOCK_BYTES];
        for block in self.0.blocks() {
            image.read_exact_at(&mut data, block * BLOCK).unwrap();
            let found = Tag::of_block(&Content::of_this_process().identify(block * BLOCK, &data));
            self.assert_block(block, found, super::text(path));
        }
    }

    #[track_caller]
    fn assert_block(&self, block: u64, found: Tag, place: &str) {
        if let Err(wrong) = self.0.check(block, found) {
            panic!("on {place}, {wrong}");
        }
    }
}
