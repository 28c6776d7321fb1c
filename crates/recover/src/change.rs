//! What the loser did to one row, and the file of all such changes.

use anyhow::{Context, Result};
use serde::Serialize;

use crate::lines::Lines;
use crate::value::{self, Row};

/// Why a change gets no SQL.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Conflict {
    KeyUsedByBoth,
    ChangedByBoth,
    DeletedByWinner,
    SameOnWinner,
    ValueTaken,
    #[serde(rename = "parent_in_conflict")]
    ParentHeldBack,
    StillReferredTo,
    LongChain,
    MaybeMoved,
    KeyMaybeReused,
    Refused,
    /// It needs none, so the lists do not show it as a conflict.
    Applied,
    ChangedSinceApplied,
    LargeObject,
    Untried,
    UnlikeKey,
    NoKey,
    LosersSchema,
    WinnersSchema,
    Replaced,
    Internal,
    Unforeseen,
    Index,
    NoBase,
}

impl Conflict {
    pub(crate) fn describe(self) -> &'static str {
        match self {
            Conflict::KeyUsedByBoth => "the winner has another row with this key",
            Conflict::ChangedByBoth => "the winner changed this row too",
            Conflict::DeletedByWinner => "the winner deleted this row",
            Conflict::SameOnWinner => "the winner made the same change, maybe for another sale",
            Conflict::ValueTaken => "the winner has another row with one of its unique values",
            Conflict::ParentHeldBack => "it refers to a row that is in conflict, or is gone",
            Conflict::StillReferredTo => "a row that stays refers to it",
            Conflict::LongChain => "it may be part of a long chain of rows in conflict",
            Conflict::MaybeMoved => {
                "the loser may only have moved this row, or one that it stands for, to a file or a row that gets no SQL"
            }
            Conflict::KeyMaybeReused => {
                "one side may have deleted this row, or its parent, and given the number to another"
            }
            Conflict::Refused => {
                "the winner's database refuses it, for a constraint, or a partition or a type that it lacks"
            }
            Conflict::Applied => "an earlier SQL has put it back",
            Conflict::ChangedSinceApplied => {
                "an earlier SQL has put back an older state of this row, so correct that, and do not enter it again"
            }
            Conflict::LargeObject => "it names a large object, which the SQL cannot put back",
            Conflict::Untried => "its SQL could not be tried",
            Conflict::Replaced => "one side has another file, cluster or table under this name",
            Conflict::UnlikeKey => {
                "a foreign key whose values only the database can compare may tie it to a row in conflict"
            }
            Conflict::NoKey => "it has no key, so an update shows as a delete and an insert",
            Conflict::LosersSchema => "the loser made or altered the table",
            Conflict::WinnersSchema => "the winner altered or dropped the table",
            Conflict::Internal => {
                "the database keeps this table for large objects, or for an index, to which the SQL adds only what its triggers do"
            }
            Conflict::Index => "SQL for it could leave a full-text or other virtual index stale",
            Conflict::Unforeseen => {
                "it has a trigger or a rule that cannot be turned off, or a constraint that cannot be followed"
            }
            Conflict::NoBase => "there is no base, so this may be the winner's doing",
        }
    }
}

#[derive(Clone, Copy, Serialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Kind {
    Insert,
    Update,
    Delete,
}

/// One key of one table, in the three versions.
pub(crate) struct Rows {
    pub(crate) table: usize,
    pub(crate) before: Option<Row>,
    pub(crate) after: Option<Row>,
    pub(crate) winner: Option<Row>,
}

const BETWEEN_ROWS: u8 = 1;

impl Rows {
    /// A row that is absent is empty.
    pub(crate) fn decode(table: usize, rows: [&[u8]; 3]) -> Rows {
        let [before, after, winner] = rows.map(|it| (!it.is_empty()).then(|| value::decode(it)));
        Rows { table, before, after, winner }
    }

    pub(crate) fn line(table: usize, [before, after, winner]: [&[u8]; 3]) -> Vec<u8> {
        [table.to_string().as_bytes(), before, after, winner].join(&BETWEEN_ROWS)
    }

    fn from_line(line: &[u8]) -> Option<Rows> {
        let mut parts = line.split(|&it| it == BETWEEN_ROWS);
        let table = str::from_utf8(parts.next()?).ok()?.parse().ok()?;
        Some(Rows::decode(table, [parts.next()?, parts.next()?, parts.next()?]))
    }

    pub(crate) fn kind(&self) -> Kind {
        match (&self.before, &self.after) {
            (None, _) => Kind::Insert,
            (_, None) => Kind::Delete,
            _ => Kind::Update,
        }
    }

    /// The row as the loser last had it.
    pub(crate) fn latest(&self) -> &Row {
        self.after.as_ref().or(self.before.as_ref()).expect("a change has a row")
    }
}

/// In the order of their tables and keys.
pub(crate) struct Changes {
    pub(crate) lines: Lines,
    pub(crate) conflicts: Vec<Option<Conflict>>,
}

impl Changes {
    /// Each comes with its place in the list, from 0.
    pub(crate) fn for_each(
        &self,
        mut visit: impl FnMut(usize, &Rows, Option<Conflict>) -> Result<()>,
    ) -> Result<()> {
        let mut reader = self.lines.read()?;
        for (number, &conflict) in self.conflicts.iter().enumerate() {
            let rows = reader.line().and_then(Rows::from_line);
            visit(number, &rows.context("a temporary file is damaged")?, conflict)?;
            reader.advance()?;
        }
        Ok(())
    }
}
