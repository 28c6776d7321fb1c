//! Each log notes the other's head at every cut, and so whenever the other daemon stops. A log that has
//! been put back, even together with its store, lacks that hash.

use std::collections::{BTreeMap, HashSet};

use crate::audit::Entry;

#[derive(Default)]
pub(super) struct Heads(BTreeMap<String, OfNode>);

#[derive(Default)]
struct OfNode {
    /// The first half of each entry's hash, since a log may have millions.
    own: HashSet<u128>,
    /// Each with the time of its entry.
    peers: Vec<(u128, String)>,
}

fn half(hash: &str) -> Option<u128> {
    u128::from_str_radix(hash.get(..32)?, 16).ok()
}

impl Heads {
    pub(super) fn see(&mut self, node: &str, entry: &Entry) {
        let OfNode { own, peers } = self.0.entry(node.into()).or_default();
        own.extend(half(&entry.hash));
        let head = entry.peer_head.as_deref().and_then(half);
        // A flap before the peer's next sync repeats it.
        let head = head.filter(|head| peers.last().is_none_or(|last| last.0 != *head));
        peers.extend(head.map(|it| (it, entry.event.time.clone())));
    }

    /// The fault, if none of this node's logs has a head that its peer noted. It names the latest.
    pub(super) fn fault_of(&self, node: &str) -> Option<String> {
        // It may be the head of an earlier server with another name.
        let has = |head| self.0.values().any(|it| it.own.contains(head));
        let mut noted = self.0.iter().filter(|it| it.0 != node).flat_map(|it| &it.1.peers);
        let (head, time) = noted.rfind(|it| !has(&it.0))?;
        Some(format!(
            "{node}: at {time}, its peer noted an entry with the hash {head:032x}..., which its log \
             lacks: that was put back, cut short or replaced"
        ))
    }
}
