//! A full volume that has been under even writes for years: a [forged] one, caught with its log full
//! and its sweep at block 0.
//!
//! Whatever the sweep will read or overwrite is really on the disk, since holes would measure something
//! else. A whole lap of 4 TiB takes 75 GB, so a short run gets only its first part.

use anyhow::Result;
use twinvol_store::{BlockSet, Forgery};

use crate::forged::{self, Past, SPARE_LOG_BLOCKS, Split, Stopped};
use crate::load::{BLOCK_BYTES, DATABASE_BLOCKS, now, scatter};
use crate::setup::{Depot, Subject, bytes_of};

/// A lap of the sweep, by the volume's blocks: the log that it takes, and the writes in that.
const BLOCKS_PER_LOG_BLOCK: u64 = 146;
const BLOCKS_PER_WRITE: u64 = 205;
/// The log takes a fifth of the free space at most, and the laps are then shorter. Seven eighths of it are a
/// lap, and the homes of that lap's writes are not free.
const FREE_BYTES_PER_LOG_BLOCK: u64 =
    BLOCK_BYTES as u64 * 5 * 8 / 7 + BLOCK_BYTES as u64 * BLOCKS_PER_LOG_BLOCK / BLOCKS_PER_WRITE;

/// Only the records of a steady state: half a lap's writes.
pub(crate) fn full_log(blocks: u32) -> Forgery {
    let log_blocks = u32::try_from(u64::from(blocks) / BLOCKS_PER_LOG_BLOCK).expect("it is less");
    let recent = forged::drawn(u64::from(blocks) / BLOCKS_PER_WRITE / 2, blocks, u64::MAX);
    Forgery { recent, log_blocks, ..Forgery::default() }
}

/// A connected pair, unless `--fresh` asks for an empty one.
pub(crate) fn level(subject: &Subject, size_bytes: u64, data_bytes: u64) -> Result<Depot> {
    if subject.volume.fresh {
        return subject.depot(size_bytes, data_bytes);
    }
    let mut subject = subject.with_a_disk_each();
    // The sweep gets no further than that.
    let swept = 2.0 * (data_bytes * BLOCKS_PER_WRITE) as f64 / size_bytes as f64;
    subject.volume.lap_share = subject.volume.lap_share.min(swept);
    let depot = depot(&subject, size_bytes, data_bytes, &Past::of(Split::Level))?;
    depot.pair.link().heal();
    depot.reach("connected", None);
    Ok(depot)
}

/// Like [`forged::depot`]. A node in memory has holes for all of it, which cost the same there.
#[expect(clippy::cast_possible_truncation, reason = "a share of a count of blocks")]
pub(crate) fn depot(
    subject: &Subject,
    size_bytes: u64,
    data_bytes: u64,
    past: &Past,
) -> Result<Depot> {
    let fixed_bytes = forged::metadata_bytes(size_bytes)
        + bytes_of(DATABASE_BLOCKS + SPARE_LOG_BLOCKS)
        + data_bytes;
    let mut depot = subject.depot(size_bytes, fixed_bytes)?;
    let blocks = size_bytes / BLOCK_BYTES as u64;
    let [own_room, peers_room] = depot.free_bytes()?.map(|it| it.saturating_sub(fixed_bytes));
    let whole_log = blocks / BLOCKS_PER_LOG_BLOCK;
    let log_blocks = whole_log.min((own_room + data_bytes) / FREE_BYTES_PER_LOG_BLOCK).max(1);
    let places = log_blocks * BLOCKS_PER_LOG_BLOCK / BLOCKS_PER_WRITE;
    // Each write in the log has a spare slot reserved for it.
    let lap_bytes = bytes_of(log_blocks + 2 * places);
    let wanted = subject.volume.lap_share * whole_log as f64 / log_blocks as f64;
    let share = (own_room.min(peers_room) as f64 / lap_bytes as f64).min(wanted).min(1.0);
    let [reach, log_blocks] = [blocks, log_blocks].map(|it| (it as f64 * share) as u32);

    let all = (0..places).map(|place| scatter(place, blocks) as u32);
    let mut written = Vec::from_iter(all.filter(|&it| it < reach));
    written.sort_unstable();
    let mut rng = fastrand::Rng::with_seed(0);
    let unswept = written.iter().copied().filter(|&it| rng.u64(..blocks) >= it.into());
    let (recent, filled) = (BlockSet::from_iter(unswept), DATABASE_BLOCKS as u32);
    let warm = BlockSet::from_iter(written).without(&(0..filled).into());

    forged::live_through(&depot, past)?;
    forged::forge(&depot, |side, store: &Stopped| {
        let forgery = Forgery { recent: recent.clone(), log_blocks, ..past.forgery(side, store)? };
        Ok(match subject.in_memory.contains(&side) {
            true => forgery,
            false => {
                Forgery { warm: warm.clone(), warm_homes: filled, is_log_warm: true, ..forgery }
            }
        })
    })?;
    let (time, gib) = (now().as_secs(), bytes_of(log_blocks.into()) >> 30);
    eprintln!("{time:4} s: the pair is lived in, for {share:.2} of a lap of {gib} GiB");
    std::thread::sleep(std::time::Duration::from_secs(subject.volume.rest));
    depot.warm_places = Some(places);
    Ok(depot)
}
