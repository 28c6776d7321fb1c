//! The simulator's command line. Build it with the `sim` profile, which survives a failed seed.

use std::process::ExitCode;
use std::time::{Duration, Instant};

use clap::{Parser, Subcommand};
use twinvol_sim::runner::{self, Report};
use twinvol_sim::schedule::{Kind, Recipe};
use twinvol_sim::search::Search;
use twinvol_sim::story::{self, Story};
use twinvol_sim::{Extra, failure};

/// Runs a real pair on a seeded disk, link and clock, and checks every promise.
#[derive(Parser)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
    /// Defaults to one for each core.
    #[arg(long, global = true)]
    threads: Option<usize>,
    /// Fills the schedules of `run`, `shrink` and `replay` with restores from backups.
    #[arg(long, global = true)]
    restores: bool,
    /// Fills them with resyncs and decisions that are cut short, lost disks and late writes.
    #[arg(long, global = true, conflicts_with = "restores")]
    switches: bool,
    /// Makes their volume exclusive, with clients that come and go, and operators who evict them.
    #[arg(long, global = true, conflicts_with_all = ["restores", "switches"])]
    holds: bool,
    /// Gives each only two to five kinds of fault, as frequent as writes and aimed at each recovery.
    #[arg(long, global = true, conflicts_with_all = ["restores", "switches", "holds"])]
    swarm: bool,
    /// Leaves the disks full, broken or hung at the end, and demands that the pair comes to rest.
    #[arg(long, global = true, conflicts_with_all = ["restores", "switches", "holds", "swarm"])]
    lasting: bool,
    /// For `run` and `replay`: other schedules, in which the service decides which node sells.
    #[arg(long, global = true, conflicts_with_all = ["restores", "switches", "holds", "swarm", "lasting"])]
    service: bool,
    /// Adds these to the schedules. Without it, a seed of 10^12 or more has what it had in release 0.3.0.
    #[arg(long, global = true, value_delimiter = ',', value_name = "EXTRAS")]
    with: Option<Vec<Extra>>,
}

#[derive(Subcommand)]
enum Command {
    /// Runs random schedules of clients, operators and faults.
    Run {
        #[arg(long, default_value_t = 10_000)]
        seeds: u64,
        #[arg(long, default_value_t = 0)]
        first: u64,
    },
    /// Tries every fault at every step of every kind of meeting.
    Search {
        /// How many faults to combine in one meeting.
        #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u8).range(1..=2))]
        faults: u8,
    },
    /// Prints a failing seed of `run` as a short story, which `replay` takes.
    Shrink {
        #[arg(long)]
        seed: u64,
        /// Keeps the failure whose message has this text. The default is the gravest.
        #[arg(long, default_value = "")]
        failure: String,
        /// After so long, prints the shortest story so far.
        #[arg(long, default_value_t = 300)]
        seconds: u64,
    },
    /// Runs the neighbours of some stories, each with a few steps more or fewer.
    Vary {
        #[arg(required = true)]
        files: Vec<String>,
        #[arg(long, default_value_t = 10_000)]
        seeds: u64,
        #[arg(long, default_value_t = 0)]
        first: u64,
        /// Prints this neighbour as a story, shrunk if it fails.
        #[arg(long)]
        show: Option<u64>,
    },
    /// Runs one seed of `run`, one case of `search`, or a story's file.
    Replay {
        number_or_file: String,
        /// Plays the story with this seed alone. With `--trace`, the default is its own.
        #[arg(long)]
        seed: Option<u64>,
        /// The number is a case of `search` with this many faults.
        #[arg(long)]
        faults: Option<u8>,
        /// Prints everything that happens.
        #[arg(long)]
        trace: bool,
    },
}

fn main() -> ExitCode {
    let Arguments { command, threads, restores, switches, holds, swarm, lasting, service, with } =
        Arguments::parse();
    let flags = [
        (restores, Kind::Restores),
        (switches, Kind::Switches),
        (holds, Kind::Holds),
        (swarm, Kind::Swarm),
        (lasting, Kind::Lasting),
    ];
    let kind = flags.into_iter().find(|(is_set, _)| *is_set).map_or(Kind::Ordinary, |it| it.1);
    let of_the_service = |it: &Extra| matches!(it, Extra::Shipped | Extra::Combined | Extra::Tills);
    let is_idle = |it: &&Extra| {
        if service { !of_the_service(it) } else { matches!(it, Extra::Combined | Extra::Tills) }
    };
    if let Some(&idle) = with.iter().flatten().find(is_idle) {
        eprintln!("these schedules cannot be run{}; see --help", Extra::flag(&[idle]));
        return ExitCode::from(2);
    }
    let extras = |seed| with.as_deref().unwrap_or(Extra::of_quoted_seed(seed, service));
    let flag = |seed| match service {
        true => format!(" --service{}", Extra::flag(extras(seed))),
        false => kind.with(extras(seed)).flag(),
    };
    let run = |seed, trace| match service {
        true => twinvol_sim::service::run(extras(seed), seed, trace),
        false => kind.with(extras(seed)).run(seed, trace),
    };
    let cores = || std::thread::available_parallelism().map_or(1, usize::from);
    let (threads, began) = (threads.unwrap_or_else(cores), Instant::now());
    let conclude = |report: Report, cases: u64, replay: &dyn Fn(u64) -> String| {
        print!("{}", report.describe_failures(|case| format!("replay {}", replay(case))));
        let ((grave, lesser), seconds) = (report.grave_and_lesser(), began.elapsed().as_secs_f64());
        println!(
            "{} of {cases} failed ({grave} grave, {lesser} only lesser), in {seconds:.1} s on {threads} threads",
            grave + lesser
        );
        if report.failures.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
    };
    match command {
        Command::Run { seeds, first } => {
            let report = runner::run(first..first + seeds, threads, |seed| run(seed, false));
            print!("{}", report.coverage);
            // A shorter run may miss something by chance.
            let gaps =
                if seeds >= 4000 && !service { report.coverage.gaps(kind) } else { Vec::new() };
            gaps.iter().for_each(|gap| println!("these schedules never exercise {gap}"));
            let code = conclude(report, seeds, &|seed| format!("{seed} --trace{}", flag(seed)));
            if gaps.is_empty() { code } else { ExitCode::FAILURE }
        }
        Command::Search { faults } => {
            let search = Search::new(faults);
            eprintln!("{} cases", search.cases());
            let report = runner::run(0..search.cases(), threads, |case| search.run(case, false));
            print!("{}", report.coverage);
            conclude(report, search.cases(), &|case| format!("{case} --trace --faults {faults}"))
        }
        Command::Shrink { seed, failure, seconds } => {
            shrink(kind.with(extras(seed)), seed, &failure, threads, Duration::from_secs(seconds))
        }
        Command::Vary { files, seeds, first, show } => {
            let read = |file| std::fs::read_to_string(file).ok()?.parse::<Story>().ok();
            let Some(stories) = files.iter().map(read).collect::<Option<Vec<_>>>() else {
                eprintln!("not all of those are stories");
                return ExitCode::from(2);
            };
            let place =
                |seed| usize::try_from(seed % stories.len() as u64).expect("it is an index");
            let neighbour = |seed: u64| stories[place(seed)].vary(seed);
            if let Some(seed) = show {
                let mut story = neighbour(seed);
                if let Some(wanted) = failure::judge(|| story.play(seed, false)).1.first() {
                    story = story.shrink(wanted, threads, Duration::from_secs(20));
                    println!("# {}: {}", wanted.grade, wanted.kind);
                }
                print!("{story}");
                return ExitCode::SUCCESS;
            }
            let play = |seed| neighbour(seed).play(seed, false);
            let report = runner::run(first..first + seeds, threads, play);
            conclude(report, seeds, &|seed| format!("what `vary --show {seed}` prints"))
        }
        Command::Replay { number_or_file: file, seed, faults, trace } => {
            if let Ok(number) = file.parse() {
                return replay(|| match faults {
                    Some(faults) => Search::new(faults).run(number, trace),
                    None => run(number, trace),
                });
            }
            let text = std::fs::read_to_string(&file).map_err(|error| error.to_string());
            match text.and_then(|text| text.parse::<Story>()) {
                Ok(story) if trace || seed.is_some() => {
                    replay(|| story.play(seed.unwrap_or(story.seed), trace))
                }
                Ok(story) => conclude(story.run(threads), story::SEEDS, &|seed| {
                    format!("{file} --seed {seed} --trace")
                }),
                Err(error) => {
                    eprintln!("{file}: {error}");
                    ExitCode::from(2)
                }
            }
        }
    }
}

fn replay<T>(case: impl FnOnce() -> T) -> ExitCode {
    let (_, failures) = failure::judge(case);
    failures.iter().for_each(|failure| println!("{failure}"));
    if !failures.is_empty() {
        return ExitCode::FAILURE;
    }
    println!("every promise held");
    ExitCode::SUCCESS
}

fn shrink(recipe: Recipe, seed: u64, text: &str, threads: usize, patience: Duration) -> ExitCode {
    let (story, failures) = recipe.record(seed);
    let Some(wanted) = failures.iter().find(|it| it.message.contains(text)) else {
        eprintln!("seed {seed}{} has no such failure", recipe.flag());
        return ExitCode::FAILURE;
    };
    let steps = story.steps.len();
    let story = story.shrink(wanted, threads, patience);
    let seeds = story.run(threads).failures.iter().filter(|(_, it)| it.kind == wanted.kind).count();
    println!("# {}: {}", wanted.grade, wanted.kind);
    println!(
        "# Shrunk from the {steps} steps of seed {seed}{}. It then failed with {seeds} of its {} seeds.",
        recipe.flag(),
        story::SEEDS
    );
    print!("{story}");
    ExitCode::SUCCESS
}
