//! PostgreSQL, through `postgres --single`, which replays the log, opens no socket and asks for no password.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::fs::{self, File};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};

use super::postgres_text::Encoding;
use super::{
    Engine, Fault, MarkSink, Purpose, RowSink, Scope, Selection, Statement, plain_text,
    postgres_frame, quoted,
};
use crate::sandbox::{self, Isolation};
use crate::schema::{Catalogue, Column, Name, Sequence, Table};
use crate::value::{Value, printable};

const TABLES: &str = include_str!("postgres_tables.sql");

/// They decide how a value is printed, so the SQL sets them too.
pub(super) const FORMATS: [(&str, &str); 6] = [
    ("datestyle", "ISO,YMD"),
    ("timezone", "UTC"),
    ("intervalstyle", "postgres"),
    ("extra_float_digits", "3"),
    ("bytea_output", "hex"),
    ("lc_monetary", "C"),
];

/// The cluster's own settings may name programs to run, and paths outside it, so none is read.
const SETTINGS: [&str; 16] = [
    "config_file=/dev/null",
    "exit_on_error=on",
    "log_min_messages=fatal",
    "log_min_error_statement=panic",
    "log_line_prefix=",
    "search_path=pg_catalog",
    "fsync=off",
    "full_page_writes=off",
    "jit=off",
    // Twice the largest segment that a log can have.
    "min_wal_size=2GB",
    "max_wal_size=2GB",
    "shared_buffers=32MB",
    "dynamic_shared_memory_type=sysv",
    "max_prepared_transactions=1000",
    "max_locks_per_transaction=256",
    // A prepared transaction may have locked a catalogue.
    "lock_timeout=5s",
];

/// It is printed before each statement's rows, on their line.
const PROMPT: &[u8] = b"backend> ";

pub(super) struct Postgres {
    isolation: Isolation,
    program: PathBuf,
    folder: PathBuf,
    databases: BTreeMap<String, Encoding>,
    pub(super) cluster: String,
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
        let mut postgres = Postgres {
            isolation,
            program,
            folder,
            databases: BTreeMap::new(),
            cluster: String::new(),
        };
        postgres.databases =
            postgres.find_databases(only).with_context(|| format!("{shown} will not recover"))?;
        ensure!(!postgres.databases.is_empty(), "{shown} has no database of that name");
        let mut catalogue = Catalogue::default();
        for database in &Vec::from_iter(postgres.databases.keys().cloned()) {
            if postgres.databases[database] == Encoding::Unmapped {
                let map = Encoding::map(postgres.ask_after(
                    database,
                    Encoding::FUNCTION,
                    Encoding::QUERY,
                )?)?;
                postgres.databases.insert(database.clone(), map);
            }
            for (kind, text) in postgres.ask(database, TABLES)? {
                if kind == "cluster" {
                    postgres.cluster = text;
                    continue;
                } else if kind == "sequence" {
                    let database = Some(database.clone());
                    catalogue.sequences.push(Sequence { database, ..serde_json::from_str(&text)? });
                    continue;
                } else if kind == "view" {
                    let name = postgres.name(&serde_json::from_str(&text)?);
                    let query = format!(
                        "SELECT count(*), coalesce(sum(hashtextextended(ROW(v.*)::text COLLATE \"C\", 0)), 0) FROM {name} v"
                    );
                    let digest = postgres.ask(database, &query)?;
                    catalogue.unlisted.insert(format!("{database:?} {name} {digest:?}"));
                    continue;
                } else if kind == "prepared" {
                    let name = printable(&text);
                    let gap =
                        format!("The prepared transaction {name} is undecided, and not listed.");
                    catalogue.gaps.push(gap);
                    // It keeps its locks, and nobody else is there to end it.
                    let name = postgres.literal(&Value::Text(text.into()));
                    let script =
                        format!("{}ROLLBACK PREPARED {name};\n\n", postgres.preamble(database));
                    postgres.run(database, sandbox::script(&script)?, &mut |_| Ok(()))?;
                    continue;
                }
                let table =
                    Table { database: Some(database.clone()), ..serde_json::from_str(&text)? };
                match &kind[..] {
                    "unlogged" => catalogue.unlogged.push(table),
                    _ => catalogue.tables.push(table),
                }
            }
        }
        Ok((postgres, catalogue))
    }

    fn find_databases(&self, only: Option<&str>) -> Result<BTreeMap<String, Encoding>> {
        let query = "SELECT datname, pg_encoding_to_char(encoding) FROM pg_database \
                     WHERE datname <> 'template0' AND datconnlimit <> -2";
        let mut doors = ["postgres", "template1"].into_iter().chain(only);
        let first = self.ask(doors.next().expect("there is one"), query);
        let found =
            first.or_else(|error| doors.find_map(|it| self.ask(it, query).ok()).ok_or(error))?;
        let wanted = found.into_iter().filter(|(name, _)| only.is_none_or(|it| it == name));
        Ok(wanted.map(|(name, own)| (name, Encoding::called(&own))).collect())
    }

    /// The start of a script. With -j, a semicolon and an empty line end a statement. No quoted name has a line's end in it.
    fn preamble(&self, database: &str) -> String {
        let encoding = self.databases.get(database).unwrap_or(&Encoding::Unknown);
        format!("SET client_encoding = '{}';\n\n", encoding.of_statements())
    }

    /// Passes on each row that a `COPY` prints.
    fn run(
        &self,
        database: &str,
        script: File,
        each_row: &mut dyn FnMut(&Fields) -> Result<()>,
    ) -> Result<()> {
        let formats = FORMATS.map(|(name, value)| format!("{name}={value}"));
        let mut arguments = Vec::from(["--single", "-j", "-D"].map(OsStr::new));
        arguments.push(self.folder.as_os_str());
        for setting in SETTINGS.into_iter().chain(formats.iter().map(String::as_str)) {
            arguments.extend(["-c", setting].map(OsStr::new));
        }
        arguments.extend(["--", database].map(OsStr::new));
        let mut has_begun = false;
        sandbox::run(self.isolation, &self.program, &arguments, script, &mut |mut line| {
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
        self.ask_after(database, "", query)
    }

    fn ask_after(&self, database: &str, first: &str, query: &str) -> Result<Vec<(String, String)>> {
        let mut rows = Vec::new();
        self.ask_each(database, first, query, &mut |first, second| {
            rows.push((first.into(), second.into()));
            Ok(())
        })?;
        Ok(rows)
    }

    fn ask_each(
        &self,
        database: &str,
        first: &str,
        query: &str,
        each_row: &mut dyn FnMut(&str, &str) -> Result<()>,
    ) -> Result<()> {
        let script = format!("{}{first}COPY (\n{query}) TO STDOUT;\n\n", self.preamble(database));
        self.run(database, sandbox::script(&script)?, &mut |fields| {
            let [Some(first), Some(second)] = fields else { bail!("postgres printed no row") };
            let [first, second] =
                [first, second].map(|it| str::from_utf8(it).context("a name is not UTF-8"));
            each_row(first?, second?)
        })
    }

    pub(super) fn name(&self, name: &Name) -> String {
        format!("{}.{}", self.identifier(&name.schema), self.identifier(&name.table))
    }

    /// Without the tables that inherit from it, which are compared by themselves.
    pub(super) fn only(&self, table: &Table) -> String {
        format!("{}{}", if table.is_partitioned { "" } else { "ONLY " }, self.name(&table.name))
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
        let asked = sandbox::script("").and_then(|nothing| {
            sandbox::run(isolation, program, &["--version".as_ref()], nothing, &mut |line| {
                said = String::from_utf8_lossy(line).into_owned();
                Ok(())
            })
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

fn value(column: Option<&Column>, field: &Option<Vec<u8>>, encoding: &Encoding) -> Value {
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
        _ => encoding.value(text),
    }
}

impl Engine for Postgres {
    fn list_rows(&self, selections: &[Selection<'_>], sink: &mut RowSink<'_>) -> Result<()> {
        for (database, encoding) in &self.databases {
            let here = selections.iter().filter(|it| it.table.database.as_ref() == Some(database));
            let here = Vec::from_iter(here);
            let queries = here.iter().enumerate().map(|(at, Selection { table, columns, .. })| {
                let text = |it: &Option<&Column>| match it {
                    Some(it) => format!(", {}::text", self.identifier(&it.name)),
                    None => ", NULL".into(),
                };
                let columns = String::from_iter(columns.iter().map(text));
                let (from, encoding) = (self.only(table), encoding.of_rows());
                format!(
                    "COPY (SELECT {at}{columns} FROM {from}) TO STDOUT (ENCODING '{encoding}');\n\n"
                )
            });
            let script = self.preamble(database) + &String::from_iter(queries);
            self.run(database, sandbox::script(&script)?, &mut |fields| {
                let [Some(at), fields @ ..] = fields else { bail!("postgres printed no row") };
                let at: usize = str::from_utf8(at)?.parse()?;
                let Selection { number, columns, .. } = here.get(at).context("no such table")?;
                sink(
                    *number,
                    &Vec::from_iter(
                        columns.iter().zip(fields).map(|it| value(*it.0, it.1, encoding)),
                    ),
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
        } else if let Value::Blob(bytes) = value {
            // These are bytes of the database's own encoding.
            return format!(
                "E'{}'",
                String::from_iter(bytes.iter().map(|it| format!("\\x{it:02x}")))
            );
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

    fn values(&self, columns: &str, values: &str) -> String {
        format!("({columns}) OVERRIDING SYSTEM VALUE VALUES ({values})")
    }

    fn begin(&self, scope: &Scope<'_>, purpose: Purpose) -> String {
        postgres_frame::begin(self, scope, purpose)
    }

    fn guarded(&self, statement: &Statement<'_>, purpose: Purpose) -> String {
        postgres_frame::guarded(self, statement, purpose)
    }

    fn mark(&self, scope: &Scope<'_>) -> [String; 4] {
        postgres_frame::mark(scope)
    }

    fn end(&self, _: &Scope<'_>, purpose: Purpose) -> String {
        postgres_frame::end(purpose)
    }

    // It stops at any error.
    fn try_out(
        &self,
        scope: &Scope<'_>,
        script: File,
        sink: &mut dyn FnMut(Fault, usize),
    ) -> Result<()> {
        let mut has_ended = false;
        self.run(scope.database.unwrap_or_default(), script, &mut |fields| {
            match fields {
                [Some(word), Some(number)] => {
                    let (fault, number) =
                        Fault::parse(word, number).context("postgres printed no fault")?;
                    sink(fault, number);
                }
                [Some(word)] => has_ended |= word == b"end",
                _ => {}
            }
            Ok(())
        })?;
        ensure!(has_ended, "postgres ended early");
        Ok(())
    }

    fn read_marks(&self, prefix: &str, sink: &mut MarkSink<'_>) -> Result<()> {
        self.databases.keys().try_for_each(|database| {
            let query = postgres_frame::marks(prefix);
            self.ask_each(database, "", &query, &mut |name, line| sink(Some(database), name, line))
        })
    }

    fn how_to_apply(&self, database: Option<&str>, file: &str) -> String {
        let name = printable(database.unwrap_or("postgres")).replace('\'', r"'\''");
        format!("runuser -u postgres -- psql -X -d '{name}' <{file}")
    }
}
