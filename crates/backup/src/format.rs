//! What is stored. **Every later release must read this**, so add fields with defaults, and change none.
//!
//! ```text
//! sent/begun/NAME.json.zst       a Plan: the depot is sending this backup
//! sent/data/NAME/SHA256.zst      its packs, their sums, its Layer, and pieces of files
//! sent/data/NAME.claims/N.json.zst   which node sends it, if that has changed or is slow; no reader needs them
//! sent/backups/NAME.json.zst     its Record: the backup is whole
//! sent/data/NAME.claims/whole.json.zst   its receipt: the record was there; a prune deletes it once the ledger says that
//! kept/backups/NAME.N.json.zst   by `prune`: edition N of the same backup, on another base; the highest counts
//! kept/data/NAME.N.WORD/SHA256.zst   by `prune`: a merged layer for that edition, from one try
//! kept/data/SHA256.zst           the same, by a `prune` that kept no ledger
//! kept/ledger/N.json.zst         by `prune`: its Ledger; the highest N counts
//! kept/pruned/NAME               by `prune`: this backup is removed; for readers that know no ledger
//! kept/lock                      by `prune`, while it runs
//! ```
//!
//! A depot writes only under `sent/`. Each object is zstd with a checksum, and SHA256 is of what it
//! decompresses to. A *pack* is runs of blocks in ascending order: the line `data FIRST COUNT` and those
//! blocks, or the line `zero FIRST COUNT`. Its *sums* are the same with each block's [`sum`] in its place.

use std::ops::Range;

use anyhow::Result;
use aws_lc_rs::digest::{SHA256, digest};
use serde::{Deserialize, Serialize};
use twinvol_history::WriteNumber;

use crate::store::SENT_DATA;

/// It rises only if an older release would misread a record.
pub const VERSION: u32 = 1;
pub const BLOCK: usize = 4096;
pub(crate) const SUM: usize = 16;
/// Of 16 TiB.
pub(crate) const MAX_BLOCKS: u64 = 1 << 32;

pub(crate) const BEGUN: &str = "sent/begun";
/// After the name of a backup's folder.
pub(crate) const CLAIMS: &str = ".claims";
pub(crate) const SENT_RECORDS: &str = "sent/backups";
pub(crate) const KEPT_RECORDS: &str = "kept/backups";
pub(crate) const KEPT_DATA: &str = "kept/data";
pub(crate) const LEDGER: &str = "kept/ledger";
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
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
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
    /// It has all of these writes.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub earlier_tip: Option<Vec<WriteNumber>>,
    /// Tells its pair's volume from any other. A plan without it may follow a backup that an import has replaced.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub lineage: Option<u64>,
    /// The history shows that it has every write of these backups.
    pub follows: Vec<String>,
    /// It lacks writes of these, which an operator has decided against.
    pub sets_aside: Vec<String>,
    /// These were begun, and can never be finished.
    pub gives_up: Vec<String>,
    /// What its reader should know.
    pub notes: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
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

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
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
    let (number, source) = name.split_once('-').filter(|it| !it.0.starts_with('+'))?;
    let is_plain = source.bytes().all(|it| it.is_ascii_alphanumeric() || it == b'-');
    number.parse().ok().filter(|&it| is_plain && name.len() < 48 && it < u64::MAX / 2)
}

pub(crate) fn is_name_of_copy(name: &str) -> bool {
    name.split('-').nth(1) == Some("copy")
}

pub(crate) fn has_all(tip: &[WriteNumber], writes: &[WriteNumber]) -> bool {
    let has = |write: &WriteNumber| {
        tip.iter().any(|it| it.generation == write.generation && it.count >= write.count)
    };
    writes.iter().all(has)
}

pub(crate) fn plan_key(name: &str) -> String {
    format!("{BEGUN}/{name}{JSON}")
}

/// The depot's record is edition 0.
pub(crate) fn record_key(name: &str, edition: u64) -> String {
    match edition {
        0 => format!("{SENT_RECORDS}/{name}{JSON}"),
        _ => format!("{KEPT_RECORDS}/{name}.{edition:06}{JSON}"),
    }
}

/// It lies among the claims, which every build's prune deletes with their backup.
pub(crate) fn receipt_key(name: &str) -> String {
    format!("{SENT_DATA}/{name}{CLAIMS}/whole{JSON}")
}

pub(crate) fn mark_key(name: &str) -> String {
    format!("{PRUNED}/{name}")
}

/// The backup that a plan, a record or a mark is of, and its edition. Each counts only at its exact key.
pub(crate) fn subject(key: &str) -> Option<(&str, u64)> {
    let (folder, file) = key.rsplit_once('/')?;
    let (name, edition) = match folder {
        PRUNED => (file, 0),
        BEGUN | SENT_RECORDS => (file.strip_suffix(JSON)?, 0),
        KEPT_RECORDS => {
            let (name, edition) = file.strip_suffix(JSON)?.split_once('.')?;
            (
                name,
                edition
                    .parse::<u32>()
                    .ok()
                    .map(u64::from)
                    .filter(|&it| record_key(name, it) == key)?,
            )
        }
        _ => return None,
    };
    number_of(name).map(|_| (name, edition))
}

/// The backup in whose folder under `sent/data` an object is, and whether it is a claim.
pub(crate) fn owner(key: &str) -> Option<(&str, bool)> {
    let folder = key.rsplit_once('/')?.0.strip_prefix(SENT_DATA)?.strip_prefix('/')?;
    let name = folder.strip_suffix(CLAIMS).unwrap_or(folder);
    number_of(name).map(|_| (name, name != folder))
}

impl Layer {
    pub(crate) fn keys(&self) -> impl Iterator<Item = &String> {
        self.packs.iter().flat_map(|it| [&it.data, &it.sums])
    }
}

impl Record {
    /// Its pieces, in order.
    pub(crate) fn audit_log(&self) -> &[String] {
        self.files.iter().find(|it| it.name == "audit.log").map_or(&[], |it| &it.pieces)
    }

    pub(crate) fn pieces(&self) -> impl Iterator<Item = &String> {
        self.files.iter().flat_map(|it| &it.pieces)
    }
}

impl Plan {
    /// It names only what can have come before it, so no walk through the records goes round.
    pub(crate) fn is_sound(&self, name: &str) -> bool {
        let (own, is_copy) = (self.number(), self.kind == Kind::Copy);
        let is_earlier = |it: &String| {
            it != name && number_of(it).is_some_and(|it| it < own + u64::from(is_copy))
        };
        let claims_nothing = self.follows.is_empty() && self.sets_aside.is_empty();
        self.name == name
            && self.size_bytes <= MAX_BLOCKS * BLOCK as u64
            && self.needs().all(is_earlier)
            && (!is_copy || claims_nothing)
    }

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

/// No run's line is longer.
pub(crate) const MOST_HEAD_BYTES: usize = 32;

/// The run whose line is at the start of `text`, and at `at` in its pack; and where the next line is.
pub(crate) fn run_at(text: &[u8], at: usize, unit: usize) -> Option<(Run, usize)> {
    let length = text.iter().take(MOST_HEAD_BYTES).position(|&it| it == b'\n')?;
    let (kind, numbers) = str::from_utf8(&text[..length]).ok()?.split_once(' ')?;
    let (first, count) = numbers.split_once(' ')?;
    let (first, count): (u64, u64) = (first.parse().ok()?, count.parse().ok()?);
    let end = first.checked_add(count).filter(|&it| count > 0 && it <= MAX_BLOCKS)?;
    let (blocks, at) = (first..end, at + length + 1);
    match kind {
        "data" => Some((Run { blocks, at: Some(at) }, at + usize::try_from(count).ok()? * unit)),
        "zero" => Some((Run { blocks, at: None }, at)),
        _ => None,
    }
}

/// `unit` is [`BLOCK`] or [`SUM`]. `None` unless they are in order, and lie `within` those blocks.
pub(crate) fn runs(pack: &[u8], unit: usize, within: &Range<u64>) -> Option<Vec<Run>> {
    let (mut runs, mut at, mut end) = (Vec::new(), 0, within.start);
    while at < pack.len() {
        let (run, next) = run_at(&pack[at..], at, unit)?;
        (run.blocks.start >= end && run.blocks.end <= within.end).then_some(())?;
        (at, end) = (next, run.blocks.end);
        runs.push(run);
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
