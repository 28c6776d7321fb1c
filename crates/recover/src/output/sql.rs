//! The changes without a conflict, as one transaction for each database.
//!
//! Each statement must meet exactly the row that the base had, or the transaction ends. All rows
//! are removed before any is added, so no order of the loser's changes can trip a unique index.

use std::collections::{BTreeMap, BTreeSet};
use std::io::Write;

use anyhow::Result;

use super::{Findings, Tally};
use crate::case::Folder;
use crate::engine::{Engine, Scope};
use crate::plan::Compared;
use crate::value::Row;

const HEADER: &str = "-- Made by `twinvol recover`: the loser's changes that have no conflict.
-- It is one transaction, and changes nothing unless every row is still as expected.
-- The number after each statement is that of its change in the lists.
";

/// Returns the command that applies each file which has changes.
pub(super) fn write(
    findings: &Findings<'_>,
    tallies: &[Tally],
    engine: &dyn Engine,
    folder: &mut Folder,
) -> Result<Vec<String>> {
    let tables = findings.plan.tables.iter().zip(tallies);
    let changed = tables.filter(|(_, it)| it.changes() > it.in_conflict()).map(|it| it.0.table);
    let databases = BTreeSet::from_iter(changed.clone().map(|it| it.database.as_deref()));
    if databases.is_empty() {
        let (_, mut file) = folder.create("changes", "sql")?;
        file.write_all(b"-- No change is without a conflict, so there is nothing to apply.\n")?;
        file.flush()?;
    }
    let mut commands = Vec::new();
    for &database in &databases {
        let own = database.filter(|_| databases.len() > 1).map(|it| format!("changes-{it}"));
        let (name, mut file) = folder.create(own.as_deref().unwrap_or("changes"), "sql")?;
        let all = findings.winner.tables.iter();
        let scope = Scope {
            changed: changed.clone().filter(|it| it.database.as_deref() == database).collect(),
            all: all.filter(|it| it.database.as_deref() == database).collect(),
            indexes: &findings.winner.indexes,
        };
        write_transaction(&mut file, findings, engine, &scope, database)?;
        file.flush()?;
        commands.push(engine.how_to_apply(database, &name));
    }
    Ok(commands)
}

fn write_transaction(
    out: &mut impl Write,
    Findings { plan, changes, .. }: &Findings<'_>,
    engine: &dyn Engine,
    scope: &Scope<'_>,
    database: Option<&str>,
) -> Result<()> {
    write!(out, "{HEADER}{}", engine.begin(scope))?;
    let mut highest = BTreeMap::new();
    for is_adding in [false, true] {
        changes.for_each(|number, rows, conflict| {
            let compared = &plan.tables[rows.table];
            if conflict.is_some() || compared.table.database.as_deref() != database {
                return Ok(());
            }
            let statement = match (&rows.before, &rows.after, compared.is_in_place(rows)) {
                (Some(before), Some(after), true) if !is_adding => {
                    update(engine, compared, before, after)
                }
                (Some(before), _, false) if !is_adding => {
                    format!(
                        "{} WHERE {}",
                        engine.delete(compared.table),
                        matching(engine, compared, before)
                    )
                }
                (_, Some(after), false) if is_adding => {
                    note_numbers(&mut highest, rows.table, compared, after);
                    insert(engine, compared, after)
                }
                _ => return Ok(()),
            };
            Ok(out.write_all(engine.guarded(&statement, number + 1).as_bytes())?)
        })?;
    }
    let column = |(table, at): (usize, usize)| &plan.tables[table].table.columns[at];
    let highest = Vec::from_iter(highest.into_iter().map(|(place, top)| (column(place), top)));
    Ok(out.write_all(engine.commit(scope, &highest).as_bytes())?)
}

fn note_numbers(
    highest: &mut BTreeMap<(usize, usize), i64>,
    number: usize,
    Compared { table, .. }: &Compared<'_>,
    row: &Row,
) {
    for at in (0..row.len()).filter(|&at| table.columns[at].sequence.is_some()) {
        if let Some(value) =
            str::from_utf8(row[at].bytes()).ok().and_then(|it| it.parse::<i64>().ok())
        {
            highest.entry((number, at)).and_modify(|top| *top = value.max(*top)).or_insert(value);
        }
    }
}

fn insert(engine: &dyn Engine, Compared { table, .. }: &Compared<'_>, row: &Row) -> String {
    let columns = Vec::from_iter(table.columns.iter().map(|it| engine.identifier(&it.name)));
    let values = Vec::from_iter(row.iter().map(|it| engine.literal(it)));
    engine.insert(table, &columns.join(", "), &values.join(", "))
}

fn update(engine: &dyn Engine, compared: &Compared<'_>, before: &Row, after: &Row) -> String {
    let name = |at: usize| engine.identifier(&compared.table.columns[at].name);
    let changed = (0..after.len()).filter(|&at| before[at] != after[at]);
    let settings = changed.map(|at| format!("{} = {}", name(at), engine.literal(&after[at])));
    let (settings, row) = (Vec::from_iter(settings).join(", "), matching(engine, compared, before));
    format!("{} SET {settings} WHERE {row}", engine.update(compared.table))
}

/// The key comes first by itself, so that its index is used.
fn matching(engine: &dyn Engine, Compared { table, key, .. }: &Compared<'_>, row: &Row) -> String {
    let name = |at: usize| engine.identifier(&table.columns[at].name);
    let by_key = key.iter().map(|&at| format!("{} = {}", name(at), engine.literal(&row[at])));
    let others = (0..row.len()).filter(|at| !key.contains(at));
    let exactly = others.map(|at| engine.is_exactly(&name(at), &row[at]));
    Vec::from_iter(by_key.chain(exactly)).join(" AND ")
}
