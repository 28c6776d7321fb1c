//! Tables that keep whole copies of another's rows, key and all, as an archive does.
//!
//! Each side's night job moves rows there, so the two sides can have one number in different places.

use crate::change::Rows;
use crate::plan::{Compared, Plan};
use crate::value::{Row, number};

/// Where a table has the key of another, which a sequence numbers.
struct Numbers {
    of_table: usize,
    column: usize,
}

#[derive(Default)]
pub(crate) struct Copies {
    table: usize,
    /// The column of its key, and the loser's and the winner's last numbers. Only if another table can hold those.
    own_numbers: Option<(usize, [Option<i64>; 2])>,
    others_numbers: Vec<Numbers>,
}

/// For each column of `source`, the one that has it in `other`. The `id` of `sales` may be `sale_id` there.
fn places(source: &Compared<'_>, other: &Compared<'_>) -> Option<Vec<usize>> {
    let (table, columns) = (source.table, &source.table.columns);
    let place = |at: usize| {
        let ending = format!("_{}", columns[at].name);
        let names_it = |name: &str| {
            let stem = name.strip_suffix(&ending).filter(|it| !it.is_empty());
            source.key == [at] && stem.is_some_and(|it| table.name.table.starts_with(it))
        };
        let renamed = other.table.columns.iter().position(|it| names_it(&it.name));
        renamed.or(other.table.column(&columns[at].name))
    };
    let may_be_copied = source.key.len() < columns.len() && table.database == other.table.database;
    may_be_copied.then(|| (0..columns.len()).map(place).collect())?
}

/// Whether this column of `other` counts by itself, and so does not have the numbers of `source`.
fn counts_alone(source: &Compared<'_>, other: &Compared<'_>, column: usize) -> bool {
    match &other.table.columns[column].sequence {
        // `AUTOINCREMENT` shows only once a side has used it.
        None => other.key == [column] && other.last_numbers != [None, None],
        sequence => *sequence != source.table.columns[source.key[0]].sequence,
    }
}

impl Copies {
    /// For each table.
    pub(crate) fn all(plan: &Plan<'_>) -> Vec<Copies> {
        let each = (0..plan.tables.len()).map(|table| Copies { table, ..Copies::default() });
        let mut all = Vec::from_iter(each);
        let tables = || plan.tables.iter().enumerate().filter(|it| !it.1.table.is_internal);
        for (of_table, source) in tables() {
            for (table, other) in tables().filter(|it| it.0 != of_table) {
                let Some(columns) = places(source, other) else { continue };
                let (key, column) = (source.key[0], columns[source.key[0]]);
                if source.has_fresh_keys && !counts_alone(source, other, column) {
                    all[of_table].own_numbers = Some((key, source.last_numbers));
                    all[table].others_numbers.push(Numbers { of_table, column });
                }
            }
        }
        all
    }

    /// The numbers of the loser's new row, and of the winner's. A number is on both lists if one side has it in its table,
    /// and the other has given it out too, but has it only in a copy.
    ///
    /// The sequence alone would not show that: a crash moves PostgreSQL's on, and a queue's old numbers are free.
    pub(crate) fn numbers(&self, rows: &Rows) -> [Vec<String>; 2] {
        let sides = [&rows.after, &rows.winner];
        let of_side = |side: usize, row: &Row| {
            let other = 1 - side;
            let own = self.own_numbers.filter(|_| sides[other].is_none()).and_then(|(at, last)| {
                let number = number(&row[at]).filter(|&it| Some(it) <= last[other])?;
                Some((self.table, number, other))
            });
            let copied = self.others_numbers.iter();
            let copied =
                copied.filter_map(|it| Some((it.of_table, number(&row[it.column])?, side)));
            let name = |(table, number, copier)| format!("{table}.{number}.{copier}");
            own.into_iter().chain(copied).map(name).collect()
        };
        [0, 1].map(|side| {
            let new = sides[side].as_ref().filter(|_| rows.before.is_none());
            new.map(|row| of_side(side, row)).unwrap_or_default()
        })
    }
}
