//! What one version's database says of its tables.

use std::collections::BTreeSet;

use serde::Deserialize;

use crate::value::{Value, printable};

#[derive(Default)]
pub(crate) struct Catalogue {
    pub(crate) tables: Vec<Table>,
    /// PostgreSQL's recovery empties these, so they are not among `tables`.
    pub(crate) unlogged: Vec<Table>,
    pub(crate) indexes: Vec<Index>,
    pub(crate) sequences: Vec<Sequence>,
    /// The names and digests of PostgreSQL's materialized views, whose rows are not listed.
    pub(crate) unlisted: BTreeSet<String>,
    /// What this version has that cannot be compared.
    pub(crate) gaps: Vec<String>,
    /// SQLite's count of the commits to its file, which never falls.
    pub(crate) commits: u32,
}

impl Catalogue {
    pub(crate) fn find(&self, like: &Table) -> Option<&Table> {
        self.tables.iter().find(|it| it.database == like.database && it.name == like.name)
    }

    /// That `AUTOINCREMENT` has given out. If it falls, the table was made again or restored.
    pub(crate) fn last_rowid(&self, table: &Table) -> Option<i64> {
        self.sequences.iter().find(|it| it.database.is_none() && it.name == table.name)?.last
    }

    /// That this column's sequence has given out, or else the table's `AUTOINCREMENT`.
    pub(crate) fn last_number(&self, table: &Table, column: &Column) -> Option<i64> {
        let name = column.sequence.as_ref().unwrap_or(&table.name);
        self.sequences.iter().find(|it| it.database == table.database && it.name == *name)?.last
    }

    pub(crate) fn index(&self, like: &Index) -> Option<&Index> {
        self.indexes.iter().find(|it| it.name == like.name)
    }
}

/// In SQLite it has the name of its table.
#[derive(Clone, PartialEq, Deserialize)]
pub(crate) struct Sequence {
    #[serde(default)]
    pub(crate) database: Option<String>,
    pub(crate) name: Name,
    pub(crate) last: Option<i64>,
    #[serde(default)]
    pub(crate) cycles: bool,
}

/// One of SQLite's that the database does not keep up to date by itself, such as a full-text index.
pub(crate) struct Index {
    pub(crate) name: String,
    pub(crate) upkeep: Upkeep,
    /// The tables that it is made from. `None` if it may be any.
    pub(crate) sources: Option<Vec<Name>>,
    /// Of all that it stores.
    pub(crate) digest: String,
}

#[derive(PartialEq)]
pub(crate) enum Upkeep {
    Rebuild,
    Triggers(Vec<Trigger>),
    None,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Trigger {
    pub(crate) name: String,
    pub(crate) table: String,
    /// The statement that makes a temporary copy of it.
    pub(crate) create: String,
}

impl Index {
    pub(crate) fn may_be_made_from(&self, table: &Table) -> bool {
        self.sources.as_ref().is_none_or(|it| it.contains(&table.name))
    }

    pub(crate) fn triggers_on(&self, table: &Table) -> impl Iterator<Item = &Trigger> {
        let all = if let Upkeep::Triggers(all) = &self.upkeep { &all[..] } else { &[] };
        all.iter().filter(|it| it.table == table.name.table)
    }
}

#[derive(Clone, Default, Deserialize)]
pub(crate) struct Table {
    /// Only in PostgreSQL.
    #[serde(default)]
    pub(crate) database: Option<String>,
    pub(crate) name: Name,
    /// What PostgreSQL knows it by, whatever it is called: its cluster, timeline, database and oid.
    #[serde(default)]
    pub(crate) identity: String,
    /// The oids of those that hold its rows.
    #[serde(default)]
    pub(crate) partitions: BTreeSet<u32>,
    /// Without those that are computed.
    pub(crate) columns: Vec<Column>,
    /// The primary key comes first. Indexes on expressions or on some rows are left out.
    pub(crate) uniques: Vec<Vec<String>>,
    pub(crate) has_other_uniques: bool,
    /// It has a trigger or a rule that fires anyway, or a constraint that these fields do not describe.
    #[serde(default)]
    pub(crate) has_hidden_ties: bool,
    pub(crate) has_primary_key: bool,
    pub(crate) references: Vec<Reference>,
    #[serde(default)]
    pub(crate) is_partitioned: bool,
    /// The database writes it by itself, as for a full-text index or large objects.
    pub(crate) is_internal: bool,
}

#[derive(Clone, Default, PartialEq, Eq, Deserialize)]
pub(crate) struct Name {
    pub(crate) schema: String,
    pub(crate) table: String,
}

#[derive(Clone, Default, PartialEq, Eq, Deserialize)]
pub(crate) struct Column {
    pub(crate) name: String,
    #[serde(rename = "type")]
    pub(crate) kind: String,
    pub(crate) not_null: bool,
    /// The rising sequence that numbers it.
    #[serde(default)]
    pub(crate) sequence: Option<Name>,
    /// It holds the numbers of PostgreSQL's large objects.
    #[serde(default)]
    pub(crate) is_object: bool,
}

/// A foreign key.
#[derive(Clone, Deserialize)]
pub(crate) struct Reference {
    pub(crate) columns: Vec<String>,
    pub(crate) parent: Name,
    pub(crate) to: Vec<String>,
    /// For each of `columns`.
    pub(crate) spelt_alike: Vec<SpeltAlike>,
    /// For each of `to`. Only in SQLite.
    #[serde(default)]
    pub(crate) collations: Vec<String>,
}

/// Which of a column's values can only be equal to a parent's that has the same text, but for its case, its
/// trailing spaces and the form of a number. Only the database can compare the others.
#[derive(Clone, Copy, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum SpeltAlike {
    All,
    /// SQLite turns a number into text for this parent.
    AllButNumbers,
    /// It turns text into a number.
    AllButText,
    /// It turns text and integers into floating-point numbers.
    Fractions,
    None,
}

impl SpeltAlike {
    pub(crate) fn holds_for(self, value: &Value) -> bool {
        // No conversion changes these digits.
        let is_short_integer = || {
            let text = String::from_utf8_lossy(value.bytes());
            text.len() <= 15 && text.parse::<i64>().is_ok_and(|it| it.to_string() == text)
        };
        match (self, value) {
            (SpeltAlike::None, _) => false,
            (SpeltAlike::Fractions, Value::Number(it)) if it.contains('.') => true,
            (SpeltAlike::AllButNumbers | SpeltAlike::Fractions, Value::Number(_))
            | (SpeltAlike::AllButText | SpeltAlike::Fractions, Value::Text(_)) => {
                is_short_integer()
            }
            _ => true,
        }
    }
}

impl Table {
    pub(crate) fn column(&self, name: &str) -> Option<usize> {
        self.columns.iter().position(|it| it.name == name)
    }

    pub(crate) fn positions(&self, names: &[String]) -> Option<Vec<usize>> {
        names.iter().map(|it| self.column(it)).collect()
    }

    /// The primary key, or else unique columns that cannot be null.
    pub(crate) fn key(&self) -> Option<Vec<usize>> {
        self.uniques.iter().enumerate().find_map(|(at, names)| {
            let columns = self.positions(names)?;
            let is_primary = at == 0 && self.has_primary_key;
            (is_primary || columns.iter().all(|&it| self.columns[it].not_null)).then_some(columns)
        })
    }

    /// SQL for it might do more than the list says, or tie a row to another parent.
    pub(crate) fn is_unforeseen(&self, catalogue: &Catalogue) -> bool {
        let is_computed = |Reference { columns, parent, to, .. }: &Reference| {
            let mut parents = catalogue
                .tables
                .iter()
                .filter(|it| it.database == self.database && it.name == *parent);
            self.positions(columns).is_none() || parents.any(|it| it.positions(to).is_none())
        };
        self.has_hidden_ties || self.references.iter().any(is_computed)
    }

    pub(crate) fn has_shape_of(&self, other: &Table) -> bool {
        let shapes = |table: &'_ Table| {
            Vec::from_iter(table.columns.iter().map(|it| (it.name.clone(), it.kind.clone())))
        };
        shapes(self) == shapes(other) && self.key() == other.key()
    }

    /// As a query would usually say it.
    pub(crate) fn short_name(&self) -> String {
        match &self.name.schema[..] {
            "public" => self.name.table.clone(),
            "main" if self.database.is_none() => self.name.table.clone(),
            schema => format!("{schema}.{}", self.name.table),
        }
    }

    /// For people, with its database.
    pub(crate) fn title(&self) -> String {
        let database = self.database.as_ref().map(|it| format!("{it}/")).unwrap_or_default();
        printable(&(database + &self.short_name()))
    }
}
