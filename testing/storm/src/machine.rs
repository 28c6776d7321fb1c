//! One machine's part of a storm on many. Every machine is given the same command but for its
//! index, and talks to no machine but its partner and the office.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::thread;

use anyhow::{Context, Result, ensure};
use tempfile::TempDir;
use twinvol_drill::disk::make_mounts_private;
use twinvol_rig::{Side, join};

use crate::clock::Clock;
use crate::firewall::Firewall;
use crate::hall::Hall;
use crate::meter::Meter;
use crate::office;
use crate::outcome::Outcome;
use crate::plan::{Plan, Rates, Schedule, is_in_memory};
use crate::report;
use crate::room::{Room, Site};
use crate::witness::Witness;

/// Those of the link, the side channel and the admin API.
const PORTS_PER_PAIR: u16 = 3;

#[derive(clap::Args)]
pub(crate) struct Args {
    /// Every machine's name or address. Machine i of the first half is the partner of machine i of
    /// the second, and each has one node of their pairs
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
    /// In all [default: one for every two machines]
    #[arg(long)]
    pairs: Option<u16>,
    /// The machine that runs `twinvol-storm office`, if one does
    #[arg(long, value_name = "HOST")]
    office: Option<String>,
    #[arg(long, default_value_t = office::DEFAULT_PORT)]
    office_port: u16,
    /// When to begin, in Unix seconds. A pair that is not running by then is left out
    #[arg(long)]
    start: u32,
    /// A directory on the disk for the nodes
    #[arg(long)]
    dir: PathBuf,
    /// Where the results and the nodes' logs go
    #[arg(long)]
    out: PathBuf,
    #[arg(long, default_value = "target/release/twinvol")]
    twinvol: PathBuf,
    /// The first of three ports for each of this machine's pairs. The probes use the same number, over UDP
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
    /// TOML to merge into every node's configuration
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
            is_in_memory: is_in_memory(&self.dir)?,
        };
        plan.check()?;
        Ok(plan)
    }
}

/// This machine, among the others.
struct Part<'a> {
    args: &'a Args,
    plan: Plan,
    side: Side,
    host: &'a str,
    partner: &'a str,
    /// Each with the first of its ports.
    pairs: Vec<(u16, u16)>,
    clock: Clock,
}

pub(crate) fn run(args: &Args) -> Result<ExitCode> {
    let (hosts, index) = (args.hosts(), usize::from(args.index));
    ensure!(hosts.len().is_multiple_of(2), "pairs need an even number of machines");
    ensure!(index < hosts.len(), "the index is past the last machine");
    fs::create_dir_all(&args.dir)?;
    fs::create_dir_all(&args.out)?;
    let couples = hosts.len() / 2;
    let plan = args.plan(args.pairs.unwrap_or(couples.try_into()?))?;
    ensure!(usize::from(plan.pairs) >= couples, "some machines would have no pair");
    let pairs = plan.pairs_of(index % couples, couples);
    let ports = (args.port..=u16::MAX - PORTS_PER_PAIR).step_by(PORTS_PER_PAIR.into());
    ensure!(ports.len() >= pairs.len(), "there are too few ports from --port on");
    let part = Part {
        args,
        plan,
        side: Side::BOTH[index / couples],
        host: &hosts[index],
        partner: &hosts[(index + couples) % hosts.len()],
        pairs: pairs.into_iter().zip(ports).collect(),
        clock: Clock::starting_at(args.start.into()),
    };

    // A machine that is lost from here on still leaves word of itself.
    let give_up = |why: &str| -> Result<Vec<_>> {
        part.pairs.iter().map(|&(pair, _)| part.leave_out(pair, why)).collect()
    };
    give_up("it began, but did not finish")?;
    let outcomes = part.take().or_else(|error| give_up(&format!("{error:#}")))?;
    let problems = outcomes.iter().flat_map(|it| {
        it.trouble.iter().chain(&it.breaches.examples).map(|what| format!("{}: {what}", it.name()))
    });
    println!("finished: {}", problems.into_iter().next().as_deref().unwrap_or("clean"));
    let breaches = outcomes.iter().map(|it| it.breaches.total()).sum();
    Ok(report::exit_code(breaches, outcomes.iter().filter(|it| it.trouble.is_some()).count()))
}

impl Part<'_> {
    fn leave_out(&self, pair: u16, why: &str) -> Result<Outcome> {
        let blank = Outcome::new(&self.plan, pair, self.side, self.args.index);
        let outcome = Outcome { trouble: Some(why.to_owned()), ..blank };
        outcome.save(&self.args.out).map(|()| outcome)
    }

    fn set_up(&self, (pair, port): (u16, u16), scratch: &Path) -> Result<Room> {
        let &Part { args, ref plan, side, clock, .. } = self;
        let name = format!("{pair}{}", side.name());
        let site = Site {
            binary: args.twinvol.canonicalize().context("no twinvol there; see --twinvol")?,
            dir: scratch.join(&name),
            log: args.out.join(&name).with_extension("log"),
            namespace: None,
            peer_host: self.partner.to_owned(),
            link_port: port,
            side_channel_port: port + 1,
            admin_port: port + 2,
            config: args.config.clone(),
            machine: args.index,
        };
        let room = Room::set_up(plan, pair, side, site, clock)?;
        if let Some(office) = &args.office
            && let Err(error) =
                office::call((office, args.office_port), plan, &room, self.host, clock)
        {
            eprintln!("the office will not ask {name}: {error:#}");
        }
        Ok(room)
    }

    fn take(&self) -> Result<Vec<Outcome>> {
        let &Part { args, ref plan, clock, .. } = self;
        ensure!(clock.now() < 0.0, "it was started {:.0} s after the storm", clock.now());
        let roles = || self.pairs.iter().map(|&(pair, port)| (port, plan.role(pair)));
        let loses_power = roles().any(|(_, role)| !role.power_losses.is_empty());
        let _keeps_the_mounts = loses_power.then(make_mounts_private).transpose()?;
        let scratch = TempDir::with_prefix_in("twinvol-storm-", &args.dir)?;
        let mut hall = Hall {
            namespace: None,
            firewall: Firewall::new(None, roles())?,
            witness: Witness::new(self.partner, args.port, scratch.path())?,
            meter: Some(Meter::new(scratch.path())?),
            rooms: Vec::new(),
        };
        hall.witness.link_ports.extend(roles().filter(|it| !it.1.is_cut).map(|it| it.0));
        let rooms = thread::scope(|scope| {
            let each = self.pairs.iter().map(|it| scope.spawn(|| self.set_up(*it, scratch.path())));
            Vec::from_iter(Vec::from_iter(each).into_iter().map(join))
        });
        let mut outcomes = Vec::new();
        for (room, &(pair, _)) in rooms.into_iter().zip(&self.pairs) {
            match room {
                Ok(room) => hall.rooms.push(room),
                Err(error) => outcomes.push(self.leave_out(pair, &format!("{error:#}"))?),
            }
        }
        if !hall.rooms.is_empty() {
            let timeline = plan.timeline();
            println!(
                "ready {:.0} s early; the read-back begins at {:.0} s",
                -clock.now(),
                timeline.end
            );
            outcomes.extend(hall.run(clock, &timeline, &args.out)?);
        }
        Ok(outcomes)
    }
}
