//! The marks that the SQL leaves in the database, so that no change is put back twice.
//!
//! The rows cannot show that: the application may have changed them since, or sent and deleted them.
//! A mark is named after its divergence, and has a line for each change. So the loser may have gone on since.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use anyhow::{Context, Result};

use crate::case::Origin;
use crate::change::{Conflict, Rows};
use crate::engine::Engine;
use crate::plan::Compared;
use crate::value::{self, Value};

fn hash(parts: &[&[u8]]) -> u64 {
    let mut hash = blake3::Hasher::new();
    parts.iter().for_each(|it| _ = hash.update(&(it.len() as u64).to_le_bytes()).update(it));
    u64::from_le_bytes(hash.finalize().as_bytes().as_chunks().0[0])
}

/// Hashes of which row it is, and of what the loser made of it.
fn hashes(Compared { table, key, .. }: &Compared<'_>, rows: &Rows) -> [u64; 2] {
    let encoded = |values: &mut dyn Iterator<Item = &Value>| {
        let mut line = Vec::new();
        value::encode(&mut line, values);
        line
    };
    let database = table.database.as_deref().unwrap_or_default();
    let [database, schema, name] =
        [database, &table.name.schema, &table.name.table].map(str::as_bytes);
    let key = encoded(&mut key.iter().map(|&at| &rows.latest()[at]));
    [hash(&[database, schema, name, &key]), hash(&[&encoded(&mut rows.after.iter().flatten())])]
}

/// A change, as its mark has it.
pub(crate) fn line(table: &Compared<'_>, rows: &Rows) -> String {
    let [row, state] = hashes(table, rows);
    format!("{row:016x}{state:016x}")
}

/// What the winner has of this divergence.
pub(crate) struct Marks {
    prefix: String,
    /// For each database.
    names: BTreeMap<Option<String>, BTreeSet<String>>,
    /// The states of the rows that no change has claimed yet.
    rows: HashMap<u64, u64>,
}

impl Marks {
    pub(crate) fn read(winner: Option<&dyn Engine>, origin: &Origin) -> Result<Marks> {
        let base = origin.base.as_deref().unwrap_or_default();
        let prefix = format!("case_{:016x}_", hash(&[base, &origin.loser].map(str::as_bytes)));
        let (mut names, mut rows) = (BTreeMap::<_, BTreeSet<_>>::new(), HashMap::new());
        let mut add = |database: Option<&str>, name: &str, line: &str| {
            names.entry(database.map(String::from)).or_default().insert(name.to_owned());
            let line =
                u128::from_str_radix(line, 16).context("the mark of an earlier SQL is damaged")?;
            rows.insert(u64::try_from(line >> 64)?, u64::try_from(line & u128::from(u64::MAX))?);
            Ok(())
        };
        winner.map_or(Ok(()), |it| it.read_marks(&prefix, &mut add))?;
        Ok(Marks { prefix, names, rows })
    }

    /// Two folders that were made from the same marks get the same name, so only one of them applies.
    pub(crate) fn next_name(&self, database: Option<&str>) -> String {
        let taken = self.names.get(&database.map(String::from));
        let mut names = (1..).map(|number| format!("{}{number}", self.prefix));
        names
            .find(|name| taken.is_none_or(|it| !it.contains(name)))
            .expect("the numbers do not end")
    }

    /// Why this change needs no SQL, or can have none.
    pub(crate) fn claim(&mut self, table: &Compared<'_>, rows: &Rows) -> Option<Conflict> {
        if self.rows.is_empty() {
            return None;
        }
        let [row, state] = hashes(table, rows);
        let is_same = self.rows.remove(&row)? == state;
        Some(if is_same { Conflict::Applied } else { Conflict::ChangedSinceApplied })
    }

    pub(crate) fn gap(&self) -> Option<String> {
        (!self.rows.is_empty()).then(|| {
            format!(
                "An earlier SQL put back {} change(s) that this version of the loser does not have, as \
                 when it has voided a sale since. Only the earlier folder lists them.",
                self.rows.len()
            )
        })
    }
}
