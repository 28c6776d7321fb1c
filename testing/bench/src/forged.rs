//! Full volumes without their terabytes. A real pair is taken through tiny splits until it has the copies
//! and replicas that are wanted, and is stopped. Both stores are then [forged](twinvol_store::forge) as if
//! those splits had been large. A forged block reads as zeros, though it has a slot like any other.
//!
//! Only this knows the store's format, so it works only with a twinvol that reads the same.

use std::path::{Path, PathBuf};
use std::thread;

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use fastrand::Rng;
use twinvol_host::disk::Files;
use twinvol_rig::{Node, PATIENCE, Side, join};
use twinvol_store::{BlockSet, CHUNK_BLOCKS, Forgery, Set, Tuning, VersionId};

use crate::load::{BLOCK_BYTES, Endpoint};
use crate::setup::{Depot, Subject, bytes_of};

/// Twenty minutes at a depot's peak.
pub(crate) const FULL_SPLIT_BLOCKS: u64 = 18_000_000;
/// What a busy node's log has grown by, to absorb its bursts.
pub(crate) const SPARE_LOG_BLOCKS: u64 = 1 << 20;
/// The tiny splits write from here on, clear of any partition table.
const FIRST_TINY_BLOCK: u64 = 2000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub(crate) enum Split {
    /// Neither side has written alone
    Level,
    /// Only a has, and the nodes have yet to meet
    Ahead,
    /// Both have, and the nodes have yet to meet
    Both,
    /// Both have, and each has fetched all of the other's version
    Fetched,
}

/// What a full pair has been through.
#[derive(clap::Args, Clone, Debug)]
pub(crate) struct Past {
    #[arg(long, value_enum, default_value = "level")]
    pub split: Split,
    /// About how many blocks each side that wrote has changed
    #[arg(long, default_value_t = FULL_SPLIT_BLOCKS)]
    pub changed: u64,
    /// Copies that earlier splits have left
    #[arg(long, default_value_t = 0)]
    pub copies: u64,
    /// About how many blocks each of those has changed
    #[arg(long, default_value_t = FULL_SPLIT_BLOCKS)]
    pub copy_blocks: u64,
    /// The slots are in no order, as after a conversion
    #[arg(long)]
    pub converted: bool,
}

impl Past {
    pub(crate) fn of(split: Split) -> Past {
        let (changed, copy_blocks) = (FULL_SPLIT_BLOCKS, FULL_SPLIT_BLOCKS);
        Past { split, changed, copies: 0, copy_blocks, converted: false }
    }

    fn writers(&self) -> &'static [Side] {
        &Side::BOTH[..(self.split as usize).min(2)]
    }

    pub(crate) fn forgery(&self, side: Side, store: &Stopped) -> Result<Forgery> {
        let changed_by = |side: Side| drawn(self.changed, store.blocks, side.index() as u64);
        let (mut copies, mut own, mut marks) = (store.others.clone(), Vec::new(), Vec::new());
        if self.split == Split::Fetched {
            own.push((copies.pop().context("the store has no replica")?, changed_by(side.other())));
            own.push((store.volume, changed_by(side)));
        } else if self.writers().contains(&side) {
            let blocks = changed_by(side);
            marks.push((Set::Unsent, blocks.clone()));
            match copies.is_empty() {
                true => marks.push((Set::Changed(store.volume), blocks)),
                false => own.push((store.volume, blocks)),
            }
        }
        ensure!(copies.len() as u64 == self.copies, "the store has {} copies", copies.len());
        let of_copy = |(copy, seed)| (copy, drawn(self.copy_blocks, store.blocks, seed));
        own.extend(copies.into_iter().zip(2..).map(of_copy));
        marks.extend(own.iter().map(|(version, blocks)| (Set::Changed(*version), blocks.clone())));
        let (common, is_scattered) = ((0..store.blocks).into(), self.converted);
        Ok(Forgery { common, is_scattered, own, marks, ..Forgery::default() })
    }
}

/// About `count` of so many blocks, at random.
#[expect(clippy::cast_possible_truncation, reason = "rounds a gap down")]
pub(crate) fn drawn(count: u64, blocks: u32, seed: u64) -> BlockSet {
    let in_256 = (count * 256).div_ceil(blocks.into());
    if (32..256).contains(&in_256) {
        return dense(in_256, blocks, Rng::with_seed(seed));
    }
    let (mut rng, miss) = (Rng::with_seed(seed), (1.0 - count as f64 / f64::from(blocks)).max(0.0));
    let mut gap = move || ((1.0 - rng.f64()).ln() / miss.ln()) as u32;
    let all = std::iter::successors(Some(gap()), |it| it.checked_add(gap())?.checked_add(1));
    all.take_while(|&it| count > 0 && it < blocks).collect()
}

/// Each bit of the chance halves it, or halves its distance from one, for 64 blocks at a time.
fn dense(in_256: u64, blocks: u32, mut rng: Rng) -> BlockSet {
    let mut step = |word: u64, bit: u32| match in_256 >> bit & 1 {
        0 => word & rng.u64(..),
        _ => word | rng.u64(..),
    };
    let chunks = (0..blocks).step_by(CHUNK_BLOCKS as usize).map(|first| {
        let words = (0..CHUNK_BLOCKS.min(blocks - first) / 64).map(|_| (0..8).fold(0, &mut step));
        BlockSet::from_bits(first, &Vec::from_iter(words.flat_map(u64::to_le_bytes)))
    });
    chunks.fold(BlockSet::new(), |all, chunk| all.union(&chunk))
}

/// A stopped node's store.
pub(crate) struct Stopped {
    files: Files,
    pub blocks: u32,
    pub volume: VersionId,
    /// Its other whole versions, oldest first.
    pub others: Vec<VersionId>,
}

impl Stopped {
    fn open(dir: &Path) -> Result<Stopped> {
        let mut files = Files::open(&dir.join("data"), true)?;
        let found = twinvol_store::recover(&mut files).context("cannot forge this store")?;
        let (blocks, volume) = (found.volume_blocks(), found.contents.volume());
        let is_other = |it: &VersionId| *it != volume && !found.contents.is_excerpt(*it);
        let others = found.contents.versions().into_iter().filter(is_other).collect();
        Ok(Stopped { files, blocks, volume, others })
    }

    fn forge(mut self, plan: impl FnOnce(&Stopped) -> Result<Forgery>) -> Result<()> {
        let forgery = plan(&self)?;
        let mut tuning = Tuning::default();
        if forgery.is_log_warm {
            tuning.paging.min_log_blocks = SPARE_LOG_BLOCKS;
        }
        Ok(twinvol_store::forge(&mut self.files, &forgery, &tuning)?)
    }
}

const UNTWINNED_FORMAT: u64 = 7;

pub(crate) fn on_both(work: impl Fn(Side) -> Result<()> + Sync) -> Result<()> {
    let work = &work;
    thread::scope(|scope| {
        Side::BOTH.map(|side| scope.spawn(move || work(side))).into_iter().try_for_each(join)
    })
}

/// What a forged node reserves on its disk before any write: the map thrice, two checkpoints, and their twins.
pub(crate) fn metadata_bytes(size_bytes: u64) -> u64 {
    2 * (size_bytes / 256 + (size_bytes / 128).min(3 << 30))
}

/// A running pair with that past, whose link is cut. Each node is expected to store `data_bytes` more.
pub(crate) fn depot(
    subject: &Subject,
    size_bytes: u64,
    data_bytes: u64,
    past: &Past,
) -> Result<Depot> {
    let depot = subject.depot(size_bytes, metadata_bytes(size_bytes) + data_bytes)?;
    live_through(&depot, past)?;
    forge(&depot, |side, store| past.forgery(side, store))?;
    Ok(depot)
}

/// Takes a connected pair through that past, with one block for each split.
pub(crate) fn live_through(depot: &Depot, past: &Past) -> Result<()> {
    let (pair, mut blocks) = (&depot.pair, FIRST_TINY_BLOCK..);
    let mut split = |writers: &[Side]| {
        pair.separate();
        writers.iter().zip(blocks.by_ref()).try_for_each(|(&side, block)| {
            let mut client = Endpoint::volume_of(pair.node(side)).connect()?;
            anyhow::Ok(client.write(bytes_of(block), &[1; BLOCK_BYTES])?)
        })
    };
    let meet = || {
        pair.link().heal();
        depot.reach_whole_replicas(None);
    };
    for _ in 0..past.copies {
        split(&Side::BOTH)?;
        meet();
        depot.resolve(Side::A);
        pair.wait_for("connected");
    }
    split(past.writers())?;
    if past.split == Split::Fetched {
        meet();
        pair.separate();
    }
    Ok(())
}

/// Stops both nodes, forges their stores, and returns when both serve again.
pub(crate) fn forge(
    depot: &Depot,
    plan: impl Fn(Side, &Stopped) -> Result<Forgery> + Sync,
) -> Result<()> {
    let pair = &depot.pair;
    let format = |node: &Node| node.status()["store_format"].as_u64();
    // Or the conversion of a whole map would run beside the measurement.
    let is_converted = || pair.nodes().into_iter().all(|it| format(it) != Some(UNTWINNED_FORMAT));
    anyhow::ensure!(twinvol_rig::within(PATIENCE, is_converted), "the stores got no twins");
    pair.nodes().into_iter().for_each(Node::stop);
    on_both(|side| Stopped::open(&pair.node(side).settings.dir)?.forge(|it| plan(side, it)))?;
    pair.nodes().into_iter().for_each(Node::spawn);
    pair.nodes().into_iter().try_for_each(|node| {
        node.wait_until("its start", 10 * PATIENCE, |_| true);
        // A starting node looks for its peer before it answers.
        Endpoint::volume_of(node).connect()?.read(0, 4096)?;
        Ok(())
    })
}

/// For a pair that something else has made, and has taken through that past with a block or two.
#[derive(clap::Args, Clone, Debug)]
pub(crate) struct Args {
    /// The stopped nodes' directories: a's, and b's if it is to be forged too
    #[arg(required = true, num_args = 1..=2)]
    nodes: Vec<PathBuf>,
    #[command(flatten)]
    past: Past,
}

pub(crate) fn run(args: &Args) -> Result<()> {
    on_both(|side| match args.nodes.get(side.index()) {
        Some(dir) => Stopped::open(dir)?.forge(|store| args.past.forgery(side, store)),
        None => Ok(()),
    })
}
