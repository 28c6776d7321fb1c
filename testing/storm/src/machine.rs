//! One machine's part of a storm on many. Every machine is given the same command but for its
//! index, and talks to no machine but its peer.

use std::fs;
use std::path::PathBuf;
use std::process::ExitCode;
use std::thread;

use anyhow::{Context, Result, ensure};
use tempfile::TempDir;
use twinvol_drill::disk::make_mounts_private;
use twinvol_rig::{Side, join};

use crate::clock::Clock;
use crate::firewall::Firewall;
use crate::outcome::Outcome;
use crate::plan::{Plan, Rates, Schedule};
use crate::report;
use crate::room::{Room, Site};
use crate::witness::Witness;

#[derive(clap::Args)]
pub(crate) struct Args {
    /// Every machine's name or address. The first half are one room; machine i of the first half
    /// is paired with machine i of the second
    #[arg(long, value_delimiter = ',', required_unless_present = "pattern")]
    hosts: Vec<String>,
    /// Instead of --hosts: a name in which {} stands for the index
    #[arg(long, conflicts_with = "hosts", requires = "count")]
    pattern: Option<String>,
    /// The number of machines that --pattern names
    #[arg(long, requires = "pattern")]
    count: Option<u16>,
    /// This machine's place among them, from 0
    #[arg(long)]
    index: u16,
    /// When to begin, in Unix seconds. A pair that is not running by then is left out
    #[arg(long)]
    start: u32,
    /// A directory on the disk for the node
    #[arg(long)]
    dir: PathBuf,
    /// Where the result and the node's log go
    #[arg(long)]
    out: PathBuf,
    #[arg(long, default_value = "target/release/twinvol")]
    twinvol: PathBuf,
    /// The link's port. The next one carries the pair's keys and records of what was written, and
    /// over UDP the probes of the network
    #[arg(long, default_value_t = 7788, value_parser = clap::value_parser!(u16).range(1..65535))]
    port: u16,
    /// The share of pairs that flap
    #[arg(long, default_value_t = 60)]
    cut_percent: u8,
    /// For most pairs
    #[arg(long, default_value_t = 1000)]
    writes_per_second: u32,
    /// For every tenth pair
    #[arg(long, default_value_t = 5000)]
    busy_writes_per_second: u32,
    /// A pair's working set has a block for each write that it takes in this time
    #[arg(long, default_value_t = 60)]
    working_seconds: u32,
    #[command(flatten)]
    schedule: Schedule,
    /// TOML to merge into the node's configuration
    #[arg(long)]
    config: Vec<String>,
}

impl Args {
    fn hosts(&self) -> Vec<String> {
        let Some((pattern, count)) = self.pattern.as_ref().zip(self.count) else {
            return self.hosts.clone();
        };
        (0..count).map(|index| pattern.replace("{}", &index.to_string())).collect()
    }

    fn plan(&self, pairs: u16) -> Result<Plan> {
        let (usual, busy) = (self.writes_per_second.into(), self.busy_writes_per_second.into());
        let plan = Plan {
            schedule: self.schedule.clone(),
            pairs,
            cut_pairs: (u32::from(pairs) * u32::from(self.cut_percent)).div_ceil(100).try_into()?,
            rates: Rates::Each { usual, busy },
            working_seconds: self.working_seconds,
        };
        plan.check()?;
        Ok(plan)
    }
}

pub(crate) fn run(args: &Args) -> Result<ExitCode> {
    let hosts = args.hosts();
    ensure!(hosts.len().is_multiple_of(2), "pairs need an even number of machines");
    ensure!(usize::from(args.index) < hosts.len(), "the index is past the last machine");
    let plan = args.plan((hosts.len() / 2).try_into()?)?;
    let (pair, side) = (args.index % plan.pairs, Side::BOTH[usize::from(args.index / plan.pairs)]);
    fs::create_dir_all(&args.dir)?;
    fs::create_dir_all(&args.out)?;
    let scratch = TempDir::with_prefix_in("twinvol-storm-", &args.dir)?;
    let site = Site {
        binary: args.twinvol.canonicalize().context("no twinvol there; see --twinvol")?,
        dir: scratch.path().join("node"),
        log: args.out.join(format!("{pair}{}.log", side.name())),
        namespace: None,
        peer_host: hosts[(usize::from(args.index) + hosts.len() / 2) % hosts.len()].clone(),
        link_port: args.port,
        side_channel_port: args.port + 1,
        config: args.config.clone(),
        watches_machine: true,
    };

    // A machine that is lost from here on still leaves word of itself.
    let unfinished = |why| Outcome { trouble: Some(why), ..Outcome::new(&plan, pair, side) };
    unfinished("it began, but did not finish".into()).save(&args.out)?;
    let outcome = take_part(&plan, pair, side, site, Clock::starting_at(args.start.into()))
        .unwrap_or_else(|error| unfinished(format!("{error:#}")));
    outcome.save(&args.out)?;
    let problems = Vec::from_iter(outcome.trouble.iter().chain(&outcome.breaches.examples));
    println!("{} finished: {}", outcome.name(), problems.first().map_or("clean", |it| it));
    Ok(report::exit_code(outcome.breaches.total(), outcome.trouble.iter().len()))
}

fn take_part(plan: &Plan, pair: u16, side: Side, site: Site, clock: Clock) -> Result<Outcome> {
    ensure!(clock.now() < 0.0, "it was started {:.0} s after the storm", clock.now());
    let role = plan.role(pair);
    let _keeps_the_mounts =
        (!role.power_losses.is_empty()).then(make_mounts_private).transpose()?;
    let firewall =
        role.is_cut.then(|| Firewall::new(None, [(site.link_port, role)])).transpose()?;
    let scratch = site.dir.parent().context("the node's directory has no parent")?;
    let mut witness = Witness::new(&site.peer_host, site.side_channel_port, scratch)?;
    witness.link_port = firewall.is_none().then_some(site.link_port);
    let room = Room::set_up(plan, pair, side, site, clock)?;
    let timeline = &plan.timeline();
    println!("ready {:.0} s early; the read-back begins at {:.0} s", -clock.now(), timeline.end);
    thread::scope(|scope| {
        let cutting = firewall.as_ref().map(|it| scope.spawn(|| it.follow(clock, timeline)));
        let watching = scope.spawn(|| witness.watch(clock, &timeline.load));
        let mut outcome = room.run(clock);
        match (cutting.map_or(Ok(0.0), join), join(watching)) {
            (Ok(late), Ok(testimony)) => {
                outcome.figures.firewall_late_seconds = late;
                outcome.figures.hear(testimony);
            }
            (Err(error), _) | (_, Err(error)) => outcome.trouble = Some(format!("{error:#}")),
        }
        Ok(outcome)
    })
}
