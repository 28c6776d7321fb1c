//! One harness for three store layouts. See README.md.

mod disk;
mod image;
mod intent;
mod journal;
mod mapped;
mod traffic;

use std::collections::BTreeMap;
use std::path::Path;
use std::time::{Duration, Instant};
use std::{env, fs, io, process};

use disk::Page;
use roaring::RoaringBitmap;
use traffic::{History, Traffic};

const USAGE: &str =
    "usage: store-layouts LAYOUT DIR GIB (fill | write TRAFFIC | check | pretend-full | open)";
/// As from four connections with 32 requests in flight on each.
const MAX_BATCH: usize = 128;
const FLAT_OUT_WRITES: u64 = 400_000;
const FLAT_OUT_TIME: Duration = Duration::from_secs(3);
const PACED_RATE: f64 = 15_000.0;
const PACED_WRITES: usize = 60_000;
const READ_BLOCKS: usize = 256;
const SCAN_BLOCKS: u32 = 1 << 17;

/// Every write is marked as changed, as on a node that is separated from its peer.
trait Store {
    /// Returns once the blocks and their marks are durable. A later duplicate wins.
    fn commit(&mut self, blocks: &[u32], data: &[Page]) -> io::Result<()>;
    /// Finishes the work that commits have put off.
    fn settle(&mut self);
    fn read(&mut self, blocks: &[u32], data: &mut [Page]) -> io::Result<()>;
    fn marks(&self) -> RoaringBitmap;
}

fn setting(name: &str, default: u64) -> u64 {
    env::var(name).map_or(default, |value| value.parse().expect("a number"))
}

fn open(layout: &str, dir: &Path, blocks: u64) -> io::Result<Box<dyn Store>> {
    Ok(match layout {
        "mapped" => Box::new(mapped::Mapped::open(dir, blocks)?),
        "journal" => Box::new(journal::Journaled::open(dir, blocks)?),
        "intent" => Box::new(intent::Intent::open(dir, blocks, 1024)?),
        // A small volume with about as many extents as 4 TiB has, and so about as many misses.
        "intent-scaled" => Box::new(intent::Intent::open(
            dir,
            blocks,
            blocks.div_ceil(intent::MAX_EXTENTS) as u32,
        )?),
        _ => panic!("unknown layout {layout}"),
    })
}

fn main() -> io::Result<()> {
    let args: Vec<String> = env::args().skip(1).collect();
    let args: Vec<&str> = args.iter().map(String::as_str).collect();
    let [layout, dir, gib, command @ ..] = &args[..] else { panic!("{USAGE}") };
    let (dir, blocks) = (Path::new(dir), gib.parse::<u64>().expect(USAGE) << 18);
    fs::create_dir_all(dir)?;
    if command == ["pretend-full"] {
        return mapped::Mapped::open(dir, blocks)?.pretend_full(blocks as u32);
    }
    let started = Instant::now();
    let store = &mut *open(layout, dir, blocks)?;
    let (restart, history) = (started.elapsed(), History::load(dir));
    match command {
        ["fill"] => {
            let mut writer = Writer::new(store, Traffic::Sequential, 0, blocks);
            (0..blocks).step_by(MAX_BATCH).try_for_each(|_| writer.commit(MAX_BATCH))?;
            store.settle();
            history.append("sequential", blocks)?;
        }
        ["write", traffic] => {
            let first = history.writes();
            let mut writer = Writer::new(store, Traffic::named(traffic), first, blocks);
            writer.flat_out()?;
            writer.paced()?;
            print!("peak_mib={} ", memory_mib("VmHWM")?);
            history.append(traffic, writer.next - first)?;
        }
        ["check" | "open"] => {
            print!("restart_ms={} restart_mib={} ", restart.as_millis(), memory_mib("VmRSS")?);
            if command == ["check"] {
                check(store, history.replay(blocks).collect(), blocks)?;
            }
        }
        _ => panic!("{USAGE}"),
    }
    io::Write::flush(&mut io::stdout())?;
    // No orderly shutdown: background work dies where it is, and the next run has to recover.
    process::exit(0)
}

struct Writer<'a> {
    store: &'a mut dyn Store,
    traffic: Traffic,
    next: u64,
    volume_blocks: u64,
    data: Vec<Page>,
}

impl<'a> Writer<'a> {
    fn new(store: &'a mut dyn Store, traffic: Traffic, next: u64, volume_blocks: u64) -> Self {
        Writer { store, traffic, next, volume_blocks, data: vec![Page::ZERO; MAX_BATCH] }
    }

    fn commit(&mut self, count: usize) -> io::Result<()> {
        let mut blocks = Vec::with_capacity(count);
        for page in &mut self.data[..count] {
            blocks.push(self.traffic.block(self.next, self.volume_blocks));
            traffic::fill(page, self.next);
            self.next += 1;
        }
        self.store.commit(&blocks, &self.data[..count])
    }

    /// The clock runs until the work that was put off is done too.
    fn flat_out(&mut self) -> io::Result<()> {
        self.store.settle();
        let (first, started) = (self.next, Instant::now());
        while self.next - first < FLAT_OUT_WRITES && started.elapsed() < FLAT_OUT_TIME {
            self.commit(MAX_BATCH)?;
        }
        self.store.settle();
        print!("writes_s={:.0} ", (self.next - first) as f64 / started.elapsed().as_secs_f64());
        Ok(())
    }

    /// Poisson arrivals. Latency counts from when a write was due, so a backlog shows.
    fn paced(&mut self) -> io::Result<()> {
        let (mut rng, mut clock) = (fastrand::Rng::with_seed(self.next), 0.0);
        let mut arrive = |_| {
            clock -= (1.0 - rng.f64()).ln() / PACED_RATE;
            Duration::from_secs_f64(clock)
        };
        let due: Vec<Duration> = (0..PACED_WRITES).map(&mut arrive).collect();
        let (mut latencies, started) = (Vec::with_capacity(PACED_WRITES), Instant::now());
        while latencies.len() < PACED_WRITES {
            let (waiting, now) = (&due[latencies.len()..], started.elapsed());
            let count = waiting.iter().take(MAX_BATCH).take_while(|due| **due <= now).count();
            if count > 0 {
                self.commit(count)?;
                let now = started.elapsed();
                latencies.extend(waiting[..count].iter().map(|due| (now - *due).as_micros()));
            }
        }
        latencies.sort_unstable();
        let percentile = |percent| latencies[PACED_WRITES * percent / 100];
        print!("p50_us={} p99_us={} ", percentile(50), percentile(99));
        Ok(())
    }
}

/// Reads back every block that was ever written, and checks that each is marked.
fn check(store: &mut dyn Store, newest: BTreeMap<u32, u64>, volume_blocks: u64) -> io::Result<()> {
    let (written, marks) = (RoaringBitmap::from_iter(newest.keys()), store.marks());
    assert!(written.is_subset(&marks), "a written block is not marked");
    print!("marked_per_written={:.1} ", marks.len() as f64 / written.len() as f64);
    store.settle();

    let (mut data, mut expected) = (vec![Page::ZERO; READ_BLOCKS], Page::ZERO);
    let mut scan_time = Duration::ZERO;
    for blocks in written.iter().collect::<Vec<_>>().chunks(READ_BLOCKS) {
        let started = Instant::now();
        store.read(blocks, &mut data[..blocks.len()])?;
        if blocks[0] < SCAN_BLOCKS {
            scan_time += started.elapsed();
        }
        for (block, page) in blocks.iter().zip(&data) {
            traffic::fill(&mut expected, newest[block]);
            assert!(*page == expected, "block {block} is not its last acknowledged write");
        }
    }
    // Only on a full volume were those reads sequential.
    if written.len() == volume_blocks {
        print!("read_mib_s={:.0} ", f64::from(SCAN_BLOCKS / 256) / scan_time.as_secs_f64());
    }
    Ok(())
}

fn memory_mib(field: &str) -> io::Result<u64> {
    let status = fs::read_to_string("/proc/self/status")?;
    let line = status.lines().find(|line| line.starts_with(field)).expect("a field of the status");
    Ok(line.split_whitespace().nth(1).and_then(|kib| kib.parse::<u64>().ok()).expect("KiB") / 1024)
}
