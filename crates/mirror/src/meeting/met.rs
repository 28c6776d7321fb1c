//! What a meeting leaves for the session.

use std::collections::{BTreeMap, BTreeSet};

use twinvol_history::{GenerationId, Tip, WriteNumber};
use twinvol_store::BlockSet;

use super::hello::Hello;
use crate::api::{CopyId, LinkLoss, Rule};
use crate::verdict::Verdict;
use crate::versions::Versions;
use crate::wire::Standing;

pub(crate) enum Outcome {
    Strangers(Rule),
    Pair(Box<Met>),
}

/// What a meeting with the other half of this pair has found.
pub(crate) struct Met {
    pub(crate) verdict: Verdict,
    /// Our name sorts first.
    pub(crate) is_first: bool,
    pub(crate) ours: Standing,
    pub(crate) theirs: Standing,
    pub(crate) peer: String,
    /// The peer's, without its long lists, for each mechanism to read its own part of.
    pub(crate) hello: Hello,
    /// As of its hello.
    pub(crate) peers_tip: Tip,
    pub(crate) peers_replica: Option<Tip>,
    /// Whether this node, and the peer, has left a version that it knows both to have had.
    pub(crate) has_promoted: [bool; 2],
    /// See `RetriesPart::made_again`.
    pub(crate) made_again: Option<GenerationId>,
    /// The peer's, by id.
    pub(crate) receipts: BTreeMap<u64, WriteNumber>,
    /// The copies that one hello or the other has named.
    pub(crate) listed: BTreeSet<CopyId>,
    /// The peer's releases, which this node has now carried out.
    pub(crate) released: Vec<CopyId>,
}

impl Met {
    /// And both can record what they hear.
    pub(crate) fn disks_are_of_one_volume(&self) -> bool {
        let have_disks =
            [self.ours, self.theirs].iter().all(|it| it.disk != crate::wire::DiskState::Out);
        have_disks && !matches!(self.verdict, Verdict::Refuse(_))
    }

    /// That node has room for all changed blocks, and an eighth more. To count which of them are trimmed would then only
    /// delay the resync, on a full volume by minutes.
    pub(crate) fn has_ample_room(&self, node: &Standing) -> bool {
        let changed = self.ours.changed_blocks.saturating_add(self.theirs.changed_blocks);
        node.spare_blocks.is_some_and(|it| it / 9 * 8 >= changed)
    }

    pub(super) fn new(
        versions: &Versions,
        our_hello: &Hello,
        mut hello: Hello,
        [ours, theirs]: [Standing; 2],
        verdict: Verdict,
        is_first: bool,
    ) -> Result<Met, LinkLoss> {
        let mut listed = BTreeSet::from_iter(our_hello.copies.listed()?.all().map(|it| it.id));
        let mut released = Vec::new();
        if our_hello.both_have_disks(&hello) {
            listed.extend(hello.copies.listed()?.all().map(|it| it.id));
            released.extend(hello.copies.releases.iter().map(|&(id, _)| id));
        }
        // Only a promotion takes from a volume what its own disk has seen on the other.
        let has_promoted = [our_hello, &hello].map(|Hello { volume, memo, .. }| {
            versions.history().surely_lacked(&volume.tip, &memo.has_seen).is_some()
        });
        let receipts = hello.retries.receipts()?;
        (hello.volume.generations, hello.reuse.trails, hello.retries.receipts) = Default::default();
        Ok(Met {
            verdict,
            is_first,
            ours,
            theirs,
            peer: hello.identity.name(),
            peers_tip: hello.volume.tip.clone(),
            peers_replica: hello.volume.replica.clone(),
            has_promoted,
            made_again: hello.retries.made_again(versions, &hello.volume.tip),
            receipts,
            listed,
            released,
            hello,
        })
    }

    /// See [`Versions::base_of_replicas_marks`].
    pub(crate) fn base_of_peers_replica(&self) -> Option<&Tip> {
        self.hello.volume.replicas_base.as_ref()
    }

    /// See [`Versions::spared_since_level`]. An outdated disk discards nothing. So if that is from before this
    /// node last saw it, so are its discards, and they are no news.
    pub(crate) fn spared_by_peer(&self, versions: &Versions) -> Option<BlockSet> {
        let lacked = versions.history().surely_lacked(&self.peers_tip, versions.seen_on_peer());
        let is_old = lacked.is_some() && !self.hello.memo.has_watermark && !self.has_promoted[1];
        self.hello.spared.as_ref().filter(|_| !is_old).map(|it| it.blocks(versions))
    }

    pub(crate) fn remade_by_peer(&self) -> Option<&[u64]> {
        self.hello.retries.remade.as_deref()
    }
}
