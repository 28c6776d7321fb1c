//! SQLite, through `sqlite3`. Opening the file replays its log, or rolls back its journal.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, bail, ensure};

use super::{
    Engine, Fault, MarkSink, Purpose, RowSink, Scope, Selection, Statement, plain_text, quoted,
    sqlite_frame, sqlite_indexes,
};
use crate::sandbox::{self, Isolation};
use crate::schema::{Catalogue, Column, Name, Sequence, Table};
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
    /// What `sqlite_frame::FOREIGN_KEYS` gives.
    pub(super) foreign_keys: String,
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
        let mut sqlite = Sqlite {
            isolation,
            program,
            file,
            encoding: Encoding::Utf8,
            foreign_keys: String::new(),
        };
        let script = format!("PRAGMA encoding;\nSELECT {};\n{TABLES}", sqlite_frame::FOREIGN_KEYS);
        let mut found = Vec::new();
        let asked = sqlite.run(sandbox::script(&script)?, &mut |line| {
            found.push(line.to_vec());
            Ok(())
        });
        asked.with_context(|| format!("{shown} will not recover"))?;
        let [encoding, foreign_keys, tables @ ..] = &found[..] else {
            bail!("sqlite3 printed nothing")
        };
        if encoding != b"UTF-8" {
            sqlite.encoding = Encoding::Utf16 { is_big_endian: encoding.ends_with(b"be") };
        }
        sqlite.foreign_keys = str::from_utf8(foreign_keys)?.into();
        let tables = tables.iter().map(|it| read_table(it)).collect::<Result<_>>()?;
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
        catalogue.sequences = sqlite.sequences(&catalogue.tables)?;
        Ok((sqlite, catalogue))
    }

    /// From the file's header. An empty file has none.
    fn commits(&self) -> Result<u32> {
        let mut counter = [0; 4];
        File::open(&self.file)?.read_at(&mut counter, 24)?;
        Ok(u32::from_be_bytes(counter))
    }

    fn has_table(&self, name: &str) -> Result<bool> {
        Ok(!self
            .ask(&format!("SELECT 1 FROM sqlite_schema WHERE type = 'table' AND name = '{name}';"))?
            .is_empty())
    }

    /// A table has no row in `sqlite_sequence` before its first insert, so each that may get one is listed.
    fn sequences(&self, tables: &[Table]) -> Result<Vec<Sequence>> {
        if !self.has_table("sqlite_sequence")? {
            return Ok(Vec::new());
        }
        let rows = self.ask("SELECT json_array(name, max(CAST(seq AS INTEGER))) FROM sqlite_sequence GROUP BY name;")?;
        let rows = rows.iter().map(|it| serde_json::from_str::<(String, Option<i64>)>(it));
        let rows = rows.collect::<Result<BTreeMap<_, _>, _>>()?;
        let sequence = |Table { name, .. }: &Table| Sequence {
            database: None,
            name: Name::clone(name),
            last: rows.get(&name.table).copied().flatten(),
            cycles: false,
        };
        Ok(tables.iter().map(sequence).collect())
    }

    fn run(&self, script: File, each_line: &mut dyn FnMut(&[u8]) -> Result<()>) -> Result<()> {
        let flags = ["-batch", "-bail", "-safe", "-init", "/dev/null", "-tabs"].map(AsRef::as_ref);
        let arguments = [&flags[..], &[self.file.as_os_str()]].concat();
        sandbox::run(self.isolation, &self.program, &arguments, script, each_line)
    }

    pub(super) fn ask(&self, script: &str) -> Result<Vec<String>> {
        let mut lines = Vec::new();
        self.run(sandbox::script(script)?, &mut |line| {
            lines.push(String::from_utf8_lossy(line).into_owned());
            Ok(())
        })?;
        Ok(lines)
    }

    /// A letter for the type, and then the value in a form that `sqlite3` prints whole.
    fn expression(&self, column: Option<&Column>) -> String {
        // Without its table, SQLite would take a name that it does not know for a string.
        let Some(it) = column.map(|it| format!("t.{}", self.identifier(&it.name))) else {
            return "'-'".into();
        };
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
}

/// Refuses a name that would not reach `sqlite3` as it is.
fn read_table(line: &[u8]) -> Result<Table> {
    let table: Table = serde_json::from_str(&String::from_utf8_lossy(line))?;
    let mut names =
        table.columns.iter().map(|it| &it.name).chain(std::iter::once(&table.name.table));
    // It drops a carriage return at the end of a line.
    ensure!(
        str::from_utf8(line).is_ok() && !names.any(|it| it.contains("\r\n")),
        "the table {} has a name or a type that is not UTF-8, or has a line's end in it, so it \
         cannot be compared; use `twinvol mount` and your own tools",
        table.title()
    );
    Ok(table)
}

impl Engine for Sqlite {
    fn list_rows(&self, selections: &[Selection<'_>], sink: &mut RowSink<'_>) -> Result<()> {
        let queries = selections.iter().map(|Selection { number, table, columns }| {
            let columns = Vec::from_iter(columns.iter().map(|it| self.expression(*it))).join(", ");
            format!(
                "SELECT {number}, {columns} FROM {} AS t NOT INDEXED;\n",
                sqlite_frame::name(&table.name)
            )
        });
        self.run(sandbox::script(&String::from_iter(queries))?, &mut |line| {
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

    fn values(&self, columns: &str, values: &str) -> String {
        format!("({columns}) VALUES ({values})")
    }

    fn begin(&self, scope: &Scope<'_>, purpose: Purpose) -> String {
        sqlite_frame::begin(self, scope, purpose)
    }

    fn guarded(&self, statement: &Statement<'_>, purpose: Purpose) -> String {
        sqlite_frame::guarded(statement, purpose)
    }

    fn mark(&self, scope: &Scope<'_>) -> [String; 4] {
        sqlite_frame::mark(scope)
    }

    fn end(&self, scope: &Scope<'_>, purpose: Purpose) -> String {
        sqlite_frame::end(scope, purpose)
    }

    // Each statement that is refused makes its exit status 1, so only its last line counts.
    fn try_out(
        &self,
        _: &Scope<'_>,
        script: File,
        sink: &mut dyn FnMut(Fault, usize),
    ) -> Result<()> {
        let mut has_ended = false;
        let ran = self.run(script, &mut |line| {
            match Vec::from_iter(line.split(|&it| it == b'\t'))[..] {
                [word, number] => {
                    let (fault, number) =
                        Fault::parse(word, number).context("sqlite3 printed no fault")?;
                    sink(fault, number);
                }
                _ => has_ended |= line == b"end",
            }
            Ok(())
        });
        if has_ended { Ok(()) } else { ran.and(Err(anyhow!("sqlite3 ended early"))) }
    }

    fn read_marks(&self, prefix: &str, sink: &mut MarkSink<'_>) -> Result<()> {
        if !self.has_table("twinvol_applied")? {
            return Ok(());
        }
        let query =
            format!("SELECT mark, change FROM twinvol_applied WHERE mark GLOB '{prefix}*';");
        self.run(sandbox::script(&query)?, &mut |line| {
            let (name, line) =
                str::from_utf8(line)?.split_once('\t').context("sqlite3 printed no mark")?;
            sink(None, name, line)
        })
    }

    fn how_to_apply(&self, _: Option<&str>, file: &str) -> String {
        format!("sqlite3 LIVE_FILE <{file}")
    }
}
