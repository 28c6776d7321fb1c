//! What the prunes have seen and decided. No depot can write it, and nothing is deleted on any other ground.
//!
//! Each change is a new object with the next number, which only one writer can create. So the ledger is also
//! a fence: once a prune has written one, no earlier prune can change it, however late its requests land.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

use crate::format::{Digest, JSON, LEDGER, VERSION};
use crate::objects::{decompress, parse};
use crate::store::{Damaged, Object, Store, random_word};

/// A century of backups.
const MOST_BYTES: u64 = 256 << 20;

#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct Ledger {
    format: u32,
    /// Tells one writer's from another's.
    word: String,
    /// It has taken in what was removed before there was a ledger.
    pub(crate) is_complete: bool,
    /// The backups that were whole, and stay.
    pub(crate) seen: BTreeMap<String, Digest>,
    /// The editions that have been written. No lower one counts.
    pub(crate) editions: BTreeMap<String, u64>,
    /// Each was the last of a side, and stays whatever a later record claims.
    pub(crate) sides: BTreeSet<String>,
    /// Plans that a depot has given up and that may have been whole, and since when that is known.
    pub(crate) given_up: BTreeMap<String, u64>,
    /// No plan may name these. Nothing of them has been deleted.
    pub(crate) leaving: BTreeSet<String>,
    /// Backups and plans that never count again.
    pub(crate) removed: BTreeSet<String>,
    /// 0 if there is none.
    #[serde(skip)]
    pub(crate) number: u64,
    /// When the target got it, by its own clock.
    #[serde(skip)]
    pub(crate) unix_seconds: u64,
    /// It cannot be read, so the rest is empty.
    #[serde(skip)]
    pub(crate) damage: Option<Damaged>,
}

fn key(number: u64) -> String {
    format!("{LEDGER}/{number:06}{JSON}")
}

/// By their numbers.
fn list(store: &Store) -> Result<BTreeMap<u64, Object>> {
    let numbered = |it: Object| {
        let number: u32 = it.key.rsplit_once('/')?.1.strip_suffix(JSON)?.parse().ok()?;
        (key(number.into()) == it.key).then_some((number.into(), it))
    };
    Ok(store.list(LEDGER)?.into_iter().filter_map(numbered).collect())
}

impl Ledger {
    /// Reads it only if it has changed.
    pub(crate) fn reload(known: &Arc<Ledger>, store: &Store) -> Result<Arc<Ledger>> {
        let mut failed = None;
        loop {
            let Some((number, Object { key, unix_seconds, .. })) = list(store)?.pop_last() else {
                return Ok(Arc::default());
            };
            if (number, unix_seconds) == (known.number, known.unix_seconds)
                && known.damage.is_none()
            {
                return Ok(known.clone());
            }
            let load =
                || Ok(parse(&key, &decompress(&key, &store.get(&key, MOST_BYTES)?, MOST_BYTES)?)?);
            let found = match Damaged::catch(load())? {
                // A later one may have replaced it.
                Err(_) if failed.replace(number) != Some(number) => continue,
                Err(damage) => Ledger { damage: Some(damage), ..Ledger::default() },
                Ok(ledger) => ledger,
            };
            return Ok(Ledger { number, unix_seconds, ..found }.into());
        }
    }

    pub(crate) fn check_readable(&self) -> Result<()> {
        let advise = |it| {
            anyhow::bail!(
                "{it}; put it back, or delete {LEDGER} to begin a new one, which cannot tell what has gone missing"
            )
        };
        self.damage.as_ref().map_or(Ok(()), advise)
    }

    /// As the next one. False if another prune has written one since.
    pub(crate) fn commit(&mut self, store: &Store) -> Result<bool> {
        (self.format, self.word, self.number) = (VERSION, random_word(), self.number + 1);
        if !store.save_json(&key(self.number), self)? {
            return Ok(false);
        }
        // That number is free again if a later prune has come and gone.
        let mut all = list(store)?;
        let Some((_, own)) = all.pop_last().filter(|it| it.0 == self.number) else {
            return Ok(false);
        };
        self.unix_seconds = own.unix_seconds;
        all.values().try_for_each(|it| store.delete(&it.key)).map(|()| true)
    }

    /// Whatever was written before this, a later prune sees.
    pub(crate) fn check_latest(&self, store: &Store) -> Result<()> {
        ensure!(list(store)?.pop_last().is_some_and(|it| it.0 == self.number), Replaced);
        Ok(())
    }
}

#[derive(Debug, thiserror::Error)]
#[error("another prune has begun there, so this one has stopped")]
pub(crate) struct Replaced;
