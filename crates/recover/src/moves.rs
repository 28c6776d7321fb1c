//! Rows that the loser may only have moved to another table, as when it archives old sales.
//!
//! If the new row is held back, the old one must stay, or the sale would be in neither table.
//! If the old one stays, the new one must wait, or it would be in both. A row that gets another key moves within its table.

use crate::change::Rows;
use crate::plan::Plan;
use crate::value::{self, Row};

/// Where a table has the contents of one table's rows: all their columns but for the key.
struct Contents {
    of_table: usize,
    columns: Vec<usize>,
}

impl Contents {
    fn hash(&self, row: &Row) -> String {
        let mut hash = blake3::Hasher::new();
        hash.update(&self.of_table.to_le_bytes());
        for value in self.columns.iter().map(|&at| value::loosely(&row[at])) {
            hash.update(&value.len().to_le_bytes()).update(&value);
        }
        hash.finalize().to_hex()[..32].to_owned()
    }
}

#[derive(Default)]
pub(crate) struct Moves {
    /// Only if another table could take its rows.
    own: Option<Contents>,
    others: Vec<Contents>,
    /// Only if its rows have more than a key.
    within: Option<Contents>,
    /// An update may be a delete and an insert.
    reuses_keys: bool,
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
            let names = Vec::from_iter(own.iter().map(|&at| source.table.columns[at].name.clone()));
            all[of_table].reuses_keys = source.table.reuses_keys;
            all[of_table].within =
                (own.len() < count).then(|| Contents { of_table, columns: own.clone() });
            for (number, other) in tables().filter(|it| it.0 != of_table) {
                if let Some(columns) = other.table.positions(&names) {
                    all[number].others.push(Contents { of_table, columns });
                    all[of_table].own = Some(Contents { of_table, columns: own.clone() });
                }
            }
        }
        all
    }

    /// The contents that this change removes from its table.
    pub(crate) fn departure(&self, rows: &Rows) -> Option<String> {
        let own = self.own.as_ref().filter(|_| rows.after.is_none() || self.reuses_keys)?;
        Some(own.hash(rows.before.as_ref()?))
    }

    /// The contents of a deleted or an inserted row, which may only have changed its key.
    pub(crate) fn within(&self, rows: &Rows) -> Option<String> {
        let (row, is_as_on_winner) = match (&rows.before, &rows.after) {
            (Some(row), None) => (row, rows.winner.is_none()),
            (None, Some(row)) => (row, rows.winner == rows.after),
            _ => return None,
        };
        Some(self.within.as_ref().filter(|_| !is_as_on_winner)?.hash(row))
    }

    /// The other tables' contents that it may bring.
    pub(crate) fn arrivals(&self, rows: &Rows) -> impl Iterator<Item = String> {
        let new = rows.after.as_ref().filter(|_| rows.after != rows.winner);
        new.into_iter().flat_map(|row| self.others.iter().map(|it| it.hash(row)))
    }
}
