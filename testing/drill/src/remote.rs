//! The drill for nodes on other machines, whose faults someone else applies.
//!
//! [`load`] records; then the operator ends the faults and resolves any divergence; then [`audit`]
//! checks the record against the volume and the copies. Both reach the nodes only as their clients.

use std::io::{Read, Write};
use std::net::{TcpStream, ToSocketAddrs};
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::{Context, Result, anyhow, ensure};
use fastrand::Rng;
use serde::{Deserialize, Serialize};
use twinvol_load::Tag;
use twinvol_rig::nbd::{self, Client, Uri};
use twinvol_rig::{PATIENCE, RaiseOnDrop};

use crate::area::Area;
use crate::check::check;
use crate::load::{Load, Shape, Spread};
use crate::promise::Tally;
use crate::record::{Ending, NODES, Node, Round, What};
use crate::recorder::{Kind, Recorder};

/// A node that loses power leaves its connections open; only a timeout frees the client.
const REPLY_LIMIT: Duration = Duration::from_secs(10);

#[derive(Debug, clap::Args)]
pub struct LoadPlan {
    /// The volume on each node, as nbd://HOST:PORT. Its contents are overwritten
    #[arg(long, num_args = 2, required = true, value_names = ["A", "B"])]
    nbd: Vec<String>,
    /// Each node's --http address. Without these, "on both nodes while connected" goes unchecked
    #[arg(long, num_args = 2, value_names = ["A", "B"])]
    http: Vec<String>,
    /// Write on both nodes. Otherwise only on the first; both are read either way
    #[arg(long)]
    both_write: bool,
    #[arg(long, default_value_t = 60)]
    seconds: u64,
    /// How much of the volume is written. A larger area gives a lost write longer to be noticed
    #[arg(long, default_value_t = 256)]
    area_mib: u32,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// The file to record to
    record: PathBuf,
}

#[derive(Debug, clap::Args)]
pub struct AuditPlan {
    /// The file that `load` wrote. The complete record is saved beside it, as .round
    record: PathBuf,
    /// The NBD URI of a copy made since, on the node whose writes it holds; may be repeated
    #[arg(long)]
    copy: Vec<String>,
    /// A divergence was resolved, even if it left no copy
    #[arg(long)]
    resolved: bool,
}

#[derive(Serialize, Deserialize)]
struct Recording {
    uris: Vec<String>,
    area: Area,
    round: Round,
}

fn connect(uri: &str, limit: Duration) -> nbd::Result<Client> {
    Client::connect(&uri.parse::<Uri>()?, limit)
}

/// The pair must be connected at the start, and nobody may resolve until this is over.
pub fn load(plan: &LoadPlan) -> Result<Tally> {
    let mut rng = Rng::with_seed(plan.seed);
    let client = connect(&plan.nbd[0], PATIENCE).with_context(|| plan.nbd[0].clone())?;
    let area = Area::new(plan.area_mib, client.size_bytes(), fastrand::u64(..))?;

    let filler = Recorder::new(area, Round::default());
    let mut session = filler.open(0, || Ok(client))?;
    for order in filler.whole_area(Kind::Write) {
        ensure!(filler.burst(&mut session, &[order])[0].acknowledged(), "cannot fill the area");
    }
    let mut round = Round { title: format!("{plan:?}"), ..Round::default() };
    round.opening.image = filler
        .read_image(&mut filler.open(1, || connect(&plan.nbd[1], PATIENCE))?)
        .map_err(|request| anyhow!("cannot read the second node: {request:?}"))?;
    ensure!(!round.opening.image.contains(&Tag::GARBAGE), "the pair is not mirroring");
    drop(session);

    let recorder = &Recorder::new(area, round);
    recorder.event(What::UnknownFaults, || eprintln!("recording; apply the faults now"));
    let shape = Shape {
        spread: Spread::Hot,
        mixed: true,
        depth: 4,
        rest: Duration::from_millis(1),
        warm_up: Duration::ZERO,
    };
    let load = Load::new(shape);
    for node in NODES {
        load.write_on(node, node == 0 || plan.both_write);
        load.read_on(node, true);
    }
    let done = &AtomicBool::new(false);
    thread::scope(|scope| {
        let _stop = RaiseOnDrop(done);
        for (node, address) in plan.http.iter().enumerate() {
            scope.spawn(move || {
                let mut metrics = Metrics::default();
                while !done.load(Relaxed) {
                    recorder.sample(node, || metrics.status(address));
                    thread::sleep(Duration::from_millis(20));
                }
            });
        }
        let connect = |node: Node| connect(&plan.nbd[node], REPLY_LIMIT);
        let end = Instant::now() + Duration::from_secs(plan.seconds);
        load.during(recorder, &connect, rng.fork(), || thread::sleep(end - Instant::now()));
    });

    let recording = Recording { uris: plan.nbd.clone(), area, round: recorder.finish() };
    fs::write(&plan.record, postcard::to_stdvec(&recording)?)?;
    Ok(check(&recording.round))
}

/// The pair must be level.
pub fn audit(plan: &AuditPlan) -> Result<Tally> {
    let Recording { uris, area, round } = postcard::from_bytes(&fs::read(&plan.record)?)?;
    let recorder = Recorder::new(area, round);
    if plan.resolved || !plan.copy.is_empty() {
        recorder.event(What::Resolve { loser: None, disconnects: false }, || ());
    }
    let image = |node: Node| {
        let image =
            recorder.read_image(&mut recorder.open(node, || connect(&uris[node], PATIENCE))?);
        image.map_err(|request| anyhow!("node {node} is not level: {request:?}"))
    };
    let images = [image(0)?, image(1)?];
    let read_copy = |uri: &String| area.read_copy(&mut connect(uri, PATIENCE)?);
    let new_copies = plan.copy.iter().map(read_copy).collect::<nbd::Result<_>>()?;
    let round = Round { ending: Ending::Level { images, new_copies }, ..recorder.finish() };
    round.save(&plan.record.with_extension("round"))?;
    Ok(check(&round))
}

/// Follows one node's `/metrics`, and gives them the shape of `status --json`.
#[derive(Default)]
struct Metrics {
    /// Stands in for the history: it changes whenever the node may have separated or restarted.
    epoch: u64,
    separations: u64,
    syncs: u64,
}

impl Metrics {
    fn status(&mut self, address: &str) -> Option<serde_json::Value> {
        let Some(text) = fetch_metrics(address) else {
            self.epoch += 1;
            return None;
        };
        let lines = |name: &'static str| text.lines().filter(move |line| line.starts_with(name));
        let number = |name| lines(name).next()?.rsplit(' ').next()?.parse::<u64>().ok();
        let current = lines("twinvol_state{").find(|line| line.ends_with(" 1"))?;
        let state = current.split("state=\"").nth(1)?.split('"').next()?;
        let separations = number("twinvol_separations_total{")?;
        let syncs = number("twinvol_disk_syncs_total{")?;
        self.epoch += u64::from(separations != self.separations || syncs < self.syncs);
        (self.separations, self.syncs) = (separations, syncs);
        let generations = usize::try_from(number("twinvol_generations{")?).ok()?;
        let history = vec![serde_json::json!({ "id": self.epoch }); generations.max(1)];
        Some(serde_json::json!({ "state": state, "history": history }))
    }
}

fn fetch_metrics(address: &str) -> Option<String> {
    let limit = Duration::from_secs(1);
    let address = address.to_socket_addrs().ok()?.next()?;
    let mut stream = TcpStream::connect_timeout(&address, limit).ok()?;
    stream.set_read_timeout(Some(limit)).ok()?;
    stream.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").ok()?;
    let mut response = String::new();
    stream.read_to_string(&mut response).ok()?;
    Some(response)
}
