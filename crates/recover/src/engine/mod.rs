//! All that differs between the databases.

mod postgres;
mod postgres_frame;
mod postgres_text;
mod sqlite;
mod sqlite_frame;
mod sqlite_indexes;

use std::fs::File;
use std::path::Path;

use anyhow::Result;

use crate::change::Kind;
use crate::schema::{Catalogue, Column, Index, Name, Table};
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
    pub(crate) database: Option<&'a str>,
    /// From the top of the volume.
    pub(crate) path: &'a Path,
    /// The name of the mark that it leaves.
    pub(crate) mark: String,
    /// Each must give out no number up to this one.
    pub(crate) sequences: Vec<(&'a Name, i64)>,
    pub(crate) changed: Vec<&'a Table>,
    /// All of that database, as the winner has them.
    pub(crate) all: Vec<&'a Table>,
    pub(crate) indexes: &'a [Index],
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Purpose {
    /// The first fault ends the transaction.
    Live,
    /// It notes each fault and goes on, prints them all, and rolls back.
    Trial,
}

pub(crate) struct Statement<'a> {
    /// Of its change, from 1.
    pub(crate) number: usize,
    pub(crate) kind: Kind,
    pub(crate) table: &'a Table,
    /// All that follows the table's name.
    pub(crate) text: String,
    /// The condition that finds its row.
    pub(crate) key: String,
}

/// What a transaction's checks can find. They add a row with its word to the table `twinvol_guard`.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Fault {
    Row,
    Orphan,
    Needed,
    Elsewhere,
    Again,
    Schema,
}

impl Fault {
    const WORDS: [(Fault, &str); 6] = [
        (Fault::Row, "row"),
        (Fault::Orphan, "orphan"),
        (Fault::Needed, "needed"),
        (Fault::Elsewhere, "elsewhere"),
        (Fault::Again, "again"),
        (Fault::Schema, "schema"),
    ];

    /// It is a constraint's name, of which PostgreSQL keeps 63 bytes.
    pub(crate) fn complaint(self) -> &'static str {
        match self {
            Fault::Row => "a row is no longer as expected, so nothing was applied",
            Fault::Orphan => "a foreign key would lack its parent, so nothing was applied",
            Fault::Needed => "a foreign key would be broken, so nothing was applied",
            Fault::Elsewhere => "this SQL is for another database, so nothing was applied",
            Fault::Again => "this was applied before, so rows are no longer as expected",
            Fault::Schema => "the foreign keys have changed, so nothing was applied",
        }
    }

    /// A row of the guard's table, as a trial prints it.
    fn parse(word: &[u8], number: &[u8]) -> Option<(Fault, usize)> {
        let (fault, _) = Fault::WORDS.into_iter().find(|it| it.1.as_bytes() == word)?;
        Some((fault, str::from_utf8(number).ok()?.parse().ok()?))
    }
}

pub(crate) type MarkSink<'a> = dyn FnMut(Option<&str>, &str, &str) -> Result<()> + 'a;

/// One version of a database that has recovered, and that database's SQL.
pub(crate) trait Engine: Send + Sync {
    /// In any order, each with the number of its selection.
    fn list_rows(&self, selections: &[Selection<'_>], sink: &mut RowSink<'_>) -> Result<()>;

    fn identifier(&self, name: &str) -> String;
    fn literal(&self, value: &Value) -> String;
    /// A condition that holds only for exactly this value, whatever the column's collation.
    fn is_exactly(&self, column: &str, value: &Value) -> String;
    /// What follows the table's name in an insert.
    fn values(&self, columns: &str, values: &str) -> String;
    /// Triggers and cascades are off from here on, since what they did on the loser is in the list.
    fn begin(&self, scope: &Scope<'_>, purpose: Purpose) -> String;
    /// It is a fault unless it touches exactly one row.
    fn guarded(&self, statement: &Statement<'_>, purpose: Purpose) -> String;
    /// What comes before the mark's lines, before each, after each, and after all.
    fn mark(&self, scope: &Scope<'_>) -> [String; 4];
    /// Checks the foreign keys of the rows that were touched. By then the sequences have been moved.
    fn end(&self, scope: &Scope<'_>, purpose: Purpose) -> String;
    /// Passes on each fault with its change. It fails unless the script has run to its end.
    fn try_out(
        &self,
        scope: &Scope<'_>,
        script: File,
        sink: &mut dyn FnMut(Fault, usize),
    ) -> Result<()>;
    /// Passes on the database, the name and each line of the marks whose names begin so.
    fn read_marks(&self, prefix: &str, sink: &mut MarkSink<'_>) -> Result<()>;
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

/// What the guard's table is made of, in both databases. Outside a trial, any row in it is an error.
fn guard(purpose: Purpose) -> String {
    let checks = Fault::WORDS.iter().filter(|_| purpose == Purpose::Live).map(|(fault, word)| {
        format!(",\n  CONSTRAINT \"{}\" CHECK (fault <> '{word}')", fault.complaint())
    });
    format!("twinvol_guard (fault text, change integer{})", String::from_iter(checks))
}

fn quoted(text: &str, quote: &str) -> String {
    format!("{quote}{}{quote}", text.replace(quote, &quote.repeat(2)))
}

/// `None` if it has anything that an editor or a shell might change, or that is not UTF-8.
fn plain_text(bytes: &[u8]) -> Option<&str> {
    str::from_utf8(bytes).ok().filter(|it| !it.contains(char::is_control))
}
