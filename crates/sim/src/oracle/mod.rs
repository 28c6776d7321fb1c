//! Checks the five promises against what clients sent and got back.
//!
//! For each node the oracle keeps a [`Lineage`]: for every cell, the writes that a read may return,
//! and the acknowledged writes that the volume descends from. It works out for itself who wrote
//! what, which way a resync must go, and what each divergence copy must hold. From the node it takes
//! only *when* things happen (notices), and which blocks the node admits to lacking ([`Sight`]).
//! A broken promise panics.
//!
//! What it excuses, because no system could do better:
//! - A write that was never acknowledged may or may not have happened, and a meeting may settle that
//!   either way.
//! - A replaced disk takes with it the writes and copies that only it held.
//!   Restoring a backup brings back those of them that were written alone.
//! - A restored disk that cannot reach its peer serves what the backup held.
//! - A disk rolled back in place, and lacking only a session's last writes, which the peer had not
//!   heard confirmed, looks like a node that crashed before syncing them. If it then writes alone
//!   before a resync has brought it level, they may leave the volume, but only for a doubt copy.
//! - A block in which a bit was flipped may be unreadable. It is never wrong.
//! - A block that is still on the other node is unreadable while there is no link, unless the node
//!   can serve its last whole image.
//! - Once a disk has filled, the last whole image and the surroundings of copies may be gone.

mod audit;
mod copies;
mod lineage;
mod marks;
mod meetings;
mod plan;
mod requests;
mod sight;

use std::collections::BTreeMap;

use twinvol_mirror::{Answer, Command, CommandId, CopyId, Node, Notice, Refusal, RequestId, State};

use self::copies::Kept;
use self::lineage::{Blocks, Lineage, NEVER, Tick, WriteSet, Writes};
use self::meetings::{Plan, Turn};
pub(crate) use self::requests::Ask;
use self::requests::Pending;
use self::sight::{Generation, Sight};
use crate::content::{Layout, WriteId};
use crate::{Setup, Side};

/// The documented bound on a node's history.
const MOST_GENERATIONS: usize = 32;

/// What should be on one disk.
#[derive(Clone, Default)]
struct Contents {
    /// What the node's blocks hold, or will once they have been fetched.
    volume: Lineage,
    /// What each adoption will make of `volume` when data starts to move.
    adopted: Vec<(Generation, Lineage)>,
    /// `volume` before the last session, until a write has been mirrored in it. A crash can still
    /// put the seal back, and then a peer with a replaced disk gets the adoption undone.
    before_session: Option<Lineage>,
    whole_image: Option<Lineage>,
    /// A client has relied on something that `whole_image` lacks.
    used: bool,
    /// The node has some reason not to serve `whole_image`.
    may_be_used: bool,
    /// Blocks acknowledged alone since the last adoption.
    written_alone: Blocks,
    /// Blocks that clients tried to write outside a session, since the last session.
    tried_alone: Blocks,
    /// Forked, restored or emptied since the last session: more may differ than clients wrote.
    went_back: bool,
    /// Blocks in which what it went back to may have held zeros.
    went_back_to_zeros: Blocks,
    /// What that was in `whole_image`, and is again if the node goes back to that.
    went_back_to_zeros_in_image: Blocks,
    /// What `went_back` was in `before_session`.
    went_back_before_session: bool,
    emptied: bool,
    /// The peer has shown it to be an old disk, so it may refuse to serve.
    known_old: bool,
    /// What that was in `before_session`.
    known_old_before_session: bool,
    /// Copies that must exist once the two nodes next mirror, and with which base if it matters.
    new_copies: Vec<(CopyId, Option<Generation>)>,
}

/// What should be on a disk, allowing for turns that a crash would take back.
#[derive(Clone, Default)]
pub(crate) struct Expectation {
    now: Contents,
    before: Vec<(Turn, Contents)>,
}

impl Expectation {
    /// Every lineage that a write by this node's client ends up in.
    fn lineages(&mut self) -> impl Iterator<Item = &mut Lineage> {
        let all = std::iter::once(&mut self.now).chain(self.before.iter_mut().map(|(_, c)| c));
        all.flat_map(|contents| {
            let adopted = contents.adopted.iter_mut().map(|(_, lineage)| lineage);
            std::iter::once(&mut contents.volume).chain(adopted).chain(&mut contents.before_session)
        })
    }
}

#[derive(Default)]
struct Watched {
    disk: Expectation,
    sight: Sight,
    /// What was seen before the poll whose effects are being carried out.
    last_sight: Sight,
    mirroring: bool,
    /// It has adopted on its present link, so it is mirroring or about to.
    adopted_on_link: bool,
    /// The last session that this disk took part in.
    session: Option<Generation>,
    /// The last shared generation in the node's history.
    base: Option<Generation>,
    /// At its last verdict, the blocks that it had not heard its peer confirm.
    doubt: Blocks,
    /// Since its last verdict, an order that sends its clients away was cut short on its peer, by the
    /// link or by the peer's end. It may not have heard of that yet, and adopt the order all the same.
    may_yet_lose: bool,
    checked_level: bool,
    /// It has been connected since it last missed a block, so its disk holds the whole volume.
    whole_on_disk: bool,
    disk_erred: bool,
    disk_hung: bool,
    disk_filled: bool,
    stopping: bool,
    metadata_damaged: bool,
    requests: BTreeMap<RequestId, Pending>,
    commands: BTreeMap<CommandId, Command>,
    frozen: BTreeMap<u64, Kept>,
    /// Oldest first.
    doubt_copies: Vec<(CopyId, Kept)>,
    /// That of the adoption which is about to be announced, and its blocks.
    new_doubt_copy: Option<(CopyId, Blocks)>,
    freezing: BTreeMap<CommandId, Kept>,
}

pub(crate) struct Oracle {
    layout: Layout,
    auto_merge: bool,
    tick: Tick,
    writes: Writes,
    nodes: [Watched; 2],
    /// Unacknowledged writes that may still reach the peer of the node that took them.
    strays: Vec<WriteId>,
    plans: Vec<Plan>,
    copies: BTreeMap<CopyId, Kept>,
    /// The writes in volumes that an operator has decided against.
    set_aside: WriteSet,
    /// Each side's lone writes that no level pair has descended from.
    unreconciled: [WriteSet; 2],
    /// Blocks in which a bit was flipped.
    damaged: Blocks,
    /// This side's disk was replaced, and the pair has not been level since.
    replaced: Option<Side>,
    /// The other node's last session then.
    session_when_replaced: Option<Generation>,
    /// It was restored by copying files, which the node can tell.
    copied: bool,
    /// The other node was missing blocks then.
    incomplete_since_replaced: bool,
    /// An operator has reverted a node, which may diverge from a peer that never wrote alone.
    reverted: bool,
    /// Since the last session began. One node may still adopt it after the other has given up.
    merge_ordered: bool,
    /// An adoption was undone because a disk that had made it was replaced. A backup of that disk
    /// now has a base that the pair never had.
    disowned: bool,
    /// The blocks written lately, oldest first; see [`Oracle::age_writes`].
    recent: [Blocks; 4],
    aged_at: Tick,
    /// A client has zeroed blocks between those of the layout, and the oracle does not count them.
    zeroed_elsewhere: bool,
    /// A disk has failed an operation since the oldest verify that is still running began.
    erred_in_verify: bool,
    /// The blocks written just before the last replacement of a disk.
    recent_when_replaced: Blocks,
    /// The first write that began after it. That disk cannot have lost this one, or a later one.
    first_write_since_replaced: WriteId,
    /// What the other node doubted whenever that disk has adopted since.
    doubt_passed_on: Blocks,
    /// As much of that as there was when that disk last forked.
    doubt_kept_by_fork: Blocks,
}

impl Oracle {
    pub(crate) fn new(setup: &Setup) -> Oracle {
        assert!(setup.layout.blocks.len() < Blocks::BITS as usize, "the layout is too large");
        let mut nodes: [Watched; 2] = Default::default();
        for node in &mut nodes {
            node.disk.now.volume = Lineage::filled(setup.layout.cells(), &[0]);
        }
        Oracle {
            layout: setup.layout.clone(),
            auto_merge: setup.config.auto_merge,
            tick: 0,
            writes: Writes::new(),
            nodes,
            strays: Vec::new(),
            plans: Vec::new(),
            copies: BTreeMap::new(),
            set_aside: WriteSet::default(),
            unreconciled: Default::default(),
            damaged: 0,
            replaced: None,
            session_when_replaced: None,
            copied: false,
            incomplete_since_replaced: false,
            reverted: false,
            merge_ordered: false,
            disowned: false,
            recent: [0; 4],
            aged_at: 0,
            zeroed_elsewhere: false,
            erred_in_verify: false,
            recent_when_replaced: 0,
            first_write_since_replaced: 0,
            doubt_passed_on: 0,
            doubt_kept_by_fork: 0,
        }
    }

    fn tick(&mut self) -> Tick {
        self.tick += 1;
        self.tick
    }

    /// A replaced disk has not been refilled yet, so the other one is the only one.
    pub(crate) fn depends_on_one_disk(&self) -> bool {
        self.replaced.is_some() || self.nodes.iter().any(|node| node.metadata_damaged)
    }

    pub(crate) fn is_being_refilled(&self, side: Side) -> bool {
        self.replaced == Some(side)
    }

    pub(crate) fn is_known_old(&self, side: Side) -> bool {
        self.nodes[side].disk.now.known_old
    }

    pub(crate) fn may_be_a_stranger(&self, side: Side) -> bool {
        self.disowned && self.is_being_refilled(side)
    }

    pub(crate) fn disk_erred(&mut self, side: Side) {
        (self.nodes[side].disk_erred, self.erred_in_verify) = (true, true);
    }

    pub(crate) fn disk_hung(&mut self, side: Side) {
        self.nodes[side].disk_hung = true;
    }

    pub(crate) fn disk_filled(&mut self, side: Side) {
        self.nodes[side].disk_filled = true;
    }

    /// In a block of the layout, or else in the node's own records.
    pub(crate) fn bit_flipped(&mut self, side: Side, block: Option<usize>) {
        match block {
            Some(block) => self.damaged |= 1 << block,
            None => self.nodes[side].metadata_damaged = true,
        }
    }

    pub(crate) fn may_refuse_to_open(&self, side: Side) -> bool {
        self.nodes[side].metadata_damaged
    }

    pub(crate) fn started(&mut self, side: Side, node: &Node) {
        let sight = Sight::of(node, &self.layout);
        let state = node.state();
        assert!(!matches!(state, State::Connected | State::Resyncing), "{side} starts {state:?}");
        self.take_back_lost_turns(side, &sight, sight::base(node));
        let watched = &mut self.nodes[side];
        (watched.sight, watched.last_sight) = (sight, sight);
        watched.base = sight::base(node);
        self.check_lone_marks(side, node);
        self.check_standing(side, node);
    }

    pub(crate) fn stopped(&mut self, side: Side) {
        self.left_session(side);
        for pending in std::mem::take(&mut self.nodes[side].requests).into_values() {
            pending.write.into_iter().for_each(|write| self.ended(write));
        }
        self.nodes[side].stopping = false;
        for command in std::mem::take(&mut self.nodes[side].commands).into_values() {
            if let Command::Resolve(order) = command {
                self.cut_short(side, &order);
            }
        }
        self.nodes[side].frozen.clear();
        self.nodes[side].freezing.clear();
    }

    pub(crate) fn back_up(&self, side: Side) -> Expectation {
        let mut backup = self.nodes[side].disk.clone();
        for write in self.nodes.iter().flat_map(|node| node.requests.values()).flat_map(|r| r.write)
        {
            backup.lineages().for_each(|lineage| lineage.may_know.insert(write));
        }
        backup
    }

    /// `side`'s disk is now a backup, or an empty one, which may answer nothing.
    pub(crate) fn replaced(&mut self, side: Side, backup: Option<Expectation>) {
        let tried_alone = self.nodes[side].disk.now.tried_alone;
        self.recent_when_replaced = self.recent.iter().fold(0, |all, blocks| all | blocks);
        self.first_write_since_replaced = self.next_write();
        (self.doubt_passed_on, self.doubt_kept_by_fork, self.copied) = (0, 0, false);
        self.incomplete_since_replaced = !self.nodes[side.peer()].whole_on_disk;
        self.session_when_replaced = self.nodes[side.peer()].session;
        let mut disk = backup.unwrap_or_else(|| {
            let volume = Lineage::filled(self.layout.cells(), &[]);
            let now = Contents { volume, may_be_used: true, emptied: true, ..Contents::default() };
            Expectation { now, before: Vec::new() }
        });
        for contents in disk.before.iter_mut().map(|(_, c)| c).chain([&mut disk.now]) {
            contents.went_back = true;
            contents.went_back_to_zeros |= contents.volume.zeros(&self.writes);
            contents.tried_alone |= tried_alone;
            contents.new_copies.clear();
        }
        (self.nodes[side].disk, self.nodes[side].session) = (disk, None);
        (self.replaced, self.nodes[side].metadata_damaged) = (Some(side), false);
        self.nodes[side].whole_on_disk = false;
        self.forget_unreplicated_copies(side);
    }

    pub(crate) fn files_were_copied(&mut self) {
        self.copied = true;
    }

    /// Called after each poll, before its effects.
    pub(crate) fn look(&mut self, side: Side, node: &Node) {
        let watched = &mut self.nodes[side];
        let sight = Sight::of(node, &self.layout);
        watched.last_sight = std::mem::replace(&mut watched.sight, sight);
        watched.whole_on_disk |= sight.connected;
        if sight != watched.last_sight {
            self.circumstances_changed(
                side,
                sight.serving_image != self.nodes[side].last_sight.serving_image,
            );
        }
    }

    /// Called after each poll's effects.
    pub(crate) fn observe(&mut self, side: Side, node: &Node) {
        let state = node.state();
        let says_mirroring = matches!(state, State::Connected | State::Resyncing);
        assert!(
            self.nodes[side].mirroring || state != State::Connected,
            "{side} says connected, but acknowledges alone"
        );
        if !says_mirroring {
            self.check_standing(side, node);
        }
        if state == State::Failed {
            // A disk too full for a checkpoint stops the log, which counts as a hang until there is room.
            let watched = &self.nodes[side];
            let may_hang = watched.disk_hung || watched.disk_filled;
            assert!(
                watched.disk_erred || (may_hang && node.inspect().failure().is_none()),
                "{side} has failed, but its disk has not"
            );
        }
        if self.nodes.iter().all(|node| node.sight.connected) && self.in_one_session() {
            self.level(side, node);
        }
    }

    pub(crate) fn notice(&mut self, side: Side, notice: &Notice, node: &Node) {
        match *notice {
            Notice::LinkLost { .. } => self.left_session(side),
            Notice::Outdated => self.nodes[side].disk.now.known_old |= self.replaced == Some(side),
            Notice::Judged { rule } => {
                self.nodes[side].doubt = sight::doubt(node, &self.layout);
                self.judged(side, rule);
            }
            Notice::Adopted { rule, missing_blocks, peer_missing_blocks, .. } => {
                self.check_lone_marks(side, node);
                self.adopted(side, rule, node);
                self.check_resync_size(missing_blocks + peer_missing_blocks);
                let history = node.status().history.len();
                assert!(history <= MOST_GENERATIONS, "{side} remembers {history} generations");
            }
            Notice::Settled { undone } => self.settled(side, undone, node),
            Notice::DoubtCopyMade { ref id, .. } => self.doubt_copy_made(side, id, node),
            Notice::Mirroring => self.joined_session(side, node),
            Notice::Forked { by_operator, .. } => self.forked(side, by_operator, node),
            Notice::Damaged { block, .. } => {
                let flipped =
                    self.layout.index_of(block).is_some_and(|b| self.damaged >> b & 1 == 1);
                let erred = self.nodes.iter().any(|node| node.disk_erred);
                assert!(flipped || erred, "{side} finds block {block} damaged, but it is not");
            }
            Notice::WholeImageGivenUp | Notice::SurroundingsGivenUp { .. } => {
                assert!(self.nodes[side].disk_filled, "{side} gives up data with room to spare");
                self.nodes[side].disk.now.may_be_used = true;
            }
            _ => {}
        }
    }

    pub(crate) fn command(&mut self, side: Side, id: CommandId, command: &Command) {
        match command {
            Command::Resolve(resolution) => self.merge_ordered |= resolution.merge,
            Command::Release(copy) => self.releasing(*copy),
            Command::Freeze => self.freezing(side, id),
            Command::Verify => {
                let mut running = self.nodes.iter().flat_map(|node| node.commands.values());
                self.erred_in_verify &= running.any(|other| matches!(other, Command::Verify));
            }
            Command::Stop => self.nodes[side].stopping = true,
            Command::Thaw(image) => self.thawing(side, *image),
            _ => {}
        }
        self.nodes[side].commands.insert(id, command.clone());
    }

    pub(crate) fn answer(&mut self, side: Side, id: CommandId, result: &Result<Answer, Refusal>) {
        let command = self.nodes[side].commands.remove(&id).expect("one answer for each command");
        match (command, result) {
            (Command::Resolve(resolution), Ok(_)) => self.resolved(&resolution),
            (Command::Resolve(order), Err(Refusal::Interrupted)) => self.cut_short(side, &order),
            (Command::Revert, Ok(_)) => self.confirm_forks(side),
            (Command::Freeze, result) => self.frozen(side, id, result),
            (Command::Verify, Ok(Answer::Verified(found))) => assert!(
                found.differing_blocks <= self.damaged.count_ones().into() || self.erred_in_verify,
                "a level pair differs: {found:?}"
            ),
            _ => {}
        }
    }

    /// A request or command that has not been answered, if there is one.
    pub(crate) fn unanswered(&self, side: Side) -> Option<u64> {
        let watched = &self.nodes[side];
        watched.requests.keys().chain(watched.commands.keys()).next().copied()
    }

    /// Blocks that `side` is still missing, and that may be damaged on its peer.
    pub(crate) fn unobtainable(&self, side: Side) -> Vec<usize> {
        let blocks = self.nodes[side].sight.missing & self.damaged;
        (0..self.layout.blocks.len()).filter(|&block| lineage::has(blocks, block)).collect()
    }

    pub(crate) fn outstanding_requests(&self, side: Side) -> usize {
        self.nodes[side].requests.len()
    }

    pub(crate) fn frozen_images(&self, side: Side) -> Vec<u64> {
        let held = self.nodes[side].frozen.iter().filter(|(_, image)| image.must_exist());
        held.map(|(&number, _)| number).collect()
    }

    pub(crate) fn in_one_session(&self) -> bool {
        let [a, b] = &self.nodes;
        a.mirroring && b.mirroring && a.session == b.session
    }

    fn left_session(&mut self, side: Side) {
        let (tick, watched) = (self.tick(), &mut self.nodes[side]);
        (watched.mirroring, watched.adopted_on_link) = (false, false);
        for pending in watched.requests.values().filter(|pending| pending.write.is_some()) {
            watched.disk.now.tried_alone |= pending.blocks;
        }
        self.strays.retain(|&stray| {
            let write = &mut self.writes[stray];
            if write.side != side {
                write.over[side] = tick;
            }
            write.over.contains(&NEVER)
        });
        self.circumstances_changed(side, false);
    }

    /// An incomplete node that nobody has used must serve its last whole image, and no other may.
    fn check_standing(&self, side: Side, node: &Node) {
        let Watched { disk: Expectation { now, .. }, sight, disk_filled, .. } = &self.nodes[side];
        assert!(
            !(sight.serving_image && now.used),
            "{side} serves an image older than it has shown"
        );
        if sight.missing != 0 && !sight.serving_image && node.wants_link() {
            assert!(now.may_be_used || *disk_filled, "{side} does not serve its last whole image");
        }
    }
}
