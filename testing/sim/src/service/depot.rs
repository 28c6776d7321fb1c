//! Two machines, each with a node, its service's decisions and a runner, and the tills' network.

use std::time::Duration;

use fastrand::Rng;
use twinvol_mirror::{Access, Asker, Command, CommandId, Config, Notice};
use twinvol_service::runner::{Brief, Departure, Probe, SELLERS_PROBE_INTERVAL, Stage, Task};
use twinvol_service::{Answers, Ask, Plan, Problem, Record, Refusal, Service};

use super::judge::{Judge, Scene};
use super::runner::{Ailments, Runner};
use crate::{Extra, Layout, Pair, Setup, Side};

const PATIENCE: Duration = Duration::from_secs(120);

pub struct Depot {
    pub pair: Pair,
    pub plan: Plan,
    pub ailments: [Ailments; 2],
    /// The rooms cannot hear each other there either.
    pub tills_are_cut: bool,
    /// A third machine has the service's address.
    pub has_stranger: bool,
    /// Each start so far.
    pub starts: Vec<(Side, Duration)>,
    pub(super) rng: Rng,
    pub(super) broken_disks: Vec<Side>,
    rooms: [Room; 2],
    runners: [Runner; 2],
    judge: Judge,
}

#[derive(Default)]
struct Room {
    service: Option<Service>,
    saved: Record,
    has_runner: bool,
    is_paused: bool,
    /// The daemon has been told to stop.
    stop: Option<CommandId>,
    answer: Option<Result<(), Refusal>>,
    is_asked: bool,
    brief: Brief,
}

impl Depot {
    /// With an address, and every default.
    pub fn usual_plan() -> Plan {
        Plan {
            address: Some("192.0.2.10/24".into()),
            takeover_seconds: Some(30),
            alone_after_seconds: Some(60),
            ..Plan::default()
        }
    }

    /// A level pair, on which A serves.
    pub fn serving(seed: u64, plan: Plan) -> Depot {
        Depot::serving_with(&[], seed, plan)
    }

    pub(super) fn serving_with(extras: &[Extra], seed: u64, plan: Plan) -> Depot {
        let mut setup = Setup::new(seed, Layout::dense(32));
        setup.config.access = Access::Exclusive;
        if extras.contains(&Extra::Shipped) {
            let Config { patience, peer_patience, .. } = Config::default();
            (setup.config.patience, setup.config.peer_patience) = (patience, peer_patience);
        }
        let mut depot = Depot {
            pair: Pair::level_with(setup),
            judge: Judge::default(),
            plan,
            ailments: Default::default(),
            tills_are_cut: false,
            has_stranger: false,
            starts: Vec::new(),
            rng: Rng::with_seed(seed),
            broken_disks: Vec::new(),
            rooms: Default::default(),
            runners: Default::default(),
        };
        Side::BOTH.into_iter().for_each(|side| depot.start(side));
        depot.until(|depot| depot.sellers() == [Side::A]);
        depot.run_for(2);
        depot
    }

    pub fn sellers(&self) -> Vec<Side> {
        let sells = |&side: &Side| {
            self.runners[side].report.stage == Stage::Running
                && !self.runners[side].report.is_detached
        };
        Side::BOTH.into_iter().filter(sells).collect()
    }

    /// They may be waiting for their daemon.
    pub fn runs_units(&self, side: Side) -> bool {
        matches!(self.runners[side].report.stage, Stage::Starting | Stage::Running)
    }

    pub fn sales(&self) -> u64 {
        self.runners.iter().map(|runner| runner.sales).sum()
    }

    pub fn problems(&self, side: Side) -> Vec<Problem> {
        let problems = self.rooms[side].service.iter().flat_map(Service::problems);
        problems.map(|(problem, _)| problem).collect()
    }

    pub fn message(&self, side: Side, problem: Problem) -> Option<String> {
        let mut problems = self.rooms[side].service.iter().flat_map(Service::problems);
        problems.find(|it| it.0 == problem).map(|(_, message)| message)
    }

    /// Boots the machine or starts its daemon, whichever is down.
    pub fn start(&mut self, side: Side) {
        self.pair.start(side);
        let (now, room) = (self.pair.clock(side, self.pair.now()), &mut self.rooms[side]);
        let node = self.pair.node(side).expect("nothing here damages its records");
        let seed = self.rng.u64(..);
        room.service.get_or_insert_with(|| Service::new(now, node, room.saved.clone(), seed));
    }

    pub fn kill_daemon(&mut self, side: Side) {
        self.pair.kill(side);
        self.forget_daemon(side);
    }

    /// Runs until it has stopped.
    pub fn stop_daemon(&mut self, side: Side) {
        self.pause_daemon(side, false);
        let now = self.pair.clock(side, self.pair.now());
        self.rooms[side].service.iter_mut().for_each(|service| service.daemon_stops(now));
        self.until(|depot| depot.rooms[side].service.iter().all(Service::has_taken_leave));
        if self.rooms[side].service.is_some() {
            self.rooms[side].stop = Some(self.pair.start_command(side, Command::Stop));
            self.until(|depot| depot.rooms[side].service.is_none());
        }
    }

    pub fn pause_daemon(&mut self, side: Side, is_paused: bool) {
        self.pair.pause(side, is_paused);
        self.rooms[side].is_paused = is_paused && self.rooms[side].service.is_some();
    }

    pub fn lose_power(&mut self, side: Side) {
        self.pair.lose_power(side);
        self.forget_daemon(side);
        self.runners[side] = Runner::default();
    }

    /// Until the next boot.
    pub fn stop_runner(&mut self, side: Side) {
        let runner = &mut self.runners[side];
        runner.report.is_leaving = true;
        if runner.has_mount() {
            runner.begin(self.pair.now(), &mut self.rng, Task::Halt);
        }
        self.until(|depot| !depot.runners[side].has_mount());
        self.tick();
        let (began, mut departure) = (self.pair.now(), Departure::default());
        self.run_until(Duration::from_secs(300), |it| {
            departure.is_due(it.pair.now() - began, &it.runners[side].report, &it.rooms[side].brief)
        });
    }

    /// As systemd does it: the runner, and then the daemon.
    pub fn shut_down(&mut self, side: Side) {
        self.stop_runner(side);
        self.stop_daemon(side);
        self.lose_power(side);
    }

    fn forget_daemon(&mut self, side: Side) {
        let Room { saved, .. } = std::mem::take(&mut self.rooms[side]);
        self.rooms[side] = Room { saved, ..Room::default() };
        self.judge.daemon_ended(side);
    }

    /// Does not wait for the answer.
    pub fn begin_asking(&mut self, side: Side, ask: Ask) {
        self.pair.trace(format_args!("{side}'s operator asks to {ask}"));
        let room = &mut self.rooms[side];
        let Some(service) = room.service.as_mut().filter(|_| !room.is_asked && !room.is_paused)
        else {
            return;
        };
        room.answer = service.ask(ask.clone(), Asker::new("root", "a test", None)).err().map(Err);
        room.is_asked = room.answer.is_none();
        if room.is_asked {
            self.judge.asked(side, ask);
        }
    }

    /// As when its operator's key is revoked.
    pub fn withdraw_move(&mut self, side: Side) {
        self.rooms[side].service.iter_mut().for_each(|it| it.withdraw_move("it was withdrawn"));
    }

    pub fn ask(&mut self, side: Side, ask: Ask) -> Result<(), Refusal> {
        self.begin_asking(side, ask);
        self.until(|depot| !depot.rooms[side].is_asked);
        self.rooms[side].answer.take().expect("its daemon runs")
    }

    pub fn run_for(&mut self, seconds: u64) {
        self.run_until(Duration::from_secs(seconds), |_| false);
    }

    #[track_caller]
    pub fn until(&mut self, done: impl FnMut(&Depot) -> bool) {
        let came = self.run_until(PATIENCE, done);
        let status = self.rooms.each_ref().map(|it| Some(it.service.as_ref()?.status()?.reason));
        assert!(came, "the depot is still waiting: {status:?}");
    }

    pub fn run_until(&mut self, time: Duration, mut done: impl FnMut(&Depot) -> bool) -> bool {
        let limit = self.pair.now() + time;
        while self.pair.now() < limit && !done(self) {
            self.tick();
        }
        done(self)
    }

    fn tick(&mut self) {
        let time = Duration::from_millis(self.rng.u64(1..150));
        self.pair.run_for(time);
        self.take_turns();
    }

    /// Each runner and each node's decisions, at this very moment.
    pub fn take_turns(&mut self) {
        for (side, notice) in self.pair.take_notices() {
            if let Notice::Switched { .. } = notice {
                self.judge.caught_up(side);
            }
        }
        let first = Side::any(&mut self.rng);
        for side in [first, first.peer()] {
            if self.rooms[side].stop.is_some_and(|stop| self.pair.take_answer(stop).is_some()) {
                self.kill_daemon(side);
            }
            let (ailments, answers) = (self.ailments[side], self.scene().hears_address(side));
            if self.runners[side].step(&mut self.pair, side, ailments, answers) {
                self.judge.fenced_peer(side);
                self.lose_power(side.peer());
            }
            if self.rooms[side].service.is_some() && !self.rooms[side].is_paused {
                self.decide(side);
            } else {
                self.runners[side].report.probe = Probe::Unasked;
                self.hear_rival(side);
            }
        }
    }

    fn scene(&self) -> Scene<'_> {
        let Depot { pair: world, plan, runners, tills_are_cut, .. } = self;
        Scene {
            world,
            plan,
            runners,
            tills_are_cut: *tills_are_cut,
            has_stranger: self.has_stranger,
            has_cable: self.ailments.map(|it| !it.has_no_network),
        }
    }

    /// A runner listens while the address answers, and a seller asks for that now and then.
    fn hear_rival(&mut self, side: Side) {
        let (now, rival) = (self.pair.now(), &self.rooms[side.peer()]);
        let tells = !rival.is_paused;
        let told =
            rival.brief.seniority.filter(|_| tells && self.scene().hears_peers_address(side));
        let is_starting =
            self.runners[side.peer()].report.stage != Stage::Running || rival.brief.has_lapse;
        let is_reserved = rival.brief.reserves
            && rival.has_runner
            && tells
            && self.scene().rooms_hear_each_other();
        let runner = &mut self.runners[side];
        runner.report.is_reserved = is_reserved && runner.report.probe == Probe::Silent;
        if runner.report.probe != Probe::Answers {
            (runner.report.rivals_seniority, runner.listened_at) = (None, now);
        } else if now >= runner.listened_at + SELLERS_PROBE_INTERVAL {
            (runner.report.rivals_seniority, runner.listened_at) = (told, now);
            runner.report.is_rival_starting = is_starting;
        }
    }

    /// One exchange between a runner and its daemon.
    fn decide(&mut self, side: Side) {
        let (now, room) = (self.pair.clock(side, self.pair.now()), &mut self.rooms[side]);
        let service = room.service.as_mut().expect("its daemon runs");
        let (runner, time) = (&mut self.runners[side], self.pair.now());
        runner.report.plan.clone_from(&self.plan);
        let had_runner =
            std::mem::replace(&mut room.has_runner, !self.ailments[side].runner_is_silent);
        if room.has_runner {
            runner.report.unheard = time - std::mem::replace(&mut runner.heard_at, time);
            let answer = |at| Answers { count: 1, age: time - at, may_be_refusals: false };
            service.hear_tills(Some(runner.answers.drain(..).map(answer).collect()));
            service.hear_runner(now, Some(runner.report.clone()));
        } else if had_runner {
            service.hear_runner(now, None);
        }
        if self.pair.hears_resting_peer(side) {
            service.hear_of_peer(now);
        }
        self.pair.with_node(side, |node| service.poll(now, node));
        service.take_record().into_iter().for_each(|record| room.saved = record);
        let (brief, answer) = (service.brief(0), service.take_answer());
        (room.brief, self.runners[side].is_daemon_stopping) = (brief, brief.is_stopping);

        let (mut judge, report) = (std::mem::take(&mut self.judge), &self.runners[side].report);
        let order = brief.order.filter(|it| it.number != report.taken && !report.is_leaving);
        judge.watch(&self.scene(), side, &self.problems(side), order.map(|it| it.task));
        if let Some(answer) = answer {
            self.pair.trace(format_args!("{side}'s operator is told: {answer:?}"));
            judge.answered(&self.scene(), side, answer.is_ok());
            (self.rooms[side].answer, self.rooms[side].is_asked) = (Some(answer), false);
        }
        self.judge = judge;

        let probe = match self.scene().hears_address(side) {
            _ if self.ailments[side].has_no_network => Probe::NoNetwork,
            true => Probe::Answers,
            false => Probe::Silent,
        };
        self.hear_rival(side);
        let (runner, is_probing) = (&mut self.runners[side], self.plan.address.is_some());
        let watches = brief.watches
            || runner.report.stage == Stage::Running
            || (runner.report.stage == Stage::Starting && runner.has_address);
        runner.report.probe = if watches && is_probing { probe } else { Probe::Unasked };
        runner.report.check = if brief.checks && is_probing { probe } else { Probe::Unasked };
        if let Some(order) = order {
            self.pair.trace(format_args!("{side}'s runner is told to {:?}", order.task));
            self.pair.coverage.count("order", &format!("{:?}", order.task));
            self.starts.extend((order.task == Task::Start).then_some((side, self.pair.now())));
            self.ailments[side].unit_hangs &= order.task != Task::Abort;
            runner.report.taken = order.number;
            runner.begin(self.pair.now(), &mut self.rng, order.task);
        }
    }
}
