//! What surrounds the changes in SQLite's transaction.
//!
//! Foreign keys are off, so temporary triggers note the values that come and go, and only those are checked.

use std::collections::BTreeSet;
use std::os::unix::ffi::OsStrExt;
use std::path::Component;

use super::sqlite::Sqlite;
use super::{Engine, Purpose, Scope, Statement, guard, quoted};
use crate::change::Kind;
use crate::schema::{Name, Reference, SpeltAlike, Table, Trigger, Upkeep};
use crate::value::Value;

/// A digest of all of them, by which the SQL knows that its checks are still the right ones.
pub(super) const FOREIGN_KEYS: &str = "(SELECT 'x' || hex(sha3(group_concat(it))) FROM (\
    SELECT json_array(s.name, f.\"table\", f.\"from\", f.\"to\") AS it \
    FROM main.sqlite_schema AS s, pragma_foreign_key_list(s.name) AS f WHERE s.type = 'table' ORDER BY 1))";

const FAULT: &str = "INSERT OR ROLLBACK INTO twinvol_guard SELECT";

fn identifier(name: &str) -> String {
    quoted(name, "\"")
}

pub(super) fn name(name: &Name) -> String {
    format!("main.{}", identifier(&name.table))
}

/// Those that keep an index of a changed table.
fn index_triggers<'a>(scope: &Scope<'a>) -> BTreeSet<&'a Trigger> {
    let on = |table| scope.indexes.iter().flat_map(move |it| it.triggers_on(table));
    scope.changed.iter().copied().flat_map(on).collect()
}

/// A temporary table of the values that one end of a foreign key gains or loses.
struct Watch<'a> {
    table: String,
    child: &'a Table,
    reference: &'a Reference,
    is_of_parent: bool,
}

impl<'a> Watch<'a> {
    fn all(scope: &Scope<'a>) -> Vec<Watch<'a>> {
        let mut all = Vec::new();
        for (child, reference) in
            scope.all.iter().flat_map(|&child| child.references.iter().map(move |it| (child, it)))
        {
            for (end, is_of_parent) in [(&child.name, false), (&reference.parent, true)] {
                if scope.changed.iter().any(|it| it.name == *end) {
                    all.push(Watch {
                        table: format!("twinvol_keys_{}", all.len()),
                        child,
                        reference,
                        is_of_parent,
                    });
                }
            }
        }
        all
    }

    /// For each column: its place, the child's name for it and the parent's.
    fn list(&self, between: &str, each: impl Fn(usize, &str, &str) -> String) -> String {
        let pairs = self.reference.columns.iter().zip(&self.reference.to).enumerate();
        Vec::from_iter(pairs.map(|(at, (own, to))| each(at, &identifier(own), &identifier(to))))
            .join(between)
    }

    fn create(&self) -> String {
        let Watch { table, is_of_parent, .. } = self;
        let (end, event, row) = match is_of_parent {
            true => (name(&self.reference.parent), "DELETE", "old"),
            false => (name(&self.child.name), "INSERT", "new"),
        };
        let list = |between, each: &dyn Fn(usize, &str) -> String| {
            self.list(between, |at, own, to| each(at, if *is_of_parent { to } else { own }))
        };
        let values = list(", ", &|_, it| format!("{row}.{it}"));
        let is_set = list(" AND ", &|_, it| format!("{row}.{it} IS NOT NULL"));
        let differs = list(" OR ", &|_, it| format!("new.{it} IS NOT old.{it}"));
        let note =
            format!("BEGIN INSERT INTO {table} SELECT change, {values} FROM twinvol_now; END");
        // Made from a query, its columns have the affinities of the table's.
        format!(
            "CREATE TEMP TABLE {table} AS SELECT 0 AS change, {} FROM {end} AS t WHERE 0;\n\
             CREATE TEMP TRIGGER {table}_a AFTER {event} ON {end} WHEN {is_set} {note};\n\
             CREATE TEMP TRIGGER {table}_b AFTER UPDATE ON {end} WHEN {is_set} AND ({differs}) {note};\n",
            list(", ", &|at, it| format!("t.{it} AS v{at}"))
        )
    }

    /// A `+` takes a column's affinity away, so that the parent's decides, as it does in a foreign key.
    fn check(&self) -> Vec<String> {
        let Watch { table, child, reference, .. } = self;
        let (parent, child) = (name(&reference.parent), name(&child.name));
        let has_parent = |value: &dyn Fn(usize, &str) -> String| {
            let is_it = self.list(" AND ", |at, own, to| format!("p.{to} = +{}", value(at, own)));
            format!("EXISTS (SELECT 1 FROM {parent} AS p WHERE {is_it})")
        };
        let is_there = has_parent(&|at, _| format!("k.v{at}"));
        if !self.is_of_parent {
            return vec![format!(
                "{FAULT} 'orphan', change FROM {table} AS k WHERE NOT {is_there}"
            )];
        }
        let collate = |at: usize| format!("COLLATE {}", identifier(&reference.collations[at]));
        let own = self.list(", ", |at, own, _| {
            let plus = if reference.spelt_alike[at] == SpeltAlike::All { "" } else { "+" };
            format!("{plus}c.{own} {}", collate(at))
        });
        // A child may have no index, so it is read once, and only if a key has gone.
        let orphans = format!(
            "SELECT DISTINCT {} FROM (SELECT 1 FROM {table} LIMIT 1) CROSS JOIN {child} AS c \
             WHERE ({own}) IN (SELECT {} FROM {table}) AND NOT {}",
            self.list(", ", |at, own, _| format!("c.{own} AS v{at}")),
            self.list(", ", |at, _, _| format!("v{at}")),
            has_parent(&|_, own| format!("c.{own}"))
        );
        let is_its = self.list(" AND ", |at, _, _| format!("k.v{at} = +o.v{at} {}", collate(at)));
        vec![
            format!("DELETE FROM {table} AS k WHERE {is_there}"),
            format!(
                "{FAULT} 'needed', change FROM ({orphans}) AS o CROSS JOIN {table} AS k ON {is_its}"
            ),
        ]
    }
}

pub(super) fn begin(sqlite: &Sqlite, scope: &Scope<'_>, purpose: Purpose) -> String {
    let names = scope.path.components().filter(|it| matches!(it, Component::Normal(_)));
    let path = names.flat_map(|it| [b"/", it.as_os_str().as_bytes()].concat());
    let path = sqlite.literal(&Value::Text(path.collect()));
    let (quietly, go_on) = match purpose {
        Purpose::Live => (".once /dev/null\n", ""),
        Purpose::Trial => ("", ".bail off\n"),
    };
    format!(
        ".bail on\n.timeout 10000\n{quietly}.dbconfig enable_trigger off
PRAGMA foreign_keys = off;\nPRAGMA synchronous = EXTRA;\nBEGIN IMMEDIATE;
CREATE TEMP TABLE {};
{FAULT} 'elsewhere', 0 FROM pragma_database_list WHERE name = 'main' AND substr(file, -length({path})) <> {path};
{FAULT} 'schema', 0 WHERE {FOREIGN_KEYS} <> {};
CREATE TABLE IF NOT EXISTS main.twinvol_applied (mark TEXT, change TEXT, PRIMARY KEY (mark, change)) WITHOUT ROWID;
{FAULT} 'again', 0 WHERE EXISTS (SELECT 1 FROM main.twinvol_applied WHERE mark = '{}');
CREATE TEMP TABLE twinvol_now AS SELECT 0 AS change;\n{}{}{go_on}",
        guard(purpose),
        quoted(&sqlite.foreign_keys, "'"),
        scope.mark,
        String::from_iter(Watch::all(scope).iter().map(Watch::create)),
        String::from_iter(index_triggers(scope).iter().map(|it| &it.create[..]))
    )
}

pub(super) fn guarded(
    Statement { number, kind, table, text, .. }: &Statement<'_>,
    purpose: Purpose,
) -> String {
    // A table's own ON CONFLICT REPLACE would otherwise overwrite one of the winner's rows.
    let or = if purpose == Purpose::Live { "OR ROLLBACK" } else { "OR ABORT" };
    let start = match kind {
        Kind::Insert => format!("INSERT {or} INTO"),
        Kind::Update => format!("UPDATE {or}"),
        Kind::Delete => "DELETE FROM".into(),
    };
    let first = match purpose {
        Purpose::Live => String::new(),
        // The delete sets `changes()` to 0, which a statement that does not compile leaves alone.
        Purpose::Trial => {
            format!("UPDATE twinvol_now SET change = {number}; DELETE FROM twinvol_now WHERE 0;\n")
        }
    };
    format!(
        "{first}{start} {} {text};\n{FAULT} 'row', {number} WHERE changes() <> 1;\n",
        name(&table.name)
    )
}

pub(super) fn mark(Scope { mark, .. }: &Scope<'_>) -> [String; 4] {
    let before_each = format!("INSERT INTO main.twinvol_applied VALUES ('{mark}', '");
    [String::new(), before_each, "');\n".into(), String::new()]
}

pub(super) fn end(scope: &Scope<'_>, purpose: Purpose) -> String {
    let watches = Watch::all(scope);
    let mut all = Vec::from_iter(watches.iter().flat_map(Watch::check));
    let triggers = index_triggers(scope).into_iter().map(|it| identifier(&it.name));
    let triggers = triggers
        .chain(watches.iter().flat_map(|it| ["a", "b"].map(|end| format!("{}_{end}", it.table))));
    all.extend(triggers.map(|it| format!("DROP TRIGGER temp.{it}")));
    for index in scope.indexes.iter().filter(|it| it.upkeep == Upkeep::Rebuild) {
        if scope.changed.iter().any(|it| index.may_be_made_from(it)) {
            let name = identifier(&index.name);
            all.push(format!("INSERT INTO main.{name} ({name}) VALUES ('rebuild')"));
        }
    }
    // It keeps up with the new rows by itself, but not with those that are held back.
    for (table, used) in scope.sequences.iter().map(|(it, used)| (quoted(&it.table, "'"), used)) {
        let is_its = format!("name = {table}");
        all.push(format!(
            "UPDATE main.sqlite_sequence SET seq = {used} WHERE {is_its} AND seq < {used}"
        ));
        all.push(format!(
            "INSERT INTO main.sqlite_sequence SELECT {table}, {used} \
             WHERE NOT EXISTS (SELECT 1 FROM main.sqlite_sequence WHERE {is_its})"
        ));
    }
    if purpose == Purpose::Trial {
        // After an error, `sqlite3` leaves out the rest of its line.
        all.extend(
            ["SELECT * FROM twinvol_guard", "ROLLBACK", "SELECT 'end';\n"].map(String::from),
        );
        return all.join("; ");
    }
    let tables = watches.iter().map(|it| &it.table[..]).chain(["twinvol_now", "twinvol_guard"]);
    all.extend(tables.map(|it| format!("DROP TABLE temp.{it}")));
    all.join(";\n") + ";\nCOMMIT;\n.once /dev/null\n.dbconfig enable_trigger on\n"
}
