//! Random runs. Each seed first picks which faults and which kinds of client it will have at all,
//! because a run with everything in it never gets far in any one direction.

mod episodes;
mod faults;
mod holds;
mod scattering;
mod swarm;

use std::ops::Range;
use std::time::Duration;

use fastrand::Rng;
use twinvol_mirror::{Command, Config, CopyId, Export, LosersClients, Resolution, State};

use self::faults::Mend;
use crate::content::CELLS;
use crate::failure::{self, Failure};
use crate::story::{Recorder, Story};
use crate::{CLIENTS, Coverage, Extra, Layout, Setup, Side};

/// As a driver would, bounds the requests that one node has.
const MOST_OUTSTANDING: usize = 12;

/// A volume of at least this many blocks gets a few large requests instead of many small ones.
const LARGE_BLOCKS: u32 = 1000;

/// The kinds of schedule.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Ordinary,
    /// Many restores. The ordinary ones seldom bring a backup and a cut close enough together to
    /// need a copy.
    Restores,
    /// Many [`episodes`], in which a volume is about to switch when something goes wrong.
    Switches,
    /// A volume that is exclusive, or becomes so; see [`holds`].
    Holds,
    /// A few kinds of fault, very often; see [`swarm`].
    Swarm,
    /// Disks that often fill up, and are then left as full, broken or hung as they are.
    Lasting,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Act {
    Write,
    PartialWrite,
    /// With [`Extra::Trims`], this stands for one of [`ZEROS`].
    Zero,
    Discard,
    Allocate,
    Read,
    ReadImage,
    Extents,
    Clients,
    /// A client closes its connection without waiting for its replies.
    GiveUp,

    Resolve,
    OppositeResolves,
    Compare,
    Release,
    Verify,
    Promote,
    Accept,
    Empty,
    Grow,
    Freeze,
    Snapshot,
    LimitResync,
    Stop,

    /// A cut that outlasts the nodes' hope of a quick return, and writes during it.
    Split,
    Cut,
    CutOneWay,
    Reset,
    Kill,
    PowerLoss,
    Blackout,
    Pause,
    HangDisk,
    FailDisk,
    /// Reads fail for a while, and nothing on the disk is harmed.
    FailReads,
    BreakDisk,
    FillDisk,
    DamageBlock,
    BadSector,
    DamageRecords,
    BadStretch,
    BackUpOrRestore,
    /// A backup, a few more writes, a cut, and a restore of that backup, which then serves alone.
    RollBack,
    EmptyDisk,

    /// These are [`episodes`].
    FlapInResync,
    CutDecision,
    LoseDisk,
    NoRoomToFetch,
    LateWrite,
    CrashInBurst,
    BlindResync,
    RunAhead,

    Hold(holds::HoldAct),

    /// Only a [`swarm`] has these.
    ReadAll,
    ReleaseListed,
    PromoteListed,
    PromoteAndCompare,
    HangMemo,
    Withdraw,
}

/// Each act, the percentage of seeds that have it, and its greatest weight.
const ACTS: [(Act, u8, u32); 44] = [
    (Act::Write, 95, 120),
    (Act::PartialWrite, 50, 60),
    (Act::Zero, 35, 20),
    (Act::Read, 80, 80),
    (Act::ReadImage, 60, 30),
    (Act::Extents, 25, 10),
    (Act::Clients, 20, 6),
    (Act::GiveUp, 30, 10),
    (Act::Resolve, 30, 10),
    (Act::OppositeResolves, 15, 10),
    (Act::Compare, 15, 6),
    (Act::Release, 30, 4),
    (Act::Verify, 20, 4),
    (Act::Promote, 12, 5),
    (Act::Accept, 15, 6),
    (Act::Empty, 10, 6),
    (Act::Freeze, 15, 4),
    (Act::LimitResync, 40, 8),
    (Act::Stop, 15, 3),
    (Act::Split, 60, 12),
    (Act::Cut, 60, 12),
    (Act::CutOneWay, 30, 8),
    (Act::Reset, 40, 10),
    (Act::Kill, 35, 8),
    (Act::PowerLoss, 50, 8),
    (Act::Blackout, 20, 4),
    (Act::Pause, 25, 6),
    (Act::HangDisk, 15, 5),
    (Act::FailDisk, 12, 4),
    (Act::BreakDisk, 10, 3),
    (Act::FillDisk, 15, 6),
    (Act::DamageBlock, 12, 12),
    (Act::BadSector, 8, 12),
    (Act::DamageRecords, 4, 6),
    (Act::BackUpOrRestore, 20, 8),
    (Act::EmptyDisk, 10, 3),
    (Act::FlapInResync, 10, 3),
    (Act::CutDecision, 8, 3),
    (Act::LoseDisk, 6, 2),
    (Act::NoRoomToFetch, 4, 2),
    (Act::LateWrite, 6, 2),
    (Act::CrashInBurst, 10, 6),
    (Act::FailReads, 10, 5),
    (Act::BlindResync, 5, 3),
];

const ZEROS: [Act; 5] = [Act::Zero, Act::Allocate, Act::Discard, Act::Discard, Act::Discard];

struct Schedule {
    kind: Kind,
    extras: Vec<Extra>,
    world: Recorder,
    rng: Rng,
    acts: Vec<(Act, u32)>,
    /// The percentage of writes, and of reads, that go to A.
    writes_on_a: u8,
    reads_on_a: u8,
    /// Each side writes its own half of the volume.
    partitioned: bool,
    /// The chance in a hundred that an operator steps in, at each act while the pair is diverged.
    operator_percent: u8,
    hot_blocks: usize,
    longest_request_blocks: usize,
    mends: Vec<(Duration, Mend)>,
    clients: usize,
    /// Backups, and disks that were taken out.
    shelf: [Vec<usize>; 2],
    /// A disk may be replaced before the pair has recovered from the last replacement.
    reckless: bool,
    /// In some seeds, other nodes on the machines take the budget now and then. They have dice of
    /// their own, so that the remaining seeds are what they would be without them.
    neighbours: Option<Rng>,
}

fn pick<T: Copy>(rng: &mut Rng, choices: &[T]) -> T {
    choices[rng.usize(..choices.len())]
}

fn setup(seed: u64, rng: &mut Rng) -> Setup {
    let layout = match rng.u8(..128) {
        0..16 => Layout::four_tebibytes(),
        16..24 => Layout::wide(),
        24 => Layout::dense(rng.u32(LARGE_BLOCKS..5000)),
        25..28 => Layout::dense(rng.u32(64..200)),
        _ => Layout::dense(pick(rng, &[1, 2, 2, 3, 4, 6, 8, 12, 32])),
    };
    let mut setup = Setup::new(seed, layout);
    let mut micros = |choices: &[u64]| Duration::from_micros(pick(rng, choices));
    setup.disk_latency = [(); 2].map(|()| micros(&[50, 300, 300, 2000, 10_000]));
    setup.link_latency = micros(&[50, 200, 200, 1000, 5000]);
    setup.link_time_per_block = micros(&[5, 30, 30, 1000, 10_000]);
    setup.burst = micros(&[0, 0, 100, 1000]);
    setup.socket_delay = micros(&[0, 1000, 50_000]);
    // Some hangs end sooner, and some later.
    setup.config.last_disk_timeout = Duration::from_secs(7);
    setup.config.auto_merge = rng.u8(..5) == 0;
    setup.config.resync_batch_blocks = pick(rng, &[1, 1, 2, 4, 64]);
    setup.config.scrub_bytes_per_second = pick(rng, &[0, 0, 0, 32 << 10]);
    setup.config.store.overlap_blocks = pick(rng, &[usize::MAX, 1, 2, 0]);
    setup.config.store.growth_blocks = pick(rng, &[4, 16]);
    let directory = usize::from(rng.u8(..16));
    setup.memo_goes_too = [[100, 0], [0, 0], [50, 50], [100, 100]][directory % 4];
    setup.reserve_blocks = [None, None, Some(0), Some(6)][directory / 4];
    let usual_slice = setup.config.slice_blocks;
    setup.config.history_generations = pick(rng, &[8, 16, 4096, 4096, 4096, 4096]);
    // Zeroing marks all of a wide volume, and slices of a few blocks would take for ever.
    if setup.layout.volume_blocks as usize == setup.layout.blocks.len() {
        setup.config.slice_blocks = pick(rng, &[1, 2, 5, 64, usual_slice]);
    }
    if setup.layout.blocks.len() >= 64 {
        setup.link_time_per_block = setup.link_time_per_block.min(Duration::from_micros(30));
        setup.config.resync_batch_blocks = pick(rng, &[16, 64, 64]);
        setup.config.slice_blocks = pick(rng, &[50, 256, usual_slice]);
    }
    if setup.layout.blocks.len() >= LARGE_BLOCKS as usize {
        setup.config.store.growth_blocks = pick(rng, &[64, 1024]);
    }
    setup
}

impl Kind {
    pub const ALL: [Kind; 6] =
        [Kind::Ordinary, Kind::Restores, Kind::Switches, Kind::Holds, Kind::Swarm, Kind::Lasting];

    pub fn with(self, extras: &[Extra]) -> Recipe<'_> {
        Recipe { kind: self, extras }
    }
}

/// All that chooses a schedule, but for its seed.
#[derive(Clone, Copy, Debug)]
pub struct Recipe<'a> {
    kind: Kind,
    extras: &'a [Extra],
}

impl Recipe<'_> {
    /// What selects it on the command line, after a space.
    pub fn flag(self) -> String {
        let extras = Extra::flag(self.extras);
        match self.kind {
            Kind::Ordinary => extras,
            kind => format!(" --{kind:?}{extras}").to_lowercase(),
        }
    }

    /// Runs one seed, and reports each broken promise as a [`failure`].
    pub fn run(self, seed: u64, trace: bool) -> Coverage {
        plan(self, seed, trace, false).play()
    }

    /// Runs one seed. Returns all that it did as a story, and its failures.
    pub fn record(self, seed: u64) -> (Story, Vec<Failure>) {
        let mut schedule = plan(self, seed, false, true);
        let setup = schedule.world.setup.clone();
        let (_, failures) = failure::judge(|| schedule.play());
        (Story::new(&setup, schedule.world.into_steps()), failures)
    }
}

fn plan(Recipe { kind, extras }: Recipe, seed: u64, trace: bool, records: bool) -> Schedule {
    use Act::{CutDecision, FlapInResync, LateWrite, LoseDisk, NoRoomToFetch};
    let mut rng = Rng::with_seed(seed).fork();
    let mut setup = setup(seed, &mut rng);
    let always = match kind {
        Kind::Ordinary => Vec::new(),
        Kind::Restores => vec![(Act::Write, 40), (Act::BackUpOrRestore, 25), (Act::RollBack, 15)],
        Kind::Switches => vec![
            (FlapInResync, 8),
            (CutDecision, 6),
            (LoseDisk, 3),
            (LateWrite, 3),
            (NoRoomToFetch, if seed.is_multiple_of(8) { 20 } else { 1 }),
            (Act::BlindResync, 2),
        ],
        Kind::Holds => holds::choose(&mut setup, &mut rng),
        Kind::Swarm => swarm::choose(&mut setup, &mut rng),
        Kind::Lasting => {
            // The daemon always measures its free space.
            setup.reserve_blocks.get_or_insert(0);
            vec![(Act::FillDisk, 8)]
        }
    };
    let has = |extra| extras.contains(&extra);
    let has_trims = has(Extra::Trims);
    let is_cold = has(Extra::ColdMap) || (has_trims && seed.is_multiple_of(3));
    if is_cold {
        setup.config.store.paging.cached_pages = 0;
    }
    if has(Extra::Deposits) || (has(Extra::Ordering) && seed % 8 >= 4) {
        let paging = &mut setup.config.store.paging;
        (paging.least_deposits, paging.deposits_per_page) =
            pick(&mut rng, &[(0, 0), (0, 0), (2, 0), (1, 1)]);
        paging.deposits_wait = Duration::from_millis(pick(&mut rng, &[0, 5, 250]));
    }
    // One in five carries nothing, and one runs out a few commits after each start.
    match seed % 5 {
        3 => setup.config.carried_bytes_per_day = 0,
        4 => setup.config.carried_bytes_per_day = 4_000_000,
        _ => {}
    }
    // As beside a peer of 0.3.0.
    if seed % 7 == 6 && !has(Extra::Stretches) {
        setup.config.store.newest_format = 7;
    }
    let beside_snapshots = [
        Extra::BadReads,
        Extra::Deposits,
        Extra::Growth,
        Extra::Ordering,
        Extra::Shipped,
        Extra::Stretches,
    ];
    let has_snapshots =
        has(Extra::Snapshots) || (beside_snapshots.into_iter().any(has) && seed % 2 == 1);
    if has(Extra::Shipped) {
        // Beside so small a volume, only a small store and small batches ever reach their limits.
        let Config { store, resync_batch_blocks, access, auto_merge, audited, .. } = setup.config;
        let shipped = Config::default();
        setup.config =
            Config { store, resync_batch_blocks, access, auto_merge, audited, ..shipped };
        setup.lost_percent = pick(&mut rng, &[0, 0, 0, 2, 10]);
    } else if has(Extra::Impatience) && !(has_snapshots && seed % 4 < 2) {
        // With a tenth of the short patience, it leaves at every step of everything.
        let (short, part) = (Config::impatient(), pick(&mut rng, &[1, 1, 10]));
        setup.config.patience = short.patience / part;
        setup.lost_percent = pick(&mut rng, &[0, 0, 0, 2, 10]);
    }
    if has(Extra::Leads) {
        (setup.config.lead_after_writes, setup.config.lead_after) = (1 + seed % 2, Duration::ZERO);
    }
    setup.trace |= trace;
    let chosen = |&(act, percent, most): &(Act, u8, u32)| {
        (rng.u8(..100) < percent).then(|| (act, rng.u32(1..=most)))
    };
    let usual = if kind == Kind::Swarm { &[][..] } else { &ACTS };
    let acts = usual.iter().filter_map(chosen).chain([(Act::Write, 1)]);
    let mut acts = Vec::from_iter(acts.chain(always));
    if has_trims {
        acts.extend([(Act::Zero, rng.u32(10..=80)), (Act::Extents, 5)]);
    }
    if has(Extra::BadReads) {
        acts.push((Act::FailReads, rng.u32(3..=20)));
    }
    if has(Extra::Stretches) {
        acts.push((Act::BadStretch, rng.u32(3..=20)));
    }
    if has(Extra::EarlyWrites) {
        acts.push((Act::RunAhead, rng.u32(20..=100)));
    }
    if has_snapshots {
        let weights = [(Act::Snapshot, 30), (Act::Release, 8), (Act::ReadImage, 30)];
        acts.extend(weights.map(|(act, most)| (act, rng.u32(1..=most))));
    }
    // A small volume fits into the slots that a full disk has to spare, and would never be emptied.
    let empties = [NoRoomToFetch, Act::Hold(holds::HoldAct::EmptyUnderMount)];
    if acts.iter().any(|(act, _)| empties.contains(act))
        && setup.layout.blocks.len() < 64
        && (kind != Kind::Switches || seed.is_multiple_of(8))
    {
        (setup.layout, setup.link_time_per_block) = (Layout::dense(64), Duration::from_micros(30));
        (setup.config.resync_batch_blocks, setup.config.slice_blocks) = (16, 50);
    }
    if has(Extra::Ordering) {
        scattering::choose(&mut setup, &mut rng);
    }
    let blocks = setup.layout.blocks.len();
    if has(Extra::Growth) {
        setup.first_blocks = Some(setup.layout.blocks[rng.usize(..blocks.div_ceil(2))] + 1);
        acts.push((Act::Grow, rng.u32(2..20)));
    }
    let writes_on_a = pick(&mut rng, &[0, 100, 5, 95, 50, 50, 50]);
    let auto_merge = setup.config.auto_merge;
    Schedule {
        kind,
        extras: extras.to_vec(),
        world: Recorder::new(setup, records),
        acts,
        writes_on_a,
        reads_on_a: pick(&mut rng, &[50, writes_on_a]),
        partitioned: blocks > 1 && rng.u8(..4) < if auto_merge { 3 } else { 1 },
        operator_percent: pick(&mut rng, &[0, 10, 50, 100]),
        hot_blocks: pick(&mut rng, &[blocks, blocks, blocks.min(2)]),
        longest_request_blocks: if blocks < 64 {
            pick(&mut rng, &[1, 1, 3, 8])
        } else {
            blocks / 3
        },
        mends: Vec::new(),
        clients: rng.usize(1..=CLIENTS),
        shelf: Default::default(),
        reckless: rng.u8(..4) == 0,
        neighbours: seed.is_multiple_of(5).then(|| Rng::with_seed(!seed).fork()),
        rng,
    }
}

impl Schedule {
    fn play(&mut self) -> Coverage {
        self.world.trace(format_args!("{:?}", self.acts));
        // Most runs start from a pair that has met.
        if self.rng.u8(..8) > 0 {
            self.world.run_until(Duration::from_secs(5), |world| world.both_are(State::Connected));
            if self.extras.contains(&Extra::Ordering) {
                self.scatter();
            }
        }
        // A slow resync leaves time for things to happen in the middle of it.
        if self.rng.u8(..4) == 0 {
            let bytes_per_second = Some(pick(&mut self.rng, &[0, 8 << 10, 64 << 10]));
            for side in Side::BOTH {
                self.world.start_command(side, Command::LimitResync { bytes_per_second });
            }
        }
        match self.kind {
            Kind::Swarm => self.play_swarm(),
            _ => self.play_at_random_times(),
        }
        if self.kind == Kind::Lasting {
            self.world.check_rest_with_bad_disks();
        }
        self.world.finish()
    }

    fn play_at_random_times(&mut self) {
        let lengths: &[usize] = match self.world.layout().blocks.len() {
            ..64 => &[20, 50, 100, 100, 250],
            _ => &[10, 20, 40],
        };
        // An episode is many requests, and counts as such.
        let (length, mut acts) = (pick(&mut self.rng, lengths), 0);
        while acts < length {
            let act = self.roll();
            acts += if episodes::is_one(act) { 15 } else { 1 };
            self.act(act);
            self.share_machines();
            self.play_operator();
            self.wait();
        }
        if self.rng.u8(..8) == 0 {
            self.world.check_answers_alone();
        }
    }

    fn roll(&mut self) -> Act {
        let mut roll = self.rng.u32(..self.acts.iter().map(|(_, weight)| weight).sum::<u32>());
        let rolled =
            |(_, weight): &&(Act, u32)| roll.checked_sub(*weight).map(|r| roll = r).is_none();
        self.acts.iter().find(rolled).expect("the weights add up").0
    }

    fn play_operator(&mut self) {
        if self.world.both_are(State::Diverged) && self.rng.u8(..100) < self.operator_percent {
            self.act(Act::Resolve);
        }
    }

    /// Lets time pass. A notice may end the wait, so that what comes next lands in a meeting, a
    /// resync or a switch, which would otherwise be over too soon to be hit.
    fn wait(&mut self) {
        let world = &self.world;
        let changing = Side::BOTH.iter().filter_map(|&side| world.node(side)).any(|node| {
            !node.wants_link()
                && !matches!(node.settled_state(), State::Connected | State::Diverged)
        });
        let round = world.setup.link_latency + world.setup.disk_latency[self.rng.usize(..2)];
        let time = match self.rng.u8(..if changing { 13 } else { 16 }) {
            0..4 => Duration::ZERO,
            4..12 => round * self.rng.u32(..300) / 100,
            12..15 => Duration::from_millis(self.rng.u64(..300)),
            _ => Duration::from_millis(self.rng.u64(..1500)),
        };
        self.wait_for(time);
    }

    fn wait_for(&mut self, time: Duration) {
        let end = self.world.now() + time;
        loop {
            let next = self.mends.iter().map(|(at, _)| *at).fold(end, Duration::min);
            let stepped = self.world.step(next);
            let now = self.world.now();
            for (_, mend) in Vec::from_iter(self.mends.extract_if(.., |(at, _)| *at <= now)) {
                self.mend(mend);
            }
            let notices = self.world.take_notices();
            if (!stepped && now >= end) || (!notices.is_empty() && self.rng.u8(..3) == 0) {
                return;
            }
        }
    }

    /// Picks a node, and one of its clients.
    fn side(&mut self, percent_on_a: u8) -> Side {
        let side = if self.rng.u8(..100) < percent_on_a { Side::A } else { Side::B };
        self.world.use_client(side, self.rng.usize(..self.clients));
        side
    }

    fn cells(&mut self, writer: Option<Side>, whole_blocks: bool) -> Range<usize> {
        let all = self.world.layout().blocks.len();
        let within = match writer.filter(|_| self.partitioned) {
            Some(side) => [0..all / 2, all / 2..all][side].clone(),
            None => 0..if self.rng.u8(..8) == 0 { all } else { self.hot_blocks },
        };
        let first = self.rng.usize(within.clone());
        let end = within.end.min(first + self.rng.usize(1..=self.longest_request_blocks));
        let mut cells = first * CELLS..end * CELLS;
        if !whole_blocks {
            cells.start += self.rng.usize(..CELLS);
            cells.end -= self.rng.usize(..CELLS.min(cells.len()));
        }
        self.world.layout().contiguous(cells)
    }

    fn act(&mut self, act: Act) {
        match act {
            Act::Write | Act::PartialWrite | Act::Zero => self.write(act),
            Act::Read | Act::ReadImage | Act::Extents => self.read(act),
            Act::ReadAll => self.read_all(),
            Act::ReleaseListed | Act::PromoteListed | Act::PromoteAndCompare => {
                self.act_on_listed_copy(act)
            }
            Act::Split => self.split(),
            Act::FlapInResync => self.flap_in_resync(),
            Act::CutDecision => self.cut_decision(),
            Act::LoseDisk => self.lose_disk(),
            Act::NoRoomToFetch => self.no_room_to_fetch(),
            Act::LateWrite => self.late_write(),
            Act::CrashInBurst => self.crash_in_burst(),
            Act::BlindResync => self.blind_resync(),
            Act::RunAhead => self.run_ahead(),
            Act::RollBack => self.roll_back(),
            Act::Hold(act) => self.act_on_hold(act),
            _ => {
                let side = Side::any(&mut self.rng);
                match self.operators_command(act, side) {
                    Some(command) => self.world.start_command(side, command),
                    None => self.inflict(act, side),
                }
            }
        }
    }

    fn write(&mut self, act: Act) {
        let side = self.side(self.writes_on_a);
        let whole = matches!(act, Act::Write) || (matches!(act, Act::Zero) && self.rng.bool());
        let mut cells = self.cells(Some(side), whole);
        let act = match act {
            Act::Zero if self.extras.contains(&Extra::Trims) => pick(&mut self.rng, &ZEROS),
            _ => act,
        };
        let layout = self.world.layout();
        if matches!(act, Act::Zero | Act::Discard) && layout.blocks == Layout::wide().blocks {
            cells.end = self.rng.usize(cells.end..=layout.cells());
        }
        match act {
            _ if self.world.oracle.outstanding_requests(side) >= MOST_OUTSTANDING => {}
            Act::Zero => _ = self.world.start_zero(side, cells),
            Act::Discard => _ = self.world.start_discard(side, cells),
            Act::Allocate => _ = self.world.start_allocate(side, cells),
            _ => _ = self.world.start_write(side, cells),
        }
    }

    fn read(&mut self, act: Act) {
        let of_image =
            matches!(act, Act::ReadImage) || (matches!(act, Act::Extents) && self.rng.bool());
        let side = self.side(if of_image { 50 } else { self.reads_on_a });
        let mut exports = vec![Export::Volume];
        if of_image {
            exports = self.recent_copies().into_iter().map(Export::Copy).collect();
            exports.extend(self.world.oracle.frozen_images(side).into_iter().map(Export::Frozen));
        }
        if exports.is_empty() || self.world.oracle.outstanding_requests(side) >= MOST_OUTSTANDING {
            return;
        }
        let (export, whole) = (pick(&mut self.rng, &exports), self.rng.bool());
        let cells = self.cells(None, whole);
        match act {
            Act::Extents => self.world.start_extents(side, export, cells),
            _ => self.world.start_read(side, export, cells),
        };
    }

    fn recent_copies(&self) -> Vec<CopyId> {
        self.world.oracle.known_copies().into_iter().rev().take(6).collect()
    }

    fn any_copy(&mut self) -> CopyId {
        let copies = self.recent_copies();
        self.rng.choice(copies).unwrap_or(CopyId(0))
    }

    fn resolution(&mut self, winner: Side) -> Command {
        use LosersClients::{Disconnect, Keep, Refuse};
        let merge = self.rng.u8(..3) == 0;
        let clients = pick(&mut self.rng, &[Refuse, Keep, Disconnect]);
        let force = self.world.oracle.may_be_exclusive() && self.rng.bool();
        Command::Resolve(Resolution { winner: winner.name().into(), merge, force, clients })
    }

    fn operators_command(&mut self, act: Act, side: Side) -> Option<Command> {
        let winner = Side::any(&mut self.rng);
        Some(match act {
            Act::Resolve => self.resolution(winner),
            Act::OppositeResolves => {
                let opposite = self.resolution(winner.peer());
                self.world.start_command(side.peer(), opposite);
                self.resolution(winner)
            }
            Act::Compare => Command::Compare,
            Act::Release => Command::Release(self.any_copy()),
            Act::Verify => Command::Verify(0..u32::MAX),
            Act::Promote if !self.world.oracle.is_promoting(side) => {
                Command::Promote { copy: self.any_copy(), force: self.rng.bool() }
            }
            Act::Accept => Command::Accept,
            Act::Empty => Command::Empty,
            // A name is often taken, or used on both sides of a cut.
            Act::Snapshot => Command::Snapshot(format!("s{}", self.rng.u8(..6))),
            Act::Grow => {
                let last = pick(&mut self.rng, &self.world.layout().blocks);
                Command::Grow { size_bytes: twinvol_store::offset_of(last + 1) }
            }
            Act::Freeze => match self.world.oracle.frozen_images(side).first() {
                Some(&image) if self.rng.bool() => Command::Thaw(image),
                _ => Command::Freeze,
            },
            Act::LimitResync => {
                let limits = [None, Some(0), Some(16 << 10), Some(1 << 20)];
                Command::LimitResync { bytes_per_second: pick(&mut self.rng, &limits) }
            }
            Act::Stop => {
                self.later(&[Mend::Restart(side)]);
                Command::Stop
            }
            _ => return None,
        })
    }
}
