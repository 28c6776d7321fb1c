//! The states that a node claims, and what may pass between the two volumes in each.

use std::collections::BTreeSet;
use std::time::Duration;

use twinvol_mirror::{Command, Freshness, LinkId, Node, Problem, Rule, State};
use twinvol_store::BLOCK_BYTES;

use super::excuses::Damage;
use super::knowledge::NOTING_TIME;
use super::version::Version;
use super::writes::{BLANK, NEVER, Pieces, Tick, Zeros};
use super::{Oracle, Owed, SinceLevel, Watched};
use crate::Side;
use crate::content::{WriteId, blocks_of};

/// One generation for each tip that a node names with no write in doubt, no copy and no replaced disk: the
/// volume's, its base, what the peer was told, both watermarks, the peer's watch, the replica's and its base, and
/// the three in the peer's hello.
const ALWAYS_NAMED: u64 = 11;

/// A node that has just run, and what its driver knows.
pub(crate) struct Sight<'a> {
    pub(crate) node: &'a Node,
    pub(crate) link: Option<LinkId>,
    /// Clients are about to hear from it.
    pub(crate) replies: bool,
    /// It is closing all their connections.
    pub(crate) evicts: bool,
    /// It has made another version its volume.
    pub(crate) switches: bool,
    /// A meeting has reached its verdict.
    pub(crate) has_met: bool,
    /// It has begun a generation of its own, by a write or an operator's command.
    pub(crate) goes_on_alone: bool,
    /// No fault has been in force for longer than any link timeout.
    pub(crate) calm: bool,
    pub(crate) disk_is_sound: bool,
    /// The next blocks from the peer may not fit beside the reserve.
    pub(crate) is_at_reserve: bool,
    /// The other process has not run for longer than the link timeout.
    pub(crate) peer_is_frozen: bool,
    pub(crate) now: Duration,
}

/// What `status` says.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct Claims {
    pub(super) connected: bool,
    pub(super) diverged: bool,
    /// It is diverged, or was until a merge that shows in nothing until the pair is connected.
    pub(super) merging: bool,
    /// It and its peer serve one volume.
    pub(super) sharing: bool,
    /// That volume is the peer's.
    pub(super) through_peer: bool,
    pub(super) behind: bool,
    /// It has no disk to write to.
    pub(super) guest: bool,
    /// It refuses its peer, whose volume was begun apart from its own.
    pub(super) shares_no_history: bool,
}

pub(super) fn is_mirroring(state: State) -> bool {
    matches!(state, State::Connected | State::Resyncing)
}

/// The latest connection between the nodes.
#[derive(Default)]
pub(super) struct Link {
    id: LinkId,
    pub(super) began: Tick,
    /// A node has said that the two serve one volume.
    pub(super) shared: bool,
    /// It has served through its peer, or has lost a decision.
    pub(super) has_followed: [bool; 2],
    /// It has taken in what was in flight on its peer.
    joined: [bool; 2],
    /// What a node that has let go of the link had then. Its peer may not know yet.
    pub(super) parted: [Option<Owed>; 2],
    /// When such a node first acknowledged a write that began afterwards.
    pub(super) wrote_alone: [Option<Tick>; 2],
    /// Its volume is no longer the one that was on this link.
    pub(super) left_behind: [bool; 2],
    /// See [`Oracle::passing_for_in_flight`].
    pub(super) waived: Pieces,
    /// Each node's count of resync bytes when it got the link.
    sent_before: [u64; 2],
    /// The same for the number of writes.
    first_write: WriteId,
    pub(super) marks_may_be_void: bool,
    confirmed: Tick,
    /// The pair has been level and calm since then.
    calm_since: Option<(Duration, Tick)>,
}

impl Oracle {
    /// Called after each turn of a node: after its acknowledgements, which rest on earlier turns,
    /// and before its other replies.
    pub(crate) fn observe(&mut self, side: Side, sight: &Sight) {
        self.advance(sight.now);
        let (tick, state) = (self.tick(), sight.node.state_on_link());
        let (held, was) = (self.nodes[side].link, self.nodes[side].claims);
        if held.is_none() && sight.link.is_some() {
            self.join_link(side, sight);
        }
        assert!(
            sight.node.state() != State::Connected || self.link.wrote_alone[side.peer()].is_none(),
            "{side} says connected, though its peer has acknowledged a write alone"
        );
        self.sizes.observe(side, sight.node);
        self.note_meeting(side, sight);
        self.check_copies(side, sight);
        self.check_snapshots(side, sight);
        self.nodes[side].disk.known.as_of = self.tick;
        let claims = self.read_claims(side, sight, state);
        if claims != was {
            self.widen_open_reads(side);
            (self.nodes[side].claims, self.nodes[side].changed_at) = (claims, tick);
            self.widen_open_reads(side);
        }
        self.note_spells(side, sight, state);
        if claims.diverged && !was.diverged {
            self.check_divergence();
        }
        self.link.shared |= claims.sharing;
        if let Some(peers) = self.peers(side).filter(|_| claims.through_peer && !claims.guest) {
            self.nodes[side].disk.founded = peers.founded;
        }
        if claims.through_peer && !std::mem::replace(&mut self.link.has_followed[side], true) {
            self.check_may_follow(side);
        }
        if self.nodes[side].link.is_some() && !self.link.left_behind[side] {
            self.take_from_peer(side, was, sight.link.is_none());
        }
        self.follow_live_writes(side);
        if sight.link.is_none() {
            self.leave_link(side);
        }
        if claims.connected {
            self.is_connected(side, sight.calm, !was.connected);
        }
        if self.may_be_exclusive() || !(claims.connected && was.connected) {
            let status = sight.node.status_without_history();
            self.observe_holds(side, sight, &status);
            self.observe_knowledge(side, sight, &status);
        }
    }

    fn note_meeting(&mut self, side: Side, sight: &Sight) {
        let watched = &mut self.nodes[side];
        if sight.has_met {
            let is_stranger = matches!(
                sight.node.status_without_history().rule,
                Some(Rule::OtherVolume | Rule::OtherSize | Rule::SameNode | Rule::NoSharedHistory)
            );
            watched.met_on = sight.link.filter(|_| !is_stranger);
            watched.must_find_peer = false;
            // A stranger takes none of its writes.
            watched.has_written_apart &= is_stranger;
        }
        let is_apart = sight.link.is_none() || sight.link != watched.met_on;
        // One that it began beside a guest goes on after the link, with no notice.
        watched.has_lone_generation &= !watched.claims.connected;
        watched.has_lone_generation |= sight.goes_on_alone;
        let goes_on =
            watched.has_lone_generation && watched.requests.values().any(|it| it.write.is_some());
        watched.has_written_apart |= is_apart && (sight.goes_on_alone || goes_on);
    }

    fn read_claims(&mut self, side: Side, sight: &Sight, state: State) -> Claims {
        let was = self.nodes[side].claims;
        assert!(sight.link.is_some() || !is_mirroring(state), "{side} is {state:?} with no link");
        let has_link = self.nodes[side].link.is_some();
        let is_accepting =
            self.nodes[side].commands.values().any(|it| matches!(it, Command::Accept));
        let has_news = has_link || sight.replies || sight.evicts;
        // An empty disk that was out is back. The node serves nothing alone, with or without news.
        if state == State::Joining {
            self.nodes[side].outdated.set(true, self.tick);
            self.nodes[side].is_joining = true;
        }
        if (state == State::Connected && was.connected) || !has_news {
            return was;
        }
        let status = sight.node.status_without_history();
        let behind = status.freshness == Freshness::Behind;
        assert!(state != State::Connected || !behind, "{side} is connected, and yet behind");
        let remembered = sight.node.remembered_generations();
        let usual = self.config.history_generations as u64;
        // The newest half stays, whatever else is named.
        let most = || usual.max(usual / 2 + ALWAYS_NAMED) + self.may_be_named();
        grave!(
            remembered <= usual || remembered <= most().min(4 * usual),
            "{side}'s history is unbounded"
        );
        // A disk that was never filled gives up what went through it to the peer.
        if is_accepting && sight.evicts && (self.nodes[side].disk.empty || state == State::Joining)
        {
            // It is then zeros, or is filled anew from the peer's volume.
            let peers = self.nodes[side.peer()].disk.volume.may_have.clone();
            let (disk, blank) = (&mut self.nodes[side].disk, self.writes[BLANK].pieces().collect());
            for version in disk.before.iter_mut().map(|(_, it)| it).chain([&mut disk.volume]) {
                version.has = Pieces::default();
                version.ruled_out = version.ruled_out.without(&blank).without(&peers);
            }
        }
        // The disk may come back in the very turn in which it is given up.
        let was_failed = state == State::Failed || self.nodes[side].says_failed.holds();
        if is_accepting && sight.evicts && was_failed {
            self.gives_up_disk(side);
        }
        self.check_verdict(side, status.rule.filter(|_| sight.link.is_some()), status.outdated);
        if !was.sharing && !was.diverged && (is_mirroring(state) || state == State::Diverged) {
            self.check_new_verdict(side, status.rule);
        }
        self.since_level.divergence |=
            status.rule == Some(Rule::BothWrote) && state != State::Connected;
        let is_outdated = status.outdated || state == State::Joining;
        let was_outdated = self.nodes[side].outdated.holds() || self.is_blank(side);
        if is_accepting && sight.evicts && was_outdated && !is_outdated {
            self.accepted(side);
        } else if status.rule == Some(Rule::BothNew) && !behind && !was.through_peer {
            self.founds_volume(side);
        }
        use Rule::{
            BothEmptied, NoCurrentSource, NoSharedHistory, OtherSize, OtherVolume, SameNode,
        };
        if let Some(
            BothEmptied | NoCurrentSource | NoSharedHistory | OtherSize | OtherVolume | SameNode,
        ) = status.rule
        {
            let is_refused =
                sight.node.problems().iter().any(|(it, _)| *it == Problem::MirroringRefused);
            grave!(
                !is_refused || self.may_lack_a_source(),
                "{side} refuses its peer: {:?}",
                status.rule
            );
        }
        if has_link {
            self.check_resync_size(side, status.counters.resync_bytes_sent_total);
        }
        let watched = &mut self.nodes[side];
        watched.told_old =
            behind && (watched.told_old || (status.serving_through_peer && status.outdated));
        watched.outdated.set(is_outdated, self.tick);
        watched.is_joining = state == State::Joining;

        // Unequal tips may name the same writes.
        watched.history_moved = watched.tip != *sight.node.tip() && {
            watched.tip = sight.node.tip().clone();
            let history = sight.node.status().history.into_iter().map(|it| (it.id, it.writes));
            std::mem::replace(&mut watched.history, history.collect()) != watched.history
        };
        let merging = self.config.auto_merge
            && (state, status.rule) == (State::Resyncing, Some(Rule::BothWrote))
            && (was.merging || !(was.diverged || was.sharing));
        Claims {
            connected: state == State::Connected,
            diverged: state == State::Diverged || merging,
            merging,
            sharing: (is_mirroring(state) && !merging) || status.serving_through_peer,
            through_peer: status.serving_through_peer,
            behind,
            guest: status.serving_through_peer && !is_mirroring(state),
            shares_no_history: status.rule == Some(Rule::NoSharedHistory)
                && sight.node.problems().iter().any(|(it, _)| *it == Problem::MirroringRefused),
        }
    }

    fn check_verdict(&self, side: Side, rule: Option<Rule>, outdated: bool) {
        let may_be_old = self.since_level.replacement || self.nodes[side].disk.bypassed;
        let may_be_old = may_be_old || self.may_have_forgotten();
        grave!(!outdated || may_be_old, "{side} is outdated, but nobody replaced a disk");
        let is_old = matches!(rule, Some(Rule::OldDisk | Rule::OldDiskWrote));
        grave!(
            !is_old || self.replaced_at > 0 || self.rewritten || self.may_have_forgotten(),
            "{side} finds an old disk, but none was put in"
        );
    }

    /// `status` goes on showing a rule after its cause has ended, so only a new one is held to this.
    fn check_new_verdict(&self, side: Side, rule: Option<Rule>) {
        let is_old = matches!(rule, Some(Rule::OldDisk | Rule::OldDiskWrote));
        grave!(
            !is_old || self.marks_may_be_void() || self.since_level.divergence,
            "{side} finds an old disk, but none was put in since the pair was level"
        );
    }

    /// Not even the zeros of a new volume can have reached it.
    pub(super) fn is_blank(&self, side: Side) -> bool {
        let disk = &self.nodes[side].disk;
        disk.empty && !self.writes[BLANK].pieces().all(|it| disk.volume.may_have.contains(it))
    }

    /// The first of two empty nodes starts with zeros.
    fn founds_volume(&mut self, side: Side) {
        // One that never switched has nothing of what an earlier peer had, whatever it was sent.
        let never_switched = self.nodes[side].disk.empty && self.nodes[side].is_joining;
        let is_new = self.is_blank(side) || (never_switched && self.is_blank(side.peer()));
        let Some(peers) = self.peers(side).filter(|_| is_new) else { return };
        assert!(peers.empty || peers.volume.has.is_empty(), "{side} takes its peer for a new one");
        self.serves_zeros(side);
    }

    pub(super) fn were_begun_apart(&self) -> bool {
        let [a, b] = Side::BOTH.map(|side| self.nodes[side].disk.founded);
        a != 0 && b != 0 && a != b
    }

    /// How many old generations a history may keep beyond its usual length. Nothing shows which are named,
    /// so this allows one for each write that was ever in doubt, each copy and each replaced disk.
    fn may_be_named(&self) -> u64 {
        let in_doubt = self.writes.since(0).filter(|it| it.is_in_doubt()).count();
        let replaced: usize = self.nodes.iter().map(|it| it.put_back.len()).sum();
        (in_doubt + self.copies.len() + replaced) as u64
    }

    fn serves_zeros(&mut self, side: Side) {
        let disk = &mut self.nodes[side].disk;
        if std::mem::take(&mut disk.empty) {
            disk.founded = self.tick;
            disk.volume.may_have.extend(self.writes[BLANK].pieces());
            disk.volume.ruled_out = Pieces::default();
        }
    }

    /// An operator has let an outdated node serve what it has.
    pub(super) fn accepted(&mut self, side: Side) {
        self.widen_open_reads(side);
        self.forget_what_clients_saw();
        self.relies_only_on(side, &Pieces::default());
        let watched = &mut self.nodes[side];
        (watched.as_guest, watched.told_old, watched.must_find_peer) = Default::default();
        // A blank volume is no version that the peer has had, any more than a promoted copy is.
        // A power loss may have taken back the founding of this one.
        self.since_level.promotion |= self.nodes[side].disk.empty || self.nodes[side].is_joining;
        self.link.left_behind[side] |= self.nodes[side].link.is_some();
        self.serves_zeros(side);
    }

    /// An operator has let a node whose disk is out serve through a peer that lacks what is on that disk.
    fn gives_up_disk(&mut self, side: Side) {
        self.forget_what_clients_saw();
        self.relies_only_on(side, &Pieces::default());
        let watched = &mut self.nodes[side];
        (watched.disk.given_up, watched.disk.bypassed) = (watched.disk.volume.has.clone(), true);
        watched.is_disk_given_up = true;
        (self.since_level.replacement, self.replaced_at) = (true, self.tick);
    }

    fn join_link(&mut self, side: Side, sight: &Sight) {
        let id = sight.link.expect("it has one");
        if self.link.id != id {
            let confirmed = self.nodes.iter().map(|node| node.disk.confirmed).min();
            let (first_write, confirmed) = (self.writes.next_id(), confirmed.unwrap_or(0));
            self.link = Link { id, began: self.tick, first_write, confirmed, ..Link::default() };
        }
        self.link.marks_may_be_void |= self.marks_may_be_void();
        self.link.sent_before[side] =
            sight.node.status_without_history().counters.resync_bytes_sent_total;
        (self.nodes[side].link, self.link.left_behind[side]) = (Some(id), false);
    }

    pub(super) fn leave_link(&mut self, side: Side) {
        if self.nodes[side].link.is_none() {
            return;
        }
        if !self.were_begun_apart() {
            self.paired_until = self.tick;
        }
        let (tick, watched) = (self.tick(), &mut self.nodes[side]);
        self.link.parted[side].get_or_insert_with(|| watched.disk.clone());
        (watched.link, watched.changed_at) = (None, tick);
        watched.claims = Claims { behind: watched.claims.behind, ..Claims::default() };
        self.live.retain(|&id| {
            let write = &mut self.writes[id];
            write.interrupted = true;
            let overwritten = |it: &&mut Damage| blocks_of(&write.cells).contains(&it.block);
            self.damage.iter_mut().filter(overwritten).for_each(|it| it.has_spare = false);
            if write.side != side && write.over[write.side] != NEVER {
                write.over[side] = tick;
            }
            write.over.contains(&NEVER)
        });
        if self.nodes[side.peer()].link.is_none() {
            self.orders.retain(|(.., cut_short_on)| cut_short_on.is_none());
        }
    }

    /// What `side`'s peer has, as far as their link can have told `side`.
    pub(super) fn peers(&self, side: Side) -> Option<&Owed> {
        let peer = &self.nodes[side.peer()];
        self.nodes[side].link?;
        if peer.link.is_some() { Some(&peer.disk) } else { self.link.parted[side.peer()].as_ref() }
    }

    /// What a read of the volume on `side` may return now.
    pub(super) fn served(&self, side: Side) -> Version {
        let watched = &self.nodes[side];
        let mut served = watched.disk.volume.clone();
        if let Some(peers) = self.peers(side).filter(|_| watched.claims.sharing) {
            if watched.claims.through_peer {
                served.ruled_out.clone_from(&peers.volume.ruled_out);
            }
            served.receive(&peers.volume);
            if watched.claims.connected || self.link.has_followed.contains(&true) {
                served.has.add(&peers.volume.has);
                served.has.remove(&self.link.waived);
            }
        } else {
            served.has.add(&watched.as_guest);
            served.has.add(&watched.disk.known.relied_on.without(&watched.disk.outlived));
        }
        served
    }

    /// A divergence needs something on each side that the other lacks.
    fn check_divergence(&self) {
        let may_be_ahead = |side: Side| {
            let Some(theirs) = self.peers(side) else { return true };
            let ours = &self.nodes[side].disk;
            let mut news =
                ours.volume.may_have.without(&theirs.volume.has.without(&self.forwarded));
            if self.since_level.replacement {
                // A backup may hold a write that its original then lost, or lack one that it had.
                let mut settled = theirs.settled.clone();
                settled.keep(&ours.settled);
                let in_flight = self.writes.since(ours.confirmed).filter(|write| write.interrupted);
                news.extend(in_flight.flat_map(|write| write.pieces()));
                news.keep(&ours.volume.may_have);
                // Two disks that were level at different times need not agree on what they settled.
                settled.remove(&ours.volume.has.without(&theirs.volume.has));
                settled.remove(&self.settled_twice.without(&theirs.volume.has));
                news.remove(&settled);
            } else {
                news.remove(&theirs.settled);
                news.keep(&self.counted);
            }
            !news.is_empty()
        };
        let idle = Side::BOTH.into_iter().find(|&side| !may_be_ahead(side));
        if let Some(idle) = idle.filter(|_| !self.history_may_prove_nothing()) {
            grave!(false, "a false divergence: {idle} has no write that its peer lacks");
        }
    }

    /// A half-filled volume is no version, so it may leave its writes to the peer's copies.
    pub(super) fn leave_writes_to_copies(&mut self, side: Side) {
        if let Some(theirs) = self.peers(side).filter(|_| self.nodes[side].disk.empty) {
            let mut kept = Pieces::default();
            let copies = theirs.copies.iter().filter_map(|id| self.copies.get(id));
            copies.for_each(|copy| kept.add(&copy.version.has));
            // After a forced promotion the oracle lets that volume have anything.
            let Version { has, may_have, .. } = &theirs.volume;
            let kept = kept.without(if self.bases.has_promoted { has } else { may_have });
            self.nodes[side].disk.volume.has.remove(&kept);
        }
    }

    /// `side` gives way to its peer without an operator, so the peer must have all that it has.
    fn check_may_follow(&mut self, side: Side) {
        self.leave_writes_to_copies(side);
        let theirs = self.peers(side).unwrap_or_else(|| panic!("{side} follows nobody"));
        let ours = &self.nodes[side].disk;
        let mut waived = self.passing_for_in_flight(side, theirs);
        waived.keep(&ours.volume.has.without(&theirs.volume.has));
        let news = ours.volume.has.without(&theirs.volume.may_have).without(&waived);
        let lacked = || self.writes.describe(&news);
        assert!(
            news.is_empty(),
            "{side} follows its peer, which lacks the acknowledged {}",
            lacked()
        );
        let theirs = theirs.volume.has.clone();
        self.gave_way.add(&waived.without(&self.given_up_with_disk(side)));
        self.link.waived = waived;
        self.relies_only_on(side, &theirs);
    }

    /// Widens `side`'s volume by what this turn may have brought it.
    fn take_from_peer(&mut self, side: Side, was: Claims, leaving: bool) {
        let (watched, claims) = (&self.nodes[side], self.nodes[side].claims);
        let is_merge_ordered = self.orders.iter().any(|(_, order, _)| order.merge);
        let may_have_merged =
            claims.merging || was.merging || (was.diverged && !claims.diverged && is_merge_ordered);
        let Some(peers) = self.peers(side).filter(|_| self.link.shared || may_have_merged) else {
            return;
        };
        let has_switched = was.through_peer && !claims.through_peer && claims.sharing;
        let may_have_switched = has_switched
            || (was.through_peer && leaving && !claims.behind && watched.history_moved);
        let is_behind = (was.through_peer || claims.through_peer) && !may_have_switched;
        let takes_writes = was.sharing || claims.sharing || self.link.has_followed[side.peer()];
        let mut theirs = peers.volume.clone();
        let mut gives_way = Pieces::default();
        if may_have_merged {
            gives_way = self.passing_for_in_flight(side, peers).without(&theirs.has);
        }
        if is_behind {
            // Fetching never touches the volume. A write of part of a block brings the rest of it.
            let open = watched.requests.values().filter_map(|pending| pending.write);
            let edges = open.flat_map(|write| self.writes[write].edges());
            let edges = edges.flat_map(|block| self.writes.pieces_in(block)).collect();
            theirs.may_have.keep(&edges);
            gives_way.clone_from(&self.link.waived);
            gives_way.keep(&edges);
        } else if !may_have_switched && !may_have_merged {
            // What the peer has acknowledged already can come only by a switch.
            theirs.may_have.remove(&theirs.has);
            if !takes_writes && !leaving {
                return;
            }
        }
        theirs.ruled_out.keep(&theirs.may_have);
        if may_have_merged {
            self.merged_at = self.tick;
            is_merge_ordered.then(|| self.forget_what_clients_saw());
        }
        self.gave_way.add(&gives_way.without(&self.given_up_with_disk(side)));
        self.nodes[side].disk.known.relied_on.remove(&gives_way);
        let disk = &mut self.nodes[side].disk;
        if may_have_switched || (may_have_merged && !was.merging) {
            disk.before.push((None, disk.volume.clone()));
        }
        let is_new_version = is_behind || may_have_switched || may_have_merged;
        if is_new_version || !std::mem::replace(&mut self.link.joined[side], true) {
            disk.volume.admit(&theirs);
        } else {
            disk.volume.receive(&theirs);
        }
        disk.volume.has.remove(&gives_way);
        if has_switched {
            disk.volume.has.add(&theirs.has);
            disk.volume.has.remove(&self.link.waived);
            disk.volume.may_have.remove(&self.link.waived.without(&theirs.may_have));
            self.nodes[side].as_guest = Pieces::default();
        }
    }

    /// Notes what each write that may be applied on `side` now would land on.
    fn follow_live_writes(&mut self, side: Side) {
        if self.live.is_empty() {
            return;
        }
        let (watched, shared) =
            (&self.nodes[side], self.link.shared || self.nodes[side].claims.merging);
        let mut beneath = watched.disk.volume.may_have.clone();
        self.peers(side).filter(|_| shared).inspect(|peers| beneath.add(&peers.volume.may_have));
        for &id in &self.live {
            let write = &mut self.writes[id];
            if write.side == side && write.over[side] == NEVER {
                write.link = watched.link.or(write.link);
                write.turns.extend(watched.link.map(|link| (link, self.tick)));
                write.beneath.add(&beneath);
                if watched.claims.guest {
                    self.forwarded.extend(write.pieces());
                    let blocks = self.layout.span(&write.cells).1 as usize / BLOCK_BYTES + 2;
                    let entries = blocks * (1 + watched.listed.len());
                    write.was_in_pieces |=
                        matches!(write.zeros, Some(Zeros::Plain | Zeros::Discard))
                            && entries > 4 * self.config.store.batch_entries;
                }
                if !watched.claims.connected {
                    let overwritten =
                        |it: &&mut Damage| blocks_of(&write.cells).contains(&it.block);
                    self.damage.iter_mut().filter(overwritten).for_each(|it| it.has_spare = false);
                    self.counted.extend(write.pieces().filter(|_| write.awaited_until == NEVER));
                }
            } else if shared && write.link.is_some() && write.link == watched.link {
                write.beneath.add(&beneath);
            }
        }
    }

    /// A node that says so has all that its peer has.
    fn is_connected(&mut self, side: Side, calm: bool, newly: bool) {
        if newly {
            let peers = self.peers(side).expect("it mirrors").clone();
            let live = self.live.iter().flat_map(|&write| self.writes[write].pieces()).collect();
            let disk = &mut self.nodes[side].disk;
            disk.volume.has.add(&peers.volume.has);
            disk.volume.has.remove(&self.link.waived);
            disk.somewhere.add(&peers.somewhere);
            disk.settled.add(&disk.volume.may_have.without(&live));
            disk.settled.add(&disk.volume.has);
            disk.before.clear();
            (disk.empty, disk.bypassed, disk.given_up) = Default::default();
            let has = disk.volume.has.clone();
            self.relies_only_on(side, &has);
            self.check_level_copies(side, &peers);
            if self.is_level() {
                // What is back in both volumes is a write like any other.
                let mut in_both = has;
                in_both.keep(&peers.volume.has);
                self.gave_way.remove(&in_both);
            }
        }
        if self.is_level() {
            self.since_level = SinceLevel { writes: self.live.len(), ..SinceLevel::default() };
            // The volume now has what its clients saw, unless that has been set aside or lost.
            let overruled = self.overruled_at.max(self.replaced_at);
            for client in self.clients.values_mut() {
                client.ahead_since.take_if(|since| *since > overruled);
                client.has_read_doubt = false;
            }
            self.nodes.iter_mut().for_each(|it| it.has_lone_sale.set(false, self.tick));
            let calm = calm && !self.nodes.iter().any(|node| node.is_troubled_since(self.tick));
            self.nodes.iter_mut().filter(|_| calm).for_each(|n| n.on_its_own.set(false, self.tick));
            calm.then(|| self.forget_damage());
            self.confirm_by_time(calm);
        }
    }

    /// A write is also beyond doubt once a level pair has had the time to note it.
    fn confirm_by_time(&mut self, calm: bool) {
        let now = (self.instant.0, self.tick);
        let (at, since) = *self.link.calm_since.get_or_insert(now);
        let is_disturbed = |it: &Watched| it.is_troubled_since(since) || it.paused.since(since);
        if !calm || self.nodes.iter().any(is_disturbed) {
            self.link.calm_since = None;
        } else if now.0 >= at + NOTING_TIME {
            self.link.calm_since = Some(now);
            self.rounds = self.rounds.map(|round| round.max(since));
            self.nodes.iter_mut().for_each(|watched| watched.disk.confirmed = self.rounds[0]);
        }
    }

    /// Both nodes say `connected`, of the same link.
    pub(crate) fn is_level(&self) -> bool {
        self.nodes.iter().all(|watched| watched.claims.connected)
    }

    /// A write may be in doubt until later ones have carried its confirmation to both disks. So it
    /// is beyond doubt after three more, each begun after the one before was acknowledged.
    pub(super) fn confirm(&mut self, acknowledged: WriteId) {
        if self.is_level() && self.writes[acknowledged].began > self.rounds[3] {
            self.rounds.rotate_left(1);
            self.rounds[3] = self.tick;
            self.nodes.iter_mut().for_each(|watched| watched.disk.confirmed = self.rounds[0]);
        }
    }

    /// Only blocks that changed or were in flight are sent, each once on a link.
    fn check_resync_size(&self, side: Side, sent_bytes: u64) {
        let sent = (sent_bytes - self.link.sent_before[side]) / BLOCK_BYTES as u64;
        if sent == 0 || self.link.marks_may_be_void {
            return;
        }
        let written = self.writes.since(self.link.confirmed).flat_map(|w| blocks_of(&w.cells));
        let damaged = self.damage.iter().map(|damage| damage.block);
        let since = (self.link.first_write..self.writes.next_id()).map(|id| &self.writes[id]);
        let again: usize = since.map(|write| blocks_of(&write.cells).len()).sum();
        let most = BTreeSet::from_iter(written.chain(damaged)).len() + again;
        lesser!(sent <= most as u64, "{side} sends {sent} blocks, though only {most} changed");
    }
}
