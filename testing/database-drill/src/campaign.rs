//! Deals the rounds out to several depots at once, and keeps what fails.

use std::fs;
use std::path::PathBuf;
use std::sync::{Mutex, MutexGuard};
use std::thread;
use std::time::Instant;

use anyhow::{Result, ensure};
use fastrand::Rng;
use twinvol_drill::disk::FileSystem;

use crate::databases::postgres_programs;
use crate::depot::Depot;
use crate::scenario::{self, Scenario};
use crate::score::Score;

/// A volume carries its sales and its history through this many rounds.
const ROUNDS_PER_DEPOT: usize = 10;

/// PostgreSQL and SQLite on ext4 record sales, while the service is moved and its nodes fail. Needs
/// root. Exits with 1 if a promise is broken, and with 2 if the drill itself could not run.
#[derive(clap::Parser)]
pub(crate) struct Plan {
    /// The binary under test
    #[arg(long, default_value = "target/release/twinvol")]
    pub(crate) twinvol: PathBuf,
    #[arg(long, default_value_t = 200)]
    rounds: usize,
    /// Pairs to run at once; each needs about two cores
    #[arg(long, default_value_t = 1)]
    pairs: usize,
    /// Chooses the scenarios and their faults; the timing is the machine's
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Play only the scenarios with these names. Those that begin with `recover` are played only so
    #[arg(long, value_delimiter = ',')]
    only: Vec<String>,
    /// Play only the rounds with these numbers, each with the choices that it has in the whole run
    #[arg(long, value_delimiter = ',')]
    round: Vec<usize>,
    /// The setting `access`. With `shared` the drill must fail
    #[arg(long)]
    pub(crate) access: Option<String>,
    /// What the nodes' data disks have
    #[arg(long, value_enum, default_value = "ext4")]
    pub(crate) file_system: FileSystem,
    /// Let each power loss wait up to 15 s, to strike just after a write by the sweep
    #[arg(long)]
    pub(crate) aim_at_sweep: bool,
    /// TOML to merge into both nodes' configuration
    #[arg(long, default_value = "hold_grace = '3s'")]
    pub(crate) config: Vec<String>,
    /// Where failed rounds are kept, with the logs and images
    #[arg(long, default_value = "target/database-drill")]
    evidence: PathBuf,
    /// Begin no more rounds after this many have failed
    #[arg(long, default_value_t = 5)]
    max_failures: usize,
    /// Print the story of every round
    #[arg(long)]
    verbose: bool,
}

struct Round {
    number: usize,
    scenario: &'static Scenario,
    seed: u64,
}

struct Campaign<'a> {
    plan: &'a Plan,
    score: Mutex<Score>,
}

pub(crate) fn run(plan: &Plan) -> Result<Score> {
    postgres_programs()?;
    let rounds = deal(plan)?;
    let per_depot = rounds.len().div_ceil(plan.pairs.max(1)).clamp(1, ROUNDS_PER_DEPOT);
    let hands = Mutex::new(rounds.chunks(per_depot));
    let next = || hands.lock().expect("dealing does not panic").next();
    let campaign = Campaign { plan, score: Mutex::default() };
    thread::scope(|scope| {
        let pair = || std::iter::from_fn(next).try_for_each(|hand| campaign.play(hand));
        let pairs: Vec<_> = (0..plan.pairs.max(1)).map(|_| scope.spawn(pair)).collect();
        pairs.into_iter().try_for_each(twinvol_rig::join)
    })?;
    Ok(std::mem::take(&mut campaign.score()))
}

/// Every scenario is played once before any is played again.
fn deal(plan: &Plan) -> Result<Vec<Round>> {
    let known = scenario::ALL.iter().chain(scenario::BY_NAME);
    let names: Vec<&str> = known.clone().map(|scenario| scenario.name).collect();
    ensure!(plan.only.iter().all(|name| names.contains(&&**name)), "the scenarios are {names:?}");
    let mut deck: Vec<_> = match plan.only.is_empty() {
        true => scenario::ALL.iter().collect(),
        false => known.filter(|it| plan.only.iter().any(|name| name == it.name)).collect(),
    };
    let mut rng = Rng::with_seed(plan.seed);
    let rounds = (0..plan.rounds).map(|index| {
        if index % deck.len() == 0 {
            rng.shuffle(&mut deck);
        }
        Round { number: index + 1, scenario: deck[index % deck.len()], seed: rng.u64(..) }
    });
    Ok(rounds.filter(|round| plan.round.is_empty() || plan.round.contains(&round.number)).collect())
}

impl Campaign<'_> {
    fn score(&self) -> MutexGuard<'_, Score> {
        self.score.lock().expect("counting does not panic")
    }

    /// After a failed round, a fresh depot carries on.
    fn play(&self, hand: &[Round]) -> Result<()> {
        let mut sound = None;
        for Round { number, scenario, seed } in hand {
            if self.score().reached("rounds that failed") >= self.plan.max_failures {
                break;
            }
            let mut depot = sound.take().map_or_else(|| Depot::new(self.plan, *seed), Ok)?;
            let name = format!("seed{}-round{number}-{}", self.plan.seed, scenario.name);
            let began = Instant::now();
            let mut score = depot.play(scenario, *seed)?;
            let (seconds, sales) =
                (began.elapsed().as_secs_f32(), score.reached("sales committed"));
            if self.plan.verbose {
                eprint!("{}", depot.story());
            }
            let verdict = if score.passed() { "ok  " } else { "FAIL" };
            eprintln!("{verdict} {name} ({seconds:.1} s, {sales} sales)");
            score.evidence.iter_mut().for_each(|line| *line = format!("{name}: {line}"));
            score.reach("rounds", 1);
            score.reach(&format!("rounds of {}", scenario.name), 1);
            if score.passed() {
                sound = Some(depot);
            } else {
                score.reach("rounds that failed", 1);
                let dir = self.plan.evidence.join(name);
                if dir.exists() {
                    fs::remove_dir_all(&dir)?;
                }
                depot.keep_evidence(&dir)?;
                eprintln!("{}\nkept in {}", score.evidence.join("\n"), dir.display());
            }
            self.score().add(score);
        }
        Ok(())
    }
}
