//! PostgreSQL, through `postgres --single`, which replays the log, opens no socket and asks for no password.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};

use super::{Engine, GUARD, RowSink, Scope, Selection, plain_text, quoted};
use crate::sandbox::{self, Isolation};
use crate::schema::{Catalogue, Column, Name, Table};
use crate::value::{Value, printable};

const TABLES: &str = include_str!("postgres_tables.sql");

/// They decide how a value is printed, so the SQL sets them too.
const FORMATS: [(&str, &str); 6] = [
    ("datestyle", "ISO,YMD"),
    ("timezone", "UTC"),
    ("intervalstyle", "postgres"),
    ("extra_float_digits", "3"),
    ("bytea_output", "hex"),
    ("lc_monetary", "C"),
];

/// The cluster's own settings may name programs to run, and paths outside it, so none is read.
const SETTINGS: [&str; 14] = [
    "config_file=/dev/null",
    "exit_on_error=on",
    "log_min_messages=fatal",
    "log_min_error_statement=panic",
    "log_line_prefix=",
    "search_path=pg_catalog",
    "fsync=off",
    "full_page_writes=off",
    "jit=off",
    "shared_buffers=32MB",
    "dynamic_shared_memory_type=sysv",
    "max_prepared_transactions=1000",
    "max_locks_per_transaction=256",
    // A prepared transaction keeps its locks, and nobody is there to end it.
    "lock_timeout=5s",
];

/// It is printed before each statement's rows, on their line.
const PROMPT: &[u8] = b"backend> ";

pub(super) struct Postgres {
    isolation: Isolation,
    program: PathBuf,
    folder: PathBuf,
    /// Each database, with the encoding in which it is read.
    databases: BTreeMap<String, &'static str>,
}

type Fields = [Option<Vec<u8>>];

impl Postgres {
    pub(super) fn open(
        isolation: Isolation,
        folder: PathBuf,
        shown: &str,
        only: Option<&str>,
    ) -> Result<(Postgres, Catalogue)> {
        let program = find_program(isolation, &folder, shown)?;
        prepare(&folder)?;
        let mut postgres = Postgres { isolation, program, folder, databases: BTreeMap::new() };
        postgres.databases =
            postgres.find_databases(only).with_context(|| format!("{shown} will not recover"))?;
        ensure!(!postgres.databases.is_empty(), "{shown} has no database of that name");
        let mut catalogue = Catalogue::default();
        for database in postgres.databases.keys() {
            for (kind, text) in postgres.ask(database, TABLES)? {
                if kind == "prepared" {
                    let name = printable(&text);
                    let gap =
                        format!("The prepared transaction {name} is undecided, and not listed.");
                    catalogue.gaps.push(gap);
                    continue;
                }
                let table =
                    Table { database: Some(database.clone()), ..serde_json::from_str(&text)? };
                match &kind[..] {
                    "unlogged" => catalogue.gaps.push(format!(
                        "{}: it is unlogged, so recovery empties it. No rows are listed.",
                        table.title()
                    )),
                    _ => catalogue.tables.push(table),
                }
            }
        }
        Ok((postgres, catalogue))
    }

    fn find_databases(&self, only: Option<&str>) -> Result<BTreeMap<String, &'static str>> {
        let query = "SELECT datname, pg_encoding_to_char(encoding) FROM pg_database \
                     WHERE datname <> 'template0' AND datconnlimit <> -2";
        let mut doors = ["postgres", "template1"].into_iter().chain(only);
        let first = self.ask(doors.next().expect("there is one"), query);
        let found =
            first.or_else(|error| doors.find_map(|it| self.ask(it, query).ok()).ok_or(error))?;
        let wanted = found.into_iter().filter(|(name, _)| only.is_none_or(|it| it == name));
        // That one promises nothing about its bytes, so they cannot be converted.
        let encoding = |own: String| if own == "SQL_ASCII" { "SQL_ASCII" } else { "UTF8" };
        Ok(wanted.map(|(name, own)| (name, encoding(own))).collect())
    }

    /// Passes on each row of each query.
    fn run(
        &self,
        database: &str,
        queries: &[String],
        each_row: &mut dyn FnMut(&Fields) -> Result<()>,
    ) -> Result<()> {
        let encoding = self.databases.get(database).unwrap_or(&"SQL_ASCII");
        let formats = FORMATS.map(|(name, value)| format!("{name}={value}"));
        let mut arguments = Vec::from(["--single", "-j", "-D"].map(OsStr::new));
        arguments.push(self.folder.as_os_str());
        for setting in SETTINGS.into_iter().chain(formats.iter().map(String::as_str)) {
            arguments.extend(["-c", setting].map(OsStr::new));
        }
        arguments.extend(["--", database].map(OsStr::new));
        // With -j, a semicolon and an empty line end a statement. No quoted name has a line's end in it.
        let copies = queries.iter().map(|it| format!("COPY (\n{it}) TO STDOUT;\n\n"));
        let script =
            format!("SET client_encoding = '{encoding}';\n\n{}", String::from_iter(copies));
        let mut has_begun = false;
        sandbox::run(self.isolation, &self.program, &arguments, &script, &mut |mut line| {
            while let Some(rest) = line.strip_prefix(PROMPT) {
                (line, has_begun) = (rest, true);
            }
            match has_begun && !line.is_empty() {
                true => each_row(&Vec::from_iter(line.split(|&it| it == b'\t').map(unescape))),
                false => Ok(()),
            }
        })
    }

    /// For a query of two texts.
    fn ask(&self, database: &str, query: &str) -> Result<Vec<(String, String)>> {
        let mut rows = Vec::new();
        self.run(database, &[query.into()], &mut |fields| {
            let [Some(first), Some(second)] = fields else { bail!("postgres printed no row") };
            let text = |it: &[u8]| String::from_utf8(it.into()).context("a name is not UTF-8");
            rows.push((text(first)?, text(second)?));
            Ok(())
        })?;
        Ok(rows)
    }

    fn name(&self, name: &Name) -> String {
        format!("{}.{}", self.identifier(&name.schema), self.identifier(&name.table))
    }

    /// Without the tables that inherit from it, which are compared by themselves.
    fn only(&self, table: &Table) -> String {
        format!("{}{}", if table.is_partitioned { "" } else { "ONLY " }, self.name(&table.name))
    }

    /// The foreign keys that the transaction could break: each child, its parent, and the condition that joins them.
    fn links<'a>(&self, scope: &Scope<'a>) -> Vec<(&'a Table, &'a Table, String)> {
        let is_changed = |table: &Table| scope.changed.iter().any(|it| it.name == table.name);
        let all =
            scope.all.iter().flat_map(|&child| child.references.iter().map(move |it| (child, it)));
        let links = all.filter_map(|(child, reference)| {
            let parent = *scope.all.iter().find(|it| it.name == reference.parent)?;
            let pairs = reference.columns.iter().zip(&reference.to);
            let pairs =
                Vec::from_iter(pairs.map(|(own, to)| (self.identifier(own), self.identifier(to))));
            let set =
                String::from_iter(pairs.iter().map(|(own, _)| format!("c.{own} IS NOT NULL AND ")));
            let joined = Vec::from_iter(pairs.iter().map(|(own, to)| format!("p.{to} = c.{own}")));
            let (from, joined) = (self.only(parent), joined.join(" AND "));
            let is_dangling = format!("{set}NOT EXISTS (SELECT FROM {from} p WHERE {joined})");
            (is_changed(child) || is_changed(parent)).then_some((child, parent, is_dangling))
        });
        links.collect()
    }

    /// A query for the number of rows that refer to nothing. Some may have done so all along.
    fn dangling(&self, scope: &Scope<'_>) -> String {
        let counts = self.links(scope).into_iter().map(|(child, _, is_dangling)| {
            format!("\n  + (SELECT count(*) FROM {} c WHERE {is_dangling})", self.only(child))
        });
        format!("(SELECT 0{})", String::from_iter(counts))
    }
}

fn find_program(isolation: Isolation, folder: &Path, shown: &str) -> Result<PathBuf> {
    let file = folder.join("PG_VERSION");
    let is_cluster = file.symlink_metadata().is_ok_and(|it| it.is_file() && it.len() < 16);
    ensure!(is_cluster, "{shown} has no PG_VERSION, so it is not PostgreSQL's data directory");
    let version = fs::read_to_string(file).ok().and_then(|it| it.trim().parse::<u32>().ok());
    let version = version.filter(|&it| it >= 12);
    let version = version.with_context(|| format!("{shown} is not of PostgreSQL 12 or later"))?;
    let folders =
        [format!("/usr/lib/postgresql/{version}/bin"), format!("/usr/pgsql-{version}/bin")];
    let is_of_version = |program: &PathBuf| {
        let mut said = String::new();
        let asked = sandbox::run(isolation, program, &["--version".as_ref()], "", &mut |line| {
            said = String::from_utf8_lossy(line).into_owned();
            Ok(())
        });
        // If it cannot be run at all, the next step says why.
        asked.is_err() || said.contains(&format!(") {version}"))
    };
    sandbox::find_program("postgres", &folders.map(PathBuf::from))
        .filter(is_of_version)
        .with_context(|| format!("there is no PostgreSQL {version}; install postgresql-{version}"))
}

/// Removes what belongs to the server that ran there, and hands over the rest.
fn prepare(folder: &Path) -> Result<()> {
    let mut folders = vec![folder.to_owned()];
    while let Some(next) = folders.pop() {
        for entry in fs::read_dir(next)? {
            let path = entry?.path();
            let Some(found) = sandbox::hand_over(&path)? else { continue };
            let inside = path.strip_prefix(folder)?;
            let is_in = |names: &[&str]| names.iter().any(|it| inside.starts_with(it));
            ensure!(
                !(found.is_symlink() && is_in(&["pg_wal", "pg_tblspc", "base", "global"])),
                "its {} is a symbolic link, which may lead to the live database; tablespaces and \
                 a log outside the data directory cannot be compared",
                inside.display()
            );
            if found.is_dir() && inside.parent() == Some("pg_replslot".as_ref()) {
                fs::remove_dir_all(&path)?;
            } else if found.is_dir() {
                folders.push(path);
            } else if is_in(&["postmaster.pid", "postgresql.auto.conf"]) {
                fs::remove_file(&path)?;
            }
        }
    }
    Ok(())
}

/// One field of `COPY`'s text format. `None` is null.
fn unescape(field: &[u8]) -> Option<Vec<u8>> {
    let (mut text, mut bytes) = (Vec::with_capacity(field.len()), field.iter().copied());
    while let Some(byte) = bytes.next() {
        text.push(match byte {
            b'\\' => match bytes.next()? {
                b'N' => return None,
                b'b' => 0x08,
                b't' => b'\t',
                b'n' => b'\n',
                b'v' => 0x0b,
                b'f' => 0x0c,
                b'r' => b'\r',
                other => other,
            },
            _ => byte,
        });
    }
    Some(text)
}

fn value(column: Option<&Column>, field: &Option<Vec<u8>>) -> Value {
    let (Some(column), Some(text)) = (column, field) else { return Value::Null };
    match column
        .kind
        .split_once('(')
        .filter(|it| it.1.ends_with(')'))
        .map_or(&column.kind[..], |it| it.0)
    {
        "smallint" | "integer" | "bigint" | "numeric" | "real" | "double precision" => {
            Value::Number(String::from_utf8_lossy(text).into_owned())
        }
        "boolean" => Value::Boolean(text == b"true"),
        _ => Value::Text(text.clone()),
    }
}

impl Engine for Postgres {
    fn list_rows(&self, selections: &[Selection<'_>], sink: &mut RowSink<'_>) -> Result<()> {
        for database in self.databases.keys() {
            let here = selections.iter().filter(|it| it.table.database.as_ref() == Some(database));
            let here = Vec::from_iter(here);
            let queries = here.iter().enumerate().map(|(at, Selection { table, columns, .. })| {
                let text = |it: &Option<&Column>| match it {
                    Some(it) => format!(", {}::text", self.identifier(&it.name)),
                    None => ", NULL".into(),
                };
                let columns = String::from_iter(columns.iter().map(text));
                format!("SELECT {at}{columns} FROM {}", self.only(table))
            });
            self.run(database, &Vec::from_iter(queries), &mut |fields| {
                let [Some(at), fields @ ..] = fields else { bail!("postgres printed no row") };
                let at: usize = str::from_utf8(at)?.parse()?;
                let Selection { number, columns, .. } = here.get(at).context("no such table")?;
                sink(
                    *number,
                    &Vec::from_iter(columns.iter().zip(fields).map(|it| value(*it.0, it.1))),
                )
            })?;
        }
        Ok(())
    }

    fn identifier(&self, name: &str) -> String {
        if !name.contains(char::is_control) {
            return quoted(name, "\"");
        }
        let escaped = name.chars().map(|it| match it.is_control() || it == '\\' {
            true => format!("\\{:04X}", u32::from(it)),
            false => it.into(),
        });
        format!("U&{}", quoted(&String::from_iter(escaped), "\""))
    }

    // Always in quotes, so that it takes the column's type.
    fn literal(&self, value: &Value) -> String {
        if *value == Value::Null {
            return "NULL".into();
        } else if let Some(text) = plain_text(value.bytes()).filter(|it| !it.contains('\\')) {
            return quoted(text, "'");
        }
        let mut escaped = String::new();
        for chunk in value.bytes().utf8_chunks() {
            for it in chunk.valid().chars() {
                match it.is_ascii_control() || it == '\\' {
                    true => escaped += &format!("\\x{:02x}", u32::from(it)),
                    false => escaped.push(it),
                }
            }
            escaped.extend(chunk.invalid().iter().map(|it| format!("\\x{it:02x}")));
        }
        format!("E{}", quoted(&escaped, "'"))
    }

    // As text, since not every type can be compared.
    fn is_exactly(&self, column: &str, value: &Value) -> String {
        match value {
            Value::Null => format!("{column}::text IS NULL"),
            _ => format!("{column}::text COLLATE \"C\" = {}", self.literal(value)),
        }
    }

    fn insert(&self, table: &Table, columns: &str, values: &str) -> String {
        let name = self.name(&table.name);
        format!("INSERT INTO {name} ({columns}) OVERRIDING SYSTEM VALUE VALUES ({values})")
    }

    fn update(&self, table: &Table) -> String {
        format!("UPDATE {}", self.only(table))
    }

    fn delete(&self, table: &Table) -> String {
        format!("DELETE FROM {}", self.only(table))
    }

    fn guarded(&self, statement: &str, number: usize) -> String {
        format!(
            "WITH done AS ({statement} RETURNING 1)\n  \
             INSERT INTO twinvol_guard (change) SELECT {number} FROM done HAVING count(*) <> 1;\n"
        )
    }

    fn begin(&self, scope: &Scope<'_>) -> String {
        let mut sql = String::from("\\set ON_ERROR_STOP on\n\\set QUIET on\nBEGIN;\n");
        let own = [
            ("client_encoding", "UTF8"),
            ("session_replication_role", "replica"),
            ("lock_timeout", "10s"),
            ("synchronous_commit", "on"),
        ];
        for (name, value) in own.into_iter().chain(FORMATS) {
            sql += &format!("SET LOCAL {name} = '{value}';\n");
        }
        // Without the foreign keys' triggers, nothing else keeps a till from removing a parent meanwhile.
        let linked = self.links(scope).into_iter().flat_map(|(child, parent, _)| [child, parent]);
        let mut locked =
            Vec::from_iter(linked.chain(scope.changed.clone()).map(|it| self.only(it)));
        locked.sort();
        locked.dedup();
        if !locked.is_empty() {
            sql += &format!("LOCK TABLE {} IN SHARE ROW EXCLUSIVE MODE;\n", locked.join(", "));
        }
        sql + &format!(
            "CREATE TEMP TABLE {GUARD} ON COMMIT DROP;\n\
             CREATE TEMP TABLE twinvol_dangling ON COMMIT DROP AS SELECT {} AS before;\n",
            self.dangling(scope)
        )
    }

    fn commit(&self, scope: &Scope<'_>, highest: &[(&Column, i64)]) -> String {
        let mut sql = format!(
            "INSERT INTO twinvol_guard (dangling) SELECT 1 FROM twinvol_dangling WHERE {} > before;\n",
            self.dangling(scope)
        );
        for table in scope
            .all
            .iter()
            .filter(|it| scope.changed.iter().any(|changed| changed.name == it.name))
        {
            for names in &table.deferrable {
                let columns = Vec::from_iter(names.iter().map(|it| self.identifier(it))).join(", ");
                sql += &format!(
                    "INSERT INTO twinvol_guard (change) SELECT 0 FROM {} \
                     WHERE num_nulls({columns}) = 0 GROUP BY {columns} HAVING count(*) > 1;\n",
                    self.only(table)
                );
            }
        }
        // Or the next sale would be given a number that has just been filled.
        for (name, top) in highest.iter().filter_map(|(it, top)| Some((it.sequence.as_ref()?, top)))
        {
            sql += &format!(
                "INSERT INTO twinvol_dangling SELECT setval(tableoid, {top}) FROM {} WHERE last_value <= {top};\n",
                self.name(name)
            );
        }
        sql + "COMMIT;\n"
    }

    fn how_to_apply(&self, database: Option<&str>, file: &str) -> String {
        let name = printable(database.unwrap_or("postgres")).replace('\'', r"'\''");
        format!("runuser -u postgres -- psql -X -d '{name}' <{file}")
    }
}
