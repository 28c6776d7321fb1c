//! Runs of five or six events in an order that chance does not provide. Any step may come to
//! nothing, since other faults go on meanwhile.

use std::ops::Range;
use std::time::Duration;

use twinvol_mirror::{Command, Problem, State};

use super::faults::Mend;
use super::{Act, Schedule, pick};
use crate::{CELLS, Side, World};

const WRITES: &[Act] = &[Act::Write, Act::Write, Act::PartialWrite, Act::Zero];
const REQUESTS: &[Act] = &[Act::Write, Act::PartialWrite, Act::Read, Act::Read];
const INTERRUPTIONS: &[Act] =
    &[Act::Cut, Act::Cut, Act::CutOneWay, Act::Reset, Act::Kill, Act::PowerLoss, Act::Blackout];

pub(super) fn is_one(act: Act) -> bool {
    use Act::{
        BlindResync, CutDecision, FlapInResync, LateWrite, LoseDisk, NoRoomToFetch, RunAhead,
    };
    matches!(
        act,
        FlapInResync | CutDecision | LoseDisk | LateWrite | NoRoomToFetch | BlindResync | RunAhead
    )
}

impl Schedule {
    /// The link flaps in the middle of a slow resync, whose target has clients.
    pub(super) fn flap_in_resync(&mut self) {
        let source = self.begin();
        self.separate();
        self.ask(source, WRITES, 2..7);
        self.limit_resync(&[Some(0), Some(8 << 10), Some(64 << 10), None]);
        for _ in 0..self.rng.u8(1..4) {
            self.world.heal_link();
            self.wait_until(|world| world.state(source.peer()) == Some(State::Resyncing));
            self.ask(source.peer(), REQUESTS, 0..5);
            self.ask(source, REQUESTS, 0..3);
            if self.rng.u8(..3) == 0 {
                self.limit_resync(&[None]);
            }
            self.interrupt(&[INTERRUPTIONS, &[Act::EmptyDisk, Act::BreakDisk]].concat());
            self.separate();
            self.ask(
                source.peer(),
                &[Act::Read, Act::Read, Act::Read, Act::ReadImage, Act::Write],
                0..4,
            );
            self.ask(source, WRITES, 0..2);
            if self.rng.u8(..12) == 0 {
                self.act(Act::Promote);
            }
        }
        self.limit_resync(&[None]);
        self.world.heal_link();
    }

    /// A source goes down with writes that its replica may have first, and more goes wrong before they meet.
    pub(super) fn run_ahead(&mut self) {
        use Act::{
            BackUpOrRestore, Blackout, BreakDisk, EmptyDisk, HangDisk, HangMemo, Kill, PowerLoss,
        };
        let source = self.begin();
        let target = source.peer();
        self.separate();
        self.ask(source, WRITES, 1..4);
        self.ask(target, WRITES, 0..2);
        self.limit_resync(&[Some(0), Some(0), Some(8 << 10)]);
        self.world.heal_link();
        self.wait_until(|world| {
            matches!(world.state(target), Some(State::Resyncing | State::Diverged))
        });
        self.wait_for(Duration::from_millis(100));
        self.ask(source, WRITES, 1..3);
        self.wait_until(|world| world.oracle.unanswered(source).is_none());
        self.shelf[source].push(self.world.back_up(source));
        self.maybe(&[(source, HangDisk), (source, HangMemo), (target, HangMemo)]);
        self.ask(source, WRITES, 1..5);
        self.ask(target, REQUESTS, 0..2);
        if self.rng.u8(..4) == 0 {
            self.limit_resync(&[None]);
            self.act(Act::Resolve);
        }
        let most = pick(&mut self.rng, &[4, 12, 40]);
        self.steps(0..most);
        let fault = pick(&mut self.rng, &[PowerLoss, PowerLoss, Blackout, Kill, BreakDisk]);
        self.inflict(fault, source);
        self.maybe(&[
            (source, BackUpOrRestore),
            (source, EmptyDisk),
            (target, PowerLoss),
            (target, BreakDisk),
        ]);
        if self.rng.u8(..6) == 0 {
            self.separate();
            let side = pick(&mut self.rng, &[target, target, source]);
            self.mend(Mend::Restart(side));
            if let Some(copy) = self.listed_copy(side) {
                self.world.start_command(side, Command::Promote { copy, force: self.rng.bool() });
            }
        }
        self.limit_resync(&[None]);
        self.world.heal_link();
    }

    /// One of these faults, in every other case.
    fn maybe(&mut self, faults: &[(Side, Act)]) {
        if self.rng.bool() {
            let (side, fault) = pick(&mut self.rng, faults);
            self.inflict(fault, side);
        }
    }

    /// A disk fails reads for a while, just as its lone writes are being fetched.
    pub(super) fn blind_resync(&mut self) {
        let source = self.begin();
        self.separate();
        self.ask(source, WRITES, 2..7);
        self.ask(source.peer(), WRITES, 0..2);
        self.wait_until(|world| world.oracle.unanswered(source).is_none());
        self.inflict(Act::FailReads, source);
        self.world.heal_link();
        self.wait_for(Duration::from_millis(300));
        if self.rng.bool() {
            self.act(Act::Resolve);
        }
        if self.rng.bool() {
            self.interrupt(INTERRUPTIONS);
            self.ask(source, WRITES, 0..3);
        }
    }

    /// Both sides write, go on writing while diverged, and a decision is cut short.
    pub(super) fn cut_decision(&mut self) {
        let side = self.begin();
        self.separate();
        Side::BOTH.into_iter().for_each(|side| self.ask(side, WRITES, 1..4));
        self.world.heal_link();
        self.wait_until(|world| world.both_are(State::Diverged));
        Side::BOTH.into_iter().for_each(|side| self.ask(side, REQUESTS, 0..3));
        self.act(Act::Resolve);
        self.ask(side, REQUESTS, 0..3);
        self.interrupt(&[INTERRUPTIONS, &[Act::EmptyDisk, Act::BackUpOrRestore]].concat());
        self.wait();
        Side::BOTH.into_iter().for_each(|side| self.ask(side, REQUESTS, 0..3));
    }

    /// A disk goes while nothing else is wrong, and clients carry on.
    pub(super) fn lose_disk(&mut self) {
        let side = self.begin();
        self.wait_for(self.world.setup.config.link_timeout * 2);
        self.ask(side, REQUESTS, 0..3);
        match self.rng.u8(..5) {
            0 => self.world.hang_disk(side, true),
            1 => self.world.limit_disk(side, Some(0)),
            2 => self.world.refuse_on_disk(side, 100),
            _ => self.world.break_disk(side),
        }
        for _ in 0..2 {
            self.ask(side, REQUESTS, 1..5);
            self.ask(side.peer(), REQUESTS, 0..3);
            self.wait_until(|world| world.oracle.unanswered(side).is_none());
        }
        let mut mends = [Mend::Repair(side), Mend::Room(side), Mend::Disk(side)];
        if self.rng.u8(..3) > 0 {
            return self.later(&mends);
        }
        // The disk comes back while the peer is away.
        self.separate();
        self.rng.shuffle(&mut mends);
        mends.into_iter().for_each(|mend| self.mend(mend));
        self.ask(side, &[Act::Read], 2..6);
        self.world.run_for(self.world.setup.config.peer_search);
        self.wait_until(|world| world.oracle.unanswered(side).is_none());
        self.world.heal_link();
    }

    /// A resync's target has no room for the replica, so an operator empties its volume.
    pub(super) fn no_room_to_fetch(&mut self) {
        let source = self.begin();
        for copy in self.recent_copies() {
            self.world.start_command(source, Command::Release(copy));
        }
        let cells = self.world.layout().contiguous(0..64 * CELLS);
        self.world.start_write(source, cells.clone());
        self.wait_until(|world| world.oracle.unanswered(source).is_none());
        self.separate();
        self.world.start_write(source, cells);
        self.world.limit_disk(source.peer(), Some(0));
        self.wait_until(|world| world.oracle.unanswered(source).is_none());
        self.heal_until_full(source.peer());
        self.ask(source.peer(), REQUESTS, 0..3);
        self.world.start_command(source.peer(), Command::Empty);
        self.ask(source.peer(), REQUESTS, 0..3);
        if self.rng.bool() {
            self.interrupt(INTERRUPTIONS);
        }
        self.later(&[Mend::Room(source.peer())]);
    }

    /// `side` has found that it has no room, and has met its peer again. Only then can it be emptied.
    pub(super) fn heal_until_full(&mut self, side: Side) {
        self.world.heal_link();
        self.wait_until(|world| {
            let problems = world.node(side.peer()).map(|node| node.problems()).unwrap_or_default();
            problems.iter().any(|(problem, _)| *problem == Problem::PeerDiskFull)
        });
        self.steps(0..40);
    }

    /// Writes wait on a node that stands still, while its peer's clients write the same blocks.
    pub(super) fn late_write(&mut self) {
        let (side, hangs) = (self.begin(), self.rng.u8(..4) == 0);
        let usual = (self.hot_blocks, self.partitioned);
        (self.hot_blocks, self.partitioned) = (self.hot_blocks.min(2), false);
        self.ask(side, WRITES, 0..3);
        if hangs {
            self.world.hang_disk(side, true)
        } else {
            self.world.pause(side, true)
        }
        self.ask(side, WRITES, 1..4);
        if self.rng.bool() {
            self.world.close_connection(side);
        }
        self.ask(side.peer(), WRITES, 1..4);
        let config = &self.world.setup.config;
        let timeout = if hangs { config.disk_timeout } else { config.link_timeout };
        self.world.run_for(timeout * pick(&mut self.rng, &[1, 13, 13, 15]) / 10);
        self.ask(side.peer(), WRITES, 0..2);
        self.mend(if hangs { Mend::Disk(side) } else { Mend::Resume(side) });
        self.wait_until(|world| world.oracle.unanswered(side).is_none());
        Side::BOTH.into_iter().for_each(|side| self.ask(side, &[Act::Read], 1..2));
        (self.hot_blocks, self.partitioned) = usual;
    }

    /// The power fails while one commit is being synced and the next is being written.
    pub(super) fn crash_in_burst(&mut self) {
        let side = Side::any(&mut self.rng);
        for _ in 0..self.rng.u8(2..6) {
            self.on(side, Act::Write);
            self.steps(1..5);
        }
        self.inflict(Act::PowerLoss, side);
    }

    /// Usually starts from a level pair. Returns the side that the episode is about.
    pub(super) fn begin(&mut self) -> Side {
        if self.rng.u8(..4) > 0 {
            self.mends.clear();
            self.world.mend_machines();
            self.world.heal_link();
            self.wait_until(|world| world.oracle.is_level() || world.both_are(State::Diverged));
            if self.world.both_are(State::Diverged) {
                self.act(Act::Resolve);
                self.wait_until(|world| world.oracle.is_level());
            }
        }
        Side::any(&mut self.rng)
    }

    pub(super) fn ask(&mut self, side: Side, acts: &[Act], how_many: Range<u8>) {
        for _ in 0..self.rng.u8(how_many) {
            let act = pick(&mut self.rng, acts);
            self.on(side, act);
            self.steps(0..12);
        }
    }

    fn on(&mut self, side: Side, act: Act) {
        let usual = (self.writes_on_a, self.reads_on_a);
        (self.writes_on_a, self.reads_on_a) = [(100, 100), (0, 0)][side];
        self.act(act);
        (self.writes_on_a, self.reads_on_a) = usual;
    }

    /// Counts in steps and not in time, so that it can end between any two of a handshake.
    pub(super) fn steps(&mut self, how_many: Range<u32>) {
        let limit = self.world.now() + Duration::from_millis(60);
        (0..self.rng.u32(how_many)).for_each(|_| _ = self.world.step(limit));
    }

    fn interrupt(&mut self, faults: &[Act]) {
        let most = pick(&mut self.rng, &[10, 40, 120]);
        self.steps(0..most);
        let (fault, side) = (pick(&mut self.rng, faults), Side::any(&mut self.rng));
        self.inflict(fault, side);
    }

    fn limit_resync(&mut self, choices: &[Option<u64>]) {
        let bytes_per_second = pick(&mut self.rng, choices);
        for side in Side::BOTH {
            self.world.start_command(side, Command::LimitResync { bytes_per_second });
        }
    }

    pub(super) fn separate(&mut self) {
        self.world.cut_link();
        self.wait_until(|world| {
            Side::BOTH.iter().all(|&side| world.node(side).is_none_or(|node| node.wants_link()))
        });
        self.wait_for(Duration::from_millis(220));
    }

    /// Gives up after a while.
    pub(super) fn wait_until(&mut self, done: impl Fn(&World) -> bool) {
        self.world.run_until(Duration::from_millis(1500), done);
    }
}
