//! SQLite's virtual tables, such as full-text indexes and R-trees, and how the SQL keeps each up to date.
//! The first line that fits holds.
//!
//! | The index | [`Upkeep`] |
//! |---|---|
//! | Has external content, and matches that exactly | It is rebuilt |
//! | Is filled by triggers that use only their own row | Those run, while all others are off |
//! | Any other | What it may be made from gets no SQL |
//!
//! See `journal/recover-indexes.md`.

use anyhow::Result;
use serde::Deserialize;

use super::quoted;
use super::sqlite::Sqlite;
use crate::schema::{Catalogue, Column, Index, Name, Table, Trigger, Upkeep};

const SCHEMA: &str = "SELECT json_object('kind', type, 'name', name, 'table', tbl_name, 'sql', sql) \
    FROM sqlite_schema WHERE type IN ('table', 'view', 'trigger');";

#[derive(Deserialize)]
struct Entry {
    kind: String,
    name: String,
    table: String,
    sql: String,
    #[serde(skip)]
    words: Vec<String>,
}

impl Entry {
    fn is_virtual(&self) -> bool {
        self.words.get(1).is_some_and(|it| it == "virtual")
    }

    fn is_called(&self, name: &str) -> bool {
        self.name.eq_ignore_ascii_case(name)
    }

    fn after(&self, these: &[&str]) -> Option<&str> {
        let mut places = self.words.windows(these.len() + 1);
        places.find(|it| it[..these.len()] == *these)?.last().map(String::as_str)
    }

    /// It may only be a column or a text, so this can be too high.
    fn mentions(&self, other: &Entry) -> usize {
        let is_of_the_row = |it: &[String]| it[..2] == ["new", "."] || it[..2] == ["old", "."];
        self.words.windows(3).filter(|it| other.is_called(&it[2]) && !is_of_the_row(it)).count()
    }

    fn fires_at_an_insert(&self) -> bool {
        let mut words = self.words.iter().skip(3);
        let event = words.find(|it| matches!(&it[..], "insert" | "update" | "delete"));
        event.is_some_and(|it| it == "insert")
    }

    /// It is an index that gets its rows from triggers.
    fn is_filled(&self, schema: &[Entry]) -> bool {
        self.is_virtual() && self.triggers(schema).any(Entry::fires_at_an_insert)
    }

    fn triggers<'a>(&self, schema: &'a [Entry]) -> impl Iterator<Item = &'a Entry> {
        schema.iter().filter(|it| it.kind == "trigger" && it.mentions(self) > 0)
    }

    /// Such a trigger does the same in any order of the changes, and writes nothing that is in the list.
    fn uses_only_its_row(&self, schema: &[Entry]) -> bool {
        let mut tables = schema.iter().filter(|it| it.kind != "trigger" && !it.is_filled(schema));
        let end = self.words.windows(2).position(|it| it == [";", "end"]);
        end.is_some_and(|at| at + 2 == self.words.len())
            && tables.all(|it| self.mentions(it) == usize::from(it.is_called(&self.table)))
    }
}

/// Names and texts without their quotes and in lower case, and each other sign by itself.
fn words(mut sql: &str) -> Vec<String> {
    let is_of_a_name = |it: char| it.is_alphanumeric() || "_$".contains(it) || !it.is_ascii();
    let until = |text: &'_ str, end: &str| text.find(end).unwrap_or(text.len());
    let mut words = Vec::new();
    while let Some(first) = sql.chars().next() {
        let comment = [("--", "\n"), ("/*", "*/")].into_iter().find(|it| sql.starts_with(it.0));
        let length = if let Some((_, end)) = comment {
            2 + until(&sql[2..], end) + end.len()
        } else if "'\"`[".contains(first) {
            let end = if first == '[' { "]" } else { &sql[..1] };
            let mut at = 1 + until(&sql[1..], end);
            while first != '[' && sql[at..].starts_with(&end.repeat(2)) {
                at += 2 + until(&sql[at + 2..], end);
            }
            words.push(sql[1..at].replace(&end.repeat(2), end).to_ascii_lowercase());
            at + 1
        } else {
            let length = sql.find(|it| !is_of_a_name(it)).unwrap_or(sql.len()).max(1);
            words
                .extend((!first.is_ascii_whitespace()).then(|| sql[..length].to_ascii_lowercase()));
            length
        };
        sql = sql.get(length..).unwrap_or_default();
    }
    words
}

/// Adds the indexes to the catalogue. Where one can be read, its rows are listed in place of the tables behind it.
pub(super) fn describe(sqlite: &Sqlite, catalogue: &mut Catalogue) -> Result<()> {
    let mut schema = Vec::new();
    for line in sqlite.ask(SCHEMA)? {
        let entry: Entry = serde_json::from_str(&line)?;
        schema.push(Entry { words: words(&entry.sql), ..entry });
    }
    for entry in schema.iter().filter(|it| it.is_virtual()) {
        Virtual { sqlite, schema: &schema, entry }.add_to(catalogue)?;
    }
    catalogue.tables.sort_by(|one, other| one.name.table.cmp(&other.name.table));
    Ok(())
}

struct Virtual<'a> {
    sqlite: &'a Sqlite,
    schema: &'a [Entry],
    entry: &'a Entry,
}

impl Virtual<'_> {
    fn add_to(&self, catalogue: &mut Catalogue) -> Result<()> {
        let Virtual { sqlite, schema, entry } = self;
        // SQLite cannot tell which tables are those of a module that only the application has.
        let is_foreign = self.columns().is_none() && !self.module().starts_with("fts");
        let is_behind = |table: &Table| {
            let name = &table.name.table;
            let mut owners = name.rmatch_indices('_').map(|(at, _)| entry.is_called(&name[..at]));
            if is_foreign {
                owners.any(|it| it)
            } else {
                table.is_internal && owners.next() == Some(true)
            }
        };
        let mut behind = Vec::from_iter(catalogue.tables.extract_if(.., |it| is_behind(it)));
        if behind.is_empty() {
            return Ok(());
        }
        let all_rows =
            behind.iter().map(|it| format!("SELECT * FROM {};", quoted(&it.name.table, "\"")));
        let all_rows = quoted(&String::from_iter(all_rows), "'");
        let digest = sqlite.ask(&format!("SELECT hex(sha3_query({all_rows}));"))?.concat();

        let (triggers, is_filled) =
            (Vec::from_iter(entry.triggers(schema)), entry.is_filled(schema));
        let external = self.content().filter(|it| !it.is_empty());
        let upkeep = if external.is_some() && self.matches_its_content() {
            Upkeep::Rebuild
        } else if is_filled {
            let copies = triggers.iter().map(|it| self.copy(it, catalogue));
            copies.collect::<Option<_>>().map_or(Upkeep::None, Upkeep::Triggers)
        } else {
            Upkeep::None
        };
        let named = triggers.iter().map(|it| &it.table[..]).chain(external);
        let sources = named.map(|it| find(catalogue, it).map(|it| it.name.clone()));
        let sources = sources.collect::<Option<_>>().filter(|_| is_filled || external.is_some());
        catalogue.indexes.push(Index { name: entry.name.clone(), upkeep, sources, digest });
        match self.as_table() {
            Some(rows) => catalogue.tables.push(rows),
            None if external.is_some() => {}
            None => {
                behind.iter_mut().for_each(|it| it.is_internal = true);
                catalogue.tables.append(&mut behind);
            }
        }
        Ok(())
    }

    fn name(&self) -> String {
        quoted(&self.entry.name, "\"")
    }

    fn module(&self) -> &str {
        self.entry.after(&["using"]).unwrap_or_default()
    }

    /// The table or view that has its text. It is empty if the text is kept nowhere.
    fn content(&self) -> Option<&str> {
        let content = self.entry.after(&["content", "="]);
        let content = content.map(|it| if matches!(it, "," | ")") { "" } else { it });
        content.filter(|_| matches!(self.module(), "fts4" | "fts5"))
    }

    /// `None` if it needs a module or a tokenizer of the application's.
    fn columns(&self) -> Option<Vec<String>> {
        let (name, text) = (self.name(), quoted(&self.entry.name, "'"));
        let script = format!(
            "SELECT * FROM {name} LIMIT 0; SELECT json_group_array(name) FROM pragma_table_info({text});"
        );
        serde_json::from_str(&self.sqlite.ask(&script).ok()?.concat()).ok()
    }

    fn as_table(&self) -> Option<Table> {
        let is_plain = self.content().is_none() && self.entry.after(&["uncompress", "="]).is_none();
        let mut names = self.columns().filter(|_| is_plain)?;
        if !self.module().starts_with("rtree") {
            names.insert(0, "rowid".into());
        }
        names.extend(self.entry.after(&["languageid", "="]).map(String::from));
        Some(Table {
            name: Name { schema: "main".into(), table: self.entry.name.clone() },
            uniques: vec![vec![names.first()?.clone()]],
            columns: names.into_iter().map(|name| Column { name, ..Column::default() }).collect(),
            has_primary_key: true,
            is_internal: true,
            ..Table::default()
        })
    }

    /// It does not if the application leaves rows out of it, or indexes other text than is stored.
    fn matches_its_content(&self) -> bool {
        let name = self.name();
        let (rank, one) = if self.module() == "fts5" { (", rank", ", 1") } else { ("", "") };
        let check = format!("INSERT INTO {name} ({name}{rank}) VALUES ('integrity-check'{one})");
        self.sqlite.ask(&format!("BEGIN; {check}; ROLLBACK;")).is_ok()
    }

    /// A temporary trigger fires although the others are off. It may also call functions that the database's
    /// own may not, such as `writefile`, so the original must compile too.
    fn copy(&self, trigger: &Entry, catalogue: &Catalogue) -> Option<Trigger> {
        let table =
            find(catalogue, &trigger.table).filter(|_| trigger.uses_only_its_row(self.schema))?;
        // Its text was not UTF-8, so a copy would be another trigger.
        if trigger.sql.contains(char::REPLACEMENT_CHARACTER) {
            return None;
        }
        let create =
            format!("CREATE TEMP TRIGGER {}\n;\n", trigger.sql.strip_prefix("CREATE TRIGGER ")?);
        let name = quoted(&table.name.table, "\"");
        let columns = table.columns.iter().map(|it| quoted(&it.name, "\"") + " = NULL");
        let columns = Vec::from_iter(columns).join(", ");
        let trial = format!(
            "{create}EXPLAIN INSERT INTO {name} DEFAULT VALUES; EXPLAIN UPDATE {name} SET {columns}; \
             EXPLAIN DELETE FROM {name};"
        );
        self.sqlite.ask(&trial).ok()?;
        Some(Trigger { name: trigger.name.clone(), table: table.name.table.clone(), create })
    }
}

/// A view is none.
fn find<'a>(catalogue: &'a Catalogue, name: &str) -> Option<&'a Table> {
    catalogue.tables.iter().find(|it| it.name.table.eq_ignore_ascii_case(name))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_is_found_in_any_quotes_and_not_in_a_comment() {
        let sql = "INTO \"A \"\"b\"[c d]`É`'it''s'''x_1.Y -- no\n/* no */;'open";
        assert_eq!(
            words(sql),
            ["into", "a \"b", "c d", "É", "it's'", "x_1", ".", "y", ";", "open"]
        );
    }
}
