//! Rows that the loser may only have moved to another table, as when it archives old sales.
//!
//! If the new row is held back, the old one must stay, or the sale would be in neither table.
//! If the old one stays, the new one must wait, or it would be in both. A row that gets another key moves within its table.

use crate::change::Rows;
use crate::plan::Plan;
use crate::value::{self, Row};

/// Where a table has the contents of one table's rows: all or most of their columns but for the key.
struct Contents {
    of_table: usize,
    of_columns: Vec<usize>,
    columns: Vec<usize>,
}

impl Contents {
    fn own(of_table: usize, columns: Vec<usize>) -> Contents {
        Contents { of_table, of_columns: columns.clone(), columns }
    }

    fn hash(&self, row: &Row) -> String {
        let mut hash = blake3::Hasher::new();
        hash.update(&self.of_table.to_le_bytes());
        for (of_column, &at) in self.of_columns.iter().zip(&self.columns) {
            let value = value::loosely(&row[at]);
            hash.update(&of_column.to_le_bytes()).update(&value.len().to_le_bytes()).update(&value);
        }
        hash.finalize().to_hex()[..32].to_owned()
    }
}

#[derive(Default)]
pub(crate) struct Moves {
    /// What the other tables could take of its rows.
    own: Vec<Contents>,
    others: Vec<Contents>,
    /// Only if its rows have more than a key.
    within: Vec<Contents>,
}

impl Moves {
    /// For each table.
    pub(crate) fn all(plan: &Plan<'_>) -> Vec<Moves> {
        let mut all = Vec::from_iter(plan.tables.iter().map(|_| Moves::default()));
        let tables = || plan.tables.iter().enumerate().filter(|it| !it.1.table.is_internal);
        for (of_table, source) in tables() {
            let count = source.table.columns.len();
            let is_content = |at: &usize| !source.key.contains(at) || source.key.len() == count;
            let own = Vec::from_iter((0..count).filter(is_content));
            if own.len() < count && source.key.len() > 1 && own.len() > 2 {
                // A part of such a key may be a seat or a day, and whatever changes that may also note when.
                let without = |at| Vec::from_iter(own.iter().copied().filter(|it| it != at));
                all[of_table].within =
                    own.iter().map(|at| Contents::own(of_table, without(at))).collect();
            } else if own.len() < count {
                all[of_table].within.push(Contents::own(of_table, own.clone()));
            }
            for (number, other) in tables().filter(|it| it.0 != of_table) {
                let place =
                    |&at: &usize| Some((at, other.table.column(&source.table.columns[at].name)?));
                let (of_columns, columns): (Vec<_>, Vec<_>) = own.iter().filter_map(place).unzip();
                if columns.len() < own.len() && columns.len() < own.len().div_ceil(2).max(2) {
                    continue;
                }
                if all[of_table].own.iter().all(|it| it.columns != of_columns) {
                    all[of_table].own.push(Contents::own(of_table, of_columns.clone()));
                }
                all[number].others.push(Contents { of_table, of_columns, columns });
            }
        }
        all
    }

    pub(crate) fn has_a_goal(&self) -> bool {
        !self.own.is_empty()
    }

    /// The contents that leave the table if this row is deleted or overwritten.
    pub(crate) fn departures(&self, rows: &Rows) -> impl Iterator<Item = String> {
        rows.before.iter().flat_map(|row| self.own.iter().map(|it| it.hash(row)))
    }

    /// The contents of a deleted or an inserted row, which may only have changed its key.
    pub(crate) fn within(&self, rows: &Rows) -> impl Iterator<Item = String> {
        let row = match (&rows.before, &rows.after) {
            (Some(row), None) if rows.winner.is_some() => Some(row),
            (None, Some(row)) if rows.winner != rows.after => Some(row),
            _ => None,
        };
        row.into_iter().flat_map(|row| self.within.iter().map(|it| it.hash(row)))
    }

    /// The other tables' contents that it may bring.
    pub(crate) fn arrivals(&self, rows: &Rows) -> impl Iterator<Item = String> {
        let new = rows.after.as_ref().filter(|_| rows.after != rows.winner);
        new.into_iter().flat_map(|row| self.others.iter().map(|it| it.hash(row)))
    }
}
