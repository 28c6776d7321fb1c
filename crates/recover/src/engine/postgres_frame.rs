//! What surrounds the changes in PostgreSQL's transaction.
//!
//! No name is ever put between dollar quotes, which it could end. The blocks read them from temporary tables.

use super::postgres::{FORMATS, Postgres};
use super::{Engine, Purpose, Scope, Statement, guard, quoted};
use crate::change::Kind;
use crate::schema::Name;
use crate::value::Value;

const LOCK: &str = include_str!("postgres_lock.sql");
const CHECK: &str = include_str!("postgres_check.sql");
const SEQUENCES: &str = include_str!("postgres_sequences.sql");
const TRY: &str = include_str!("postgres_try.sql");

fn text(postgres: &Postgres, text: &str) -> String {
    postgres.literal(&Value::Text(text.into()))
}

/// Begins a transaction, which ends at once in another database.
fn open(postgres: &Postgres, scope: &Scope<'_>, purpose: Purpose) -> String {
    let database = scope.database.unwrap_or_default();
    // At another level it would not see the sales that it has waited for.
    let mut sql = "BEGIN ISOLATION LEVEL READ COMMITTED;\n".to_owned();
    let own = [
        ("client_encoding", "UTF8"),
        ("client_min_messages", "warning"),
        ("standard_conforming_strings", "on"),
        ("session_replication_role", "replica"),
        ("synchronous_commit", "on"),
    ];
    for (name, value) in own.into_iter().chain(FORMATS) {
        sql += &format!("SET LOCAL {name} = '{value}';\n");
    }
    sql += &format!(
        "CREATE TEMP TABLE {} ON COMMIT DROP;
INSERT INTO twinvol_guard SELECT 'elsewhere', 0 FROM pg_control_system()
  WHERE system_identifier::text <> {} OR current_database() <> {};
CREATE TEMP TABLE twinvol_tables (id regclass) ON COMMIT DROP;
CREATE TEMP TABLE twinvol_sequences (id regclass, used bigint) ON COMMIT DROP;
CREATE TEMP TABLE twinvol_rows (change integer, part oid, before text, after text) ON COMMIT DROP;\n",
        guard(purpose),
        text(postgres, &postgres.cluster),
        text(postgres, database)
    );
    sql
}

pub(super) fn begin(postgres: &Postgres, scope: &Scope<'_>, purpose: Purpose) -> String {
    let open = open(postgres, scope, purpose);
    let once = format!(
        "INSERT INTO twinvol_guard SELECT 'again', 0 WHERE to_regclass('twinvol_applied.{}') IS NOT NULL;\n",
        scope.mark
    );
    // A `regclass` takes no escapes in its names.
    let id = |it: &Name| {
        text(postgres, &format!("{}.{}", quoted(&it.schema, "\""), quoted(&it.table, "\"")))
    };
    let tables = scope
        .changed
        .iter()
        .map(|it| format!("INSERT INTO twinvol_tables VALUES ({});\n", id(&it.name)));
    let lock = String::from_iter(tables) + LOCK + &once;
    let sequences = scope.sequences.iter().map(|(name, used)| {
        format!("INSERT INTO twinvol_sequences VALUES ({}, '{used}');\n", id(name))
    });
    match purpose {
        // Skipped numbers do no harm. So each sequence moves by itself, and need not be idle when the tables are.
        Purpose::Live => {
            let moves = sequences.map(|it| format!("{open}{once}{it}{SEQUENCES}COMMIT;\n"));
            format!(
                "\\set ON_ERROR_STOP on\n\\set QUIET on\n{}{open}{lock}",
                String::from_iter(moves)
            )
        }
        Purpose::Trial => {
            let sequences = String::from_iter(sequences);
            format!("SET client_encoding = 'UTF8';\n\n{open}{sequences}{SEQUENCES}{lock}{TRY}\n")
        }
    }
}

pub(super) fn guarded(postgres: &Postgres, statement: &Statement<'_>, purpose: Purpose) -> String {
    let Statement { number, kind, table, text: rest, key } = statement;
    let (only, row) = (postgres.only(table), "ROW(twinvol.*)::text");
    let (start, before, after) = match kind {
        Kind::Insert => {
            (format!("INSERT INTO {}", postgres.name(&table.name)), "NULL".into(), "contents")
        }
        Kind::Update => (
            format!("UPDATE {only}"),
            format!("(SELECT {row} FROM {only} twinvol WHERE {key})"),
            "contents",
        ),
        Kind::Delete => (format!("DELETE FROM {only}"), "contents".into(), "NULL"),
    };
    let sql = format!(
        "WITH done AS ({start} AS twinvol {rest} RETURNING tableoid AS part, {row} AS contents),\n  \
         noted AS (INSERT INTO twinvol_rows SELECT {number}, part, {before}, {after} FROM done)\n  \
         INSERT INTO twinvol_guard SELECT 'row', {number} FROM done HAVING count(*) <> 1"
    );
    match purpose {
        Purpose::Live => sql + ";\n",
        Purpose::Trial => {
            format!("CALL pg_temp.twinvol_try({number}, {});\n\n", text(postgres, &sql))
        }
    }
}

/// The lines are a view's comment. A table would stop a publication of all tables, and a dump by another user.
pub(super) fn mark(Scope { mark, .. }: &Scope<'_>) -> [String; 4] {
    let start = format!(
        "CREATE SCHEMA IF NOT EXISTS twinvol_applied;\nCREATE VIEW twinvol_applied.{mark} AS SELECT 1 AS mark;\n\
         COMMENT ON VIEW twinvol_applied.{mark} IS '"
    );
    [start, "\n".into(), String::new(), "';\n".into()]
}

/// A query for the name and each line of the marks whose names begin so.
pub(super) fn marks(prefix: &str) -> String {
    format!(
        "SELECT relname, line FROM pg_class, unnest(string_to_array(obj_description(oid, 'pg_class'), E'\\n')) line \
         WHERE relnamespace = to_regnamespace('twinvol_applied') AND starts_with(relname, '{prefix}') AND line <> ''"
    )
}

pub(super) fn end(purpose: Purpose) -> String {
    let last = match purpose {
        Purpose::Live => "COMMIT;\n",
        Purpose::Trial => {
            "COPY twinvol_guard TO STDOUT;\nCOPY (SELECT 'end') TO STDOUT;\nROLLBACK;\n\n"
        }
    };
    format!("{CHECK}{last}")
}
