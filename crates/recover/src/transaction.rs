//! The changes without a conflict, as one transaction for each database.
//!
//! Each statement must meet exactly the row that the base had, or the transaction ends. All rows
//! are removed before any is added, so no order of the loser's changes can trip a unique index.

use std::collections::{BTreeMap, BTreeSet};
use std::io::Write;
use std::path::Path;

use anyhow::Result;

use crate::applied::{self, Marks};
use crate::change::{Changes, Kind, Rows};
use crate::engine::{Engine, Purpose, Scope, Statement};
use crate::plan::{Compared, Plan};
use crate::schema::{Catalogue, Name, Sequence};
use crate::value::Row;

/// All that the transactions are made from, but for the changes.
pub(crate) struct Transactions<'a> {
    /// The winner's.
    pub(crate) engine: &'a dyn Engine,
    pub(crate) path: &'a Path,
    pub(crate) plan: &'a Plan<'a>,
    /// The base's, the loser's and the winner's.
    pub(crate) catalogues: [&'a Catalogue; 3],
    pub(crate) marks: &'a Marks,
}

impl<'a> Transactions<'a> {
    /// One for each database that has a change without a conflict.
    pub(crate) fn scopes(&self, changes: &Changes) -> Result<Vec<Scope<'a>>> {
        // For each changed table, the top value that each numbered column gets.
        let mut changed = BTreeMap::<usize, BTreeMap<usize, i64>>::new();
        changes.for_each(|_, rows, conflict| {
            if conflict.is_none() {
                note_numbers(
                    changed.entry(rows.table).or_default(),
                    &self.plan.tables[rows.table],
                    rows,
                );
            }
            Ok(())
        })?;
        let changed =
            Vec::from_iter(changed.iter().map(|(&at, tops)| (self.plan.tables[at].table, tops)));
        let databases = BTreeSet::from_iter(changed.iter().map(|it| it.0.database.as_deref()));
        let winner = self.catalogues[2];
        let scope = |database: Option<&'a str>| {
            let changed = changed.iter().filter(|it| it.0.database.as_deref() == database);
            let filled = changed.clone().flat_map(|&(table, tops)| {
                tops.iter()
                    .filter_map(|(&at, &top)| Some((table.columns[at].sequence.as_ref()?, top)))
            });
            let winners = |name: &Name| {
                let mut all = winner.sequences.iter();
                all.find(|it| it.database.as_deref() == database && it.name == *name)
            };
            // The top value says nothing of where a sequence that cycles is.
            let filled = filled.filter(|it| winners(it.0).is_some_and(|it| !it.cycles));
            Scope {
                database,
                path: self.path,
                mark: self.marks.next_name(database),
                sequences: filled
                    .chain(self.used_sequences(database))
                    .filter(|it| winners(it.0).is_some())
                    .collect(),
                changed: changed.map(|it| it.0).collect(),
                all: winner.tables.iter().filter(|it| it.database.as_deref() == database).collect(),
                indexes: &winner.indexes,
            }
        };
        Ok(databases.into_iter().map(scope).collect())
    }

    /// Those that the loser drew from, whoever called them, each with its last number.
    fn used_sequences(&self, database: Option<&str>) -> impl Iterator<Item = (&'a Name, i64)> {
        let [base, loser, _] = self.catalogues;
        let is_used = move |it: &&Sequence| {
            it.database.as_deref() == database && !base.sequences.contains(it)
        };
        loser.sequences.iter().filter(is_used).filter_map(|it| Some((&it.name, it.last?)))
    }

    pub(crate) fn write(
        &self,
        out: &mut impl Write,
        changes: &Changes,
        scope: &Scope<'_>,
        purpose: Purpose,
    ) -> Result<()> {
        let engine = self.engine;
        let for_each = |visit: &mut dyn FnMut(usize, &Compared<'_>, &Rows) -> Result<()>| {
            changes.for_each(|number, rows, conflict| {
                let compared = &self.plan.tables[rows.table];
                let is_in =
                    conflict.is_none() && compared.table.database.as_deref() == scope.database;
                if is_in { visit(number + 1, compared, rows) } else { Ok(()) }
            })
        };
        out.write_all(engine.begin(scope, purpose).as_bytes())?;
        for is_adding in [false, true] {
            for_each(&mut |number, compared, rows| {
                let (kind, text) = match (&rows.before, &rows.after, compared.is_in_place(rows)) {
                    (Some(before), Some(after), true) if !is_adding => {
                        (Kind::Update, update(engine, compared, before, after))
                    }
                    (Some(before), _, false) if !is_adding => {
                        (Kind::Delete, format!("WHERE {}", matching(engine, compared, before)))
                    }
                    (_, Some(after), false) if is_adding => {
                        (Kind::Insert, insert(engine, compared, after))
                    }
                    _ => return Ok(()),
                };
                let key = by_key(engine, compared, rows.latest());
                let statement = Statement { number, kind, table: compared.table, text, key };
                Ok(out.write_all(engine.guarded(&statement, purpose).as_bytes())?)
            })?;
        }
        if purpose == Purpose::Live {
            let [start, before_each, after_each, end] = engine.mark(scope);
            out.write_all(start.as_bytes())?;
            for_each(&mut |_, compared, rows| {
                Ok(write!(out, "{before_each}{}{after_each}", applied::line(compared, rows))?)
            })?;
            out.write_all(end.as_bytes())?;
        }
        Ok(out.write_all(engine.end(scope, purpose).as_bytes())?)
    }
}

fn note_numbers(
    tops: &mut BTreeMap<usize, i64>,
    Compared { table, .. }: &Compared<'_>,
    rows: &Rows,
) {
    let values = rows.after.iter().flatten().enumerate();
    for (at, value) in values.filter(|it| table.columns[it.0].sequence.is_some()) {
        if let Some(value) =
            str::from_utf8(value.bytes()).ok().and_then(|it| it.parse::<i64>().ok())
        {
            tops.entry(at).and_modify(|top| *top = value.max(*top)).or_insert(value);
        }
    }
}

fn insert(engine: &dyn Engine, Compared { table, .. }: &Compared<'_>, row: &Row) -> String {
    let columns = Vec::from_iter(table.columns.iter().map(|it| engine.identifier(&it.name)));
    let values = Vec::from_iter(row.iter().map(|it| engine.literal(it)));
    engine.values(&columns.join(", "), &values.join(", "))
}

fn update(engine: &dyn Engine, compared: &Compared<'_>, before: &Row, after: &Row) -> String {
    let name = |at: usize| engine.identifier(&compared.table.columns[at].name);
    let changed = (0..after.len()).filter(|&at| before[at] != after[at]);
    let settings = changed.map(|at| format!("{} = {}", name(at), engine.literal(&after[at])));
    format!(
        "SET {} WHERE {}",
        Vec::from_iter(settings).join(", "),
        matching(engine, compared, before)
    )
}

fn by_key(engine: &dyn Engine, Compared { table, key, .. }: &Compared<'_>, row: &Row) -> String {
    let name = |at: usize| engine.identifier(&table.columns[at].name);
    let parts = key.iter().map(|&at| format!("{} = {}", name(at), engine.literal(&row[at])));
    Vec::from_iter(parts).join(" AND ")
}

/// The key comes first by itself, so that its index is used.
fn matching(engine: &dyn Engine, compared: &Compared<'_>, row: &Row) -> String {
    let name = |at: usize| engine.identifier(&compared.table.columns[at].name);
    let others = (0..row.len()).filter(|at| !compared.key.contains(at));
    let exactly = others.map(|at| format!(" AND {}", engine.is_exactly(&name(at), &row[at])));
    by_key(engine, compared, row) + &String::from_iter(exactly)
}
