//! Reads and writes each kind of object. A thief may have written any, so each has a limit, and what is
//! kept in memory is in proportion to what is stored.

use std::io::{ErrorKind, Read};
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::{Context, Result, bail, ensure};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::format::{BLOCK, KEPT_DATA, Layer, Record, VERSION, compress, key_of, owner};
use crate::in_parallel;
use crate::store::{Damaged, SENT_DATA, Store};

/// A file that only grows sends only its last piece again.
pub(crate) const PIECE_BYTES: usize = 128 << 10;
pub(crate) const MOST_PACK_BYTES: u64 = 16 << 20;
/// Of a full 16 TiB, with room to spare.
const MOST_LAYER_BYTES: u64 = 1 << 30;
/// Layers that are stored in more are read one at a time.
const LARGE_LAYER_BYTES: u64 = 1 << 20;
/// All layers together may have this, and so much for each object at the target.
const SPARE_LAYER_BYTES: u64 = if cfg!(test) { 64 << 10 } else { 256 << 20 };
const LAYER_BYTES_PER_OBJECT: u64 = 512;
/// It names an audit log of 5 GiB.
const MOST_RECORD_BYTES: u64 = 4 << 20;
const MOST_RECORD_VALUES: u64 = 1 << 16;
/// What a value takes in memory, beyond its text.
const VALUE_BYTES: u64 = 48;
/// zstd's levels up to 19 need no more.
const MOST_WINDOW_LOG: u32 = 23;

/// Layers and records are mostly hashes, which do not compress.
fn in_proportion(stored: &[u8]) -> u64 {
    (8 << 10) + 10 * stored.len() as u64
}

/// zstd adds a little to what does not compress.
fn when_stored(bytes: u64) -> u64 {
    bytes + bytes / 64 + 1024
}

pub(crate) fn decompress(key: &str, stored: &[u8], most_bytes: u64) -> Result<Vec<u8>> {
    let (mut decoder, mut contents) = (zstd::Decoder::new(stored)?, Vec::new());
    decoder.window_log_max(MOST_WINDOW_LOG)?;
    match decoder.take(most_bytes + 1).read_to_end(&mut contents) {
        Ok(length) if length as u64 > most_bytes => bail!(Damaged::too_large(key)),
        Ok(_) => Ok(contents),
        Err(error) if error.kind() == ErrorKind::OutOfMemory => {
            Err(error).with_context(|| format!("cannot read {key}"))
        }
        Err(_) => bail!(Damaged::contents(key)),
    }
}

/// Its name is its hash.
fn verified(key: &str, stored: &[u8], most_bytes: u64) -> Result<Vec<u8>> {
    let contents = decompress(key, stored, most_bytes)?;
    let folder = key.rsplit_once('/').map_or("", |it| it.0);
    ensure!(key_of(folder, &contents) == key, Damaged::contents(key));
    Ok(contents)
}

pub(crate) fn parse<T: DeserializeOwned>(key: &str, json: &[u8]) -> Result<T, Damaged> {
    #[derive(Deserialize)]
    struct Versioned {
        format: u32,
    }
    let Versioned { format } = serde_json::from_slice(json).map_err(|_| Damaged::contents(key))?;
    if format > VERSION {
        return Err(Damaged(format!("{key} is of a later release; upgrade twinvol")));
    }
    serde_json::from_slice(json).map_err(|_| Damaged::contents(key))
}

impl Store {
    /// An object that a record or a layer names, as it is stored.
    fn get_data(&self, key: &str, most_bytes: u64) -> Result<Vec<u8>> {
        let is_kept = key.strip_prefix(KEPT_DATA).is_some_and(|it| it.starts_with('/'));
        let start = || String::from_iter(key.chars().take(200));
        ensure!(
            key.len() <= 200 && (is_kept || owner(key).is_some()),
            Damaged(format!("a backup names {:?}, which is no key", start()))
        );
        self.get(key, most_bytes)
    }

    pub(crate) fn load(&self, key: &str, most_bytes: u64) -> Result<Vec<u8>> {
        verified(key, &self.get_data(key, when_stored(most_bytes))?, most_bytes)
    }

    pub(crate) fn load_piece(&self, key: &str) -> Result<Vec<u8>> {
        self.load(key, PIECE_BYTES as u64)
    }

    pub(crate) fn save(&self, folder: &str, contents: &[u8]) -> Result<String> {
        let key = key_of(folder, contents);
        self.save_compressed(&key, &compress(contents)?).map(|()| key)
    }

    /// What is there already must have the same hash, though another release may have compressed it.
    pub(crate) fn save_compressed(&self, key: &str, stored: &[u8]) -> Result<()> {
        if !self.create(key, stored)? {
            let found = self.get(key, 2 * when_stored(stored.len() as u64))?;
            if found != stored {
                verified(key, &found, MOST_PACK_BYTES.max(in_proportion(stored)))?;
            }
        }
        Ok(())
    }

    /// Of records that anybody may have written. Together they may name little more than the target has.
    pub(crate) fn layers(&self, records: &[&Record]) -> Result<Vec<Result<Layer, Damaged>>> {
        let (total, listed) = (AtomicU64::new(0), Mutex::new(None));
        let admit = |bytes| {
            let total = total.fetch_add(bytes, Ordering::Relaxed) + bytes;
            let Some(excess) = total.checked_sub(SPARE_LAYER_BYTES) else { return Ok(()) };
            let mut listed = listed.lock().expect("nothing panics with it");
            if listed.is_none() {
                *listed = Some((self.list(SENT_DATA)?.len() + self.list(KEPT_DATA)?.len()) as u64);
            }
            ensure!(
                Some(excess / LAYER_BYTES_PER_OBJECT) <= *listed,
                "the backups name far more objects than the target has; pass --drop to `twinvol backup prune` \
                 for each that the depot did not send"
            );
            Ok(())
        };
        in_parallel(records, |it| Damaged::catch(self.layer_if(it, admit)))
    }

    pub(crate) fn layer(&self, record: &Record) -> Result<Layer> {
        self.layer_if(record, |_| Ok(()))
    }

    fn layer_if(&self, record: &Record, admit: impl Fn(u64) -> Result<()>) -> Result<Layer> {
        static ONE_LARGE: Mutex<()> = Mutex::new(());
        let key = &record.layer;
        // Or any number of small records could name one large layer.
        let is_own = owner(key).is_none_or(|it| it.0 == record.plan.name);
        let mut _turn = None;
        let stored = match Damaged::catch(self.get_data(key, LARGE_LAYER_BYTES))? {
            Err(damage) if is_own && damage.0 == Damaged::too_large(key).0 => {
                _turn = Some(ONE_LARGE.lock().expect("nothing panics with it"));
                self.get(key, MOST_LAYER_BYTES / 4)?
            }
            stored => stored?,
        };
        let most_bytes = in_proportion(if is_own { &stored } else { &[] }).min(MOST_LAYER_BYTES);
        let json = verified(key, &stored, most_bytes)?;
        admit(json.len() as u64)?;
        let layer: Option<Layer> = serde_json::from_slice(&json).ok();
        let is_in_order = |Layer { packs }: &Layer| {
            packs.iter().flat_map(|it| [it.blocks.start, it.blocks.end]).is_sorted()
                && packs.iter().all(|it| it.blocks.end <= record.plan.size_bytes / BLOCK as u64)
        };
        layer.filter(is_in_order).context(Damaged::contents(key))
    }

    /// A plan, a record or a claim, and about how much memory it takes.
    pub(crate) fn load_json<T: DeserializeOwned>(&self, key: &str) -> Result<(T, u64)> {
        let stored = self.get(key, when_stored(MOST_RECORD_BYTES))?;
        // The names in a long list differ by little more than their numbers.
        let json = decompress(key, &stored, (4 * in_proportion(&stored)).min(MOST_RECORD_BYTES))?;
        let values = json.iter().filter(|it| b",[{".contains(it)).count() as u64;
        ensure!(values <= MOST_RECORD_VALUES, Damaged::too_large(key));
        Ok((parse(key, &json)?, json.len() as u64 + values * VALUE_BYTES))
    }

    /// False if something else is there.
    pub(crate) fn save_json(&self, key: &str, value: &impl Serialize) -> Result<bool> {
        self.claim(key, &compress(&serde_json::to_vec_pretty(value)?)?)
    }
}

/// Whether what is `stored` decompresses to something with that start. `None` if it is damaged.
pub(crate) fn starts_with(stored: &[u8], start: &[u8]) -> Option<bool> {
    let (mut decoder, mut found) = (zstd::Decoder::new(stored).ok()?, Vec::new());
    decoder.window_log_max(MOST_WINDOW_LOG).ok()?;
    decoder.take(start.len() as u64).read_to_end(&mut found).ok().map(|_| found == start)
}
