//! SQLite, through `sqlite3`. Opening the file replays its log, or rolls back its journal.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};

use super::{Engine, GUARD, RowSink, Scope, Selection, plain_text, quoted, sqlite_indexes};
use crate::sandbox::{self, Isolation};
use crate::schema::{Catalogue, Column, Name, Table, Trigger, Upkeep};
use crate::super_journal::{self, Outcome};
use crate::value::{Value, printable};

const TABLES: &str = include_str!("sqlite_tables.sql");

/// How the file stores text, which is how `hex` shows it and how `CAST` takes it.
#[derive(Clone, Copy)]
enum Encoding {
    Utf8,
    Utf16 { is_big_endian: bool },
}

pub(super) struct Sqlite {
    isolation: Isolation,
    program: PathBuf,
    file: PathBuf,
    encoding: Encoding,
}

impl Sqlite {
    pub(super) fn open(
        isolation: Isolation,
        root: &Path,
        file: PathBuf,
        shown: &str,
    ) -> Result<(Sqlite, Catalogue)> {
        ensure!(file.is_file(), "{shown} is not a file; for PostgreSQL's folder, say --postgres");
        let program = sandbox::find_program("sqlite3", &[]);
        let program = program.context("there is no sqlite3; install it")?;
        let beside =
            |ending: &str| PathBuf::from(OsString::from_iter([file.as_os_str(), ending.as_ref()]));
        for ending in ["-wal", "-shm", "-journal"] {
            let is_link = sandbox::hand_over(&beside(ending))?.is_some_and(|it| it.is_symlink());
            ensure!(!is_link, "{shown}{ending} is a symbolic link, so its sales cannot be read");
        }
        let last_commit = super_journal::decide(root, &beside("-journal"))?;
        let mut sqlite = Sqlite { isolation, program, file, encoding: Encoding::Utf8 };
        let found = sqlite.ask(&format!("PRAGMA encoding;\n{TABLES}"));
        let found = found.with_context(|| format!("{shown} will not recover"))?;
        let (encoding, tables) = found.split_first().context("sqlite3 printed nothing")?;
        if encoding != "UTF-8" {
            sqlite.encoding = Encoding::Utf16 { is_big_endian: encoding.ends_with("be") };
        }
        let tables = tables.iter().map(|it| serde_json::from_str(it)).collect::<Result<_, _>>()?;
        let mut catalogue =
            Catalogue { tables, commits: sqlite.commits()?, ..Catalogue::default() };
        if last_commit == Some(Outcome::Unknown) {
            catalogue.gaps.push(
                "A transaction across several files was under way, and its main file is not on this \
                 file system. It counts as rolled back."
                    .into(),
            );
        }
        // It fails by itself if an index needs one of the application's own functions.
        match sqlite.ask("PRAGMA ignore_check_constraints = on; PRAGMA quick_check(3);") {
            Ok(verdict) if verdict == ["ok"] => {}
            Ok(verdict) => bail!("{shown} is damaged: {}", printable(&verdict.join("; "))),
            Err(error) if error.to_string().contains("malformed") => {
                return Err(error.context(format!("{shown} is damaged")));
            }
            Err(error) => catalogue.gaps.push(format!("It was not checked for damage: {error}")),
        }
        sqlite_indexes::describe(&sqlite, &mut catalogue)?;
        Ok((sqlite, catalogue))
    }

    /// From the file's header. An empty file has none.
    fn commits(&self) -> Result<u32> {
        let mut counter = [0; 4];
        File::open(&self.file)?.read_at(&mut counter, 24)?;
        Ok(u32::from_be_bytes(counter))
    }

    fn run(&self, script: &str, each_line: &mut dyn FnMut(&[u8]) -> Result<()>) -> Result<()> {
        let flags = ["-batch", "-bail", "-safe", "-init", "/dev/null", "-tabs"].map(AsRef::as_ref);
        let arguments = [&flags[..], &[self.file.as_os_str()]].concat();
        sandbox::run(self.isolation, &self.program, &arguments, script, each_line)
    }

    pub(super) fn ask(&self, script: &str) -> Result<Vec<String>> {
        let mut lines = Vec::new();
        self.run(script, &mut |line| {
            lines.push(String::from_utf8_lossy(line).into_owned());
            Ok(())
        })?;
        Ok(lines)
    }

    /// A letter for the type, and then the value in a form that `sqlite3` prints whole.
    fn expression(&self, column: Option<&Column>) -> String {
        let Some(it) = column.map(|it| self.identifier(&it.name)) else { return "'-'".into() };
        format!(
            "CASE typeof({it}) WHEN 'text' THEN 't' || hex({it}) WHEN 'null' THEN '-' \
             WHEN 'blob' THEN 'b' || hex({it}) ELSE 'n' || quote({it}) END"
        )
    }

    fn parse(&self, field: &[u8]) -> Result<Value> {
        Ok(match (field.split_first(), self.encoding) {
            (Some((b'-', _)), _) => Value::Null,
            (Some((b'n', number)), _) => Value::Number(str::from_utf8(number)?.into()),
            (Some((b'b', bytes)), _) => Value::Blob(hex::decode(bytes)?),
            (Some((b't', bytes)), Encoding::Utf8) => Value::Text(hex::decode(bytes)?),
            (Some((b't', bytes)), Encoding::Utf16 { is_big_endian }) => {
                let unit = if is_big_endian { u16::from_be_bytes } else { u16::from_le_bytes };
                let units =
                    Vec::from_iter(hex::decode(bytes)?.as_chunks().0.iter().map(|it| unit(*it)));
                Value::Text(String::from_utf16(&units).context("a text is not UTF-16")?.into())
            }
            _ => bail!("sqlite3 printed something that is no value"),
        })
    }

    fn name(&self, table: &Table) -> String {
        format!("main.{}", self.identifier(&table.name.table))
    }
}

/// A query for the number of rows that refer to nothing. Some may have done so all along.
fn dangling(scope: &Scope<'_>) -> String {
    let is_changed = |name: &Name| scope.changed.iter().any(|it| it.name == *name);
    let children = scope.all.iter().filter(|child| {
        child.references.iter().any(|it| is_changed(&child.name) || is_changed(&it.parent))
    });
    let counts = children.map(|it| {
        format!(
            " + (SELECT count(*) FROM pragma_foreign_key_check({}))",
            quoted(&it.name.table, "'")
        )
    });
    format!("(SELECT 0{})", String::from_iter(counts))
}

/// Those that keep an index of a changed table.
fn triggers<'a>(scope: &Scope<'a>) -> BTreeSet<&'a Trigger> {
    let on = |table| scope.indexes.iter().flat_map(move |it| it.triggers_on(table));
    scope.changed.iter().copied().flat_map(on).collect()
}

impl Engine for Sqlite {
    fn list_rows(&self, selections: &[Selection<'_>], sink: &mut RowSink<'_>) -> Result<()> {
        let queries = selections.iter().map(|Selection { number, table, columns }| {
            let columns = Vec::from_iter(columns.iter().map(|it| self.expression(*it))).join(", ");
            format!("SELECT {number}, {columns} FROM {} NOT INDEXED;\n", self.name(table))
        });
        self.run(&String::from_iter(queries), &mut |line| {
            let mut fields = line.split(|&it| it == b'\t');
            let number = str::from_utf8(fields.next().unwrap_or_default())?.parse()?;
            sink(number, &fields.map(|it| self.parse(it)).collect::<Result<Vec<_>>>()?)
        })
    }

    fn identifier(&self, name: &str) -> String {
        quoted(name, "\"")
    }

    fn literal(&self, value: &Value) -> String {
        match value {
            Value::Null => "NULL".into(),
            Value::Boolean(it) => u8::from(*it).to_string(),
            Value::Number(it) => it.replace("Inf", "9e999"),
            Value::Blob(it) => format!("X'{}'", hex::encode(it)),
            Value::Text(it) => plain_text(it).map(|it| quoted(it, "'")).unwrap_or_else(|| {
                let stored = match self.encoding {
                    Encoding::Utf8 => it.clone(),
                    Encoding::Utf16 { is_big_endian } => {
                        let bytes = if is_big_endian { u16::to_be_bytes } else { u16::to_le_bytes };
                        String::from_utf8_lossy(it).encode_utf16().flat_map(bytes).collect()
                    }
                };
                format!("CAST(X'{}' AS TEXT)", hex::encode(stored))
            }),
        }
    }

    fn is_exactly(&self, column: &str, value: &Value) -> String {
        format!("{column} IS {} COLLATE BINARY", self.literal(value))
    }

    // A table's own ON CONFLICT REPLACE would otherwise overwrite one of the winner's rows.
    fn insert(&self, table: &Table, columns: &str, values: &str) -> String {
        format!("INSERT OR ROLLBACK INTO {} ({columns}) VALUES ({values})", self.name(table))
    }

    fn update(&self, table: &Table) -> String {
        format!("UPDATE OR ROLLBACK {}", self.name(table))
    }

    fn delete(&self, table: &Table) -> String {
        format!("DELETE FROM {}", self.name(table))
    }

    fn guarded(&self, statement: &str, number: usize) -> String {
        format!(
            "{statement};\n\
             INSERT OR ROLLBACK INTO twinvol_guard (change) SELECT {number} WHERE changes() <> 1;\n"
        )
    }

    fn begin(&self, scope: &Scope<'_>) -> String {
        format!(
            ".bail on\n.timeout 10000\n.once /dev/null\n.dbconfig enable_trigger off\n\
             PRAGMA foreign_keys = off;\nPRAGMA synchronous = EXTRA;\nBEGIN IMMEDIATE;\nCREATE TEMP TABLE {GUARD};\n\
             CREATE TEMP TABLE twinvol_dangling AS SELECT {} AS before;\n{}",
            dangling(scope),
            String::from_iter(triggers(scope).iter().map(|it| &it.create[..]))
        )
    }

    // AUTOINCREMENT keeps up by itself.
    fn commit(&self, scope: &Scope<'_>, _: &[(&Column, i64)]) -> String {
        let mut upkeep = String::new();
        for trigger in triggers(scope) {
            upkeep += &format!("DROP TRIGGER temp.{};\n", self.identifier(&trigger.name));
        }
        for index in scope.indexes.iter().filter(|it| it.upkeep == Upkeep::Rebuild) {
            if scope.changed.iter().any(|it| index.may_be_made_from(it)) {
                let name = self.identifier(&index.name);
                upkeep += &format!("INSERT INTO main.{name} ({name}) VALUES ('rebuild');\n");
            }
        }
        format!(
            "{upkeep}INSERT OR ROLLBACK INTO twinvol_guard (dangling) \
             SELECT 1 FROM twinvol_dangling WHERE {} > before;\n\
             DROP TABLE temp.twinvol_guard;\nDROP TABLE temp.twinvol_dangling;\nCOMMIT;\n\
             .once /dev/null\n.dbconfig enable_trigger on\n",
            dangling(scope)
        )
    }

    fn how_to_apply(&self, _: Option<&str>, file: &str) -> String {
        format!("sqlite3 LIVE_FILE <{file}")
    }
}
