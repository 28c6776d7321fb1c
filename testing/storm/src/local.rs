//! The whole storm on one machine. All first nodes share one network namespace and all second
//! nodes another, so one rule on each side is the core switch.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::thread;

use anyhow::{Context, Result, ensure};
use tempfile::TempDir;
use twinvol_drill::disk::make_mounts_private;
use twinvol_rig::{Link, Side, join};

use crate::clock::Clock;
use crate::firewall::Firewall;
use crate::hall::Hall;
use crate::meter::{Meter, memory_bytes};
use crate::office::{Listing, Office};
use crate::plan::{Plan, Rates, Schedule, is_in_memory};
use crate::report;
use crate::room::{Room, Site};
use crate::witness::Witness;

/// 300 that flap, and some that never do.
const FULL_PAIRS: u16 = 310;
/// A little over 15,000, since a killed node takes none for a while.
const FULL_WRITES_PER_SECOND: f64 = 15_200.0;
const PAIRS_PER_CORE: u64 = 10;
const MEMORY_BYTES_PER_PAIR: u64 = 64 << 20;
const DISK_BYTES_PER_PAIR: u64 = 80 << 20;
const WORKING_SECONDS: u32 = 20;
const FIRST_LINK_PORT: u16 = 7000;
const FIRST_SIDE_CHANNEL_PORT: u16 = 12_000;
const FIRST_ADMIN_PORT: u16 = 17_000;
const WITNESS_PORT: u16 = 6999;
const SET_UP_AT_ONCE: usize = 16;
const SET_UP_SECONDS: f64 = 120.0;

#[derive(clap::Args)]
pub(crate) struct Args {
    #[arg(long, default_value = "target/release/twinvol")]
    twinvol: PathBuf,
    /// [default: 310, or as many as this machine can carry]
    #[arg(long, value_parser = clap::value_parser!(u16).range(2..=4000))]
    pairs: Option<u16>,
    /// Over all pairs [default: 15,200 for 310 pairs, and in proportion]
    #[arg(long)]
    writes_per_second: Option<u32>,
    #[command(flatten)]
    schedule: Schedule,
    /// TOML to merge into every node's configuration
    #[arg(long)]
    config: Vec<String>,
    /// A directory on the disk that the nodes share
    #[arg(long, default_value_os_t = std::env::temp_dir())]
    dir: PathBuf,
    /// Where the report and the plot go; its `nodes`, with each node's result and log, is replaced
    #[arg(long, default_value = "out/storm")]
    out: PathBuf,
}

fn pairs_that_fit(dir: &Path) -> Result<u16> {
    let disk = nix::sys::statvfs::statvfs(dir)?;
    let (most, scarce) = [
        (thread::available_parallelism()?.get() as u64 * PAIRS_PER_CORE, "cores"),
        (memory_bytes("MemAvailable:")? / MEMORY_BYTES_PER_PAIR, "memory"),
        (disk.blocks_available() * disk.fragment_size() / DISK_BYTES_PER_PAIR, "disk space"),
    ]
    .into_iter()
    .min()
    .expect("there are three");
    let pairs = u16::try_from(most).unwrap_or(u16::MAX).clamp(2, FULL_PAIRS);
    if pairs < FULL_PAIRS {
        println!("This machine has {scarce} for only {pairs} pairs, not {FULL_PAIRS}.");
    }
    Ok(pairs)
}

fn plan(args: &Args) -> Result<Plan> {
    let pairs = args.pairs.map_or_else(|| pairs_that_fit(&args.dir), Ok)?;
    let in_proportion = FULL_WRITES_PER_SECOND * f64::from(pairs) / f64::from(FULL_PAIRS);
    let plan = Plan {
        schedule: args.schedule.clone(),
        pairs,
        cut_pairs: pairs - pairs.div_ceil(31),
        rates: Rates::Uneven { total: args.writes_per_second.map_or(in_proportion, f64::from) },
        working_seconds: WORKING_SECONDS,
        is_in_memory: is_in_memory(&args.dir)?,
    };
    plan.check()?;
    Ok(plan)
}

pub(crate) fn run(args: &Args) -> Result<ExitCode> {
    ensure!(nix::unistd::geteuid().is_root(), "cutting a link needs root; use sudo");
    let binary = args.twinvol.canonicalize().context("no twinvol there; see --twinvol")?;
    let plan = &plan(args)?;
    let timeline = &plan.timeline();
    let _keeps_the_mounts = (!plan.schedule.plain).then(make_mounts_private).transpose()?;
    let results = args.out.join("nodes");
    if results.exists() {
        fs::remove_dir_all(&results)?;
    }
    fs::create_dir_all(&results)?;
    let scratch = TempDir::with_prefix_in("twinvol-storm-", &args.dir)?;

    let link = Link::new();
    let [a, b] = Side::BOTH.map(|side| {
        let (namespace, peer_host) = (link.namespace(side), Link::HOSTS[side.other().index()]);
        let pairs = (0..plan.pairs).map(|pair| (FIRST_LINK_PORT + pair, plan.role(pair)));
        anyhow::Ok(Hall {
            namespace: Some(namespace.clone()),
            firewall: Firewall::new(Some(namespace.clone()), pairs)?,
            witness: namespace.enter(|| Witness::new(peer_host, WITNESS_PORT, scratch.path()))?,
            meter: (side == Side::A).then(|| Meter::new(scratch.path())).transpose()?,
            rooms: Vec::new(),
        })
    });
    let mut halls = [a?, b?];
    let office = &Office::new(binary.clone())?;
    let site = |pair: u16, side: Side| Site {
        binary: binary.clone(),
        dir: scratch.path().join(format!("{pair}{}", side.name())),
        log: results.join(format!("{pair}{}.log", side.name())),
        namespace: Some(link.namespace(side).clone()),
        peer_host: Link::HOSTS[side.other().index()].to_owned(),
        link_port: FIRST_LINK_PORT + pair,
        side_channel_port: FIRST_SIDE_CHANNEL_PORT + pair,
        admin_port: FIRST_ADMIN_PORT + pair,
        config: args.config.clone(),
        machine: 0,
    };

    eprintln!("Starting {} pairs.", plan.pairs);
    let mut listings = Vec::new();
    for pairs in Vec::from_iter(0..plan.pairs).chunks(SET_UP_AT_ONCE) {
        let deadline = Clock::starting_in(SET_UP_SECONDS);
        let places = pairs.iter().flat_map(|&pair| Side::BOTH.map(|side| (pair, side)));
        let ready: Result<Vec<(Room, Listing)>> = thread::scope(|scope| {
            let set_up = |(pair, side)| {
                let site = site(pair, side);
                scope.spawn(move || {
                    let room = Room::set_up(plan, pair, side, site, deadline)?;
                    let listing = room.enrol(&office.key, Link::HOSTS[side.index()])?;
                    Ok((room, listing))
                })
            };
            Vec::from_iter(places.map(set_up)).into_iter().map(join).collect()
        });
        for (room, listing) in ready? {
            halls[listing.side].rooms.push(room);
            listings.push(listing);
        }
    }

    eprintln!("The storm takes {:.0} s, and the read-back a little more.", timeline.end);
    let clock = Clock::starting_in(2.0);
    let ([a, b], surveys) = thread::scope(|scope| {
        let results = &results;
        let running = halls.map(|hall| scope.spawn(move || hall.run(clock, timeline, results)));
        let watch = || office.watch(&listings, clock, timeline, results);
        let surveys = link.namespace(Side::A).enter(watch);
        (running.map(join), surveys)
    });
    report::publish(&Vec::from_iter(a?.into_iter().chain(b?)), &surveys?, &args.out)
}
