//! The benchmark. It knows twinvol only through its command line and NBD, so it can measure any
//! commit's binary. `docs/benchmark.md` says what each figure means.
//!
//! Each of the [`parts`] gets a pair from [`setup`], or one of the [`yardsticks`], runs a [`load`]
//! on it, and puts its figures in the [`report`]. [`targets`] then judges those.

mod company;
mod device;
mod floor;
mod forged;
mod lived_in;
mod load;
mod memo_disk;
mod memory_disk;
mod parts;
mod plot;
mod power;
mod report;
mod setup;
mod targets;
mod trace;
mod yardsticks;

use std::cell::RefCell;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::{Parser, Subcommand};

use parts::{
    Through, Traffic, aged, cycle, full, large, meeting, peak, peers, resync, stall, steady,
    switch, write_path,
};
use report::Report;
use setup::Subject;

/// Measures twinvol from outside. All but `peers`, `load` and `floor` need root, to cut links.
#[derive(Parser)]
struct Cli {
    #[command(subcommand)]
    part: Part,
    /// The twinvol to measure. Give several to run them alternately
    #[arg(long, global = true, value_name = "[NAME=]PATH")]
    #[arg(default_value = "target/release/twinvol")]
    binary: Vec<String>,
    /// Runs of each binary; figures then read "median (worst)"
    #[arg(long, global = true, default_value_t = 1)]
    repeats: u32,
    /// A directory on the disk to measure
    #[arg(long, global = true, default_value_os_t = std::env::temp_dir())]
    dir: PathBuf,
    /// Puts node b on another disk
    #[arg(long, global = true)]
    dir_b: Option<PathBuf>,
    /// Puts these nodes on disks in memory
    #[arg(long, global = true, value_enum, value_delimiter = ',')]
    in_memory: Vec<Through>,
    /// TOML to merge into both nodes' configuration
    #[arg(long, global = true)]
    config: Vec<String>,
    /// Has the nodes trace each write, so that `cycle` and `full` show where the time goes
    #[arg(long, global = true)]
    trace: bool,
    /// Fills each block with one word, so that the file system in experiments/thin holds a split of the full size
    #[arg(long, global = true)]
    plain_blocks: bool,
    #[command(flatten)]
    company: company::Args,
    #[command(flatten)]
    volume: setup::Volume,
    /// Where plots, the last pair's logs, report.md, report.json and any failure.txt go
    #[arg(long, global = true, default_value = "out/bench")]
    out: PathBuf,
    /// Why other binaries than the first did not finish a part.
    #[arg(skip)]
    unfinished: RefCell<Vec<String>>,
}

#[derive(Subcommand)]
enum Part {
    /// A short run of every part, and each target marked met or missed
    All {
        /// A build without change marks, to price the bitmap
        #[arg(long, value_name = "PATH")]
        unmarked: Option<PathBuf>,
    },
    /// Latency at a fixed rate through cut, resync, divergence, resolve and a killed peer
    Cycle(cycle::Args),
    /// Throughput and CPU when saturated, and one write at a time
    Peak(peak::Args),
    /// A database's latency, writes as ratios to the floor's, CPU, and the memo's bytes a day
    WritePath(write_path::Args),
    /// The bare disk, nbdkit's null server and QEMU's mirror
    Peers(peers::Args),
    /// Writes and reads of a filled and overwritten store, against fio and qemu-nbd
    Aged(aged::Args),
    /// A full 4 TiB in its steady state, against a fresh one
    LivedIn(parts::lived_in::Args),
    /// How long writes wait through each fault, and how many are then on one disk
    Stall(stall::Args),
    /// A sound pair that is saturated, resyncing or crowded, counting false splits
    Soak(stall::soak::Args),
    /// A long heavy load, counting false splits
    Steady(steady::Args),
    /// How fast a resync goes, idle and under load, and the filling of a new disk, against fio
    Resync(resync::Args),
    /// What clients wait for when the link returns, at 18 and at 500 million changed blocks
    Meeting(meeting::Args),
    /// 18 million changed blocks on one side, then on both
    Full(full::Args),
    /// Memory, restarts and meetings of a forged full volume
    Large(large::Args),
    /// Only fills the stores of a stopped pair with forged blocks
    Forge(forged::Args),
    /// How long a switch, resolve and a merge hold writes, at 18 million changed blocks a side
    Switch(switch::Args),
    /// What snapshots cost the writes, and how fast full and incremental backups are
    Snapshots(parts::snapshots::Args),
    /// Only the load, against any NBD servers, with a line for each second
    Load(parts::load::Args),
    /// Only one node of the floor, for a pair on two machines
    Floor(floor::Args),
}

const FAILURE: &str = "failure.txt";
const UNMARKED: &str = "unmarked";

/// A part's arguments when none are given.
fn defaults<A: clap::Args>() -> Result<A> {
    Ok(A::from_arg_matches(&A::augment_args(clap::Command::new("")).try_get_matches_from([""])?)?)
}

impl Cli {
    fn subject(&self, name: &str, binary: &Path) -> Result<Subject> {
        let found = binary.canonicalize();
        Ok(Subject {
            name: name.to_owned(),
            binary: found.with_context(|| format!("no twinvol at {}", binary.display()))?,
            dirs: [self.dir.clone(), self.dir_b.clone().unwrap_or(self.dir.clone())],
            in_memory: self.in_memory.iter().map(|it| it.side()).collect(),
            config: self.config.clone(),
            traces: self.trace,
            company: self.company.clone(),
            volume: self.volume.clone(),
            out: self.out.clone(),
        })
    }

    fn subjects(&self) -> Result<Vec<Subject>> {
        ensure!(rustix::process::geteuid().is_root(), "cutting a link needs root; use sudo");
        let subject = |(index, text): (usize, &String)| {
            let unnamed = if index == 0 { "twinvol".to_owned() } else { format!("twinvol{index}") };
            let (name, path) = text.split_once('=').unwrap_or((&unnamed, text));
            self.subject(name, Path::new(path))
        };
        self.binary.iter().enumerate().map(subject).collect()
    }

    /// Only wrong data or the first binary's failure ends the run, since an older one may lack what a case needs.
    fn each(&self, what: &str, mut part: impl FnMut(&Subject) -> Result<()>) -> Result<()> {
        self.subjects()?.iter().enumerate().try_for_each(|(index, subject)| {
            eprintln!("{:4} s: {what}, {}", load::now().as_secs(), subject.name);
            match part(subject).with_context(|| format!("{what}, {}", subject.name)) {
                Err(error) if index > 0 && !error.is::<twinvol_load::Mismatch>() => {
                    self.unfinished.borrow_mut().push(format!("{error:#}"))
                }
                outcome => outcome?,
            }
            Ok(())
        })
    }

    fn run(&self, part: &Part, report: &mut Report) -> Result<()> {
        match part {
            Part::Cycle(args) => self.each("cycle", |s| cycle::run(args, s, report)),
            Part::Peak(args) => self.each("peak", |s| peak::run(args, s, report)),
            Part::WritePath(args) => self.each("write-path", |s| write_path::run(args, s, report)),
            Part::Peers(args) => peers::run(args, &self.dir, report),
            Part::Aged(args) => {
                self.each("aged", |s| aged::run(args, s, report))?;
                aged::run_qemu(args, &self.dir, report)
            }
            Part::LivedIn(args) => self.each("lived-in", |s| parts::lived_in::run(args, s, report)),
            Part::Stall(args) => self.each("stall", |s| stall::run(args, s, report)),
            Part::Soak(args) => self.each("soak", |s| stall::soak::run(args, s, report)),
            Part::Steady(args) => self.each("steady", |s| steady::run(args, s, report)),
            Part::Resync(args) => self.each("resync", |s| resync::run(args, s, report)),
            Part::Meeting(args) => self.each("meeting", |s| meeting::run(args, s, report)),
            Part::Full(args) => self.each("full", |s| full::run(args, s, report)),
            Part::Large(args) => self.each("large", |s| large::run(args, s, report)),
            Part::Switch(args) => self.each("switch", |s| switch::run(args, s, report)),
            Part::Snapshots(args) => {
                self.each("snapshots", |s| parts::snapshots::run(args, s, report))
            }
            Part::Forge(args) => forged::run(args),
            Part::Floor(args) => floor::serve(args, &self.dir),
            Part::Load(args) => parts::load::run(args, report),
            Part::All { unmarked } => {
                self.subjects()?;
                self.run(&Part::Peers(defaults()?), report)?;
                self.run(&Part::Peak(defaults()?), report)?;
                if let Some(binary) = unmarked {
                    let args = peak::Args { cases: vec![peak::Case::Separated], ..defaults()? };
                    peak::run(&args, &self.subject(UNMARKED, binary)?, report)?;
                }
                let (through, traffic) = (Through::B, Traffic::Skewed);
                let minutes = Duration::from_secs(30);
                let rest = [
                    Part::Cycle(defaults()?),
                    Part::Cycle(cycle::Args { through, traffic, idle_blocks: 0, ..defaults()? }),
                    Part::WritePath(defaults()?),
                    Part::Aged(defaults()?),
                    Part::LivedIn(defaults()?),
                    Part::Large(defaults::<large::Args>()?.diverged_with_a_copy()),
                    Part::Steady(steady::Args { minutes, ..defaults()? }),
                    Part::Resync(defaults()?),
                    Part::Meeting(defaults()?),
                    Part::Full(full::Args { blocks: 1_000_000, real: 400_000, ..defaults()? }),
                    Part::Switch(defaults()?),
                    Part::Stall(defaults::<stall::Args>()?.brief()),
                    Part::Soak(stall::soak::Args { seconds: minutes / 3, ..defaults()? }),
                ];
                let forges =
                    |it: &Part| matches!(it, Part::Large(_) | Part::Meeting(_) | Part::Switch(_));
                let mut rest = rest.iter().filter(|it| !(self.volume.fresh && forges(it)));
                rest.try_for_each(|part| self.run(part, report))
            }
        }
    }

    /// What was measured before a failure is still reported.
    fn measure(&self) -> Result<()> {
        std::fs::create_dir_all(&self.out)?;
        self.plain_blocks.then(load::Content::make_plain);
        let mut report = Report::default();
        let outcome = (0..self.repeats).try_for_each(|_| self.run(&self.part, &mut report));
        let mut text = report.render();
        if let (Part::All { unmarked }, Ok(())) = (&self.part, &outcome) {
            // The first binary is the one in question, so its verdicts come last.
            for subject in self.subjects()?.iter().rev() {
                text +=
                    &targets::table(&report, &subject.name, unmarked.as_ref().map(|_| UNMARKED));
            }
        }
        if let (Part::Switch(_), Ok(())) = (&self.part, &outcome) {
            text += &targets::table_for_switch(&report, &self.subjects()?[0].name);
        }
        if let (Part::Resync(_) | Part::Meeting(_), Ok(())) = (&self.part, &outcome) {
            text += &targets::table_for_resync(&report, &self.subjects()?[0].name);
        }
        if let (Part::LivedIn(_) | Part::Aged(_), Ok(())) = (&self.part, &outcome) {
            text += &targets::table_for_full_volumes(&report, &self.subjects()?[0].name);
        }
        if let (Part::WritePath(_), Ok(())) = (&self.part, &outcome) {
            text += &targets::table_for_write_path(&report, &self.subjects()?[0].name);
        }
        if let (Part::Stall(_) | Part::Soak(_), Ok(())) = (&self.part, &outcome) {
            text += &targets::table_for_stalls(&report, &self.subjects()?[0].name);
        }
        text.extend(self.unfinished.take().iter().map(|why| format!("\nNOT FINISHED: {why}\n")));
        print!("{text}");
        std::fs::write(self.out.join("report.md"), text)?;
        std::fs::write(self.out.join("report.json"), serde_json::to_string(&report)?)?;
        outcome
    }
}

fn keep_failure(file: &Path, why: impl std::fmt::Display) {
    let file = std::fs::File::options().create(true).append(true).open(file);
    let _it_is_printed_too = file.and_then(|mut it| writeln!(it, "{why}"));
}

fn main() -> ExitCode {
    let cli = Cli::parse();
    let (file, print) = (cli.out.join(FAILURE), std::panic::take_hook());
    let _there_was_none = std::fs::remove_file(&file);
    // A panic aborts, so there is no report, and a script may have kept only the end of the output.
    std::panic::set_hook(Box::new(move |panic| {
        keep_failure(&file, panic);
        print(panic);
    }));
    match cli.measure() {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            keep_failure(&cli.out.join(FAILURE), format_args!("{error:#}"));
            eprintln!("twinvol-bench: {error:#}");
            ExitCode::FAILURE
        }
    }
}
