//! Power losses while a store that an older release wrote is converted, and then put in order.
//!
//! That moves every block twice. The peer stays stopped, so nothing can mend what goes wrong.

use std::fs;
use std::path::PathBuf;
use std::thread;
use std::time::Duration;

use anyhow::{Result, ensure};
use fastrand::Rng;
use twinvol_rig::nbd::{Client, Request};
use twinvol_rig::{Node, PATIENCE, Pair, Side};

use crate::disk::{Disk, FileSystem, Health, Unflushed};

const BLOCK: u32 = 4096;
/// A volume in fewer than 65,536 pieces is left as it is.
const BLOCKS: u32 = 80 << 10;
const SNAPSHOT: &str = "converted";

#[derive(clap::Args)]
pub struct Plan {
    /// The binary to test
    #[arg(long)]
    twinvol: PathBuf,
    /// The release that writes the store
    #[arg(long)]
    old: PathBuf,
    #[arg(long, value_enum, default_value = "ext4")]
    file_system: FileSystem,
    /// Fewer if the volume is in order sooner
    #[arg(long, default_value_t = 100)]
    power_losses: u32,
    /// Fills the disk after the conversion, but for so many MiB
    #[arg(long)]
    free_mib: Option<u64>,
    #[arg(long, default_value_t = fastrand::u64(..))]
    seed: u64,
}

/// The version of each block. 0 stands for zeros.
#[derive(Clone)]
struct Account {
    versions: Vec<u32>,
    latest: u32,
    /// A block, and the version that it may or may not have got.
    unanswered: Option<(u32, u32)>,
}

fn content(block: u32, version: u32) -> Vec<u8> {
    let label = [if version == 0 { 0 } else { block }, version];
    label.map(u32::to_le_bytes).concat().repeat(BLOCK as usize / 8)
}

fn offset(block: u32) -> u64 {
    u64::from(block) * u64::from(BLOCK)
}

impl Account {
    fn scattered(node: &Node, rng: &mut Rng) -> Result<Account> {
        let (mut client, mut blocks) = (node.client(), Vec::from_iter(0..BLOCKS));
        let (sender, receiver) = client.halves();
        rng.shuffle(&mut blocks);
        for lot in blocks.chunks(64) {
            for &block in lot {
                let (offset, data) = (offset(block), &content(block, 1));
                sender.queue(block.into(), Request::Write { offset, data, fua: false })?;
            }
            sender.push()?;
            lot.iter().try_for_each(|_| receiver.receive().map(drop))?;
        }
        Ok(Account { versions: vec![1; blocks.len()], latest: 1, unanswered: None })
    }

    /// Each block is read first, so that no write hides a loss. It ends with the connection.
    fn sell(&mut self, mut client: Client, mut rng: Rng) -> Result<()> {
        loop {
            let block = self.unanswered.map_or(rng.u32(..BLOCKS), |it| it.0);
            let outcome = client.read(offset(block), BLOCK);
            let outcome = match outcome {
                Ok(found) => {
                    self.check(block, &found)?;
                    self.latest += 1;
                    let version = if rng.u8(..16) == 0 { 0 } else { self.latest };
                    self.unanswered = Some((block, version));
                    client.write(offset(block), &content(block, version)).map(|()| version)
                }
                Err(error) => Err(error),
            };
            match outcome {
                Ok(version) => (self.versions[block as usize], self.unanswered) = (version, None),
                Err(error) if error.errno().is_none() => return Ok(()),
                Err(error) => return Err(error.into()),
            }
            thread::sleep(Duration::from_millis(rng.u64(..40)));
        }
    }

    fn check(&mut self, block: u32, found: &[u8]) -> Result<()> {
        let version = &mut self.versions[block as usize];
        if let Some((_, new)) = self.unanswered.take_if(|it| it.0 == block)
            && found == content(block, new)
        {
            *version = new;
        }
        ensure!(found == content(block, *version), "block {block} lacks version {version}");
        Ok(())
    }

    fn check_all(&mut self, mut client: Client) -> Result<()> {
        (0..BLOCKS).step_by(256).try_for_each(|first| {
            let found = client.read(offset(first), 256 * BLOCK)?;
            (first..).zip(found.chunks(BLOCK as usize)).try_for_each(|it| self.check(it.0, it.1))
        })
    }
}

/// The percentage of the blocks that lie right after the one before them.
fn percent_in_order(node: &Node) -> Result<usize> {
    let file = fs::read(node.settings.dir.join("data/blocks"))?;
    let labels = file.chunks(BLOCK as usize).filter_map(<[u8]>::first_chunk);
    let labels = Vec::from_iter(labels.map(|it| u64::from(u32::from_le_bytes(*it))));
    let mut followers = Vec::from_iter(labels.windows(2).filter(|it| it[0] + 1 == it[1]));
    followers.sort_unstable();
    followers.dedup();
    Ok(100 * followers.len() / BLOCKS as usize)
}

/// The disk hangs.
fn cut_power(node: &Node, disk: &Disk, rng: &mut Rng) -> Result<()> {
    node.begin_kill();
    disk.lose_power(Unflushed::any(rng), rng);
    node.kill();
    disk.power_on()
}

pub fn run(plan: &Plan) -> Result<()> {
    println!("seed {}", plan.seed);
    let (scratch, rng) = (tempfile::tempdir()?, &mut Rng::with_seed(plan.seed));
    let place = scratch.path().join("disk");
    let disk = Disk::with(plan.file_system, &place, place.with_extension("img"))?;
    let builder = Pair::builder(&plan.old).size_bytes(offset(BLOCKS)).dir(Side::A, place.join("a"));
    let mut pair = builder.config("peer_search = '10ms'\nmachine_budget = 'off'").start();
    pair.b.stop();
    let mut account = Account::scattered(&pair.a, rng)?;
    pair.a.stop();
    pair.a.settings.binary.clone_from(&plan.twinvol);
    let (node, data) = (&pair.a, pair.a.settings.dir.join("data"));
    let (before, mut snapshot) = (percent_in_order(node)?, account.clone());
    for _ in 0..4 {
        disk.set_health(Health::HangsAfterFlushes(rng.u32(..24)));
        node.spawn();
        disk.wait_until_hung(PATIENCE);
        cut_power(node, &disk, rng)?;
    }
    node.start();
    node.run("snapshot", &[SNAPSHOT]).ok();
    plan.free_mib.map(|it| disk.fill_leaving(it << 20)).transpose()?;

    let mut losses = 0;
    while losses < plan.power_losses && percent_in_order(node)? < 90 {
        let (client, dice) = (node.client(), rng.fork());
        let was_hit = thread::scope(|scope| {
            let seller = scope.spawn(|| account.sell(client, dice));
            // A window that is cut short begins again, so now and then it needs time for a whole one.
            let most_millis = [100, 400, 400, 2000][rng.usize(..4)];
            thread::sleep(Duration::from_millis(rng.u64(..most_millis)));
            let most_flushes = [2, 6, 20][rng.usize(..3)];
            let aimed = disk.hang_after_sweep(&data, rng.bool(), rng.u32(..most_flushes));
            let was_hit = disk.wait_until_hung(PATIENCE / 3);
            cut_power(node, &disk, rng)?;
            seller.join().expect("the seller does not panic").and(aimed).map(|()| was_hit)
        })?;
        node.start();
        ensure!(was_hit || percent_in_order(node)? >= 90, "the ordering has stopped half way");
        losses += u32::from(was_hit);
    }
    let reached = percent_in_order(node)?;
    let is_done = || percent_in_order(node).is_ok_and(|it| it >= 90);
    ensure!(twinvol_rig::within(10 * PATIENCE, is_done), "the volume is never in order");
    account.check_all(node.reader())?;
    node.run("accept", &["--backups", "--yes"]).ok();
    let uri = node.uri().address.export(&format!("{}@{SNAPSHOT}", node.settings.volume));
    snapshot.check_all(node.connect(&uri, PATIENCE)?)?;
    println!(
        "{losses} power losses in the sweep, from {before}% to {reached}% in order, beside {} writes: \
         every block of the volume and of its snapshot is right",
        account.latest - 1
    );
    Ok(())
}
