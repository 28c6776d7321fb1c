//! Operators' commands, the copies that they make, and frozen images.

use std::collections::BTreeSet;

use twinvol_mirror::{
    Answer, Command, CommandId, CopyId, CopyInfo, Export, LosersClients, Node, Refusal, Resolution,
};

use super::version::Version;
use super::writes::{Pieces, Tick};
use super::{Oracle, Owed};
use crate::Side;
use crate::content::{CELLS, WriteId};

/// A read-only version.
#[derive(Clone, Default)]
pub(super) struct Image {
    pub(super) version: Version,
    pub(super) made: Tick,
    /// The node whose volume it was, if an operator set it aside.
    pub(super) loser: Option<Side>,
    /// Acknowledged pieces that are in no volume any more.
    pub(super) own: Pieces,
    /// It is a replica, which changes whenever it is fed.
    pub(super) is_replica: bool,
    /// Commands to drop it that have not been refused. For a frozen image, thaws less freezes.
    pub(super) releases: i32,
    /// The pair has been level since it was made.
    pub(super) replicated: bool,
    /// A disk was replaced before that.
    pub(super) may_be_orphaned: bool,
}

impl Image {
    pub(super) fn is_released(&self) -> bool {
        self.releases > 0
    }
}

fn loser(order: &Resolution) -> Side {
    Side::named(&order.winner).peer()
}

impl Oracle {
    pub(crate) fn command(&mut self, side: Side, id: CommandId, command: &Command) {
        self.tick();
        match command {
            Command::Resolve(order) | Command::ResolveExactly(order, _) => {
                if Side::BOTH.iter().any(|side| side.name() == order.winner) {
                    self.orders.push((id, order.clone(), None));
                }
                self.rewritten |= order.merge;
            }
            Command::Release(copy) => {
                self.copies.entry(*copy).and_modify(|copy| copy.releases += 1);
            }
            Command::Promote { copy, .. } => {
                if let Some(copy) = self.copies.get(copy) {
                    self.nodes[side].disk.volume.admit(&copy.version);
                }
                (self.rewritten, self.since_level.promotion) = (true, true);
                self.disturbed(None);
            }
            Command::Freeze => {
                let mut volume = self.served(side);
                volume.or(&self.nodes[side].disk.volume);
                self.nodes[side].freezing.insert(id, volume);
            }
            Command::Thaw(image) => {
                self.nodes[side].frozen.entry(*image).and_modify(|image| image.releases += 1);
            }
            Command::Stop => {
                self.nodes[side].stopping = true;
                self.disturbed(None);
            }
            Command::Empty => self.disturbed(None),
            _ => {}
        }
        self.nodes[side].commands.insert(id, command.clone());
    }

    /// Whether some command that is under way lets `side` send its clients away. A resolution that
    /// refuses while there are any does too, for those who attach too late to be counted.
    pub(super) fn is_evicting(&self, side: Side) -> bool {
        let evicts = |c: &Command| matches!(c, Command::Promote { .. } | Command::Accept);
        self.nodes[side].commands.values().any(evicts)
            || self
                .orders
                .iter()
                .any(|(_, o, _)| loser(o) == side && o.clients != LosersClients::Keep)
    }

    pub(super) fn is_emptying(&self, side: Side) -> bool {
        self.nodes[side].commands.values().any(|command| matches!(command, Command::Empty))
    }

    pub(crate) fn answer(&mut self, side: Side, id: CommandId, result: &Result<Answer, Refusal>) {
        let command = self.nodes[side].commands.remove(&id).expect("one answer for each command");
        let known = Some(result).filter(|result| !match result {
            Err(Refusal::Interrupted) => true,
            // The disk has failed under the commit.
            Err(Refusal::NotServing) => {
                self.nodes[side].failed.holds() || self.nodes[side].hung.holds()
            }
            _ => false,
        });
        self.concluded(side, id, &command, known);
    }

    /// `result` is `None` if nobody will ever be told whether the command was carried out.
    pub(super) fn concluded(
        &mut self,
        side: Side,
        id: CommandId,
        command: &Command,
        result: Option<&Result<Answer, Refusal>>,
    ) {
        if let Some(index) = self.orders.iter().position(|(its, ..)| *its == id) {
            match self.nodes[side.peer()].link.filter(|_| result.is_none()) {
                Some(link) => self.orders[index].2 = Some(link),
                None => _ = self.orders.remove(index),
            }
        }
        let freezing = self.nodes[side].freezing.remove(&id);
        match (command, result) {
            (
                Command::Resolve(order) | Command::ResolveExactly(order, _),
                Some(Ok(Answer::Resolved { copy })),
            ) => self.resolved(order, *copy),
            (Command::Release(copy), Some(Err(_))) => {
                self.copies.entry(*copy).and_modify(|copy| copy.releases -= 1);
            }
            (Command::Promote { copy, .. }, Some(Ok(Answer::Promoted { copy: left }))) => {
                self.promoted(side, *copy, *left);
            }
            (Command::Empty, Some(Ok(_)) | None) => {
                // Its writes are now the peer's to keep.
                let somewhere = std::mem::take(&mut self.nodes[side].disk.somewhere);
                self.nodes[side.peer()].disk.somewhere.add(&somewhere);
                let before = self.nodes[side].disk.volume.clone();
                self.throw_volume_away(side);
                let disk = &mut self.nodes[side].disk;
                result.is_none().then(|| disk.volume.or(&before));
                disk.empty = true;
                self.since_level.replacement = true;
            }
            (Command::Freeze, Some(Ok(Answer::Frozen(Export::Frozen(number))))) => {
                let mut version = freezing.expect("it was asked for");
                version.or(&self.served(side));
                // Two freezes may share an image, which then lasts until both are thawed.
                let frozen = &mut self.nodes[side].frozen;
                let releases = frozen.get(number).map_or(1, |held| held.releases.min(1)) - 1;
                frozen.insert(
                    *number,
                    Image { version, releases, made: self.tick, ..Image::default() },
                );
            }
            (Command::Verify, Some(Ok(Answer::Verified(found)))) => {
                let damaged = BTreeSet::from_iter(self.damage.iter().map(|damage| damage.block));
                assert!(
                    found.differing_blocks <= damaged.len() as u64,
                    "a level pair differs: {found:?}"
                );
            }
            _ => {}
        }
    }

    /// An operator has been told that both nodes hold this decision.
    fn resolved(&mut self, order: &Resolution, copy: Option<CopyId>) {
        let Some(id) = copy else { return };
        let is_losers = self.copies.get(&id).is_some_and(|copy| copy.loser == Some(loser(order)));
        assert!(is_losers, "{order:?} is confirmed, but copy {id} is not the loser's volume");
        if !self.link.left_behind[loser(order)] {
            let disk = &mut self.nodes[loser(order)].disk;
            disk.before.retain(|(made, _)| *made != id);
            disk.copies.insert(id);
        }
    }

    fn promoted(&mut self, side: Side, copy: CopyId, left: Option<CopyId>) {
        let promoted = self.copies.get(&copy).unwrap_or_else(|| panic!("{side} promotes nothing"));
        let (watched, mut version) = (&mut self.nodes[side], promoted.version.clone());
        // Clients that came since.
        let since = self.writes.since(watched.evicting.began()).filter(|write| write.side == side);
        version.may_have.extend(since.flat_map(|write| write.pieces()));
        version.has.add(&watched.disk.volume.has);
        if left.is_none() {
            version.admit(&watched.disk.volume);
        }
        watched.disk.volume = version;
        watched.disk.before.clear();
        watched.disk.copies.extend(left);
        (watched.as_guest, watched.told_old) = (Pieces::default(), false);
        self.forget_what_clients_saw();
    }

    /// Takes note of new copies, and checks that the others are still there.
    pub(super) fn check_copies(&mut self, side: Side, node: &Node) {
        let (copies, doubt_copies) = (node.copies(), node.doubt_copies());
        let before = std::mem::take(&mut self.nodes[side].listed);
        for copy in &copies {
            if self.copies.get(&copy.id).is_none_or(|known| known.is_replica) {
                let mut image =
                    if copy.replica { self.unknown() } else { self.new_copy(side, copy) };
                image.releases = self.copies.get(&copy.id).map_or(0, |known| known.releases);
                self.copies.insert(copy.id, Image { is_replica: copy.replica, ..image });
            }
            self.nodes[side].listed.insert(copy.id, copy.complete);
        }
        for copy in doubt_copies {
            let id = copy.id.parse().expect("a copy's name");
            if !self.copies.contains_key(&id) {
                assert!(self.had_writes_in_flight(), "{side} makes a doubt copy with no doubt");
                self.copies.insert(id, self.unknown());
            }
            self.nodes[side].listed.insert(id, true);
        }
        for id in before.keys().filter(|id| !self.nodes[side].listed.contains_key(id)) {
            let copy = &self.copies[id];
            assert!(copy.is_replica || copy.is_released(), "{side} drops copy {id} unasked");
        }
    }

    /// An image that may hold any write so far. What it must hold is for the audit to say.
    fn unknown(&self) -> Image {
        let version =
            Version { may_have: self.writes.every_piece().collect(), ..Version::default() };
        Image { version, made: self.tick, may_be_orphaned: true, ..Image::default() }
    }

    fn new_copy(&mut self, side: Side, copy: &CopyInfo) -> Image {
        let is_ours = copy.node == side.name();
        let promoted = self.nodes[side].commands.values().filter_map(|command| match command {
            Command::Promote { copy, .. } if is_ours => self.copies.get(copy),
            _ => None,
        });
        let promoted = Vec::from_iter(promoted.map(|copy| copy.version.clone()));
        let orders = self.orders.iter().filter(|(_, order, _)| is_ours && loser(order) == side);
        let merges = BTreeSet::from_iter(orders.map(|(_, order, _)| order.merge));
        let winners = self.peers(side).filter(|_| !merges.is_empty() && !self.link.shared);

        let watched = &self.nodes[side];
        let mut left = watched.disk.volume.clone();
        left.has.add(&watched.switched_to);
        let mut next = left.clone();
        if let Some(winners) = winners {
            let winners = &winners.volume;
            next.admit(winners);
            if merges.contains(&false) {
                next.has.keep(&winners.has);
            } else {
                // The loser gives way only in blocks that the winner wrote too.
                let in_flight = self.writes.since(0).filter(|write| write.interrupted);
                let common =
                    left.has.without(&in_flight.flat_map(|write| write.pieces()).collect());
                let written = winners.may_have.without(&common).without(&watched.disk.settled);
                let blocks = written.iter().map(|piece| self.writes.locate(piece).1 / CELLS);
                let blocks = BTreeSet::from_iter(blocks).into_iter();
                let overlap: Pieces = blocks.flat_map(|b| self.writes.pieces_in(b)).collect();
                next.has.remove(&overlap.without(&winners.has));
            }
            if !merges.contains(&true) {
                let open = watched.requests.values().filter_map(|pending| pending.write);
                next.may_have.clone_from(&winners.may_have);
                next.may_have.extend(open.flat_map(|write| self.writes[write].pieces()));
            }
        } else if !promoted.is_empty() {
            promoted.iter().for_each(|promoted| next.or(promoted));
            self.link.left_behind[side] = true;
        } else {
            assert!(self.may_copy_unasked(), "{side} makes a copy for no reason: {copy:?}");
            return self.unknown();
        }
        let own = left.has.without(&next.may_have);
        self.widen_open_reads(side);
        self.forget_what_clients_saw();
        let watched = &mut self.nodes[side];
        let before = std::mem::replace(&mut watched.disk.volume, next);
        watched.disk.before.push((copy.id, before));
        (watched.switched_to, watched.changed_at) = (Pieces::default(), self.tick);
        Image { version: left, made: self.tick, loser: Some(side), own, ..Image::default() }
    }

    /// The volume of a disk that turns out to have these copies.
    pub(super) fn recovered_volume(&self, side: Side, listed: &BTreeSet<CopyId>) -> Version {
        let disk = &self.nodes[side].disk;
        for id in disk.copies.difference(listed) {
            assert!(self.copies[id].is_released(), "{side}'s disk has lost copy {id}");
        }
        let mut volume = disk.volume.clone();
        for (id, before) in disk.before.iter().rev().filter(|(id, _)| !listed.contains(id)) {
            volume.or(before);
            if !self.copies[id].is_released() {
                volume.has.clone_from(&before.has);
            }
        }
        volume
    }

    pub(super) fn check_recovered_copies(&mut self, side: Side, node: &Node) {
        let doubt_copies = node.doubt_copies().into_iter().filter_map(|copy| copy.id.parse().ok());
        let listed = node.copies().into_iter().map(|copy| copy.id).chain(doubt_copies).collect();
        self.nodes[side].disk.volume = self.recovered_volume(side, &listed);
        self.nodes[side].disk.before.clear();
    }

    /// `side` says `connected`, so it has every copy that its peer must have.
    pub(super) fn check_level_copies(&mut self, side: Side, peers: &Owed) {
        let watched = &mut self.nodes[side];
        for id in peers.copies.iter().filter(|id| self.copies[id].loser.is_some()) {
            let is_there = watched.listed.get(id) == Some(&true) || self.copies[id].is_released();
            assert!(is_there, "{side} is connected, but lacks copy {id}");
        }
        for id in watched.listed.keys() {
            let copy = self.copies.get_mut(id).expect("it was listed");
            assert!(!copy.is_replica, "{side} is connected, and lists a replica");
            copy.replicated = true;
            watched.disk.copies.insert(*id);
        }
    }

    pub(super) fn image(&self, side: Side, export: Export) -> Option<&Image> {
        match export {
            Export::Copy(id) => self.copies.get(&id),
            Export::Frozen(number) => self.nodes[side].frozen.get(&number),
            Export::Volume => None,
        }
    }

    /// Both nodes share one expectation of a copy, so they cannot answer differently.
    pub(super) fn saw_in_image(&mut self, side: Side, export: Export, cell: usize, value: WriteId) {
        let image = match export {
            Export::Copy(id) => self.copies.get_mut(&id),
            Export::Frozen(number) => self.nodes[side].frozen.get_mut(&number),
            Export::Volume => None,
        };
        let image = image.unwrap_or_else(|| panic!("{side} invents {export:?}"));
        if image.is_replica {
            return;
        }
        if let Some(objection) = image.version.objection(cell, value, &self.writes) {
            panic!("{export:?} on {side} has {objection}");
        }
        image.version.pin(cell, value, &self.writes, |_| true);
    }

    /// The copies that either node has ever listed, oldest first.
    pub(crate) fn known_copies(&self) -> Vec<CopyId> {
        let mut ids = Vec::from_iter(self.copies.keys().copied());
        ids.sort_by_key(|id| self.copies[id].made);
        ids
    }

    pub(crate) fn frozen_images(&self, side: Side) -> Vec<u64> {
        let held = self.nodes[side].frozen.iter().filter(|(_, image)| !image.is_released());
        held.map(|(&number, _)| number).collect()
    }
}
