//! The copies of both kinds.

use twinvol_store::Set;

use super::problems::Problems;
use crate::api::{BaseInfo, CopyId, CopyInfo, DoubtCopyInfo, Problem};
use crate::node::state::Node;
use crate::session::Session;

impl Node {
    /// Oldest first, and then the replica while nothing feeds it. Former replicas come last, while their
    /// copies cannot arrive.
    pub fn copies(&self) -> Vec<CopyInfo> {
        let versions = &self.parts.versions;
        let mut copies =
            versions.describe_copies(self.phase.session().is_some_and(Session::is_fed));
        if !self.phase.peer_has_disk() || versions.is_full() {
            copies.extend(versions.describe_former_replicas());
        }
        copies.iter_mut().for_each(|it| it.base = self.with_peers(it.base));
        copies
    }

    /// That of this node's volume and its replica of the peer's, if each has writes of its own.
    pub fn base_of_sides(&self) -> Option<BaseInfo> {
        self.parts.versions.base_of_sides().map(|it| self.with_peers(it))
    }

    /// The name under which this node's volume from before its changed blocks is read, like a copy. That is
    /// no base, since it may have writes in flight that the peer lacks.
    pub fn cut(&self) -> Option<CopyId> {
        self.parts.versions.bases().named_cut().map(|it| it.0)
    }

    fn with_peers(&self, base: BaseInfo) -> BaseInfo {
        match (base, self.phase.session()) {
            (BaseInfo::Lacking(id), Some(it)) if it.bases.is_whole_on_peer(id) => {
                BaseInfo::Arriving(id)
            }
            _ => base,
        }
    }

    /// Oldest first.
    pub fn doubt_copies(&self) -> Vec<DoubtCopyInfo> {
        self.parts.versions.describe_doubt_copies()
    }

    /// It rises when a feed begins to change the replica that had this name. Whoever reads a copy in
    /// several requests has seen one moment only if it has stayed the same.
    pub fn edition_of(&self, copy: CopyId) -> u64 {
        self.memory.replicas_old_names.contains(&copy).into()
    }

    /// A feed is about to change the replica. A name stands for one moment, since a tool may reconnect and read on.
    pub(crate) fn begin_edition(&mut self) {
        const REMEMBERED: usize = 64;
        let names = &mut self.memory.replicas_old_names;
        names.extend(self.parts.versions.rename_replica());
        names.drain(..names.len().saturating_sub(REMEMBERED));
    }

    /// For how many seconds this node has listed each copy of either kind, by its own clock.
    pub fn copy_ages(&self) -> impl Iterator<Item = (CopyId, u64)> {
        let (now, catalogue) = (self.parts.versions.unix_time(), self.parts.versions.catalogue());
        let copies = catalogue.copies().iter();
        copies.map(move |it| (it.listing.id, now.as_secs().saturating_sub(it.listed_unix_seconds)))
    }

    /// The most blocks in which each divergence copy differs from the volume. It takes no other room.
    pub fn pinned_blocks(&self) -> impl Iterator<Item = (CopyId, u64)> {
        let (contents, copies) =
            (self.parts.versions.contents(), self.parts.versions.catalogue().ordinary());
        let used = self.parts.versions.store().used_bytes() / twinvol_store::BLOCK_BYTES as u64;
        copies.filter_map(move |it| {
            Some((it.listing.id, contents.most_apart_from_volume(it.version?).min(used)))
        })
    }

    pub(super) fn report_doubt_copies(&self, problems: &mut Problems) {
        let versions = &self.parts.versions;
        if versions.catalogue().doubt_copies_pile_up() {
            let sentence = format!(
                "{} copies of writes in flight or of older data are held, and from {} on the pair no longer \
                 merges by itself, and needs an operator after a crash; see `twinvol copies`, then \
                 `twinvol release` or `twinvol fleet release --in-flight`",
                versions.catalogue().doubt_copies().count(),
                versions.config().doubt_copies
            );
            problems.report(Problem::CopiesPileUp, true, &sentence);
        }
    }

    pub(super) fn report_too_many_copies(&self, problems: &mut Problems) {
        let versions = &self.parts.versions;
        let session = self.phase.session();
        problems.report(
            Problem::TooManyCopies,
            session.is_some_and(Session::follows) && versions.has_too_many_copies_to_switch(),
            "there are too many divergence copies to finish the resync; release one",
        );
    }

    pub(super) fn report_damaged_copies(&self, problems: &mut Problems) {
        let versions = &self.parts.versions;
        // A copy's own blocks are sales that no other version has, and cannot be read without the rest.
        for (version, lost) in versions.contents().lost() {
            let mut copies = versions.catalogue().copies().iter();
            let Some(copy) = copies.find(|it| it.version == Some(version)) else { continue };
            let (id, blocks) = (copy.listing.id, lost.len());
            let sentence = format!(
                "{blocks} block(s) of copy {id} are damaged here and could not be had from the \
                 other node so far; check the link and both disks, and if that lasts, save the rest with \
                 `twinvol export --copy ID --zero-unreadable` and release it"
            );
            problems.report(Problem::BlocksLost, blocks > 0, &sentence);
        }
        let copies = versions.describe_copies(true);
        for copy in copies.iter().filter(|copy| copy.unreadable_blocks > 0) {
            let CopyInfo { id, unreadable_blocks, .. } = copy;
            let version = versions.fillable_copy(*id).map(|it| it.version());
            let is_shrunk = version.is_some_and(|it| versions.is_shrunk(it));
            let is_damaged = version.is_some_and(|it| !versions.set(Set::Lost(it)).is_empty());
            // A node asks its peer for all that it lacks of a copy, so as a rule a hole is on both.
            let advice = if is_shrunk {
                "some were given up for space, so try the other node; they are fetched again once there is room"
            } else if !copy.complete {
                "this node is still fetching it, so try the other node"
            } else if is_damaged {
                "some are damaged, so try the other node; if that fails too, save the rest with `twinvol export --copy ID --zero-unreadable`"
            } else {
                "the other node's copy lacks them too, so save the rest with `twinvol export --copy ID --zero-unreadable`"
            };
            let sentence = format!(
                "{unreadable_blocks} block(s) of divergence copy {id} cannot be read here; {advice}"
            );
            problems.report(Problem::CopyUnreadable, true, &sentence);
        }
    }
}
