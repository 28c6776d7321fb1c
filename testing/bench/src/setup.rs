//! What every part needs: a fresh pair, and ways to watch it from outside.

use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use tempfile::TempDir;
use twinvol_rig::{Node, Pair, Side};
use twinvol_store::disk::File;

use crate::company::{self, Company};
use crate::load::{BLOCK_BYTES, Endpoint, Load, Record, Spec, now};
use crate::memo_disk::MemoDisk;
use crate::memory_disk::MemoryDisk;
use crate::report::{CORES, CPU, DISK_BYTES, SYNCS, Sheet};
use crate::trace::Traces;

pub(crate) const VOLUME_BYTES: u64 = 4 << 40;
pub(crate) const VOLUME_BLOCKS: u64 = VOLUME_BYTES / BLOCK_BYTES as u64;
/// A depot's peak, in writes a second.
pub(crate) const DEPOT_RATE: u32 = 15_000;
/// Followed by the id of the process that owns the directory.
const SCRATCH_PREFIX: &str = "twinvol-bench-scratch.";
/// No resync takes this long, even at full size.
pub(crate) const LONG: Duration = Duration::from_secs(1800);
/// Each `status` starts a process, and many of those would show in the latency.
const RARE_POLL: Duration = Duration::from_millis(200);

/// A fault also delays the writes that were already in flight, so its phase begins this early.
pub(crate) const FOREWARNING: Duration = Duration::from_millis(100);

pub(crate) fn mib(bytes: u64) -> f64 {
    bytes as f64 / f64::from(1 << 20)
}

pub(crate) fn bytes_of(blocks: u64) -> u64 {
    blocks * BLOCK_BYTES as u64
}

/// A directory on the disk under test, removed when dropped.
pub(crate) fn scratch(dir: &Path, needed_bytes: u64) -> Result<TempDir> {
    std::fs::create_dir_all(dir)?;
    let dir = &dir.canonicalize()?;
    remove_abandoned(dir)?;
    let space = rustix::fs::statvfs(dir)?;
    let (free, needed) = (mib(space.f_bavail * space.f_frsize), mib(needed_bytes));
    ensure!(free >= needed, "{} has {free:.0} MiB free, and this needs {needed:.0}", dir.display());
    let prefix = format!("{SCRATCH_PREFIX}{}.", std::process::id());
    Ok(TempDir::with_prefix_in(prefix, dir)?)
}

/// A run that was interrupted, or that aborted, leaves gigabytes behind.
fn remove_abandoned(dir: &Path) -> Result<()> {
    for entry in std::fs::read_dir(dir)?.flatten() {
        let name = entry.file_name().to_string_lossy().into_owned();
        let owner = name.strip_prefix(SCRATCH_PREFIX).and_then(|rest| rest.split_once('.'));
        if let Some(pid) = owner.and_then(|(pid, _)| pid.parse::<u32>().ok())
            && !Path::new(&format!("/proc/{pid}")).exists()
        {
            MemoDisk::unmount_all_in(&entry.path());
            // Another run may be removing it too.
            let _ = std::fs::remove_dir_all(entry.path());
        }
    }
    Ok(())
}

/// The space that a directory's files take.
pub(crate) fn disk_usage(dir: &Path) -> Result<u64> {
    let size = |entry: std::fs::DirEntry| match entry.metadata()? {
        found if found.is_dir() => disk_usage(&entry.path()),
        found => Ok(found.blocks() * 512),
    };
    std::fs::read_dir(dir)?.map(|entry| size(entry?)).sum()
}

#[derive(clap::Args, Clone, Debug)]
pub(crate) struct Volume {
    /// Empty volumes in place of lived-in ones. A binary with another format of store needs that
    #[arg(long, global = true)]
    pub fresh: bool,
    /// The most of a lap of the sweep that a lived-in volume is made for, if the disk has room
    #[arg(long, global = true, default_value_t = 1.0)]
    pub lap_share: f64,
    /// Seconds for which the disk rests once a volume is lived in, since that takes gigabytes of writes
    #[arg(long, global = true, default_value_t = 20)]
    pub rest: u64,
}

/// One binary under test, and where to run it.
#[derive(Clone)]
pub(crate) struct Subject {
    pub name: String,
    pub binary: PathBuf,
    /// Each side's disk.
    pub dirs: [PathBuf; 2],
    /// These have a disk in memory instead.
    pub in_memory: Vec<Side>,
    pub config: Vec<String>,
    pub traces: bool,
    pub company: company::Args,
    pub volume: Volume,
    /// For plots and logs.
    pub out: PathBuf,
}

/// A connected pair in its own namespaces. NBD is loopback TCP; the link is TCP over veth.
pub(crate) struct Depot {
    _company: Company,
    pub pair: Pair,
    /// One for each side, if they were asked for.
    pub memo_disks: Vec<MemoDisk>,
    /// See [`Self::fit`].
    pub warm_places: Option<u64>,
    /// After the pair, so that the daemons are gone before their files.
    _dirs: [TempDir; 2],
    _memory_disks: Vec<MemoryDisk>,
    traces: Option<TempDir>,
    out: PathBuf,
}

/// Keeps the latest pair's logs, which after a failure are the ones that explain it.
impl Drop for Depot {
    fn drop(&mut self) {
        for node in self.pair.nodes() {
            let file = self.out.join(format!("{}.log", node.settings.name));
            if let Err(error) = std::fs::write(&file, node.log()) {
                eprintln!("cannot write {}: {error}", file.display());
            }
        }
    }
}

impl Subject {
    pub(crate) fn with_b_in(&self, dir: &Path) -> Subject {
        Subject { dirs: [self.dirs[0].clone(), dir.to_owned()], ..self.clone() }
    }

    pub(crate) fn as_service(&self) -> Subject {
        let mut subject = self.clone();
        subject.company.as_service = true;
        subject
    }

    /// One disk cannot carry two aged nodes at a depot's rate. So b goes into memory, unless it has its own.
    pub(crate) fn with_a_disk_each(&self) -> Subject {
        let mut subject = self.clone();
        if self.dirs[0] == self.dirs[1] && self.in_memory.is_empty() {
            eprintln!("node b is on tmpfs; --dir-b gives it a real disk");
            subject.dirs[1] = MemoryDisk::place().to_owned();
        }
        subject
    }

    /// `data_bytes` is how much each node is expected to store.
    pub(crate) fn depot(&self, size_bytes: u64, data_bytes: u64) -> Result<Depot> {
        self.start_depot(size_bytes, data_bytes, |_| Ok(None))
    }

    pub(crate) fn depot_with_memo_disks(&self, size_bytes: u64, data_bytes: u64) -> Result<Depot> {
        self.start_depot(size_bytes, data_bytes, |dir| MemoDisk::mount(dir).map(Some))
    }

    fn start_depot(
        &self,
        size_bytes: u64,
        data_bytes: u64,
        mount: fn(&Path) -> Result<Option<MemoDisk>>,
    ) -> Result<Depot> {
        let is_shared = self.dirs[0] == self.dirs[1] && self.in_memory.is_empty();
        let (needed, mut memory_disks) = (data_bytes << u8::from(is_shared), Vec::new());
        let mut dir_of = |side: Side| {
            if !self.in_memory.contains(&side) {
                return scratch(&self.dirs[side.index()], needed);
            }
            memory_disks.push(MemoryDisk::mount(scratch(MemoryDisk::place(), 0)?)?);
            scratch(&memory_disks[memory_disks.len() - 1].dir, needed)
        };
        let dirs = [dir_of(Side::A)?, dir_of(Side::B)?];
        let mut builder =
            Pair::builder(&self.binary).size_bytes(size_bytes).cuttable().nbd_over_tcp();
        let mut memo_disks = Vec::new();
        for side in Side::BOTH {
            let dir = dirs[side.index()].path().join(side.name());
            memo_disks.extend(mount(&dir)?);
            builder = builder.dir(side, dir);
        }
        builder = self.config.iter().fold(builder, |builder, toml| builder.config(toml));
        let mut pair = if self.company.monitored { builder.http() } else { builder }.init();
        let traces = self.traces.then(|| scratch(MemoryDisk::place(), 0)).transpose()?;
        for node in [&mut pair.a, &mut pair.b] {
            let variable = |dir: &TempDir| (twinvol_daemon::trace::VARIABLE, dir.path().to_owned());
            node.environment.extend(traces.as_ref().map(variable));
        }
        // Debian's congestion control, whatever this machine has. BBR's timers are dear in a guest.
        pair.link().route_with("congctl cubic");
        let supervisor = ("NOTIFY_SOCKET", pair.scratch().join("notify"));
        pair.start_with(self.company.as_service.then_some(supervisor).as_slice());
        pair.wait_for("connected");
        let company = Company::start(&self.company, &pair, dirs[0].path())?;
        Ok(Depot {
            _company: company,
            pair,
            memo_disks,
            warm_places: None,
            _dirs: dirs,
            _memory_disks: memory_disks,
            traces,
            out: self.out.clone(),
        })
    }
}

impl Depot {
    /// Keeps a load to the places for which a lived-in volume has real slots.
    pub(crate) fn fit(&self, spec: Spec) -> Spec {
        self.warm_places.into_iter().fold(spec, Spec::cycling)
    }

    /// With `--trace`: where the time went in each phase of that load.
    pub(crate) fn explain(
        &self,
        writer: Side,
        phases: &[(&str, Range<Duration>)],
        record: &Record,
        sheet: &mut Sheet,
    ) -> Result<()> {
        if let Some(dir) = &self.traces {
            let names = [writer, writer.other()].map(Side::name);
            Traces::read(dir.path(), names)?.report(phases, record, sheet);
        }
        Ok(())
    }

    pub(crate) fn free_bytes(&self) -> Result<[u64; 2]> {
        let [a, b] = self.pair.nodes().map(|it| rustix::fs::statvfs(it.settings.dir.join("data")));
        let (a, b) = (a?, b?);
        Ok([&a, &b].map(|it| (it.f_bavail * it.f_frsize) >> u8::from(a.f_fsid == b.f_fsid)))
    }

    /// By how much a's files are longer than the volume. They never shrink, so that is their peak.
    pub(crate) fn percent_beyond_size(&self) -> f64 {
        let data = self.pair.a.settings.dir.join("data");
        let length = |file: File| data.join(file.name()).metadata().map_or(0, |it| it.len());
        let bytes: u64 = File::ALL.into_iter().map(length).sum();
        100.0 * bytes as f64 / self.pair.a.settings.size_bytes as f64 - 100.0
    }

    /// Waits until both nodes have written next to nothing for so long. Returns how long they did write.
    pub(crate) fn rest(&self, quiet: Duration) -> Duration {
        let written = || self.pair.nodes().map(|it| it.count("disk_written_bytes_total") >> 20);
        let began = now();
        let mut last = (written(), began);
        while now() < last.1 + quiet {
            thread::sleep(RARE_POLL);
            last = Some(written()).filter(|it| *it != last.0).map_or(last, |it| (it, now()));
            assert!(now() < began + LONG, "the nodes never came to rest");
        }
        last.1 - began
    }

    /// Waits for both nodes to say `state`, which at full size can take many minutes.
    /// Gives up at once if the load that should be running meanwhile has failed.
    pub(crate) fn reach(&self, state: &str, load: Option<&Load>) {
        for node in self.pair.nodes() {
            node.wait_until(state, LONG, |status| {
                let stuck = status["state"] == "failed"
                    || (status["state"] == "diverged" && state != "diverged");
                assert!(!stuck, "waiting for {state}, but the status is {status}");
                if status["state"] == "resyncing" {
                    // Starting a process fifty times a second would show in the latency, because
                    // the scheduler wakes the load's threads on the core where it runs.
                    let is_level = || node.log_tail(1).contains("level with the other node");
                    twinvol_rig::within(Duration::from_secs(1), is_level);
                }
                status["state"] == state || load.is_some_and(Load::has_ended)
            });
        }
    }

    /// Waits until each node of a diverged pair has all of the other's version. Up to 3511fa8 a
    /// diverged pair fetched nothing, so there this returns at once.
    pub(crate) fn reach_whole_replicas(&self, load: Option<&Load>) {
        self.reach("diverged", load);
        let is_whole = |node: &Node| {
            let status = node.status();
            // A node may leave a slow peer meanwhile. The caller counts that.
            if status["state"] == "separated" {
                return false;
            }
            assert!(status["state"] == "diverged", "waiting for a replica, but it is {status}");
            ["missing_blocks", "resync_remaining_blocks"].iter().all(|field| status[field] == 0)
        };
        let has_ended = || {
            let is_done = self.pair.nodes().into_iter().all(is_whole);
            thread::sleep(if is_done { Duration::ZERO } else { RARE_POLL });
            is_done || load.is_some_and(Load::has_ended)
        };
        assert!(twinvol_rig::within(LONG, has_ended), "the replicas never became whole");
    }

    /// Returns how many blocks the target still lacks, which is none if it was quicker than a poll.
    pub(crate) fn reach_halfway(&self, target: Side, blocks: u64) -> u64 {
        let missing = |status: &Value| status["missing_blocks"].as_u64().unwrap_or(0);
        missing(&self.pair.node(target).wait_until("half of the resync", LONG, |status| {
            status["state"] == "connected" || (1..=blocks / 2).contains(&missing(status))
        }))
    }

    /// Returns once both nodes have the decision. The loser must have no clients that matter.
    pub(crate) fn resolve(&self, winner: Side) {
        let arguments = ["--winner", winner.name(), "--keep-clients", "--yes"];
        self.pair.node(winner).run("resolve", &arguments).ok();
    }

    /// What both nodes have sent of volumes and copies, apart from their clients' writes.
    pub(crate) fn moved_bytes(&self) -> u64 {
        let sent = |status: Value| {
            let fields = ["resync_bytes_sent_total", "copy_bytes_sent_total"];
            fields.map(|field| status[field].as_u64().expect("the status has this counter"))
        };
        self.pair.nodes().into_iter().flat_map(|node| sent(node.status())).sum()
    }

    /// All that has crossed the link, both ways and with its headers, by the kernel's count.
    pub(crate) fn link_bytes(&self) -> Result<u64> {
        let pid = self.pair.a.pid().context("a is not running")?;
        let devices = std::fs::read_to_string(format!("/proc/{pid}/net/dev"))?;
        let counters = devices.lines().find_map(|line| line.trim().strip_prefix("fibre:"));
        // Eight counters for each direction, of which the first is bytes.
        let bytes = counters.context("a has no link")?.split_whitespace().step_by(8);
        Ok(bytes.map(str::parse::<u64>).sum::<Result<_, _>>()?)
    }

    pub(crate) fn peak_rss_mib(&self) -> f64 {
        mib(self.pair.nodes().map(|node| node.usage().peak_rss_bytes).into_iter().fold(0, u64::max))
    }
}

/// The newest divergence copy, as this node exports it.
pub(crate) fn copy_on(node: &Node) -> Result<Endpoint> {
    let copies = node.copies();
    let newest = copies.iter().rfind(|copy| copy["in_flight"] != true);
    let uri = newest.and_then(|copy| copy["uri"].as_str());
    let uri = uri.ok_or_else(|| anyhow::anyhow!("{} lists no copy", node.settings.name))?;
    Ok(Endpoint { uri: uri.parse()?, ..Endpoint::volume_of(node) })
}

/// The work that a pair has done so far.
#[derive(Clone, Copy, Default)]
pub(crate) struct Meter {
    pub at: Duration,
    /// The counters are those of the node that takes the writes.
    syncs: u64,
    disk_bytes: u64,
    writes: u64,
    /// Of both nodes.
    pub cpu: Duration,
}

impl Meter {
    pub(crate) fn read(pair: &Pair, writer: Side) -> Meter {
        let status = pair.node(writer).status();
        let count = |field: &str| status[field].as_u64().expect("the status has this counter");
        let running = pair.nodes().into_iter().filter(|node| node.is_running());
        Meter {
            at: now(),
            syncs: count("disk_syncs_total"),
            disk_bytes: count("disk_written_bytes_total"),
            writes: count("client_writes_total"),
            cpu: running.map(|node| node.usage().cpu).sum(),
        }
    }

    /// Syncs and bytes are those of the node that took the writes. CPU is both nodes', and is left
    /// out if one of them ended meanwhile.
    pub(crate) fn report_since(&self, before: &Meter, row: &str, sheet: &mut Sheet) {
        let writes = (self.writes - before.writes) as f64;
        if writes > 0.0 {
            sheet.put(row, SYNCS, (self.syncs - before.syncs) as f64 / writes);
            sheet.put(row, DISK_BYTES, (self.disk_bytes - before.disk_bytes) as f64 / writes);
            if let Some(cpu) = self.cpu.checked_sub(before.cpu) {
                sheet.put(row, CPU, cpu.as_secs_f64() * 1e6 / writes);
                sheet.put(row, CORES, cpu.div_duration_f64(self.at - before.at));
            }
        }
    }
}
