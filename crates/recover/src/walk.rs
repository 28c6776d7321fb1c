//! The three versions' rows as sorted lines, and going through those in step.

use anyhow::Result;

use crate::lines::Lines;
use crate::plan::Compared;
use crate::value::{self, Value};

/// Below every byte of a key, so that lines sort as their keys do.
const END_OF_KEY: u8 = 1;
const TABLE_DIGITS: usize = 6;

/// The table's number, the key, the row, and then its hidden rowid.
pub(crate) fn write_row(
    line: &mut Vec<u8>,
    number: usize,
    table: &Compared<'_>,
    rowid: Option<i64>,
    row: &[Value],
) {
    line.clear();
    line.extend(format!("{number:0TABLE_DIGITS$}").bytes());
    for value in table.key.iter().map(|&it| &row[it]) {
        // Shorter numbers first, so that ticket 9 is listed before ticket 10.
        let digits = if let Value::Number(it) = value { it.len().min(40) } else { 0 };
        line.push(b'0' + u8::try_from(digits).expect("it is small"));
        value::encode(line, [value]);
    }
    line.push(END_OF_KEY);
    value::encode(line, row);
    line.push(END_OF_KEY);
    line.extend(rowid.map(|it| it.to_string()).unwrap_or_default().bytes());
}

fn split(line: &[u8]) -> (&[u8], &[u8], &[u8]) {
    let (key, rest) = line.split_at(line.iter().position(|&it| it == END_OF_KEY).unwrap_or(0));
    let (row, rowid) = rest.split_at(rest.iter().rposition(|&it| it == END_OF_KEY).unwrap_or(0));
    (key, &row[1..], &rowid[1..])
}

/// One key of one table.
pub(crate) struct Walk<'a> {
    pub(crate) table: usize,
    pub(crate) key: &'a [u8],
    /// In the base, the loser and the winner. One that is absent is empty.
    pub(crate) rows: [&'a [u8]; 3],
    rowids: [&'a [u8]; 3],
}

impl Walk<'_> {
    /// For the loser and the winner, the row's hidden rowid, if that is still the base's.
    pub(crate) fn kept_rowids(&self) -> [Option<i64>; 2] {
        let [base, sides @ ..] = self.rowids;
        sides.map(|it| str::from_utf8(it).ok().filter(|_| it == base)?.parse().ok())
    }

    /// Equal rows of a table without a key pair off one by one.
    pub(crate) fn over(
        versions: &[Lines; 3],
        mut visit: impl FnMut(Walk<'_>) -> Result<()>,
    ) -> Result<()> {
        let mut readers = [versions[0].read()?, versions[1].read()?, versions[2].read()?];
        loop {
            let heads = readers.each_ref().map(|it| it.line().map(split));
            let Some(key) = heads.iter().flatten().map(|it| it.0).min() else { return Ok(()) };
            let heads = heads.map(|it| it.filter(|it| it.0 == key).unwrap_or_default());
            let (rows, rowids) = (heads.map(|it| it.1), heads.map(|it| it.2));
            let (table, key) = key.split_at(TABLE_DIGITS);
            visit(Walk { table: str::from_utf8(table)?.parse()?, key, rows, rowids })?;
            let has_key = rows.map(|it| !it.is_empty());
            for (reader, _) in readers.iter_mut().zip(has_key).filter(|it| it.1) {
                reader.advance()?;
            }
        }
    }
}
