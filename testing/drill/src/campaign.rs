//! Runs the scenarios on several depots at once, checks each round, and keeps what fails.

use std::fs;
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::sync::{Mutex, MutexGuard};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use fastrand::Rng;
use twinvol_load::Tag;
use twinvol_rig::RaiseOnDrop;

use crate::check::check;
use crate::depot::Depot;
use crate::disk::FileSystem;
use crate::load::{Load, Shape};
use crate::promise::Tally;
use crate::record::{Ending, NODES, Opening, Round};
use crate::recorder::Recorder;
use crate::scenario::{self, Cast, Scenario};
use crate::stage::{self, Stage, Stuck};

const STATUS_INTERVAL: Duration = Duration::from_millis(50);
const WARM_UP: Duration = Duration::from_millis(400);

#[derive(Debug, clap::Args)]
pub struct Plan {
    /// The binary under test
    #[arg(long, default_value = "target/release/twinvol")]
    pub twinvol: PathBuf,
    /// Pairs to run at once; each needs about two cores
    #[arg(long, default_value_t = 1)]
    pub pairs: u64,
    /// How often to play each scenario, over all pairs
    #[arg(long, default_value_t = 1)]
    pub passes: usize,
    /// Then go on with the power scenarios until there have been this many power losses
    #[arg(long, default_value_t = 0)]
    pub power_losses: u64,
    /// Cuts in the scenarios `flaps` and `diverged-flaps`
    #[arg(long, default_value_t = 40)]
    pub flaps: u32,
    /// Play only the scenarios with these names
    #[arg(long, value_delimiter = ',')]
    pub only: Vec<String>,
    /// Leave out the long scenarios, and audit the logs only at the end of each round
    #[arg(long)]
    pub brief: bool,
    /// Let the volume merge by itself. Only the scenario `both-sell` has rules for that
    #[arg(long, conflicts_with_all = ["only", "brief"])]
    pub auto_merge: bool,
    /// A heavier load: each client sends up to this many requests at once, and never rests
    #[arg(long)]
    pub depth: Option<NonZeroUsize>,
    /// Chooses the faults and loads; the timing is the machine's
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    #[arg(long, default_value_t = 64)]
    pub volume_gib: u64,
    /// How much of the volume is written and checked
    #[arg(long, default_value_t = 32)]
    pub area_mib: u32,
    /// What the nodes' disks have
    #[arg(long, value_enum, default_value = "ext4")]
    pub file_system: FileSystem,
    /// TOML to merge into both nodes' configuration
    #[arg(long)]
    pub config: Vec<String>,
    /// Where failed rounds are kept, with the nodes' logs and directories
    #[arg(long, default_value = "target/drill")]
    pub evidence: PathBuf,
    /// Stop after this many failed rounds; after each, a fresh pair carries on
    #[arg(long, default_value_t = 3)]
    pub max_failures: u32,
}

struct Campaign<'a> {
    plan: &'a Plan,
    scenarios: Vec<&'static Scenario>,
    deck: Mutex<Vec<&'static Scenario>>,
    tally: Mutex<Tally>,
    failures: AtomicU32,
}

pub fn run(plan: &Plan) -> Result<Tally> {
    let names: Vec<&str> = scenario::ALL.iter().map(|scenario| scenario.name).collect();
    ensure!(plan.only.iter().all(|name| names.contains(&&**name)), "the scenarios are {names:?}");
    let wanted = |s: &&Scenario| match &plan.only[..] {
        [] if plan.auto_merge => s.name == "both-sell",
        [] => !(plan.brief && s.long),
        only => only.iter().any(|name| name == s.name),
    };
    let scenarios: Vec<_> = scenario::ALL.iter().filter(wanted).collect();
    let mut rng = Rng::with_seed(plan.seed);
    let mut deck = scenarios.repeat(plan.passes);
    rng.shuffle(&mut deck);
    let (tally, failures) = Default::default();
    let campaign = &Campaign { plan, scenarios, deck: Mutex::new(deck), tally, failures };
    thread::scope(|scope| {
        let pairs: Vec<_> = (0..plan.pairs)
            .map(|pair| (pair, rng.fork()))
            .map(|(pair, rng)| scope.spawn(move || campaign.run_pair(pair, rng)))
            .collect();
        pairs.into_iter().try_for_each(|pair| pair.join().expect("the rig works"))
    })
    .with_context(|| {
        let tally = campaign.tally();
        let (rounds, broken) = (tally.reached("rounds"), tally.broken().len());
        format!("{rounds} rounds were checked and broke {broken} promises, but a pair was lost")
    })?;
    Ok(campaign.tally().clone())
}

impl Campaign<'_> {
    fn tally(&self) -> MutexGuard<'_, Tally> {
        self.tally.lock().expect("counting does not panic")
    }

    fn draw(&self, rng: &mut Rng) -> Option<&'static Scenario> {
        if self.failures.load(Relaxed) >= self.plan.max_failures {
            return None;
        }
        self.deck.lock().expect("drawing does not panic").pop().or_else(|| {
            let powered: Vec<_> =
                self.scenarios.iter().copied().filter(|s| s.loses_power).collect();
            let more = self.tally().reached("power losses") < self.plan.power_losses;
            rng.choice(powered).filter(|_| more)
        })
    }

    fn run_pair(&self, pair: u64, mut rng: Rng) -> Result<()> {
        let mut number = 0;
        let mut next = self.draw(&mut rng);
        while let Some(first) = next {
            let depot = Depot::new(self.plan, rng.u64(..), first)?;
            let mut last: Option<Round> = None;
            let mut used = false;
            loop {
                let diverged = matches!(last, Some(Round { ending: Ending::Diverged { .. }, .. }));
                let scenario = match next.filter(|next| !(used && next.own_pair)) {
                    _ if last.is_none() && !first.exclusive => &scenario::FILL,
                    Some(scenario) => scenario,
                    None if diverged => &scenario::CALM,
                    None => break,
                };
                number += 1;
                let name =
                    format!("seed{}-pair{pair}-round{number}-{}", self.plan.seed, scenario.name);
                last = self.play_and_check(&depot, scenario, last.as_ref(), &name, rng.fork())?;
                if last.is_none() || next.is_some_and(|next| next.name == scenario.name) {
                    next = self.draw(&mut rng);
                    used = true;
                }
                if last.is_none() || scenario.own_pair {
                    break;
                }
            }
        }
        Ok(())
    }

    /// Returns the round if it kept every promise.
    fn play_and_check(
        &self,
        depot: &Depot,
        scenario: &Scenario,
        last: Option<&Round>,
        name: &str,
        mut rng: Rng,
    ) -> Result<Option<Round>> {
        let began = Instant::now();
        let mut shape = Shape::random(&mut rng);
        if let Some(depth) = self.plan.depth {
            shape = Shape { depth: depth.get(), rest: Duration::ZERO, warm_up: WARM_UP, ..shape };
        }
        let (writer, victim) = (rng.usize(..2), rng.usize(..2));
        let cast = Cast { writer, both_write: rng.u8(..5) < 2, victim, flaps: self.plan.flaps };
        let image = match last.map(|last| &last.ending) {
            Some(Ending::Level { images, .. } | Ending::Diverged { images }) => images[0].clone(),
            _ => vec![Tag::ZEROS; depot.area.sectors() as usize],
        };
        let opening = Opening { image, ..Opening::default() };
        let title = format!("{name}: {cast:?}, {shape:?}");
        let recorder = Recorder::new(depot.area, Round { title, opening, ..Round::default() });
        let load = Load::new(shape);
        let stage = Stage::new(depot, &recorder, &load, rng.fork());

        let ending = play(&stage, scenario, &cast, last, rng).or_else(|error| {
            let Stuck(promise, evidence) = error.downcast()?;
            recorder.inspect(promise, false, || evidence);
            anyhow::Ok(Ending::Abandoned)
        })?;
        let round = Round { ending, ..recorder.finish() };
        let mut tally = check(&round);
        tally.add(stage.reached.take());
        let passed = tally.broken().is_empty();
        let (seconds, writes) =
            (began.elapsed().as_secs_f32(), tally.reached("writes acknowledged"));
        eprintln!(
            "{} {name} ({seconds:.1} s, {writes} writes)",
            if passed { "ok  " } else { "FAIL" }
        );
        if !passed {
            self.failures.fetch_add(1, Relaxed);
            self.keep(depot, name, &round, last, &tally)?;
        } else if let Ending::Level { images, .. } = &round.ending {
            depot.back_up(&images[0]);
        }
        self.tally().add(tally);
        Ok(passed.then_some(round))
    }

    fn keep(
        &self,
        depot: &Depot,
        name: &str,
        round: &Round,
        last: Option<&Round>,
        tally: &Tally,
    ) -> Result<()> {
        let dir = self.plan.evidence.join(name);
        if dir.exists() {
            fs::remove_dir_all(&dir)?;
        }
        fs::create_dir_all(&dir)?;
        round.save(&dir.join("round"))?;
        last.map(|last| last.save(&dir.join("previous-round"))).transpose()?;
        let evidence: String = tally.evidence().map(|line| line + "\n").collect();
        fs::write(dir.join("story.txt"), format!("{round}\n{evidence}"))?;
        eprintln!("{evidence}kept in {}", dir.display());
        depot.keep_evidence(&dir)
    }
}

fn play(
    stage: &Stage,
    scenario: &Scenario,
    cast: &Cast,
    last: Option<&Round>,
    rng: Rng,
) -> Result<Ending> {
    let &Stage { depot, recorder, load, .. } = stage;
    if let Some(last) = last.filter(|last| matches!(last.ending, Ending::Diverged { .. })) {
        stage.resolve_at_rest(last)?;
    }
    let alarms = stage.alarms()?;
    if scenario.exclusive {
        (scenario.play)(stage, cast).inspect_err(|_| stage.abandon())?;
        NODES.into_iter().try_for_each(|node| stage.audit(node).map(drop))?;
        return Ok(Ending::Inspected);
    }
    let done = &AtomicBool::new(false);
    thread::scope(|scope| {
        let _stop = RaiseOnDrop(done);
        for node in NODES {
            stage.sample(node);
            scope.spawn(move || {
                while !done.load(Relaxed) {
                    thread::sleep(STATUS_INTERVAL);
                    if depot.node(node).is_running() {
                        stage::sample(depot, recorder, node);
                    }
                }
            });
        }
        load.during(recorder, &|node| stage::connect(depot, node), rng, || {
            (scenario.play)(stage, cast)
                .and_then(|()| stage.end_faults())
                .and_then(|()| {
                    // Further writes could cover up a block that the resync missed.
                    if stage.one_in(2) {
                        NODES.into_iter().for_each(|node| load.write_on(node, false));
                    }
                    stage.settle_under_load(stage.one_in(3))
                })
                .inspect_err(|_| stage.abandon())
        })
    })?;
    let ending = stage.close(&alarms)?;
    NODES.into_iter().try_for_each(|node| stage.audit(node).map(drop))?;
    Ok(ending)
}
