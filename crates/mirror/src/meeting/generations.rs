//! How each node learns the other's history, without being sent what it has already.
//!
//! A history is cut into *spans* by depth. A hello has a digest of each, and the spans at both ends,
//! where generations come and go. If any other differs, both nodes see that, and each sends its own,
//! unasked. So a node ends up with exactly the history that its peer had at its hello, and trusts no
//! memory of an earlier meeting.

use std::collections::BTreeMap;

use minicbor::bytes::ByteArray;
use minicbor::{Decode, Encode};
use twinvol_history::History;

use crate::wire::to_tagged;
use crate::wire::twins::Generation;

/// A full history then has about as many spans as a span has generations.
const DEPTHS_PER_SPAN: u64 = 64;
/// A hello has at least so many generations from each end.
const END_GENERATIONS: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
pub(super) struct SpanNumber(#[n(0)] pub(super) u64);

/// In order. As a map, its numbers would pass for tags.
pub(super) type Digests = Vec<(SpanNumber, Digest)>;

#[derive(Clone, Copy, Debug, Encode, Decode)]
pub(super) struct Digest {
    #[n(0)]
    pub(super) hash: ByteArray<16>,
    #[n(1)]
    pub(super) is_in_hello: bool,
}

/// This node's history as of its hello. It may write and forget while it meets its peer.
pub(crate) struct Spans(BTreeMap<SpanNumber, (Digest, Vec<Generation>)>);

impl Spans {
    pub(crate) fn of(history: &History) -> Spans {
        let mut spans = BTreeMap::<SpanNumber, Vec<Generation>>::new();
        for generation in history.generations() {
            let number = SpanNumber(generation.id.depth / DEPTHS_PER_SPAN);
            spans.entry(number).or_default().push(generation.into());
        }
        let mut newer = history.len();
        let digested = |(number, generations): (SpanNumber, Vec<Generation>)| {
            let older = history.len() - newer;
            newer -= generations.len();
            let hash = blake3::hash(&to_tagged(&generations));
            let hash: [u8; 16] = *hash.as_bytes().first_chunk().expect("a hash is longer");
            let is_in_hello = older.min(newer) < END_GENERATIONS;
            (number, (Digest { hash: hash.into(), is_in_hello }, generations))
        };
        Spans(spans.into_iter().map(digested).collect())
    }

    pub(super) fn digests(&self) -> Digests {
        self.0.iter().map(|(&number, (digest, _))| (number, *digest)).collect()
    }

    pub(super) fn ends(&self) -> Vec<Generation> {
        let ends = self.0.values().filter(|(digest, _)| digest.is_in_hello);
        ends.flat_map(|(_, generations)| generations.clone()).collect()
    }

    /// The generations that the peer has and its hello leaves out, and those that it must be sent.
    pub(super) fn compare(self, theirs: &Digests) -> [Vec<Generation>; 2] {
        let [mut left_out, mut news] = [Vec::new(), Vec::new()];
        for (number, (digest, generations)) in self.0 {
            match find_equal(theirs, number, digest) {
                Some(same) if !same.is_in_hello => left_out.extend(generations),
                None if !digest.is_in_hello => news.extend(generations),
                _ => {}
            }
        }
        [left_out, news]
    }
}

fn find_equal(digests: &Digests, number: SpanNumber, digest: Digest) -> Option<Digest> {
    let at = digests.binary_search_by_key(&number, |(number, _)| *number).ok()?;
    Some(digests[at].1).filter(|it| it.hash == digest.hash)
}

/// Whether the node with the first digests sends generations after its hello.
pub(super) fn has_news(senders: &Digests, receivers: &Digests) -> bool {
    let mut left_out = senders.iter().filter(|(_, digest)| !digest.is_in_hello);
    left_out.any(|&(number, digest)| find_equal(receivers, number, digest).is_none())
}

#[cfg(test)]
mod tests {
    use twinvol_history::{self as history, GenerationId, WriteNumber};

    use super::*;

    fn generation(depth: u64, parents_count: u64) -> history::Generation {
        let id = |depth| GenerationId { depth, random: !depth };
        history::Generation {
            id: id(depth + 1),
            parents: [WriteNumber { generation: id(depth), count: parents_count }]
                .into_iter()
                .collect(),
            node: None,
            writer: Some("a".into()),
            began_unix_seconds: depth,
        }
    }

    fn history(generations: impl Iterator<Item = history::Generation>) -> History {
        let mut history = History::default();
        generations.for_each(|it| _ = history.insert(&it));
        history
    }

    /// Returns how many generations follow the hello.
    fn pass(sender: &History, receiver: &History) -> usize {
        let [senders, receivers] = [sender, receiver].map(Spans::of);
        let ([sent_digests, own_digests], ends) =
            ([&senders, &receivers].map(Spans::digests), senders.ends());
        assert!(ends.len() < 256);
        let ([_, news], [left_out, _]) =
            (senders.compare(&own_digests), receivers.compare(&sent_digests));
        assert_eq!(has_news(&sent_digests, &own_digests), !news.is_empty());
        let all = ends.iter().chain(&left_out).chain(&news);
        assert_eq!(all.clone().count(), sender.len());
        assert!(
            history(all.map(|it| it.checked().unwrap())).generations().eq(sender.generations())
        );
        news.len()
    }

    #[test]
    fn a_node_learns_exactly_its_peers_history_and_is_sent_only_the_ends_and_what_differs() {
        let line = |depths: std::ops::Range<u64>| depths.map(|depth| generation(depth, 1));
        let full = history(line(0..4096));
        for (other, sent_each_way) in [
            (history(line(0..4096)), [0, 0]),
            (history(line(50..4146)), [0, 0]),
            (history(line(0..1000).chain(line(1001..4096))), [64, 63]),
            (history(line(0..4096).chain([generation(2000, 2)])), [64, 64]),
            (history(line(640..4736)), [576, 576]),
            (History::default(), [3904, 0]),
        ] {
            assert_eq!([pass(&full, &other), pass(&other, &full)], sent_each_way);
        }
    }
}
