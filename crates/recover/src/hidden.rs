//! Rows that the loser lacks, but may have put where the SQL does not reach.
//!
//! Such a row stays. So a new row that may stand for it waits too, or one sale would be there twice.

use std::collections::HashSet;
use std::hash::{DefaultHasher, Hash, Hasher};

use anyhow::Result;

use crate::change::{Changes, Conflict, Rows};
use crate::plan::{Compared, Plan};
use crate::reuse::Suspects;
use crate::value::{Row, Value, loosely};

fn hash(what: impl Hash) -> u64 {
    let mut hasher = DefaultHasher::new();
    what.hash(&mut hasher);
    hasher.finish()
}

/// A log or an archive may keep a whole row in one text.
fn words(value: &Value) -> Vec<u64> {
    let text = loosely(value);
    let words = text.split(|it| it.is_ascii() && !it.is_ascii_alphanumeric());
    // JSON has a `T` between a date and its time.
    words
        .flat_map(|it| it.chunk_by(|a, b| a.is_ascii_digit() == b.is_ascii_digit()))
        .map(hash)
        .collect()
}

/// At least half of them hold, and there is one.
fn half_hold(facts: impl Iterator<Item = bool>) -> bool {
    let (held, all) = facts.fold((0, 0), |(held, all), it| (held + usize::from(it), all + 1));
    held > 0 && held * 2 >= all
}

/// What the rows that stay have in their columns, and which parents.
#[derive(Default)]
struct Staying(HashSet<u64>);

impl Staying {
    fn values(table: usize, compared: &Compared<'_>, row: &Row) -> Vec<u64> {
        let contents = row.iter().enumerate().filter(|it| !compared.key.contains(&it.0));
        let contents = contents.filter(|it| *it.1 != Value::Null);
        contents.map(|(at, it)| hash((table, at, loosely(it)))).collect()
    }

    fn parents(table: usize, compared: &Compared<'_>, row: &Row) -> Vec<u64> {
        let parents = compared.table.references.iter().filter_map(|it| {
            let columns = compared.table.positions(&it.columns)?;
            let key = columns.iter().map(|&at| (row[at] != Value::Null).then(|| loosely(&row[at])));
            Some(hash((table, &columns, key.collect::<Option<Vec<_>>>()?)))
        });
        parents.collect()
    }

    fn add(&mut self, table: usize, compared: &Compared<'_>, row: &Row) {
        self.0.extend(Staying::values(table, compared, row));
        self.0.extend(Staying::parents(table, compared, row));
    }

    fn is_like(&self, table: usize, compared: &Compared<'_>, row: &Row) -> bool {
        Staying::parents(table, compared, row).iter().any(|it| self.0.contains(it))
            || half_hold(Staying::values(table, compared, row).iter().map(|it| self.0.contains(it)))
    }
}

/// Whether the SQL would remove a row, or may put another in its place.
fn is_removal(compared: &Compared<'_>, suspects: &Suspects, rows: &Rows) -> bool {
    rows.after.is_none()
        || suspects.may_overwrite(rows)
        || (rows.before.is_some() && compared.may_be_remade)
}

pub(crate) fn has_removals(
    plan: &Plan<'_>,
    suspects: &Suspects,
    changes: &Changes,
) -> Result<bool> {
    let mut has_any = false;
    changes.for_each(|_, rows, conflict| {
        has_any |= conflict.is_none() && is_removal(&plan.tables[rows.table], suspects, rows);
        Ok(())
    })?;
    Ok(has_any)
}

/// `has_new_file` says that the loser has made a database, which may have any of its rows.
pub(crate) fn hold_back(
    plan: &Plan<'_>,
    suspects: &Suspects,
    changes: &mut Changes,
    has_new_file: bool,
) -> Result<()> {
    let mut in_gaps = HashSet::new();
    changes.for_each(|_, rows, _| {
        let obstacle = plan.tables[rows.table].obstacle_to(rows);
        if rows.before.is_none() && obstacle.is_some_and(|it| it != Conflict::Internal) {
            in_gaps.extend(rows.latest().iter().flat_map(words));
        }
        Ok(())
    })?;
    let is_in_a_gap = |row: &Row| {
        let values = row.iter().map(words).filter(|it| !it.is_empty());
        half_hold(values.map(|words| words.iter().all(|it| in_gaps.contains(it))))
    };
    let (mut held, mut staying) = (Vec::new(), Staying::default());
    changes.for_each(|number, rows, conflict| {
        let compared = &plan.tables[rows.table];
        let removed = rows
            .before
            .as_ref()
            .filter(|_| conflict.is_none() && is_removal(compared, suspects, rows));
        let Some(row) = removed else { return Ok(()) };
        if compared.may_be_remade {
            // The old rows were put aside as a whole, so the new ones do not stand for them.
            held.push(number);
        } else if has_new_file || compared.may_be_hidden || is_in_a_gap(row) {
            held.push(number);
            if rows.after.is_none() {
                staying.add(rows.table, compared, row);
            }
        }
        Ok(())
    })?;
    changes.for_each(|number, rows, conflict| {
        let is_insert = conflict.is_none() && rows.before.is_none();
        if is_insert && staying.is_like(rows.table, &plan.tables[rows.table], rows.latest()) {
            held.push(number);
        }
        Ok(())
    })?;
    held.into_iter().for_each(|it| changes.conflicts[it] = Some(Conflict::MaybeMoved));
    Ok(())
}
