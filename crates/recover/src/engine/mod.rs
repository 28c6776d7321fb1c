//! All that differs between the databases.

mod postgres;
mod sqlite;
mod sqlite_indexes;

use std::path::Path;

use anyhow::Result;

use crate::schema::{Catalogue, Column, Index, Table};
use crate::value::Value;
use crate::{Database, Isolation, sandbox};

/// The rows of one table. Where this version lacks a column, it gives a null.
pub(crate) struct Selection<'a> {
    pub(crate) number: usize,
    pub(crate) table: &'a Table,
    pub(crate) columns: Vec<Option<&'a Column>>,
}

pub(crate) type RowSink<'a> = dyn FnMut(usize, &[Value]) -> Result<()> + 'a;

/// What a transaction is about.
pub(crate) struct Scope<'a> {
    pub(crate) changed: Vec<&'a Table>,
    /// All of that database, as the winner has them.
    pub(crate) all: Vec<&'a Table>,
    pub(crate) indexes: &'a [Index],
}

/// One version of a database that has recovered, and that database's SQL.
pub(crate) trait Engine: Send + Sync {
    /// In any order, each with the number of its selection.
    fn list_rows(&self, selections: &[Selection<'_>], sink: &mut RowSink<'_>) -> Result<()>;

    fn identifier(&self, name: &str) -> String;
    fn literal(&self, value: &Value) -> String;
    /// A condition that holds only for exactly this value, whatever the column's collation.
    fn is_exactly(&self, column: &str, value: &Value) -> String;
    fn insert(&self, table: &Table, columns: &str, values: &str) -> String;
    fn update(&self, table: &Table) -> String;
    fn delete(&self, table: &Table) -> String;
    /// The statement, and what ends the transaction unless it touches exactly one row.
    fn guarded(&self, statement: &str, number: usize) -> String;
    /// Triggers and cascades are off from here on, since what they did on the loser is in the list.
    fn begin(&self, scope: &Scope<'_>) -> String;
    /// Checks the foreign keys, and commits. `highest` has the top value that each numbered column got.
    fn commit(&self, scope: &Scope<'_>, highest: &[(&Column, i64)]) -> String;
    /// The command that applies a file, for the summary.
    fn how_to_apply(&self, database: Option<&str>, file: &str) -> String;
}

/// Lets it recover. `None` if this version has no such path.
pub(crate) fn open(
    database: &Database,
    root: &Path,
    inside: &Path,
    isolation: Isolation,
) -> Result<Option<(Box<dyn Engine>, Catalogue)>> {
    let Some(path) = sandbox::enter(root, inside)? else { return Ok(None) };
    let shown = inside.display().to_string();
    Ok(Some(match database {
        Database::Sqlite(_) => {
            let (engine, catalogue) = sqlite::Sqlite::open(isolation, root, path, &shown)?;
            (Box::new(engine), catalogue)
        }
        Database::Postgres(_, only) => {
            let (engine, catalogue) =
                postgres::Postgres::open(isolation, path, &shown, only.as_deref())?;
            (Box::new(engine), catalogue)
        }
    }))
}

/// What the guard's table is made of, in both databases. Any row in it is an error that names a change.
const GUARD: &str = "twinvol_guard (change integer, dangling integer, \
    CONSTRAINT \"a row is no longer as expected, so nothing was applied\" CHECK (change IS NULL), \
    CONSTRAINT \"a foreign key would be broken, so nothing was applied\" CHECK (dangling IS NULL))";

fn quoted(text: &str, quote: &str) -> String {
    format!("{quote}{}{quote}", text.replace(quote, &quote.repeat(2)))
}

/// `None` if it has anything that an editor or a shell might change, or that is not UTF-8.
fn plain_text(bytes: &[u8]) -> Option<&str> {
    str::from_utf8(bytes).ok().filter(|it| !it.contains(char::is_control))
}
