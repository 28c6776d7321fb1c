//! What a volume must hold, given what its clients were told.

use std::collections::BTreeMap;
use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};

use twinvol_rig::Node;
use twinvol_rig::nbd::{self, Client, Request};

use super::BLOCK;

const BLOCK_LENGTH: u32 = 4096;
const LABEL_BYTES: usize = 48;
const IN_FLIGHT: usize = 64;

/// Every write of the test run has its own version. Version 0 is a block of zeros.
static NEXT_VERSION: AtomicU64 = AtomicU64::new(1);

/// For each block, its acknowledged version, then any whose writes were never answered.
/// Clone it where the nodes part, to follow each side's version of the volume.
#[derive(Clone, Debug, Default)]
pub(crate) struct Record(BTreeMap<u64, Vec<u64>>);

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
        let (sender, _) = client.halves();
        for block in blocks {
            let version = NEXT_VERSION.fetch_add(1, Ordering::Relaxed);
            self.0.entry(block).or_insert_with(|| vec![0]).push(version);
            let data = &content(block, version);
            sender.queue(block, Request::Write { offset: block * BLOCK, data, fua: false })?;
        }
        sender.push()
    }

    /// Takes the replies to so many writes. A refusal is returned only once all have come.
    pub(crate) fn receive(&mut self, client: &mut Client, count: usize) -> nbd::Result<()> {
        let mut outcome = Ok(());
        for _ in 0..count {
            let reply = client.halves().1.receive()?;
            let versions = self.0.get_mut(&reply.cookie).expect("the cookie is one we sent");
            match reply.result {
                Ok(_) => drop(versions.drain(..versions.len() - 1)),
                Err(errno) => outcome = Err(nbd::Error::Failed(errno)),
            }
        }
        outcome
    }

    #[track_caller]
    pub(crate) fn trim(&mut self, node: &Node, blocks: Range<u64>) {
        let length = u32::try_from((blocks.end - blocks.start) * BLOCK).unwrap();
        node.client().trim(blocks.start * BLOCK, length).unwrap();
        self.0.extend(blocks.map(|block| (block, vec![0])));
    }

    pub(crate) fn part(&self, blocks: Range<u64>) -> Record {
        Record(self.0.range(blocks).map(|(block, versions)| (*block, versions.clone())).collect())
    }

    /// As if every write that was sent had been acknowledged.
    pub(crate) fn landed(&self) -> Record {
        let newest = |versions: &[u64]| versions[versions.len() - 1..].to_vec();
        Record(self.0.iter().map(|(block, versions)| (*block, newest(versions))).collect())
    }

    pub(crate) fn without(&self, blocks: &[u64]) -> Record {
        let mut rest = self.clone();
        rest.0.retain(|block, _| !blocks.contains(block));
        rest
    }

    /// Where both know a block, `later` is believed.
    pub(crate) fn add(&mut self, later: Record) {
        self.0.extend(later.0);
    }

    /// The bytes last acknowledged for a block.
    pub(crate) fn content(&self, block: u64) -> Vec<u8> {
        content(block, self.versions(block)[0])
    }

    #[track_caller]
    pub(crate) fn assert_on(&self, node: &Node) {
        self.assert_in(&mut node.client(), &node.settings.name);
    }

    #[track_caller]
    pub(crate) fn assert_in(&self, client: &mut Client, place: &str) {
        if let Err(error) = self.try_read(client, self.0.keys().copied(), place) {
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
        let (sender, receiver) = client.halves();
        for batch in Vec::from_iter(blocks).chunks(IN_FLIGHT) {
            for &block in batch {
                sender
                    .queue(block, Request::Read { offset: block * BLOCK, length: BLOCK_LENGTH })?;
            }
            sender.push()?;
            let mut outcome = Ok(());
            for _ in batch {
                let reply = receiver.receive()?;
                match reply.result {
                    Ok(data) => self.assert_block(reply.cookie, &data, place),
                    Err(errno) => outcome = Err(nbd::Error::Failed(errno)),
                }
            }
            outcome?;
        }
        Ok(())
    }

    #[track_caller]
    pub(crate) fn assert_in_image(&self, path: &Path) {
        let image = File::open(path).unwrap();
        let mut data = vec![0; BLOCK_LENGTH as usize];
        for &block in self.0.keys() {
            image.read_exact_at(&mut data, block * BLOCK).unwrap();
            self.assert_block(block, &data, super::text(path));
        }
    }

    fn versions(&self, block: u64) -> &[u64] {
        self.0.get(&block).map_or(&[0], Vec::as_slice)
    }

    #[track_caller]
    fn assert_block(&self, block: u64, data: &[u8], place: &str) {
        let versions = self.versions(block);
        assert!(
            versions.iter().any(|&version| data == content(block, version)),
            "block {block} of {place} should be version {versions:?}, but begins {:?}",
            String::from_utf8_lossy(&data[..LABEL_BYTES]).trim_end_matches(['\0', ' ']),
        );
    }
}

/// A label that a failure can show, then bytes that no other block or version has.
fn content(block: u64, version: u64) -> Vec<u8> {
    let mut data = vec![0; BLOCK_LENGTH as usize];
    if version != 0 {
        let label = format!("{:LABEL_BYTES$}", format!("block {block} version {version}"));
        fastrand::Rng::with_seed(version).fill(&mut data);
        data[..LABEL_BYTES].copy_from_slice(label.as_bytes());
    }
    data
}
