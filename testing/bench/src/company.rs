//! What runs beside a pair in a real depot: its monitoring, and neighbours on the same machine.

use std::io::{Read, Write};
use std::path::Path;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use twinvol_rig::nbd::Address;
use twinvol_rig::{Node, PATIENCE, Pair, Process, run, tied_command};

/// Far more often than is usual, so that every phase has its scrapes.
const SCRAPE_EVERY: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Debug, ValueEnum)]
enum Neighbour {
    /// A spinning thread for each core
    Cpu,
    /// Writes 100 MiB/s through the cache to the disk of --dir, and syncs every 16 MiB
    Disk,
}

#[derive(clap::Args, Clone, Debug)]
#[group(id = "company")]
pub(crate) struct Args {
    /// Scrape both nodes' metrics and status twice a second
    #[arg(long, global = true)]
    pub monitored: bool,
    /// Run node a as systemd would. A second after its client has come, it then has real-time priority
    #[arg(long, global = true)]
    pub as_service: bool,
    /// Keep the machine busy beside each pair
    #[arg(long, global = true, value_enum, value_delimiter = ',')]
    neighbour: Vec<Neighbour>,
}

/// Ends when dropped.
pub(crate) struct Company {
    neighbours: Vec<Process>,
    monitor: Option<(mpsc::Sender<()>, JoinHandle<()>)>,
}

impl Company {
    pub(crate) fn start(args: &Args, pair: &Pair, dir: &Path) -> Result<Company> {
        Ok(Company {
            neighbours: args.neighbour.iter().map(|it| it.start(dir)).collect::<Result<_>>()?,
            monitor: args.monitored.then(|| monitor(pair)).transpose()?,
        })
    }
}

impl Drop for Company {
    fn drop(&mut self) {
        if let Some((stop, thread)) = self.monitor.take() {
            drop(stop);
            let _its_panic_has_been_printed = thread.join();
        }
        let ended = self.neighbours.iter_mut().find_map(Process::exit_status);
        assert!(ended.is_none() || thread::panicking(), "a neighbour ended early: {ended:?}");
    }
}

impl Neighbour {
    fn start(self, dir: &Path) -> Result<Process> {
        ensure!(run(tied_command("fio").arg("--version")).succeeded(), "a neighbour needs fio");
        let cores = thread::available_parallelism()?;
        let job = match self {
            Neighbour::Cpu => &format!("--ioengine=cpuio --cpuload=100 --numjobs={cores}"),
            Neighbour::Disk => "--rw=write --bs=1m --size=256m --rate=100m --fdatasync=16",
        };
        let mut fio = tied_command("fio");
        fio.args("--output=/dev/null --name=neighbour --thread --time_based".split(' '));
        fio.arg("--runtime=1d").args(job.split(' ')).current_dir(dir);
        Ok(Process::spawn(fio))
    }
}

/// Runs until the sender is dropped. Only the first scrapes must succeed, since parts kill nodes.
fn monitor(pair: &Pair) -> Result<(mpsc::Sender<()>, JoinHandle<()>)> {
    let nodes = pair.nodes().map(|node| Node::new(node.settings.clone()));
    nodes.iter().try_for_each(scrape)?;
    let (stop, stopped) = mpsc::channel();
    let thread = thread::spawn(move || {
        let mut answers = Vec::new();
        while stopped.recv_timeout(SCRAPE_EVERY) == Err(RecvTimeoutError::Timeout) {
            answers.extend(nodes.iter().map(scrape));
        }
        eprintln!("scrapes answered: {} of {}", answers.iter().flatten().count(), answers.len());
    });
    Ok((stop, thread))
}

fn scrape(node: &Node) -> Result<()> {
    let address = Address::Tcp(node.settings.http.clone().context("the node serves no HTTP")?);
    let (mut socket, mut metrics) = (node.dial(&address, PATIENCE)?, String::new());
    socket.write_all(b"GET /metrics HTTP/1.0\r\n\r\n")?;
    socket.read_to_string(&mut metrics)?;
    ensure!(metrics.contains("\ntwinvol_"), "these are no metrics: {metrics}");
    node.try_status().map(drop).context("the node gives no status")
}
