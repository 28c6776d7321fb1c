//! What divergence copies and frozen images must hold, and for how long.

use twinvol_mirror::{Answer, CommandId, CopyId, Export, Node, Refusal, RequestError};

use super::lineage::{Blocks, Lineage, NEVER, has};
use super::requests::Pending;
use super::sight::{self, Generation, Sight};
use super::{Oracle, Watched};
use crate::Side;
use crate::content::{CELLS, WriteId};

/// The documented number that a node keeps.
const MOST_DOUBT_COPIES: usize = 8;

/// A version of the volume that must never change again.
#[derive(Clone)]
pub(super) struct Kept {
    pub(super) lineage: Lineage,
    /// The node on which it was frozen.
    pub(super) holder: Side,
    /// Blocks that the holder was missing.
    pub(super) holes: Blocks,
    /// Blocks with acknowledged writes that may be nowhere else. They outlast a full disk.
    pub(super) own: Blocks,
    /// Blocks that the holder's clients wrote, which its map must show.
    pub(super) written: Blocks,
    pub(super) required: bool,
    /// The adoption that made it, if one did.
    pub(super) adoption: Option<Generation>,
    released: bool,
    freezes: u32,
    /// Both nodes have been level since it was made.
    replicated: bool,
    /// A disk was replaced before that.
    orphaned: bool,
}

impl Kept {
    pub(super) fn new(lineage: Lineage, holder: Side, holes: Blocks) -> Kept {
        let (required, released, replicated, orphaned) = (false, false, false, false);
        Kept {
            lineage,
            holder,
            holes,
            own: 0,
            written: 0,
            adoption: None,
            freezes: 0,
            required,
            released,
            replicated,
            orphaned,
        }
    }

    pub(super) fn must_exist(&self) -> bool {
        self.required && !self.released && !self.orphaned
    }
}

impl Watched {
    pub(super) fn doubt_copy(&mut self, id: CopyId) -> Option<&mut Kept> {
        self.doubt_copies.iter_mut().find(|(its, _)| *its == id).map(|(_, copy)| copy)
    }
}

impl Oracle {
    /// The copy that `node` lists and that the oracle has not heard of.
    pub(super) fn new_copy(&self, node: &Node) -> Option<(CopyId, Side)> {
        let copy = node.copies().into_iter().rfind(|copy| !self.copies.contains_key(&copy.id))?;
        Some((copy.id, Side::named(&copy.node)))
    }

    /// It must hold what the volume does in its own blocks, and zeros elsewhere.
    pub(super) fn doubt_copy_made(&mut self, side: Side, id: &str, node: &Node) {
        let (own, watched) = (sight::newest_doubt_copy(node, &self.layout), &mut self.nodes[side]);
        let mut lineage = watched.disk.now.volume.clone();
        for (cell, writes) in lineage.cells.iter_mut().enumerate() {
            if !has(own, cell / CELLS) {
                *writes = vec![0];
            }
        }
        let id = id.parse().expect("a copy's name");
        let adoption = sight::base(node);
        watched.doubt_copies.push((id, Kept { own, adoption, ..Kept::new(lineage, side, 0) }));
        watched.new_doubt_copy = Some((id, own));
        let older = watched.doubt_copies.iter_mut().rev().skip(MOST_DOUBT_COPIES);
        older.for_each(|(_, copy)| copy.released = true);
    }

    /// The doubt copies that `side` must be able to read.
    pub(crate) fn doubt_copies(&self, side: Side) -> Vec<CopyId> {
        let held = self.nodes[side].doubt_copies.iter().filter(|(_, copy)| copy.must_exist());
        held.map(|(id, _)| *id).collect()
    }

    pub(super) fn releasing(&mut self, copy: CopyId) {
        self.copies.entry(copy).and_modify(|copy| copy.released = true);
    }

    pub(super) fn forget_unreplicated_copies(&mut self, replaced: Side) {
        let alone = |copy: &&mut Kept| copy.holder == replaced && !copy.replicated;
        self.copies.values_mut().filter(alone).for_each(|copy| copy.orphaned = true);
        self.nodes[replaced].doubt_copies.iter_mut().for_each(|(_, copy)| copy.orphaned = true);
    }

    /// An adoption is undone, so the loser's writes are still in its volume.
    pub(super) fn forget_copy_made_at(&mut self, adoption: Option<Generation>) {
        let made = |copy: &&mut Kept| copy.adoption.is_some() && copy.adoption == adoption;
        let doubt_copies = self.nodes.iter_mut().flat_map(|node| &mut node.doubt_copies);
        let all = self.copies.values_mut().chain(doubt_copies.map(|(_, copy)| copy));
        all.filter(made).for_each(|copy| copy.orphaned = true);
    }

    /// Both nodes say that they are connected.
    pub(super) fn level(&mut self, side: Side, node: &Node) {
        self.replaced = None;
        if std::mem::replace(&mut self.nodes[side].checked_level, true) {
            return;
        }
        self.unreconciled[side].subtract(&self.nodes[side].disk.now.volume.knows);
        let listed = node.copies();
        for (id, copy) in self.copies.iter_mut().filter(|(_, copy)| copy.must_exist()) {
            assert!(listed.iter().any(|listed| listed.id == *id), "{side} has lost copy {id}");
            copy.replicated = true;
        }
    }

    pub(super) fn freezing(&mut self, side: Side, id: CommandId) {
        let watched = &mut self.nodes[side];
        let image = Kept::new(watched.served().clone(), side, watched.sight.missing);
        watched.freezing.insert(id, image);
    }

    /// One turn can adopt, freeze and go back, and [`Self::look`] sees only how it ends.
    pub(crate) fn about_to_freeze(&mut self, side: Side, id: CommandId, node: &Node) {
        let image = self.nodes[side].freezing.get_mut(&id).expect("it was asked for");
        image.holes |= Sight::of(node, &self.layout).lacking();
    }

    pub(super) fn frozen(&mut self, side: Side, id: CommandId, result: &Result<Answer, Refusal>) {
        let image = self.nodes[side].freezing.remove(&id).expect("it was asked for");
        if let Ok(Answer::Frozen(Export::Frozen(number))) = result {
            // Two freezes may share an image, which then lasts until both are thawed.
            let held = self.nodes[side].frozen.get(number).map_or(0, |held| held.freezes);
            self.nodes[side]
                .frozen
                .insert(*number, Kept { required: true, freezes: held + 1, ..image });
        }
    }

    pub(super) fn thawing(&mut self, side: Side, image: u64) {
        if let Some(image) = self.nodes[side].frozen.get_mut(&image) {
            image.freezes = image.freezes.saturating_sub(1);
            image.released = image.freezes == 0;
        }
    }

    fn kept(&self, side: Side, export: Export) -> Option<&Kept> {
        match export {
            Export::Copy(id) => self.copies.get(&id).or_else(|| {
                self.nodes[side].doubt_copies.iter().find(|(its, _)| *its == id).map(|(_, c)| c)
            }),
            Export::Frozen(number) => self.nodes[side].frozen.get(&number),
            Export::Volume => None,
        }
    }

    /// Both nodes share one expectation of a copy, so they cannot answer differently.
    pub(super) fn saw_in_image(&mut self, side: Side, export: Export, cell: usize, value: WriteId) {
        let kept = match export {
            Export::Copy(id) => self.copies.get_mut(&id).or(self.nodes[side].doubt_copy(id)),
            Export::Frozen(number) => self.nodes[side].frozen.get_mut(&number),
            Export::Volume => None,
        };
        let lineage = &mut kept.unwrap_or_else(|| panic!("{side} invents {export:?}")).lineage;
        assert!(
            lineage.admits(cell, value, &self.writes),
            "{side} reads w{value} in cell {cell} of {export:?}, which must hold one of {:?}",
            lineage.cells[cell]
        );
        lineage.pin(cell, value, NEVER, side, &self.writes);
    }

    pub(super) fn excuses_image(
        &self,
        side: Side,
        read: &Pending,
        export: Export,
        error: RequestError,
    ) -> bool {
        let Some(kept) = self.kept(side, export).filter(|kept| kept.must_exist()) else {
            return true;
        };
        let frozen = matches!(export, Export::Frozen(_));
        // Until the pair is level, only the holder has to have a copy, and only if its disk is
        // the one that the copy was made on.
        let due =
            read.always_connected || frozen || (kept.holder == side && self.replaced.is_none());
        let given_up = self.nodes.iter().any(|node| node.disk_filled);
        let unreadable = kept.holes | if given_up { !kept.own } else { 0 };
        !due || (given_up && frozen)
            || (error == RequestError::Unavailable && read.blocks & unreadable != 0)
    }
}
