//! Checks the promises from outside. A broken one panics.
//!
//! The oracle knows what clients sent and got, which faults were injected, what operators asked and
//! were answered, and what `status` and the copies show, on a running node or on a copy of its disk.
//! It reads nothing else of a node, but for the notices of a loss and a release.
//! What a node says of itself decides only which promise applies: one that says `connected` is held
//! to more than one that says `separated`.
//!
//! | Module | What it checks |
//! |---|---|
//! | `writes`, `version` | What a read of a version may return |
//! | `requests` | Each reply, and what an acknowledgement obliges each disk to hold |
//! | `links` | Each state that a node claims, and what may pass between the volumes in it |
//! | `copies` | That a volume is left only for a reason, and that copies stay as they are |
//! | `bases` | That a base is what both sides had when they parted, and is on both disks |
//! | `snapshots` | That a snapshot is one instant on both nodes, and stays until it is released or given up |
//! | `holes` | What a discard writes, and that allocated zeros keep their space |
//! | `holds` | Who may write to an exclusive volume |
//! | `knowledge` | That a node is `current` only if it is, and reports each loss that it can know of |
//! | `audit` | That a disk, by itself and after a power loss, holds all that it owes |
//! | `excuses` | Everything that is let pass, and why no pair of nodes could do better |

mod audit;
mod bases;
mod copies;
mod excuses;
mod holds;
mod holes;
mod knowledge;
mod links;
mod requests;
mod sizes;
mod snapshots;
mod version;
mod writes;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use twinvol_mirror::{ClientId, Command, CommandId, Config, CopyId, LinkId, RequestId, Resolution};

use self::copies::{Image, Listed};
use self::excuses::{Damage, Spell};
pub(crate) use self::links::Sight;
use self::links::{Claims, Link};
pub(crate) use self::requests::Ask;
use self::requests::{Client, Pending};
use self::version::Version;
use self::writes::{Pieces, Tick, Writes};
use crate::content::{Layout, WriteId};
use crate::{Setup, Side};

/// What one disk owes. It goes with the disk into a backup, and comes back with it.
#[derive(Clone, Default)]
pub(crate) struct Owed {
    volume: Version,
    /// The volume before each switch that a crash may yet take back, with any copy that it made.
    before: Vec<(Option<CopyId>, Version)>,
    /// Acknowledged pieces that must be in some version on this disk, or under a later write.
    somewhere: Pieces,
    copies: BTreeSet<CopyId>,
    snapshots: snapshots::OwedSnapshots,
    /// Pieces whose fate this volume shares with a pair that was level: none is news to it.
    settled: Pieces,
    /// Writes that were over by then are known to be on both disks, by both nodes.
    confirmed: Tick,
    /// When a node last ran on it.
    ran_at: Tick,
    /// It has had no volume of its own since it was made or emptied.
    empty: bool,
    /// When its volume was begun, here or on the peer that has filled it. 0 if that is not known.
    founded: Tick,
    /// A node has run on it, and has committed. Until then it has no note, whatever the memo beside it knows.
    has_note: bool,
    /// It may lack writes that its node has had: one was made as a guest, or a copy was promoted.
    bypassed: bool,
    /// How many holes each copy has that is otherwise whole, also while they are asked for again.
    holes: BTreeMap<CopyId, u64>,
    /// An operator has given these up while the disk was out. That counts only while it is out.
    given_up: Pieces,
    /// In neither volume, while this disk's node was current without them, and a loss was reported or accepted.
    outlived: Pieces,
    /// No node has opened it since it was put in the place of another.
    is_unopened_backup: bool,
    /// Of its replica.
    fed: copies::Fed,
    known: knowledge::Knowledge,
    /// What the memo knows without this disk's note, until a node has read both, and has saved that.
    known_without_note: Option<knowledge::Knowledge>,
}

impl Owed {
    /// An operator's `empty` was under way, and may or may not have taken effect.
    fn may_have_been_emptied(&mut self) {
        (self.somewhere, self.volume.has) = Default::default();
        self.empty = true;
    }
}

#[derive(Default)]
struct Watched {
    disk: Owed,
    claims: Claims,
    /// Its generations, with their counts of writes, and whether its last turn changed them.
    history: Vec<(String, u64)>,
    history_moved: bool,
    tip: twinvol_history::Tip,
    link: Option<LinkId>,
    /// When it last began to serve something else.
    changed_at: Tick,
    /// Each disk that it has been given: from when until when that was aside, and what its volume may have had.
    put_back: Vec<(Range<Tick>, Pieces)>,
    /// Acknowledged by this node, and not on its present disk.
    as_guest: Pieces,
    /// The memo's disk hangs or fails.
    memo_hung: Spell,
    /// A process ended while its memo hung, so only the note on its disk knows all that it did.
    memo_lags: bool,
    /// It last said that it has no volume.
    is_joining: bool,
    /// A meeting has told this process that its disk is an old one.
    told_old: bool,
    /// Its peer has been in reach ever since it started or woke, and the two have not met.
    must_find_peer: bool,
    /// When the pause began from which it woke. What it had been asked before may need no peer.
    asleep_since: Tick,
    /// The link on which it last met its peer.
    met_on: Option<LinkId>,
    /// Since it was last connected.
    has_lone_generation: bool,
    /// Its history has grown since that link ended, so the peer cannot be ahead of it.
    has_written_apart: bool,
    /// An operator has told this process to do without its disk, which has been out ever since.
    is_disk_given_up: bool,
    /// Its last turn began to serve that disk again.
    has_regained_disk: bool,

    stopping: bool,
    reports_loss: bool,
    /// At most so many blocks, by all the losses that it reports. `None` if one has no size.
    lost_blocks: Option<u64>,
    /// The earliest time that those losses give, or 0 if one gives none. It is true by one of the two
    /// clocks, and so by the one that is ahead.
    lost_since_seconds: u64,
    loss_since: Option<Tick>,
    /// When the link began on which it last announced a loss. `status` may show that only on the next.
    loss_announced_on: Option<Tick>,
    /// It has said `current` since this time, while its peer had let go of the link.
    current_alone_since: Option<Duration>,
    /// What [`Sight`] last said.
    peer_is_frozen: bool,

    failed: Spell,
    full: Spell,
    hung: Spell,
    /// When it was last given a disk.
    attached_at: Tick,
    paused: Spell,
    /// What its volume had when it began to stand still, with writes that are open to this day.
    had_before_stall: Pieces,
    says_failed: Spell,
    says_hung: Spell,
    /// The first tick of the instant at which it first said so.
    before_hang: Tick,
    outdated: Spell,

    through_peer: Spell,
    not_connected: Spell,
    /// Something other than its own disk has gone wrong since the pair was last connected.
    on_its_own: Spell,
    /// It has acknowledged a write alone since the pair was last level.
    has_lone_sale: Spell,
    /// An operator has asked for something that sends its clients away.
    evicting: Spell,

    requests: BTreeMap<RequestId, Pending>,
    commands: BTreeMap<CommandId, Command>,
    /// For each of those that is an `accept`.
    waivers: BTreeMap<CommandId, knowledge::Waiver>,
    listed: BTreeMap<CopyId, Listed>,
    /// It listed this replica before its last turn, and an operator has asked to release that name.
    released_replica: Option<CopyId>,
    /// What its disk had in that replica as the operator asked. `somewhere` leaves a replica out.
    in_released_replica: Option<(CopyId, Pieces)>,
    frozen: BTreeMap<u64, Image>,
    freezing: BTreeMap<CommandId, Version>,
    /// The copy that it has been told to promote.
    promoting: Option<Version>,
    /// The commands to throw its volume away that it has been in a state to obey.
    emptying: BTreeSet<CommandId>,
    /// The peer's disk is still the one that it met then.
    empties_into_peer: bool,
    /// The commands that were under way when it was last given a disk.
    cut_by_attach: BTreeSet<CommandId>,
}

/// What has happened since both nodes last said `connected`.
#[derive(Default)]
struct SinceLevel {
    restart: bool,
    replacement: bool,
    /// A backup has been put back with lone writes so old that their digests may be gone.
    lone_backup: bool,
    promotion: bool,
    divergence: bool,
    /// A node that was behind has had a write open.
    write_through: bool,
    /// With those that were still open then.
    writes: usize,
}

pub(crate) struct Oracle {
    sizes: sizes::Sizes,
    layout: Layout,
    config: Config,
    tick: Tick,
    /// The world's time, and the last tick before it.
    instant: (Duration, Tick),
    writes: Writes,
    /// The writes that may yet take effect somewhere.
    live: Vec<WriteId>,
    /// Pieces that were open while their node was not mirroring, or that it acknowledged.
    counted: Pieces,
    /// Pieces that were open on a guest. Its peer may have written them alone, whatever it did later.
    forwarded: Pieces,
    /// Pieces that were acknowledged for one volume only.
    lone: Pieces,
    /// Those of them that were acknowledged with no link at all.
    unlinked: Pieces,
    /// Pieces of acknowledged discards that may have found a hole.
    spared: Pieces,
    clients: BTreeMap<ClientId, Client>,
    nodes: [Watched; 2],
    holds: [holds::Holds; 2],
    memo_outages: [knowledge::Outage; 2],
    /// See [`World::allow_possible_loss`](crate::World::allow_possible_loss).
    pub(crate) allows_possible_loss: bool,
    link: Link,
    since_level: SinceLevel,
    /// The last few acknowledgements that each followed the one before; see `confirm`.
    rounds: [Tick; 4],
    /// Resolutions that a node may yet obey. One that was cut short lasts as long as its link.
    orders: Vec<(CommandId, Resolution, Option<LinkId>)>,
    /// Some volume may have been made by a merge or a promotion.
    rewritten: bool,
    /// When a node last left a link, unless the two volumes had been begun apart.
    paired_until: Tick,
    /// When a disk was last replaced, or 0.
    replaced_at: Tick,
    /// What the volumes may have had that were replaced. A memo may carry the last of that.
    replaced_volumes: [Pieces; 2],
    /// When either node last took a message from each link.
    last_messages: BTreeMap<LinkId, Tick>,
    /// When each node's operator last asked for `accept`, or 0.
    accepted_at: [Tick; 2],
    /// The same, while that node reported a loss or announced one.
    accepted_loss_at: [Tick; 2],
    /// Acknowledged, but passing for writes in flight after a whole machine was rolled back.
    gave_way: Pieces,
    /// A level pair had settled them, and both disks have gone back to before that, or one has and an
    /// operator has then replaced a volume. A later pair may have settled them the other way.
    settled_twice: Pieces,
    /// One disk has gone back to when it had them in flight.
    unsettled_again: Pieces,
    /// An operator has accepted whatever was lost of these, and no meeting has shown them since.
    written_off: Pieces,
    /// When an operator last had a volume replaced.
    overruled_at: Tick,
    /// When a merge may last have changed a volume.
    merged_at: Tick,
    copies: BTreeMap<CopyId, Image>,
    snapshots: snapshots::Snapshots,
    bases: bases::Bases,
    /// For each copy, the commands to release it that have not been refused.
    releases: BTreeMap<CopyId, u32>,
    damage: Vec<Damage>,
    /// Pieces of writes in doubt that met a read error, and may have been written over before that passed.
    written_over_unread: Pieces,
    /// A page has been damaged, or a read of one has failed.
    had_unreadable_data: bool,
    /// Blocks whose read errors excuse nothing any more, and since when.
    passed_errors: BTreeMap<u32, Duration>,
}

impl Oracle {
    pub(crate) fn new(setup: &Setup) -> Oracle {
        let new = || {
            let mut watched = Watched::default();
            watched.disk.empty = true;
            watched.on_its_own.set(true, 0);
            watched
        };
        Oracle {
            sizes: Default::default(),
            layout: setup.layout.clone(),
            config: setup.config.clone(),
            tick: 0,
            instant: Default::default(),
            writes: Writes::new(setup.layout.blocks.len()),
            live: Vec::new(),
            counted: Pieces::default(),
            forwarded: Pieces::default(),
            lone: Pieces::default(),
            unlinked: Pieces::default(),
            spared: Pieces::default(),
            clients: BTreeMap::new(),
            nodes: [new(), new()],
            holds: Default::default(),
            memo_outages: Default::default(),
            allows_possible_loss: false,
            link: Link::default(),
            since_level: SinceLevel::default(),
            rounds: [0; 4],
            orders: Vec::new(),
            rewritten: setup.config.auto_merge,
            paired_until: 0,
            replaced_at: 0,
            replaced_volumes: Default::default(),
            last_messages: BTreeMap::new(),
            overruled_at: 0,
            accepted_at: [0; 2],
            accepted_loss_at: [0; 2],
            gave_way: Pieces::default(),
            settled_twice: Pieces::default(),
            unsettled_again: Pieces::default(),
            written_off: Pieces::default(),
            merged_at: 0,
            copies: BTreeMap::new(),
            snapshots: Default::default(),
            bases: Default::default(),
            releases: BTreeMap::new(),
            damage: Vec::new(),
            written_over_unread: Pieces::default(),
            had_unreadable_data: false,
            passed_errors: BTreeMap::new(),
        }
    }

    fn advance(&mut self, now: Duration) {
        if now > self.instant.0 {
            self.instant = (now, self.tick);
        }
    }

    fn tick(&mut self) -> Tick {
        self.tick += 1;
        self.tick
    }

    pub(crate) fn took_message(&mut self, link: LinkId) {
        self.last_messages.insert(link, self.tick);
    }

    /// `in_reach`: nothing stands between it and a working peer.
    pub(crate) fn started(&mut self, side: Side, sight: &Sight, in_reach: bool) {
        let state = sight.node.state();
        assert!(!links::is_mirroring(state), "{side} starts as {state:?}, before any meeting");
        (self.nodes[side].must_find_peer, self.nodes[side].asleep_since) = (in_reach, 0);
        self.reopened(side, sight);
    }

    /// The running node has been given its own disk again, or an empty one.
    pub(crate) fn attached(&mut self, side: Side, sight: &Sight, empty: bool) {
        self.nodes[side].attached_at = self.tick;
        self.process_remembers(side);
        if empty {
            self.throw_volume_away(side);
            let volume = std::mem::take(&mut self.nodes[side].disk.volume);
            self.replaced(side, None, true);
            self.nodes[side].disk.volume = volume;
        }
        self.reopened(side, sight);
    }

    fn throw_volume_away(&mut self, side: Side) {
        let watched = &mut self.nodes[side];
        watched.had_before_stall = Pieces::default();
        (watched.disk.volume, watched.disk.before) = Default::default();
        let open = watched.requests.values().filter_map(|pending| pending.write);
        watched.disk.volume.may_have.extend(open.flat_map(|write| self.writes[write].pieces()));
    }

    /// A start puts commits back on `side`'s disk.
    pub(crate) fn may_be_mended(&mut self, side: Side) {
        let disk = &mut self.nodes[side].disk;
        if disk.is_unopened_backup {
            disk.volume.may_have.add(&self.replaced_volumes[side]);
        }
    }

    fn reopened(&mut self, side: Side, sight: &Sight) {
        sight.node.has_just_put_back().then(|| self.may_be_mended(side));
        self.since_level.restart = true;
        let watched = &mut self.nodes[side];
        watched.disk.is_unopened_backup = false;
        watched.frozen.clear();
        watched.listed.clear();
        self.check_recovered_copies(side, sight.node);
        self.observe(side, &Sight { replies: true, ..*sight });
    }

    pub(crate) fn stopped(&mut self, side: Side) {
        self.leave_link(side);
        self.hold_stopped(side);
        self.snapshots.stopped(side);
        self.sizes.stopped(side);
        for (_, pending) in std::mem::take(&mut self.nodes[side].requests) {
            pending.write.into_iter().for_each(|write| self.ended(write));
        }
        for (id, command) in std::mem::take(&mut self.nodes[side].commands) {
            self.concluded(side, id, &command, None);
        }
        let may_lack_note = self.nodes[side].is_troubled_since(0);
        let Watched { disk, failed, full, hung, as_guest, memo_hung, memo_lags, .. } =
            std::mem::take(&mut self.nodes[side]);
        self.nodes[side] =
            Watched { disk, failed, full, hung, as_guest, memo_hung, ..Watched::default() };
        self.nodes[side].memo_lags = memo_lags || memo_hung.holds();
        if memo_hung.holds() && may_lack_note {
            self.memo_was_late(side);
        }
        self.disturbed(None);
    }

    /// Its memo is not the last that the node asked to be saved.
    fn memo_forgotten(&mut self, side: Side, left: knowledge::Knowledge) {
        let takes_hold = self.nodes[side].disk.known.takes_hold.or(left.takes_hold);
        (self.nodes[side].disk.known, self.nodes[side].as_guest) = (left, Pieces::default());
        self.nodes[side].disk.known.takes_hold = takes_hold;
        self.hold_forgotten(side);
    }

    pub(crate) fn memo_lost(&mut self, side: Side) {
        self.memo_forgotten(side, knowledge::Knowledge::default());
    }

    /// It went on without its memo. A write through the peer never does.
    fn memo_was_late(&mut self, side: Side) {
        let as_guest = std::mem::take(&mut self.nodes[side].as_guest);
        self.memo_forgotten(side, knowledge::Knowledge::default());
        self.nodes[side].as_guest = as_guest;
    }

    pub(crate) fn back_up(&self, side: Side) -> Owed {
        let mut owed = self.nodes[side].disk.clone();
        // It has the bytes of a disk whose node died at this point of an `empty`.
        if !self.nodes[side].emptying.is_empty() {
            owed.may_have_been_emptied();
        }
        if self.nodes[side].memo_hung.holds() || self.nodes[side].memo_lags {
            owed.known = Default::default();
            owed.known.takes_hold = Some(Duration::MAX);
        }
        owed
    }

    /// `side`'s disk is now a backup, or an empty one.
    pub(crate) fn replaced(&mut self, side: Side, backup: Option<Owed>, keeps_memo: bool) {
        self.damage.iter_mut().for_each(|damage| damage.is_gone &= backup.is_none());
        let mut disk = backup.unwrap_or_else(|| Owed { empty: true, ..Owed::default() });
        let old = &mut self.nodes[side].disk;
        self.replaced_volumes[side].add(&old.volume.may_have);
        disk.is_unopened_backup = true;
        if let Some(known) = old.known_without_note.take() {
            old.known = known;
        }
        disk.known_without_note.take_if(|_| keeps_memo);
        let is_lone = |piece| {
            // A node keeps those of so many generations, and each has a write.
            const KEPT: WriteId = 64;
            let id = self.writes.locate(piece).0;
            let is_unanswered = self.counted.contains(piece) && !self.writes[id].acknowledged;
            id + KEPT < self.writes.next_id() && (self.lone.contains(piece) || is_unanswered)
        };
        let unsettled = disk.volume.may_have.without(&disk.settled);
        self.since_level.lone_backup |= unsettled.iter().any(is_lone);
        let [old, peers] = [side, side.peer()].map(|it| &self.nodes[it].disk.settled);
        self.settled_twice.add(&old.without(&disk.settled).without(peers));
        if self.overruled_at > self.replaced_at {
            self.settled_twice.add(&std::mem::take(&mut self.unsettled_again));
        }
        self.unsettled_again.extend(unsettled.iter().filter(|&piece| old.contains(piece)));
        let mut its_own = std::mem::replace(&mut disk.known, self.nodes[side].disk.known.clone());
        its_own.seen.remove(&self.written_off);
        // The memo is a backup's, and this disk has been in use since. Its note is then the newer.
        if keeps_memo && its_own.as_of > disk.known.as_of && disk.has_note {
            disk.known_without_note = Some(disk.known.clone());
            let seen = std::mem::replace(&mut disk.known, its_own.clone()).seen;
            (disk.known.seen, self.nodes[side].as_guest) = (seen, Pieces::default());
            self.hold_forgotten(side);
        } else if keeps_memo {
            // Its note does not know what the memo does, until a node has committed on it again.
            disk.has_note = false;
        }
        self.nodes[side].disk = disk;
        if !keeps_memo {
            self.memo_forgotten(side, its_own);
        } else if self.nodes[side].memo_lags {
            self.memo_was_late(side);
        }
        self.format_may_be_forgotten(side);
        self.deposit_forgotten(side);
        let is_second = std::mem::replace(&mut self.since_level.replacement, true);
        self.replaced_at = self.tick();
        let Watched { disk, put_back, .. } = &mut self.nodes[side];
        put_back.push((disk.ran_at..self.replaced_at, disk.volume.may_have.clone()));
        self.link.left_behind[side] = true;
        self.nodes[side.peer()].empties_into_peer = false;
        self.damage.iter_mut().for_each(|damage| damage.has_spare = false);
        for copy in self.copies.values_mut() {
            copy.may_be_orphaned |= is_second || !copy.replicated;
            (copy.is_ambiguous, copy.released) = (copy.loser.is_none(), None);
        }
    }

    /// A request or command that has not been answered, if there is one.
    pub(crate) fn unanswered(&self, side: Side) -> Option<u64> {
        let watched = &self.nodes[side];
        watched
            .requests
            .keys()
            .chain(watched.commands.keys())
            .chain(self.snapshots.unanswered(side))
            .next()
            .copied()
    }

    pub(crate) fn outstanding_requests(&self, side: Side) -> usize {
        self.nodes[side].requests.len()
    }
}
