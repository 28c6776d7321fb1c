//! Measures one store by itself, on a real disk. See journal/paged-store.md.
//!
//! ```text
//! cargo run --release -p twinvol-host --example paged -- DIRECTORY STEP...
//! ```
//!
//! | First step | |
//! |---|---|
//! | `create:GIB` | An empty volume |
//! | `forge:GIB:SCATTERED:RECENT[:DIFFERING...]` | A full one without its data. Counts are in thousands of blocks. Nothing may follow |
//! | `forge-sparse:...` | The same with holes for the slots and the log, which is good only for sizes |
//! | `open`, `open-forged` | Recovers it. A run never shuts down, so that always follows a crash |
//!
//! | Later steps | |
//! |---|---|
//! | `rate:PER_SECOND:SECONDS`, `skewed:PER_SECOND:SECONDS`, `depth:WRITES:SECONDS` | Writes of 4 KiB at random |
//! | `fill`, `trim`, `idle:SECONDS` | |
//! | `room:GIB` | Says that the disk has so much left, which limits the log |
//! | `scan`, `cold:READS` | Reads all in pieces of 1 MiB, or single blocks at random |
//!
//! A forged store's slots wrap round in 4 GiB, so its data is never checked.

use std::collections::VecDeque;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use mio::{Poll, Token, Waker};
use twinvol_host::disk::{DiskEngine, Engine, Files, engine};
use twinvol_host::system::memory::Allocator;
use twinvol_store::disk::{Disk, DiskError, File, Op, Outcome};
use twinvol_store::{BLOCK_BYTES, Forgery, Mark, NoteKey, Record, Room, Store, Tuning, zeros};

/// As in the daemon.
#[global_allocator]
static ALLOCATOR: Allocator = Allocator;

const WRAPS: [(File, u64); 2] = [(File::Blocks, 4 << 30), (File::MoreBlocks, 1 << 20)];

/// The first MiB stays where it is, for the superblocks' sake.
fn wrap(mut op: Op) -> Op {
    let (Op::Read { file, offset, .. }
    | Op::Write { file, offset, .. }
    | Op::WriteDurably { file, offset, .. }
    | Op::Reserve { file, offset, .. }
    | Op::Refill { file, offset, .. }
    | Op::Punch { file, offset, .. }) = &mut op
    else {
        return op;
    };
    let Some(&(file, length)) = WRAPS.iter().find(|it| it.0 == *file) else { return op };
    *offset = offset.checked_sub(1 << 20).map_or(*offset, |beyond| (1 << 20) + beyond % length);
    match op {
        Op::Reserve { .. } | Op::Refill { .. } | Op::Punch { .. } => {
            Op::Refill { file, offset: 0, bytes: 4096 }
        }
        op => op,
    }
}

struct Forged<'a>(&'a mut Files);

impl Disk for Forged<'_> {
    fn length(&mut self, file: File) -> Result<u64, DiskError> {
        if WRAPS.iter().any(|it| it.0 == file) { Ok(1 << 44) } else { self.0.length(file) }
    }

    /// A start samples the data. That takes its true time, and is then told that nothing could be read.
    fn run(&mut self, op: Op) -> Outcome {
        // The map's spare cells would double what the largest forgery takes.
        if matches!(op, Op::Reserve { bytes, .. } if bytes > 32 << 30) {
            return Ok(Bytes::new());
        }
        let is_sample = match op {
            Op::Read { file: File::Blocks, offset: ..8192, .. }
            | Op::Read { file: File::Map, .. } => false,
            _ => matches!(op, Op::Read { bytes: BLOCK_BYTES, .. }),
        };
        self.0
            .run(wrap(op))
            .and_then(|it| if is_sample { Err(DiskError::Io("forged".into())) } else { Ok(it) })
    }
}

struct Run {
    store: Store,
    blocks: u32,
    is_forged: bool,
    engine: Engine,
    began: Instant,
    longest_poll: Duration,
}

impl Run {
    fn turn(&mut self, until: Duration) {
        let now = self.began.elapsed();
        for (id, op) in self.store.poll(now) {
            self.engine.queue(id, if self.is_forged { wrap(op) } else { op });
        }
        self.longest_poll = self.longest_poll.max(self.began.elapsed() - now);
        self.engine.submit();
        let wait = self.store.deadline().map_or(until, |it| it.min(until)).saturating_sub(now);
        if wait > Duration::from_millis(2) {
            self.engine.wait(wait);
        }
        self.engine.reap(|id, outcome| self.store.complete(self.began.elapsed(), id, outcome));
    }

    /// `due` says when the write with that number is due, given how many are outstanding.
    fn write(
        &mut self,
        mut next: impl FnMut(u32) -> Option<u32>,
        due: impl Fn(u32, usize) -> Option<Duration>,
    ) {
        let (start, before, data) =
            (self.began.elapsed(), self.store.totals(), Bytes::from(vec![7; BLOCK_BYTES]));
        let (mut waiting, mut micros, mut count, first) =
            (VecDeque::new(), Vec::new(), 0, self.store.closed());
        let mut block = next(0);
        while block.is_some() || !waiting.is_empty() {
            let now = self.began.elapsed();
            while let Some((number, due)) =
                block.zip(due(count, waiting.len()).filter(|&it| it <= self.began.elapsed()))
                && self.store.room(1) == Room::Yes
            {
                self.store.write(
                    self.store.contents().volume(),
                    number,
                    data.clone(),
                    Mark::Common,
                );
                waiting.push_back((self.store.ticket(), due));
                count += 1;
                block = next(count);
            }
            self.turn(now);
            while let Some((_, due)) = waiting.pop_front_if(|it| it.0 <= self.store.durable()) {
                micros.push(u32::try_from((self.began.elapsed() - due).as_micros()).unwrap());
            }
        }
        let (writes, bytes) =
            (f64::from(count), self.store.totals().written_bytes - before.written_bytes);
        print!(
            "{:.0}/s, {:.1} a commit, {:.2} bytes a byte, ",
            writes / (self.began.elapsed() - start).as_secs_f64(),
            writes / (self.store.closed().number() - first.number()) as f64,
            bytes as f64 / writes / BLOCK_BYTES as f64
        );
        print_times(micros);
    }

    fn read(&mut self, depth: usize, mut runs: impl Iterator<Item = std::ops::Range<u32>>) {
        let (start, mut unloaded, mut reading) =
            (Instant::now(), Vec::new(), std::collections::BTreeMap::new());
        let (mut micros, mut blocks) = (Vec::new(), 0);
        loop {
            let more = runs.by_ref().take(depth - unloaded.len() - reading.len());
            unloaded.extend(more.map(|run| (run, Instant::now())));
            if unloaded.is_empty() && reading.is_empty() {
                break;
            }
            unloaded.retain(|(run, began)| {
                let entries = self
                    .store
                    .map()
                    .load(run.clone())
                    .map(|it| it.slots(self.store.contents().volume()));
                entries.map(|it| reading.insert(self.store.read(it), *began)).is_none()
            });
            self.turn(Duration::ZERO);
            for (id, found) in self.store.finished_reads() {
                assert!(
                    self.is_forged || found.iter().all(|it| it.data.is_some()),
                    "a block is damaged"
                );
                micros.push(
                    u32::try_from(reading.remove(&id).unwrap().elapsed().as_micros()).unwrap(),
                );
                blocks += found.len();
            }
        }
        print!(
            "{blocks} blocks, {:.0} MiB/s, ",
            blocks as f64 / 256.0 / start.elapsed().as_secs_f64()
        );
        print_times(micros);
    }

    fn step(&mut self, name: &str, numbers: &[u32]) {
        let (began, blocks, start) = (self.began, self.blocks, self.began.elapsed());
        let end = start + Duration::from_secs(numbers.last().copied().unwrap_or(0).into());
        let paced = |count, _| Some(start + Duration::from_secs(1) * count / numbers[0]);
        let deep = |depth| move |_, waiting| (waiting < depth).then(|| began.elapsed());
        match name {
            "rate" => self.write(
                |count| (count < numbers[0] * numbers[1]).then(|| fastrand::u32(..blocks)),
                paced,
            ),
            "skewed" => {
                let block = || fastrand::u32(..blocks >> fastrand::u32(..16));
                self.write(|count| (count < numbers[0] * numbers[1]).then(block), paced);
            }
            "depth" => self.write(
                |_| (began.elapsed() < end).then(|| fastrand::u32(..blocks)),
                deep(numbers[0] as usize),
            ),
            "fill" => self.write(|count| (count < blocks).then_some(count), deep(2048)),
            "trim" => {
                let version = self.store.contents().volume();
                self.store.log(Record::Zero {
                    version,
                    blocks: (0..blocks).into(),
                    mark: Mark::Common,
                });
            }
            "room" => self.store.disk_has_room_for(u64::from(numbers[0]) << 30),
            "idle" => {
                while began.elapsed() < end {
                    self.turn(end);
                }
            }
            "scan" => self.read(8, (0..blocks).step_by(256).map(|first| first..first + 256)),
            "cold" => {
                self.read(1, (0..numbers[0]).map(|_| fastrand::u32(..blocks)).map(|it| it..it + 1))
            }
            _ => panic!("there is no step {name:?}"),
        }
    }
}

fn print_times(mut micros: Vec<u32>) {
    micros.sort_unstable();
    let at = |per_mille: usize| micros[(micros.len() - 1) * per_mille / 1000];
    print!("p50 {} us, p99 {}, p99.9 {}, most {}, ", at(500), at(990), at(999), at(1000));
}

fn print_footprint(directory: &Path) {
    use std::os::unix::fs::MetadataExt;
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let peak = status
        .lines()
        .find_map(|it| it.strip_prefix("VmHWM:")?.split_whitespace().next()?.parse::<u64>().ok());
    let sizes = File::PAGED.map(|it| directory.join(it.name()).metadata().unwrap().blocks() >> 11);
    println!("peak memory {} MiB, files {sizes:?} MiB", peak.unwrap() >> 10);
}

fn forge(directory: &Path, numbers: &[u32], is_warm: bool) {
    let mut files = Files::create(directory).unwrap();
    let log = (File::Log, (u64::from(numbers[2]) * 2000 * BLOCK_BYTES as u64).min(24 << 30));
    for (file, length) in WRAPS.into_iter().chain([log]).filter(|_| is_warm) {
        for offset in (0..=length).step_by(1 << 20) {
            files.run(Op::Write { file, offset, parts: zeros(256).collect() }).unwrap();
        }
    }
    let forgery = Forgery {
        volume_blocks: numbers[0] << 18,
        is_scattered: numbers[1] > 0,
        recent: numbers[2] * 1000,
        differing: numbers[3..].iter().map(|it| it * 1000).collect(),
    };
    twinvol_store::forge(&mut Forged(&mut files), &forgery, &Tuning::default()).unwrap();
}

fn main() {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let directory = Path::new(&arguments[0]);
    let mut steps = arguments[1..].iter().map(|step| {
        let mut words = step.split(':');
        (words.next().unwrap(), Vec::from_iter(words.map(|it| it.parse::<u32>().unwrap())))
    });
    let (first, numbers) = steps.next().expect("a first step");
    if first.starts_with("forge") {
        return forge(directory, &numbers, first == "forge");
    } else if first == "create" {
        let (mut files, note) = (Files::create(directory).unwrap(), (NoteKey(0, 0), Bytes::new()));
        twinvol_store::create(&mut files, u64::from(numbers[0]) << 30, note, &Tuning::default(), 1)
            .unwrap();
    }
    let (began, mut files, is_forged) =
        (Instant::now(), Files::open(directory, true).unwrap(), first == "open-forged");
    let disk: &mut dyn Disk = if is_forged { &mut Forged(&mut files) } else { &mut files };
    let recovered = twinvol_store::recover(disk).unwrap();
    print!("recovered {} commits in {:.2?}, ", recovered.commits, began.elapsed());
    let (blocks, store) =
        (recovered.volume_blocks(), recovered.start(disk, Tuning::default()).unwrap());
    let poll = Poll::new().unwrap();
    let waker = Arc::new(Waker::new(poll.registry(), Token(0)).unwrap());
    let engine = engine(DiskEngine::IoUring, files, waker).unwrap();
    let mut run = Run { store, blocks, is_forged, engine, began, longest_poll: Duration::ZERO };
    run.step("cold", &[1]);
    print!("first read after {:.2?}, ", began.elapsed());
    print_footprint(directory);
    for (name, numbers) in steps {
        print!("{name} {numbers:?}: ");
        run.step(name, &numbers);
        print!("longest poll {:.1?}, ", std::mem::take(&mut run.longest_poll));
        print_footprint(directory);
    }
}
