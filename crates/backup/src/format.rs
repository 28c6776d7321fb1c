//! What is stored. **Every later release must read this**, so add fields with defaults, and change none.
//!
//! ```text
//! sent/begun/NAME.json.zst       a Plan: the depot is sending this backup
//! sent/data/NAME/SHA256.zst      its packs, their sums, its Layer, and pieces of files
//! sent/data/NAME.claims/N.json.zst   which node sends it, if that has changed or is slow; no reader needs them
//! sent/backups/NAME.json.zst     its Record: the backup is whole
//! kept/backups/NAME.N.json.zst   by `prune`: the same backup on another base; the highest N counts
//! kept/data/SHA256.zst           by `prune`: merged layers
//! kept/pruned/NAME               by `prune`: this backup is being removed
//! kept/lock                      by `prune`, while it runs
//! ```
//!
//! A depot writes only under `sent/`. Each object is zstd with a checksum, and SHA256 is of what it
//! decompresses to. A *pack* is runs of blocks in ascending order: the line `data FIRST COUNT` and those
//! blocks, or the line `zero FIRST COUNT`. Its *sums* are the same with each block's [`sum`] in its place.

use std::io::Read;
use std::ops::Range;

use anyhow::{Context, Result, ensure};
use aws_lc_rs::digest::{SHA256, digest};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use twinvol_history::WriteNumber;

use crate::store::{Damaged, MAX_OBJECT_BYTES, SENT_DATA, Store};

/// It rises only if an older release would misread a record.
pub const VERSION: u32 = 1;
pub const BLOCK: usize = 4096;
pub(crate) const SUM: usize = 16;
/// Of 16 TiB.
const MAX_BLOCKS: u64 = 1 << 32;

pub(crate) const BEGUN: &str = "sent/begun";
/// After the name of a backup's folder.
pub(crate) const CLAIMS: &str = ".claims";
pub(crate) const SENT_RECORDS: &str = "sent/backups";
pub(crate) const KEPT_RECORDS: &str = "kept/backups";
pub(crate) const KEPT_DATA: &str = "kept/data";
pub(crate) const PRUNED: &str = "kept/pruned";
pub(crate) const LOCK: &str = "kept/lock";
pub(crate) const JSON: &str = ".json.zst";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    Volume,
    /// One that was unsettled.
    Copy,
}

/// What is known of a backup before any of it is sent.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Plan {
    pub format: u32,
    /// `NUMBER-SOURCE`. The number is higher than that of any backup which its node could see.
    pub name: String,
    pub kind: Kind,
    /// The id of the snapshot or the copy.
    pub source: String,
    pub volume: String,
    /// The one that took the snapshot, or began to send the copy.
    pub node: String,
    pub created_unix_seconds: u64,
    pub size_bytes: u64,
    /// Its layer lies over this backup, or else over zeros.
    pub base: Option<String>,
    /// It has no write beyond these.
    pub tip: Vec<WriteNumber>,
    /// The history shows that it has every write of these backups.
    pub follows: Vec<String>,
    /// It lacks writes of these, which an operator has decided against.
    pub sets_aside: Vec<String>,
    /// These were begun, and can never be finished.
    pub gives_up: Vec<String>,
    /// What its reader should know.
    pub notes: Vec<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Record {
    #[serde(flatten)]
    pub plan: Plan,
    /// The key of its [`Layer`].
    pub layer: String,
    /// The wrapping total of the [`sum`]s of all the image's blocks, as the depot read them.
    pub digest: Digest,
    /// Of a copy. They are stored as zeros.
    pub unreadable_blocks: u64,
    /// What the depot's layer took at the target.
    pub sent_bytes: u64,
    pub files: Vec<File>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct File {
    pub name: String,
    /// Keys, in order.
    pub pieces: Vec<String>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Layer {
    /// In ascending order, and none overlaps another.
    pub(crate) packs: Vec<Pack>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Pack {
    pub(crate) blocks: Range<u64>,
    pub(crate) data: String,
    pub(crate) sums: String,
    /// Of both, compressed.
    pub(crate) bytes: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Digest(pub(crate) u128);

impl TryFrom<String> for Digest {
    type Error = std::num::ParseIntError;

    fn try_from(text: String) -> Result<Digest, Self::Error> {
        u128::from_str_radix(&text, 16).map(Digest)
    }
}

impl From<Digest> for String {
    fn from(digest: Digest) -> String {
        format!("{:032x}", digest.0)
    }
}

impl Digest {
    pub(crate) fn of_blocks(first: u64, data: &[u8]) -> Digest {
        (first..).zip(data.chunks(BLOCK)).map(|(at, it)| sum(at, it)).fold(Digest(0), Digest::plus)
    }

    pub(crate) fn of_sums(sums: &[u8]) -> Digest {
        let each = sums.as_chunks::<SUM>().0.iter().map(|it| Digest(u128::from_le_bytes(*it)));
        each.fold(Digest(0), Digest::plus)
    }

    pub(crate) fn plus(self, other: Digest) -> Digest {
        Digest(self.0.wrapping_add(other.0))
    }

    pub(crate) fn minus(self, other: Digest) -> Digest {
        Digest(self.0.wrapping_sub(other.0))
    }
}

pub(crate) fn is_zero(block: &[u8]) -> bool {
    block == [0; BLOCK]
}

/// 0 for zeros. Otherwise the first 16 bytes of the block's BLAKE3, keyed with its number.
pub(crate) fn sum(number: u64, block: &[u8]) -> Digest {
    if is_zero(block) {
        return Digest(0);
    }
    let mut key = [0; 32];
    key[..8].copy_from_slice(&number.to_le_bytes());
    Digest::of_sums(&blake3::keyed_hash(&key, block).as_bytes()[..SUM])
}

pub(crate) fn number_of(name: &str) -> Option<u64> {
    let (number, source) = name.split_once('-')?;
    let is_plain = source.bytes().all(|it| it.is_ascii_alphanumeric() || it == b'-');
    number.parse().ok().filter(|&it| is_plain && name.len() < 48 && it < u64::MAX / 2)
}

impl Plan {
    pub fn number(&self) -> u64 {
        number_of(&self.name).unwrap_or(0)
    }

    pub(crate) fn folder(&self) -> String {
        format!("{SENT_DATA}/{}", self.name)
    }

    /// The backups that it names, and that must outlast its sending.
    pub(crate) fn needs(&self) -> impl Iterator<Item = &String> {
        self.base.iter().chain(&self.follows).chain(&self.sets_aside)
    }
}

pub(crate) struct Run {
    pub(crate) blocks: Range<u64>,
    /// Where in the pack its blocks or sums begin. `None` for zeros.
    pub(crate) at: Option<usize>,
}

pub(crate) fn write_head(pack: &mut Vec<u8>, blocks: &Range<u64>, has_data: bool) {
    let kind = if has_data { "data" } else { "zero" };
    pack.extend(format!("{kind} {} {}\n", blocks.start, blocks.end - blocks.start).bytes());
}

/// `unit` is [`BLOCK`] or [`SUM`]. `None` unless they are in order, and lie `within` those blocks.
pub(crate) fn runs(pack: &[u8], unit: usize, within: &Range<u64>) -> Option<Vec<Run>> {
    let (mut runs, mut at, mut end) = (Vec::new(), 0, within.start);
    while at < pack.len() {
        let line = pack[at..].split(|&it| it == b'\n').next()?;
        let (kind, numbers) = str::from_utf8(line).ok()?.split_once(' ')?;
        let (first, count) = numbers.split_once(' ')?;
        let (first, count): (u64, u64) = (first.parse().ok()?, count.parse().ok()?);
        (first >= end && count > 0).then_some(())?;
        end = first.checked_add(count).filter(|&it| it <= within.end.min(MAX_BLOCKS))?;
        at += line.len() + 1;
        runs.push(Run { blocks: first..end, at: (kind == "data").then_some(at) });
        match kind {
            "data" => at += usize::try_from(count).ok()? * unit,
            "zero" => {}
            _ => return None,
        }
    }
    (at == pack.len()).then_some(runs)
}

/// A pack's sums, and their total.
pub(crate) fn sums_of(pack: &[u8], runs: &[Run]) -> (Vec<u8>, Digest) {
    let (mut sums, mut total) = (Vec::new(), Digest(0));
    for Run { blocks, at } in runs {
        write_head(&mut sums, blocks, at.is_some());
        let Some(at) = *at else { continue };
        for (number, block) in blocks.clone().zip(pack[at..].chunks(BLOCK)) {
            let sum = sum(number, block);
            sums.extend(sum.0.to_le_bytes());
            total = total.plus(sum);
        }
    }
    (sums, total)
}

pub(crate) fn key_of(folder: &str, contents: &[u8]) -> String {
    format!("{folder}/{}.zst", hex::encode(digest(&SHA256, contents)))
}

pub(crate) fn compress(contents: &[u8]) -> Result<Vec<u8>> {
    let mut compressor = zstd::bulk::Compressor::new(1)?;
    compressor.include_checksum(true)?;
    Ok(compressor.compress(contents)?)
}

fn decompress(key: &str, stored: &[u8]) -> Result<Vec<u8>> {
    let mut contents = Vec::new();
    let read = zstd::Decoder::new(stored)?.take(MAX_OBJECT_BYTES).read_to_end(&mut contents);
    read.map_err(|_| Damaged::contents(key))?;
    Ok(contents)
}

impl Store {
    /// An object whose name is its hash.
    pub(crate) fn load(&self, key: &str) -> Result<Vec<u8>> {
        let contents = decompress(key, &self.get(key)?)?;
        let folder = key.rsplit_once('/').map_or("", |it| it.0);
        ensure!(key_of(folder, &contents) == key, Damaged::contents(key));
        Ok(contents)
    }

    pub(crate) fn save(&self, folder: &str, contents: &[u8]) -> Result<String> {
        let key = key_of(folder, contents);
        self.create(&key, &compress(contents)?)?;
        Ok(key)
    }

    pub(crate) fn layer(&self, record: &Record) -> Result<Layer> {
        let key = &record.layer;
        let layer: Option<Layer> = serde_json::from_slice(&self.load(key)?).ok();
        let is_in_order = |Layer { packs }: &Layer| {
            packs.iter().flat_map(|it| [it.blocks.start, it.blocks.end]).is_sorted()
                && packs.iter().all(|it| it.blocks.end <= record.plan.size_bytes / BLOCK as u64)
        };
        layer.filter(is_in_order).context(Damaged::contents(key))
    }

    /// A plan or a record.
    pub(crate) fn load_json<T: DeserializeOwned>(&self, key: &str) -> Result<T> {
        #[derive(Deserialize)]
        struct Versioned {
            format: u32,
        }
        let json = decompress(key, &self.get(key)?)?;
        let Versioned { format } =
            serde_json::from_slice(&json).map_err(|_| Damaged::contents(key))?;
        ensure!(
            format <= VERSION,
            Damaged(format!("{key} is of a later release; upgrade twinvol"))
        );
        Ok(serde_json::from_slice(&json).map_err(|_| Damaged::contents(key))?)
    }

    pub(crate) fn save_json(&self, key: &str, value: &impl Serialize) -> Result<()> {
        self.create(key, &compress(&serde_json::to_vec_pretty(value)?)?).map(drop)
    }
}
