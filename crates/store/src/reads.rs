//! The owner's reads. Nothing that one of them may be reading is overwritten before it has finished.

use std::collections::BTreeMap;

use super::contents::Contents;
use super::entry::{Entry, Source};
use super::io::gather::Found;
use super::io::{Io, Reader};
use super::log::commit::Commits;
use super::map::block::Block;
use super::map::cache::Cache;
use crate::ReadId;

#[derive(Default)]
struct Read {
    blocks: Vec<Block>,
    /// The indexes of those that come from the disk.
    awaited: Vec<usize>,
}

#[derive(Default)]
pub(crate) struct Reads {
    pub(crate) next: ReadId,
    pending: BTreeMap<ReadId, Read>,
    pub(crate) finished: Vec<(ReadId, Vec<Block>)>,
}

impl Reads {
    /// Every read before this one has finished.
    pub(crate) fn oldest(&self) -> ReadId {
        self.pending.keys().next().copied().unwrap_or(self.next)
    }

    pub(crate) fn is_idle(&self) -> bool {
        self.pending.is_empty()
    }

    pub(crate) fn take_id(&mut self) -> ReadId {
        self.next.0 += 1;
        ReadId(self.next.0 - 1)
    }

    pub(crate) fn start(
        &mut self,
        (entries, at_once): (Vec<(u32, Entry)>, usize),
        contents: &Contents,
        commits: &Commits,
        cache: &mut Cache,
        io: &mut Io,
    ) -> ReadId {
        let (id, mut blocks) = (self.take_id(), Block::all(entries));
        blocks.first().into_iter().for_each(|block| cache.pin(&block.pin));
        let on_disk = blocks.iter_mut().enumerate().filter_map(|(index, block)| {
            let address = match block.entry.source {
                Source::Disk(address) => address,
                Source::Unwritten(position) if position < commits.durable_end.block => {
                    contents.recent.zones.address(position)?
                }
                Source::Unwritten(position) => {
                    block.offer(commits.unwritten(position).cloned());
                    return None;
                }
                Source::Nowhere => return None,
            };
            block.offer(cache.take_guess(address));
            block.data.is_none().then_some((index, address))
        });
        let mut places = Vec::from_iter(on_disk);
        let others = places.iter().filter_map(|it| Some((it.0, blocks[it.0].entry.left_at?)));
        places.extend(Vec::from_iter(others));
        let (awaited, addresses): (Vec<_>, _) = places.into_iter().unzip();
        if awaited.is_empty() {
            self.finished.push((id, blocks));
        } else {
            io.gather_gently(Reader::Owner(id), addresses, at_once);
            self.pending.insert(id, Read { blocks, awaited });
        }
        id
    }

    pub(crate) fn complete(&mut self, id: ReadId, found: Found) {
        let Read { mut blocks, awaited } = self.pending.remove(&id).expect("it finishes once");
        awaited.into_iter().zip(found).for_each(|(index, data)| blocks[index].offer(data.ok()));
        self.finished.push((id, blocks));
    }

    /// Keeps what the map names now from being used again, as a read does, until [`Self::let_go`].
    pub(crate) fn hold(&mut self) -> ReadId {
        let id = self.take_id();
        self.pending.insert(id, Read::default());
        id
    }

    pub(crate) fn let_go(&mut self, id: ReadId) {
        self.pending.remove(&id);
    }
}
